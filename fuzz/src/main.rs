//! One libFuzzer executable for every parser. See docs/testing.md.
//!
//! `SABLEWIRE_FUZZ_TARGET` selects the target. `SABLEWIRE_FUZZ_SEEDS` names a directory to write valid inputs to instead.
//! With `SABLEWIRE_FUZZ_PANICS`, a run continues after a panic, and stores one input for each location in that directory.

#![no_main]

mod files;
mod input;
mod keyring;
mod logs;
mod network;
mod seeds;
mod text;

use std::{env, fs, panic, path::PathBuf, sync::LazyLock, sync::Mutex};

use sablewire_sim::fuzz;

type Check = fn(&[u8]);

const TARGETS: &[(&str, Check)] = &[
    ("api", network::check_api_requests),
    ("archive", files::check_archive),
    ("backup", files::check_backup),
    ("config", text::check_configuration),
    ("graph", files::check_graph),
    ("graph_service", sablewire_graph::fuzz::check_graph_service),
    ("history", files::check_history),
    ("host_log", logs::check_host_log),
    ("host_protocol", |bytes| sablewire_host::fuzz::check_protocol(&input::split_parts(bytes))),
    ("host_trunk", |bytes| sablewire_host::fuzz::check_trunk(&input::split_parts(bytes))),
    ("import", text::check_import),
    ("invoice", text::check_invoice),
    ("ledger_requests", network::check_ledger_requests),
    ("ledger_storage", |bytes| sablewire_ledger::fuzz::check_replica_input(&input::split_parts(bytes))),
    ("multiplexer", |bytes| sablewire_transport::fuzz::check_multiplexer(&input::split_parts(bytes))),
    ("node_records", logs::check_node_records),
    ("onion", |bytes| _ = fuzz::check_onion_decoder(bytes)),
    ("peer_messages", network::check_peer_messages),
    ("run_files", text::check_run_files),
    ("standby", text::check_standby_messages),
    ("transport", |bytes| sablewire_transport::fuzz::check_decoder(&input::split_parts(bytes))),
    ("wal", logs::check_wal),
    ("wire", |bytes| _ = fuzz::check_wire_decoder(bytes)),
    ("witness", logs::check_witness),
];

static CHECK: LazyLock<Check> = LazyLock::new(|| {
    let name = env::var("SABLEWIRE_FUZZ_TARGET").unwrap_or_default();
    let target = TARGETS.iter().find(|target| target.0 == name);
    target
        .unwrap_or_else(|| {
            panic!("SABLEWIRE_FUZZ_TARGET must be one of {:?}", Vec::from_iter(TARGETS.iter().map(|target| target.0)))
        })
        .1
});
/// Where to store the input of a panic at a new location.
static PANIC_INPUT_PATH: Mutex<Option<PathBuf>> = Mutex::new(None);

fn initialize_process() {
    if let Some(directory) = env::var_os("SABLEWIRE_FUZZ_SEEDS") {
        seeds::write_seeds(directory.as_ref());
        std::process::exit(0);
    }
    LazyLock::force(&CHECK);
    if let Some(directory) = env::var_os("SABLEWIRE_FUZZ_PANICS").map(PathBuf::from) {
        fs::create_dir_all(&directory).unwrap();
        panic::set_hook(Box::new(move |info| {
            let name = info.location().unwrap().to_string().replace(['/', '.', ':'], "_");
            let path = directory.join(name);
            if !path.exists() {
                fs::write(path.with_extension("txt"), format!("{info}\n")).unwrap();
                *PANIC_INPUT_PATH.lock().unwrap() = Some(path);
            }
        }));
    }
}

libfuzzer_sys::fuzz_target!(init: initialize_process(), |bytes: &[u8]| {
    if panic::catch_unwind(|| CHECK(bytes)).is_err()
        && let Some(path) = PANIC_INPUT_PATH.lock().unwrap().take()
    {
        fs::write(path, bytes).unwrap();
    }
});
