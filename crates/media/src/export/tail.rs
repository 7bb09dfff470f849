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
