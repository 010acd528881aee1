//! `regions.csv` and `hosts.csv`, which each assign every node and ledger replica to a group.

use std::path::Path;

use serde::Serialize;

use super::{
    FileError,
    table::{escape_formula, read_table, write_table},
    values::{check_range, parse_integer},
};
use crate::{AliasIndex, Assignment, MAX_REGION_COUNT, REPLICA_COUNTS, Regions, Topology, placement::find_host};

const REPLICA_PREFIX: &str = "ledger-";
const MAX_REPLICA_COUNT: usize = REPLICA_COUNTS[REPLICA_COUNTS.len() - 1];

/// Without `round_trip_ms`, no link has a delay.
pub(super) fn read_regions(
    path: &Path,
    topology: &Topology,
    aliases: &AliasIndex,
    round_trip_ms: Option<Vec<Vec<u64>>>,
) -> Result<Regions, FileError> {
    let max_region_count = round_trip_ms.as_ref().map_or(MAX_REGION_COUNT, Vec::len);
    let assignment = read_assignment(path, topology, aliases, "region", |text| parse_region(text, max_region_count))?;
    let region_count = 1 + *assignment.nodes.iter().chain(&assignment.replicas).max().unwrap_or(&0) as usize;
    Ok(Regions { round_trip_ms: round_trip_ms.unwrap_or(vec![vec![0; region_count]; region_count]), assignment })
}

pub(super) fn parse_region(text: &str, region_count: usize) -> Result<u32, String> {
    let region = parse_integer(text).and_then(|region| check_range(region, 0, region_count as u64 - 1));
    region.map(|region| region as u32).map_err(|_| format!("expected a region from 0 to {}", region_count - 1))
}

/// Returns the names in the order of their first row, and the assignment.
pub(super) fn read_hosts(
    path: &Path,
    topology: &Topology,
    aliases: &AliasIndex,
) -> Result<(Vec<String>, Assignment), FileError> {
    let mut host_names = Vec::new();
    let parse_host = |text: &str| add_host(&mut host_names, text.strip_prefix('\'').unwrap_or(text));
    let assignment = read_assignment(path, topology, aliases, "host", parse_host)?;
    Ok((host_names, assignment))
}

/// Returns the index of `name` in `host_names`, to which a new name is appended.
pub(super) fn add_host(host_names: &mut Vec<String>, name: &str) -> Result<u32, String> {
    if name.is_empty() {
        return Err("expected the name of a host".into());
    }
    Ok(find_host(host_names, name).unwrap_or_else(|| {
        host_names.push(name.to_owned());
        host_names.len() as u32 - 1
    }))
}

/// Every node needs a row. A replica without one joins the first replica, and that one joins group 0.
fn read_assignment(
    path: &Path,
    topology: &Topology,
    aliases: &AliasIndex,
    group_column: &str,
    mut parse_group: impl FnMut(&str) -> Result<u32, String>,
) -> Result<Assignment, FileError> {
    let (mut nodes, mut replicas) = (vec![None; topology.node_count()], [None; MAX_REPLICA_COUNT]);
    read_table(path, &["node", group_column], |row| {
        let group = row.parse(group_column, &mut parse_group)?;
        row.parse("node", |name| {
            let entry = match (aliases.find_node(name), name.to_ascii_lowercase().strip_prefix(REPLICA_PREFIX)) {
                (Ok(node), _) => &mut nodes[node as usize],
                (Err(_), Some(index)) => (index.parse().ok().and_then(|index: usize| replicas.get_mut(index)))
                    .ok_or(format!("expected {REPLICA_PREFIX}0 to {REPLICA_PREFIX}{}", MAX_REPLICA_COUNT - 1))?,
                (Err(message), None) => return Err(message),
            };
            match entry.replace(group) {
                Some(earlier) if earlier != group => Err(format!("an earlier row has another {group_column} for it")),
                _ => Ok(()),
            }
        })
    })?;
    if let Some(node) = nodes.iter().position(Option::is_none) {
        let message = format!("every node needs a {group_column}, and this one has no row");
        return Err(FileError::new(path, message).with_field("node").with_value(&topology.aliases[node]));
    }
    let is_sufficient = |count: &usize| replicas[*count..].iter().all(Option::is_none);
    let replica_count = REPLICA_COUNTS.into_iter().find(is_sufficient).expect("the last count covers every replica");
    let replicas = replicas[..replica_count].iter().map(|group| group.or(replicas[0]).unwrap_or(0)).collect();
    Ok(Assignment { nodes: nodes.into_iter().flatten().collect(), replicas })
}

pub(super) fn write_assignment<T: Serialize>(
    path: &Path,
    topology: &Topology,
    assignment: &Assignment,
    group_column: &str,
    format_group: impl Fn(u32) -> T,
) -> Result<(), FileError> {
    let nodes = topology.aliases.iter().map(|alias| escape_formula(alias)).zip(&assignment.nodes);
    let replicas = (0..).map(|index| format!("{REPLICA_PREFIX}{index}").into()).zip(&assignment.replicas);
    // A name that is also an alias would be read as that node.
    let replicas = replicas.filter(|(name, _): &(std::borrow::Cow<str>, _)| {
        !topology.aliases.iter().any(|alias| alias.eq_ignore_ascii_case(name))
    });
    write_table(path, &["node", group_column], replicas.chain(nodes).map(|(name, &group)| (name, format_group(group))))
}
