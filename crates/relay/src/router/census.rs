//! What a guide's relay learns from the homes: who knocks, and which seats a lock must name.
//!
//! A lock keeps newcomers out at once. A home gives no seat once it has heard of it, so the seats that
//! it then reports are all that the lock has to name, however fast viewers were joining. In a large call it
//! waits a moment for the seats that other relays have given from [blocks](super::blocks). If the homes do
//! not answer, the lock names those that they last reported, and whoever has come since must knock.
//! The owner's relay may have had no report. The homes then leave out whoever has come since the lock.

use std::sync::Arc;

use panorelay_proto::decisions::{Decisions, SeatSet};
use panorelay_proto::member::RelayId;
use panorelay_proto::units::{Time, TimeDelta};
use panorelay_proto::wire::{Census, Message};

use super::CallRouter;
use super::blocks::may_lack_seats;
use super::census_state::{Censuses, Naming};
use crate::context::Context;
use crate::params::room::params;
use crate::params::session::params as session_params;
use crate::shard_message::ShardMessage;

/// A larger call's seats are asked for less often, so that listing them takes no greater share of a home's time.
const SEATS_PER_INTERVAL: u32 = 20_000;

impl CallRouter {
    /// What this relay knows itself.
    pub(super) fn own_census(
        &mut self,
        with_seats: bool,
        lock_age_ms: Option<u32>,
        cx: &Context<'_>,
    ) -> Census {
        let came_by = self.closed_at(cx.now, lock_age_ms);
        let (held, (knocking, knocks)) = self.with_ledger(cx.now, |ledger, setting| {
            (with_seats.then(|| ledger.held(came_by)), ledger.knocks(setting))
        });
        let has_camera = self.call.has_heard_camera_since(cx.now - params().absent_after, cx);
        let has_put_out_camera = self.keeper.has_put_out_camera;
        let (digest, lock) = (self.keeper.decisions.digest(), self.keeper.decisions.lock());
        Census {
            digest,
            has_camera,
            is_camera_briefed: self.call.has_briefed_camera(digest),
            has_put_out_camera,
            lock,
            held,
            knocking,
            knocks,
            is_partial: self.seats.is_partial(),
        }
    }

    /// When a lock of this age would have closed the call, if a partition has kept it from this home until after
    /// that. A home that has been catching up on seats since the lock cannot tell who came when.
    fn closed_at(&self, now: Time, lock_age_ms: Option<u32>) -> Option<Time> {
        let locked_at = now - TimeDelta::ms(lock_age_ms?.into());
        let closed_at = locked_at + params().census_interval;
        let was_current = !self.seats.is_partial()
            && self.call.home_since? < locked_at
            && self.seats.partial_at < Some(locked_at);
        (was_current && closed_at < now).then_some(closed_at)
    }

    /// How long ago this relay locked the call, if it has yet to name the seats. A date would not do, since a relay
    /// with no part in the call lacks its clock.
    fn lock_age_ms(&self, now: Time) -> Option<u32> {
        Some((now - self.censuses.naming.as_ref()?.locked_at?).as_ms() as u32)
    }

    pub(super) fn on_census(&mut self, relay: RelayId, mut census: Census, cx: &mut Context<'_>) {
        let latest = &mut self.censuses.latest;
        if let Some((last, _)) = latest.remove(&relay).filter(|_| census.held.is_none()) {
            (census.lock, census.held, census.is_partial) = (last.lock, last.held, last.is_partial);
        }
        // Beyond a cut, a relay without the camera knows less than the homes did.
        if census.has_camera {
            latest.retain(|_, (_, at)| cx.now - *at < session_params().arrival_time);
        }
        latest.insert(relay, (census, cx.now));
        self.name_seats(cx);
    }

    /// Notes a lock that has yet to name its seats, if that is what has just been decided.
    pub(super) fn begin_naming(&mut self, is_own: bool, cx: &mut Context<'_>) {
        let unnamed =
            self.keeper.decisions.lock().filter(|_| self.keeper.decisions.named_seats().is_none());
        if unnamed != self.censuses.naming.as_ref().map(|naming| naming.lock) {
            let earlier = self.censuses.naming.as_ref().and_then(|naming| naming.locked_at);
            let locked_at = earlier.or(is_own.then_some(cx.now));
            self.censuses.naming =
                unnamed.map(|lock| Naming { lock, since: cx.now, is_own, locked_at });
            self.report_issued_seats(cx);
            if is_own && unnamed.is_some() {
                self.ask_for_census(true, cx);
                self.name_seats(cx);
            }
        }
    }

    /// How often another relay is asked for all its seats.
    pub(super) fn seats_interval(&self) -> TimeDelta {
        let seats = self.room.everyone.audience.max(self.seats.ledger.count() as u32);
        params().census_interval * (1 + seats / SEATS_PER_INTERVAL).into()
    }

    /// Keeps the guides here up to date.
    pub(super) fn tend_census(&mut self, cx: &mut Context<'_>) {
        self.name_seats(cx);
        let Censuses { naming, asked_at, seats_asked_at, .. } = &self.censuses;
        let is_time = |last: Option<Time>, interval: TimeDelta| {
            naming.as_ref().is_some_and(|naming| naming.is_own)
                || last.is_none_or(|at| cx.now - at >= interval)
        };
        let is_due = is_time(*asked_at, params().census_interval);
        let with_seats = is_time(*seats_asked_at, self.seats_interval());
        let is_needed = self.keeper.needs_census || self.keeper.has_just_decided(cx.now);
        if !self.keeper.is_directed(&self.call, cx.now) || !(is_due || is_needed) {
            return;
        }
        self.censuses.asked_at = is_due.then_some(cx.now).or(self.censuses.asked_at);
        self.ask_for_census(with_seats, cx);
        let own = self.own_census(false, None, cx);
        let recent = self.censuses.since(cx.now - params().census_interval * 2.0);
        let most = recent.chain([&own]).max_by_key(|it| it.knocks).unwrap_or(&own);
        let (knocking, knocks) = (most.knocking.clone(), most.knocks);
        let held = with_seats.then(|| self.held_seats(cx)).flatten();
        let census = Arc::new(Census { held, knocking, knocks, ..Census::default() });
        let hears_catalog = self.keeper.hears_catalog();
        for (&shard, _) in self.call.shards.iter().filter(|(_, interest)| interest.has_guide) {
            cx.shard.post(
                shard,
                ShardMessage::Census(self.call.name.clone(), census.clone(), hears_catalog),
            );
        }
    }

    fn ask_for_census(&mut self, with_seats: bool, cx: &mut Context<'_>) {
        self.keeper.needs_census = false;
        if with_seats {
            (self.censuses.asked_at, self.censuses.seats_asked_at) = (Some(cx.now), Some(cx.now));
        }
        for conn in self.ledger_keepers(cx).into_iter().filter_map(|it| self.call.links.to(it)) {
            let lock_age_ms = self.lock_age_ms(cx.now);
            cx.net.send(conn, Message::AskCensus { with_seats, lock_age_ms });
        }
    }

    /// All the seats that are known to be held, unless this relay has never known the whole call's.
    fn held_seats(&self, cx: &Context<'_>) -> Option<SeatSet> {
        let own = self.seats.ledger.held(self.closed_at(cx.now, self.lock_age_ms(cx.now)));
        let mut others =
            self.censuses.latest.values().filter_map(|(it, _)| it.held.as_ref()).peekable();
        let knows_call =
            others.peek().is_some() || self.call.homes.is_none() || self.call.is_home(cx);
        let is_heard = |relay| self.call.links.is_alive(cx.now, relay);
        let may_miss_homes = self.call.homes.is_none()
            && self.call.links.unheard(cx.now) >= 2
            && self.keeper.may_be_hidden(&self.call, is_heard, cx);
        (knows_call && !may_miss_homes).then(|| others.fold(own, |all, other| all.union(other)))
    }

    /// Names a new lock's seats, once every home has answered or has had time to.
    fn name_seats(&mut self, cx: &mut Context<'_>) {
        let Some(Naming { lock, since, is_own, .. }) = self.censuses.naming else { return };
        let keepers = self.ledger_keepers(cx);
        let has_answered = |relay: &RelayId| {
            *relay == cx.shard.id()
                || (self.call.homes.is_none() && self.call.links.is_missing(cx.now, *relay))
                || self
                    .censuses
                    .latest
                    .get(relay)
                    .is_some_and(|(it, _)| it.lock == Some(lock) && it.held.is_some())
        };
        let is_time = if is_own {
            keepers.iter().all(has_answered) || cx.now - since >= params().census_interval
        } else {
            // A mere witness has neither seats nor a search to tell it that the call is empty.
            let has_part = !keepers.is_empty() || self.seats.ledger.count() > 0;
            let is_keeper = self.call.is_home(cx) || (self.call.homes.is_none() && has_part);
            is_keeper && cx.now - since >= params().census_interval + params().catch_up
        };
        // A new home takes seconds to learn all seats of a large call, so the lock needs one that has.
        let is_partial = |relay: &RelayId| match self.censuses.latest.get(relay) {
            _ if *relay == cx.shard.id() => self.seats.is_partial(),
            latest => latest.is_some_and(|(census, _)| census.is_partial),
        };
        let awaits_seats = keepers.iter().any(is_partial)
            && !keepers.iter().any(|relay| has_answered(relay) && !is_partial(relay))
            && cx.now - since < session_params().seat_time;
        if is_time
            && !awaits_seats
            && let Some(held) = self.held_seats(cx)
            && !may_lack_seats(&held, cx.now - since)
        {
            let seats = self.keeper.decisions.seats_to_name(held);
            self.on_decisions(false, &Decisions::naming(lock, seats), cx);
        }
    }
}
