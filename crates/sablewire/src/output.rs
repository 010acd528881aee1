//! Prints API responses as tables for people, or as JSON for scripts.

use std::io::{self, Write};

use sablewire_api::{ChannelState, ChannelView, Page, format_date};
use sablewire_proto::{NodeId, Timestamp};
use sablewire_report::format_table;
use sablewire_scenario::files::values::escape_control_characters;
use serde::Serialize;
use serde_json::Value;

use crate::{
    failure::CommandResult,
    stderr::{print_diagnostic, print_warning},
};

/// A heading, and the JSON pointer of its value within a row. Of several pointers separated by `|`, the first
/// whose value is present applies, unless it is an alias that is empty or could be taken for a node id.
/// The column with the heading `TIME` shows a timestamp as a date.
pub type Column = (&'static str, &'static str);

const CHANNEL_COLUMNS: &[Column] = &[
    ("SCID", "/scid"),
    ("PEER", "/peer_alias|/peer"),
    ("STATE", "/state"),
    ("ACTIVE", "/is_active"),
    ("CAPACITY_MSAT", "/capacity_msat"),
    ("LOCAL_MSAT", "/local_balance_msat"),
    ("REMOTE_MSAT", "/remote_balance_msat"),
    ("IN_FLIGHT_MSAT", "/in_flight_msat"),
    ("HTLCS_IN", "/incoming_htlc_count"),
    ("HTLCS_OUT", "/outgoing_htlc_count"),
];

#[derive(clap::Args)]
pub struct OutputFormat {
    /// Print JSON.
    #[arg(long)]
    pub json: bool,
}

impl OutputFormat {
    /// Prints one line for each field that is not null.
    pub fn print_fields(&self, value: &impl Serialize) -> CommandResult {
        if self.json {
            return print_json(value);
        }
        let mut rows = Vec::new();
        collect_fields("", &serde_json::to_value(value)?, &mut rows);
        print_rows(&rows)
    }

    pub fn print_table(&self, items: &[impl Serialize], columns: &[Column]) -> CommandResult {
        if self.json {
            return print_json(&items);
        }
        let mut rows = vec![columns.iter().map(|(heading, _)| (*heading).to_owned()).collect()];
        for item in items {
            let item = serde_json::to_value(item)?;
            let cells = columns.iter().map(|(heading, pointer)| {
                let value = select_value(&item, pointer);
                let time = value.as_u64().filter(|_| *heading == "TIME").map(Timestamp);
                time.map_or_else(|| format_cell(value), format_date)
            });
            rows.push(cells.collect());
        }
        print_rows(&rows)
    }

    pub fn print_row(&self, item: &impl Serialize, columns: &[Column]) -> CommandResult {
        if self.json { print_json(item) } else { self.print_table(&[item], columns) }
    }

    pub fn print_channels(&self, channels: &[ChannelView]) -> CommandResult {
        if self.json {
            return print_json(&channels);
        }
        let build_row = |channel: &ChannelView| {
            let mut row = serde_json::json!(channel);
            if !channel.is_confirmed {
                row["state"] =
                    if channel.state == ChannelState::Open { "unconfirmed" } else { "closing,unconfirmed" }.into();
            }
            row
        };
        self.print_table(&channels.iter().map(build_row).collect::<Vec<_>>(), CHANNEL_COLUMNS)
    }

    pub fn print_channel(&self, channel: ChannelView) -> CommandResult {
        if self.json { print_json(&channel) } else { self.print_channels(&[channel]) }
    }

    pub fn print_page(&self, page: &Page<impl Serialize>, columns: &[Column]) -> CommandResult {
        self.print_page_with_option(page, columns, "--start-index")
    }

    /// `index_option` is the option that takes the page's `next_index`.
    pub fn print_page_with_option(
        &self,
        page: &Page<impl Serialize>,
        columns: &[Column],
        index_option: &str,
    ) -> CommandResult {
        page.warnings.iter().for_each(print_warning);
        if self.json {
            return print_json(page);
        }
        self.print_table(&page.items, columns)?;
        if let Some(next_index) = page.next_index {
            print_diagnostic(format_args!("The next page starts at {index_option} {next_index}"));
        }
        Ok(())
    }
}

pub fn print_json(value: &impl Serialize) -> CommandResult {
    Ok(write_stdout((serde_json::to_string_pretty(value)? + "\n").as_bytes())?)
}

/// Drops `bytes` if the reader has closed the pipe, so that the command still reports its own result.
pub fn write_stdout(bytes: &[u8]) -> io::Result<()> {
    write_stream_chunk(bytes).map(drop)
}

/// Returns false if the reader has closed the pipe, as `head` does.
pub fn write_stream_chunk(bytes: &[u8]) -> io::Result<bool> {
    match io::stdout().write_all(bytes) {
        Err(error) if error.kind() == io::ErrorKind::BrokenPipe => Ok(false),
        result => result.map(|()| true),
    }
}

fn select_value<'a>(row: &'a Value, pointers: &str) -> &'a Value {
    let values = pointers.split('|').filter_map(|pointer| row.pointer(pointer));
    let is_unusable = |alias: &str| alias.is_empty() || alias.parse::<NodeId>().is_ok();
    let value = values.reduce(|value, next| if value.as_str().is_some_and(is_unusable) { next } else { value });
    value.filter(|value| *value != "").unwrap_or(&Value::Null)
}

fn collect_fields(path: &str, value: &Value, rows: &mut Vec<Vec<String>>) {
    match value {
        Value::Null => {}
        Value::Object(fields) => {
            fields.iter().for_each(|(name, value)| collect_fields(&format!("{path}.{name}"), value, rows))
        }
        Value::Array(items) if items.first().is_some_and(Value::is_object) => {
            items.iter().enumerate().for_each(|(index, item)| collect_fields(&format!("{path}.{index}"), item, rows))
        }
        _ => rows.push(vec![path.trim_start_matches('.').to_owned(), format_cell(value)]),
    }
}

fn format_cell(value: &Value) -> String {
    match value {
        Value::Null => "-".to_owned(),
        Value::String(text) => escape_control_characters(text),
        Value::Array(values) => values.iter().map(format_cell).collect::<Vec<_>>().join(","),
        Value::Number(number) if number.is_f64() => format!("{:.1}", number.as_f64().unwrap_or_default()),
        _ => value.to_string(),
    }
}

fn print_rows(rows: &[Vec<String>]) -> CommandResult {
    Ok(write_stdout(format_table(rows, usize::MAX).as_bytes())?)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn select_value_skips_an_empty_alias() {
        for (alias, expected) in [("bob", "bob"), ("", "11")] {
            assert_eq!(select_value(&serde_json::json!({"alias": alias, "peer": "11"}), "/alias|/peer"), expected);
        }
    }
}
