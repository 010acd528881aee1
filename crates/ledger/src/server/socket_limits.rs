//! Keeps both connection tables within the descriptor limit. A table that cannot fill would never evict a connection.

use anyhow::Context;
use sablewire_store::files::raise_descriptor_limit;
use sablewire_transport::{ConnectionSlot, RESERVED_DESCRIPTOR_COUNT};

use crate::{LedgerConfig, LedgerError};

const MAX_REPLICA_CONNECTION_COUNT: usize = 256;
/// The connections to the other replicas, and accepted ones that wait for a slot.
const UNCOUNTED_SOCKET_COUNT: usize = 16;
const MIN_DESCRIPTOR_COUNT: usize = 2 * RESERVED_DESCRIPTOR_COUNT as usize;

/// Protects a funded node's `slot`, unless it is in the last sixteenth of its table. That share keeps the ledger
/// reachable for relays, claims and queries when more nodes connect directly than the table holds.
pub(super) fn protect_if_possible(slot: &ConnectionSlot) {
    if slot.count_unprotected_slots() > slot.get_table_capacity() / 16 {
        slot.protect_from_eviction();
    }
}

/// Lowers `config.max_connections` if necessary, and returns the capacity of the replication listener.
pub(super) fn apply_descriptor_limit(config: &mut LedgerConfig) -> Result<usize, LedgerError> {
    let limit = usize::try_from(raise_descriptor_limit().context("cannot raise RLIMIT_NOFILE")?).unwrap_or(usize::MAX);
    if limit < MIN_DESCRIPTOR_COUNT {
        return Err(LedgerError::InvalidInput(format!(
            "the ledger needs {MIN_DESCRIPTOR_COUNT} file descriptors, and `ulimit -Hn` is {limit}"
        )));
    }
    let socket_count = limit - usize::from(RESERVED_DESCRIPTOR_COUNT) - UNCOUNTED_SOCKET_COUNT;
    let replica_socket_count =
        if config.replication.is_some() { MAX_REPLICA_CONNECTION_COUNT.min(socket_count / 4) } else { 0 };
    let client_socket_count = socket_count - replica_socket_count;
    if client_socket_count < config.max_connections {
        tracing::warn!(
            "`ulimit -Hn` is {limit}, which lowers max_connections from {} to {client_socket_count}",
            config.max_connections
        );
        config.max_connections = client_socket_count;
    }
    Ok(replica_socket_count)
}
