//! What all of a router's jobs know of their call: where it lives, and who is connected.

use std::collections::BTreeMap;
use std::sync::Arc;

use panorelay_proto::cache::Cache;
use panorelay_proto::call::{CallName, Homes};
use panorelay_proto::machine::ConnId;
use panorelay_proto::unit::TakeId;
use panorelay_proto::units::{Rate, Time};
use panorelay_proto::wire::{Reason, Refusal};

use super::links::Links;
use super::source::Source;
use crate::context::Context;
use crate::params::room::params as room_params;
use crate::shard_message::{Interest, ShardMessage};

/// On an uplink of less than this many times the base, the ingest's copy may overtake the camera's.
const THIN_UPLINK: f64 = 9.0;

pub(crate) struct Call {
    pub name: CallName,
    pub homes: Option<Arc<Homes>>,
    pub cache: Option<Cache>,
    /// When the base last advanced.
    pub advanced: Time,
    /// Since when this relay has been a home, if it is one.
    pub home_since: Option<Time>,
    /// The last take whose camera was seen to finish. The next can follow before anyone has looked.
    pub finished: Option<TakeId>,
    /// Whether the take may be [served](super::decisions). Until then its units reach no shard.
    pub is_cleared: bool,
    pub(super) sources: BTreeMap<ConnId, Source>,
    /// The cameras that have been told of the call's end and have yet to hang up, and when they were told.
    pub(super) dismissed: BTreeMap<ConnId, Time>,
    pub links: Links,
    /// The call's viewers on each shard of this relay that has any, or standbys.
    pub shards: BTreeMap<usize, Interest>,
}

impl Call {
    pub fn new(now: Time, name: CallName) -> Self {
        let (homes, cache, home_since, sources, dismissed, links, shards) = Default::default();
        Self {
            name,
            homes,
            cache,
            advanced: now,
            home_since,
            finished: None,
            is_cleared: false,
            sources,
            dismissed,
            links,
            shards,
        }
    }

    /// Sends a message about the call to each shard that has viewers or standbys.
    pub fn post(&self, message: impl Fn(CallName) -> ShardMessage, cx: &mut Context<'_>) {
        self.shards.keys().for_each(|&shard| cx.shard.post(shard, message(self.name.clone())));
    }

    /// Whether it has a camera that has not come only to send a backlog.
    pub fn has_camera(&self) -> bool {
        self.sources.values().any(|it| it.homes.is_some() || it.backlog.is_none())
    }

    pub fn is_home(&self, cx: &Context<'_>) -> bool {
        self.homes.as_ref().is_some_and(|homes| homes.include(cx.shard.id()))
    }

    pub fn is_ingest(&self, cx: &Context<'_>) -> bool {
        self.homes.as_ref().is_some_and(|homes| homes.ingest == cx.shard.id())
    }

    /// Whether it is one of the homes, or hears one.
    pub fn hears_home(&self, cx: &Context<'_>) -> bool {
        let mut homes = self.homes.iter().flat_map(|homes| homes.relays());
        homes.any(|home| home == cx.shard.id() || self.links.is_alive(cx.now, home))
    }

    /// Whether the base is reaching it.
    pub fn is_live(&self, now: Time) -> bool {
        let cache = self.cache.as_ref().filter(|cache| cache.newest().is_some());
        cache.is_some_and(|it| {
            now - self.advanced <= room_params().absent_after + it.take().frame_interval()
        })
    }

    /// Refuses the cameras that have declared earlier takes. They may come back with a backlog.
    pub fn dismiss_old_cameras(&mut self, cx: &mut Context<'_>) {
        let newest = self.homes.as_ref().map(|homes| homes.take.id);
        let is_idle = |it: &&Arc<Homes>| {
            it.ended
                || cx.now - self.advanced > room_params().absent_after + it.take.frame_interval()
        };
        let idle_take = self.homes.as_ref().filter(is_idle).and(newest);
        for (&conn, _) in
            self.sources.iter().filter(|(_, it)| it.homes.is_some() && it.take < newest)
        {
            let refusal = Refusal::new(Reason::Superseded, "a later camera has the call");
            cx.refuse(conn, Refusal { idle_take, ..refusal });
        }
    }

    /// When a camera that is connected, and has declared a take, was last heard.
    pub fn camera_heard_at(&self) -> Option<Time> {
        self.sources.values().filter(|it| it.homes.is_some()).map(|it| it.heard).max()
    }

    /// Whether the camera of the latest take has acknowledged a ticket with the decisions of this digest.
    pub fn has_briefed_camera(&self, digest: u32) -> bool {
        let take = self.homes.as_ref().map(|homes| homes.take.id);
        self.sources.values().any(|it| it.take == take && it.known_digest == Some(digest))
    }

    pub fn has_heard_camera_since(&self, since: Time, cx: &Context<'_>) -> bool {
        self.is_home(cx) && self.camera_heard_at() > Some(since)
    }

    /// Whether the camera's uplink is so thin that the second home has the base from the ingest first.
    pub fn is_uplink_thin(&self) -> bool {
        let is_thin =
            |it: &Cache| (Rate(1)..it.base_rate() * THIN_UPLINK).contains(&it.catalog().uplink);
        self.cache.as_ref().is_some_and(is_thin)
    }
}
