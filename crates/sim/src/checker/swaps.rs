//! The check that a swap has both legs or neither.

use sablewire_proto::lock::LockKind;
use sablewire_scenario::NodeIndex;

use super::{CheckResult, Checker, exceptions::Hop};

impl Checker {
    pub(super) fn check_swaps(&self) -> CheckResult {
        for (node, incoming @ (_, record), outgoing) in self.list_swaps().filter(|(node, ..)| self.is_honest(*node)) {
            if let Some(outgoing) = outgoing {
                ensure!(
                    record.is_paid
                        || record.is_released_unknowingly
                        || !(self.is_hop_reliable(outgoing) && self.is_hop_reliable(incoming)),
                    "both legs or neither",
                    "node {node} paid {:?}, and was not paid {:?}",
                    outgoing.1.htlc,
                    record.htlc
                );
            } else {
                // A cheater can register after the outgoing leg has expired, and so can a node that has lost its data.
                let hops = self.list_htlcs().filter(|(_, other)| other.htlc.lock.hash == record.htlc.lock.hash);
                let mut route_nodes = hops.flat_map(|(direction, _)| [direction.payer, direction.payee]);
                ensure!(
                    !record.is_paid
                        || self.cheater_locks.contains(&record.htlc.lock.hash)
                        || route_nodes.any(|node| !self.is_honest(node) || self.has_lost_data(node)),
                    "both legs or neither",
                    "node {node} was paid {:?}, and paid no outgoing leg",
                    record.htlc
                );
            }
        }
        Ok(())
    }

    /// Returns the responder of each swap, the last hop of its incoming leg, and the first hop of its outgoing leg if that
    /// is paid.
    pub(super) fn list_swaps(&self) -> impl Iterator<Item = (NodeIndex, Hop<'_>, Option<Hop<'_>>)> {
        self.swaps.iter().filter_map(|&(node, payment_hash)| {
            let list_hops = || self.list_htlcs().filter(|(_, record)| record.payment_hash == Some(payment_hash));
            let outgoing = list_hops().find(|(direction, record)| {
                direction.payer == node && record.is_paid && self.payments_by_onion.contains_key(&record.onion_id)
            });
            // A sender that has lost data can add its leg repeatedly. The accepted HTLC precedes `outgoing`, and outlasts
            // the refused ones.
            let incoming = list_hops()
                .filter(|(_, record)| record.htlc.lock.hash.kind() == LockKind::Plain)
                .filter(|(direction, record)| direction.payee == node && record.next_onion_id.is_none())
                .max_by_key(|(_, record)| {
                    let is_earlier = outgoing.is_some_and(|(_, outgoing)| record.added_at_ms <= outgoing.added_at_ms);
                    let release_tick = record.released_at_tick;
                    (record.is_paid, !record.is_void, is_earlier, release_tick.is_none(), release_tick)
                });
            Some((node, incoming?, outgoing))
        })
    }
}
