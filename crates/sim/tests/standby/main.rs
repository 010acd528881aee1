//! Promise 9 under seeded schedules. `sablewire campaign --standby` runs more of them, and replays one with `--trace`.

use sablewire_sim::standby::{PlantedBug, StandbyCoverage, run_standby_schedule};

#[test]
fn schedules_lose_no_confirmed_record() {
    let mut coverage = StandbyCoverage::default();
    (0..40).for_each(|seed| coverage += run_standby_schedule(seed, None, false).unwrap());
    let StandbyCoverage { lost_disk_count, contested_takeover_count, settled_payment_count, .. } = coverage;
    assert!(lost_disk_count > 20 && contested_takeover_count > 20 && settled_payment_count > 2000, "{coverage:?}");
}

#[test]
fn schedules_find_each_planted_bug() {
    for bug in
        [PlantedBug::ConfirmWithoutStandby, PlantedBug::ConfirmBeforeFlagIsCleared, PlantedBug::AcknowledgeBeforeWrite]
    {
        let violation = (0..200).find_map(|seed| run_standby_schedule(seed, Some(bug), false).err());
        println!("{bug:?}: {}", violation.unwrap_or_else(|| panic!("no schedule finds {bug:?}")));
    }
}
