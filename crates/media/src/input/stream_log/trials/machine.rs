//! A log's rules with a disk in memory, and a decoder of numbered pictures.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use std::time::Instant;

use panorelay_proto::recording::StreamId;

use super::super::coverage::Coverage;
use super::super::files::LogSetup;
use super::super::position::Next;
use super::super::segments::Place;
use super::super::state::{ReaderId, Room, State};
use super::super::writer::Entry;
use crate::input::demux::{Kind, Piece, SECOND};
use crate::input::push::{Timed, decoded_s};

pub const FPS: f64 = 10.0;
const STEP: i64 = SECOND / 10;
const START: i64 = 10 * SECOND;

/// A picture's place in the order in which they are shown.
pub type Picture = i64;

pub fn time_s(picture: Picture) -> f64 {
    decoded_s(START + picture * STEP)
}

/// What a camera sends.
#[derive(Clone, Copy)]
pub struct Camera {
    /// How many pictures a keyframe's group has, and whether every second one is decoded ahead of its turn.
    pub group: i64,
    pub is_reordered: bool,
    /// By how many pictures its sound is late, if it has any.
    pub sound_lag: Option<i64>,
    /// The memory that each picture is said to take.
    pub picture_bytes: usize,
}

impl Camera {
    /// The picture that is decoded `nth`.
    pub fn picture(self, nth: i64) -> Picture {
        let place = nth % self.group;
        match place % 2 {
            _ if !self.is_reordered || place == 0 => nth,
            1 if place + 1 < self.group => nth + 1,
            1 => nth,
            _ => nth - 1,
        }
    }

    /// That picture, and the sound that is sent with it.
    pub fn pieces(self, nth: i64) -> Vec<Timed> {
        let piece = |kind, nth: i64, shown_after, bytes| Timed {
            piece: Piece {
                kind,
                codec: Arc::default(),
                time: Some(START + (nth - 1) * STEP),
                shown_after,
                length: None,
                begins_picture: kind == Kind::Picture,
                is_key: kind == Kind::Picture && nth % self.group == 0,
                bytes: Vec::with_capacity(bytes),
            },
            fps: FPS,
            jump: None,
        };
        let shown_after = (self.picture(nth) - nth + 1) * STEP;
        let sound = self.sound_lag.map(|lag| piece(Kind::Sound, nth - lag, 0, 0));
        [piece(Kind::Picture, nth, shown_after, self.picture_bytes)]
            .into_iter()
            .chain(sound)
            .collect()
    }
}

/// Gives a picture only if it has had all since that picture's keyframe, in order.
#[derive(Default)]
pub struct Decoder {
    last: Option<i64>,
}

impl Decoder {
    pub fn decode(&mut self, piece: &Piece) -> Option<Picture> {
        let time = piece.time_of(Kind::Picture)?;
        self.last = Some(time).filter(|_| piece.is_key || self.last == Some(time - STEP));
        self.last.map(|time| (time + piece.shown_after - START) / STEP)
    }
}

/// A log, and what a crash would leave of it.
pub struct Machine {
    pub state: State,
    segments: BTreeMap<i64, Vec<Arc<Timed>>>,
    coverage: Coverage,
    stream: Option<StreamId>,
}

impl Machine {
    pub fn new(setup: LogSetup) -> Self {
        let (segments, coverage, stream) = Default::default();
        Self { state: State::new(setup, true), segments, coverage, stream }
    }

    /// Adds a piece. False if there is no room for it yet.
    pub fn push(&mut self, now: Instant, timed: Timed) -> bool {
        let has_room = match self.state.room(now) {
            Room::Nothing => true,
            Room::Wait => false,
            Room::Store(..) => panic!("a folder that takes all needs no scratch file"),
        };
        if has_room {
            self.state.push(now, timed);
        }
        self.write();
        has_room
    }

    /// Does to the disk what the rules have asked for.
    pub fn write(&mut self) {
        for entry in std::mem::take(&mut self.state.entries) {
            match entry {
                Entry::Begin(_, setup) => self.stream = setup.stream,
                Entry::Segment(name) => {
                    if let Some(&last) = self.segments.keys().next_back() {
                        self.state.store(last, Place::Folder);
                    }
                    assert!(self.segments.insert(name, Vec::new()).is_none());
                }
                Entry::Piece(_, timed) => {
                    self.segments.values_mut().next_back().unwrap().push(timed)
                }
                Entry::Remove(name) => drop(self.segments.remove(&name).unwrap()),
                Entry::Stretch(stretch) => {
                    _ = self.coverage.stretches.insert(stretch.take.id, *stretch)
                }
                Entry::Settled(all) => self.coverage.settled = Some(all),
                Entry::Erase => self.coverage.stretches.clear(),
                Entry::Opening(_)
                | Entry::OpeningBytes(_)
                | Entry::Opened
                | Entry::Held(_)
                | Entry::Skipped
                | Entry::SyncNotes(_)
                | Entry::Voice(_)
                | Entry::VoiceKept => unreachable!(),
            }
        }
    }

    /// A reader's next piece. None while it must wait, and `Some(None)` at its end.
    pub fn read(&mut self, reader: ReaderId) -> Option<Option<Arc<Timed>>> {
        loop {
            match self.state.advance(reader) {
                Next::Piece(timed) => return Some(Some(timed)),
                Next::Wait => return None,
                Next::End => return Some(None),
                Next::Load(name, _, count) => {
                    let pieces = self.segments[&name].clone();
                    assert_eq!(pieces.len(), count);
                    self.state.position(reader).unwrap().load(name, pieces);
                }
            }
        }
    }

    /// The stream and the pictures that would be recorded from its disk after a crash.
    pub fn recoverable(&self) -> (Option<StreamId>, BTreeSet<Picture>) {
        let gaps = Vec::from_iter(self.coverage.gaps().into_iter().map(|it| it.pictures_s));
        let is_owed = |it: &Picture| gaps.iter().any(|gap: &Range<f64>| gap.contains(&time_s(*it)));
        let mut decoder = Decoder::default();
        let pictures = self.segments.values().flatten().filter_map(|it| decoder.decode(&it.piece));
        (self.stream, pictures.filter(is_owed).collect())
    }

    /// How many pictures its disk has.
    pub fn pictures_on_disk(&self) -> usize {
        self.segments.values().flatten().filter(|it| it.piece.kind == Kind::Picture).count()
    }
}
