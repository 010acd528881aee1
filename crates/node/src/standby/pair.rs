//! What the tasks of one process share about its role in the pair.

use std::{
    fs, io,
    sync::{
        Arc, Mutex, MutexGuard, OnceLock,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use sablewire_api::{ApiError, ErrorCode, MemberRole, StandbyState, StandbyStatus};
use sablewire_ledger_client::LedgerClient;
use sablewire_proto::{
    crypto::Keys,
    ledger::{DiskClaim, Member},
};
use sablewire_standby::Timeouts;
use sablewire_switch::{ExitReason, Time};
use tokio::{
    sync::{RwLock, RwLockReadGuard, watch},
    time::timeout,
};

use super::{
    follower::follow_primary,
    membership::{Membership, get_marker_path},
    messages::{SettingsMessage, SettingsReply},
    primary::{Command, PrimaryHandle},
    replica::has_records,
};
use crate::{config::NodeConfig, reload::Reloader};

/// The longest that a request waits for the ledger to decide whether this process is the primary.
const DECISION_TIMEOUT: Duration = Duration::from_millis(500);
/// The longest that a request waits for the first grant to an empty data directory.
const FIRST_GRANT_TIMEOUT: Duration = Duration::from_secs(1);
/// The longest that a switchover delays new requests so that running ones finish.
const REQUEST_GRACE: Duration = Duration::from_millis(300);

/// The longest that a switchover waits for the standby to show that it reaches the ledger.
const LEDGER_CHECK_TIMEOUT: Duration = Duration::from_secs(3);
/// Lets the response to a stop request reach its socket.
const STOP_RESPONSE_DELAY: Duration = Duration::from_millis(200);
const STANDBY_HOST_FAULT: &str = "the standby's host daemon does not answer, so it cannot take over";
const PROMOTION_HINT: &str =
    "if that data is lost, stop this process and run `sablewire standby promote --accept-data-loss`";
const REMOVAL_POLL_INTERVAL: Duration = Duration::from_millis(10);

/// The error with which a member's process ends when it must be executed again, to follow the other member.
#[derive(Debug, thiserror::Error)]
#[error("the other member is the primary")]
pub struct Demoted;

/// Replaces [`ExitReason::Superseded`] where the ledger's refusal does not show that another process runs.
#[derive(Debug, thiserror::Error)]
#[error("the ledger reserves this node for its members at {0} and {1}, which may have newer data; {PROMOTION_HINT}")]
pub struct ReservedForPair(pub(super) String, pub(super) String);

/// Ends the driver of a stopping primary. Its session stays in sync, so the standby can still take over.
#[derive(Debug, thiserror::Error)]
#[error("stopping before the standby has taken over")]
pub(super) struct HandoverPending;

pub struct Pair {
    pub(super) member: Member,
    pub(super) keyring: Arc<Keys>,
    pub(super) timeouts: Timeouts,
    pub(super) primary: OnceLock<Arc<PrimaryHandle>>,
    pub(super) is_ledger_reachable: watch::Sender<bool>,
    /// As a standby, this process has last reached the ledger's leader through a follower.
    pub(super) needs_ledger_relay: AtomicBool,
    /// The standby's newest report to this primary.
    pub(super) can_standby_reach_ledger: watch::Sender<bool>,
    /// The standby's host daemon does not answer.
    pub(super) is_standby_host_down: AtomicBool,
    pub(super) is_isolated: watch::Sender<bool>,
    pub(super) is_stopping: watch::Sender<bool>,
    pub(super) settings: Mutex<SettingsMessage>,
    /// The standby's newest.
    pub settings_reply: watch::Sender<Option<SettingsReply>>,
    config: Arc<NodeConfig>,
    is_stop_clean: watch::Sender<Option<bool>>,
    /// `None` while the data directory has no such file.
    membership: Mutex<Option<Membership>>,
    is_member: AtomicBool,
    /// At the start, the marker showed that this machine has had a session or a grant as a member.
    pub(super) has_member_marker: bool,
    /// The witness could not prove that the data directory has all its writes, as after a power loss.
    pub(super) may_be_rolled_back: AtomicBool,
    /// Another process at this member's address has kept the node.
    pub(super) is_second_copy: AtomicBool,
    /// This process asks for the node with [`DiskClaim::Takeover`].
    pub(super) is_takeover: AtomicBool,
    /// Set while the ledger's record has two other members, and this process has had neither a grant nor a contest.
    pub(super) reservation: Mutex<Option<ReservedForPair>>,
    pub(super) is_storage_stalled: AtomicBool,
    /// The data directory started empty and has had no grant, although another one may have the node's records.
    pub may_replace_lost_disk: AtomicBool,
    status: watch::Sender<StandbyStatus>,
    /// Each running request holds it for reading.
    requests: RwLock<()>,
}

impl Pair {
    /// With `is_joining`, a data directory that belongs to no pair yet becomes a standby.
    pub fn open(config: &NodeConfig, keyring: Arc<Keys>, is_joining: bool) -> anyhow::Result<Arc<Self>> {
        let membership = Membership::read_file(&config.data_directory)?;
        let marker_path = get_marker_path(&config.seed_file);
        let was_joining =
            fs::read(&marker_path).is_ok_and(|content| content == config.get_announced_address().as_bytes());
        // A joining member has no records without a membership, so an operator has put those there.
        let is_joining = is_joining || (was_joining && membership.is_none() && !has_records(config));
        let is_member = is_joining || membership.is_some() || marker_path.exists();
        let role = match &membership {
            Some(Membership { is_forced: false, session, was_refused, .. }) if session.is_some() || *was_refused => {
                MemberRole::Standby
            }
            None if is_joining => MemberRole::Standby,
            _ => MemberRole::Candidate,
        };
        let status = StandbyStatus {
            role,
            state: if is_member { StandbyState::Disconnected } else { StandbyState::Absent },
            partner_api_address: membership.as_ref().and_then(|membership| membership.partner_api_address.clone()),
            ..StandbyStatus::default()
        };
        Ok(Arc::new(Self {
            member: Member { address: config.get_announced_address(), api_address: find_api_address(config) },
            keyring,
            timeouts: Timeouts { failure_ms: config.standby.failure_timeout_ms },
            primary: OnceLock::new(),
            is_ledger_reachable: watch::Sender::new(false),
            needs_ledger_relay: false.into(),
            can_standby_reach_ledger: watch::Sender::new(true),
            is_standby_host_down: false.into(),
            is_isolated: watch::Sender::new(false),
            is_stopping: watch::Sender::new(false),
            is_stop_clean: watch::Sender::new(None),
            settings: Mutex::default(),
            settings_reply: watch::Sender::new(None),
            config: Arc::new(config.clone()),
            membership: Mutex::new(membership),
            is_member: is_member.into(),
            has_member_marker: fs::read(&marker_path).is_ok_and(|content| content.is_empty()),
            may_be_rolled_back: false.into(),
            is_second_copy: false.into(),
            is_takeover: false.into(),
            reservation: Mutex::default(),
            is_storage_stalled: false.into(),
            may_replace_lost_disk: false.into(),
            status: watch::Sender::new(status),
            requests: RwLock::new(()),
        }))
    }

    /// Follows the primary for as long as this member is the standby. Returns the claim with which it then asks for the
    /// node, or `None` after a stop request.
    pub fn wait_until_candidate(
        self: &Arc<Self>,
        reloader: &mut Reloader,
        time: Time,
    ) -> anyhow::Result<Option<DiskClaim>> {
        if self.status.borrow().role != MemberRole::Standby {
            return Ok(Some(if self.get_membership().is_forced { DiskClaim::Forced } else { DiskClaim::Current }));
        }
        let claim = follow_primary(self, reloader, time)?;
        self.is_takeover.store(matches!(claim, Some(DiskClaim::Takeover(_))), Relaxed);
        self.is_standby_host_down.store(false, Relaxed);
        let state = if self.is_member() { StandbyState::Disconnected } else { StandbyState::Absent };
        self.update_status(|status| (status.role, status.state) = (MemberRole::Candidate, state));
        Ok(claim)
    }

    /// Returns whether the driver's `error` means that the other member has the node, or may take it.
    fn is_handover(&self, error: &anyhow::Error) -> bool {
        let is_superseded = error.downcast_ref() == Some(&ExitReason::Superseded);
        error.is::<HandoverPending>() || (is_superseded && self.is_member() && !self.is_second_copy.load(Relaxed))
    }

    /// Returns whether the driver's `error` is the regular end of a requested stop.
    pub fn is_stop_with_handover(&self, error: &anyhow::Error) -> bool {
        self.is_handover(error) && *self.is_stopping.borrow()
    }

    /// Converts the driver's `result` into that of the process.
    pub fn finish_process(&self, result: anyhow::Result<()>) -> anyhow::Result<()> {
        if result.as_ref().is_err_and(|error| error.is::<HandoverPending>()) {
            tracing::warn!("{HandoverPending}");
            return Ok(());
        }
        if !result.as_ref().is_err_and(|error| self.is_handover(error)) {
            self.primary.get().into_iter().for_each(|primary| primary.wait_for_standby(self.timeouts));
            let reservation = self.reservation.lock().unwrap().take();
            return result.map_err(|error| match (error.downcast_ref(), reservation) {
                (Some(ExitReason::Superseded), Some(reservation)) => reservation.into(),
                _ => error,
            });
        }
        let result =
            self.update_membership(|membership| (membership.was_refused, membership.is_forced) = (true, false));
        if !*self.is_stopping.borrow() {
            return result.and(Err(Demoted.into()));
        }
        // The ledger then refuses the next start once more.
        result.unwrap_or_else(|error| tracing::warn!("{error:#}"));
        Ok(())
    }

    /// Reports whether the witness has proved, at an opening of the WAL, that no write is missing.
    pub fn record_disk_proof(&self, is_proven: bool) {
        self.may_be_rolled_back.fetch_or(!is_proven, Relaxed);
    }

    pub fn create_ledger_client(&self) -> LedgerClient {
        let endpoint = &self.config.ledger;
        LedgerClient::new(self.keyring.clone(), endpoint.network_id, endpoint.addresses.clone())
            .with_follower_relay(self.needs_ledger_relay.load(Relaxed))
    }

    pub fn is_member(&self) -> bool {
        self.is_member.load(Relaxed)
    }

    pub fn get_status(&self) -> StandbyStatus {
        let mut status = self.status.borrow().clone();
        status.awaited_record_count = self.primary.get().map_or(0, |primary| primary.count_awaited_records());
        status.warning = describe_risk(&status).or_else(|| self.describe_fault()).map(String::from);
        status
    }

    /// Fails unless this process may answer for the node. A switchover waits for the returned guard.
    pub async fn admit_request(&self) -> Result<RwLockReadGuard<'_, ()>, ApiError> {
        let guard = self.requests.read().await;
        let status = self.confirm_status().await;
        let message = match (status.role, status.partner_address) {
            (MemberRole::Primary, _) => return Ok(guard),
            (MemberRole::Standby, Some(address)) if status.state == StandbyState::Disconnected => {
                format!(
                    "this member is a standby, and waits for the member at {address}, which may have newer data; {PROMOTION_HINT}"
                )
            }
            (MemberRole::Standby, Some(address)) => format!("this member is the standby of the primary at {address}"),
            (MemberRole::Standby, None) => format!(
                "this member is a standby, and has not reached a primary, which may have newer data; {PROMOTION_HINT}"
            ),
            (MemberRole::Candidate, _) => "the ledger has not confirmed that this member is the primary".into(),
        };
        Err(ApiError::new(ErrorCode::NotPrimary, message))
    }

    /// Fails while an empty data directory may hide the payments, invoices and forwards that another process has.
    pub async fn require_node_records(&self) -> Result<(), ApiError> {
        if self.may_replace_lost_disk.load(Relaxed) {
            self.wait_for_status(FIRST_GRANT_TIMEOUT, |status| status.role == MemberRole::Primary).await;
        }
        let message = "data_directory was empty, and the ledger has not confirmed that no other process runs this node";
        if self.may_replace_lost_disk.load(Relaxed) {
            Err(ApiError::new(ErrorCode::Unavailable, message))
        } else {
            Ok(())
        }
    }

    /// Returns `result` once it is certain that no takeover has preceded the first poll, and never otherwise.
    pub async fn confirm_result<T>(&self, result: impl Future<Output = T>) -> T {
        match self.primary.get() {
            Some(primary) => tokio::join!(primary.confirm_role(), result).1,
            None => result.await,
        }
    }

    /// Returns the status, with the role `Primary` only if no takeover has preceded the call.
    async fn confirm_status(&self) -> StandbyStatus {
        loop {
            let status = self.wait_for_status(DECISION_TIMEOUT, |status| status.role != MemberRole::Candidate).await;
            let Some(primary) = self.primary.get().filter(|_| status.role == MemberRole::Primary) else {
                return status;
            };
            let mut receiver = self.status.subscribe();
            tokio::select! {
                () = primary.confirm_role() => return status,
                _ = receiver.wait_for(|status| status.role != MemberRole::Primary) => {}
            }
        }
    }

    /// Like [`Self::hand_over`], but has no effect unless the standby reaches the ledger.
    pub async fn switch_over(&self) -> Result<StandbyStatus, ApiError> {
        let primary = self.get_primary().await?;
        if self.get_status().state == StandbyState::InSync {
            let mut reports = self.can_standby_reach_ledger.subscribe();
            primary.send_command(Command::CheckLedger);
            if timeout(LEDGER_CHECK_TIMEOUT, reports.changed()).await.is_err() || !*reports.borrow() {
                return Err(ApiError::new(ErrorCode::Unavailable, "the standby cannot reach the ledger"));
            }
            if self.is_standby_host_down.load(Relaxed) {
                return Err(ApiError::new(ErrorCode::Unavailable, STANDBY_HOST_FAULT));
            }
        }
        self.hand_over().await
    }

    /// Returns once the standby has the node.
    pub async fn hand_over(&self) -> Result<StandbyStatus, ApiError> {
        // A probe would let a slow standby lose its session before it is asked to take over.
        let primary = self.find_primary()?;
        let refuse = |message| Err(ApiError::new(ErrorCode::Unavailable, message));
        {
            // New requests queue behind a waiting writer.
            let _guard = timeout(REQUEST_GRACE, self.requests.write()).await;
            if !primary.start_handover(self) {
                return refuse("the standby is not in sync");
            }
        }
        let max_duration = Duration::from_millis(2 * self.timeouts.session_ms());
        match self.wait_for_status(max_duration, |status| status.role != MemberRole::Candidate).await.role {
            MemberRole::Standby => Ok(self.get_status()),
            MemberRole::Primary => refuse("the standby did not take over, and this member is still the primary"),
            MemberRole::Candidate => {
                Err(ApiError::new(ErrorCode::Internal, "the ledger has not confirmed the switchover"))
            }
        }
    }

    /// Makes the node one without a standby.
    pub async fn remove_standby(&self) -> Result<StandbyStatus, ApiError> {
        let primary = self.get_primary().await?;
        let is_ledger_reachable = *self.is_ledger_reachable.borrow();
        if !is_ledger_reachable || !primary.remove_standby(self) {
            return Err(ApiError::new(
                ErrorCode::Conflict,
                "the standby is connected, or the ledger is not; stop the standby first",
            ));
        }
        let max_duration = Duration::from_millis(self.timeouts.session_ms());
        let wait_for_removal = async {
            while primary.is_removal_pending() {
                tokio::time::sleep(REMOVAL_POLL_INTERVAL).await;
            }
        };
        let is_removed = timeout(max_duration, wait_for_removal).await.is_ok();
        let status = self.get_status();
        let membership = self.membership.lock().unwrap();
        if !is_removed || (status.role, self.status.borrow().state) != (MemberRole::Primary, StandbyState::Disconnected)
        {
            return Err(ApiError::new(ErrorCode::Internal, "the ledger has not confirmed the removal"));
        }
        self.remove_membership(membership).map_err(|error| ApiError::new(ErrorCode::Internal, error))?;
        Ok(self.get_status())
    }

    pub(super) fn end_membership(&self) -> io::Result<()> {
        self.remove_membership(self.membership.lock().unwrap())
    }

    fn remove_membership(&self, mut membership: MutexGuard<Option<Membership>>) -> io::Result<()> {
        Membership::remove_file(&self.config.data_directory)?;
        _ = fs::remove_file(get_marker_path(&self.config.seed_file));
        *membership = None;
        self.is_member.store(false, Relaxed);
        self.update_status(|status| {
            *status = StandbyStatus { role: status.role, incarnation: status.incarnation, ..StandbyStatus::default() };
        });
        Ok(())
    }

    /// Makes a demotion end the process, and bounds how long a stop waits for the standby and the ledger.
    pub fn request_stop(&self) {
        self.is_stopping.send_replace(true);
    }

    pub async fn wait_for_stop_request(&self) {
        _ = self.is_stopping.subscribe().wait_for(|is_stopping| *is_stopping).await;
    }

    /// Answers the stop requests, unless an earlier call has. `is_clean` says that the clean stop is durable.
    pub async fn report_stop(&self, is_clean: bool) {
        let has_requests = self.is_stop_clean.receiver_count() > 0;
        if self.has_reported_stop() {
            return;
        }
        self.is_stop_clean.send_replace(Some(is_clean));
        if has_requests {
            tokio::time::sleep(STOP_RESPONSE_DELAY).await;
        }
    }

    pub fn has_reported_stop(&self) -> bool {
        self.is_stop_clean.borrow().is_some()
    }

    /// Returns the argument of [`Self::report_stop`].
    pub async fn wait_for_stop(&self) -> bool {
        self.is_stop_clean.subscribe().wait_for(Option::is_some).await.is_ok_and(|is_clean| *is_clean == Some(true))
    }

    pub fn set_isolated(&self, is_isolated: bool) {
        self.is_isolated.send_replace(is_isolated);
    }

    /// Reports the settings in effect, which the standby inherits.
    pub fn send_settings(&self, message: SettingsMessage) {
        if std::mem::replace(&mut *self.settings.lock().unwrap(), message.clone()) != message {
            self.primary.get().into_iter().for_each(|primary| primary.send_command(Command::SendSettings));
        }
    }

    pub fn get_settings_toml(&self) -> String {
        self.settings.lock().unwrap().toml.clone()
    }

    pub fn subscribe_to_status(&self) -> watch::Receiver<StandbyStatus> {
        self.status.subscribe()
    }

    /// Returns the configuration file as of the start.
    pub(super) fn get_config(&self) -> Arc<NodeConfig> {
        Arc::clone(&self.config)
    }

    pub(super) fn get_membership(&self) -> Membership {
        self.membership.lock().unwrap().clone().unwrap_or_default()
    }

    /// Durably makes this process a member, and applies `update`.
    pub(super) fn update_membership(&self, update: impl FnOnce(&mut Membership)) -> anyhow::Result<()> {
        let (mut stored, config) = (self.membership.lock().unwrap(), self.get_config());
        let mut membership = stored.clone().unwrap_or_default();
        update(&mut membership);
        self.is_member.store(true, Relaxed);
        if stored.is_none() {
            crate::unused_seed::remove_marker(&config.seed_file);
            self.update_status(|status| status.state = StandbyState::Disconnected);
        }
        if stored.as_ref().map(Membership::is_joining) != Some(membership.is_joining()) {
            let path = get_marker_path(&config.seed_file);
            let content = if membership.is_joining() { self.member.address.as_bytes() } else { &[] };
            if let Err(error) = sablewire_store::files::replace_private_file(&path, content) {
                tracing::warn!(?path, %error, "cannot create the marker; after a loss of data_directory, start with --standby");
            }
        }
        if stored.as_ref() != Some(&membership) {
            membership.write_file(&config.data_directory)?;
            *stored = Some(membership);
        }
        Ok(())
    }

    pub(super) fn set_partner(&self, partner: &Member) -> anyhow::Result<()> {
        self.update_membership(|membership| membership.partner_api_address.clone_from(&partner.api_address))?;
        self.update_status(|status| {
            status.partner_address = Some(partner.address.clone());
            status.partner_api_address.clone_from(&partner.api_address);
        });
        Ok(())
    }

    pub(super) fn update_status(&self, update: impl FnOnce(&mut StandbyStatus)) {
        self.status.send_modify(update);
    }

    /// Describes what keeps a pair that is in sync from serving or from a takeover.
    fn describe_fault(&self) -> Option<&'static str> {
        let faults = [
            (self.is_storage_stalled.load(Relaxed), "this member's disk or host daemon has stalled"),
            (!*self.is_ledger_reachable.borrow(), "this member cannot reach the ledger, which a failover needs"),
            (!*self.can_standby_reach_ledger.borrow(), "the standby cannot reach the ledger, so it cannot take over"),
            (self.is_standby_host_down.load(Relaxed), STANDBY_HOST_FAULT),
        ];
        faults.into_iter().find_map(|(has_fault, message)| (has_fault && self.is_member()).then_some(message))
    }

    async fn get_primary(&self) -> Result<&PrimaryHandle, ApiError> {
        if self.is_member() {
            drop(self.admit_request().await?);
        }
        self.find_primary()
    }

    fn find_primary(&self) -> Result<&PrimaryHandle, ApiError> {
        let primary = self.primary.get().filter(|_| self.is_member());
        Ok(primary.ok_or_else(|| ApiError::new(ErrorCode::NotFound, "the node has no standby"))?)
    }

    /// Returns the status once it satisfies `condition`, or after `max_duration`.
    async fn wait_for_status(&self, max_duration: Duration, condition: fn(&StandbyStatus) -> bool) -> StandbyStatus {
        let mut receiver = self.status.subscribe();
        _ = timeout(max_duration, async { receiver.wait_for(condition).await.is_ok() }).await;
        self.status.borrow().clone()
    }
}

fn describe_risk(status: &StandbyStatus) -> Option<&'static str> {
    match (status.role, status.state) {
        (_, StandbyState::Absent) => None,
        (MemberRole::Candidate, _) => Some("this member serves nothing until the ledger names the primary"),
        (_, StandbyState::InSync) => None,
        (_, StandbyState::CatchingUp) => Some("the standby is catching up, and cannot take over yet"),
        (_, StandbyState::Disconnected) => {
            Some("the standby is not connected to a primary, so no record is replicated")
        }
    }
}

/// Returns the address at which a client of the other member reaches this one's API.
fn find_api_address(config: &NodeConfig) -> Option<String> {
    let (address, announced_address) = (config.api.listen_address, config.get_announced_address());
    if address.ip().is_unspecified() {
        return Some(format!("{}:{}", announced_address.rsplit_once(':')?.0, address.port()));
    }
    // A loopback address would name another process on the other member's machine.
    let is_one_machine =
        announced_address.parse().is_ok_and(|address: std::net::SocketAddr| address.ip().is_loopback());
    (is_one_machine || !address.ip().is_loopback()).then(|| address.to_string())
}
