//! Makes frames of a constant rate from pictures and sound that come with timestamps.
//!
//! Each frame gets the picture and the sound of its own time, so they cannot drift apart. Whichever
//! of the two comes first waits for the other, but only for so long: either may have stopped.

use std::collections::VecDeque;

use super::cadence::Cadence;
use super::ledger::Ledger;
use super::nut::{Packet, Streams};
use super::soundtrack::{Soundtrack, resample};
use crate::sound::{self, SAMPLE_RATE, Sample};
use crate::{Losses, Origin, Picture};

/// How far pictures or sound may at first run ahead of the other. It grows to what has been
/// needed, with a margin, up to a limit.
const MIN_WAIT_S: f64 = 1.0;
const WAIT_MARGIN_S: f64 = 0.5;
const MAX_WAIT_S: f64 = 4.0;
/// Pictures wait for longer than [`MIN_WAIT_S`] only while they fit in this.
const MAX_HELD_BYTES: usize = 512 << 20;
/// A gap between two pictures counts as no longer a wait than this, since it may be a jump.
const MAX_STEP_S: f64 = 0.25;
/// A longer gap in both the pictures and the sound of a live input is left out. Either the
/// timestamps have jumped, or the picture has already stood still for that long.
const MAX_GAP_S: f64 = 1.0;
/// How many later pictures may show that a picture's timestamp is late.
const LOOKAHEAD: usize = 3;
/// A picture that is no later than this leaves those after it in step with their sound.
const HARMLESS_DELAY_S: f64 = 0.04;
/// No camera's pictures are this close, unless they were held up.
const HELD_UP_S: f64 = 0.004;
/// How much sound ffmpeg may hold until more comes, or until its end. That alone is not worth telling of.
const FLUSHED_S: f64 = 0.02;
/// The most that a codec adds to sound, to fill its last packet.
const PADDING_S: f64 = 0.05;

/// One picture with the sound that lasts until the next.
pub struct Frame {
    /// None if the last is repeated.
    pub picture: Option<Picture>,
    pub sound: Vec<Sample>,
    /// Whether it has neither a picture nor sound of its own, and only fills a gap.
    pub is_filler: bool,
    pub origin: Origin,
}

/// The pictures and the sound that are not yet in frames.
pub struct Timeline {
    fps: f64,
    has_sound: bool,
    is_live: bool,
    /// Earlier pictures are left out.
    from_s: f64,
    /// The timestamp that frame 0 would have, had no gap been left out.
    origin_s: Option<f64>,
    frames: u64,
    pictures: VecDeque<(f64, Picture)>,
    max_pictures: usize,
    cadence: Cadence,
    /// The newest picture that came too late for its frame, and has not been shown.
    missed: Option<(f64, Picture)>,
    /// Whether the last frame had a picture of its own. The next is then not late, but crowded.
    was_filled: bool,
    sound: Soundtrack,
    /// Where the last frame ended, and how much sound has come after its frame.
    end_s: Option<f64>,
    late_s: f64,
    pub ledger: Ledger,
    /// Whether another decoder will go on with the ledger.
    pub has_sequel: bool,
    /// What has been dropped, until it is taken.
    pub losses: Losses,
    wait_for_sound_s: f64,
    wait_for_picture_s: f64,
    has_ended: bool,
}

impl Timeline {
    /// A timeline that begins with the first picture at or after `from_s`.
    pub fn new(streams: Streams, fps: f64, is_thinned: bool, is_live: bool, from_s: f64) -> Self {
        let affordable = (MAX_HELD_BYTES / (streams.size.area() * 3 / 2).max(1)) as f64;
        Self {
            fps,
            has_sound: streams.has_sound,
            is_live,
            from_s,
            origin_s: None,
            frames: 0,
            pictures: VecDeque::new(),
            max_pictures: affordable.clamp(MIN_WAIT_S * fps, 2.0 * MAX_WAIT_S * fps) as usize,
            cadence: Cadence::new(fps, is_thinned),
            missed: None,
            was_filled: false,
            sound: Soundtrack::default(),
            late_s: 0.0,
            has_sequel: false,
            end_s: None,
            ledger: Ledger::default(),
            losses: Losses::default(),
            wait_for_sound_s: MIN_WAIT_S,
            wait_for_picture_s: MIN_WAIT_S,
            has_ended: false,
        }
    }

    /// Takes the next packet, or none at the end. Call `pop` until it gives nothing before the next.
    pub fn push(&mut self, packet: Option<Packet>) {
        let grow = |wait_s: &mut f64, needed_s: f64| {
            *wait_s = (needed_s + WAIT_MARGIN_S).clamp(*wait_s, MAX_WAIT_S);
        };
        match packet {
            Some(Packet::Picture(time_s, _)) if time_s < self.from_s => {}
            Some(Packet::Picture(time_s, picture)) => {
                let lead_s = self.sound.end_s().map_or(0.0, |end_s| end_s - time_s);
                grow(&mut self.wait_for_picture_s, lead_s);
                self.cadence.note(time_s);
                self.pictures.push_back((time_s, picture));
            }
            Some(Packet::Sound(time_s, samples)) => {
                let lag_s = self.pictures.back().map_or(0.0, |(newest_s, _)| newest_s - time_s);
                grow(&mut self.wait_for_sound_s, lag_s);
                self.sound.push(time_s, samples);
                // Until a first frame, nothing could carry more away.
                if self.end_s.is_some() || !self.ledger.needs_frame(false) {
                    let late_s =
                        self.ledger.collect(self.end_s.unwrap_or(self.from_s), &self.sound);
                    self.late_s += late_s;
                    self.losses.has_late_sound |= late_s > 0.0 && self.late_s > FLUSHED_S;
                }
            }
            None => self.has_ended = true,
        }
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
        let is_needed =
            self.frames > 0 && self.ledger.needs_frame(self.has_ended && !self.has_sequel);
        let origin_s = self.origin_s.as_mut().filter(|_| is_needed)?;
        let sound = vec![[0.0; 2]; sound::samples_of(self.frames, self.fps).count()];
        *origin_s -= sound.len() as f64 / f64::from(SAMPLE_RATE);
        self.frames += 1;
        let origin = self.ledger.origin(1.0 / self.fps);
        Some(Frame { picture: None, sound, is_filler: false, origin })
    }

    fn next_frame(&mut self) -> Option<Frame> {
        let interval_s = 1.0 / self.fps;
        let (early_s, late_s) = self.cadence.tolerances_s();
        let origin_s = self.origin_s.or_else(|| self.first_origin_s())?;
        let samples = sound::samples_of(self.frames, self.fps);
        let time_s = origin_s + samples.start as f64 / f64::from(SAMPLE_RATE);
        let makes_room = self.is_live && self.was_filled && self.cadence.has_room();
        let is_missed = |(at_s, _): &mut (f64, _)| !makes_room && *at_s < time_s - late_s;
        while let Some(picture) = self.pictures.pop_front_if(is_missed) {
            self.drop_missed();
            self.missed = Some(picture);
        }
        let picture_s = self.pictures.front().map(|&(at_s, _)| at_s);
        // A picture is due whatever its own timestamp says, if those after it need the next frames.
        let mut upcoming = self.pictures.iter().take(self.burst().max(LOOKAHEAD) + 1).zip(0..);
        let is_due = upcoming.any(|((at_s, _), nth)| {
            let is_held_up = self.is_live && at_s - picture_s.unwrap_or(0.0) < HELD_UP_S;
            let is_counted = nth == 0 || !self.cadence.is_thinned || is_held_up;
            self.frames == 0
                || (is_counted && *at_s <= time_s + f64::from(nth) * interval_s + early_s)
        });
        let offset_s = picture_s.filter(|_| is_due && self.is_live).map(|at_s| at_s - time_s);
        let slew_s = offset_s.map_or(0.0, |it| self.cadence.slew_s(it, self.has_sound));
        let slew = (slew_s * f64::from(SAMPLE_RATE)) as isize;
        let slew_s = slew as f64 / f64::from(SAMPLE_RATE);
        if !self.is_complete(time_s + interval_s + slew_s) || (!is_due && self.may_be_late(time_s))
        {
            if self.has_ended {
                self.drop_missed();
            }
            return None;
        }

        let next_s = picture_s.into_iter().chain(self.sound.start_s()).fold(f64::MAX, f64::min);
        if self.is_live && next_s - time_s > MAX_GAP_S.max(2.0 * interval_s) {
            let in_phase_s = picture_s.map_or(0.0, |at_s| (next_s - at_s).rem_euclid(interval_s));
            self.origin_s = Some(origin_s + next_s - in_phase_s - time_s);
            return self.next_frame();
        }
        self.origin_s = Some(origin_s + slew_s);
        let own = if is_due { self.pictures.pop_front() } else { None };
        self.was_filled = own.is_some();
        if own.is_some() {
            self.drop_missed();
        }
        if let Some(offset_s) = offset_s {
            self.cadence.show(offset_s, slew_s);
        }
        let len = samples.count();
        let end_s = time_s + len as f64 / f64::from(SAMPLE_RATE) + slew_s;
        let (shown_s, picture) = own.or(self.missed.take()).unzip();
        self.ledger.note(time_s, end_s, shown_s, &self.sound);
        self.end_s = Some(end_s);
        let sound = self.sound.take(time_s, len.saturating_add_signed(slew));
        let sound = sound.map(|sound| if slew == 0 { sound } else { resample(&sound, len) });
        self.frames += 1;
        let is_filler = picture.is_none() && sound.is_none();
        let sound = sound.unwrap_or_else(|| vec![[0.0; 2]; len]);
        Some(Frame { picture, sound, is_filler, origin: self.ledger.origin(interval_s) })
    }

    /// How many of the next pictures are stamped at nearly one time: they were held up, or follow a
    /// late one, whose timestamp ffmpeg gives them.
    fn burst(&self) -> usize {
        let steps = self.pictures.iter().zip(self.pictures.iter().skip(1));
        1 + steps.take_while(|(one, next)| next.0 - one.0 < 0.5 / self.fps).count()
    }

    /// Whether pictures that are yet to come may show that the next belongs in the frame at `time_s`.
    fn may_be_late(&self, time_s: f64) -> bool {
        let (len, Some((at_s, _))) = (self.pictures.len(), self.pictures.front()) else {
            return false;
        };
        let may_wait = self.is_live
            && !self.has_ended
            && len <= self.max_pictures
            && self.sound.held_s() <= self.wait_for_picture_s;
        // Where pictures are always few, each would wait for the next.
        let is_sudden = self.cadence.was_prompt(len);
        may_wait && is_sudden && self.burst() == len && at_s - time_s > HARMLESS_DELAY_S
    }

    fn drop_missed(&mut self) {
        self.losses.misfits += u64::from(self.missed.take().is_some() && !self.cadence.is_thinned);
    }

    /// That of the first picture, but a file's sound may begin some frames before it.
    fn first_origin_s(&self) -> Option<f64> {
        let &(picture_s, _) = self.pictures.front()?;
        let sound_s = self.sound.start_s().filter(|_| !self.is_live).unwrap_or(picture_s);
        Some(picture_s - ((picture_s - sound_s).max(0.0) * self.fps).floor() / self.fps)
    }

    /// Whether the next frame, which lasts until `end_s`, has all that it will get.
    fn is_complete(&self, end_s: f64) -> bool {
        let is_heard = self.sound.end_s().is_some_and(|heard_s| heard_s >= end_s);
        if self.pictures.is_empty() {
            // The last sound need not fill its frame. That of a file may be only what pads its last packet.
            let from_s = self.end_s.map(|it| it + if self.is_live { 0.0 } else { PADDING_S });
            let is_rest = |from_s| {
                self.sound.between(from_s, end_s).flat_map(|it| it.1).any(sound::is_audible)
            };
            let is_heard =
                is_heard || (self.has_ended && !self.has_sequel && from_s.is_some_and(is_rest));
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
