//! How far a picture may be from the frame that shows it, going by how unevenly pictures are stamped.
//!
//! A step that is too long may be a loss, but only jitter makes steps that are too short. While there
//! are such, pictures fill one frame after another, and frames follow the mean of their timestamps.

use std::collections::VecDeque;

/// A picture may be this much further from its frame than half an interval, so that timestamps
/// which jitter about the middle do not drop and repeat pictures by turns.
const HYSTERESIS_S: f64 = 0.008;
/// The most jitter that is allowed for, and how long it is remembered.
const MAX_JITTER_S: f64 = 0.04;
const MEMORY_S: f64 = 5.0;
/// The time over which pictures' distances from their frames are averaged.
const SMOOTHING_S: f64 = 0.25;
/// Below this frame rate, a picture that is half an interval from its frame is out of step with its
/// sound. Frames then grow to follow the pictures' timestamps, by up to this share of their length.
const SLOW_FPS: f64 = 20.0;
const MAX_GROWTH: f64 = 0.01;
/// At any rate, frames shrink by up to this share rather than drop a picture.
const MAX_SHRINKING: f64 = 0.02;
/// Pictures that do not fit even so are crowded. Each frame then makes up for this share of its picture's
/// distance, by up to the second of its length, until they fit again or a take at a higher rate begins.
const CROWDED_GAIN: f64 = 0.4;
const MAX_CROWDED_SLEW: f64 = 0.9;
/// That makes a call later. It may do so by this much at once, and by this share of its time, which the
/// jitter buffer gives back.
const MAX_ROOM_S: f64 = 3.0;
const ROOM_SHARE: f64 = 0.05;

/// The steps between an input's recent pictures.
pub struct Cadence {
    interval_s: f64,
    /// Whether there are meant to be fewer frames than pictures.
    pub is_thinned: bool,
    last_s: Option<f64>,
    /// By how much each step fell short of the interval, newest first.
    shortfalls: VecDeque<f64>,
    /// How much later than their frames pictures have lately been stamped.
    mean_offset_s: f64,
    /// While pictures are crowded: by how much their frames have lately been longer than usual.
    crowded_slew_s: Option<f64>,
    /// How much more such frames may shrink in all.
    room_s: f64,
}

impl Cadence {
    pub fn new(fps: f64, is_thinned: bool) -> Self {
        let (interval_s, shortfalls) = (1.0 / fps, VecDeque::new());
        Self {
            interval_s,
            is_thinned,
            last_s: None,
            shortfalls,
            mean_offset_s: 0.0,
            crowded_slew_s: None,
            room_s: MAX_ROOM_S,
        }
    }

    /// Notes the next picture's timestamp.
    pub fn note(&mut self, time_s: f64) {
        if let Some(last_s) = self.last_s.replace(time_s) {
            self.shortfalls.push_front(self.interval_s - (time_s - last_s));
            self.shortfalls.truncate((MEMORY_S / self.interval_s).ceil() as usize);
        }
    }

    /// Whether the step before the newest `steps` left no frame without a picture.
    pub fn was_prompt(&self, steps: usize) -> bool {
        self.shortfalls.get(steps).is_some_and(|&it| it > -self.interval_s / 2.0)
    }

    /// How long before its timestamp a picture may be shown, and how long after.
    pub fn tolerances_s(&self) -> (f64, f64) {
        let jitter_s = self.shortfalls.iter().copied().fold(0.0, f64::max).min(MAX_JITTER_S);
        // Short steps are no jitter where pictures are meant to be left out.
        let jitter_s = if self.is_thinned { 0.0 } else { jitter_s };
        let even_s = self.interval_s / 2.0 + HYSTERESIS_S.min(self.interval_s / 4.0);
        (even_s + jitter_s / 2.0, even_s + 2.0 * jitter_s)
    }

    /// Whether frames can shrink for a picture that would otherwise be dropped.
    pub fn has_room(&self) -> bool {
        !self.is_thinned && self.room_s > 0.0
    }

    /// By how much the next frame is to be longer, whose picture is `offset_s` later than it.
    pub fn slew_s(&self, offset_s: f64, has_sound: bool) -> f64 {
        let excess_s = offset_s + self.tolerances_s().1;
        if self.has_room() && (self.crowded_slew_s.is_some() || excess_s < 0.0) {
            let most_s = MAX_CROWDED_SLEW * self.interval_s;
            return excess_s.min(CROWDED_GAIN * offset_s).clamp(-most_s, most_s);
        }
        let is_slow = self.interval_s > 1.0 / SLOW_FPS;
        let (least_s, most_s) = match (is_slow, has_sound) {
            (true, true) => (-HYSTERESIS_S, HYSTERESIS_S),
            _ if self.is_thinned => return 0.0,
            (true, false) => (-HYSTERESIS_S, f64::MAX),
            (false, _) => (-self.interval_s / 2.0, f64::MAX),
        };
        let mean_s = self.blend(self.mean_offset_s, offset_s);
        (mean_s - mean_s.clamp(least_s, most_s))
            .clamp(-MAX_SHRINKING * self.interval_s, MAX_GROWTH * self.interval_s)
    }

    /// Notes that such a frame has been made.
    pub fn show(&mut self, offset_s: f64, slew_s: f64) {
        let mean_s = self.crowded_slew_s.map_or(slew_s, |mean_s| self.blend(mean_s, slew_s));
        self.crowded_slew_s = Some(mean_s).filter(|&it| it < -MAX_SHRINKING * self.interval_s);
        let crowded_s = self.crowded_slew_s.map_or(0.0, |_| slew_s);
        self.room_s = (self.room_s + crowded_s + ROOM_SHARE * self.interval_s).min(MAX_ROOM_S);
        self.mean_offset_s = match self.crowded_slew_s {
            Some(_) => 0.0,
            None => self.blend(self.mean_offset_s, offset_s) - slew_s,
        };
    }

    /// A running mean, with one more frame's value.
    fn blend(&self, mean: f64, value: f64) -> f64 {
        mean + (self.interval_s / SMOOTHING_S).min(1.0) * (value - mean)
    }
}
