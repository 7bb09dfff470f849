//! Keeps a file from ending with its last picture twice.
//!
//! A codec pads its last packet, so a stream's sound nearly always ends a little after its pictures. A take has
//! a still for that, since only frames carry sound. An MP4 needs none: its sound just goes on for longer.

use std::sync::Arc;

use crate::Picture;

/// The most that a codec adds to sound, to fill its last packet.
const PADDING_S: f64 = 0.05;

/// The frames that wait to be written, since they are left out if they are the last.
#[derive(Default)]
pub struct Tail {
    /// Whether the recording's present frame has no picture of its own.
    pub is_still: bool,
    /// How many frames of the file such frames have made in a row.
    stills: u64,
    pub held: Vec<Arc<Picture>>,
}

impl Tail {
    /// Counts the file's next `frames`, and says whether they and those that are held may be only for padding.
    pub fn extend(&mut self, frames: u64, fps: f64) -> bool {
        if frames > 0 {
            self.stills = if self.is_still { self.stills + frames } else { 0 };
        }
        (1..=(PADDING_S * fps).ceil() as u64).contains(&self.stills)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_stills_that_last_no_longer_than_padding_may_be_left_out() {
        for (fps, padding) in [(10.0, 1), (30.0, 2), (50.0, 3)] {
            let mut tail = Tail::default();
            // A picture of its own begins the count anew.
            for _ in 0..2 {
                tail.is_still = false;
                assert!(!tail.extend(1, fps));
                tail.is_still = true;
                let held = (0..padding + 2).filter(|_| tail.extend(1, fps)).count();
                assert_eq!(held, padding, "at {fps} frames/s");
            }
        }
    }

    #[test]
    fn a_still_stays_held_if_the_takes_end_adds_no_frame() {
        for (added, is_held) in [(0, true), (1, false)] {
            let mut tail = Tail { is_still: true, ..Tail::default() };
            assert!(tail.extend(1, 30.0));
            tail.is_still = false;
            assert_eq!(tail.extend(added, 30.0), is_held);
        }
    }
}
