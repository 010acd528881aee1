//! The income export. Every cell is a number or a fixed identifier, so none can become a spreadsheet formula.

use std::{io, ops::Range};

use sablewire_api::{ForwardEvent, ForwardQuery, ForwardStatus};

use super::{
    index::SegmentIndex,
    reader::{HistoryReader, describe_compaction},
    scan::Scan,
    segment::Gap,
};
use crate::explain::get_rule_name;

const HEADER: &str = "index,status,received_at_ms,resolved_at_ms,incoming_scid,outgoing_scid,amount_msat,\
                      success_fee_msat,upfront_fee_msat,is_endorsed,bucket,refusal_rule\n";

/// Describes what a download lacks.
#[derive(Default)]
pub struct Omissions {
    /// Of damage.
    pub warnings: Vec<String>,
    /// Of the forwards that retention has removed during the download.
    pub retention_notices: Vec<String>,
}

impl From<Vec<String>> for Omissions {
    fn from(warnings: Vec<String>) -> Self {
        Self { warnings, retention_notices: Vec::new() }
    }
}

/// Passes the rows up to the reader's `end_index` to `write_chunk`, one segment at a time.
pub fn export_csv(
    reader: &HistoryReader,
    query: &ForwardQuery,
    write_chunk: &dyn Fn(Vec<u8>) -> io::Result<()>,
) -> io::Result<Omissions> {
    write_chunk(HEADER.into())?;
    let (mut query, mut reopened_index, mut gaps, mut retention_notices) = (*query, None, Vec::new(), Vec::new());
    loop {
        let index = reopened_index.as_ref().unwrap_or(&reader.index);
        let error = match write_rows(index, &mut query, &mut gaps, write_chunk) {
            // Retention has compacted or deleted a file.
            Err(error) if error.kind() == io::ErrorKind::NotFound => error,
            Err(error) => return Err(error),
            Ok(()) => {
                return Ok(Omissions { warnings: gaps.iter().map(ToString::to_string).collect(), retention_notices });
            }
        };
        let new_index = index.reopen_if_changed()?.ok_or(error)?;
        retention_notices.extend(describe_removals([index, &new_index], &query));
        reopened_index = Some(new_index);
    }
}

/// Describes the forwards that retention has removed between two listings, and that `query` has not reached yet.
fn describe_removals([old, new]: [&SegmentIndex; 2], query: &ForwardQuery) -> Vec<String> {
    let remaining = match query.start_index {
        Some(index) if query.reverse => 0..old.end_index.min(index.saturating_add(1)),
        start_index => start_index.unwrap_or(0)..old.end_index,
    };
    let clip_range = |indices: Range<u64>| {
        Some(indices.start.max(remaining.start)..indices.end.min(remaining.end)).filter(|indices| !indices.is_empty())
    };
    let [old_end, new_end] = [old, new].map(|index| index.get_compacted_bound(index.compacted_indices.len()));
    let deleted = clip_range(old.deleted.end_index..new.deleted.end_index)
        .map(|indices| Gap::new(indices, "retention deleted them during the export".into()).to_string());
    let compacted = clip_range(old_end.max(new.get_compacted_bound(0))..new_end)
        .filter(|_| query.status != Some(ForwardStatus::Settled));
    deleted.into_iter().chain(compacted.map(describe_compaction)).collect()
}

/// Advances `query.start_index` past the rows that it has written.
fn write_rows(
    index: &SegmentIndex,
    query: &mut ForwardQuery,
    gaps: &mut Vec<Gap>,
    write_chunk: &dyn Fn(Vec<u8>) -> io::Result<()>,
) -> io::Result<()> {
    let initial_query = *query;
    let mut scan = Scan::start(index, &initial_query)?;
    while let Some(mut events) = scan.read_next_segment()? {
        events.retain(|event| event.index < index.end_index);
        write_chunk(encode_rows(&events)?)?;
        gaps.append(&mut scan.gaps);
        query.start_index = scan.get_next_index();
    }
    gaps.append(&mut scan.gaps);
    Ok(())
}

fn encode_rows(events: &[ForwardEvent]) -> io::Result<Vec<u8>> {
    let mut writer = csv::Writer::from_writer(Vec::new());
    for event in events {
        writer.serialize((
            event.index,
            event.status,
            event.received_at_ms,
            event.resolved_at_ms,
            event.incoming_scid,
            event.outgoing_scid,
            event.amount_msat,
            event.success_fee_msat,
            event.upfront_fee_msat,
            event.is_endorsed,
            event.bucket,
            event.refusal.as_ref().map(get_rule_name),
        ))?;
    }
    writer.into_inner().map_err(csv::IntoInnerError::into_error)
}
