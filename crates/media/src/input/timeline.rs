//! Makes frames of a constant rate from pictures and sound that the [clock](super::clock) has timed.
//!
//! Each frame gets the picture and the sound of its own time, so they cannot drift apart. Whichever
//! of the two comes first waits for the other, but only for so long: either may have stopped. Unless the
//! rate is thinned, every picture gets a frame.

use std::collections::VecDeque;

use super::clock::{MAX_DRIFT, MAX_GAP_S};
use super::decode::{Packet, Streams};
use super::ledger::{Handover, Ledger, ROUNDING_S};
use super::soundtrack::Soundtrack;
use crate::sound::{self, LOOKAHEAD_SAMPLES, SAMPLE_RATE, Sample};
use crate::{Jump, Losses, Origin, Picture, Reading};

const RATE: f64 = SAMPLE_RATE as f64;
/// How far pictures or sound may run ahead of the other: what has been needed, with a margin.
const MIN_WAIT_S: f64 = 1.0;
const WAIT_MARGIN_S: f64 = 0.5;
/// Pictures wait for longer than [`MIN_WAIT_S`] only up to the first, and while they fit in the second.
const MAX_WAIT_S: f64 = 4.0;
pub const MAX_HELD_BYTES: usize = 512 << 20;
/// A gap between two pictures counts as no longer a wait than this. A picture that is further behind its
/// frame has frames go back to it.
const MAX_STEP_S: f64 = 0.25;
/// A picture may be this much further from its frame than half an interval, so that those which lie
/// about the middle are not early and late by turns.
const HYSTERESIS_S: f64 = 0.008;
/// Below this frame rate, a picture that is half an interval from its frame is out of step with its sound.
const SLOW_FPS: f64 = 20.0;
/// How much sound ffmpeg may hold until more comes, or until its end. That alone is not worth telling of.
const FLUSHED_S: f64 = 0.02;
/// The most that a codec adds to sound, to fill its last packet.
const PADDING_S: f64 = 0.05;

/// One picture with the sound that lasts until the next.
#[derive(Default)]
pub struct Frame {
    /// Its picture, after that picture's time. None if the last is repeated.
    pub picture: Option<(f64, Picture)>,
    pub sound: Vec<Sample>,
    pub sound_ahead: Vec<Sample>,
    pub fps: f64,
    pub origin: Origin,
}

/// What frames are to be made.
#[derive(Clone, Copy)]
pub struct Plan {
    pub fps: f64,
    /// Whether there are meant to be fewer frames than pictures.
    pub is_thinned: bool,
    pub is_live: bool,
    /// Whether each waits for the start of the next one's sound, as a recording needs.
    pub looks_ahead: bool,
    /// Earlier pictures are left out.
    pub from_s: f64,
}

/// The pictures and the sound that are not yet in frames.
pub struct Timeline {
    plan: Plan,
    has_sound: bool,
    /// When the next frame begins, and how many there have been at the present rate.
    next_s: Option<f64>,
    frames: u64,
    /// The latest time from which frames have gone back.
    redone_until_s: f64,
    /// Higher rates that are to come, each after the time of its first picture.
    rates: VecDeque<(f64, f64)>,
    pictures: VecDeque<(f64, Picture)>,
    max_pictures: usize,
    /// The last picture before a crash's backlog, which stands still if that begins with sound alone.
    before: Option<(f64, Picture)>,
    sound: Soundtrack,
    /// How much sound has come after its frame.
    late_s: f64,
    pub ledger: Ledger,
    /// Whether another decoder will go on with the ledger.
    pub has_sequel: bool,
    /// What has been dropped, until it is taken.
    pub losses: Losses,
    /// The times of the pictures that the frame rate has no room for, until they are taken.
    pub thinned_s: Vec<f64>,
    wait_for_sound_s: f64,
    wait_for_picture_s: f64,
    has_ended: bool,
    /// Sound that outlasts the last frame by no more than this needs no other.
    padding_s: f64,
}

impl Timeline {
    pub fn new(streams: Streams, plan: Plan, ledger: Ledger) -> Self {
        let affordable = (MAX_HELD_BYTES / (streams.size.area() * 3 / 2).max(1)) as f64;
        Self {
            plan,
            has_sound: streams.has_sound,
            next_s: None,
            frames: 0,
            redone_until_s: f64::MIN,
            rates: VecDeque::new(),
            pictures: VecDeque::new(),
            before: None,
            max_pictures: affordable.clamp(MIN_WAIT_S * plan.fps, 2.0 * MAX_WAIT_S * plan.fps)
                as usize,
            sound: Soundtrack::default(),
            late_s: 0.0,
            has_sequel: false,
            ledger,
            losses: Losses::default(),
            thinned_s: Vec::new(),
            wait_for_sound_s: MIN_WAIT_S,
            wait_for_picture_s: MIN_WAIT_S,
            has_ended: false,
            padding_s: if plan.is_live { 0.0 } else { PADDING_S },
        }
    }

    /// Takes the next packet, or none at the end. Call `pop` until it gives nothing before the next.
    /// Whatever is beyond the `handover` is left out.
    pub fn push(&mut self, packet: Option<Packet>, handover: Option<Handover>) {
        let share_s =
            self.plan.from_s..handover.map_or(f64::MAX, |it| it.picture_s - HYSTERESIS_S / 4.0);
        if handover.is_some() {
            // The two inputs count their frames from times that are rounded differently.
            self.padding_s = ROUNDING_S;
        }
        match packet {
            Some(Packet::Picture(time_s, picture)) if time_s < share_s.start => {
                self.before = self.ledger.resumes_s.and(Some((time_s, picture)));
            }
            Some(Packet::Picture(time_s, _)) if !share_s.contains(&time_s) => {}
            Some(Packet::Picture(time_s, picture)) => {
                let lead_s = self.sound.end_s().map_or(0.0, |end_s| end_s - time_s);
                self.wait_for_picture_s =
                    (lead_s + MIN_WAIT_S).clamp(MIN_WAIT_S, Soundtrack::MAX_HELD_S / 2.0);
                self.pictures.push_back((time_s, picture));
            }
            Some(Packet::Sound(time_s, samples)) => {
                let lag_s = self.pictures.back().map_or(0.0, |(newest_s, _)| newest_s - time_s);
                self.wait_for_sound_s =
                    (lag_s + WAIT_MARGIN_S).clamp(self.wait_for_sound_s, MAX_WAIT_S);
                self.sound.push(time_s, samples);
                handover.inspect(|it| self.sound.cut_at(it.sound_s));
                // Until a first frame, nothing could carry more away.
                if self.next_s.is_some() || !self.ledger.needs_frame(false) {
                    let late_s =
                        self.ledger.collect(self.next_s.unwrap_or(self.plan.from_s), &self.sound);
                    self.late_s += late_s;
                    self.losses.has_late_sound |= late_s > 0.0 && self.late_s > FLUSHED_S;
                }
            }
            None => self.has_ended = true,
        }
    }

    /// Has frames come at another rate from the picture at `time_s` on.
    pub fn raise_rate(&mut self, time_s: f64, fps: f64) {
        self.rates.push_back((time_s, fps));
    }

    /// Whether no more packets will come.
    pub fn has_ended(&self) -> bool {
        self.has_ended
    }

    /// The next frame, if nothing more is to be awaited for it.
    pub fn pop(&mut self) -> Option<Frame> {
        self.next_frame().or_else(|| self.frame_for_late_sound())
    }

    /// A still and silent frame that takes none of the input's time, if late sound needs one to carry it.
    fn frame_for_late_sound(&mut self) -> Option<Frame> {
        self.next_s.filter(|_| self.ledger.needs_frame(self.has_ended && !self.has_sequel))?;
        let fps = self.plan.fps;
        let sound = vec![[0.0; 2]; sound::samples_of(self.frames, fps).count()];
        self.frames += 1;
        Some(Frame { sound, fps, origin: self.ledger.origin(1.0 / fps), ..Frame::default() })
    }

    fn next_frame(&mut self) -> Option<Frame> {
        let time_s = self.start_s()?;
        let (fps, reach_s) = (self.plan.fps, self.reach_s());
        let len = sound::samples_of(self.frames, fps).count();
        let offset_s = self.pictures.front().map(|(at_s, _)| at_s - time_s);
        let offset_s = offset_s.filter(|&it| it <= reach_s || self.next_s.is_none());
        let span =
            len.saturating_add_signed((offset_s.map_or(0.0, |it| self.slew_s(it)) * RATE) as isize);
        let end_s = time_s + span as f64 / RATE;
        if !self.is_complete(time_s, end_s) {
            return None;
        }
        let picture = offset_s.and_then(|_| self.pictures.pop_front());
        let picture = self.ledger.note(time_s, end_s, picture, &self.sound).or(self.before.take());
        let (sound, sound_ahead) = self.sound.take(time_s, span, len);
        (self.next_s, self.frames) = (Some(end_s), self.frames + 1);
        let origin = Origin {
            picture_offset_s: offset_s.map_or(0.0, |it| it.min(reach_s)),
            ..self.ledger.origin(1.0 / fps)
        };
        Some(Frame { picture, sound, sound_ahead, fps, origin })
    }

    /// How far from its frame a picture may be.
    fn reach_s(&self) -> f64 {
        0.5 / self.plan.fps + HYSTERESIS_S.min(0.25 / self.plan.fps)
    }

    /// When the next frame begins: where the last ended, unless the next picture is far from there.
    fn start_s(&mut self) -> Option<f64> {
        self.resume_with_sound();
        let Some(mut time_s) = self.next_s else { return self.first_s() };
        let (interval_s, reach_s) = (1.0 / self.plan.fps, self.reach_s());
        let late_s = self.pictures.front().map_or(0.0, |(at_s, _)| time_s - at_s);
        if late_s > reach_s + MAX_STEP_S.max(interval_s) {
            // Its sound has gone on beside a still. That cannot be undone, but the picture can be kept.
            // Pictures that come one by one have frames go back over the same times again, which is no news.
            let size_s = (time_s - late_s).max(self.redone_until_s) - time_s;
            self.redone_until_s = self.redone_until_s.max(time_s);
            time_s -= late_s;
            if size_s < 0.0 {
                self.ledger
                    .add_jump(time_s, Jump { is_sound: false, size_s, reading: Reading::Undone });
            }
        }
        let is_spare = |(at_s, _): &mut (f64, _)| self.plan.is_thinned && *at_s < time_s - reach_s;
        while let Some((at_s, _)) = self.pictures.pop_front_if(is_spare) {
            self.thinned_s.push(at_s);
        }
        let picture_s = self.pictures.front().map(|&(at_s, _)| at_s);
        let next_s =
            picture_s.into_iter().chain(self.sound.start_s()).reduce(f64::min).unwrap_or(time_s);
        if self.plan.is_live && next_s - time_s > MAX_GAP_S.max(2.0 * interval_s) {
            time_s = next_s - picture_s.map_or(0.0, |at_s| (next_s - at_s).rem_euclid(interval_s));
        }
        if let Some((_, fps)) = self.rates.pop_front_if(|(from_s, _)| *from_s < time_s + interval_s)
        {
            (self.plan.fps, self.frames) = (fps, 0);
        }
        self.next_s = Some(time_s);
        self.next_s
    }

    /// Has frames go on where those before a crash end, if there is sound from then on and no picture yet.
    fn resume_with_sound(&mut self) -> Option<()> {
        let from_s = self.ledger.resumes_s.filter(|_| self.next_s.is_none())?;
        let is_overdue =
            self.has_ended || self.sound.end_s()? - from_s > Soundtrack::MAX_HELD_S / 2.0;
        let until_s = self.pictures.front().map(|it| it.0).or(is_overdue.then_some(f64::MAX))?;
        self.sound.between(from_s, until_s - 1.5 / self.plan.fps).next()?;
        self.before.as_ref()?;
        self.next_s = Some(from_s);
        Some(())
    }

    /// That of the first picture, but a file's sound may begin some frames before it.
    fn first_s(&self) -> Option<f64> {
        let (&(picture_s, _), fps) = (self.pictures.front()?, self.plan.fps);
        let is_files_start = !self.plan.is_live && self.ledger.from_s.is_none();
        let sound_s = self.sound.start_s().filter(|_| is_files_start).unwrap_or(picture_s);
        Some(picture_s - ((picture_s - sound_s).max(0.0) * fps).floor() / fps)
    }

    /// By how much a frame is to be longer whose picture is `offset_s` later than it. Frames thus follow
    /// a camera that is a little faster than their rate, and a slow one either way.
    fn slew_s(&self, offset_s: f64) -> f64 {
        let interval_s = 1.0 / self.plan.fps;
        let (least_s, most_s) =
            match self.plan.fps < SLOW_FPS && self.has_sound && self.plan.is_live {
                true => (-HYSTERESIS_S, HYSTERESIS_S),
                false if self.plan.is_thinned => return 0.0,
                false => (-interval_s / 2.0, f64::MAX),
            };
        let limit_s = MAX_DRIFT * interval_s;
        (offset_s - offset_s.clamp(least_s, most_s)).clamp(-2.0 * limit_s, limit_s)
    }

    /// Whether a frame from `time_s` until `end_s` has all that it will get.
    fn is_complete(&self, time_s: f64, end_s: f64) -> bool {
        let looks_ahead = self.plan.looks_ahead && !self.has_ended;
        let needed_s = end_s + if looks_ahead { LOOKAHEAD_SAMPLES as f64 / RATE } else { 0.0 };
        let is_heard = self.sound.end_s().is_some_and(|heard_s| heard_s >= needed_s);
        if self.pictures.is_empty() {
            // The last sound need not fill its frame. That of a file may be only what pads its last packet.
            let from_s = time_s + self.padding_s;
            let mut rest = self.sound.between(from_s, end_s).flat_map(|it| it.1);
            let is_heard =
                is_heard || (self.has_ended && !self.has_sequel && rest.any(sound::is_audible));
            return is_heard && (self.has_ended || self.sound.held_s() > self.wait_for_picture_s);
        }
        let steps = self.pictures.iter().zip(self.pictures.iter().skip(1));
        let waited_s: f64 = steps.map(|(one, next)| (next.0 - one.0).min(MAX_STEP_S)).sum();
        // ffmpeg is given sound only if there is some, so the first is sure to come.
        let wait_s = if self.sound.end_s().is_some() { self.wait_for_sound_s } else { MAX_WAIT_S };
        let has_waited = waited_s > wait_s || self.pictures.len() > self.max_pictures.max(1);
        is_heard || has_waited || !self.has_sound || self.has_ended
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pictures_that_come_one_by_one_after_their_sound_are_named_as_one_step_back() {
        let streams =
            Streams { size: [2, 2].into(), fps: None, has_sound: true, has_length: false };
        let plan =
            Plan { fps: 25.0, is_thinned: false, is_live: true, looks_ahead: true, from_s: 0.0 };
        let (mut timeline, mut back_s) = (Timeline::new(streams, plan, Ledger::default()), 0.0);
        let mut push = |packet| {
            timeline.push(Some(packet), None);
            let frames = std::iter::from_fn(|| timeline.pop());
            back_s -= frames.flat_map(|it| it.origin.jumps).map(|it| it.size_s).sum::<f64>();
        };
        let picture = |nth: u32| Packet::Picture(f64::from(nth) / 25.0, Picture::new(streams.size));
        for nth in 0..250 {
            push(Packet::Sound(f64::from(nth) / 25.0, vec![[0.5; 2]; 1920]));
            // Those of four seconds wait for their repairs.
            match nth {
                50..150 => {}
                150 => (50..=150).for_each(|it| push(picture(it))),
                _ => push(picture(nth)),
            }
        }
        assert!((1.0..4.1).contains(&back_s), "{back_s}");
    }

    #[test]
    fn a_handover_at_a_rounded_time_adds_no_silent_frame() {
        let streams =
            Streams { size: [2, 2].into(), fps: None, has_sound: true, has_length: false };
        let plan =
            Plan { fps: 30.0, is_thinned: false, is_live: true, looks_ahead: true, from_s: 0.0 };
        let mut timeline = Timeline::new(streams, plan, Ledger::default());
        let handover = Some(Handover { picture_s: 0.067, sound_s: 0.067 });
        for time_s in [0.0, 0.033, 0.067] {
            timeline.push(Some(Packet::Picture(time_s, Picture::new(streams.size))), handover);
        }
        timeline.push(Some(Packet::Sound(0.0, vec![[0.5; 2]; 4800])), handover);
        timeline.push(None, handover);
        assert_eq!(std::iter::from_fn(|| timeline.pop()).count(), 2);
    }
}
