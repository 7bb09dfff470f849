//! One call's viewers on one shard, and the cache that they are fed from.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use panorelay_proto::access::ViewerId;
use panorelay_proto::cache::Cache;
use panorelay_proto::call::Homes;
use panorelay_proto::catalog::UplinkSummary;
use panorelay_proto::machine::ConnId;
use panorelay_proto::member::RelayId;
use panorelay_proto::prefetch::prefetch;
use panorelay_proto::room::CallMarks;
use panorelay_proto::sound;
use panorelay_proto::unit::Unit;
use panorelay_proto::units::{Rate, Time, TimeDelta};
use panorelay_proto::wire::Message;

use super::context::Context;
use super::fallbacks::Fallbacks;
use super::limits::RateLimit;
use super::room::Room;
use super::seats::leases::Leases;
use super::shard_message::Interest;
use super::snapshot::SnapshotQueue;
use super::standbys::Standbys;
use super::work::CallWork;
use crate::feed::CommonTarget;
use crate::params::session::params;

/// How long new subscribers wait to hear from the call's router before they conclude that there is
/// no camera.
const ROUTER_WAIT: TimeDelta = TimeDelta::ms(30);

/// Minimum time between two summaries of the uplink, each of which goes to every viewer.
const SUMMARY_INTERVAL: TimeDelta = TimeDelta::ms(2000);

/// What viewers have been told about the camera.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Notice {
    Live,
    Waiting,
    Ended,
}

pub(super) struct Subscribers {
    pub homes: Option<Arc<Homes>>,
    pub cache: Option<Cache>,
    pub room: Room,
    pub common_target: CommonTarget,
    pub conns: BTreeSet<(ViewerId, ConnId)>,
    /// The guides who came while there was no camera. They are told of no take until one is live.
    pub early: BTreeSet<ConnId>,
    /// Limits each viewer's requests to move, however many connections it makes.
    pub moves: BTreeMap<ViewerId, RateLimit>,
    pub leases: Leases,
    pub standbys: Standbys,
    pub fallbacks: Fallbacks,
    pub snapshots: SnapshotQueue,
    pub work: CallWork,
    /// What the router was last told, and what is being counted for it now.
    pub told: Interest,
    pub counted: Interest,
    /// The call's part of the shard's `bases`.
    pub bases: Rate,
    /// Its viewers that were being fed at the last tick, and those that have started since.
    pub feeds: u32,
    /// The budget that the call gives each viewer, as of the last tick.
    pub budget: Rate,
    /// Whether no other relay answers the router.
    pub is_cut_off: bool,
    /// Whether neither home answers it.
    pub misses_homes: bool,
    /// When the last new frame of the base arrived.
    advanced: Time,
    /// Whether all the cached frames were already old when the router handed them over.
    has_only_old: bool,
    notice: Notice,
    /// How often viewers have been told that the camera has finished.
    pub ends: u32,
    marks: CallMarks,
    /// The last relay that ceased to be the ingest or a home, and when.
    dropped: Option<(RelayId, Time)>,
    inter_region_delay_ms: u16,
    /// What viewers were last told of the camera's uplink, and when.
    uplink: Option<(UplinkSummary, Time)>,
}

impl Subscribers {
    pub fn new(now: Time, budget: Rate) -> Self {
        let (conns, told, counted) = Default::default();
        Self {
            homes: None,
            cache: None,
            room: Room::default(),
            common_target: CommonTarget::default(),
            conns,
            early: BTreeSet::new(),
            moves: BTreeMap::new(),
            leases: Leases::default(),
            standbys: Standbys::default(),
            fallbacks: Fallbacks::default(),
            snapshots: SnapshotQueue::new(now),
            work: CallWork::new(now),
            budget,
            told,
            counted,
            bases: Rate::ZERO,
            feeds: 0,
            is_cut_off: false,
            misses_homes: false,
            advanced: now,
            has_only_old: false,
            notice: Notice::Live,
            ends: 0,
            marks: CallMarks::default(),
            dropped: None,
            inter_region_delay_ms: 0,
            uplink: None,
        }
    }

    /// Whether the cache has a live base to send to a viewer now.
    pub fn is_live(&self) -> bool {
        self.notice == Notice::Live
            && self.room.decided.clock.is_some()
            && self.cache.as_ref().and_then(Cache::newest).is_some()
    }

    /// Whether the base has been coming, and its next frame is overdue.
    pub fn is_upstream_late(&self, now: Time) -> bool {
        let cache = self.cache.as_ref().filter(|cache| cache.newest().is_some());
        cache.is_some_and(|it| {
            now - self.advanced > params().late_base_after + it.take().frame_interval()
        })
    }

    /// Whether the shard has stopped expecting more of the take.
    pub fn has_no_camera(&self) -> bool {
        self.notice != Notice::Live
    }

    /// Whether the cached frames are too old to send. Another relay may have newer ones, and have heard
    /// of a removal that this one has not.
    pub fn is_stale(&self) -> bool {
        self.notice == Notice::Waiting || self.has_only_old
    }

    /// Whether this relay is partitioned, so that its viewers would do better elsewhere. That does
    /// not hold while it is the ingest: the camera leaves first, if it finds a better one.
    pub fn is_partitioned(&self, cx: &Context<'_>) -> bool {
        let is_ingest = || self.homes.as_ref().is_some_and(|homes| homes.ingest == cx.shard.id());
        let is_new = self.homes.is_none() && cx.now - self.advanced < ROUTER_WAIT;
        (self.is_cut_off || cx.shard.summary.partitioned)
            && !(is_ingest() && self.is_live())
            && !is_new
    }

    /// Whether the camera has demoted or replaced `relay` after `since`, as it does with a dead
    /// one.
    pub fn has_dropped(&self, relay: RelayId, since: Time) -> bool {
        self.dropped.is_some_and(|(dropped, at)| dropped == relay && at >= since)
    }

    /// Sends a new viewer the state that the others have been told already.
    pub fn brief(&self, conn: ConnId, cx: &mut Context<'_>) {
        if self.marks != CallMarks::default() {
            cx.net.send(conn, Message::Marks(self.marks));
        }
        self.send_notice(conn, cx);
        if let Some((summary, _)) = self.uplink {
            cx.net.send(conn, Message::Uplink(summary));
        }
    }

    /// Tells everyone the call's marks, if those have changed.
    pub fn send_marks(&mut self, cx: &mut Context<'_>) {
        let recorded = self.homes.as_ref().is_some_and(|homes| {
            let has_camera = |home| {
                self.notice != Notice::Waiting
                    || !self.room.without_camera.contains(&(homes.take.id, home))
            };
            homes.record.is_on() && !homes.ended && homes.relays().any(has_camera)
        });
        let has_begun = self.cache.as_ref().is_some_and(|cache| cache.newest().is_some());
        let interrupted = has_begun
            && self.notice == Notice::Waiting
            && self.homes.as_ref().is_some_and(|homes| !homes.ended);
        let locked = self.room.decided.decisions.is_locked();
        let marks = CallMarks { recorded, locked, interrupted };
        if std::mem::replace(&mut self.marks, marks) != marks {
            self.conns.iter().for_each(|&(_, conn)| cx.net.send(conn, Message::Marks(self.marks)));
        }
    }

    /// Whether viewers have been told that the camera has finished. Nobody is heard after that.
    pub fn has_ended(&self) -> bool {
        self.notice == Notice::Ended
    }

    fn send_notice(&self, conn: ConnId, cx: &mut Context<'_>) {
        if self.inter_region_delay_ms > 0 {
            cx.net.send(conn, Message::InterRegionDelay { ms: self.inter_region_delay_ms });
        }
        match (self.notice, &self.cache) {
            _ if self.early.contains(&conn) => cx.net.send(conn, Message::Waiting),
            (Notice::Live, None) => {}
            (Notice::Live, Some(cache)) => cx.net.send(conn, Message::Take(cache.take().clone())),
            (Notice::Waiting, _) => cx.net.send(conn, Message::Waiting),
            (Notice::Ended, cache) => {
                cx.net.send(conn, Message::Ended { take: cache.as_ref().map(|it| it.take().id) })
            }
        }
    }

    pub fn on_homes(&mut self, homes: Arc<Homes>, cx: &mut Context<'_>) {
        let is_new = self.cache.as_ref().is_none_or(|cache| cache.take().id < homes.take.id);
        if is_new {
            (self.cache, self.advanced) = (Some(Cache::new(homes.take.clone())), cx.now);
        }
        let notice = if homes.ended { Notice::Ended } else { Notice::Live };
        if let Some(old) = self.homes.as_ref().filter(|_| !is_new) {
            let is_gone = |&relay: &RelayId| {
                !homes.include(relay) || (relay == old.ingest && relay != homes.ingest)
            };
            if let Some(relay) = old.relays().find(is_gone) {
                self.dropped = Some((relay, cx.now));
                self.standbys.on_failure(cx.now);
            }
        }
        // Viewers would otherwise leave until the router's next tick, just as the base comes back.
        self.misses_homes = false;
        self.homes = Some(homes);
        self.send_marks(cx);
        if is_new || notice == Notice::Ended {
            self.announce(notice, cx);
        }
    }

    /// Viewers stay with a partitioned ingest until the camera has left it, but voices have stopped.
    pub fn on_partitioned(&mut self, partitioned: bool, cx: &mut Context<'_>) {
        if std::mem::replace(&mut self.is_cut_off, partitioned) != partitioned {
            for conn in self.room.listeners(cx.now) {
                cx.net.send(conn, Message::Partitioned { partitioned });
            }
        }
    }

    pub fn on_inter_region_delay(&mut self, ms: u16, cx: &mut Context<'_>) {
        if std::mem::replace(&mut self.inter_region_delay_ms, ms) != ms {
            self.conns
                .iter()
                .for_each(|&(_, conn)| cx.net.send(conn, Message::InterRegionDelay { ms }));
        }
    }

    pub fn on_units(&mut self, units: &[Arc<Unit>], cx: &mut Context<'_>) {
        let Some(cache) = &mut self.cache else { return };
        let before = cache.newest();
        // The units were written on another core, so they are not in this one's cache.
        units.iter().for_each(|unit| prefetch(&**unit));
        for unit in units {
            // Live, voices come another way. Those in a frame may be older than a viewer's admission.
            cache.insert(sound::for_viewer(unit, |_| false).map_or_else(|| unit.clone(), Arc::new));
        }
        if cache.newest() > before {
            (self.advanced, self.has_only_old) = (cx.now, false);
            if self.notice == Notice::Waiting {
                // The mark comes before the picture.
                self.room.without_camera.clear();
                self.notice = Notice::Live;
                self.send_marks(cx);
                self.announce(Notice::Live, cx);
            }
        }
    }

    /// Takes the router's word of when the newest base that it has handed over came.
    pub fn on_advanced(&mut self, now: Time, at: Time) {
        self.has_only_old = now - at > self.camera_timeout();
    }

    fn camera_timeout(&self) -> TimeDelta {
        let frame = self.cache.as_ref().map_or(TimeDelta::ZERO, |it| it.take().frame_interval());
        params().camera_timeout + frame * 2.0
    }

    pub fn tick(&mut self, cx: &mut Context<'_>) {
        self.cache.iter_mut().for_each(|cache| cache.tick(cx.now));
        self.work.tick(cx.now);
        if self.notice == Notice::Live && cx.now - self.advanced > self.camera_timeout() {
            self.announce(Notice::Waiting, cx);
        }
        if self.notice == Notice::Waiting {
            self.send_marks(cx);
        }
        if self.is_live() && !self.is_stale() {
            std::mem::take(&mut self.early).into_iter().for_each(|conn| self.brief(conn, cx));
        }
        self.send_uplink_summary(cx);
    }

    fn send_uplink_summary(&mut self, cx: &mut Context<'_>) {
        let Some(catalog) = self.cache.as_ref().map(Cache::catalog) else { return };
        if self.uplink.is_some_and(|(_, at)| cx.now - at < SUMMARY_INTERVAL) {
            return;
        }
        let Some(summary) = catalog.summary() else { return };
        if self.uplink.is_none_or(|(told, _)| summary.is_news_since(&told)) {
            self.uplink = Some((summary, cx.now));
            for &(_, conn) in &self.conns {
                cx.net.send(conn, Message::Uplink(summary));
            }
        }
    }

    fn announce(&mut self, notice: Notice, cx: &mut Context<'_>) {
        self.ends += u32::from(notice == Notice::Ended && !self.has_ended());
        self.notice = notice;
        self.conns.iter().for_each(|&(_, conn)| self.send_notice(conn, cx));
    }
}
