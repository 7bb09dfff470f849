//! Real clips prepared for the lab, and the ordinary streams that they are compared with.
//!
//! [`prepare()`] passes a [`clip::Clip`] through the product's own encoder. What it leaves in a
//! folder is [`Footage`]: real units that play in a loop, and for each of them the squared error
//! that it leaves in the [`cells`] that it covers. A [`rival`] is the same clip as one ordinary
//! stream, scored on the same cells. The PSNR of any [`view`] is then a weighted sum, which
//! [`drawing`] can check against the view really drawn.

pub mod cells;
pub mod clip;
pub mod drawing;
mod ffmpeg;
mod files;
pub mod film;
mod footage;
mod prepare;
pub mod rival;
pub mod rivals;
mod texture;
pub mod view;

pub use footage::{Footage, Levels, Manifest, Payloads};
pub use prepare::prepare;

/// What can go wrong with footage.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The encoder, a decoder or ffmpeg failed.
    #[error(transparent)]
    Media(#[from] panorelay_media::Error),
    /// A file cannot be read or written, or is not what it should be.
    #[error("{}: {}", .0.display(), .1)]
    File(std::path::PathBuf, String),
}

impl From<std::io::Error> for Error {
    fn from(error: std::io::Error) -> Self {
        Self::Media(error.into())
    }
}
