//! How commands report a damaged history of forwards, payments or invoices.

use crate::stderr::print_warning;

#[derive(clap::Args)]
pub struct HistoryDamage {
    /// Only warn if files of past forwards, payments or invoices are damaged or missing.
    #[arg(long)]
    allow_damaged_history: bool,
}

impl HistoryDamage {
    /// `outcome` says what the command has achieved despite the damage.
    pub fn check_warnings(&self, warnings: &[String], outcome: &str) -> anyhow::Result<()> {
        if !warnings.is_empty() {
            let message = format!("{outcome}, but the history is damaged: {}", warnings.join("; "));
            anyhow::ensure!(self.allow_damaged_history, "{message} (--allow-damaged-history makes this a warning)");
            print_warning(message);
        }
        Ok(())
    }
}
