//! Background work that a process cannot do without.
//!
//! A panic ends only its own task or thread, and the process would go on passing for healthy. So a panic
//! in such work ends the process: its clients fail over, and its supervisor starts it again.

use std::{io, thread};

use tokio::task::JoinHandle;

/// Ends the process if it is dropped by a panic.
struct Guard(&'static str);

impl Drop for Guard {
    fn drop(&mut self) {
        if thread::panicking() {
            tracing::error!(work = self.0, "background work has failed, so the process ends");
            std::process::exit(1);
        }
    }
}

/// Starts such a task on the current runtime.
pub fn task<T: Send + 'static>(
    name: &'static str,
    work: impl Future<Output = T> + Send + 'static,
) -> JoinHandle<T> {
    let mut work = Box::pin(work);
    tokio::spawn(std::future::poll_fn(move |context| {
        let _guard = Guard(name);
        work.as_mut().poll(context)
    }))
}

/// Starts such a thread.
pub fn thread(
    name: &'static str,
    work: impl FnOnce() + Send + 'static,
) -> io::Result<thread::JoinHandle<()>> {
    let guarded = move || {
        let _guard = Guard(name);
        work();
    };
    thread::Builder::new().name(name.into()).spawn(guarded)
}

#[cfg(test)]
mod tests {
    use std::process::Command;
    use std::time::Duration;

    /// It runs itself as the process that is to end.
    #[test]
    fn a_panic_in_a_task_or_a_thread_ends_the_process() {
        let runtime = tokio::runtime::Runtime::new().unwrap();
        let _entered = runtime.enter();
        if let Ok(kind) = std::env::var("FAILING_WORK") {
            match kind.as_str() {
                "task" => drop(super::task("test", async { panic!("on purpose") })),
                _ => drop(super::thread("test", || panic!("on purpose")).unwrap()),
            }
            return std::thread::sleep(Duration::from_secs(60));
        }
        for kind in ["task", "thread"] {
            let mut child = Command::new(std::env::current_exe().unwrap());
            let output = child.arg("vital::tests").env("FAILING_WORK", kind).output().unwrap();
            assert_eq!(output.status.code(), Some(1), "{output:?}");
        }
    }
}
