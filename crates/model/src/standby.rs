//! A model of a node's primary, its standby and the ledger's record of them.
//!
//! It runs the real `Replicator`, `Follower` and `StandbyRecord`. Every timeout is always due, and any step can be delayed
//! forever, which covers paused processes, one-way partitions and ledger outages. No lease is assumed.

use std::{
    collections::{BTreeMap, BTreeSet},
    fmt,
};

use sablewire_proto::ledger::{DiskClaim, Member, SessionId, StandbyRecord, StandbyRequest};
use sablewire_standby::{Follower, ReplicaState, ReplicationState, Replicator, Timeouts};
use stateright::{Model, Property};

use crate::check::{Check, Specification};

const TIMEOUTS: Timeouts = Timeouts { failure_ms: 0 };

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Mutation {
    ConfirmWithoutStandby,
    ConfirmWhileConverging,
    ConfirmWhilePublishing,
    ConfirmWhileClearing,
    ConfirmBeforeGrant,
    AcknowledgeAfterTakeover,
    AcceptOlderSession,
    TakeOverWithoutFlag,
    UpdateWithoutVersion,
    GrantKeepsFlag,
    GrantToStaleDisk,
    GrantToFormerPrimary,
    ForgetWithdrawal,
}

/// How many more of each can happen.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Budget {
    records: u8,
    /// Includes withdrawals of a clear.
    sessions: u8,
    grants: u8,
    crashes: u8,
    disk_faults: u8,
}

#[derive(Clone)]
struct StandbyModel {
    budget: Budget,
    mutation: Option<Mutation>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Disk {
    /// The id of each record. Its index plus one is its sequence.
    log: Vec<u8>,
    /// The newest incarnation whose process the disk lists.
    incarnation: u64,
    replica: ReplicaState,
    was_refused: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
#[allow(clippy::large_enum_variant, reason = "a box would add an allocation to each state")]
enum Process {
    Standby(Follower),
    /// `grant` is the incarnation that the ledger has issued, and that the process has yet to hear of.
    Candidate {
        claim: DiskClaim,
        grant: Option<u64>,
    },
    Primary {
        replicator: Replicator,
        log: Vec<u8>,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Machine {
    disk: Disk,
    backup: Option<Disk>,
    process: Process,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Connection {
    standby_index: usize,
    is_delivered: bool,
    sent_log: Vec<u8>,
    acknowledged_sequence: Option<u64>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct State {
    record: StandbyRecord,
    /// An answer that is still in flight.
    previous_record: StandbyRecord,
    updates: BTreeSet<StandbyRecord>,
    machines: [Machine; 2],
    connections: BTreeMap<SessionId, Connection>,
    confirmed_ids: BTreeSet<u8>,
    has_split_brain: bool,
    has_standby_lost_disk: bool,
    /// Since the last grant, the primary has lost its disk while `synced_session` was `None`, or an update to `None` was pending.
    has_unsynced_primary_lost_disk: bool,
    budget: Budget,
}

#[derive(Clone, Debug, PartialEq, Eq)]
enum Action {
    ApplyUpdate(StandbyRecord),
    Step(usize, Step),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Step {
    SubmitRecord,
    WriteRecord,
    StartSession,
    ReceiveAcknowledgement,
    TimeOut,
    WithdrawClear,
    ReceiveRecord {
        is_delayed: bool,
    },
    AcceptSession(SessionId),
    StoreReplicatedData,
    ReceiveHandover,
    JudgeAcquisition,
    ReceiveGrant,
    Restart,
    BackUpDisk,
    /// With the backup, or else with an empty disk.
    ReplaceDisk,
}

fn create_member(index: usize) -> Member {
    Member { address: index.to_string(), api_address: None }
}

/// Restates `Pair::open`.
fn start_process(index: usize, disk: &Disk) -> Process {
    if disk.replica.session.is_some() || disk.was_refused {
        return Process::Standby(Follower::new(TIMEOUTS, create_member(index), disk.replica));
    }
    Process::Candidate {
        claim: if disk.replica.is_current { DiskClaim::Current } else { DiskClaim::Stale },
        grant: None,
    }
}

impl State {
    fn get_primary_index(&self) -> usize {
        usize::from(self.record.primary.address == "1")
    }

    fn has_confirmed_records(&self, disk: &Disk) -> bool {
        self.confirmed_ids.iter().all(|id| disk.log.contains(id))
    }

    fn store_record(&mut self, record: StandbyRecord) {
        self.previous_record = std::mem::replace(&mut self.record, record);
    }
}

impl StandbyModel {
    fn has_mutation(&self, mutation: Mutation) -> bool {
        self.mutation == Some(mutation)
    }

    fn accepts_update(&self, record: &StandbyRecord, update: &StandbyRecord) -> bool {
        record.accepts_update(update)
            || (self.has_mutation(Mutation::UpdateWithoutVersion) && update.incarnation == record.incarnation)
    }

    /// Returns `None` if `step` is not enabled.
    fn apply_step(&self, state: &mut State, index: usize, step: Step) -> Option<()> {
        let State { record, previous_record, machines, connections, budget, .. } = state;
        let Machine { disk, backup, process } = &mut machines[index];
        let spend = |count: &mut u8| count.checked_sub(1).inspect(|remaining| *count = *remaining);
        match (step, &mut *process) {
            (Step::SubmitRecord, Process::Primary { replicator, log }) => {
                log.push(spend(&mut budget.records)?);
                replicator.submit_record(log.len() as u64);
                if let Some(session) = replicator.get_session() {
                    connections.get_mut(&session)?.sent_log.clone_from(log);
                }
            }
            (Step::SubmitRecord, Process::Candidate { .. }) if self.has_mutation(Mutation::ConfirmBeforeGrant) => {
                disk.log.push(spend(&mut budget.records)?);
                state.confirmed_ids.extend(disk.log.last());
            }
            (Step::WriteRecord, Process::Primary { log, .. }) => disk.log.push(*log.get(disk.log.len())?),
            (Step::StartSession, Process::Primary { replicator, log }) => {
                spend(&mut budget.sessions)?;
                let (standby_index, sent_log) = (1 - index, log.clone());
                let connection =
                    Connection { standby_index, is_delivered: false, sent_log, acknowledged_sequence: None };
                connections.insert(replicator.start_session(create_member(standby_index), 0)?, connection);
            }
            (Step::ReceiveAcknowledgement, Process::Primary { replicator, .. }) => {
                let session = replicator.get_session()?;
                replicator.handle_acknowledgement(session, connections[&session].acknowledged_sequence, 0);
            }
            (Step::TimeOut, Process::Primary { replicator, .. }) => replicator.handle_timeout(0),
            (Step::WithdrawClear, Process::Primary { replicator, .. }) => {
                spend(&mut budget.sessions)?;
                let update = match self.has_mutation(Mutation::ForgetWithdrawal) {
                    true => replicator.clone().withdraw_clear()?,
                    false => replicator.withdraw_clear()?,
                };
                if let Process::Standby(follower) = &mut machines[1 - index].process {
                    follower.handle_withdrawal(update);
                }
            }
            (Step::ReceiveRecord { is_delayed }, Process::Primary { replicator, .. }) => {
                replicator.handle_record(if is_delayed { previous_record } else { record }.clone());
                if replicator.get_state() == ReplicationState::Superseded {
                    disk.was_refused = true;
                    *process = start_process(index, disk);
                }
            }
            (Step::ReceiveRecord { is_delayed }, Process::Standby(follower)) => {
                let record = if is_delayed { previous_record } else { record };
                if let Some(StandbyRequest::Update(update)) = follower.build_withdrawal_request(record, 0) {
                    state.updates.insert(update);
                    return Some(());
                }
                *process = Process::Candidate { claim: follower.handle_record(record, 0)?, grant: None };
            }
            // More than a primary does: it asks only a standby that is in sync.
            (Step::ReceiveHandover, Process::Standby(follower)) => {
                let claim = follower.handle_handover()?;
                *process = Process::Candidate { claim, grant: None };
            }
            (Step::AcceptSession(session), Process::Standby(follower)) => {
                connections.get_mut(&session)?.is_delivered = true;
                if self.has_mutation(Mutation::AcceptOlderSession) {
                    *follower = Follower::new(TIMEOUTS, create_member(index), ReplicaState::default());
                }
                if follower.accept_session(session, TIMEOUTS, 0) {
                    (disk.replica, disk.was_refused) =
                        (ReplicaState { session: Some(session), is_current: false }, false);
                }
            }
            (Step::StoreReplicatedData, Process::Standby(follower)) => {
                let session = follower.get_session()?;
                let connection = connections.get_mut(&session)?;
                if std::mem::replace(&mut disk.replica.is_current, true) {
                    disk.log.push(*connection.sent_log.get(disk.log.len())?);
                } else {
                    (disk.log, disk.incarnation) = (connection.sent_log.clone(), session.incarnation);
                    follower.complete_checkpoint();
                }
                connection.acknowledged_sequence = Some(disk.log.len() as u64);
            }
            (Step::StoreReplicatedData, Process::Candidate { claim: DiskClaim::Takeover(session), .. })
                if self.has_mutation(Mutation::AcknowledgeAfterTakeover) =>
            {
                let connection = connections.get_mut(session)?;
                connection.acknowledged_sequence = Some(connection.sent_log.len() as u64);
            }
            (Step::JudgeAcquisition, Process::Candidate { claim, grant: grant @ None }) => {
                if !self.is_granted(record, *claim, disk) {
                    disk.was_refused = true;
                    *process = start_process(index, disk);
                    return Some(());
                }
                spend(&mut budget.grants)?;
                disk.incarnation = *grant.insert(record.incarnation + 1);
                let synced_session = record.synced_session.filter(|_| self.has_mutation(Mutation::GrantKeepsFlag));
                let mut record = record.apply_grant(disk.incarnation, &create_member(index).address);
                record.synced_session = record.synced_session.or(synced_session);
                state.store_record(record);
                state.has_unsynced_primary_lost_disk = false;
            }
            (Step::ReceiveGrant, Process::Candidate { grant: Some(incarnation), .. }) => {
                disk.replica = ReplicaState { session: None, is_current: true };
                disk.was_refused = false;
                let replicator = Replicator::new(TIMEOUTS, create_member(index), *incarnation, disk.log.len() as u64);
                *process = Process::Primary { replicator, log: disk.log.clone() };
            }
            (Step::Restart, _) => {
                spend(&mut budget.crashes)?;
                *process = start_process(index, disk);
            }
            (Step::BackUpDisk, _) if budget.disk_faults > 0 && backup.is_none() => {
                *backup = Some(disk.clone());
                return machines[1 - index].backup.is_none().then_some(());
            }
            (Step::ReplaceDisk, _) => {
                spend(&mut budget.disk_faults)?;
                *disk = backup.take().unwrap_or_default();
                // The witness reveals the restore.
                disk.replica.is_current = false;
                *process = start_process(index, disk);
                machines[1 - index].backup = None;
                if index != state.get_primary_index() {
                    state.has_standby_lost_disk = true;
                } else if state.updates.iter().chain([&state.record]).any(|record| record.synced_session.is_none()) {
                    state.has_unsynced_primary_lost_disk = true;
                }
            }
            _ => return None,
        }
        Some(())
    }

    fn is_granted(&self, record: &StandbyRecord, claim: DiskClaim, disk: &Disk) -> bool {
        let is_rule_removed = match claim {
            DiskClaim::Takeover(_) => self.has_mutation(Mutation::TakeOverWithoutFlag),
            DiskClaim::Stale => self.has_mutation(Mutation::GrantToStaleDisk),
            DiskClaim::Current | DiskClaim::Forced => self.has_mutation(Mutation::GrantToFormerPrimary),
        };
        let has_newest_grant = disk.incarnation == record.incarnation;
        is_rule_removed || record.judge_claim(claim, has_newest_grant).is_some()
    }

    /// Sends the primaries' requests, and confirms all that they may.
    fn emit_outputs(&self, state: &mut State) {
        let newest_log = state.machines[state.get_primary_index()].disk.log.clone();
        for Machine { disk, process, .. } in &mut state.machines {
            let Process::Primary { replicator, .. } = process else { continue };
            if let Some(StandbyRequest::Update(update)) = replicator.poll_ledger_request() {
                state.updates.insert(update);
            }
            let is_limit_removed = self.has_mutation(match replicator.get_state() {
                ReplicationState::Converging { .. } => Mutation::ConfirmWhileConverging,
                ReplicationState::Publishing => Mutation::ConfirmWhilePublishing,
                ReplicationState::Clearing => Mutation::ConfirmWhileClearing,
                _ => Mutation::ConfirmWithoutStandby,
            });
            let limit = replicator.get_release_limit().filter(|_| !is_limit_removed).unwrap_or(u64::MAX);
            for id in disk.log.iter().take(limit as usize) {
                let is_superseded = disk.incarnation < state.record.incarnation;
                if !is_superseded || newest_log.contains(id) {
                    state.confirmed_ids.insert(*id);
                } else if state.has_standby_lost_disk || state.budget.disk_faults == self.budget.disk_faults {
                    state.has_split_brain = true;
                }
            }
        }
        state.updates.retain(|update| self.accepts_update(&state.record, update));
        let sessions = state.machines.each_ref().map(|machine| match &machine.process {
            Process::Standby(follower) => follower.get_session(),
            Process::Primary { replicator, .. } => replicator.get_session(),
            Process::Candidate { .. } => None,
        });
        state.connections.retain(|session, connection| !connection.is_delivered || sessions.contains(&Some(*session)));
    }
}

impl Model for StandbyModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let [primary, standby] = [0, 1].map(create_member);
        let record =
            StandbyRecord { version: 1, incarnation: 1, primary, standby: Some(standby), synced_session: None };
        let [primary_disk, standby_disk] = [(1, true), (0, false)].map(|(incarnation, is_current)| Disk {
            incarnation,
            replica: ReplicaState { session: None, is_current },
            was_refused: !is_current,
            log: Vec::new(),
        });
        let machines = [
            (Process::Candidate { claim: DiskClaim::Current, grant: Some(1) }, primary_disk),
            (start_process(1, &standby_disk), standby_disk),
        ];
        vec![State {
            previous_record: record.clone(),
            record,
            updates: BTreeSet::new(),
            machines: machines.map(|(process, disk)| Machine { disk, backup: None, process }),
            connections: BTreeMap::new(),
            confirmed_ids: BTreeSet::new(),
            has_split_brain: false,
            has_standby_lost_disk: false,
            has_unsynced_primary_lost_disk: false,
            budget: self.budget,
        }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        use Step::*;
        actions.extend(state.updates.iter().cloned().map(Action::ApplyUpdate));
        for (index, machine) in state.machines.iter().enumerate() {
            let [current, delayed] = [false, true].map(|is_delayed| ReceiveRecord { is_delayed });
            let steps: &[Step] = match machine.process {
                Process::Primary { .. } => &[
                    SubmitRecord,
                    WriteRecord,
                    StartSession,
                    ReceiveAcknowledgement,
                    TimeOut,
                    WithdrawClear,
                    current,
                    delayed,
                ],
                Process::Standby(_) => &[StoreReplicatedData, ReceiveHandover, current, delayed],
                Process::Candidate { .. } => &[JudgeAcquisition, ReceiveGrant, SubmitRecord, StoreReplicatedData],
            };
            let pending = state
                .connections
                .iter()
                .filter(|(_, connection)| connection.standby_index == index && !connection.is_delivered);
            let steps = steps.iter().copied().chain(pending.map(|(session, _)| AcceptSession(*session)));
            actions.extend(
                [Restart, BackUpDisk, ReplaceDisk].into_iter().chain(steps).map(|step| Action::Step(index, step)),
            );
        }
    }

    fn next_state(&self, previous: &State, action: Action) -> Option<State> {
        let mut state = previous.clone();
        match action {
            Action::ApplyUpdate(update) => {
                state.updates.remove(&update);
                state.store_record(update);
            }
            Action::Step(index, step) => self.apply_step(&mut state, index, step)?,
        }
        self.emit_outputs(&mut state);
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let mut properties = vec![
            Property::always("no superseded primary confirms a record that its successor lacks", |_, state: &State| {
                !state.has_split_brain
            }),
            Property::always("the primary has every confirmed record", |_, state: &State| {
                let Machine { disk, process, .. } = &state.machines[state.get_primary_index()];
                !matches!(process, Process::Primary { .. }) || state.has_confirmed_records(disk)
            }),
            Property::sometimes("the standby takes over with a confirmed record", |_, state: &State| {
                state.get_primary_index() == 1 && !state.confirmed_ids.is_empty()
            }),
            Property::sometimes("two processes run as the primary", |_, state: &State| {
                state.machines.iter().all(|machine| matches!(machine.process, Process::Primary { .. }))
            }),
            Property::sometimes("the primary confirms a record after clearing the flag", |_, state: &State| {
                state.previous_record.synced_session.is_some() && !state.has_confirmed_records(&state.machines[1].disk)
            }),
        ];
        // The other mutants must lose a record, and not only break this stronger property.
        if self.mutation.is_none_or(|mutation| mutation == Mutation::AcceptOlderSession) {
            properties.push(Property::always("a standby that is in sync can take over", |_, state: &State| {
                let (disk, session) =
                    (&state.machines[1 - state.get_primary_index()].disk, state.record.synced_session);
                session.is_none()
                    || state.has_standby_lost_disk
                    || (disk.replica == ReplicaState { session, is_current: true } && state.has_confirmed_records(disk))
            }));
        }
        if self.mutation.is_none() {
            properties.push(Property::always("a member can get the node", |model: &Self, state: &State| {
                // No disk provably has every confirmed record, so the pair waits for `DiskClaim::Forced`.
                if state.has_unsynced_primary_lost_disk && state.record.synced_session.is_none() {
                    return true;
                }
                state.machines.iter().any(|Machine { disk, process, .. }| {
                    let Process::Standby(follower) = process else { return true };
                    // A standby with a withdrawal claims the node after its own update.
                    let record = match follower.build_withdrawal_request(&state.record, 0) {
                        Some(StandbyRequest::Update(update)) if state.record.accepts_update(&update) => update,
                        _ => state.record.clone(),
                    };
                    follower.handle_record(&record, 0).is_some_and(|claim| model.is_granted(&record, claim, disk))
                })
            }));
        }
        if self.budget.sessions > 1 {
            properties.push(Property::sometimes("the former primary is in sync", |_, state: &State| {
                state.get_primary_index() == 1 && state.record.synced_session.is_some()
            }));
        }
        properties
    }
}

impl Specification for StandbyModel {
    fn is_mutant(&self) -> bool {
        self.mutation.is_some()
    }

    fn describe_action(&self, action: Action) -> String {
        match action {
            Action::ApplyUpdate(StandbyRecord { version, synced_session, .. }) => {
                format!("the ledger stores version {version} with {synced_session:?}")
            }
            Action::Step(index, step) => format!("member {index}: {step:?}"),
        }
    }
}

impl fmt::Display for StandbyModel {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "standby {:?}", self.budget)?;
        self.mutation.iter().try_for_each(|mutation| write!(formatter, " with {mutation:?}"))
    }
}

/// Each budget has the fields of [`Budget`] in order.
fn create_check(
    [records, sessions, grants, crashes, disk_faults]: [u8; 5],
    mutation: Option<Mutation>,
) -> Box<dyn Check> {
    Box::new(StandbyModel { budget: Budget { records, sessions, grants, crashes, disk_faults }, mutation })
}

pub(crate) fn list_quick_checks() -> impl Iterator<Item = Box<dyn Check>> {
    [[2, 1, 1, 0, 0], [1, 2, 2, 1, 0], [1, 1, 2, 0, 1]].into_iter().map(|budget| create_check(budget, None))
}

pub(crate) fn list_full_checks() -> impl Iterator<Item = Box<dyn Check>> {
    [[2, 3, 3, 1, 0], [3, 2, 2, 2, 0], [1, 2, 3, 1, 1]].into_iter().map(|budget| create_check(budget, None))
}

pub(crate) fn list_mutants() -> impl Iterator<Item = Box<dyn Check>> {
    use Mutation::*;
    let mutants = [
        (ConfirmWithoutStandby, [1, 1, 1, 0, 0]),
        (ConfirmWhileConverging, [3, 1, 1, 0, 0]),
        (ConfirmWhilePublishing, [1, 1, 1, 0, 0]),
        (ConfirmWhileClearing, [1, 1, 1, 0, 0]),
        (ConfirmBeforeGrant, [1, 1, 1, 1, 0]),
        (AcknowledgeAfterTakeover, [1, 1, 1, 0, 0]),
        (AcceptOlderSession, [0, 2, 0, 0, 0]),
        (TakeOverWithoutFlag, [1, 1, 1, 0, 0]),
        (UpdateWithoutVersion, [1, 1, 1, 0, 0]),
        (GrantKeepsFlag, [1, 1, 2, 1, 0]),
        (GrantToStaleDisk, [1, 1, 1, 0, 1]),
        (GrantToFormerPrimary, [1, 1, 2, 1, 0]),
        (ForgetWithdrawal, [1, 2, 1, 0, 0]),
    ];
    mutants.into_iter().map(|(mutation, budget)| create_check(budget, Some(mutation)))
}
