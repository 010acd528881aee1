//! Valid messages in an order or a quantity that no honest peer sends. B is the node under test.

use sablewire_api::{
    HoldAction::{Settle, Wait},
    InvoiceRequest,
};
use sablewire_proto::{
    HtlcId, Msat, Preimage, Tick,
    invoice::Invoice,
    ledger::{LedgerRequest, Operation},
    lock::Opening,
    proof::{CloseAgreement, Signed},
    wire::{PeerMessage, Removal, RemovalKind, Update},
};
use sablewire_scenario::FaultAction::{Kill, Pause};
use sablewire_sim::{Payload, World};
use sablewire_switch::Output;

use crate::support::*;

const PREIMAGE: Preimage = Preimage([1; 32]);

fn create_swap_invoice(world: &mut World, receiver: u32) -> Invoice {
    let request = InvoiceRequest { payment_hash: Some(PREIMAGE.compute_hash()), ..build_request(Wait, 0) };
    create_invoice(world, receiver, request)
}

/// Passes `messages` from A to B in one cycle, and returns B's outputs.
fn deliver_batch(mut world: World, messages: impl IntoIterator<Item = PeerMessage>) -> Vec<Output> {
    let peer = world.plan.node_ids[A as usize];
    let outputs = world.execute_command(B, |switch| {
        for message in messages {
            switch.handle_peer_message(switch.codec().verify(peer, message).unwrap());
        }
        commit_and_take_outputs(switch)
    });
    outputs.unwrap()
}

fn list_submitted_operations(outputs: Vec<Output>) -> Vec<Operation> {
    let extract_operation = |output| match output {
        Output::Ledger(LedgerRequest::Submit(transaction)) => Some(transaction.body.operation),
        _ => None,
    };
    outputs.into_iter().filter_map(extract_operation).collect()
}

#[test]
fn add_and_its_settle_in_one_batch_are_both_forwarded() {
    let mut world = start_line();
    let invoice = create_swap_invoice(&mut world, C);
    world.mark_cheater(A);
    stage_plain_lock(&mut world, &[A, B, C], &invoice, None);
    world.inject_fault(B, Pause, 100);
    let removal = Removal { id: HtlcId(1), kind: RemovalKind::SettledPlain(PREIMAGE) };
    let delta = get_channel(&world, A, AB).build_delta(vec![removal], Vec::new());
    let mut settle =
        PeerMessage::Update(Box::new(Update { delta, routing: Vec::new(), statements: Vec::new(), tags: Vec::new() }));
    world.find_switch(A).unwrap().codec().sign(&mut settle);
    world.run_for(10);
    world.inject_payload(A, B, Payload::Peer(settle));
    world.run_for(300);
    assert_eq!(get_balance(&world, C, BC), DEPOSIT + AMOUNT);
    assert_eq!(get_balance(&world, B, AB), DEPOSIT + AMOUNT + Msat(1122));
    world.inject_fault(A, Kill, 100);
    assert_promises(&mut world);
}

#[test]
fn repeated_pings_request_one_reestablish() {
    let mut world = start_line();
    drop_messages(&mut world, A, B);
    world.partition_hosts(A, B, 0);
    world.run_for(1000);
    let outputs = deliver_batch(world, vec![PeerMessage::Ping { scid: AB }; 100]);
    let is_reestablish =
        |output: &&Output| matches!(output, Output::Message { message: PeerMessage::Reestablish(_), .. });
    assert_eq!(outputs.iter().filter(is_reestablish).count(), 1);
}

#[test]
fn different_signatures_of_one_close_agreement_cause_one_transaction() {
    let mut world = start_line();
    drop_messages(&mut world, A, B);
    world.close_channel(B, AB, false);
    let agreement = CloseAgreement { scid: AB, payouts: [DEPOSIT; 2] };
    let mut signed = Signed::new(agreement, &world.get_keyring(A), &world.network_id);
    let agreements = (0..100).map(|nonce| {
        signed.signature.0[63] = nonce;
        PeerMessage::CloseSigned(signed.clone())
    });
    let outputs = deliver_batch(world, [PeerMessage::Shutdown { scid: AB }].into_iter().chain(agreements));
    assert_eq!(list_submitted_operations(outputs).len(), 1);
}

/// A restored payment settles only on a timely registration. Any other needs none.
#[test]
fn repeated_fulfills_on_a_closing_channel_cause_at_most_one_claim() {
    for (is_restored, expected_claim_counts) in [(false, &[][..]), (true, &[1])] {
        let mut world = start_line();
        let invoice = create_swap_invoice(&mut world, A);
        pay_invoice(&mut world, &[B, A], &invoice, Some(Tick(200)));
        world.run_for(20);
        if is_restored {
            world.back_up_disk(B);
            restore_disk(&mut world, B, Restore::Backup, 0);
            world.run_for(1000);
        }
        world.close_channel(B, AB, true);
        let fulfill = PeerMessage::Fulfill { scid: AB, id: HtlcId(1), opening: Opening::plain(PREIMAGE), timing: None };
        let count_claims = |operation| match operation {
            Operation::RegisterPreimages(claims) => claims.len(),
            _ => panic!("expected a registration, got {operation:?}"),
        };
        let operations = list_submitted_operations(deliver_batch(world, vec![fulfill; 100]));
        assert_eq!(operations.into_iter().map(count_claims).collect::<Vec<_>>(), expected_claim_counts);
    }
}

/// The `Shutdown` makes B sign its staged add, and the `Ack` arrives before that proof is committed.
#[test]
fn acknowledgement_of_an_uncommitted_proof_is_ignored() {
    let mut world = start_line();
    let invoice = create_invoice(&mut world, A, build_request(Settle, 0));
    let (peer, options) = (world.plan.node_ids[A as usize], build_options(&world, &[B, A], None));
    world.execute_command(B, |switch| {
        switch.send_payment(invoice, options).unwrap();
        for (message, expected_sequence) in [
            (PeerMessage::Ping { scid: AB }, 0),
            (PeerMessage::Shutdown { scid: AB }, 1),
            (PeerMessage::Ack { scid: AB, sequence: u64::MAX }, 1),
        ] {
            switch.handle_peer_message(switch.codec().verify(peer, message).unwrap());
            assert_eq!(switch.find_channel_state(AB).unwrap().outgoing.sequence(), expected_sequence);
        }
    });
    assert_eq!(get_channel(&world, B, AB).unacknowledged_updates().len(), 1);
    assert_promises(&mut world);
    assert_gain(&world, A, 1);
}
