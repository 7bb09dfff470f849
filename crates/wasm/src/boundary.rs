//! All that crosses between the viewer and the browser, and its encoding.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use panorelay_client::playout::Delay;
use panorelay_client::viewer::replay::{Command, ReplayEvent};
use panorelay_proto::access::Ticket;
use panorelay_proto::catalog::UplinkSummary;
use panorelay_proto::machine::{ConnId, Host, Net, StreamState};
use panorelay_proto::member::{Endpoint, RelayId};
use panorelay_proto::replay::Subject;
use panorelay_proto::room::{CallMarks, ParticipantId, Presence, RoomView, Ruling};
use panorelay_proto::sphere::{self, Projection};
use panorelay_proto::take::Take;
use panorelay_proto::unit::{Frame, MAX_CHAIN_FRAMES, TakeId, Track};
use panorelay_proto::units::{Rate, Time};
use panorelay_proto::wire::{Datagram, Message, SeatPage, SeatQuery, SnapshotRequest};
use serde::{Deserialize, Serialize};

pub use crate::status::{Cause, Status};

/// The least that QUIC promises for a datagram, less WebTransport's header.
const MAX_DATAGRAM_BYTES: usize = 1150;

/// What the browser tells the viewer, besides the bytes that arrive.
#[derive(Debug, Deserialize)]
#[serde(rename_all = "camelCase")]
pub enum Input {
    /// Watch a call.
    Join(Invitation),
    /// A connection's handshake has finished.
    Opened(u64, Traits),
    /// A connection has ended, or never opened.
    Closed(u64),
    /// An [`Output::Probe`] has ended.
    Probed {
        /// Its number.
        probe: usize,
        /// The body of the answer; empty if there was none.
        body: String,
    },
    /// A sample of the head and the window.
    Look(Look),
    /// A turn became sharp after so many milliseconds.
    Turned(f64),
    /// The user takes part in the call.
    Room(RoomInput),
    /// Fetch a snapshot, in place of any that is under way.
    Snapshot(SnapshotRequest),
    /// The user controls the recording that is played.
    #[cfg_attr(all(target_family = "wasm", not(feature = "replay")), serde(skip))]
    Replay(Command),
    /// The user leaves the call.
    Leave,
    /// The page is closed or reloaded.
    StepOut,
    /// The deadline has come.
    Wake,
}

/// How an open connection carries datagrams.
#[derive(Debug, Default, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Traits {
    /// Whether they come in order and are never lost, as on TCP.
    pub is_stream: bool,
    /// The size of the largest that the browser sends, if it has a limit.
    pub max_datagram: Option<usize>,
}

/// What the user says or does in the call.
#[derive(Debug, Deserialize)]
#[serde(rename_all = "camelCase")]
pub enum RoomInput {
    /// Its entry in the list of participants.
    Presence(Presence),
    /// 20 ms of its voice.
    Voice {
        /// When it was spoken, in steps of 20 ms.
        index: u32,
        /// Mono Opus.
        packet: Vec<u8>,
    },
    /// It sends the JSON of a message. Answered by [`Output::Said`].
    Say(String),
    /// It points at a spot.
    Point(Gaze),
    /// As a guide, it turns everyone to a spot.
    LookHere(Gaze),
    /// As a guide, it locks or unlocks the call.
    Lock(bool),
    /// As a guide, it ends the call.
    End,
    /// As a guide, it looks for seats. Answered by [`Output::Seats`].
    FindSeats(SeatQuery),
    /// As a guide, it decides about a participant.
    Rule {
        /// Whom the ruling is about.
        participant: ParticipantId,
        /// What it decides.
        ruling: Ruling,
    },
}

/// Which call to watch, and how.
#[derive(Debug, Deserialize)]
pub struct Invitation {
    /// The call's name, not yet checked.
    pub call: String,
    /// What gives the right to watch it.
    pub token: String,
    /// Whether relays are reached by HTTPS.
    pub secure: bool,
    /// How far behind the camera to play.
    pub delay: Delay,
    /// The budget to ask for.
    pub max_kbps: Option<u32>,
    /// Whether to take the picture.
    pub video: bool,
    /// The recording to play, in place of the live picture.
    #[serde(default)]
    #[cfg_attr(all(target_family = "wasm", not(feature = "replay")), serde(skip))]
    pub replay: Option<Subject>,
    /// A random number.
    pub seed: u64,
    /// What the page's last viewer had learned.
    #[serde(default)]
    pub memory: Memory,
}

/// What a viewer has learned, from which the page's next one starts.
#[derive(Debug, Default, Deserialize, Serialize)]
pub struct Memory {
    /// Its proof of admission.
    pub ticket: Option<Ticket>,
    /// The relays that it knows.
    pub endpoints: Vec<Endpoint>,
}

/// A sample of the head and the window.
#[derive(Debug, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Look {
    /// When the gaze was sampled.
    pub at: Time,
    /// Where the head pointed then.
    pub gaze: Gaze,
    /// The width and height of the viewport, in degrees.
    pub fov: [f32; 2],
    /// What the device can use.
    pub limits: Limits,
    /// Where a fling will end.
    pub stop: Option<Stop>,
}

/// Where a head points.
#[derive(Clone, Copy, Debug, Deserialize, Serialize)]
#[serde(rename_all = "camelCase")]
pub struct Gaze {
    yaw_deg: f32,
    pitch_deg: f32,
}

impl From<sphere::Gaze> for Gaze {
    fn from(sphere::Gaze { yaw_deg, pitch_deg }: sphere::Gaze) -> Self {
        Self { yaw_deg, pitch_deg }
    }
}

impl From<Gaze> for sphere::Gaze {
    fn from(gaze: Gaze) -> Self {
        Self::new(gaze.yaw_deg, gaze.pitch_deg)
    }
}

/// The end of a movement that the page itself animates.
#[derive(Debug, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Stop {
    /// Where the view will come to rest.
    pub gaze: Gaze,
    /// How long after the sample.
    pub in_ms: f64,
}

/// [`panorelay_proto::wire::Limits`] in JavaScript's numbers, which are rounded to fit.
#[derive(Debug, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Limits {
    /// Video decoders, the base's included.
    pub decoders: f32,
    /// Levels that it can decode, from the lowest up.
    pub levels: f32,
    /// The most detail that the window can show.
    pub pixels_per_deg: f32,
    /// 0 unless it can show the camera's own stream.
    pub original: f32,
}

/// What the viewer has the browser do, or tells it. Some come with bytes.
#[derive(Debug, Serialize)]
#[serde(tag = "type", rename_all = "camelCase", rename_all_fields = "camelCase")]
pub enum Output<'a> {
    /// Start a connection.
    Dial {
        /// Its number.
        conn: u64,
        /// Where to.
        endpoint: &'a Endpoint,
    },
    /// End a connection.
    Close {
        /// The connection.
        conn: u64,
    },
    /// Send the bytes, one message after its length, on a connection's stream.
    Send {
        /// The connection.
        conn: u64,
    },
    /// Send the bytes as a datagram.
    Datagram {
        /// On which connection.
        conn: u64,
    },
    /// Request `/entry`, and answer with [`Input::Probed`].
    Probe {
        /// The number to answer with.
        probe: usize,
        /// From which relay; none for the host that the page named.
        endpoint: Option<&'a Endpoint>,
        /// Whether to use the sockets of requests with cookies.
        with_credentials: bool,
    },
    /// How the viewer stands with its call has changed.
    Status {
        /// To what.
        status: Status,
        /// Why it is refused, if that is known.
        cause: Option<Cause>,
    },
    /// A take has begun while the viewer heard no relay, so it may have missed the call's end.
    Missed,
    /// Whether the call is recorded or locked has changed.
    Call(CallMarks),
    /// The seats that a guide has looked for.
    Seats {
        /// One page of them.
        page: &'a SeatPage,
    },
    /// What the viewer has learned has changed.
    Memory {
        /// To what.
        memory: &'a Memory,
    },
    /// The last input could not be read, and has had no effect.
    BadInput,
    /// The state of the network, a few times a second.
    Link {
        /// The relay that sends the picture.
        relay: Option<Relay>,
        /// The relay that would take over.
        standby: Option<Relay>,
        /// The relay's estimate of the link's bandwidth.
        rate: Rate,
        /// What the camera's uplink carries, once the camera has said.
        uplink: Option<&'a UplinkSummary>,
    },
    /// The list of participants has changed.
    Room {
        /// To what.
        view: &'a RoomView,
    },
    /// The bytes are 20 ms of somebody's voice.
    Voice {
        /// The speaker.
        from: ParticipantId,
        /// When it was spoken, in steps of 20 ms.
        index: u32,
    },
    /// The bytes are the JSON of a post.
    Post,
    /// The bytes say why the user's message has failed. There are none if it is confirmed.
    Said,
    /// Somebody points at a spot.
    Pointer {
        /// Who.
        from: ParticipantId,
        /// Where.
        spot: Gaze,
    },
    /// A guide turns everyone to a spot.
    LookHere {
        /// Who.
        from: ParticipantId,
        /// Where.
        spot: Gaze,
    },
    /// There is news of the recording that is played.
    #[cfg_attr(all(target_family = "wasm", not(feature = "replay")), serde(skip))]
    Replay {
        /// What it is.
        event: &'a ReplayEvent,
    },
    /// A take begins.
    Take(TakeInfo<'a>),
    /// The bytes are a whole unit, with a good checksum.
    Unit {
        /// Its track.
        track: Track,
        /// Its frame.
        frame: Frame,
        /// The frame that it is predicted from.
        parent: Option<Frame>,
    },
    /// A snapshot begins, or begins again from another relay.
    SnapshotSize {
        /// The bytes in all its units.
        size: u64,
    },
    /// The bytes are a unit of the snapshot. Each chain comes from its keyframe on.
    SnapshotUnit {
        /// Its track.
        track: Track,
        /// Its frame.
        frame: Frame,
        /// The frame that it is predicted from.
        parent: Option<Frame>,
    },
    /// A frame is due now.
    Picture {
        /// The frame's number.
        frame: Frame,
        /// For each tile, the index of the level to draw over the base, if any.
        levels: Vec<Option<usize>>,
    },
}

/// A relay that the viewer is connected to.
#[derive(Debug, Serialize)]
pub struct Relay {
    /// Its number.
    pub id: RelayId,
    /// The address of its shard.
    pub address: SocketAddr,
}

/// What decoding and drawing need to know of a [`Take`].
#[derive(Debug, Serialize)]
#[serde(rename_all = "camelCase")]
pub struct TakeInfo<'a> {
    id: TakeId,
    layout: LayoutInfo,
    fps: f64,
    base_rate: Rate,
    level_rates: [Rate; 3],
    codec: Option<&'a str>,
    width: u16,
    sound: bool,
    max_chain_frames: Frame,
}

/// A layout, spelt out, so that the browser need not know how tiles are arranged.
#[derive(Debug, Serialize)]
struct LayoutInfo {
    projection: Projection,
    /// Each tile's left, top, width and height in the picture, from 0 to 1.
    tiles: Vec<[f64; 4]>,
}

impl<'a> From<&'a Take> for TakeInfo<'a> {
    fn from(take: &'a Take) -> Self {
        let rect = |tile| {
            let [left, top, right, bottom] = take.layout.rect(tile);
            [left, top, right - left, bottom - top]
        };
        let tiles = take.layout.tiles().map(rect).collect();
        Self {
            id: take.id,
            layout: LayoutInfo { projection: take.layout.projection, tiles },
            fps: take.fps,
            base_rate: take.base_rate,
            level_rates: take.level_rates,
            codec: take.coded_pictures().map(|pictures| pictures.codec.as_str()),
            width: take.pictures.as_ref().map_or(0, |pictures| pictures.width),
            sound: take.sound,
            max_chain_frames: MAX_CHAIN_FRAMES,
        }
    }
}

/// The browser, as the viewer's [`Net`]. It gathers [`Output`]s: each is its JSON and then its
/// bytes, both after their length as four bytes, little-endian.
#[derive(Debug, Default)]
pub struct Outbox {
    bytes: Vec<u8>,
    dialled: u64,
    /// The connections that the viewer has not closed.
    pub(crate) connections: BTreeMap<ConnId, Connection>,
}

#[derive(Debug)]
pub(crate) struct Connection {
    pub address: SocketAddr,
    pub traits: Traits,
    /// What has come on its stream of a message that is not yet whole.
    pub unread: Vec<u8>,
}

impl Outbox {
    /// The outputs since it was last cleared.
    pub fn bytes(&self) -> &[u8] {
        &self.bytes
    }

    /// Forgets the outputs, once the browser has read them.
    pub fn clear(&mut self) {
        self.bytes.clear();
    }

    pub(crate) fn push(&mut self, output: &Output<'_>, bytes: &[u8]) {
        // With `expect`, the code that prints the error would be part of the player.
        let Ok(json) = serde_json::to_vec(output) else {
            unreachable!("outputs have only string keys")
        };
        for part in [&json, bytes] {
            self.bytes.extend_from_slice(&(part.len() as u32).to_le_bytes());
            self.bytes.extend_from_slice(part);
        }
    }
}

impl Net for Outbox {
    fn dial(&mut self, address: SocketAddr) -> ConnId {
        self.dial_endpoint(&Endpoint {
            relay: RelayId(0),
            address,
            shard: None,
            recorder_port: 0,
            web: None,
            unheard: false,
            same_zone: false,
        })
    }

    fn dial_endpoint(&mut self, endpoint: &Endpoint) -> ConnId {
        self.dialled += 1;
        let connection =
            Connection { address: endpoint.address, traits: Traits::default(), unread: Vec::new() };
        self.connections.insert(ConnId(self.dialled), connection);
        self.push(&Output::Dial { conn: self.dialled, endpoint }, &[]);
        ConnId(self.dialled)
    }

    fn probe(&mut self, probe: usize, Host { endpoint, with_credentials }: Host<'_>) {
        self.push(&Output::Probe { probe, endpoint, with_credentials }, &[]);
    }

    fn close(&mut self, conn: ConnId) {
        if self.connections.remove(&conn).is_some() {
            self.push(&Output::Close { conn: conn.0 }, &[]);
        }
    }

    fn send(&mut self, conn: ConnId, message: Message) {
        let mut bytes = Vec::new();
        message.encode(&mut bytes);
        self.push(&Output::Send { conn: conn.0 }, &bytes);
    }

    fn send_datagram(&mut self, conn: ConnId, mut datagram: Datagram<'_>) {
        let mut bytes = Vec::new();
        datagram.encode(&mut bytes);
        // A browser drops a larger one in silence. Each arrival takes a byte or more, and the first
        // up to five. The oldest have mostly been reported before.
        let excess = bytes.len().saturating_sub(self.max_datagram(conn));
        if let (Datagram::Report(report), 1..) = (&mut datagram, excess) {
            let arrivals = &mut report.arrivals;
            let dropped = (excess + 5).min(arrivals.times.len().saturating_sub(1));
            arrivals.times.drain(..dropped);
            arrivals.first += dropped as u64;
            bytes.clear();
            datagram.encode(&mut bytes);
        }
        self.push(&Output::Datagram { conn: conn.0 }, &bytes);
    }

    fn stream(&self, conn: ConnId) -> Option<StreamState> {
        self.connections.get(&conn)?.traits.is_stream.then_some(StreamState::UNKNOWN)
    }

    fn max_datagram(&self, conn: ConnId) -> usize {
        let stated = self.connections.get(&conn).and_then(|it| it.traits.max_datagram);
        stated.unwrap_or(MAX_DATAGRAM_BYTES).min(MAX_DATAGRAM_BYTES)
    }
}
