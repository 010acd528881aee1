//! `faults.csv`.

use std::path::Path;

use super::{
    FileError,
    placement::{add_host, parse_region},
    table::{escape_formula, read_table, write_table},
    values::{parse_start_time_ms, parse_time_ms, parse_variant},
};
use crate::{AliasIndex, Fault, FaultAction, FaultTarget, Placement, Scenario, placement::find_host};

const COLUMNS: [&str; 4] = ["time_ms", "action", "node", "duration_ms"];
const LEDGER_NAME: &str = "ledger";
const HOST_PREFIX: &str = "host";
const REGION_PREFIX: &str = "region";

/// If `placement` has no hosts yet, it receives the names that the faults use.
pub(super) fn read_faults(
    path: &Path,
    aliases: &AliasIndex,
    placement: &mut Placement,
    max_time_ms: u64,
) -> Result<Vec<Fault>, FileError> {
    read_table(path, &COLUMNS, |row| {
        let fault = Fault {
            time_ms: row.parse("time_ms", |text| parse_start_time_ms(text, max_time_ms))?,
            action: row.parse("action", parse_variant)?,
            target: row.parse("node", |name| parse_target(name, aliases, placement))?,
            duration_ms: row.parse("duration_ms", parse_time_ms)?,
        };
        if fault.target.is_group() && !FaultAction::OUTAGES.contains(&fault.action) {
            return Err(row.build_error("action", "expected `kill`, `pause` or `isolate` for a host or a region"));
        }
        Ok(fault)
    })
}

fn parse_target(name: &str, aliases: &AliasIndex, placement: &mut Placement) -> Result<FaultTarget, String> {
    let message = match (aliases.find_node(name), name.eq_ignore_ascii_case(LEDGER_NAME)) {
        (Ok(_), true) => return Err("the name refers to both the ledger and a node; change the node's alias".into()),
        (Err(_), true) => return Ok(FaultTarget::Ledger),
        (Ok(node), false) => return Ok(FaultTarget::Node(node)),
        (Err(message), false) => message,
    };
    match name.split_once(':').map(|(prefix, group)| (prefix.trim(), group.trim())) {
        Some((prefix, region)) if prefix.eq_ignore_ascii_case(REGION_PREFIX) => {
            let regions = placement.regions.as_ref().ok_or("scenario.toml lacks the key `regions`")?;
            parse_region(region, regions.round_trip_ms.len()).map(FaultTarget::Region)
        }
        Some((prefix, host)) if prefix.eq_ignore_ascii_case(HOST_PREFIX) => match placement.hosts {
            Some(_) => find_host(&placement.host_names, host).ok_or("the file of `hosts` lacks this host".into()),
            None => add_host(&mut placement.host_names, host),
        }
        .map(FaultTarget::Host),
        _ => Err(message),
    }
}

pub(super) fn write_faults(path: &Path, scenario: &Scenario) -> Result<(), FileError> {
    let rows = scenario.faults.iter().map(|fault| {
        let name = escape_formula(&scenario.format_fault_target(fault.target)).into_owned();
        (fault.time_ms, fault.action, name, fault.duration_ms)
    });
    write_table(path, &COLUMNS, rows)
}

impl Scenario {
    /// Returns the name that `faults.csv` has for `target`.
    pub fn format_fault_target(&self, target: FaultTarget) -> String {
        match target {
            FaultTarget::Node(node) => self.topology.get_alias(node).to_owned(),
            FaultTarget::Ledger => LEDGER_NAME.to_owned(),
            FaultTarget::Region(region) => format!("{REGION_PREFIX}:{region}"),
            FaultTarget::Host(host) => format!("{HOST_PREFIX}:{}", self.placement.host_names[host as usize]),
        }
    }
}
