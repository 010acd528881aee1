//! The connections of each identity, and which of them runs the node. Nothing here is durable.

use std::collections::{BTreeMap, VecDeque};

use super::{LedgerEvent, Ownership};
use crate::{InstanceId, NodeId};

/// An owner and a challenger, each with a half-open earlier connection.
pub const MAX_CONNECTIONS_PER_IDENTITY: usize = 4;
/// The last owner is remembered for this many of the newest identities, and for every funded one.
pub(super) const MAX_RECENT_IDENTITY_COUNT: usize = 16_384;

/// Chosen by the driver, and never reused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ConnectionId(pub u64);

pub(super) type EventQueue = VecDeque<(ConnectionId, LedgerEvent)>;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Role {
    Observer,
    Owner(InstanceId),
    Challenger(InstanceId),
    Refused,
}

#[derive(Clone, Default)]
pub(super) struct OwnershipTable {
    /// Oldest first. An identity has at most one owner, and has challengers only while it has an owner.
    roles: BTreeMap<NodeId, Vec<(ConnectionId, Role)>>,
    last_owners: BTreeMap<NodeId, InstanceId>,
    /// The newest keys of `last_owners`, in the order of their insertion.
    recent_identities: VecDeque<NodeId>,
}

impl OwnershipTable {
    /// Returns the connection that the new one evicts, which is never the owner's.
    pub fn add_connection(&mut self, node_id: NodeId, connection_id: ConnectionId) -> Option<ConnectionId> {
        let roles = self.roles.entry(node_id).or_default();
        roles.push((connection_id, Role::Observer));
        let oldest_index = roles.iter().position(|(_, role)| !matches!(role, Role::Owner(_)))?;
        (roles.len() > MAX_CONNECTIONS_PER_IDENTITY).then(|| roles.remove(oldest_index).0)
    }

    /// Passes the ownership, if the connection had it, to the oldest challenger.
    pub fn remove_connection(&mut self, node_id: NodeId, connection_id: ConnectionId, events: &mut EventQueue) {
        let roles = self.roles.entry(node_id).or_default();
        roles.retain(|(id, _)| *id != connection_id);
        if roles.is_empty() {
            self.roles.remove(&node_id);
        } else if find_owner(roles).is_none() {
            let challenger = list_challengers(roles).next();
            if let Some((challenger_id, instance_id)) = challenger {
                self.grant_node(node_id, challenger_id, instance_id, events);
            }
        }
    }

    /// Returns the earlier connection of `instance_id`, which this one evicts.
    pub fn acquire_node(
        &mut self,
        node_id: NodeId,
        connection_id: ConnectionId,
        instance_id: InstanceId,
        is_forced: bool,
        events: &mut EventQueue,
    ) -> Option<ConnectionId> {
        let roles = self.roles.get_mut(&node_id)?;
        if roles.contains(&(connection_id, Role::Refused)) {
            refuse_connection(roles, connection_id, events);
            return None;
        }
        let instance_roles = [Role::Owner(instance_id), Role::Challenger(instance_id)];
        let earlier_index = roles.iter().position(|(id, role)| *id != connection_id && instance_roles.contains(role));
        let evicted_id = earlier_index.map(|index| roles.remove(index).0);
        match find_owner(roles).filter(|owner_id| *owner_id != connection_id) {
            Some(owner_id) if !is_forced => {
                set_role(roles, connection_id, Role::Challenger(instance_id));
                events.push_back((connection_id, LedgerEvent::Ownership(Ownership::Contested)));
                events.push_back((owner_id, LedgerEvent::Challenge { challenger: instance_id }));
            }
            owner_id => {
                if let Some(owner_id) = owner_id {
                    refuse_connection(roles, owner_id, events);
                }
                self.grant_node(node_id, connection_id, instance_id, events);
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
        if let Some(roles) = self.roles.get_mut(&node_id)
            && find_owner(roles) == Some(connection_id)
            && let Some(&(challenger_id, _)) = roles.iter().find(|(_, role)| *role == Role::Challenger(challenger))
        {
            refuse_connection(roles, challenger_id, events);
        }
    }

    /// Bounds the memory that identities without funds, which cost nothing to create, can occupy.
    pub fn prune_last_owners(&mut self, is_funded: impl Fn(&NodeId) -> bool) {
        let excess_count = self.recent_identities.len().saturating_sub(MAX_RECENT_IDENTITY_COUNT);
        for node_id in self.recent_identities.drain(..excess_count).filter(|node_id| !is_funded(node_id)) {
            self.last_owners.remove(&node_id);
        }
    }

    fn grant_node(
        &mut self,
        node_id: NodeId,
        connection_id: ConnectionId,
        instance_id: InstanceId,
        events: &mut EventQueue,
    ) {
        let previous_owner = self.last_owners.insert(node_id, instance_id);
        if previous_owner.is_none() {
            self.recent_identities.push_back(node_id);
        }
        let roles = self.roles.get_mut(&node_id).expect("the identity has a connection");
        set_role(roles, connection_id, Role::Owner(instance_id));
        events.push_back((connection_id, LedgerEvent::Ownership(Ownership::Granted { previous_owner })));
        // The connection that received these challenges can no longer answer them.
        events.extend(
            list_challengers(roles).map(|(_, challenger)| (connection_id, LedgerEvent::Challenge { challenger })),
        );
    }
}

fn find_owner(roles: &[(ConnectionId, Role)]) -> Option<ConnectionId> {
    roles.iter().find(|(_, role)| matches!(role, Role::Owner(_))).map(|(id, _)| *id)
}

fn list_challengers(roles: &[(ConnectionId, Role)]) -> impl Iterator<Item = (ConnectionId, InstanceId)> {
    roles
        .iter()
        .filter_map(|&(id, role)| if let Role::Challenger(instance_id) = role { Some((id, instance_id)) } else { None })
}

fn set_role(roles: &mut [(ConnectionId, Role)], connection_id: ConnectionId, role: Role) {
    roles.iter_mut().find(|(id, _)| *id == connection_id).expect("an open connection has a role").1 = role;
}

fn refuse_connection(roles: &mut [(ConnectionId, Role)], connection_id: ConnectionId, events: &mut EventQueue) {
    set_role(roles, connection_id, Role::Refused);
    events.push_back((connection_id, LedgerEvent::Ownership(Ownership::Refused)));
}
