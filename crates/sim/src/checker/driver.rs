//! The methods of a [`World`] that run the checker or tell it what to expect.

use rand::Rng;
use sablewire_api::InvoiceStatus;
use sablewire_proto::{Msat, PaymentHash, Scid, Side, Tick, ledger::ChannelStatus};
use sablewire_scenario::NodeIndex;
use sablewire_switch::Switch;

use super::{CheckResult, Checker, Direction};
use crate::{Situation, World};

const DRAIN_POLL_INTERVAL_MS: u64 = 500;
/// Exceeds the life of a carrier whose opening was forgotten.
const FUNDING_DELAY_MS: u64 = 20_000;
/// Covers any late settle and fee debt of a schedule.
const FUNDING_AMOUNT: Msat = Msat(1_000_000_000);
/// Exceeds the time that notices need to pass along a route.
const NOTICE_TIMEOUT_MS: u64 = 15_000;
/// A reservation outlasts the last hop by the route's expiry deltas, and a margin of at most 512 ticks.
const MAX_RESERVATION_LEAD_TICKS: u64 = 1024;
/// A drained node has booked the last changes of its ledger account after this long.
const BOOKING_TIMEOUT_MS: u64 = 5000;

impl Checker {
    /// Returns whether the receiver `node` has fulfilled its HTLC of `payment_hash` and `expiry`, and has lost no write since the add.
    fn has_stored_fulfill(&self, node: NodeIndex, payment_hash: PaymentHash, expiry: Tick) -> bool {
        let Some(last_hops) = self.sent_last_hops.get(&(node, payment_hash)) else { return false };
        self.list_htlcs().any(|(direction, record)| {
            record.is_fulfilled
                && (direction.payee, record.htlc.lock.expiry) == (node, expiry)
                && last_hops.contains(&(direction.scid, record.htlc))
                && !self.has_lost_writes(node, record.added_at_ms..=u64::MAX)
        })
    }
}

impl World {
    /// Exempts `node` from the promises. They still hold for its peers.
    pub fn mark_cheater(&mut self, node: NodeIndex) {
        self.get_checker_mut().nodes[node as usize].is_cheater = true;
    }

    /// Declares that both ends of the channel `scid` lose their data. The promises still hold on their other channels.
    pub fn mark_channel_lost(&mut self, scid: Scid) {
        self.get_checker_mut().lost_scids.insert(scid);
    }

    /// Force-closes the channels whose ends have both lost their data, since they may never be reestablished.
    pub(crate) fn close_lost_channels(&mut self) {
        for scid in self.get_checker_mut().lost_scids.clone() {
            let node = self.get_checker_mut().directions[&(scid, Side::First)].payer;
            self.close_channel(node, scid, true);
        }
    }

    /// Returns whether `node` was rolled back, and nothing has revealed that to it.
    pub fn is_rollback_hidden(&self, node: NodeIndex) -> bool {
        self.checker.as_ref().is_some_and(|checker| checker.nodes[node as usize].is_loss_hidden)
    }

    /// Declares that `node` has accepted one leg of a swap, and pays the other.
    pub fn expect_swap(&mut self, node: NodeIndex, payment_hash: PaymentHash) {
        self.get_checker_mut().swaps.push((node, payment_hash));
    }

    /// Declares that an outage may exceed `max_stall_ticks` or the dispute window, which permits a close for an overdue settle.
    pub fn allow_long_outages(&mut self) {
        self.get_checker_mut().has_long_outage = true;
    }

    /// Closes a channel as its operator. The checker treats any other close between honest nodes as a violation.
    pub fn close_channel(&mut self, node: NodeIndex, scid: Scid, is_forced: bool) {
        self.trace_event(format_args!("{node} closes channel {scid}, is_forced {is_forced}"));
        self.get_checker_mut().requested_closes.insert(scid);
        self.execute_logged_command(self.get_primary(node), move |switch| switch.close_channel(scid, is_forced));
    }

    /// Runs until the network is drained and verifies the final accounting. Returns the run's first violation.
    pub fn drain_and_verify(&mut self, timeout_ms: u64) -> CheckResult {
        let deadline_ms = self.now_ms() + timeout_ms;
        let (mut busy_at_ms, mut solvent_at_ms) = (self.now_ms(), vec![self.now_ms(); self.list_nodes().len()]);
        let mut lagging_since_ms = None;
        while self.get_checker_mut().violation.is_none() && self.now_ms() < deadline_ms {
            if !self.commit_if_drained() || self.has_pending_cancellation() {
                (busy_at_ms, lagging_since_ms) = (self.now_ms(), None);
            } else if !(self.has_accepted_invoice() || self.has_detached_htlcs() || self.has_unanswered_close())
                || self.now_ms() >= busy_at_ms + NOTICE_TIMEOUT_MS
            {
                let booking_deadline_ms = *lagging_since_ms.get_or_insert(self.now_ms()) + BOOKING_TIMEOUT_MS;
                if self.now_ms() >= booking_deadline_ms || !self.advance_lagging_books() {
                    break;
                }
            }
            for node in self.config.unfunded_nodes.clone() {
                if self.find_switch(node).is_none_or(|switch| switch.get_info().pending_late_settle_msat == Msat::ZERO)
                {
                    solvent_at_ms[node as usize] = self.now_ms();
                } else if self.now_ms() >= solvent_at_ms[node as usize] + FUNDING_DELAY_MS {
                    self.fund_account(node);
                }
            }
            self.run_for(DRAIN_POLL_INTERVAL_MS);
        }

        self.run_check(Checker::check_outcome);
        self.get_checker_mut().violation.clone().map_or(Ok(()), Err)
    }

    /// Returns whether an unfulfilled hold with a plain lock can still reach the end of its reservation and stall timeout.
    /// Only a fault, a cheater or a close can make its cancellation wait for those.
    fn has_pending_cancellation(&self) -> bool {
        let checker = self.checker.as_ref().expect("WorldConfig::is_checked is set");
        if self.fault_count == 0
            && self.list_nodes().all(|node| checker.is_honest(node))
            && self.get_ledger_state().channels().all(|channel| channel.status == ChannelStatus::Open)
        {
            return false;
        }
        let max_delay_ticks = MAX_RESERVATION_LEAD_TICKS + self.config.switch.get_detach_ticks();
        let switches = self.list_nodes().filter_map(|node| Some((node, self.find_switch(node)?)));
        switches.flat_map(|(node, switch)| switch.list_invoices(0).map(move |view| (node, view))).any(|(node, view)| {
            (view.status, view.invoice.lock_kind) == (InvoiceStatus::Accepted, sablewire_proto::lock::LockKind::Plain)
                && view.htlc_expiry_tick.is_some_and(|expiry| {
                    self.get_ledger_state().tick().ticks_since(expiry) < max_delay_ticks
                        && !checker.has_stored_fulfill(node, view.invoice.payment_hash, expiry)
                })
        })
    }

    /// Returns whether a request for a refund can be in transit.
    fn has_unanswered_close(&self) -> bool {
        self.get_ledger_state().channels().any(|channel| {
            matches!(channel.status, ChannelStatus::Closed { has_submitted, .. } if has_submitted.contains(&false))
        })
    }

    /// A payer that has lost its disk pays such an HTLC only after its payee's next query.
    fn has_detached_htlcs(&self) -> bool {
        self.list_nodes().filter_map(|node| self.find_switch(node)).any(Switch::has_detached_htlcs)
    }

    fn has_accepted_invoice(&self) -> bool {
        let switches = self.list_nodes().filter_map(|node| self.find_switch(node));
        switches.flat_map(|switch| switch.list_invoices(0)).any(|view| view.status == InvoiceStatus::Accepted)
    }

    /// Transfers funds from node 0 to `node`, whose late settle waits for them.
    fn fund_account(&mut self, node: NodeIndex) {
        self.run_check(|checker, world| checker.check_unfunded_settle(world, node));
        let (nonce, payee) = (self.rng.random(), self.plan.node_ids[node as usize]);
        if let Some(Ok(())) = self.execute_command(0, |switch| switch.transfer_funds(nonce, payee, FUNDING_AMOUNT)) {
            self.coverage.increment(Situation::UnfundedLateSettle);
            self.config.unfunded_nodes.retain(|other| *other != node);
            let nodes = &mut self.get_checker_mut().nodes;
            nodes[node as usize].transferred_amounts[0] += FUNDING_AMOUNT;
            nodes[0].transferred_amounts[1] += FUNDING_AMOUNT;
        }
    }

    /// Makes a drained network's state durable, since the checker sees nothing else. Returns whether it is drained.
    fn commit_if_drained(&mut self) -> bool {
        self.is_drained()
            && self.list_nodes().all(|node| self.execute_command(node, |_| ()).is_some())
            && self.is_drained()
    }

    /// Returns whether the peers of `node` have caught up after their own data loss, so that they can rebuild it.
    pub(crate) fn can_rebuild_from_peers(&mut self, node: NodeIndex) -> bool {
        self.get_checker_mut().nodes[node as usize].outgoing_directions.clone().into_iter().all(|id| {
            let checker = self.get_checker_mut();
            let Direction { scid, payee, received_sequence, is_payee_session_from_snapshot, .. } =
                checker.directions[&id];
            if is_payee_session_from_snapshot {
                return false;
            }
            let has_caught_up = move |switch: &mut Switch| {
                switch.find_channel(scid).is_some_and(|view| view.is_active)
                    && switch
                        .find_channel_state(scid)
                        .is_some_and(|channel| channel.incoming.proof.header.body.sequence >= received_sequence)
            };
            !checker.has_lost_data(payee)
                || self.execute_logged_command(self.get_primary(payee), has_caught_up) == Some(true)
        })
    }

    /// Runs `check` unless checking is off or has already failed.
    pub(crate) fn run_check(&mut self, check: impl FnOnce(&mut Checker, &World) -> CheckResult) {
        let Some(mut checker) = self.checker.take_if(|checker| checker.violation.is_none()) else { return };
        if let Err(mut violation) = check(&mut checker, self) {
            self.trace_event(format_args!("VIOLATION of {violation}"));
            violation.detail += &format!(" (at {} ms)", self.now_ms());
            checker.violation = Some(violation);
        }
        self.checker = Some(checker);
    }

    pub(crate) fn get_checker_mut(&mut self) -> &mut Checker {
        self.checker.as_mut().expect("WorldConfig::is_checked is set")
    }
}
