//! Takes a pushed stream's container apart, so that ffmpeg gets one track of pictures and at most one
//! of sound, with timestamps of our choosing. What the packets hold is left to ffmpeg.

mod byte_stream;
mod damage;
mod duration;
mod fields;
mod flv;
mod flv_tag;
mod flv_track;
mod h264;
mod keys;
pub mod matroska;
mod mpegts;
mod originals;
mod pes;
mod piece;
mod preface;
mod sequence;
mod slices;
mod splice;
mod starts;
mod transport;

pub use self::flv::coded_pictures;
pub use self::h264::{CodedPicture, ColourStatement, Orientation};
pub use self::originals::{Original, Originals};
pub use self::piece::{Codec, Container, Demuxer, Kind, Piece, SECOND};
pub use self::sequence::Sequence;
pub use self::splice::Splicer;
pub use self::transport::mpegts_loss_mark;

impl Container {
    pub(super) fn demuxer(self) -> Box<dyn Demuxer> {
        match self {
            Self::Flv => Box::<flv::Flv>::default(),
            Self::MpegTs => Box::<mpegts::MpegTs>::default(),
        }
    }

    /// What goes before the pieces of these tracks.
    pub(super) fn header(self, picture: &Codec, sound: Option<&Codec>) -> Vec<u8> {
        match self {
            Self::Flv => matroska::header(picture, sound),
            Self::MpegTs => mpegts::header(picture, sound),
        }
    }

    /// Whether ffmpeg finds a track of this codec only by studying its packets.
    pub(super) fn hides_codec(self, id: u8) -> bool {
        self == Self::MpegTs && id == mpegts::LATM
    }

    /// Whether a codec is the PCM of SMPTE 302M.
    pub(super) fn is_pcm(self, codec: &Codec) -> bool {
        self == Self::MpegTs && mpegts::is_pcm(codec)
    }

    /// Writes a piece's `time` and `shown_after` into its bytes.
    pub(super) fn restamp(self, piece: &mut Piece) {
        let Some(time) = piece.time else { return };
        match self {
            Self::Flv => matroska::restamp(&mut piece.bytes, time + piece.shown_after),
            Self::MpegTs => mpegts::restamp(&mut piece.bytes, time, time + piece.shown_after),
        }
    }
}
