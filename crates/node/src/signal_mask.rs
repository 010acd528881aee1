//! Defers SIGHUP while the process has no handler for it, since its default action ends the process.

/// The mask is the calling thread's. It and a pending signal outlast an `exec`.
#[allow(unsafe_code)]
pub fn set_hangup_blocked(is_blocked: bool) {
    // SAFETY: zeros are a valid `sigset_t`, and the calls access nothing else.
    unsafe {
        let mut signals = std::mem::zeroed();
        libc::sigemptyset(&mut signals);
        libc::sigaddset(&mut signals, libc::SIGHUP);
        libc::pthread_sigmask(
            if is_blocked { libc::SIG_BLOCK } else { libc::SIG_UNBLOCK },
            &signals,
            std::ptr::null_mut(),
        );
    }
}
