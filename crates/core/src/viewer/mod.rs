//! A viewer: an edge, a standby, and the screen that they feed.

use std::net::SocketAddr;

use crate::call::CallName;
use crate::machine::{ConnId, Event, Machine, Net};
use crate::member::RelayId;
use crate::quantity::{Rate, Span, Time};
use crate::sphere::Gaze;
use crate::take::Take;
use crate::unit::{Frame, Level, TakeId, Unit};
use crate::wire::Refusal;

/// What a viewer is told when it starts.
#[derive(Clone)]
pub struct Config {
    /// Addresses of any relays of the cluster. With several, it starts even if some are dead.
    pub entries: Vec<SocketAddr>,
    /// The call.
    pub call: CallName,
    /// What gives it the right to watch.
    pub token: String,
    /// The width and height of its viewport.
    pub fov_deg: [u8; 2],
    /// The most tiles that it can decode at once; 0 for no limit.
    pub decoders: u8,
    /// Whether it keeps a standby. Only tests of the judge go without.
    pub standby: bool,
    /// Should differ from viewer to viewer, so that they do not all retry at once.
    pub seed: u64,
}

impl Config {
    /// A viewer with a view of 90 degrees each way and a standby.
    pub fn new(entries: Vec<SocketAddr>, call: CallName, token: String, seed: u64) -> Self {
        Self { entries, call, token, fov_deg: [90, 90], decoders: 0, standby: true, seed }
    }
}

/// What a viewer tells the program around it.
#[derive(Clone, Debug, PartialEq)]
pub enum Output {
    /// It has been admitted, and seated on this relay.
    Admitted(RelayId),
    /// Its media now comes from this relay.
    Moved(RelayId),
    /// This relay is now its standby.
    Standby(RelayId),
    /// It was not admitted. If the refusal has a time to retry, it tries again then.
    Refused(Refusal),
    /// It had been admitted, and a relay has now refused it.
    Dropped(Refusal),
    /// The call has no camera at the moment.
    Waiting,
    /// The camera has finished. A later take would still be shown.
    Ended,
    /// A take begins.
    Take(Take),
    /// A unit arrived whole, with a good checksum.
    Unit(Unit),
    /// A frame is shown now.
    Picture(Picture),
}

/// One composed frame.
#[derive(Clone, Debug, PartialEq)]
pub struct Picture {
    /// Its take.
    pub take: TakeId,
    /// Its frame.
    pub frame: Frame,
    /// When it was captured, on the camera's clock.
    pub captured: Time,
    /// Each tile's level; none where the base shows.
    pub levels: Vec<Option<Level>>,
}

/// One watcher of one call.
pub struct Viewer {
    outputs: Vec<Output>,
}

impl Viewer {
    /// A viewer that dials when first woken.
    pub fn new(_now: Time, _config: Config) -> Self {
        Self { outputs: Vec::new() }
    }

    /// Takes a sample of the head. Its report leaves at the next wake, which is due at once.
    pub fn look(&mut self, _now: Time, _gaze: Gaze) {}

    /// Notes how long a turn took to become sharp, for the relay's metrics.
    pub fn turned(&mut self, _sharp_after: Span) {}

    /// Closes its connections, for good.
    pub fn leave(&mut self, _net: &mut dyn Net) {}

    /// The link's rate, as it sees it.
    pub fn rate(&self) -> Rate {
        Rate::ZERO
    }

    /// What has happened since this was last called.
    pub fn outputs(&mut self) -> impl Iterator<Item = Output> + '_ {
        self.outputs.drain(..)
    }
}

impl Machine for Viewer {
    fn handle(&mut self, _now: Time, _conn: ConnId, _event: Event<'_>, _net: &mut dyn Net) {}

    fn wake(&mut self, _now: Time, _net: &mut dyn Net) {}

    fn deadline(&self) -> Time {
        Time::NEVER
    }
}
