//! The ways in which a command fails, and their exit statuses.

use std::process::ExitCode;

use sablewire_audit::Audit;

use crate::stderr::print_diagnostic;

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
            Self::InvalidInput(error) => (2, format!("{error:#}")),
            Self::Incomplete(error) => (3, format!("{error:#}")),
        };
        print_diagnostic(format_args!("error: {message}"));
        ExitCode::from(exit_status)
    }
}

impl<E: Into<anyhow::Error>> From<E> for Failure {
    fn from(error: E) -> Self {
        Self::Incomplete(error.into())
    }
}
