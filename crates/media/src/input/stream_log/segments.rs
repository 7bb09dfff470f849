//! The pieces of a log, in segments that are kept, moved out of memory and dropped whole.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use std::time::Instant;

use super::scratch::Extent;
use crate::input::demux::{Container, Kind, Piece, SECOND};
use crate::input::push::{MAX_SKEW, Timed};

/// For how long a keyframe is kept for the pictures that depend on it. Some streams have only one.
const MAX_GROUP: i64 = 300 * SECOND;
/// A segment of this size ends at the next picture, and one of twice the size at once.
pub const SEGMENT_BYTES: usize = 4 << 20;

/// A keyframe.
#[derive(Clone, Copy)]
pub struct Key {
    /// The number of its first piece.
    pub number: u64,
    /// When it is decoded, and when it is shown.
    pub time: i64,
    pub shown: i64,
    /// The time of the newest sound that had come before it.
    pub sound: Option<i64>,
    /// How many earlier ones a decoder needs, if it only begins a gradual refresh.
    keys_before: usize,
}

/// Where a segment can be read again.
#[derive(Clone)]
pub enum Place {
    Folder,
    Scratch(Arc<Extent>),
}

/// Consecutive pieces: as a rule a keyframe, and what follows it for a second or more.
pub struct Segment {
    /// About the time of its first picture. It is greater than that of any earlier one.
    pub name: i64,
    pub numbers: Range<u64>,
    /// The memory that all earlier pieces of the stream took, and that its own take.
    pub offset: u64,
    pub weight: usize,
    /// From its earliest time to just after its latest, of both kinds.
    pub times: Range<i64>,
    /// When each of its pictures is shown.
    pub shown: Vec<i64>,
    /// Its first keyframe.
    pub key: Option<Key>,
    /// When its last piece came.
    arrived: Instant,
    /// None while they are not in memory.
    pub pieces: Option<Vec<Arc<Timed>>>,
    pub place: Option<Place>,
}

impl Segment {
    pub fn overlaps(&self, times: &Range<i64>) -> bool {
        self.times.start < times.end && times.start < self.times.end
    }

    fn ends_before(&self, piece: &Piece) -> bool {
        let Some(time) = piece.time_of(Kind::Picture).filter(|_| piece.begins_picture) else {
            return self.weight >= 2 * SEGMENT_BYTES;
        };
        let is_old = self.key.map_or(!self.shown.is_empty(), |key| time - key.time >= SECOND);
        (piece.is_key && is_old) || self.weight >= SEGMENT_BYTES
    }
}

/// What a log still has of its stream, and what it knows of the stream's present.
#[derive(Default)]
pub struct Segments {
    /// By the numbers of their first pieces. Some between others may have been dropped, but never the last.
    kept: BTreeMap<u64, Segment>,
    /// The memory that they take.
    pub memory: usize,
    /// How many pieces have come, and the memory that they took.
    pub count: u64,
    pub weight: u64,
    /// For each kind, the time of the newest packet.
    pub newest: [Option<i64>; 2],
    /// When the picture is shown that comes last in that order.
    pub last_shown: Option<i64>,
    /// The frame rate, and the time at which that last rose or sound last began.
    pub fps: f64,
    pub changed: i64,
}

impl Segments {
    /// Adds the next piece. Returns the name of the segment that it begins, if it does.
    pub fn push(&mut self, now: Instant, container: Container, timed: Arc<Timed>) -> Option<i64> {
        let piece = &timed.piece;
        let time = self.note_time(&timed);
        let is_new = self.kept.values().next_back().is_none_or(|last| last.ends_before(piece));
        let name = is_new.then(|| self.begin(now, time));
        let segment = self.kept.values_mut().next_back()?;
        let shown = time + piece.time_of(Kind::Picture).map_or(0, |_| piece.shown_after);
        segment.times.start = segment.times.start.min(time.min(shown));
        segment.times.end = segment.times.end.max(time.max(shown) + 1);
        segment.shown.extend(piece.shown_at());
        if piece.is_key && piece.time_of(Kind::Picture).is_some() && segment.key.is_none() {
            let sound = self.newest[Kind::Sound as usize];
            let keys_before = container.keys_before(piece);
            segment.key = Some(Key { number: self.count, time, shown, sound, keys_before });
        }
        let weight = piece.weight();
        segment.weight += weight;
        segment.numbers.end += 1;
        segment.arrived = now;
        segment.pieces.get_or_insert_default().push(timed);
        self.memory += weight;
        self.weight += weight as u64;
        self.count += 1;
        name
    }

    /// Returns the time of the packet that the piece is of.
    fn note_time(&mut self, Timed { piece, fps, .. }: &Timed) -> i64 {
        let newest = &mut self.newest[piece.kind as usize];
        let begins_sound = |&time: &i64| newest.is_none_or(|last| time - last > MAX_SKEW);
        let is_faster = std::mem::replace(&mut self.fps, *fps) != *fps;
        let changed =
            piece.time_of(Kind::Sound).filter(begins_sound).or(piece.time.filter(|_| is_faster));
        self.changed = changed.unwrap_or(self.changed);
        self.last_shown = self.last_shown.max(piece.shown_at());
        *newest = piece.time.or(*newest);
        newest.unwrap_or(0)
    }

    fn begin(&mut self, now: Instant, time: i64) -> i64 {
        let least = self.kept.values().next_back().map_or(0, |last| last.name + 1);
        let picture = self.newest[Kind::Picture as usize].filter(|_| self.count > 0);
        let name = least.max(picture.unwrap_or(0));
        let segment = Segment {
            name,
            numbers: self.count..self.count,
            offset: self.weight,
            weight: 0,
            times: time..time,
            shown: Vec::new(),
            key: None,
            arrived: now,
            pieces: None,
            place: None,
        };
        self.kept.insert(self.count, segment);
        name
    }

    /// All that are kept, oldest first.
    pub fn iter(&self) -> impl DoubleEndedIterator<Item = &Segment> {
        self.kept.values()
    }

    /// Those that have the piece with this number, or later ones.
    pub fn from(&self, number: u64) -> impl Iterator<Item = &Segment> {
        let first = self.kept.range(..=number).next_back().map_or(0, |(first, _)| *first);
        self.kept.range(first..).map(|(_, it)| it).filter(move |it| it.numbers.end > number)
    }

    /// Whether more pieces may be added to a segment.
    pub fn is_open(&self, segment: &Segment) -> bool {
        segment.numbers.end == self.count
    }

    /// Whether a picture is kept that is shown at one of these times.
    pub fn has_picture(&self, times: &Range<i64>) -> bool {
        let mut shown = self.iter().filter(|it| it.overlaps(times)).flat_map(|it| &it.shown);
        shown.any(|it| times.contains(it))
    }

    /// The keyframe from which a decoder can show the pictures from `time` on. None if that is not kept.
    pub fn key_for(&self, time: i64) -> Option<Key> {
        let mut earlier = self.iter().rev().skip_while(|it| it.name > time).peekable();
        let (mut found, mut more) = (None, usize::MAX);
        while let Some(segment) = earlier.next() {
            if let Some(key) = segment.key.filter(|it| it.shown <= time) {
                more = key.keys_before.min(more - 1);
                if more == 0 {
                    return Some(key);
                }
                found = Some(key);
            }
            let is_joined =
                earlier.peek().is_some_and(|it| it.numbers.end == segment.numbers.start);
            if !is_joined || time.saturating_sub(segment.times.end) > MAX_GROUP {
                break;
            }
        }
        found
    }

    /// The newest keyframe that begins a segment.
    pub fn last_key(&self) -> Option<Key> {
        let key = self.iter().rev().find_map(|it| it.key)?;
        self.key_for(self.last_shown?).and(Some(key))
    }

    /// The first keyframe that is shown at `time` or later.
    pub fn key_after(&self, time: i64) -> Option<Key> {
        self.iter().filter_map(|it| it.key).find(|it| it.shown >= time)
    }

    /// When the last picture is shown of the segments that were whole at a moment.
    pub fn shown_by(&self, at: Instant) -> Option<i64> {
        let old = self.iter().take_while(|it| it.arrived < at);
        old.flat_map(|it| &it.shown).max().copied()
    }

    /// Adds to `needed` the segments, by their first numbers, from which these times are decoded.
    pub fn need(&self, times: Range<i64>, needed: &mut BTreeSet<u64>) {
        let Some(first) = self.iter().find(|it| it.overlaps(&times)) else { return };
        let from = times.start.max(first.times.start);
        let key = self.key_for(from).map(|it| it.number);
        // A decoder may also find its way into a stream whose keyframes are not recognised.
        let is_reference = |it: &Segment| match key {
            Some(key) => it.numbers.end > key && it.numbers.start < first.numbers.start,
            None => it.overlaps(&(from.saturating_sub(MAX_GROUP)..from)),
        };
        let wanted = self.iter().filter(|it| it.overlaps(&times) || is_reference(it));
        needed.extend(wanted.map(|it| it.numbers.start));
    }

    /// Drops the segments that are not `needed`, and returns their names.
    pub fn retain(&mut self, needed: impl Fn(&Segment) -> bool) -> Vec<i64> {
        let is_spent = |_: &u64, it: &mut Segment| it.numbers.end < self.count && !needed(it);
        let spent = Vec::from_iter(self.kept.extract_if(.., is_spent).map(|(_, it)| it));
        self.memory -=
            spent.iter().filter(|it| it.pieces.is_some()).map(|it| it.weight).sum::<usize>();
        spent.iter().map(|it| it.name).collect()
    }

    /// Notes where a whole segment can be read again.
    pub fn store(&mut self, name: i64, place: Place) {
        if let Some(segment) = self.kept.values_mut().rfind(|it| it.name == name) {
            segment.place = Some(place);
        }
    }

    /// Frees the memory of the segments that can be read again and are `idle`.
    pub fn unload(&mut self, mut is_idle: impl FnMut(&Segment, usize) -> bool) {
        for segment in self.kept.values_mut().filter(|it| it.place.is_some()) {
            if segment.pieces.is_some() && is_idle(segment, self.memory) {
                segment.pieces = None;
                self.memory -= segment.weight;
            }
        }
    }
}
