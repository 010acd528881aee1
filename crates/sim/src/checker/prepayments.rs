//! A prepayment moves a part of a success fee forward in time, and lowers the fee by at most a twentieth. That of a failed
//! attempt can count for one later forward of the same node instead.

use std::collections::BTreeSet;

use sablewire_proto::{
    Msat,
    graph::ChannelPolicy,
    onion::{HopPayload, OnionPacket},
    prepayment::VoucherId,
    wire::Add,
};
use sablewire_scenario::NodeIndex;

use super::{
    CheckResult, Checker,
    direction::{Direction, HtlcRecord},
    outcome::get_switch,
};
use crate::World;

/// What the onion of a forward says about vouchers.
#[derive(Clone, Copy, Debug)]
pub struct VoucherTerms {
    issued_id: VoucherId,
    redeemed_id: VoucherId,
    /// The upfront fee that is not meant for later hops.
    own_fee: Msat,
}

pub fn peel_voucher_terms(world: &World, payee: NodeIndex, add: &Add, packet: &OnionPacket) -> Option<VoucherTerms> {
    let peeled = packet.peel(&world.get_keyring(payee), &add.htlc.lock.hash)?;
    let HopPayload::Forward { voucher_id, upfront_fee, .. } = peeled.payload else { return None };
    let (issued_id, own_fee) = (peeled.secret.derive_voucher_id(), add.upfront_fee.saturating_sub(upfront_fee));
    Some(VoucherTerms { issued_id, redeemed_id: voucher_id, own_fee })
}

/// A paid HTLC whose only successor is paid.
struct PaidForward<'a> {
    direction: &'a Direction,
    record: &'a HtlcRecord,
    /// The least that the outgoing channel may have advertised.
    advertised_fee: Msat,
    success_fee: Msat,
    upfront_fee: Msat,
}

impl Checker {
    fn list_paid_forwards<'a>(&'a self, world: &'a World) -> impl Iterator<Item = PaidForward<'a>> {
        self.list_htlcs().filter(|(_, record)| record.is_paid).filter_map(move |(direction, record)| {
            let mut successors = self.find_htlcs(record.next_onion_id);
            let (outgoing, successor) = successors.next().filter(|(_, successor)| successor.is_paid)?;
            if successors.next().is_some() || !self.has_exact_records(direction.payee) {
                return None;
            }
            let genesis = world.plan.genesis.channels.iter().find(|channel| channel.scid == outgoing.scid)?;
            let side_index = usize::from(genesis.nodes[0] != world.plan.node_ids[outgoing.payer as usize]);
            let last_policy = get_switch(world, outgoing.payer).find_channel(outgoing.scid)?.policy;
            let fees = [genesis.policies[side_index], last_policy, ChannelPolicy::default()]
                .map(|policy| policy.compute_success_fee(successor.htlc.amount));
            Some(PaidForward {
                direction,
                record,
                advertised_fee: fees.into_iter().min()?,
                success_fee: record.htlc.amount.saturating_sub(successor.htlc.amount),
                upfront_fee: record.upfront_fee.saturating_sub(successor.upfront_fee),
            })
        })
    }

    /// Returns what `node` has kept of the released HTLC whose voucher is `id`.
    fn find_voucher_amount(&self, node: NodeIndex, id: VoucherId) -> Option<Msat> {
        let records = self.list_htlcs().filter(|(direction, record)| direction.payee == node && record.is_released);
        records.filter_map(|(_, record)| record.vouchers).find(|terms| terms.issued_id == id).map(|terms| terms.own_fee)
    }

    pub(super) fn count_redeemed_vouchers(&self, world: &World) -> usize {
        let is_redeemed = |terms: VoucherTerms| terms.redeemed_id != VoucherId::default();
        if !world.is_drained() {
            return 0;
        }
        self.list_paid_forwards(world).filter(|forward| forward.record.vouchers.is_some_and(is_redeemed)).count()
    }

    pub(super) fn check_prepayments(&self, world: &World) -> CheckResult {
        let mut redeemed_ids = BTreeSet::new();
        for PaidForward { direction, record, advertised_fee, success_fee, upfront_fee } in
            self.list_paid_forwards(world)
        {
            let id = record.vouchers.map(|terms| terms.redeemed_id).unwrap_or_default();
            let is_first = id != VoucherId::default() && redeemed_ids.insert((direction.payee, id));
            let voucher_amount = is_first.then(|| self.find_voucher_amount(direction.payee, id)).flatten();
            let upfront_fee = upfront_fee + voucher_amount.unwrap_or_default();
            ensure!(
                20 * (success_fee + upfront_fee).0 >= 19 * advertised_fee.0,
                "prepayment",
                "node {} forwarded {:?} for {success_fee} msat and {upfront_fee} msat upfront, and advertises {advertised_fee} msat",
                direction.payee,
                record.htlc
            );
        }
        Ok(())
    }

    pub(super) fn count_prepaid_forwards(&self, world: &World) -> usize {
        if !world.is_drained() {
            return 0;
        }
        self.list_paid_forwards(world).filter(|forward| forward.success_fee < forward.advertised_fee).count()
    }
}
