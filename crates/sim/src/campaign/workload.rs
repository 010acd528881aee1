//! The payments of a schedule. They come in bursts, so that they share batches and faults find them in progress.

use rand::Rng;
use sablewire_api::{Hold, HoldAction, InvoiceRequest, PaymentOptions};
use sablewire_proto::{MAX_AMOUNT, Msat, Preimage, invoice::Invoice, lock::LockKind};
use sablewire_scenario::NodeIndex;
use sablewire_switch::Switch;

use super::{
    DiskFault, LOAD_DURATION_MS, ScheduleKind,
    cheater::Cheat,
    choose_value,
    deadlines::start_interrupted_payment,
    disk_faults::{schedule_fork, schedule_hidden_data_loss},
    faults::schedule_late_settle,
    parts::{sample_large_amount, schedule_part_fault},
    swap::start_swap,
};
use crate::{LEDGER, World};

const BURST_COUNT: u8 = 8;
const PAYMENTS_PER_BURST: u8 = 5;
pub(super) const BURST_DURATION_MS: u64 = 100;

/// Returns the preimage that each payment uses if it is a swap. A cheater knows them, as if receivers colluded with it.
pub(super) fn list_swap_preimages() -> impl Iterator<Item = Preimage> {
    (0..BURST_COUNT * PAYMENTS_PER_BURST).map(|payment_index| Preimage([payment_index; 32]))
}

/// Returns the start time of each burst.
pub(super) fn schedule_payments(world: &mut World, kind: ScheduleKind) -> Vec<u64> {
    let burst_times_ms: Vec<_> = (0..BURST_COUNT).map(|_| world.rng.random_range(0..LOAD_DURATION_MS)).collect();
    // With fewer payments, fewer channels can show a loss.
    let payment_count = if kind.has_payment_faults() { choose_value(&mut world.rng, &[8, 16, 40]) } else { usize::MAX };
    // Only a close or a long outage takes a late settle to the ledger, so most such schedules have a late payment.
    let full_count = BURST_COUNT * PAYMENTS_PER_BURST;
    let index_count = if kind.has_closes || kind.has_long_outages { full_count / 5 * 6 } else { 3 * full_count };
    let late_payment_index = world.rng.random_range(0..index_count);
    for (preimage, burst_time_ms) in list_swap_preimages().zip(burst_times_ms.iter().cycle()).take(payment_count) {
        let has_data_loss = kind.has_payment_faults() && world.rng.random_ratio(3, payment_count as u32);
        let delay_ms = burst_time_ms + world.rng.random_range(0..BURST_DURATION_MS);
        world.schedule_action(delay_ms, move |world| {
            let path = generate_path(world);
            let is_late = preimage.0[0] == late_payment_index;
            let (sender, receiver) = (path[0], path[path.len() - 1]);
            if sender != receiver && !is_late && world.rng.random_bool(if has_data_loss { 0.3 } else { 0.1 }) {
                start_swap(world, path.clone(), preimage);
            } else if sender != receiver && !is_late && world.rng.random_bool(if has_data_loss { 0.3 } else { 0.04 }) {
                start_interrupted_payment(world, [sender, receiver], has_data_loss);
            } else {
                start_payment(world, kind, &path, preimage, has_data_loss, is_late);
            }
            if has_data_loss && kind.disk_fault == Some(DiskFault::Fork) {
                schedule_fork(world, &path);
            } else if has_data_loss {
                let node = if world.rng.random_bool(0.3) { sender } else { choose_value(&mut world.rng, &path) };
                schedule_hidden_data_loss(world, node);
            }
            if is_late {
                schedule_late_settle(world, path, kind);
            }
        });
    }
    burst_times_ms
}

/// Runs a client's `command` on `node`. While the node has two processes, the client reaches either.
pub(super) fn send_command<R>(
    world: &mut World,
    node: NodeIndex,
    command: impl FnOnce(&mut Switch) -> R + Clone + 'static,
) -> Option<R> {
    let host = world.find_secondary(node).filter(|_| world.rng.random()).unwrap_or(world.get_primary(node));
    world.execute_logged_command(host, command)
}

/// Returns a random walk of 1 to 5 hops that rarely turns back.
fn generate_path(world: &mut World) -> Vec<NodeIndex> {
    let mut path = vec![world.rng.random_range(world.list_nodes())];
    for hop_index in 0..world.rng.random_range(1..=5_usize) {
        let previous = hop_index.checked_sub(1).map(|index| path[index]).filter(|_| world.rng.random_bool(0.85));
        let mut candidates = world.list_neighbors(path[hop_index]).to_vec();
        candidates.retain(|host| *host != LEDGER && Some(*host) != previous);
        if candidates.is_empty() {
            break;
        }
        path.push(choose_value(&mut world.rng, &candidates));
    }
    path
}

/// Lets up to two other nodes pay `invoice` too.
pub(super) fn share_invoice(world: &mut World, invoice: &Invoice) {
    for _ in 0..world.rng.random_range(1..=2) {
        let (payer, invoice) = (world.rng.random_range(world.list_nodes()), invoice.clone());
        let options = PaymentOptions { fee_limit_msat: Some(MAX_AMOUNT), ..PaymentOptions::default() };
        let max_delay_ms = choose_value(&mut world.rng, &[1, 300, 4000]);
        let delay_ms = world.rng.random_range(0..max_delay_ms);
        world.schedule_action(delay_ms, move |world| {
            send_command(world, payer, |switch| switch.send_payment(invoice, options));
        });
    }
}

/// Sends the request twice, as a client does that is unsure whether it has arrived.
fn start_keysend(world: &mut World, sender: NodeIndex, receiver: NodeIndex, options: PaymentOptions) {
    let receiver = world.plan.node_ids[receiver as usize];
    let command = move |switch: &mut Switch| switch.send_keysend(receiver, options);
    let created_at = send_command(world, sender, command.clone()).and_then(Result::ok).map(|view| view.created_at_ms);
    let delay_ms = world.rng.random_range(0..4000);
    world.schedule_action(delay_ms, move |world| {
        if !created_at.is_some_and(|time| world.has_wall_time(sender, time)) {
            send_command(world, sender, command);
        }
    });
}

/// A payment that `is_prompt` is settled without a hold.
fn start_payment(
    world: &mut World,
    kind: ScheduleKind,
    path: &[NodeIndex],
    swap_preimage: Preimage,
    has_data_loss: bool,
    is_prompt: bool,
) {
    let (sender, receiver, rng) = (path[0], path[path.len() - 1], &mut world.rng);
    let max_hold_ms = choose_value(rng, &[0, 0, 300, 5000]);
    let duration_ms = rng.random_range(0..=max_hold_ms);
    let action = choose_value(
        rng,
        &[HoldAction::Settle, HoldAction::Settle, HoldAction::Settle, HoldAction::Fail, HoldAction::Wait],
    );
    let (duration_ms, action) = if is_prompt { (0, HoldAction::Settle) } else { (duration_ms, action) };
    let is_swap = action != HoldAction::Settle && rng.random_bool(0.7);
    let is_large = action != HoldAction::Wait && !is_swap && sender != receiver && rng.random_bool(0.25);
    let amount_msat = if is_large { sample_large_amount(rng) } else { Msat(rng.random_range(100_000..1_000_000)) };
    let variant = swap_preimage.0[0] % 7;
    let request = InvoiceRequest {
        amount_msat: if variant == 3 && !is_swap { Msat::ZERO } else { amount_msat },
        hold: Some(Hold { duration_ms, action }),
        payment_hash: is_swap.then(|| swap_preimage.compute_hash()),
        // One invoice in five expires within the schedule.
        expiry_ms: Some(u64::from(swap_preimage.0[0])).filter(|index| index % 5 == 1).map(|index| index * 100),
        min_claim_window_ms: (action == HoldAction::Settle).then(|| choose_value(rng, &[0, 0, 0, 300])),
        ..InvoiceRequest::default()
    };
    let route = path[1..].iter().map(|node| world.plan.node_ids[*node as usize]).collect();
    let options = PaymentOptions {
        amount_msat: Some(amount_msat),
        idempotency_key: Some(swap_preimage.0[0].to_string()),
        fee_limit_msat: Some(MAX_AMOUNT),
        route: (sender == receiver || (!is_large && rng.random_bool(if has_data_loss { 0.2 } else { 0.6 })))
            .then_some(route),
        max_parts: choose_value(rng, &[None, None, None, Some(3)]),
        timeout_seconds: choose_value(rng, &[None, None, Some(1), Some(5), Some(20)]),
        ..PaymentOptions::default()
    };
    if variant == 5 && action == HoldAction::Settle && duration_ms == 0 {
        return start_keysend(world, sender, receiver, options);
    }
    let Some(Ok(mut view)) = send_command(world, receiver, |switch| switch.create_invoice(request)) else { return };
    let payment_hash = view.invoice.payment_hash;
    assert_eq!(view.invoice.lock_kind == LockKind::Plain, is_swap, "the checker excuses only the plain locks of swaps");
    // This cheater replays an onion in an own payment, whose lock it can choose only if that is plain.
    if kind.cheat == Some(Cheat::ReplayOnion) {
        view.invoice.lock_kind = LockKind::Plain;
    }
    if world.rng.random_bool(0.15) {
        share_invoice(world, &view.invoice);
    }
    if world.rng.random_bool(0.1) {
        let delay_ms = world.rng.random_range(0..3000);
        world.schedule_action(delay_ms, move |world| {
            send_command(world, receiver, move |switch| switch.cancel_invoice(&payment_hash));
        });
    }
    let send_payment = move |world: &mut World| {
        let (invoice, options) = (view.invoice.clone(), options.clone());
        let (result, is_key_refused) =
            send_command(world, sender, |switch| match switch.send_payment(invoice.clone(), options.clone()) {
                Err(sablewire_api::CommandError::Conflict(message)) if message.contains("without a key") => {
                    (switch.send_payment(invoice, PaymentOptions { idempotency_key: None, ..options }), true)
                }
                result => (result, false),
            })?;
        if is_key_refused {
            world.run_check(|checker, _| checker.check_key_refusal(sender));
        }
        Some(result)
    };
    let created_at = send_payment(world).and_then(Result::ok).map(|payment| payment.created_at_ms);
    if is_large && world.rng.random_bool(0.3) {
        schedule_part_fault(world, kind, sender, payment_hash);
    }

    // A client that is unsure whether its request arrived repeats it.
    if world.rng.random_bool(if world.find_secondary(sender).is_some() { 0.8 } else { 0.2 }) {
        let delay_ms = world.rng.random_range(0..4000);
        world.schedule_action(delay_ms, move |world| {
            // Requests to two processes with the same `created_at` would have the same `PaymentId`.
            if created_at.is_some_and(|time| world.has_wall_time(sender, time)) {
                world.schedule_action(2, move |world| _ = send_payment(world));
            } else {
                send_payment(world);
            }
        });
    }
    if action == HoldAction::Wait && world.rng.random_bool(0.6) {
        // The swap settles in the last ticks before its expiry.
        let expiry_ms = duration_ms + world.config.switch.final_expiry_ticks * super::TICK_MS;
        let delay_ms = expiry_ms - world.rng.random_range(0..500);
        world.schedule_action(delay_ms, move |world| {
            send_command(world, receiver, move |switch| {
                switch.settle_invoice(&payment_hash, is_swap.then_some(swap_preimage))
            });
        });
    }
}
