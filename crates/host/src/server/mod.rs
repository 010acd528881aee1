//! The daemon: a thread for each shard of the nodes, one that measures the machine's load, one for each request,
//! and a runtime for the trunks.

mod backlog;
mod control;
mod dispatch;
pub(crate) mod mailbox;
mod pacing;
mod shard;
pub(crate) mod trunk;

use std::{
    convert::Infallible,
    fs,
    os::unix::{fs::PermissionsExt, net::UnixListener},
    path::{Path, PathBuf},
    sync::{Arc, mpsc},
    thread,
    time::Duration,
};

use anyhow::Context;
use sablewire_store::shared::{SharedDirectory, TailLogOptions};

pub use self::trunk::TrunkOptions;
use self::{control::Control, pacing::Pacing, shard::Shard, trunk::TrunkTable};
use crate::protocol::{SOCKET_FILE_NAME, open_socket};

const CORES_PER_THREAD: usize = 4;

#[derive(Clone, Debug)]
pub struct HostOptions {
    /// A directory keeps as many as it has ever had.
    pub thread_count: usize,
    /// On a saturated machine, a node is woken at most once in this interval on average. On an idle one nothing waits.
    pub max_batch_interval: Duration,
    /// Of the witness.
    pub counter_directory: Option<PathBuf>,
    pub log: TailLogOptions,
    /// With `None`, nodes reach every peer of another daemon over their own connections.
    pub trunks: Option<TrunkOptions>,
}

impl Default for HostOptions {
    fn default() -> Self {
        Self {
            thread_count: thread::available_parallelism().map_or(1, |count| count.get().div_ceil(CORES_PER_THREAD)),
            max_batch_interval: Duration::from_millis(20),
            counter_directory: Some(sablewire_store::witness::get_counter_directory()),
            log: TailLogOptions::default(),
            trunks: None,
        }
    }
}

/// A running daemon. Its threads end only with the process.
pub struct HostServer {
    errors: mpsc::Receiver<anyhow::Error>,
}

impl HostServer {
    /// Recovers `directory`, and returns once nodes can connect.
    pub fn start(directory: &Path, options: HostOptions) -> anyhow::Result<Self> {
        let (shared_directory, logs) =
            SharedDirectory::open(directory, options.counter_directory.as_deref(), options.thread_count, options.log)?;
        let pacing = Arc::new(Pacing::new(options.max_batch_interval));
        let start_trunks = |trunk_options| TrunkTable::start(trunk_options, options.thread_count, Arc::clone(&pacing));
        let trunks = options.trunks.map(start_trunks).transpose()?;
        let listener = bind_listener(directory).with_context(|| format!("cannot listen in {}", directory.display()))?;
        let (error_sender, errors) = mpsc::channel();
        let routes = Arc::default();
        let mut control = Control::new(shared_directory, trunks.as_ref().map(|trunks| trunks.endpoint.clone()));
        for log in logs {
            let tails: Vec<_> = log.list_tails().collect();
            let shard = Shard::new(log, Arc::clone(&routes), Arc::clone(&pacing), trunks.clone())?;
            control.add_shard(shard.get_handle(), tails);
            spawn_service("shard", &error_sender, || shard.run())?;
        }
        spawn_service("pacing", &error_sender, move || pacing.follow_load())?;
        spawn_service("control", &error_sender, move || control.accept_connections(&listener))?;
        Ok(Self { errors })
    }

    /// The process must then exit.
    pub fn wait_for_failure(self) -> anyhow::Error {
        self.errors.recv().unwrap_or_else(Into::into)
    }
}

fn spawn_service(
    name: &str,
    errors: &mpsc::Sender<anyhow::Error>,
    serve: impl FnOnce() -> anyhow::Result<Infallible> + Send + 'static,
) -> std::io::Result<()> {
    let errors = errors.clone();
    thread::Builder::new().name(name.into()).spawn(move || serve().map_err(|error| errors.send(error))).map(drop)
}

/// The caller holds the directory's lock, so no other daemon uses the socket file.
fn bind_listener(directory: &Path) -> std::io::Result<UnixListener> {
    let path = directory.join(SOCKET_FILE_NAME);
    let _ = fs::remove_file(&path);
    let socket = rustix::net::socket_with(
        rustix::net::AddressFamily::UNIX,
        rustix::net::SocketType::STREAM,
        rustix::net::SocketFlags::CLOEXEC,
        None,
    )?;
    open_socket(directory, |path| Ok(rustix::net::bind(&socket, &rustix::net::SocketAddrUnix::new(path)?)?))?;
    // A directory with the set-group-ID bit gives the socket to its group. No client can connect before `listen`.
    let is_shared = directory.metadata()?.permissions().mode() & rustix::fs::Mode::SGID.bits() != 0;
    fs::set_permissions(path, fs::Permissions::from_mode(if is_shared { 0o660 } else { 0o600 }))?;
    rustix::net::listen(&socket, i32::MAX)?;
    Ok(socket.into())
}
