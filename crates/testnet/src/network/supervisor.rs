//! Child processes that never outlive the launcher.
//!
//! Each child asks the kernel for SIGKILL on its parent's death (see [`bind_to_supervisor`]), which also ends a
//! stopped process. The child makes that request itself so that the launcher can use `posix_spawn`: `fork` would copy
//! the page tables of millions of payment rows for each of thousands of children.

use std::{
    ffi::OsString,
    fs::File,
    io,
    os::unix::process::CommandExt,
    path::PathBuf,
    process::{Child, Command, ExitStatus, Stdio},
    sync::{Arc, LazyLock, Mutex, MutexGuard},
    thread,
    time::Duration,
};

use anyhow::{Context, Result, anyhow, ensure};
use rustix::process::{self, Pid, Signal, WaitId, WaitIdOptions};
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};
use tokio::sync::{mpsc, oneshot};

use super::{sizing::count_cores, usage};

const SUPERVISOR_PID_VARIABLE: &str = "SABLEWIRE_SUPERVISOR_PID";
const SPAWN_QUEUE_LENGTH: usize = 64;
const STATE_POLL_INTERVAL: Duration = Duration::from_millis(2);
const LOG_TAIL_LINE_COUNT: usize = 8;

/// If a [`Supervisor`] started this process, makes the kernel kill it when the supervisor ends. Call it first in `main`.
pub fn bind_to_supervisor() -> Result<()> {
    let Ok(supervisor_pid) = std::env::var(SUPERVISOR_PID_VARIABLE) else { return Ok(()) };
    process::set_parent_process_death_signal(Some(Signal::KILL)).context("cannot set the parent death signal")?;
    let parent_pid = Pid::as_raw(process::getppid()).to_string();
    ensure!(parent_pid == supervisor_pid, "supervisor process {supervisor_pid} has exited");
    Ok(())
}

/// Raises the soft limit on file descriptors to the hard limit, for this process and its children.
pub fn raise_descriptor_limit(required_count: u64) -> Result<()> {
    let limit = sablewire_store::files::raise_descriptor_limit().context("cannot raise RLIMIT_NOFILE")?;
    ensure!(
        limit >= required_count,
        "the network needs {required_count} file descriptors, and `ulimit -Hn` is {limit}"
    );
    Ok(())
}

/// Applies to the processes that this thread starts, which hold only test funds. With their code at the same
/// addresses, they share the processor's branch predictions: see journal/cpu-per-hop.md. A container may refuse it.
fn disable_address_randomization() {
    // SAFETY: `personality` takes no pointer, and this flag affects only later calls of `execve`.
    #[allow(unsafe_code)]
    unsafe {
        libc::personality(libc::ADDR_NO_RANDOMIZE as _);
    }
}

/// Later threads inherit `cores`.
fn confine_own_threads(cores: &CpuSet) -> Result<()> {
    for entry in std::fs::read_dir("/proc/self/task")? {
        match sched_setaffinity(Pid::from_raw(entry?.file_name().to_string_lossy().parse()?), cores) {
            // The thread has exited meanwhile.
            Err(rustix::io::Errno::SRCH) => {}
            result => result.context("cannot confine the launcher to the spare cores")?,
        }
    }
    Ok(())
}

type SpawnRequest = (Command, oneshot::Sender<io::Result<Child>>);

/// Spawns every child from one thread, because the parent death signal fires when the spawning thread ends.
#[derive(Clone)]
pub struct Supervisor {
    executable: Arc<PathBuf>,
    requests: mpsc::Sender<SpawnRequest>,
}

impl Supervisor {
    /// If this process may use more than `core_count` cores, the children run on the first `core_count` of them, and this
    /// process on the others.
    pub fn new(executable: PathBuf, core_count: usize) -> Result<Self> {
        static ORIGINAL_CORES: LazyLock<rustix::io::Result<CpuSet>> = LazyLock::new(|| sched_getaffinity(None));
        let mut cores = (*ORIGINAL_CORES)?;
        if core_count < count_cores() {
            let mut spare_cores = CpuSet::new();
            let indices: Vec<_> = (0..CpuSet::MAX_CPU).filter(|core| cores.is_set(*core)).skip(core_count).collect();
            for index in indices {
                cores.unset(index);
                spare_cores.set(index);
            }
            confine_own_threads(&spare_cores)?;
        }
        let (requests, mut receiver) = mpsc::channel::<SpawnRequest>(SPAWN_QUEUE_LENGTH);
        thread::Builder::new().name("supervisor".into()).spawn(move || {
            disable_address_randomization();
            sched_setaffinity(None, &cores).expect("the process has had these cores");
            while let Some((mut command, response)) = receiver.blocking_recv() {
                if let Err(Ok(mut child)) = response.send(command.spawn()) {
                    let _ = child.kill().and_then(|()| child.wait());
                }
            }
        })?;
        Ok(Self { executable: Arc::new(executable), requests })
    }

    /// Defines a process without starting it. Its standard output and error are appended to `log_path`.
    pub fn define_process(&self, name: String, arguments: Vec<OsString>, log_path: PathBuf) -> Process {
        Process { supervisor: self.clone(), name, arguments, log_path, nice_increment: 0, state: Mutex::default() }
    }
}

#[derive(Default)]
struct ProcessState {
    /// Signals go only to a child that is not reaped yet, so they cannot reach a reused process id.
    child: Option<Child>,
    /// The CPU time of earlier instances.
    exited_cpu_time: Duration,
    is_exit_expected: bool,
}

/// A daemon that can be killed and started again. Dropping it kills it.
pub struct Process {
    supervisor: Supervisor,
    name: String,
    pub arguments: Vec<OsString>,
    log_path: PathBuf,
    /// Added to the launcher's own nice value at each start.
    pub nice_increment: i32,
    state: Mutex<ProcessState>,
}

impl Process {
    fn lock_state(&self) -> MutexGuard<'_, ProcessState> {
        self.state.lock().expect("no thread panics while it holds the process state")
    }

    pub fn name(&self) -> &str {
        &self.name
    }

    pub fn pid(&self) -> Option<u32> {
        self.lock_state().child.as_ref().map(Child::id)
    }

    /// Starts the process unless it is running.
    pub async fn start(&self) -> Result<()> {
        if self.pid().is_some() {
            return Ok(());
        }
        let permit = self.supervisor.requests.reserve().await.context("the supervisor thread has ended")?;
        let log_file = (File::options().create(true).append(true).open(&self.log_path))
            .with_context(|| format!("cannot open {}", self.log_path.display()))?;
        let mut command = Command::new(&*self.supervisor.executable);
        command.args(&self.arguments).env(SUPERVISOR_PID_VARIABLE, std::process::id().to_string());
        // With `RUST_BACKTRACE` set, each refused dial would capture a backtrace.
        command.env("RUST_LIB_BACKTRACE", "0");
        // A separate process group keeps a terminal's Ctrl-C from reaching the child before the launcher.
        command.process_group(0).stdin(Stdio::null()).stdout(log_file.try_clone()?).stderr(log_file);
        let (response, receiver) = oneshot::channel();
        permit.send((command, response));
        let child = receiver.await?.with_context(|| format!("cannot start {}", self.name))?;
        let pid = Pid::from_child(self.lock_state().child.insert(child));
        process::setpriority_process(Some(pid), process::getpriority_process(None)? + self.nice_increment)
            .with_context(|| format!("cannot set the nice value of {}", self.name))
    }

    /// Does nothing if the process is not running.
    pub fn send_signal(&self, signal: Signal) {
        if let Some(child) = &self.lock_state().child {
            process::kill_process(Pid::from_child(child), signal).expect("an unreaped child accepts signals");
        }
    }

    /// Sends SIGSTOP and waits until every thread has stopped.
    pub async fn pause(&self) -> Result<()> {
        self.send_signal(Signal::STOP);
        let Some(pid) = self.lock_state().child.as_ref().map(Pid::from_child) else { return Ok(()) };
        let options = WaitIdOptions::STOPPED | WaitIdOptions::EXITED | WaitIdOptions::NOHANG | WaitIdOptions::NOWAIT;
        while process::waitid(WaitId::Pid(pid), options)?.is_none() {
            tokio::time::sleep(STATE_POLL_INTERVAL).await;
        }
        Ok(())
    }

    /// Sends SIGKILL and waits until the process has released its files and sockets.
    pub async fn kill(&self) -> Result<()> {
        let mut child = {
            let mut state = self.lock_state();
            let Some(mut child) = state.child.take() else { return Ok(()) };
            state.exited_cpu_time += usage::read_cpu_time(child.id()).unwrap_or_default();
            if let Some(status) = child.try_wait()? {
                return Err(self.describe_exit(status));
            }
            child.kill()?;
            child
        };
        while child.try_wait()?.is_none() {
            tokio::time::sleep(STATE_POLL_INTERVAL).await;
        }
        Ok(())
    }

    /// Runs `request_stop`, and waits until the process has exited by itself, successfully.
    pub async fn wait_for_stop(&self, request_stop: impl Future<Output = Result<()>>) -> Result<()> {
        self.lock_state().is_exit_expected = true;
        request_stop.await?;
        while !self.reap_stopped_child()? {
            tokio::time::sleep(STATE_POLL_INTERVAL).await;
        }
        Ok(())
    }

    /// Returns false while the process runs.
    fn reap_stopped_child(&self) -> Result<bool> {
        let mut state = self.lock_state();
        let child = state.child.as_mut().with_context(|| format!("{} is not running", self.name))?;
        let cpu_time = usage::read_cpu_time(child.id()).unwrap_or_default();
        let Some(status) = child.try_wait()? else { return Ok(false) };
        *state = ProcessState { exited_cpu_time: state.exited_cpu_time + cpu_time, ..ProcessState::default() };
        if status.success() { Ok(true) } else { Err(self.describe_exit(status)) }
    }

    /// Returns an error with the end of the log if the process has exited unexpectedly.
    pub fn check_running(&self) -> Result<()> {
        let mut state = self.lock_state();
        if state.is_exit_expected {
            return Ok(());
        }
        let Some(status) = state.child.as_mut().map(Child::try_wait).transpose()?.flatten() else { return Ok(()) };
        state.child = None;
        Err(self.describe_exit(status))
    }

    fn describe_exit(&self, status: ExitStatus) -> anyhow::Error {
        let log = std::fs::read(&self.log_path).unwrap_or_default();
        let log = String::from_utf8_lossy(&log);
        let lines: Vec<_> = log.lines().collect();
        let tail = lines[lines.len().saturating_sub(LOG_TAIL_LINE_COUNT)..].join("\n");
        anyhow!("{} exited unexpectedly ({status}); {} ends with:\n{tail}", self.name, self.log_path.display())
    }

    /// Returns the CPU time of all instances so far.
    pub fn read_cpu_time(&self) -> Duration {
        let state = self.lock_state();
        let running_time = state.child.as_ref().and_then(|child| usage::read_cpu_time(child.id()));
        state.exited_cpu_time + running_time.unwrap_or_default()
    }
}

/// Kills `processes` and reaps them. They exit in parallel.
pub fn stop_processes<'a>(processes: impl IntoIterator<Item = &'a Process>) {
    let mut children: Vec<_> = processes.into_iter().filter_map(|process| process.lock_state().child.take()).collect();
    children.retain_mut(|child| child.kill().is_ok());
    for mut child in children {
        let _ = child.wait();
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        stop_processes([&*self]);
    }
}
