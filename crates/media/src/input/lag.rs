//! Decides when a live input is so far behind its camera that viewers should jump ahead.

use std::time::{Duration, Instant};

use super::jitter_buffer::MAX_DELAY;

/// How long an input that is behind is watched.
const WINDOW: Duration = Duration::from_secs(1);
/// How many seconds of stream arrive in a second if the camera has neither stalled nor a backlog to send.
const LIVE_SPEEDS: std::ops::RangeInclusive<f64> = 0.5..=1.35;
/// An input that plays more slowly than this would only fall behind again.
const MIN_SPEED: f64 = 0.9;
/// How many frames may be on their way through a decoder, however long they last.
const FRAMES_IN_DECODER: f64 = 12.0;

/// How far a stream has arrived, and how far it has been played.
#[derive(Clone, Copy)]
pub struct Progress {
    pub arrived_s: f64,
    pub played_s: f64,
    pub fps: f64,
}

impl Progress {
    pub fn behind_s(self) -> f64 {
        (self.arrived_s - self.played_s).max(0.0)
    }

    pub fn is_far_behind(self) -> bool {
        self.behind_s() > MAX_DELAY.as_secs_f64().max(FRAMES_IN_DECODER / self.fps)
    }
}

/// Watches one input.
#[derive(Default)]
pub struct LagWatch {
    /// When the present window began, and the progress then.
    since: Option<(Instant, Progress)>,
    /// When the input was last far behind.
    noted: Option<Instant>,
    /// How long the input took to open. A jump opens another.
    opening: Duration,
}

impl LagWatch {
    pub fn new(opening: Duration) -> Self {
        Self { opening, ..Self::default() }
    }

    /// Notes the progress at a frame that is far behind. True if the backlog has all arrived, and playing will not soon be through it.
    /// It must also be longer than a jump would take, and then be behind by.
    pub fn should_jump(&mut self, now: Instant, progress: Progress) -> bool {
        let (then, earlier) = *self.since.get_or_insert((now, progress));
        let interval = Duration::from_secs_f64(1.0 / progress.fps);
        let is_unbroken =
            self.noted.replace(now).is_some_and(|noted| now - noted < WINDOW / 2 + interval);
        if is_unbroken && now - then < WINDOW {
            return false;
        }
        self.since = Some((now, progress));
        let speed = |from_s: f64, to_s: f64| (to_s - from_s) / (now - then).as_secs_f64();
        let gained_s = earlier.behind_s() - progress.behind_s();
        is_unbroken
            && LIVE_SPEEDS.contains(&speed(earlier.arrived_s, progress.arrived_s))
            && speed(earlier.played_s, progress.played_s) >= MIN_SPEED
            && progress.behind_s() - gained_s > MAX_DELAY.max(2 * self.opening).as_secs_f64()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// When viewers first jump, given how much has `arrived` by each second, and how fast it can be played.
    fn jump_s(arrived: impl Fn(f64) -> f64, speed: f64) -> Option<f64> {
        jump_s_of(LagWatch::default(), arrived, speed)
    }

    fn jump_s_of(mut watch: LagWatch, arrived: impl Fn(f64) -> f64, speed: f64) -> Option<f64> {
        let (start, mut played_s) = (Instant::now(), 0f64);
        (0..3000).map(|step| f64::from(step) / 25.0).find(|&now_s| {
            let arrived_s = arrived(now_s);
            played_s = arrived_s.min(played_s + speed / 25.0);
            let (now, progress) = (
                start + Duration::from_secs_f64(now_s),
                Progress { arrived_s, played_s, fps: 25.0 },
            );
            progress.is_far_behind() && watch.should_jump(now, progress)
        })
    }

    #[test]
    fn viewers_jump_soon_after_a_backlog_has_arrived_and_not_before() {
        // After a stall of 40 s, an uplink of five times the stream's rate has caught up at 50 s.
        for speed in [1.0, 1.1, 3.0] {
            let jump_s = jump_s(|now_s| (5.0 * (now_s - 40.0)).clamp(0.0, now_s), speed);
            assert!(matches!(jump_s, Some(50.0..52.2)), "{speed} {jump_s:?}");
        }
    }

    #[test]
    fn an_input_that_is_slow_to_open_jumps_over_a_stall_but_not_over_its_own_opening() {
        let watch = || LagWatch::new(Duration::from_secs(4));
        assert_eq!(jump_s_of(watch(), |now_s| now_s + 4.0, 1.1), None);
        assert!(jump_s_of(watch(), |now_s| now_s + 20.0, 1.1).is_some());
    }

    #[test]
    fn they_do_not_jump_where_that_would_gain_nothing() {
        let short_stall = |now_s| if now_s < 4.0 { 0.0 } else { now_s };
        assert_eq!(jump_s(short_stall, 3.0), None);
        let segments = |now_s: f64| (now_s / 6.0).floor() * 6.0;
        assert_eq!(jump_s(segments, 1.0), None);
        let whole_file = |_| 500.0;
        assert_eq!(jump_s(whole_file, 1.1), None);
        let too_slow_an_encoder = 0.5;
        assert_eq!(jump_s(|now_s| now_s, too_slow_an_encoder), None);
    }
}
