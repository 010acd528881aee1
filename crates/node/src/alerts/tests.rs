use sablewire_api::AlertSource;
use sablewire_proto::{Msat, NodeId};

use super::{
    incident::Holding,
    window::{MIN_CONGESTED_COUNT, MIN_FAILED_COUNT},
    *,
};

#[derive(Clone, Copy)]
struct Peer {
    is_offline: bool,
    add: Option<UnacknowledgedAdd>,
}

const IDLE_PEER: Peer = Peer { is_offline: false, add: None };

impl PeerActivity for Peer {
    fn was_peer_offline(&self, _: Scid, _: u64) -> bool {
        self.is_offline
    }

    fn find_unacknowledged_add(&self, _: Scid) -> Option<UnacknowledgedAdd> {
        self.add
    }
}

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
    events.filter_map(|event| detector.record_event(&event, &IDLE_PEER)).map(|incident| incident.kind).collect()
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
            (0..count).for_each(|_| drop(detector.record_event(&event, &IDLE_PEER)));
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
    detector.count_unmatched_requests(Timestamp(1_000_000 + SLOT_CHECK_INTERVAL_MS), &IDLE_PEER);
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
    detector.count_unmatched_requests(Timestamp(1_000_000 + PLAIN_LOCK_TIMEOUT_MS), &IDLE_PEER);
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
        assert!((0..400).all(|_| detector.record_event(&event, &IDLE_PEER).is_none()), "{bucket:?}");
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
        counts: AlertCounts { refused_count, failed_count, ..AlertCounts::default() },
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
    let holdings =
        HashMap::from_iter(rows.map(|(scid, .., share_ppm)| (Scid(scid), Holding { share_ppm, ..Holding::default() })));
    let rank_scids = |incident: &Incident, holdings: &HashMap<Scid, Holding>| {
        let mut sources = rows.map(|(scid, peer, refused_count, failed_count, _)| AlertSource {
            scid: Scid(scid),
            peer: NodeId([peer; 32]),
            peer_alias: String::new(),
            counts: AlertCounts { refused_count, failed_count, ..AlertCounts::default() },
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
        let published = detector.merge_incident(Incident::new(Scid(1), kind, Timestamp(time_ms), HashMap::default()));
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

fn create_refusal(time_ms: u64) -> ForwardEvent {
    ForwardEvent {
        outgoing_scid: Some(Scid(2)),
        refusal: Some(ForwardError::SlotsFull { scid: Scid(2), slot_limit: 483 }),
        ..ForwardEvent::new(ForwardStatus::LocalFailed, Scid(1), Msat(11), Timestamp(time_ms))
    }
}

#[test]
fn refusals_start_an_alert_only_once_the_peer_answers_in_time() {
    let create_peer = |sequence| Peer { add: Some(UnacknowledgedAdd { sequence, age_ms: 100 }), ..IDLE_PEER };
    for (case_name, later_peer, delay_ms, expected_count) in [
        ("acknowledged everything", IDLE_PEER, 899, 1),
        ("acknowledged the oldest add", create_peer(8), 1, 1),
        ("acknowledged after a pause", IDLE_PEER, 900, 0),
        ("still silent", create_peer(7), 899, 0),
        ("disconnected", Peer { is_offline: true, add: None }, 1, 0),
    ] {
        let mut detector = AttackDetector::default();
        assert!((0..50).all(|_| detector.record_event(&create_refusal(0), &create_peer(7)).is_none()), "{case_name}");
        assert_eq!(detector.resolve_suspicions(Timestamp(delay_ms), &later_peer).len(), expected_count, "{case_name}");
    }
}

#[test]
fn alert_counts_every_forward_once_and_survives_in_its_file() {
    let directory = tempfile::tempdir().unwrap();
    let mut detector = AttackDetector::load(directory.path());
    let settlement = ForwardEvent {
        status: ForwardStatus::Settled,
        refusal: None,
        success_fee_msat: Msat(1100),
        ..create_refusal(0)
    };
    for event in [create_refusal(0), settlement].iter().cycle().take(60) {
        detector.record_event(event, &IDLE_PEER);
        detector.take_due_write(Timestamp(0), false).into_iter().for_each(|write| write());
    }
    let read_counts = || {
        Vec::from_iter(
            AttackDetector::load(directory.path())
                .incidents()
                .map(|incident| incident.counts_by_incoming_scid[&Scid(1)]),
        )
    };
    assert_eq!(read_counts()[0].refused_count, MIN_CONGESTED_COUNT);
    detector.take_due_write(Timestamp(WINDOW_MS), false).unwrap()();
    let expected = AlertCounts {
        forward_count: 60,
        settled_count: 30,
        refused_count: 30,
        failed_count: 0,
        upfront_fee_msat: Msat(660),
        success_fee_msat: Msat(33_000),
        unsettled_fee_msat: Msat(330),
    };
    assert_eq!(read_counts(), [expected]);
    assert!(detector.take_due_write(Timestamp(WINDOW_MS), true).is_none(), "nothing has changed");

    std::fs::write(directory.path().join("alerts"), [1; 40]).unwrap();
    assert_eq!(read_counts(), []);
}

#[test]
fn denied_fee_is_the_usual_income_less_the_fees_of_settled_forwards() {
    let mut incident = Incident::new(Scid(2), AlertKind::Congestion, Timestamp(1000), HashMap::default());
    let total = AlertCounts {
        success_fee_msat: Msat(400),
        upfront_fee_msat: Msat(9000),
        unsettled_fee_msat: Msat(8900),
        ..AlertCounts::default()
    };
    assert_eq!(incident.estimate_denied_fee(total, Timestamp(11_000)), None);
    incident.usual_fee_rate = Some(100.0);
    // The incident ends 20 s after its last update.
    for (now_ms, expected_msat) in [(2000, 0), (11_000, 500), (21_000, 1500), (99_000, 1500)] {
        assert_eq!(incident.estimate_denied_fee(total, Timestamp(now_ms)), Some(Msat(expected_msat)), "{now_ms} ms");
    }
}

#[test]
fn alerts_are_read_with_and_without_their_fees() {
    let directory = tempfile::tempdir().unwrap();
    let (counts, shares) = (vec![(Scid(1), [30u64, 4, 20, 6, 50, 4000])], vec![(Scid(1), 7u64)]);
    let incidents = vec![(Scid(2), AlertKind::Congestion, [Timestamp(8), Timestamp(5), Timestamp(9)], counts, shares)];
    std::fs::write(directory.path().join("alerts"), crate::frame::encode_frame(&(1u8, incidents))).unwrap();
    let detector = AttackDetector::load(directory.path());
    let incident = detector.incidents().next().unwrap();
    let AlertCounts { refused_count, success_fee_msat, .. } = incident.counts_by_incoming_scid[&Scid(1)];
    assert_eq!((incident.started_at, incident.updated_at), (Timestamp(5), Timestamp(9)));
    assert_eq!((refused_count, success_fee_msat), (20, Msat(4000)));

    let mut incident = incident.clone();
    incident.usual_fee_rate = Some(2.5);
    incident.counts_by_incoming_scid.get_mut(&Scid(1)).unwrap().unsettled_fee_msat = Msat(45);
    AlertFile::new(directory.path()).prepare_write(&[incident.clone()].into())();
    let stored = AlertFile::new(directory.path()).read_incidents().remove(0).unwrap();
    assert_eq!((stored.usual_fee_rate, stored.counts_by_incoming_scid), (Some(2.5), incident.counts_by_incoming_scid));
}
