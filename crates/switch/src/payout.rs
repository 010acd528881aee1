//! Makes a node's reports agree with the payout of a force-closed channel.
//!
//! The ledger values each side's last proof, whether or not the other side received it. So this node's last proof must
//! contain every settle that it has reported, and the peer's may contain settles and upfront fees that it never saw.

use sablewire_proto::{Msat, Scid, ledger::ChannelStatus, wire::RemovalKind};

use crate::{Switch, htlc::HtlcKey};

/// The number of largest HTLCs of which every subset is compared with a surplus.
const MAX_SEARCHED_HTLC_COUNT: usize = 10;
/// The upfront fees of unseen adds are assumed to be within this part of a surplus, plus the base amount.
const MAX_UPFRONT_SHARE_DIVISOR: u64 = 100;
const MAX_UPFRONT_BASE_MSAT: u64 = 1000;

/// Returns which of the descending `amounts` leave the smallest remainder of `surplus`, and that remainder.
fn select_settled_amounts(amounts: &[Msat], surplus: Msat) -> (Vec<bool>, Msat) {
    let select_greedily = |excluded_mask: u32| {
        let (mut selection, mut remainder) = (vec![false; amounts.len()], surplus);
        for (index, &amount) in amounts.iter().enumerate() {
            let is_excluded = index < MAX_SEARCHED_HTLC_COUNT && excluded_mask & (1 << index) != 0;
            if !is_excluded && amount <= remainder {
                selection[index] = true;
                remainder -= amount;
            }
        }
        (selection, remainder)
    };
    let masks = 0..1 << amounts.len().min(MAX_SEARCHED_HTLC_COUNT);
    masks.map(select_greedily).min_by_key(|(_, remainder)| *remainder).expect("the range contains mask 0")
}

impl Switch {
    /// Signs the settles that are decided, and starts to track the expected payout.
    pub(crate) fn sign_final_proof(&mut self, scid: Scid) {
        self.end_session(scid);
        let link = self.state.link_mut(scid);
        if !link.info.may_be_stale {
            let settles = link.outgoing.iter().filter_map(|(id, outgoing)| Some((*id, outgoing.settle_preimage?)));
            link.staged.removals.extend(settles.map(|(id, preimage)| (id, RemovalKind::Settled(preimage))));
        }
        self.send_updates(scid);
        let channel = &self.state.link(scid).channel;
        let payout = channel.local_balance() + channel.outgoing.proof.htlcs.iter().map(|htlc| htlc.amount).sum();
        self.state.link_info_mut(scid).expected_payout = Some(payout);
    }

    /// Accounts for an HTLC that the ledger will pay. It has no effect on a channel that is not being force-closed.
    pub(crate) fn update_expected_payout(&mut self, scid: Scid, update: impl FnOnce(Msat) -> Msat) {
        if let Some(payout) = self.state.link(scid).info.expected_payout {
            self.state.link_info_mut(scid).expected_payout = Some(update(payout));
        }
    }

    /// Drops an outgoing HTLC of a closing channel whose preimage was registered in time.
    pub(crate) fn debit_payout(&mut self, key: HtlcKey) {
        if let Some(outgoing) = self.remove_outgoing(key) {
            self.update_expected_payout(key.scid, |payout| payout - outgoing.htlc.amount);
            self.request_reconciliation(key.scid);
        }
    }

    pub(crate) fn request_reconciliation(&mut self, scid: Scid) {
        if self.state.link(scid).is_closed() {
            self.outbox.request_flush(scid);
        }
    }

    /// Once every HTLC of a closed channel is decided, attributes the part of the payout that exceeds the expected
    /// one: first to the remaining incoming HTLCs whose sum is closest to it, and the rest to upfront fees.
    pub(crate) fn reconcile_payout(&mut self, scid: Scid) {
        let link = self.state.link(scid);
        let (ChannelStatus::Closed { payouts, .. }, Some(expected_payout)) =
            (link.info.record.status, link.info.expected_payout)
        else {
            return;
        };
        let mut candidates = Vec::new();
        for (id, incoming) in &link.incoming {
            if !incoming.depends_on_settle() {
                return;
            }
            candidates.push((incoming.htlc.amount, HtlcKey { scid, id: *id }, incoming.preimage()));
        }
        if !link.outgoing.values().all(|outgoing| link.is_unclaimable(outgoing)) {
            return;
        }
        // After a data loss, the surplus belongs to the lost history.
        let payout = if link.info.may_be_stale { expected_payout } else { payouts[link.info.side.index()] };
        let surplus = payout.saturating_sub(expected_payout);
        self.state.link_info_mut(scid).expected_payout = None;
        candidates.sort_by_key(|(amount, ..)| std::cmp::Reverse(*amount));
        let amounts: Vec<_> = candidates.iter().map(|(amount, ..)| *amount).collect();
        let (mut selection, mut remainder) = select_settled_amounts(&amounts, surplus);
        // A settle of a failed HTLC is rare, so it is assumed only if it explains the surplus. Otherwise the ledger paid
        // an add that never arrived.
        if remainder.0 > surplus.0 / MAX_UPFRONT_SHARE_DIVISOR + MAX_UPFRONT_BASE_MSAT {
            let lapsed_amounts: Vec<Msat> =
                candidates.iter().map(|(amount, _, preimage)| preimage.map_or(Msat::ZERO, |_| *amount)).collect();
            (selection, remainder) = select_settled_amounts(&lapsed_amounts, surplus);
            selection
                .iter_mut()
                .zip(&candidates)
                .for_each(|(is_settled, (.., preimage))| *is_settled &= preimage.is_some());
        }
        for ((amount, key, preimage), is_settled) in candidates.into_iter().zip(selection) {
            if is_settled {
                match preimage {
                    Some(preimage) => self.credit_incoming(key, preimage),
                    None => self.state.totals.success_fee_earned_msat += amount,
                }
            }
            self.remove_incoming(key);
        }
        self.state.totals.upfront_fee_earned_msat += remainder;
    }
}
