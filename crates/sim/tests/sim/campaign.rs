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
}

fn assert_no_violation(seeds: &[u64]) {
    let violations: Vec<_> =
        seeds.iter().filter_map(|seed| Some((seed, run_schedule(*seed, false).violation?))).collect();
    assert_eq!(violations, []);
}

#[test]
fn acknowledgement_of_an_uncommitted_proof_is_ignored() {
    assert_no_violation(&[1522, 4467, 40794, 52122, 55123, 57672, 62586]);
}

#[test]
fn cheater_may_adopt_its_forged_proof_of_equal_sequence() {
    assert_no_violation(&[1131, 70776]);
}

#[test]
fn seed_replays_exactly() {
    for seed in 1000..1020 {
        assert_eq!(run_schedule(seed, false), run_schedule(seed, false));
    }
    assert_ne!(run_schedule(0, false).digest, run_schedule(1, false).digest);
}
