//! The initial state, and the state that follows an action.

use std::mem::take;

use crate::{
    actions::{Action, ChannelStep, NodeStep, PayeeStep, PayerStep},
    configuration::{Configuration, Hop},
    node::{Node, Reestablish},
    rules::Rule,
    state::{IncomingState, PAYEE, PAYER, Proof, RegistryProgress, Release, ReleaseDelay, Source, State},
};

impl Configuration {
    pub(crate) fn create_initial_state(&self) -> State {
        let mut state = State::default();
        for hop in 0..self.hops.len() {
            state.channels[hop].is_connected = true;
            (state.payers[hop].link.is_active, state.payees[hop].link.is_active) = (true, true);
        }
        if self.has_held_payments {
            if let Some((index, _)) = self.rollback {
                state = self.apply_action(&state, Action::Node(index, NodeStep::TakeBackup));
            }
            for &hop in &self.first_hops {
                state = self.apply_action(&state, Action::Payer(hop, PayerStep::SendPayment));
            }
            for hop in 0..self.hops.len() {
                state = self.apply_action(&state, Action::Payee(hop, PayeeStep::ReceiveAdd { is_admitted: true }));
            }
        }
        state
    }

    /// A step and its WAL record are atomic, since a crash between them equals a crash before the step. The exception
    /// is a relayed fulfill, which has a crash of its own.
    pub(crate) fn apply_action(&self, state: &State, action: Action) -> State {
        let mut next = *state;
        match action {
            Action::AdvanceTick => next.tick += 1,
            Action::RegisterOpening(index) => {
                (next.locks[index].is_registered, next.locks[index].registration_tick) = (true, next.tick)
            }
            Action::Node(index, step) => self.run_node(&mut next, index, |node| apply_node_step(node, step)),
            Action::Payer(hop, step) => {
                self.run_node(&mut next, self.hops[hop].payer, |node| apply_payer_step(node, hop, step))
            }
            Action::Payee(hop, step) => {
                self.run_node(&mut next, self.hops[hop].payee, |node| apply_payee_step(node, hop, step))
            }
            Action::Channel(hop, ChannelStep::Reconnect) => self.reconnect_peers(&mut next, hop),
            Action::Channel(hop, ChannelStep::PayOut { cheater_evidence }) => {
                if let Some((side, evidence)) = self.find_cheating_side(hop).zip(cheater_evidence) {
                    next.channels[hop].submissions[side] = evidence;
                }
                let channel = &mut next.channels[hop];
                if take(&mut channel.has_stale_proof)
                    && channel.has_submitted[PAYEE]
                    && self.has_rule(Rule::StaleProofIsOnlyFallback)
                {
                    channel.submissions[PAYER].proof = Proof::Initial;
                }
                if self.is_payout_delayed(&next, hop) {
                    return *state;
                }
                next.channels[hop].is_closed = true;
            }
        }
        self.canonicalize_state(&mut next);
        next
    }

    /// Returns whether no guaranteed action changes `state`.
    pub(crate) fn is_quiescent(&self, state: &State) -> bool {
        state.tick == self.last_tick && self.find_guaranteed_successor(state, |_| true).is_none()
    }

    fn run_node(&self, state: &mut State, index: usize, handle_input: impl FnOnce(&mut Node)) {
        let mut node = Node { configuration: self, state, index };
        handle_input(&mut node);
        node.run_ready_tasks();
    }

    fn reconnect_peers(&self, state: &mut State, hop: usize) {
        let (Hop { payer, payee, .. }, payee_evidence) = (self.hops[hop], state.payees[hop].link.to_evidence());
        let message = Reestablish {
            evidence: state.payers[hop].link.to_evidence(),
            acknowledged_sequence: state.payers[hop].acknowledged_sequence,
            has_recent_settles: self.has_rule(Rule::ReestablishListsSettles),
        };
        let channel = &mut state.channels[hop];
        channel.is_fenced |= channel.is_with_other_process
            && !state.recovery.is_superseded
            && self.has_rule(Rule::PeerRefusesOlderGrant);
        (channel.is_connected, channel.is_with_other_process, channel.is_fulfill_in_flight) = (true, false, false);
        self.run_node(state, payer, |node| node.reestablish_outgoing(hop, payee_evidence));
        self.run_node(state, payee, |node| node.reestablish_incoming(hop, message));
    }

    /// Resets the fields that no later action or property reads, so that equivalent states are explored once.
    fn canonicalize_state(&self, state: &mut State) {
        let mut is_every_lock_registered = true;
        for hop in 0..self.hops.len() {
            if !self.is_ack_relevant(state, hop) {
                state.payers[hop].acknowledged_sequence = 0;
            }
            is_every_lock_registered &= state.locks[self.hops[hop].lock_index].is_registered;
            if self.is_opening_known_to_cheater(self.hops[hop].lock_index) || !self.is_claim_timely(state, hop) {
                state.channels[hop].has_queued_claim = Default::default();
                state.channels[hop].has_foreign_claim = false;
            }
            let (payer, payee, channel) = (&mut state.payers[hop], &mut state.payees[hop], &mut state.channels[hop]);
            let outgoing = &mut payer.htlc;
            channel.is_fulfill_in_flight &=
                channel.is_with_other_process || (matches!(payer.link.proof, Proof::Added) && outgoing.is_undecided());
            channel.is_connected &= !payer.link.is_frozen() || !payee.link.is_frozen();
            outgoing.is_fulfilled &= matches!(outgoing.source, Source::Forward | Source::Payment);
            outgoing.is_added_since_start &= matches!(outgoing.source, Source::Forward) && !outgoing.is_fulfilled;
            if payee.htlc.is_detached || payee.htlc.has_opening() {
                payee.htlc.release_delay = ReleaseDelay::None;
            }
            if payee.htlc.is_detached || matches!(payee.htlc.state, IncomingState::Paid | IncomingState::Lapsed) {
                payee.htlc.registry = RegistryProgress::Idle;
            }
        }
        for (index, endpoint) in self.endpoints.iter().enumerate() {
            state.histories[index].has_revealed_preimage &= self.cheater.is_some() || self.can_roll_back(endpoint.node);
        }
        // Each HTLC has then either expired already or never will.
        if is_every_lock_registered {
            state.tick = self.last_tick;
        }
    }
}

fn apply_node_step(node: &mut Node, step: NodeStep) {
    match step {
        NodeStep::RevealPreimage { endpoint } => node.reveal_preimage(endpoint),
        NodeStep::FailIncompleteSet { endpoint } => node.fail_incomplete_set(endpoint),
        NodeStep::CancelInvoice { endpoint } => node.cancel_invoice(endpoint),
        NodeStep::Crash => node.restart_process(false),
        NodeStep::CrashBeforeWritingFulfill { hop } => {
            node.forget_fulfill(hop);
            node.restart_process(false);
        }
        NodeStep::TakeBackup => node.take_backup(),
        NodeStep::RestoreBackup(rollback, next_backup) => node.restore_backup(rollback, next_backup),
        NodeStep::VerifyOtherChannel { is_loss_proven } => node.verify_other_channel(is_loss_proven),
    }
}

fn apply_payer_step(node: &mut Node, hop: usize, step: PayerStep) {
    match step {
        PayerStep::SendPayment => node.send_payment(hop),
        PayerStep::ReceiveReestablish(evidence) => {
            node.state.channels[hop].is_connected = true;
            node.reestablish_outgoing(hop, evidence);
        }
        PayerStep::ReceiveFulfill => node.handle_fulfill(hop),
        PayerStep::IgnoreFulfill => node.state.channels[hop].is_fulfill_in_flight = false,
        PayerStep::ReceiveRelease(release) => node.handle_release(hop, release),
        PayerStep::ReceiveAck { sequence } => node.acknowledge_sequence(hop, sequence),
        PayerStep::QueryRegistry => node.query_outgoing(hop),
        PayerStep::SignRemoval => node.sign_updates(hop),
        PayerStep::ReachStallTimeout => node.reach_stall_timeout(hop),
        PayerStep::SettleLate => node.settle_late(hop),
        PayerStep::Freeze => node.freeze_outgoing(hop),
        PayerStep::BookPayout => node.book_outgoing_payout(hop),
    }
}

fn apply_payee_step(node: &mut Node, hop: usize, step: PayeeStep) {
    match step {
        PayeeStep::ReceiveReestablish(message) => {
            node.state.channels[hop].is_connected = true;
            node.reestablish_incoming(hop, message);
        }
        PayeeStep::ReceiveAdd { is_admitted } => node.accept_add(hop, is_admitted),
        PayeeStep::ForwardDeferredAdd { is_admitted } => node.forward_htlc(hop, is_admitted),
        PayeeStep::ReceiveRemoval(proof) => node.handle_removal(hop, proof),
        PayeeStep::ReceiveLateSettle => {
            // A cheater submits its late settle in this step.
            node.state.channels[hop].has_late_settle = true;
            node.receive_late_settle(hop);
        }
        PayeeStep::ReceiveNotice => {
            let Hop { payer, invoice_index, is_last, .. } = node.configuration.hops[hop];
            node.state.histories[invoice_index].has_notice_of_cheater |=
                is_last && !node.configuration.is_honest(payer);
            node.delete_incoming(hop);
        }
        PayeeStep::QueryRegistry => node.query_incoming(hop),
        PayeeStep::SignRelease => node.state.payees[hop].link.release = Release::Named,
        PayeeStep::Freeze => node.freeze_incoming(hop),
        PayeeStep::BookPayout => node.book_incoming_payout(hop),
    }
}
