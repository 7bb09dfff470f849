//! Anything that ffmpeg can open, or that a camera pushes, as a source.
//!
//! A live stream is taken apart (`demux`), timed (`clock`) and only then decoded (`push`, `decode`). A file is
//! decoded first, and then timed by the same clock (`retime`). Either way the `timeline` makes frames of it,
//! on a thread of their own (`reader`), and `playback` gives them out at their pace.

mod clock;
mod decode;
mod demux;
mod jitter_buffer;
mod lag;
mod ledger;
mod open;
mod playback;
mod pull;
mod push;
mod reader;
mod retime;
mod soundtrack;
mod take;
mod takes;
mod timeline;

pub use self::decode::{Fisheye, Probe};
pub use self::demux::Container;
pub use self::open::Push;
pub use self::push::Sequel;
pub use self::take::Input;
pub use self::takes::InputTakes;
