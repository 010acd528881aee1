//! Which generation of API tokens is valid: the highest that the configuration file, the data directory, the other member
//! or the ledger has named. The ledger's copy outlives the node's machines.

use std::{
    fs::File,
    path::PathBuf,
    sync::{Arc, Mutex},
    time::Duration,
};

use anyhow::{Context, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use sablewire_ledger_client::ClientEvent;
use sablewire_proto::{
    crypto::Seed,
    ledger::{LedgerEvent, LedgerRequest},
};
use sablewire_store::{
    files::replace_private_file,
    witness::{Verdict, Witness},
};
use tokio::{
    sync::watch,
    time::{Instant, timeout_at},
};

use crate::{
    config::NodeConfig,
    frame::{encode_frame, read_frame},
    token::{self, Scope, TokenVerifier, read_generation_marker, write_generation_marker},
};

const RECORD_FILE_NAME: &str = "token-state";
/// For this long after a start with an unconfirmed generation, requests wait for the ledger.
const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, PartialEq, BorshSerialize, BorshDeserialize)]
struct TokenRecord {
    /// The last `api.token_generation` of this member's file. A higher one revokes the current tokens.
    configured_generation: u32,
    /// False from a start with a data directory that may lack a revocation, until the ledger has answered.
    is_confirmed: bool,
    /// A raise has taken a generation that the node may have used already, in a revocation that this member has missed.
    is_raise_pending: bool,
}

struct TokenState {
    generation: u32,
    verifier: TokenVerifier,
    record: TokenRecord,
    /// As of the newest connection to the ledger.
    ledger_generation: u32,
    /// The newest connection to the ledger has not named a generation yet.
    is_ledger_connection_new: bool,
    confirmation_deadline: Instant,
}

pub struct TokenStore {
    seed: Seed,
    config_path: PathBuf,
    data_directory: PathBuf,
    seed_file: PathBuf,
    state: watch::Sender<TokenState>,
    /// The content of the record's file. Each update holds this lock.
    stored_record: Mutex<Option<TokenRecord>>,
}

impl TokenStore {
    /// Call [`Self::issue_tokens`] before the first request.
    pub fn new(seed: Seed, config_path: PathBuf, config: &NodeConfig) -> Arc<Self> {
        let state = watch::Sender::new(TokenState {
            generation: 0,
            verifier: TokenVerifier::new(&seed, 0),
            record: TokenRecord { configured_generation: 0, is_confirmed: false, is_raise_pending: false },
            ledger_generation: 0,
            is_ledger_connection_new: true,
            confirmation_deadline: Instant::now(),
        });
        let (data_directory, seed_file) = (config.data_directory.clone(), config.seed_file.clone());
        Arc::new(Self { seed, config_path, data_directory, seed_file, state, stored_record: Mutex::default() })
    }

    /// Reads and writes the data directory, which this process must have locked.
    pub fn issue_tokens(
        &self,
        configured_generation: u32,
        is_disk_current: bool,
        is_member: bool,
    ) -> anyhow::Result<()> {
        let file = File::open(self.data_directory.join(RECORD_FILE_NAME));
        let stored_record = file.and_then(|mut file| read_frame(&mut file)).ok();
        let stored_generation = token::read_generation(&self.data_directory);
        // A takeover calls this again, with a `configured_generation` that may be older than the file.
        let process_record = std::mem::replace(&mut *self.stored_record.lock().unwrap(), stored_record);
        let previous_generation = process_record.map(|record| record.configured_generation).unwrap_or_else(|| {
            // Only a directory of an earlier release has tokens without a record. A raise up to an inherited
            // generation then looks like an unchanged file.
            let is_upgrade =
                stored_record.is_none() && token::get_token_path(&self.data_directory, Scope::Admin).exists();
            let may_have_inherited = is_member || stored_generation > configured_generation;
            let default_generation = if is_upgrade && !may_have_inherited { configured_generation } else { 0 };
            // The record of a directory that has stayed on this machine has the last value of this file.
            (stored_record
                .filter(|_| is_disk_current)
                .map(|record| record.configured_generation.min(configured_generation)))
            .or_else(|| self.find_previous_generation(stored_record, configured_generation, is_member))
            .unwrap_or(default_generation)
        });
        self.state.send_modify(|state| state.confirmation_deadline = Instant::now() + CONFIRMATION_TIMEOUT);
        self.update_state(|generation, record| {
            *generation = stored_generation.max(*generation);
            *record = stored_record.unwrap_or(TokenRecord {
                configured_generation,
                is_confirmed: true,
                is_raise_pending: false,
            });
            record.configured_generation = previous_generation;
            record.is_confirmed &= is_disk_current;
            apply_configured_generation(generation, record, configured_generation);
        })?;
        let generation = self.get_generation();
        if generation > configured_generation {
            tracing::warn!("api.token_generation {configured_generation} is revoked; using generation {generation}");
        }
        Ok(())
    }

    /// Returns the last known value of this machine's file, or `configured_generation` if that is lower.
    fn find_previous_generation(
        &self,
        record: Option<TokenRecord>,
        configured_generation: u32,
        is_member: bool,
    ) -> Option<u32> {
        let marked_generation = read_generation_marker(&self.seed_file);
        // A record moves with its data directory. A marker does not, but may be outdated if it is read-only, and
        // may be the other member's if both have one `seed_file`.
        let is_marker_current = || {
            !is_member
                && marked_generation.is_some_and(|marked| write_generation_marker(&self.seed_file, marked).is_ok())
        };
        let recorded_generation = record.map(|record| record.configured_generation).filter(|&recorded| {
            recorded <= configured_generation && Some(recorded) > marked_generation && !is_marker_current()
        });
        recorded_generation.or(marked_generation.map(|marked| marked.min(configured_generation)))
    }

    pub fn get_generation(&self) -> u32 {
        self.state.borrow().generation
    }

    pub fn find_scope(&self, token: &str) -> Option<Scope> {
        self.state.borrow().verifier.find_scope(token)
    }

    /// Returns false while the current tokens may have been revoked in a period that the data directory lacks.
    pub fn is_confirmed(&self) -> bool {
        self.state.borrow().record.is_confirmed
    }

    pub fn validate_configured_generation(&self, configured_generation: u32) -> anyhow::Result<()> {
        let min_generation = self.state.borrow().record.configured_generation;
        ensure!(
            configured_generation >= min_generation,
            "{}: api.token_generation {configured_generation} is revoked, and must be at least {min_generation}",
            self.config_path.display()
        );
        Ok(())
    }

    /// Revokes the current tokens if `configured_generation` has risen, even if it then fails to write a file.
    pub fn set_configured_generation(&self, configured_generation: u32) -> anyhow::Result<()> {
        self.update_state(|generation, record| apply_configured_generation(generation, record, configured_generation))
    }

    /// Applies the generation that the other member or the ledger has named. `is_first_report` says that it is the first on its
    /// connection, and so no answer to a raise of this process.
    pub fn adopt_generation(&self, new_generation: u32, is_first_report: bool) {
        let TokenState { generation, record, .. } = *self.state.borrow();
        if record.is_raise_pending && (is_first_report || new_generation >= generation) {
            log_failure(self.update_state(|generation, record| {
                *generation = new_generation.saturating_add(is_first_report.into()).max(*generation);
                record.is_raise_pending = false;
            }));
        }
        if new_generation <= self.get_generation() {
            return;
        }
        // An edit that precedes this revocation asks for no further one.
        let file_generation = NodeConfig::load(&self.config_path).map_or(0, |config| config.api.token_generation);
        log_failure(self.update_state(|generation, record| {
            *generation = new_generation.max(*generation);
            record.configured_generation = record.configured_generation.max(file_generation.min(new_generation));
        }));
        tracing::info!("the node has revoked the API tokens before generation {new_generation}");
    }

    /// Call it before anything else handles `event`. Returns a request for the same connection.
    pub fn observe_ledger_event(&self, event: &ClientEvent) -> Option<LedgerRequest> {
        match event {
            ClientEvent::Connected => {
                self.state.send_modify(|state| (state.ledger_generation, state.is_ledger_connection_new) = (0, true))
            }
            ClientEvent::Event(LedgerEvent::TokenGeneration(generation)) => self.adopt_ledger_generation(*generation),
            // A positive generation precedes these.
            ClientEvent::Event(LedgerEvent::Ownership(_) | LedgerEvent::Standby(_) | LedgerEvent::Heartbeat(_)) => {
                if self.state.borrow().is_ledger_connection_new {
                    self.adopt_ledger_generation(0);
                }
                if !self.is_confirmed() {
                    log_failure(self.update_state(|_, record| record.is_confirmed = true));
                }
                return self.build_ledger_request();
            }
            _ => {}
        }
        None
    }

    fn adopt_ledger_generation(&self, generation: u32) {
        let is_first_report = self.state.borrow().is_ledger_connection_new;
        self.adopt_generation(generation, is_first_report);
        self.state.send_modify(|state| (state.ledger_generation, state.is_ledger_connection_new) = (generation, false));
    }

    /// Returns `None` if the ledger has the current generation.
    pub fn build_ledger_request(&self) -> Option<LedgerRequest> {
        let TokenState { generation, ledger_generation, .. } = *self.state.borrow();
        (generation > ledger_generation).then_some(LedgerRequest::RaiseTokenGeneration { generation })
    }

    /// Returns once the tokens of `generation` are revoked.
    pub async fn wait_for_revocation(&self, generation: u32) {
        self.wait_for_state(|state| state.generation > generation).await;
    }

    /// Returns once the ledger has stored the current generation.
    pub async fn wait_for_ledger(&self) {
        self.wait_for_state(|state| state.ledger_generation >= state.generation).await;
    }

    /// Returns once [`Self::is_confirmed`], or `CONFIRMATION_TIMEOUT` after the start.
    pub async fn wait_for_confirmation(&self) {
        let deadline = self.state.borrow().confirmation_deadline;
        _ = timeout_at(deadline, self.wait_for_state(|state| state.record.is_confirmed)).await;
    }

    async fn wait_for_state(&self, condition: impl FnMut(&TokenState) -> bool) {
        self.state.subscribe().wait_for(condition).await.expect("`self` has the sender");
    }

    /// Writes the files first, so that a client that gets status 401 finds the new token. The update applies even if that fails.
    fn update_state(&self, update: impl FnOnce(&mut u32, &mut TokenRecord)) -> anyhow::Result<()> {
        let mut stored_record = self.stored_record.lock().unwrap();
        let TokenState { mut generation, mut record, .. } = *self.state.borrow();
        update(&mut generation, &mut record);
        let mut write_files = || {
            let describe_directory =
                || format!("cannot store the token generation in {}", self.data_directory.display());
            token::raise_generation(&self.data_directory, generation).with_context(describe_directory)?;
            if *stored_record != Some(record) {
                let path = self.data_directory.join(RECORD_FILE_NAME);
                replace_private_file(&path, &encode_frame(&record)).with_context(describe_directory)?;
                *stored_record = Some(record);
            }
            if read_generation_marker(&self.seed_file) != Some(record.configured_generation) {
                // The directory of `seed_file` may be read-only.
                _ = write_generation_marker(&self.seed_file, record.configured_generation);
            }
            token::write_token_files(&self.seed, generation, &self.data_directory)
        };
        let (result, verifier) = (write_files(), TokenVerifier::new(&self.seed, generation));
        self.state
            .send_modify(|state| (state.generation, state.verifier, state.record) = (generation, verifier, record));
        result
    }
}

/// Without a matching counter, an older copy of a cleanly stopped data directory is [`Verdict::Current`] too.
pub fn has_all_revocations(witness: &Witness) -> bool {
    witness.get_verdict() == Verdict::Current && witness.has_matching_counter
}

/// The other member may have used `configured_generation` already, so a raise takes the next unused one.
fn apply_configured_generation(generation: &mut u32, record: &mut TokenRecord, configured_generation: u32) {
    let is_raised = configured_generation > record.configured_generation;
    record.is_raise_pending |= is_raised;
    record.configured_generation = record.configured_generation.max(configured_generation);
    *generation = generation.saturating_add(is_raised.into()).max(record.configured_generation);
}

fn log_failure(result: anyhow::Result<()>) {
    if let Err(error) = result {
        tracing::error!("{error:#}");
    }
}
