//! Saves what is left in the spool of calls that are not running, as after a restart. A call that is
//! running does that itself, behind its live take.

use std::sync::{Arc, Weak};
use std::time::Duration;
use std::{io, thread};

use panorelay_proto::call::CallName;
use panorelay_proto::recording::RecordMode;
use panorelay_publisher::{Config, Publisher, Spool, encode_backlogs};

use crate::call::config;
use crate::registry::Registry;

/// How often the spool is looked through.
const SCAN_INTERVAL: Duration = Duration::from_secs(1);
/// How many calls are saved at once.
const CALLS_AT_ONCE: usize = 4;

/// Starts the threads. They end when the ingest drains or is dropped.
pub fn spawn(registry: Weak<Registry>) -> io::Result<()> {
    scan(registry.clone(), |registry, calls| {
        for calls in calls.chunks(CALLS_AT_ONCE) {
            thread::scope(|scope| {
                for call in calls.iter().filter(|call| !registry.is_running(call)) {
                    scope.spawn(|| save(registry, call));
                }
            });
        }
    })?;
    scan(registry, |registry, calls| calls.iter().for_each(|call| encode(registry, call)))
}

/// Has a thread `visit` the calls in the spool, again and again.
fn scan(registry: Weak<Registry>, visit: fn(&Arc<Registry>, &[CallName])) -> io::Result<()> {
    let run = move || {
        while let Some(registry) = registry.upgrade().filter(|it| !it.is_draining()) {
            let calls = registry.config.saving.spool.as_ref().map(Spool::calls).unwrap_or_default();
            visit(&registry, &calls);
            thread::sleep(SCAN_INTERVAL);
        }
    };
    thread::Builder::new().name("resume".into()).spawn(run).map(drop)
}

/// Makes takes of what had arrived, and was not yet encoded, when an earlier process crashed.
fn encode(registry: &Arc<Registry>, call: &CallName) {
    if let Err(error) = encode_backlogs(&config(registry, call, RecordMode::Off)) {
        let why = format!("{error:#}");
        registry.note_dropped(call, 0, &why);
        registry.note_outcome(call, Some(why));
    }
}

fn save(registry: &Arc<Registry>, call: &CallName) {
    let (ingest, name) = (registry.clone(), call.clone());
    let has_successor = Box::new(move || ingest.is_running(&name));
    match Publisher::save_spool(Config { has_successor, ..config(registry, call, RecordMode::Off) })
    {
        Ok(false) => {}
        Ok(true) => registry.note_outcome(call, None),
        Err(error) => {
            tracing::warn!(%call, "{error}");
            registry.note_outcome(call, Some(error.to_string()));
        }
    }
}
