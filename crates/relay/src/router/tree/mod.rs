//! The two trees that distribute a call: one below each home.
//!
//! Every relay of the call has a parent in both, and pulls the base from both. It pulls tiles from the
//! one toward the ingest, and from the other while that path is broken. It first asks the home itself.
//! A parent with too many [`children`] refers some to one of the others, so a small call never has more
//! than its homes' direct children. A home keeps only one child in each other region.
//!
//! A relay forwards in one tree at most, and only if it is in its parent's zone or is the first of its
//! region. Where zones are many, each is given to one tree, and its relays forward in that.
//! So the two paths to any relay share no relay and no zone.

mod children;
mod parents;
pub(super) mod quiet;

use panorelay_cc::filter::holds;
use panorelay_proto::cache::Cache;
use panorelay_proto::call::Homes;
use panorelay_proto::units::{Time, TimeDelta};
use panorelay_proto::wire::{Message, Want};
use smallvec::SmallVec;

use self::children::{descendants, refer, tell_routes};
use self::parents::Need;
pub(super) use self::parents::Parents;
use super::call::Call;
use super::links::Link;
use super::media::Forwarder;
use crate::context::Context;
use crate::egress::MaxLevel;
use crate::params::egress::params as egress_params;
use crate::params::peers::params;
use crate::shard_message::ShardMessage;
use crate::watched::Watched;

/// How often `Watched` and `Holds` messages go upstream.
const WATCHED_EVERY: TimeDelta = TimeDelta::ms(200);

/// A relay's place in the trees, and what flows to and from it.
#[derive(Default)]
pub(super) struct Tree {
    pub parents: Parents,
    /// When this relay last had a viewer that was not a standby.
    watched_at: Option<Time>,
    watched_sent: Time,
    /// Since when it has been the second home and has missed the ingest.
    stranded_since: Option<Time>,
    /// What the shards were last told of the delay from the ingest.
    pub inter_region_delay_ms: u16,
}

impl Tree {
    pub fn new(now: Time) -> Self {
        Self { watched_sent: now, ..Self::default() }
    }

    /// Chooses its parents.
    pub fn review(&mut self, call: &Call, cx: &Context<'_>) {
        if call.shards.values().any(|subscribers| subscribers.viewers > 0) {
            self.watched_at = Some(cx.now);
        }
        if let Some(homes) = &call.homes {
            let is_stranded =
                homes.second == Some(cx.shard.id()) && call.links.is_missing(cx.now, homes.ingest);
            self.stranded_since = self.stranded_since.or(Some(cx.now)).filter(|_| is_stranded);
            self.parents.review(homes, self.need(call, homes, cx).is_own, &call.links, cx);
        }
    }

    /// Brings what flows on the links into line with what it and its children need.
    pub fn update_flows(
        &mut self,
        call: &mut Call,
        forwarder: &mut Forwarder,
        cx: &mut Context<'_>,
    ) {
        self.serve_children(call, forwarder, cx);
        self.pull_from_parents(call, cx);
        quiet::tell_paths(&mut call.links, &self.parents, cx);
    }

    pub fn tick(&mut self, call: &mut Call, cx: &mut Context<'_>) {
        if cx.now - self.watched_sent >= WATCHED_EVERY {
            self.watched_sent = cx.now;
            self.send_watched(call, Watched::ne, cx);
            self.send_holds(call, cx);
            self.send_inter_region_delay(call, cx);
        }
    }

    fn serve_children(&mut self, call: &mut Call, forwarder: &mut Forwarder, cx: &mut Context<'_>) {
        let (Some(homes), Some(cache)) = (&call.homes, &call.cache) else { return };
        refer(&mut call.links, &self.parents, homes, cx);
        let (mut trunks, max_level) = cx
            .shard
            .curb(&call.name)
            .map_or((u32::MAX, MaxLevel::Top), |it| (it.trunks, it.max_level));
        let max_level = max_level.min(cx.shard.summary.max_level);
        let mut with_tiles = forwarder.fanout.most(cx.now);
        for (&conn, link) in &mut call.links.open {
            let has_tiles = with_tiles > 0 && !link.is_passing_through(cx.now);
            let max_level = if has_tiles { max_level } else { max_level.min(MaxLevel::Recording) };
            with_tiles -= usize::from(has_tiles && !link.dialled && link.pull.want == Want::All);
            link.update(
                conn,
                (homes, cache),
                (trunks > 0).then_some(max_level),
                &mut forwarder.openings,
                cx,
            );
            let pulls = link.is_alive(cx.now) && link.selection(homes, MaxLevel::Base).essentials;
            trunks = trunks.saturating_sub(pulls.into());
        }
        tell_routes(&mut call.links, &self.parents, cx);
    }

    fn pull_from_parents(&mut self, call: &mut Call, cx: &mut Context<'_>) {
        let (Some(homes), Some(cache)) = (&call.homes, &call.cache) else { return };
        let (need, links) = (self.need(call, homes, cx), &call.links);
        let mut pulls = SmallVec::<[_; 4]>::new();
        for (&conn, link) in links.open.iter().filter(|(_, link)| link.dialled) {
            let mut pull = self.parents.pull(link, (homes, need), links, cx);
            if pull.want > Want::Nothing {
                pull.descendants = descendants(links, pull.home, cx.now);
            }
            pulls.extend((pull != link.pull).then_some((conn, pull)));
        }
        for (conn, pull) in pulls {
            call.links.open.entry(conn).and_modify(|link| link.ask_for(conn, pull, cache, cx));
        }
        call.links.note_flows(self.parents.forwards().unwrap_or(cx.shard.id()) != homes.ingest);
    }

    pub fn need(&self, call: &Call, homes: &Homes, cx: &Context<'_>) -> Need {
        let is_home = call.is_home(cx) && !call.sources.is_empty();
        // A camera's uplink is slow to carry every chain, so the next ingest gets them from the last.
        let is_next_ingest = is_home && call.links.is_draining(homes.ingest);
        let is_watched = self.watched_at.is_some_and(|at| cx.now - at < params().tiles_linger);
        // A child that has yet to hear of a change of ingest is about to ask for less.
        let is_pulled = call.links.children(cx.now).any(|(_, Link { pull, .. })| {
            pull.want == Want::All && pull.is_second == (pull.home != homes.ingest)
        });
        let tracks = if call.is_ingest(cx) {
            Want::Base
        } else if is_next_ingest || is_watched || is_pulled {
            Want::All
        } else if is_home && homes.record.is_on() {
            Want::Recorded
        } else {
            Want::Base
        };
        Need { is_own: is_home || !call.shards.is_empty(), tracks }
    }

    /// Tells the shards with viewers how far the ingest is, if that has changed.
    fn send_inter_region_delay(&mut self, call: &Call, cx: &mut Context<'_>) {
        let source = self.parents.tile_source().and_then(|relay| call.links.dialled(relay));
        let ms = source.map_or(0, |link| link.route.inter_region_delay_ms);
        if std::mem::replace(&mut self.inter_region_delay_ms, ms) != ms {
            call.post(|name| ShardMessage::InterRegionDelay(name, ms), cx);
        }
    }

    /// Tells the camera how little it would have to send again, were this relay made the ingest.
    fn send_holds(&self, call: &Call, cx: &mut Context<'_>) {
        let is_second = call.homes.as_ref().is_some_and(|it| it.second == Some(cx.shard.id()));
        let has_tiles =
            call.links.open.values().any(|link| link.dialled && link.pull.want > Want::Base);
        // While the camera's link is out they would pile up, and then all go at once.
        let is_news = is_second
            && (has_tiles || call.is_uplink_thin())
            && cx.now - call.advanced <= WATCHED_EVERY;
        if let Some(holds) = call.cache.as_ref().filter(|_| is_news).map(holds) {
            call.sources.keys().for_each(|&conn| cx.net.send(conn, Message::Holds(holds.clone())));
        }
    }

    /// Whether its viewers can get tiles in no other way. The camera is first given time to mend the cut
    /// by replacing a home, which costs its uplink less.
    fn needs_tiles_from_camera(&self, call: &Call, cx: &Context<'_>) -> bool {
        self.stranded_since.is_some_and(|since| cx.now - since >= params().suspect_after * 2.0)
            && call.homes.as_ref().is_some_and(|it| self.need(call, it, cx).tracks == Want::All)
    }

    /// Tells the camera, or the parent that sends it tiles, what is watched here and beyond.
    pub fn send_watched(
        &mut self,
        call: &mut Call,
        is_news: fn(&Watched, &Watched) -> bool,
        cx: &mut Context<'_>,
    ) {
        let mut watched = Watched::default();
        call.shards.values().for_each(|subscribers| watched.merge(&subscribers.watched));
        let beyond = call.links.open.values().filter(|it| !it.dialled && it.pull.want == Want::All);
        beyond.for_each(|link| watched.merge(&link.watched));
        watched.is_stranded = self.needs_tiles_from_camera(call, cx);
        let is_source = call.is_ingest(cx) || watched.is_stranded;
        let cameras = call.sources.iter_mut().filter(|(_, it)| is_source || it.watched.is_stranded);
        // Lists for a camera that is out would pile up, and all go ahead of the base when it returns.
        let cameras = cameras.filter(|(_, it)| cx.now - it.heard < params().ping_after * 2.0);
        let cameras = cameras.map(|(conn, source)| (conn, &mut source.watched));
        let source = self.parents.tile_source();
        let pulls =
            call.links.open.iter_mut().filter(|(_, it)| {
                it.dialled && it.pull.want == Want::All && Some(it.relay) == source
            });
        for (&conn, told) in cameras.chain(pulls.map(|(conn, link)| (conn, &mut link.watched))) {
            if is_news(&watched, told)
                && let message = watched.to_message(0)
                && cx.shard.pacer.admits(cx.now, &message)
            {
                told.clone_from(&watched);
                cx.net.send(conn, message);
            }
        }
    }
}

/// Sends what is due on every trunk. Returns whether any unit went.
pub(super) fn send_on_trunks(call: &mut Call, cx: &mut Context<'_>) -> bool {
    let keyframe = call.cache.as_ref().map_or(0, Cache::base_keyframe_bytes);
    let is_small =
        cx.shard.config.member.capacity.time_for(keyframe) > egress_params().small_keyframe_time;
    let (is_uplink_thin, mut sent) = (call.is_uplink_thin(), 0);
    call.links.each_flowing(|conn, link| {
        let is_home = call.homes.as_ref().is_some_and(|homes| homes.include(link.relay));
        // The other home has the base from the camera, unless that has no room for two copies.
        let can_wait = is_small && link.pull.want == Want::Base && !(is_home && is_uplink_thin);
        sent += link.wake(conn, link.pull.is_second || can_wait, cx);
    });
    sent > 0
}
