//! Which of a take's units go down one trunk, and how urgently.

use std::sync::Arc;

use crate::cache::Cache;
use crate::quantity::{Rate, Time};
use crate::take::Take;
use crate::trunk::{Priority, Trunk};
use crate::unit::{Level, Track, Unit};

/// A set of tracks.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Tracks([u64; 13]);

impl Tracks {
    /// Whether a track is in it.
    pub fn contains(&self, track: Track) -> bool {
        self.0.get(track.index() / 64).is_some_and(|word| word >> (track.0 % 64) & 1 == 1)
    }

    /// Adds all of another.
    pub fn merge(&mut self, other: &Self) {
        self.0.iter_mut().zip(other.0).for_each(|(word, more)| *word |= more);
    }

    /// Its tracks, in ascending order.
    pub fn to_vec(self) -> Vec<Track> {
        (0..64 * self.0.len() as u16).map(Track).filter(|&track| self.contains(track)).collect()
    }
}

/// Tracks that no take can have are left out.
impl FromIterator<Track> for Tracks {
    fn from_iter<I: IntoIterator<Item = Track>>(tracks: I) -> Self {
        let mut set = Self::default();
        for track in tracks {
            if let Some(word) = set.0.get_mut(track.index() / 64) {
                *word |= 1 << (track.0 % 64);
            }
        }
        set
    }
}

/// Which parts of a take flow.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Selection {
    /// The base and the sound.
    pub essentials: bool,
    /// Each level of every tile, lowest first.
    pub levels: [bool; 3],
}

impl Selection {
    /// The base and the sound alone.
    pub const BASE: Self = Self { essentials: true, levels: [false; 3] };
    /// Every track.
    pub const ALL: Self = Self { essentials: true, levels: [true; 3] };

    /// Whether a track flows.
    pub fn includes(self, track: Track) -> bool {
        track.tile().map_or(self.essentials, |(_, level)| self.levels[level.index()])
    }

    /// Its nominal rate.
    pub fn rate(self, take: &Take) -> Rate {
        let base = if self.essentials { take.base_rate } else { Rate::ZERO };
        let levels = Level::ALL.into_iter().filter(|level| self.levels[level.index()]);
        levels.fold(base, |sum, level| sum + take.level_rates[level.index()])
    }
}

/// A trunk, and what its far end wants.
#[derive(Debug)]
pub struct Outlet {
    /// The trunk.
    pub trunk: Trunk,
    /// The tracks that viewers beyond it are being sent.
    pub watched: Tracks,
    selection: Selection,
}

impl Outlet {
    /// An outlet through which nothing flows yet, on a link of about `rate`.
    pub fn new(now: Time, rate: Rate) -> Self {
        let (watched, selection) = Default::default();
        Self { trunk: Trunk::new(now, rate), watched, selection }
    }

    /// What flows.
    pub fn selection(&self) -> Selection {
        self.selection
    }

    /// Changes what flows. A track that is new to it starts with what the far end needs to decode
    /// the units to come, so that it need not wait for a keyframe.
    pub fn select(&mut self, now: Time, selection: Selection, cache: &Cache) {
        let before = std::mem::replace(&mut self.selection, selection);
        if before == selection {
            return;
        }
        let is_new = |&track: &Track| selection.includes(track) && !before.includes(track);
        for track in cache.take().tracks().filter(is_new) {
            opening(cache, track).into_iter().for_each(|unit| self.offer(now, unit));
        }
    }

    /// Lets nothing more flow, as when the take has changed.
    pub fn shut(&mut self) {
        self.selection = Selection::default();
    }

    /// Queues a unit, if its track flows.
    pub fn offer(&mut self, now: Time, unit: &Arc<Unit>) {
        let track = unit.header.track;
        if !self.selection.includes(track) {
            return;
        }
        let priority = match (track.is_essential(), self.watched.contains(track)) {
            (true, _) => Priority::Essential,
            (false, true) => Priority::Watched,
            (false, false) => Priority::Live,
        };
        self.trunk.push(now, unit.clone(), priority);
    }
}

/// The units with which a track starts, oldest first. For a tile that is its newest chain. The
/// base is cheap and goes whole, since viewers are showing frames older than the newest.
fn opening(cache: &Cache, track: Track) -> Vec<&Arc<Unit>> {
    if track.is_essential() {
        return cache.units(track).collect();
    }
    let newest = cache.units(track).next_back().map(|unit| unit.header.id());
    let mut chain: Vec<_> = newest.into_iter().flat_map(|id| cache.chain(id)).collect();
    chain.reverse();
    chain
}
