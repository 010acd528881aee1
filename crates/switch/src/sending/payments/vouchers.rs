//! The prepayments that forwarders owe to the next attempt of a payment. See journal/K352.md.

use sablewire_proto::{
    Msat,
    lock::LockKind,
    onion::{Failure, FailureCode},
    prepayment::MAX_VOUCHER_HOLD_MS,
};
use sablewire_routing::{Prepayments, RouteHop, Voucher};

use super::record::Attempt;
use crate::runtime::NodeTime;

/// A forwarder's clock may run this much faster in `MAX_VOUCHER_HOLD_MS`.
const HOLD_MARGIN_MS: u64 = 50;

#[derive(Clone, Default)]
pub(crate) struct Vouchers {
    /// At most one for each forwarder.
    pub(super) unredeemed: Vec<Voucher>,
    /// What the last attempt has prepaid to the payer of each hop. It is empty if that is nothing.
    prepaid_amounts: Vec<Msat>,
    /// The last attempt has a plain lock, for which only a refusal leaves a voucher.
    has_plain_lock: bool,
    pub(super) planned_at: NodeTime,
}

impl Vouchers {
    pub(super) fn record_route(&mut self, hops: &[RouteHop], prepayments: Prepayments, lock_kind: LockKind) {
        self.has_plain_lock = lock_kind == LockKind::Plain;
        self.prepaid_amounts.clear();
        if !prepayments.is_empty() {
            self.prepaid_amounts.extend(hops.windows(2).map(|hops| hops[1].measure_prepayment(&hops[0])));
        }
    }

    /// Returns whether vouchers have covered all prepayments of `attempt`, which is the last one.
    pub(super) fn is_attempt_covered(&self, attempt: &Attempt) -> bool {
        attempt.part_amount.is_none() && self.prepaid_amounts.iter().all(|amount| *amount == Msat::ZERO)
    }

    /// Drops the vouchers that `attempt` may have redeemed, and adds those that its forwarders must have issued.
    pub(super) fn record_failure(&mut self, now: NodeTime, attempt: &Attempt, failure: Failure) {
        let prepaid_amounts = std::mem::take(&mut self.prepaid_amounts);
        if attempt.part_amount.is_some() {
            return self.unredeemed.clear();
        }
        let is_refusal =
            !matches!(failure.code, None | Some(FailureCode::Expired | FailureCode::ExpiredUnacknowledged));
        let is_prompt = now.ms_since(self.planned_at) + HOLD_MARGIN_MS <= MAX_VOUCHER_HOLD_MS;
        for (hop_index, &(_, forwarder)) in attempt.hops[..attempt.hops.len() - 1].iter().enumerate() {
            let is_forwarded = !is_refusal || hop_index < failure.hop_index;
            let is_issued =
                is_refusal && hop_index <= failure.hop_index && (!is_forwarded || (is_prompt && !self.has_plain_lock));
            let amount = prepaid_amounts.get(hop_index).copied().unwrap_or_default();
            match self.unredeemed.iter().position(|voucher| voucher.forwarder == forwarder) {
                Some(position) if is_forwarded => _ = self.unredeemed.swap_remove(position),
                None if is_issued && amount > Msat::ZERO && attempt.visits_once(&forwarder) => {
                    let id = attempt.secrets[hop_index].derive_voucher_id();
                    self.unredeemed.push(Voucher { forwarder, id, amount });
                }
                _ => {}
            }
        }
    }
}

impl Attempt {
    fn visits_once(&self, node_id: &sablewire_proto::NodeId) -> bool {
        self.hops.iter().filter(|(_, payee)| payee == node_id).count() == 1
    }
}
