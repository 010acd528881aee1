//! Cheater A misuses the rules that let B recover from a data loss.

use sablewire_api::{HoldAction::Settle, InvoiceRequest, InvoiceStatus};
use sablewire_proto::{
    HtlcId, LockHash, MAX_PROOF_HTLC_COUNT, Msat, PaymentHash, Tick,
    channel::Channel,
    onion::OnionPacket,
    proof::{HashLock, Htlc, Signed},
    wire::{Add, AddRouting, MAX_UPDATE_ADD_COUNT, PeerMessage, RemovalKind, Update},
};
use sablewire_scenario::{
    FaultAction::{EmptyDisk, Kill},
    NodeIndex,
};
use sablewire_sim::{Payload, World, campaign::cheater::forge_removal};
use sablewire_switch::Alert;

use crate::support::*;

/// Returns a signed update from A that adds `add_count` HTLCs of 1 msat, each with an upfront fee of 1 msat.
fn forge_adds(world: &World, channel: &Channel, payment_hash: PaymentHash, add_count: usize) -> Update {
    let lock = HashLock { hash: LockHash::new(payment_hash, None), expiry: Tick(1000) };
    let ids = (channel.outgoing.proof.header.body.next_htlc_id.0..).take(add_count);
    let adds = ids.map(|id| Add { htlc: Htlc { id: HtlcId(id), amount: Msat(1), lock }, upfront_fee: Msat(1) });
    let mut delta = channel.build_delta(Vec::new(), adds.collect());
    delta.header = Signed::new(delta.header.body, &world.get_keyring(A), &world.network_id);
    let onion = OnionPacket(Box::new(std::array::from_fn(|_| 0)));
    let routing = vec![AddRouting { is_endorsed: false, headroom: Default::default(), onion }; add_count];
    Update { delta, routing, statements: Vec::new() }
}

/// Makes every `Reestablish` of A show `channel`.
fn forge_reestablish(world: &mut World, channel: Channel) {
    world.mark_cheater(A);
    world.set_interceptor(move |world, envelope| {
        if let (A, Payload::Peer(PeerMessage::Reestablish(message))) = (envelope.source, &mut envelope.payload) {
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

#[test]
fn unmatched_settles_of_a_channel_are_bounded() {
    let mut world = start_line();
    let mut channel = get_channel(&world, A, AB);
    // B treats every update up to the shown sequence as retransmitted, and defers its adds while C is down.
    let mut shown_channel = channel.clone();
    for _ in 0..4 * MAX_PROOF_HTLC_COUNT.div_ceil(MAX_UPDATE_ADD_COUNT) {
        shown_channel.apply_outgoing_update(forge_removal(&world, A, &shown_channel, RemovalKind::Released));
    }
    forge_reestablish(&mut world, shown_channel);
    world.inject_fault(C, Kill, 60_000);
    world.inject_fault(B, Kill, 0);
    world.run_for(1000);

    let snapshot_sizes = [(); 2].map(|()| {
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
    assert_eq!(snapshot_sizes[0], snapshot_sizes[1]);
}
