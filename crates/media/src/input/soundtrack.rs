//! An input's sound, laid out by its timestamps.
//!
//! A microphone's clock is never quite that of the timestamps, so sound is stretched or squeezed to
//! follow them. A gap in them is left as silence, which takes no memory however long it is.

use std::collections::VecDeque;

use super::clock::MAX_DRIFT;
use crate::sound::{LOOKAHEAD_SAMPLES, SAMPLE_RATE, Sample};

const RATE: f64 = SAMPLE_RATE as f64;
/// Sound that is this close to its times is left as it is: FLV's are whole milliseconds.
const TOLERANCE: f64 = 0.004 * RATE;
/// Sound that is further than this from its times follows a gap, or overlaps what came before.
const BREAK: f64 = 0.025 * RATE;
/// The time in which a drift is made good.
const SETTLING: f64 = 0.3 * RATE;
/// How much sound is squeezed for an overlap, which only packets of unknown length can have.
const OVERLAP_SHARE: f64 = 0.5;

/// Sound that waits for its frames. Places are samples since the time 0.
#[derive(Default)]
pub struct Soundtrack {
    /// Each packet after its place, in order.
    packets: VecDeque<(i64, Vec<Sample>)>,
    held: usize,
    /// The place after the newest sample.
    end: Option<i64>,
    /// What the last frame has said that the next begins with, after the place of that frame.
    ahead: Option<(i64, Vec<Sample>)>,
}

impl Soundtrack {
    /// The most that is held for pictures yet to come.
    pub const MAX_HELD_S: f64 = 60.0;

    /// Adds the next packet.
    pub fn push(&mut self, time_s: f64, mut samples: Vec<Sample>) {
        let stamped = place(time_s);
        let start = self.end.filter(|end| (stamped - end) as f64 <= BREAK).unwrap_or(stamped);
        let (error, len) = ((stamped - start) as f64, samples.len() as f64);
        let drift = (error - error.clamp(-TOLERANCE, TOLERANCE)) / SETTLING;
        let share =
            if error < -BREAK { -OVERLAP_SHARE } else { drift.clamp(-MAX_DRIFT, MAX_DRIFT) };
        let added = (len * share).round();
        if added != 0.0 && len + added >= 2.0 {
            samples = resample(&samples, (len + added) as usize);
        }
        self.end = Some(start + samples.len() as i64);
        self.held += samples.len();
        self.packets.push_back((start, samples));
        while self.held_s() > Self::MAX_HELD_S {
            self.pop();
        }
    }

    /// Forgets all from a time on.
    pub fn cut_at(&mut self, time_s: f64) {
        let cut = place(time_s);
        self.end = self.end.map(|end| end.min(cut));
        let is_beyond = |(start, it): &mut (i64, Vec<Sample>)| *start + it.len() as i64 > cut;
        while let Some((start, mut samples)) = self.packets.pop_back_if(is_beyond) {
            self.held -= samples.drain((cut - start).max(0) as usize..).len();
            self.packets.extend((start < cut).then_some((start, samples)));
        }
    }

    /// When the oldest packet that is held starts.
    pub fn start_s(&self) -> Option<f64> {
        self.packets.front().map(|&(start, _)| start as f64 / RATE)
    }

    /// When the newest packet ends.
    pub fn end_s(&self) -> Option<f64> {
        self.end.map(|end| end as f64 / RATE)
    }

    /// How much is held, not counting gaps.
    pub fn held_s(&self) -> f64 {
        self.held as f64 / RATE
    }

    /// The pieces that are held between two times, each after its own.
    pub fn between(&self, from_s: f64, to_s: f64) -> impl Iterator<Item = (f64, &[Sample])> {
        let (from, to) = (place(from_s), place(to_s));
        let packets = self.packets.iter().take_while(move |&&(start, _)| start < to);
        packets.filter_map(move |(start, samples)| {
            let (first, end) = (from.max(*start), to.min(start + samples.len() as i64));
            let piece = || &samples[(first - start) as usize..(end - start) as usize];
            (first < end).then(|| (first as f64 / RATE, piece()))
        })
    }

    /// Gives up the `span` of samples from `time_s` on, and all before. Returns them stretched to `len`,
    /// and the start of what follows.
    pub fn take(&mut self, time_s: f64, span: usize, len: usize) -> (Vec<Sample>, Vec<Sample>) {
        let mut taken = vec![[0.0; 2]; span + LOOKAHEAD_SAMPLES];
        let from = place(time_s);
        for (at_s, piece) in self.between(time_s, (from + taken.len() as i64) as f64 / RATE) {
            taken[(place(at_s) - from) as usize..][..piece.len()].copy_from_slice(piece);
        }
        let to = from + span as i64;
        while self.packets.front().is_some_and(|(start, it)| start + it.len() as i64 <= to) {
            self.pop();
        }
        let promised = self.ahead.take().filter(|(at, _)| *at == from).map(|it| it.1);
        let mut sound = promised.unwrap_or_default();
        let rest = &taken[sound.len()..];
        match span == len {
            true => sound.extend(rest),
            false => sound.extend(resample(rest, rest.len() + len - span)),
        }
        let ahead = sound.split_off(len);
        let is_whole = self.end.is_some_and(|end| end >= from + taken.len() as i64);
        self.ahead = is_whole.then(|| (to, ahead.clone()));
        (sound, ahead)
    }

    fn pop(&mut self) {
        self.held -= self.packets.pop_front().map_or(0, |(_, samples)| samples.len());
    }
}

fn place(time_s: f64) -> i64 {
    (time_s * RATE).round() as i64
}

/// The same sound in `len` samples, by Catmull-Rom splines. Both ends stay, so packets still join.
fn resample(samples: &[Sample], len: usize) -> Vec<Sample> {
    let last = samples.len() - 1;
    let sample = |nth: usize| {
        let position = nth as f64 * last as f64 / (len - 1) as f64;
        let (at, t) = (position as usize, position.fract() as f32);
        let around = [at.saturating_sub(1), at, at + 1, at + 2].map(|it| samples[it.min(last)]);
        [0, 1].map(|side| {
            let [a, b, c, d] = around.map(|sample| sample[side]);
            let curve = 2.0 * a - 5.0 * b + 4.0 * c - d + t * (3.0 * (b - c) + d - a);
            b + 0.5 * t * (c - a + t * curve)
        })
    };
    (0..len).map(sample).collect()
}
