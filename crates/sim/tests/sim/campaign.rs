use sablewire_sim::campaign::{Coverage, run_schedule, run_schedules};

#[test]
fn fault_schedules_violate_no_promise() {
    let mut coverage = Coverage::default();
    run_schedules(0..300, false, |report| {
        assert_eq!(report.violation, None, "replay with `sablewire campaign --seed {} --trace`", report.seed);
        coverage += report.coverage;
    });
    let counts = [
        coverage.settled_payment_count,
        coverage.expired_htlc_count,
        coverage.registration_count,
        coverage.close_count,
    ];
    assert!(counts.iter().all(|count| *count >= 100), "{coverage:?}");
    let rare_counts = [coverage.late_settle_count, coverage.second_payer_count, coverage.stopped_copy_count];
    assert!(rare_counts.iter().all(|count| *count >= 5), "{coverage:?}");
}

#[test]
fn seed_replays_exactly() {
    for seed in 1000..1020 {
        assert_eq!(run_schedule(seed, false), run_schedule(seed, false));
    }
    assert_ne!(run_schedule(0, false).digest, run_schedule(1, false).digest);
}
