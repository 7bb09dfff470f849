//! What the clock needs of a stream's pieces.

pub use crate::input::demux::{Kind, Piece};

/// What is known of a slow clock of pictures, which feigns a faster camera.
#[derive(Clone, Default)]
pub struct Slowness {
    /// The times of the latest pictures whose rate is in doubt.
    pub doubted: std::ops::Range<i64>,
    /// While pictures are timed by their count: since when, and at what rate.
    pub counted: Option<(i64, f64)>,
}
