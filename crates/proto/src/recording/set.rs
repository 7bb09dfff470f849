//! Sets of frame numbers, kept as runs: an hour without a gap is two integers.

use std::fmt;
use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::unit::Frame;
use crate::wire::Malformed;

/// A set of frames. On the wire it is a list of `[first, one past the last]`, ascending.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "Vec<[Frame; 2]>")]
pub struct FrameSet(Vec<[Frame; 2]>);

impl FrameSet {
    /// The most runs that a relay keeps of one take, so that two sets fit a message. A camera
    /// makes a gap only by giving frames up, which it does at most every half minute.
    pub const MAX_RUNS: usize = 1 << 14;

    /// How many unbroken runs it has.
    pub fn run_count(&self) -> usize {
        self.0.len()
    }

    /// Whether it has no frame.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// How many frames it has.
    pub fn len(&self) -> usize {
        self.runs().map(|run| run.len()).sum()
    }

    /// Its lowest frame.
    pub fn first(&self) -> Option<Frame> {
        self.0.first().map(|&[start, _]| start)
    }

    /// One more than its highest frame, or 0.
    pub fn end(&self) -> Frame {
        self.0.last().map_or(0, |&[_, end]| end)
    }

    /// Its unbroken runs, ascending.
    pub fn runs(&self) -> impl DoubleEndedIterator<Item = Range<Frame>> + '_ {
        self.0.iter().map(|&[start, end]| start..end)
    }

    /// Its frames, ascending.
    pub fn iter(&self) -> impl DoubleEndedIterator<Item = Frame> + '_ {
        self.runs().flatten()
    }

    /// Whether it has `frame`.
    pub fn contains(&self, frame: Frame) -> bool {
        self.next_from(frame) == Some(frame)
    }

    /// Its lowest frame that is not below `frame`.
    pub fn next_from(&self, frame: Frame) -> Option<Frame> {
        let &[start, _] = self.0.get(self.0.partition_point(|&[_, end]| end <= frame))?;
        Some(start.max(frame))
    }

    /// Adds one frame.
    pub fn insert(&mut self, frame: Frame) {
        self.insert_run(frame..frame.saturating_add(1));
    }

    /// Takes one frame out.
    pub fn remove(&mut self, frame: Frame) {
        if self.contains(frame) {
            *self = self.without(&(frame..frame + 1).into());
        }
    }

    /// Adds every frame of `other`.
    pub fn add(&mut self, other: &Self) {
        other.runs().for_each(|run| self.insert_run(run));
    }

    /// The frames that are in either.
    pub fn union(&self, other: &Self) -> Self {
        let mut union = self.clone();
        union.add(other);
        union
    }

    /// Whether it has every frame of `other`.
    pub fn covers(&self, other: &Self) -> bool {
        other.without(self).is_empty()
    }

    /// The frames that are not in `other`.
    pub fn without(&self, other: &Self) -> Self {
        let mut left = Vec::new();
        for Range { mut start, end } in self.runs() {
            let skipped = other.0.partition_point(|&[_, cut_end]| cut_end <= start);
            for &[cut_start, cut_end] in other.0[skipped..].iter().take_while(|cut| cut[0] < end) {
                if cut_start > start {
                    left.push([start, cut_start]);
                }
                start = cut_end;
            }
            if start < end {
                left.push([start, end]);
            }
        }
        Self(left)
    }

    /// Its frames from `first` on.
    pub fn since(&self, first: Frame) -> Self {
        self.without(&(0..first).into())
    }

    /// Its frames below `end`.
    pub fn before(&self, end: Frame) -> Self {
        self.without(&self.since(end))
    }

    /// The frames that are also in `other`.
    pub fn common(&self, other: &Self) -> Self {
        self.without(&self.without(other))
    }

    /// The set without its shortest runs, if it has more than a message may hold.
    pub fn within_limit(mut self) -> Self {
        if self.0.len() > Self::MAX_RUNS {
            self.0.sort_by_key(|&[start, end]| std::cmp::Reverse(end - start));
            self.0.truncate(Self::MAX_RUNS);
            self.0.sort_unstable();
        }
        self
    }

    fn insert_run(&mut self, Range { mut start, mut end }: Range<Frame>) {
        if start >= end {
            return;
        }
        let first = self.0.partition_point(|run| run[1] < start);
        let past = self.0.partition_point(|run| run[0] <= end);
        if first < past {
            start = start.min(self.0[first][0]);
            end = end.max(self.0[past - 1][1]);
        }
        self.0.splice(first..past, [[start, end]]);
    }
}

impl From<Range<Frame>> for FrameSet {
    fn from(run: Range<Frame>) -> Self {
        let mut set = Self::default();
        set.insert_run(run);
        set
    }
}

impl FromIterator<Frame> for FrameSet {
    fn from_iter<I: IntoIterator<Item = Frame>>(frames: I) -> Self {
        let mut set = Self::default();
        frames.into_iter().for_each(|frame| set.insert(frame));
        set
    }
}

impl TryFrom<Vec<[Frame; 2]>> for FrameSet {
    type Error = Malformed;

    fn try_from(runs: Vec<[Frame; 2]>) -> Result<Self, Malformed> {
        let ascending = runs.as_flattened().is_sorted_by(|before, after| before < after);
        let small = runs.len() <= Self::MAX_RUNS;
        if ascending && small { Ok(Self(runs)) } else { Err(Malformed("set of frames")) }
    }
}

/// For people: `0-99, 120, 130-139`, cut short if it is long.
impl fmt::Display for FrameSet {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        const SHOWN: usize = 8;
        for (index, run) in self.runs().take(SHOWN).enumerate() {
            write!(out, "{}{}", if index > 0 { ", " } else { "" }, run.start)?;
            if run.len() > 1 {
                write!(out, "-{}", run.end - 1)?;
            }
        }
        match self.0.len() {
            0 => write!(out, "none"),
            1..=SHOWN => Ok(()),
            runs => write!(out, " and {} more runs", runs - SHOWN),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn from_bits(bits: u32) -> FrameSet {
        (0..8).rev().filter(|frame| bits >> frame & 1 == 1).collect()
    }

    #[test]
    fn agrees_with_bit_arithmetic_on_every_pair_of_small_sets() {
        for (a, b) in (0..256).flat_map(|a| (0..256).map(move |b| (a, b))) {
            let (mut left, right) = (from_bits(a), from_bits(b));
            assert_eq!(left.without(&right), from_bits(a & !b));
            assert_eq!(left.common(&right), from_bits(a & b));
            assert_eq!(left.contains(b % 8), a >> (b % 8) & 1 == 1);
            left.add(&right);
            assert_eq!(left, from_bits(a | b));
            assert_eq!(left.len(), (a | b).count_ones() as usize);
        }
    }

    #[test]
    fn rejects_runs_that_are_empty_touch_or_descend() {
        let parse = serde_json::from_str::<FrameSet>;
        assert_eq!(parse("[[0,3],[5,6]]").unwrap().to_string(), "0-2, 5");
        for bad in ["[[3,3]]", "[[0,3],[3,5]]", "[[5,6],[0,1]]"] {
            assert!(parse(bad).is_err(), "{bad}");
        }
    }
}
