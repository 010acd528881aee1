//! Detects jamming from the outcomes of forwards and from slow HTLCs. It needs no timer, and no memory without a jam.

use std::{cmp::Reverse, collections::VecDeque};

use foldhash::HashMap;
use sablewire_api::{AlertKind, AlertSource, Bucket, ForwardError, ForwardEvent, ForwardStatus, HtlcState};
use sablewire_proto::{Msat, NodeId, Scid, Timestamp, onion::FailureCode};
use sablewire_switch::{ReservationEvent, Switch};

use crate::{history::get_known_outgoing_scid, limits::MAX_INCIDENT_COUNT};

const WINDOW_MS: u64 = 10_000;
/// The step by which a window slides.
const INTERVAL_MS: u64 = 100;
const MIN_CONGESTED_COUNT: u64 = 20;
const MIN_FAILED_COUNT: u64 = 100;
const SLOT_CHECK_INTERVAL_MS: u64 = 2000;
const MIN_HOLD_MS: u64 = 10_000;
/// A reservation request counts as a failure if no plain lock follows it within this time.
const PLAIN_LOCK_TIMEOUT_MS: u64 = 4000;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct FailureCounts {
    /// Refusals for congestion or held balance, including those that observe-only mode did not enforce.
    pub refused_count: u64,
    pub failed_count: u64,
}

/// The pending forwards from one incoming channel to one outgoing channel.
#[derive(Clone, Copy, Debug, Default)]
pub struct Holding {
    pub htlc_count: u64,
    pub amount: Msat,
    /// The greater of their shares of the outgoing channel's slots and of its liquidity.
    share_ppm: u64,
}

/// Returns the holdings on `outgoing_scid`, by incoming channel.
pub fn measure_holdings(switch: &Switch, outgoing_scid: Scid) -> HashMap<Scid, Holding> {
    let mut holdings = HashMap::<Scid, Holding>::default();
    let Some(channel) = switch.find_channel(outgoing_scid) else { return holdings };
    let mut balance = channel.local_balance_msat;
    for htlc in switch.list_channel_htlcs(outgoing_scid) {
        if let (false, HtlcState::Pending, Some(scid)) = (htlc.is_incoming, htlc.state, htlc.linked_scid) {
            let holding = holdings.entry(scid).or_default();
            holding.htlc_count += 1;
            holding.amount += htlc.amount_msat;
            balance += htlc.amount_msat;
        }
    }
    let compute_share_ppm = |used: u64, limit: u64| (1e6 * used as f64 / limit.max(used).max(1) as f64) as u64;
    for holding in holdings.values_mut() {
        holding.share_ppm = compute_share_ppm(holding.htlc_count, channel.policy.max_htlc_count.into())
            .max(compute_share_ppm(holding.amount.0, balance.min(channel.policy.max_in_flight_msat).0));
    }
    holdings
}

/// Removes the ranked `sources` without a refused, failed or pending HTLC. The first stays, because it has held the most.
pub fn remove_idle_sources(sources: &mut Vec<AlertSource>) {
    let first_scid = sources.first().map(|source| source.scid);
    sources.retain(|source| {
        Some(source.scid) == first_scid || source.refused_count + source.failed_count + source.pending_htlc_count > 0
    });
}

/// Consecutive windows in which one outgoing channel exceeded a threshold.
#[derive(Clone, Debug)]
pub struct Incident {
    pub scid: Scid,
    pub kind: AlertKind,
    /// When the threshold of `kind` was last exceeded.
    kind_updated_at: Timestamp,
    pub started_at: Timestamp,
    pub updated_at: Timestamp,
    pub counts_by_incoming_scid: HashMap<Scid, FailureCounts>,
    /// The sums of `Holding::share_ppm` over the slot checks, which keep the ranking after the HTLCs have resolved.
    share_sums_by_incoming_scid: HashMap<Scid, u64>,
}

impl Incident {
    fn new(scid: Scid, kind: AlertKind, now: Timestamp, counts_by_incoming_scid: HashMap<Scid, FailureCounts>) -> Self {
        let share_sums_by_incoming_scid = HashMap::default();
        Self {
            scid,
            kind,
            kind_updated_at: now,
            started_at: now,
            updated_at: now,
            counts_by_incoming_scid,
            share_sums_by_incoming_scid,
        }
    }

    /// Sorts `sources` by what each peer has held during the incident and holds now, over all its channels. Refusals
    /// only break ties, because a jam's victims have the most. A flood holds almost nothing, so its failures come first.
    pub fn rank_sources(&self, sources: &mut [AlertSource], holdings: &HashMap<Scid, Holding>) {
        let sum_shares = |scid: Scid| {
            self.share_sums_by_incoming_scid.get(&scid).unwrap_or(&0)
                + holdings.get(&scid).map_or(0, |holding| holding.share_ppm)
        };
        let mut peer_sums = HashMap::<NodeId, u64>::default();
        sources.iter().for_each(|source| *peer_sums.entry(source.peer).or_default() += sum_shares(source.scid));
        sources.sort_by_key(|&AlertSource { scid, peer, failed_count, refused_count, .. }| {
            let flood_count = if self.is_flood() { failed_count } else { 0 };
            (Reverse((flood_count, peer_sums[&peer], sum_shares(scid), failed_count, refused_count)), scid)
        });
    }

    fn record_holdings(&mut self, holdings: &HashMap<Scid, Holding>) {
        for (&scid, holding) in holdings {
            self.counts_by_incoming_scid.entry(scid).or_default();
            *self.share_sums_by_incoming_scid.entry(scid).or_default() += holding.share_ppm;
        }
    }

    /// Returns whether `kind` replaces the incident's. Held HTLCs are the cause of congestion, so they take precedence.
    fn update_kind(&mut self, kind: AlertKind, now: Timestamp) -> bool {
        let is_replaced = kind != self.kind
            && (self.kind == AlertKind::Congestion || now.ms_since(self.kind_updated_at) >= WINDOW_MS);
        if is_replaced || kind == self.kind {
            (self.kind, self.kind_updated_at) = (kind, now);
        }
        is_replaced
    }

    fn is_flood(&self) -> bool {
        self.kind == AlertKind::FailureFlood
    }

    pub fn is_active(&self, now: Timestamp) -> bool {
        now.ms_since(self.updated_at) < 2 * WINDOW_MS
    }
}

#[derive(Default)]
struct Interval {
    started_at: Timestamp,
    settled_count: u64,
    failed_count: u64,
    /// Refusals, and downstream failures outside the general bucket: a later hop refuses on this node's signal.
    congested_count: u64,
    /// The failures that no incident includes yet.
    unreported_counts: HashMap<Scid, FailureCounts>,
}

/// The intervals of one outgoing channel that overlap the last `WINDOW_MS`, oldest first.
#[derive(Default)]
struct Window(VecDeque<Interval>);

impl Window {
    /// Removes the expired intervals, and returns the one that contains `now`.
    fn advance_time(&mut self, now: Timestamp) -> &mut Interval {
        while self.0.front().is_some_and(|interval| now.ms_since(interval.started_at) >= WINDOW_MS + INTERVAL_MS) {
            self.0.pop_front();
        }
        if self.0.back().is_none_or(|interval| now.ms_since(interval.started_at) >= INTERVAL_MS) {
            self.0.push_back(Interval { started_at: now, ..Interval::default() });
        }
        self.0.back_mut().expect("an interval contains `now`")
    }

    fn sum_counts(&self, get_count: impl Fn(&Interval) -> u64) -> u64 {
        self.0.iter().map(get_count).sum()
    }
}

#[derive(Default)]
pub struct AttackDetector {
    windows: HashMap<Scid, Window>,
    incidents: VecDeque<Incident>,
    slots_checked_at: Timestamp,
    last_reservation_event: Option<ReservationEvent>,
    /// The failed reservation requests that await their plain lock, oldest first, by incoming and outgoing channel.
    unmatched_requests: HashMap<(Scid, Scid), VecDeque<ForwardEvent>>,
}

impl FailureCounts {
    pub fn add_counts(&mut self, other: Self) {
        self.refused_count += other.refused_count;
        self.failed_count += other.failed_count;
    }
}

impl AttackDetector {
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
    pub fn record_event(&mut self, event: &ForwardEvent) -> Option<Incident> {
        match self.last_reservation_event.take() {
            Some(ReservationEvent::RequestFailed { forward_index }) if forward_index == event.index => {
                let scids = (event.incoming_scid, get_known_outgoing_scid(event)?);
                self.unmatched_requests.entry(scids).or_default().push_back(event.clone());
                None
            }
            // It also counts for the request that it has matched.
            Some(ReservationEvent::PlainLockFailed { forward_index }) if forward_index == event.index => {
                let first_incident = self.count_event(event);
                self.count_event(event).or(first_incident)
            }
            _ => self.count_event(event),
        }
    }

    /// Counts the reservation requests whose plain lock is overdue as failures at `now`.
    fn count_unmatched_requests(&mut self, now: Timestamp) -> Vec<Incident> {
        let mut overdue_events = Vec::new();
        self.unmatched_requests.retain(|_, requests| {
            let is_overdue = |event: &&ForwardEvent| now.0.abs_diff(event.resolved_at_ms.0) >= PLAIN_LOCK_TIMEOUT_MS;
            let overdue_count = requests.iter().take_while(is_overdue).count();
            overdue_events.extend(requests.drain(..overdue_count));
            !requests.is_empty()
        });
        let count_request = |event: ForwardEvent| {
            let received_at_ms = Timestamp(now.0.saturating_sub(event.resolved_at_ms.ms_since(event.received_at_ms)));
            self.count_event(&ForwardEvent { received_at_ms, resolved_at_ms: now, ..event })
        };
        overdue_events.into_iter().filter_map(count_request).collect()
    }

    fn count_event(&mut self, event: &ForwardEvent) -> Option<Incident> {
        let (scid, now) = (get_known_outgoing_scid(event)?, event.resolved_at_ms);
        let is_refused = event.refusal.as_ref().is_some_and(|error| {
            error.failure_code() == FailureCode::ChannelCongested || matches!(error, ForwardError::BalanceHeld { .. })
        });
        let is_failed = event.status == ForwardStatus::Failed;
        if event.status == ForwardStatus::Settled
            && let Some(window) = self.windows.get_mut(&scid)
        {
            window.advance_time(now).settled_count += 1;
        }
        if !is_refused && !is_failed {
            return None;
        }

        let counts = FailureCounts { refused_count: is_refused.into(), failed_count: is_failed.into() };
        // The failure of a held HTLC ends a jam that `check_slots` reports, and is no sign of a new one.
        if is_failed && now.ms_since(event.received_at_ms) >= MIN_HOLD_MS {
            let mut incidents = self.incidents.iter_mut();
            let jam =
                incidents.find(|incident| incident.scid == scid && !incident.is_flood() && incident.is_active(now))?;
            jam.counts_by_incoming_scid.entry(event.incoming_scid).or_default().add_counts(counts);
            return None;
        }

        let window = self.windows.entry(scid).or_default();
        let interval = window.advance_time(now);
        interval.failed_count += counts.failed_count;
        interval.congested_count +=
            u64::from(is_refused || event.bucket.is_some_and(|bucket| bucket != Bucket::General));
        interval.unreported_counts.entry(event.incoming_scid).or_default().add_counts(counts);
        let min_failed_count = MIN_FAILED_COUNT.max(window.sum_counts(|interval| interval.settled_count));
        let kind = if window.sum_counts(|interval| interval.congested_count) >= MIN_CONGESTED_COUNT {
            AlertKind::Congestion
        } else if window.sum_counts(|interval| interval.failed_count) >= min_failed_count {
            AlertKind::FailureFlood
        } else {
            return None;
        };

        let started_at = window.0[0].started_at;
        let mut counts_by_incoming_scid = HashMap::<Scid, FailureCounts>::default();
        for (incoming_scid, counts) in window.0.iter_mut().flat_map(|interval| interval.unreported_counts.drain()) {
            counts_by_incoming_scid.entry(incoming_scid).or_default().add_counts(counts);
        }
        self.merge_incident(Incident { started_at, ..Incident::new(scid, kind, now, counts_by_incoming_scid) })
    }

    /// Returns the incidents that held HTLCs or reservations start. On an idle node, the ledger heartbeat causes the calls.
    pub fn check_slots(&mut self, switch: &Switch, now: Timestamp) -> Vec<Incident> {
        if now.ms_since(self.slots_checked_at) < SLOT_CHECK_INTERVAL_MS {
            return Vec::new();
        }
        self.slots_checked_at = now;
        for incident in self.incidents.iter_mut().filter(|incident| incident.is_active(now)) {
            incident.record_holdings(&measure_holdings(switch, incident.scid));
        }
        let mut incidents = self.count_unmatched_requests(now);
        let record_channel = |(scid, kind, incoming_scids): (Scid, AlertKind, Vec<Scid>)| {
            let counts_by_incoming_scid =
                incoming_scids.into_iter().map(|scid| (scid, FailureCounts::default())).collect();
            self.merge_incident(Incident::new(scid, kind, now, counts_by_incoming_scid))
        };
        incidents.extend(switch.list_held_channels(MIN_HOLD_MS).filter_map(record_channel));
        incidents
    }

    /// Adds `update` to the active incident of its channel. A flood is a separate incident from a jam.
    /// Returns the incident if it is new or has a new kind.
    fn merge_incident(&mut self, update: Incident) -> Option<Incident> {
        let (scid, now) = (update.scid, update.updated_at);
        if let Some(incident) = self.incidents.iter_mut().find(|incident| {
            incident.scid == scid && incident.is_flood() == update.is_flood() && incident.is_active(now)
        }) {
            incident.updated_at = now;
            for (incoming_scid, counts) in update.counts_by_incoming_scid {
                incident.counts_by_incoming_scid.entry(incoming_scid).or_default().add_counts(counts);
            }
            return incident.update_kind(update.kind, now).then(|| incident.clone());
        }
        if self.incidents.len() == MAX_INCIDENT_COUNT {
            let ended_index = self.incidents.iter().rposition(|incident| !incident.is_active(now))?;
            self.incidents.remove(ended_index);
        }
        self.incidents.push_front(update.clone());
        Some(update)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn record_events(detector: &mut AttackDetector, status: ForwardStatus, count: u64, gap_ms: u64) -> Vec<AlertKind> {
        let refusal = ForwardError::SlotsFull { scid: Scid(2), slot_limit: 483 };
        let events = (0..count).map(|index| ForwardEvent {
            index,
            status,
            received_at_ms: Timestamp(1_000_000 + index * gap_ms),
            resolved_at_ms: Timestamp(1_000_000 + index * gap_ms),
            incoming_scid: Scid(1),
            outgoing_scid: Some(Scid(2)),
            amount_msat: Msat(1),
            success_fee_msat: Msat(0),
            upfront_fee_msat: Msat(0),
            is_endorsed: false,
            bucket: None,
            refusal: (status == ForwardStatus::LocalFailed).then(|| refusal.clone()),
        });
        events.filter_map(|event| detector.record_event(&event)).map(|incident| incident.kind).collect()
    }

    #[test]
    fn detector_alerts_once_on_bursts_only() {
        for (status, count, gap_ms, expected) in [
            (ForwardStatus::LocalFailed, 19, 1, vec![]),
            (ForwardStatus::LocalFailed, 500, 1000, vec![]),
            (ForwardStatus::LocalFailed, 5000, 10, vec![AlertKind::Congestion]),
            (ForwardStatus::Failed, 99, 1, vec![]),
            (ForwardStatus::Failed, 500, 1, vec![AlertKind::FailureFlood]),
        ] {
            let kinds = record_events(&mut AttackDetector::default(), status, count, gap_ms);
            assert_eq!(kinds, expected, "{count} {status:?} events, {gap_ms} ms apart");
        }
    }

    #[test]
    fn earlier_failure_does_not_split_a_burst() {
        for (bucket, threshold) in [(Bucket::Protected, MIN_CONGESTED_COUNT), (Bucket::General, MIN_FAILED_COUNT)] {
            let mut detector = AttackDetector::default();
            for (time_ms, count) in [(100_000, 1), (108_500, threshold / 2), (110_200, threshold / 2)] {
                let event = ForwardEvent {
                    outgoing_scid: Some(Scid(2)),
                    bucket: Some(bucket),
                    ..ForwardEvent::new(ForwardStatus::Failed, Scid(1), Msat::ZERO, Timestamp(time_ms))
                };
                (0..count).for_each(|_| drop(detector.record_event(&event)));
            }
            let counts: Vec<_> =
                detector.incidents().map(|incident| incident.counts_by_incoming_scid[&Scid(1)].failed_count).collect();
            assert_eq!(counts, [threshold], "{bucket:?}");
        }
    }

    #[test]
    fn detector_ignores_the_ordinary_failures_of_a_busy_channel() {
        let mut detector = AttackDetector::default();
        for _ in 0..20 {
            assert_eq!(record_events(&mut detector, ForwardStatus::Failed, 10, 0), []);
            assert_eq!(record_events(&mut detector, ForwardStatus::Settled, 90, 0), []);
        }
    }

    /// Returns the incidents after `request_count` reservations, each followed by a plain lock with `plain_status`, if any.
    fn record_reservations(request_count: u64, plain_status: Option<ForwardStatus>) -> Vec<AlertKind> {
        let mut detector = AttackDetector::default();
        for _ in 0..request_count {
            detector.record_reservation(ReservationEvent::RequestFailed { forward_index: 0 });
            record_events(&mut detector, ForwardStatus::Failed, 1, 0);
        }
        detector.count_unmatched_requests(Timestamp(1_000_000 + SLOT_CHECK_INTERVAL_MS));
        for status in (0..request_count).filter_map(|_| plain_status) {
            detector.record_reservation(ReservationEvent::PlainLockForwarded {
                incoming_scid: Scid(1),
                outgoing_scid: Scid(2),
            });
            if status == ForwardStatus::Failed {
                detector.record_reservation(ReservationEvent::PlainLockFailed { forward_index: 0 });
            }
            record_events(&mut detector, status, 1, 0);
        }
        detector.count_unmatched_requests(Timestamp(1_000_000 + PLAIN_LOCK_TIMEOUT_MS));
        assert!(detector.unmatched_requests.is_empty());
        detector.incidents().map(|incident| incident.kind).collect()
    }

    #[test]
    fn reservations_of_settled_payments_are_no_flood() {
        assert_eq!(record_reservations(240, Some(ForwardStatus::Settled)), []);
    }

    #[test]
    fn flood_of_reservations_has_the_usual_threshold() {
        for (request_count, plain_status) in [(100, None), (50, Some(ForwardStatus::Failed))] {
            assert_eq!(record_reservations(request_count - 1, plain_status), []);
            assert_eq!(record_reservations(request_count, plain_status), [AlertKind::FailureFlood]);
        }
    }

    #[test]
    fn expiry_of_a_slow_jam_counts_in_its_alert_and_starts_no_other() {
        for bucket in [Bucket::General, Bucket::Protected] {
            let (mut detector, now) = (AttackDetector::default(), Timestamp(MIN_HOLD_MS));
            detector.merge_incident(Incident::new(Scid(2), AlertKind::SlotsHeld, now, HashMap::default()));
            let event = ForwardEvent {
                resolved_at_ms: now,
                outgoing_scid: Some(Scid(2)),
                bucket: Some(bucket),
                ..ForwardEvent::new(ForwardStatus::Failed, Scid(1), Msat::ZERO, Timestamp(0))
            };
            assert!((0..400).all(|_| detector.record_event(&event).is_none()), "{bucket:?}");
            assert_eq!(detector.incidents[0].counts_by_incoming_scid[&Scid(1)].failed_count, 400);
        }
    }

    #[test]
    fn only_the_first_source_is_named_without_an_htlc() {
        let rows = [(1, 0, 0, 0), (2, 0, 0, 0), (3, 1, 0, 0), (4, 0, 1, 0), (5, 0, 0, 1)];
        let mut sources = Vec::from(rows.map(|(scid, refused_count, failed_count, pending_htlc_count)| AlertSource {
            scid: Scid(scid),
            peer: NodeId([0; 32]),
            peer_alias: String::new(),
            refused_count,
            failed_count,
            pending_htlc_count,
            pending_msat: Msat::ZERO,
        }));
        remove_idle_sources(&mut sources);
        assert!(sources.iter().map(|source| source.scid.0).eq([1, 3, 4, 5]));
    }

    #[test]
    fn sources_rank_by_the_holdings_of_their_peer_except_in_a_flood() {
        // Channel 1 is a victim's. Channels 3 and 4 have the same peer.
        let rows = [(1, 1, 500, 0, 0), (2, 2, 0, 9, 400_000), (3, 3, 0, 0, 200_000), (4, 3, 0, 0, 300_000)];
        let holdings = HashMap::from_iter(
            rows.map(|(scid, .., share_ppm)| (Scid(scid), Holding { share_ppm, ..Holding::default() })),
        );
        let rank_scids = |incident: &Incident, holdings: &HashMap<Scid, Holding>| {
            let mut sources = rows.map(|(scid, peer, refused_count, failed_count, _)| AlertSource {
                scid: Scid(scid),
                peer: NodeId([peer; 32]),
                peer_alias: String::new(),
                refused_count,
                failed_count,
                pending_htlc_count: 0,
                pending_msat: Msat::ZERO,
            });
            incident.rank_sources(&mut sources, holdings);
            sources.map(|source| source.scid.0)
        };
        for (kind, expected) in [(AlertKind::Congestion, [4, 3, 2, 1]), (AlertKind::FailureFlood, [2, 4, 3, 1])] {
            let mut incident = Incident::new(Scid(9), kind, Timestamp(0), HashMap::default());
            assert_eq!(rank_scids(&incident, &holdings), expected, "{kind:?}");
            incident.record_holdings(&holdings);
            assert_eq!(rank_scids(&incident, &HashMap::default()), expected, "{kind:?}, after the HTLCs resolved");
        }
    }

    #[test]
    fn incident_kind_follows_the_attack() {
        use AlertKind::*;
        let mut detector = AttackDetector::default();
        for (time_ms, kind, is_published, expected_kinds) in [
            (0, FailureFlood, true, &[FailureFlood][..]),
            (1000, Congestion, true, &[Congestion, FailureFlood]),
            (2000, SlotsHeld, true, &[SlotsHeld, FailureFlood]),
            (3000, FailureFlood, false, &[SlotsHeld, FailureFlood]),
            (9000, SlotsHeld, false, &[SlotsHeld, FailureFlood]),
            (18_000, Congestion, false, &[SlotsHeld, FailureFlood]),
            (19_000, Congestion, true, &[Congestion, FailureFlood]),
        ] {
            let published =
                detector.merge_incident(Incident::new(Scid(1), kind, Timestamp(time_ms), HashMap::default()));
            let kinds: Vec<_> = detector.incidents().map(|incident| incident.kind).collect();
            assert_eq!((published.is_some(), &kinds[..]), (is_published, expected_kinds), "time_ms {time_ms}");
        }
    }

    #[test]
    fn incident_beyond_the_limit_replaces_only_an_ended_one() {
        let mut detector = AttackDetector::default();
        let mut start_incident = |scid: usize, time_ms| {
            let (scid, now, kind) = (Scid(scid as u64), Timestamp(time_ms), AlertKind::Congestion);
            let counts_by_incoming_scid = HashMap::default();
            detector.merge_incident(Incident::new(scid, kind, now, counts_by_incoming_scid))
        };
        assert!((0..MAX_INCIDENT_COUNT).all(|scid| start_incident(scid, 0).is_some()));
        assert!(start_incident(MAX_INCIDENT_COUNT, WINDOW_MS).is_none());
        assert!(start_incident(MAX_INCIDENT_COUNT, 2 * WINDOW_MS).is_some());
        assert!(detector.incidents().map(|incident| incident.scid.0).eq((1..=MAX_INCIDENT_COUNT as u64).rev()));
    }
}
