//! What a shard's driver does for the calls' rooms: it carries requests to the catalog, saves the
//! decisions in a file, and brings the owner's orders.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use panorelay_proto::call::CallName;
use panorelay_proto::decisions::Decisions;
use panorelay_proto::hosts::Hosts;
use panorelay_proto::machine::{ConnId, Net};
use panorelay_proto::member::RelayId;
use panorelay_proto::post::{Content, KeptMessages, OwnerAnswer};
use panorelay_proto::room::{CallState, Occupant, Order, ParticipantId, Seat, SeatState, Turn};
use panorelay_proto::units::{Time, TimeDelta};
use panorelay_proto::wall_clock::WallTime;
use panorelay_store::{Reply, Request};

use super::Shard;
use crate::context::Context;
use crate::params::room::params;
use crate::room_store::Asker;
use crate::router::Memory;
use crate::session::ViewerSession;

/// A call's decisions, as a relay keeps them over a restart.
#[derive(Clone)]
pub struct SavedDecisions {
    /// The decisions.
    pub decisions: Arc<Decisions>,
    /// When their run was last known to go on, by the cluster's wall clock.
    pub date: WallTime,
}

impl Shard {
    /// Tells it which registered relays are `down`, each with its region and zone, and which are `gone` by a drain
    /// or an operator's word. The former are witnesses even if they are not listed. No order waits for the latter.
    pub fn set_roster(
        &mut self,
        down: BTreeMap<RelayId, (String, String)>,
        gone: BTreeSet<RelayId>,
        is_steward: bool,
    ) {
        self.sweepers.iter_mut().for_each(|sweeper| sweeper.is_on_duty = is_steward);
        (self.state.relays_down, self.state.relays_gone) = (down, gone);
    }

    /// Takes its requests to the catalog. Each must be answered once, by [`Self::on_store`].
    pub fn store_requests(&mut self) -> impl Iterator<Item = Request> + '_ {
        self.state.catalog.unsent.drain(..)
    }

    /// Handles a reply of the catalog.
    pub fn on_store(&mut self, now: Time, Reply { id, result }: Reply, net: &mut dyn Net) {
        self.forget_if_paused(now, net);
        let requests = &mut self.state.catalog;
        match requests.take_asker(id) {
            Some(Asker::Sweeper(prefix)) => {
                if let Some(sweeper) = self.sweepers.iter_mut().find(|it| it.prefix == prefix) {
                    sweeper.on_reply(now, result.ok(), requests);
                }
            }
            Some(Asker::Router(call)) => {
                let cx = &mut Context { now, net, shard: &mut self.state };
                self.calls.with(now, &call, |router| router.on_stored(id, result.ok(), cx));
                self.settle(now, net);
            }
            None => {}
        }
    }

    /// Carries out an order of a call's owner, if there is one, and says how the call stands. It must be
    /// given to the shard that has the call's [router](panorelay_proto::placement::router_shard), and
    /// again and again until that knows the call and answers.
    pub fn order(
        &mut self,
        now: Time,
        (call, order): (&CallName, Option<Order>),
        net: &mut dyn Net,
    ) -> Option<CallState> {
        self.forget_if_paused(now, net);
        let cx = &mut Context { now, net, shard: &mut self.state };
        let state = self.calls.with(now, call, |router| router.order(order, cx));
        self.settle(now, net);
        state
    }

    /// Sends a post of a call's owner, or gives it all posts if there is none. It is asked as [`Self::order`] is.
    pub fn post(
        &mut self,
        now: Time,
        (call, written): (&CallName, Option<(Turn, Content)>),
        net: &mut dyn Net,
    ) -> OwnerAnswer {
        self.forget_if_paused(now, net);
        let cx = &mut Context { now, net, shard: &mut self.state };
        let answer = self.calls.with(now, call, |router| router.post_for_owner(written, cx));
        self.settle(now, net);
        answer
    }

    /// The messages that a call's router on this shard has. It does not look for the call.
    pub fn kept_messages(&self, call: &CallName) -> KeptMessages {
        let kept = self.calls.routers.get(call).map(|router| router.kept_messages());
        kept.or_else(|| self.calls.shelf.kept_messages(call)).unwrap_or_default()
    }

    /// Whether a call's router on this shard has heard of a camera. It looks for one after an [order](Self::order).
    pub fn knows_take(&mut self, now: Time, call: &CallName) -> bool {
        self.calls.with(now, call, |router| router.knows_take())
    }

    /// Those who are in a call, wait for its camera or knock, at this shard: the `limit` lowest seats
    /// above `after`.
    pub fn occupants(
        &self,
        now: Time,
        call: &CallName,
        (after, limit): (ParticipantId, usize),
    ) -> Vec<Occupant> {
        let mut sessions = Vec::from_iter(self.viewers.sessions.iter().filter(|(_, it)| {
            let is_here = (it.access.is_in() && it.is_present(now))
                || (!it.access.has_ticket
                    && (it.credentials.has_seat() || it.access.knock_at.is_some()));
            it.call == *call && it.credentials.seat() > after && is_here
        }));
        sessions.sort_by_key(|(_, it)| (it.credentials.seat(), it.active_feed(now).is_none()));
        sessions.dedup_by_key(|(_, it)| it.credentials.seat());
        let room = self.viewers.by_call.get(call).map(|it| &it.room);
        let has_ended = self.viewers.by_call.get(call).is_some_and(|it| it.has_ended());
        let describe = |(&conn, session): (&ConnId, &ViewerSession)| {
            let id = session.credentials.seat();
            let presence =
                room.and_then(|it| it.presence(conn)).or(session.access.newcomer.as_deref());
            let knocks = session.access.knock_at.is_some();
            Occupant {
                seat: Seat {
                    id,
                    name: presence.map(|it| it.name.clone()).unwrap_or_default(),
                    state: if knocks { SeatState::Knocking } else { SeatState::Here },
                    muted: room.is_some_and(|it| it.decided.decisions.may_speak(id) == Some(false)),
                },
                viewer: self.state.config.authority.viewer(session.credentials.token()),
                role: session.credentials.role(),
                is_fed: session.active_feed(now).is_some() && !has_ended,
            }
        };
        sessions.into_iter().take(limit).map(|(conn, session)| describe((conn, session))).collect()
    }

    /// Takes the decisions that should be saved, so that they outlast a restart: those of each call that
    /// have changed, or were last taken long ago.
    pub fn take_decisions(&mut self, now: Time) -> Vec<(CallName, SavedDecisions)> {
        let dated =
            |decisions| SavedDecisions { decisions, date: self.state.config.authority.now() };
        let routers = self.calls.routers.iter_mut();
        routers
            .filter_map(|(call, it)| Some((call.clone(), dated(it.keeper.take_decisions(now)?))))
            .collect()
    }

    /// Gives a new shard a call's decisions that were saved `age` ago by this machine's clock. Every shard should
    /// be given them.
    pub fn recall(&mut self, now: Time, call: &CallName, saved: SavedDecisions, age: TimeDelta) {
        // The call may have run on until they were due to be saved again.
        let age = (age - params().save_interval).max(TimeDelta::ZERO);
        if self.state.routers(call) {
            let memory = Memory { decisions: saved.decisions, ..Memory::default() };
            self.calls.remember(call.clone(), memory, (now - age, saved.date));
        }
    }

    /// Tells a new shard that its driver [saves hosts](Self::take_hosts), and gives it those that were saved. It must
    /// have been given its decisions first.
    pub fn recall_hosts(&mut self, now: Time, saved: &BTreeMap<CallName, Hosts>) {
        self.state.hosts_disk.exists = true;
        for (call, hosts) in saved.iter().filter(|(call, _)| self.state.routers(call)) {
            self.calls.recall_hosts(now, call, hosts.clone());
        }
    }

    /// Takes the hosts to save, or None for a call whose hosts are to be erased. Viewers wait for
    /// [`Self::on_hosts_synced`].
    pub fn take_hosts(&mut self) -> Vec<(CallName, Option<Hosts>)> {
        std::mem::take(&mut self.state.hosts_disk.unsent)
    }

    /// Notes that a call's hosts would now outlast a restart.
    pub fn on_hosts_synced(
        &mut self,
        now: Time,
        (call, hosts): (&CallName, &Hosts),
        net: &mut dyn Net,
    ) {
        self.forget_if_paused(now, net);
        let cx = &mut Context { now, net, shard: &mut self.state };
        self.calls.with(now, call, |router| router.on_hosts_synced(hosts, cx));
        self.settle(now, net);
    }

    /// Says whether some relay may have been away for longer than this one's disk goes back. This one then
    /// cannot tell what takes the other serves, and counts as a silent witness.
    pub fn set_new_disk(&mut self, is_new: bool) {
        self.state.hosts_disk.is_new = is_new;
    }

    /// Notes that the machine has been suspended for `span`, which its monotonic clock has not counted.
    pub fn note_suspension(&mut self, span: TimeDelta) {
        self.tick_at -= span;
        self.calls.note_suspension(span);
    }
}
