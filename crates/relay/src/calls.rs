//! A shard's routers, and what it remembers of calls that have none any longer.

use std::sync::Arc;

use panorelay_proto::access::Authority;
use panorelay_proto::call::CallName;
use panorelay_proto::hosts::Hosts;
use panorelay_proto::machine::{ConnId, Event};
use panorelay_proto::unit::Track;
use panorelay_proto::units::{Time, TimeDelta};
use panorelay_proto::wall_clock::WallTime;
use rustc_hash::FxHashMap;

use super::context::Context;
use super::meter::{CameraReading, Pauses};
use crate::params::room::params;
use crate::router::{CallRouter, Memory, Shelf};
use crate::timers::Timers;

pub(super) struct Calls {
    pub routers: FxHashMap<CallName, CallRouter>,
    /// The call of each camera's connection and each link.
    pub calls: FxHashMap<ConnId, CallName>,
    /// The last state of routers that have been dropped. None if nobody asks for it.
    dropped: Option<Vec<CameraReading>>,
    pub pauses: Pauses,
    pub timers: Timers<CallName>,
    /// A camera that restarts in an empty call must find it as it was.
    remembered: FxHashMap<CallName, Remembered>,
    pub shelf: Shelf,
    authority: Arc<dyn Authority>,
}

struct Remembered {
    memory: Memory,
    since: Time,
    /// The same by the cluster's wall clock.
    date: WallTime,
    /// Whether only what outlasts a run is left of it.
    is_lasting: bool,
}

impl Remembered {
    /// Forgets what is too old, and returns whether anything is left. The date, if it is given, shows the time
    /// for which this machine's clocks have stood still.
    fn age(&mut self, now: Time, date: Option<WallTime>) -> bool {
        let dated_age = date.unwrap_or(self.date) - self.date;
        let age = (now - self.since).max(dated_age - params().save_interval);
        if !self.is_lasting && age >= params().memory {
            let decisions = Arc::new(self.memory.decisions.lasting());
            // Either this machine has stood still or the date has jumped, and only the catalog can tell which.
            let may_be_locked = self.memory.decisions.is_locked() && !decisions.is_locked();
            let doubted_until = may_be_locked.then(|| self.since + params().memory);
            let hosts = self.memory.hosts.take();
            self.memory = Memory { decisions, doubted_until, hosts, ..Memory::default() };
            self.is_lasting = true;
        }
        self.memory.doubted_until.take_if(|until| now >= *until);
        if now - self.since >= params().lasting_memory {
            self.memory = Memory { hosts: self.memory.hosts.take(), ..Memory::default() };
        }
        self.memory.has_any()
    }
}

fn camera_reading(
    call: &CallName,
    router: &CallRouter,
    is_recent: impl Fn(Time) -> bool,
) -> Option<CameraReading> {
    let (homes, cache) = (router.call.homes.clone()?, router.call.cache.as_ref());
    let frame = cache.and_then(|it| it.newest());
    let captured = cache.and_then(|it| Some(it.units(Track::BASE).next_back()?.header.captured));
    let ended = homes.ended || router.keeper.decisions.is_ended();
    let is_heard = router.call.camera_heard_at().is_some_and(is_recent);
    let uplink = cache.and_then(|it| it.catalog().summary());
    let finished = router.call.finished;
    Some(CameraReading {
        call: call.clone(),
        homes,
        frame,
        captured,
        ended,
        finished,
        is_heard,
        uplink,
    })
}

impl Calls {
    pub fn new(authority: Arc<dyn Authority>) -> Self {
        let (routers, calls, remembered, pauses, shelf) = Default::default();
        Self {
            routers,
            calls,
            dropped: None,
            timers: Timers::new(),
            remembered,
            pauses,
            shelf,
            authority,
        }
    }

    /// Acts on a call's router, making one if need be.
    pub fn with<T>(
        &mut self,
        now: Time,
        call: &CallName,
        act: impl FnOnce(&mut CallRouter) -> T,
    ) -> T {
        let router = self.routers.entry(call.clone()).or_insert_with(|| {
            let (remembered, date) = (self.remembered.remove(call), self.authority.now());
            let memory = remembered.and_then(|mut it| it.age(now, Some(date)).then_some(it.memory));
            self.shelf.furnish(CallRouter::new(now, call.clone(), memory.unwrap_or_default()))
        });
        let outcome = act(router);
        let deadline = router.deadline();
        self.timers.set(call, &mut router.alarm, deadline);
        outcome
    }

    /// Gives an event to the router that its connection belongs to, or else hands it back. It runs for
    /// each of a camera's packets, so it does not clone the call's name: an atomic count would wait for
    /// the last packet's bytes to reach memory.
    pub fn handle<'a>(
        &mut self,
        conn: ConnId,
        event: Event<'a>,
        cx: &mut Context<'_>,
    ) -> Option<Event<'a>> {
        let Some(call) = self.calls.get(&conn) else { return Some(event) };
        if let Some(router) = self.routers.get_mut(call) {
            router.handle(conn, event, cx);
            let deadline = router.deadline();
            self.timers.set(call, &mut router.alarm, deadline);
        } else {
            self.with(cx.now, &call.clone(), |router| router.handle(conn, event, cx));
        }
        None
    }

    pub fn with_all(&mut self, mut act: impl FnMut(&mut CallRouter)) {
        for (call, router) in &mut self.routers {
            act(router);
            let deadline = router.deadline();
            self.timers.set(call, &mut router.alarm, deadline);
        }
    }

    /// The calls that have a router, but for those in which that only waits for the run to end.
    pub fn in_use(&self) -> impl Iterator<Item = &CallName> {
        self.routers
            .iter()
            .filter(|(_, router)| !router.keeper.is_dormant(&router.call))
            .map(|(call, _)| call)
    }

    /// How the camera of each call stands, and how it stood in those that have been dropped since the last time.
    pub fn take_cameras(&mut self, now: Time) -> Vec<CameraReading> {
        let mut readings = self.dropped.replace(Vec::new()).unwrap_or_default();
        let is_recent = |heard| self.pauses.is_recent(now, heard);
        readings.extend(
            self.routers.iter().filter_map(|(call, it)| camera_reading(call, it, is_recent)),
        );
        readings
    }

    pub fn remember(&mut self, call: CallName, memory: Memory, (since, date): (Time, WallTime)) {
        if memory.has_any() {
            self.remembered.insert(call, Remembered { memory, since, date, is_lasting: false });
        }
    }

    /// Adds the hosts that the disk has to what is remembered of a call.
    pub fn recall_hosts(&mut self, now: Time, call: &CallName, hosts: Hosts) {
        let (memory, date) = (Memory::default(), self.authority.now());
        let new = Remembered { memory, since: now, date, is_lasting: false };
        self.remembered.entry(call.clone()).or_insert(new).memory.hosts = Some(hosts);
    }

    /// Drops the routers that nothing refers to. One whose take has just finished is replaced by an empty
    /// one, which is there to save the end of the run when that comes. Remembered hosts get a router to store them.
    pub fn drop_idle(&mut self, now: Time) {
        let mut with_hosts = Vec::new();
        self.remembered.retain(|call, remembered| {
            with_hosts.extend(remembered.memory.hosts.as_ref().map(|_| call.clone()));
            remembered.age(now, None)
        });
        with_hosts.iter().for_each(|call| self.with(now, call, |_| {}));
        let idle: Vec<_> = self.routers.extract_if(|_, router| router.is_idle(now)).collect();
        self.shelf.forget_old(now);
        for (call, mut router) in idle {
            self.shelf.put(&mut router);
            if let Some(dropped) = &mut self.dropped {
                dropped.extend(camera_reading(&call, &router, |_| false));
            }
            let awaits_next_take = router.keeper.awaits_next_take(now);
            self.remember(call.clone(), router.keeper.into_memory(), (now, self.authority.now()));
            if awaits_next_take {
                self.with(now, &call, |_| {});
            }
        }
    }

    /// Drops every router, as if it had been idle `since` then.
    pub fn drop_all(&mut self, since: Time) {
        (self.calls, self.timers) = (FxHashMap::default(), Timers::new());
        for (call, router) in std::mem::take(&mut self.routers) {
            self.remember(call, router.keeper.into_memory(), (since, self.authority.now()));
        }
    }

    pub fn note_suspension(&mut self, span: TimeDelta) {
        self.remembered.values_mut().for_each(|remembered| remembered.since -= span);
    }
}
