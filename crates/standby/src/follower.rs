//! The standby's end: which session it follows, and when it asks for the node.

use sablewire_proto::ledger::{DiskClaim, Member, SessionId, StandbyRecord, StandbyRequest};

use crate::Timeouts;

/// What a member's disk says about itself.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct ReplicaState {
    /// The last session that it has accepted. Store it before any data of that session.
    pub session: Option<SessionId>,
    /// It has that session's first checkpoint, and nothing suggests that a later write is missing.
    pub is_current: bool,
}

/// A returned [`DiskClaim`] ends it. The process first closes its session and acknowledges nothing afterwards, which is
/// the fence, and then starts the node with that claim.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Follower {
    timeouts: Timeouts,
    member: Member,
    replica: ReplicaState,
    /// `None` without a connection to the primary.
    heard_at_ms: Option<u64>,
    next_request_ms: u64,
    /// The newest result of [`crate::Replicator::withdraw_clear`].
    withdrawal: Option<StandbyRecord>,
}

impl Follower {
    pub fn new(timeouts: Timeouts, member: Member, replica: ReplicaState) -> Self {
        Self { timeouts, member, replica, heard_at_ms: None, next_request_ms: 0, withdrawal: None }
    }

    /// Returns the session whose connection is open.
    pub fn get_session(&self) -> Option<SessionId> {
        self.heard_at_ms.and(self.replica.session)
    }

    /// Returns whether `session` replaces the current one. A delayed or superseded primary must not overwrite a disk that
    /// is in sync. The pair uses the primary's `timeouts`.
    pub fn accept_session(&mut self, session: SessionId, timeouts: Timeouts, now_ms: u64) -> bool {
        let is_newer = Some(session) > self.replica.session;
        if is_newer {
            self.replica = ReplicaState { session: Some(session), is_current: false };
            (self.timeouts, self.heard_at_ms) = (timeouts, Some(now_ms));
        }
        is_newer
    }

    /// Returns whether `session` continues on a new connection. That is a stalled link to the ledger and the primary, because
    /// no claim has been returned. The caller must have received the session's records itself, in this process.
    pub fn resume_session(&mut self, session: SessionId, now_ms: u64) -> bool {
        let is_resumed = self.replica == ReplicaState { session: Some(session), is_current: true };
        if is_resumed {
            self.heard_at_ms = Some(now_ms);
        }
        is_resumed
    }

    /// Reports that a checkpoint of the session is durable, together with every record received after it.
    pub fn complete_checkpoint(&mut self) {
        self.replica.is_current = true;
    }

    /// Reports any message of the session.
    pub fn handle_message(&mut self, now_ms: u64) {
        self.heard_at_ms = self.heard_at_ms.map(|_| now_ms);
    }

    /// Reports that the session's connection is closed.
    pub fn end_session(&mut self) {
        (self.heard_at_ms, self.next_request_ms) = (None, 0);
    }

    /// Handles the primary's request to take over.
    pub fn handle_handover(&self) -> Option<DiskClaim> {
        let session = self.get_session().filter(|_| self.replica.is_current)?;
        Some(DiskClaim::Takeover(session))
    }

    pub fn handle_withdrawal(&mut self, update: StandbyRecord) {
        self.withdrawal = Some(update);
    }

    /// Returns the request that voids or undoes a clear that the silent primary has withdrawn.
    pub fn build_withdrawal_request(&self, record: &StandbyRecord, now_ms: u64) -> Option<StandbyRequest> {
        let update = self.find_pending_withdrawal(record).filter(|_| self.is_primary_silent(now_ms))?;
        Some(StandbyRequest::Update(StandbyRecord { version: record.version + 1, ..update.clone() }))
    }

    /// Returns `withdrawal` if its clear is `record`, or can still follow it.
    fn find_pending_withdrawal(&self, record: &StandbyRecord) -> Option<&StandbyRecord> {
        self.withdrawal.as_ref().filter(|update| {
            self.replica == ReplicaState { session: update.synced_session, is_current: true }
                && record.incarnation == update.incarnation
                && (record.version + 2 == update.version
                    || (record.version + 1 == update.version && record.synced_session.is_none()))
        })
    }

    pub fn handle_ledger_connected(&mut self) {
        self.next_request_ms = 0;
    }

    /// Returns when [`Self::poll_ledger_request`] is due.
    pub fn poll_timeout(&self) -> u64 {
        self.next_request_ms.max(self.get_failure_time_ms())
    }

    pub fn poll_ledger_request(&mut self, now_ms: u64) -> Option<StandbyRequest> {
        (now_ms >= self.poll_timeout()).then(|| {
            self.next_request_ms = now_ms + self.timeouts.query_interval_ms();
            StandbyRequest::Offer(self.member.clone())
        })
    }

    /// Handles a record from the ledger, of any age. A silent session stays open until one arrives, so that it can
    /// continue if the ledger is unreachable too.
    pub fn handle_record(&self, record: &StandbyRecord, now_ms: u64) -> Option<DiskClaim> {
        let ReplicaState { session, is_current } = self.replica;
        if !self.is_primary_silent(now_ms) || self.find_pending_withdrawal(record).is_some() {
            return None;
        }
        if let Some(synced_session) = record.synced_session {
            return (is_current && session == Some(synced_session)).then_some(DiskClaim::Takeover(synced_session));
        }
        // This member has had a grant that its disk does not show: it crashed during a takeover, or the disk is old.
        let is_primary = record.primary.address == self.member.address
            && session.is_none_or(|session| session.incarnation < record.incarnation);
        is_primary.then_some(if is_current { DiskClaim::Current } else { DiskClaim::Stale })
    }

    /// Returns whether the primary has no session, or has exceeded the failure timeout.
    pub fn is_primary_silent(&self, now_ms: u64) -> bool {
        now_ms >= self.get_failure_time_ms()
    }

    fn get_failure_time_ms(&self) -> u64 {
        self.heard_at_ms.map_or(0, |heard_at_ms| heard_at_ms + self.timeouts.failure_ms)
    }
}
