//! What can happen next. No action has a duration or a timer, so every delay, pause and clock error is included.

use sablewire_proto::lock::LockKind;

use crate::{
    configuration::{Configuration, Hop, Rollback, get_node_name},
    ledger::list_cheater_evidence,
    node::Reestablish,
    rules::Rule,
    state::{
        Evidence, IncomingState, Link, LinkPhase, OutgoingState, PAYEE, PAYER, PayeeEnd, PayerEnd, Proof, Release,
        Source, State, Status, Successor, Task,
    },
};

/// The `usize` is the index of a lock, a node or, unless stated, a hop.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Action {
    AdvanceTick,
    /// Has the index of a lock.
    RegisterOpening(usize),
    /// Has the index of a node.
    Node(usize, NodeStep),
    Channel(usize, ChannelStep),
    Payer(usize, PayerStep),
    Payee(usize, PayeeStep),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum NodeStep {
    RevealPreimage { endpoint: usize },
    FailIncompleteSet { endpoint: usize },
    CancelInvoice { endpoint: usize },
    Crash,
    CrashBeforeWritingFulfill { hop: usize },
    TakeBackup,
    RestoreBackup(Rollback, NextBackup),
    VerifyOtherChannel { is_loss_proven: bool },
}

/// What a restore keeps for the next one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum NextBackup {
    None,
    Same,
    /// The disk that this restore replaces.
    AbandonedFork,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum ChannelStep {
    /// Two honest ends exchange their `Reestablish`.
    Reconnect,
    PayOut {
        cheater_evidence: Option<Evidence>,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum PayerStep {
    SendPayment,
    ReceiveReestablish(Evidence),
    ReceiveFulfill,
    /// A forwarder does so within the claim margin, which its clock can place anywhere.
    IgnoreFulfill,
    ReceiveRelease(Release),
    ReceiveAck {
        sequence: u8,
    },
    QueryRegistry,
    SignRemoval,
    ReachStallTimeout,
    SettleLate,
    Freeze,
    BookPayout,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum PayeeStep {
    ReceiveReestablish(Reestablish),
    ReceiveAdd {
        is_admitted: bool,
    },
    ForwardDeferredAdd {
        is_admitted: bool,
    },
    ReceiveRemoval(Proof),
    ReceiveLateSettle,
    /// The payer's `Abandoned`, and the heartbeat that follows it.
    ReceiveNotice,
    QueryRegistry,
    SignRelease,
    Freeze,
    BookPayout,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Fairness {
    /// The action happens if it stays enabled: a message between honest peers, a deadline, or the response to a close.
    Guaranteed,
    /// A fault, the choice of a user, or a message of the cheater.
    Optional,
}

use Fairness::{Guaranteed, Optional};

impl Configuration {
    /// Calls `visit` with each enabled action.
    pub(crate) fn visit_actions(&self, state: &State, visit: &mut dyn FnMut(Fairness, Action)) {
        if state.tick < self.last_tick
            && (!self.is_swap_due(state) || self.find_guaranteed_successor(state, |_| true).is_none())
        {
            visit(Guaranteed, Action::AdvanceTick);
        }
        self.visit_actions_within_tick(state, visit);
    }

    pub(crate) fn visit_actions_within_tick(&self, state: &State, visit: &mut dyn FnMut(Fairness, Action)) {
        if state.tick < self.last_tick {
            for index in 0..=self.hops[self.hops.len() - 1].lock_index {
                let has_claim = |hop: usize| {
                    let claims = &state.channels[hop].has_queued_claim;
                    self.hops[hop].lock_index == index
                        && (claims[PAYER] || claims[PAYEE] || state.channels[hop].has_foreign_claim)
                };
                if !state.locks[index].is_registered
                    && (self.is_opening_known_to_cheater(index) || (0..self.hops.len()).any(has_claim))
                {
                    visit(if self.is_swap_due(state) { Guaranteed } else { Optional }, Action::RegisterOpening(index));
                }
            }
        }
        for (hop, &Hop { payer, payee, .. }) in self.hops.iter().enumerate() {
            if self.is_honest(payer) {
                self.visit_payer_steps(state, hop, |fairness, step| visit(fairness, Action::Payer(hop, step)));
            }
            if self.is_honest(payee) {
                self.visit_payee_steps(state, hop, |fairness, step| visit(fairness, Action::Payee(hop, step)));
            }
            self.visit_channel_steps(state, hop, |fairness, step| visit(fairness, Action::Channel(hop, step)));
            match self.find_cheating_side(hop) {
                Some(PAYER) => self.visit_payer_cheats(state, hop, |step| visit(Optional, Action::Payee(hop, step))),
                Some(_) => self.visit_payee_cheats(state, hop, |step| visit(Optional, Action::Payer(hop, step))),
                None => {}
            }
        }
        self.visit_node_steps(state, |fairness, index, step| visit(fairness, Action::Node(index, step)));
    }

    pub(crate) fn describe_action(&self, action: Action) -> String {
        let get_names = |hop: usize| [self.hops[hop].payer, self.hops[hop].payee].map(get_node_name);
        let describe_hop = |hop: usize| format!("hop {hop} ({})", String::from_iter(get_names(hop)));
        match action {
            Action::AdvanceTick | Action::RegisterOpening(_) => format!("ledger: {action:?}"),
            Action::Node(index, step) => format!("{}: {step:?}", get_node_name(index)),
            Action::Channel(hop, step) => format!("{}: {step:?}", describe_hop(hop)),
            Action::Payer(hop, step) => format!("{} on {}: {step:?}", get_names(hop)[PAYER], describe_hop(hop)),
            Action::Payee(hop, step) => format!("{} on {}: {step:?}", get_names(hop)[PAYEE], describe_hop(hop)),
        }
    }

    /// Returns whether only the incoming leg of an unregistered swap is unexpired. That is atomic only for a node that reaches
    /// its peers and the ledger in that interval, so the tick waits for every guaranteed action, and for claims.
    fn is_swap_due(&self, state: &State) -> bool {
        self.has_unregistered_swap && self.swap_hop.is_some_and(|hop| state.tick + 1 == self.hops[hop].expiry)
    }

    fn visit_invoice_steps(&self, state: &State, endpoint: usize, mut visit: impl FnMut(Fairness, NodeStep)) {
        let status = state.endpoints[endpoint].status;
        if state.endpoints[endpoint].waiting_part != Default::default() {
            visit(Optional, NodeStep::FailIncompleteSet { endpoint });
        }
        let is_swap = self.swap_hop.is_some_and(|hop| self.hops[hop].invoice_index == endpoint);
        let outgoing_status = state.endpoints[1].status;
        let is_leg_known =
            outgoing_status == Status::Failed || (outgoing_status == Status::Pending && !self.has_unregistered_swap);
        if matches!(status, Status::Open | Status::Pending)
            && (!is_swap || !state.is_payment_started[1] || is_leg_known)
        {
            visit(Optional, NodeStep::CancelInvoice { endpoint });
        }
        if status == Status::Pending && (!is_swap || outgoing_status == Status::Settled) {
            visit(
                if is_swap && self.has_unregistered_swap { Guaranteed } else { Optional },
                NodeStep::RevealPreimage { endpoint },
            );
        }
    }

    fn visit_node_steps(&self, state: &State, mut visit: impl FnMut(Fairness, usize, NodeStep)) {
        for (index, endpoint) in self.endpoints.iter().enumerate() {
            if endpoint.is_invoice && self.is_honest(endpoint.node) {
                self.visit_invoice_steps(state, index, |fairness, step| visit(fairness, endpoint.node, step));
            }
        }
        for &index in &self.crashing_nodes {
            if self.list_adjacent_hops(index).any(|hop| !self.is_finished(state, hop)) {
                visit(Optional, index, NodeStep::Crash);
            }
            for &hop in &self.outgoing_hops[index] {
                let outgoing = &state.payers[hop].htlc;
                if (outgoing.state, outgoing.source) == (OutgoingState::Offered, Source::Forward)
                    && outgoing.is_fulfilled
                    && state.payees[hop - 1].htlc.state == IncomingState::Fulfilled
                {
                    visit(Optional, index, NodeStep::CrashBeforeWritingFulfill { hop });
                }
            }
        }
        let Some((index, rollback)) = self.rollback else { return };
        if state.backup.is_taken {
            visit(Optional, index, NodeStep::RestoreBackup(rollback, NextBackup::None));
            if state.restore_count + 1 < self.max_restore_count {
                visit(Optional, index, NodeStep::RestoreBackup(rollback, NextBackup::Same));
                visit(Optional, index, NodeStep::RestoreBackup(rollback, NextBackup::AbandonedFork));
            }
        } else if state.restore_count < self.max_restore_count && !self.has_unsynced_copy && !self.has_held_payments {
            visit(Optional, index, NodeStep::TakeBackup);
        }
        if state.recovery.has_unverified_channel {
            visit(Guaranteed, index, NodeStep::VerifyOtherChannel { is_loss_proven: false });
            if state.recovery.is_rollback_hidden {
                visit(Optional, index, NodeStep::VerifyOtherChannel { is_loss_proven: true });
            }
        }
    }

    fn visit_channel_steps(&self, state: &State, hop: usize, mut visit: impl FnMut(Fairness, ChannelStep)) {
        let (channel, cheating_side) = (&state.channels[hop], self.find_cheating_side(hop));
        if channel.is_closed {
            return;
        }
        if !channel.is_disputed() {
            if !channel.has_connection() && cheating_side.is_none() {
                visit(Guaranteed, ChannelStep::Reconnect);
            }
        } else if let Some(side) = cheating_side {
            for evidence in list_cheater_evidence(state, hop, side) {
                visit(Guaranteed, ChannelStep::PayOut { cheater_evidence: Some(evidence) });
            }
        } else if channel.has_submitted[PAYER] && channel.has_submitted[PAYEE] {
            visit(Guaranteed, ChannelStep::PayOut { cheater_evidence: None });
        } else if self.can_miss_dispute_window
            && (channel.has_submitted[PAYEE] || !self.can_roll_back(self.hops[hop].payer))
        {
            // A payee is safe from a stale payer only if it meets the window.
            visit(Optional, ChannelStep::PayOut { cheater_evidence: None });
        }
    }

    fn visit_payer_steps(&self, state: &State, hop: usize, mut visit: impl FnMut(Fairness, PayerStep)) {
        let PayerEnd { link, htlc, acknowledged_sequence, .. } = &state.payers[hop];
        let (channel, peer_link) = (&state.channels[hop], &state.payees[hop].link);
        let Hop { payment_index, expiry, is_first, .. } = self.hops[hop];
        if is_first
            && link.proof == Proof::Initial
            && !state.is_payment_started[payment_index]
            && !self.is_swap_leg_blocked(state, hop)
            // A restarted sender adds no part.
            && !(self.has_parts && state.is_payment_started[1 - payment_index] && state.restore_count > 0 && self.can_roll_back(self.hops[hop].payer))
            && !(self.has_retry && payment_index == 1 && state.endpoints[0].status != Status::Failed)
        {
            visit(Optional, PayerStep::SendPayment);
        }
        if channel.is_fulfill_in_flight && !channel.is_with_other_process {
            let is_repeated = channel.is_connected && !channel.is_disputed();
            visit(if is_repeated { Guaranteed } else { Optional }, PayerStep::ReceiveFulfill);
            if self.has_deadlines && htlc.source == Source::Forward && !htlc.is_fulfilled {
                visit(Optional, PayerStep::IgnoreFulfill);
            }
        }
        if self.can_receive(state, hop, link) {
            if (peer_link.release, link.release) == (Release::Named, Release::Empty) {
                visit(Guaranteed, PayerStep::ReceiveRelease(Release::Named));
            } else if peer_link.proof.sequence() > *acknowledged_sequence && self.is_ack_relevant(state, hop) {
                visit(Guaranteed, PayerStep::ReceiveAck { sequence: peer_link.proof.sequence() });
            }
        }
        match htlc.task {
            Task::Query => visit(Guaranteed, PayerStep::QueryRegistry),
            Task::Settle | Task::Remove | Task::Detach => visit(Guaranteed, PayerStep::SignRemoval),
            Task::SettleLate => visit(Guaranteed, PayerStep::SettleLate),
            Task::AwaitStallTimeout if state.tick >= expiry => {
                // Honest nodes must drain their channels without this timeout.
                visit(if self.cheater.is_some() { Guaranteed } else { Optional }, PayerStep::ReachStallTimeout)
            }
            Task::AwaitStallTimeout | Task::None => {}
        }
        if let Some(fairness) = self.find_freeze_fairness(state, hop, link) {
            visit(fairness, PayerStep::Freeze);
        } else if channel.is_closed && link.phase == LinkPhase::Frozen && !self.is_booking_delayed(state, hop) {
            visit(Guaranteed, PayerStep::BookPayout);
        }
    }

    fn visit_payee_steps(&self, state: &State, hop: usize, mut visit: impl FnMut(Fairness, PayeeStep)) {
        let PayeeEnd { link, htlc, has_received_late_settle, .. } = &state.payees[hop];
        let (channel, sent_proof) = (&state.channels[hop], state.payers[hop].link.proof);
        if sent_proof.sequence() > link.proof.sequence() && self.can_receive(state, hop, link) {
            if link.proof == Proof::Initial {
                visit(Guaranteed, PayeeStep::ReceiveAdd { is_admitted: true });
                visit(Optional, PayeeStep::ReceiveAdd { is_admitted: false });
            } else {
                visit(Guaranteed, PayeeStep::ReceiveRemoval(sent_proof));
            }
        }
        if matches!((htlc.state, htlc.successor), (IncomingState::Pending, Successor::Deferred))
            && !state.payers[hop + 1].link.is_unverified
            && (!link.is_unverified || !self.has_rule(Rule::DeferredAddAwaitsIncomingChannel))
        {
            visit(Guaranteed, PayeeStep::ForwardDeferredAdd { is_admitted: true });
            visit(Optional, PayeeStep::ForwardDeferredAdd { is_admitted: false });
        }
        if htlc.is_query_due {
            visit(Guaranteed, PayeeStep::QueryRegistry);
        }
        if htlc.state == IncomingState::Failed && !htlc.is_detached && link.is_active && link.release == Release::Empty
        {
            visit(Guaranteed, PayeeStep::SignRelease);
        }
        if channel.has_late_settle && !has_received_late_settle {
            visit(Guaranteed, PayeeStep::ReceiveLateSettle);
        }
        if htlc.is_detached
            && self.is_notice_sent(state, hop)
            && (!channel.has_late_settle || *has_received_late_settle || !self.has_rule(Rule::NoticeAwaitsHeartbeat))
        {
            visit(if self.is_honest(self.hops[hop].payer) { Guaranteed } else { Optional }, PayeeStep::ReceiveNotice);
        }
        if let Some(fairness) = self.find_freeze_fairness(state, hop, link) {
            visit(fairness, PayeeStep::Freeze);
        } else if channel.is_closed && link.phase == LinkPhase::Frozen {
            visit(Guaranteed, PayeeStep::BookPayout);
        }
    }

    /// Visits what a cheating payer can make the payee of `hop` receive.
    fn visit_payer_cheats(&self, state: &State, hop: usize, mut visit: impl FnMut(PayeeStep)) {
        let PayeeEnd { link, htlc, has_received_late_settle, .. } = &state.payees[hop];
        if htlc.exists() && !has_received_late_settle {
            visit(PayeeStep::ReceiveLateSettle);
        }
        match link.proof {
            _ if !self.can_receive(state, hop, link) => {}
            Proof::Initial => {
                [true, false].into_iter().for_each(|is_admitted| visit(PayeeStep::ReceiveAdd { is_admitted }))
            }
            Proof::Added => [Proof::Settled, Proof::Removed, Proof::Detached]
                .map(PayeeStep::ReceiveRemoval)
                .into_iter()
                .for_each(&mut visit),
            _ => {}
        }
        if link.is_frozen() {
            return;
        }
        for proof in [Proof::Initial, Proof::Added, Proof::Settled, Proof::Removed] {
            let mut visit_message = |acknowledged_sequence, has_recent_settles| {
                let evidence = Evidence { proof, release: Release::Empty };
                visit(PayeeStep::ReceiveReestablish(Reestablish {
                    evidence,
                    acknowledged_sequence,
                    has_recent_settles,
                }));
            };
            if !state.channels[hop].is_connected {
                visit_message(0, false);
            }
            // It claims that the payee has lost updates.
            if proof.sequence() > link.proof.sequence() {
                visit_message(proof.sequence(), false);
                if proof == Proof::Settled {
                    visit_message(proof.sequence(), true);
                }
            }
        }
    }

    /// Visits what a cheating payee can make the payer of `hop` receive.
    fn visit_payee_cheats(&self, state: &State, hop: usize, mut visit: impl FnMut(PayerStep)) {
        let link = &state.payers[hop].link;
        if link.proof == Proof::Added {
            visit(PayerStep::ReceiveFulfill);
        }
        if self.can_receive(state, hop, link) && link.proof != Proof::Initial {
            visit(PayerStep::ReceiveAck { sequence: link.proof.sequence() });
            [Release::Empty, Release::Named, Release::Later].map(PayerStep::ReceiveRelease).into_iter().for_each(visit);
        } else if !state.channels[hop].is_connected && !link.is_frozen() {
            for release in [Release::Empty, Release::Named] {
                visit(PayerStep::ReceiveReestablish(Evidence { proof: Proof::Initial, release }));
            }
        }
    }

    /// Returns whether `hop` is the outgoing leg of a swap whose incoming leg is not held.
    fn is_swap_leg_blocked(&self, state: &State, hop: usize) -> bool {
        self.is_outgoing_swap_leg(hop)
            && (state.is_swap_cancelled || state.endpoints[self.hops[hop - 1].invoice_index].status != Status::Pending)
    }

    /// Returns whether the payer of `hop` has missed the dispute window, and its HTLC can still become owed.
    fn is_booking_delayed(&self, state: &State, hop: usize) -> bool {
        !state.channels[hop].has_submitted[PAYER]
            && state.payers[hop].htlc.is_undecided()
            && state.tick < self.hops[hop].deadline
            && self.has_rule(Rule::MissedWindowAwaitsExpiry)
    }

    /// Returns whether the payer of `hop` answers `WatchDetached` with `Abandoned`.
    fn is_notice_sent(&self, state: &State, hop: usize) -> bool {
        let (payer, PayerEnd { link, htlc, .. }) = (self.hops[hop].payer, &state.payers[hop]);
        let is_final = link.phase == LinkPhase::PaidOut || (link.is_active && !state.channels[hop].is_closed);
        let has_lost_period = self.can_roll_back(payer) && state.recovery.has_lost_period;
        !self.is_honest(payer)
            || (!htlc.exists()
                && self.has_rule(Rule::PayerSendsNotice)
                && (is_final || !self.has_rule(Rule::NoticeAwaitsPayout))
                && (!has_lost_period || !self.has_rule(Rule::StalePayerSendsNoNotice)))
    }

    fn can_receive(&self, state: &State, hop: usize, link: &Link) -> bool {
        let channel = &state.channels[hop];
        channel.has_connection() && !channel.is_closed && (link.is_active || !self.has_rule(Rule::FreezeAtClose))
    }

    /// Returns `None` if the end with `link` can neither start a force-close nor respond to one.
    fn find_freeze_fairness(&self, state: &State, hop: usize, link: &Link) -> Option<Fairness> {
        if link.is_frozen() || self.max_close_count == 0 {
            None
        } else if state.channels[hop].is_disputed() {
            Some(Guaranteed)
        } else {
            let close_count = (0..self.hops.len()).filter(|&other| state.channels[other].is_disputed()).count();
            (close_count < self.max_close_count && !self.is_finished(state, hop)).then_some(Optional)
        }
    }

    /// Returns whether the honest ends of `hop` have dropped its HTLC for good, so that no fault can change it.
    pub(crate) fn is_finished(&self, state: &State, hop: usize) -> bool {
        let is_end_finished = |node_index, link: &Link, has_record: bool| {
            let is_removed = link.proof.sequence() == 2 || matches!(link.phase, LinkPhase::PaidOut);
            let has_backup = self.can_roll_back(node_index) && (state.backup.is_taken || state.has_superseded_process);
            !self.is_honest(node_index) || (is_removed && !has_record && !has_backup)
        };
        let (payer, payee) = (&state.payers[hop], &state.payees[hop]);
        is_end_finished(self.hops[hop].payer, &payer.link, payer.htlc.exists())
            && is_end_finished(self.hops[hop].payee, &payee.link, payee.htlc.exists())
    }

    /// Returns whether a step can read the payer's acknowledged sequence of `hop`.
    pub(crate) fn is_ack_relevant(&self, state: &State, hop: usize) -> bool {
        let outgoing = &state.payers[hop].htlc;
        (outgoing.is_detached && outgoing.state == OutgoingState::Settling)
            || (outgoing.source == Source::Payment && self.lock_kind == LockKind::Plain)
            || (self.can_roll_back(self.hops[hop].payee)
                && (state.restore_count < self.max_restore_count
                    || state.has_superseded_process
                    || state.payees[hop].link.is_unverified)
                && !state.channels[hop].is_disputed())
    }
}
