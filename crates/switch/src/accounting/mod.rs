//! What the node has earned, paid and finished. It owns the [`Accounting`], and moves finished results to their archives.

mod bookings;
mod books;
mod feed;
mod history;
mod listing;
mod movement_log;
mod reconciliation;
mod results;
mod selection;
mod totals;

pub(crate) use books::BooksRecord;
pub(crate) use feed::{FeedIndex, FeedRecord};
pub(crate) use history::{History, HistoryEntry, HistoryManifest, Key, ResultClass, TimeOrder};
pub(crate) use movement_log::MovementManifest;
pub use movement_log::MovementReader;
pub use results::ArchiveId;
pub(crate) use results::compute_record_bounds;
pub(crate) use selection::UnknownOutcomeIndex;
pub(crate) use totals::{Accounting, Counter, TotalsDelta, TotalsRecord};
