//! No take is served where an order could overlook it.
//!
//! A home names a take's [`Hosts`]: the homes, and the relays that the camera would turn to. Viewers get the take
//! only once its homes are *cleared*, in one of three ways.
//!
//! - The catalog has stored the hosts. The same transaction gave the home every stored order.
//! - Most [witnesses](super::witnesses) of its region have [saved](super::kept_hosts) them and sent them back, each
//!   after the orders that it knew.
//! - A host that is cleared has heard of them. So a running call outlives both the catalog and most relays.
//!
//! An order that no camera's home confirms waits for exactly those hosts, and for enough witnesses to have found any
//! that the catalog lacks. A relay that is down and never had the take holds up nothing.

use panorelay_proto::hosts::{Hosts, Testimony};
use panorelay_proto::machine::ConnId;
use panorelay_proto::member::RelayId;
use panorelay_proto::unit::TakeId;
use panorelay_proto::units::TimeDelta;
use panorelay_proto::wire::Message;

use super::DecisionKeeper;
use super::witnesses::{WITNESS_DELAY, Witnesses};
use crate::context::Context;
use crate::params::room::params;
use crate::router::admissions::DIRECTORY_WIDTH;
use crate::router::call::Call;

/// Whether another relay is not heard, although it has neither drained nor been given up.
fn is_silent(relay: RelayId, is_heard: impl Fn(RelayId) -> bool, cx: &Context<'_>) -> bool {
    let has_left = cx.shard.relays_gone.contains(&relay)
        || cx.shard.member(relay).is_some_and(|it| it.has_drained);
    relay != cx.shard.id() && !is_heard(relay) && !has_left
}

impl DecisionKeeper {
    /// Names the hosts if this relay is a home, and clears them if it can. Returns whether the take may be served.
    pub fn tend_hosts(&mut self, call: &Call, cx: &mut Context<'_>) -> bool {
        self.tend_kept_hosts(call, cx);
        let has_new_disk = cx.shard.hosts_disk.is_new;
        if std::mem::replace(&mut self.hosting.has_told_new_disk, has_new_disk) != has_new_disk {
            self.spread_hosts(call, cx);
        }
        let Some(homes) = &call.homes else { return false };
        let (me, take) = (cx.shard.id(), homes.take.id);
        let is_filming = call.is_home(cx) && !homes.ended && call.has_camera();
        let mut hosts = Hosts::proposed(take, homes.relays());
        if is_filming {
            let spares = call.links.listed().filter(|&it| !call.links.is_missing(cx.now, it));
            hosts.relays.extend(spares.take(DIRECTORY_WIDTH));
        }
        if let Some(stored) = self.stored_hosts().filter(|it| it.take >= take) {
            hosts.merge(&Hosts { take, ..stored.all_cleared() });
        }
        let mut is_news = self.merge_hosts(&hosts);
        let known = &self.hosting.hosts;
        let is_witnessed = || {
            let has_echoed = |relay| match relay == me {
                true => !self.are_hosts_unsaved(cx),
                false => self.hosting.echoed_by.contains(&relay),
            };
            Witnesses::new(&call.name, cx.shard).have_majority(has_echoed)
        };
        if known.cleared != known.relays
            && (known.cleared.contains(&me) || (is_filming && is_witnessed()))
        {
            is_news |= self.merge_hosts(&known.all_cleared());
        }
        if is_news {
            self.spread_hosts(call, cx);
        }
        let is_cleared = self.hosting.hosts.clears(me, homes);
        let waits_since = self.hosting.waits_since.unwrap_or(cx.now);
        if cx.now - waits_since >= WITNESS_DELAY {
            self.hosting.witnessed = Some(take);
        }
        self.hosting.waits_since = (is_filming && !is_cleared).then_some(waits_since);
        is_cleared
    }

    /// Takes in the hosts that another relay knows of. What is new goes back to it too, as its receipt.
    pub fn on_hosts(
        &mut self,
        call: &Call,
        (conn, from): (ConnId, RelayId),
        word: &Testimony,
        cx: &mut Context<'_>,
    ) {
        if let Some(ms) = word.doubt_ms {
            self.share_doubt(cx.now + TimeDelta::ms(ms.into()).min(params().memory));
        }
        if self.merge_hosts(&word.hosts) {
            self.spread_hosts(call, cx);
        }
        if word.hosts.covers(&self.hosting.hosts) && !word.is_unsaved {
            self.hosting.echoed_by.insert(from);
        }
        let new_disks = &mut self.hosting.new_disks;
        new_disks.retain(|it, _| *it != conn && call.links.open.contains_key(it));
        new_disks.extend(word.has_new_disk.then_some((conn, from)));
    }

    fn merge_hosts(&mut self, other: &Hosts) -> bool {
        if other.take >= self.hosting.hosts.take && !self.hosting.hosts.covers(other) {
            self.hosting.echoed_by.clear();
        }
        self.hosting.hosts.merge(other)
    }

    pub(super) fn spread_hosts(&self, call: &Call, cx: &mut Context<'_>) {
        for (&conn, _) in call.links.open.iter().filter(|(_, link)| link.is_briefed) {
            cx.net.send(conn, self.testimony(cx));
        }
    }

    /// Tells the relay on a new link of the hosts, unless silence says the same.
    pub(super) fn send_hosts(&self, conn: ConnId, cx: &mut Context<'_>) {
        let has_doubt = self.doubt_time(cx.now).is_some();
        if !self.hosting.hosts.relays.is_empty() || cx.shard.hosts_disk.is_new || has_doubt {
            cx.net.send(conn, self.testimony(cx));
        }
    }

    fn testimony(&self, cx: &Context<'_>) -> Message {
        Message::Hosts(Box::new(Testimony {
            hosts: self.hosting.hosts.clone(),
            is_unsaved: self.are_hosts_unsaved(cx),
            has_new_disk: cx.shard.hosts_disk.is_new,
            doubt_ms: self.doubt_time(cx.now).map(|it| it.as_ms() as u32),
        }))
    }

    /// The relays whose word is needed, by a home that waits to be cleared or by an order. The witnesses of a take
    /// are also told of its finish, or they would keep its hosts for the catalog.
    pub fn whom_to_ask(&self, call: &Call, cx: &Context<'_>) -> Vec<RelayId> {
        let witnesses = || Witnesses::new(&call.name, cx.shard);
        let mut relays = Vec::new();
        if let Some(waited) = self.waiting_time(call, cx.now) {
            let is_running = call.homes.as_ref().is_some_and(|homes| !homes.ended);
            if !is_running || waited >= WITNESS_DELAY {
                relays.extend(self.unfinished_hosts(call));
            }
            if !is_running || (waited >= WITNESS_DELAY && !call.is_live(cx.now)) {
                relays.extend(witnesses().all());
            }
        }
        let owes_finish = self.runs.finished.is_some_and(|(finish, at)| {
            self.hosting.witnessed == Some(finish.take) && cx.now - at < params().catch_up
        });
        if owes_finish || self.hosting.waits_since.is_some_and(|it| cx.now - it >= WITNESS_DELAY) {
            relays.extend(witnesses().of(&cx.shard.config.member.region));
        }
        relays.retain(|&relay| relay != cx.shard.id());
        relays
    }

    /// Whether a take may be being served at relays that are not heard.
    pub fn may_be_hidden(
        &self,
        call: &Call,
        is_heard: impl Fn(RelayId) -> bool,
        cx: &Context<'_>,
    ) -> bool {
        let witnesses = Witnesses::new(&call.name, cx.shard);
        let is_silent = |relay| is_silent(relay, &is_heard, cx);
        let is_any_absent = !cx.shard.relays_down.is_empty() || witnesses.all().any(is_silent);
        let may_not_know = |relay| is_any_absent && self.has_new_disk(call, relay, cx);
        self.stored.hosts.is_none()
            || self.is_any_host_silent(call, &is_heard, cx)
            || witnesses.have_majority(|relay| is_silent(relay) || may_not_know(relay))
    }

    fn has_new_disk(&self, call: &Call, relay: RelayId, cx: &Context<'_>) -> bool {
        let mut said = self.hosting.new_disks.iter();
        said.any(|(conn, &it)| it == relay && call.links.open.contains_key(conn))
            || (relay == cx.shard.id() && cx.shard.hosts_disk.is_new)
    }

    /// Whether a later take than this one may be being served at relays that are not heard.
    pub(super) fn may_hide_later_take(
        &self,
        call: &Call,
        take: TakeId,
        is_heard: impl Fn(RelayId) -> bool,
        cx: &Context<'_>,
    ) -> bool {
        let later = self.unfinished(call).filter(|it| it.take > take);
        later.flat_map(|it| &it.relays).any(|&relay| is_silent(relay, &is_heard, cx))
    }

    pub(super) fn is_any_host_silent(
        &self,
        call: &Call,
        is_heard: impl Fn(RelayId) -> bool,
        cx: &Context<'_>,
    ) -> bool {
        self.unfinished_hosts(call).any(|relay| is_silent(relay, &is_heard, cx))
    }

    /// The hosts that it has heard of or that the catalog has, unless their take is over.
    fn unfinished_hosts(&self, call: &Call) -> impl Iterator<Item = RelayId> {
        self.unfinished(call).flat_map(|it| it.relays.iter().copied())
    }

    fn unfinished(&self, call: &Call) -> impl Iterator<Item = &Hosts> {
        let both = self.stored_hosts().into_iter().chain([&self.hosting.hosts]);
        both.filter(|it| !self.is_over(call, it.take))
    }

    /// Whether a take's camera is known to have stopped. An end counts as a finish before it has reached the camera.
    fn is_over(&self, call: &Call, take: TakeId) -> bool {
        let homes = call.homes.as_ref().filter(|homes| homes.take.id == take);
        let has_stopped = self.has_put_out_camera || self.hosting.is_abandoned;
        homes.is_some_and(|homes| homes.ended || has_stopped)
            || (self.decisions.run().is_finished(take) && !self.decisions.is_ended())
    }

    /// Notes whether anyone but the catalog has to do with the router. If the ingest `is_unused` and no host has
    /// fallen silent, no relay is left that could serve the take without being cleared anew.
    pub fn note_use(&mut self, call: &Call, is_unused: bool, cx: &Context<'_>) {
        self.hosting.is_abandoned = is_unused && call.is_ingest(cx) && !self.misses_host(call);
        let since = self.hosting.lingers_since.unwrap_or(cx.now);
        let lingers = is_unused && self.owes_hosts(call);
        self.hosting.lingers_since = lingers.then_some(since);
        // Staying for the catalog must not make the run last longer.
        if lingers && cx.now - since >= params().memory {
            (self.decisions, self.clock) = (self.decisions.lasting().into(), None);
        }
    }

    pub(super) fn misses_host(&self, call: &Call) -> bool {
        self.hosting.hosts.relays.iter().any(|&relay| call.links.misses(relay))
    }

    /// Whether a host has fallen silent that the catalog is not known to have. The router then stays to store it.
    pub fn knows_unstored_silent_host(&self, call: &Call) -> bool {
        self.misses_host(call) && self.has_unstored_hosts(call)
    }

    /// Whether it knows hosts of an unfinished take that the catalog is not known to have.
    pub(super) fn has_unstored_hosts(&self, call: &Call) -> bool {
        let hosts = &self.hosting.hosts;
        let is_stored = |stored: &Hosts| stored.take > hosts.take || stored.covers(hosts);
        !hosts.relays.is_empty()
            && !self.is_over(call, hosts.take)
            && !self.stored_hosts().is_some_and(is_stored)
    }

    /// Whether the catalog may learn of the hosts from this relay alone.
    fn owes_hosts(&self, call: &Call) -> bool {
        (self.misses_host(call) || self.hosting.kept.is_some()) && self.has_unstored_hosts(call)
    }

    /// What the catalog should hold. The ingest sees to that, and another relay only if it owes the hosts.
    pub(super) fn hosts_to_store(&self, call: &Call, cx: &Context<'_>) -> Option<Hosts> {
        let hosts = &self.hosting.hosts;
        let stored = self.stored_hosts().filter(|it| !self.is_over(call, it.take));
        let is_filming = call.is_ingest(cx) && call.has_camera() && !self.is_over(call, hosts.take);
        let is_writer = is_filming || self.owes_hosts(call);
        if !is_writer || hosts.relays.is_empty() {
            return stored.cloned();
        }
        // A later take keeps its place and its hosts, since this camera may be one that it has replaced.
        let kept = stored.filter(|it| it.take >= hosts.take).unwrap_or(hosts);
        Some(Hosts::proposed(kept.take, &kept.relays | &hosts.relays))
    }
}
