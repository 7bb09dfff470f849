//! What an export tells of the file that it has written.

use std::ops::Range;

use super::remarks::Remark;
use crate::Size;

/// A gap in a take that is shorter in the file than it was.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Cut {
    /// Where in the file the picture goes on, in seconds.
    pub at_s: f64,
    /// How much earlier all that follows comes for it.
    pub removed_s: f64,
}

/// What an export wrote.
#[derive(Clone, Debug, PartialEq)]
pub struct Exported {
    /// The picture's size.
    pub size: Size,
    /// Frames a second.
    pub fps: f64,
    /// How many frames.
    pub frames: u64,
    /// How many frames the recording lacks between those that it has. The one before stands in.
    pub missing: u64,
    /// The gaps that were cut short.
    pub cuts: Vec<Cut>,
    /// Whether it has sound: the camera's, or anyone's voice.
    pub sound: bool,
    /// How many frames were left out because they repeat earlier ones, which have got their sound.
    pub repeats: u64,
    /// How much sound was left out because it came late for frames that the file does not have.
    pub unplaced_s: f64,
    /// Where time is left out or added, and where the camera's timestamps jumped.
    pub remarks: Vec<Remark>,
}

impl Exported {
    /// Of a file that has no frame yet.
    pub(super) fn new(size: Size, fps: f64) -> Self {
        let (frames, missing, cuts, sound, repeats, unplaced_s, remarks) = Default::default();
        Self { size, fps, frames, missing, cuts, sound, repeats, unplaced_s, remarks }
    }

    /// Makes it tell only of these frames, with times that count from the first.
    pub(super) fn narrow(&mut self, range: &Range<u64>) {
        let [from_s, until_s] = [range.start, range.end].map(|frame| frame as f64 / self.fps);
        let shift =
            |at_s: &mut f64| (from_s..until_s).contains(&std::mem::replace(at_s, *at_s - from_s));
        self.cuts.retain_mut(|cut| shift(&mut cut.at_s));
        self.remarks.retain_mut(|remark| shift(&mut remark.at_s));
        self.frames = self.frames.min(range.end) - range.start;
    }
}
