//! Anything that ffmpeg can open, or that a camera pushes, as a source.
//!
//! FLV or MPEG-TS is taken apart (`demux`), timed (`clock`) and only then decoded (`push`, `decode`). Any other input is
//! decoded first, and then timed by the same clock (`retime`). Either way the `timeline` makes frames of it,
//! on a thread of their own (`reader`), and `playback` gives them out at their pace. Between the clock and the
//! decoders it is in its `stream_log`. Its `account` says what has become of each picture.

mod account;
mod catch_up;
mod clock;
mod decode;
mod demux;
mod jitter_buffer;
mod jump_ahead;
mod lag;
mod ledger;
mod local;
mod open;
mod playback;
mod pull;
mod push;
mod reader;
mod reopen;
mod retime;
mod sequel;
mod soundtrack;
mod stream_log;
mod take;
mod takes;
mod timeline;

pub use self::account::Account;
pub use self::decode::{Fisheye, Optics, Probe};
pub use self::demux::{Container, Original, mpegts_loss_mark};
pub(crate) use self::jitter_buffer::HURRY;
pub use self::jump_ahead::JumpAhead;
pub use self::open::{NewLog, Push};
pub use self::push::Balance;
pub use self::stream_log::{
    Backlog, Claim, Loan, LogFolder, LogMarker, LogSetup, LogWatch, Opening, Receipt, Share,
    StreamLog, Unconfirmed, UnsavedVoice,
};
pub use self::take::{Input, Sequel};
pub use self::takes::InputTakes;
