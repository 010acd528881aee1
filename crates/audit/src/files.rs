//! The record files in an output directory.

use std::{borrow::Cow, path::Path};

use sablewire_api::Totals;
use sablewire_proto::{Msat, Scid};
use sablewire_scenario::{
    AliasIndex, FileError, NodeIndex, Scenario,
    files::{
        json::{JsonFile, write_json},
        table::{Row, TableWriter, escape_formula, read_table, write_table},
        values::{check_range, parse_boolean, parse_integer, parse_time_ms, parse_variant},
    },
};

use crate::*;

const SCENARIO_DIRECTORY: &str = "scenario";
const RUN_FILE: &str = "run.json";
/// The records of earlier releases lack it.
const PROFILE_FILE: &str = "profile.json";
const LEDGER_FILE: &str = "ledger.json";

/// A file name and its comma-separated columns. Earlier releases lack those with the suffix `?`.
type Schema<'a> = (&'a str, &'a str);

const RESULTS: Schema = (
    "results.csv",
    "row_index,status,attempt_count,latency_ms,success_fee_msat,upfront_fee_msat,failure_reason,hop_count,\
     part_count?,forward_count?,route_error_msat?",
);
const INVOICES: Schema = ("invoices.csv", "row_index,status");
const CHANNELS: Schema = (
    "channels.csv",
    "scid,node,state,capacity_msat,local_balance_msat,remote_balance_msat,in_flight_msat,peak_outgoing_htlc_count,\
     peak_outgoing_in_flight_msat",
);
/// The remaining fields of `Totals` follow these columns.
const NODES: Schema = (
    "nodes.csv",
    "node,success_fee_earned_msat,upfront_fee_earned_msat,ledger_fee_paid_msat,node_id,has_lost_data,pending_htlc_count",
);
/// The records of release 0.1.0 lack these.
const OPTIONAL_TOTALS: [&str; 2] = ["surplus_msat", "received_late_settle_count"];
const REVENUE_SAMPLES: Schema = ("revenue_samples.csv", "time_ms,node,success_fee_earned_msat,upfront_fee_earned_msat");
const SLOT_SAMPLES: Schema = ("slot_samples.csv", "time_ms,scid,node,outgoing_htlc_count");
const RESOURCE_SAMPLES: Schema = (
    "resource_samples.csv",
    "time_ms,node_cpu_ms,ledger_cpu_ms,launcher_cpu_ms,node_memory_bytes,max_node_memory_bytes,disk_bytes,history_bytes",
);

/// Writes the records, with a copy of the scenario, so that `directory` alone suffices for an audit.
pub fn write_run(directory: &Path, scenario: &Scenario, records: &RunRecords) -> Result<(), FileError> {
    write_run_with_rows(directory, scenario, records, Rows::from_records(scenario, records))
}

pub fn write_run_with_rows(
    directory: &Path,
    scenario: &Scenario,
    records: &RunRecords,
    rows: Rows,
) -> Result<(), FileError> {
    let payment_file = if let Rows::Stored(store) = rows { Some(&store.payment_file) } else { None };
    scenario.write_with_payments(&directory.join(SCENARIO_DIRECTORY), payment_file)?;
    write_json(&directory.join(RUN_FILE), &records.run)?;
    write_json(&directory.join(LEDGER_FILE), &records.ledger)?;
    write_json(&directory.join(PROFILE_FILE), &records.samples.profile)?;
    let get_alias = |node: NodeIndex| escape_formula(scenario.topology.get_alias(node));

    let create_writer = |(file_name, header): Schema| {
        TableWriter::create(&directory.join(file_name), &header.replace('?', "").split(',').collect::<Vec<_>>())
    };
    let (mut results, mut invoices) = (create_writer(RESULTS)?, create_writer(INVOICES)?);
    rows.visit(|crate::Row { index, result, invoice, .. }| {
        let PaymentResult { status, attempt_count, latency_ms, success_fee_msat, upfront_fee_msat, hop_count, .. } =
            *result;
        let reason: Option<Cow<str>> = result.failure_reason.as_deref().map(escape_formula);
        let routes =
            result.routes.map(|sums| (Some(sums.part_count), Some(sums.forward_count), Some(sums.route_error_msat)));
        results.write_row((
            index,
            status,
            attempt_count,
            latency_ms,
            success_fee_msat,
            upfront_fee_msat,
            reason,
            hop_count,
            routes.unwrap_or_default(),
        ));
        invoices.write_row((index, invoice));
    });
    results.finish().and(invoices.finish())?;

    let channels = records.channels.iter().map(|end| {
        let amounts = (end.capacity_msat, end.local_balance_msat, end.remote_balance_msat, end.in_flight_msat);
        let peaks = (end.peak_outgoing_htlc_count, end.peak_outgoing_in_flight_msat);
        (end.scid, get_alias(end.node), end.state, amounts, peaks)
    });
    write_rows(directory, CHANNELS, channels)?;

    let nodes = records.nodes.iter().map(|record| {
        let totals = &record.totals;
        let fees = (totals.success_fee_earned_msat, totals.upfront_fee_earned_msat, record.ledger_fee_paid_msat);
        let counters: Vec<_> = list_remaining_totals(totals).map(|(_, value)| value).collect();
        (get_alias(record.node), fees, record.node_id, record.has_lost_data, record.pending_htlc_count, counters)
    });
    write_rows(directory, (NODES.0, &build_node_header()), nodes)?;

    let revenue = records.samples.revenue.iter().map(|sample| {
        (sample.time_ms, get_alias(sample.node), sample.success_fee_earned_msat, sample.upfront_fee_earned_msat)
    });
    write_rows(directory, REVENUE_SAMPLES, revenue)?;
    let slots = records.samples.slots.iter();
    let slots = slots.map(|sample| (sample.time_ms, sample.scid, get_alias(sample.node), sample.outgoing_htlc_count));
    write_rows(directory, SLOT_SAMPLES, slots)?;
    write_rows(directory, RESOURCE_SAMPLES, &records.samples.resources)
}

/// Like [`open_run`], with the rows in memory. Each repeated or surplus record becomes a placeholder at the end.
pub fn read_run(directory: &Path) -> Result<(Scenario, RunRecords), FileError> {
    let (mut scenario, mut records, store) = open_run(directory)?;
    Rows::Stored(&store).visit(|row| {
        scenario.payments.push(row.payment.clone());
        records.results.push(row.result.clone());
        records.invoices.push(row.invoice);
    });
    let [_, result_count, invoice_count] = Rows::Stored(&store).count_records();
    records.results.resize_with(result_count, PaymentResult::missing);
    records.invoices.resize(invoice_count, None);
    Ok((Scenario { omitted_rows_end_ms: 0, ..scenario }, records))
}

/// Reads what [`write_run`] wrote. Missing or repeated rows are not an error here; the audit reports them.
pub fn open_run(directory: &Path) -> Result<(Scenario, RunRecords, RowStore), FileError> {
    let run = JsonFile::read(&directory.join(RUN_FILE))?.parse()?;
    let (mut scenario, payment_file) = Scenario::open(&directory.join(SCENARIO_DIRECTORY))?;
    let mut store = RowStore::new(&mut scenario, payment_file)?;
    let parse_index = |row: &Row| row.parse("row_index", parse_integer).map(|row_index| row_index as usize);
    read_rows(directory, RESULTS, |row| store.add_result(parse_index(row)?, &parse_result(row)?))?;
    read_rows(directory, INVOICES, |row| {
        store.add_invoice(parse_index(row)?, row.parse_optional("status", parse_variant)?)
    })?;
    let aliases = AliasIndex::new(&scenario.topology);
    let total_names: Vec<_> = list_totals(&Totals::default()).map(|(name, _)| name).collect();
    let node_header =
        OPTIONAL_TOTALS.iter().fold(build_node_header(), |header, name| header.replace(name, &format!("{name}?")));
    let records = RunRecords {
        run,
        results: Vec::new(),
        invoices: Vec::new(),
        channels: read_rows(directory, CHANNELS, |row| parse_channel_end(row, &aliases))?,
        nodes: read_rows(directory, (NODES.0, &node_header), |row| parse_node(row, &aliases, &total_names))?,
        ledger: JsonFile::read(&directory.join(LEDGER_FILE))?.parse()?,
        samples: read_samples(directory, &aliases)?,
    };
    Ok((scenario, records, store))
}

fn write_rows(
    directory: &Path,
    (file_name, header): Schema,
    rows: impl IntoIterator<Item = impl serde::Serialize>,
) -> Result<(), FileError> {
    write_table(&directory.join(file_name), &header.split(',').collect::<Vec<_>>(), rows)
}

fn read_rows<T>(
    directory: &Path,
    (file_name, header): Schema,
    parse_row: impl FnMut(&Row) -> Result<T, FileError>,
) -> Result<Vec<T>, FileError> {
    read_table(&directory.join(file_name), &header.split(',').collect::<Vec<_>>(), parse_row)
}

fn list_totals(totals: &Totals) -> serde_json::map::IntoIter {
    match serde_json::to_value(totals) {
        Ok(serde_json::Value::Object(fields)) => fields.into_iter(),
        other => unreachable!("Totals serializes to an object, got {other:?}"),
    }
}

fn list_remaining_totals(totals: &Totals) -> impl Iterator<Item = (String, serde_json::Value)> + use<> {
    list_totals(totals).filter(|(name, _)| NODES.1.split(',').all(|column| column != name))
}

fn build_node_header() -> String {
    list_remaining_totals(&Totals::default()).fold(NODES.1.to_owned(), |header, (name, _)| header + "," + &name)
}

fn parse_msat(text: &str) -> Result<Msat, String> {
    parse_integer(text).map(Msat)
}

fn parse_count(text: &str) -> Result<u32, String> {
    Ok(check_range(parse_integer(text)?, 0, u32::MAX.into())? as u32)
}

fn parse_result(row: &Row) -> Result<PaymentResult, FileError> {
    let parse_routes = |part_count| -> Result<_, FileError> {
        let forward_count = row.parse("forward_count", parse_count)?;
        Ok(RouteSums { part_count, forward_count, route_error_msat: row.parse("route_error_msat", parse_msat)? })
    };
    Ok(PaymentResult {
        status: row.parse("status", parse_variant)?,
        attempt_count: row.parse("attempt_count", parse_count)?,
        latency_ms: row.parse("latency_ms", parse_time_ms)?,
        success_fee_msat: row.parse("success_fee_msat", parse_msat)?,
        upfront_fee_msat: row.parse("upfront_fee_msat", parse_msat)?,
        failure_reason: row.parse_optional("failure_reason", |text| Ok(text.to_owned()))?,
        hop_count: row.parse("hop_count", parse_count)?,
        routes: row.parse_optional("part_count", parse_count)?.map(parse_routes).transpose()?,
    })
}

fn parse_channel_end(row: &Row, aliases: &AliasIndex) -> Result<ChannelEnd, FileError> {
    Ok(ChannelEnd {
        scid: Scid(row.parse("scid", parse_integer)?),
        node: row.parse("node", |alias| aliases.find_node(alias))?,
        state: row.parse("state", parse_variant)?,
        capacity_msat: row.parse("capacity_msat", parse_msat)?,
        local_balance_msat: row.parse("local_balance_msat", parse_msat)?,
        remote_balance_msat: row.parse("remote_balance_msat", parse_msat)?,
        in_flight_msat: row.parse("in_flight_msat", parse_msat)?,
        peak_outgoing_htlc_count: row.parse("peak_outgoing_htlc_count", parse_count)?,
        peak_outgoing_in_flight_msat: row.parse("peak_outgoing_in_flight_msat", parse_msat)?,
    })
}

fn parse_node(row: &Row, aliases: &AliasIndex, total_names: &[String]) -> Result<NodeRecord, FileError> {
    let parse_total = |name: &String| {
        let is_omitted = OPTIONAL_TOTALS.contains(&name.as_str()) && row.get_text(name).is_empty();
        Ok((name.clone(), if is_omitted { 0 } else { row.parse(name, parse_integer)? }))
    };
    let totals = total_names.iter().map(parse_total).collect::<Result<serde_json::Value, FileError>>()?;
    Ok(NodeRecord {
        node: row.parse("node", |alias| aliases.find_node(alias))?,
        node_id: row.parse("node_id", |text| text.parse().map_err(|_| "expected 64 hexadecimal digits".into()))?,
        ledger_fee_paid_msat: row.parse("ledger_fee_paid_msat", parse_msat)?,
        has_lost_data: row.parse("has_lost_data", parse_boolean)?,
        pending_htlc_count: row.parse("pending_htlc_count", parse_integer)?,
        totals: serde_json::from_value(totals).map_err(|error| row.build_error("node", error.to_string()))?,
    })
}

fn read_samples(directory: &Path, aliases: &AliasIndex) -> Result<Samples, FileError> {
    let parse_alias = |alias: &str| aliases.find_node(alias);
    let revenue = read_rows(directory, REVENUE_SAMPLES, |row| {
        Ok(RevenueSample {
            time_ms: row.parse("time_ms", parse_time_ms)?,
            node: row.parse("node", parse_alias)?,
            success_fee_earned_msat: row.parse("success_fee_earned_msat", parse_msat)?,
            upfront_fee_earned_msat: row.parse("upfront_fee_earned_msat", parse_msat)?,
        })
    })?;
    let slots = read_rows(directory, SLOT_SAMPLES, |row| {
        Ok(SlotSample {
            time_ms: row.parse("time_ms", parse_time_ms)?,
            scid: Scid(row.parse("scid", parse_integer)?),
            node: row.parse("node", parse_alias)?,
            outgoing_htlc_count: row.parse("outgoing_htlc_count", parse_count)?,
        })
    })?;
    let resources = read_rows(directory, RESOURCE_SAMPLES, |row| {
        Ok(ResourceSample {
            time_ms: row.parse("time_ms", parse_time_ms)?,
            node_cpu_ms: row.parse("node_cpu_ms", parse_time_ms)?,
            ledger_cpu_ms: row.parse("ledger_cpu_ms", parse_time_ms)?,
            launcher_cpu_ms: row.parse("launcher_cpu_ms", parse_time_ms)?,
            node_memory_bytes: row.parse_optional("node_memory_bytes", parse_integer)?,
            max_node_memory_bytes: row.parse_optional("max_node_memory_bytes", parse_integer)?,
            disk_bytes: row.parse_optional("disk_bytes", parse_integer)?,
            history_bytes: row.parse_optional("history_bytes", parse_integer)?,
        })
    })?;
    let profile_path = directory.join(PROFILE_FILE);
    let profile = if profile_path.exists() { JsonFile::read(&profile_path)?.parse()? } else { Profile::default() };
    Ok(Samples { revenue, slots, resources, profile })
}
