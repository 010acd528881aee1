//! A prepayment moves a part of a success fee forward in time, and lowers the fee by at most a twentieth.

use sablewire_proto::{Msat, graph::ChannelPolicy};

use super::{
    CheckResult, Checker,
    direction::{Direction, HtlcRecord},
    outcome::get_switch,
};
use crate::World;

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

    pub(super) fn check_prepayments(&self, world: &World) -> CheckResult {
        for PaidForward { direction, record, advertised_fee, success_fee, upfront_fee } in
            self.list_paid_forwards(world)
        {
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
