//! The tables of [`Timing`], which the terminal and the HTML page share.

use sablewire_scenario::files::values::{escape_control_characters, format_variant};

use super::{LatencyParts, Timing, slowest::Tail};
use crate::format::*;

fn format_seconds(time_ms: u64) -> String {
    format!("{:.1}", time_ms as f64 / 1000.0)
}

fn format_share(share: f64) -> String {
    format!("{:.0}%", share * 100.0)
}

const TAIL_HEADER: [&str; 6] = ["Rows", "p50 ms", "p99 ms", "Slowest 1%", "Cause", "Largest part"];

fn format_tail(tail: &Tail) -> [String; 6] {
    [
        format_integer(tail.row_count),
        format_optional(tail.latency, |latency| format_integer(latency.p50_ms)),
        format_optional(tail.latency, |latency| format_integer(latency.p99_ms)),
        format_integer(tail.slow_row_count),
        format_optional(tail.cause, |cause| format_variant(cause).replace('_', " ")),
        format_optional(tail.slow_parts, LatencyParts::describe_largest_part),
    ]
}

impl Timing {
    pub(crate) fn build_limit_table(&self) -> Table {
        let figure = format!("Figure, {}", format_variant(self.main_stage));
        let rows = self.limits.iter().map(|limit| {
            let values =
                [limit.measured, limit.target, limit.hardware].map(|value| format_optional(value, format_rate));
            [limit.figure.clone()].into_iter().chain(values).chain([limit.method.clone()]).collect()
        });
        Table::new(&[&figure, "Measured", "Target", "Hardware", "Hardware limit counted as"], 1..4, rows)
    }

    pub(crate) fn build_stage_table(&self) -> Table {
        let header = [
            "Stage",
            "Last host",
            "Half s",
            "90% s",
            "All s",
            "Total s",
            "Computing",
            "Kernel",
            "Disk",
            "Stolen",
            "Idle",
            "Run queue",
            "Ticks/s",
        ];
        let rows = self.stages.iter().map(|timing| {
            let mut row = vec![format_variant(timing.stage), escape_control_characters(&timing.last_host)];
            row.extend(timing.finish_ms.into_iter().chain([timing.duration_ms]).map(format_seconds));
            row.extend(timing.shares.to_array().map(format_share));
            row.push(format!("{:.1}", timing.shares.run_queue));
            row.push(format_optional(timing.ticks_per_second, format_rate));
            row
        });
        Table::new(&header, 2..header.len(), rows)
    }

    pub(crate) fn build_core_table(&self) -> Table {
        let rows = self.stages.iter().map(|timing| {
            let cores = [timing.node_cores, timing.host_daemon_cores, timing.ledger_cores, timing.launcher_cores];
            [format_variant(timing.stage)].into_iter().chain(cores.map(|cores| format!("{cores:.2}"))).collect()
        });
        Table::new(&["Cores in use", "Nodes", "Host daemons", "Ledger", "Launchers"], 1..5, rows)
    }

    pub(crate) fn build_hop_table(&self) -> Table {
        let costs = self.per_hop;
        let format_count = |count| format_optional(count, |count: f64| format!("{count:.2}"));
        let format_amount = |amount| format_optional(amount, |amount: f64| format_integer(amount as u64));
        let cells = [
            ("Peer messages", format_count(costs.message_count)),
            ("Proofs", format_count(costs.proof_count)),
            ("WAL records", format_count(costs.record_count)),
            ("Bytes written", format_amount(costs.written_bytes)),
            ("Wake-ups", format_count(costs.wake_count)),
            ("Run queue µs", format_amount(costs.run_queue_us)),
            ("TCP segments, loopback included", format_count(costs.tcp_segment_count)),
            ("Packets to other machines", format_count(costs.packet_count)),
            ("Bytes to other machines", format_amount(costs.sent_bytes)),
        ];
        Table::new(&["For each hop", "Mean"], 1..2, cells.into_iter().map(|(label, value)| vec![label.into(), value]))
    }

    pub(crate) fn build_latency_table(&self) -> Table {
        let columns = [self.latency.typical, self.latency.slowest];
        let build_row = |label: &str, format_cell: &dyn Fn(LatencyParts) -> String| {
            [label.to_owned()].into_iter().chain(columns.map(|parts| format_optional(parts, format_cell))).collect()
        };
        let mut rows: Vec<Vec<String>> = (LatencyParts::LABELS.iter().enumerate())
            .map(|(index, label)| build_row(label, &|parts| format!("{:.1}", parts.to_array()[index])))
            .collect();
        rows.push(build_row("total", &|parts| format!("{:.1}", parts.to_array().iter().sum::<f64>())));
        rows.push(build_row("samples", &|parts| format_integer(parts.sample_count)));
        Table::new(&["Latency in ms", "Typical", "Slowest 1%"], 1..3, rows)
    }

    pub(crate) fn build_host_table(&self, max_row_count: usize) -> Table {
        let header = ["Host", "Nodes", "Busy", "Disk", "Stolen", "Run queue", "Unit cost µs"];
        let rows = self.hosts.iter().take(max_row_count).map(|host| {
            let shares = host.shares;
            let mut row = vec![escape_control_characters(&host.name), format_integer(host.node_count as u64)];
            row.extend([shares.computing + shares.kernel, shares.disk, shares.stolen].map(format_share));
            row.extend([format!("{:.1}", shares.run_queue), format!("{:.0}", host.unit_cost_us)]);
            row.into_iter().chain(format_tail(&host.tail)).collect()
        });
        Table::new(&[&header[..], &TAIL_HEADER].concat(), 1..header.len() + 4, rows)
    }

    pub(crate) fn build_sender_table(&self, max_row_count: usize) -> Table {
        let header = ["Sender", "Host", "Workers", "Driver runs", "Driver awaits a core"];
        let rows = self.senders.iter().take(max_row_count).map(|sender| {
            let mut row = [&sender.alias, &sender.host].map(|name| escape_control_characters(name)).to_vec();
            row.push(sender.worker_count.to_string());
            row.extend([sender.driver_cpu_share, sender.driver_run_queue_share].map(format_share));
            row.into_iter().chain(format_tail(&sender.tail)).collect()
        });
        Table::new(&[&header[..], &TAIL_HEADER].concat(), 2..header.len() + 4, rows)
    }
}
