//! What the node has earned, paid and finished. It owns the [`Accounting`], and moves finished results to their archives.

mod bookings;
mod feed;
mod history;
mod listing;
mod results;
mod totals;

pub(crate) use feed::{FeedIndex, FeedRecord};
pub(crate) use history::{History, HistoryEntry, HistoryManifest, Key, ResultClass};
pub use results::ArchiveId;
pub(crate) use results::compute_record_bounds;
pub(crate) use totals::{Accounting, Counter, TotalsDelta, TotalsRecord};
