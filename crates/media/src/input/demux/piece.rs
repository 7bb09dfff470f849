//! A pushed stream, cut down to one track of pictures and one of sound.

use std::sync::Arc;

/// A second, in the ticks that all times here are in.
pub const SECOND: i64 = 90_000;
/// What each piece counts for besides its bytes, so that tiny ones are bounded too.
const OVERHEAD_BYTES: usize = 128;

/// What a pushed stream is wrapped in.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub enum Container {
    /// FLV, as RTMP carries it. Its pieces are Matroska, in which any ffmpeg knows HEVC and Opus.
    Flv,
    /// MPEG-TS, as SRT carries it. So are its pieces.
    MpegTs,
}

impl Container {
    /// The type of an empty tag that may begin FLV. It says that the timestamps are right, however uneven.
    pub const FLV_TRUE_TIMES: u8 = 30;
    /// The type of one which says that a picture or more has been lost before the next. Its body may have their
    /// count, in four bytes. Both types are our own.
    pub const FLV_LOSS: u8 = 31;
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
    /// A number that changes whenever the track needs a new decoder.
    pub id: u8,
    /// What the container must say of it before its first packet.
    pub setup: Vec<u8>,
}

impl Codec {
    /// What ends the setup of a stream that has [true times](Container::FLV_TRUE_TIMES), and so tells any reader of
    /// its log. It is a `Void` element of Matroska, which a decoder skips.
    pub(super) const TRUE_TIMES: &[u8] = b"\xec\x8atrue times";

    /// Whether it is that of such a stream.
    pub fn has_true_times(&self) -> bool {
        self.setup.ends_with(Self::TRUE_TIMES)
    }
}

/// Some bytes of one track, in the container that ffmpeg is given. A packet of sound is one piece.
#[derive(Clone)]
pub struct Piece {
    pub kind: Kind,
    pub codec: Arc<Codec>,
    /// The decoding time of the packet that it begins, if it begins one. A demuxer gives the camera's
    /// own timestamp. That of MPEG-TS counts on where the container's wraps.
    pub time: Option<i64>,
    /// How long after that time a picture is shown, if pictures are decoded out of order.
    pub shown_after: i64,
    /// How long a packet of sound lasts, if its headers say.
    #[allow(dead_code)]
    pub length: Option<i64>,
    /// Whether that packet begins a picture, and is not more of the last.
    pub begins_picture: bool,
    /// Whether that packet is known to be a keyframe.
    pub is_key: bool,
    pub bytes: Vec<u8>,
}

impl Piece {
    /// The time of the packet that it begins, if that is of this kind.
    pub fn time_of(&self, kind: Kind) -> Option<i64> {
        self.time.filter(|_| self.kind == kind)
    }

    /// When the picture that it begins is shown, if it begins one.
    pub fn shown_at(&self) -> Option<i64> {
        Some(self.time_of(Kind::Picture).filter(|_| self.begins_picture)? + self.shown_after)
    }

    /// The memory that it takes.
    pub fn weight(&self) -> usize {
        self.bytes.capacity() + self.codec.setup.len() + OVERHEAD_BYTES
    }
}

/// Takes a container apart, and makes pieces of the tracks that are used.
pub trait Demuxer: Send {
    /// Takes what is whole from the start of `bytes`, and adds what is of use in it to `pieces`.
    fn split(&mut self, bytes: &mut &[u8], pieces: &mut Vec<Piece>);

    /// At the stream's end: what has come of a packet that is not whole. Ask until there is none.
    fn finish(&mut self) -> Option<Piece> {
        None
    }

    /// How many pictures had been found damaged or lost when one began. To be asked for each in turn, by its timestamp.
    fn take_damaged(&mut self, stamp: i64) -> u32;

    /// Whether the camera has said that it will send sound.
    fn announces_sound(&self) -> bool;

    /// Whether the stream has said that its timestamps are right.
    fn has_true_times(&self) -> bool {
        false
    }
}
