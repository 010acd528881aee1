//! A watchtower's evidence for a side that has not responded in a dispute. See journal/watchtower.md.
//!
//! It takes that side's place among the submissions. The side still counts as absent, so refunds work as without it.

use std::mem::replace;

use sablewire_proto::{
    Msat, NodeId, Scid, Side, Tick,
    ledger::{ChannelStatus, PeerEvidence},
    proof::{ChannelEvidence, DirectionEvidence, HashLock, Proof},
};

pub use crate::close::merge_evidence;
use crate::{LedgerState, payout::select_paid_proof};

pub fn create_empty_evidence(scid: Scid) -> ChannelEvidence {
    Side::BOTH.map(|payer| DirectionEvidence::initial(scid, payer))
}

/// Returns whether a response stands in for `side`, which must be absent. The other side's evidence is then final: the
/// ledger has compared further responses with it, and their towers do not submit them again.
pub fn has_response(submissions: &[ChannelEvidence; 2], side: Side) -> bool {
    let stored = &submissions[side.index()];
    *stored != create_empty_evidence(stored[0].proof.header.body.scid)
}

/// Returns the fee of a response for the absent `side`, or `None` if it has no effect. A replacement must be newer, and gain
/// `side` more than `transaction_fee`, so whoever holds many responses cannot spend its funds with them.
pub fn compute_response_fee(
    funding: [i128; 2],
    submissions: &[ChannelEvidence; 2],
    side: Side,
    evidence: &PeerEvidence,
    transaction_fee: Msat,
    is_registered_in_time: impl Fn(&HashLock) -> bool,
) -> Option<Msat> {
    let mut replaced = submissions.clone();
    replaced[side.index()] = evidence.to_channel_evidence(side);
    if !has_response(submissions, side) {
        return (replaced != *submissions).then_some(Msat::ZERO);
    }
    let (stored, fee) = (&submissions[side.index()], i128::from(transaction_fee.0));
    let (proof, release) = (stored[side.opposite().index()].proof.clone(), stored[side.index()].release.clone());
    // What `side` is owed less what it owes, if only `claimant` registers the HTLCs that it can still claim.
    let compute_gain = |submissions, claimant: Side| {
        let [owed_to_side, owed_by_side] = [side.opposite(), side].map(|payer| {
            select_paid_proof(submissions, payer, |lock| payer != claimant || is_registered_in_time(lock)).0
        });
        owed_to_side - owed_by_side
    };
    // After a withdrawal, both payouts can be clamped to one value, whatever is still registered.
    let compute_payout = |gain: i128| (funding[side.index()] + gain).clamp(0, funding[0] + funding[1]);
    let stored_gain = compute_gain(submissions, side.opposite());
    let is_better = evidence.is_newer_than(&PeerEvidence { proof, release })
        && compute_gain(&replaced, side.opposite()) > stored_gain + fee
        && compute_payout(compute_gain(&replaced, side)) > compute_payout(stored_gain) + fee;
    is_better.then_some(transaction_fee)
}

/// Empties `stored` for the first `evidence` of `side` itself. Returns the watchtower's proof if that is certainly worth more,
/// as after a restore from a backup.
pub fn take_response_proof(stored: &mut ChannelEvidence, side: Side, evidence: &ChannelEvidence) -> Option<Proof> {
    let stored = replace(stored, create_empty_evidence(evidence[0].proof.header.body.scid));
    let [tower_proof, own_proof] = [&stored, evidence].map(|evidence| &evidence[side.opposite().index()].proof);
    let amounts = own_proof.htlcs.iter().map(|htlc| htlc.amount);
    let max_value = amounts.fold(own_proof.header.body.transferred, Msat::saturating_add);
    (tower_proof.header.body.transferred > max_value).then(|| tower_proof.clone())
}

impl LedgerState {
    /// Returns the fee, or `None` if the response has no effect.
    pub(crate) fn check_watchtower_response(
        &self,
        author: &NodeId,
        scid: Scid,
        evidence: &PeerEvidence,
        tick: Tick,
    ) -> Result<Option<Msat>, String> {
        let (channel, side) = self.find_own_channel(author, scid)?;
        match channel.status {
            ChannelStatus::Open => Err(format!("channel {scid} is open")),
            ChannelStatus::Closing { has_submitted, dispute_end, .. } if !has_submitted[side.index()] => {
                if tick >= dispute_end {
                    return Err(format!("the dispute window of channel {scid} ended at tick {dispute_end}"));
                }
                let (submissions, fee) = (&self.disputes[&scid], self.parameters.transaction_fee_msat);
                let is_registered = |lock: &HashLock| self.is_registered_in_time(lock);
                match compute_response_fee(channel.compute_funding(), submissions, side, evidence, fee, is_registered) {
                    Some(fee) if fee > Msat::ZERO => self.check_credit(author, fee),
                    fee => Ok(fee),
                }
            }
            _ => Ok(None),
        }
    }

    pub(crate) fn record_watchtower_response(&mut self, author: &NodeId, scid: Scid, evidence: &PeerEvidence) {
        let (_, side) = self.get_checked_channel(author, scid);
        self.transaction_counts.dispute_response += 1;
        self.disputes.get_mut(&scid).expect("the channel is closing")[side.index()] =
            evidence.to_channel_evidence(side);
    }
}
