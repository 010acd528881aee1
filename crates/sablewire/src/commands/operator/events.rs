use sablewire_http::ndjson::encode_line;

use crate::{failure::CommandResult, node_connection::NodeConnection, output::write_stream_chunk};

/// Prints payment, invoice, channel and alert events as JSON lines, until it is interrupted.
#[derive(clap::Args)]
pub struct Arguments {
    /// Resume after the event with this cursor.
    #[arg(long)]
    cursor: Option<u64>,
    #[command(flatten)]
    node: NodeConnection,
}

pub fn run(arguments: Arguments) -> CommandResult {
    arguments.node.call_api(async |client| -> anyhow::Result<()> {
        let mut events = client.stream_events(arguments.cursor).await?;
        while write_stream_chunk(&encode_line(&events.read_event().await?))? {}
        Ok(())
    })
}
