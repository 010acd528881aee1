//! The check that a node which has paid one leg of a swap does not give up the other.

use sablewire_scenario::NodeIndex;

use super::{CheckResult, Checker, RECONNECT_MARGIN_MS, are_overlapping, exceptions::Hop};
use crate::{LEDGER, World};

/// Exceeds the time that an application and its connected node need to claim a leg.
const CLAIM_DURATION_MS: u64 = 4000;

impl Checker {
    pub(super) fn check_swaps(&self, world: &World) -> CheckResult {
        for &(node, payment_hash) in self.swaps.iter().filter(|(node, _)| self.is_honest(*node)) {
            let list_hops = || self.list_htlcs().filter(|(_, record)| record.payment_hash == Some(payment_hash));
            let outgoing = list_hops().find(|(direction, record)| {
                direction.payer == node && record.is_paid && self.payments_by_onion.contains_key(&record.onion_id)
            });
            // A sender that has lost data can add its leg repeatedly. The accepted HTLC precedes `outgoing`, and outlasts
            // the refused ones.
            let incoming = list_hops()
                .filter(|(direction, record)| direction.payee == node && record.next_onion_id.is_none())
                .max_by_key(|(_, record)| {
                    let is_earlier = outgoing.is_some_and(|(_, outgoing)| record.added_at_ms <= outgoing.added_at_ms);
                    let release_tick = record.released_at_tick;
                    (record.is_paid, !record.is_void, is_earlier, release_tick.is_none(), release_tick)
                });
            if let (Some(outgoing), Some(incoming @ (_, record))) = (outgoing, incoming)
                && self.is_hop_reliable(outgoing)
                && self.is_hop_reliable(incoming)
            {
                let is_released_early =
                    record.released_at_tick.is_some_and(|tick| tick.saturating_add(1) < record.htlc.lock.expiry);
                ensure!(
                    record.is_paid
                        || record.is_released_unknowingly
                        || !(is_released_early || self.could_claim_leg(world, node, outgoing, incoming)),
                    "both legs or neither",
                    "node {node} paid {:?}, and was not paid {:?}",
                    outgoing.1.htlc,
                    record.htlc
                );
            }
        }
        Ok(())
    }

    /// Returns whether `node` had settled `outgoing`, and could reach the ledger and learn the preimage, well before `incoming` expired.
    fn could_claim_leg(&self, world: &World, node: NodeIndex, (direction, outgoing): Hop, (_, incoming): Hop) -> bool {
        let Some(&expired_at_ms) = self.tick_times_ms.get(&incoming.htlc.lock.expiry) else { return false };
        let start_ms = expired_at_ms.saturating_sub(CLAIM_DURATION_MS + world.config.lease_ms + RECONNECT_MARGIN_MS);
        let is_involved =
            |host: &NodeIndex| [node, LEDGER].contains(host) || (*host == direction.payee && self.has_lost_data(node));
        let can_list = !outgoing.is_detached
            && !self.has_lost_data(direction.payee)
            && !self.requested_closes.contains(&direction.scid)
            && direction.submitted_evidence.is_empty();
        outgoing.removed_at_ms.is_some_and(|time_ms| time_ms + CLAIM_DURATION_MS < expired_at_ms)
            && (can_list || !self.has_lost_data(node))
            && !self
                .outages
                .iter()
                .any(|(host, period_ms)| is_involved(host) && are_overlapping(period_ms, &(start_ms..=expired_at_ms)))
    }
}
