//! The model of grants and leases: several processes of one node, two disks, the ledger and one peer.
//!
//! It checks what the model of payments assumes: that a superseded process has no lease, and that a disk which has
//! missed a grant is stale. A client sends one payment request to any of the processes, any number of times.

use std::fmt;

use stateright::{Model, Property};

use crate::check::Specification;

const MAX_PROCESS_COUNT: usize = 5;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum OwnershipRule {
    /// A start stores its instance id before it asks for a grant.
    InstanceIdIsStoredFirst,
    /// A grant carries its base incarnation, so a crash before its receipt does not hide a missed grant.
    GrantKeepsBaseIncarnation,
    /// Unless the owner has provably ended, the ledger grants nothing during its lease.
    NewcomerAwaitsLease,
    /// A ledger that starts assumes a full lease.
    LedgerStartRenewsLease,
    /// The ledger renews no lease while another grant of the node awaits its commit.
    ProposedGrantStopsRenewals,
    /// A process counts its lease from its request, not from the answer.
    LeaseCountsFromRequest,
    /// A process without a lease reports no failure.
    FailureNeedsLease,
    /// The lost period of a stale disk lasts until its channels are verified.
    LostPeriodEndsAtFence,
}

#[derive(Clone, Debug)]
pub(crate) struct OwnershipModel {
    /// The number of starts, including the first. A process's index is its instance id.
    pub process_count: usize,
    pub max_copy_count: u8,
    pub removed_rule: Option<OwnershipRule>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct InstanceSet(u8);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Grant {
    incarnation: u8,
    instance_id: u8,
    base_incarnation: u8,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Disk {
    instance_ids: InstanceSet,
    ended_ids: InstanceSet,
    /// Of the newest stored grant.
    incarnation: u8,
    is_lost_period_open: bool,
    /// The disk has the settle, or the invoice precedes the end of a lost period.
    may_have_paid: bool,
    /// For a copy that nothing has revealed, the processes of which it may lack writes. Only the properties read it.
    hidden_ids: InstanceSet,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Process {
    disk_index: u8,
    grant_in_flight: Option<Grant>,
    /// 0 before the grant.
    incarnation: u8,
    is_heartbeat_in_flight: bool,
    has_lease: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct State {
    disks: [Disk; 2],
    processes: [Option<Process>; MAX_PROCESS_COUNT],
    start_count: u8,
    copy_count: u8,
    grant: Grant,
    proposed_grant: Option<Grant>,
    /// By the ledger's clock.
    is_lease_running: bool,
    /// The highest that the peer has seen. Only that process has a session.
    peer_incarnation: u8,
    is_invoice_created: bool,
    payer_id: Option<u8>,
    has_false_failure: bool,
    has_excepted_failure: bool,
}

/// The `u8` is an instance id.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Action {
    /// Overwrites the disk `disk_index` with the other one. `is_detected` means that its next start finds it stale.
    CopyDisk {
        disk_index: u8,
        is_detected: bool,
    },
    StartProcess {
        disk_index: u8,
    },
    /// `is_provable` means a clean stop, or a freed lock of the same boot.
    EndProcess {
        instance_id: u8,
        is_provable: bool,
    },
    ProposeGrant(u8),
    CommitGrant,
    ReceiveGrant(u8),
    AnswerHeartbeat(u8),
    ReceiveHeartbeat(u8),
    /// The duration of a lease passes without a heartbeat request.
    ExpireLeases,
    RestartLedger,
    ConnectPeer(u8),
    CreateInvoice,
    SettlePayment(u8),
    ReportFailure(u8),
}

impl InstanceSet {
    fn contains(self, instance_id: u8) -> bool {
        self.0 & (1 << instance_id) != 0
    }

    fn insert(&mut self, instance_id: u8) {
        self.0 |= 1 << instance_id;
    }
}

impl State {
    fn list_processes(&self) -> impl Iterator<Item = (u8, &Process)> {
        (0..).zip(&self.processes).filter_map(|(instance_id, process)| Some((instance_id, process.as_ref()?)))
    }

    fn get_process_mut(&mut self, instance_id: u8) -> (&mut Process, &mut Disk) {
        let process = self.processes[usize::from(instance_id)].as_mut().expect("only a live process has actions");
        let disk = &mut self.disks[usize::from(process.disk_index)];
        (process, disk)
    }
}

impl OwnershipModel {
    fn has_rule(&self, rule: OwnershipRule) -> bool {
        self.removed_rule != Some(rule)
    }

    fn mark_stale(&self, disk: &mut Disk, is_invoice_created: bool) {
        disk.is_lost_period_open = self.has_rule(OwnershipRule::LostPeriodEndsAtFence);
        disk.may_have_paid |= is_invoice_created;
        disk.hidden_ids = InstanceSet::default();
    }

    fn collect_process_actions(&self, state: &State, instance_id: u8, process: &Process, actions: &mut Vec<Action>) {
        let (disk, is_owner) = (&state.disks[usize::from(process.disk_index)], state.grant.instance_id == instance_id);
        let has_grant = process.incarnation > 0;
        let is_node_free = disk.ended_ids.contains(state.grant.instance_id)
            || !state.is_lease_running
            || !self.has_rule(OwnershipRule::NewcomerAwaitsLease);
        let is_waiting = !has_grant && process.grant_in_flight.is_none() && state.proposed_grant.is_none();
        let can_renew = state.proposed_grant.is_none() || !self.has_rule(OwnershipRule::ProposedGrantStopsRenewals);
        let has_session = has_grant && process.incarnation == state.peer_incarnation;
        let can_fail = process.has_lease || (has_grant && !self.has_rule(OwnershipRule::FailureNeedsLease));
        let candidates = [
            (true, Action::EndProcess { instance_id, is_provable: true }),
            (true, Action::EndProcess { instance_id, is_provable: false }),
            (is_waiting && is_node_free, Action::ProposeGrant(instance_id)),
            (process.grant_in_flight.is_some(), Action::ReceiveGrant(instance_id)),
            (has_grant && is_owner && can_renew, Action::AnswerHeartbeat(instance_id)),
            (process.is_heartbeat_in_flight, Action::ReceiveHeartbeat(instance_id)),
            (process.incarnation > state.peer_incarnation, Action::ConnectPeer(instance_id)),
            (has_session && state.is_invoice_created && state.payer_id.is_none(), Action::SettlePayment(instance_id)),
            (can_fail && !disk.may_have_paid, Action::ReportFailure(instance_id)),
        ];
        actions.extend(candidates.into_iter().filter_map(|(is_enabled, action)| is_enabled.then_some(action)));
    }
}

impl Model for OwnershipModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let grant = Grant { incarnation: 1, instance_id: 0, base_incarnation: 1 };
        let mut state = State { grant, start_count: 1, peer_incarnation: 1, ..State::default() };
        state.processes[0] = Some(Process { incarnation: 1, ..Process::default() });
        state.disks[0].incarnation = 1;
        state.disks[0].instance_ids.insert(0);
        vec![state]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        actions.extend([Action::CommitGrant, Action::ExpireLeases, Action::RestartLedger, Action::CreateInvoice]);
        for (instance_id, process) in state.list_processes() {
            self.collect_process_actions(state, instance_id, process, actions);
        }
        for disk_index in 0..2 {
            let is_locked = state.list_processes().any(|(_, process)| process.disk_index == disk_index);
            if is_locked || usize::from(state.start_count) == self.process_count {
                continue;
            }
            if disk_index == 0 || state.copy_count > 0 {
                actions.push(Action::StartProcess { disk_index });
            }
            if state.copy_count < self.max_copy_count && (disk_index == 1 || state.copy_count > 0) {
                actions.extend([false, true].map(|is_detected| Action::CopyDisk { disk_index, is_detected }));
            }
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut next = *state;
        match action {
            Action::CopyDisk { disk_index, is_detected } => {
                next.copy_count += 1;
                let disk = &mut next.disks[usize::from(disk_index)];
                *disk = state.disks[usize::from(1 - disk_index)];
                state.list_processes().for_each(|(instance_id, _)| disk.hidden_ids.insert(instance_id));
                if is_detected {
                    self.mark_stale(disk, state.is_invoice_created);
                    // The lost period lasts at least until the next start.
                    disk.is_lost_period_open = true;
                }
            }
            Action::StartProcess { disk_index } => {
                next.processes[usize::from(state.start_count)] = Some(Process { disk_index, ..Process::default() });
                next.start_count += 1;
                let disk = &mut next.disks[usize::from(disk_index)];
                disk.is_lost_period_open &= self.has_rule(OwnershipRule::LostPeriodEndsAtFence);
                if self.has_rule(OwnershipRule::InstanceIdIsStoredFirst) {
                    disk.instance_ids.insert(state.start_count);
                }
            }
            Action::EndProcess { instance_id, is_provable } => {
                if is_provable {
                    next.get_process_mut(instance_id).1.ended_ids.insert(instance_id);
                }
                next.processes[usize::from(instance_id)] = None;
            }
            Action::ProposeGrant(instance_id) => {
                let incarnation = state.grant.incarnation + 1;
                let base_incarnation =
                    match next.get_process_mut(instance_id).1.instance_ids.contains(state.grant.instance_id) {
                        false => incarnation,
                        true if self.has_rule(OwnershipRule::GrantKeepsBaseIncarnation) => state.grant.base_incarnation,
                        true => 0,
                    };
                next.proposed_grant = Some(Grant { incarnation, instance_id, base_incarnation });
            }
            Action::CommitGrant => {
                (next.grant, next.is_lease_running) = (next.proposed_grant.take()?, true);
                if let Some(process) = &mut next.processes[usize::from(next.grant.instance_id)] {
                    process.grant_in_flight = Some(next.grant);
                }
            }
            Action::ReceiveGrant(instance_id) => {
                let (process, disk) = next.get_process_mut(instance_id);
                let grant = process.grant_in_flight.take()?;
                if grant.base_incarnation > disk.incarnation {
                    self.mark_stale(disk, state.is_invoice_created);
                }
                (process.incarnation, disk.incarnation) = (grant.incarnation, grant.incarnation);
                (disk.instance_ids, disk.ended_ids) = Default::default();
                disk.instance_ids.insert(instance_id);
            }
            Action::AnswerHeartbeat(instance_id) => {
                next.is_lease_running = true;
                next.get_process_mut(instance_id).0.is_heartbeat_in_flight = true;
            }
            Action::ReceiveHeartbeat(instance_id) => {
                let (process, _) = next.get_process_mut(instance_id);
                (process.is_heartbeat_in_flight, process.has_lease) = (false, true);
            }
            Action::ExpireLeases => {
                next.is_lease_running = false;
                for process in next.processes.iter_mut().flatten() {
                    process.has_lease = false;
                    process.is_heartbeat_in_flight &= !self.has_rule(OwnershipRule::LeaseCountsFromRequest);
                }
            }
            Action::RestartLedger => {
                (next.proposed_grant, next.is_lease_running) =
                    (None, self.has_rule(OwnershipRule::LedgerStartRenewsLease));
            }
            Action::ConnectPeer(instance_id) => {
                let (process, disk) = next.get_process_mut(instance_id);
                disk.is_lost_period_open = false;
                next.peer_incarnation = process.incarnation;
            }
            Action::CreateInvoice => {
                next.is_invoice_created = true;
                next.disks.iter_mut().for_each(|disk| disk.may_have_paid |= disk.is_lost_period_open);
            }
            Action::SettlePayment(instance_id) => {
                next.payer_id = Some(instance_id);
                next.get_process_mut(instance_id).1.may_have_paid = true;
            }
            Action::ReportFailure(instance_id) => {
                match next.get_process_mut(instance_id).1.hidden_ids.contains(state.payer_id?) {
                    true => next.has_excepted_failure = true,
                    false => next.has_false_failure = true,
                }
            }
        }
        (next != *state).then_some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always("only the owner has a lease", |_, state| {
                state
                    .list_processes()
                    .all(|(instance_id, process)| !process.has_lease || instance_id == state.grant.instance_id)
            }),
            Property::<Self>::always("no failure follows a settle", |_, state| !state.has_false_failure),
            Property::<Self>::always("a restart is not a restore", |_, state| {
                state.copy_count > 0 || !state.disks[0].is_lost_period_open
            }),
            Property::<Self>::sometimes("a restart does not wait for the lease", |_, state| {
                state.copy_count == 0 && state.proposed_grant.is_some() && state.is_lease_running
            }),
            Property::<Self>::sometimes("two live processes have grants", |_, state| {
                state.list_processes().filter(|(_, process)| process.incarnation > 0).count() == 2
            }),
            Property::<Self>::sometimes("a disk learns of a missed grant one start later", |model, state| {
                // That takes a start of the other disk, and two of this one.
                model.process_count < 4
                    || state.list_processes().any(|(_, process)| {
                        let stored_incarnation = state.disks[usize::from(process.disk_index)].incarnation;
                        process.grant_in_flight.is_some_and(|grant| {
                            (stored_incarnation + 1..grant.incarnation).contains(&grant.base_incarnation)
                        })
                    })
            }),
            Property::<Self>::sometimes(
                "exception: an undetected copy contradicts the process that it was taken from",
                |_, state| state.has_excepted_failure,
            ),
        ]
    }
}

impl Specification for OwnershipModel {
    fn is_mutant(&self) -> bool {
        self.removed_rule.is_some()
    }

    fn describe_action(&self, action: Action) -> String {
        format!("{action:?}")
    }
}

impl fmt::Display for OwnershipModel {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "ownership, starts {}, copies {}", self.process_count, self.max_copy_count)?;
        self.removed_rule.map_or(Ok(()), |rule| write!(formatter, ", without {rule:?}"))
    }
}
