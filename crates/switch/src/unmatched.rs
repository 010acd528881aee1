//! HTLCs whose other half a stale disk may have lost.
//!
//! A node cannot tell a restart from a restored backup until its peers answer. So it neither forwards nor fails an add
//! that was signed before the connection began while the outgoing channel is unconfirmed. After a proven loss it pairs
//! the restored HTLCs by payment hash, and asks the registry before it fails one that has no partner.

use std::collections::BTreeMap;

use sablewire_proto::{
    HtlcId, MAX_EXPIRY_TICKS, Scid, Tick,
    onion::FailureCode,
    proof::{HashLock, Htlc},
};

use crate::{
    Switch,
    circuit::FailureCause,
    htlc::{HtlcKey, IncomingHtlc, Offer, Role, Source},
    link::Link,
    timers::Deadline,
};

fn may_hide_htlcs(link: &Link) -> bool {
    !link.is_confirmed && !link.is_closed()
}

/// Returns the tick from which no outgoing HTLC that belongs to `htlc` can be claimed.
fn compute_safe_tick(htlc: &Htlc, offer: Option<&Offer>) -> Tick {
    let last_tick = Tick(htlc.lock.expiry.0.saturating_sub(1));
    offer.map_or(last_tick, |offer| offer.lock.expiry.min(last_tick))
}

/// Returns the candidates that can continue `htlc`, latest expiry first.
fn list_partners(
    candidates: &BTreeMap<(HashLock, HtlcKey), Htlc>,
    htlc: &Htlc,
) -> impl Iterator<Item = (HashLock, HtlcKey)> {
    let first_key = HtlcKey { scid: Scid(0), id: HtlcId(0) };
    let earlier = candidates.range((HashLock { expiry: Tick(0), ..htlc.lock }, first_key)..(htlc.lock, first_key));
    earlier.rev().filter(|(_, outgoing)| outgoing.amount <= htlc.amount).map(|(candidate, _)| *candidate)
}

impl Switch {
    /// Drops an outgoing HTLC that was removed during the lost period, with an unknown outcome.
    pub(crate) fn forget_outgoing(&mut self, key: HtlcKey) {
        self.free_slot(key, false);
        match self.remove_outgoing(key).map(|outgoing| outgoing.source) {
            Some(Source::Forward(incoming_key)) => {
                self.state.update_incoming(incoming_key, |incoming| incoming.role = Role::Unmatched { offer: None });
                self.unmatched_htlcs.insert(incoming_key);
            }
            Some(Source::Payment { payment_index }) => self.mark_payment_lost(payment_index),
            _ => {}
        }
    }

    /// Drops an incoming HTLC that was removed during the lost period, with an unknown outcome.
    pub(crate) fn forget_incoming(&mut self, key: HtlcKey) {
        let role = self.state.update_incoming(key, |incoming| std::mem::replace(&mut incoming.role, Role::Refused));
        if let Some(Role::Forward(outgoing_key)) = role {
            self.state.update_outgoing(outgoing_key, |outgoing| outgoing.source = Source::Unmatched);
        }
        self.remove_incoming(key);
    }

    pub(crate) fn cancel_restored_deadlines(&mut self, key: HtlcKey, htlc: &Htlc) {
        let stall_end = htlc.lock.expiry.saturating_add(self.config.max_stall_ticks);
        self.timers.by_tick.remove(&(compute_safe_tick(htlc, None), Deadline::QueryIncoming(key)));
        self.timers.by_tick.remove(&(htlc.lock.expiry, Deadline::QueryIncoming(key)));
        self.timers.by_tick.remove(&(stall_end, Deadline::IncomingStalled(key)));
    }

    pub(crate) fn has_unconfirmed_links(&self) -> bool {
        self.state.links.values().any(|link| may_hide_htlcs(link))
    }

    /// Returns whether this node may have sent `offer` before and forgotten it.
    pub(crate) fn may_have_sent(&self, offer: &Offer) -> bool {
        self.state.links.get(&offer.scid).is_some_and(|link| {
            may_hide_htlcs(link)
                || link.info.rebuilt_at.is_some_and(|tick| self.tick().ticks_since(tick) <= MAX_EXPIRY_TICKS)
        })
    }

    pub(crate) fn defer_forward(&mut self, key: HtlcKey, offer: Offer) {
        self.state.update_incoming(key, |incoming| incoming.role = Role::Unmatched { offer: Some(Box::new(offer)) });
        self.unmatched_htlcs.insert(key);
        self.match_htlc(key, &mut self.index_unmatched_outgoing());
    }

    /// Reconsiders every unmatched HTLC after a channel was confirmed.
    pub(crate) fn match_htlcs(&mut self) {
        let mut candidates = self.index_unmatched_outgoing();
        for key in self.unmatched_htlcs.clone() {
            self.match_htlc(key, &mut candidates);
        }
        if !self.has_unconfirmed_links() {
            for (htlc, preimage) in std::mem::take(&mut self.unmatched_settles) {
                // A released HTLC may belong to an earlier attempt.
                let partner = list_partners(&candidates, &htlc)
                    .find(|(_, key)| !self.state.link(key.scid).channel.outgoing.release.body.contains(key.id));
                if let Some(candidate @ (_, key)) = partner {
                    candidates.remove(&candidate);
                    self.free_slot(key, true);
                    self.settle_outgoing(key, preimage);
                }
            }
        }
        for (_, key) in candidates.into_keys() {
            self.schedule_removal(key);
        }
    }

    fn index_unmatched_outgoing(&self) -> BTreeMap<(HashLock, HtlcKey), Htlc> {
        let links = self.state.links.iter().take_while(|_| self.state.has_lost_data);
        let htlcs = links.flat_map(|(scid, link)| link.outgoing.values().map(move |outgoing| (*scid, outgoing)));
        htlcs
            .filter(|(_, outgoing)| outgoing.source == Source::Unmatched)
            .map(|(scid, outgoing)| ((outgoing.htlc.lock, HtlcKey { scid, id: outgoing.htlc.id }), outgoing.htlc))
            .collect()
    }

    fn match_htlc(&mut self, key: HtlcKey, candidates: &mut BTreeMap<(HashLock, HtlcKey), Htlc>) {
        let Some((htlc, offer)) = self.get_unmatched(key) else {
            self.unmatched_htlcs.remove(&key);
            return;
        };
        // On a route that passes this node twice, the partner is the one with the next lower expiry. Without the onion,
        // that one is known only once no channel hides its HTLCs.
        let partner = list_partners(candidates, htlc).find(|(lock, outgoing_key)| match offer {
            Some(offer) => (offer.scid, offer.lock) == (outgoing_key.scid, *lock),
            None => !self.has_unconfirmed_links(),
        });
        if let Some(candidate @ (_, outgoing_key)) = partner {
            candidates.remove(&candidate);
            self.unmatched_htlcs.remove(&key);
            self.restore_circuit(key, outgoing_key);
        } else if let Some(offer) = offer.filter(|offer| !self.may_have_sent(offer)).cloned() {
            self.unmatched_htlcs.remove(&key);
            self.state.update_incoming(key, |incoming| incoming.role = Role::Refused);
            self.forward_htlc(key, offer);
        } else {
            let tick = if self.may_have_partner(htlc, offer) { compute_safe_tick(htlc, offer) } else { Tick(0) };
            self.timers.by_tick.insert((tick, Deadline::QueryIncoming(key)));
        }
    }

    fn restore_circuit(&mut self, incoming_key: HtlcKey, outgoing_key: HtlcKey) {
        self.state.update_incoming(incoming_key, |incoming| incoming.role = Role::Forward(outgoing_key));
        self.state.update_outgoing(outgoing_key, |outgoing| outgoing.source = Source::Forward(incoming_key));
        let link = self.state.link(outgoing_key.scid);
        let outgoing = &link.outgoing[&outgoing_key.id];
        if let Some(preimage) = outgoing.settle_preimage {
            self.fulfill_incoming(incoming_key, preimage);
        } else if link.is_unclaimable(outgoing) {
            self.fail_outgoing(outgoing_key, FailureCause::Expired);
        }
    }

    /// Asks the registry about an HTLC that has no claimable partner. A restored pairing may be wrong.
    pub(crate) fn query_before_failing(&mut self, incoming_key: HtlcKey) {
        self.timers.by_tick.insert((Tick(0), Deadline::QueryIncoming(incoming_key)));
    }

    /// Returns whether a pending incoming HTLC has no outgoing HTLC whose result would decide it.
    pub(crate) fn lacks_claimable_partner(&self, incoming: &IncomingHtlc) -> bool {
        incoming.is_pending()
            && match incoming.role {
                Role::Unmatched { .. } => true,
                Role::Forward(key) => self
                    .state
                    .get_outgoing(key)
                    .is_none_or(|outgoing| self.state.link(key.scid).is_unclaimable(outgoing)),
                Role::Refused | Role::Receive { .. } => false,
            }
    }

    /// Fails such an HTLC if its hash was unregistered at `tick`, unless an outgoing HTLC may still be claimed.
    pub(crate) fn fail_unmatched(&mut self, key: HtlcKey, tick: Tick) {
        let Some(incoming) = self.state.get_incoming(key).filter(|incoming| self.lacks_claimable_partner(incoming))
        else {
            return;
        };
        let (htlc, offer) = self.get_unmatched(key).unwrap_or((&incoming.htlc, None));
        let safe_tick = compute_safe_tick(htlc, offer);
        if tick < safe_tick && self.may_have_partner(htlc, offer) {
            self.timers.by_tick.insert((safe_tick, Deadline::QueryIncoming(key)));
        } else {
            self.fail_incoming_with_code(key, FailureCode::NodeUnavailable);
        }
    }

    /// Returns whether an outgoing HTLC of `htlc` may exist: on an unconfirmed channel, or among the restored ones,
    /// which on a looped route can be paired wrongly.
    fn may_have_partner(&self, htlc: &Htlc, offer: Option<&Offer>) -> bool {
        let mut links =
            self.state.links.values().filter(|link| offer.is_none_or(|offer| offer.scid == link.channel.scid));
        links.any(|link| {
            may_hide_htlcs(link)
                || link.outgoing.values().any(|outgoing| {
                    outgoing.grant.is_none()
                        && outgoing.htlc.lock.payment_hash == htlc.lock.payment_hash
                        && outgoing.htlc.lock.expiry < htlc.lock.expiry
                        && !link.is_unclaimable(outgoing)
                })
        })
    }

    fn get_unmatched(&self, key: HtlcKey) -> Option<(&Htlc, Option<&Offer>)> {
        let incoming = self.state.get_incoming(key)?;
        let Role::Unmatched { offer } = &incoming.role else { return None };
        Some((&incoming.htlc, offer.as_deref().filter(|_| incoming.is_pending())))
    }
}
