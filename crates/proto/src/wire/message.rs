//! The messages of a connection's one reliable stream: JSON, each after its length.

use serde::{Deserialize, Serialize};

use super::bytes::{CLUSTER_VERSION, Malformed, VERSION};
use super::{
    Block, Census, MigrationCause, Newcomer, Partner, Piece, Pull, Refusal, Route, SeatChange,
    SeatPage, SeatQuery, SwitchCause, Verdict,
};
use crate::access::{Ticket, Withdrawal};
use crate::call::{CallName, Homes};
use crate::catalog::{CatalogUpdate, UplinkSummary};
use crate::decisions::{Decisions, RunMark, SeatSet};
use crate::hosts::Testimony;
use crate::load::Load;
use crate::member::{Endpoint, RelayId};
use crate::overload::Overloaded;
use crate::post::Post;
use crate::recording::{RecorderMessage, TakeSecret};
use crate::replay::{ReplayMessage, Subject};
use crate::room::{
    CallMarks, ClockReading, ParticipantId, Presence, RoomState, RoomUpdate, Ruling, Turn,
};
use crate::take::Take;
use crate::unit::{Frame, TakeId, Track};
use crate::units::Rate;

/// The longest message that any peer reads.
pub const MAX_MESSAGE_BYTES: usize = 1 << 20;

/// The first byte of a [`Message::Piece`]. No JSON starts with it.
const PIECE: u8 = 0;

/// A control message: anything rare that must arrive.
///
/// A build for browsers has no JSON code for what viewers never send or get, which keeps it small.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(tag = "type", rename_all = "snake_case")]
pub enum Message {
    /// A viewer's first message. Without a ticket it asks to be admitted, and is answered by
    /// `Assignment`, `Waiting`, `Knocking` or `Refused`. With one it is answered by `Welcome`, and may
    /// send reports.
    #[cfg_attr(target_family = "wasm", serde(skip_deserializing))]
    Join {
        /// Who asks.
        #[serde(flatten)]
        hello: Hello,
        /// From `Assignment` or `Ticket`.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        ticket: Option<Ticket>,
    },
    /// A camera's first message. It is answered by `Candidates`, then by `Welcome` if this is the
    /// shard where the call would live, and by `Leave` if it is not. A full relay refuses it.
    #[cfg_attr(target_family = "wasm", serde(skip))]
    Publish {
        /// Who asks.
        #[serde(flatten)]
        hello: Hello,
        /// Whether the take is running already, so that even a full relay must take it.
        #[serde(default)]
        insist: bool,
        /// Whether the camera has frames to save, and so needs room at the recorder too.
        #[serde(default)]
        records: bool,
        /// From `Ticket`. It stands in for a token that has expired in mid-call.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        ticket: Option<Ticket>,
    },
    /// A relay's first message to another. The connection then serves one call.
    #[cfg_attr(target_family = "wasm", serde(skip))]
    Link {
        /// Who asks.
        #[serde(flatten)]
        hello: Hello,
        /// Which relay it is.
        relay: RelayId,
    },
    /// What [`Self::decode`] makes of a first message of another version, whatever its shape.
    OtherVersion {
        /// The version that it stated.
        version: u32,
    },

    /// To a viewer or a camera: this relay will serve it.
    #[cfg_attr(target_family = "wasm", serde(skip_serializing))]
    Welcome {
        /// Which relay this is.
        relay: RelayId,
    },
    /// To any peer: a refusal. The connection then closes.
    #[cfg_attr(target_family = "wasm", serde(skip_serializing))]
    Refused(Refusal),
    /// To a viewer or a camera: asks it to find another relay, like HTTP's GOAWAY. A client that
    /// was welcomed is served until it has.
    Leave,
    /// From a viewer whose page is closed or reloaded, which it cannot tell apart. It has left, but its room is
    /// kept for a moment.
    #[cfg_attr(target_family = "wasm", serde(skip_deserializing))]
    StepOut,
    /// To a viewer or a camera: a fresh ticket, to replace the last.
    #[cfg_attr(target_family = "wasm", serde(skip_serializing))]
    Ticket {
        /// The new ticket.
        ticket: Ticket,
        /// From a home that does not hear the other: the camera should show that one the ticket,
        /// for the guides' decisions in it.
        #[serde(default, skip_serializing_if = "std::ops::Not::not")]
        #[cfg_attr(target_family = "wasm", serde(skip))]
        pass_on: bool,
    },

    /// To a viewer: where to connect. The first endpoint is its edge, the second its standby. The
    /// answer to `Move` has at most as many as were asked for.
    #[cfg_attr(target_family = "wasm", serde(skip_serializing))]
    Assignment {
        /// Up to two endpoints, on different relays.
        endpoints: Vec<Endpoint>,
        /// The ticket that admits the viewer at those endpoints.
        ticket: Ticket,
        /// The call's take, if it has one.
        take: Option<Take>,
        /// The relay among those whose endpoint need not be dialled: a newcomer may send its
        /// `Join` with the ticket on this very connection.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        here: Option<RelayId>,
    },
    /// To a viewer: the take that media on this connection belongs to from now on.
    #[cfg_attr(target_family = "wasm", serde(skip_serializing))]
    Take(Take),
    /// To a viewer: what the camera's uplink carries, when that changes.
    #[cfg_attr(target_family = "wasm", serde(skip_serializing))]
    Uplink(UplinkSummary),
    /// To a viewer: the call has no camera at the moment. It should stay connected.
    Waiting,
    /// To a newcomer that has said who it is, twice a second: the call is locked, and the guide is
    /// being asked to let it in. It should stay connected.
    Knocking,
    /// To a viewer, before any picture or voice and at each change, and to a newcomer before each
    /// `Waiting`. It is left out while nothing is marked.
    #[cfg_attr(target_family = "wasm", serde(skip_serializing))]
    Marks(CallMarks),
    /// To a viewer: the camera has finished. If it stays connected, it gets any later take.
    #[cfg_attr(target_family = "wasm", serde(skip_serializing))]
    Ended {
        /// The take that is over. Another relay may have declared a later one already.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        take: Option<TakeId>,
    },
    /// From the ingest to a busy relay, and from there to one viewer: asks the viewer to replace
    /// that relay by another, once the other answers. The viewer may decline.
    #[cfg_attr(target_family = "wasm", serde(skip_serializing))]
    Migrate(Migration),
    /// To a viewer: how long media takes to reach its edge from the camera's region. It shortens its
    /// playout delay by that.
    #[cfg_attr(target_family = "wasm", serde(skip_serializing))]
    InterRegionDelay {
        /// One way, in milliseconds.
        ms: u16,
    },
    /// From a viewer with a ticket: it wants more endpoints. Answered by `Assignment`.
    #[cfg_attr(target_family = "wasm", serde(skip_deserializing))]
    Move(Constraints),
    /// From a viewer, to its standby: which relay is its edge, so that room is kept for it.
    #[cfg_attr(target_family = "wasm", serde(skip_deserializing))]
    Standby {
        /// The edge.
        beside: RelayId,
    },
    /// From a viewer, to its new edge: which relay it has left and why, for the log and the metrics.
    #[cfg_attr(target_family = "wasm", serde(skip_deserializing))]
    Switched {
        /// Its former edge.
        from: RelayId,
        /// Why it left that.
        cause: SwitchCause,
        /// Its first edge, if that was yet another. It is led back to the region of the first.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        first: Option<RelayId>,
    },
    /// The answer to `Standby`: where to dial if the edge and the standby both fail.
    #[cfg_attr(target_family = "wasm", serde(skip_serializing))]
    Fallbacks {
        /// A third relay of the region, and one each of other regions: at most [`Message::MAX_FALLBACKS`].
        endpoints: Vec<Endpoint>,
        /// Whether the first is in the region.
        has_near: bool,
    },
    /// From a viewer: how long its latest turns took to become sharp, for the relay's metrics.
    #[cfg_attr(target_family = "wasm", serde(skip_deserializing))]
    Turns {
        /// Each turn's time in milliseconds; 9,999 if it never became sharp.
        sharp_ms: Vec<u16>,
    },
    /// From a viewer: its waits of over 500 ms for a picture since it last said so, for its usage record.
    #[cfg_attr(target_family = "wasm", serde(skip_deserializing))]
    Freezes {
        /// How many there were.
        count: u32,
        /// How long they took in all.
        ms: u32,
    },
    /// From a viewer: asks for the relay's estimate of its bandwidth. Answered by `Estimate`.
    Gauge,
    /// To a viewer: the answer to `Gauge`.
    #[cfg_attr(target_family = "wasm", serde(skip_serializing))]
    Estimate {
        /// The relay's estimate of its link; 0 if it has sent nothing on it.
        rate: Rate,
    },

    /// From a viewer, to each of its relays: how it takes part in the call.
    #[cfg_attr(target_family = "wasm", serde(skip_deserializing))]
    Presence(Presence),
    /// From a guide, to each of its relays: a decision about a participant.
    #[cfg_attr(target_family = "wasm", serde(skip_deserializing))]
    Rule {
        /// Whom it is about.
        participant: ParticipantId,
        /// What it says.
        ruling: Ruling,
        /// The same at each relay, and when it is sent again.
        #[serde(default)]
        turn: Option<Turn>,
    },
    /// From a guide, to each of its relays: whether to keep newcomers out.
    #[cfg_attr(target_family = "wasm", serde(skip_deserializing))]
    Lock {
        /// Whether to.
        locked: bool,
        /// The same at each relay, and when it is sent again.
        #[serde(default)]
        turn: Option<Turn>,
        /// Whether it takes back a decision that may still be on its way, and so counts even if it changes nothing.
        #[serde(default)]
        undoes: bool,
    },
    /// From a guide, to each of its relays: ends the call for everyone.
    #[cfg_attr(target_family = "wasm", serde(skip_deserializing))]
    End {
        /// The same at each relay, and when it is sent again.
        #[serde(default)]
        turn: Option<Turn>,
    },
    /// From a guide: asks for some of the call's seats. Answered by `SeatPage`.
    #[cfg_attr(target_family = "wasm", serde(skip_deserializing))]
    FindSeats(SeatQuery),
    /// To a guide: the answer to `FindSeats`.
    #[cfg_attr(target_family = "wasm", serde(skip_serializing))]
    SeatPage(Box<SeatPage>),
    /// From a viewer, to its edge, until it is answered by `Said`: a message for others in the call.
    #[cfg_attr(target_family = "wasm", serde(skip_deserializing))]
    Say {
        /// A random number for its page, and one that grows with each message, from 1.
        turn: Turn,
        /// The number of its last message that was confirmed, or 0 if that is long ago.
        after: u32,
        /// The JSON of a [`Draft`](crate::post::Draft).
        draft: String,
    },
    /// To a viewer: the answer to `Say`.
    #[cfg_attr(target_family = "wasm", serde(skip_serializing))]
    Said {
        /// That of the `Say`.
        turn: Turn,
        /// The [code](crate::post::PostRefusal::code) of its refusal; none once two relays have it.
        refusal: Option<String>,
    },
    /// To a viewer that has sent its presence, from each of its relays: a post that it may read.
    #[cfg_attr(target_family = "wasm", serde(skip_serializing))]
    Heard {
        /// Its sender.
        from: ParticipantId,
        /// Its place among that sender's.
        turn: Turn,
        /// The JSON of a [`Post`].
        post: String,
    },
    /// From relay to relay: the next post on the sender's board.
    #[cfg_attr(target_family = "wasm", serde(skip))]
    Post {
        /// The post.
        post: Box<Post>,
        /// The run in which it was written.
        run: RunMark,
        /// Whether it has entered at the sender, which waits for `HasPost`.
        #[serde(default, skip_serializing_if = "std::ops::Not::not")]
        asks: bool,
    },
    /// From relay to relay: the answer to a `Post` that asks.
    #[cfg_attr(target_family = "wasm", serde(skip))]
    HasPost {
        /// The post's sender.
        from: ParticipantId,
        /// Its turn.
        turn: Turn,
    },
    /// To a viewer that has sent its presence: who is in the call.
    #[cfg_attr(target_family = "wasm", serde(skip_serializing))]
    Room(Box<RoomUpdate>),
    /// To a home: the sender's own viewers. From a home: everyone in the call.
    #[cfg_attr(target_family = "wasm", serde(skip))]
    RoomState(Box<RoomState>),
    /// From relay to relay: first on every link all the call's decisions, and then each new one.
    #[cfg_attr(target_family = "wasm", serde(skip))]
    Briefing {
        /// Some of them.
        decisions: Box<Decisions>,
        /// Given once the sender knows all the call's decisions.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        clock: Option<ClockReading>,
        /// Whether more of them follow at once.
        #[serde(default, skip_serializing_if = "std::ops::Not::not")]
        has_more: bool,
    },
    /// From relay to relay, after the first briefing and at each change: who may be serving the take.
    #[cfg_attr(target_family = "wasm", serde(skip))]
    Hosts(Box<Testimony>),
    /// To a home: first all the sender's seats, and then each change.
    #[cfg_attr(target_family = "wasm", serde(skip))]
    Seats {
        /// Each replaces the last about that seat and shard.
        changes: Vec<SeatChange>,
    },
    /// To a home, if a relay's first `Seats` were not all that it has, and again once they have all been sent.
    #[cfg_attr(target_family = "wasm", serde(skip))]
    MoreSeats {
        /// Whether some are still to come.
        has_more: bool,
    },
    /// From a home: what it makes of `Seats`.
    #[cfg_attr(target_family = "wasm", serde(skip))]
    Verdicts {
        /// Each with its shard and its seat.
        verdicts: Vec<(usize, ParticipantId, Verdict)>,
    },
    /// From a guide's relay to a home. Answered by `Census`.
    #[cfg_attr(target_family = "wasm", serde(skip))]
    AskCensus {
        /// Whether to include the seats that are held.
        with_seats: bool,
        /// How long ago the asker locked the call, if it has yet to name that lock's seats.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        lock_age_ms: Option<u32>,
    },
    /// From a home: the answer to `AskCensus`.
    #[cfg_attr(target_family = "wasm", serde(skip))]
    Census(Box<Census>),
    /// From one home of a call with a limit to the other. Answered by `Places`.
    #[cfg_attr(target_family = "wasm", serde(skip))]
    AskPlaces {
        /// How many places the sender counts as taken.
        taken: u32,
    },
    /// From a home: a part of the answer to `AskPlaces`.
    #[cfg_attr(target_family = "wasm", serde(skip))]
    Places {
        /// Some of the seats that it sees in use.
        seats: SeatSet,
        /// The last `taken` that it has been told, unless it knows of no limit.
        noted: Option<u32>,
        /// Whether further parts follow.
        has_more: bool,
    },
    /// From a guide's relay to a home: a guide's `FindSeats`. Answered by `Found`.
    #[cfg_attr(target_family = "wasm", serde(skip))]
    Find {
        /// The guide's shard, and its connection there.
        asker: (usize, u64),
        /// What it looks for.
        query: SeatQuery,
    },
    /// From a home: the answer to `Find`.
    #[cfg_attr(target_family = "wasm", serde(skip))]
    Found {
        /// That of the `Find`.
        asker: (usize, u64),
        /// What was found.
        page: Box<SeatPage>,
    },

    /// From a viewer, to its edge. It replaces any earlier one, and is answered by `SnapshotSize`.
    #[cfg_attr(target_family = "wasm", serde(skip_deserializing))]
    Snapshot(SnapshotRequest),
    /// To a viewer: its snapshot follows as `Piece`s, each chain from its keyframe on.
    #[cfg_attr(target_family = "wasm", serde(skip_serializing))]
    SnapshotSize {
        /// The size of all its units; 0 if the relay has no picture.
        bytes: u64,
    },

    /// To a camera: where its call should live, best first. Sent again when that changes.
    #[cfg_attr(target_family = "wasm", serde(skip))]
    Candidates {
        /// The relays' endpoints. Some may be dead.
        endpoints: Vec<Endpoint>,
        /// A number for the zone of each. It leaves out the last ones, if those are in other regions.
        #[serde(default)]
        zones: Vec<usize>,
    },
    /// From a camera to a home: units of this take that come on this connection are for the recorder
    /// alone, and have no part in the call. It replaces the last.
    #[cfg_attr(target_family = "wasm", serde(skip))]
    Backlog {
        /// The take, which is not live.
        take: TakeId,
        /// What proves the take to be the camera's.
        secret: TakeSecret,
    },
    /// From a home to the camera: whether it is cut off from all other relays. If it is, the camera
    /// should look for a better home. From any relay to a viewer who listens to voices, likewise: it
    /// should listen on its standby too.
    #[cfg_attr(target_family = "wasm", serde(skip_serializing))]
    Partitioned {
        /// True when the partition begins, and false when it ends.
        partitioned: bool,
    },
    /// From a relay to a camera: whether it is [overloaded](crate::overload).
    #[cfg_attr(target_family = "wasm", serde(skip))]
    Overloaded(Overloaded),
    /// From a camera to its homes, and from relay to relay: where the call lives.
    #[cfg_attr(target_family = "wasm", serde(skip))]
    Homes(Box<Homes>),
    /// From a camera to its homes, and from there to each relay that pulls tiles: the take's tracks.
    #[cfg_attr(target_family = "wasm", serde(skip))]
    Catalog(Box<CatalogUpdate>),
    /// From relay to relay, and from the ingest to the camera: the tracks that viewers are being
    /// sent, which go first when a link is short.
    #[cfg_attr(target_family = "wasm", serde(skip))]
    Watched {
        /// In ascending order.
        tracks: Vec<Track>,
        /// By tile, how many viewers are being sent it at any level. Zeros at the end are left out.
        viewers: Vec<u32>,
        /// The tracks above the low level that any viewer may soon want. The camera need not encode others.
        wanted: Vec<Track>,
        /// To a camera: each track whose last keyframe is before this frame should have another soon.
        #[serde(default, skip_serializing_if = "crate::room::is_default")]
        keyframes_from: crate::unit::Frame,
        /// From the second home to the camera: no tiles reach it from the ingest, so it needs its own copy.
        #[serde(default, skip_serializing_if = "crate::room::is_default")]
        stranded: bool,
    },

    /// From a relay that is about to pull, and from the second home to the camera: the frames that
    /// the sender holds already, which need not be sent when a track starts.
    #[cfg_attr(target_family = "wasm", serde(skip))]
    Holds(Holds),

    /// From relay to relay, twice a second or more: how busy the sender is.
    #[cfg_attr(target_family = "wasm", serde(skip))]
    Load(Load),
    /// From a relay whose trunks have gone unanswered: asks whether any relay still hears it.
    /// Answered by `Pong`.
    #[cfg_attr(target_family = "wasm", serde(skip))]
    Ping,
    /// From relay to relay: the answer to `Ping`.
    #[cfg_attr(target_family = "wasm", serde(skip))]
    Pong,
    /// From the relay that dialled: what to send it from now on.
    #[cfg_attr(target_family = "wasm", serde(skip))]
    Pull(Pull),
    /// To a relay that pulls: how media reaches it, and where it should pull instead.
    #[cfg_attr(target_family = "wasm", serde(skip))]
    Route(Route),
    /// To a home, from a relay that is not its child: neither need send heartbeats from now on.
    #[cfg_attr(target_family = "wasm", serde(skip))]
    Quiet {
        /// The [`Route::path`] by which that home's media reaches the sender. If empty, heartbeats resume.
        path: Vec<RelayId>,
    },
    /// To a home: one of the sender's children has fallen silent. From a home, to that relay and each
    /// below it: asks for another `Quiet`.
    #[cfg_attr(target_family = "wasm", serde(skip))]
    Suspect {
        /// The relay that may have died.
        relay: RelayId,
    },
    /// To a home: asks for an edge and a standby for a viewer. Answered by `Assigned`.
    #[cfg_attr(target_family = "wasm", serde(skip))]
    Assign {
        /// Matches the answer to the question.
        request_id: u64,
        /// Who the viewer is, if it has yet to be admitted.
        newcomer: Option<Newcomer>,
        /// The token that it comes by. The home may know of a withdrawal that the asker has yet to hear of.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        token: Option<String>,
        /// Which relays the viewer needs, and which to avoid.
        constraints: Constraints,
        /// How long it has waited, if the sender has had it from another relay. It then goes no further.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        forwarded_after_ms: Option<u16>,
    },
    /// From a home: the answer to `Assign`. No endpoints, for a newcomer, means that the cluster is
    /// full, or that the call's decisions keep it out.
    #[cfg_attr(target_family = "wasm", serde(skip))]
    Assigned {
        /// The `request_id` of the `Assign`.
        request_id: u64,
        /// The edge, unless the viewer has one, then the standby.
        endpoints: Vec<Endpoint>,
        /// The seat that a newcomer has been given.
        seat: Option<ParticipantId>,
    },
    /// From a home: the answer to an `Assign` for a call that has as many viewers as its owner allows.
    #[cfg_attr(target_family = "wasm", serde(skip))]
    AtLimit {
        /// The `request_id` of the `Assign`.
        request_id: u64,
    },
    /// From a home: the answer to an `Assign` whose token has been withdrawn.
    #[cfg_attr(target_family = "wasm", serde(skip))]
    Withdrawn {
        /// The `request_id` of the `Assign`.
        request_id: u64,
        /// How.
        how: Withdrawal,
    },
    /// To the ingest: asks for assignments for newcomers who are about to come. Answered by `Reserved`.
    #[cfg_attr(target_family = "wasm", serde(skip))]
    Reserve {
        /// For how many.
        count: u32,
        /// How many of the call's tokens the asker knows to be withdrawn. One that is behind is given none.
        withdrawn_tokens: usize,
    },
    /// From the ingest: the answer to `Reserve`, which may be for fewer newcomers or for none.
    #[cfg_attr(target_family = "wasm", serde(skip))]
    Reserved {
        /// The assignments.
        blocks: Vec<Block>,
        /// Whether newcomers are being refused for lack of room.
        is_full: bool,
    },
    /// From the ingest of a large call to each edge, every few seconds: where to find standbys without asking.
    #[cfg_attr(target_family = "wasm", serde(skip))]
    Partners {
        /// They replace the last.
        partners: Vec<Partner>,
    },

    /// To or from a viewer that plays a recording.
    #[cfg_attr(all(target_family = "wasm", not(feature = "replay")), serde(skip))]
    Replay(Box<ReplayMessage>),
    /// To or from a recorder. A shard only says where its relay's recorder is.
    #[cfg_attr(target_family = "wasm", serde(skip))]
    Recording(Box<RecorderMessage>),
    /// Part of a unit of a recording, or of a snapshot. Alone among messages, it is not JSON.
    #[serde(skip)]
    Piece(Piece),
}

/// What every first message carries.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Hello {
    /// [`VERSION`], or from a relay [`CLUSTER_VERSION`].
    pub version: u32,
    /// The call's name, not yet checked.
    pub call: String,
    /// What gives the right. Empty will do for a cluster without keys.
    #[serde(default)]
    pub token: String,
    /// A camera's proof that its take is its own.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[cfg_attr(target_family = "wasm", serde(skip))]
    pub secret: Option<TakeSecret>,
    /// Who a viewer is that asks to be admitted, and would knock at a locked call. A ticket that
    /// comes with this only says which seat the viewer has had, and stands in for its token.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub newcomer: Option<Box<Presence>>,
    /// The recording that a viewer plays, in place of the live picture.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[cfg_attr(all(target_family = "wasm", not(feature = "replay")), serde(skip))]
    pub replay: Option<Subject>,
    /// Whether it takes a long recording's time line [in parts](crate::replay::OutlinePart).
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    #[cfg_attr(all(target_family = "wasm", not(feature = "replay")), serde(skip))]
    pub outline_parts: bool,
    /// A budget that a viewer asks for, in kbit/s. It gets the least of this, its token's and its call's.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub max_kbps: Option<u32>,
}

impl Hello {
    /// A hello in this version.
    pub fn new(call: &CallName, token: &str) -> Self {
        let (call, token) = (call.to_string(), token.to_owned());
        let (secret, newcomer, replay, outline_parts, max_kbps) = Default::default();
        Self { version: VERSION, call, token, secret, newcomer, replay, outline_parts, max_kbps }
    }
}

impl std::fmt::Debug for Hello {
    fn fmt(&self, out: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(out, "Hello({:?}, version {})", self.call, self.version)
    }
}

/// What a viewer wants a snapshot of.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SnapshotRequest {
    /// The frame. If the relay no longer has it, the nearest is sent.
    pub frame: Frame,
    /// The tiles, each of which is sent at the best level that the relay has. So is the base.
    pub tiles: Vec<u8>,
}

/// How far a relay can decode each track.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Holds {
    /// Of which take.
    pub take: TakeId,
    /// By track, the newest frame that it holds with its whole chain.
    pub frames: Vec<Option<Frame>>,
}

/// One viewer's move to a lighter relay.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Migration {
    /// The relay to move to.
    pub endpoint: Endpoint,
    /// If it is a standby that should move: the edge that its viewer must be on.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub beside: Option<RelayId>,
    /// Why the viewer should move.
    pub cause: MigrationCause,
}

/// Which relays a viewer needs to be assigned, and which to avoid.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Constraints {
    /// The edge that the viewer is keeping, so that it needs only a standby. If none, it needs
    /// both.
    #[serde(default)]
    pub edge: Option<RelayId>,
    /// Relays that have failed it lately, to be used only for want of others: at most [`Self::MAX_AVOIDED`].
    #[serde(default)]
    pub avoid: Vec<RelayId>,
    /// Set if the viewer is served already, and should move only to a well-placed relay: one with room
    /// in this relay's region, and outside the zone of its `edge`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub only_near: Option<RelayId>,
}

impl Constraints {
    /// The most relays that a viewer may rule out.
    pub const MAX_AVOIDED: usize = 4;
}

impl Message {
    /// The first message of `relay` to another.
    pub fn link(hello: Hello, relay: RelayId) -> Self {
        Self::Link { hello: Hello { version: CLUSTER_VERSION, ..hello }, relay }
    }

    /// The most endpoints in [`Self::Fallbacks`].
    pub const MAX_FALLBACKS: usize = 3;
    /// The most turns that one [`Self::Turns`] holds.
    pub const MAX_TURNS: usize = 64;

    /// Appends its length, as four bytes in network order, and its JSON.
    pub fn encode(&self, out: &mut Vec<u8>) {
        let payload = self.encode_head(out);
        out.extend_from_slice(&payload);
    }

    /// As [`Self::encode`], but returns a piece's payload, which must follow, without copying it.
    pub fn encode_head(&self, out: &mut Vec<u8>) -> bytes::Bytes {
        if let Self::Piece(piece) = self {
            let len = 1 + piece.encoded_len() as u32;
            out.extend(len.to_be_bytes().into_iter().chain([PIECE]));
            return piece.encode_head(out);
        }
        // With `expect`, the code that prints the error would be part of the player.
        let Ok(json) = serde_json::to_vec(self) else {
            unreachable!("messages have only string keys")
        };
        out.extend_from_slice(&(json.len() as u32).to_be_bytes());
        out.extend_from_slice(&json);
        bytes::Bytes::new()
    }

    /// Reads the message that starts `bytes`, with how many it took. None until all have come.
    pub fn decode(bytes: &[u8]) -> Result<Option<(Self, usize)>, Malformed> {
        let Some((len, rest)) = bytes.split_first_chunk() else { return Ok(None) };
        let len = u32::from_be_bytes(*len) as usize;
        if len > MAX_MESSAGE_BYTES {
            return Err(Malformed("length of message"));
        }
        let Some(json) = rest.get(..len) else { return Ok(None) };
        if let [PIECE, piece @ ..] = json {
            return Ok(Some((
                Self::Piece(Piece::decode(piece, bytes::Bytes::copy_from_slice)?),
                4 + len,
            )));
        }
        let message = read_json(json).or_else(|| Self::other_version(json));
        Ok(Some((message.ok_or(Malformed("message"))?, 4 + len)))
    }

    /// Takes the first message off `bytes` without copying it, if it is a piece and all of it has come.
    /// The piece then keeps the whole of that buffer in memory.
    pub fn split_piece(bytes: &mut bytes::BytesMut) -> Result<Option<Self>, Malformed> {
        let Some((len, rest @ [PIECE, ..])) = bytes.split_first_chunk() else { return Ok(None) };
        let len = u32::from_be_bytes(*len) as usize;
        if !(1..=rest.len().min(MAX_MESSAGE_BYTES)).contains(&len) {
            return Ok(None);
        }
        let message = bytes.split_to(4 + len).freeze();
        Ok(Some(Self::Piece(Piece::decode(&message[5..], |it| message.slice_ref(it))?)))
    }

    fn other_version(json: &[u8]) -> Option<Self> {
        #[derive(Deserialize)]
        struct Versioned {
            version: u32,
        }
        let Versioned { version } = read_json(json)?;
        (![VERSION, CLUSTER_VERSION].contains(&version)).then_some(Self::OtherVersion { version })
    }
}

fn read_json<T: serde::de::DeserializeOwned>(json: &[u8]) -> Option<T> {
    if cfg!(target_family = "wasm") {
        super::small_json::from_slice(json)
    } else {
        serde_json::from_slice(json).ok()
    }
}

impl From<ReplayMessage> for Message {
    fn from(message: ReplayMessage) -> Self {
        Self::Replay(Box::new(message))
    }
}

impl From<RecorderMessage> for Message {
    fn from(message: RecorderMessage) -> Self {
        Self::Recording(Box::new(message))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn read(json: &str) -> Result<Message, Malformed> {
        let bytes = [&(json.len() as u32).to_be_bytes(), json.as_bytes()].concat();
        Message::decode(&bytes).map(|message| message.expect("all of it has come").0)
    }

    #[test]
    fn a_join_is_flat_json_and_needs_no_ticket() {
        let hello = Hello::new(&"hall".parse().unwrap(), "t");
        let json = r#"{"type":"join","version":5,"call":"hall","token":"t"}"#;
        assert_eq!(read(json), Ok(Message::Join { hello, ticket: None }));
    }

    #[test]
    fn another_version_is_recognised_whatever_its_shape() {
        let json = r#"{"type":"greet","version":7,"rooms":[1]}"#;
        assert_eq!(read(json), Ok(Message::OtherVersion { version: 7 }));
        assert_eq!(read(r#"{"type":"greet","version":5}"#), Err(Malformed("message")));
    }
}
