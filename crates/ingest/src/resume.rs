//! Saves what is left in the spool of calls that are not running, as after a restart. A call that is
//! running does that itself, behind its live take.

use std::sync::{Arc, Weak};
use std::time::Duration;
use std::{io, thread};

use panorelay_proto::call::CallName;
use panorelay_proto::recording::RecordMode;
use panorelay_publisher::{Config, Publisher, Spool};

use crate::call::config;
use crate::registry::Registry;

/// How often the spool is looked through.
const SCAN_INTERVAL: Duration = Duration::from_secs(1);
/// How many calls are saved at once.
const CALLS_AT_ONCE: usize = 4;

/// Starts the thread. It ends when the ingest drains or is dropped.
pub fn spawn(registry: Weak<Registry>) -> io::Result<()> {
    let run = move || {
        while let Some(registry) = registry.upgrade().filter(|it| !it.is_draining()) {
            let calls = registry.config.saving.spool.as_ref().map(Spool::calls).unwrap_or_default();
            for calls in calls.chunks(CALLS_AT_ONCE) {
                thread::scope(|scope| {
                    for call in calls.iter().filter(|call| !registry.is_running(call)) {
                        scope.spawn(|| save(&registry, call));
                    }
                });
            }
            thread::sleep(SCAN_INTERVAL);
        }
    };
    thread::Builder::new().name("resume".into()).spawn(run).map(drop)
}

fn save(registry: &Arc<Registry>, call: &CallName) {
    let (ingest, name) = (registry.clone(), call.clone());
    let has_successor = Box::new(move || ingest.is_running(&name));
    match Publisher::save_spool(Config { has_successor, ..config(registry, call, RecordMode::Off) })
    {
        Ok(false) => {}
        Ok(true) => registry.note_spool(call, None),
        Err(error) => {
            tracing::warn!(%call, "{error}");
            registry.note_spool(call, Some(error.to_string()));
        }
    }
}
