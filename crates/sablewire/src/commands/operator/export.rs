use sablewire_client::Download;

use crate::{
    failure::CommandResult, history_damage::HistoryDamage, node_connection::NodeConnection, output::write_stream_chunk,
    query_options::ForwardFilter, stderr::print_warning,
};

/// Writes the forwards and their success and upfront fees to stdout as CSV, oldest first. `listmovements --csv` writes the books.
#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    filter: ForwardFilter,
    #[command(flatten)]
    damage: HistoryDamage,
    #[command(flatten)]
    node: NodeConnection,
}

pub fn run(arguments: Arguments) -> CommandResult {
    arguments.node.query_history(async |client| {
        write_download(client.export_forwards(&arguments.filter.to_query()).await?, &arguments.damage, "forwards").await
    })
}

/// Copies an export of `item_name` to stdout.
pub async fn write_download(mut download: Download, damage: &HistoryDamage, item_name: &str) -> anyhow::Result<()> {
    while let Some(chunk) = download.read_chunk().await? {
        if !write_stream_chunk(&chunk)? {
            return Ok(());
        }
    }
    download.retention_notice.iter().for_each(print_warning);
    damage.check_warnings(download.warning.as_slice(), &format!("the intact {item_name} were exported"))
}
