use std::path::PathBuf;

use sablewire_node::{SharedLogServer, files::raise_descriptor_limit};

use crate::failure::CommandResult;

/// Makes the records of many nodes on this machine durable in shared writes.
#[derive(clap::Args)]
pub struct Arguments {
    /// The `shared_log_directory` of those nodes.
    directory: PathBuf,
}

pub fn run(arguments: Arguments) -> CommandResult {
    raise_descriptor_limit()?;
    let mut server = SharedLogServer::open(&arguments.directory)?;
    loop {
        server.serve_batch()?;
    }
}
