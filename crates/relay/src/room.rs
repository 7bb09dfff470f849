//! A shard's part in a call's room: it describes its own viewers to the router, tells them what the
//! router knows of everyone, and lets through the signals that their roles allow.

use std::collections::BTreeMap;
use std::sync::Arc;

use panorelay_proto::call::CallName;
use panorelay_proto::machine::ConnId;
use panorelay_proto::room::{
    MAX_NAME_CHARS, Participant, ParticipantId, Presence, Role, RoomState, RoomView, Ruling,
};
use panorelay_proto::units::Time;
use panorelay_proto::wire::{Datagram, Message, Reason, Refusal, Signal, SignalBody};
use rustc_hash::FxHashMap;

use super::context::Context;
use super::limits::RateLimit;
use super::session::ViewerSession;
use super::shard_message::ShardMessage;
use crate::params::room::params;

type Sessions = FxHashMap<ConnId, ViewerSession>;

/// A connection whose viewer has sent a [`Presence`].
struct Attendee {
    id: ParticipantId,
    presence: Presence,
    /// What its token allows.
    token_role: Role,
    signals: RateLimit,
    /// The version of the room and the role that it was last told.
    told: Option<(u32, Role)>,
}

impl Attendee {
    fn role(&self, room: &RoomState) -> Role {
        match room.ruling(self.id) {
            Some(Ruling::Removed) => Role::Listener,
            _ if self.token_role == Role::Guide && self.presence.guide => Role::Guide,
            Some(Ruling::Allowed) => Role::Speaker,
            Some(Ruling::Muted) => Role::Listener,
            None => self.token_role.min(Role::Speaker),
        }
    }

    /// Whether this connection, of the viewer's two, is the one that it listens on.
    fn listens(&self, now: Time, session: &ViewerSession) -> bool {
        session.active_feed(now).is_some() || (self.presence.listening && session.is_heard(now))
    }
}

/// What guides, or all others, are told, with a version that counts its changes.
#[derive(Default)]
struct Published {
    version: u32,
    state: RoomState,
}

impl Published {
    fn update(&mut self, state: RoomState) {
        if self.state != state {
            (self.state, self.version) = (state, self.version.wrapping_add(1));
        }
    }
}

#[derive(Default)]
pub(super) struct Room {
    attendees: BTreeMap<ConnId, Attendee>,
    /// What the router last said of the whole call, with any rulings made here since.
    known: RoomState,
    for_guides: Published,
    for_others: Published,
    refresh_at: Option<Time>,
}

impl Room {
    pub fn on_presence(
        &mut self,
        conn: ConnId,
        session: &ViewerSession,
        mut presence: Presence,
        cx: &Context<'_>,
    ) {
        let printable = presence.name.chars().filter(|message| !message.is_control());
        presence.name = printable.take(MAX_NAME_CHARS).collect();
        let attendee = self.attendees.entry(conn).or_insert_with(|| Attendee {
            id: session.credentials.viewer.into(),
            presence: Presence::default(),
            token_role: cx.shard.config.authority.role(&session.credentials.token),
            signals: RateLimit::new(cx.now, params().signal_burst),
            told: None,
        });
        attendee.presence = presence;
    }

    /// Takes a ruling from a guide. Anyone else's is ignored: its role may have just changed.
    pub fn on_ruling(&mut self, conn: ConnId, participant: ParticipantId, ruling: Ruling) {
        if self.attendees.get(&conn).is_some_and(|it| it.role(&self.known) == Role::Guide) {
            self.known.rule(participant, ruling);
        }
    }

    /// Passes a viewer's signal to the router, if its role and its rate limit allow.
    pub fn on_signal(
        &mut self,
        conn: ConnId,
        call: &CallName,
        signal: Signal,
        cx: &mut Context<'_>,
    ) {
        let Some(attendee) = self.attendees.get_mut(&conn) else { return };
        let needed = match signal.body {
            SignalBody::Voice { .. } | SignalBody::Pointer(_) => Role::Speaker,
            SignalBody::LookHere { .. } => Role::Guide,
        };
        if attendee.signals.allows(cx.now, params().signal_interval)
            && attendee.role(&self.known) >= needed
        {
            let signal = Signal { from: attendee.id, ..signal };
            cx.shard.post_to_router(call, ShardMessage::SignalUp(call.clone(), signal));
        }
    }

    /// Sends a signal to every viewer here but its sender.
    pub fn broadcast(&self, signal: &Signal, sessions: &Sessions, cx: &mut Context<'_>) {
        for (&conn, attendee) in &self.attendees {
            let listens = sessions.get(&conn).is_some_and(|it| attendee.listens(cx.now, it));
            if listens && attendee.id != signal.from {
                cx.net.send_datagram(conn, Datagram::Signal(signal.clone()));
            }
        }
    }

    pub fn on_state(&mut self, state: &RoomState) {
        let rulings = std::mem::replace(&mut self.known, state.clone()).rulings;
        self.known.adopt(&rulings);
    }

    pub fn forget(&mut self, conn: ConnId) {
        self.attendees.remove(&conn);
    }

    /// The refusal of a viewer that a guide has put out.
    pub fn refusal(&self, id: ParticipantId) -> Option<Refusal> {
        let is_removed = self.known.ruling(id) == Some(Ruling::Removed);
        is_removed.then(|| Refusal::new(Reason::Removed, "the guide has put you out of the call"))
    }

    /// Describes the viewers on these connections to the router, and tells them of the room.
    pub fn tick(
        &mut self,
        call: &CallName,
        conns: impl Iterator<Item = ConnId>,
        sessions: &Sessions,
        cx: &mut Context<'_>,
    ) {
        let is_unused = self.attendees.is_empty() && !self.known.is_in_use();
        if is_unused || self.refresh_at.is_some_and(|at| cx.now < at) {
            return;
        }
        self.refresh_at = Some(cx.now + params().refresh_interval);
        let mut part = RoomState { rulings: self.known.rulings.clone(), ..RoomState::default() };
        let mut listed = Vec::new();
        for (conn, session) in conns.filter_map(|conn| Some((conn, sessions.get(&conn)?))) {
            if let Some(refusal) = self.refusal(session.credentials.viewer.into()) {
                cx.refuse(conn, refusal);
                continue;
            }
            if session.active_feed(cx.now).is_some() {
                part.audience += 1;
                if self.known.is_large() {
                    part.add_heat(session.gaze);
                }
            }
            listed.extend(self.entry(cx.now, conn, session));
        }
        if part.is_large() {
            listed.iter_mut().for_each(|participant| participant.gaze = None);
        }
        part.list(&listed);
        let shard = cx.shard.config.shard;
        cx.shard.post_to_router(call, ShardMessage::RoomUp(call.clone(), shard, Arc::new(part)));
        self.publish(sessions, cx);
    }

    /// A viewer's entry in the list, if it has one. In a large call no gaze leaves the shard.
    fn entry(&self, now: Time, conn: ConnId, session: &ViewerSession) -> Option<Participant> {
        let attendee = self.attendees.get(&conn).filter(|_| session.is_present(now))?;
        let (role, Presence { name, hand, microphone, .. }) =
            (attendee.role(&self.known), &attendee.presence);
        let (hand, microphone) = (*hand, *microphone && role >= Role::Speaker);
        let stands_out = role == Role::Guide
            || hand
            || microphone
            || self.known.ruling(attendee.id) == Some(Ruling::Allowed);
        if self.known.is_large() && !stands_out {
            return None;
        }
        let is_small = self.known.is_in_use() && !self.known.is_large();
        let gaze = (is_small && session.active_feed(now).is_some())
            .then_some([session.gaze.yaw_deg as i16, session.gaze.pitch_deg as i16]);
        Some(Participant { id: attendee.id, name: name.clone(), role, hand, microphone, gaze })
    }

    /// Tells each viewer what has changed. In a large call that must be seldom, so most see less.
    fn publish(&mut self, sessions: &Sessions, cx: &mut Context<'_>) {
        if self.known.participants.is_empty() {
            return;
        }
        let mut public = RoomState { heat: Vec::new(), ..self.known.clone() };
        if public.is_large() {
            public.participants.retain(|it| it.role == Role::Guide || it.microphone);
            public.participants.iter_mut().for_each(|it| it.hand = false);
            let step = 10u32.pow(public.audience.ilog10() - 1);
            public.audience = public.audience / step * step;
        }
        self.for_others.update(public);
        self.for_guides.update(self.known.clone());
        for (&conn, attendee) in &mut self.attendees {
            let role = attendee.role(&self.known);
            let published = if role == Role::Guide { &self.for_guides } else { &self.for_others };
            let listens = sessions.get(&conn).is_some_and(|it| attendee.listens(cx.now, it));
            let news = listens.then_some((published.version, role));
            if std::mem::replace(&mut attendee.told, news) != news && listens {
                let RoomState { audience, heat, participants, .. } = published.state.clone();
                let view = RoomView { you: attendee.id, role, audience, participants, heat };
                cx.net.send(conn, Message::Room(Box::new(view)));
            }
        }
    }
}
