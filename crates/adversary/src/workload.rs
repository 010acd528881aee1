//! Variations of the target channel and of its honest traffic.

use sablewire_proto::{Msat, graph::ChannelPolicy};
use sablewire_scenario::Topology;

/// The default leaves the topology as it is, and honest receivers answer at once.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Workload {
    /// Replaces the target's slot limit. Every other channel then gets the maximum.
    pub slot_limit: Option<u16>,
    /// Lowers the target's in-flight cap to this many mean honest payments.
    pub cap_payment_count: Option<u64>,
    /// Honest receivers hold a payment for a uniform time with this mean. Without a `slot_limit`, every channel then
    /// gets the maximum.
    pub mean_hold_ms: u64,
    /// The target charges only a proportional fee, and every other channel almost only a base fee.
    pub has_uneven_fees: bool,
}

impl Workload {
    /// Sets the slot limits and the fees. Edges are numbered as in `PathFinder`.
    pub(crate) fn apply_policies(&self, topology: &mut Topology, target_edge_index: usize) {
        let max_slot_count = ChannelPolicy::default().max_htlc_count;
        for (edge_index, policy) in topology.channels.iter_mut().flat_map(|channel| &mut channel.policies).enumerate() {
            let is_target = edge_index == target_edge_index;
            if self.slot_limit.is_some() || self.mean_hold_ms > 0 {
                policy.max_htlc_count = self.slot_limit.filter(|_| is_target).unwrap_or(max_slot_count);
            }
            if self.has_uneven_fees {
                (policy.base_fee_msat, policy.fee_rate_ppm) = if is_target { (Msat(0), 500) } else { (Msat(1000), 1) };
            }
        }
    }
}
