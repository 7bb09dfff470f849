//! Times a stream whose timestamps are known to be right, as those of WebRTC are.
//!
//! Such a sender leaves pictures out whenever its link or its encoder is short. So a gap is no reason to wait for
//! more packets, and says nothing of the frame rate: frames keep theirs, and repeat a picture.

use std::collections::VecDeque;

use super::packet::{Kind, Packet};
use super::rate::USUAL_FPS;
use super::scatter::Span;
use super::track::MAX_DRIFT;
use super::{MAX_WAITING, NOTABLE_S, Placed, START_S, Timer};
use crate::{Jump, Reading};

/// How much of a stream decides its first rate.
const STUDY_S: f64 = 0.19;
/// The rates that frames may have.
const RATES: [f64; 7] = [24.0, 25.0, USUAL_FPS, 50.0, 60.0, 120.0, 240.0];
/// An encoder with a fixed rate stamps its pictures so evenly. The pictures of a webcam are not.
const EVEN_S: f64 = 0.0015;
/// The rate rises once so many steps in a row have been faster by this factor. Frames can make up for a little less.
const RISES: [(usize, f64); 2] = [(15, 1.3), (60, 1.0 + 1.75 * MAX_DRIFT)];
/// A picture that is later than the count by this share of a frame leaves one empty. Less is jitter.
const SKIPPING: f64 = 0.75;
/// The share of a frame between pictures that have fallen behind their timestamps. A stream is divided between
/// tilers half a frame after a picture, so none may be that close.
const CROWDED: f64 = 0.75;
/// Packets of sound that go back are put this far apart.
const SHORTEST_STEP_S: f64 = 0.001;
/// A connection does not outlast a longer silence, so that is a jump of the clock.
const LONGEST_GAP_S: f64 = 60.0;

/// The clock of such a stream.
#[derive(Default)]
pub struct TrueTimes {
    /// The first packets, until they have shown a rate.
    waiting: VecDeque<Packet>,
    fps: Option<f64>,
    /// What is added to the timestamps of both tracks.
    offset_s: Option<f64>,
    /// The time and the length of each track's last packet.
    last: [Option<(f64, f64)>; 2],
    /// The timestamps of the latest pictures, newest first.
    pictures_s: VecDeque<f64>,
}

impl TrueTimes {
    /// The rate of the pictures that wait if they keep strictly to it, and otherwise the usual one.
    fn first_rate(&self) -> f64 {
        let pictures = self.waiting.iter().filter(|it| it.kind == Kind::Picture);
        let stamps = Vec::from_iter(pictures.map(|it| it.stamp_s));
        let is_kept = |&fps: &f64| {
            let errors = stamps.iter().zip(0..).map(|(it, nth)| it - f64::from(nth) / fps);
            stamps.len() > 3 && Span::of(errors).width() <= EVEN_S
        };
        RATES.into_iter().find(is_kept).unwrap_or(USUAL_FPS)
    }

    /// The time of a picture, a whole number of frames after the last but for a drift towards its timestamp.
    fn count(&self, last_s: f64, stamp_s: f64) -> f64 {
        let interval_s = 1.0 / self.fps();
        let frames = (stamp_s - last_s) / interval_s;
        let counted = (frames + 1.0 - SKIPPING).floor().max(1.0);
        let drifted = frames.clamp(counted - MAX_DRIFT, counted + MAX_DRIFT);
        last_s + interval_s * if frames < 0.0 { CROWDED } else { drifted }
    }

    /// Notes a picture, and raises the rate if its frames no longer have room for all.
    fn see_picture(&mut self, stamp_s: f64) {
        self.pictures_s.push_front(stamp_s);
        self.pictures_s.truncate(RISES[1].0 + 1);
        for (steps, factor) in RISES {
            let fps = self.pictures_s.get(steps).map_or(0.0, |it| steps as f64 / (stamp_s - it));
            if fps > factor * self.fps() {
                let has_room = |it: &f64| fps <= (1.0 + MAX_DRIFT) * it;
                self.fps = RATES.into_iter().find(has_room).or(RATES.last().copied());
            }
        }
    }
}

impl Timer for TrueTimes {
    fn fps(&self) -> f64 {
        self.fps.unwrap_or(USUAL_FPS)
    }

    fn push(&mut self, packet: Packet) {
        self.waiting.push_back(packet);
    }

    fn pop(&mut self, can_wait: bool) -> Option<Placed> {
        if self.fps.is_none() {
            let studied_s = self.waiting.back()?.stamp_s - self.waiting.front()?.stamp_s;
            if can_wait && studied_s < STUDY_S && self.waiting.len() < MAX_WAITING {
                return None;
            }
            self.fps = Some(self.first_rate());
        }
        let Packet { kind, stamp_s, length_s, .. } = self.waiting.pop_front()?;
        let is_sound = kind == Kind::Sound;
        let offset_s = self.offset_s.get_or_insert(START_S - stamp_s);
        let newest_s = self.last.iter().flatten().fold(START_S, |newest_s, it| newest_s.max(it.0));
        let mut jump = None;
        let size_s = stamp_s + *offset_s - newest_s;
        if size_s > LONGEST_GAP_S {
            *offset_s -= size_s;
            jump = Some(Jump { is_sound, size_s, reading: Reading::Undone });
        }
        let (stamp_s, last) = (stamp_s + *offset_s, self.last[kind as usize]);
        let time_s = match last {
            Some((last_s, _)) if is_sound => stamp_s.max(last_s + SHORTEST_STEP_S),
            Some((last_s, _)) => self.count(last_s, stamp_s),
            None => stamp_s.max(0.0),
        };
        let size_s = last.map_or(0.0, |(last_s, length_s)| time_s - last_s - length_s);
        self.last[kind as usize] = Some((time_s, length_s.unwrap_or(0.0)));
        if !is_sound {
            self.see_picture(stamp_s);
        } else if size_s >= NOTABLE_S {
            jump = jump.or(Some(Jump { is_sound, size_s, reading: Reading::Gap }));
        }
        Some(Placed { time_s, jump })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// For pictures with these timestamps: how many had come when each was placed, its time, and the rate then.
    fn place(stamps_ms: impl IntoIterator<Item = f64>) -> Vec<(usize, f64, f64)> {
        let (mut clock, mut placed) = (TrueTimes::default(), Vec::new());
        for (nth, stamp_ms) in stamps_ms.into_iter().enumerate() {
            let stamp_s = stamp_ms.round() / 1e3;
            clock.push(Packet { kind: Kind::Picture, stamp_s, length_s: None, arrived_s: None });
            while let Some(it) = clock.pop(true) {
                placed.push((nth, it.time_s - START_S, clock.fps()));
            }
        }
        placed
    }

    fn even(fps: f64, from_ms: f64, count: u32) -> impl Iterator<Item = f64> {
        (0..count).map(move |nth| from_ms + f64::from(nth) * 1e3 / fps)
    }

    #[test]
    fn a_sender_that_leaves_pictures_out_has_none_held_up_or_crowded_and_keeps_its_rate() {
        let (mut random, mut stamps_ms) = (fastrand::Rng::with_seed(1), Vec::new());
        for stamp_ms in even(30.0, 10.0, 3000) {
            if stamps_ms.is_empty() || random.f64() < (stamp_ms / 5e3).cos().abs() {
                stamps_ms.push((stamp_ms + 20.0 * (random.f64() - 0.5)).round());
            }
        }
        let placed = place(stamps_ms.clone());
        assert_eq!(placed.len(), stamps_ms.len());
        for (nth, &(placed_at, time_s, fps)) in placed.iter().enumerate() {
            assert!(nth < 8 || placed_at == nth, "picture {nth} has waited for {placed_at}");
            assert!((time_s * 1e3 - stamps_ms[nth] + stamps_ms[0]).abs() < 26.0 && fps == 30.0);
        }
        assert!(placed.is_sorted_by(|one, next| next.1 - one.1 > 0.032));
    }

    #[test]
    fn a_fixed_rate_is_found_at_once_and_a_slow_start_counts_as_the_usual_one() {
        for (sent, counted) in
            [(24.0, 24.0), (25.0, 25.0), (29.97, 30.0), (59.94, 60.0), (15.0, 30.0)]
        {
            assert!(place(even(sent, 0.0, 200)).iter().all(|it| it.2 == counted), "{sent}");
        }
    }

    #[test]
    fn the_rate_rises_with_the_senders() {
        for (first, later) in [(30.0, 60.0), (25.0, 30.0), (24.0, 25.0)] {
            let placed = place(even(first, 0.0, first as u32).chain(even(later, 1e3, 70)));
            assert_eq!(placed.last().unwrap().2, later);
        }
    }

    #[test]
    fn times_only_rise_and_leave_no_endless_gap() {
        let placed = place([0.0, 300.0, 300.0, 100.0, 1e9, 1e9 + 33.0]);
        assert!(placed.is_sorted_by(|one, next| one.1 < next.1 && next.1 < 1.0), "{placed:?}");
    }
}
