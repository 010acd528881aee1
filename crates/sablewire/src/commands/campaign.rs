//! `sablewire campaign`.

use std::{sync::Mutex, thread, time::Instant};

use anstream::println;
use indicatif::ProgressBar;
use sablewire_sim::{
    Coverage,
    campaign::{get_current_seed, run_schedules},
    standby::{StandbyCoverage, run_standby_schedule},
};

use crate::failure::{CommandResult, Failure};

/// Runs seeded fault schedules in the simulator, on all cores, and checks the promises after every step
#[derive(clap::Args)]
pub struct Arguments {
    /// The seed of the first schedule
    #[arg(long, value_name = "N", default_value_t = 0)]
    seed: u64,
    /// The number of consecutive seeds
    #[arg(long, value_name = "N", default_value_t = 1000, value_parser = clap::value_parser!(u64).range(1..))]
    count: u64,
    /// Replay only the first schedule, and print every message and fault to standard error
    #[arg(long, conflicts_with = "count")]
    trace: bool,
    /// Run the schedules in which every node has a standby
    #[arg(long)]
    standby: bool,
}

fn run_standby_campaign(seeds: std::ops::Range<u64>, is_traced: bool) -> CommandResult {
    let (seeds, totals) = (Mutex::new(seeds), Mutex::new((StandbyCoverage::default(), 0)));
    let run_remaining_seeds = || {
        for seed in std::iter::from_fn(|| seeds.lock().unwrap().next()) {
            match run_standby_schedule(seed, None, is_traced) {
                Ok(coverage) => totals.lock().unwrap().0 += coverage,
                Err(violation) => {
                    println!("{violation}; replay with `sablewire campaign --standby --seed {seed} --trace`");
                    totals.lock().unwrap().1 += 1;
                }
            }
        }
    };
    let thread_count = thread::available_parallelism().map_or(1, usize::from);
    thread::scope(|scope| (0..thread_count).for_each(|_| drop(scope.spawn(run_remaining_seeds))));
    let (coverage, violation_count) = totals.into_inner().unwrap();
    println!("{coverage:#?}\nviolations: {violation_count}");
    if violation_count > 0 { Err(Failure::AuditViolation) } else { Ok(()) }
}

fn format_replay_hint(seed: u64) -> String {
    format!("replay with `sablewire campaign --seed {seed} --trace`")
}

pub fn run(Arguments { seed, count, trace, standby }: Arguments) -> CommandResult {
    let (count, progress) = if trace { (1, ProgressBar::hidden()) } else { (count, ProgressBar::new(count)) };
    let Some(end_seed) = seed.checked_add(count) else {
        return Err(Failure::InvalidInput(anyhow::anyhow!("seed {seed} plus count {count} exceeds {}", u64::MAX)));
    };
    if standby {
        return run_standby_campaign(seed..end_seed, trace);
    }
    let default_hook = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        default_hook(panic);
        get_current_seed().into_iter().for_each(|seed| crate::stderr::print_diagnostic(format_replay_hint(seed)));
    }));
    let (mut coverage, mut violation_count, start_time) = (Coverage::default(), 0, Instant::now());
    run_schedules(seed..end_seed, trace, |report| {
        progress.inc(1);
        coverage += report.coverage;
        if let Some(violation) = report.violation {
            violation_count += 1;
            progress.suspend(|| println!("{:?}: {violation}; {}", report.kind, format_replay_hint(report.seed)));
        }
    });
    progress.finish_and_clear();
    for (name, value) in
        [("schedules", count)].into_iter().chain(coverage.list_counts()).chain([("violations", violation_count)])
    {
        println!("{name:<44}{value:>12}");
    }
    println!("Finished in {:.1?}.", start_time.elapsed());
    if violation_count > 0 { Err(Failure::AuditViolation) } else { Ok(()) }
}
