//! The ways in which a command fails, and their exit statuses.

use std::{
    backtrace::{Backtrace, BacktraceStatus},
    panic,
    process::{self, ExitCode},
    thread,
};

use sablewire_audit::Audit;

use crate::stderr::{has_log, print_last_diagnostic};

const INVALID_INPUT_STATUS: u8 = 2;

pub type CommandResult<T = ()> = Result<T, Failure>;

/// The `?` operator converts any error into `Incomplete`.
pub enum Failure {
    /// The audit found a safety violation, which the command has already printed.
    AuditViolation,
    InvalidInput(anyhow::Error),
    Incomplete(anyhow::Error),
}

impl Failure {
    pub fn invalid_input(error: impl Into<anyhow::Error>) -> Self {
        Self::InvalidInput(error.into())
    }

    pub fn check_audit(audit: &Audit) -> CommandResult {
        if audit.has_violation() { Err(Self::AuditViolation) } else { Ok(()) }
    }

    /// Prints the error to stderr and returns the exit status.
    pub fn report(self) -> ExitCode {
        let (exit_status, message) = match self {
            Self::AuditViolation => (1, "the audit found a safety violation".to_owned()),
            Self::InvalidInput(error) => (INVALID_INPUT_STATUS, format!("{error:#}")),
            Self::Incomplete(error) => (3, format!("{error:#}")),
        };
        print_last_diagnostic(format_args!("error: {message}"));
        ExitCode::from(exit_status)
    }
}

fn log_panic(panic: &panic::PanicHookInfo) {
    let (thread, backtrace) = (thread::current(), Backtrace::capture());
    let frames = if backtrace.status() == BacktraceStatus::Captured { format!("\n{backtrace}") } else { String::new() };
    print_last_diagnostic(format_args!("thread '{}' {panic}{frames}", thread.name().unwrap_or("<unnamed>")));
}

/// Makes an assertion that fails while stored data is loaded an error that names its path.
pub fn install_panic_hook() {
    let default_hook = panic::take_hook();
    panic::set_hook(Box::new(move |panic| {
        let Some(path) = sablewire_node::get_loaded_path() else {
            return if has_log() { log_panic(panic) } else { default_hook(panic) };
        };
        let payload = panic.payload();
        let cause = (payload.downcast_ref::<&str>().copied())
            .or_else(|| payload.downcast_ref::<String>().map(String::as_str))
            .unwrap_or("an assertion has failed");
        let location = panic.location().map(ToString::to_string).unwrap_or_default();
        print_last_diagnostic(format_args!(
            "error: the data in {} is inconsistent: {cause} ({location})",
            path.display()
        ));
        process::exit(INVALID_INPUT_STATUS.into())
    }));
}

impl<E: Into<anyhow::Error>> From<E> for Failure {
    fn from(error: E) -> Self {
        Self::Incomplete(error.into())
    }
}
