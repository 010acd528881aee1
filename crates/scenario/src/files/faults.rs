//! `faults.csv`.

use std::path::Path;

use super::{
    FileError,
    table::{escape_formula, read_table, write_table},
    values::{parse_start_time_ms, parse_time_ms, parse_variant},
};
use crate::{AliasIndex, Fault, FaultTarget, Topology};

const COLUMNS: [&str; 4] = ["time_ms", "action", "node", "duration_ms"];
const LEDGER_NAME: &str = "ledger";

pub(super) fn read_faults(path: &Path, aliases: &AliasIndex, max_time_ms: u64) -> Result<Vec<Fault>, FileError> {
    let parse_target = |name: &str| match (aliases.find_node(name), name.eq_ignore_ascii_case(LEDGER_NAME)) {
        (Ok(_), true) => Err("the name refers to both the ledger and a node; change the node's alias".into()),
        (Err(_), true) => Ok(FaultTarget::Ledger),
        (node, false) => node.map(FaultTarget::Node),
    };
    read_table(path, &COLUMNS, |row| {
        Ok(Fault {
            time_ms: row.parse("time_ms", |text| parse_start_time_ms(text, max_time_ms))?,
            action: row.parse("action", parse_variant)?,
            target: row.parse("node", parse_target)?,
            duration_ms: row.parse("duration_ms", parse_time_ms)?,
        })
    })
}

pub(super) fn write_faults(path: &Path, topology: &Topology, faults: &[Fault]) -> Result<(), FileError> {
    let rows = faults.iter().map(|fault| {
        let name = match fault.target {
            FaultTarget::Node(node) => escape_formula(topology.get_alias(node)),
            FaultTarget::Ledger => LEDGER_NAME.into(),
        };
        (fault.time_ms, fault.action, name, fault.duration_ms)
    });
    write_table(path, &COLUMNS, rows)
}
