//! The recordings that a shard's viewers play, as the catalog last described them.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::{Arc, Mutex};

use panorelay_proto::recording::{FrameSet, Manifest};
use panorelay_proto::replay::{Outline, SavedTake};
use panorelay_proto::sound;
use panorelay_proto::stays::Stays;
use panorelay_proto::take::Take;
use panorelay_proto::unit::{TakeId, Unit};
use panorelay_proto::units::Time;
use rustc_hash::FxHashMap;

use super::storage::{RecordingName, ReplayRequest, StoredTake};
use crate::params::replay::params;

/// A recording that has been looked up. One that does not exist has no takes.
pub(super) struct Recording {
    pub takes: Vec<Arc<StoredTake>>,
    /// What follows from those. It passes to the next lookup if that finds no change, so that the work which grows
    /// with the number of takes is done neither for each viewer nor for each lookup.
    derived: Arc<Derived>,
}

struct Derived {
    index: Index,
    /// The time line of all takes, and that of each link's ranks.
    timelines: Mutex<BTreeMap<Ranks, Arc<Timeline>>>,
}

/// The first and the last that a link plays. None for all.
type Ranks = Option<(u64, u64)>;

/// Where the first take of each number is in a list.
type Index = FxHashMap<TakeId, usize>;

fn index(takes: impl DoubleEndedIterator<Item = TakeId> + ExactSizeIterator) -> Index {
    takes.enumerate().rev().map(|(at, take)| (take, at)).collect()
}

/// As much of a recording as some viewers may play.
pub(super) struct Timeline {
    /// It names no deleted takes, since those differ from viewer to viewer.
    pub outline: Outline,
    index: Index,
}

impl Timeline {
    pub fn playable(&self, take: TakeId) -> Option<&FrameSet> {
        Some(&self.outline.takes[*self.index.get(&take)?].saved)
    }
}

impl Recording {
    fn new(takes: Vec<Arc<StoredTake>>, before: Option<&Self>) -> Self {
        let is_same = |(old, new): (&Arc<StoredTake>, &Arc<StoredTake>)| {
            let (was, is) = (&old.manifest, &new.manifest);
            (&was.take, &was.saved, &was.stalls, was.rank, was.began_ms, old.is_over)
                == (&is.take, &is.saved, &is.stalls, is.rank, is.began_ms, new.is_over)
        };
        let before = before
            .filter(|it| it.takes.len() == takes.len() && it.takes.iter().zip(&takes).all(is_same));
        let derive = || {
            let index = index(takes.iter().map(|it| it.manifest.take.id));
            Arc::new(Derived { index, timelines: Mutex::default() })
        };
        Self { derived: before.map_or_else(derive, |it| it.derived.clone()), takes }
    }

    pub fn take(&self, id: TakeId) -> Option<&Arc<StoredTake>> {
        self.takes.get(*self.derived.index.get(&id)?)
    }

    /// Its id, if it has any takes. Until the catalog has placed those, that is the `number` that it was found by.
    pub fn id(&self, number: TakeId) -> Option<TakeId> {
        let id = self.takes.iter().find_map(|it| it.manifest.visit_id());
        self.takes.first().map(|_| id.map_or(number, TakeId))
    }

    /// The time line of as much of it as is `allowed`.
    pub fn timeline(&self, allowed: &Allowed) -> Arc<Timeline> {
        let ranks = match allowed {
            Allowed::All => None,
            Allowed::Ranks(ranks) => Some((*ranks.start(), *ranks.end())),
            Allowed::Stays(_) => return self.make_timeline(allowed),
        };
        let mut timelines = self.derived.timelines.lock().expect("no holder panics");
        timelines.retain(|key, it| *key == ranks || Arc::strong_count(it) > 1);
        timelines.entry(ranks).or_insert_with(|| self.make_timeline(allowed)).clone()
    }

    fn make_timeline(&self, allowed: &Allowed) -> Arc<Timeline> {
        let (mut takes, mut ended) = (Vec::new(), true);
        for StoredTake { manifest, is_over, .. } in self.takes.iter().map(Arc::as_ref) {
            let Some(saved) = allowed.frames_of(manifest) else { continue };
            ended &= is_over;
            if !saved.is_empty() {
                let began_ms = manifest.began_ms.unwrap_or(manifest.take.id.0);
                let stalls_ms = manifest.stalls.delays_ms().into();
                takes.push(SavedTake { take: manifest.take.clone(), saved, began_ms, stalls_ms });
            }
        }
        let index = index(takes.iter().map(|it| it.take.id));
        Arc::new(Timeline { outline: Outline { takes, ended, deleted: Vec::new() }, index })
    }
}

/// How much of a recording a viewer may play.
pub(super) enum Allowed {
    All,
    /// The takes of these ranks.
    Ranks(RangeInclusive<u64>),
    /// What was live while it was in the call.
    Stays(Stays),
}

impl Allowed {
    /// What may be sent of a unit of this recorded take.
    pub fn part_of(&self, unit: &Unit, take: &Take) -> Unit {
        let Self::Stays(stays) = self else { return unit.clone() };
        sound::for_viewer(unit, |frame| stays.has_heard(take, frame))
            .unwrap_or_else(|| unit.clone())
    }

    /// Those of a take's saved frames. None if the take is no part of what the viewer plays.
    fn frames_of(&self, manifest: &Manifest) -> Option<FrameSet> {
        let Manifest { take, saved, rank, .. } = manifest;
        match self {
            Self::All => Some(saved.clone()),
            Self::Ranks(ranks) => ranks.contains(&rank.unwrap_or(take.id.0)).then(|| saved.clone()),
            Self::Stays(stays) => {
                let join = |all: FrameSet, stay| all.union(&FrameSet::from(stay));
                Some(stays.in_take(take.id).fold(FrameSet::default(), join).common(saved))
            }
        }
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
            let before = entry.found.take().and_then(Result::ok);
            entry.found =
                Some(takes.map(|takes| Arc::new(Recording::new(takes, before.as_deref()))));
        }
    }

    /// Forgets those that nobody plays, lest a later viewer be shown one that has been deleted.
    pub fn tick(&mut self, now: Time) {
        self.entries.retain(|_, it| {
            now - it.used_at < params().refresh_interval || it.found_at == Some(Time::NEVER)
        });
    }
}
