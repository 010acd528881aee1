//! Seeded property tests and mutation fuzzing of the decoders.

use std::sync::Arc;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use sablewire_proto::{
    channel::Channel,
    crypto::{Keyring, Keys},
    invoice::{Invoice, InvoiceError, MAX_DESCRIPTION_BYTES},
    ledger::{AbsenceChange, ChannelEndSet, Claim, LedgerEvent, LedgerRequest, Operation, Receipt, Transaction},
    lock::{ClaimDeadline, LockKind, Opening},
    onion::{Failure, FailureCode, FailurePacket, HopPayload, HopSecret, MAX_HOP_COUNT, OnionPacket},
    proof::{CloseAgreement, ExpiryStatement, HashLock, Htlc, Release, SettledHtlc, Signed},
    wire::{Add, AddRouting, DecodeError, MAX_MESSAGE_BYTES, PeerMessage, Reestablish, Update},
    *,
};
use sablewire_sim::{HashKeyring, SimulatedDisk, fuzz};
use sablewire_store::{Wal, WalOptions};

const PAYMENT_HASH: PaymentHash = PaymentHash([7; 32]);
const LOCK_HASH: LockHash = LockHash([6; 32]);

/// Runs `check` on `case_count` mutations of `original` and returns how many changed inputs it accepted.
fn count_accepted_mutations(original: &[u8], case_count: u64, check: fn(&[u8]) -> bool) -> usize {
    // Without valid inputs to start from, a fuzzer never passes a checksum.
    if let Some(directory) = std::env::var_os("SABLEWIRE_FUZZ_SEEDS").map(std::path::PathBuf::from) {
        std::fs::create_dir_all(&directory).unwrap();
        std::fs::write(directory.join(blake3::hash(original).to_string()), original).unwrap();
    }
    let is_accepted = |seed: &u64| {
        let mut rng = ChaCha8Rng::seed_from_u64(*seed);
        let mut bytes = original.to_vec();
        let index = rng.random_range(0..bytes.len());
        let end = bytes.len().min(index + rng.random_range(1..=8));
        match rng.random_range(0..6) {
            0 => bytes[index] ^= 1 << rng.random_range(0..8),
            1 => bytes[index..end].fill(0xFF),
            2 => rng.fill(&mut bytes[index..end]),
            3 => bytes.truncate(index),
            4 => bytes.insert(index, rng.random()),
            _ => bytes[index..end].fill(0),
        }
        let result = std::panic::catch_unwind(|| check(&bytes));
        result.unwrap_or_else(|_| panic!("the property failed for mutation seed {seed}")) && bytes != original
    };
    (0..case_count).filter(is_accepted).count()
}

struct Route {
    keys: Vec<Keys>,
    payloads: Vec<HopPayload>,
    packet: OnionPacket,
    secrets: Vec<HopSecret>,
}

fn build_route(rng: &mut ChaCha8Rng, hop_count: usize) -> Route {
    let keys: Vec<_> = (0..hop_count).map(|_| Keys::from_seed(&rng.random())).collect();
    let build_payload = |hop_number| {
        let (amount, expiry) = (Msat(rng.random()), Tick(rng.random()));
        if hop_number == hop_count && hop_count.is_multiple_of(2) {
            HopPayload::ReceiveByDeadline {
                payment_secret: keys[keys.len() - 1].derive_payment_secret(&PAYMENT_HASH),
                payment_hash: PAYMENT_HASH,
                attempt_secret: AttemptSecret(rng.random()),
                amount: Msat(amount.0 >> 8),
                payment_id: sablewire_proto::lock::PaymentId(rng.random()),
                flags: 0,
            }
        } else if hop_number == hop_count {
            HopPayload::Receive {
                amount,
                expiry,
                payment_secret: keys[keys.len() - 1].derive_payment_secret(&PAYMENT_HASH),
                payment_hash: PAYMENT_HASH,
                attempt_secret: AttemptSecret(rng.random()),
            }
        } else {
            HopPayload::Forward {
                scid: Scid(rng.random()),
                amount,
                expiry: Tick(expiry.0 >> 24),
                upfront_fee: Msat(rng.random_range(0..=sablewire_proto::MAX_AMOUNT.0)),
                voucher_id: sablewire_proto::prepayment::VoucherId(rng.random_range(0..1 << 24)),
                flags: rng.random(),
            }
        }
    };
    let payloads: Vec<_> = (1..=hop_count).map(build_payload).collect();
    let hops: Vec<_> = keys.iter().map(Keys::onion_key).zip(payloads.clone()).collect();
    let (packet, secrets) = OnionPacket::build(&keys[0], &rng.random(), &LOCK_HASH, &hops).unwrap();
    Route { keys, payloads, packet, secrets }
}

fn build_invoice(receiver: NodeId, description_length: usize, lock_kind: LockKind) -> Invoice {
    Invoice {
        receiver,
        payment_hash: PAYMENT_HASH,
        payment_secret: PaymentSecret([3; 16]),
        amount_msat: Msat(u64::MAX),
        created_at_ms: Timestamp(4),
        expires_at_ms: Timestamp(5),
        hold_ms: 6,
        description: "d".repeat(description_length),
        lock_kind,
        min_claim_window_ms: (lock_kind == LockKind::Attempt).then_some(u32::MAX),
    }
}

#[test]
fn wire_messages_round_trip_and_survive_mutation() {
    let (scid, opening) =
        (Scid(1), Opening::attempt(Preimage([1; 32]), AttemptSecret([2; 16]), ClaimDeadline::new(Tick(8))));
    let lock = HashLock { hash: LOCK_HASH, expiry: Tick(9) };
    let channel = Channel::new(scid, Side::First, [Msat(1000); 2]);
    let add = Add { htlc: Htlc { id: HtlcId(0), amount: Msat(5), lock }, upfront_fee: Msat(1) };
    let onion = build_route(&mut ChaCha8Rng::seed_from_u64(0), 1).packet;
    let evidence = [channel.outgoing.clone(), channel.incoming.clone()];
    let release = Release { scid, payer: Side::Second, sequence: 0, htlc_ids: vec![HtlcId(0)] };
    for message in [
        PeerMessage::Reestablish(Box::new(Reestablish {
            receiver_incarnation: 0,
            max_invoice_time: Default::default(),
            splices: Default::default(),
            has_agreed_to_close: false,
            is_stale: false,
            may_lack_writes: false,
            scid,
            evidence,
            acknowledged_sequence: 0,
            failures: vec![(HtlcId(0), FailurePacket::unauthenticated())],
            recent_settles: Some(vec![SettledHtlc::new(&add.htlc, opening)]),
            tags: [Vec::new(), vec![sablewire_proto::CircuitTag::CARRIER]],
            received_settles: vec![(SettledHtlc::new(&add.htlc, opening), sablewire_proto::CircuitTag::EMPTY)],
        })),
        PeerMessage::Update(Box::new(Update {
            delta: channel.build_delta(Vec::new(), vec![add]),
            routing: vec![AddRouting { is_endorsed: true, headroom: [1; 4], onion }],
            statements: vec![Arc::new(Signed::without_signature(ExpiryStatement { locks: vec![lock] }))],
            tags: vec![sablewire_proto::CircuitTag::CARRIER],
        })),
        PeerMessage::Fulfill { scid, id: HtlcId(0), opening, timing: None },
        PeerMessage::Release {
            release: Signed::without_signature(release),
            failures: vec![(HtlcId(0), FailurePacket::unauthenticated())],
        },
        PeerMessage::Ping { scid },
        PeerMessage::Ack { scid, sequence: 1 },
        PeerMessage::Shutdown { scid },
        PeerMessage::CloseSigned(Signed::without_signature(CloseAgreement { scid, payouts: [Msat(1000); 2] })),
    ] {
        assert_eq!(PeerMessage::decode(&encode(&message)).unwrap(), message);
        assert!(count_accepted_mutations(&encode(&message), 1500, fuzz::check_wire_decoder) > 0, "{message:?}");
    }
    let operation = Operation::RegisterPreimages(vec![Claim { opening, deadline: Tick(9) }]);
    let transaction = Signed::without_signature(Transaction { author: NodeId([1; 32]), nonce: 1, operation });
    count_accepted_mutations(&encode(&LedgerRequest::Submit(Box::new(transaction))), 1500, fuzz::check_wire_decoder);
    let event = LedgerEvent::Receipt { nonce: 1, receipt: Receipt::Rejected("reason".to_owned()) };
    count_accepted_mutations(&encode(&event), 1500, fuzz::check_wire_decoder);
    let ends = [0, 200, 70_000, u64::MAX].into_iter().flat_map(|scid| Side::BOTH.map(|side| (side, Scid(scid))));
    let change = AbsenceChange { absent_nodes: ChannelEndSet::new(ends.collect()), ..AbsenceChange::default() };
    count_accepted_mutations(&encode(&LedgerEvent::Absences(vec![change])), 1500, fuzz::check_wire_decoder);
    assert!(matches!(PeerMessage::decode(&vec![0; MAX_MESSAGE_BYTES + 1]), Err(DecodeError::TooLong(_))));
}

#[test]
fn onion_layer_opens_only_unchanged_and_for_its_hop_and_hash() {
    for seed in 0..40 {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let Route { keys, payloads, mut packet, secrets } = build_route(&mut rng, 1 + seed as usize % MAX_HOP_COUNT);
        for ((keys, payload), secret) in keys.iter().zip(payloads).zip(secrets) {
            let mut tampered = packet.clone();
            std::sync::Arc::make_mut(&mut tampered.0)[rng.random_range(0..packet.0.len())] ^=
                1 << rng.random_range(0..8);
            assert_eq!(tampered.peel(keys, &LOCK_HASH), None, "seed {seed}");
            assert_eq!(packet.peel(keys, &LockHash([8; 32])), None, "seed {seed}");
            assert_eq!(packet.peel(&Keys::from_seed(&[0; 32]), &LOCK_HASH), None, "seed {seed}");
            let peeled = packet.peel(keys, &LOCK_HASH).unwrap();
            assert_eq!((peeled.payload, peeled.secret), (payload, secret), "seed {seed}");
            packet = peeled.next_packet;
        }
    }
}

#[test]
fn failure_is_attributed_to_its_origin_or_to_the_corrupting_hop() {
    let mut rng = ChaCha8Rng::seed_from_u64(0);
    for hop_count in 1..=MAX_HOP_COUNT {
        let secrets = build_route(&mut rng, hop_count).secrets;
        for origin_index in 0..hop_count {
            for corrupt_index in (0..=origin_index).map(Some).chain([None]) {
                let mut packet = FailurePacket::new(&secrets[origin_index], FailureCode::FeeInsufficient);
                for hop_index in (0..=origin_index).rev() {
                    if hop_index < origin_index {
                        packet = packet.add_layer(&secrets[hop_index]);
                    }
                    if corrupt_index == Some(hop_index) {
                        packet.0[rng.random_range(0..16)] ^= 1;
                    }
                }
                let code = corrupt_index.is_none().then_some(FailureCode::FeeInsufficient);
                let expected = Failure::new(corrupt_index.unwrap_or(origin_index), code);
                assert_eq!(packet.decrypt(&secrets), expected, "hop_count {hop_count}, origin_index {origin_index}");
            }
        }
    }
}

#[test]
fn failure_of_a_node_without_its_secret_is_unreadable() {
    let secrets = build_route(&mut ChaCha8Rng::seed_from_u64(0), 3).secrets;
    let packet = FailurePacket::unauthenticated().add_layer(&secrets[0]);
    assert_eq!(packet.decrypt(&secrets), Failure::new(1, None));
}

#[test]
fn onion_decoder_survives_mutation() {
    assert!(fuzz::check_onion_decoder(&[0; 858]));
    count_accepted_mutations(&[0; 858], 500, fuzz::check_onion_decoder);
}

#[test]
fn invoice_round_trips_only_with_its_receiver_and_network() {
    let (keys, network_id) = (Keys::from_seed(&[1; 32]), NodeId([2; 32]));
    let lengths = (0..8).chain([MAX_DESCRIPTION_BYTES]);
    for (description_length, lock_kind) in
        lengths.flat_map(|length| [(length, LockKind::Plain), (length, LockKind::Attempt)])
    {
        let invoice = build_invoice(keys.node_id(), description_length, lock_kind);
        let text = invoice.encode(&keys, &network_id).unwrap();
        let forged_text = invoice.encode(&Keys::from_seed(&[3; 32]), &network_id).unwrap();
        assert_eq!(Invoice::decode(&text, &keys, &network_id), Ok(invoice));
        assert_eq!(Invoice::decode(&text, &keys, &NodeId([3; 32])), Err(InvoiceError::InvalidSignature));
        assert_eq!(Invoice::decode(&forged_text, &keys, &network_id), Err(InvoiceError::InvalidSignature));
    }
}

#[test]
fn invoice_decoder_rejects_every_mutation() {
    let keyring = HashKeyring::from_seed(&[0; 32]);
    let text = build_invoice(keyring.node_id(), 10, LockKind::Attempt).encode(&keyring, &keyring.node_id()).unwrap();
    assert!(fuzz::check_invoice_decoder(text.to_uppercase().as_bytes()));
    assert_eq!(count_accepted_mutations(text.as_bytes(), 2000, fuzz::check_invoice_decoder), 0);
}

#[test]
fn wal_decoder_survives_mutation() {
    let disk = SimulatedDisk::default();
    let options = WalOptions { min_growth_bytes: 4096, ..WalOptions::default() };
    let (mut wal, _) = Wal::open_storage(disk.clone(), options, 9).unwrap();
    wal.append(&[1; 600]).unwrap();
    wal.write_snapshot(&[2; 400]).unwrap();
    (3..6).for_each(|fill_byte| wal.append(&[fill_byte; 700]).unwrap());
    let accepted_count = count_accepted_mutations(&disk.get_contents().concat(), 5000, fuzz::check_wal_decoder);
    assert!((1..5000).contains(&accepted_count), "accepted_count is {accepted_count}");
}

#[test]
fn frame_inside_a_snapshot_is_not_the_end_of_the_log() {
    let write_log = |snapshot: &[u8]| {
        let disk = SimulatedDisk::default();
        Wal::open_storage(disk.clone(), WalOptions::default(), 1).unwrap().0.write_snapshot(snapshot).unwrap();
        disk.get_contents()
    };
    // The payload has the commit marker of its own generation at the start of the second sector.
    let mut contents = write_log(&write_log(&[])[1][44..2048]);
    contents.iter_mut().for_each(|content| content.resize(4096, 0));
    assert!(fuzz::check_wal_decoder(&contents.concat()));
}

/// K299. The stored deposits are 0, so they cannot fund the stored proofs.
#[test]
#[should_panic(expected = "exceeds the balance")]
fn inconsistent_records_give_an_error() {
    use crate::support::*;
    let mut world = start_line();
    assert_route_is_usable(&mut world, &[A, B]);
    let disk = SimulatedDisk::from_contents(world.get_disk(A).get_contents());
    let mut record = Wal::open_storage(disk, WalOptions::default(), 1).unwrap().1.records.concat();
    while let Some(offset) = record.windows(8).position(|bytes| bytes == DEPOSIT.0.to_le_bytes()) {
        record[offset..offset + 8].fill(0);
    }
    let environment = fuzz::create_environment(Arc::new(world.get_keyring(A)), world.network_id);
    assert!(
        sablewire_switch::Switch::recover(environment, Timestamp(0).into(), Default::default(), None, [record])
            .is_err()
    );
}

#[test]
fn stored_forward_counts_cannot_overflow() {
    let mut totals: sablewire_api::ForwardTotals = borsh::from_slice(&[0xFF; 48]).unwrap();
    totals.add_event(&sablewire_api::ForwardEvent::new(
        sablewire_api::ForwardStatus::Failed,
        Scid(1),
        Msat(1),
        Timestamp(0),
    ));
    assert_eq!(totals.get_count(None), u64::MAX);
}
