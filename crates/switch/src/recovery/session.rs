//! The part of a recovery that lasts for one process, and is not stored.

use std::collections::BTreeMap;

use sablewire_proto::{HtlcId, Scid, Tick, onion::OnionPacket, wire::RefundRequest};

use super::lost_sources::SourceList;
use crate::{forwarding::HtlcKey, resolution::Registrations, runtime::NodeTime};

#[derive(Default)]
pub(crate) struct RecoverySession {
    /// Of the plain locks that a lost period has paid as a sender.
    pub(super) own_registrations: Registrations,
    /// The HTLCs from a lost period in the last query of each payee.
    pub(super) lost_detachments: BTreeMap<Scid, Vec<HtlcId>>,
    /// What the peer of each unverified channel has sent for its next `Reestablish`.
    pub(super) peer_onions: BTreeMap<Scid, BTreeMap<HtlcId, OnionPacket>>,
    pub(super) refund_requests: BTreeMap<Scid, Box<RefundRequest>>,
    pub(super) source_lists: BTreeMap<Scid, SourceList>,
    /// The HTLC of a reservation from before the start has expired by then.
    pub(super) reservation_deadline: Option<Tick>,
    /// Until then, a process that this one has superseded may use the channels whose peers do not know it.
    pub(super) predecessor_deadline: Option<NodeTime>,
    /// The time of this process's first grant.
    pub(super) granted_at: Option<NodeTime>,
    pub(super) is_grant_time_stored: bool,
    /// The forwards that wait for a peer's first session. `None` except shortly after a takeover.
    pub(super) takeover_forwards: Option<Vec<HtlcKey>>,
}

impl RecoverySession {
    pub fn record_grant(&mut self, now: NodeTime) {
        self.granted_at.get_or_insert(now);
    }

    /// Call it when the connection of the channel `scid` ends.
    pub fn discard_refund_request(&mut self, scid: Scid) {
        self.refund_requests.remove(&scid);
    }
}
