//! Keeps a router's links, and what flows on them, in line with what it knows.
//!
//! Nothing here remembers how things came to be. Each time, it works out what should be so from
//! the homes, the members and each shard's viewers, and changes what is not.

use panorelay_cc::filter::holds;
use panorelay_proto::cache::Cache;
use panorelay_proto::call::Homes;
use panorelay_proto::member::RelayId;
use panorelay_proto::units::{Rate, TimeDelta};
use panorelay_proto::wire::{Message, Want};
use smallvec::SmallVec;

use super::admissions::DIRECTORY_WIDTH;
use super::link::Link;
use super::tree::{self, Need};
use super::{CallRouter, quiet};
use crate::admission::params::params as admission_params;
use crate::admission::{base_reservation, voice_reservation};
use crate::context::Context;
use crate::cpu::{self, CpuUsage};
use crate::egress::{MaxLevel, Usage};
use crate::events::{EventKind, RelayEvent};
use crate::excess::{Stake, base_stake, recording_stake, uncounted};
use crate::params::cpu::params as cpu_params;
use crate::params::peers::params;
use crate::shard_message::ShardMessage;
use crate::watched::Watched;

/// How often `Watched` and `Holds` messages go upstream.
const WATCHED_EVERY: TimeDelta = TimeDelta::ms(200);
/// On an uplink of less than this many times the base, the ingest's copy may overtake the camera's.
const THIN_UPLINK: f64 = 9.0;
/// Sending or receiving all of a call's tiles takes about as much CPU as this many viewers.
const TRUNK_WORK: u32 = 8;
/// The room for keyframes on a trunk is at most this many times the base that is being sent, or
/// what is guessed of a base that is not. That is enough for nothing but a keyframe every six seconds.
const MAX_KEYFRAME_ROOM: f64 = 32.0;
/// The share of the egress that one call's trunks may be counted for on its camera's word alone.
const DOUBTFUL_SHARE: f64 = 0.1;

impl CallRouter {
    /// Does the slow, regular work, and adds its trunks to the shard's usage.
    pub(crate) fn tick(&mut self, usage: &mut Usage, cx: &mut Context<'_>) {
        usage.has_live_peer |= self.links.hears(cx.now);
        usage.has_unreachable_peer |= self.links.has_tried(cx.now);
        for child in self.links.report_silence(&self.call, cx) {
            quiet::report_silent_child(&mut self.links, child, cx);
        }
        let mut homes = self.homes.iter().flat_map(|homes| homes.relays());
        let is_apart = homes.any(|home| self.links.is_missing(cx.now, home));
        for (&conn, source) in &mut self.sources {
            source.credentials.set_pass_on(is_apart && self.decisions.has_any());
            source.tick(&self.call, conn, &self.decisions, cx);
        }
        for (&conn, link) in &mut self.links.open {
            link.review_token(&self.call, conn, cx);
        }
        self.report_partition(cx);
        self.report_missing_homes(cx);
        self.tap.tick(cx.now);
        self.fanout.tick(cx.now, cx.shard.is_contended());
        self.admit_overdue_cameras(cx);
        self.tend_run(cx);
        self.reconcile(cx);
        self.give_tiles(cx);
        if cx.now - self.watched_sent >= WATCHED_EVERY {
            self.watched_sent = cx.now;
            self.send_watched(Watched::ne, cx);
            self.send_holds(cx);
            self.send_inter_region_delay(cx);
        }
        let (room, to) = self.room();
        room.tick(to, cx);
        self.tend_admissions(cx);
        self.tend_census(cx);
        self.tend_stored(cx);
        self.confirm_decisions(cx);
        self.repeat_clock(cx);
        self.cache.iter_mut().for_each(|cache| cache.tick(cx.now));
        self.count_trunks(usage, cx);
        self.count_cpu(&mut usage.cpu, cx);
        let is_curbed = cx.shard.curb(&self.call).is_some_and(|curb| curb.binds);
        if !std::mem::replace(&mut self.was_curbed, is_curbed) && is_curbed {
            cx.shard.events.push(RelayEvent::of_call(EventKind::OverShare, &self.call, None));
        }
    }

    /// Counts the call's connections, what comes in, and its recording. A take counts for the
    /// bitrates that it has declared until it has shown its own.
    fn count_cpu(&self, usage: &mut CpuUsage, cx: &Context<'_>) {
        // A camera whose take is over or not yet declared may be here to upload its backlog.
        let records = !self.sources.is_empty()
            && self.homes.as_ref().is_none_or(|homes| homes.record.is_on());
        usage.recordings += if records { cpu_params().recording } else { 0.0 };
        let conns = self.links.open.len() + self.sources.len();
        let of_peers = cpu_params().call + cpu_params().link * conns as f64;
        let (Some(homes), Some(cache)) = (&self.homes, &self.cache) else {
            usage.waiting += of_peers;
            return;
        };
        usage.peers += of_peers;
        if homes.ended {
            return;
        }
        let is_new = self.home_since.is_some_and(|at| cx.now - at < cpu_params().memory);
        let declared = if is_new { cpu::USUAL_TAKE_RATE } else { Rate::ZERO };
        let rate_of =
            |want, declared| MaxLevel::Top.select(want, homes.record).bitrate(cache, declared);
        let incoming = |declared| match homes.ingest == cx.shard.id() {
            true => cpu::ingesting_cost(rate_of(Want::All, declared)),
            false => cpu::sending_cost(rate_of(self.need(homes, cx).tracks, declared)),
        };
        usage.firm_bytes += incoming(declared);
        usage.bytes += incoming(Rate::ZERO);
        if records {
            usage.recordings += cpu::sending_cost(rate_of(Want::Recorded, declared));
        }
    }

    fn count_trunks(&self, usage: &mut Usage, cx: &Context<'_>) {
        let (Some(homes), Some(cache)) = (&self.homes, &self.cache) else { return };
        // The base's keyframes need as much room on a trunk as on their way to a viewer.
        let guessed = cache.base_rate() * admission_params().unknown_bases;
        let most = (cache.credible_rate(None) * MAX_KEYFRAME_ROOM).max(guessed);
        let keyframes = (base_reservation(cache) - cache.base_rate()).min(most);
        let with_tiles =
            self.links.open.values().filter(|it| !it.dialled && it.pull.want > Want::Base);
        let benefit =
            cx.shard.config.member.capacity * (DOUBTFUL_SHARE / with_tiles.count().max(1) as f64);
        usage.work += TRUNK_WORK * u32::from(homes.ingest == cx.shard.id());
        let of_call = usage.calls.entry(self.call.clone()).or_default();
        let members = &cx.shard.members;
        let of_tap = if self.tap.is_excessive(cx.now) { Stake::Recording } else { Stake::Tiles };
        of_call.stake =
            base_stake(cache, members).max(recording_stake(homes, cache, members)).max(of_tap);
        of_call.recorded = self.tap.rate();
        for link in self.links.open.values().filter(|link| link.is_alive(cx.now)) {
            usage.work += TRUNK_WORK * u32::from(link.pull.want > Want::Base);
            if link.pull.want >= Want::Base {
                usage.reservations += keyframes + voice_reservation(&self.room.everyone);
                usage.base_reservations += base_reservation(cache);
                of_call.trunks.reservations += keyframes;
            }
            of_call.trunks.count += u32::from(link.selection(homes, MaxLevel::Base).essentials);
            for (index, max_level) in MaxLevel::ALL.into_iter().enumerate() {
                let selection = link.selection(homes, max_level);
                let bitrate = selection.bitrate(cache, benefit);
                usage.trunks[index] += bitrate;
                of_call.trunks.counted[index] += bitrate;
                of_call.trunks.uncounted[index] += uncounted(selection, cache);
            }
        }
    }

    pub(crate) fn reconcile(&mut self, cx: &mut Context<'_>) {
        // A track that starts now starts from the cache, which already has the fresh units.
        self.flush(cx);
        if self.shards.values().any(|subscribers| subscribers.viewers > 0) {
            self.watched_at = Some(cx.now);
        }
        self.reconcile_at = None;
        if let Some(homes) = &self.homes {
            self.parents.review(homes, self.need(homes, cx).is_own, &self.links, cx);
        }
        let wanted = self.wanted(cx);
        self.links.seek(&self.call, &wanted, cx);
        self.tend_briefings(cx);
        self.send_loads(cx);
        self.serve_children(cx);
        self.pull_from_parents(cx);
        quiet::tell_paths(&mut self.links, &self.parents, cx);
    }

    fn serve_children(&mut self, cx: &mut Context<'_>) {
        let (Some(homes), Some(cache)) = (&self.homes, &self.cache) else { return };
        tree::refer(&mut self.links, &self.parents, homes, cx);
        let (mut trunks, max_level) = cx
            .shard
            .curb(&self.call)
            .map_or((u32::MAX, MaxLevel::Top), |it| (it.trunks, it.max_level));
        let max_level = max_level.min(cx.shard.summary.max_level);
        let mut with_tiles = self.fanout.most(cx.now);
        for (&conn, link) in &mut self.links.open {
            let has_tiles = with_tiles > 0 && !link.is_passing_through(cx.now);
            let max_level = if has_tiles { max_level } else { max_level.min(MaxLevel::Recording) };
            with_tiles -= usize::from(has_tiles && !link.dialled && link.pull.want == Want::All);
            link.update(
                conn,
                (homes, cache),
                (trunks > 0).then_some(max_level),
                &mut self.openings,
                cx,
            );
            let pulls = link.is_alive(cx.now) && link.selection(homes, MaxLevel::Base).essentials;
            trunks = trunks.saturating_sub(pulls.into());
        }
        tree::tell_routes(&mut self.links, &self.parents, cx);
    }

    fn pull_from_parents(&mut self, cx: &mut Context<'_>) {
        let (Some(homes), Some(cache)) = (&self.homes, &self.cache) else { return };
        let (need, links) = (self.need(homes, cx), &self.links);
        let mut pulls = SmallVec::<[_; 4]>::new();
        for (&conn, link) in links.open.iter().filter(|(_, link)| link.dialled) {
            let mut pull = self.parents.pull(link, (homes, need), links, cx);
            if pull.want > Want::Nothing {
                pull.descendants = tree::descendants(links, pull.home, cx.now);
            }
            pulls.extend((pull != link.pull).then_some((conn, pull)));
        }
        for (conn, pull) in pulls {
            self.links.open.entry(conn).and_modify(|link| link.ask_for(conn, pull, cache, cx));
        }
        self.links.note_flows(self.parents.forwards().unwrap_or(cx.shard.id()) != homes.ingest);
    }

    /// The relays to have dialled: its parents, the homes, and as many of the call's best members as it takes
    /// to be found, to find the homes, or to assign viewers.
    fn wanted(&mut self, cx: &Context<'_>) -> Vec<RelayId> {
        let has_subscribers = !self.shards.is_empty();
        let seeks_call = has_subscribers || self.has_owner(cx.now);
        if self.sources.is_empty() && !seeks_call && !self.admissions.is_busy(cx.now) {
            return self.parents.relays().collect();
        }
        let mut wanted: Vec<_> = self.homes.iter().flat_map(|homes| homes.relays()).collect();
        let frame =
            self.homes.as_ref().map_or(TimeDelta::ZERO, |homes| homes.take.frame_interval());
        let stalled = has_subscribers && cx.now - self.advanced > params().load_interval + frame;
        let missing = wanted.iter().any(|&home| self.links.is_missing(cx.now, home));
        let width = if self.is_home(cx) {
            DIRECTORY_WIDTH
        } else if seeks_call && self.homes.is_none() {
            // Its viewers wait, and the best two may be the ones that they have just lost.
            DIRECTORY_WIDTH + 1
        } else if stalled || missing || self.admissions.is_kept_waiting(cx.now) {
            DIRECTORY_WIDTH
        } else if wanted.is_empty() {
            DIRECTORY_WIDTH - 1
        } else {
            0
        };
        wanted.extend(self.links.best(&self.call, width, cx));
        wanted.extend(self.parents.relays());
        wanted.extend(self.admission_peers(cx));
        // Hanging up on a silent relay and dialling it again would begin the wait for its briefing anew.
        if self.clock.is_none() {
            wanted.extend(self.links.listed().filter(|&relay| self.links.is_sought(relay)));
        }
        wanted
    }

    fn need(&self, homes: &Homes, cx: &Context<'_>) -> Need {
        let is_home = self.is_home(cx) && !self.sources.is_empty();
        // A camera's uplink is slow to carry every chain, so the next ingest gets them from the last.
        let is_next_ingest = is_home && self.links.is_draining(homes.ingest);
        let is_watched = self.watched_at.is_some_and(|at| cx.now - at < params().tiles_linger);
        // A child that has yet to hear of a change of ingest is about to ask for less.
        let is_pulled = self.links.children(cx.now).any(|(_, Link { pull, .. })| {
            pull.want == Want::All && pull.is_second == (pull.home != homes.ingest)
        });
        let tracks = if self.is_ingest(cx) {
            Want::Base
        } else if is_next_ingest || is_watched || is_pulled {
            Want::All
        } else if is_home && homes.record.is_on() {
            Want::Recorded
        } else {
            Want::Base
        };
        Need { is_own: is_home || !self.shards.is_empty(), tracks }
    }

    /// Tells the shards with viewers how far the ingest is, if that has changed.
    fn send_inter_region_delay(&mut self, cx: &mut Context<'_>) {
        let source = self.parents.tile_source().and_then(|relay| self.links.dialled(relay));
        let ms = source.map_or(0, |link| link.route.inter_region_delay_ms);
        if std::mem::replace(&mut self.inter_region_delay_ms, ms) != ms {
            for &shard in self.shards.keys() {
                cx.shard.post(shard, ShardMessage::InterRegionDelay(self.call.clone(), ms));
            }
        }
    }

    /// Whether the camera's uplink is so thin that the second home has the base from the ingest first.
    pub(super) fn is_uplink_thin(&self) -> bool {
        let is_thin =
            |it: &Cache| (Rate(1)..it.base_rate() * THIN_UPLINK).contains(&it.catalog().uplink);
        self.cache.as_ref().is_some_and(is_thin)
    }

    /// Tells the camera how little it would have to send again, were this relay made the ingest.
    fn send_holds(&self, cx: &mut Context<'_>) {
        let is_second = self.homes.as_ref().is_some_and(|it| it.second == Some(cx.shard.id()));
        let has_tiles =
            self.links.open.values().any(|link| link.dialled && link.pull.want > Want::Base);
        // While the camera's link is out they would pile up, and then all go at once.
        let is_news = is_second
            && (has_tiles || self.is_uplink_thin())
            && cx.now - self.advanced <= WATCHED_EVERY;
        if let Some(holds) = self.cache.as_ref().filter(|_| is_news).map(holds) {
            self.sources.keys().for_each(|&conn| cx.net.send(conn, Message::Holds(holds.clone())));
        }
    }

    /// Tells the camera, or the parent that sends it tiles, what is watched here and beyond.
    pub(super) fn send_watched(
        &mut self,
        is_news: fn(&Watched, &Watched) -> bool,
        cx: &mut Context<'_>,
    ) {
        let mut watched = Watched::default();
        self.shards.values().for_each(|subscribers| watched.merge(&subscribers.watched));
        let beyond = self.links.open.values().filter(|it| !it.dialled && it.pull.want == Want::All);
        beyond.for_each(|link| watched.merge(&link.watched));
        let is_ingest = self.is_ingest(cx);
        let cameras = self.sources.iter_mut().filter(|_| is_ingest);
        let cameras = cameras.map(|(conn, source)| (conn, &mut source.watched));
        let source = self.parents.tile_source();
        let pulls =
            self.links.open.iter_mut().filter(|(_, it)| {
                it.dialled && it.pull.want == Want::All && Some(it.relay) == source
            });
        for (&conn, told) in cameras.chain(pulls.map(|(conn, link)| (conn, &mut link.watched))) {
            if is_news(&watched, told) {
                told.clone_from(&watched);
                cx.net.send(conn, watched.to_message());
            }
        }
    }
}
