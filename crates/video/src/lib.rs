//! Real pictures to units and back.
//!
//! A [`Source`] paints tiles: the built-in [`Scene`], or an input that ffmpeg opens. An
//! [`Encoder`] turns each of its frames into one unit for every track of a [`Format`].

mod encoder;
mod error;
mod format;
mod h264;
mod picture;
mod scene;
pub mod sound;
mod source;
pub mod stamp;
mod track;

pub use encoder::Encoder;
pub use error::Error;
pub use format::Format;
pub use h264::Decoder;
pub use picture::{Picture, Size};
pub use scene::Scene;
pub use source::Source;
