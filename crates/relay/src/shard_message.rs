//! Messages between the shards of one relay. Shards share no other mutable state.

use std::sync::Arc;

use panorelay_proto::access::Withdrawal;
use panorelay_proto::call::{CallName, Homes};
use panorelay_proto::catalog::Catalog;
use panorelay_proto::decisions::{Decisions, Entry};
use panorelay_proto::machine::ConnId;
use panorelay_proto::member::Endpoint;
use panorelay_proto::post::PostRefusal;
use panorelay_proto::room::{ParticipantId, Presence, RoomState, Turn};
use panorelay_proto::unit::Unit;
use panorelay_proto::units::Time;
use panorelay_proto::wire::{
    Census, Constraints, Migration, Newcomer, Partner, SeatChange, SeatPage, SeatQuery, Signal,
    Verdict,
};

use super::board::{Encoded, Submission};
use super::clock::CallClock;
use super::egress::{Summary, Usage};
use super::watched::Watched;

/// What one shard of a relay says to another. The driver carries it, reliably and in order.
#[derive(Debug)]
pub struct ShardEnvelope(pub(super) ShardMessage);

#[derive(Debug)]
pub(super) enum ShardMessage {
    /// To the first shard: a shard's demand for egress.
    Usage(usize, Box<Usage>),
    /// From the first shard: each shard's share of the egress.
    Summary(Arc<Summary>),
    /// To a call's router: what a shard's subscribers watch; none once the last has gone.
    Interest(CallName, usize, Option<Box<Interest>>),
    /// To a call's router: a viewer needs an edge or a standby.
    AssignRequest(CallName, AssignRequest),
    /// From a router: the answer to an `AssignRequest`.
    AssignResponse(ConnId, AssignResponse),
    /// Instead of that: the call is not here, and the relay has no room for another.
    NoRoom(ConnId),
    /// From a router to each shard with subscribers: the call's homes.
    Homes(CallName, Arc<Homes>),
    /// From a router to each shard with subscribers: a newer catalog.
    Catalog(CallName, Arc<Catalog>),
    /// From a router to each shard with subscribers: the delay from the ingest's region, in
    /// milliseconds.
    InterRegionDelay(CallName, u16),
    /// From a router to each shard with subscribers: whether no other relay answers the router.
    Partitioned(CallName, bool),
    /// From a call's router: whether neither home answers it.
    MissesHomes(CallName, bool),
    /// To a call's router: what has changed of a shard's seats.
    Seats(CallName, Vec<SeatChange>),
    /// From a router to a shard: what the homes say of its seats.
    Verdicts(CallName, Vec<(ParticipantId, Verdict)>),
    /// From a router to each shard with a guide: who knocks, which seats are held, and whether the
    /// catalog answers.
    Census(CallName, Arc<Census>, bool),
    /// To a call's router: the guide on this shard and connection looks for seats.
    Find(CallName, (usize, u64), SeatQuery),
    /// From a router: the answer to a `Find`.
    Found(ConnId, Box<SeatPage>),
    /// From a router to each shard with subscribers: the relays among which to find standbys.
    Partners(CallName, Arc<[Partner]>),
    /// From a router to one shard with subscribers: one of its viewers should migrate.
    Migrate(CallName, Migration),
    /// To a call's router: decisions that a guide has made at a shard, or that a ticket has brought.
    Decided(CallName, Decisions),
    /// From a router to each shard with subscribers: decisions. With the call's clock, they are all.
    Briefing(CallName, Arc<Decisions>, Option<CallClock>),
    /// From a router to each shard with subscribers: the decisions that are known to hold.
    Confirmed(CallName, Arc<Decisions>),
    /// From a router to each shard with subscribers: guides should take the decisions to this relay.
    Carry(CallName, Box<Endpoint>),
    /// To a call's router: what a shard knows of its own viewers.
    RoomUp(CallName, usize, Arc<RoomState>),
    /// From a router to each shard with subscribers: what it knows of everyone.
    RoomDown(CallName, Arc<RoomState>),
    /// To a call's router: a viewer's message.
    PostUp(CallName, Box<Submission>),
    /// From a router: the answer to a `PostUp`.
    Said(ConnId, Turn, Option<PostRefusal>),
    /// From a router to each shard with subscribers: the next post on its board.
    PostDown(CallName, Arc<Encoded>),
    /// To a call's router: a viewer's signal.
    SignalUp(CallName, Signal),
    /// From a router to each shard with subscribers: anyone's signal, and since when it has been held, if it has.
    SignalDown(CallName, Signal, Option<u64>),
    /// From a router to each shard with subscribers: new units.
    Units(CallName, Arc<[Arc<Unit>]>),
    /// From a router to a shard that it has just sent its whole cache: when the newest base came.
    Advanced(CallName, Time),
}

/// How many viewers one shard has in one call, and which tracks they are being sent.
#[derive(Clone, Debug, Default, PartialEq)]
pub(super) struct Interest {
    pub viewers: u32,
    pub watched: Watched,
    pub has_guide: bool,
}

/// A viewer's request for assignments, and where to send the answer.
#[derive(Clone, Debug)]
pub(super) struct AssignRequest {
    pub shard: usize,
    pub conn: ConnId,
    pub newcomer: Option<Newcomer>,
    /// The token that a newcomer comes by.
    pub token: Option<String>,
    /// Who a newcomer says that it is. It is a guide only if its token allows that.
    pub presence: Option<Box<Presence>>,
    pub constraints: Constraints,
}

#[derive(Debug)]
pub(super) struct AssignResponse {
    pub outcome: AssignOutcome,
    pub homes: Option<Arc<Homes>>,
    /// What the router knows. A shard without viewers of the call has not been briefed.
    pub decisions: Arc<Decisions>,
    /// Relays of other regions that may have the call, and that the router cannot ask.
    pub unreached: Vec<Endpoint>,
}

#[derive(Debug)]
pub(super) enum AssignOutcome {
    /// Where to connect, and a newcomer's seat. A newcomer without one finds the cluster full.
    Assigned(Vec<Endpoint>, Option<ParticipantId>),
    /// The same for a guide, although no home has answered.
    Early(Vec<Endpoint>, ParticipantId),
    /// The call has as many viewers as its owner allows.
    AtLimit,
    /// The decisions keep a newcomer out.
    Barred(Entry),
    /// A home knows that a newcomer's token has been withdrawn.
    Withdrawn(Withdrawal),
    /// No home has answered. A newcomer waits in this seat, which has no lease yet.
    Nobody(Option<ParticipantId>),
}
