//! When each frame is due, for a sender that lowers its bitrate when its link falls, as those of WebRTC do.
//!
//! Its pictures are late only for a moment, so a delay that covered the latest of them would be wasted for all
//! others. The delay covers what is usual. A later frame plays when it comes, and those behind it soon catch up.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use super::jitter_buffer::{HURRY, MAX_LAG};

/// Of how many frames the lateness is remembered, and the share of them that the delay covers.
const REMEMBERED: usize = 150;
const COVERED: f64 = 0.9;
/// The most that a frame is held, beyond what the quickest has needed.
const MAX_HOLD_S: f64 = 0.1;
/// The share of each frame's time by which a delay that is no longer needed falls.
const SLEW: f64 = 0.05;
/// How much faster frames play while they catch up. A screen of 60 Hz still shows each.
const SPEED: f64 = 1.5;
/// While more than this waits in front of the decoder, they hurry instead.
const FAR_BEHIND: Duration = Duration::from_secs(1);
/// How much faster those play that only repeat a picture. They are made when the next picture comes, and hold it up.
const STILL_SPEED: f64 = 6.0;

/// What its pace needs to know of a frame.
#[derive(Clone, Copy)]
pub struct Beat {
    /// Its time in the stream.
    pub time_s: f64,
    pub fps: f64,
    pub is_still: bool,
}

/// The pace of one decoder's frames.
#[derive(Default)]
pub struct CatchUp {
    /// The moment from which all others are counted.
    epoch: Option<Instant>,
    /// How long after its time each of the latest frames arrived.
    lateness_s: VecDeque<f64>,
    delay_s: f64,
    /// When the last frame was due, and whether it was a still.
    last: Option<(f64, bool)>,
}

impl CatchUp {
    /// When a frame is due, given when it `arrived` and the `backlog` in front of its decoder.
    pub fn schedule(
        &mut self,
        now: Instant,
        arrived: Instant,
        beat: Beat,
        backlog: Duration,
    ) -> Instant {
        let epoch = *self.epoch.get_or_insert(arrived);
        let [now_s, arrived_s] = [now, arrived].map(|it| (it - epoch).as_secs_f64());
        self.adapt(arrived_s - beat.time_s, beat.fps);
        let is_far_behind = backlog > FAR_BEHIND;
        let planned_s = if is_far_behind { 0.0 } else { beat.time_s + self.delay_s };
        let soonest_s = self.last.map_or(0.0, |(last_s, was_still)| {
            let speed = match was_still {
                true => STILL_SPEED,
                false if is_far_behind => HURRY.into(),
                false => SPEED,
            };
            last_s + 1.0 / (speed * beat.fps)
        });
        let due_s = planned_s.max(arrived_s).max(soonest_s);
        let due_s = if now_s - due_s > MAX_LAG.as_secs_f64() { now_s } else { due_s };
        self.last = Some((due_s, beat.is_still));
        epoch + Duration::from_secs_f64(due_s)
    }

    fn adapt(&mut self, lateness_s: f64, fps: f64) {
        self.lateness_s.push_front(lateness_s);
        self.lateness_s.truncate(REMEMBERED);
        let mut sorted = Vec::from(self.lateness_s.clone());
        sorted.sort_by(f64::total_cmp);
        let needed_s = sorted[(COVERED * sorted.len() as f64) as usize];
        let kept_s = if self.last.is_some() { self.delay_s - SLEW / fps } else { needed_s };
        self.delay_s = needed_s.max(kept_s).min(sorted[0] + MAX_HOLD_S);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const INTERVAL_MS: u64 = 40;

    /// When each frame is due in milliseconds, given when it is delivered.
    fn play(delivered_ms: impl Fn(u64) -> u64, is_still: impl Fn(u64) -> bool) -> Vec<u64> {
        let (start, mut pace) = (Instant::now(), CatchUp::default());
        let mut now = start;
        let due_ms = |frame| {
            let arrived = start + Duration::from_millis(delivered_ms(frame * INTERVAL_MS));
            let time_s = 1000.0 + (frame * INTERVAL_MS) as f64 / 1e3;
            let beat = Beat { time_s, fps: 25.0, is_still: is_still(frame) };
            let backlog = (now - start).saturating_sub(Duration::from_millis(frame * INTERVAL_MS));
            now = pace.schedule(now.max(arrived), arrived, beat, backlog);
            ((now - start).as_secs_f64() * 1e3).round() as u64
        };
        (0..600).map(due_ms).collect()
    }

    fn delay_ms(due: &[u64], frame: usize) -> u64 {
        due[frame] - frame as u64 * INTERVAL_MS
    }

    #[test]
    fn jitter_plays_evenly_and_a_clean_link_adds_no_delay() {
        assert_eq!(delay_ms(&play(|ms| ms, |_| false), 599), 0);
        let due = play(|ms| ms.next_multiple_of(3 * INTERVAL_MS), |_| false);
        assert!(due[20..].windows(2).all(|two| two[1] - two[0] == INTERVAL_MS), "{due:?}");
    }

    #[test]
    fn a_late_stretch_is_made_up_for_in_twice_its_length_and_no_picture_is_crowded_out() {
        let due = play(|ms| if (8000..8800).contains(&ms) { 8800 } else { ms }, |_| false);
        assert!(due.windows(2).all(|two| two[1] - two[0] >= 26), "{due:?}");
        assert!((262..600).all(|frame| delay_ms(&due, frame) <= 100), "{due:?}");
        assert_eq!(delay_ms(&due, 599), 0);
    }

    #[test]
    fn the_stills_of_a_gap_hardly_hold_up_the_picture_that_ends_it() {
        let is_still = |frame| (200..210).contains(&frame);
        let due = play(|ms| if is_still(ms / INTERVAL_MS) { 8400 } else { ms }, is_still);
        assert!(delay_ms(&due, 210) <= 70, "{due:?}");
    }

    #[test]
    fn the_time_of_opening_is_made_up_for() {
        let due = play(|ms| ms.max(3000 + ms / 10), |_| false);
        assert!(delay_ms(&due, 170) <= 100 && delay_ms(&due, 599) == 0, "{due:?}");
    }
}
