//! The income export. Every cell is a number or a fixed identifier, so none can become a spreadsheet formula.

use std::io;

use sablewire_api::ForwardQuery;

use super::reader::HistoryReader;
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
    let mut scan = reader.start_scan(query)?;
    while let Some(events) = scan.read_next_segment()? {
        let mut writer = csv::Writer::from_writer(Vec::new());
        for event in &events {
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
        write_chunk(writer.into_inner().map_err(csv::IntoInnerError::into_error)?)?;
    }
    Ok(scan.gaps.iter().map(ToString::to_string).collect())
}
