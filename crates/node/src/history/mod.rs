//! The forward history: an append-only sequence of segment files. See journal/forward-history.md.
//!
//! A segment starts with the cumulative per-channel totals of all earlier events. The difference of two such headers
//! answers a fee report and tells a filter which segments to skip, so there is no index to maintain and nothing in
//! memory. Appends are not synced: the WAL replays every event since its last snapshot, and the history is synced
//! before each snapshot. At the size limit, the oldest segments become compacted files, which hold only settled forwards.

mod compacted;
mod content;
mod corrections;
mod coverage;
mod export;
mod fees;
mod header;
mod index;
mod layout;
mod power_loss;
mod quarantine;
mod reader;
mod repair;
mod retention;
mod running_time;
mod scan;
mod segment;
mod summary;
mod transfer;
mod truncation;
mod writer;

pub(crate) use content::read_sectors;
pub(crate) use coverage::{has_missing_forwards, list_unique_forwards};
pub use export::{Omissions, export_csv};
pub(crate) use layout::DeletedPrefix;
pub use power_loss::discard_unsynced_writes;
pub(crate) use power_loss::{POSITION_FILE_NAME, record_synced_position};
pub use reader::HistoryReader;
pub(crate) use repair::{encode_forwards, restore_forwards, restore_header};
pub use segment::{HistoryPosition, get_history_directory, get_segment_path, list_segments};
pub(crate) use summary::get_known_outgoing_scid;
pub use transfer::{HistoryPart, HistorySnapshot, HistoryVerifier};
pub use truncation::truncate_history;
pub use writer::{FRAME_EVENT_COUNT, HistoryWriter};
