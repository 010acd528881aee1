//! The rate of one sender, and of one receiver.

use sablewire_proto::Msat;
use sablewire_scenario::{NodeIndex, Payment, Phase, PhaseName, Scenario};

use super::{Experiment, ExperimentResult, Measurement, compute_finish_ms, format_rows};

const CHANNEL_CAPACITY: Msat = Msat(100_000_000_000_000);
const AMOUNT: Msat = Msat(1_000_000);
const HOP_COUNT: usize = 5;
/// The busy node only forwards in this time.
const WARMUP_MS: u64 = 3000;
const FORWARD_INTERVAL_MS: usize = 5;

impl Experiment {
    pub(super) async fn measure_busy_sender(&self) -> ExperimentResult {
        self.measure_busy_node(15_000.0, |scenario, sender| {
            let build_chain = |chain| {
                let attach =
                    |peer, hop| scenario.topology.attach_node(format!("chain{chain}-{hop}"), peer, CHANNEL_CAPACITY);
                [sender, (0..HOP_COUNT).fold(sender, attach)]
            };
            (0..self.get_count(2)).map(build_chain).collect()
        })
        .await
    }

    pub(super) async fn measure_busy_receiver(&self) -> ExperimentResult {
        self.measure_busy_node(20_000.0, |scenario, receiver| {
            let mut attach =
                |index| scenario.topology.attach_node(format!("sender{index}"), receiver, CHANNEL_CAPACITY);
            (0..self.get_count(8)).map(|index| [attach(index), receiver]).collect()
        })
        .await
    }

    /// `add_pairs` adds nodes around the busy one, and returns each sender with its receiver.
    async fn measure_busy_node(
        &self,
        default_rate: f64,
        add_pairs: impl FnOnce(&mut Scenario, NodeIndex) -> Vec<[NodeIndex; 2]>,
    ) -> ExperimentResult {
        let (rate, duration_ms) = (self.rate.unwrap_or(default_rate), self.duration_ms.unwrap_or(10_000));
        let range_ms = WARMUP_MS..WARMUP_MS + duration_ms;
        let phases = [(PhaseName::Warmup, WARMUP_MS), (PhaseName::Baseline, duration_ms)];
        let phases = phases.map(|(name, duration_ms)| Phase { name, duration_ms }).into();
        let mut scenario = Scenario { seed: self.seed.into(), tick_ms: 25, phases, ..Scenario::default() };
        let busy_node = scenario.topology.add_node("busy");
        let forward_pair @ [payer, _] =
            ["payer", "payee"].map(|alias| scenario.topology.attach_node(alias.into(), busy_node, CHANNEL_CAPACITY));
        let pairs = add_pairs(&mut scenario, busy_node);
        let create_payment = |(time_ms, &[sender, receiver]): (u64, &[NodeIndex; 2])| Payment {
            time_ms,
            sender,
            receiver,
            amount_msat: AMOUNT,
            ..Payment::default()
        };
        let times_ms = (0..(rate * duration_ms as f64 / 1000.0) as u64)
            .map(|index| WARMUP_MS + (index as f64 * 1000.0 / rate) as u64);
        scenario.payments.extend(times_ms.zip(pairs.iter().cycle()).map(create_payment));
        let forward_times_ms = (0..range_ms.end).step_by(FORWARD_INTERVAL_MS);
        scenario.payments.extend(forward_times_ms.map(|time_ms| create_payment((time_ms, &forward_pair))));

        let mut measurement = Measurement::execute_run(self.create_run(scenario)).await?;
        let list_rows = |range_ms, is_forward| {
            measurement.list_honest_rows(range_ms).filter(move |(payment, _)| (payment.sender == payer) == is_forward)
        };
        // A backlog that settles in the drain adds nothing.
        let settled_rows = list_rows(range_ms.clone(), false)
            .filter(|&row| row.1.is_settled() && compute_finish_ms(row) < range_ms.end);
        let figures = [
            ("Goodput", format!("{:.0}/s of {rate:.0}/s", 1000.0 * settled_rows.count() as f64 / duration_ms as f64)),
            ("Its payments", format_rows(list_rows(range_ms.clone(), false))),
            ("Its forwards before them", format_rows(list_rows(0..WARMUP_MS, true))),
            ("Its forwards during them", format_rows(list_rows(range_ms.clone(), true))),
        ];
        figures.into_iter().for_each(|(label, value)| measurement.add_figure(label, value));
        Ok(measurement)
    }
}
