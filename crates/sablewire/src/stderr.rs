//! Diagnostics.

use std::fmt::Display;

pub use sablewire_testnet::print_diagnostic;

pub fn print_warning(message: impl Display) {
    print_diagnostic(format_args!("warning: {message}"));
}
