//! Ctrl-C and SIGTERM, as a flag that a command's loop can poll.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM};
use signal_hook::flag;

/// How often a command that has nothing else to do polls the flag.
pub const ASK_EVERY: Duration = Duration::from_millis(50);
/// What shells report for a process that Ctrl-C ended.
const INTERRUPTED: i32 = 130;

/// Whether the user has asked the command to stop. Asking twice ends the process at once.
pub struct Stop(Arc<AtomicBool>);

impl Stop {
    /// Starts listening. SIGHUP stays ignored in a process that `nohup` has started.
    pub fn listen() -> io::Result<Self> {
        let asked = Arc::new(AtomicBool::new(false));
        let hang_up = (!is_ignored(SIGHUP)).then_some(SIGHUP);
        for signal in [SIGINT, SIGTERM].into_iter().chain(hang_up) {
            flag::register_conditional_shutdown(signal, INTERRUPTED, asked.clone())?;
            flag::register(signal, asked.clone())?;
        }
        Ok(Self(asked))
    }

    /// When a signal comes, cleans up and ends the process, on a thread of its own.
    pub fn exit_after(self, clean_up: impl FnOnce() + Send + 'static) {
        std::thread::spawn(move || {
            while !self.is_asked() {
                std::thread::sleep(ASK_EVERY);
            }
            clean_up();
            std::process::exit(INTERRUPTED);
        });
    }

    /// Whether a signal has come.
    pub fn is_asked(&self) -> bool {
        self.0.load(Ordering::Relaxed)
    }
}

#[allow(unsafe_code)]
fn is_ignored(signal: i32) -> bool {
    // SAFETY: all zeros are a valid `sigaction`, and without a new action the call only fills in the old one.
    unsafe {
        let mut action: libc::sigaction = std::mem::zeroed();
        libc::sigaction(signal, std::ptr::null(), &mut action) == 0
            && action.sa_sigaction == libc::SIG_IGN
    }
}
