//! What of one stream has been put in frames, by all the decoders that it has had.
//!
//! A later decoder may go back for sound whose pictures have been shown, and the picture then stands still.
//! Sound may also come after its frame has left. Each frame says so in its [`Origin`], so that an export has
//! each picture once, with its own sound.

use std::collections::VecDeque;
use std::sync::Arc;

use super::soundtrack::Soundtrack;
use crate::sound::{SAMPLE_RATE, Sample};
use crate::{Jump, Lineage, Origin, Picture};

const RATE: f64 = SAMPLE_RATE as f64;
/// How much a time may have been rounded on its way.
pub const ROUNDING_S: f64 = 0.002;
/// A decoder may have been left before pictures that are shown among this many of its last.
const REORDERED: usize = 32;
/// How many frames' worth of late sound one frame carries. Relays limit the bitrate of sound.
const LATE_SPEED: f64 = 3.0;
/// While more late sound than this waits, frames are made for it alone.
const MAX_LATE_S: f64 = 60.0;

/// Where another input takes over: the time of its first picture, and that of its first sample.
#[derive(Clone, Copy)]
pub struct Handover {
    pub picture_s: f64,
    pub sound_s: f64,
}

/// The frames so far, and the sound that they lack.
#[derive(Default)]
pub struct Ledger {
    pub stream: Arc<Lineage>,
    /// Earlier pictures are those of an input that has been overtaken, and no later decoder shows them.
    pub from_s: Option<f64>,
    /// Where the frames of a process that has crashed end, until a frame has followed them.
    pub resumes_s: Option<f64>,
    /// The last picture of the previous decoder, until a frame of this one has taken it.
    pub last_picture: Option<Picture>,
    /// The times of the last pictures that were shown, oldest first, and where their frames ended.
    pictures_s: VecDeque<f64>,
    end_s: f64,
    /// The time of the last frame, and whether all of this decoder's have been repeats.
    frame_s: f64,
    is_repeating: bool,
    /// Up to when sound has been in a frame, or is among the `late`. None before the first frame.
    heard_s: Option<f64>,
    late: VecDeque<(f64, Vec<Sample>)>,
    late_samples: usize,
    /// The jumps that no frame has told of, each after its time.
    jumps: VecDeque<(f64, Jump)>,
}

impl Ledger {
    /// The same, for the next decoder.
    pub fn resumed(self) -> Self {
        Self { is_repeating: self.heard_s.is_some(), ..self }
    }

    /// A new one, for an input that takes over this stream at a later moment.
    pub fn of_stream(stream: Arc<Lineage>) -> Self {
        Self { stream, ..Self::default() }
    }

    /// Has the frame at `time_s` tell of a jump.
    pub fn add_jump(&mut self, time_s: f64, jump: Jump) {
        self.jumps.push_back((time_s, jump));
    }

    /// Notes the next frame, with its picture if it has its own, before it takes its sound. Returns the
    /// picture that it is to show, which is never an earlier one than the last.
    pub fn note(
        &mut self,
        time_s: f64,
        end_s: f64,
        picture: Option<(f64, Picture)>,
        sound: &Soundtrack,
    ) -> Option<(f64, Picture)> {
        let (picture_s, last_picture) = (picture.as_ref().map(|it| it.0), self.last_picture.take());
        let was_shown = |at_s: f64| {
            (self.pictures_s.len() == REORDERED && at_s < self.pictures_s[0])
                || self.pictures_s.iter().any(|it| (it - at_s).abs() <= ROUNDING_S)
        };
        self.is_repeating &= picture_s.map_or(time_s.midpoint(end_s) < self.end_s, was_shown);
        (self.frame_s, self.resumes_s) = (time_s, None);
        self.heard_s.get_or_insert(time_s);
        self.collect(if self.is_repeating { end_s } else { time_s }, sound);
        if self.is_repeating {
            return picture_s.zip(last_picture);
        }
        let heard_s = sound.end_s().map_or(0.0, |it| it.min(end_s));
        (self.heard_s, self.end_s) = (self.heard_s.map(|it| it.max(heard_s)), end_s);
        self.pictures_s.extend(picture_s);
        self.pictures_s.drain(..self.pictures_s.len().saturating_sub(REORDERED));
        picture
    }

    /// Keeps the sound before `until_s` that no frame has had, and returns how many seconds that is.
    pub fn collect(&mut self, until_s: f64, sound: &Soundtrack) -> f64 {
        let Some(heard_s) = self.heard_s.filter(|it| until_s - it > ROUNDING_S) else { return 0.0 };
        let before = self.late_samples;
        for (time_s, samples) in sound.between(heard_s, until_s) {
            self.heard_s = Some(time_s + samples.len() as f64 / RATE);
            self.late_samples += samples.len();
            self.late.push_back((time_s, samples.to_vec()));
        }
        (self.late_samples - before) as f64 / RATE
    }

    /// Whether late sound needs a frame of its own, given whether any others will come.
    pub fn needs_frame(&self, has_ended: bool) -> bool {
        self.late_samples as f64 > if has_ended { 0.0 } else { MAX_LATE_S * RATE }
    }

    /// The origin of the frame that was last noted, with some late sound. A frame lasts `interval_s`.
    pub fn origin(&mut self, interval_s: f64) -> Origin {
        let rest = self.late_samples.saturating_sub((LATE_SPEED * interval_s * RATE) as usize);
        let mut late_sound = Vec::new();
        while self.late_samples > rest
            && let Some(piece) = self.late.pop_front()
        {
            self.late_samples -= piece.1.len();
            late_sound.push(piece);
        }
        let is_due = |(time_s, _): &mut (f64, Jump)| *time_s < self.frame_s + interval_s;
        let jumps = std::iter::from_fn(|| self.jumps.pop_front_if(is_due)).map(|it| it.1).collect();
        Origin {
            is_still: true,
            jumps,
            stream: self.stream.clone(),
            time_s: self.frame_s,
            picture_offset_s: 0.0,
            is_repeat: self.is_repeating,
            late_sound,
        }
    }
}
