//! Which units a viewer can decode: those that have arrived with their whole chains.

use panorelay_proto::prefetch::prefetch;
use panorelay_proto::sphere::Tile;
use panorelay_proto::unit::{Frame, Header, Level, Track, UnitId};
use panorelay_proto::wire::Start;
use smallvec::SmallVec;

use super::units::{MEMORY_FRAMES, Units};

/// The most units that wait for an ancestor.
const MAX_ORPHANS: usize = 2048;

#[derive(Debug)]
pub(super) struct DependencyTracker {
    tracks: usize,
    arrived: Units,
    decodable: Units,
    /// Oldest first.
    orphans: Vec<Header>,
}

impl DependencyTracker {
    pub fn new(tracks: usize) -> Self {
        let units = Units::new(tracks);
        Self { tracks, arrived: units.clone(), decodable: units, orphans: Vec::new() }
    }

    /// Whether this is a unit of the take that has not arrived.
    pub fn lacks(&self, id: UnitId) -> bool {
        id.track.slot(self.tracks).is_some() && !self.arrived.of(id.frame).contains(id.track)
    }

    pub fn has(&self, track: Track, frame: Frame) -> bool {
        self.decodable.of(frame).contains(track)
    }

    /// The highest level at which each tile of a frame can be decoded.
    pub fn best(&self, frame: Frame) -> impl Fn(Tile) -> Option<Level> {
        let tracks = self.decodable.of(frame);
        move |tile| Level::ALL.into_iter().rfind(|&level| tracks.contains(Track::of(tile, level)))
    }

    pub fn prefetch(&self) {
        self.arrived.prefetch();
        self.decodable.prefetch();
        prefetch(&self.orphans[..]);
    }

    /// Adds a unit that it [`Self::lacks`], and returns all that can be decoded because of it.
    pub fn add(&mut self, header: Header) -> SmallVec<[Header; 1]> {
        let track = header.track;
        self.arrived.insert(track, header.frame);
        let mut freed = SmallVec::new();
        if header.parent.is_some_and(|parent| !self.has(track, parent)) {
            self.adopt(header);
            return freed;
        }
        freed.push(header);
        let mut next = 0;
        while let Some(frame) = freed.get(next).map(|header| header.frame) {
            self.decodable.insert(track, frame);
            let is_child = |it: &mut Header| it.track == track && it.parent == Some(frame);
            freed.extend(self.orphans.extract_if(.., is_child));
            next += 1;
        }
        freed
    }

    fn adopt(&mut self, orphan: Header) {
        self.orphans.retain(|other| other.frame + MEMORY_FRAMES > orphan.frame);
        if self.orphans.len() == MAX_ORPHANS {
            let oldest = self.orphans.remove(0);
            self.arrived.remove(oldest.track, oldest.frame);
        }
        self.orphans.push(orphan);
    }

    /// The newest decodable unit of the base, and of the tracks that are most up to date.
    pub fn newest(&self) -> Vec<UnitId> {
        // A stable sort would add 2 kB to the player.
        let (mut ids, others): (Vec<UnitId>, Vec<UnitId>) =
            self.decodable.newest().into_iter().partition(|id| id.track.is_essential());
        ids.extend(others);
        ids.truncate(Start::MAX_HOLDS);
        ids
    }
}
