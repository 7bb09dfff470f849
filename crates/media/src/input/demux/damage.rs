//! Counts the pictures that were damaged or lost on their way here.
//!
//! A decoder conceals a loss and gives a picture all the same. So all count as damaged from the one that lacks
//! something up to the next that needs no other, since each is predicted from those before it.

use std::collections::VecDeque;

use super::piece::SECOND;
use super::preface::Entry;

/// A longer step across a loss is a jump of the clock, since any connection would have timed out.
const LONGEST_LOSS: i64 = 60 * SECOND;
/// No camera's pictures are closer, so those are stamped in a burst.
const SHORTEST_STEP: i64 = SECOND / 240;
/// Of how many steps between pictures the usual one is the median.
const REMEMBERED_STEPS: usize = 15;

/// How many gradual refreshes must begin after a loss: the first is complete when the second begins.
const REFRESHES: u8 = 2;

/// Follows the pictures of one stream in the order of decoding.
#[derive(Default)]
pub struct Damage {
    /// The timestamp of the newest picture, and the latest steps that had no loss in them.
    stamp: Option<i64>,
    steps: VecDeque<i64>,
    /// Whether anything has been lost since that picture began.
    has_gap: bool,
    /// Whether that is known to have been a picture or more.
    lacks_picture: bool,
    /// How many gradual refreshes must begin until pictures are right again. 0 while they are.
    refreshes: u8,
    /// Those that are counted, until the next picture begins.
    new: u32,
    /// The counts that have not been taken, each after the timestamp of that picture.
    untaken: VecDeque<(i64, u32)>,
}

impl Damage {
    /// Notes that some of the stream is missing after the end of the newest picture.
    pub fn lose_between(&mut self) {
        self.has_gap = true;
    }

    /// Notes that a picture or more is missing after the newest, however soon the next is stamped.
    pub fn lose_some(&mut self) {
        (self.has_gap, self.lacks_picture) = (true, true);
    }

    /// Notes that some of the newest picture is missing, and perhaps more.
    pub fn lose_within(&mut self) {
        self.has_gap = true;
        self.lose_pictures((self.refreshes == 0 && self.stamp.is_some()).into());
        self.spoil();
    }

    /// Notes so many pictures that were sent, and cannot be read.
    pub fn lose_pictures(&mut self, count: u32) {
        self.new = self.new.saturating_add(count);
    }

    /// Notes the start of a picture, which may be known to be broken.
    pub fn see_picture(&mut self, stamp: i64, entry: Entry, is_intact: bool) {
        let step = self.stamp.replace(stamp).map_or(0, |last| stamp - last);
        if std::mem::take(&mut self.has_gap) {
            self.count_missing(step);
        } else if step >= SHORTEST_STEP {
            self.steps.push_front(step);
            self.steps.truncate(REMEMBERED_STEPS);
        }
        self.refreshes = match entry {
            _ if !is_intact => REFRESHES,
            Entry::Intra => 0,
            Entry::Gradual => self.refreshes.saturating_sub(1),
            Entry::Predicted => self.refreshes,
        };
        let count = std::mem::take(&mut self.new).saturating_add(u32::from(self.refreshes > 0));
        if count > 0 {
            self.untaken.push_back((stamp, count));
        }
    }

    /// How many were counted when a picture began. To be asked for each picture in turn, by its timestamp.
    pub fn take(&mut self, stamp: i64) -> u32 {
        self.untaken.pop_front_if(|it| it.0 == stamp).map_or(0, |it| it.1)
    }

    /// Whether anything has been lost since the newest picture began.
    pub fn has_gap(&self) -> bool {
        self.has_gap
    }

    /// Whether a slice with this timestamp is too late to be of the newest picture.
    pub fn is_past_picture(&self, stamp: i64) -> bool {
        let step = self.stamp.map(|last| stamp - last);
        step.zip(self.usual_step()).is_some_and(|(step, usual)| 10 * step >= 9 * usual)
    }

    fn usual_step(&self) -> Option<i64> {
        let mut steps = Vec::from(self.steps.clone());
        steps.sort_unstable();
        steps.get(steps.len() / 2).copied()
    }

    /// Counts the pictures that a step across a loss has room for.
    fn count_missing(&mut self, step: i64) {
        let usual = self.usual_step();
        let room = usual.filter(|_| step <= LONGEST_LOSS).map_or(0, |it| (step + it / 2) / it - 1);
        let missing = room.max(std::mem::take(&mut self.lacks_picture).into());
        self.lose_pictures(missing as u32);
        if missing > 0 || usual.is_none() {
            self.spoil();
        }
    }

    fn spoil(&mut self) {
        self.refreshes = REFRESHES;
    }
}
