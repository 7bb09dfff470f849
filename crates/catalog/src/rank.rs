//! A take's place among those of its call.
//!
//! A take's number is its camera's wall clock in milliseconds, which may have been set back. The order in
//! which records are made would not do either, since takes that began in one outage come in any order.

use panorelay_proto::recording::{Key, Manifest};
use panorelay_proto::units::{Time, TimeDelta};

/// The search for a new take's rank, among the other takes of its call.
#[derive(Clone, Debug)]
pub struct Ranking {
    pub key: Key,
    began: Time,
    length: TimeDelta,
    least: u64,
    /// The rank of the take whose number is just one lower. A camera gives such a number to the rest of a
    /// take, which may be sent long after it was filmed.
    continues: Option<u64>,
}

impl Ranking {
    pub fn new(manifest: &Manifest, began: Time) -> Self {
        let (key, least) = (manifest.key(), manifest.take.id.0);
        Self { key, began, length: length(manifest), least, continues: None }
    }

    pub fn compare_with(&mut self, now: Time, other: &Manifest) {
        let (age, rank) = (now - self.began, other.rank.unwrap_or(other.take.id.0));
        // Had the other begun later, both would have had to run within the new take's age.
        if length(other) + self.length > age {
            let lead_ms = ((length(other) - age).as_ms() as u64).max(1);
            self.least = self.least.max(rank.saturating_add(lead_ms));
        }
        if self.key.take.0.checked_sub(1) == Some(other.take.id.0) {
            self.continues = self.continues.max(Some(rank));
        }
    }

    pub fn rank(&self) -> u64 {
        self.continues.map_or(self.least, |rank| rank.saturating_add(1))
    }
}

/// How long a take has run, by its saved frames.
fn length(manifest: &Manifest) -> TimeDelta {
    TimeDelta::secs(f64::from(manifest.saved.end()) / manifest.take.fps)
}
