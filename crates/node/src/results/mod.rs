//! The files of finished invoices and payments. The switch decides what they hold; this module does the I/O.

mod backup;
mod directory;
mod handles;
mod writer;

pub use backup::{BackupDirectory, write_result_files};
pub use directory::{ResultDirectory, get_result_directory};
pub use writer::ResultWriter;
