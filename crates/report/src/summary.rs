//! The tables that the terminal and the HTML page share, and the terminal's output.

use std::borrow::Borrow;

use sablewire_audit::RunMode;
use sablewire_proto::onion::FailureCode;
use sablewire_scenario::{
    PhaseName,
    files::values::{escape_control_characters, format_variant},
};

use crate::{Group, Report, format::*};

/// The hosts, senders and faults that the terminal lists.
const MAX_RANKED_ROW_COUNT: usize = 5;

impl Report {
    /// Returns the summary that `run` and `simulate` print.
    pub fn format_summary(&self) -> String {
        let figures: Vec<_> = self.list_figures().into_iter().map(|(label, value)| vec![label.into(), value]).collect();
        let mut sections = vec![
            format!("{}\n{}\n", escape_control_characters(&self.format_title()), self.describe_run()),
            self.build_class_table().to_string(),
            format_table(&figures, 1),
        ];
        if let Some(timing) = &self.timing {
            sections.push(format!("Set-up: {}\n", escape_control_characters(&timing.setup)));
            let tables = [
                timing.build_limit_table(),
                timing.build_stage_table(),
                timing.build_hop_table(),
                timing.build_latency_table(),
                timing.build_host_table(MAX_RANKED_ROW_COUNT),
                timing.build_sender_table(MAX_RANKED_ROW_COUNT),
            ];
            sections.extend(tables.iter().filter(|table| table.rows.len() > 1).map(Table::to_string));
        }
        if let Some(availability) = &self.availability
            && let Some((_, verdict)) = availability.describe_verdict()
        {
            sections.push(format!("{}{verdict}\n", availability.build_table(MAX_RANKED_ROW_COUNT)));
        }
        sections.push(self.audit.to_string());
        if let Some(figure) = &self.main_figure {
            let rate = format_rate(figure.honest_settled_per_second);
            let mut section = format!("Main figure: {rate} honest payments settled per second under attack");
            section += if self.run.mode == RunMode::Simulation { " (simulated)\n" } else { "\n" };
            for condition in figure.conditions.iter().filter(|condition| !condition.is_met) {
                section +=
                    &format!("    does not count: needs {}, measured {}\n", condition.requirement, condition.measured);
            }
            sections.push(section);
        }
        sections.extend(self.list_warnings());
        sections.join("\n")
    }

    /// Returns a line for each condition of the run that distorts its figures or verdicts.
    pub(crate) fn list_warnings(&self) -> impl Iterator<Item = String> {
        let node_count = self.run.undrained_node_count;
        let drain_warning = (node_count > 0)
            .then(|| format!("The drain timed out with {node_count} nodes that had HTLCs or inactive channels.\n"));
        let fault_count = self.run.unscheduled_fault_count;
        let fault_warning = (fault_count > 0).then(|| {
            format!(
                "Hosts had {fault_count} faults that the scenario did not schedule. They end scenario/faults.csv.\n"
            )
        });
        let loss_warning = (!self.run.lost_hosts.is_empty()).then(|| {
            format!(
                "The hosts {:?} were lost. The audit omits their nodes, and their rows are unknown.\n",
                self.run.lost_hosts
            )
        });
        let silence_warning = (!self.run.silent_hosts.is_empty()).then(|| {
            format!(
                "The launchers of the hosts {:?} were silent for over 4 s, which excuses nothing. If you paused them or cut them \
                 off, merge with --faulty-hosts.\n",
                self.run.silent_hosts
            )
        });
        [drain_warning, fault_warning, loss_warning, silence_warning]
            .into_iter()
            .flatten()
            .chain(self.describe_overload())
    }

    /// Returns a line about the honest payments of a real-process run that failed for lack of CPU time, if any did.
    pub fn describe_overload(&self) -> Option<String> {
        let (honest, reason) = (&self.total.classes[&Group::Honest], FailureCode::NodeOverloaded.as_str());
        let failure_count = *honest.failure_counts.get(reason).filter(|_| self.run.mode != RunMode::Simulation)?;
        let [failure_count, row_count] = [failure_count, honest.row_count].map(format_integer);
        Some(format!(
            "{failure_count} of {row_count} honest payments failed with {reason}: \
             the machine was too small or too busy for this load.\n"
        ))
    }

    pub(crate) fn format_title(&self) -> String {
        format!("Scenario {}, policy {}", self.scenario_name, format_variant(self.run.policy))
    }

    pub(crate) fn describe_run(&self) -> String {
        let mode = match self.run.mode {
            RunMode::Processes => format!("Real processes on {} cores", self.run.core_count),
            RunMode::ProcessesWithHostDaemon => {
                format!("Real processes with a host daemon on {} cores", self.run.core_count)
            }
            RunMode::ProcessesWithSharedLog => {
                format!("Real processes with shared logs on {} cores", self.run.core_count)
            }
            RunMode::Simulation => "Simulated in virtual time".into(),
        };
        let Self {
            node_count, attacker_count, channel_count, target_channel_count, fault_count, tick_ms, seed, ..
        } = self;
        format!(
            "{mode}: {node_count} nodes ({attacker_count} attackers), {channel_count} channels \
             ({target_channel_count} targeted), {fault_count} faults, {tick_ms} ms ticks, seed {seed}"
        )
    }

    /// Returns the labelled headline figures. A simulation's list is a prefix of a real run's.
    pub(crate) fn list_figures(&self) -> Vec<(&'static str, String)> {
        let format_victim_rate = |phase| {
            format_percentage(self.get_statistics(phase, Group::Victim).and_then(|statistics| statistics.success_rate))
        };
        let format_revenue = |phase| {
            let period = self.phases.get(&phase).filter(|period| period.duration_ms > 0);
            format_optional(period, |period| {
                let rate = i128::from(period.target_revenue.total_msat()) * 1000 / i128::from(period.duration_ms);
                format!("{} msat/s", format_integer(rate))
            })
        };
        let honest = &self.total.classes[&Group::Honest];
        let mut figures = vec![
            ("Victim success, baseline", format_victim_rate(PhaseName::Baseline)),
            ("Victim success, attack", format_victim_rate(PhaseName::Attack)),
            ("Target revenue, baseline", format_revenue(PhaseName::Baseline)),
            ("Target revenue, attack", format_revenue(PhaseName::Attack)),
            ("Attackers' net cost", format!("{} msat", format_integer(self.attacker_net_cost_msat))),
            (
                "Target revenue denied",
                format_optional(self.denied_revenue_msat, |msat| format!("{} msat", format_integer(msat))),
            ),
            ("Honest p99 latency", format_optional(honest.latency, |latency| format!("{} ms", latency.p99_ms))),
            ("Force-closes", format_integer(self.force_close_count)),
            ("Hops", format_integer(self.hop_count)),
        ];
        if let Some(resources) = &self.resources {
            figures.extend([
                (
                    "CPU per hop",
                    format_optional(resources.cpu_per_hop_us, |cpu_us| format!("{} µs", format_rate(cpu_us))),
                ),
                ("Memory per node, mean", format_mebibytes(resources.mean_node_memory_bytes)),
                ("Memory per node, maximum", format_mebibytes(resources.max_node_memory_bytes)),
                ("Startup", format!("{:.1} s", self.run.startup_ms as f64 / 1000.0)),
            ]);
        }
        figures
    }

    /// Returns a header and one row for each phase and group that has payments.
    pub(crate) fn build_class_table(&self) -> Table {
        let header =
            ["Phase", "Class", "Rows", "Success", "First attempt", "p50 ms", "p99 ms", "Settled/s", "Hops", "Value"];
        let mut table = Vec::new();
        for (name, period) in self.list_periods() {
            for (group, statistics) in period.classes.iter().filter(|(_, statistics)| statistics.row_count > 0) {
                table.push(vec![
                    name.clone(),
                    format_variant(group),
                    format_integer(statistics.row_count),
                    format_percentage(statistics.success_rate),
                    format_percentage(statistics.first_attempt_success_rate),
                    format_optional(statistics.latency, |latency| format_integer(latency.p50_ms)),
                    format_optional(statistics.latency, |latency| format_integer(latency.p99_ms)),
                    format_rate(statistics.settled_per_second),
                    format_optional(statistics.mean_hop_count, |hop_count| format!("{hop_count:.1}")),
                    format_percentage(statistics.value_success_rate),
                ]);
            }
        }
        Table::new(&header, 2..header.len(), table)
    }

    pub(crate) fn list_periods(&self) -> impl Iterator<Item = (String, &crate::PeriodReport)> {
        self.phases.iter().map(|(name, period)| (format_variant(name), period)).chain([("total".into(), &self.total)])
    }
}

/// Returns a table with one column for each report.
pub fn format_comparison(reports: &[impl Borrow<Report>]) -> String {
    let reports: Vec<&Report> = reports.iter().map(Borrow::borrow).collect();
    let figure_count = reports.iter().map(|report| report.list_figures().len()).min().unwrap_or(0);
    let mut table: Vec<Vec<String>> = Vec::new();
    for report in reports {
        let mut cells = vec![
            ("Scenario".to_owned(), escape_control_characters(&report.scenario_name)),
            ("Policy".to_owned(), format_variant(report.run.policy)),
        ];
        cells.extend(report.list_figures().into_iter().take(figure_count).map(|(label, value)| (label.into(), value)));
        for promise in &report.audit.promises {
            cells.push((format!("Promise {}, {}", promise.number, promise.title), promise.verdict.to_string()));
        }
        if table.is_empty() {
            table.extend(cells.iter().map(|(label, _)| vec![label.clone()]));
        }
        table.iter_mut().zip(cells).for_each(|(row, (_, value))| row.push(value));
    }
    format_table(&table, 1)
}
