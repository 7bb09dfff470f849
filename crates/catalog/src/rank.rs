//! A take's place among those of its call.
//!
//! A take's number is its camera's wall clock in milliseconds, which may have been set back. The order in
//! which records are made would not do either, since takes that began in one outage come in any order.

use panorelay_proto::recording::Manifest;
use panorelay_proto::units::TimeDelta;

/// The least rank that a new take may have beside `other`, given its age and when its homes say that it
/// began.
pub fn least_beside(other: &Manifest, age: TimeDelta, began_ms: Option<u64>) -> u64 {
    let rank = other.rank.unwrap_or(other.take.id.0);
    let length_ms = (f64::from(other.saved.end()) * 1e3 / other.take.fps) as u64;
    let by_length = rank.saturating_add(length_ms).saturating_sub(age.as_ms() as u64);
    let began_later = other.began_ms.is_some() && other.began_ms < began_ms;
    if began_later { by_length.max(rank.saturating_add(1)) } else { by_length }
}
