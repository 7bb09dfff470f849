//! Which units a viewer can decode: those that have arrived with their whole chains.

use std::cmp::Reverse;

use smallvec::SmallVec;

use crate::frames::RecentFrames;
use crate::sphere::Tile;
use crate::unit::{Frame, Header, Level, MAX_CHAIN_FRAMES, Track, UnitId};
use crate::wire::Start;

/// The most units that wait for an ancestor.
const MAX_ORPHANS: usize = 2048;

#[derive(Debug)]
pub(super) struct Stock {
    arrived: Vec<RecentFrames>,
    decodable: Vec<RecentFrames>,
    /// Oldest first.
    orphans: Vec<Header>,
}

impl Stock {
    pub fn new(tracks: usize) -> Self {
        let sets = vec![RecentFrames::default(); tracks];
        Self { arrived: sets.clone(), decodable: sets, orphans: Vec::new() }
    }

    /// Whether this is a unit of the take that has not arrived.
    pub fn lacks(&self, id: UnitId) -> bool {
        self.arrived.get(id.track.index()).is_some_and(|set| !set.contains(id.frame))
    }

    pub fn has(&self, track: Track, frame: Frame) -> bool {
        self.decodable[track.index()].contains(frame)
    }

    /// The highest level at which a tile of a frame can be decoded.
    pub fn best(&self, tile: Tile, frame: Frame) -> Option<Level> {
        Level::ALL.into_iter().rfind(|&level| self.has(Track::of(tile, level), frame))
    }

    /// Adds a unit that it [`Self::lacks`], and returns all that can be decoded because of it.
    pub fn add(&mut self, header: Header) -> SmallVec<[Header; 1]> {
        let track = header.track;
        self.arrived[track.index()].insert(header.frame);
        let mut freed = SmallVec::new();
        if header.parent.is_some_and(|parent| !self.has(track, parent)) {
            self.adopt(header);
            return freed;
        }
        freed.push(header);
        let mut next = 0;
        while let Some(frame) = freed.get(next).map(|header| header.frame) {
            self.decodable[track.index()].insert(frame);
            let is_child = |it: &mut Header| it.track == track && it.parent == Some(frame);
            freed.extend(self.orphans.extract_if(.., is_child));
            next += 1;
        }
        freed
    }

    fn adopt(&mut self, orphan: Header) {
        self.orphans.retain(|other| other.frame + 2 * MAX_CHAIN_FRAMES > orphan.frame);
        if self.orphans.len() == MAX_ORPHANS {
            let oldest = self.orphans.remove(0);
            self.arrived[oldest.track.index()].remove(oldest.frame);
        }
        self.orphans.push(orphan);
    }

    /// The newest decodable unit of the base, and of the tracks that are most up to date.
    pub fn newest(&self) -> Vec<UnitId> {
        let newest = |(track, set): (u16, &RecentFrames)| {
            Some(UnitId { track: Track(track), frame: set.newest()? })
        };
        let mut ids: Vec<_> = (0..).zip(&self.decodable).filter_map(newest).collect();
        ids.sort_by_key(|id| (!id.track.is_essential(), Reverse(id.frame)));
        ids.truncate(Start::MAX_HOLDS);
        ids
    }
}
