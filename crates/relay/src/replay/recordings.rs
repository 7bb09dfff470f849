//! The recordings that a shard's viewers play, as the catalog last described them.

use std::collections::BTreeMap;
use std::sync::Arc;

use panorelay_proto::replay::{Outline, SavedTake};
use panorelay_proto::unit::{Frame, TakeId};
use panorelay_proto::units::Time;

use super::storage::{RecordingName, ReplayRequest, StoredTake};
use crate::params::replay::params;

/// A recording that has been looked up. One that does not exist has no takes.
#[derive(Default)]
pub(super) struct Recording {
    pub takes: Vec<Arc<StoredTake>>,
}

impl Recording {
    pub fn take(&self, id: TakeId) -> Option<&Arc<StoredTake>> {
        self.takes.iter().find(|it| it.manifest.take.id == id)
    }

    /// Its time line from a frame on.
    pub fn outline(&self, (take, frame): (TakeId, Frame)) -> Outline {
        let describe = |StoredTake { manifest, .. }: &StoredTake| SavedTake {
            take: manifest.take.clone(),
            saved: manifest.saved.since(if manifest.take.id == take { frame } else { 0 }),
            began_ms: manifest.began_ms.unwrap_or(manifest.take.id.0),
        };
        let takes = self.takes.iter().filter(|it| it.manifest.take.id >= take);
        let takes = takes.map(|it| describe(it)).filter(|it| !it.saved.is_empty());
        Outline { takes: takes.collect(), ended: self.takes.iter().all(|it| it.is_over) }
    }
}

#[derive(Default)]
struct Entry {
    /// What was last found. An error is kept only while nothing has been.
    found: Option<Result<Arc<Recording>, String>>,
    /// When it was last looked up. Never, while that is under way.
    found_at: Option<Time>,
    used_at: Time,
}

#[derive(Default)]
pub(super) struct Recordings {
    entries: BTreeMap<RecordingName, Entry>,
    pub requests: Vec<ReplayRequest>,
}

impl Recordings {
    /// A recording, once it has been looked up. It is kept up to date for as long as it is asked for.
    pub fn get(
        &mut self,
        now: Time,
        name: &RecordingName,
    ) -> Option<Result<Arc<Recording>, String>> {
        let entry = self.entries.entry(name.clone()).or_default();
        entry.used_at = now;
        if entry.found_at.is_none_or(|at| at < now - params().refresh_interval) {
            entry.found_at = Some(Time::NEVER);
            let known = entry.found.iter().flatten().flat_map(|it| it.takes.clone());
            self.requests.push(ReplayRequest::Find(name.clone(), known.collect()));
        }
        entry.found.clone()
    }

    pub fn on_found(
        &mut self,
        now: Time,
        name: &RecordingName,
        takes: Result<Vec<Arc<StoredTake>>, String>,
    ) {
        let Some(entry) = self.entries.get_mut(name) else { return };
        entry.found_at = Some(now);
        if takes.is_ok() || !matches!(entry.found, Some(Ok(_))) {
            entry.found = Some(takes.map(|takes| Arc::new(Recording { takes })));
        }
    }

    /// Forgets those that nobody plays, lest a later viewer be shown one that has been deleted.
    pub fn tick(&mut self, now: Time) {
        self.entries.retain(|_, it| {
            now - it.used_at < params().refresh_interval || it.found_at == Some(Time::NEVER)
        });
    }
}
