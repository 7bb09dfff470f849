//! Real pictures to units and back.
//!
//! A [`Source`] paints tiles: the built-in [`Scene`], or an [`Input`] that ffmpeg opens. An
//! [`Encoder`] turns each of its frames into one unit for every track of a [`Format`], and a
//! [`Studio`] does so in real time, at the size that the machine can keep up with. A [`Reel`]
//! replays the scene from units made earlier. An [`Export`] turns a recording's units into an MP4.

mod encoder;
mod error;
mod export;
mod ffmpeg;
mod format;
mod h264;
mod input;
mod picture;
mod reel;
mod refinement;
mod remap;
mod scene;
mod sizer;
pub mod sound;
mod source;
pub mod stamp;
mod studio;
mod track;

pub use encoder::Encoder;
pub use error::Error;
pub use export::{Export, Exported};
pub use format::Format;
pub use h264::Decoder;
pub use input::{Container, Input, Probe, Push};
pub use picture::{Picture, Size};
pub use reel::Reel;
pub use scene::Scene;
pub use source::{Advance, Source};
pub use studio::{Notice, Pace, Step, Studio};
