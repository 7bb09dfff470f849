//! A take's place among those of its call.
//!
//! A take's number is its camera's wall clock in milliseconds, which may have been set back. The order in
//! which records are made would not do either, since takes that began in one outage come in any order.

use panorelay_proto::recording::Manifest;
use panorelay_proto::units::TimeDelta;

/// How long a take has run, by its saved frames.
pub fn length(manifest: &Manifest) -> TimeDelta {
    TimeDelta::secs(f64::from(manifest.saved.end()) / manifest.take.fps)
}

/// The least rank that a new take of some age and length may have beside `other`.
pub fn least_beside(other: &Manifest, age: TimeDelta, own_length: TimeDelta) -> u64 {
    // Had the other begun later, both would have had to run within the new take's age.
    let came_before = length(other) + own_length > age;
    let lead_ms = ((length(other) - age).as_ms() as u64).max(1);
    if came_before { other.rank.unwrap_or(other.take.id.0).saturating_add(lead_ms) } else { 0 }
}
