//! The forward history: an append-only sequence of segment files. See journal/forward-history.md.
//!
//! A segment starts with the cumulative per-channel totals of all earlier events. The difference of two such headers
//! answers a fee report and tells a filter which segments to skip, so there is no index to maintain and nothing in
//! memory. Appends are not synced: the WAL replays every event since its last snapshot, and the history is synced
//! before each snapshot.

mod export;
mod power_loss;
mod reader;
mod segment;
mod writer;

pub use export::export_csv;
pub use power_loss::discard_unsynced_writes;
pub use reader::HistoryReader;
pub(crate) use segment::get_known_outgoing_scid;
pub use segment::{HistoryPosition, get_history_directory, get_segment_path, list_segments};
pub use writer::HistoryWriter;
