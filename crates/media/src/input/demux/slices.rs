//! Joins the slices of a picture that come in tags of their own, since a decoder takes each block of Matroska
//! for a whole picture.

use super::matroska;
use super::piece::{Kind, Piece};

/// The most that is joined: as much as one tag can hold.
const MAX_JOINED_BYTES: usize = 16 << 20;
/// More packets of sound than come between two slices of a picture.
const MAX_SOUND_BETWEEN: usize = 8;

/// Holds a picture back until the next begins. That costs a frame of delay, so after a stream's first picture
/// it is done only once a slice has come apart.
#[derive(Default)]
pub struct SliceJoiner {
    has_had_picture: bool,
    has_had_slice: bool,
    /// The newest picture, and its later slices.
    held: Option<(Piece, Vec<u8>)>,
    /// The sound that has come since, which keeps its place.
    sound: Vec<Piece>,
}

impl SliceJoiner {
    /// Takes the next piece, and adds what is whole to `pieces`. A later slice may have any timestamp.
    pub fn push(&mut self, piece: Piece, is_later_slice: bool, pieces: &mut Vec<Piece>) {
        self.has_had_slice |= is_later_slice;
        match &mut self.held {
            Some((_, slices)) if is_later_slice && slices.len() < MAX_JOINED_BYTES => {
                return slices.extend(matroska::packet_of(&piece.bytes));
            }
            Some(_) if piece.kind == Kind::Sound && self.sound.len() < MAX_SOUND_BETWEEN => {
                return self.sound.push(piece);
            }
            _ => pieces.extend(std::iter::from_fn(|| self.release())),
        }
        let is_picture = piece.kind == Kind::Picture;
        if is_picture && (!std::mem::replace(&mut self.has_had_picture, true) || self.has_had_slice)
        {
            self.held = Some((piece, Vec::new()));
        } else {
            pieces.push(piece);
        }
    }

    /// The oldest piece that it holds.
    pub fn release(&mut self) -> Option<Piece> {
        let Some((mut piece, slices)) = self.held.take() else {
            return (!self.sound.is_empty()).then(|| self.sound.remove(0));
        };
        let (shown, first) = (piece.time? + piece.shown_after, matroska::packet_of(&piece.bytes));
        piece.bytes = matroska::cluster(Kind::Picture, piece.is_key, shown, &[first, &slices]);
        Some(piece)
    }
}
