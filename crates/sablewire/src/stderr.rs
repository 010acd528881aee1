//! Diagnostics. `eprintln!` panics if stderr is a full disk or a closed pipe.

use std::{
    fmt::Display,
    io::{self, Write},
};

pub fn print_diagnostic(line: impl Display) {
    let _ = writeln!(io::stderr(), "{line}");
}

pub fn print_warning(message: impl Display) {
    print_diagnostic(format_args!("warning: {message}"));
}
