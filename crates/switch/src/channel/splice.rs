//! Moves funds between the ledger account and an open channel, which keeps forwarding meanwhile.

use sablewire_api::CommandError;
use sablewire_proto::{
    MAX_AMOUNT, Msat, Scid, Tick,
    ledger::{CloseReason, Operation, Receipt},
    proof::Signed,
    splice::{
        Splice, SpliceMessage, SpliceTotals, Withdrawal, WithdrawalConsent, WithdrawalRefusal, WithdrawalReservation,
    },
    wire::Reestablish,
};

use super::commands::validate_amount;
use crate::{Switch, channel::Session, ledger::Purpose, recovery::plan_rebuild, runtime::Output};

/// A withdrawal expires after this time plus `WITHDRAWAL_LIFETIME_TICKS`.
const WITHDRAWAL_LIFETIME_MS: u64 = 5000;
const WITHDRAWAL_LIFETIME_TICKS: u64 = 8;
/// The most lifetimes by which an accepted expiry lies ahead, which allows for an outdated estimate of the tick.
const MAX_LIFETIME_COUNT: u64 = 4;

impl Switch {
    /// Moves funds between this node's ledger account and its balance in a channel, once for each `nonce`. A withdrawal
    /// needs the peer's consent. An [`Output::Receipt`] with `nonce` follows.
    pub fn splice_channel(&mut self, nonce: u64, splice: Splice) -> Result<(), CommandError> {
        let Splice { scid, amount, is_withdrawal } = splice;
        validate_amount("amount_msat", amount)?;
        self.find_link(scid)?;
        if is_withdrawal {
            // The balance need not cover the repeat of an applied withdrawal.
            self.submit_for_operator(nonce, Purpose::WithdrawalQuery { nonce, scid, amount }, Operation::QueryReceipt)
        } else {
            self.submit_for_operator(nonce, Purpose::Command { nonce }, Operation::Deposit { scid, amount })
        }
    }

    /// Asks whether the ledger has applied a transaction with `nonce`. An [`Output::Receipt`] follows, which is
    /// [`Receipt::Applied`] if it has not.
    pub fn query_receipt(&mut self, nonce: u64) -> Result<(), CommandError> {
        self.submit_for_operator(nonce, Purpose::Command { nonce }, Operation::QueryReceipt)
    }

    pub fn get_transaction_fee(&self) -> Msat {
        self.ledger.transaction_fee()
    }

    /// Asks the peer's consent, unless `receipt` shows that the ledger has already applied `nonce`.
    pub(crate) fn continue_withdrawal(&mut self, nonce: u64, scid: Scid, amount: Msat, receipt: Receipt) {
        if let Receipt::Spliced(_) = receipt {
            return self.report_receipt(nonce, receipt);
        }
        // The withdrawal names the newest proof, which must have the staged changes.
        self.sign_updates(scid);
        match self.plan_withdrawal(scid, amount) {
            Ok(withdrawal) => self.state.links.get_mut(scid).request_withdrawal(&mut self.context, nonce, withdrawal),
            Err(reason) => self.reject_withdrawal(nonce, reason, receipt),
        }
    }

    fn plan_withdrawal(&self, scid: Scid, amount: Msat) -> Result<Withdrawal, String> {
        let link = self.state.links.get(scid);
        let (channel, side, spendable) = (link.channel(), link.info().side, link.spendable_balance());
        if !link.is_open() {
            Err(format!("channel {scid} is not open"))
        } else if !self.can_splice_out(scid) || !link.is_usable(self.context.now()) {
            Err(format!("the peer of channel {scid} is not connected or does not answer"))
        } else if link.get_withdrawal_request().is_some() {
            Err(format!("another withdrawal from channel {scid} awaits the peer"))
        } else if amount > spendable {
            Err(format!("amount {amount} msat exceeds the spendable balance of {spendable} msat"))
        } else {
            let mut sequences = [channel.incoming.sequence(); 2];
            sequences[side.index()] = channel.outgoing.sequence();
            let (previous_total, expiry) = (channel.splices.withdrawn[side.index()], self.compute_withdrawal_expiry(1));
            Ok(Withdrawal { scid, side, amount, previous_total, sequences, expiry })
        }
    }

    fn can_splice_out(&self, scid: Scid) -> bool {
        let link = self.state.links.get(scid);
        link.is_open() && link.has_caught_up() && self.state.recovery.is_verified(scid)
    }

    fn compute_withdrawal_expiry(&self, lifetime_count: u64) -> Tick {
        let lifetime_ticks = WITHDRAWAL_LIFETIME_MS.div_ceil(self.context.ticks.tick_ms) + WITHDRAWAL_LIFETIME_TICKS;
        self.context.estimate_latest_tick().saturating_add(lifetime_count * lifetime_ticks)
    }

    pub(super) fn handle_splice_message(&mut self, scid: Scid, message: SpliceMessage) {
        let link = self.state.links.get_mut(scid);
        let requested = link.get_withdrawal_request().map(|(_, withdrawal)| *withdrawal);
        match message {
            SpliceMessage::DepositsSeen(total) => link.acknowledge_deposits(total),
            SpliceMessage::Request(withdrawal) => {
                let answer = match self.consent_to_withdrawal(scid, withdrawal) {
                    Ok(consent) => SpliceMessage::Consent(consent),
                    Err(refusal) => SpliceMessage::Refusal(withdrawal, refusal),
                };
                self.state.links.get(scid).send_splice_message(&mut self.context, answer);
            }
            SpliceMessage::Consent(consent) if requested == Some(consent.body.withdrawal) => {
                let nonce = link.end_withdrawal_request(true).expect("the link has a request");
                let operation = Operation::Withdraw(Box::new(consent));
                self.submissions.submit(&mut self.context, Purpose::Command { nonce }, operation);
            }
            SpliceMessage::Refusal(withdrawal, refusal) if requested == Some(withdrawal) => {
                let nonce = link.end_withdrawal_request(false).expect("the link has a request");
                self.confirm_rejection(nonce, format!("the peer refused, because {refusal}"));
            }
            SpliceMessage::Consent(_) | SpliceMessage::Refusal(..) => {}
        }
    }

    fn consent_to_withdrawal(
        &mut self,
        scid: Scid,
        withdrawal: Withdrawal,
    ) -> Result<Signed<WithdrawalConsent>, WithdrawalRefusal> {
        let grant = self.get_grant().filter(|_| self.can_splice_out(scid)).ok_or(WithdrawalRefusal::Unavailable)?;
        let consent = WithdrawalConsent { withdrawal, incarnation: grant.body.incarnation };
        let channel = self.state.links.get(scid).channel();
        let (side, reservation) = (channel.side.opposite(), WithdrawalReservation::new(&withdrawal));
        // It includes earlier withdrawals that the ledger has shown only the peer so far.
        let amount = reservation.compute_amount(channel.splices.withdrawn[side.index()]);
        if (withdrawal.scid, withdrawal.side) != (scid, side)
            || withdrawal.sequences[side.index()] != channel.incoming.sequence()
            || withdrawal.sequences[channel.side.index()] > channel.outgoing.sequence()
            || !(Msat(1)..=channel.remote_balance().min(MAX_AMOUNT)).contains(&amount)
        {
            return Err(WithdrawalRefusal::Unfunded);
        }
        if withdrawal.expiry > self.compute_withdrawal_expiry(MAX_LIFETIME_COUNT) {
            return Err(WithdrawalRefusal::ExpiryTooFar);
        }
        let min_capacity = self.context.config.channel_rules.min_capacity_msat;
        if channel.capacity() - amount < min_capacity {
            return Err(WithdrawalRefusal::CapacityTooLow(min_capacity));
        }
        self.state.links.get_mut(scid).reserve_funds(side, reservation);
        Ok(Signed::new(consent, &*self.context.keyring, &self.context.identity.network_id))
    }

    /// Fails the withdrawal of the channel `scid` that awaits the peer, if there is one. It was never submitted.
    pub(super) fn abandon_withdrawal(&mut self, scid: Scid, reason: &str) {
        if let Some(nonce) = self.state.links.get_mut(scid).end_withdrawal_request(true) {
            self.confirm_rejection(nonce, format!("the peer of channel {scid} {reason}"));
        }
    }

    /// Asks the ledger first, because a process that has resumed from a memory snapshot may have submitted `nonce` since.
    fn confirm_rejection(&mut self, nonce: u64, reason: String) {
        let purpose = Purpose::WithdrawalRejection { nonce, reason };
        self.submissions.submit(&mut self.context, purpose, Operation::QueryReceipt);
    }

    /// Reports `reason`, unless the ledger's `receipt` shows that it has applied `nonce`.
    pub(crate) fn reject_withdrawal(&mut self, nonce: u64, reason: String, receipt: Receipt) {
        let receipt = if let Receipt::Spliced(_) = receipt { receipt } else { Receipt::Rejected(reason) };
        self.report_receipt(nonce, receipt);
    }

    /// Passes the result of a command to its author, which is the operator or an automatic refill.
    pub(crate) fn report_receipt(&mut self, nonce: u64, receipt: Receipt) {
        if !self.handle_refill_receipt(nonce, &receipt) {
            self.context.outbox.push_durable(Output::Receipt { nonce, receipt });
        }
    }

    /// Ends what has expired by `tick`. The ledger has listed every splice through that tick.
    pub(crate) fn expire_withdrawals(&mut self, tick: Tick) {
        let margin_ticks = self.context.config.heartbeat_interval_ms.div_ceil(self.context.ticks.tick_ms) + 1;
        let links = self.state.links.iter().filter(|link| link.has_pending_withdrawal());
        for scid in links.map(|link| link.scid()).collect::<Vec<_>>() {
            if self.state.links.get(scid).get_withdrawal_request().is_some_and(|(_, request)| request.expiry <= tick) {
                self.abandon_withdrawal(scid, "has not answered in time");
            }
            self.state.links.get_mut(scid).expire_reservations(tick, margin_ticks);
        }
    }

    /// Returns whether the peer's `message` can start a session although one end has not seen the last splices. Such a session
    /// only continues an earlier one, which had that state too. In a rebuild the ends would disagree on which proofs are funded.
    pub(super) fn can_resume_across_splices(&self, message: &Reestablish) -> bool {
        let (scid, circuits, recovery) = (message.scid, &self.state.circuits, &self.state.recovery);
        let (link, has_parallel_channel) = (self.state.links.get(scid), self.has_parallel_channel(scid));
        link.knows_own_withdrawals(&message.splices)
            && !recovery.is_channel_stale(scid)
            && !link.is_peer_behind(message)
            && matches!(plan_rebuild(&self.context, link, circuits, recovery, message, has_parallel_channel), Ok(None))
    }

    /// Handles a record of the channel `scid` whose splices differ from the `previous` ones.
    pub(super) fn follow_splices(&mut self, scid: Scid, previous: SpliceTotals) {
        self.book_splices(scid, previous);
        let link = self.state.links.get(scid);
        let (totals, peer_index) = (link.info().record.splices, link.info().side.opposite().index());
        if !totals.is_successor_of(&previous) {
            // The ledger's operator has accepted the loss of a splice, so the proofs may be unfunded.
            return self.freeze_link(scid, CloseReason::OperatorRequest);
        }
        let [deposited, withdrawn] = [(totals.deposited, previous.deposited), (totals.withdrawn, previous.withdrawn)]
            .map(|(current, previous)| current[1 - peer_index] - previous[1 - peer_index]);
        self.record_spliced_funds(scid, deposited, withdrawn);
        let link = self.state.links.get(scid);
        if matches!(link.session(), Session::Reestablishing { .. }) || link.is_session_provisional() {
            self.disconnect_peer(scid, "a splice has outdated the reestablish message");
        } else if totals.deposited[peer_index] != previous.deposited[peer_index] {
            link.send_splice_message(&mut self.context, SpliceMessage::DepositsSeen(totals.deposited[peer_index]));
        }
    }
}
