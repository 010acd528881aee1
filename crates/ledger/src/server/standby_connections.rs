//! Protects the connections on which funded nodes wait for this replica to become the leader.

use std::{
    collections::HashMap,
    sync::{Arc, Mutex},
};

use sablewire_ledger_core::MAX_CONNECTIONS_PER_IDENTITY;
use sablewire_proto::NodeId;
use sablewire_transport::ConnectionSlot;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::socket_limits::protect_if_possible;
use crate::consensus::SharedService;

pub(super) struct StandbyConnections {
    service: SharedService,
    /// Only identities with an account have an entry.
    permits: Mutex<HashMap<NodeId, Arc<Semaphore>>>,
}

impl StandbyConnections {
    pub fn new(service: SharedService) -> Self {
        Self { service, permits: Mutex::default() }
    }

    /// Protects `slot` if `node_id` is funded and holds fewer than `MAX_CONNECTIONS_PER_IDENTITY` of the returned permits.
    pub async fn protect_connection(&self, node_id: NodeId, slot: &ConnectionSlot) -> Option<OwnedSemaphorePermit> {
        if !self.service.read_state(|state| state.is_funded(&node_id)).await {
            return None;
        }
        let mut permits = self.permits.lock().unwrap();
        let semaphore =
            permits.entry(node_id).or_insert_with(|| Arc::new(Semaphore::new(MAX_CONNECTIONS_PER_IDENTITY)));
        semaphore.clone().try_acquire_owned().ok().inspect(|_| protect_if_possible(slot))
    }
}
