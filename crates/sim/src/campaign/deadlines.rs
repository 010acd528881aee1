//! Payments that miss their claim deadline at the receiver, so that a retry finds the invoice still accepted.

use rand::Rng;
use sablewire_api::{Hold, HoldAction, InvoiceRequest, PaymentOptions};
use sablewire_proto::{MAX_AMOUNT, Msat, PaymentHash};
use sablewire_scenario::{FaultAction, NodeIndex};

use super::{
    choose_value,
    disk_faults::schedule_hidden_data_loss,
    faults::{limit_duration_ms, sample_delay_ms},
    parts::sample_large_amount,
    workload::{send_command, share_invoice},
};
use crate::{LEDGER, World};

const POLL_INTERVAL_MS: u64 = 2;
const MAX_POLL_COUNT: u32 = 500;

/// Pays `receiver` on routes that `sender` chooses. If `has_data_loss`, one of the two loses its disk during the retry.
pub(super) fn start_interrupted_payment(world: &mut World, [sender, receiver]: [NodeIndex; 2], has_data_loss: bool) {
    let is_large = world.rng.random_bool(0.3);
    let request = InvoiceRequest {
        amount_msat: if is_large {
            sample_large_amount(&mut world.rng)
        } else {
            Msat(world.rng.random_range(100_000..1_000_000))
        },
        hold: Some(Hold { duration_ms: choose_value(&mut world.rng, &[0, 0, 100]), action: HoldAction::Settle }),
        ..InvoiceRequest::default()
    };
    let Some(Ok(view)) = send_command(world, receiver, |switch| switch.create_invoice(request)) else { return };
    if world.rng.random_bool(0.2) {
        let (invoice, delay_ms) = (view.invoice.clone(), sample_delay_ms(world, &[3000]));
        world.schedule_action(delay_ms, move |world| share_invoice(world, &invoice));
    }
    let payment_hash = view.invoice.payment_hash;
    let options =
        PaymentOptions { fee_limit_msat: Some(MAX_AMOUNT), timeout_seconds: Some(15), ..PaymentOptions::default() };
    send_command(world, sender, |switch| switch.send_payment(view.invoice, options));
    poll_for_htlc(world, receiver, payment_hash, MAX_POLL_COUNT);
    if has_data_loss {
        let node = choose_value(&mut world.rng, &[sender, receiver]);
        let delay_ms = sample_delay_ms(world, &[world.config.switch.claim_deadline_ms.min(4000) + 500]);
        world.schedule_action(delay_ms, move |world| schedule_hidden_data_loss(world, node));
    }
}

/// Interrupts `receiver` as soon as it has an HTLC for `payment_hash` with a claim deadline.
fn poll_for_htlc(world: &mut World, receiver: NodeIndex, payment_hash: PaymentHash, poll_count: u32) {
    let found = world.find_switch(receiver).and_then(|switch| {
        switch.find_invoice(&payment_hash)?.accepted_at_ms?;
        let htlc = switch.list_htlcs().find(|htlc| htlc.is_incoming && htlc.payment_hash == payment_hash)?;
        Some((switch.find_channel(htlc.scid)?.peer, htlc.claim_deadline_tick?))
    });
    let Some((peer, deadline)) = found else {
        if poll_count > 0 {
            world.schedule_action(POLL_INTERVAL_MS, move |world| {
                poll_for_htlc(world, receiver, payment_hash, poll_count - 1)
            });
        }
        return;
    };
    let remaining_ms = deadline.ticks_since(world.get_ledger_state().tick()) * world.config.ledger.tick_ms;
    let (outage_ms, extra_ms) =
        (remaining_ms + sample_delay_ms(world, &[1, 300]), sample_delay_ms(world, &[2000, 10_000]));
    let payer = world.list_nodes().find(|node| world.plan.node_ids[*node as usize] == peer).expect("a peer is a node");
    let [outage_ms, partition_ms] = [outage_ms, outage_ms + extra_ms].map(|ms| limit_duration_ms(world, ms));
    world.partition_hosts(payer, receiver, partition_ms);
    match choose_value(&mut world.rng, &[None, Some(FaultAction::Pause), Some(FaultAction::Kill)]) {
        Some(action) => world.inject_fault(receiver, action, outage_ms),
        None => world.partition_hosts(receiver, LEDGER, outage_ms),
    }
}
