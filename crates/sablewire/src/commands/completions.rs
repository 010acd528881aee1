use clap::CommandFactory;

use crate::{CommandLine, failure::CommandResult, output::write_stdout};

/// Prints a shell's completion script.
#[derive(clap::Args)]
pub struct Arguments {
    shell: clap_complete::Shell,
}

pub fn run(arguments: Arguments) -> CommandResult {
    let mut script = Vec::new();
    clap_complete::generate(arguments.shell, &mut CommandLine::command(), "sablewire", &mut script);
    Ok(write_stdout(&script)?)
}
