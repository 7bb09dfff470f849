//! A pushed stream, cut down to one track of pictures and one of sound.

use std::ops::Range;
use std::sync::Arc;

/// What each piece counts for besides its bytes, so that tiny ones are bounded too.
const OVERHEAD_BYTES: usize = 128;

/// What a pushed stream is wrapped in.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Container {
    /// FLV, as RTMP carries it.
    Flv,
    /// MPEG-TS, as SRT carries it.
    MpegTs,
}

/// Which track a piece is of.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    Picture,
    Sound,
}

/// How a track is coded.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Codec {
    /// The container's number for it.
    pub id: u8,
    /// What the container must say of it before its first packet.
    pub setup: Vec<u8>,
}

/// Some bytes of one track, still in their container, with the timestamps of the [`super::clock`].
#[derive(Clone)]
pub struct Piece {
    pub kind: Kind,
    pub codec: Arc<Codec>,
    /// The decoding time of the packet that it begins, if it begins one.
    pub time: Option<i64>,
    /// How long after that time a picture is shown, if pictures are decoded out of order.
    pub shown_after: i64,
    /// Whether that packet is known to be a keyframe.
    pub is_key: bool,
    /// Whether it is the second picture with that time, and not more of the first.
    pub is_twin: bool,
    pub bytes: Vec<u8>,
}

impl Piece {
    /// The time of the packet that it begins, if that is of this kind.
    pub fn time_of(&self, kind: Kind) -> Option<i64> {
        self.time.filter(|_| self.kind == kind)
    }

    /// The memory that it takes.
    pub fn weight(&self) -> usize {
        self.bytes.capacity() + self.codec.setup.len() + OVERHEAD_BYTES
    }
}

/// What is known of a slow clock of pictures, which feigns a faster camera.
#[derive(Clone, Default)]
pub struct Slowness {
    /// The times of the latest pictures whose rate is in doubt.
    pub doubted: Range<i64>,
    /// While pictures are timed by their count: since when, and at what rate.
    pub counted: Option<(i64, f64)>,
}

/// Takes a container apart, and puts the tracks that are used in a new one of the same kind.
pub trait Demuxer: Send {
    /// Takes what is whole from the start of `bytes`, and adds what is of use in it to `pieces`.
    /// The last of them `arrived` at that time, if it is known.
    fn split(&mut self, bytes: &mut &[u8], arrived: Option<i64>, pieces: &mut Vec<Piece>);

    /// Whether the camera has said that it will send sound.
    fn announces_sound(&self) -> bool;

    /// Whether its pictures' timestamps give them no frame rate.
    fn lacks_rate(&self) -> bool;

    /// What is known of a clock that is slow.
    fn slowness(&self) -> Slowness;

    /// What goes before the pieces of these tracks.
    fn header(&self, picture: &Codec, sound: Option<&Codec>) -> Vec<u8>;
}
