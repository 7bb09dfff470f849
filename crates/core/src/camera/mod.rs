//! A camera: it chooses its call's two homes, and sends them its units.

use std::net::SocketAddr;
use std::ops::Range;
use std::sync::Arc;

use crate::call::CallName;
use crate::machine::{ConnId, Event, Machine, Net};
use crate::member::RelayId;
use crate::quantity::Time;
use crate::take::Take;
use crate::unit::{Frame, Track, Unit};
use crate::wire::Refusal;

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
    /// Whether the take is to be recorded.
    pub record: bool,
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
    /// Two relays have synced this frame and all that is needed to decode it.
    Saved {
        /// The frame.
        frame: Frame,
        /// The relays.
        holders: [RelayId; 2],
    },
    /// These frames were dropped unsaved, because the camera could keep no more.
    GaveUp(Range<Frame>),
    /// A home will not save frames at present. The call goes on, and they are kept for later.
    NotSaving {
        /// Which.
        relay: RelayId,
        /// Its reason, for people.
        why: String,
    },
    /// The next unit of this track should be a keyframe.
    KeyframeWanted(Track),
    /// The cluster will not have it. It has stopped.
    Refused(Refusal),
}

/// One take's publisher.
pub struct Camera {
    outputs: Vec<Output>,
}

impl Camera {
    /// A camera that dials when first woken.
    pub fn new(_now: Time, _config: Config) -> Self {
        Self { outputs: Vec::new() }
    }

    /// Takes units of one frame, as the encoder finishes them. They leave at the next wake.
    pub fn push(&mut self, _now: Time, _units: impl IntoIterator<Item = Arc<Unit>>) {}

    /// Ends the take, once all that was pushed has been delivered.
    pub fn finish(&mut self, _now: Time) {}

    /// Whether it has finished or been refused, and has no more to do.
    pub fn is_done(&self) -> bool {
        false
    }

    /// What has happened since this was last called.
    pub fn outputs(&mut self) -> impl Iterator<Item = Output> + '_ {
        self.outputs.drain(..)
    }
}

impl Machine for Camera {
    fn handle(&mut self, _now: Time, _conn: ConnId, _event: Event<'_>, _net: &mut dyn Net) {}

    fn wake(&mut self, _now: Time, _net: &mut dyn Net) {}

    fn deadline(&self) -> Time {
        Time::NEVER
    }
}
