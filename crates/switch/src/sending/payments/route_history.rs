//! The routes that a finished payment keeps, and the hop at which it has failed.

use borsh::{BorshDeserialize, BorshSerialize};
use sablewire_api::{FailedHop, PaymentRoute};
use sablewire_proto::{
    Msat, NodeId, Scid,
    onion::{Failure, FailureCode},
};

use super::{ActivePayment, Attempt, PaymentRecord, PaymentState};

/// Most payments have one route, whose amount and fee the record has already.
#[derive(Clone, Default, PartialEq, BorshSerialize, BorshDeserialize)]
#[borsh(use_discriminant = true)]
#[repr(u8)]
pub(crate) enum RouteHistory {
    #[default]
    None = 0,
    Settled(Vec<Scid>) = 1,
    SettledInParts(Vec<PaymentRoute>) = 2,
    Failed(Box<(PaymentRoute, FailedHop)>) = 3,
}

impl Attempt {
    pub(super) fn list_scids(&self) -> Vec<Scid> {
        self.hops.iter().map(|(scid, _)| *scid).collect()
    }

    pub(super) fn describe_route(&self, amount_msat: Msat) -> PaymentRoute {
        PaymentRoute { amount_msat, success_fee_msat: self.success_fee, scids: self.list_scids() }
    }
}

impl ActivePayment {
    /// Remembers the `failure` of `attempt`, which `sender` reports itself if the first hop `has_expired`.
    pub(super) fn record_failed_hop(&mut self, sender: NodeId, attempt: &Attempt, failure: Failure, has_expired: bool) {
        use FailureCode::{IncomingChannelClosing, IncomingChannelCongested};
        let (hop_index, node_id) = match failure.code {
            _ if has_expired => (0, sender),
            None | Some(IncomingChannelClosing | IncomingChannelCongested) => {
                (failure.hop_index, attempt.hops[failure.hop_index].1)
            }
            Some(_) => ((failure.hop_index + 1).min(attempt.hops.len() - 1), attempt.hops[failure.hop_index].1),
        };
        let hop = FailedHop { hop_index: hop_index as u32, scid: attempt.hops[hop_index].0, node_id };
        let route = attempt.describe_route(attempt.part_amount.unwrap_or(self.invoice.amount_msat));
        self.failed_route = RouteHistory::Failed(Box::new((route, hop)));
    }

    /// Returns what the payment keeps of its routes when it gets the final `state`.
    pub(super) fn summarize_routes(&self, state: &PaymentState) -> RouteHistory {
        match (state, &self.attempt) {
            (PaymentState::Settled { .. }, Some(attempt)) => RouteHistory::Settled(attempt.list_scids()),
            (PaymentState::Settled { .. }, None) => RouteHistory::SettledInParts(self.list_pending_routes()),
            (PaymentState::Failed { .. }, _) => self.failed_route.clone(),
            _ => RouteHistory::None,
        }
    }

    fn list_pending_routes(&self) -> Vec<PaymentRoute> {
        let route = self.attempt.iter().map(|attempt| attempt.describe_route(self.invoice.amount_msat));
        let parts = self.parts.set.iter().flat_map(|set| &set.parts);
        route.chain(parts.map(|part| part.attempt.describe_route(part.amount))).collect()
    }
}

impl PaymentRecord {
    pub(super) fn describe_routes(&self) -> (Vec<PaymentRoute>, Option<FailedHop>) {
        match (&self.state, &self.extension.routes) {
            (PaymentState::Active(active), _) => (active.list_pending_routes(), None),
            (&PaymentState::Settled { success_fee: success_fee_msat, .. }, RouteHistory::Settled(scids)) => {
                (vec![PaymentRoute { amount_msat: self.amount, success_fee_msat, scids: scids.clone() }], None)
            }
            (PaymentState::Settled { .. }, RouteHistory::SettledInParts(routes)) => (routes.clone(), None),
            (PaymentState::Failed { .. }, RouteHistory::Failed(failure)) => (vec![failure.0.clone()], Some(failure.1)),
            _ => (Vec::new(), None),
        }
    }
}
