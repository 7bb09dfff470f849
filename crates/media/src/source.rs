//! Where pictures come from.

use std::time::Instant;

use panorelay_proto::sphere::Tile;

use crate::{Error, Format, Picture};

/// What came of waiting for a source's next frame.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Advance {
    /// It is there.
    Frame,
    /// It has not come in a few seconds, but still may.
    Stalled,
    /// There are no more.
    Ended,
}

/// A run of frames, each a whole sphere with its sound.
///
/// A source paints one tile at a time, so that all cores share that work too.
pub trait Source: Send + Sync {
    /// Frames a second.
    fn fps(&self) -> f64;

    /// Whether its frames have sound.
    fn has_sound(&self) -> bool;

    /// When the present frame was due, if frames come at a pace of their own and not as fast as they
    /// are asked for. [`Self::advance`] has then waited for that moment.
    fn due(&self) -> Option<Instant> {
        None
    }

    /// Whether its frames must be encoded well ahead of their rate, at whatever size that takes.
    fn is_urgent(&self) -> bool {
        false
    }

    /// Makes ready to paint tiles of this format.
    fn prepare(&mut self, format: &Format);

    /// Moves to the next frame, waiting for it if need be.
    fn advance(&mut self) -> Result<Advance, Error>;

    /// Paints one tile of the present frame, at the top level.
    fn paint(&self, tile: Tile, picture: &mut Picture);

    /// The sound from the present frame until the next: see [`crate::sound::Sample`].
    fn sound(&self) -> &[crate::sound::Sample];
}
