//! What a log and a tiler in another process tell each other.

use std::io::{self, ErrorKind, Read};
use std::ops::Range;

use panorelay_proto::recording::StreamId;
use serde::{Deserialize, Serialize};

use super::files::{self, Label, LogSetup, Stretch};
use super::talk::{Bequest, Report};
use crate::input::demux::Container;
use crate::input::push::{MAX_BYTES, Timed};

/// The part of a stream that one tiler is given.
#[derive(Clone, Serialize, Deserialize)]
pub struct Share {
    /// How its stream is recorded.
    pub setup: LogSetup,
    pub(in crate::input) container: Container,
    pub(in crate::input) pictures_s: Range<f64>,
    /// Where another tiler's frames end, if it goes straight on from there.
    pub(in crate::input) resumes_s: Option<f64>,
    /// For a backlog: the take that it follows.
    pub(super) after: Option<Progress>,
    /// Whether it is only to be decoded, until its tiler is [promoted](super::Loan::promote).
    pub(super) is_standby: bool,
}

/// A take, and where its saved frames end.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Progress {
    stretch: Stretch,
    saved_s: f64,
}

impl Progress {
    pub fn new(stretch: &Stretch, saved_s: f64) -> Self {
        Self { stretch: stretch.clone(), saved_s }
    }

    /// The take as another log knows it, for which only saved frames count.
    pub fn into_stretch(self) -> Stretch {
        Stretch { kept_s: self.saved_s, encoded_s: self.saved_s, ..self.stretch }
    }
}

/// What a tiler has made of its share so far.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Receipt {
    /// The stream that its newest take is of. A camera that was silent until its call had ended begins another.
    pub(super) stream: Option<StreamId>,
    /// The takes of which more has been saved since the last receipt, and new ones.
    pub(super) takes: Vec<Progress>,
    #[serde(default)]
    pub(super) talk: Report,
    /// The first picture that a standby has taken over.
    pub(super) took_over_s: Option<f64>,
    /// The pictures before this time have been given to an encoder.
    pub(super) played_s: Option<f64>,
    /// Those before this time have been decoded, if only by a standby.
    pub decoded_s: Option<f64>,
    /// Whether all of the share has come, and relays have saved it. Otherwise only `takes` count.
    pub(super) is_saved: bool,
}

impl Receipt {
    /// Whether it is the last that the share needs.
    pub fn is_final(&self) -> bool {
        self.is_saved
    }
}

/// What a link carries of a share.
pub(super) enum Record {
    /// The next piece, and whether the camera has said by then that it will send sound.
    Piece(Timed, bool),
    /// The share ends before this picture. It comes ahead of that, and of any later one.
    EndsAt(f64),
    /// A standby is to take over at this picture or later. The bytes are its lender's note to it.
    Promotion(f64, Vec<u8>),
    /// What earlier tilers have left of the talk.
    Talk(Bequest),
    /// Nothing is missing, and nothing follows.
    Whole,
}

/// The first byte of each.
const PIECE: u8 = 0;
const PIECE_OF_STREAM_WITH_SOUND: u8 = 1;
const ENDS_AT: u8 = 2;
const WHOLE: u8 = 3;
const PROMOTION: u8 = 4;
const TALK: u8 = 5;

impl Record {
    pub fn of_piece(Timed { piece, fps, jump }: &Timed, announces_sound: bool) -> Vec<u8> {
        let mut bytes = files::encode_piece(Label::UNNUMBERED, piece, *fps, *jump);
        bytes.insert(0, if announces_sound { PIECE_OF_STREAM_WITH_SOUND } else { PIECE });
        bytes
    }

    pub fn of_end(picture_s: f64) -> Vec<u8> {
        [&[ENDS_AT][..], &picture_s.to_be_bytes()].concat()
    }

    pub fn of_promotion(picture_s: f64, note: &[u8]) -> Vec<u8> {
        let len = u16::try_from(note.len()).expect("a note is short");
        [&[PROMOTION][..], &picture_s.to_be_bytes(), &len.to_be_bytes(), note].concat()
    }

    /// No bytes for none.
    pub fn of_talk(talk: Option<Bequest>) -> Vec<u8> {
        let Some(talk) = talk else { return Vec::new() };
        let bytes = postcard::to_extend(&talk, Vec::new()).expect("a vector has room");
        [&[TALK][..], &(bytes.len() as u32).to_be_bytes(), &[0; 4], &bytes].concat()
    }

    pub fn of_whole() -> Vec<u8> {
        vec![WHOLE]
    }

    /// Reads the next. It is an error if the link has ended.
    pub fn read(link: &mut impl Read) -> io::Result<Self> {
        let damaged = || io::Error::new(ErrorKind::InvalidData, "a front has sent a damaged piece");
        let mut head = [0; 8];
        link.read_exact(&mut head[..1])?;
        let kind = head[0];
        if kind == WHOLE {
            return Ok(Self::Whole);
        }
        link.read_exact(&mut head)?;
        if kind == ENDS_AT {
            return Ok(Self::EndsAt(f64::from_be_bytes(head)));
        }
        if kind == PROMOTION {
            let mut len = [0; 2];
            link.read_exact(&mut len)?;
            let mut note = vec![0; u16::from_be_bytes(len).into()];
            link.read_exact(&mut note)?;
            return Ok(Self::Promotion(f64::from_be_bytes(head), note));
        }
        let len = (u64::from_be_bytes(head) >> 32) as usize;
        if len > MAX_BYTES || kind > TALK {
            return Err(damaged());
        }
        let mut bytes = Vec::from(head);
        bytes.resize(head.len() + len, 0);
        link.read_exact(&mut bytes[head.len()..])?;
        if kind == TALK {
            return postcard::from_bytes(&bytes[head.len()..])
                .map(Self::Talk)
                .map_err(|_| damaged());
        }
        let (_, timed) = files::decode_piece(&mut &bytes[..]).ok_or_else(damaged)?;
        Ok(Self::Piece(timed, kind == PIECE_OF_STREAM_WITH_SOUND))
    }
}
