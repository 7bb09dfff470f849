//! An input's sound, laid out by its timestamps.
//!
//! A microphone's clock is never quite that of the timestamps, so sound is stretched or squeezed to
//! follow them. A gap in them is left as silence, which takes no memory however long it is.

use std::collections::VecDeque;

use crate::sound::{SAMPLE_RATE, Sample};

const RATE: f64 = SAMPLE_RATE as f64;
/// Sound that is this close to its timestamps is left as it is: FLV's are whole milliseconds.
const TOLERANCE: f64 = 0.004 * RATE;
/// Sound that is further than this from its timestamps, beyond their jitter, follows a gap or
/// overlaps what came before.
const BREAK: f64 = 0.025 * RATE;
/// Cameras that stamp sound as their encoder gives it out jitter by up to this.
const MAX_JITTER: f64 = 0.1 * RATE;
/// The time over which that jitter is watched, and that in which a drift is made good.
const MEMORY: f64 = 0.3 * RATE;
const SETTLING: f64 = 0.3 * RATE;
/// The most that sound is stretched or squeezed for a drift, and squeezed for an overlap.
const DRIFT_SHARE: f64 = 0.02;
const OVERLAP_SHARE: f64 = 0.5;
/// The most sound that is held for pictures yet to come.
const MAX_HELD_SAMPLES: usize = 10 * SAMPLE_RATE as usize;

/// Sound that waits for its frames. Places are samples since the timestamp 0.
#[derive(Default)]
pub struct Soundtrack {
    /// Each packet after its place, in order.
    packets: VecDeque<(i64, Vec<Sample>)>,
    held: usize,
    /// The place after the newest sample.
    end: Option<i64>,
    /// How many samples the latest timestamps were ahead of their sound, newest first, less what has
    /// been made good since.
    errors: VecDeque<f64>,
}

impl Soundtrack {
    /// Adds the next packet.
    pub fn push(&mut self, time_s: f64, mut samples: Vec<Sample>) {
        let stamped = place(time_s);
        let mut start = self.end.unwrap_or(stamped);
        let error = (stamped - start) as f64;
        if error > BREAK + self.errors.iter().copied().fold(0.0, f64::max).min(MAX_JITTER) {
            start = stamped;
            self.errors.clear();
        } else if error < -MAX_JITTER {
            self.errors.clear();
        }
        let len = samples.len() as f64;
        self.errors.push_front((stamped - start) as f64);
        self.errors.truncate((MEMORY / len.max(1.0)).ceil() as usize);
        let share = self.share();
        let added = (len * share).round();
        if added != 0.0 && len + added >= 2.0 {
            samples = resample(&samples, (len + added) as usize);
            self.errors.iter_mut().for_each(|error| *error -= added);
        }
        self.end = Some(start + samples.len() as i64);
        self.held += samples.len();
        self.packets.push_back((start, samples));
        while self.held > MAX_HELD_SAMPLES {
            self.pop();
        }
    }

    /// By what share of its length the next packet is stretched.
    fn share(&self) -> f64 {
        let errors = || self.errors.iter().copied();
        let (least, most) = (errors().fold(f64::MAX, f64::min), errors().fold(f64::MIN, f64::max));
        if most < -BREAK {
            return -OVERLAP_SHARE;
        }
        let mean = errors().sum::<f64>() / self.errors.len() as f64;
        let tolerance = TOLERANCE + (most - least) / 8.0;
        ((mean - mean.clamp(-tolerance, tolerance)) / SETTLING).clamp(-DRIFT_SHARE, DRIFT_SHARE)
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

    /// Gives up `len` samples from `time_s` on, and all before. None if that is wholly a gap.
    pub fn take(&mut self, time_s: f64, len: usize) -> Option<Vec<Sample>> {
        let (from, mut taken) = (place(time_s), None);
        let to = from + len as i64;
        for (start, samples) in self.packets.iter().take_while(|&&(start, _)| start < to) {
            for (at, &sample) in (*start..to).zip(samples).filter(|&(at, _)| at >= from) {
                taken.get_or_insert_with(|| vec![[0.0; 2]; len])[(at - from) as usize] = sample;
            }
        }
        while self.packets.front().is_some_and(|(start, it)| start + it.len() as i64 <= to) {
            self.pop();
        }
        taken
    }

    fn pop(&mut self) {
        self.held -= self.packets.pop_front().map_or(0, |(_, samples)| samples.len());
    }
}

fn place(time_s: f64) -> i64 {
    (time_s * RATE).round() as i64
}

/// The same sound in `len` samples, by Catmull-Rom splines. Both ends stay, so packets still join.
pub fn resample(samples: &[Sample], len: usize) -> Vec<Sample> {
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
