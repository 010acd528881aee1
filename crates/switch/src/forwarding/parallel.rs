//! Forwarding over any channel to the next peer. The onion names one channel, and a parallel one can replace it.

use sablewire_admission::Grant;
use sablewire_api::ForwardError;
use sablewire_proto::{Scid, onion::FailureCode};

use crate::{
    Switch,
    channel::Link,
    forwarding::{HtlcKey, Offer},
    policy::check_capacity,
};

/// Bounds the decisions of the admission policy that one refused add causes, beyond that for its own channel.
const MAX_SUBSTITUTE_COUNT: usize = 3;

impl Switch {
    /// Returns every channel to the peer of the channel `scid`, including that one.
    pub(crate) fn list_parallel_links(&self, scid: Scid) -> impl Iterator<Item = &Link> + Clone {
        let links = &self.state.links;
        let scids = links.find(scid).map_or(&[][..], |link| links.list_peer_scids(&link.peer()));
        scids.iter().map(|scid| links.get(*scid))
    }

    pub(crate) fn has_parallel_channel(&self, scid: Scid) -> bool {
        self.list_parallel_links(scid).nth(1).is_some()
    }

    /// Admits `offer` on a parallel channel, after its own has refused it with `error`, and sets `offer.scid` to that.
    /// The incoming HTLC `key` must pay the fees and the expiry delta of the substitute.
    pub(super) fn admit_on_parallel_channel(
        &mut self,
        key: HtlcKey,
        offer: &mut Offer,
        mut error: ForwardError,
    ) -> Result<Grant, ForwardError> {
        use FailureCode::{
            AmountOutOfRange, ChannelCongested, InsufficientBalance, PeerUnavailable, PrepaymentRequired,
            UnknownChannel,
        };
        if !matches!(
            error.failure_code(),
            AmountOutOfRange
                | ChannelCongested
                | InsufficientBalance
                | PeerUnavailable
                | PrepaymentRequired
                | UnknownChannel
        ) {
            return Err(error);
        }
        for scid in self.list_substitutes(key, offer) {
            match self.admit_htlc(Some(key), &Offer { scid, ..offer.clone() }) {
                Ok(grant) => {
                    offer.scid = scid;
                    return Ok(grant);
                }
                // The sender takes a lack of balance for that of all parallel channels.
                Err(other_error) if error.failure_code() == InsufficientBalance => error = other_error,
                // A quote applies to all parallel channels too.
                Err(other_error) if error.to_quote().is_none() && other_error.to_quote().is_some() => {
                    error = other_error
                }
                Err(_) => {}
            }
        }
        Err(error)
    }

    /// Returns the parallel channels that have the balance for `offer`: first those with a slot, by their pending HTLCs.
    fn list_substitutes(&self, key: HtlcKey, offer: &Offer) -> Vec<Scid> {
        let (input, debit) = (self.build_admission_input(), offer.amount.saturating_add(offer.upfront_fee));
        let incoming = input.circuits.get_incoming(key).expect("the HTLC is pending");
        let is_suitable = |link: &&Link| {
            let policy = &link.info().policy;
            link.scid() != offer.scid
                && link.is_usable(input.context.now())
                && link.compute_balance_after_removals() >= debit
                && (policy.min_htlc_msat..=policy.max_htlc_msat).contains(&offer.amount)
        };
        let mut candidates: Vec<_> = (self.list_parallel_links(offer.scid).filter(is_suitable))
            .map(|link| {
                let usage = input.circuits.get_counters(link.scid()).outgoing;
                (check_capacity(link, usage, offer.amount, offer.upfront_fee).is_err(), usage.htlc_count, link.scid())
            })
            .collect();
        candidates.sort_unstable();
        let is_paid = |&scid: &Scid| {
            let offer = Offer { scid, ..offer.clone() };
            self.state.admission_control.check_forward(input, key.scid, incoming, &offer).is_ok()
        };
        candidates.into_iter().map(|(.., scid)| scid).filter(is_paid).take(MAX_SUBSTITUTE_COUNT).collect()
    }
}
