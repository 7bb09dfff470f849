//! The part of a scenario that describes viewers: cohorts, their heads and their links.

pub use panorelay_client::playout::Delay;
use serde::{Deserialize, Serialize};

use super::Range;

/// One kind of viewer.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Cohort {
    /// Its weight among the call's cohorts.
    pub share: f64,
    /// The viewport's width and height, drawn for each viewer.
    pub fov_deg: [Range; 2],
    /// Reports a second.
    pub gaze_hz: f64,
    /// The most tracks that a viewer decodes for one frame, the base included.
    pub decoders: Option<usize>,
    /// Each viewer's budget. The lower holds if the call has one too.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub max_mbps: Option<f64>,
    /// Whether its devices can decode the camera's own stream.
    pub original: bool,
    /// The playout delay that the page asks for.
    pub delay: Delay,
    /// What carries its connections.
    pub transport: Transport,
    /// How its heads move.
    pub head: Head,
    /// The link that all of a viewer's connections share.
    pub link: Link,
}

impl Default for Cohort {
    fn default() -> Self {
        Self {
            share: 1.0,
            fov_deg: [Range::exactly(90.0); 2],
            gaze_hz: 60.0,
            decoders: None,
            max_mbps: None,
            original: true,
            delay: Delay::Auto,
            transport: Transport::Quic,
            head: Head::default(),
            link: Link::default(),
        }
    }
}

/// What carries a viewer's connections.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Transport {
    /// QUIC's datagrams.
    Quic,
    /// WebSockets over TLS and real TCP, which only `bench` can play.
    #[cfg(target_os = "linux")]
    WebSocket,
}

impl Transport {
    /// Whether it needs the kernel's TCP.
    pub fn is_tcp(self) -> bool {
        self != Self::Quic
    }
}

/// Recorded heads, or a model of one.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Head {
    /// A folder of traces, under `--traces`.
    pub traces: Option<String>,
    /// [`Model::Snap`] if there are no traces either.
    pub model: Option<Model>,
    /// The mean rest between turns.
    pub every_s: Range,
    /// How far a turn goes.
    pub turn_deg: Range,
    /// How long a turn takes.
    pub turn_ms: Option<Range>,
    /// How the speed varies within a turn.
    pub curve: TurnCurve,
    /// The standard deviation of the error in each sample of the gaze that the viewer is given.
    pub noise_deg: f64,
}

impl Default for Head {
    fn default() -> Self {
        let (every_s, turn_deg) = (Range::exactly(2.5), Range { low: 70.0, high: 150.0 });
        Self {
            traces: None,
            model: None,
            every_s,
            turn_deg,
            turn_ms: None,
            curve: TurnCurve::Jerk,
            noise_deg: 0.0,
        }
    }
}

/// The speed profile of a made-up turn.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum TurnCurve {
    /// Minimum jerk, as a head moves (Flash and Hogan, 1985).
    Jerk,
    /// One speed and then a dead stop, as a mouse drags.
    Drag,
    /// Fastest at the start and slowing evenly to rest, as a finger flings.
    Fling,
}

/// A made-up head.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Model {
    /// Rests, then turns.
    Snap,
    /// Turns without resting.
    Wander,
    /// Never moves, but in a storm.
    Still,
}

/// A viewer's link or a camera's uplink.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Link {
    /// A folder of traces, under `--traces`.
    pub traces: Option<String>,
    /// The rate is drawn from it, or the trace is clamped to it.
    pub mbps: Option<Range>,
    /// The rate is drawn anew after so long; once without it.
    pub swing_s: Option<Range>,
    /// The round trip when nothing is queued.
    pub rtt_ms: Range,
    /// The round trip is drawn anew after so long; once without it.
    pub rtt_swing_s: Option<Range>,
    /// Each way, a packet takes up to so much longer.
    pub jitter_ms: Range,
    /// The share of packets lost each way.
    pub loss: Range,
    /// The mean run of lost packets.
    pub loss_burst: Range,
    /// A packet that finds this much queue is dropped.
    pub buffer_ms: Range,
    /// How many viewers are behind each link, with one queue.
    pub shared: usize,
    // Gains a harder link, which found a real fault: 28% of turns were sharp in time behind a
    // policer, and 99% once that was mended. Off because most links queue. Turn it on after a
    // change to congestion control. See journal/congestion-control.md.
    /// Whether the link is a token bucket of `buffer_ms` that drops, and never queues.
    pub policed: bool,
    /// What the link carries in this time passes at once after a lull, as through a shaper's token bucket.
    pub bucket_ms: u32,
    /// Whether the bottleneck is at the receiver's end, as a viewer's radio is, and not at the sender's.
    pub last_hop: bool,
    /// Whether the delay of the way back wanders too.
    pub wanders_back: bool,
    /// The share of packets that are held 10 ms longer each way, so that others pass them.
    pub reorder: Range,
    /// Each way, packets are handed over only at multiples of this time.
    pub batch_ms: Range,
    /// Each way, the mean of an extra delay that moves evenly between exponential draws 50 ms apart.
    pub wander_ms: Range,
    /// A gap begins after each draw from this: a Wi-Fi scan, or a satellite's handover.
    pub gap_every_s: Option<Range>,
    /// How long each gap is. Packets that would arrive in it, either way, arrive at its end.
    pub gap_ms: Range,
    /// The share of those packets that are lost instead.
    pub gap_loss: Range,
    /// On the way back, an upload's queue grows evenly to this in each 4 s, and is then empty again.
    pub back_queue_ms: Range,
}

impl Default for Link {
    fn default() -> Self {
        Self {
            traces: None,
            mbps: None,
            swing_s: None,
            rtt_ms: Range::exactly(20.0),
            jitter_ms: Range::exactly(0.0),
            loss: Range::exactly(0.0),
            loss_burst: Range::exactly(1.0),
            buffer_ms: Range::exactly(200.0),
            rtt_swing_s: None,
            shared: 1,
            policed: false,
            bucket_ms: 0,
            last_hop: false,
            wanders_back: true,
            reorder: Range::exactly(0.0),
            batch_ms: Range::exactly(0.0),
            wander_ms: Range::exactly(0.0),
            gap_every_s: None,
            gap_ms: Range::exactly(100.0),
            gap_loss: Range::exactly(0.0),
            back_queue_ms: Range::exactly(0.0),
        }
    }
}
