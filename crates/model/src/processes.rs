//! Which process takes an action: a node's owner, its superseded predecessor, or one that loses the write.
//!
//! The arrays of `State` hold the owner's state. An action of the superseded process exchanges the two states, runs the
//! same code as any other action, and exchanges them back.

use std::mem::swap;

use crate::{
    actions::{Action, ChannelStep, Fairness, NodeStep, PayeeStep, PayerStep},
    configuration::Configuration,
    rules::Rule,
    state::{NodeImage, State},
};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Transition {
    Owner(Action),
    /// A step of the superseded process, or the delivery of its message. None is guaranteed: it can stop at any time.
    Superseded(Action),
    /// The step's write reaches only a copy of the disk. The node sends and reports nothing of it, and restarts.
    Unsynced(Action),
}

impl Configuration {
    pub(crate) fn collect_transitions(&self, state: &State, transitions: &mut Vec<Transition>) {
        let can_copy = self.has_unsynced_copy && !state.backup.is_taken && state.restore_count == 0;
        self.visit_actions(state, &mut |_, action| {
            transitions.push(Transition::Owner(action));
            // A late settle is an output. The write follows its receipt.
            if can_copy
                && self.is_taken_by_rollback_node(action)
                && !matches!(action, Action::Payer(_, PayerStep::SettleLate))
            {
                transitions.push(Transition::Unsynced(action));
            }
        });
        if state.has_superseded_process {
            self.visit_actions(&self.exchange_processes(*state), &mut |_, action| {
                if self.is_open_to_superseded_process(state, action) {
                    transitions.push(Transition::Superseded(action));
                }
            });
        }
    }

    pub(crate) fn apply_transition(&self, state: &State, transition: Transition) -> State {
        let mut next = match transition {
            Transition::Owner(action) => self.apply_action(state, action),
            Transition::Superseded(action) => {
                let mut next = self.exchange_processes(self.apply_action(&self.exchange_processes(*state), action));
                self.record_lost_detachments(&mut next);
                next
            }
            Transition::Unsynced(action) => {
                let apply_step = |state, step| self.apply_action(state, Action::Node(self.get_rollback_node(), step));
                let written = self.apply_action(state, action);
                State {
                    backup: apply_step(&written, NodeStep::TakeBackup).backup,
                    ..apply_step(state, NodeStep::Crash)
                }
            }
        };
        while self.has_eager_peers
            && let Some(later) = self.find_guaranteed_successor(&next, |action| self.is_eager(action))
        {
            next = later;
        }
        if next.has_superseded_process {
            self.discard_fenced_process(&mut next);
        }
        next
    }

    pub(crate) fn describe_transition(&self, transition: Transition) -> String {
        match transition {
            Transition::Owner(action) => self.describe_action(action),
            Transition::Superseded(action) => format!("{} [superseded process]", self.describe_action(action)),
            Transition::Unsynced(action) => format!("{} [written only to the copy]", self.describe_action(action)),
        }
    }

    /// Returns the result of the first guaranteed action, other than a tick, that `is_selected` and changes `state`.
    pub(crate) fn find_guaranteed_successor(
        &self,
        state: &State,
        is_selected: impl Fn(Action) -> bool,
    ) -> Option<State> {
        let mut successor = None;
        self.visit_actions_within_tick(state, &mut |fairness, action| {
            if successor.is_none() && fairness == Fairness::Guaranteed && is_selected(action) {
                successor = Some(self.apply_action(state, action)).filter(|next| next != state);
            }
        });
        successor
    }

    /// Puts `image` in place of the state of the node that can roll back, and returns that state.
    pub(crate) fn replace_image(&self, state: &mut State, mut image: NodeImage) -> NodeImage {
        let node_index = self.get_rollback_node();
        swap(&mut image.recovery, &mut state.recovery);
        for (position, &index) in self.node_endpoints[node_index].iter().enumerate() {
            swap(&mut image.endpoints[position], &mut state.endpoints[index]);
        }
        for (position, &hop) in self.incoming_hops[node_index].iter().enumerate() {
            swap(&mut image.payees[position], &mut state.payees[hop]);
        }
        for (position, &hop) in self.outgoing_hops[node_index].iter().enumerate() {
            swap(&mut image.payers[position], &mut state.payers[hop]);
        }
        image
    }

    pub(crate) fn exchange_processes(&self, mut state: State) -> State {
        let image = state.other_process;
        state.other_process = self.replace_image(&mut state, image);
        for hop in self.list_adjacent_hops(self.get_rollback_node()) {
            state.channels[hop].is_with_other_process ^= true;
        }
        state
    }

    pub(crate) fn get_rollback_node(&self) -> usize {
        self.rollback.unwrap_or_else(|| panic!("configuration {self} has no rollback")).0
    }

    fn is_taken_by_rollback_node(&self, action: Action) -> bool {
        match action {
            Action::Node(index, _) => self.can_roll_back(index),
            Action::Payer(hop, _) => self.can_roll_back(self.hops[hop].payer),
            Action::Payee(hop, _) => self.can_roll_back(self.hops[hop].payee),
            Action::AdvanceTick | Action::RegisterOpening(_) | Action::Channel(..) => false,
        }
    }

    /// An acknowledgement is never eager, because it decides between a retransmission and a rebuild.
    fn is_eager(&self, action: Action) -> bool {
        matches!(action, Action::Payer(..) | Action::Payee(..))
            && !matches!(action, Action::Payer(_, PayerStep::ReceiveAck { .. }))
            && !self.is_taken_by_rollback_node(action)
    }

    /// Returns whether `action` involves the superseded process, and needs no answer of the ledger.
    fn is_open_to_superseded_process(&self, state: &State, action: Action) -> bool {
        let is_adjacent =
            |hop: usize| self.can_roll_back(self.hops[hop].payer) || self.can_roll_back(self.hops[hop].payee);
        match action {
            Action::Channel(hop, ChannelStep::Reconnect) => is_adjacent(hop) && !state.channels[hop].is_fenced,
            Action::Payer(
                hop,
                PayerStep::ReceiveFulfill | PayerStep::ReceiveRelease(_) | PayerStep::ReceiveAck { .. },
            )
            | Action::Payee(hop, PayeeStep::ReceiveAdd { .. } | PayeeStep::ReceiveRemoval(_)) => is_adjacent(hop),
            Action::Payee(hop, PayeeStep::ReceiveNotice) => {
                self.can_roll_back(self.hops[hop].payer) && !state.channels[hop].is_fenced
            }
            Action::Node(_, NodeStep::RevealPreimage { .. } | NodeStep::CancelInvoice { .. })
            | Action::Payer(_, PayerStep::SendPayment | PayerStep::SignRemoval | PayerStep::ReachStallTimeout)
            | Action::Payee(_, PayeeStep::ForwardDeferredAdd { .. } | PayeeStep::SignRelease) => {
                self.is_taken_by_rollback_node(action)
            }
            _ => false,
        }
    }

    /// Drops the superseded process once every peer has fenced it. What it could still report, it could report before.
    fn discard_fenced_process(&self, state: &mut State) {
        let list_hops = || self.list_adjacent_hops(self.get_rollback_node());
        if list_hops().all(|hop| state.channels[hop].is_fenced) && self.has_rule(Rule::RestartedPeerReadsGrants) {
            (state.has_superseded_process, state.other_process) = Default::default();
            for hop in list_hops() {
                (state.channels[hop].is_fenced, state.channels[hop].is_with_other_process) = (false, false);
            }
        }
    }
}
