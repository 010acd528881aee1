//! Two payments with one hash, in opposite directions, and the applications at their ends.

use rand::Rng;
use sablewire_api::{CommandError, Hold, HoldAction, InvoiceRequest, InvoiceStatus, PaymentOptions};
use sablewire_proto::{MAX_AMOUNT, Msat, PaymentHash, Preimage, Tick, graph::ChannelPolicy, invoice::Invoice};
use sablewire_scenario::{FaultAction, NodeIndex};
use sablewire_switch::Switch;

use super::{
    choose_value,
    faults::{limit_duration_ms, sample_delay_ms},
    workload::send_command,
};
use crate::{LEDGER, Situation, World};

/// Marks the invoices that an operator must leave to the application.
pub(super) const SWAP_DESCRIPTION: &str = "swap";
/// No leg expires later.
const LAST_EXPIRY: Tick = Tick(800);
const POLL_INTERVAL_MS: u64 = 60;
const SETTLE_RETRY_INTERVAL_MS: u64 = 500;
/// The time for a policy to reach the ledger, and again for a heartbeat to fetch it.
const POLICY_DELAY_MS: u64 = 200;
/// As long as the longest random fault.
const MAX_OUTAGE_MS: u64 = 20_000;

/// What the applications know of a swap's lock. `preimage` is `None` if the initiator's node has chosen it.
#[derive(Clone, Copy)]
struct SwapSecret {
    payment_hash: PaymentHash,
    preimage: Option<Preimage>,
}

/// The first node of `path` knows the preimage and pays the last one, which pays it back once it has accepted that leg.
/// The last node settles when its own payment shows it the preimage.
pub(super) fn start_swap(world: &mut World, path: Vec<NodeIndex>, preimage: Preimage) {
    let (initiator, responder) = (path[0], path[path.len() - 1]);
    // The invoice requests an attempt lock unless it is created from a hash.
    let preimage = world.rng.random_bool(0.7).then_some(preimage);
    let Some(return_invoice) = create_invoice(world, initiator, preimage.map(|preimage| preimage.compute_hash()))
    else {
        return;
    };
    let payment_hash = return_invoice.payment_hash;
    let Some(invoice) = create_invoice(world, responder, Some(payment_hash)) else { return };
    let is_accepted = move |switch: &Switch| {
        switch.find_invoice(&payment_hash).is_some_and(|view| view.status == InvoiceStatus::Accepted)
    };
    let find_preimage = move |switch: &Switch| switch.find_payment_by_hash(&payment_hash)?.preimage;
    let tick_count = 40 * path.len() as u64 + world.rng.random_range(0..100);
    let expiry = world.get_ledger_state().tick().saturating_add(tick_count);
    let incoming_expiry = expiry.saturating_add(choose_value(&mut world.rng, &[0, 1, 10, 30, 60, 200]));
    let options = build_options(world, &path, incoming_expiry);
    send_command(world, initiator, |switch| switch.send_payment(invoice, options));
    poll_node(world, responder, is_accepted, move |world| {
        let path: Vec<_> = path.into_iter().rev().collect();
        world.coverage.increment(Situation::SwapLeg);
        world.expect_swap(responder, payment_hash);
        send_return_leg(world, &path, return_invoice, expiry, incoming_expiry);
        poll_node(
            world,
            responder,
            move |switch| find_preimage(switch).is_some(),
            move |world| {
                let preimage = world.find_switch(responder).and_then(find_preimage).or(preimage);
                interrupt_responder(world, responder);
                schedule_settle(world, responder, SwapSecret { payment_hash, preimage });
            },
        );
        poll_node(world, initiator, is_accepted, move |world| {
            if world.rng.random_bool(0.1) {
                cancel_incoming_leg(world, responder, payment_hash);
            }
            interrupt_responder(world, responder);
            if world.rng.random_bool(0.85) {
                schedule_settle(world, initiator, SwapSecret { payment_hash, preimage });
            }
        });
    });
}

fn create_invoice(world: &mut World, receiver: NodeIndex, payment_hash: Option<PaymentHash>) -> Option<Invoice> {
    let request = InvoiceRequest {
        amount_msat: Msat(choose_value(&mut world.rng, &[300_000, 300_000, 500_000])),
        payment_hash,
        hold: Some(Hold { duration_ms: 0, action: HoldAction::Wait }),
        description: SWAP_DESCRIPTION.into(),
        ..InvoiceRequest::default()
    };
    Some(send_command(world, receiver, |switch| switch.create_invoice(request))?.ok()?.invoice)
}

fn build_options(world: &World, path: &[NodeIndex], expiry: Tick) -> PaymentOptions {
    PaymentOptions {
        fee_limit_msat: Some(MAX_AMOUNT),
        expiry_tick: Some(expiry),
        route: Some(path[1..].iter().map(|node| world.plan.node_ids[*node as usize]).collect()),
        ..PaymentOptions::default()
    }
}

/// Pays `invoice` with any of the options that an application can choose. A forwarder on `path` can raise its delta first.
fn send_return_leg(world: &mut World, path: &[NodeIndex], invoice: Invoice, expiry: Tick, incoming_expiry: Tick) {
    let (responder, mut options) = (path[0], build_options(world, path, expiry));
    options.expiry_tick = options.expiry_tick.filter(|_| world.rng.random_bool(0.7));
    options.route = options.route.filter(|_| world.rng.random_bool(0.7));
    options.max_expiry_tick = world.rng.random_bool(0.2).then_some(incoming_expiry);
    let send_payment = move |world: &mut World| {
        send_command(world, responder, |switch| switch.send_payment(invoice, options));
    };
    if path.len() == 2 || world.rng.random_bool(0.7) {
        return send_payment(world);
    }
    let forwarder = choose_value(&mut world.rng, &path[1..path.len() - 1]);
    let cltv_expiry_delta = choose_value(&mut world.rng, &[100, 200]);
    send_command(world, forwarder, move |switch| {
        for view in switch.list_channels().collect::<Vec<_>>() {
            _ = switch.set_channel_policy(view.scid, ChannelPolicy { cltv_expiry_delta, ..view.policy });
        }
    });
    world.schedule_action(POLICY_DELAY_MS, move |world| {
        send_command(world, responder, Switch::request_heartbeat);
        world.schedule_action(POLICY_DELAY_MS, send_payment);
    });
}

/// Can take `responder` down, or cut it off from the ledger, until the faults end.
fn interrupt_responder(world: &mut World, responder: NodeIndex) {
    let duration_ms = limit_duration_ms(world, MAX_OUTAGE_MS);
    if duration_ms == 0 || world.rng.random_bool(0.9) {
        return;
    }
    world.coverage.increment(Situation::SwapOutage);
    match choose_value(&mut world.rng, &[Some(FaultAction::PowerLoss), Some(FaultAction::Pause), None]) {
        Some(action) => world.inject_fault(responder, action, duration_ms),
        None => world.partition_hosts(responder, LEDGER, duration_ms),
    }
}

/// Cancels the invoice of `responder` while its outgoing leg is pending.
fn cancel_incoming_leg(world: &mut World, responder: NodeIndex, payment_hash: PaymentHash) {
    send_command(world, responder, move |switch| {
        if switch.find_payment_by_hash(&payment_hash).is_some_and(|view| view.resolved_at_ms.is_none()) {
            _ = switch.cancel_invoice(&payment_hash);
        }
    });
}

/// Repeats the command while the node cannot execute it, or has two processes.
fn schedule_settle(world: &mut World, node: NodeIndex, secret: SwapSecret) {
    let delay_ms = sample_delay_ms(world, &[10, 300, 2000]);
    world.schedule_action(delay_ms, move |world| {
        let result =
            send_command(world, node, move |switch| switch.settle_invoice(&secret.payment_hash, secret.preimage));
        let is_unavailable = matches!(result, None | Some(Err(CommandError::Unavailable(_))));
        if (is_unavailable || world.find_secondary(node).is_some()) && world.get_ledger_state().tick() < LAST_EXPIRY {
            schedule_settle(world, node, secret);
        } else if matches!(result, Some(Ok(_))) {
            repeat_settle_after_rollback(world, node, secret);
        }
    });
}

/// Repeats the command if a hidden rollback may have undone it. The node must recover from every other fault by itself.
fn repeat_settle_after_rollback(world: &mut World, node: NodeIndex, secret: SwapSecret) {
    let is_accepted = |switch: &Switch| {
        switch.find_invoice(&secret.payment_hash).is_some_and(|view| view.status == InvoiceStatus::Accepted)
    };
    if world.is_rollback_hidden(node) && world.find_switch(node).is_some_and(is_accepted) {
        send_command(world, node, move |switch| switch.settle_invoice(&secret.payment_hash, secret.preimage));
    }
    if world.get_ledger_state().tick() < LAST_EXPIRY {
        world.schedule_action(SETTLE_RETRY_INTERVAL_MS, move |world| repeat_settle_after_rollback(world, node, secret));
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
