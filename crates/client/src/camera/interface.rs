//! What a camera is told by the program around it, and what it tells that program.

use std::net::SocketAddr;
use std::ops::Range;

use panorelay_proto::call::CallName;
use panorelay_proto::catalog::UplinkSummary;
use panorelay_proto::member::RelayId;
use panorelay_proto::recording::{FrameSet, RecordMode, StreamId, TakeSecret};
use panorelay_proto::room::Voice;
use panorelay_proto::take::Take;
use panorelay_proto::unit::{Frame, Level, TakeId};
use panorelay_proto::units::Time;
use panorelay_proto::wire::Refusal;

/// What a camera is told when it starts.
#[derive(Clone)]
pub struct Config {
    /// Addresses of any relays of the cluster. With several, it starts even if some are dead.
    pub entries: Vec<SocketAddr>,
    /// The call.
    pub call: CallName,
    /// What gives it the right to publish.
    pub token: String,
    /// What it will send. The take's number must exceed that of the call's earlier takes.
    pub take: Take,
    /// What proves the take to be this camera's. Nobody else may know it, or be able to guess it.
    pub secret: TakeSecret,
    /// Whether the take is to be recorded, and at which level.
    pub record: RecordMode,
    /// The stream that the take is made of, if that has a name.
    pub stream: Option<StreamId>,
}

/// What a camera tells the program around it.
#[derive(Clone, Debug, PartialEq)]
pub enum Output {
    /// Its homes are now these.
    Homes {
        /// The one that gets every track.
        ingest: RelayId,
        /// The other: the recorder, if the take is recorded.
        second: Option<RelayId>,
    },
    /// What the uplink carries, or what is left out, has changed.
    Uplink(UplinkSummary),
    /// Two relays have synced these frames and all that is needed to decode them. They are never given
    /// up, and are saved once the catalog says so.
    Held {
        /// Their take.
        take: TakeId,
        /// The frames.
        frames: FrameSet,
        /// The relays.
        holders: [RelayId; 2],
    },
    /// Two relays hold this frame, and the catalog says so.
    Saved {
        /// Its take.
        take: TakeId,
        /// The frame.
        frame: Frame,
        /// The level of its tiles; none if the uplink carried only the base and the sound.
        level: Option<Level>,
        /// The relays.
        holders: [RelayId; 2],
    },
    /// These frames were dropped unsaved, because the camera could keep no more.
    GaveUp {
        /// Their take.
        take: TakeId,
        /// The frames.
        frames: Range<Frame>,
    },
    /// A take has been deleted, and nothing more of it is saved.
    Deleted {
        /// The take.
        take: TakeId,
        /// Its stream, if that has been deleted whole. The catalog then refuses every later take of it.
        stream: Option<StreamId>,
        /// How many frames were dropped that had not been saved yet.
        unsaved: usize,
    },
    /// A home will not save frames at present. The call goes on, and they are kept for later.
    NotSaving {
        /// The relay.
        relay: RelayId,
        /// Its reason, for people.
        why: String,
    },
    /// A participant's voice has arrived at this time, to be recorded.
    Voice(Time, Voice),
    /// Relays turn its take away for now, as when they are full or its token is revoked in mid-call. It
    /// keeps the frames, and goes on dialling.
    Denied(Refusal),
    /// The cluster will not have its take live. It has stopped, unless it has a recording to save.
    Refused(Refusal),
    /// This stream was accepted after its call had been ended, so nothing of it is to be saved. The refusal follows.
    TooLate(StreamId),
}

/// How many of a camera's frames are neither saved nor given up, by where they are.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Unsaved {
    /// Those that would be lost with the process.
    pub in_memory: usize,
    /// Those that wait in the spool.
    pub spooled: usize,
    /// Those that two relays hold, and that the catalog has yet to confirm.
    pub unconfirmed: usize,
}

impl std::iter::Sum for Unsaved {
    fn sum<I: Iterator<Item = Self>>(takes: I) -> Self {
        takes.fold(Self::default(), |sum, take| Self {
            in_memory: sum.in_memory + take.in_memory,
            spooled: sum.spooled + take.spooled,
            unconfirmed: sum.unconfirmed + take.unconfirmed,
        })
    }
}
