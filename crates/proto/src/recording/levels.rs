//! At which level each frame of a take is recorded.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::FrameSet;
use crate::take::Take;
use crate::unit::{Frame, Level, Track};

/// Whether a take is recorded, and at which level.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum RecordMode {
    /// Not recorded.
    #[default]
    Off,
    /// Recorded at the top level, however far behind live the uplink makes that fall.
    Top,
    /// Each frame at the best level at which the uplink has carried all its tiles.
    Fit,
}

impl RecordMode {
    /// Whether the take is recorded at all.
    pub fn is_on(self) -> bool {
        self != Self::Off
    }

    /// The mode that relays are told of, by which they pass on all that is recorded of a take.
    pub fn for_relays(self, take: &Take) -> Self {
        if self.is_on() && take.records(Some(Level::Top), Level::Low) { Self::Fit } else { self }
    }

    /// Whether a recorder may need units of this track.
    pub fn may_record(self, track: Track) -> bool {
        match self {
            Self::Off => false,
            Self::Top => track.tile().is_none_or(|(_, level)| level == Level::Top),
            Self::Fit => true,
        }
    }
}

/// Frames that are recorded at one level, up to the start of the next run.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LevelRun {
    /// Its first frame.
    pub start: Frame,
    /// The level of its tiles; none if the uplink carried only the base and the sound.
    pub level: Option<Level>,
}

/// The level that the camera has chosen for each frame that it still keeps. A choice is never
/// changed, so every replica of a frame is the same.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Levels {
    /// The runs of frames, in ascending order.
    runs: Vec<LevelRun>,
    /// The first frame whose level has yet to be decided.
    end: Frame,
    /// The middle of a long backlog, whose levels are left out until its frames are about to be sent.
    #[serde(default, skip_serializing_if = "Range::is_empty")]
    skipped: Range<Frame>,
}

impl Levels {
    /// The most runs that a recorder accepts.
    pub const MAX_RUNS: usize = 1024;

    /// The levels of a take that has no frames yet.
    pub fn new(mode: RecordMode) -> Self {
        match mode {
            RecordMode::Top => {
                Self::of_runs([LevelRun { start: 0, level: Some(Level::Top) }], Frame::MAX)
            }
            RecordMode::Fit | RecordMode::Off => Self::of_runs([], 0),
        }
    }

    /// The levels of frames below `end` that belong to these runs, which ascend and may repeat.
    pub fn of_runs(runs: impl IntoIterator<Item = LevelRun>, end: Frame) -> Self {
        let mut runs = Vec::from_iter(runs);
        runs.dedup();
        runs.shrink_to_fit();
        Self { runs, end, skipped: 0..0 }
    }

    /// Whether the runs are in order and at most [`Self::MAX_RUNS`]. Checked wherever they arrive.
    pub fn is_valid(&self) -> bool {
        self.runs.len() <= Self::MAX_RUNS && self.runs.is_sorted_by(|a, b| a.start < b.start)
    }

    /// Whether every frame's level is known in advance.
    pub fn is_fixed(&self) -> bool {
        self.end == Frame::MAX
    }

    /// The first frame whose level has yet to be decided.
    pub fn end(&self) -> Frame {
        self.end
    }

    /// The runs, oldest first.
    pub fn runs(&self) -> &[LevelRun] {
        &self.runs
    }

    /// The run that a frame belongs to, if that is known.
    pub fn run_of(&self, frame: Frame) -> Option<LevelRun> {
        let is_known = frame < self.end && !self.skipped.contains(&frame);
        self.runs.iter().rfind(|run| run.start <= frame).filter(|_| is_known).copied()
    }

    /// The frames whose levels it has, or will have once they are decided.
    pub fn frames(&self) -> FrameSet {
        let first = self.runs.first().map_or(0, |run| run.start);
        FrameSet::from(first..Frame::MAX).without(&self.skipped().into())
    }

    /// The frames whose levels are left out for now.
    pub fn skipped(&self) -> Range<Frame> {
        self.skipped.start..self.skipped.end.max(self.skipped.start)
    }

    /// Leaves out the levels of these frames.
    pub fn skip(&mut self, frames: Range<Frame>) {
        if !frames.is_empty() {
            let after = self.runs.iter().rfind(|run| run.start <= frames.end).copied();
            self.runs.retain(|run| !frames.contains(&run.start) || Some(*run) == after);
            self.skipped = frames;
        }
    }

    /// Decides the level of every frame from [`Self::end`] up to and including `frame`.
    pub fn decide(&mut self, frame: Frame, level: Option<Level>) {
        if frame >= self.end {
            if self.runs.last().is_none_or(|run| run.level != level) {
                self.runs.push(LevelRun { start: self.end, level });
            }
            self.end = frame + 1;
        }
    }

    /// Extends the newest run up to `end`, provided that it is the one that begins at `start`.
    pub fn extend(&mut self, start: Frame, end: Frame) {
        if self.runs.last().is_some_and(|run| run.start == start) {
            self.end = self.end.max(end);
        }
    }

    /// Forgets the runs that end at or before `frame`.
    pub fn forget_before(&mut self, frame: Frame) {
        let begun = self.runs.partition_point(|run| run.start <= frame);
        self.runs.drain(..begun.saturating_sub(1));
    }
}
