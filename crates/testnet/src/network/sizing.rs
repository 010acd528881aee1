//! Divides a machine's cores and disk among its nodes, as an operator would size a node for its traffic.

use std::{collections::BTreeMap, ops::RangeInclusive};

use sablewire_scenario::{FileError, Payment, PaymentFile, Scenario, Topology};

use super::layout::Layout;

/// The forward history of all nodes of one machine.
const HISTORY_BUDGET_MIB: f64 = 1024.0;
/// Finding a route and building an onion, relative to one forward.
const SENDER_COST: f64 = 2.5;
const FORWARDS_PER_ROUTE: f64 = 3.0;
/// The load, in forwards per second, on each core or on the disk that justifies one millisecond of batching.
const CORE_LOAD_PER_BATCH_MS: f64 = 100.0;
const DISK_LOAD_PER_BATCH_MS: f64 = 1500.0;
/// A shorter interval saves little. A longer one would take a payment of six hops too close to 250 ms.
const BATCH_INTERVALS_MS: RangeInclusive<f64> = 5.0..=15.0;
/// A node that needed this many cores would have the weight of the load generator, the ledger and the host daemon, which
/// run without a nice value. It is four times what their threads need, because every payment waits for them.
const UNIT_WEIGHT_CORE_DEMAND: f64 = 2.0;
/// Each step of the nice value divides a thread's scheduling weight by this factor.
const WEIGHT_PER_NICE_STEP: f64 = 1.25;
const MAX_NICE_INCREMENT: f64 = 18.0;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct NodeSize {
    /// Without a host daemon. It is 0 unless the machine is busy.
    pub batch_interval_ms: u8,
    /// On a busy machine, it gives each node a share of the cores in proportion to its traffic.
    pub nice_increment: i32,
    pub history_size_mib: u32,
    /// The rows that the node sends or receives.
    pub row_count: usize,
}

/// Returns the count from before the launcher has confined itself to some of them.
pub fn count_cores() -> usize {
    static CORE_COUNT: std::sync::OnceLock<usize> = std::sync::OnceLock::new();
    *CORE_COUNT.get_or_init(|| std::thread::available_parallelism().map_or(1, usize::from))
}

/// The traffic of all rows, which a launcher need not hold.
pub struct RowSummary {
    pub row_count: usize,
    /// By node, its known work in forwards.
    loads: Vec<f64>,
    /// By node, the rows that it sends or receives.
    row_counts: Vec<usize>,
    unrouted_forward_count: f64,
    row_counts_by_second: BTreeMap<u64, usize>,
}

impl RowSummary {
    pub fn from_scenario(scenario: &Scenario) -> Self {
        let node_count = scenario.topology.node_count();
        let mut summary = Self {
            row_count: 0,
            loads: vec![0.0; node_count],
            row_counts: vec![0; node_count],
            // Starting at 1 divides the machine by channel count if the scenario has no rows.
            unrouted_forward_count: 1.0,
            row_counts_by_second: BTreeMap::new(),
        };
        scenario.payments.iter().for_each(|payment| summary.add_row(payment));
        summary
    }

    /// `scenario` has no rows yet.
    pub fn read_file(scenario: &Scenario, file: &PaymentFile) -> Result<Self, FileError> {
        let mut summary = Self::from_scenario(scenario);
        file.visit_rows(scenario, |payment: Payment| {
            summary.add_row(&payment);
            Ok(())
        })?;
        Ok(summary)
    }

    fn add_row(&mut self, payment: &Payment) {
        self.row_count += 1;
        *self.row_counts_by_second.entry(payment.time_ms / 1000).or_default() += 1;
        self.row_counts[payment.sender as usize] += 1;
        self.row_counts[payment.receiver as usize] += 1;
        self.loads[payment.sender as usize] += SENDER_COST;
        for &node in payment.route.as_deref().unwrap_or(&[payment.receiver]) {
            self.loads[node as usize] += 1.0;
        }
        if payment.route.is_none() {
            self.unrouted_forward_count += FORWARDS_PER_ROUTE;
        }
    }

    /// Returns each node's work in forwards. It uses only exact operations, so that every host gets the same values.
    pub fn estimate_loads(&self, topology: &Topology) -> Vec<f64> {
        // Shortest paths favour a node more than in proportion to its channel count.
        let compute_weight = |degree: u64| degree as f64 * (degree as f64).sqrt();
        let weights: Vec<_> = topology.compute_degrees().into_iter().map(compute_weight).collect();
        let forwards_per_weight = self.unrouted_forward_count / weights.iter().sum::<f64>();
        self.loads.iter().zip(weights).map(|(load, weight)| load + forwards_per_weight * weight).collect()
    }

    /// Returns the share of the rows that starts in the busiest second.
    fn compute_peak_share(&self) -> f64 {
        self.row_counts_by_second.values().max().map_or(0.0, |&count| count as f64 / self.row_count as f64)
    }
}

pub fn compute_node_sizes(scenario: &Scenario, rows: &RowSummary, layout: &Layout, core_count: usize) -> Vec<NodeSize> {
    let loads = rows.estimate_loads(&scenario.topology).into_iter().zip(&layout.nodes);
    let loads: Vec<_> = loads.map(|(load, location)| if layout.is_local(location) { load } else { 0.0 }).collect();
    let total_load: f64 = loads.iter().sum();
    let batch_interval_ms = choose_batch_interval_ms(total_load * rows.compute_peak_share(), core_count);
    let compute_size = |(load, row_count): (f64, usize)| {
        let share = load / total_load;
        let core_demand = share * core_count as f64;
        let nice_increment = (UNIT_WEIGHT_CORE_DEMAND / core_demand).log(WEIGHT_PER_NICE_STEP);
        NodeSize {
            batch_interval_ms,
            nice_increment: if batch_interval_ms > 0 {
                nice_increment.clamp(0.0, MAX_NICE_INCREMENT) as i32
            } else {
                0
            },
            history_size_mib: ((share * HISTORY_BUDGET_MIB) as u32).max(1),
            row_count,
        }
    };
    loads.into_iter().zip(rows.row_counts.iter().copied()).map(compute_size).collect()
}

fn choose_batch_interval_ms(load_per_second: f64, core_count: usize) -> u8 {
    let interval_ms = load_per_second / (CORE_LOAD_PER_BATCH_MS * core_count as f64).min(DISK_LOAD_PER_BATCH_MS);
    if interval_ms < *BATCH_INTERVALS_MS.start() { 0 } else { interval_ms.min(*BATCH_INTERVALS_MS.end()) as u8 }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_busy_machine_batches() {
        for (load_per_second, core_count, expected) in [(900.0, 2, 0), (2000.0, 2, 10), (2000.0, 32, 0), (1e6, 32, 15)]
        {
            assert_eq!(choose_batch_interval_ms(load_per_second, core_count), expected);
        }
    }
}
