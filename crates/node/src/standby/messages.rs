//! What the members exchange. The primary opens two connections for each session, so that files never delay a record.
//! Both ends authenticate with the node's own key.

use std::{sync::Arc, time::Duration};

use borsh::{BorshDeserialize, BorshSerialize};
use sablewire_proto::{
    NodeId,
    crypto::Keys,
    ledger::{Member, SessionId, StandbyRecord},
};
use sablewire_transport::Transport;

/// Bounds a snapshot.
const MAX_MESSAGE_BYTES: usize = u32::MAX as usize;
/// The standby repeats its offer, so an attempt need not outlast an outage.
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(3);

/// The subdirectories of the data directory that a checkpoint copies.
pub const MIRRORED_DIRECTORIES: [&str; 3] = [HISTORY_DIRECTORY, REPLAY_DIRECTORY, RESULT_DIRECTORY];
pub const HISTORY_DIRECTORY: &str = "history";
pub const REPLAY_DIRECTORY: &str = "replay";
pub const RESULT_DIRECTORY: &str = "results";

/// A WAL record with its sequence.
pub type Record = (u64, Vec<u8>);
/// The BLAKE3 hash of each file that the standby has at the start of a session, by its path in the data directory.
pub type Inventory = std::collections::BTreeMap<String, [u8; 32]>;

/// The first message of a connection.
#[derive(BorshSerialize, BorshDeserialize)]
#[borsh(use_discriminant = true)]
#[repr(u8)]
pub enum Hello {
    /// [`PrimaryMessage`]s follow. The standby answers with [`StandbyMessage`]s.
    Records(SessionStart) = 0,
    /// The standby sends an [`Inventory`], and then one [`CheckpointRequest`] at a time.
    Checkpoints(SessionId) = 1,
    /// Like `Records`, for a session that has lost its connections. The primary repeats the unacknowledged records.
    Resume(SessionId) = 2,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub struct SessionStart {
    pub storage_version: u16,
    pub session: SessionId,
    pub primary: Member,
    pub failure_timeout_ms: u64,
    /// See `Membership::lineage`.
    pub lineage: u64,
    /// Of the record before the session's first.
    pub sequence: u64,
}

#[derive(BorshSerialize, BorshDeserialize)]
#[borsh(use_discriminant = true)]
#[repr(u8)]
pub enum PrimaryMessage {
    /// Consecutive records. A heartbeat has none.
    Records(Vec<Record>) = 0,
    Settings(SettingsMessage) = 1,
    /// Asks the standby to take over.
    Handover = 2,
    /// The standby's echo proves that it had not taken over when this was sent.
    Probe(u64) = 3,
    /// Asks the standby to query the ledger now.
    CheckLedger = 4,
    /// See `Replicator::withdraw_clear`.
    Withdrawal(StandbyRecord) = 5,
}

#[derive(BorshSerialize, BorshDeserialize)]
#[borsh(use_discriminant = true)]
#[repr(u8)]
pub enum StandbyMessage {
    /// Answers each batch with the durable sequence, which is `None` before the first checkpoint.
    Acknowledgement(Option<u64>) = 0,
    Settings(SettingsReply) = 1,
    Probe(u64) = 2,
    /// Follows each answer of the ledger, and each loss of that connection.
    LedgerStatus {
        is_reachable: bool,
    } = 3,
    /// Starts each connection, and follows each change. A takeover needs the standby's host daemon, if it has one.
    HostStatus {
        is_reachable: bool,
    } = 4,
}

#[derive(Clone, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct SettingsMessage {
    /// Random. It changes with the primary's process and with its own edits, but not with the standby's.
    pub revision_id: u64,
    pub token_generation: u32,
    pub toml: String,
    /// The settings in the primary's own configuration file.
    pub file_toml: String,
    /// The dotted keys whose values come from edits of the standby, which may not know yet that they apply.
    pub echoed_keys: Vec<String>,
    /// By dotted key, a random id of a primary's last own edit. It reveals an edit that has been reverted since.
    pub change_ids: std::collections::BTreeMap<String, u32>,
    /// The [`SettingsReply::reload_id`] of the last reply that the primary has applied.
    pub applied_reload_id: Option<u64>,
}

/// The standby has stored a [`SettingsMessage`]. It repeats this after each reload.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct SettingsReply {
    pub revision_id: u64,
    pub token_generation: u32,
    /// The edits of the standby's configuration file that the message lacks, by dotted key.
    pub edits_json: String,
    /// The settings in the standby's own configuration file.
    pub file_toml: String,
    /// Random for each reload that has changed the standby's settings.
    pub reload_id: Option<u64>,
}

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub struct CheckpointRequest {
    /// The first request has none, so that the standby buffers no records while it receives most files.
    pub has_snapshot: bool,
}

#[derive(BorshSerialize, BorshDeserialize)]
#[borsh(use_discriminant = true)]
#[repr(u8)]
pub enum CheckpointMessage {
    /// Precedes the files of a state, whose next forward has this index.
    NextForwardIndex(u64) = 0,
    /// Replaces the file, or appends to it if `offset` is positive.
    StartFile {
        name: String,
        offset: u64,
    } = 1,
    Chunk(Vec<u8>) = 2,
    EndFile = 3,
    End {
        /// The state after one record.
        snapshot: Option<Record>,
        /// Once the snapshot is durable, all other files are obsolete.
        file_names: Vec<String>,
        /// Those of the result files in `file_names` that the primary cannot read whole.
        damaged_names: Vec<String>,
        /// The first index and the length of the newest history segment.
        history_end: Option<(u64, u64)>,
    } = 4,
}

pub fn create_transport(keyring: Arc<Keys>, network_id: NodeId) -> Transport {
    let mut transport = Transport::new(keyring, network_id, MAX_MESSAGE_BYTES);
    transport.handshake_timeout = HANDSHAKE_TIMEOUT;
    transport
}
