//! The prepayments that this node has kept of attempts which it did not hold, until a retry deducts them. See journal/K352.md.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use sablewire_proto::{
    Msat, Scid, Tick,
    graph::ChannelPolicy,
    lock::LockKind,
    prepayment::{MAX_VOUCHER_HOLD_MS, VoucherId},
};

use crate::{
    Switch,
    forwarding::HtlcKey,
    policy::{AdmissionEvent, prepayments::compute_required_fee},
    runtime::NodeTime,
};

/// Beyond this, the half with the least amount for its age is dropped.
const MAX_VOUCHER_COUNT: usize = 4096;

#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct Voucher {
    pub id: VoucherId,
    /// 0 once it is redeemed.
    pub amount: Msat,
    pub issued_at: NodeTime,
}

#[derive(Default)]
pub(super) struct VoucherTable(BTreeMap<VoucherId, Voucher>);

impl VoucherTable {
    pub fn find_voucher(&self, id: VoucherId) -> Option<Voucher> {
        self.0.get(&id).copied()
    }

    pub fn list_vouchers(&self) -> impl Iterator<Item = Voucher> {
        self.0.values().copied()
    }

    pub fn set_voucher(&mut self, voucher: Voucher) {
        if voucher.amount == Msat::ZERO {
            self.0.remove(&voucher.id);
            return;
        }
        if self.0.len() >= MAX_VOUCHER_COUNT {
            let mut vouchers: Vec<_> = self.list_vouchers().collect();
            vouchers.sort_by_key(|other| (other.amount.0 << 10) / (1000 + voucher.issued_at.ms_since(other.issued_at)));
            vouchers[..MAX_VOUCHER_COUNT / 2].iter().for_each(|other| _ = self.0.remove(&other.id));
        }
        self.0.insert(voucher.id, voucher);
    }
}

impl Switch {
    /// Issues a voucher if the incoming HTLC `key` is prepaid, and its outgoing HTLC has failed promptly. A plain lock gets
    /// none, because its payer can still settle it, and the prepayment must then cover the late settle.
    pub(crate) fn issue_failure_voucher(&mut self, key: HtlcKey) {
        let circuits = &self.state.circuits;
        let successor = circuits.get_incoming(key).and_then(|incoming| circuits.find_successor(key, incoming));
        if let Some((outgoing_key, outgoing)) = successor
            && outgoing.htlc.lock.hash.kind() != LockKind::Plain
            && self.context.clock.measure_uptime_since(outgoing.added_at) <= MAX_VOUCHER_HOLD_MS
        {
            self.issue_voucher(key, outgoing_key.scid, (outgoing.htlc.amount, outgoing.htlc.lock.expiry), Msat::ZERO);
        }
    }

    /// Issues a voucher if the incoming HTLC `key` has prepaid for `amount` and `expiry` on the channel `scid`. `passed_fee` is the part of
    /// its unbooked upfront fee that was meant for later hops.
    pub(crate) fn issue_voucher(&mut self, key: HtlcKey, scid: Scid, (amount, expiry): (Msat, Tick), passed_fee: Msat) {
        let Some(incoming) = self.state.circuits.get_incoming(key) else { return };
        let own_fee = incoming.unbooked_fee.unwrap_or_default().saturating_sub(passed_fee);
        // Half of a prepayment suffices, under any policy that the sender may have used.
        let compute_min_fee = |policy: &ChannelPolicy| {
            compute_required_fee(&self.context, policy, amount, expiry)
                .saturating_add(Msat(policy.compute_prepayment(amount).0 / 2))
        };
        let min_fee = self.state.links.find(scid).map(|link| link.info()).map_or(Msat::ZERO, |info| {
            let previous_fees = info.previous_policies.iter().map(|(policy, _)| compute_min_fee(policy));
            previous_fees.fold(compute_min_fee(&info.policy), Msat::min)
        });
        if let Some(secret) = incoming.secret.filter(|_| own_fee > min_fee) {
            let voucher = Voucher { id: secret.derive_voucher_id(), amount: own_fee, issued_at: self.context.now() };
            self.state.admission_control.log_event(AdmissionEvent::VoucherSet(voucher));
        }
    }

    /// Returns the unredeemed voucher that the incoming HTLC `key` names, and makes its amount count as prepaid.
    pub(crate) fn attach_voucher(&mut self, key: HtlcKey) -> Option<Voucher> {
        let id = self.state.circuits.get_incoming(key)?.voucher.as_ref()?.id;
        let voucher = self.state.admission_control.find_voucher(id);
        self.state.circuits.update_incoming(key, |incoming| incoming.voucher = voucher.map(Box::new));
        voucher
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn full_table_keeps_recent_and_large_vouchers() {
        let mut table = VoucherTable::default();
        let mut set_voucher = |id, amount, time_ms| {
            table.set_voucher(Voucher { id: VoucherId(id), amount: Msat(amount), issued_at: NodeTime(time_ms) })
        };
        set_voucher(1, 500, 0);
        set_voucher(2, 500, 3_600_000);
        (3..3 * MAX_VOUCHER_COUNT as u32).for_each(|id| set_voucher(id, 10, 3_600_000));
        assert!(table.list_vouchers().count() <= MAX_VOUCHER_COUNT);
        assert_eq!([1, 2].map(|id| table.find_voucher(VoucherId(id)).is_some()), [false, true]);
    }
}
