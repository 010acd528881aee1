//! The headline figures, each beside its target and the best that the hardware allows.

use sablewire_audit::{HostProfile, Stage, UnitCosts};
use serde::{Deserialize, Serialize};

use super::{Context, MainRows, Timing, compute_median};
use crate::{Report, report::get_latency_limits, statistics::compute_ratio};

const MAX_RECEIVER_LAG_MS: f64 = 1000.0;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Limit {
    /// With its unit.
    pub figure: String,
    pub measured: Option<f64>,
    /// What the scenario offers, or what a valid run must meet.
    pub target: Option<f64>,
    pub hardware: Option<f64>,
    /// How `hardware` was counted.
    pub method: String,
}

pub(super) fn list_limits(context: &Context, timing: &Timing, report: &Report) -> Vec<Limit> {
    let Context { scenario, hosts, .. } = context;
    let MainRows { latency, offered_count, settled_count, hop_count, .. } = context.rows;
    let get_median_us =
        |select: fn(UnitCosts) -> u64| compute_median(hosts.iter().map(|host| select(host.unit_costs) as f64 / 1e3));
    let [onion_us, signature_us, write_us] = [
        get_median_us(|costs| costs.onion_ns),
        get_median_us(|costs| costs.signature_ns),
        get_median_us(|costs| costs.write_ns),
    ];
    let proof_count = timing.per_hop.proof_count.unwrap_or(0.0);
    let hop_us = onion_us + proof_count * signature_us;
    let core_count: usize = HostProfile::list_core_owners(context.hosts).map(|host| host.core_count).sum();

    let (_, range_ms) = Stage::select_main_stage(scenario);
    let compute_rate = |count: u64| compute_ratio(1000 * count, range_ms.end - range_ms.start);
    let hops_per_payment = compute_ratio(hop_count, settled_count);

    let build_latency_limit = |percentage, measured_ms: Option<u64>, target_ms: Option<u64>| {
        let length = context.rows.route_lengths.find_percentiles([percentage]).map_or(0, |[length]| length) as f64;
        Limit {
            figure: format!("p{percentage} latency, ms"),
            measured: measured_ms.map(|value| value as f64),
            target: target_ms.map(|value| value as f64),
            hardware: (length > 0.0).then(|| (length * (onion_us + signature_us) + (length + 1.0) * write_us) / 1e3),
            method: format!(
                "{length} hops, each with {:.0} µs of cryptography, and a {write_us:.0} µs write at each node; no network",
                onion_us + signature_us
            ),
        }
    };
    let (max_p50_ms, max_p99_ms) = get_latency_limits(scenario);
    let main_stage = timing.stages.iter().find(|stage| stage.stage == timing.main_stage);
    vec![
        Limit {
            figure: "Honest payments settled per second".into(),
            measured: compute_rate(settled_count),
            target: compute_rate(offered_count),
            hardware: hops_per_payment.filter(|_| hop_us > 0.0).map(|hops| core_count as f64 * 1e6 / (hop_us * hops)),
            method: format!(
                "{core_count} cores, {hop_us:.0} µs for each hop, and {:.2} hops for each payment, jams included",
                hops_per_payment.unwrap_or(0.0)
            ),
        },
        Limit {
            figure: "CPU per hop, µs".into(),
            measured: report.resources.as_ref().and_then(|resources| resources.cpu_per_hop_us),
            target: None,
            hardware: Some(hop_us),
            method: format!(
                "{onion_us:.0} µs to build and peel an onion layer, and {proof_count:.2} proofs at {signature_us:.0} µs \
                 to sign and verify"
            ),
        },
        build_latency_limit(50, latency.map(|latency| latency.p50_ms), max_p50_ms),
        build_latency_limit(99, latency.map(|latency| latency.p99_ms), Some(max_p99_ms)),
        Limit {
            figure: "Receiver's p99 lag, ms".into(),
            measured: timing.receiver_lag.map(|lag| lag.p99_ms as f64),
            target: Some(MAX_RECEIVER_LAG_MS),
            hardware: None,
            method: String::new(),
        },
        Limit {
            figure: "Ticks per second".into(),
            measured: main_stage.and_then(|stage| stage.ticks_per_second),
            target: compute_ratio(1000, scenario.tick_ms),
            hardware: None,
            method: String::new(),
        },
    ]
}
