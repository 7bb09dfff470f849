//! A camera's connection to one of its homes.

use std::collections::BTreeMap;
use std::sync::Arc;

use panorelay_cc::trunk::TrunkReceiver;
use panorelay_proto::call::{CallName, Homes};
use panorelay_proto::decisions::Decisions;
use panorelay_proto::machine::ConnId;
use panorelay_proto::member::{Member, RelayId};
use panorelay_proto::overload::Overloaded;
use panorelay_proto::placement;
use panorelay_proto::recording::CameraId;
use panorelay_proto::unit::TakeId;
use panorelay_proto::units::{Time, TimeDelta};
use panorelay_proto::wire::{Message, Refusal, misbehaved};

use crate::context::{Context, ShardState};
use crate::credentials::Credentials;
use crate::limits::RateLimit;
use crate::params::session::params;
use crate::watched::Watched;

/// How many endpoints a camera is offered. It needs two that are alive.
const CANDIDATES: usize = 8;
/// How many of them are in other regions at least, if there are any.
const FAR_CANDIDATES: usize = 2;
/// How many of those in its region outlive any one zone, if there are so many: two homes and a spare.
const SURVIVING_CANDIDATES: usize = 3;
/// More than 20 messages a second, for 2 seconds, end the connection.
const MESSAGE_COST: TimeDelta = TimeDelta::ms(50);
const MESSAGE_BURST: TimeDelta = TimeDelta::ms(2000);

/// A path that has stalled for seconds delivers a true camera's messages all at once. So the camera
/// may dial again, and does not end its take.
pub(super) fn too_many_messages() -> Refusal {
    Refusal { retry_ms: Some(MESSAGE_COST.as_ms() as u32), ..misbehaved("too many messages") }
}

pub(super) struct Source {
    pub receiver: TrunkReceiver,
    pub camera: CameraId,
    /// The take that it has declared, or that its ticket binds it to.
    pub take: Option<TakeId>,
    /// What it last declared.
    pub homes: Option<Homes>,
    /// The take whose units it sends for the recorder alone, with that take's camera.
    pub backlog: Option<(TakeId, CameraId)>,
    /// When it connected, and when it was last heard.
    pub since: Time,
    pub heard: Time,
    /// Whether it has yet to be welcomed, while the catalog is asked whether the call is still ended.
    pub is_held_back: bool,
    /// Since when the catalog must have been read to show that.
    pub checked_since: Time,
    /// What it was last told is being watched.
    pub watched: Watched,
    /// The frame from which it was last asked for keyframes.
    pub keyframes_from: panorelay_proto::unit::Frame,
    /// Whether it was last told that this relay is cut off.
    partitioned: bool,
    /// What it was last told of this relay's overload.
    overloaded: Overloaded,
    pub credentials: Credentials,
    /// The list from which it was last offered candidates.
    members: Arc<[Member]>,
    /// The relays that did not answer then.
    lost: Vec<RelayId>,
    messages: RateLimit,
    /// The digests of the decisions in its last ticket, in the one that a ping has followed, and in the last that
    /// it has acknowledged by a pong.
    sent_digest: Option<u32>,
    pinged_digest: Option<u32>,
    pub known_digest: Option<u32>,
}

impl Source {
    pub fn new(credentials: Credentials, camera: CameraId, cx: &Context<'_>) -> Self {
        Self {
            receiver: TrunkReceiver::default(),
            camera,
            take: credentials.take(),
            homes: None,
            backlog: None,
            since: cx.now,
            heard: cx.now,
            is_held_back: false,
            checked_since: cx.now,
            watched: Watched::default(),
            keyframes_from: 0,
            partitioned: false,
            overloaded: Overloaded::default(),
            credentials,
            members: cx.shard.members.clone(),
            lost: Vec::new(),
            messages: RateLimit::new(cx.now, MESSAGE_BURST),
            sent_digest: None,
            pinged_digest: None,
            known_digest: None,
        }
    }

    /// The take that it has declared, if its tickets have yet to say which run that belongs to.
    pub fn untied_take(&self) -> Option<TakeId> {
        let take = self.homes.as_ref()?.take.id;
        self.credentials.tied_ms(take).is_none().then_some(take)
    }

    /// Notes that the camera has read all that was sent before the last ping.
    pub fn on_pong(&mut self) {
        self.known_digest = self.pinged_digest.take().or(self.known_digest);
    }

    pub fn allows_message(&mut self, now: Time) -> bool {
        self.messages.allows(now, MESSAGE_COST)
    }

    /// Tells the camera whether this relay is overloaded and whether it is `partitioned`, as far as that is news.
    pub fn send_condition(&mut self, conn: ConnId, partitioned: bool, cx: &mut Context<'_>) {
        let overloaded = cx.shard.overloaded(cx.now);
        if std::mem::replace(&mut self.overloaded, overloaded) != overloaded {
            cx.net.send(conn, Message::Overloaded(overloaded));
        }
        if std::mem::replace(&mut self.partitioned, partitioned) != partitioned {
            cx.net.send(conn, Message::Partitioned { partitioned });
        }
    }

    pub fn tick(
        &mut self,
        call: &CallName,
        conn: ConnId,
        decisions: &Decisions,
        lost: &[RelayId],
        cx: &mut Context<'_>,
    ) {
        if cx.now - self.heard > params().idle_timeout {
            return cx.close(conn);
        }
        match self.credentials.renew_camera((call, conn), self.take, decisions, cx) {
            Err(refusal) => return cx.refuse(conn, refusal),
            Ok(true) if decisions.has_any() => self.sent_digest = Some(decisions.digest()),
            Ok(_) => {}
        }
        if self.pinged_digest.is_none() && self.sent_digest != self.known_digest {
            self.pinged_digest = self.sent_digest;
            cx.net.send(conn, Message::Ping);
        }
        let is_same_list = Arc::ptr_eq(&self.members, &cx.shard.members);
        if !is_same_list || self.lost != lost {
            let offer = candidates(call, lost, cx.shard);
            if !is_same_list || offer != candidates(call, &self.lost, cx.shard) {
                cx.net.send(conn, offer);
            }
            (self.members, self.lost) = (cx.shard.members.clone(), lost.to_vec());
        }
    }
}

/// The `count` of the `ranked` that are likeliest to include living relays, in the order of their rank.
fn shortlist<'a>(ranked: &[&'a Member], count: usize, lost: &[RelayId]) -> Vec<&'a Member> {
    let most_in_zone = count.saturating_sub(SURVIVING_CANDIDATES).max(1);
    let mut in_zone = BTreeMap::<&str, usize>::new();
    let mut places = Vec::from_iter(ranked.iter().enumerate().map(|(place, member)| {
        let (is_lost, seen) = (lost.contains(&member.id), in_zone.entry(&member.zone).or_default());
        *seen += 1;
        (is_lost, *seen > most_in_zone, place)
    }));
    places.sort_unstable();
    places.truncate(count);
    places.sort_unstable_by_key(|&(.., place)| place);
    places.into_iter().map(|(.., place)| ranked[place]).collect()
}

/// Where a call's camera should look for homes: first in the region where it has dialled.
/// Those that are `lost` to this relay are named only for want of others.
pub(crate) fn candidates(call: &CallName, lost: &[RelayId], shard: &ShardState) -> Message {
    let (this, members) = (&shard.config.member, &shard.members);
    let ranked = placement::rank_from(&this.region, call, members, members.len());
    let (near, far) = ranked.split_at(ranked.partition_point(|it| it.shares_region_with(this)));
    let mut best = shortlist(near, CANDIDATES - FAR_CANDIDATES.min(far.len()), lost);
    best.extend(shortlist(far, CANDIDATES - best.len(), lost));
    let near = best.iter().take_while(|it| it.region == shard.config.member.region);
    let zones = near.filter_map(|it| best.iter().position(|first| first.zone == it.zone));
    Message::Candidates {
        zones: zones.collect(),
        endpoints: best.into_iter().map(|it| placement::router(call, it)).collect(),
    }
}
