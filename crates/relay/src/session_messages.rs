//! What a viewer may ask of a shard, and the check that comes before any of it is done.

use panorelay_proto::machine::ConnId;
use panorelay_proto::unit::Frame;
use panorelay_proto::wire::{Constraints, Message, Refusal, misbehaved};

use super::context::Context;
use super::credentials::for_now;
use super::events::{EventKind, RelayEvent};
use super::limits::RateLimit;
use super::room_decisions::Request;
use super::session::{ViewerSession, Window, out_of_turn};
use super::shard_message::ShardMessage;
use super::subscribers::Subscribers;
use crate::admission::params::params as admission_params;
use crate::params::session::params;

/// The most turn-to-sharp samples that are kept until the driver collects them.
const MAX_TURNS_KEPT: usize = 1 << 16;
/// The most requests of one viewer that wait until it is known to be in the call.
const MAX_DEFERRED: usize = 256;

impl ViewerSession {
    /// Checks its ticket against the call's decisions, once those are known, and then does what it
    /// has asked for. `is_held` is a home's word on its seat, if that has just come.
    pub fn check(
        &mut self,
        conn: ConnId,
        is_held: Option<bool>,
        subscribers: &mut Subscribers,
        cx: &mut Context<'_>,
    ) -> Result<(), Refusal> {
        let (decided, is_held) =
            (&subscribers.room.decided, self.access.is_in().then_some(true).or(is_held));
        if decided.clock.is_none() && !decided.decisions.is_ended() {
            return Ok(());
        }
        if self.credentials.check_viewer(&self.call, &decided.decisions, is_held, cx)? {
            // The end of a run takes a seat's admission away.
            let earlier = self.credentials.admission().and(self.access.window);
            let admission = self.credentials.admit(&decided.decisions, earlier.is_some());
            let window = earlier.filter(|it| it.is_of(admission));
            self.access.window = window.or(Some(Window::new(admission)));
        }
        let mut deferred = std::mem::take(&mut self.access.deferred).into_iter();
        deferred.try_for_each(|request| self.on_request(conn, request, subscribers, cx))
    }

    /// Refuses it, and frees the room of its seat at once.
    pub fn put_out(
        &mut self,
        conn: ConnId,
        refusal: Refusal,
        subscribers: &mut Subscribers,
        cx: &mut Context<'_>,
    ) {
        self.meter.has_left = true;
        if self.access.window.take().is_some() {
            subscribers.leases.give_up(self.credentials.seat());
        }
        subscribers.room.forget(conn);
        cx.refuse(conn, refusal);
    }

    /// Takes a message. One that has yet to be admitted has no `subscribers`.
    pub fn on_message(
        &mut self,
        conn: ConnId,
        message: Message,
        subscribers: Option<&mut Subscribers>,
        cx: &mut Context<'_>,
    ) -> Result<(), Refusal> {
        if !self.messages.allows(cx.now, params().message_interval) {
            return Err(misbehaved("too many messages"));
        }
        let Some(subscribers) = subscribers else {
            let Message::Presence(presence) = message else { return Err(out_of_turn()) };
            self.introduce(presence);
            return Ok(());
        };
        match message {
            Message::Move(constraints) if constraints.avoid.len() <= Constraints::MAX_AVOIDED => {
                // An edge is reserved for each request that asks for one, whether or not it is used.
                let reserved = admission_params().assignment_timeout;
                let own_cost = if constraints.edge.is_some() {
                    params().viewer_move_interval
                } else {
                    reserved
                };
                let limit = subscribers.moves.entry(self.credentials.viewer);
                let limit = limit.or_insert_with(|| RateLimit::new(cx.now, reserved * 2.0));
                if !limit.allows(cx.now, own_cost) {
                    return Ok(());
                }
                if constraints.edge == Some(cx.shard.id()) {
                    if !constraints.avoid.is_empty() {
                        subscribers.standbys.on_failure(cx.now);
                    }
                    self.await_standby(conn, constraints.avoid, subscribers, cx);
                } else if cx.shard.allows_move(cx.now) {
                    self.ask(conn, Constraints { only_near: None, ..constraints }, cx);
                }
            }
            Message::Standby { beside } => {
                (self.placement.beside, self.placement.review_at) = (Some(beside), cx.now);
                self.meter.is_standby = true;
                let Subscribers { fallbacks, homes, conns, .. } = subscribers;
                let call = (&self.call, homes.as_deref());
                let told = fallbacks.choose(call, conns.len(), beside, cx.shard);
                if let Some(message) = self.placement.fallbacks.insert(told).message() {
                    cx.net.send(conn, message);
                }
            }
            Message::Switched { from, cause, first } => {
                self.placement.first_edge = first.or(Some(from));
                self.placement.review_at = cx.now + params().migration_rest;
                self.meter.counts.relay_changes += 1;
                self.meter.is_standby = false;
                let kind = EventKind::Failover(cause);
                cx.shard.events.push(RelayEvent::of_call(kind, &self.call, Some(from)));
            }
            Message::Presence(mut presence) => {
                presence.tidy();
                self.meter.name.clone_from(&presence.name);
                subscribers.leases.set_name(self.credentials.seat(), &presence.name);
                subscribers.room.on_presence(conn, &self.credentials, presence, cx);
            }
            Message::Leave => {
                self.meter.has_left = true;
                subscribers.leases.leave(cx.now, self.credentials.seat());
            }
            Message::StepOut => {
                self.meter.has_left = true;
                subscribers.leases.give_up_soon(cx.now, self.credentials.seat(), conn);
            }
            Message::Freezes { count, ms } => {
                self.meter.counts.freezes += u64::from(count);
                self.meter.counts.frozen_ms += u64::from(ms);
            }
            Message::Gauge => {
                let rate = self.feed.as_ref().map(|feed| feed.rate()).unwrap_or_default();
                cx.net.send(conn, Message::Estimate { rate });
            }
            Message::Turns { sharp_ms } => {
                self.meter.on_turns(&sharp_ms);
                let room = Message::MAX_TURNS.min(MAX_TURNS_KEPT - cx.shard.turns_ms.len());
                cx.shard.turns_ms.extend(sharp_ms.into_iter().take(room));
            }
            request => self.on_request(conn, request, subscribers, cx)?,
        }
        Ok(())
    }

    /// Takes a message that only a viewer who is in the call may send.
    fn on_request(
        &mut self,
        conn: ConnId,
        request: Message,
        subscribers: &mut Subscribers,
        cx: &mut Context<'_>,
    ) -> Result<(), Refusal> {
        let first = self.first_frame(cx.now, subscribers).unwrap_or(Frame::MAX);
        let Subscribers { room, cache, snapshots, .. } = subscribers;
        match (Request::of(&request), request) {
            (_, Message::FindSeats(query)) => {
                if self.access.is_in() && room.is_guide(conn) {
                    let find = ShardMessage::Find(
                        self.call.clone(),
                        (cx.shard.config.shard, conn.0),
                        query,
                    );
                    cx.shard.post_to_router(&self.call, find);
                }
            }
            (_, Message::Say { turn, after, draft }) => {
                if self.access.is_in() {
                    room.on_say((conn, &self.call), (turn, after), &draft, cx);
                }
            }
            (Some(request), _) if self.access.is_in() => {
                room.on_request(conn, &self.call, request, cx)
            }
            (_, Message::Snapshot(request)) if self.access.is_in() => {
                self.snapshot = snapshots.ask(conn, (request, first), cache.as_ref(), cx);
            }
            _ if self.access.deferred.len() >= MAX_DEFERRED => {
                return Err(for_now(Refusal::busy("the relay cannot find the call"), cx));
            }
            (Some(_), request) | (_, request @ Message::Snapshot(_)) => {
                self.access.deferred.push(request)
            }
            _ => return Err(out_of_turn()),
        }
        Ok(())
    }
}
