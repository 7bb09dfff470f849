//! Breaks in a stream: those of its timestamps, for which more than one explanation is possible, and its damage.

use std::fmt;

use serde::{Deserialize, Serialize};

/// Breaks of one kind that follow each other within this are told of as one, as those of a slow clock are.
const MERGE_WITHIN_S: f64 = 3.0;

/// A break in one track's timestamps, and what was made of it.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Jump {
    /// Whether it is the sound's, and not the pictures'.
    pub is_sound: bool,
    /// How much more time the timestamps show than the packets fill. It is negative for a step back.
    pub size_s: f64,
    /// What was made of it.
    pub reading: Reading,
}

/// What a [`Jump`] was taken for. A spool stores each by its place in this list.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Reading {
    /// A fault of the clock.
    Undone,
    /// Lost packets, which leave a gap.
    Gap,
    /// Jitter, ticks or bursts that go on. The size is their width, and the true time may be anywhere within it.
    Scatter,
    /// No break in the timestamps: so many pictures were damaged or lost on their way from the camera.
    Damage(u32),
}

impl Jump {
    /// One that tells of so many pictures that were damaged or lost.
    pub fn damage(pictures: u32) -> Self {
        Self { is_sound: false, size_s: 0.0, reading: Reading::Damage(pictures) }
    }

    /// How many such pictures it tells of.
    pub fn damaged_pictures(&self) -> u32 {
        if let Reading::Damage(pictures) = self.reading { pictures } else { 0 }
    }

    /// How much of the pictures' time it leaves out. The camera may have been away for that long.
    pub(crate) fn skipped_s(&self) -> f64 {
        if self.reading == Reading::Undone && !self.is_sound { self.size_s.max(0.0) } else { 0.0 }
    }

    /// Which of three things it is about: the pictures' timestamps, the sound's, or damage.
    fn subject(&self) -> usize {
        if self.damaged_pictures() > 0 { 2 } else { usize::from(self.is_sound) }
    }
}

impl fmt::Display for Jump {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let track = if self.is_sound { "sound's" } else { "pictures'" };
        if self.reading == Reading::Gap && self.size_s < 0.0 {
            return write!(
                out,
                "the {track} timestamps fall {:.2} s behind the other track's, and are believed. \
                 If only their clock is wrong, sound may be out of step by that much",
                -self.size_s
            );
        }
        let (motion, way) = match self.reading {
            Reading::Scatter => ("go", "to and fro"),
            _ => ("jump", if self.size_s < 0.0 { "back" } else { "ahead" }),
        };
        let reading = match self.reading {
            Reading::Gap => "lost packets. If only their clock jumped",
            Reading::Undone => "a fault of their clock, and undone. If they were right",
            Reading::Scatter => "jitter, and evened out. Since it hides their true time",
            Reading::Damage(pictures) => {
                return write!(
                    out,
                    "{pictures} pictures are damaged or missing, because part of the stream was lost on its way"
                );
            }
        };
        write!(
            out,
            "the {track} timestamps {motion} {way} by {:.2} s, which is taken for {reading}, \
             sound may be out of step by that much",
            self.size_s.abs()
        )
    }
}

/// A list of jumps for people, each after the time at which it began.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct JumpLog {
    jumps: Vec<(f64, Jump)>,
    /// For each subject: when it last had one.
    latest_s: [f64; 3],
}

impl JumpLog {
    /// Adds one, and says whether it is listed by itself and not as more of the last.
    pub fn add(&mut self, at_s: f64, jump: Jump) -> bool {
        let last_s = std::mem::replace(&mut self.latest_s[jump.subject()], at_s);
        let kind = |it: &Jump| (std::mem::discriminant(&it.reading), it.size_s < 0.0);
        match self.jumps.iter_mut().rfind(|(_, it)| it.subject() == jump.subject()) {
            Some((_, last)) if kind(last) == kind(&jump) && at_s - last_s <= MERGE_WITHIN_S => {
                last.size_s += jump.size_s;
                if let Reading::Damage(pictures) = &mut last.reading {
                    *pictures = pictures.saturating_add(jump.damaged_pictures());
                }
                false
            }
            _ => {
                self.jumps.push((at_s, jump));
                true
            }
        }
    }

    /// Forgets all but so many of the latest.
    pub fn keep_latest(&mut self, count: usize) {
        self.jumps.drain(..self.jumps.len().saturating_sub(count));
    }

    /// The jumps, oldest first.
    pub fn jumps(&self) -> &[(f64, Jump)] {
        &self.jumps
    }
}
