//! Excludes the process of a replaced disk, which could otherwise form a second majority.
//!
//! Every call and every response between replicas starts with the incarnations that its sender knows.

use std::{collections::BTreeMap, sync::Arc};

use serde::{Deserialize, Serialize};
use tokio::sync::Notify;

use super::{LogStore, disk::DiskState};

#[derive(Serialize, Deserialize)]
pub(super) struct MessageHeader {
    sender_index: u64,
    /// The incarnations of another cluster with the same key mean nothing in this one.
    genesis_hash: String,
    incarnations: BTreeMap<u64, u64>,
    /// A loss of blocks that the operator accepts on one replica is accepted on all.
    reset_count: u64,
}

pub(crate) struct IncarnationFence {
    replica_index: u64,
    store: LogStore,
    replacement_notify: Notify,
}

impl IncarnationFence {
    pub fn new(replica_index: u64, store: LogStore) -> Arc<Self> {
        Arc::new(Self { replica_index, store, replacement_notify: Notify::new() })
    }

    /// Returns at the next message that shows a higher incarnation of this replica than that of its disk.
    pub async fn wait_for_replacement(&self) {
        self.replacement_notify.notified().await;
    }

    pub(super) fn create_header(&self) -> MessageHeader {
        let status = self.store.get_status();
        MessageHeader {
            sender_index: self.replica_index,
            genesis_hash: status.identity.genesis_hash,
            incarnations: status.disk.incarnations,
            reset_count: status.disk.reset_count,
        }
    }

    /// Stores what `header` reveals. Returns false if its sender or this replica has been replaced, or if they belong
    /// to different clusters.
    pub(super) fn accept_header(&self, header: &MessageHeader) -> anyhow::Result<bool> {
        let status = self.store.get_status();
        if header.genesis_hash != status.identity.genesis_hash {
            return Ok(false);
        }
        let (mut disk, mut is_replaced) = (status.disk.clone(), false);
        for (&index, &incarnation) in &header.incarnations {
            if index == self.replica_index {
                is_replaced = incarnation > disk.get_incarnation(index);
            } else {
                disk.raise_incarnation(index, incarnation);
            }
        }
        let is_sender_current =
            header.incarnations.get(&header.sender_index) == disk.incarnations.get(&header.sender_index);
        if disk.incarnations != status.disk.incarnations {
            self.store.update_disk_record(|stored| stored.incarnations = disk.incarnations)?;
        }
        if header.reset_count > status.disk.reset_count {
            self.store.update_disk_record(|stored| stored.reset_count = header.reset_count)?;
        }
        if is_replaced {
            if status.disk.state != DiskState::Incomplete {
                tracing::warn!("this replica has run on another disk since it last used data_directory");
                self.store.mark_incomplete()?;
            }
            self.replacement_notify.notify_waiters();
        }
        Ok(is_sender_current && !is_replaced)
    }
}
