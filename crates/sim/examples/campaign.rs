//! `campaign FIRST_SEED COUNT [trace]`: a minimal `sablewire campaign` that builds without the daemons.

use sablewire_sim::{
    Coverage,
    campaign::{get_current_seed, run_schedules},
};

fn main() {
    let parse_argument = |index| -> u64 {
        std::env::args()
            .nth(index)
            .and_then(|text| text.parse().ok())
            .expect("usage: campaign FIRST_SEED COUNT [trace]")
    };
    let seeds = parse_argument(1)..parse_argument(1) + parse_argument(2);
    std::panic::set_hook(Box::new(|panic| {
        println!("seed {}: panic: {}", get_current_seed().unwrap_or_default(), panic.to_string().replace('\n', " "));
    }));
    let mut coverage = Coverage::default();
    run_schedules(seeds, std::env::args().len() > 3, |report| {
        coverage += report.coverage;
        if let Some(violation) = report.violation {
            println!("seed {}: {violation} [{:?}]", report.seed, report.kind);
        }
    });
    coverage.list_counts().for_each(|(description, count)| eprintln!("{description:<44}{count:>12}"));
}
