//! The ledger's rules. A channel is valued by the ledger's own `compute_payouts`.

use std::sync::LazyLock;

use sablewire_ledger_core::compute_payouts;
use sablewire_proto::{
    HtlcId, LockHash, Msat, Scid, Side, Tick,
    proof::{ChannelEvidence, DirectionEvidence, HashLock, Htlc},
};

use crate::{
    configuration::Configuration,
    rules::Rule,
    state::{Evidence, PAYEE, PAYER, Proof, Release, State, Submissions},
};

const AMOUNT: Msat = Msat(1);
const PROOFS: [Proof; 5] = [Proof::Initial, Proof::Added, Proof::Settled, Proof::Removed, Proof::Detached];
const RELEASES: [Release; 3] = [Release::Empty, Release::Named, Release::Later];

/// Indexed by proof, then by release.
type ByEvidence<T> = [[T; RELEASES.len()]; PROOFS.len()];

/// The payee's payout for each evidence of the payer and of the payee, without and with a timely registration.
static PAYOUTS: LazyLock<ByEvidence<ByEvidence<[u64; 2]>>> = LazyLock::new(|| {
    // The deposit exceeds the amount, so that the capacity does not hide a double payment.
    let funding = [2 * i128::from(AMOUNT.0), 0];
    tabulate_evidence(|payer_evidence| {
        tabulate_evidence(|payee_evidence| {
            let submissions = [payer_evidence, payee_evidence].map(convert_evidence);
            [false, true].map(|is_registered| compute_payouts(funding, &submissions, |_| is_registered)[PAYEE].0)
        })
    })
});

/// What the payee of a hop receives, at least and at most, over all evidence that a cheater can submit.
#[derive(Clone, Copy, Default)]
pub(crate) struct PaidRange {
    pub min: u64,
    pub max: u64,
}

impl Configuration {
    /// Returns the payout, the late settle and the refund of `hop`. A channel that is still open is valued as if it
    /// closed now.
    pub(crate) fn compute_paid_range(&self, state: &State, hop: usize) -> PaidRange {
        let channel = &state.channels[hop];
        let mut submissions = channel.submissions;
        if !channel.is_closed && !channel.has_submitted[PAYER] {
            submissions[PAYER] = state.payers[hop].link.to_evidence();
        }
        if !channel.is_closed && !channel.has_submitted[PAYEE] {
            submissions[PAYEE] = state.payees[hop].link.to_evidence();
        }
        let is_registered = state.is_registered_in_time(&self.hops[hop]);
        let compute_paid = |submissions| {
            self.get_payout(submissions, is_registered)
                + u64::from(channel.has_late_settle)
                + u64::from(channel.has_refund)
        };
        let mut range = PaidRange { min: compute_paid(submissions), max: compute_paid(submissions) };
        if let Some(side) = self.find_cheating_side(hop)
            && !channel.is_closed
        {
            for evidence in list_cheater_evidence(state, hop, side) {
                submissions[side] = evidence;
                let paid = compute_paid(submissions);
                range = PaidRange { min: range.min.min(paid), max: range.max.max(paid) };
            }
        }
        range
    }

    /// Returns whether the ledger would register a claim for `hop` now.
    pub(crate) fn is_claim_timely(&self, state: &State, hop: usize) -> bool {
        let hop = &self.hops[hop];
        !state.locks[hop.lock_index].is_registered
            && (state.tick < hop.deadline || !self.has_rule(Rule::ClaimHasDeadline))
    }

    /// The cheater knows the opening of every lock that it receives or sends.
    pub(crate) fn is_opening_known_to_cheater(&self, lock_index: usize) -> bool {
        self.cheater.is_some()
            && (0..self.hops.len())
                .any(|hop| self.hops[hop].lock_index == lock_index && self.find_cheating_side(hop).is_some())
    }

    pub(crate) fn find_cheating_side(&self, hop: usize) -> Option<usize> {
        match self.cheater {
            Some(cheater) if cheater == self.hops[hop].payer => Some(PAYER),
            Some(cheater) if cheater == self.hops[hop].payee => Some(PAYEE),
            _ => None,
        }
    }

    /// Returns whether the ledger delays the payout, because a submitted proof has an HTLC that can still be claimed.
    pub(crate) fn is_payout_delayed(&self, state: &State, hop: usize) -> bool {
        let mut without_settles = state.channels[hop].submissions;
        for side in [PAYER, PAYEE] {
            if without_settles[side].proof == Proof::Settled {
                without_settles[side].proof = Proof::Removed;
            }
        }
        state.tick < self.hops[hop].deadline
            && !state.is_registered_in_time(&self.hops[hop])
            && self.get_payout(without_settles, true) > 0
    }

    /// Returns the proof by which the ledger paid out the channel of `hop`, and whether the payee received the amount.
    pub(crate) fn find_paid_proof(&self, state: &State, hop: usize) -> (Proof, bool) {
        let submissions = state.channels[hop].submissions;
        let is_paid = self.get_payout(submissions, state.is_registered_in_time(&self.hops[hop])) > 0;
        let proof = match [submissions[PAYER].proof, submissions[PAYEE].proof] {
            [Proof::Settled, _] | [_, Proof::Settled] => Proof::Settled,
            _ if is_paid => Proof::Added,
            [payer_copy, payee_copy] if payer_copy.sequence() > payee_copy.sequence() => payer_copy,
            [_, payee_copy] => payee_copy,
        };
        (proof, is_paid)
    }

    fn get_payout(&self, submissions: Submissions, is_registered: bool) -> u64 {
        let (payer, payee) = (submissions[PAYER], submissions[PAYEE]);
        let get_index = |release| match release {
            Release::Later if !self.has_rule(Rule::ReleaseVoidsOlderProofs) => Release::Empty as usize,
            release => release as usize,
        };
        let payouts = &PAYOUTS[payer.proof as usize][get_index(payer.release)];
        payouts[payee.proof as usize][get_index(payee.release)][is_registered as usize]
    }
}

/// Lists what the cheater at `side` of `hop` can submit: anything that its peer has signed. Its own signatures only
/// count against it, so it omits them.
pub(crate) fn list_cheater_evidence(state: &State, hop: usize, side: usize) -> Vec<Evidence> {
    let mut choices = vec![Evidence::default()];
    let newest_proof = state.payers[hop].link.proof;
    if side == PAYER {
        choices.push(Evidence { proof: Proof::Initial, release: state.payees[hop].link.release });
    } else if newest_proof != Proof::Initial {
        choices.extend([Proof::Added, newest_proof].map(|proof| Evidence { proof, release: Release::Empty }));
    }
    choices.dedup();
    choices
}

fn tabulate_evidence<T>(compute_entry: impl Fn(Evidence) -> T) -> ByEvidence<T> {
    PROOFS.map(|proof| RELEASES.map(|release| compute_entry(Evidence { proof, release })))
}

fn convert_evidence(Evidence { proof, release }: Evidence) -> ChannelEvidence {
    let mut evidence = Side::BOTH.map(|payer| DirectionEvidence::initial(Scid(0), payer));
    let direction = &mut evidence[PAYER];
    let header = &mut direction.proof.header.body;
    header.sequence = proof.sequence().into();
    header.transferred = if proof == Proof::Settled { AMOUNT } else { Msat::ZERO };
    header.next_htlc_id = HtlcId((proof != Proof::Initial).into());
    if proof == Proof::Added {
        let lock = HashLock { hash: LockHash([0; 32]), expiry: Tick(0) };
        direction.proof.htlcs.push(Htlc { id: HtlcId(0), amount: AMOUNT, lock });
    }
    (direction.release.body.sequence, direction.release.body.htlc_ids) = match release {
        Release::Empty => (0, Vec::new()),
        Release::Named => (1, vec![HtlcId(0)]),
        Release::Later => (2, Vec::new()),
    };
    evidence
}
