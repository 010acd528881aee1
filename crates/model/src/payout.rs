//! Values a channel with the ledger's own rule.

use sablewire_proto::{
    HtlcId, LockHash, Msat, Scid, Side, Tick,
    ledger::compute_payouts,
    proof::{ChannelEvidence, DirectionEvidence, HashLock, Htlc},
};

use crate::{
    RouteModel, Rule,
    state::{ChannelEnd, Evidence, Proof, Release, State},
};

const AMOUNT: Msat = Msat(1);

/// What a channel's payee receives, at least and at most, over all evidence that a cheater can submit.
#[derive(Clone, Copy)]
pub(crate) struct PayoutRange {
    pub min: u64,
    pub max: u64,
}

impl RouteModel {
    /// A channel that is still open is valued as if it were force-closed now.
    pub(crate) fn compute_payout_range(&self, state: &State, channel_index: usize) -> PayoutRange {
        let get_submission = |end: &ChannelEnd| vec![end.submitted.unwrap_or(end.evidence)];
        let sent = state.sent[channel_index];
        // A cheater has every message that it was sent. Its own signatures only count against it, so it omits them.
        let payer_choices = if self.is_honest(channel_index) {
            get_submission(&state.nodes[channel_index].downstream)
        } else {
            let release = if sent.has_release { Release::Named } else { Release::Empty };
            vec![Evidence { proof: Proof::Initial, release }]
        };
        let payee_choices = if self.is_honest(channel_index + 1) {
            get_submission(&state.nodes[channel_index + 1].upstream)
        } else {
            let older = if sent.proof == Proof::Initial { Proof::Initial } else { Proof::Added };
            [older, sent.proof].map(|proof| Evidence { proof, release: Release::Empty }).to_vec()
        };
        let mut range = PayoutRange { min: u64::MAX, max: 0 };
        for payer_evidence in payer_choices {
            for &payee_evidence in &payee_choices {
                let submissions = [payer_evidence, payee_evidence].map(|evidence| self.convert_evidence(evidence));
                // The deposit exceeds the amount, so that the capacity does not hide a double payment.
                let deposits = [AMOUNT + AMOUNT, Msat::ZERO];
                let payout = compute_payouts(deposits, &submissions, |_| state.is_registered_in_time(channel_index))[1];
                range = PayoutRange { min: range.min.min(payout.0), max: range.max.max(payout.0) };
            }
        }
        range
    }

    fn convert_evidence(&self, Evidence { proof, release }: Evidence) -> ChannelEvidence {
        let mut evidence = Side::BOTH.map(|payer| DirectionEvidence::initial(Scid(0), payer));
        let direction = &mut evidence[0];
        let header = &mut direction.proof.header.body;
        (header.sequence, header.transferred) = match proof {
            Proof::Initial => (0, Msat::ZERO),
            Proof::Added => (1, Msat::ZERO),
            Proof::Settled => (2, AMOUNT),
            Proof::Removed => (2, Msat::ZERO),
        };
        header.next_htlc_id = HtlcId((proof != Proof::Initial).into());
        if proof == Proof::Added {
            let lock = HashLock { hash: LockHash([0; 32]), expiry: Tick(0) };
            direction.proof.htlcs.push(Htlc { id: HtlcId(0), amount: AMOUNT, lock });
        }
        (direction.release.body.sequence, direction.release.body.htlc_ids) = match release {
            Release::Named => (1, vec![HtlcId(0)]),
            Release::Later if self.has_rule(Rule::ReleaseVoidsOlderProofs) => (2, Vec::new()),
            Release::Empty | Release::Later => (0, Vec::new()),
        };
        evidence
    }
}
