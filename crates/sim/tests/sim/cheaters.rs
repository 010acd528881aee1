//! An honest node that reaches the ledger loses nothing to a cheating peer.

use sablewire_api::{
    ForwardError,
    HoldAction::{Fail, Settle},
    InvoiceRequest, PaymentStatus,
};
use sablewire_proto::{
    Msat, Preimage, Scid, Tick,
    proof::{ProofHeader, Signed, hash_htlcs},
    wire::{PeerMessage, RemovalKind, Update},
};
use sablewire_scenario::FaultAction::Kill;
use sablewire_sim::{
    LEDGER, Payload, World,
    campaign::cheater::{Cheat, forge_removal, install_cheater, register_preimages, submit_force_close},
};
use sablewire_switch::Alert;

use crate::support::*;

/// Sends B a proof that removes A's HTLCs as expired, and asserts that B keeps the previous proof.
fn assert_forged_expiry_is_rejected(world: &mut World) {
    let expected_proof = get_channel(world, B, AB).incoming.proof;
    assert_eq!(expected_proof.htlcs.len(), 1);
    let update = forge_removal(world, A, &get_channel(world, A, AB), RemovalKind::Expired);
    world.mark_cheater(A);
    world.inject_payload(A, B, Payload::Peer(PeerMessage::Update(Box::new(update))));
    world.run_for(10);
    world.inject_fault(A, Kill, 150_000);
    assert_eq!(get_channel(world, B, AB).incoming.proof, expected_proof);
    assert!(matches!(world.alerts[0], (B, Alert::ProtocolViolation { .. })));
}

#[test]
fn registered_htlc_cannot_be_removed_unpaid_after_its_expiry() {
    let mut world = start_line();
    world.set_interceptor(|world, envelope| envelope.target != A || world.now_ms() > 100_000);
    send_payment(&mut world, &[A, B], Settle, 0);
    world.run_for(200 * TICK_MS);
    assert_forged_expiry_is_rejected(&mut world);
    assert_promises(&mut world);
    assert_eq!(get_balance(&world, B, AB), DEPOSIT + AMOUNT);
}

#[test]
fn htlc_removed_before_its_expiry_stays_claimable() {
    let mut world = start_line();
    send_payment(&mut world, &[A, B, C], Settle, 2000);
    assert_forged_expiry_is_rejected(&mut world);
    assert_promises(&mut world);
    assert!(get_balance(&world, B, AB) > DEPOSIT + AMOUNT);
    assert_eq!(get_balance(&world, C, BC), DEPOSIT + AMOUNT);
}

#[test]
fn close_with_an_early_proof_of_a_large_htlc_gains_nothing() {
    let mut world = start_line();
    let preimage = Preimage([1; 32]);
    let request = InvoiceRequest {
        amount_msat: DEPOSIT,
        payment_hash: Some(preimage.compute_hash()),
        ..InvoiceRequest::default()
    };
    let invoice = create_invoice(&mut world, B, request);
    pay_invoice(&mut world, &[A, B], &invoice, None);
    world.run_for(20);
    let early_evidence = sign_evidence(&world, B, AB);
    register_preimages(&mut world, B, [preimage]);
    world.execute_command(B, |switch| switch.settle_invoice(&invoice.payment_hash, Some(preimage)).unwrap());
    world.run_for(1000);
    let invoice =
        create_invoice(&mut world, A, InvoiceRequest { amount_msat: DEPOSIT + DEPOSIT, ..InvoiceRequest::default() });
    pay_invoice(&mut world, &[B, A], &invoice, None);
    world.run_for(1000);
    world.mark_cheater(B);
    submit_force_close(&mut world, B, early_evidence);
    assert_promises(&mut world);
    assert!(is_closed(&world, AB));
    assert_eq!([A, B].map(|node| get_balance(&world, node, AB)), [DEPOSIT + DEPOSIT, Msat::ZERO]);
}

#[test]
fn close_with_an_outdated_proof_or_none_completes_without_the_peer() {
    for evidence_index in [0, 1] {
        let mut world = start_line();
        let history = [[B, A], [A, B], [B, A], [A, B], [A, B]].map(|path| {
            let evidence = sign_evidence(&world, A, AB);
            send_payment(&mut world, &path, Settle, 0);
            world.run_for(1000);
            evidence
        });
        world.mark_cheater(A);
        submit_force_close(&mut world, A, history[evidence_index].clone());
        world.run_for(10);
        world.inject_fault(A, Kill, 150_000);
        world.run_for(110_000);
        assert!(is_closed(&world, AB));
        assert_eq!(get_balance(&world, B, AB), DEPOSIT + AMOUNT);
        assert_promises(&mut world);
    }
}

#[test]
fn claim_after_a_release_is_not_paid() {
    let mut world = start_line();
    let preimage = Preimage([1; 32]);
    let request = InvoiceRequest { payment_hash: Some(preimage.compute_hash()), ..build_request(Fail, 100) };
    let invoice = create_invoice(&mut world, C, request);
    pay_invoice(&mut world, &[A, B, C], &invoice, None);
    world.run_for(20);
    let evidence = sign_evidence(&world, C, BC);
    world.run_for(1000);
    assert_eq!(get_status(&world, A, invoice.payment_hash), PaymentStatus::Failed);
    world.mark_cheater(C);
    register_preimages(&mut world, C, [preimage]);
    submit_force_close(&mut world, C, evidence);
    assert_promises(&mut world);
    assert!(is_closed(&world, BC));
    assert_eq!(get_balance(&world, B, BC), DEPOSIT);
}

/// Shows that each cheat of the campaign takes effect, so that surviving it means something.
#[test]
fn each_cheat_is_observable_and_costs_honest_nodes_nothing() {
    for cheat in Cheat::ALL {
        let mut world = start_network(&[[A, B], [B, C], [C, 3]], |config| config.ledger.block_capacity = 16);
        install_cheater(&mut world, B, cheat, false, 0..20_000);
        for action in [Settle, Fail].repeat(3) {
            send_payment(&mut world, &[A, B, C, 3], action, 1000);
        }
        let swap_invoice = create_swap_invoice(&mut world, 3, Fail);
        pay_invoice(&mut world, &[A, B, C, 3], &swap_invoice, None);
        send_payment(&mut world, &[B, A], Settle, 1000);
        world.partition_hosts(C, LEDGER, 500);
        world.run_for(22_000);
        assert_eq!(world.drain_and_verify(600_000), Ok(()), "{cheat:?}");
        let observations = format!("{:?} {:?}", world.alerts, world.refusals);
        let is_observed = match cheat {
            Cheat::SignConflictingProof | Cheat::RetractRelease | Cheat::ExpireEarly => {
                observations.contains("ProtocolViolation")
            }
            Cheat::WithholdSettle => observations.contains("SettleOverdue"),
            Cheat::ReplayOnion => observations.contains("OnionReplayed"),
            Cheat::RegisterAtLastTick => world.resolved_payments.iter().any(|(time_ms, sender, view)| {
                (*sender, view.status) == (A, PaymentStatus::Settled) && *time_ms > 200 * TICK_MS
            }),
            // Its false shutdowns can close the channels cooperatively first.
            Cheat::DropAndRepeatMessages => !is_open(&world, AB) && !is_open(&world, BC),
            _ => observations.contains("ForceClose"),
        };
        assert!(is_observed, "{cheat:?}: {observations}");
    }
}

/// The payout would precede the expiry, and the receiver would then reveal its preimage for nothing.
#[test]
fn htlc_that_could_outlast_a_close_is_refused() {
    let mut world = start_line();
    world.mark_cheater(A);
    world.set_interceptor(|world, envelope| {
        if let Payload::Peer(PeerMessage::Update(update)) = &mut envelope.payload
            && let [add] = &mut update.delta.adds[..]
        {
            add.htlc.lock.expiry = Tick(u64::MAX);
            let header = ProofHeader { htlc_set_hash: hash_htlcs(&[add.htlc]), ..update.delta.header.body };
            update.delta.header = Signed::new(header, &world.get_keyring(A), &world.network_id);
        }
        true
    });
    let payment_hash = send_payment(&mut world, &[A, B], Settle, 2000);
    assert_eq!(world.find_switch(B).unwrap().find_invoice(&payment_hash).unwrap().accepted_at_ms, None);
    assert_eq!(get_status(&world, A, payment_hash), PaymentStatus::Failed);
    assert_promises(&mut world);
    assert!(is_open(&world, AB));
}

/// B refuses the original while C is away. A then sends two copies of that add, on its channel or on a parallel one.
#[test]
fn copied_onion_is_forwarded_once_instead_of_the_original() {
    for copy_scid in [AB, Scid(3)] {
        let mut world = start_network(&[[A, B], [B, C], [A, B]], |_| {});
        world.mark_cheater(A);
        world.partition_hosts(B, C, 100);
        world.run_for(10);
        let messages = drop_messages(&mut world, B, A);
        send_payment(&mut world, &[A, B, C], Settle, 0);
        world.run_for(1000);
        messages.borrow_mut().retain(|message| matches!(message, PeerMessage::Update(_)));
        let PeerMessage::Update(original) = messages.borrow()[0].clone() else { panic!("expected the add") };
        let mut channel = get_channel(&world, A, copy_scid);
        for _ in 0..2 {
            let mut add = original.delta.adds[0];
            add.htlc.id = channel.outgoing.proof.header.body.next_htlc_id;
            let mut delta = channel.build_delta(Vec::new(), vec![add]);
            delta.header = Signed::new(delta.header.body, &world.get_keyring(A), &world.network_id);
            let update = Update { delta, ..(*original).clone() };
            channel.apply_outgoing_update(update.clone());
            world.inject_payload(A, B, Payload::Peer(PeerMessage::Update(Box::new(update))));
            world.run_for(20);
        }
        assert_eq!(world.refusals, [(B, ForwardError::PeerUnavailable), (B, ForwardError::OnionReplayed)]);
        assert_eq!(get_totals(&world, B).outgoing_add_count, 1);
        world.inject_fault(A, Kill, 0);
        reconnect_hosts(&mut world, A, B);
        assert_promises(&mut world);
        assert_gain(&world, C, 1);
        assert!(compute_gain(&world, B) > 0);
    }
}
