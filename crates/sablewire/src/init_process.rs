//! Signals to PID 1, which a container's command is. The kernel discards those for which that process has no handler.

#![allow(unsafe_code)]

use libc::{c_int, sighandler_t};

/// Makes SIGTERM and SIGINT end PID 1 like any other process, until a command installs its own handlers.
pub fn emulate_default_signal_actions() {
    if std::process::id() == 1 {
        for signal in [libc::SIGTERM, libc::SIGINT] {
            // SAFETY: the handler calls only async-signal-safe functions.
            unsafe { libc::signal(signal, get_handler_address()) };
        }
    }
}

fn get_handler_address() -> sighandler_t {
    exit_on_signal as *const () as sighandler_t
}

/// tokio's handler also calls the one that it has replaced, which must then do nothing.
extern "C" fn exit_on_signal(signal: c_int) {
    // SAFETY: zeros are a valid `sigaction`, and the call only writes to `action`.
    unsafe {
        let mut action: libc::sigaction = std::mem::zeroed();
        libc::sigaction(signal, std::ptr::null(), &mut action);
        if action.sa_sigaction == get_handler_address() {
            libc::_exit(128 + signal);
        }
    }
}
