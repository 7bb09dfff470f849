//! What a recorded frame says of its timing, for an export to act on and to tell of.
//!
//! A note is an entry of the frame's [unit of sound](crate::sound) with [`VOICE_FLAG`] set, which viewers
//! pass over. It is shorter than any voice: its kind (one byte), and a signed number of milliseconds (six).
//! Kind 10 is shorter, and [for relays](panorelay_proto::sound::write_waited).

use bytes::{Buf, BufMut};

use crate::sound::{self, VOICE_FLAG};
use crate::{Jump, Reading};

const TIME_BYTES: usize = 6;

/// One such entry.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Note {
    /// The input's timestamps jumped just before this frame. Its kind is 0 if that was undone, 2 for a gap and
    /// 6 for scatter, plus one for sound. Kind 11 is damage, and has a number of pictures in place of milliseconds.
    Jump(Jump),
    /// No frames came for so many seconds before this one, while people spoke. Kind 4.
    Pause(f64),
    /// The voices that follow in this unit are so many seconds later than they say. Kind 5.
    VoicesLater(f64),
    /// This frame was made of a stream's log, which a power cut may have left unaware of an earlier take's last
    /// frames. So it may be a repeat. Kind 8.
    Recovered,
    /// This frame's picture was taken so many seconds after the frame's own time. Kind 9.
    PictureLater(f64),
    /// This frame's take puts voices where the stream's last tiler would have, so an export need not guess how
    /// late it has begun. Kind 12.
    VoicesGoOn,
    /// This frame was tiled only so many pixels wide, for want of CPU. Kind 13, with those in place of milliseconds.
    Narrowed(usize),
}

impl Note {
    /// Adds it to a unit of sound.
    pub fn write(self, unit: &mut Vec<u8>) {
        let (kind, seconds) = match self {
            Self::Jump(Jump { is_sound, size_s, reading }) => match reading {
                Reading::Undone => (u8::from(is_sound), size_s),
                Reading::Gap => (2 + u8::from(is_sound), size_s),
                Reading::Scatter => (6 + u8::from(is_sound), size_s),
                Reading::Damage(pictures) => (11, f64::from(pictures) / 1e3),
            },
            Self::Pause(seconds) => (4, seconds),
            Self::VoicesLater(seconds) => (5, seconds),
            Self::Recovered => (8, 0.0),
            Self::PictureLater(seconds) => (9, seconds),
            Self::VoicesGoOn => (12, 0.0),
            Self::Narrowed(width) => (13, width as f64 / 1e3),
        };
        unit.put_u16(VOICE_FLAG | (1 + TIME_BYTES) as u16);
        unit.put_u8(kind);
        unit.put_int((seconds * 1e3).round() as i64, TIME_BYTES);
    }

    /// The note that an entry with [`VOICE_FLAG`] is, if it is one of a known kind.
    pub fn parse(entry: &[u8]) -> Option<Self> {
        let (&kind, mut time) = entry.split_first().filter(|(_, time)| time.len() == TIME_BYTES)?;
        let size_s = time.get_int(TIME_BYTES) as f64 / 1e3;
        let jump = |reading| Some(Self::Jump(Jump { is_sound: kind % 2 == 1, size_s, reading }));
        match kind {
            0 | 1 => jump(Reading::Undone),
            2 | 3 => jump(Reading::Gap),
            4 => Some(Self::Pause(size_s)),
            5 => Some(Self::VoicesLater(size_s)),
            6 | 7 => jump(Reading::Scatter),
            8 => Some(Self::Recovered),
            9 => Some(Self::PictureLater(size_s)),
            11 => Some(Self::Jump(Jump::damage((size_s * 1e3).round() as u32))),
            12 => Some(Self::VoicesGoOn),
            13 => Some(Self::Narrowed((size_s * 1e3).round() as usize)),
            _ => None,
        }
    }

    /// All that a unit of sound has.
    pub fn all(unit: &[u8]) -> impl Iterator<Item = Self> {
        sound::flagged(unit, VOICE_FLAG).filter_map(Self::parse)
    }
}
