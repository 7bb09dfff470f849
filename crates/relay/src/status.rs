//! What a shard says about itself.

use std::collections::BTreeSet;

use panorelay_proto::cache::Cache;
use panorelay_proto::call::CallName;
use panorelay_proto::catalog::UplinkSummary;
use panorelay_proto::member::RelayId;
use panorelay_proto::note::Present;
use panorelay_proto::unit::TakeId;
use panorelay_proto::units::{Rate, Time};
use serde::{Deserialize, Serialize};

use super::Shard;
use super::counters::Counters;

/// One shard at one moment. A relay's status is the sum of its shards'.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Status {
    /// The calls in which the shard has a router or viewers.
    pub calls: Vec<CallStatus>,
    /// How much more bitrate the whole relay would reserve for newcomers. The same on every shard.
    pub room: Rate,
    /// The CPU that the whole relay has committed, as a share of the most that admission allows.
    pub cpu_fullness: f64,
    /// The bitrate to which a shortage of egress or CPU caps each viewer; none if neither is short.
    pub cap: Option<Rate>,
    /// How many viewers it is sending a recording.
    pub replays: usize,
    /// Whether the relay is sending everyone away.
    pub draining: bool,
    /// Totals since the shard started.
    pub counters: Counters,
}

/// A shard's part in one call.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct CallStatus {
    /// The call.
    pub call: CallName,
    /// Its take, if known.
    pub take: Option<TakeId>,
    /// The home that gets every track from the camera, if known.
    pub ingest: Option<RelayId>,
    /// The other home.
    pub second: Option<RelayId>,
    /// The paths by which the call reaches this shard from other relays, each from a home to a parent.
    pub paths: Vec<Vec<RelayId>>,
    /// Whether it is recorded.
    pub record: bool,
    /// Whether its camera is connected to this shard.
    pub camera: bool,
    /// What the camera's uplink carries, once the camera has said.
    pub uplink: Option<UplinkSummary>,
    /// How many viewers this shard is sending to.
    pub viewers: usize,
    /// How many viewers have this shard as their standby.
    pub standbys: usize,
    /// The size of its cache. Shards of one relay share the units themselves.
    pub cache_bytes: usize,
}

impl Shard {
    /// A snapshot of the shard, for the operator.
    pub fn status(&self) -> Status {
        let viewers = &self.viewers;
        let calls: BTreeSet<_> = self.calls.in_use().chain(viewers.by_call.keys()).collect();
        Status {
            calls: calls.into_iter().map(|call| self.call_status(call)).collect(),
            room: self.room(),
            cpu_fullness: self
                .state
                .summary
                .cpu
                .map_or(0.0, |cpu| cpu.fullness.max(cpu.recorder_fullness)),
            cap: viewers.is_short.then_some(viewers.cap),
            replays: self.replays.playing(self.tick_at),
            draining: self.state.is_draining(),
            counters: self.state.counters.clone(),
        }
    }

    /// What a call's router on this shard knows of its take. It does not look for the call.
    pub fn present(&self, now: Time, call: &CallName) -> Option<Present> {
        let call = &self.calls.routers.get(call)?.call;
        let homes = call.homes.as_ref()?;
        let is_current = |it: &&Cache| call.home_since.is_some() && it.take().id == homes.take.id;
        let newest = call.cache.as_ref().filter(is_current).and_then(Cache::newest);
        Some(Present {
            take: homes.take.id,
            is_being_recorded: homes.record.is_on() && !homes.ended,
            homes: homes.relays().collect(),
            at_s: newest.map(|frame| f64::from(frame) / homes.take.fps),
            is_live: call.is_live(now),
        })
    }

    fn call_status(&self, call: &CallName) -> CallStatus {
        let (router, subscribers) = (self.calls.routers.get(call), self.viewers.by_call.get(call));
        let homes = router.map(|it| &it.call.homes).or(subscribers.map(|it| &it.homes));
        let cache = router.map(|it| &it.call.cache).or(subscribers.map(|it| &it.cache));
        let homes = homes.and_then(Option::as_deref);
        let conns = subscribers.into_iter().flat_map(|subscribers| &subscribers.conns);
        let sessions = conns.filter_map(|(_, conn)| self.viewers.sessions.get(conn));
        let present = sessions.filter(|session| session.is_present(self.tick_at));
        let viewers = present.clone().filter(|it| it.active_feed(self.tick_at).is_some()).count();
        let catalog = cache.and_then(Option::as_ref).map(|cache| cache.catalog());
        CallStatus {
            call: call.clone(),
            take: homes.map(|homes| homes.take.id),
            ingest: homes.map(|homes| homes.ingest),
            second: homes.and_then(|homes| homes.second),
            paths: router.map(|router| router.paths(self.tick_at)).unwrap_or_default(),
            record: homes.is_some_and(|homes| homes.record.is_on()),
            camera: router.is_some_and(|router| router.call.has_camera()),
            uplink: catalog.and_then(|it| it.summary()),
            viewers,
            standbys: present.count() - viewers,
            cache_bytes: cache.and_then(Option::as_ref).map_or(0, |cache| cache.bytes()),
        }
    }
}
