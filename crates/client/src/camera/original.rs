//! Whether the camera offers its own stream to viewers, as [`Track::ORIGINAL`](panorelay_proto::unit::Track::ORIGINAL).
//!
//! It does while that stream is unbroken and the uplink has room for it beside all else. Units then leave
//! only while a viewer takes them. See journal/passing-the-original-on.md.

use std::collections::VecDeque;

use panorelay_proto::catalog::OriginalInfo;
use panorelay_proto::take::Take;
use panorelay_proto::unit::{Frame, Header};
use panorelay_proto::units::{Rate, Time, TimeDelta};

use super::params::params;

/// The stream is measured over whole keyframe intervals that last about this long, or one if that is longer.
const MEASURED: TimeDelta = TimeDelta::ms(6000);
/// A stream whose keyframes are farther apart than this is not offered. A player keeps all since the last.
const LONGEST_INTERVAL: TimeDelta = TimeDelta::ms(20_000);
/// After the uplink has had no room for it, it is not offered again for this long.
const PAUSE: TimeDelta = TimeDelta::ms(10_000);

/// The units from one keyframe up to the next.
#[derive(Clone, Copy, Default)]
struct Interval {
    frames: Frame,
    bytes: usize,
    largest_bytes: u32,
}

pub(super) struct OriginalOffer {
    frame_interval: TimeDelta,
    /// Those since the stream was last broken. The newest is unfinished.
    intervals: VecDeque<Interval>,
    last_frame: Option<Frame>,
    is_offered: bool,
    paused_until: Time,
}

impl OriginalOffer {
    pub fn new(now: Time, take: &Take) -> Self {
        Self {
            frame_interval: take.frame_interval(),
            intervals: VecDeque::new(),
            last_frame: None,
            is_offered: false,
            paused_until: now,
        }
    }

    /// Takes the original's unit of the next frame, or notes that it has none.
    pub fn on_frame(&mut self, unit: Option<&Header>) {
        let last_frame = std::mem::replace(&mut self.last_frame, unit.map(|it| it.frame));
        let Some(unit) = unit.filter(|it| it.parent.is_none() || it.parent == last_frame) else {
            return self.intervals.clear();
        };
        if unit.parent.is_none() {
            self.intervals.push_back(Interval::default());
            while self.intervals.len() > 2 && self.span(self.finished().frames) > MEASURED {
                self.intervals.pop_front();
            }
        }
        if self.intervals.back().is_some_and(|it| self.span(it.frames) > LONGEST_INTERVAL) {
            self.intervals.clear();
        }
        if let Some(newest) = self.intervals.back_mut() {
            newest.add(Interval { frames: 1, bytes: unit.size as usize, largest_bytes: unit.size });
        }
    }

    /// What is offered from now on, if the uplink has this `bandwidth` and all other tracks take `used` of it.
    pub fn update(&mut self, now: Time, bandwidth: Rate, used: Rate) -> Option<OriginalInfo> {
        let Interval { frames, bytes, largest_bytes } = self.finished();
        let bitrate = (frames > 0).then(|| Rate::of(bytes, self.span(frames)));
        let fits = |&bitrate: &Rate| match self.is_offered {
            true => used + bitrate <= bandwidth * params().keep_load,
            false => {
                used + bitrate <= bandwidth * params().original_load
                    && (bandwidth - used).time_for(largest_bytes as usize) <= params().original_unit
            }
        };
        let bitrate = bitrate.filter(fits).filter(|_| now >= self.paused_until);
        if std::mem::replace(&mut self.is_offered, bitrate.is_some()) && !self.is_offered {
            self.paused_until = now + if frames > 0 { PAUSE } else { TimeDelta::ZERO };
        }
        bitrate.map(|bitrate| OriginalInfo { bitrate, largest_bytes })
    }

    /// The sum of the intervals that are over.
    fn finished(&self) -> Interval {
        let mut sum = Interval::default();
        self.intervals.iter().rev().skip(1).for_each(|&it| sum.add(it));
        sum
    }

    fn span(&self, frames: Frame) -> TimeDelta {
        self.frame_interval * f64::from(frames)
    }
}

impl Interval {
    fn add(&mut self, more: Self) {
        self.frames += more.frames;
        self.bytes += more.bytes;
        self.largest_bytes = self.largest_bytes.max(more.largest_bytes);
    }
}

#[cfg(test)]
mod tests {
    use panorelay_proto::sample;
    use panorelay_proto::unit::{TakeId, Track};

    use super::*;

    /// The frames after which a stream of 2.4 Mbit/s is offered, of which some frames are missing and some
    /// find the uplink full.
    fn offered(missing: &[Frame], full: &[Frame]) -> Vec<Frame> {
        let take = Take { fps: 30.0, ..sample::take() };
        let mut offer = OriginalOffer::new(Time(0), &take);
        let is_offered = |&frame: &Frame| {
            let captured = Time(0) + take.frame_interval() * f64::from(frame);
            let (take, track, size, checksum) = (TakeId(1), Track::ORIGINAL, 10_000, 0);
            let parent = (frame % 30 > 0).then(|| frame - 1);
            let unit = Header { take, track, frame, parent, captured, size, checksum };
            offer.on_frame(Some(&unit).filter(|_| !missing.contains(&frame)));
            let bandwidth = Rate::mbps(if full.contains(&frame) { 12.0 } else { 20.0 });
            offer.update(captured, bandwidth, Rate::mbps(10.0)).is_some()
        };
        (0..400).filter(is_offered).collect()
    }

    #[test]
    fn a_stream_is_offered_once_it_has_been_whole_from_one_keyframe_to_the_next() {
        assert_eq!(offered(&[], &[]), Vec::from_iter(30..400));
        assert_eq!(offered(&[70], &[]), Vec::from_iter((30..70).chain(120..400)));
    }

    #[test]
    fn an_uplink_that_has_had_no_room_for_it_is_left_alone_for_ten_seconds() {
        assert_eq!(offered(&[], &[50]), Vec::from_iter((30..50).chain(351..400)));
    }
}
