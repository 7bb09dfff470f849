//! Saves what is left in the spool of calls that are not running, as after a restart. A call that is
//! running does that itself, behind its live take.

use std::sync::{Arc, Weak};
use std::time::Duration;
use std::{io, thread};

use panorelay_media::StreamLog;
use panorelay_node::vital;
use panorelay_proto::call::CallName;
use panorelay_proto::recording::RecordMode;
use panorelay_publisher::{Config, Publisher, Spool, Unfinished, encode_backlogs};
use parking_lot::RwLock;

use crate::call::config;
use crate::registry::Registry;

/// How often the spool is looked through.
const SCAN_INTERVAL: Duration = Duration::from_secs(1);
/// How many calls are saved at once.
const CALLS_AT_ONCE: usize = 4;

/// The threads' work, which they share for as long as they are at it.
#[derive(Clone, Default)]
pub struct Work(Arc<RwLock<()>>);

impl Work {
    /// Ends a drain: saves what the spool still has, and notes whatever stays there.
    pub fn finish(&self, registry: &Arc<Registry>) {
        let Some(spool) = &registry.config.saving.spool else { return };
        let _alone = self.0.write();
        StreamLog::await_closing();
        let calls = spool.calls();
        calls.iter().for_each(|call| encode(registry, call));
        // All at once, since each may have to wait as long for relays that do not answer.
        let untried = calls.iter().filter(|call| !registry.has_timed_out(call));
        side_by_side(thread::Builder::new, untried, |call| save(registry, call));
        for call in &spool.calls() {
            if let Some(why) = left_alone(registry, call) {
                registry.note_loss(call, &why);
            }
        }
    }
}

/// Names what the spool has of a call and this process cannot save, if there is any.
fn left_alone(registry: &Registry, call: &CallName) -> Option<String> {
    let spool = registry.config.saving.spool.as_ref()?;
    let folders = spool.left_alone(call);
    let unsaved = (!folders.is_empty()).then(|| Unfinished::LeftAlone(folders).to_string());
    unsaved.into_iter().chain(spool.describe_unchecked(call)).reduce(|a, b| format!("{a}; {b}"))
}

/// Starts the threads. They end when the ingest drains or is dropped.
pub fn spawn(registry: Weak<Registry>) -> io::Result<Work> {
    let work = Work::default();
    scan(registry.clone(), work.clone(), |registry, calls| {
        for calls in calls.chunks(CALLS_AT_ONCE) {
            let ended = calls.iter().filter(|call| !registry.is_running(call));
            side_by_side(thread::Builder::new, ended, |call| save(registry, call));
        }
    })?;
    scan(registry, work.clone(), |registry, calls| {
        calls.iter().for_each(|call| encode(registry, call))
    })?;
    Ok(work)
}

/// Does the `work` for each item on a new thread, or on this one if the system has none to spare.
fn side_by_side<T: Copy + Send>(
    new_thread: fn() -> thread::Builder,
    items: impl Iterator<Item = T>,
    work: impl Fn(T) + Copy + Send,
) {
    thread::scope(|scope| {
        for item in items {
            if new_thread().spawn_scoped(scope, move || work(item)).is_err() {
                work(item);
            }
        }
    });
}

/// Has a thread `visit` the calls in the spool, again and again.
fn scan(
    registry: Weak<Registry>,
    work: Work,
    visit: fn(&Arc<Registry>, &[CallName]),
) -> io::Result<()> {
    let run = move || {
        while let Some(registry) = registry.upgrade().filter(|it| !it.is_draining()) {
            let calls = registry.config.saving.spool.as_ref().map(Spool::calls).unwrap_or_default();
            if let Some(_shared) = work.0.try_read() {
                visit(&registry, &calls);
            }
            thread::sleep(SCAN_INTERVAL);
        }
    };
    vital::thread("resume", run).map(drop)
}

/// Makes takes of what had arrived, and was not yet encoded, when an earlier process crashed.
fn encode(registry: &Arc<Registry>, call: &CallName) {
    if let Some(spool) = &registry.config.saving.spool {
        spool.check_keys(call, |key, last_input_ms| registry.upheld_at(key, last_input_ms));
        if let problem @ Some(_) = spool.describe_unchecked(call) {
            registry.note_outcome(call, problem);
        }
    }
    if let Err(error) = encode_backlogs(&config(registry, call, RecordMode::Off)) {
        let why = format!("{error:#}");
        let lost =
            if let Some(&Unfinished::Unrecorded(lost)) = error.downcast_ref() { lost } else { 0 };
        registry.note_dropped(call, lost, &why);
        registry.note_outcome(call, Some(why));
    }
}

fn save(registry: &Arc<Registry>, call: &CallName) {
    let (ingest, name) = (registry.clone(), call.clone());
    let has_successor = Box::new(move || ingest.is_running(&name));
    match Publisher::save_spool(Config { has_successor, ..config(registry, call, RecordMode::Off) })
    {
        Ok(false) => {}
        Ok(true) => registry.note_outcome(call, left_alone(registry, call)),
        Err(error) => {
            tracing::warn!(%call, "{error}");
            if !registry.is_running(call) {
                registry.note_failure(call, &error);
            }
            registry.note_outcome(call, Some(error.to_string()));
        }
    }
}

#[cfg(test)]
mod tests {
    #[test]
    fn the_scan_goes_on_when_no_thread_can_be_started() {
        let impossible = || std::thread::Builder::new().stack_size(1 << 60);
        assert!(impossible().spawn(|| ()).is_err());
        let done = parking_lot::Mutex::new(Vec::new());
        super::side_by_side(impossible, 0..3, |item| done.lock().push(item));
        assert_eq!(*done.lock(), [0, 1, 2]);
    }
}
