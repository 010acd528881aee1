//! What must hold once an execution is quiescent, and what the model must be able to reach.

use stateright::Property;

use crate::{
    RouteModel, SearchState,
    payout::PayoutRange,
    state::{CHANNEL_COUNT, LAST_TICK, Proof, RECEIVER, SENDER, State},
};

impl RouteModel {
    pub(crate) fn list_safety_properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always("no forwarder loses funds", |model, SearchState(state)| {
                model.compute_final_payouts(state).is_none_or(|payouts| {
                    (1..RECEIVER).all(|index| !model.is_honest(index) || payouts[index - 1].min >= payouts[index].max)
                })
            }),
            Property::<Self>::always("reports match payouts", |model, SearchState(state)| {
                model.compute_final_payouts(state).is_none_or(|payouts| model.do_reports_match(state, payouts))
            }),
            Property::<Self>::always("every hop settles or none", |model, SearchState(state)| {
                let is_promised = model.cheater.is_none() && !state.has_stalled && state.count_closes() == 0;
                !is_promised
                    || model
                        .compute_final_payouts(state)
                        .is_none_or(|payouts| payouts.iter().all(|payout| payout.max == payouts[0].max))
            }),
            Property::<Self>::always("honest channels drain", |model, SearchState(state)| {
                let is_between_honest_nodes = |index: &usize| model.is_honest(*index) && model.is_honest(index + 1);
                state.tick < LAST_TICK
                    || (0..CHANNEL_COUNT).filter(is_between_honest_nodes).all(|index| is_drained(state, index))
                    || !model.is_quiescent(state)
            }),
        ]
    }

    /// These guard against a model that satisfies the safety properties because it does too little.
    pub(crate) fn list_coverage_properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::sometimes("every hop is paid", |model, SearchState(state)| {
                model.compute_final_payouts(state).is_some_and(|payouts| payouts.iter().all(|payout| payout.min == 1))
            }),
            Property::<Self>::sometimes(
                "every hop times out without a ledger transaction",
                |model, SearchState(state)| {
                    state.count_closes() == 0
                        && state.registration_tick.is_none()
                        && state.sent.iter().all(|sent| !sent.has_release)
                        && (0..CHANNEL_COUNT)
                            .all(|index| !model.is_honest(index) || state.sent[index].proof == Proof::Removed)
                        && model.compute_final_payouts(state).is_some_and(|payouts| payouts[0].max == 0)
                },
            ),
            Property::<Self>::sometimes("a settle overrides a release", |_, SearchState(state)| {
                (1..RECEIVER)
                    .any(|index| state.sent[index - 1].has_release && state.sent[index].proof == Proof::Settled)
            }),
            Property::<Self>::sometimes("a closing channel pays a registered HTLC", |_, SearchState(state)| {
                state.nodes.iter().any(|node| {
                    node.upstream.submitted.is_some_and(|evidence| evidence.proof == Proof::Added)
                        && node.downstream.evidence.proof == Proof::Settled
                })
            }),
        ]
    }

    fn compute_final_payouts(&self, state: &State) -> Option<[PayoutRange; CHANNEL_COUNT]> {
        let is_final = state.tick == LAST_TICK && self.is_quiescent(state);
        is_final.then(|| std::array::from_fn(|index| self.compute_payout_range(state, index)))
    }

    fn do_reports_match(&self, state: &State, [first, .., last]: [PayoutRange; CHANNEL_COUNT]) -> bool {
        let is_sender_right = match state.nodes[SENDER].reported_success {
            Some(true) => [first.min, first.max] == [1, 1],
            Some(false) => first.max == 0,
            None => false,
        };
        // A cheater that already knows the preimage can pay a receiver that never revealed it, which is no loss.
        let is_receiver_right = match state.nodes[RECEIVER].reported_success {
            Some(true) => last.min == 1,
            Some(false) | None => {
                last.max == 0 || (self.cheater.is_some() && !state.nodes[RECEIVER].has_revealed_preimage)
            }
        };
        (is_sender_right || !self.is_honest(SENDER)) && is_receiver_right
    }
}

/// Neither end still tracks the HTLC, and on an open channel both hold the same proof, which lacks it.
fn is_drained(state: &State, channel_index: usize) -> bool {
    let (payer, payee) = (&state.nodes[channel_index], &state.nodes[channel_index + 1]);
    let proof = payer.downstream.evidence.proof;
    payer.outgoing.is_none()
        && payee.incoming.is_none()
        && (state.is_closing(channel_index) || (proof == payee.upstream.evidence.proof && proof != Proof::Added))
}
