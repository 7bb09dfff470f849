//! Where in the file each moment of an input's stream is, so that sound which was saved late joins its picture.

use std::collections::BTreeMap;
use std::fs::File;
use std::ops::Range;

use panorelay_proto::unit::TakeId;

use crate::Error;
use crate::lineage::{self, Name};
use crate::origin::{self, Mark};
use crate::sound::{self, PACKET_S};

/// How much a mark's time may have been rounded, or its frame have grown.
const SLACK_S: f64 = 0.005;
/// Late sound that belongs this near to the end of its last packet goes on from there, without a click.
const JOIN_S: f64 = 0.015;

/// A frame that the file has.
struct Place {
    time_s: f64,
    picture_s: f64,
    at_s: f64,
    interval_s: f64,
}

/// The frames that the file has of the latest stream: in this take, and in those that are proven to be of it.
#[derive(Default)]
pub struct Places {
    take: Option<TakeId>,
    stream: Option<Name>,
    /// The last stream of each earlier take, with its frames.
    earlier: BTreeMap<TakeId, (Name, Vec<Place>)>,
    /// Where each take that has frames begins in the file, and its last stream.
    starts: Vec<(f64, Option<Name>)>,
    /// In the order of their times.
    frames: Vec<Place>,
    /// The times of the latest repeats that the file has, each with its own sound.
    copied_s: Range<f64>,
    opus: sound::Decoder,
    /// Where the last packet of late sound ended.
    end_s: f64,
    /// How much late sound belongs to frames that the file does not have.
    pub unplaced_s: f64,
}

impl Places {
    /// Begins a take, which at first knows only its own frames.
    pub fn begin(&mut self, take: TakeId, start_s: f64) {
        self.starts.pop_if(|it| it.0 == start_s);
        self.starts.push((start_s, None));
        let frames = std::mem::take(&mut self.frames);
        if let Some((last, stream)) = self.take.replace(take).zip(self.stream.take()) {
            self.earlier.insert(last, (stream, frames));
        }
    }

    /// The mark in the next frame's unit of sound. Its stream is followed from here on.
    pub fn follow(&mut self, unit: &[u8]) -> Option<Mark> {
        let (mark, take) = (Mark::of(unit)?, self.take?);
        self.starts.last_mut()?.1 = Some(mark.stream);
        if self.stream.replace(mark.stream) != Some(mark.stream) {
            (self.frames, self.copied_s) = (Vec::new(), 0.0..0.0);
        }
        let takes =
            origin::proof(unit).and_then(|it| lineage::earlier_takes(it, mark.stream, take));
        for take in takes.iter().flatten().rev() {
            if self.earlier.get(take).is_some_and(|(stream, _)| *stream == mark.stream)
                && let Some((_, mut frames)) = self.earlier.remove(take)
            {
                frames.retain(|it| self.frames.first().is_none_or(|next| it.time_s < next.time_s));
                self.frames.splice(..0, frames);
            }
        }
        Some(mark)
    }

    /// Whether a packet of sound at this place would lie in another stream's take, between two of this one's.
    pub fn is_foreign(&self, at_s: f64) -> bool {
        let next = self.starts.partition_point(|it| it.0 <= at_s + PACKET_S / 2.0);
        next.checked_sub(1).is_some_and(|take| self.starts[take].1 != self.stream)
    }

    /// Where in the file a frame belongs, if it is a repeat whose first copy the file has. If that was
    /// skipped, never saved or is in a take that is not exported, the repeat is kept: it has the sound of that
    /// time, and in recordings of earlier releases its picture too.
    pub fn first_copy(&self, mark: Mark) -> Option<f64> {
        let next = self.frames.partition_point(|it| it.time_s <= mark.time_s);
        let near = self.frames[next.saturating_sub(1)..].iter().take(2);
        let apart_s = |it: &Place| (mark.time_s - it.time_s).abs();
        let frame = near.min_by(|a, b| apart_s(a).total_cmp(&apart_s(b)))?;
        (apart_s(frame) <= frame.interval_s / 2.0 + SLACK_S).then_some(frame.at_s)
    }

    /// The same for a [recovered](crate::note::Note::Recovered) frame that lasts `interval_s`, if an earlier
    /// take has its picture.
    pub fn copy_before_crash(&self, mark: Mark, interval_s: f64) -> Option<f64> {
        let (take_s, _) = *self.starts.last()?;
        let is_copy = match self.frames.last().filter(|it| it.at_s < take_s - SLACK_S) {
            Some(last) => mark.picture_s < last.picture_s + interval_s / 2.0,
            None => mark.is_repeat,
        };
        self.first_copy(mark).filter(|_| is_copy)
    }

    /// Notes a frame that the file has at `at_s`.
    pub fn add(&mut self, mark: Mark, at_s: f64, interval_s: f64) {
        if mark.is_repeat {
            let is_next = self.copied_s.contains(&mark.time_s);
            let start_s = if is_next { self.copied_s.start } else { mark.time_s - SLACK_S };
            self.copied_s = start_s..mark.time_s + interval_s + 2.0 * PACKET_S;
        } else if self.frames.last().is_none_or(|it| it.time_s < mark.time_s) {
            self.frames.push(Place {
                time_s: mark.time_s,
                picture_s: mark.picture_s,
                at_s,
                interval_s,
            });
        }
    }

    /// Puts the late sound of the last frame's unit in a file of raw samples, but for any whose time is after
    /// `until_s`. Returns whether it was well formed.
    pub fn write(&mut self, unit: &[u8], until_s: f64, file: &File) -> Result<bool, Error> {
        for packet in origin::late_packets(unit) {
            let decoded = packet.and_then(|(time_s, it)| Some((time_s, self.opus.decode(it)?)));
            let Some((time_s, samples)) = decoded else { return Ok(false) };
            if time_s > until_s {
                continue;
            }
            let Some(at_s) = self.find(time_s) else {
                self.unplaced_s += if self.copied_s.contains(&time_s) { 0.0 } else { PACKET_S };
                continue;
            };
            let at_s = if (at_s - self.end_s).abs() < JOIN_S { self.end_s } else { at_s };
            sound::mix_into(file, at_s, &samples)?;
            self.end_s = at_s + PACKET_S;
        }
        Ok(true)
    }

    /// Where a moment is: in a frame, or in the still picture of frames that were never saved.
    fn find(&self, time_s: f64) -> Option<f64> {
        let (frame, next) = self.around(time_s)?;
        let at_s = frame.at_s + time_s - frame.time_s;
        let end_s = next.map_or(frame.at_s + frame.interval_s, |it| it.at_s);
        (at_s < end_s + PACKET_S && !self.is_foreign(at_s)).then_some(at_s)
    }

    /// The last frame that begins by a time, and the next.
    fn around(&self, time_s: f64) -> Option<(&Place, Option<&Place>)> {
        let next = self.frames.partition_point(|it| it.time_s <= time_s + SLACK_S);
        Some((&self.frames[next.checked_sub(1)?], self.frames.get(next)))
    }
}
