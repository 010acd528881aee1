//! `payments.csv`.

use std::{
    fs::File,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
};

use foldhash::{HashMap, HashSet};
use sablewire_proto::{MAX_AMOUNT, Msat, Tick};

use super::{
    FileError,
    table::{Row, escape_formula, visit_table, write_table},
    values::{check_range, parse_boolean, parse_integer, parse_start_time_ms, parse_time_ms, parse_variant},
};
use crate::{AliasIndex, MAX_ROUTE_EXPIRY_TICKS, MAX_ROUTE_HOP_COUNT, NodeIndex, Payment, Route, Scenario, Topology};

const COLUMNS: [&str; 10] =
    ["time_ms", "sender", "receiver", "amount_msat", "class", "outcome", "hold_ms", "endorsed", "expiry_tick", "route"];

/// Bounds the memory for a file in which few rows share a route.
const MAX_CACHED_ROUTE_COUNT: usize = 100_000;

/// The rows of a scenario, which need not fit in memory.
pub struct PaymentFile {
    pub(super) path: PathBuf,
    pub(super) max_time_ms: u64,
}

struct PaymentParser<'a> {
    topology: &'a Topology,
    aliases: &'a AliasIndex,
    tick_ms: u64,
    max_time_ms: u64,
    /// The two ends of each channel.
    adjacent_nodes: HashSet<[NodeIndex; 2]>,
    routes_by_text: HashMap<String, Route>,
}

impl PaymentFile {
    /// Validates and visits the rows in the order of `row_index`. `scenario` is the one that was opened with this file.
    pub fn visit_rows(
        &self,
        scenario: &Scenario,
        mut visit_row: impl FnMut(Payment) -> Result<(), FileError>,
    ) -> Result<(), FileError> {
        let Scenario { ref topology, tick_ms, .. } = *scenario;
        let mut parser = PaymentParser {
            topology,
            aliases: &AliasIndex::new(topology),
            tick_ms,
            max_time_ms: self.max_time_ms,
            adjacent_nodes: topology.channels.iter().map(|channel| channel.nodes).collect(),
            routes_by_text: HashMap::default(),
        };
        visit_table(&self.path, &COLUMNS, |row| visit_row(parser.parse_row(row)?))
    }

    /// Does nothing if `path` is this file.
    pub(super) fn copy_to(&self, path: &Path) -> Result<(), FileError> {
        let get_id = |path: &Path| path.metadata().ok().map(|metadata| (metadata.dev(), metadata.ino()));
        let copy_file = || std::io::copy(&mut File::open(&self.path)?, &mut File::create(path)?).map(drop);
        if get_id(path) == get_id(&self.path) {
            Ok(())
        } else {
            copy_file().map_err(|error| FileError::from_write_error(path, error))
        }
    }
}

impl PaymentParser<'_> {
    fn parse_row(&mut self, row: &Row) -> Result<Payment, FileError> {
        let time_ms = row.parse("time_ms", |text| parse_start_time_ms(text, self.max_time_ms))?;
        let payment = Payment {
            time_ms,
            sender: row.parse("sender", |alias| self.aliases.find_node(alias))?,
            receiver: row.parse("receiver", |alias| self.aliases.find_node(alias))?,
            amount_msat: Msat(row.parse("amount_msat", |text| check_range(parse_integer(text)?, 1, MAX_AMOUNT.0))?),
            class: row.parse("class", parse_variant)?,
            outcome: row.parse("outcome", parse_variant)?,
            hold_ms: row.parse_optional("hold_ms", parse_time_ms)?.unwrap_or(0),
            endorsed: row.parse_optional("endorsed", parse_boolean)?,
            expiry_tick: row.parse_optional("expiry_tick", |text| self.parse_expiry(text, time_ms))?,
            route: row.parse_optional("route", |text| self.parse_route(text))?,
        };
        match &payment.route {
            Some(route) => self.check_route(&payment, route).map_err(|message| row.build_error("route", message))?,
            None if payment.sender == payment.receiver => {
                return Err(row.build_error("receiver", "a payment to its own sender needs a route"));
            }
            None => {}
        }
        Ok(payment)
    }

    fn parse_expiry(&self, text: &str, time_ms: u64) -> Result<Tick, String> {
        let send_tick = time_ms / self.tick_ms;
        check_range(parse_integer(text)?, 0, send_tick + MAX_ROUTE_EXPIRY_TICKS).map(Tick).map_err(|message| {
            format!("{message}, at most {MAX_ROUTE_EXPIRY_TICKS} ticks after the row is sent at tick {send_tick}")
        })
    }

    fn parse_route(&mut self, text: &str) -> Result<Route, String> {
        if let Some(route) = self.routes_by_text.get(text) {
            return Ok(route.clone());
        }
        let mut nodes = Vec::new();
        let mut remainder = Some(text);
        while let Some(hops) = remainder {
            if nodes.len() == MAX_ROUTE_HOP_COUNT {
                return Err(format!("expected at most {MAX_ROUTE_HOP_COUNT} hops"));
            }
            // An alias can contain the separator, so a hop ends at the first separator that completes an alias.
            let mut end_offsets = hops.match_indices('>').map(|(offset, _)| offset).chain([hops.len()]);
            let (node, end_offset) = end_offsets
                .find_map(|offset| Some((self.aliases.find_node(hops[..offset].trim()).ok()?, offset)))
                .ok_or_else(|| {
                    format!("the topology has no node with alias {:?}", hops.split('>').next().unwrap_or(hops).trim())
                })?;
            nodes.push(node);
            remainder = hops.get(end_offset + 1..);
        }
        if self.routes_by_text.len() == MAX_CACHED_ROUTE_COUNT {
            self.routes_by_text.clear();
        }
        Ok(self.routes_by_text.entry(text.to_owned()).or_insert(nodes.into()).clone())
    }

    fn check_route(&self, payment: &Payment, route: &[NodeIndex]) -> Result<(), String> {
        let get_alias = |node| self.topology.get_alias(node);
        let mut payer = payment.sender;
        for &payee in route {
            if !self.adjacent_nodes.contains(&[payer, payee]) && !self.adjacent_nodes.contains(&[payee, payer]) {
                return Err(format!("no channel connects {:?} and {:?}", get_alias(payer), get_alias(payee)));
            }
            payer = payee;
        }
        if payer != payment.receiver {
            return Err(format!("expected the route to end at the receiver {:?}", get_alias(payment.receiver)));
        }
        Ok(())
    }
}

pub(super) fn write_payments(path: &Path, topology: &Topology, payments: &[Payment]) -> Result<(), FileError> {
    let aliases: Vec<_> = topology.aliases.iter().map(|alias| escape_formula(alias)).collect();
    let get_alias = |node: &NodeIndex| &*aliases[*node as usize];
    let rows = payments.iter().map(|row| {
        let route = row.route.as_ref().map(|route| route.iter().map(get_alias).collect::<Vec<_>>().join(">"));
        let (sender, receiver) = (get_alias(&row.sender), get_alias(&row.receiver));
        let Payment { time_ms, amount_msat, class, outcome, hold_ms, endorsed, expiry_tick, .. } = *row;
        (time_ms, sender, receiver, amount_msat, class, outcome, hold_ms, endorsed, expiry_tick, route)
    });
    write_table(path, &COLUMNS, rows)
}
