//! A count of bytes in each short slot of a run.

use panorelay_proto::units::{Rate, Time, TimeDelta};
use serde::{Deserialize, Serialize};

/// Bytes over time, in slots of [`ByteSeries::SLOT`] from the run's start.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ByteSeries(pub Vec<u64>);

impl ByteSeries {
    /// The length of a slot: a tenth of the shortest window over which a rate is judged.
    pub const SLOT: TimeDelta = TimeDelta::ms(10);

    /// Counts bytes at a moment.
    pub fn add(&mut self, now: Time, bytes: usize) {
        let slot = Self::slot(now);
        self.0.resize(self.0.len().max(slot + 1), 0);
        self.0[slot] += bytes as u64;
    }

    /// Adds all that another has counted.
    pub fn merge(&mut self, other: &Self) {
        self.0.resize(self.0.len().max(other.0.len()), 0);
        self.0.iter_mut().zip(&other.0).for_each(|(bytes, more)| *bytes += more);
    }

    /// The mean rate over `span`, from a moment.
    pub fn rate(&self, from: Time, span: TimeDelta) -> Rate {
        let bytes: u64 = self.0.iter().take(Self::slot(from + span)).skip(Self::slot(from)).sum();
        Rate::of(bytes as usize, span)
    }

    fn slot(at: Time) -> usize {
        (at.0.max(0) / Self::SLOT.0) as usize
    }
}
