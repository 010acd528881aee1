//! The checks of splices: each request moves its amount at most once, its receipt is true, and no funds appear or vanish.

use std::collections::BTreeMap;

use sablewire_proto::{
    Msat, Scid, Side,
    channel::Channel,
    ledger::{ChannelRecord, ChannelStatus, Receipt},
    splice::Splice,
};
use sablewire_scenario::NodeIndex;

use super::{CheckResult, Checker};
use crate::{Situation, World};

#[derive(Clone)]
pub(super) struct SpliceRequest {
    splice: Splice,
    /// The last request has been rejected.
    is_rejected: bool,
}

/// Returns what `side` has deposited less what it has withdrawn, apart from its initial deposit.
pub(super) fn compute_net_splices(totals: &sablewire_proto::splice::SpliceTotals, side: Side) -> i128 {
    i128::from(totals.deposited[side.index()].0) - i128::from(totals.withdrawn[side.index()].0)
}

impl World {
    /// Declares that the operator of `node` sends the request `nonce`, for the first time or again.
    pub fn expect_splice(&mut self, node: NodeIndex, nonce: u64, splice: Splice) {
        let requests = &mut self.get_checker_mut().nodes[node as usize].splice_requests;
        requests.insert(nonce, SpliceRequest { splice, is_rejected: false });
    }

    /// Declares that the cheater `node` has a consent for the channel `scid` of which its switch may know nothing.
    pub(crate) fn mark_overdrawn(&mut self, node: NodeIndex, scid: Scid) {
        self.get_checker_mut().nodes[node as usize].overdrawn_scids.insert(scid);
    }

    pub(super) fn count_splices(&self) -> [(Situation, usize); 5] {
        let records = || self.get_ledger_state().channels();
        let checker = self.checker.as_ref().expect("WorldConfig::is_checked is set");
        let is_disputed = |record: &&ChannelRecord| {
            record.splices.withdrawn != [Msat::ZERO; 2]
                && !checker.directions[&(record.scid, Side::First)].submitters.is_empty()
        };
        let has_spent_deposit = checker.directions.values().filter(|direction| {
            let record = self.get_ledger_state().get_channel(direction.scid).expect("the channel is in the genesis");
            let index = usize::from(record.nodes[1] == self.plan.node_ids[direction.payer as usize]);
            let payer_view = self.find_switch(direction.payer).and_then(|switch| switch.find_channel(record.scid));
            payer_view.is_some_and(|view| view.local_balance_msat < record.splices.deposited[index])
        });
        let requests = checker.nodes.iter().flat_map(|node| node.splice_requests.values());
        let refills = self.list_nodes().filter(|node| checker.is_honest(*node));
        let refills = refills.flat_map(|node| checker.list_refill_splices(self, node));
        [
            (Situation::Refill, refills.filter(|(_, splice)| splice.is_withdrawal).count()),
            (Situation::Splice, records().map(|record| record.splices.count as usize).sum()),
            (Situation::SpentDeposit, has_spent_deposit.count()),
            (Situation::RejectedSplice, requests.filter(|request| request.is_rejected).count()),
            (Situation::DisputeAfterWithdrawal, records().filter(is_disputed).count()),
        ]
    }
}

impl Checker {
    pub fn check_receipt(&mut self, world: &World, node: NodeIndex, nonce: u64, receipt: &Receipt) -> CheckResult {
        let Some(request) = self.nodes[node as usize].splice_requests.get_mut(&nonce) else { return Ok(()) };
        let applied = world.get_ledger_state().get_splice(world.plan.node_ids[node as usize], nonce);
        request.is_rejected = matches!(receipt, Receipt::Rejected(_));
        ensure!(
            matches!(receipt, Receipt::Rejected(_))
                || (*receipt == Receipt::Spliced(request.splice) && applied == Some(request.splice)),
            "splice report",
            "node {node} reports {receipt:?} for {:?}, and the ledger has {applied:?}",
            request.splice
        );
        Ok(())
    }

    /// Checks that the splices which `node` counts are ones that the ledger has applied.
    pub(super) fn check_known_splices(&self, world: &World, node: NodeIndex, channel: &Channel) -> CheckResult {
        let totals = world.get_ledger_state().get_channel(channel.scid).map(|record| record.splices);
        ensure!(
            totals.is_none_or(|totals| totals.is_successor_of(&channel.splices)),
            "conservation",
            "node {node} counts {:?}, and the ledger {totals:?}",
            channel.splices
        );
        Ok(())
    }

    /// Returns the applied splices of `node` that its operator has not requested.
    fn list_refill_splices(&self, world: &World, node: NodeIndex) -> impl Iterator<Item = (u64, Splice)> {
        let splices = world.get_ledger_state().list_splices(world.plan.node_ids[node as usize]);
        splices.filter(move |(nonce, _)| !self.nodes[node as usize].splice_requests.contains_key(nonce))
    }

    /// Checks that each such splice is one half of a refill, whose deposit is its withdrawal less two fees.
    fn check_refills(&self, world: &World, node: NodeIndex) -> CheckResult {
        let splices: BTreeMap<_, _> = self.list_refill_splices(world, node).collect();
        let cost = Msat(2 * world.config.ledger.transaction_fee_msat.0);
        let failed_amounts = &self.nodes[node as usize].failed_refill_amounts;
        let is_pair = |nonce: u64| {
            splices.get(&nonce).zip(splices.get(&nonce.wrapping_add(1))).is_some_and(|(first, second)| {
                first.is_withdrawal
                    && !second.is_withdrawal
                    && first.scid != second.scid
                    && first.amount == second.amount + cost
            })
        };
        for (&nonce, splice) in &splices {
            // A request and a refill can both withdraw the whole balance, but a repeated request never has a second half.
            let is_repeat = self.nodes[node as usize].splice_requests.values().any(|request| request.splice == *splice);
            let may_lack_deposit =
                self.has_lost_data(node) || failed_amounts.iter().any(|amount| *amount + cost == splice.amount);
            let is_explained = if splice.is_withdrawal {
                is_pair(nonce) || (may_lack_deposit && !is_repeat)
            } else {
                is_pair(nonce.wrapping_sub(1))
            };
            ensure!(
                world.config.switch.liquidity.automatic_rebalance && is_explained,
                "one splice per request",
                "neither a request nor a refill of node {node} explains {splice:?}"
            );
        }
        Ok(())
    }

    pub(super) fn check_splices(&self, world: &World) -> CheckResult {
        let ledger = world.get_ledger_state();
        world.list_nodes().filter(|node| self.is_honest(*node)).try_for_each(|node| self.check_refills(world, node))?;
        for (&(scid, side), direction) in
            self.directions.iter().filter(|(_, direction)| self.is_honest(direction.payer))
        {
            let (node, mut sums) = (direction.payer, [Msat::ZERO; 2]);
            let requests = self.nodes[node as usize].splice_requests.iter();
            for (&nonce, request) in requests.filter(|(_, request)| request.splice.scid == scid) {
                if ledger.get_splice(world.plan.node_ids[node as usize], nonce).is_some() {
                    sums[usize::from(request.splice.is_withdrawal)] += request.splice.amount;
                    ensure!(
                        !request.is_rejected,
                        "splice report",
                        "node {node} reported the applied {:?} as rejected",
                        request.splice
                    );
                }
            }
            let totals = ledger.get_channel(scid).expect("the channel is in the genesis").splices;
            let applied_sums = [totals.deposited, totals.withdrawn].map(|amounts| amounts[side.index()]);
            for (_, splice) in self.list_refill_splices(world, node).filter(|(_, splice)| splice.scid == scid) {
                sums[usize::from(splice.is_withdrawal)] += splice.amount;
            }
            ensure!(
                sums == applied_sums,
                "one splice per request",
                "the requests of node {node} for channel {scid} sum to {sums:?}, and the ledger has {totals:?}"
            );
        }
        let genesis = &world.plan.genesis;
        let supply: Msat = (genesis.accounts.iter().map(|account| account.balance_msat))
            .chain(genesis.channels.iter().flat_map(|channel| channel.deposits))
            .sum();
        let unclosed = ledger.channels().filter(|record| !matches!(record.status, ChannelStatus::Closed { .. }));
        let funds: Msat = (ledger.accounts().map(|account| account.balance_msat + account.fee_paid_msat))
            .chain(unclosed.map(ChannelRecord::capacity))
            .sum();
        ensure!(funds == supply, "conservation", "the ledger holds {funds} msat of a supply of {supply} msat");
        Ok(())
    }
}
