//! When each frame of a live input is due: by its timestamp, however it arrived.
//!
//! The delay is the longest that any frame of the last [`WINDOW`] needed, so it is next to nothing
//! on a clean link. Only a few decoded frames are held. The rest wait, still compressed, before the
//! decoder, as its *backlog*. A stall is not jitter: what it held up plays as fast as it may, until it is made
//! up for. Nor is a backlog that never runs out, however late the decoder's slowest frames seem.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

/// How long a late frame keeps the delay up: several of a camera's keyframe intervals.
const WINDOW: Duration = Duration::from_secs(10);
/// A frame that was decoded this many frames early was probably held up by the full queue of decoded
/// frames, so its arrival time says nothing about the network.
const UNMEASURED_FRAMES: u32 = 3;
/// A backlog that has not run out for so long is more than the network needs: a camera's keyframe interval.
const STANDING: Duration = Duration::from_millis(2500);
/// While there is a backlog, about so many frames more than are needed wait in the decoder and behind it.
const QUEUED_FRAMES: u32 = 6;
/// How much faster frames play while the delay is a little too long.
const SLEW: f64 = 0.02;
/// How much faster they play while the delay is too long by more than can be measured.
const CATCH_UP: f64 = 0.1;
/// An encoder that is further behind than this does not catch up at once: the delay grows instead.
pub const MAX_LAG: Duration = Duration::from_millis(100);

/// The longest delay that is kept.
pub const MAX_DELAY: Duration = Duration::from_millis(1500);
/// How much faster frames play while they make up for a longer one.
pub const HURRY: u32 = 3;

/// Time that frames have yet to make up for.
#[derive(Clone, Copy)]
struct Debt {
    length: Duration,
    /// When it last fell by a useful amount, and what it was then.
    paid: (Instant, Duration),
}

/// An adaptive jitter buffer for frames of a constant rate.
pub struct JitterBuffer {
    interval: Duration,
    /// When the next frame is due, unless it arrives later than that.
    next: Option<Instant>,
    /// For recent frames: when each arrived, and how long before it was due by the present delay.
    slacks: VecDeque<(Instant, Duration)>,
    debt: Option<Debt>,
    /// Since when there has been a backlog.
    standing: Option<Instant>,
    /// Whether it is [one for a backlog](Self::for_backlog).
    pub is_hurried: bool,
}

impl JitterBuffer {
    /// A buffer for frames whose timestamps are `interval` apart.
    pub fn new(interval: Duration) -> Self {
        let (next, slacks, debt, standing, is_hurried) = Default::default();
        Self { interval, next, slacks, debt, standing, is_hurried }
    }

    /// One for a backlog that was made at `fps`, and is to play at `min_fps` or more.
    pub fn for_backlog(fps: f64, min_fps: f64) -> Self {
        let interval = Duration::from_secs_f64(1.0 / (f64::from(HURRY) * fps).max(min_fps));
        Self { is_hurried: true, ..Self::new(interval) }
    }

    /// Has the next frames make up for so much time.
    pub fn owe(&mut self, now: Instant, more: Duration) {
        let length = self.debt.map_or(more, |debt| debt.length + more);
        self.debt = Some(Debt { length, paid: (now, length) });
        self.slacks.clear();
    }

    /// Notes how much of the stream has arrived, and has yet to be taken by the decoder.
    pub fn note_backlog(&mut self, now: Instant, backlog: Duration) {
        self.standing = self.standing.or(Some(now)).filter(|_| !backlog.is_zero());
        let Some(since) = self.standing else { return };
        if self.debt.is_some() || now - since >= STANDING {
            let owed = self.debt.map_or(Duration::ZERO, |debt| debt.length);
            self.owe(
                now,
                (backlog.min(MAX_DELAY) + self.interval * QUEUED_FRAMES).saturating_sub(owed),
            );
        }
    }

    /// When the next frame is due, given when it `arrived`.
    pub fn schedule(&mut self, now: Instant, arrived: Instant) -> Instant {
        let planned = self.next.unwrap_or(arrived);
        let mut due = planned.max(arrived);
        if now.saturating_duration_since(due) > MAX_LAG {
            due = now;
        }
        let mut late = due - planned;
        if late > MAX_DELAY {
            self.owe(now, std::mem::take(&mut late));
        }
        let gain = self.pay(now, late).unwrap_or_else(|| self.adapt(now, arrived, due, late));
        self.next = Some(due + self.interval - gain);
        due
    }

    /// How much sooner the next frame is due, after one that was so `late`, if there is a debt. One that
    /// has ceased to fall without a backlog was never owed: the camera had only paused.
    fn pay(&mut self, now: Instant, late: Duration) -> Option<Duration> {
        let Debt { length, mut paid } =
            self.debt.take().filter(|it| now - it.paid.0 < MAX_DELAY)?;
        let gain = (length + late).min(self.interval - self.interval / HURRY);
        let length = length + late - gain;
        if length + MAX_LAG < paid.1 {
            paid = (now, length);
        }
        self.debt = (!length.is_zero()).then_some(Debt { length, paid });
        Some(gain)
    }

    /// The same if there is none: whatever the recent frames have not needed is slowly given back.
    fn adapt(&mut self, now: Instant, arrived: Instant, due: Instant, late: Duration) -> Duration {
        self.slacks.retain(|&(at, _)| now.saturating_duration_since(at) < WINDOW);
        for (_, slack) in &mut self.slacks {
            *slack += late;
        }
        if due - arrived < self.interval * UNMEASURED_FRAMES {
            self.slacks.push_back((arrived, due - arrived));
        }

        let least = self.slacks.iter().map(|&(_, slack)| slack).min();
        let gain = match least {
            Some(slack) if slack < self.interval * UNMEASURED_FRAMES => {
                slack.min(self.interval.mul_f64(SLEW))
            }
            _ => self.interval.mul_f64(CATCH_UP),
        };
        for (_, slack) in &mut self.slacks {
            *slack -= gain;
        }
        gain
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const INTERVAL_MS: u64 = 40;

    /// The due time of each frame in milliseconds, given when the network delivers it. As in
    /// `Input`, a frame is not decoded before the fifth before it has been taken.
    fn play(frames: u64, delivered_ms: impl Fn(u64) -> u64) -> Vec<u64> {
        let (start, mut due) = (Instant::now(), Vec::<Instant>::new());
        let mut buffer = JitterBuffer::new(Duration::from_millis(INTERVAL_MS));
        for frame in 0..frames {
            let delivered = start + Duration::from_millis(delivered_ms(frame));
            let arrived = delivered.max(due.iter().rev().nth(4).copied().unwrap_or(start));
            due.push(buffer.schedule(arrived.max(*due.last().unwrap_or(&start)), arrived));
        }
        due.iter().map(|&due| (due - start).as_millis() as u64).collect()
    }

    fn gaps(due: &[u64]) -> impl Iterator<Item = u64> {
        due.windows(2).map(|pair| pair[1] - pair[0])
    }

    #[test]
    fn a_clean_link_adds_no_delay() {
        assert_eq!(play(500, |frame| frame * INTERVAL_MS)[499], 499 * INTERVAL_MS);
    }

    #[test]
    fn bursts_play_evenly() {
        let due = play(1500, |frame| (frame * INTERVAL_MS + 1).next_multiple_of(700));
        assert!(gaps(&due[20..]).all(|gap| (39..=61).contains(&gap)));
        assert!(due[1499] <= 1499 * INTERVAL_MS + 700);
    }

    #[test]
    fn the_delay_of_one_stall_is_given_back_without_a_jump() {
        let stalled = |ms| if (2000..3000).contains(&ms) { 3000 } else { ms };
        let due = play(1000, |frame| stalled(frame * INTERVAL_MS));
        assert_eq!(gaps(&due).filter(|gap| !(35..=41).contains(gap)).count(), 1);
        assert_eq!(due[999], 999 * INTERVAL_MS);
    }

    #[test]
    fn a_long_stall_is_made_up_for_in_half_its_length() {
        let stalled = |ms| if (2000..8000).contains(&ms) { 8000 } else { ms };
        let due = play(400, |frame| stalled(frame * INTERVAL_MS));
        assert!((280..400).all(|frame| due[frame] == frame as u64 * INTERVAL_MS), "{due:?}");
    }

    #[test]
    fn bursts_play_evenly_again_after_a_pause_that_left_no_backlog() {
        let paused = |ms| if ms < 2000 { ms } else { ms + 60_000 };
        let due = play(1000, |frame| paused((frame * INTERVAL_MS + 1).next_multiple_of(700)));
        assert!(gaps(&due[200..]).all(|gap| (35..=61).contains(&gap)), "{due:?}");
    }

    /// How far behind its camera each frame is due, in milliseconds, if the decoder was `opened_ms` late. That takes
    /// frames only as the queue behind it has room, and so long over each.
    fn decode(opened_ms: u64, owed_ms: u64, decoding_ms: impl Fn(u64) -> u64) -> Vec<u64> {
        let start = Instant::now();
        let at = |ms| start + Duration::from_millis(ms);
        let mut buffer = JitterBuffer::new(Duration::from_millis(INTERVAL_MS));
        buffer.owe(at(opened_ms), Duration::from_millis(owed_ms));
        let (mut due, mut decoded_ms) = (Vec::<u64>::new(), opened_ms);
        for frame in 0..1000 {
            let room_ms = due.iter().rev().nth(4).copied().unwrap_or(0);
            decoded_ms = decoded_ms.max(room_ms).max(frame * INTERVAL_MS) + decoding_ms(frame);
            let now_ms = decoded_ms.max(due.last().copied().unwrap_or(0));
            let backlog_ms = now_ms.saturating_sub((frame + 6) * INTERVAL_MS);
            buffer.note_backlog(at(now_ms), Duration::from_millis(backlog_ms));
            due.push((buffer.schedule(at(now_ms), at(decoded_ms)) - start).as_millis() as u64);
        }
        due.iter().zip(0..).map(|(due_ms, frame)| due_ms - frame * INTERVAL_MS).collect()
    }

    fn with_slow_keyframes(frame: u64) -> u64 {
        if frame.is_multiple_of(50) { 200 } else { 20 }
    }

    #[test]
    fn the_time_of_opening_is_made_up_for_though_a_cold_decoder_gains_nothing() {
        let delays =
            decode(3000, 3000, |frame| if frame < 60 { 45 } else { with_slow_keyframes(frame) });
        assert!(delays[300..].iter().all(|&it| it <= 200), "{delays:?}");
    }

    #[test]
    fn slow_keyframes_do_not_keep_a_backlog_standing() {
        let delays = decode(1200, 0, with_slow_keyframes);
        assert!(delays[200..].iter().all(|&it| it <= 200), "{delays:?}");
        assert!(delays[300..].iter().all(|&it| it >= 190), "they still play evenly: {delays:?}");
    }

    #[test]
    fn a_camera_whose_clock_is_fast_builds_no_backlog() {
        let delivered = |frame| frame * INTERVAL_MS * 999 / 1000;
        assert!(play(20_000, delivered)[19_999] < delivered(19_999) + 20);
    }
}
