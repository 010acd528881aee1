//! Faults that other payment channel implementations have had. B is the node under test.

use sablewire_admission::PolicyKind;
use sablewire_api::{
    ForwardError,
    HoldAction::{Fail, Settle, Wait},
    InvoiceRequest,
    PaymentStatus::{Failed, Pending, Settled},
};
use sablewire_proto::{
    Msat, Preimage, Tick,
    crypto::Keyring,
    invoice::Invoice,
    ledger::{LedgerRequest, Operation},
    onion::{HopPayload, OnionPacket},
    proof::{ProofHeader, Signed, hash_htlcs},
    wire::PeerMessage,
};
use sablewire_scenario::FaultAction::{Isolate, Kill, PowerLoss};
use sablewire_sim::{LEDGER, Payload, World};
use sablewire_switch::Alert;

use crate::support::*;

#[track_caller]
fn assert_failed_before_expiry(world: &mut World) {
    let htlc = world.find_switch(A).unwrap().list_htlcs().next().unwrap();
    assert!(world.run_until(60_000, |world| get_status(world, A, htlc.payment_hash) == Failed));
    assert!(world.get_ledger_state().tick() < htlc.expiry_tick);
}

#[test]
fn add_lost_before_a_close_is_failed_upstream_in_time() {
    let mut world = start_line();
    drop_messages(&mut world, B, C);
    send_payment(&mut world, &[A, B, C], Settle, 0);
    world.close_channel(C, BC, true);
    assert_failed_before_expiry(&mut world);
    assert_promises(&mut world);
    assert!(is_open(&world, AB) && is_closed(&world, BC));
}

#[test]
fn close_delayed_past_the_upstream_deadline_does_not_spread() {
    let mut world = start_line();
    send_payment(&mut world, &[A, B, C], Wait, 0);
    world.inject_fault(C, Kill, 30_000);
    world.set_interceptor(|world, envelope| {
        let payload @ Payload::Request(LedgerRequest::Submit(_)) = envelope.payload.clone() else { return true };
        let source = envelope.source;
        world.schedule_action(20_000, move |world| world.inject_payload(source, LEDGER, payload));
        false
    });
    world.close_channel(B, BC, true);
    assert_failed_before_expiry(&mut world);
    assert!(is_open(&world, BC));
    assert_promises(&mut world);
    assert!(is_open(&world, AB) && is_closed(&world, BC));
}

#[test]
fn result_survives_the_downstream_close_and_a_restart() {
    for (action, expected) in [(Settle, Settled), (Fail, Failed)] {
        let mut world = start_line();
        let payment_hash = send_payment(&mut world, &[A, B, C], action, 100);
        world.inject_fault(A, Kill, 105_000);
        world.run_for(200);
        world.close_channel(B, BC, true);
        assert!(world.run_until(103_000, |world| is_closed(world, BC)));
        world.run_for(100);
        world.inject_fault(B, PowerLoss, 100);
        assert_promises(&mut world);
        assert_eq!(get_status(&world, A, payment_hash), expected);
        assert!(is_open(&world, AB));
    }
}

#[test]
fn crash_at_each_write_boundary_forwards_and_pays_once() {
    for (action, expected) in [(Settle, Settled), (Fail, Failed)] {
        for (host, has_frequent_snapshots) in [A, B, C].into_iter().flat_map(|host| [(host, false), (host, true)]) {
            let has_crashed = |boundary_count: &u64| {
                let mut world = start_network(&[[A, B], [B, C]], |config| {
                    if has_frequent_snapshots {
                        (config.wal.min_log_bytes, config.wal.min_record_count) = (0, 1);
                    }
                });
                let invoice = create_invoice(&mut world, C, build_request(action, 0));
                world.get_disk(host).set_crash_point(Some(*boundary_count));
                pay_invoice(&mut world, &[A, B, C], &invoice, None);
                world.run_for(3000);
                if world.find_switch(A).unwrap().list_payments(0).next().is_none() {
                    pay_invoice(&mut world, &[A, B, C], &invoice, None);
                }
                assert_promises(&mut world);
                let (totals, status) = (get_totals(&world, B), get_status(&world, A, invoice.payment_hash));
                assert_eq!(
                    (status, totals.outgoing_add_count, totals.upfront_fee_earned_msat),
                    (expected, 1, get_totals(&world, A).upfront_fee_paid_msat),
                    "host {host}, boundary {boundary_count}"
                );
                world.fault_count > 0
            };
            assert!((0..).take_while(has_crashed).count() >= 6);
        }
    }
}

#[test]
fn htlc_missing_from_a_closed_channel_is_still_collected_upstream() {
    let mut world = start_line();
    let payment_hash = send_payment(&mut world, &[A, B, C], Settle, 100);
    world.inject_fault(A, Kill, 20_000);
    assert!(world.run_until(15_000, |world| get_balance(world, C, BC) == DEPOSIT + AMOUNT));
    world.close_channel(C, BC, false);
    assert!(world.run_until(1000, |world| is_closed(world, BC)));
    world.inject_fault(B, PowerLoss, 100);
    assert_promises(&mut world);
    assert_eq!(get_status(&world, A, payment_hash), Settled);
    assert!(get_balance(&world, B, AB) > DEPOSIT + AMOUNT);
}

#[test]
fn htlcs_with_equal_hash_and_amount_resolve_separately_after_a_close() {
    let (early_path, late_path, preimage) = ([A, B, C, 4], [3, B, C, 5], Preimage([1; 32]));
    let payment_hash = preimage.compute_hash();
    let mut world = start_network(&[[A, B], [B, C], [3, B], [C, 4], [C, 5]], |_| {});
    for (path, expiry) in [(early_path, Tick(50)), (late_path, Tick(500))] {
        let request = InvoiceRequest { payment_hash: Some(payment_hash), ..build_request(Wait, 0) };
        let invoice = create_invoice(&mut world, path[3], request);
        pay_invoice(&mut world, &path, &invoice, Some(expiry));
    }
    world.run_for(100);
    world.close_channel(B, BC, true);
    world.run_for(200 * TICK_MS);
    assert_eq!([A, 3].map(|sender| get_status(&world, sender, payment_hash)), [Failed, Pending]);
    world.execute_command(5, |switch| switch.settle_invoice(&payment_hash, Some(preimage)).unwrap());
    assert_promises(&mut world);
    assert_eq!([A, 3].map(|sender| get_status(&world, sender, payment_hash)), [Failed, Settled]);
}

#[test]
fn payments_with_equal_hash_keep_their_own_outcomes_after_a_restart() {
    for second_path in [&[3, B, C][..], &[3, B]] {
        let mut world = start_network(&[[A, B], [B, C], [3, B]], |_| {});
        let invoice = create_invoice(&mut world, C, build_request(Settle, 0));
        pay_invoice(&mut world, &[A, B, C], &invoice, None);
        world.run_for(20);
        let receiver = world.plan.node_ids[second_path[second_path.len() - 1] as usize];
        pay_invoice(&mut world, second_path, &Invoice { receiver, ..invoice.clone() }, None);
        world.run_for(20);
        world.inject_fault(B, PowerLoss, 100);
        assert_promises(&mut world);
        assert_eq!([A, 3].map(|sender| get_status(&world, sender, invoice.payment_hash)), [Settled, Failed]);
    }
}

#[test]
fn repeated_fulfill_has_no_effect() {
    let mut world = start_line();
    send_payment(&mut world, &[A, B, C], Settle, 100);
    let messages = drop_messages(&mut world, A, B);
    world.run_for(200);
    world.partition_hosts(B, C, 0);
    world.run_for(500);
    let fulfill_count =
        messages.borrow().iter().filter(|message| matches!(message, PeerMessage::Fulfill { scid: BC, .. })).count();
    assert_eq!(fulfill_count, 2);
    reconnect_hosts(&mut world, A, B);
    assert_promises(&mut world);
    assert_eq!((get_balance(&world, C, BC), get_totals(&world, B).settled_forward_count), (DEPOSIT + AMOUNT, 1));
    assert!(is_open(&world, AB) && is_open(&world, BC));
}

fn has_plain_lock(add: &sablewire_proto::wire::Add) -> bool {
    add.htlc.lock.hash.kind() == sablewire_proto::lock::LockKind::Plain
}

#[test]
fn replayed_onion_is_refused_after_a_restart_and_its_record_expires() {
    let mut world = start_line();
    let mut first_onion = None;
    world.mark_cheater(A);
    world.set_interceptor(move |_, envelope| {
        if let (A, Payload::Peer(PeerMessage::Update(update))) = (envelope.source, &mut envelope.payload) {
            for (_, routing) in update.delta.adds.iter().zip(&mut update.routing).filter(|(add, _)| has_plain_lock(add))
            {
                routing.onion = first_onion.get_or_insert(routing.onion.clone()).clone();
            }
        }
        true
    });
    for receiver in [C, A] {
        let invoice = create_swap_invoice(&mut world, receiver, Fail);
        pay_invoice(&mut world, &[A, B, receiver], &invoice, Some(Tick(200)));
        world.run_for(1000);
        world.inject_fault(B, PowerLoss, 0);
        world.run_for(1000);
    }
    assert_eq!(world.refusals.last(), Some(&(B, ForwardError::OnionReplayed)));
    // Two reservations and the first payment.
    assert_eq!(get_totals(&world, B).outgoing_add_count, 3);
    let size_before_expiry = measure_snapshot(&mut world);
    world.run_for(300 * TICK_MS);
    assert!(measure_snapshot(&mut world) < size_before_expiry);
    assert_promises(&mut world);
}

#[test]
fn replay_relayed_by_an_honest_node_fails_only_that_payment() {
    const SENDER: u32 = 3;
    let mut world = start_network(&[[A, B], [B, C], [SENDER, A], [B, E]], |_| {});
    let mut first_layer = None;
    // The sender reuses its keys and B's instruction, and changes the other layers.
    world.set_interceptor(move |world, envelope| {
        let (SENDER, Payload::Peer(PeerMessage::Update(update))) = (envelope.source, &mut envelope.payload) else {
            return true;
        };
        for (add, routing) in update.delta.adds.iter().zip(&mut update.routing).filter(|(add, _)| has_plain_lock(add)) {
            let lock_hash = &add.htlc.lock.hash;
            let mut layers = [A, B, if first_layer.is_none() { C } else { E }].map(|node| {
                let peeled = routing.onion.peel(&world.get_keyring(node), lock_hash).unwrap();
                routing.onion = peeled.next_packet;
                (world.get_keyring(node).onion_key(), peeled.payload)
            });
            layers[1] = *first_layer.get_or_insert(layers[1]);
            routing.onion = OnionPacket::build(&world.get_keyring(SENDER), &[1; 32], lock_hash, &layers).unwrap().0;
        }
        true
    });
    for (receiver, expiry) in [(C, Tick(100)), (E, Tick(101))] {
        let invoice = create_swap_invoice(&mut world, receiver, Fail);
        pay_invoice(&mut world, &[SENDER, A, B, receiver], &invoice, Some(expiry));
        world.run_for(1000);
    }
    assert_eq!(world.refusals, [(B, ForwardError::OnionReplayed)]);
    assert_eq!(get_status(&world, SENDER, SWAP_PREIMAGE.compute_hash()), Failed);
    let payment_hash = send_payment(&mut world, &[A, B, C], Settle, 0);
    assert_promises(&mut world);
    assert_eq!(get_status(&world, A, payment_hash), Settled);
}

#[test]
fn concurrent_updates_converge_after_a_lost_connection() {
    for case_index in 0..8 {
        let [first, lossy_source] = [1, 2].map(|bit| if case_index & bit == 0 { A } else { B });
        let mut world = start_line();
        drop_messages(&mut world, lossy_source, A + B - lossy_source);
        let mut payments = Vec::new();
        for sender in [first, A + B - first] {
            for (action, expected) in [(Fail, Failed), (Settle, Settled)] {
                payments.push((sender, send_payment(&mut world, &[sender, A + B - sender], action, 0), expected));
            }
        }
        reconnect_hosts(&mut world, A, B);
        if case_index & 4 != 0 {
            world.inject_fault(B, PowerLoss, 100);
        }
        assert_promises(&mut world);
        for (sender, payment_hash, expected) in payments {
            assert_eq!(get_status(&world, sender, payment_hash), expected, "case {case_index}");
        }
        assert_eq!(world.alerts, [], "case {case_index}");
    }
}

#[test]
fn peer_that_denies_an_acknowledged_update_gets_no_second_proof() {
    let mut world = start_line();
    let old_evidence = sign_evidence(&world, C, BC);
    let first_hash = send_payment(&mut world, &[A, B, C], Settle, 3000);
    assert!(world.run_until(2000, |world| get_channel(world, B, BC).acknowledged_sequence() == 1));
    world.set_interceptor(move |_, envelope| {
        if let (C, Payload::Peer(PeerMessage::Reestablish(message))) = (envelope.source, &mut envelope.payload) {
            message.evidence = old_evidence.clone();
        }
        true
    });
    world.partition_hosts(B, C, 0);
    world.run_for(500);
    let second_hash = send_payment(&mut world, &[A, B, C], Settle, 0);
    assert_promises(&mut world);
    assert_eq!([first_hash, second_hash].map(|payment_hash| get_status(&world, A, payment_hash)), [Settled; 2]);
}

#[test]
fn force_close_from_a_backup_waits_for_the_peer() {
    for restore in list_restores() {
        let mut world = start_line();
        send_payment(&mut world, &[B, A], Settle, 0);
        world.back_up_disk(B);
        for path in [[A, B], [A, B], [A, B], [B, A]] {
            send_payment(&mut world, &path, Settle, 0);
        }
        world.run_for(1000);
        let expected_evidence = sign_evidence(&world, B, AB);
        world.set_interceptor(move |_, envelope| {
            if let Payload::Request(LedgerRequest::Submit(transaction)) = &envelope.payload
                && let Operation::ForceClose { evidence, .. } = &transaction.body.operation
            {
                assert_eq!(**evidence, expected_evidence);
            }
            true
        });
        restore_disk(&mut world, B, restore, 0);
        world.inject_fault(A, Isolate, 2000);
        world.run_for(500);
        world.close_channel(B, AB, true);
        assert_promises(&mut world);
        assert!(matches!(world.alerts[..2], [(B, Alert::StaleDisk { .. }), (B, Alert::DataLoss { scid: AB })]));
        assert!(is_closed(&world, AB));
        assert_eq!(get_balance(&world, B, AB), DEPOSIT + AMOUNT);
    }
}

fn measure_snapshot(world: &mut World) -> usize {
    world.execute_command(B, |_| ());
    world.find_switch(B).unwrap().encode_snapshot().len()
}

#[test]
fn storage_levels_off_under_steady_load() {
    let mut world = start_network(&[[A, B], [B, C]], |config| {
        (config.wal.min_log_bytes, config.wal.min_record_count, config.switch.result_batch_size) = (32 << 10, 1, 16);
    });
    // B keeps the last 512 settles of a channel.
    for _ in 0..512 {
        send_payment(&mut world, &[B, C], Settle, 0);
    }
    let sizes = [(); 5].map(|()| {
        let mut peak_snapshot_size = 0;
        for (path, action) in
            [(&[A, B, C][..], Settle), (&[C, B, A], Fail), (&[C, B], Settle), (&[B, A], Fail)].repeat(100)
        {
            send_payment(&mut world, path, action, 0);
            world.run_for(30);
            peak_snapshot_size = peak_snapshot_size.max(measure_snapshot(&mut world));
        }
        let files = world.get_disk(B).get_contents();
        let written_size = files.iter().map(|file| file.iter().rposition(|byte| *byte != 0).unwrap_or(0)).sum();
        ([peak_snapshot_size, written_size], files.concat().len())
    });
    let [(first_sizes, _), (_, second_length), .., (last_sizes, last_length)] = sizes;
    assert!(last_sizes.iter().zip(first_sizes).all(|(last, first)| *last < first * 5 / 4), "{sizes:?}");
    // A file grows in steps of at least a quarter, which it fills with zeros.
    assert!(last_length == second_length && last_length < first_sizes[1] * 3 / 2, "{sizes:?}");
    assert_promises(&mut world);
}

#[test]
fn forward_with_an_expiry_near_the_maximum_fails_promptly() {
    // The first two overflow when the expiry delta is added, and the third when it is converted to milliseconds.
    for expiry in [u64::MAX, u64::MAX - 39, u64::MAX / 2].map(Tick) {
        for (policy, is_incoming_distant) in PolicyKind::ALL.into_iter().flat_map(|kind| [(kind, false), (kind, true)])
        {
            let mut world = start_network(&[[A, B], [B, C]], |config| config.switch.admission.policy = policy);
            world.mark_cheater(A);
            world.set_interceptor(move |world, envelope| {
                if let (A, Payload::Peer(PeerMessage::Update(update))) = (envelope.source, &mut envelope.payload)
                    && let ([add], [routing]) = (&mut update.delta.adds[..], &mut update.routing[..])
                {
                    let (sender, lock) = (world.get_keyring(A), &mut add.htlc.lock);
                    let payload = HopPayload::Forward {
                        scid: BC,
                        amount: AMOUNT,
                        expiry,
                        upfront_fee: Msat::ZERO,
                        voucher_id: Default::default(),
                        flags: 0,
                    };
                    let hops = [(world.get_keyring(B).onion_key(), payload)];
                    routing.onion = OnionPacket::build(&sender, &[1; 32], &lock.hash, &hops).unwrap().0;
                    if is_incoming_distant {
                        lock.expiry = Tick(u64::MAX);
                    }
                    let header = ProofHeader { htlc_set_hash: hash_htlcs(&[add.htlc]), ..update.delta.header.body };
                    update.delta.header = Signed::new(header, &sender, &world.network_id);
                }
                true
            });
            let payment_hash = send_payment(&mut world, &[A, B, C], Settle, 0);
            let case_name = format!("expiry {expiry}, policy {policy}, is_incoming_distant {is_incoming_distant}");
            assert_eq!(get_status(&world, A, payment_hash), Failed, "{case_name}");
            assert!(matches!(world.refusals[..], [(B, ForwardError::ExpiryOutOfRange { .. })]), "{case_name}");
            assert_eq!(get_totals(&world, B).outgoing_add_count, 0, "{case_name}");

            world.set_interceptor(|_, _| true);
            let payment_hash = send_payment(&mut world, &[A, B, C], Settle, 0);
            assert_promises(&mut world);
            assert_eq!(get_status(&world, A, payment_hash), Settled, "{case_name}");
            assert!(is_open(&world, AB), "{case_name}");
        }
    }
}

#[test]
fn sender_may_pay_the_fee_from_before_two_policy_changes() {
    let mut world = start_line();
    drop_messages(&mut world, LEDGER, A);
    for base_fee_msat in [Msat(5000), Msat(9000)] {
        let policy = sablewire_proto::graph::ChannelPolicy { base_fee_msat, ..Default::default() };
        world.execute_command(B, |switch| switch.set_channel_policy(BC, policy).unwrap());
    }
    let payment_hash = send_payment(&mut world, &[A, B, C], Settle, 0);
    assert_eq!(get_status(&world, A, payment_hash), Settled);
    assert!(get_totals(&world, A).success_fee_paid_msat < Msat(5000));
}
