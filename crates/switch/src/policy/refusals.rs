//! Reads the limits of a channel, and names the failure code of a refusal.

use sablewire_admission::Rule;
use sablewire_api::ForwardError;
use sablewire_proto::{Scid, onion::FailureCode};

use crate::{
    Switch,
    forwarding::Offer,
    policy::{AdmissionInput, check_capacity, is_expiry_undecided},
};

impl Switch {
    /// Returns whether the channel `scid` lacks a slot, the balance or the in-flight cap for `offer`.
    pub(crate) fn is_channel_full(&self, scid: Scid, offer: &Offer) -> bool {
        self.state.links.find(scid).is_some_and(|link| {
            let usage = self.state.circuits.get_counters(scid).outgoing;
            check_capacity(link, usage, offer.amount, offer.upfront_fee).is_err()
        })
    }

    pub(crate) fn build_admission_input(&self) -> AdmissionInput<'_> {
        let Self { context, state, ledger, .. } = self;
        AdmissionInput {
            context,
            links: &state.links,
            circuits: &state.circuits,
            claim_costs: ledger.compute_claim_costs(),
        }
    }

    /// Returns the code that tells the sender which channel to avoid after a refusal with `error`.
    pub(crate) fn select_failure_code(
        &self,
        incoming_scid: Scid,
        outgoing_scid: Option<Scid>,
        error: &ForwardError,
    ) -> FailureCode {
        let limit_check =
            self.state.admission_control.check_incoming_limits(self.build_admission_input(), incoming_scid);
        let is_incoming = limit_check.as_ref().err() == Some(error)
            || matches!(error, ForwardError::PeerLimitExceeded { limit_name, .. } if limit_name.contains("max_incoming"));
        let outgoing_link = outgoing_scid.and_then(|scid| self.state.links.find(scid));
        match error.failure_code() {
            FailureCode::ChannelCongested if is_incoming => FailureCode::IncomingChannelCongested,
            // The sender then waits for the peer, if it has no other route.
            FailureCode::ChannelCongested
                if outgoing_link.is_some_and(|link| link.is_catching_up(self.context.now())) =>
            {
                FailureCode::PeerUnavailable
            }
            _ if matches!(error, ForwardError::Admission(refusal)
                if !matches!(refusal.rule, Rule::AmountLimit | Rule::HoldLimit)) =>
            {
                FailureCode::PairCongested
            }
            FailureCode::UnknownChannel if is_incoming => FailureCode::IncomingChannelClosing,
            _ if is_expiry_undecided(&self.context, error) => FailureCode::NodeUnavailable,
            code => code,
        }
    }
}
