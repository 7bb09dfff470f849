//! The entries of a unit of sound, and which of them a viewer may have.
//!
//! A unit is four bytes, and then entries, each after two bytes of flags and length. Beside the camera's own
//! sound, a recorded frame carries sound of other moments, which may lie before a viewer was let in.
//! The `media` crate writes and decodes all of them.

use bytes::{Buf, BufMut};

use crate::unit::{Frame, Header, Track, Unit};

/// Set in the length of an entry that live viewers do not play, such as a participant's voice.
pub const VOICE_FLAG: u16 = 0x8000;
/// Set as well for the camera's own sound that belongs to an earlier frame.
pub const LATE_FLAG: u16 = 0x4000;
/// A unit without entries.
pub const SILENT_UNIT: [u8; 4] = [0; 4];
/// The bytes of a voice that come before its Opus packet. An entry that has no more is a note.
pub const VOICE_HEADER_BYTES: usize = 10;
/// The kind of the note which says, in three bytes, for how many frames the voices after it have waited.
const WAITED: u8 = 10;
const MAX_WAITED: Frame = (1 << 24) - 1;

/// A unit's entries, each after the flags of its length. The last is none if the unit is cut short.
pub fn entries(unit: &[u8]) -> impl Iterator<Item = Option<(u16, &[u8])>> {
    let mut rest = unit.get(SILENT_UNIT.len()..).unwrap_or_default();
    std::iter::from_fn(move || {
        let word = rest.try_get_u16().ok()?;
        let flags = word & (VOICE_FLAG | LATE_FLAG);
        let entry = rest.split_off(..usize::from(word - flags));
        rest = if entry.is_some() { rest } else { &[] };
        Some(entry.map(|entry| (flags, entry)))
    })
}

/// Notes in a unit that the voices which follow reached the camera just before the frame so many `frames` back.
pub fn write_waited(frames: Frame, unit: &mut Vec<u8>) {
    unit.put_u16(VOICE_FLAG | 4);
    unit.put_u8(WAITED);
    unit.put_uint(frames.min(MAX_WAITED).into(), 3);
}

/// What an entry with [`VOICE_FLAG`] says, if it is from [`write_waited`].
pub fn parse_waited(entry: &[u8]) -> Option<Frame> {
    let &[WAITED, high, middle, low] = entry else { return None };
    Some(Frame::from_be_bytes([0, high, middle, low]))
}

/// A unit without its late sound, and with only the voices that a viewer `may_hear`. That is asked with the first
/// frame that was captured after each was said. None if nothing is to be left out, or it is no unit of sound.
pub fn for_viewer(unit: &Unit, may_hear: impl Fn(Frame) -> bool) -> Option<Unit> {
    let Header { take, track: Track::SOUND, frame, parent, captured, .. } = unit.header else {
        return None;
    };
    let (mut kept, mut waited) = (unit.bytes.get(..SILENT_UNIT.len())?.to_vec(), 0);
    for entry in entries(&unit.bytes) {
        let (flags, entry) = entry?;
        match flags {
            0 => {}
            VOICE_FLAG if entry.len() <= VOICE_HEADER_BYTES => {
                waited = parse_waited(entry).unwrap_or(waited);
            }
            VOICE_FLAG if may_hear(frame.saturating_sub(waited)) => {}
            _ => continue,
        }
        kept.put_u16(flags | entry.len() as u16);
        kept.put_slice(entry);
    }
    let id = unit.header.id();
    (kept.len() < unit.bytes.len()).then(|| Unit::seal(take, id, parent, captured, kept.into()))
}
