//! A watchtower's evidence for a side that has not responded in a dispute. See journal/watchtower.md.
//!
//! It takes that side's place among the submissions. The side still counts as absent, so refunds work as without it.

use std::mem::replace;

use sablewire_proto::{
    Msat, NodeId, Scid, Side, Tick,
    ledger::{ChannelStatus, PeerEvidence},
    proof::{ChannelEvidence, DirectionEvidence, Proof},
};

use crate::LedgerState;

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
                let (stored, fee) = (&self.disputes[&scid][side.index()], self.parameters.transaction_fee_msat);
                let stored_amount = stored[side.opposite().index()].proof.header.body.transferred;
                if tick >= dispute_end {
                    Err(format!("the dispute window of channel {scid} ended at tick {dispute_end}"))
                } else if *stored == create_empty_evidence(scid) {
                    Ok((evidence.to_channel_evidence(side) != *stored).then_some(Msat::ZERO))
                } else if evidence.proof.header.body.transferred > stored_amount.saturating_add(fee) {
                    self.check_credit(author, fee)
                } else {
                    Ok(None)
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
