//! Real pictures to units and back.
//!
//! A [`Source`] paints tiles: the built-in [`Scene`], or an [`Input`] that ffmpeg opens. A
//! [`SphereEncoder`] turns each of its frames into one unit for every track of a [`Format`], and a
//! [`LiveEncoder`] does so in real time, at the size that the machine can keep up with. A [`PreEncodedLoop`]
//! replays the scene from units made earlier. An [`Export`] turns a recording's units into an MP4.

mod adapter;
mod child;
mod codec;
mod encode;
mod error;
mod export;
mod ffmpeg;
mod format;
mod input;
mod jump;
mod lineage;
mod live;
mod note;
mod origin;
mod original;
mod picture;
mod pre_encoded;
mod remap;
mod scale;
mod scene;
pub mod sound;
mod source;
pub mod stamp;
mod test_clip;
mod voices;

pub use codec::{Codec, Decoder};
pub use encode::{Settings, SphereEncoder, params};
pub use error::Error;
pub use export::{Cut, Event, Export, Exported, Preset, Remark, WidthCheck};
pub use format::Format;
pub use input::{
    Account, Backlog, Balance, Claim, Container, Fisheye, Input, InputTakes, JumpAhead, Loan,
    LogFolder, LogMarker, LogSetup, LogWatch, NewLog, Opening, Optics, Original, Probe, Push,
    Receipt, Sequel, Share, StreamLog, Unconfirmed, UnsavedVoice, mpegts_loss_mark,
};
pub use jump::{Jump, JumpLog, Reading};
pub use lineage::{Lineage, Provenance};
pub use live::{Ingredients, LiveEncoder, Notice, Pace, Step};
pub use origin::Origin;
pub use original::OriginalChain;
pub use picture::{Picture, Size};
pub use pre_encoded::PreEncodedLoop;
pub use scene::Scene;
pub use source::{Advance, Losses, Source};
pub use test_clip::test_clip;
pub use voices::{VoiceInbox, VoiceQueue};
