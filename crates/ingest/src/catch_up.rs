//! How long a draining call keeps a camera that is ahead of it.
//!
//! Once the camera is cut off it begins a take elsewhere, and viewers never see the rest of this one. So
//! it is kept while the call gains on it. If it does not, it tries a smaller size, and then gives up:
//! waiting would only add to what is left to record.

use std::time::Duration;

/// How often the gain is judged.
const ROUND: Duration = Duration::from_secs(20);
/// The least speed that is worth waiting for. It catches up in twice the length of the backlog.
const MIN_SPEED: f64 = 1.5;
/// No camera can hold a drain up for longer, however it sends.
const LIMIT: Duration = Duration::from_secs(300);

/// What a hurried call has played.
#[derive(Default)]
pub struct CatchUp {
    /// When the present round began, since the call was hurried, and the seconds of stream in it.
    round: Duration,
    played_s: f64,
    /// Whether a round has been too slow.
    is_urgent: bool,
    is_hopeless: bool,
}

impl CatchUp {
    /// Notes a frame.
    pub fn play(&mut self, fps: f64) {
        self.played_s += 1.0 / fps;
    }

    /// Whether the call must play faster than it can at its size.
    pub fn is_urgent(&self) -> bool {
        self.is_urgent
    }

    /// Whether to give up, after being `hurried` so long. A camera whose queue `is_full` sends as fast
    /// as it is played.
    pub fn is_hopeless(&mut self, hurried: Duration, is_full: bool) -> bool {
        if hurried >= self.round + ROUND {
            let speed = self.played_s / (hurried - self.round).as_secs_f64();
            let is_slow = speed < MIN_SPEED;
            self.is_hopeless |= if is_slow { self.is_urgent } else { is_full } || hurried >= LIMIT;
            self.is_urgent |= is_slow;
            (self.round, self.played_s) = (hurried, 0.0);
        }
        self.is_hopeless
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// After how many seconds a call gives up that plays so many frames of 10 in each.
    fn patience_s(frames: impl Fn(u64) -> u32, is_full: bool) -> Option<u64> {
        let mut catch_up = CatchUp::default();
        (1..1000).find(|&second| {
            (0..frames(second)).for_each(|_| catch_up.play(10.0));
            catch_up.is_hopeless(Duration::from_secs(second), is_full)
        })
    }

    #[test]
    fn a_camera_is_kept_only_while_the_call_gains_on_it_and_not_for_ever() {
        assert_eq!(patience_s(|_| 30, false), Some(300));
        assert_eq!(patience_s(|_| 30, true), Some(20));
        assert_eq!(patience_s(|_| 10, false), Some(40));
        assert_eq!(patience_s(|second| if second <= 20 { 8 } else { 25 }, false), Some(300));
        assert_eq!(patience_s(|second| if second <= 40 { 30 } else { 0 }, false), Some(80));
    }
}
