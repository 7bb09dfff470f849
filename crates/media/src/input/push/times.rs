//! A piece's time, before a decoder and after it.

use super::timed::{seconds, ticks};
use crate::input::decode::TIME_OFFSET_S;

/// The timestamp with which a piece of this time leaves the decoder.
pub fn decoded_s(time: i64) -> f64 {
    seconds(time) + TIME_OFFSET_S
}

/// The time of a piece that leaves the decoder with this timestamp.
pub fn undecoded(time_s: f64) -> i64 {
    ticks(time_s - TIME_OFFSET_S)
}
