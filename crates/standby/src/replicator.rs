//! The primary's end: which records may be confirmed, and what the ledger must say first.

use sablewire_proto::ledger::{Member, SessionId, StandbyRecord, StandbyRequest};

use crate::Timeouts;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum ReplicationState {
    /// No session is in sync, or can become so.
    Alone,
    /// The standby receives a checkpoint, and then the records through `target`. No output waits for it.
    CatchingUp {
        target: Option<u64>,
    },
    /// Outputs wait for the standby, which may lack records through `target` that were confirmed without it.
    Converging {
        target: u64,
    },
    /// The update that sets the in-sync flag may have been sent.
    Publishing,
    InSync,
    /// The standby has been asked to take over.
    HandingOver {
        deadline_ms: u64,
    },
    /// Outputs wait for the standby until the ledger shows a newer version without the flag.
    Clearing,
    /// Another process has a newer grant. No further record is confirmed.
    Superseded,
}

/// Runs in a process that has a grant.
///
/// The caller sends each submitted record on the current session, and releases a record's outputs once it is durable
/// locally and within [`Self::get_release_limit`]. It closes the session's connection when [`Self::get_session`] ends.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Replicator {
    timeouts: Timeouts,
    member: Member,
    /// Of the current or the last session.
    standby: Option<Member>,
    session: SessionId,
    state: ReplicationState,
    /// The newest that the ledger has shown.
    record: Option<StandbyRecord>,
    is_request_pending: bool,
    /// The ledger still lists a standby that is to be removed. No output waits for that.
    is_removal_pending: bool,
    /// In `Clearing`, the standby acknowledges again.
    has_link_recovered: bool,
    /// The standby may set the flag again after the next version, so that version ends no wait.
    is_clear_withdrawn: bool,
    submitted_sequence: u64,
    acknowledged_sequence: u64,
    heard_at_ms: u64,
}

use ReplicationState::*;

impl Replicator {
    pub fn new(timeouts: Timeouts, member: Member, incarnation: u64, submitted_sequence: u64) -> Self {
        Self {
            timeouts,
            member,
            standby: None,
            session: SessionId { incarnation, index: 0 },
            state: Alone,
            record: None,
            is_request_pending: false,
            is_removal_pending: false,
            has_link_recovered: false,
            is_clear_withdrawn: false,
            submitted_sequence,
            acknowledged_sequence: 0,
            heard_at_ms: 0,
        }
    }

    pub fn get_state(&self) -> ReplicationState {
        self.state
    }

    pub fn get_session(&self) -> Option<SessionId> {
        (!matches!(self.state, Alone | Superseded)).then_some(self.session)
    }

    /// Returns the newest record that may be confirmed, or `None` if the local copy suffices.
    pub fn get_release_limit(&self) -> Option<u64> {
        (!matches!(self.state, Alone | CatchingUp { .. })).then_some(self.acknowledged_sequence)
    }

    /// Returns the number of records for which outputs await the standby.
    pub fn count_awaited_records(&self) -> u64 {
        self.get_release_limit().map_or(0, |limit| self.submitted_sequence.saturating_sub(limit))
    }

    /// Call it before any output of the record is released.
    pub fn submit_record(&mut self, sequence: u64) {
        self.submitted_sequence = sequence;
    }

    /// Starts a session with `standby`, unless one exists. It must get every record that is submitted from now on.
    pub fn start_session(&mut self, standby: Member, now_ms: u64) -> Option<SessionId> {
        (self.state == Alone && self.record.is_some() && standby.address != self.member.address).then(|| {
            self.session.index += 1;
            self.is_removal_pending = false;
            (self.state, self.standby) = (CatchingUp { target: None }, Some(standby));
            (self.acknowledged_sequence, self.heard_at_ms) = (0, now_ms);
            self.session
        })
    }

    /// Handles a message of the standby. `sequence` is its newest durable record, or `None` before its first checkpoint.
    pub fn handle_acknowledgement(&mut self, session: SessionId, sequence: Option<u64>, now_ms: u64) {
        if self.get_session() != Some(session) {
            return;
        }
        self.heard_at_ms = now_ms;
        self.has_link_recovered = self.state == Clearing;
        let Some(sequence) = sequence else { return };
        self.acknowledged_sequence = self.acknowledged_sequence.max(sequence);
        // The backlog of the checkpoint is written before outputs start to wait.
        if self.state == (CatchingUp { target: None }) {
            self.state = CatchingUp { target: Some(self.submitted_sequence) };
        }
        if matches!(self.state, CatchingUp { target: Some(target) } if target <= sequence) {
            self.state = Converging { target: self.submitted_sequence };
        }
        if matches!(self.state, Converging { target } if target <= sequence) {
            (self.state, self.is_request_pending) = (Publishing, false);
        }
    }

    /// Handles the failure of the session's connection.
    pub fn end_session(&mut self, session: SessionId) {
        match &mut self.state {
            _ if self.session != session => {}
            // A standby that takes over closes the connection, and then only has to replay its WAL.
            HandingOver { deadline_ms } => *deadline_ms = self.heard_at_ms + 3 * self.timeouts.failure_ms,
            _ => self.abandon_session(),
        }
    }

    /// Returns whether the standby is in sync. The caller then asks it to take over.
    pub fn start_handover(&mut self, now_ms: u64) -> bool {
        let is_in_sync = self.state == InSync;
        if is_in_sync {
            self.state = HandingOver { deadline_ms: now_ms + self.timeouts.session_ms() };
        }
        is_in_sync
    }

    /// Starts to remove the standby from the ledger's record. Returns false if it has a session.
    pub fn remove_standby(&mut self) -> bool {
        let Some(record) = self.record.as_ref().filter(|_| self.state == Alone) else { return false };
        if record.standby.is_some() {
            (self.is_removal_pending, self.standby, self.is_request_pending) = (true, None, false);
        }
        true
    }

    pub fn is_removal_pending(&self) -> bool {
        self.is_removal_pending
    }

    /// Returns whether records are confirmed in `Clearing`, although the ledger has not answered.
    pub fn has_link_recovered(&self) -> bool {
        self.has_link_recovered
    }

    /// Once the link has recovered, returns the update that undoes the clear in flight. The caller sends it to the standby, which
    /// can then take over although the ledger applies that clear after this process has ended.
    pub fn withdraw_clear(&mut self) -> Option<StandbyRecord> {
        let version = self.record.as_ref().filter(|_| self.has_link_recovered)?.version;
        self.is_clear_withdrawn = true;
        Some(self.build_update(version + 2, true))
    }

    pub fn poll_timeout(&self) -> Option<u64> {
        match self.state {
            CatchingUp { .. } => Some(self.heard_at_ms + self.timeouts.session_ms()),
            Converging { .. } | Publishing | InSync => Some(self.heard_at_ms + self.timeouts.acknowledgement_ms()),
            Clearing if self.has_link_recovered => Some(self.heard_at_ms + self.timeouts.acknowledgement_ms()),
            HandingOver { deadline_ms } => Some(deadline_ms),
            Alone | Clearing | Superseded => None,
        }
    }

    pub fn handle_timeout(&mut self, now_ms: u64) {
        if self.poll_timeout().is_some_and(|deadline_ms| deadline_ms <= now_ms) {
            self.abandon_session();
        }
    }

    /// Reports a new connection to the ledger, on which an unanswered request is repeated.
    pub fn handle_ledger_connected(&mut self) {
        self.is_request_pending = false;
    }

    pub fn poll_ledger_request(&mut self) -> Option<StandbyRequest> {
        let request = match (&self.record, self.state) {
            _ if self.is_request_pending => return None,
            (None, _) => StandbyRequest::Query,
            (_, Alone) if !self.is_removal_pending => return None,
            (Some(record), Alone | Publishing | Clearing) => {
                StandbyRequest::Update(self.build_update(record.version + 1, self.state == Publishing))
            }
            _ => return None,
        };
        self.is_request_pending = true;
        Some(request)
    }

    /// Handles a record from the ledger. Records may arrive in any order.
    pub fn handle_record(&mut self, record: StandbyRecord) {
        let get_rank = |record: &StandbyRecord| (record.incarnation, record.version);
        if record.incarnation < self.session.incarnation
            || self.record.as_ref().is_some_and(|known| get_rank(&record) <= get_rank(known))
        {
            return;
        }
        self.state = match self.state {
            Alone | CatchingUp { .. } if record.incarnation > self.session.incarnation => {
                self.acknowledged_sequence = 0;
                Superseded
            }
            _ if record.incarnation > self.session.incarnation => Superseded,
            Publishing if record.synced_session == Some(self.session) => InSync,
            Clearing if self.is_clear_withdrawn && self.has_link_recovered => Publishing,
            Clearing if !self.is_clear_withdrawn && record.synced_session.is_none() => Alone,
            state => state,
        };
        self.is_removal_pending &= record.standby.is_some();
        self.has_link_recovered &= self.state == Clearing;
        (self.record, self.is_request_pending, self.is_clear_withdrawn) = (Some(record), false, false);
    }

    fn build_update(&self, version: u64, is_in_sync: bool) -> StandbyRecord {
        StandbyRecord {
            version,
            incarnation: self.session.incarnation,
            primary: self.member.clone(),
            standby: self.standby.clone(),
            synced_session: is_in_sync.then_some(self.session),
        }
    }

    fn abandon_session(&mut self) {
        self.has_link_recovered = false;
        match self.state {
            CatchingUp { .. } | Converging { .. } => self.state = Alone,
            // Raising the version also voids an update that is still in flight.
            Publishing | InSync | HandingOver { .. } => {
                (self.state, self.is_request_pending) = (Clearing, false);
            }
            _ => {}
        }
    }
}
