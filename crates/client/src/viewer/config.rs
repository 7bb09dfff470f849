//! What a viewer is told when it starts.

use std::net::SocketAddr;

use panorelay_proto::call::CallName;
use panorelay_proto::units::TimeDelta;
use panorelay_proto::wire::Limits;

use crate::playout::Delay;

/// What a viewer is told when it starts.
#[derive(Clone)]
pub struct Config {
    /// Addresses of any relays of the cluster. With several, it starts even if some are dead.
    pub entries: Vec<SocketAddr>,
    /// How it finds a first relay, and another when both of its own have failed.
    pub discovery: Discovery,
    /// The call.
    pub call: CallName,
    /// What gives it the right to watch.
    pub token: String,
    /// The width and height of its viewport.
    pub fov_deg: [u8; 2],
    /// What its device can use.
    pub limits: Limits,
    /// The most that it wants to be sent, in kbit/s over any ten seconds.
    pub max_kbps: Option<u32>,
    /// The playout delay that its page asks for.
    pub delay: Delay,
    /// How long after it is due a picture reaches the screen. The longest playout delay is so much shorter.
    pub render_delay: TimeDelta,
    /// Whether it takes the picture. A guide's phone, which shares the camera's uplink, does not.
    pub video: bool,
    /// Whether it keeps a standby. Only tests of the judge go without.
    pub standby: bool,
    /// Should differ from viewer to viewer, so that they do not all retry at once.
    pub seed: u64,
}

/// How a viewer finds a relay that is alive.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Discovery {
    /// It dials [`Config::entries`] in turn, many times a second.
    Dial,
    /// It first asks by [`Net::probe`](panorelay_proto::machine::Net::probe), because browsers penalise handshakes that fail.
    Probe {
        /// Whether it must ask by HTTPS, which only relays with a certified name can answer.
        secure: bool,
    },
}

impl Config {
    /// A viewer with a view of 90 degrees each way and a standby.
    pub fn new(entries: Vec<SocketAddr>, call: CallName, token: String, seed: u64) -> Self {
        Self {
            entries,
            discovery: Discovery::Dial,
            call,
            token,
            fov_deg: [90, 90],
            limits: Limits::default(),
            max_kbps: None,
            delay: Delay::Auto,
            render_delay: TimeDelta::ZERO,
            video: true,
            standby: true,
            seed,
        }
    }
}
