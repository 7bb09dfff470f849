//! Where pictures come from.

use panorelay_core::sphere::Tile;

use crate::{Error, Format, Picture};

/// A run of frames, each a whole sphere with its sound.
///
/// A source paints one tile at a time, so that all cores share that work too.
pub trait Source: Send + Sync {
    /// Frames a second.
    fn fps(&self) -> f64;

    /// Whether its frames have sound.
    fn has_sound(&self) -> bool;

    /// Makes ready to paint tiles of this format.
    fn prepare(&mut self, format: &Format);

    /// Moves to the next frame, waiting for it if need be. False at the end.
    fn advance(&mut self) -> Result<bool, Error>;

    /// Paints one tile of the present frame, at the top level.
    fn paint(&self, tile: Tile, picture: &mut Picture);

    /// The sound from the present frame until the next: see [`crate::sound::Sample`].
    fn sound(&self) -> &[crate::sound::Sample];
}
