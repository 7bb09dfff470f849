//! Child processes that end with this one, however it ends, and whose memory can be limited.
//!
//! Only Linux offers either. Elsewhere a child ends when it next writes to its closed pipe.

use std::io;
use std::process::{Child, Command};

/// Starts a child. The command is used up.
#[cfg(target_os = "linux")]
#[allow(unsafe_code)]
pub fn spawn(command: &mut Command) -> io::Result<Child> {
    use std::os::unix::process::CommandExt;
    use std::sync::LazyLock;
    use std::sync::mpsc::{self, Sender};

    use rustix::process::{Signal, getpid, getppid, set_parent_process_death_signal};

    /// The signal comes when the thread that started the child ends, so that is one which never does.
    static PARENT: LazyLock<Sender<(Command, Sender<io::Result<Child>>)>> = LazyLock::new(|| {
        let (sender, orders) = mpsc::channel::<(Command, Sender<_>)>();
        std::thread::spawn(move || {
            for (mut command, answer) in orders {
                let _ = answer.send(command.spawn());
            }
        });
        sender
    });

    let (mut command, parent) = (std::mem::replace(command, Command::new("")), getpid());
    let tie = move || {
        set_parent_process_death_signal(Some(Signal::KILL))?;
        if getppid() == Some(parent) { Ok(()) } else { Err(io::ErrorKind::Other.into()) }
    };
    // SAFETY: between fork and exec, `tie` makes two system calls, and neither allocates nor locks.
    unsafe { command.pre_exec(tie) };
    let (answer, child) = mpsc::channel();
    PARENT.send((command, answer)).map_err(|_| io::ErrorKind::BrokenPipe)?;
    child.recv().map_err(io::Error::other)?
}

/// Starts a child.
#[cfg(not(target_os = "linux"))]
pub fn spawn(command: &mut Command) -> io::Result<Child> {
    command.spawn()
}

/// Has a child's allocations fail beyond so many bytes in all.
#[cfg(target_os = "linux")]
pub fn limit_memory(child: &Child, bytes: usize) {
    use rustix::process::{Pid, Resource, Rlimit, prlimit};

    let limit = Rlimit { current: Some(bytes as u64), maximum: Some(bytes as u64) };
    // It fails if the child has ended, or has a lower limit already.
    let _ = prlimit(Some(Pid::from_child(child)), Resource::Data, limit);
}

/// Does nothing.
#[cfg(not(target_os = "linux"))]
pub fn limit_memory(_: &Child, _: usize) {}

/// Has the calling thread give way to others: it gets a tenth of a core that one of them wants. Only Linux
/// gives threads priorities of their own.
pub fn lower_priority() {
    #[cfg(target_os = "linux")]
    let _ = rustix::process::nice(10);
}
