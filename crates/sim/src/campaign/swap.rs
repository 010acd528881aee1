//! Two payments with one hash, in opposite directions, and the applications at their ends.

use rand::Rng;
use sablewire_api::{CommandError, InvoiceRequest, InvoiceStatus, PaymentOptions, PaymentStatus};
use sablewire_proto::{MAX_AMOUNT, Msat, Preimage, Tick};
use sablewire_scenario::NodeIndex;
use sablewire_switch::Switch;

use super::{choose_value, faults::sample_delay_ms, workload::send_command};
use crate::{Situation, World};

/// Marks the invoices that an operator must leave to the application.
pub(super) const SWAP_DESCRIPTION: &str = "swap";
/// No leg expires later.
const LAST_EXPIRY: Tick = Tick(800);
const POLL_INTERVAL_MS: u64 = 60;
const SETTLE_RETRY_INTERVAL_MS: u64 = 500;

/// The first node of `path` knows `preimage` and pays the last one, which pays it back once it has accepted that leg.
/// The last node settles when its own payment shows it the preimage.
pub(super) fn start_swap(world: &mut World, path: Vec<NodeIndex>, preimage: Preimage) {
    let (initiator, responder, payment_hash) = (path[0], path[path.len() - 1], preimage.compute_hash());
    let is_accepted = move |switch: &Switch| {
        switch.find_invoice(&payment_hash).is_some_and(|view| view.status == InvoiceStatus::Accepted)
    };
    let is_paid = move |switch: &Switch| {
        switch.find_payment_by_hash(&payment_hash).is_some_and(|view| view.status == PaymentStatus::Settled)
    };
    let tick_count = 40 * path.len() as u64 + world.rng.random_range(0..100);
    let expiry = world.get_ledger_state().tick().saturating_add(tick_count);
    let margin_ticks = choose_value(&mut world.rng, &[0, 10, 30, 60, 200]);
    send_leg(world, &path, preimage, expiry.saturating_add(margin_ticks));
    poll_node(world, responder, is_accepted, move |world| {
        world.coverage.increment(Situation::SwapLeg);
        world.expect_swap(responder, payment_hash);
        send_leg(world, &path.into_iter().rev().collect::<Vec<_>>(), preimage, expiry);
        poll_node(world, responder, is_paid, move |world| schedule_settle(world, responder, preimage));
        if world.rng.random_bool(0.85) {
            poll_node(world, initiator, is_accepted, move |world| schedule_settle(world, initiator, preimage));
        }
    });
}

fn send_leg(world: &mut World, path: &[NodeIndex], preimage: Preimage, expiry: Tick) {
    let request = InvoiceRequest {
        amount_msat: Msat(choose_value(&mut world.rng, &[300_000, 300_000, 500_000])),
        payment_hash: Some(preimage.compute_hash()),
        description: SWAP_DESCRIPTION.into(),
        ..InvoiceRequest::default()
    };
    let options = PaymentOptions {
        fee_limit_msat: Some(MAX_AMOUNT),
        expiry_tick: Some(expiry),
        route: Some(path[1..].iter().map(|node| world.plan.node_ids[*node as usize]).collect()),
        ..PaymentOptions::default()
    };
    if let Some(Ok(view)) = send_command(world, path[path.len() - 1], |switch| switch.create_invoice(request)) {
        send_command(world, path[0], |switch| switch.send_payment(view.invoice, options));
    }
}

/// Repeats the command while the node cannot execute it, or has two processes.
fn schedule_settle(world: &mut World, node: NodeIndex, preimage: Preimage) {
    let delay_ms = sample_delay_ms(world, &[10, 300, 2000]);
    world.schedule_action(delay_ms, move |world| {
        let result =
            send_command(world, node, move |switch| switch.settle_invoice(&preimage.compute_hash(), Some(preimage)));
        let is_unavailable = matches!(result, None | Some(Err(CommandError::Unavailable(_))));
        if (is_unavailable || world.find_secondary(node).is_some()) && world.get_ledger_state().tick() < LAST_EXPIRY {
            schedule_settle(world, node, preimage);
        } else if matches!(result, Some(Ok(_))) {
            repeat_settle_after_rollback(world, node, preimage);
        }
    });
}

/// Repeats the command if a hidden rollback may have undone it. The node must recover from every other fault by itself.
fn repeat_settle_after_rollback(world: &mut World, node: NodeIndex, preimage: Preimage) {
    let is_accepted = |switch: &Switch| {
        switch.find_invoice(&preimage.compute_hash()).is_some_and(|view| view.status == InvoiceStatus::Accepted)
    };
    if world.is_rollback_hidden(node) && world.find_switch(node).is_some_and(is_accepted) {
        send_command(world, node, move |switch| switch.settle_invoice(&preimage.compute_hash(), Some(preimage)));
    }
    if world.get_ledger_state().tick() < LAST_EXPIRY {
        world.schedule_action(SETTLE_RETRY_INTERVAL_MS, move |world| {
            repeat_settle_after_rollback(world, node, preimage)
        });
    }
}

/// Runs `action` once `condition` holds for the switch of `node`, unless the legs expire first.
fn poll_node(
    world: &mut World,
    node: NodeIndex,
    condition: impl Fn(&Switch) -> bool + Copy + 'static,
    action: impl FnOnce(&mut World) + 'static,
) {
    // The first test spares the write that a query forces.
    if world.find_switch(node).is_some_and(condition)
        && send_command(world, node, move |switch| condition(switch)) == Some(true)
    {
        action(world);
    } else if world.get_ledger_state().tick() < LAST_EXPIRY {
        world.schedule_action(POLL_INTERVAL_MS, move |world| poll_node(world, node, condition, action));
    }
}
