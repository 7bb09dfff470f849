//! When a take's frames were filmed, so that readers can date them, and a deletion can spare those that came after it.

use panorelay_proto::unit::Frame;
use serde::{Deserialize, Serialize};

/// A stall is noted once frames are this much later than the last noted ones.
const LEAST_STALL_MS: i64 = 500;
/// Later stalls than so many are left out, which only makes frames seem older.
const MAX_STALLS: usize = 256;
/// Readers are told of stalls that add up to this much. A take's date is no more exact.
const LEAST_TOLD_MS: i64 = 1000;
/// They are told in steps of this, since each change is written to the catalog.
const TOLD_STEP_MS: i64 = 200;

/// The earliest time at which each frame can have been filmed, counted from the start of its take.
///
/// Frames that were held back on their way are captured late, and then in a rush. No camera films faster than its
/// frames play, so a frame is no further behind its number than any later frame is.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Filming {
    /// The first frame of each run, and by how many milliseconds the run is behind its numbers. Both ascend.
    delays: Vec<(Frame, i64)>,
}

impl Filming {
    /// Whether it knows of no frame, as for a take that was made of a log or a file.
    pub fn is_empty(&self) -> bool {
        self.delays.is_empty()
    }

    /// Notes that the newest frame was captured so long after the take's start.
    pub fn note(&mut self, frame: Frame, fps: f64, captured_ms: i64) {
        let delay_ms = captured_ms - (f64::from(frame) * 1000.0 / fps) as i64;
        let mut overtaken = None;
        while let Some((first, _)) = self.delays.pop_if(|it| it.1 > delay_ms) {
            overtaken = Some(first);
        }
        let has_stalled = self.delays.last().is_none_or(|it| delay_ms - it.1 > LEAST_STALL_MS);
        if has_stalled && self.delays.len() < MAX_STALLS {
            self.delays.push((overtaken.unwrap_or(frame), delay_ms));
        }
    }

    /// Takes in that the take is now said to have started so much later.
    pub fn postpone_start(&mut self, by_ms: i64) {
        self.delays.iter_mut().for_each(|it| it.1 -= by_ms);
    }

    /// Its [stalls](panorelay_proto::recording::Stalls::delays_ms).
    pub fn stalls_ms(&self) -> Vec<(Frame, u64)> {
        let mut told_ms = self.delays.first().map_or(0, |it| it.1.max(0));
        let mut stalls = Vec::new();
        for &(first, delay_ms) in &self.delays {
            if delay_ms - told_ms >= LEAST_TOLD_MS {
                told_ms = delay_ms;
                stalls.push((first, (delay_ms - delay_ms % TOLD_STEP_MS) as u64));
            }
        }
        stalls
    }

    /// The first frame that was surely filmed no earlier than so long after the take's start.
    pub fn first_after(&self, fps: f64, time_ms: i64) -> Option<Frame> {
        let first_of = |&(first, delay_ms): &(Frame, i64)| {
            first.max((time_ms.saturating_sub(delay_ms) as f64 * fps / 1000.0).ceil() as Frame)
        };
        self.delays.iter().map(first_of).min()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn filmed(captured_ms: impl Fn(i64) -> i64) -> Filming {
        let mut filming = Filming::default();
        (0..300).for_each(|frame| filming.note(frame, 10.0, captured_ms(frame.into())));
        filming
    }

    #[test]
    fn frames_after_a_stall_are_as_late_as_they_were_captured() {
        let filming = filmed(|frame| 100 * frame + if frame < 100 { 0 } else { 60_000 });
        let first = [5000, 30_000, 75_000].map(|time_ms| filming.first_after(10.0, time_ms));
        assert_eq!(first, [50, 100, 150].map(Some));
        assert_eq!(filming.stalls_ms(), [(100, 60_000)]);
    }

    #[test]
    fn frames_that_were_held_back_are_as_early_as_they_play() {
        let filming = filmed(|frame| 100 * if (100..200).contains(&frame) { 200 } else { frame });
        assert_eq!(filming.first_after(10.0, 15_000), Some(150));
        assert_eq!(filming.stalls_ms(), []);
        assert_eq!(filmed(|_| 0).first_after(10.0, 0), Some(299));
    }
}
