//! Diagnostics.

use std::{fmt::Display, io::Write};

use sablewire_node::{LogWriter, flush_log};
pub use sablewire_testnet::print_diagnostic;

pub fn print_warning(message: impl Display) {
    print_diagnostic(format_args!("warning: {message}"));
}

/// Returns whether this process is a daemon, whose exit must not wait for a blocked stderr.
pub fn has_log() -> bool {
    tracing::dispatcher::has_been_set()
}

/// Prints the last line of the process, after the lines of its log.
pub fn print_last_diagnostic(line: impl Display) {
    if has_log() {
        _ = LogWriter.write_all(format!("{line}\n").as_bytes());
        flush_log();
    } else {
        print_diagnostic(line);
    }
}
