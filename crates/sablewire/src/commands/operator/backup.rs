use std::{io::Write, path::PathBuf};

use anyhow::{Context, anyhow};
use sablewire_node::files::{create_temporary_sibling, explain_write_error, persist_file};

use crate::{
    failure::{CommandResult, Failure},
    history_damage::HistoryDamage,
    node_connection::NodeConnection,
};

/// Writes a backup of a running node's channels, payments, invoices and history. It does not hold the seed.
#[derive(clap::Args)]
pub struct Arguments {
    /// Must not exist.
    output_file: PathBuf,
    #[command(flatten)]
    damage: HistoryDamage,
    #[command(flatten)]
    node: NodeConnection,
}

pub fn run(arguments: Arguments) -> CommandResult {
    let path = &arguments.output_file;
    if path.exists() {
        return Err(Failure::InvalidInput(anyhow!("output_file {} exists", path.display())));
    }
    let describe_file = || format!("cannot write output_file {}", path.display());
    let mut file = create_temporary_sibling(path).with_context(describe_file).map_err(Failure::InvalidInput)?;
    arguments.node.call_api(async |client| {
        let mut download = client.download_backup().await?;
        while let Some(chunk) = download.read_chunk().await? {
            file.write_all(&chunk).map_err(explain_write_error).with_context(describe_file)?;
        }
        persist_file(file, path).with_context(describe_file)?;
        arguments.damage.check_warnings(download.warning.as_slice(), "the backup was written and can be restored")
    })
}
