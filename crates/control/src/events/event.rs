//! What a back end is told.

use super::minute::Minute;
use super::noted::NamedNote;
use crate::usage::Counts;
pub use crate::usage::ProblemKind;
use panorelay_proto::call::CallName;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// Something that has happened in a call.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Event {
    /// It is the same however often the event is sent. Later events have greater ones, also as text.
    pub id: String,
    /// When it happened, in milliseconds since 1970.
    pub time_ms: u64,
    /// The call's name.
    #[schema(value_type = String)]
    pub call: CallName,
    /// What it was.
    #[serde(flatten)]
    pub kind: EventKind,
}

impl Event {
    /// The id with a number, which is no less than the time of its making in microseconds since 1970.
    pub fn id_of(number: u64) -> String {
        format!("{number:018}")
    }

    /// Whether it is only kept for a visit's page, and is neither listed nor posted.
    pub fn is_for_page(&self) -> bool {
        matches!(self.kind, EventKind::Minute(_) | EventKind::Named { .. } | EventKind::Recording)
    }
}

/// The kinds of event.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(tag = "type")]
pub enum EventKind {
    /// A camera's first pictures have come.
    #[serde(rename = "call.started")]
    Started {
        /// Whether they are recorded.
        record: bool,
        /// Present, and true, if this goes on from a call that was ended as `unheard`.
        #[serde(default, skip_serializing_if = "std::ops::Not::not")]
        resumed: bool,
    },
    /// They have stopped, and the call waits for the camera.
    #[serde(rename = "camera.lost")]
    CameraLost,
    /// The camera's relays cannot report, so nothing is known of it.
    #[serde(rename = "camera.unheard")]
    CameraUnheard,
    /// Its pictures are known to come again.
    #[serde(rename = "camera.returned")]
    CameraReturned,
    /// Something has begun to be wrong with the camera's picture or its recording.
    #[serde(rename = "camera.problem")]
    CameraProblem {
        /// What kind of thing.
        problem: ProblemKind,
        /// The same for people.
        detail: String,
    },
    /// That is over. A call's end ends its problems without this.
    #[serde(rename = "camera.problem_ended")]
    CameraProblemEnded {
        /// The kind that is over.
        problem: ProblemKind,
    },
    /// An ingest has refused a camera, or given up its stream. Each reason is told at most once a minute.
    #[serde(rename = "camera.refused")]
    CameraRefused {
        /// `key`, `busy`, `draining` or `stream`.
        reason: String,
        /// The first refusal's reason, for people.
        detail: String,
        /// How many tries were refused.
        count: u64,
    },
    /// Relays have refused some who wanted to watch. Each reason is told at most once a minute.
    #[serde(rename = "participants.refused")]
    ViewersRefused {
        /// `full`, `locked`, `removed`, `ended` or `denied`.
        reason: String,
        /// The first refusal's reason, for people.
        detail: String,
        /// How many tries were refused. One viewer may make many.
        count: u64,
    },
    /// Some have begun to watch.
    #[serde(rename = "participants.joined")]
    Joined {
        /// Who they are.
        participants: Vec<Arrival>,
    },
    /// Some have gone.
    #[serde(rename = "participants.left")]
    Left {
        /// Their stays.
        participants: Vec<Departure>,
    },
    /// The call is over, and everyone has left.
    #[serde(rename = "call.ended")]
    Ended {
        /// What it has used.
        usage: CallUsage,
    },
    /// A relay has reported usage too late for the stay or the call that it belongs to. No `call.ended` counts it.
    #[serde(rename = "usage.added")]
    Added {
        /// For how much longer the camera was sending.
        live_seconds: f64,
        /// How much longer viewers watched.
        participant_seconds: f64,
        /// What more they were sent.
        bytes: u64,
        /// The part of that which no `participants.left` counts either.
        participants: Vec<Addition>,
        /// When the first of it was used, in milliseconds since 1970, if that is known. All of it is of one visit.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        used_ms: Option<u64>,
        /// When the camera's last pictures came, likewise. Present only with `live_seconds`.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        end_ms: Option<u64>,
    },
    /// A recording has ended. This comes again whenever one that has ended changes.
    #[serde(rename = "recording.finished")]
    Recorded {
        /// The recording as it is now.
        recording: FinishedRecording,
    },
    /// A note has been written or changed.
    #[serde(rename = "note.saved")]
    NoteSaved {
        /// The note. `GET /api/calls/{name}/notes/{id}` gives its words.
        note: NamedNote,
    },
    /// A note has been deleted, by itself or with its recording.
    #[serde(rename = "note.deleted")]
    NoteDeleted {
        /// The note.
        note: NamedNote,
    },
    /// Some of a recording has been played. This comes when playing stops, and each minute while it goes on.
    #[serde(rename = "recording.played")]
    Played {
        /// The recording's id.
        recording_id: u64,
        /// The viewer that the token names. All who have no name are counted together.
        viewer: Option<String>,
        /// The pictures and sound that were sent, and that no earlier event has counted.
        bytes: u64,
    },
    /// How the minute looked that began at `time_ms`.
    #[serde(rename = "minute")]
    Minute(Minute),
    /// Some who are watching have given another name. Like a minute, it is only kept for a visit's page.
    #[serde(rename = "named")]
    Named {
        /// Who they are now.
        participants: Vec<Arrival>,
    },
    /// A later camera records the call that started unrecorded at `time_ms`. It too is only kept for the visit.
    #[serde(rename = "recording")]
    Recording,
}

/// Someone who has begun to watch.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Arrival {
    /// As in the list of participants.
    pub id: u64,
    /// The viewer that its token names.
    pub viewer: Option<String>,
    /// The name that it gives.
    pub name: String,
    /// When it began, in milliseconds since 1970.
    pub joined_ms: u64,
    /// Present, and true, if this goes on from a stay that had timed out while its relay could not report.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub resumed: bool,
}

/// One stay in a call, through however many relays.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Departure {
    /// Who it was, and when it began.
    #[serde(flatten)]
    pub arrival: Arrival,
    /// How long it lasted.
    pub seconds: f64,
    /// Whether the viewer fell silent, and did not leave or see the call end.
    pub timed_out: bool,
    /// Present, and true, if it has timed out although a relay that may know more could not report.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub unheard: bool,
    /// `websocket` if any of it went that way, and otherwise `quic`.
    pub transport: String,
    /// The relays that served it, in order.
    pub relays: Vec<u32>,
    /// What it was sent.
    #[serde(flatten)]
    pub traffic: Traffic,
}

/// What someone has used beyond the stays that have been told.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Addition {
    /// As in the list of participants.
    pub id: u64,
    /// The viewer that its token names.
    pub viewer: Option<String>,
    /// How much longer it watched.
    pub seconds: f64,
    /// What more it was sent.
    pub bytes: u64,
    /// When it began to watch. Present only if no `participants.joined` has told of it, and no `call.ended` counts it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub joined_ms: Option<u64>,
}

/// What a call has used between its start and its end.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct CallUsage {
    /// The `time_ms` of its start.
    pub started_ms: u64,
    /// For how long its camera was sending.
    pub live_seconds: f64,
    /// How many stays it had.
    pub participants: u64,
    /// The sum of their `seconds`.
    pub participant_seconds: f64,
    /// What all of them were sent.
    #[serde(flatten)]
    pub traffic: Traffic,
    /// Present, and true, if any of its cameras recorded.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub record: bool,
    /// Present, and true, if reports or events were lost while the call was under way.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub may_be_short: bool,
    /// Present, and true, if it has been ended because its camera's relays could not report for two minutes.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub unheard: bool,
}

/// What viewers were sent, and how that looked. Freezes and turns are by their own word.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Traffic {
    /// The camera's pictures and sound.
    pub bytes: u64,
    /// The share of their packets that was lost, from 0 to 1. TCP hides its losses.
    pub loss: f64,
    /// How often a viewer turned to another relay.
    pub relay_changes: u64,
    /// Waits of over 500 ms for a picture. One ends when the viewer is told that the camera is away.
    pub freezes: u64,
    /// How long they took in all.
    pub frozen_ms: u64,
    /// Turns of the view.
    pub turns: u64,
    /// How many of them were sharp within 150 ms.
    pub turns_in_time: u64,
}

impl From<Counts> for Traffic {
    fn from(counts: Counts) -> Self {
        let Counts { bytes, relay_changes, freezes, frozen_ms, turns, turns_in_time, .. } = counts;
        let loss = counts.lost_packets as f64 / counts.packets.max(1) as f64;
        Self { bytes, loss, relay_changes, freezes, frozen_ms, turns, turns_in_time }
    }
}

/// A recording, with the fields that its listing gives it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct FinishedRecording {
    /// Its id.
    pub id: u64,
    /// When it began, in milliseconds since 1970.
    pub began_ms: u64,
    /// When it ended, likewise.
    pub end_ms: u64,
    /// How long it plays.
    pub seconds: f64,
    /// Whether it lacks no frame.
    pub whole: bool,
}
