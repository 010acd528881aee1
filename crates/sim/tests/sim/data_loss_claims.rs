//! Cheater A misuses the rules that let B recover from a data loss.

use sablewire_api::{
    HoldAction::{Fail, Settle, Wait},
    InvoiceRequest, InvoiceStatus, PaymentStatus,
};
use sablewire_proto::{
    HtlcId, LockHash, MAX_PROOF_HTLC_COUNT, Msat, PaymentHash, Scid, Tick,
    channel::Channel,
    ledger::{LateSettle, Operation},
    lock::Opening,
    onion::OnionPacket,
    proof::{HashLock, Htlc, Release, SettledHtlc, Signed},
    wire::{Add, AddRouting, MAX_UPDATE_ADD_COUNT, PeerMessage, RemovalKind, Update},
};
use sablewire_scenario::{
    FaultAction::{EmptyDisk, Kill},
    NodeIndex,
};
use sablewire_sim::{
    Payload, World,
    campaign::cheater::{forge_removal, submit_force_close, submit_operation},
};
use sablewire_switch::Alert;

use crate::support::*;

/// Returns a signed update from A that adds `add_count` HTLCs of 1 msat, each with an upfront fee of 1 msat.
pub fn forge_adds(world: &World, channel: &Channel, payment_hash: PaymentHash, add_count: usize) -> Update {
    let lock = HashLock { hash: LockHash::plain(payment_hash), expiry: Tick(1000) };
    let ids = (channel.outgoing.proof.header.body.next_htlc_id.0..).take(add_count);
    let adds = ids.map(|id| Add { htlc: Htlc { id: HtlcId(id), amount: Msat(1), lock }, upfront_fee: Msat(1) });
    let mut delta = channel.build_delta(Vec::new(), adds.collect());
    delta.header = Signed::new(delta.header.body, &world.get_keyring(A), &world.network_id);
    let onion = OnionPacket([0; _].into());
    let routing = vec![AddRouting { is_endorsed: false, headroom: Default::default(), onion }; add_count];
    Update { delta, routing, statements: Vec::new(), tags: Vec::new() }
}

/// Makes every `Reestablish` of A show `channel`.
fn forge_reestablish(world: &mut World, channel: Channel) {
    world.mark_cheater(A);
    world.set_interceptor(move |world, envelope| {
        if let (A, Payload::Peer(PeerMessage::Reestablish(message))) = (envelope.source, &mut envelope.payload)
            && message.scid == channel.scid
        {
            message.evidence = channel.sign_evidence(&world.get_keyring(A), &world.network_id);
            message.acknowledged_sequence = channel.acknowledged_sequence();
            message.recent_settles = Some(Vec::new());
        }
        true
    });
}

#[test]
fn false_data_loss_claim_disables_no_invoice() {
    let mut world = start_line();
    let invoices = [Msat(1), AMOUNT, AMOUNT]
        .map(|amount_msat| create_invoice(&mut world, B, InvoiceRequest { amount_msat, ..InvoiceRequest::default() }));
    let mut channel = get_channel(&world, A, AB);
    channel.apply_outgoing_update(forge_adds(&world, &channel, invoices[2].payment_hash, 1));
    channel.acknowledge_sequence(1);
    forge_reestablish(&mut world, channel);
    world.inject_fault(B, Kill, 0);
    world.run_for(1000);
    let statuses = invoices.map(|invoice| get_invoice_status(&world, B, &invoice));
    assert_eq!(statuses, [InvoiceStatus::Open; 3]);
    assert_eq!(world.alerts[0], (B, Alert::UnprovenDataLoss { scid: AB }));
}

#[test]
fn withheld_proof_of_a_data_loss_cannot_remove_a_later_incoming_htlc() {
    assert_withheld_proof_is_refused([A, B, C]);
}

#[test]
fn withheld_proof_of_a_data_loss_cannot_remove_a_later_outgoing_htlc() {
    assert_withheld_proof_is_refused([C, B, A]);
}

/// A first confirms B's empty disk, and shows B's lost proof only once B has forwarded an HTLC along `path`.
fn assert_withheld_proof_is_refused(path: [NodeIndex; 3]) {
    let mut world = start_line();
    let initial_channel = get_channel(&world, A, AB);
    send_payment(&mut world, &[B, A], Settle, 0);
    world.run_for(1000);
    forge_reestablish(&mut world, initial_channel);
    world.inject_fault(B, EmptyDisk, 0);
    world.run_for(1000);

    send_payment(&mut world, &path, Settle, 3000);
    let count_linked_htlcs =
        |world: &World| world.find_switch(B).unwrap().list_htlcs().filter(|view| view.linked_scid.is_some()).count();
    assert_eq!(count_linked_htlcs(&world), 2);
    let mut channel = get_channel(&world, A, AB);
    channel.apply_outgoing_update(forge_removal(&world, A, &channel, RemovalKind::Released));
    forge_reestablish(&mut world, channel);
    world.partition_hosts(A, B, 0);
    world.run_for(1000);
    assert_eq!(count_linked_htlcs(&world), 2);
}

/// The release of the first HTLC stands for one that B signed in a lost period, and that A has withheld since.
#[test]
fn withheld_release_cannot_remove_a_later_htlc_at_a_restart() {
    let mut world = start_line();
    for _ in 0..2 {
        send_payment(&mut world, &[A, B, C], Wait, 0);
    }
    let mut channel = get_channel(&world, A, AB);
    let release = Release { scid: AB, payer: channel.side, sequence: 1, htlc_ids: vec![HtlcId(0)] };
    channel.apply_outgoing_release(Signed::new(release, &world.get_keyring(B), &world.network_id));
    while !channel.outgoing.proof.htlcs.is_empty() {
        channel.apply_outgoing_update(forge_removal(&world, A, &channel, RemovalKind::Released));
    }
    channel.acknowledge_sequence(channel.outgoing.sequence());
    forge_reestablish(&mut world, channel);
    world.inject_fault(B, Kill, 0);
    world.run_for(1000);
    assert!(get_channel(&world, B, AB).incoming.proof.find_htlc(HtlcId(1)).is_some());
}

/// B's backup has the incoming leg, and A is silent until that has expired.
#[test]
fn outgoing_swap_leg_is_not_sent_while_the_incoming_leg_is_unverified() {
    let mut world = start_line();
    let [incoming, outgoing] = [B, C].map(|receiver| create_swap_invoice(&mut world, receiver, Wait));
    pay_invoice(&mut world, &[A, B], &incoming, Some(Tick(300)));
    world.run_for(20);
    world.back_up_disk(B);
    world.partition_hosts(A, B, 320 * TICK_MS);
    restore_disk(&mut world, B, Restore::Backup, 0);
    world.run_for(7000);
    pay_invoice(&mut world, &[B, C], &outgoing, None);
    world.run_for(100);
    assert_eq!(get_invoice_status(&world, C, &outgoing), InvoiceStatus::Open);
    world.run_for(320 * TICK_MS);
    assert_promises(&mut world);
    assert_eq!(get_channel(&world, B, BC).outgoing.sequence(), 0);
    assert_eq!([AB, BC].map(|scid| get_balance(&world, B, scid)), [DEPOSIT; 2]);
}

/// B's backup has both legs, and A is silent until the incoming one has expired.
#[test]
fn swap_that_settles_after_a_restore_keeps_its_incoming_leg() {
    let mut world = start_line();
    let [incoming, outgoing] = [B, C].map(|receiver| create_swap_invoice(&mut world, receiver, Wait));
    pay_invoice(&mut world, &[A, B], &incoming, Some(Tick(300)));
    pay_invoice(&mut world, &[B, C], &outgoing, Some(Tick(200)));
    world.run_for(20);
    world.back_up_disk(B);
    world.partition_hosts(A, B, 320 * TICK_MS);
    restore_disk(&mut world, B, Restore::Backup, 0);
    for receiver in [C, B] {
        world.run_for(1000);
        settle_swap_invoice(&mut world, receiver);
    }
    world.run_for(320 * TICK_MS);
    assert_promises(&mut world);
    assert_eq!([AB, BC].map(|scid| get_balance(&world, B, scid)), [DEPOSIT + AMOUNT, DEPOSIT - AMOUNT]);
}

#[test]
fn unmatched_settles_of_a_channel_are_bounded() {
    let mut world = start_line();
    let mut channel = get_channel(&world, A, AB);
    // B treats every update up to the shown sequence as retransmitted, and defers its adds while C is down.
    let mut shown_channel = channel.clone();
    for _ in 0..6 * MAX_PROOF_HTLC_COUNT.div_ceil(MAX_UPDATE_ADD_COUNT) {
        shown_channel.apply_outgoing_update(forge_removal(&world, A, &shown_channel, RemovalKind::Released));
    }
    forge_reestablish(&mut world, shown_channel);
    world.inject_fault(C, Kill, 60_000);
    world.inject_fault(B, Kill, 0);
    world.run_for(1000);

    let snapshot_sizes = [(); 3].map(|()| {
        for _ in 0..2 * MAX_PROOF_HTLC_COUNT.div_ceil(MAX_UPDATE_ADD_COUNT) {
            let update = if channel.outgoing.proof.htlcs.is_empty() {
                forge_adds(&world, &channel, SWAP_PREIMAGE.compute_hash(), MAX_UPDATE_ADD_COUNT)
            } else {
                forge_removal(&world, A, &channel, RemovalKind::SettledPlain(SWAP_PREIMAGE))
            };
            channel.apply_outgoing_update(update.clone());
            world.inject_payload(A, B, Payload::Peer(PeerMessage::Update(Box::new(update))));
        }
        world.run_for(100);
        assert_eq!(get_channel(&world, B, AB).incoming.proof, channel.outgoing.proof);
        world.execute_command(B, |_| ());
        world.find_switch(B).unwrap().encode_snapshot().len()
    });
    assert_eq!(snapshot_sizes[1], snapshot_sizes[2]);
}

/// A shows B, which is intact and restarts, an add that B has supposedly acknowledged on the channel `scid`.
fn claim_false_data_loss(world: &mut World, scid: Scid) {
    let mut channel = get_channel(world, A, scid);
    channel.apply_outgoing_update(forge_adds(world, &channel, PaymentHash([2; 32]), 1));
    channel.acknowledge_sequence(channel.outgoing.sequence());
    forge_reestablish(world, channel);
    world.inject_fault(B, Kill, 0);
    wait_until(world, |world| world.alerts.contains(&(B, Alert::UnprovenDataLoss { scid })));
}

#[test]
fn false_data_loss_claim_affects_no_other_channel() {
    let mut world = start_line();
    let [open_invoice, cancelled_invoice] = [(); 2].map(|()| create_invoice(&mut world, B, build_request(Settle, 0)));
    let refusing_invoice = create_invoice(&mut world, C, build_request(Fail, 0));
    let pending_hashes = [Settle, Fail].map(|action| send_payment(&mut world, &[B, C], action, 3000));
    world.partition_hosts(B, C, 2000);
    claim_false_data_loss(&mut world, AB);
    assert!(!world.find_switch(B).unwrap().find_channel(BC).unwrap().is_confirmed);
    for _ in 0..2 {
        assert!(!get_info(&world, B).has_lost_data && !get_info(&world, B).is_stale);
        world.run_for(1000);
        world.inject_fault(B, Kill, 0);
        world.run_for(1000);
    }
    cancel_invoice(&mut world, B, cancelled_invoice.payment_hash);
    pay_invoice(&mut world, &[C, B], &open_invoice, None);
    pay_invoice(&mut world, &[B, C], &refusing_invoice, None);
    assert_promises(&mut world);
    assert_eq!(pending_hashes.map(|hash| get_status(&world, B, hash)), [PaymentStatus::Settled, PaymentStatus::Failed]);
    assert_eq!(get_status(&world, B, refusing_invoice.payment_hash), PaymentStatus::Failed);
    let statuses = [open_invoice, cancelled_invoice].map(|invoice| get_invoice_status(&world, B, &invoice));
    assert_eq!(statuses, [InvoiceStatus::Settled, InvoiceStatus::Cancelled]);
    assert!(!world.find_switch(B).unwrap().find_channel(BC).unwrap().was_rebuilt);
}

#[test]
fn false_data_loss_claims_hide_no_payment_on_a_closing_channel() {
    let mut world = start_network(&[[A, B], [B, C], [A, B]], |_| {});
    let invoice = create_swap_invoice(&mut world, A, Wait);
    pay_invoice(&mut world, &[B, A], &invoice, Some(EXPIRY));
    world.run_for(20);
    for scid in [Scid(3), AB] {
        claim_false_data_loss(&mut world, scid);
        world.close_channel(A, scid, true);
        wait_until(&mut world, |world| !is_open(world, scid));
    }
    world.inject_fault(B, Kill, 0);
    world.run_for(1000);
    assert_eq!(get_status(&world, B, invoice.payment_hash), PaymentStatus::Pending);
    settle_swap_invoice(&mut world, A);
    assert_promises(&mut world);
    assert_eq!(get_status(&world, B, invoice.payment_hash), PaymentStatus::Settled);
}

/// The forged proof is ahead of the cheater's own switch, or has the sequence of its undelivered proof.
#[test]
fn cheater_may_adopt_its_forged_proof_of_any_sequence() {
    for own_sequence in [0, 1] {
        let mut world = start_line();
        world.mark_cheater(A);
        let update = forge_adds(&world, &get_channel(&world, A, AB), PaymentHash([2; 32]), 1);
        let forged_header = update.delta.header.body;
        capture_messages(&mut world, |envelope| matches!(envelope.payload, Payload::Peer(_)));
        if own_sequence == 1 {
            send_payment(&mut world, &[A, B], Settle, 0);
        }
        world.inject_payload(A, B, Payload::Peer(PeerMessage::Update(Box::new(update))));
        world.run_for(20);
        assert_eq!(get_header(&world, A, AB).sequence, own_sequence);
        world.inject_fault(A, Kill, 0);
        reconnect_hosts(&mut world, A, B);
        wait_until(&mut world, |world| world.alerts.contains(&(A, Alert::DataLoss { scid: AB })));
        assert_eq!(get_header(&world, A, AB).transferred, forged_header.transferred);
        world.run_for(1000);
        assert_route_is_usable(&mut world, &[A, B, C]);
        assert_promises(&mut world);
        assert_gain(&world, C, 1);
    }
}

/// B's application may have paid the other leg of the swap.
#[test]
fn false_data_loss_claim_cannot_remove_an_accepted_hold() {
    let mut world = start_line();
    let invoice = create_swap_invoice(&mut world, B, Wait);
    pay_invoice(&mut world, &[A, B], &invoice, Some(EXPIRY));
    world.run_for(20);
    let mut channel = get_channel(&world, A, AB);
    channel.apply_outgoing_update(forge_removal(&world, A, &channel, RemovalKind::Released));
    channel.acknowledge_sequence(channel.outgoing.sequence());
    forge_reestablish(&mut world, channel);
    world.partition_hosts(A, B, 0);
    world.run_for(1000);
    assert_eq!(get_invoice_status(&world, B, &invoice), InvoiceStatus::Accepted);
    assert_eq!(get_channel(&world, B, AB).incoming.proof.htlcs.len(), 1);
}

/// A closes with a false acknowledgement, and then pays an HTLC that B never received, with the lock of B's open invoice.
/// Returns the status of that invoice.
fn pay_unknown_htlc_after_close(mut world: World) -> InvoiceStatus {
    world.mark_cheater(A);
    let invoice = create_swap_invoice(&mut world, B, Wait);
    let evidence = sign_evidence(&world, B, AB);
    submit_force_close(&mut world, A, evidence);
    wait_until(&mut world, |world| is_closed(world, AB));
    world.run_for(1000);
    let htlc = SettledHtlc { id: HtlcId(1), amount: AMOUNT, expiry: EXPIRY, opening: Opening::plain(SWAP_PREIMAGE) };
    submit_operation(&mut world, A, Operation::SettleLate(LateSettle { scid: AB, htlc }));
    wait_until(&mut world, |world| get_totals(world, B).received_late_settle_count == 1);
    get_invoice_status(&world, B, &invoice)
}

#[test]
fn acknowledgement_beyond_the_paid_proof_shows_no_data_loss() {
    let mut world = start_line();
    assert_route_is_usable(&mut world, &[A, B]);
    assert_eq!(pay_unknown_htlc_after_close(world), InvoiceStatus::Open);
}

#[test]
#[should_panic(expected = "K319:")]
fn false_data_loss_claim_and_a_late_settle_change_no_invoice() {
    let mut world = start_line();
    claim_false_data_loss(&mut world, AB);
    assert_eq!(pay_unknown_htlc_after_close(world), InvoiceStatus::Open, "K319: the claim is believed");
}
