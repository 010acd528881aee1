//! Detects jamming from the outcomes of forwards and from slow HTLCs. It needs no timer, and no memory without a jam.
//!
//! A peer that has stopped fills its channel like a jam. An alert therefore starts only once the peer has answered.

mod depletion;
mod file;
mod incident;
#[cfg(test)]
mod tests;
mod window;

use std::{collections::VecDeque, mem, path::Path};

use foldhash::HashMap;
use sablewire_api::{AlertCounts, AlertKind, Bucket, ForwardError, ForwardEvent, ForwardStatus};
use sablewire_proto::{Msat, Scid, Timestamp, onion::FailureCode};
use sablewire_switch::{ReservationEvent, Switch, UnacknowledgedAdd};

pub use self::incident::{Incident, measure_holdings, remove_idle_sources};
use self::{
    file::AlertFile,
    window::{WINDOW_MS, Window},
};
use crate::{history::get_known_outgoing_scid, limits::MAX_INCIDENT_COUNT};

const SLOT_CHECK_INTERVAL_MS: u64 = 2000;
const MIN_HOLD_MS: u64 = 10_000;
/// A reservation request counts as a failure if no plain lock follows it within this time.
const PLAIN_LOCK_TIMEOUT_MS: u64 = 4000;
/// A peer that leaves an add unacknowledged for this long has paused. The switch asks after 500 ms by default.
const ACKNOWLEDGEMENT_TIMEOUT_MS: u64 = 1000;
/// A peer that has returned gets this long to resolve the HTLCs that waited for it.
const RESUMPTION_GRACE_MS: u64 = 2000;

/// What the detector needs to know about the peers of outgoing channels. The methods are those of [`Switch`].
pub trait PeerActivity {
    fn was_peer_offline(&self, scid: Scid, period_ms: u64) -> bool;
    fn find_unacknowledged_add(&self, scid: Scid) -> Option<UnacknowledgedAdd>;
}

impl PeerActivity for Switch {
    fn was_peer_offline(&self, scid: Scid, period_ms: u64) -> bool {
        Switch::was_peer_offline(self, scid, period_ms)
    }

    fn find_unacknowledged_add(&self, scid: Scid) -> Option<UnacknowledgedAdd> {
        Switch::find_unacknowledged_add(self, scid)
    }
}

/// A window that has reached a threshold, and becomes an alert if the peer acknowledges `sequence` by `deadline`.
struct Suspicion {
    sequence: u64,
    deadline: Timestamp,
}

#[derive(Default)]
pub struct AttackDetector {
    windows: HashMap<Scid, Window>,
    suspicions: HashMap<Scid, Suspicion>,
    depletions: HashMap<Scid, depletion::Depletion>,
    incidents: VecDeque<Incident>,
    slots_checked_at: Timestamp,
    last_reservation_event: Option<ReservationEvent>,
    /// The failed reservation requests that await their plain lock, oldest first, by incoming and outgoing channel.
    unmatched_requests: HashMap<(Scid, Scid), VecDeque<ForwardEvent>>,
    file: AlertFile,
    /// When the unsaved changes of `incidents` are due in the file.
    save_deadline: Option<Timestamp>,
}

impl AttackDetector {
    pub fn load(data_directory: &Path) -> Self {
        let file = AlertFile::new(data_directory);
        Self { incidents: file.read_incidents(), file, ..Self::default() }
    }

    /// Returns the blocking function that stores the alerts: at once if one is new, and within `WINDOW_MS` of other changes.
    pub fn take_due_write(&mut self, now: Timestamp, is_stopping: bool) -> Option<impl FnOnce() + Send + use<>> {
        self.save_deadline.take_if(|deadline| is_stopping || *deadline <= now)?;
        Some(self.file.prepare_write(&self.incidents))
    }

    /// Newest first.
    pub fn incidents(&self) -> impl Iterator<Item = &Incident> {
        self.incidents.iter()
    }

    pub fn record_reservation(&mut self, event: ReservationEvent) {
        self.last_reservation_event = Some(event);
        if let ReservationEvent::PlainLockForwarded { incoming_scid, outgoing_scid } = event
            && let Some(requests) = self.unmatched_requests.get_mut(&(incoming_scid, outgoing_scid))
        {
            requests.pop_front();
        }
    }

    /// Returns the incident that `event` starts or reclassifies, if any.
    pub fn record_event(&mut self, event: &ForwardEvent, peers: &impl PeerActivity) -> Option<Incident> {
        let (reservation_event, scid) = (self.last_reservation_event.take(), get_known_outgoing_scid(event)?);
        let counts = AlertCounts {
            forward_count: 1,
            settled_count: (event.status == ForwardStatus::Settled).into(),
            upfront_fee_msat: event.upfront_fee_msat,
            success_fee_msat: event.success_fee_msat,
            unsettled_fee_msat: if event.status == ForwardStatus::Settled {
                Msat::ZERO
            } else {
                event.upfront_fee_msat
            },
            ..AlertCounts::default()
        };
        self.record_depletion(scid, event);
        match reservation_event {
            Some(ReservationEvent::RequestFailed { forward_index }) if forward_index == event.index => {
                self.add_to_incidents(scid, event, AlertCounts { forward_count: 0, ..counts });
                self.unmatched_requests.entry((event.incoming_scid, scid)).or_default().push_back(event.clone());
                None
            }
            // It also counts for the request that it has matched.
            Some(ReservationEvent::PlainLockFailed { forward_index }) if forward_index == event.index => {
                let first_incident = self.count_request(event, peers);
                self.count_event(event, counts, peers).or(first_incident)
            }
            _ => self.count_event(event, counts, peers),
        }
    }

    /// Counts a failed reservation request, whose fee is already counted.
    fn count_request(&mut self, event: &ForwardEvent, peers: &impl PeerActivity) -> Option<Incident> {
        self.count_event(event, AlertCounts { forward_count: 1, ..AlertCounts::default() }, peers)
    }

    /// Counts the reservation requests whose plain lock is overdue as failures at `now`.
    fn count_unmatched_requests(&mut self, now: Timestamp, peers: &impl PeerActivity) -> Vec<Incident> {
        let mut overdue_events = Vec::new();
        self.unmatched_requests.retain(|_, requests| {
            let is_overdue = |event: &&ForwardEvent| now.0.abs_diff(event.resolved_at_ms.0) >= PLAIN_LOCK_TIMEOUT_MS;
            let overdue_count = requests.iter().take_while(is_overdue).count();
            overdue_events.extend(requests.drain(..overdue_count));
            !requests.is_empty()
        });
        let count_request = |event: ForwardEvent| {
            let received_at_ms = Timestamp(now.0.saturating_sub(event.resolved_at_ms.ms_since(event.received_at_ms)));
            self.count_request(&ForwardEvent { received_at_ms, resolved_at_ms: now, ..event }, peers)
        };
        overdue_events.into_iter().filter_map(count_request).collect()
    }

    fn add_to_incidents(&mut self, scid: Scid, event: &ForwardEvent, counts: AlertCounts) {
        let now = event.resolved_at_ms;
        for incident in self.incidents.iter_mut().filter(|incident| incident.scid == scid && incident.is_active(now)) {
            incident.counts_by_incoming_scid.entry(event.incoming_scid).or_default().add_counts(counts);
            self.save_deadline.get_or_insert(now.add_ms(WINDOW_MS));
        }
    }

    /// Adds `counts`, and the refusal or failure of `event`.
    fn count_event(
        &mut self,
        event: &ForwardEvent,
        counts: AlertCounts,
        peers: &impl PeerActivity,
    ) -> Option<Incident> {
        let (scid, now) = (get_known_outgoing_scid(event)?, event.resolved_at_ms);
        let is_refused = event.refusal.as_ref().is_some_and(|error| {
            error.failure_code() == FailureCode::ChannelCongested
                || matches!(error, ForwardError::BalanceHeld { .. } | ForwardError::LongHoldLimit { .. })
        });
        let (is_failed, age_ms) = (event.status == ForwardStatus::Failed, now.ms_since(event.received_at_ms));
        let counts = AlertCounts { refused_count: is_refused.into(), failed_count: is_failed.into(), ..counts };
        self.add_to_incidents(scid, event, counts);
        if !is_refused && !is_failed {
            self.windows.get_mut(&scid)?.add_counts(event.incoming_scid, counts, false, now);
            return None;
        }
        // The failure of a held HTLC ends a jam that `check_channels` reports, and is no sign of a new one.
        if (is_failed && age_ms >= MIN_HOLD_MS) || peers.was_peer_offline(scid, age_ms) {
            return None;
        }
        let is_congested = is_refused || event.bucket.is_some_and(|bucket| bucket != Bucket::General);
        let window = self.windows.entry(scid).or_default();
        window.add_counts(event.incoming_scid, counts, is_congested, now);
        let kind = window.classify_failures()?;
        let is_operator_limit = matches!(event.refusal, Some(ForwardError::PeerLimitExceeded { .. }));
        let needs_answer = !is_operator_limit && self.find_active_incident(scid, kind, now).is_none();
        match peers.find_unacknowledged_add(scid) {
            // A downstream failure is itself an answer.
            Some(UnacknowledgedAdd { sequence, age_ms }) if needs_answer && !is_failed => {
                let deadline = now.add_ms(ACKNOWLEDGEMENT_TIMEOUT_MS.saturating_sub(age_ms));
                self.suspicions.entry(scid).or_insert(Suspicion { sequence, deadline });
                None
            }
            _ => self.report_window(scid, now),
        }
    }

    fn report_window(&mut self, scid: Scid, now: Timestamp) -> Option<Incident> {
        let kind = self.windows.get(&scid)?.classify_failures()?;
        if self.find_active_incident(scid, kind, now).is_some() {
            return self.merge_incident(Incident::new(scid, kind, now, HashMap::default()));
        }
        let (started_at, counts_by_incoming_scid) = self.windows[&scid].summarize_sources();
        let mut incident = Incident::new(scid, kind, now, counts_by_incoming_scid);
        incident.started_at = started_at;
        self.merge_incident(incident)
    }

    /// Reports the windows whose peer has answered, and discards those whose peer has paused.
    fn resolve_suspicions(&mut self, now: Timestamp, peers: &impl PeerActivity) -> Vec<Incident> {
        let mut incidents = Vec::new();
        for (scid, suspicion) in mem::take(&mut self.suspicions) {
            if now >= suspicion.deadline || peers.was_peer_offline(scid, 0) {
                self.windows.remove(&scid);
            } else if peers.find_unacknowledged_add(scid).is_some_and(|add| add.sequence == suspicion.sequence) {
                self.suspicions.insert(scid, suspicion);
            } else {
                incidents.extend(self.report_window(scid, now));
            }
        }
        incidents
    }

    /// Returns the incidents that acknowledgements, held HTLCs or reservations start. Call it in each cycle, which on an
    /// idle node the ledger heartbeat causes.
    pub fn check_channels(&mut self, switch: &Switch, now: Timestamp) -> Vec<Incident> {
        let mut incidents = self.resolve_suspicions(now, switch);
        if now.ms_since(self.slots_checked_at) < SLOT_CHECK_INTERVAL_MS {
            return incidents;
        }
        self.slots_checked_at = now;
        self.windows.retain(|_, window| window.has_recent_failure(now));
        for incident in self.incidents.iter_mut().filter(|incident| incident.is_active(now)) {
            incident.record_holdings(&measure_holdings(switch, incident.scid));
            incident.usual_fee_rate = incident.usual_fee_rate.or_else(|| switch.estimate_fee_rate(incident.scid));
        }
        incidents.extend(self.count_unmatched_requests(now, switch));
        incidents.extend(self.check_depletions(switch, now));
        for (scid, kind, incoming_scids) in switch.list_held_channels(MIN_HOLD_MS) {
            if !switch.was_peer_offline(scid, RESUMPTION_GRACE_MS) {
                let counts = incoming_scids.into_iter().map(|scid| (scid, AlertCounts::default())).collect();
                incidents.extend(self.merge_incident(Incident::new(scid, kind, now, counts)));
            }
        }
        incidents
    }

    /// A flood, a depletion and a jam are separate incidents.
    fn find_active_incident(&self, scid: Scid, kind: AlertKind, now: Timestamp) -> Option<usize> {
        let classify = |kind| matches!(kind, AlertKind::FailureFlood | AlertKind::Depleted).then_some(kind);
        self.incidents.iter().position(|incident| {
            incident.scid == scid && classify(incident.kind) == classify(kind) && incident.is_active(now)
        })
    }

    /// Extends the active incident of `update`'s channel, or adds `update`. Returns the incident if it is new or has a new kind.
    fn merge_incident(&mut self, update: Incident) -> Option<Incident> {
        let now = update.updated_at;
        let incident = if let Some(index) = self.find_active_incident(update.scid, update.kind, now) {
            let incident = &mut self.incidents[index];
            incident.updated_at = now;
            self.save_deadline.get_or_insert(now.add_ms(WINDOW_MS));
            incident.update_kind(update.kind, now).then(|| incident.clone())?
        } else {
            if self.incidents.len() >= MAX_INCIDENT_COUNT {
                let ended_index = self.incidents.iter().rposition(|incident| !incident.is_active(now))?;
                self.incidents.remove(ended_index);
            }
            self.incidents.push_front(update.clone());
            update
        };
        self.save_deadline = Some(Timestamp(0));
        Some(incident)
    }
}
