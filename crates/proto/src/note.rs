//! A note as it is stored. `docs/dev/notes.md` has the design.
//!
//! Each version of a note is a take of three frames in its call's [notebook](crate::call::CallName::notebook). So it is
//! saved, replicated, archived, rebuilt and erased by what does that for any other frame.

use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::call::CallName;
use crate::member::RelayId;
use crate::recording::{Manifest, RecordedFrame, StreamId};
use crate::sphere::{Layout, Projection};
use crate::take::Take;
use crate::unit::{Frame, TakeId, Track, Unit, UnitId};
use crate::units::{Rate, Time};

/// The longest text of a note.
pub const MAX_NOTE_CHARS: usize = 1000;
/// The largest snapshot or photograph.
pub const MAX_PICTURE_BYTES: usize = 3 << 20;
/// How many frames a version has.
pub const FRAMES: Frame = 3;

/// A note's name, which is that of the stream that all its versions belong to.
pub type NoteId = StreamId;

/// What each frame of a version holds. Its number is the frame's.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum NotePart {
    /// A JPEG of the view.
    Snapshot = 0,
    /// A JPEG from a phone's camera.
    Photo = 1,
    /// The JSON of a [`Note`].
    Words = 2,
}

/// Stands for a picture that a note lacks, since no unit is empty.
const NO_PICTURE: &[u8] = &[0];

/// The words of one version of a note. Its id, its version and its take are in the manifest.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Note {
    /// Plain text.
    pub text: String,
    /// Its moment, in seconds from the start of its take.
    pub at_s: f64,
    /// When that was by the cluster's clock, in milliseconds since 1970, if its author was in the call.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub moment_ms: Option<u64>,
    /// Its direction, rightward from straight ahead.
    pub yaw_deg: f32,
    /// The same upward.
    pub pitch_deg: f32,
    /// Who has written it.
    pub author: Author,
    /// When its first version was written, in milliseconds since 1970.
    pub made_ms: u64,
    /// When this one was.
    pub changed_ms: u64,
    /// Whether it has a snapshot.
    pub has_snapshot: bool,
    /// Whether it has a photograph.
    pub has_photo: bool,
    /// Hashes of the latest requests that have changed it and bore a key, oldest first.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub requests: Vec<String>,
}

/// Who has written a note.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Author {
    /// What they call themselves.
    pub name: String,
    /// The viewer that their token names.
    pub viewer: Option<String>,
    /// A hash of what proves that someone is this author. Without it, only the call's owner may change the note.
    pub key: Option<String>,
}

/// How far a relay knows a call's take to have come. A note on the present moment is pinned there.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Present {
    /// The take.
    pub take: TakeId,
    /// Whether it is recorded, and its camera has not finished it.
    pub is_being_recorded: bool,
    /// The relays that its camera sends to.
    pub homes: Vec<RelayId>,
    /// If this is one of them: the newest frame, in seconds from the take's start.
    pub at_s: Option<f64>,
    /// Whether frames are arriving.
    pub is_live: bool,
}

/// What every version declares, if it is pinned to the take of this number.
pub fn note_take(id: TakeId) -> Take {
    Take {
        id,
        layout: Layout::grid(Projection::Erp, 2, 1),
        fps: 30.0,
        base_rate: Rate::mbps(8.0),
        level_rates: [Rate::mbps(8.0); 3],
        pictures: None,
        sound: false,
    }
}

impl Note {
    /// The manifest with which one version of it is saved.
    pub fn manifest(
        &self,
        call: &CallName,
        take: TakeId,
        (id, version): (NoteId, u64),
    ) -> Manifest {
        Manifest {
            stream: Some(id),
            stream_ms: Some(version),
            // A take is dated by its number and its span, so this one ends when it was written.
            span_ms: Some(self.changed_ms.saturating_sub(take.0)),
            ..Manifest::new(call.notebook(), note_take(take))
        }
    }

    /// The frames of that version, with the JPEGs of its snapshot and its photograph.
    pub fn frames(&self, take: TakeId, pictures: [Option<Bytes>; 2]) -> Vec<RecordedFrame> {
        let words = serde_json::to_vec(self).expect("it is plain data");
        let pictures = pictures.into_iter().map(|it| it.unwrap_or(Bytes::from_static(NO_PICTURE)));
        let record = |(frame, bytes): (Frame, Bytes)| {
            let unit = Unit::seal(take, UnitId { track: Track::BASE, frame }, None, Time(0), bytes);
            RecordedFrame { frame, units: [Arc::new(unit)].into() }
        };
        (0..).zip(pictures.chain([words.into()])).map(record).collect()
    }

    /// Reads the payload of a version's [`NotePart::Words`].
    pub fn decode(words: &[u8]) -> Option<Self> {
        serde_json::from_slice(words).ok()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_words_of_the_first_format_are_read_and_written_as_they_were() {
        let stored = r#"{"text":"Crack","at_s":1.5,"yaw_deg":-20.0,"pitch_deg":5.0,"author":{"name":"Ann","viewer":null,"key":"ab"},"made_ms":7,"changed_ms":9,"has_snapshot":true,"has_photo":false}"#;
        let note = Note::decode(stored.as_bytes()).unwrap();
        let frames = note.frames(TakeId(5), [Some("jpeg".into()), None]);
        let payloads = Vec::from_iter(frames.iter().map(|it| &it.units[0].bytes[..]));
        assert_eq!(payloads, [b"jpeg", NO_PICTURE, stored.as_bytes()]);
        assert!(frames.iter().all(|it| it.is_whole(&note_take(TakeId(5)))));
    }
}
