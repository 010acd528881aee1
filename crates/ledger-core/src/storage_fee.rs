//! The fee for what a dispute leaves in the state forever. See journal/ledger-storage-fee.md.

use borsh::BorshSerialize;

use sablewire_proto::{Msat, Scid, Side};

use crate::LedgerState;

/// The size of a registration of a plain lock, which costs `registration_fee_msat`.
const REGISTRATION_BYTES: u64 = 72;
/// For each side of a channel. It covers a node's list of settles, or a proof with every slot in use. The peer can
/// cause either, and decides when the channel closes.
const FREE_STORAGE_BYTES: u64 = 40 * 1024;

impl LedgerState {
    /// Returns each side's fee for the disputed channel `scid`, once its paid proofs, if any, are stored.
    ///
    /// A side pays for its own lists and for the HTLCs that it has signed, whoever submitted them.
    pub(crate) fn compute_storage_fees(&self, scid: Scid) -> [Msat; 2] {
        let mut byte_counts = [0; 2];
        for side in Side::BOTH {
            if let Some(proofs) = self.paid_proofs.get(&scid) {
                let proof = &proofs[side.index()];
                byte_counts[side.index()] += count_bytes(&proof.htlcs) + count_bytes(&proof.paid_ids);
            }
            byte_counts[side.index()] += self.circuit_tags.get(&(scid, side)).map_or(0, |tags| count_bytes(tags));
            let Some(final_state) = self.final_states.get(&(scid, side)) else { continue };
            let updates = &final_state.recent_updates;
            byte_counts[side.index()] += count_bytes(&updates.settles) + count_bytes(&updates.upfront_fees);
            let peer_proof = &self.disputes[&scid][side.index()][side.opposite().index()].proof;
            for &id in &final_state.released_ids {
                let charged_side = if peer_proof.find_htlc(id).is_some() { side.opposite() } else { side };
                byte_counts[charged_side.index()] += count_bytes(&[id]);
            }
        }
        let registration_fee = self.parameters.registration_fee_msat.0;
        byte_counts.map(|byte_count| {
            Msat((byte_count.saturating_sub(FREE_STORAGE_BYTES) * registration_fee).div_ceil(REGISTRATION_BYTES))
        })
    }
}

fn count_bytes(entries: &[impl BorshSerialize]) -> u64 {
    entries.iter().map(|entry| borsh::object_length(entry).expect("an entry has a bounded length") as u64).sum()
}
