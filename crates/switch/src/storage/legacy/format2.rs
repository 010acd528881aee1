//! Decodes the entries of format 2 whose encoding has changed since.

use std::{
    borrow::Cow::Owned,
    io::{self, Read},
};

use borsh::BorshDeserialize;
use sablewire_proto::{
    CircuitTag, InstanceId,
    lock::LockKind,
    proof::{HashLock, SettledHtlc},
};

use crate::{
    forwarding::{HtlcKey, IncomingHtlc, NO_SOURCE, OWN_PAYMENT, OutgoingHtlc, Source},
    recovery::RecoveryRecord,
    runtime::Context,
    storage::{State, entry::Entry},
};

const INCOMING_DISCRIMINANT: u8 = 5;
const OUTGOING_DISCRIMINANT: u8 = 6;
const RECOVERY_DISCRIMINANT: u8 = 14;
const ORPHAN_SETTLE_DISCRIMINANT: u8 = 15;

fn read<T: BorshDeserialize>(bytes: &mut impl Read) -> io::Result<T> {
    T::deserialize_reader(bytes)
}

pub(in crate::storage) fn decode_entry(bytes: &mut &[u8]) -> io::Result<Entry<'static>> {
    Ok(match bytes.first().copied() {
        Some(INCOMING_DISCRIMINANT) => {
            let (_, key, is_present): (u8, _, bool) = read(bytes)?;
            Entry::Incoming(key, is_present.then(|| decode_incoming(bytes)).transpose()?.map(Owned))
        }
        Some(OUTGOING_DISCRIMINANT) => {
            let (_, key, is_present): (u8, _, bool) = read(bytes)?;
            Entry::Outgoing(key, is_present.then(|| decode_outgoing(bytes)).transpose()?.map(Owned))
        }
        Some(RECOVERY_DISCRIMINANT) => {
            let (_, stale_scids, is_channel_list_stale): (u8, _, _) = read(bytes)?;
            let (may_be_new_node, has_lost_data, lost_period, _): (_, _, _, Vec<InstanceId>) = read(bytes)?;
            let record = RecoveryRecord {
                stale_scids,
                is_channel_list_stale,
                may_be_new_node,
                has_lost_data,
                lost_period,
                ..Default::default()
            };
            Entry::Recovery(Owned(record))
        }
        Some(ORPHAN_SETTLE_DISCRIMINANT) => {
            let (_, lock, settle): (u8, _, _) = read(bytes)?;
            convert_orphan_settle(lock, settle)
        }
        _ => read(bytes)?,
    })
}

/// Earlier formats lack the settle's channel, so no tag names it. `assign_tags` pairs it with its outgoing orphan.
pub(in crate::storage) fn convert_orphan_settle(lock: HashLock, settle: Option<SettledHtlc>) -> Entry<'static> {
    let hash = blake3::hash(&sablewire_proto::encode(&lock));
    Entry::OrphanSettle(u128::from_le_bytes(*hash.as_bytes().first_chunk().expect("a hash has 32 bytes")), settle)
}

fn decode_incoming(bytes: &mut &[u8]) -> io::Result<IncomingHtlc> {
    let (htlc, state, successor, placement, secret, received_at, unbooked_fee, is_endorsed) = read(bytes)?;
    Ok(IncomingHtlc {
        state,
        placement,
        secret,
        unbooked_fee,
        is_endorsed,
        ..IncomingHtlc::new(htlc, successor, received_at)
    })
}

fn decode_outgoing(bytes: &mut &[u8]) -> io::Result<OutgoingHtlc> {
    let (htlc, state, source, placement, grant, added_at, fulfilled_at) = read(bytes)?;
    Ok(OutgoingHtlc { state, placement, grant, fulfilled_at, ..OutgoingHtlc::new(htlc, source, None, added_at) })
}

/// Gives a tag to each outgoing HTLC that an earlier format stored. Its payee takes it from the next `Reestablish`.
pub(in crate::storage) fn assign_tags(context: &Context, state: &mut State) {
    let outgoing = state.links.iter().flat_map(|link| state.circuits.list_outgoing(link.scid()));
    let compute_tag = |(key, outgoing): (HtlcKey, &OutgoingHtlc)| {
        let source = match outgoing.source {
            Source::Forward(source) => (state.circuits.get_incoming(source))
                .map(|incoming| context.tag_keys.identify_incoming(source.scid, &incoming.htlc)),
            Source::Unknown => {
                let (lock, policy) = (outgoing.htlc.lock, state.links.get(key.scid).info().policy);
                let source_lock =
                    HashLock { expiry: lock.expiry.saturating_add(policy.cltv_expiry_delta.into()), ..lock };
                let mut settles =
                    state.recovery.orphan_settles().iter().filter(|_| lock.hash.kind() == LockKind::Attempt);
                settles
                    .find(|(_, settle)| settle.expiry == source_lock.expiry && settle.to_htlc().lock == source_lock)
                    .map(|(fingerprint, _)| *fingerprint)
            }
            Source::Payment { .. } => Some(OWN_PAYMENT),
            Source::None => None,
        };
        (key, context.tag_keys.compute_tag(source.unwrap_or(NO_SOURCE), key.scid, &outgoing.htlc))
    };
    let tags: Vec<_> = outgoing.filter(|(_, outgoing)| outgoing.tag == CircuitTag::EMPTY).map(compute_tag).collect();
    tags.into_iter().for_each(|(key, tag)| _ = state.circuits.update_outgoing(key, |outgoing| outgoing.tag = tag));
}
