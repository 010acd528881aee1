//! A watchtower's evidence for a side that has not responded in a dispute. See journal/watchtower.md.
//!
//! It takes that side's place among the submissions. The side still counts as absent, so refunds work as without it.

use std::mem::replace;

use sablewire_proto::{
    Msat, NodeId, Scid, Side, Tick,
    ledger::{ChannelStatus, PeerEvidence},
    proof::{ChannelEvidence, DirectionEvidence, Proof},
};

use crate::{LedgerState, payout::select_paid_proof};

fn create_empty_evidence(scid: Scid) -> ChannelEvidence {
    Side::BOTH.map(|payer| DirectionEvidence::initial(scid, payer))
}

impl LedgerState {
    /// Returns the fee, or `None` if the response has no effect. A replacement must gain the author more than its fee, so
    /// whoever holds many responses cannot spend the author's funds with them.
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
                let (submissions, fee) = (&*self.disputes[&scid], self.parameters.transaction_fee_msat);
                let mut replaced = submissions.clone();
                replaced[side.index()] = evidence.to_channel_evidence(side);
                if tick >= dispute_end {
                    Err(format!("the dispute window of channel {scid} ended at tick {dispute_end}"))
                } else if submissions[side.index()] == create_empty_evidence(scid) {
                    Ok((replaced != *submissions).then_some(Msat::ZERO))
                } else if self.compute_min_gain(&replaced, side)
                    > self.compute_min_gain(submissions, side) + i128::from(fee.0)
                {
                    self.check_credit(author, fee)
                } else {
                    Ok(None)
                }
            }
            _ => Ok(None),
        }
    }

    /// Returns what `side` is owed by `submissions`, less what it owes if its peer registers every HTLC that it can claim.
    fn compute_min_gain(&self, submissions: &[ChannelEvidence; 2], side: Side) -> i128 {
        select_paid_proof(submissions, side.opposite(), |lock| self.is_registered_in_time(lock)).0
            - select_paid_proof(submissions, side, |_| true).0
    }

    pub(crate) fn record_watchtower_response(&mut self, author: &NodeId, scid: Scid, evidence: &PeerEvidence) {
        let (_, side) = self.get_checked_channel(author, scid);
        self.transaction_counts.dispute_response += 1;
        self.disputes.get_mut(&scid).expect("the channel is closing")[side.index()] =
            evidence.to_channel_evidence(side);
    }

    /// Makes room for the first `evidence` of `side` itself. Returns the watchtower's proof if that is certainly worth more,
    /// as after a restore from a backup.
    pub(crate) fn take_watchtower_proof(
        &mut self,
        scid: Scid,
        side: Side,
        evidence: &ChannelEvidence,
    ) -> Option<Proof> {
        let stored = replace(&mut self.disputes.get_mut(&scid)?[side.index()], create_empty_evidence(scid));
        let [tower_proof, own_proof] = [&stored, evidence].map(|evidence| &evidence[side.opposite().index()].proof);
        let amounts = own_proof.htlcs.iter().map(|htlc| htlc.amount);
        let max_value = amounts.fold(own_proof.header.body.transferred, Msat::saturating_add);
        (tower_proof.header.body.transferred > max_value).then(|| tower_proof.clone())
    }
}
