//! The connections of each identity, the lease of its owner, and the processes that wait for it. Nothing here is durable.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use sablewire_proto::{
    InstanceId, NodeId,
    ledger::{Acquisition, DEFAULT_LEASE_MS, LedgerEvent, NodeGrant, Ownership, StandbyRecord},
    proof::Signed,
};

use crate::{LedgerState, grants::Verdict};

/// An owner and a candidate, each with a half-open earlier connection.
pub const MAX_CONNECTIONS_PER_IDENTITY: usize = 4;
/// A driver that has not set the time for this long was paused, and owners could not renew their leases.
const PAUSE_THRESHOLD_MS: u64 = 2000;

/// Chosen by the driver, and never reused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ConnectionId(pub u64);

pub(crate) type EventQueue = VecDeque<(ConnectionId, LedgerEvent)>;

#[derive(Clone, PartialEq, Eq)]
enum Role {
    Observer,
    Owner(InstanceId),
    Candidate(Box<Acquisition>),
    Refused,
}

/// Oldest first. At most one is the owner.
type Roles = Vec<(ConnectionId, Role)>;

#[derive(Clone)]
pub(crate) struct OwnershipTable {
    pub lease_ms: u64,
    roles: BTreeMap<NodeId, Roles>,
    /// When each lease was last renewed.
    renewal_times: BTreeMap<NodeId, u64>,
    /// When the candidates of an identity are next examined.
    examinations: BTreeSet<(u64, NodeId)>,
    now_ms: u64,
    /// Every lease counts as renewed at this time, because the renewals of an earlier leader are unknown.
    resumed_at_ms: Option<u64>,
    pruned_at_ms: u64,
}

impl Role {
    fn get_instance_id(&self) -> Option<InstanceId> {
        match self {
            Self::Owner(instance_id) => Some(*instance_id),
            Self::Candidate(acquisition) => Some(acquisition.instance_id),
            Self::Observer | Self::Refused => None,
        }
    }
}

impl OwnershipTable {
    pub fn new() -> Self {
        let (roles, renewal_times, examinations) = Default::default();
        Self {
            lease_ms: DEFAULT_LEASE_MS,
            roles,
            renewal_times,
            examinations,
            now_ms: 0,
            resumed_at_ms: None,
            pruned_at_ms: 0,
        }
    }

    pub fn set_time(&mut self, now_ms: u64) {
        if self.resumed_at_ms.is_none() || now_ms > self.now_ms + PAUSE_THRESHOLD_MS {
            self.resumed_at_ms = Some(now_ms);
        }
        self.now_ms = now_ms;
        if now_ms > self.pruned_at_ms + self.lease_ms {
            self.pruned_at_ms = now_ms;
            self.renewal_times.retain(|_, time_ms| *time_ms + self.lease_ms > now_ms);
        }
    }

    pub fn poll_timeout(&self) -> Option<u64> {
        self.examinations.first().map(|(time_ms, _)| *time_ms)
    }

    /// Returns the connection that the new one evicts, which is never the owner's.
    pub fn add_connection(&mut self, node_id: NodeId, connection_id: ConnectionId) -> Option<ConnectionId> {
        let roles = self.roles.entry(node_id).or_default();
        roles.push((connection_id, Role::Observer));
        let oldest_index = roles.iter().position(|(_, role)| !matches!(role, Role::Owner(_)))?;
        (roles.len() > MAX_CONNECTIONS_PER_IDENTITY).then(|| roles.remove(oldest_index).0)
    }

    /// The lease outlasts the connection, since the process may still run.
    pub fn remove_connection(&mut self, node_id: NodeId, connection_id: ConnectionId) {
        let roles = self.roles.entry(node_id).or_default();
        roles.retain(|(id, _)| *id != connection_id);
        if roles.is_empty() {
            self.roles.remove(&node_id);
        }
    }

    pub fn list_connections(&self, node_id: NodeId) -> impl Iterator<Item = ConnectionId> {
        self.roles.get(&node_id).into_iter().flatten().map(|(id, _)| *id)
    }

    pub fn find_owner(&self, node_id: NodeId) -> Option<ConnectionId> {
        self.roles.get(&node_id).and_then(find_owner)
    }

    pub fn is_refused(&self, node_id: NodeId, connection_id: ConnectionId) -> bool {
        self.roles.get(&node_id).is_some_and(|roles| roles.contains(&(connection_id, Role::Refused)))
    }

    /// Returns the length of the renewed lease, or 0 if `connection_id` is not the owner.
    pub fn renew_lease(&mut self, node_id: NodeId, connection_id: ConnectionId) -> u64 {
        if self.roles.get(&node_id).and_then(find_owner) != Some(connection_id) {
            return 0;
        }
        self.renewal_times.insert(node_id, self.now_ms);
        self.lease_ms
    }

    /// Returns the earlier connection of the same process, which this one evicts.
    pub fn acquire_node(
        &mut self,
        state: &LedgerState,
        (node_id, connection_id): (NodeId, ConnectionId),
        acquisition: Box<Acquisition>,
        events: &mut EventQueue,
    ) -> Option<ConnectionId> {
        let (roles, challenger) = (self.roles.get_mut(&node_id)?, acquisition.instance_id);
        let verdict = state.judge_acquisition(node_id, &acquisition);
        let earlier_index =
            roles.iter().position(|(id, role)| *id != connection_id && role.get_instance_id() == Some(challenger));
        let evicted_id =
            earlier_index.filter(|_| !matches!(verdict, Verdict::Restart)).map(|index| roles.remove(index).0);
        if let Verdict::Refuse = verdict {
            events.extend(build_stale_disk_event(state, node_id, &acquisition).map(|event| (connection_id, event)));
        }
        set_role(roles, connection_id, Role::Candidate(acquisition));
        match verdict {
            Verdict::Resume => self.apply_grant(state, state.get_grant(&node_id).expect("the grant is stored"), events),
            Verdict::Restart => {
                set_role(roles, connection_id, Role::Refused);
                events.push_back((connection_id, LedgerEvent::Ownership(Ownership::StaleProcess)));
            }
            Verdict::Refuse => refuse_connection(roles, connection_id, events),
            Verdict::Issue { must_await_lease, .. } => {
                if must_await_lease {
                    events.push_back((connection_id, LedgerEvent::Ownership(Ownership::Contested)));
                    if let Some(owner_id) = find_owner(roles) {
                        // A connected owner has a whole lease to answer.
                        self.renewal_times.insert(node_id, self.now_ms);
                        events.push_back((owner_id, LedgerEvent::Challenge { challenger }));
                    }
                }
                self.examinations.insert((self.now_ms, node_id));
            }
        }
        evicted_id
    }

    /// Has no effect unless `connection_id` is the owner and `challenger` is still waiting.
    pub fn keep_node(
        &mut self,
        node_id: NodeId,
        connection_id: ConnectionId,
        challenger: InstanceId,
        events: &mut EventQueue,
    ) {
        let Some(roles) = self.roles.get_mut(&node_id).filter(|roles| find_owner(roles) == Some(connection_id)) else {
            return;
        };
        let candidate = list_candidates(roles).find(|(_, acquisition)| acquisition.instance_id == challenger);
        if let Some((candidate_id, _)) = candidate {
            refuse_connection(roles, candidate_id, events);
        }
    }

    /// Returns at most one grant for each identity that has a candidate and no lease to wait for, each with the
    /// standby record that it causes.
    pub fn take_due_grants(
        &mut self,
        state: &LedgerState,
        events: &mut EventQueue,
    ) -> BTreeMap<NodeId, (NodeGrant, Option<StandbyRecord>)> {
        let mut grants = BTreeMap::new();
        while let Some(&(time_ms, node_id)) = self.examinations.first()
            && time_ms <= self.now_ms
        {
            self.examinations.pop_first();
            let Some(roles) = self.roles.get_mut(&node_id) else { continue };
            let renewed_at_ms = self.renewal_times.get(&node_id).copied().max(self.resumed_at_ms);
            let lease_end_ms = renewed_at_ms.unwrap_or_default() + self.lease_ms;
            let verdicts: Vec<_> = list_candidates(roles)
                .map(|(id, acquisition)| {
                    (id, acquisition.address.clone(), state.judge_acquisition(node_id, acquisition))
                })
                .collect();
            for (candidate_id, address, verdict) in verdicts {
                match verdict {
                    Verdict::Issue { must_await_lease: true, .. } if self.now_ms < lease_end_ms => {
                        self.examinations.insert((lease_end_ms, node_id));
                    }
                    Verdict::Issue { grant, .. } => {
                        let record = state.standby_records.get(&node_id);
                        let record = record.map(|record| record.apply_grant(grant.incarnation, &address));
                        grants.entry(node_id).or_insert((grant, record));
                    }
                    Verdict::Resume | Verdict::Restart | Verdict::Refuse => {
                        refuse_connection(roles, candidate_id, events)
                    }
                }
            }
        }
        grants
    }

    /// Makes the process of the durable `grant` the owner, in place of any other.
    pub fn apply_grant(&mut self, state: &LedgerState, grant: &Signed<NodeGrant>, events: &mut EventQueue) {
        let NodeGrant { node_id, instance_id, .. } = grant.body;
        let Some(roles) = self.roles.get_mut(&node_id) else { return };
        if let Some(previous_id) = find_owner(roles) {
            refuse_connection(roles, previous_id, events);
        }
        self.renewal_times.insert(node_id, self.now_ms);
        let owner = list_candidates(roles).find(|(_, acquisition)| acquisition.instance_id == instance_id);
        if let Some((owner_id, acquisition)) = owner {
            events.extend(build_stale_disk_event(state, node_id, acquisition).map(|event| (owner_id, event)));
            set_role(roles, owner_id, Role::Owner(instance_id));
            events.push_back((owner_id, LedgerEvent::Ownership(Ownership::Granted(grant.clone()))));
            // No earlier connection can answer for the owner any more.
            for (_, acquisition) in list_candidates(roles) {
                events.push_back((owner_id, LedgerEvent::Challenge { challenger: acquisition.instance_id }));
            }
        }
        if list_candidates(roles).next().is_some() {
            self.examinations.insert((self.now_ms, node_id));
        }
    }
}

fn build_stale_disk_event(state: &LedgerState, node_id: NodeId, acquisition: &Acquisition) -> Option<LedgerEvent> {
    let token = state.get_disk_token(&node_id);
    (!acquisition.disk_tokens.matches_token(token)).then_some(LedgerEvent::Ownership(Ownership::StaleDisk(token)))
}

fn find_owner(roles: &Roles) -> Option<ConnectionId> {
    roles.iter().find(|(_, role)| matches!(role, Role::Owner(_))).map(|(id, _)| *id)
}

fn list_candidates(roles: &Roles) -> impl Iterator<Item = (ConnectionId, &Acquisition)> {
    roles
        .iter()
        .filter_map(|(id, role)| if let Role::Candidate(request) = role { Some((*id, &**request)) } else { None })
}

fn set_role(roles: &mut Roles, connection_id: ConnectionId, role: Role) {
    roles.iter_mut().find(|(id, _)| *id == connection_id).expect("an open connection has a role").1 = role;
}

fn refuse_connection(roles: &mut Roles, connection_id: ConnectionId, events: &mut EventQueue) {
    set_role(roles, connection_id, Role::Refused);
    events.push_back((connection_id, LedgerEvent::Ownership(Ownership::Refused)));
}
