//! Where one reader of a log is, and which piece it gets next.

use std::ops::Range;
use std::sync::Arc;

use super::segments::{Key, Place, Segment, Segments};
use crate::input::demux::{Kind, SECOND};
use crate::input::push::{MAX_LAG, Timed};

/// How far beyond its share a reader gets the stream at either end. Pictures are not decoded in the order in
/// which they are shown, and a decoder's first packet of sound is never whole.
pub const OVERLAP: i64 = SECOND;

/// What a reader is to do.
pub enum Next {
    Piece(Arc<Timed>),
    /// Read so many pieces of the segment with this name, and [hand them in](Position::load).
    Load(i64, Place, usize),
    Wait,
    End,
}

/// The sound that had come before the keyframe with which a reader begins. It follows that keyframe's first piece.
struct Lead {
    numbers: Range<u64>,
    from: i64,
}

/// One reader's place.
#[derive(Default)]
pub struct Position {
    /// The number of the next piece to look at.
    next: u64,
    lead: Option<Lead>,
    /// The time at which its share ends, if it does.
    pub until: Option<i64>,
    /// Whether it is to wait for no more of that.
    pub has_all: bool,
    /// For each kind, the time of the newest packet that it has passed.
    newest: [Option<i64>; 2],
    /// The name and the pieces of a segment that it has read from a disk.
    loaded: Option<(i64, Vec<Arc<Timed>>)>,
}

impl Position {
    /// One that begins with a keyframe, and has all the sound of its pictures.
    pub fn at(segments: &Segments, key: Key) -> Self {
        let from = key.sound.map(|sound| sound.min(key.time) - OVERLAP);
        let lead = from.and_then(|from| {
            let first = segments.iter().find(|it| it.times.end > from)?.numbers.start;
            (first < key.number).then_some(Lead { numbers: first..key.number, from })
        });
        Self { next: key.number, lead, ..Self::default() }
    }

    /// Whether it has yet to read any of a segment.
    pub fn needs(&self, segment: &Segment) -> bool {
        let first = self.lead.as_ref().map_or(self.next, |it| it.numbers.start);
        segment.numbers.end > first && !self.is_beyond(segment.times.start)
    }

    /// About how much memory the pieces take that it has yet to read.
    pub fn unread(&self, segments: &Segments) -> u64 {
        segments.from(self.next).next().map_or(0, |it| segments.weight - it.offset)
    }

    /// Takes the pieces that [`Next::Load`] has asked for.
    pub fn load(&mut self, name: i64, pieces: Vec<Arc<Timed>>) {
        self.loaded = Some((name, pieces));
    }

    /// Moves on to its next piece. The stream `has_ended` if no more will come.
    pub fn advance(&mut self, segments: &Segments, has_ended: bool) -> Next {
        loop {
            let Some(segment) = segments.from(self.next).next() else {
                return if has_ended || self.is_over(segments) { Next::End } else { Next::Wait };
            };
            if self.next < segment.numbers.start || self.is_beyond(segment.times.start) {
                let is_gone = self.next < segment.numbers.start;
                self.next = if is_gone { segment.numbers.start } else { segment.numbers.end };
                self.lead.take_if(|it| self.next > it.numbers.end);
                self.leave_lead();
                continue;
            }
            self.loaded.take_if(|(name, _)| *name != segment.name);
            let pieces = segment.pieces.as_ref().or(self.loaded.as_ref().map(|it| &it.1));
            let Some(pieces) = pieces else {
                let place = segment.place.clone().expect("it is in memory until it has a place");
                let count = segment.numbers.end - segment.numbers.start;
                return Next::Load(segment.name, place, count as usize);
            };
            let timed = pieces[(self.next - segment.numbers.start) as usize].clone();
            if self.pass(&timed) {
                return Next::Piece(timed);
            }
        }
    }

    /// Steps over the next piece, and says whether the reader gets it.
    fn pass(&mut self, Timed { piece, .. }: &Timed) -> bool {
        let is_wanted = match &self.lead {
            Some(lead) if self.next == lead.numbers.end => {
                self.next = lead.numbers.start;
                true
            }
            Some(lead) => {
                let is_wanted = piece.time_of(Kind::Sound) >= Some(lead.from);
                self.next += 1;
                self.leave_lead();
                is_wanted
            }
            None => {
                self.next += 1;
                true
            }
        };
        let newest = &mut self.newest[piece.kind as usize];
        *newest = piece.time.filter(|_| is_wanted).or(*newest);
        is_wanted && newest.is_none_or(|time| !self.is_beyond(time))
    }

    /// Goes on behind the keyframe's first piece, if the sound before that has been read.
    fn leave_lead(&mut self) {
        if self.lead.take_if(|it| self.next == it.numbers.end).is_some() {
            self.next += 1;
        }
    }

    fn is_beyond(&self, time: i64) -> bool {
        self.until.is_some_and(|until| time > until + OVERLAP)
    }

    /// Whether nothing more will come of its share.
    fn is_over(&self, segments: &Segments) -> bool {
        self.has_all || self.until.is_some_and(|until| has_all_before(segments, until))
    }
}

/// Whether all has come that a reader needs whose share ends at this time.
pub fn has_all_before(segments: &Segments, until: i64) -> bool {
    let [picture, sound] = segments.newest;
    let is_heard = sound.is_none_or(|it| it > until) || picture > Some(until + MAX_LAG);
    is_heard && picture > Some(until + OVERLAP)
}
