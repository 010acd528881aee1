//! What can happen next. No action has a duration or a timer, so every delay, pause and clock error is included.

use crate::{
    RouteModel,
    node::Node,
    state::{IncomingState, LAST_TICK, NODE_COUNT, Proof, RECEIVER, Release, SENDER, State},
};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    AdvanceTick,
    RegisterPreimage,
    /// A step of the honest node with this index.
    Node(usize, Step),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    ReceiveAdd { is_accepted: bool },
    ReceiveRemoval(Proof),
    ReceiveFulfill,
    ReceiveRelease(Release),
    RevealPreimage,
    CancelInvoice,
    SendRelease,
    SendRemoval,
    QueryIncoming,
    QueryOutgoing,
    ReachStallTimeout,
    CloseUpstream,
    CloseDownstream,
    ReconcilePayout,
    Sync,
    Crash,
}

impl RouteModel {
    /// Lists the actions that eventually happen: retransmissions between honest peers, deadlines and the response to a
    /// close. A state that none of them changes is quiescent.
    pub(crate) fn list_guaranteed_actions(&self, state: &State, actions: &mut Vec<Action>) {
        if state.tick < LAST_TICK {
            actions.push(Action::AdvanceTick);
        }
        for index in (0..NODE_COUNT).filter(|index| self.is_honest(*index)) {
            let node = &state.nodes[index];
            let mut add_if = |is_enabled, step| add_step(actions, is_enabled, index, step);
            if index != SENDER {
                let (sent, held) = (state.sent[index - 1].proof, node.upstream.evidence.proof);
                add_if(held == Proof::Initial && sent != held, Step::ReceiveAdd { is_accepted: false });
                add_if(
                    held == Proof::Added && matches!(sent, Proof::Settled | Proof::Removed),
                    Step::ReceiveRemoval(sent),
                );
                add_if(
                    node.incoming == Some(IncomingState::Failed) && !state.sent[index - 1].has_release,
                    Step::SendRelease,
                );
                add_if(node.incoming.is_some(), Step::QueryIncoming);
                let has_payer_submitted = !self.is_honest(index - 1) || state.nodes[index - 1].downstream.is_frozen();
                let is_closed = has_payer_submitted && node.upstream.is_frozen();
                add_if(is_closed && node.depends_on_settle(), Step::ReconcilePayout);
                add_if(state.is_closing(index - 1) && !node.upstream.is_frozen(), Step::CloseUpstream);
            }
            if index != RECEIVER {
                add_if(state.sent[index].has_fulfill && is_fulfill_repeated(state, index), Step::ReceiveFulfill);
                add_if(
                    state.sent[index].has_release && node.downstream.evidence.release == Release::Empty,
                    Step::ReceiveRelease(Release::Named),
                );
                add_if(node.outgoing.is_some(), Step::SendRemoval);
                add_if(node.outgoing.is_some(), Step::QueryOutgoing);
                // Honest nodes must drain without this timeout.
                add_if(node.outgoing.is_some() && self.cheater.is_some(), Step::ReachStallTimeout);
                add_if(state.is_closing(index) && !node.downstream.is_frozen(), Step::CloseDownstream);
            }
        }
    }

    /// Lists the faults, the choices of users, and the cheater's messages. The cheater always knows the preimage.
    pub(crate) fn list_optional_actions(&self, state: &State, actions: &mut Vec<Action>) {
        let claim_deadline = if self.cheater.is_some() { LAST_TICK } else { state.claim_deadline };
        if state.registration_tick.is_none() && state.tick < claim_deadline {
            actions.push(Action::RegisterPreimage);
        }
        let may_close = state.count_closes() < self.max_close_count;
        for index in (0..NODE_COUNT).filter(|index| self.is_honest(*index)) {
            let node = &state.nodes[index];
            let mut add_if = |is_enabled, step| add_step(actions, is_enabled, index, step);
            add_if(state.disks[index].is_some(), Step::Sync);
            add_if(state.disks[index].is_some() || node.outgoing.is_some(), Step::Crash);
            if index != SENDER {
                let (is_payer_cheating, held) = (!self.is_honest(index - 1), node.upstream.evidence.proof);
                let has_add = held == Proof::Initial && (is_payer_cheating || state.sent[index - 1].proof != held);
                add_if(has_add, Step::ReceiveAdd { is_accepted: true });
                add_if(has_add && is_payer_cheating, Step::ReceiveAdd { is_accepted: false });
                add_if(is_payer_cheating && held == Proof::Added, Step::ReceiveRemoval(Proof::Settled));
                add_if(is_payer_cheating && held == Proof::Added, Step::ReceiveRemoval(Proof::Removed));
                add_if(may_close && !node.upstream.is_frozen(), Step::CloseUpstream);
            }
            if index == RECEIVER {
                add_if(node.incoming == Some(IncomingState::Pending), Step::RevealPreimage);
                add_if(node.incoming == Some(IncomingState::Pending), Step::CancelInvoice);
                continue;
            }
            let is_payee_cheating = !self.is_honest(index + 1) && state.sent[index].proof != Proof::Initial;
            let is_fulfill_forgotten = state.sent[index].has_fulfill && !is_fulfill_repeated(state, index);
            add_if(is_payee_cheating || is_fulfill_forgotten, Step::ReceiveFulfill);
            for release in [Release::Empty, Release::Named, Release::Later] {
                add_if(is_payee_cheating, Step::ReceiveRelease(release));
            }
            add_if(may_close && !node.downstream.is_frozen(), Step::CloseDownstream);
        }
    }

    pub(crate) fn apply_action(&self, state: &State, action: Action) -> State {
        let mut next = *state;
        match action {
            Action::AdvanceTick => next.tick += 1,
            Action::RegisterPreimage => next.registration_tick = Some(next.tick),
            Action::Node(index, step) => Node::execute_step(self, &mut next, index, step),
        }
        self.canonicalize_state(&mut next);
        next
    }

    /// Resets the fields that no later action or property reads, so that equivalent states are explored once.
    fn canonicalize_state(&self, state: &mut State) {
        // A registration decides every lock: each has either expired already or never will.
        if state.registration_tick.is_some() {
            state.tick = LAST_TICK;
        }
        if state.claim_deadline <= state.tick || self.cheater.is_some() {
            state.claim_deadline = 0;
        }
        for index in SENDER..RECEIVER {
            let node = &mut state.nodes[index];
            let is_released = matches!(node.downstream.evidence.release, Release::Named);
            let Some(outgoing) = &mut node.outgoing else {
                state.sent[index].has_fulfill = false;
                continue;
            };
            if outgoing.is_source_resolved || index == SENDER {
                (outgoing.is_fulfilled, outgoing.is_recovered) = (false, false);
            }
            outgoing.is_recovered &= !outgoing.is_fulfilled;
            outgoing.has_statement &= !outgoing.will_settle && !is_released;
            state.sent[index].has_fulfill &= !outgoing.is_source_resolved && !is_released;
        }
    }

    pub(crate) fn is_quiescent(&self, state: &State) -> bool {
        let mut actions = Vec::new();
        self.list_guaranteed_actions(state, &mut actions);
        actions.into_iter().all(|action| self.apply_action(state, action) == *state)
    }
}

fn add_step(actions: &mut Vec<Action>, is_enabled: bool, node_index: usize, step: Step) {
    if is_enabled {
        actions.push(Action::Node(node_index, step));
    }
}

/// A payee repeats its fulfill on every connection for as long as it remembers the preimage.
fn is_fulfill_repeated(state: &State, channel_index: usize) -> bool {
    let incoming = state.nodes[channel_index + 1].incoming;
    matches!(incoming, Some(IncomingState::Fulfilled | IncomingState::Lapsed | IncomingState::Owed))
        && !state.is_closing(channel_index)
}
