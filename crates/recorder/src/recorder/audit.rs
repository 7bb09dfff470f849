//! Checking what a camera calls saved, while this relay is one of its homes.
//!
//! A camera may count a frame only once both homes have told it that they hold the frame and its chains.
//! So a home knows for certain that any other frame was not saved, and leaves that claim out. What the
//! camera saved before it came, or says that it did, no home can check. In doubt, an audit begins anew.

use std::collections::{BTreeMap, BTreeSet};

use panorelay_proto::recording::{FrameSet, Manifest, RecordedFrame};
use panorelay_proto::unit::{Frame, Header, Level, Track, Tracks};

/// The most units that wait for their chains: a minute of a hundred tracks.
const MAX_ORPHANS: usize = 1 << 18;

#[derive(Debug)]
pub(super) struct Audit {
    /// The camera's latest pair. This relay has been in every one since the audit began.
    turn: u32,
    /// The frames that the camera had called saved by then, and those that have passed since.
    believed: FrameSet,
    /// The frames that the relay had then, and those that it has written since.
    written: FrameSet,
    /// By level, those of the latter that have no tiles at that level.
    lacking_level: [FrameSet; 3],
    /// By frame, the tracks whose chains are not whole.
    orphans: BTreeMap<Frame, Tracks>,
    /// The same units by their parents: the track, the parent's frame, and their own.
    by_parent: BTreeSet<(Track, Frame, Frame)>,
}

impl Audit {
    /// Begins with a manifest of the camera's, which is believed, and the frames that the relay has.
    pub fn new(said: &Manifest, written: FrameSet) -> Self {
        let (lacking_level, orphans, by_parent) = Default::default();
        let (turn, believed) = (said.pair.turn, said.saved.clone());
        Self { turn, believed, written, lacking_level, orphans, by_parent }
    }

    /// Whether it has grown beyond its limits.
    pub fn is_too_large(&self) -> bool {
        let mut sets = self.lacking_level.iter().chain([&self.written, &self.believed]);
        self.by_parent.len() > MAX_ORPHANS || sets.any(|it| it.run_count() > FrameSet::MAX_RUNS)
    }

    /// Notes a frame that is being written, and the chains that it completes.
    pub fn on_write(&mut self, whole: &RecordedFrame) {
        self.written.insert(whole.frame);
        for level in Level::ALL.into_iter().filter(|&level| Some(level) != whole.level()) {
            self.lacking_level[level.index()].insert(whole.frame);
        }
        // A frame that carries any of a track's ancestors carries its whole chain.
        let (carried, own) = whole.split();
        let carried: Tracks = carried.iter().map(|unit| unit.header.track).collect();
        for Header { track, frame, parent, .. } in own.iter().map(|unit| unit.header) {
            match parent.filter(|&it| !carried.contains(track) && !self.is_decodable(track, it)) {
                Some(parent) => {
                    self.orphans.entry(frame).or_default().insert(track);
                    self.by_parent.insert((track, parent, frame));
                }
                None => self.complete_chains(track, frame),
            }
        }
    }

    /// Takes the frames that a camera cannot have saved out of its manifest. `receipted` are those
    /// that some relay has synced, by the camera's receipt.
    pub fn check(&mut self, said: &mut Manifest, receipted: &FrameSet) {
        // A pair in between may have been without this relay, or its memory may be from a snapshot.
        let has_missed_some = said.pair.turn > self.turn.saturating_add(1)
            || !receipted
                .common(&said.saved)
                .without(&self.believed)
                .without(&self.written)
                .is_empty();
        if has_missed_some {
            self.believed.add(&said.saved);
        }
        self.turn = self.turn.max(said.pair.turn);
        let mut new = said.saved.without(&self.believed).common(&self.written);
        let orphans = new.runs().flat_map(|run| self.orphans.range(run)).map(|(&frame, _)| frame);
        new = new.without(&orphans.collect());
        self.believed.add(&new);
        said.saved = said.saved.common(&self.believed).within_limit();
        said.unsaved_end = said.ended.filter(|_| said.ends_unsaved());
    }

    fn is_decodable(&self, track: Track, frame: Frame) -> bool {
        self.written.contains(frame)
            && track.tile().is_none_or(|(_, it)| !self.lacking_level[it.index()].contains(frame))
            && self.orphans.get(&frame).is_none_or(|tracks| !tracks.contains(track))
    }

    /// A unit has its whole chain, and so have all that descend from it.
    fn complete_chains(&mut self, track: Track, frame: Frame) {
        let (mut next, mut rest) = (Some(frame), Vec::new());
        while let Some(frame) = next {
            if let Some(tracks) = self.orphans.get_mut(&frame) {
                *tracks = tracks.without(&Tracks::from_iter([track]));
                if *tracks == Tracks::default() {
                    self.orphans.remove(&frame);
                }
            }
            let children = (track, frame, 0)..=(track, frame, Frame::MAX);
            rest.extend(self.by_parent.extract_if(children, |_| true).map(|(_, _, child)| child));
            next = rest.pop();
        }
    }
}
