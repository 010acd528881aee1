//! The `sablewire` command line.

mod commands;
mod deadline;
mod failure;
mod history_damage;
mod init_process;
mod launcher;
mod node_connection;
mod output;
mod pending_htlcs;
mod query_options;
mod stderr;

use std::process::ExitCode;

use clap::Parser;

#[global_allocator]
static ALLOCATOR: sablewire_memory::CachingAllocator = sablewire_memory::CachingAllocator;

#[used]
#[allow(unsafe_code)]
// SAFETY: the function needs nothing of Rust's runtime.
#[unsafe(link_section = ".init_array")]
static ALIGN_HEAP: extern "C" fn() = sablewire_memory::align_heap;

/// A payment forwarding network that resists jamming.
#[derive(Parser)]
#[command(name = "sablewire", version)]
struct CommandLine {
    #[command(subcommand)]
    command: commands::Command,
}

/// Makes a write beyond `ulimit -f` fail with an error, which names its cause.
#[allow(unsafe_code)]
fn ignore_file_size_signal() {
    // SAFETY: `SIG_IGN` installs no handler.
    unsafe { libc::signal(libc::SIGXFSZ, libc::SIG_IGN) };
}

// No async runtime exists here: each command builds the one that it needs, and a small node starts no thread.
fn main() -> ExitCode {
    ignore_file_size_signal();
    failure::install_panic_hook();
    init_process::emulate_default_signal_actions();
    let binding = sablewire_testnet::bind_to_supervisor().map_err(Into::into);
    match binding.and_then(|()| CommandLine::parse().command.run()) {
        Ok(()) => {
            sablewire_node::flush_log();
            ExitCode::SUCCESS
        }
        Err(failure) => failure.report(),
    }
}
