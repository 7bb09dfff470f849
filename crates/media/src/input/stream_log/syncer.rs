//! Bounds what a power cut takes of a log. It has a thread of its own, since what waited for a sync before
//! being written would not even outlast a kill.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};
use std::time::Duration;
use std::{io, thread};

const SYNC_INTERVAL: Duration = Duration::from_secs(1);

/// The files and folders that have changed since they were last synced. Its thread ends when it is dropped.
pub struct Syncer(Arc<Mutex<BTreeSet<PathBuf>>>);

impl Syncer {
    pub fn start(sync: impl Fn(&Path) + Send + 'static) -> io::Result<Self> {
        let changed = Arc::<Mutex<BTreeSet<PathBuf>>>::default();
        let watched = Arc::downgrade(&changed);
        let run = move || {
            while let Some(changed) = watched.upgrade() {
                let paths = std::mem::take(&mut *changed.lock().expect("nothing panics with it"));
                drop(changed);
                paths.iter().rev().for_each(|path| sync(path));
                thread::sleep(SYNC_INTERVAL);
            }
        };
        thread::Builder::new().name("stream sync".into()).spawn(run).map(|_| Self(changed))
    }

    pub fn add(&self, path: &Path) {
        self.0.lock().expect("nothing panics with it").insert(path.into());
    }
}
