//! The model of a forwarder that can send one add on either of two channels to the next peer, and whose disk rolls back.
//!
//! It checks what the model of payments assumes: an incoming HTLC has at most one successor, and is not refused beside it.

use std::fmt;

use stateright::{Model, Property};

use crate::check::{Check, Specification};

/// The onion names the first channel.
const CHANNEL_COUNT: usize = 2;
const MAX_START_COUNT: u8 = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum ParallelRule {
    /// A retransmitted add waits for every channel to the next peer, not only for the one that its onion names.
    AddAwaitsEveryChannel,
    /// A channel that cannot take the add is exempt only if the witness shows that the disk has every write.
    FullChannelNeedsWitness,
    /// A restored node drops a successor that the next peer has not received.
    UndeliveredAddIsDropped,
    /// It retransmits that to a peer that has rebooted, because a copy of the peer's disk can have it.
    RebootedPeerGetsAdd,
    /// It drops it nevertheless if it has missed a grant.
    MissedGrantDropsAdd,
}

#[derive(Clone, Debug)]
struct ParallelChannelModel {
    removed_rule: Option<ParallelRule>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Add {
    #[default]
    Missing,
    Deferred,
    Decided,
    /// A channel has shown a loss, so the add is decided by the registry.
    Orphan,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Disk {
    add: Add,
    has_successor: [bool; CHANNEL_COUNT],
    is_unwitnessed: [bool; CHANNEL_COUNT],
    is_restored: bool,
    /// The ledger shows that a process which this disk does not know has run.
    has_missed_grant: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    disk: Disk,
    backup: Disk,
    start_count: u8,
    backup_start_count: u8,
    is_unverified: [bool; CHANNEL_COUNT],
    is_full: [bool; CHANNEL_COUNT],
    /// What the next peer has received on each channel.
    is_delivered: [bool; CHANNEL_COUNT],
    is_refused_beside_successor: bool,
    has_peer_rebooted: bool,
    has_resumed: bool,
    /// The second process has dropped a successor that the rebooted peer can have, and no other process can have replaced.
    is_dropped_without_fork: bool,
}

/// The `usize` is the index of a channel.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Action {
    ReceiveAdd,
    DecideDeferredAdd,
    TakeBackup,
    /// The backup gets the decision, which a power loss then drops from the disk.
    CopyUnsyncedWrite,
    Restart {
        is_rolled_back: bool,
    },
    LoseDisk,
    /// The first process returns to its initial memory, and keeps its grant.
    ResumeFromMemory,
    RebootPeer,
    ToggleFull(usize),
    Deliver(usize),
    Verify(usize),
}

impl State {
    fn decide_add(&mut self) {
        self.disk.add = Add::Decided;
        match (0..CHANNEL_COUNT).find(|&index| !self.is_full[index] && !self.is_unverified[index]) {
            Some(index) => self.disk.has_successor[index] = true,
            None => self.is_refused_beside_successor |= self.is_delivered.contains(&true),
        }
    }
}

impl ParallelChannelModel {
    /// Restates `forward_deferred_offer`.
    fn is_add_ready(&self, state: &State) -> bool {
        let awaited_count =
            if self.removed_rule == Some(ParallelRule::AddAwaitsEveryChannel) { 1 } else { CHANNEL_COUNT };
        let needs_witness = self.removed_rule != Some(ParallelRule::FullChannelNeedsWitness);
        (0..awaited_count).all(|index| {
            !state.is_unverified[index]
                || (state.is_full[index] && !(needs_witness && state.disk.is_unwitnessed[index]))
        })
    }
}

impl Model for ParallelChannelModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        let mut push_if = |is_enabled: bool, action| actions.extend(is_enabled.then_some(action));
        push_if(state.disk.add == Add::Missing, Action::ReceiveAdd);
        push_if(state.disk.add == Add::Deferred && self.is_add_ready(state), Action::DecideDeferredAdd);
        push_if(true, Action::TakeBackup);
        let is_unsynced = state.disk.add == Add::Decided && !state.is_delivered.contains(&true);
        push_if(state.start_count == 0 && is_unsynced, Action::CopyUnsyncedWrite);
        for is_rolled_back in [false, true] {
            push_if(state.start_count < MAX_START_COUNT, Action::Restart { is_rolled_back });
        }
        push_if(state.start_count < MAX_START_COUNT, Action::LoseDisk);
        // Both together are one of the protocol's limits.
        let has_neither_fault = !state.has_resumed && !state.has_peer_rebooted;
        push_if(has_neither_fault && state.start_count == 0, Action::ResumeFromMemory);
        push_if(has_neither_fault, Action::RebootPeer);
        for index in 0..CHANNEL_COUNT {
            push_if(true, Action::ToggleFull(index));
            push_if(state.disk.has_successor[index] && !state.is_unverified[index], Action::Deliver(index));
            push_if(state.is_unverified[index], Action::Verify(index));
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut next = *state;
        match action {
            Action::ReceiveAdd if state.start_count == 0 && !state.has_resumed => next.decide_add(),
            Action::ReceiveAdd if state.disk.has_successor.contains(&true) => next.disk.add = Add::Orphan,
            Action::ReceiveAdd => next.disk.add = Add::Deferred,
            Action::DecideDeferredAdd => next.decide_add(),
            Action::TakeBackup => (next.backup, next.backup_start_count) = (state.disk, state.start_count),
            Action::CopyUnsyncedWrite => {
                next.backup = state.disk;
                next.disk = Disk { is_unwitnessed: [true; CHANNEL_COUNT], ..Disk::default() };
                (next.start_count, next.is_unverified) = (1, [true; CHANNEL_COUNT]);
            }
            Action::Restart { is_rolled_back } => {
                (next.start_count, next.is_unverified) = (state.start_count + 1, [true; CHANNEL_COUNT]);
                if is_rolled_back {
                    let has_missed_grant =
                        state.backup.has_missed_grant || state.backup_start_count < state.start_count;
                    let is_unwitnessed = [true; CHANNEL_COUNT];
                    next.disk = Disk { is_unwitnessed, is_restored: true, has_missed_grant, ..state.backup };
                }
            }
            Action::LoseDisk => {
                (next.start_count, next.is_unverified) = (state.start_count + 1, [true; CHANNEL_COUNT]);
                next.disk = Disk { is_unwitnessed: [true; CHANNEL_COUNT], ..Disk::default() };
            }
            Action::ResumeFromMemory => {
                (next.has_resumed, next.is_unverified) = (true, [true; CHANNEL_COUNT]);
                next.disk = Disk { is_unwitnessed: [true; CHANNEL_COUNT], ..Disk::default() };
            }
            Action::RebootPeer => next.has_peer_rebooted = true,
            Action::ToggleFull(index) => next.is_full[index] ^= true,
            Action::Deliver(index) => next.is_delivered[index] = true,
            Action::Verify(index) => {
                (next.is_unverified[index], next.disk.is_unwitnessed[index]) = (false, false);
                let drops_add = match self.removed_rule {
                    Some(ParallelRule::UndeliveredAddIsDropped) => false,
                    Some(ParallelRule::RebootedPeerGetsAdd) => true,
                    Some(ParallelRule::MissedGrantDropsAdd) => !state.has_peer_rebooted,
                    _ => !state.has_peer_rebooted || state.disk.has_missed_grant,
                } && state.disk.is_restored;
                if state.is_delivered[index] != state.disk.has_successor[index]
                    && (state.is_delivered[index] || drops_add)
                {
                    (next.disk.add, next.disk.has_successor[index]) = (Add::Orphan, state.is_delivered[index]);
                    next.is_dropped_without_fork |=
                        !state.is_delivered[index] && state.start_count == 1 && state.has_peer_rebooted;
                }
            }
        }
        (next != *state).then_some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always("an add is forwarded once", |_, state| state.is_delivered.contains(&false)),
            Property::<Self>::always("a forwarded add is not refused", |_, state| !state.is_refused_beside_successor),
            Property::<Self>::always("one restore drops no add that the peer can have", |_, state| {
                !state.is_dropped_without_fork
            }),
            Property::<Self>::sometimes("a retransmitted add takes the parallel channel", |_, state| {
                state.is_delivered[1] && state.is_unverified[0] && !state.is_unverified[1]
            }),
        ]
    }
}

impl Specification for ParallelChannelModel {
    fn is_mutant(&self) -> bool {
        self.removed_rule.is_some()
    }

    fn describe_action(&self, action: Action) -> String {
        format!("{action:?}")
    }
}

impl fmt::Display for ParallelChannelModel {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("parallel channels")?;
        self.removed_rule.iter().try_for_each(|rule| write!(formatter, ", without {rule:?}"))
    }
}

pub(crate) fn list_quick_checks() -> Vec<Box<dyn Check>> {
    vec![Box::new(ParallelChannelModel { removed_rule: None })]
}

pub(crate) fn list_mutants() -> Vec<Box<dyn Check>> {
    let rules = [
        ParallelRule::AddAwaitsEveryChannel,
        ParallelRule::FullChannelNeedsWitness,
        ParallelRule::UndeliveredAddIsDropped,
        ParallelRule::RebootedPeerGetsAdd,
        ParallelRule::MissedGrantDropsAdd,
    ];
    rules.map(|rule| Box::new(ParallelChannelModel { removed_rule: Some(rule) }) as Box<dyn Check>).into()
}
