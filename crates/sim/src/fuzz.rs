//! The properties of each decoder on arbitrary bytes. Both the seeded tests and the `cargo fuzz` targets call them.
//!
//! Each function panics if a property is violated, and returns whether the decoder accepted the input.

use std::sync::Arc;

use sablewire_archive::MemoryDirectory;
use sablewire_proto::{
    LockHash, Msat, NodeId, Side,
    channel::{Channel, Ordering},
    crypto::Keyring,
    encode,
    extension::OPTIONAL_DISCRIMINANTS,
    invoice::Invoice,
    ledger::{ChannelEndSet, LedgerEvent, LedgerRequest},
    onion::{FailurePacket, HopPayload, MAX_HOP_COUNT, OnionPacket},
    wire::PeerMessage,
};
use sablewire_store::{Wal, WalOptions};
use sablewire_switch::{Entropy, Environment, config::Identity};

use crate::{HashKeyring, SimulatedDisk};

/// An accepted message has one encoding, apart from the fields that a later release appends, and
/// validating it against a channel does not panic.
pub fn check_wire_decoder(bytes: &[u8]) -> bool {
    if let Ok(request) = borsh::from_slice::<LedgerRequest>(bytes) {
        assert_eq!(encode(&request), bytes);
    }
    if let Ok(event) = borsh::from_slice::<LedgerEvent>(bytes) {
        assert_eq!(encode(&event), bytes);
        if let LedgerEvent::Absences(changes) = event {
            for set in changes.iter().flat_map(|change| [&change.absent_nodes, &change.returned_nodes]) {
                assert!(ChannelEndSet::new(set.list_ends().collect()).list_ends().eq(set.list_ends()));
            }
        }
    }
    let Ok(message) = PeerMessage::decode(bytes) else { return false };
    if message == PeerMessage::Unknown {
        assert!(OPTIONAL_DISCRIMINANTS.contains(&bytes[0]));
    } else {
        assert!(bytes.starts_with(&encode(&message)));
    }
    let deposit = Msat(1 << 40);
    let mut channel = Channel::new(message.scid(), Side::Second, [deposit; 2]);
    match message {
        PeerMessage::Update(update) if channel.validate_incoming_update(&update) == Ok(Ordering::Next) => {
            channel.apply_incoming_delta(&update.delta);
            assert!(channel.remote_balance() + channel.in_flight() <= deposit);
        }
        PeerMessage::Release { release, .. } if !release.body.htlc_ids.is_empty() => {
            assert!(channel.validate_outgoing_release(&release.body).is_err());
        }
        _ => {}
    }
    true
}

/// XORs `mask` onto a valid packet, which must then peel exactly when it is unchanged. Also decrypts `mask` as a
/// failure packet, which must not authenticate.
pub fn check_onion_decoder(mask: &[u8]) -> bool {
    let (keyring, lock_hash) = (HashKeyring::from_seed(&[0; 32]), LockHash([1; 32]));
    let payload = HopPayload::Forward {
        scid: <_>::default(),
        amount: Msat(1),
        expiry: <_>::default(),
        upfront_fee: Msat(1),
        voucher_id: Default::default(),
        flags: 0,
    };
    let hops = vec![(keyring.onion_key(), payload); 1 + mask.len() % MAX_HOP_COUNT];
    let (original, secrets) = OnionPacket::build(&keyring, &[2; 32], &lock_hash, &hops).expect("the keys are valid");
    let (mut packet, mut failure) = (original.clone(), FailurePacket::unauthenticated());
    for target in [&mut Arc::make_mut(&mut packet.0)[..], &mut failure.0[..]] {
        target.iter_mut().zip(mask).for_each(|(byte, mask_byte)| *byte ^= mask_byte);
    }
    assert_eq!(failure.decrypt(&secrets).code, None);
    let is_accepted = packet.peel(&keyring, &lock_hash).is_some();
    assert_eq!(is_accepted, packet == original);
    is_accepted
}

/// Opens the two halves of `bytes` as a log. If that succeeds, an appended record extends exactly what was recovered.
pub fn check_wal_decoder(bytes: &[u8]) -> bool {
    let (even, odd) = bytes.split_at(bytes.len() / 2);
    let disk = SimulatedDisk::from_contents([even.to_vec(), odd.to_vec()]);
    let options = WalOptions { min_growth_bytes: 0, ..WalOptions::default() };
    let Ok((mut wal, mut expected)) = Wal::open_storage(disk.clone(), options, 1) else { return false };
    wal.append(b"record").expect("the disk has no fault");
    expected.records.push(b"record".to_vec());
    assert_eq!(Wal::open_storage(disk, options, 2).expect("the log was valid before the append").1, expected);
    true
}

/// An accepted invoice is in canonical form, apart from letter case and surrounding whitespace. The receiver and the
/// network are `HashKeyring::from_seed(&[0; 32])`.
pub fn check_invoice_decoder(bytes: &[u8]) -> bool {
    let (keyring, text) = (HashKeyring::from_seed(&[0; 32]), String::from_utf8_lossy(bytes));
    let Ok(invoice) = Invoice::decode(&text, &keyring, &keyring.node_id()) else { return false };
    assert_eq!(invoice.encode(&keyring, &keyring.node_id()), Ok(text.trim().to_lowercase()));
    true
}

/// Returns the environment of a node with default settings, no graph and no result files.
pub fn create_environment(keyring: Arc<dyn Keyring>, network_id: NodeId) -> Environment {
    Environment {
        identity: Identity { network_id, alias: "node".into(), address: "node.invalid:1".into() },
        config: Default::default(),
        keyring,
        graph: Default::default(),
        result_directory: Arc::new(MemoryDirectory::default()),
        entropy: Entropy::Seed([0; 32]),
        has_predecessor_ended: true,
        ended_instance_id: None,
    }
}
