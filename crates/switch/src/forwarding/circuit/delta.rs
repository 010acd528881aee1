//! The parts of an HTLC's record that change as it advances. A WAL record holds only these, unless another part has changed.

use borsh::{BorshDeserialize, BorshSerialize};
use sablewire_admission::Grant;
use sablewire_proto::{CircuitTag, Msat, Timestamp, onion::HopSecret, proof::Htlc};

use super::{IncomingHtlc, IncomingState, OutgoingHtlc, OutgoingState, Placement, ReleaseDelay, Source, Successor};
use crate::runtime::NodeTime;

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct IncomingDelta {
    state: IncomingState,
    pub successor: Successor,
    placement: Placement,
    unbooked_fee: Option<Msat>,
    release_delay: ReleaseDelay,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct OutgoingDelta {
    state: OutgoingState,
    source: Source,
    placement: Placement,
    fulfilled_at: Option<NodeTime>,
}

/// The stored fields that an [`IncomingDelta`] lacks. The number is the index of the booked failure.
pub(super) type IncomingBase = (Htlc, Option<HopSecret>, Timestamp, bool, CircuitTag, Option<u64>);
/// The stored fields that an [`OutgoingDelta`] lacks. The flag says whether there is an onion.
pub(super) type OutgoingBase = (Htlc, Option<Grant>, NodeTime, CircuitTag, bool);

impl IncomingHtlc {
    /// It names every field, so that a new one does not compile until it is assigned to the base, the delta or neither.
    pub(super) fn get_base(&self) -> IncomingBase {
        let Self {
            htlc,
            secret,
            received_at,
            is_endorsed,
            tag,
            ref failed_event,
            state: _,
            successor: _,
            placement: _,
            unbooked_fee: _,
            release_delay: _,
            add_sequence: _,
            is_detached_after_rebuild: _,
            registry: _,
            voucher: _,
        } = *self;
        (htlc, secret, received_at, is_endorsed, tag, failed_event.as_ref().map(|event| event.index))
    }

    pub fn build_delta(&self) -> IncomingDelta {
        let Self { ref state, ref successor, placement, unbooked_fee, release_delay, .. } = *self;
        IncomingDelta { state: state.clone(), successor: successor.clone(), placement, unbooked_fee, release_delay }
    }

    pub fn apply_delta(&mut self, delta: IncomingDelta) {
        IncomingDelta {
            state: self.state,
            successor: self.successor,
            placement: self.placement,
            unbooked_fee: self.unbooked_fee,
            release_delay: self.release_delay,
        } = delta;
    }
}

impl OutgoingHtlc {
    /// It names every field, as [`IncomingHtlc::get_base`] does.
    pub(super) fn get_base(&self) -> OutgoingBase {
        let Self {
            htlc,
            ref grant,
            added_at,
            tag,
            ref onion,
            state: _,
            source: _,
            placement: _,
            fulfilled_at: _,
            is_added_since_start: _,
            may_have_lost_fulfill: _,
            queue: _,
            registry: _,
        } = *self;
        (htlc, grant.clone(), added_at, tag, onion.is_some())
    }

    pub fn build_delta(&self) -> OutgoingDelta {
        let Self { ref state, source, placement, fulfilled_at, .. } = *self;
        OutgoingDelta { state: state.clone(), source, placement, fulfilled_at }
    }

    pub fn apply_delta(&mut self, delta: OutgoingDelta) {
        OutgoingDelta {
            state: self.state,
            source: self.source,
            placement: self.placement,
            fulfilled_at: self.fulfilled_at,
        } = delta;
    }
}

#[cfg(test)]
mod tests {
    use sablewire_proto::{HtlcId, LockHash, Preimage, Scid, Tick, encode, lock::Opening, proof::HashLock};

    use super::*;
    use crate::forwarding::{CircuitMap, Extent, HtlcKey};

    const KEY: HtlcKey = HtlcKey { scid: Scid(1), id: HtlcId(2) };
    const HTLC: Htlc =
        Htlc { id: KEY.id, amount: Msat(3), lock: HashLock { hash: LockHash([4; 32]), expiry: Tick(5) } };

    fn drain_extents(circuits: &mut CircuitMap) -> Vec<Extent> {
        let mut extents = Vec::new();
        circuits.drain_changes(|_, _, extent| extents.push(extent));
        extents
    }

    #[test]
    fn delta_is_written_only_if_it_recreates_the_record() {
        let (mut circuits, opening) = (CircuitMap::default(), Opening::plain(Preimage([6; 32])));
        let mut incoming = IncomingHtlc::new(HTLC, Successor::None, Timestamp(7));
        let mut outgoing = OutgoingHtlc::new(HTLC, Source::None, None, NodeTime(8));
        circuits.replace_incoming(KEY, Some(incoming.clone()));
        circuits.replace_outgoing(KEY, Some(outgoing.clone()));
        circuits.update_incoming(KEY, |incoming| incoming.state = IncomingState::Fulfilled(opening));
        assert_eq!(drain_extents(&mut circuits), [Extent::Whole; 2]);

        circuits.update_incoming(KEY, |incoming| {
            (incoming.successor, incoming.placement) = (Successor::Carrier, Placement::Detached);
            (incoming.unbooked_fee, incoming.release_delay) = (Some(Msat(9)), ReleaseDelay::SwapLeg);
        });
        circuits.update_outgoing(KEY, |outgoing| {
            (outgoing.state, outgoing.source) = (OutgoingState::Settling(opening), Source::Unknown);
            (outgoing.placement, outgoing.fulfilled_at) = (Placement::Detached, Some(NodeTime(10)));
        });
        assert_eq!(drain_extents(&mut circuits), [Extent::Delta; 2]);
        let expected = (circuits.get_incoming(KEY).unwrap(), circuits.get_outgoing(KEY).unwrap());
        incoming.apply_delta(expected.0.build_delta());
        outgoing.apply_delta(expected.1.build_delta());
        assert_eq!(encode(&(incoming, outgoing)), encode(&expected));

        circuits.update_incoming(KEY, |incoming| incoming.tag = CircuitTag::CARRIER);
        circuits.update_outgoing(KEY, |outgoing| outgoing.tag = CircuitTag::CARRIER);
        circuits.update_incoming(KEY, |_| ());
        assert_eq!(drain_extents(&mut circuits), [Extent::Whole; 2]);
    }
}
