//! Read-only views that tell a jam from an outage, and what it has paid.

use sablewire_proto::{Msat, Scid};

use crate::{Switch, forwarding::Source, runtime::NodeTime};

/// The oldest update with an add that a channel's peer has not acknowledged.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct UnacknowledgedAdd {
    pub sequence: u64,
    pub age_ms: u64,
}

impl Switch {
    /// Returns whether the peer of `scid` has been disconnected or unresponsive within the last `period_ms`.
    pub fn was_peer_offline(&self, scid: Scid, period_ms: u64) -> bool {
        let now = self.context.now();
        let start = NodeTime(now.0.saturating_sub(period_ms));
        self.state.links.find(scid).is_some_and(|link| link.was_offline_since(start, now))
    }

    pub fn find_unacknowledged_add(&self, scid: Scid) -> Option<UnacknowledgedAdd> {
        let (sequence, age_ms) = self.state.links.find(scid)?.find_unacknowledged_add(&self.context)?;
        Some(UnacknowledgedAdd { sequence, age_ms })
    }

    /// Returns the success fees that the channel `scid` usually earns in a second, if the admission policy knows them.
    pub fn estimate_fee_rate(&self, scid: Scid) -> Option<f64> {
        let policy = &self.state.links.find(scid)?.info().policy;
        self.admission().estimate_fee_rate(scid.0, policy.base_fee_msat.0, policy.fee_rate_ppm, self.context.now().0)
    }

    /// Returns the incoming channel of each unfinished forward to `scid`, and the upfront fee that this node keeps of it.
    pub fn list_pending_upfront_fees(&self, scid: Scid) -> impl Iterator<Item = (Scid, Msat)> {
        let circuits = &self.state.circuits;
        circuits.list_outgoing(scid).filter_map(|(_, outgoing)| {
            let Source::Forward(key) = outgoing.source else { return None };
            Some((key.scid, circuits.get_incoming(key)?.unbooked_fee?))
        })
    }
}
