//! Breaks in a stream's timestamps, for which more than one explanation is possible.

use std::fmt;

/// Breaks of one kind that follow each other within this are told of as one, as those of a slow clock are.
const MERGE_WITHIN_S: f64 = 3.0;

/// A break in one track's timestamps, and what was made of it.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Jump {
    /// Whether it is the sound's, and not the pictures'.
    pub is_sound: bool,
    /// How much more time the timestamps show than the packets fill. It is negative for a step back.
    pub size_s: f64,
    /// Whether it was left as a gap, as for lost packets. Otherwise the clock was taken to be wrong.
    pub is_gap: bool,
}

impl fmt::Display for Jump {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let track = if self.is_sound { "sound's" } else { "pictures'" };
        if self.is_gap && self.size_s < 0.0 {
            return write!(
                out,
                "the {track} timestamps fall {:.2} s behind the other track's, and are believed. \
                 If only their clock is wrong, sound may be out of step by that much",
                -self.size_s
            );
        }
        let way = if self.size_s < 0.0 { "back" } else { "ahead" };
        let reading = match self.is_gap {
            true => "lost packets. If only their clock jumped",
            false => "a fault of their clock, and undone. If they were right",
        };
        write!(
            out,
            "the {track} timestamps jump {way} by {:.2} s, which is taken for {reading}, \
             sound may be out of step by that much",
            self.size_s.abs()
        )
    }
}

/// A list of jumps for people, each after the time at which it began.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct JumpLog {
    jumps: Vec<(f64, Jump)>,
    /// For each track: when it last jumped.
    latest_s: [f64; 2],
}

impl JumpLog {
    /// Adds one, and says whether it is listed by itself and not as more of the last.
    pub fn add(&mut self, at_s: f64, jump: Jump) -> bool {
        let last_s = std::mem::replace(&mut self.latest_s[usize::from(jump.is_sound)], at_s);
        let kind = |it: &Jump| (it.is_gap, it.size_s < 0.0);
        match self.jumps.iter_mut().rfind(|(_, it)| it.is_sound == jump.is_sound) {
            Some((_, last)) if kind(last) == kind(&jump) && at_s - last_s <= MERGE_WITHIN_S => {
                last.size_s += jump.size_s;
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
