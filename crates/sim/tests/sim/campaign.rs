use sablewire_sim::{
    Coverage, Situation,
    campaign::{run_schedule, run_schedules},
};

use crate::rare_situations::RARE_SITUATIONS;

fn check_schedules(seeds: std::ops::Range<u64>, coverage: &mut Coverage) {
    run_schedules(seeds, false, |report| {
        assert_eq!(report.violation, None, "replay with `sablewire campaign --seed {} --trace`", report.seed);
        *coverage += report.coverage;
    });
}

#[test]
fn fault_schedules_violate_no_promise() {
    let mut coverage = Coverage::default();
    check_schedules(0..300, &mut coverage);
    let counts = [Situation::SettledPayment, Situation::ExpiredHtlc, Situation::Registration, Situation::Close]
        .map(|situation| coverage.get_count(situation));
    assert!(counts.iter().all(|count| *count >= 100), "{coverage:?}");
    for (situation, min_count) in
        [(Situation::CompletedSwap, 100), (Situation::ForwardedSwap, 30), (Situation::SwapOutage, 15)]
    {
        assert!(coverage.get_count(situation) >= min_count, "{situation:?} in {coverage:?}");
    }
    let rare_counts = [Situation::LateSettle, Situation::SecondPayer, Situation::RefusedProcess]
        .map(|situation| coverage.get_count(situation));
    assert!(rare_counts.iter().all(|count| *count >= 5), "{coverage:?}");
    let rare_situations = RARE_SITUATIONS.map(|(situation, _)| situation);
    let mut extended_coverage = coverage;
    for first_seed in (300..2000).step_by(20) {
        if rare_situations.iter().any(|situation| extended_coverage.get_count(*situation) == 0) {
            check_schedules(first_seed..first_seed + 20, &mut extended_coverage);
        }
    }
    for situation in Situation::ALL {
        let coverage = if rare_situations.contains(situation) { &extended_coverage } else { &coverage };
        assert!(coverage.get_count(*situation) > 0, "no schedule has {}", situation.description());
    }
}

#[test]
fn seed_replays_exactly() {
    for seed in 1000..1020 {
        assert_eq!(run_schedule(seed, false), run_schedule(seed, false));
    }
    assert_ne!(run_schedule(0, false).digest, run_schedule(1, false).digest);
}
