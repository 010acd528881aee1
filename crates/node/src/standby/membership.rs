//! The file that makes a data directory that of a pair's member.

use std::{
    fs::{self, File},
    io,
    path::{Path, PathBuf},
};

use anyhow::Context;
use borsh::{BorshDeserialize, BorshSerialize};
use sablewire_proto::ledger::{NodeGrant, SessionId};
use sablewire_store::{files, witness::StaleReason};

use super::replica::{open_wal, restore_history};
use crate::{
    config::NodeConfig,
    frame::{encode_frame, read_frame},
};

const FILE_NAME: &str = "membership";
const INCARNATION_FILE_NAME: &str = "proven-incarnation";
const REFUSAL_FILE_NAME: &str = "refused-version";

#[derive(Clone, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Membership {
    /// The last session that has written to this directory. A grant clears it.
    pub session: Option<SessionId>,
    /// The member waits for a new session: it is joining, the ledger has refused its last process, or its disk may lack
    /// records of `session`.
    pub was_refused: bool,
    /// The next acquisition accepts the loss of the other member's data.
    pub is_forced: bool,
    /// The last incarnation that started from a disk that may have lacked a write. Within one lineage the primary has all
    /// that any member has confirmed. 0 if unknown.
    pub lineage: u64,
    pub partner_api_address: Option<String>,
}

impl Membership {
    /// Returns whether the member is a standby that has had neither a session nor a grant.
    pub fn is_joining(&self) -> bool {
        self.was_refused && self.lineage == 0
    }

    /// Updates `lineage` for this process's `grant`. A directory without one may have lost data while it was in no pair.
    pub fn update_lineage(&mut self, grant: NodeGrant, may_lack_writes: bool) {
        let is_new = may_lack_writes || self.lineage == 0;
        self.lineage = self.lineage.max(if is_new { grant.incarnation } else { grant.base_incarnation });
    }

    pub fn read_file(data_directory: &Path) -> anyhow::Result<Option<Self>> {
        let path = data_directory.join(FILE_NAME);
        match File::open(&path).and_then(|mut file| read_frame(&mut file)) {
            Err(error) if matches!(error.kind(), io::ErrorKind::NotFound | io::ErrorKind::NotADirectory) => Ok(None),
            // Opening the WAL reports a directory that cannot be read.
            Err(error) if error.kind() == io::ErrorKind::PermissionDenied && !path.exists() => Ok(None),
            result => result.map(Some).with_context(|| format!("cannot read {}", path.display())),
        }
    }

    pub fn write_file(&self, data_directory: &Path) -> anyhow::Result<()> {
        let path = data_directory.join(FILE_NAME);
        files::replace_private_file(&path, &encode_frame(self))
            .with_context(|| format!("cannot write {}", path.display()))
    }

    pub fn remove_file(data_directory: &Path) -> io::Result<()> {
        fs::remove_file(data_directory.join(FILE_NAME))
    }
}

/// Returns the path of a file that outlives the data directory. With it, a member whose directory was lost or
/// restored answers no request before the ledger has granted it the node. It holds the member's address while
/// [`Membership::is_joining`], and is empty otherwise.
pub fn get_marker_path(seed_file: &Path) -> PathBuf {
    let mut path = seed_file.as_os_str().to_owned();
    path.push(".paired");
    path.into()
}

/// Returns the API address of the other member, as the node last knew it.
pub fn read_partner_api_address(data_directory: &Path) -> Option<String> {
    Membership::read_file(data_directory).ok()??.partner_api_address
}

/// Makes the stopped member of `config` the primary at its next start, although the other one may have newer data.
pub fn force_promotion(config: &NodeConfig) -> anyhow::Result<()> {
    sablewire_store::run_as_owner(&config.data_directory, || {
        let (mut wal, _) = open_wal(config).context("stop this member first")?;
        let membership = Membership::read_file(&config.data_directory)?.unwrap_or_default();
        if membership.session.is_some() {
            wal.witness.mark_stale(StaleReason::Restored)?;
        }
        restore_history(&config.data_directory, &wal)?;
        Membership { is_forced: true, was_refused: false, ..membership }.write_file(&config.data_directory)?;
        Ok(wal.close()?)
    })?
}

/// Records at the first start of a joining member the last grant to its directory, if that has provably lost no write. Later
/// starts lack the evidence.
pub fn write_proven_incarnation(data_directory: &Path, incarnation: Option<u64>) -> anyhow::Result<()> {
    let path = data_directory.join(INCARNATION_FILE_NAME);
    files::replace_private_file(&path, &encode_frame(&incarnation))
        .with_context(|| format!("cannot write {}", path.display()))
}

/// Tells the next process the `version` of the ledger's record at which the ledger has refused this directory.
pub fn write_refused_version(data_directory: &Path, version: u64) -> anyhow::Result<()> {
    let path = data_directory.join(REFUSAL_FILE_NAME);
    files::replace_private_file(&path, &encode_frame(&version))
        .with_context(|| format!("cannot write {}", path.display()))
}

/// Removes the file, so that a later start asks the ledger again.
pub fn take_refused_version(data_directory: &Path) -> Option<u64> {
    let path = data_directory.join(REFUSAL_FILE_NAME);
    let version = read_frame(&mut File::open(&path).ok()?).ok();
    _ = fs::remove_file(path);
    version
}

pub fn read_proven_incarnation(data_directory: &Path) -> Option<u64> {
    read_frame(&mut File::open(data_directory.join(INCARNATION_FILE_NAME)).ok()?).ok()?
}
