//! Whether a data directory holds everything that its replica has confirmed. See journal/ledger-stale-disks.md.

use std::collections::BTreeMap;

use sablewire_store::witness::{StaleReason, Verdict, Witness};
use serde::{Deserialize, Serialize};

use crate::{LedgerConfig, LedgerError, key_file};

/// In ascending order of the evidence for a loss.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) enum DiskState {
    /// The witness shows that no record is missing.
    Current,
    /// The operator says so.
    Trusted,
    /// There is no evidence either way, as after a reboot.
    #[default]
    Unverified,
    /// The files are not those that the replica wrote.
    Copied,
    /// The log is empty or known to lack records.
    Incomplete,
    /// A node's checkpoint has shown that the leader's log lacks blocks, which no catch-up restores.
    RolledBack,
}

/// Stored with the log, but not copied with it to another replica.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct DiskRecord {
    pub state: DiskState,
    /// By replica index. Each catch-up raises the replica's number on its disk and then on all others, which marks its
    /// earlier disks as replaced even where their own witnesses cannot know it.
    pub incarnations: BTreeMap<u64, u64>,
    /// Rises to the Unix time in ms whenever the operator accepts a loss of blocks, so that two restores of one copy differ.
    pub reset_count: u64,
}

impl DiskRecord {
    pub fn get_incarnation(&self, replica_index: u64) -> u64 {
        self.incarnations.get(&replica_index).copied().unwrap_or(0)
    }

    pub fn raise_incarnation(&mut self, replica_index: u64, incarnation: u64) {
        self.incarnations.insert(replica_index, incarnation.max(self.get_incarnation(replica_index)));
    }
}

impl DiskState {
    /// Combines the stored state with the evidence of `witness`.
    pub fn apply_evidence(self, witness: &Witness, config: &LedgerConfig) -> Self {
        let trusts_reboot = config.replication.as_ref().is_some_and(|replication| replication.trust_disk_after_reboot);
        self.max(match witness.get_verdict() {
            Verdict::Current if trusts_reboot => Self::Current,
            Verdict::Current | Verdict::Stale(StaleReason::Copied) if witness.has_matching_counter => Self::Current,
            Verdict::Current if self == Self::Trusted => Self::Trusted,
            Verdict::Current | Verdict::Empty => Self::Unverified,
            Verdict::Stale(StaleReason::Copied | StaleReason::InvalidOrigin) => Self::Copied,
            Verdict::Stale(_) => Self::Incomplete,
        })
    }

    /// Returns whether this start relies on the operator's trust, or fails if the daemon must not start.
    pub fn authorize_start(self, config: &LedgerConfig, is_log_empty: bool) -> Result<bool, LedgerError> {
        let Some(replication) = &config.replication else {
            return self.reject_stale_disk(config).map(|()| false);
        };
        if self == Self::RolledBack {
            self.reject_stale_disk(config)?;
        }
        if !replication.trust_local_disk {
            key_file::reset_trust_option(config);
        } else if !is_log_empty {
            self.reject_stale_disk(config)?;
            return Ok(key_file::consume_trust_option(config) || self == Self::Trusted);
        }
        Ok(self == Self::Trusted)
    }

    pub fn reject_stale_disk(self, config: &LedgerConfig) -> Result<(), LedgerError> {
        let finding = match self {
            Self::Current | Self::Trusted | Self::Unverified => return Ok(()),
            Self::Copied => "may be an old copy: its WAL files are not those that wal.origin names",
            Self::Incomplete => "lacks confirmed blocks: it is an old copy, or its WAL was truncated or overwritten",
            Self::RolledBack => {
                "lacks confirmed blocks: a node has presented a signed checkpoint that is not in its log"
            }
        };
        let remedy = match self {
            Self::RolledBack if config.replication.is_some() => {
                "restore the current directories of the replicas, or if none exists, run `sablewire ledger trust-disk \
                 --allow-data-loss`"
            }
            _ if config.replication.is_some() => "start it without replication.trust_local_disk, so that it catches up",
            Self::Copied => "if it was moved after the ledger had stopped, run `sablewire ledger trust-disk` once",
            _ => "use the current one, or if none exists, run `sablewire ledger trust-disk --allow-data-loss`",
        };
        Err(LedgerError::InvalidInput(format!(
            "data_directory {} {finding}; {remedy}",
            config.data_directory.display()
        )))
    }
}
