//! The income export. Every cell is a number or a fixed identifier, so none can become a spreadsheet formula.

use std::io;

use sablewire_api::{ForwardEvent, ForwardQuery};

use super::{index::SegmentIndex, reader::HistoryReader, scan::Scan, segment::Gap};
use crate::explain::get_rule_name;

const HEADER: &str = "index,status,received_at_ms,resolved_at_ms,incoming_scid,outgoing_scid,amount_msat,\
                      success_fee_msat,upfront_fee_msat,is_endorsed,bucket,refusal_rule\n";

/// Passes the rows to `write_chunk`, one segment at a time. Returns a description of each gap.
pub fn export_csv(
    reader: &HistoryReader,
    query: &ForwardQuery,
    write_chunk: &dyn Fn(Vec<u8>) -> io::Result<()>,
) -> io::Result<Vec<String>> {
    write_chunk(HEADER.into())?;
    let (mut query, mut reopened_index, mut gaps) = (*query, None, Vec::new());
    loop {
        let index = reopened_index.as_ref().unwrap_or(&reader.index);
        let error = match write_rows(index, &mut query, &mut gaps, write_chunk) {
            // Retention has compacted or deleted a file.
            Err(error) if error.kind() == io::ErrorKind::NotFound => error,
            result => return result.map(|()| gaps.iter().map(ToString::to_string).collect()),
        };
        let new_index = index.reopen_if_changed()?.ok_or(error)?;
        let first_index = query.start_index.filter(|_| !query.reverse).unwrap_or(0).max(index.deleted.end_index);
        if first_index < new_index.deleted.end_index {
            let cause = "retention deleted them during the export".to_owned();
            gaps.push(Gap::new(first_index..new_index.deleted.end_index, cause));
        }
        reopened_index = Some(new_index);
    }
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
    while let Some(events) = scan.read_next_segment()? {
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
