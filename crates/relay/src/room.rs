//! A shard's part in a call's room: it describes its own viewers to the router, tells them what the
//! router knows of everyone, and lets through the signals that their roles allow.

mod posts;

use std::collections::BTreeMap;
use std::sync::Arc;

use panorelay_proto::call::CallName;
use panorelay_proto::decisions::Decisions;
use panorelay_proto::machine::ConnId;
use panorelay_proto::member::RelayId;
use panorelay_proto::room::{
    MAX_LISTED, Participant, ParticipantId, Presence, Role, RoomState, RoomUpdate, Seat,
};
use panorelay_proto::sphere::Gaze;
use panorelay_proto::unit::TakeId;
use panorelay_proto::units::{Rate, Time, TimeDelta};
use panorelay_proto::wire::{Datagram, Message, Signal, SignalBody};

use super::board::Delivery;
use super::bundle::Bundle;
use super::context::Context;
use super::credentials::Credentials;
use super::limits::RateLimit;
use super::room_decisions::{Decided, Request};
use super::session::Window;
use super::shard_message::ShardMessage;
use super::signals::{Streams, list_interval};
use crate::admission::{steady_reservation, voice_reservation};
use crate::params::room::params;

/// The least mean interval between the signals on one connection: room for a voice and a pointer.
/// It protects the router, which has the limits for each participant.
const SIGNAL_INTERVAL: TimeDelta = TimeDelta::ms(12);

/// How much speech one signal has.
const VOICE_PACKET: TimeDelta = TimeDelta::ms(20);

/// Longer than a pointer is shown, so that the list does not change with each.
const LISTED_AFTER_SIGNAL: TimeDelta = TimeDelta::ms(10_000);

/// How one of a viewer's two connections stands.
#[derive(Clone, Copy)]
pub(super) struct Attendance {
    pub id: ParticipantId,
    /// What it may be sent.
    pub window: Window,
    /// What its token allows.
    pub token_role: Role,
    /// Where the viewer looks, if it takes video on this connection.
    pub gaze: Option<Gaze>,
    /// Whether it plays the call's recording on this connection.
    pub has_gone_back: bool,
    /// Whether its reports are arriving.
    pub is_heard: bool,
    /// Whether they were until a moment ago.
    pub is_present: bool,
    /// What its link has left for signals, beside the base.
    pub spare: Rate,
    /// What it has left for voices in bundles.
    pub spare_for_bundles: Rate,
    /// What its budget leaves beside the base, if it has one and takes video here.
    pub spare_budget: Rate,
}

impl Attendance {
    /// What a message takes of its budget. It is measured only if there is one.
    fn cost_of(&self, message: &Message) -> usize {
        if self.spare_budget >= Rate::UNLIMITED {
            return 0;
        }
        let mut bytes = Vec::new();
        message.encode(&mut bytes);
        bytes.len()
    }
}

/// A connection whose viewer has sent a [`Presence`].
struct Attendee {
    id: ParticipantId,
    presence: Presence,
    /// What its token allows.
    token_role: Role,
    signals: RateLimit,
    /// What its voice may send beyond that, since a link that has stalled delivers its speech at once.
    held_up_speech: RateLimit,
    /// Until when it is listed for having spoken or pointed.
    signals_until: Time,
    /// While it gets the voices in bundles, when it may go back to a packet for each.
    bundled_until: Option<Time>,
    told: Option<Told>,
    /// When it was last sent the list of participants, or was not listening.
    listed_at: Time,
    /// The bytes of lists and posts that have yet to be taken out of its budget.
    sent_bytes: usize,
}

impl Attendee {
    fn role(&self, decisions: &Decisions) -> Role {
        role(self.id, self.token_role, self.presence.guide, decisions)
    }

    /// Whether this connection, of the viewer's two, is the one that it listens on.
    fn listens(&self, viewer: Attendance) -> bool {
        viewer.gaze.is_some() || (self.presence.listening && viewer.is_heard)
    }
}

/// What a participant may do, by its token, its own wish to guide, and the rulings.
fn role(id: ParticipantId, token_role: Role, guides: bool, decisions: &Decisions) -> Role {
    match decisions.may_speak(id) {
        _ if decisions.is_removed(id) => Role::Listener,
        _ if token_role == Role::Guide && guides => Role::Guide,
        Some(true) => Role::Speaker,
        Some(false) => Role::Listener,
        None => token_role.min(Role::Speaker),
    }
}

/// Whether a participant in this role has been muted. Only the owner can mute a guide.
fn is_muted(id: ParticipantId, role: Role, decisions: &Decisions) -> bool {
    decisions.is_muted_by_owner(id) || role < Role::Guide && decisions.may_speak(id) == Some(false)
}

/// The most that the egress allows one listener: of signals, and of voices in bundles.
fn caps(cx: &Context<'_>) -> [Rate; 2] {
    let (summary, pacer) = (&cx.shard.summary, &cx.shard.pacer);
    let is_late = |most| pacer.are_bases_late(cx.now, most);
    let signals = if is_late(params().yield_after) { Some(Rate::ZERO) } else { summary.signal_cap };
    let bundles = if is_late(params().bundles_yield_after) {
        summary.late_bundle_cap
    } else {
        summary.bundle_cap
    };
    [signals, bundles].map(|cap| cap.unwrap_or(Rate::UNLIMITED))
}

/// What guides, or all others, are told.
#[derive(Default)]
struct Published {
    /// Counts all its changes.
    version: u32,
    /// Counts the changes of its list of participants, gazes aside.
    list_version: u32,
    /// Without gazes.
    state: RoomState,
    /// [`RoomUpdate::gazes`].
    gazes: Vec<[i32; 3]>,
    for_guides: GuidesPart,
}

/// The fields of a [`RoomUpdate`] that only guides are told.
#[derive(Default, PartialEq)]
struct GuidesPart {
    saturated: bool,
    pending: bool,
    knocking: Vec<Seat>,
    knocks: u32,
}

impl Published {
    fn update(&mut self, mut state: RoomState, for_guides: GuidesPart) {
        let mut gazes = Vec::new();
        for participant in &mut state.participants {
            if let Some([yaw, pitch]) = participant.gaze.take() {
                gazes.push([participant.id.short(), yaw.into(), pitch.into()]);
            }
        }
        self.version +=
            u32::from(self.state != state || self.gazes != gazes || self.for_guides != for_guides);
        self.list_version += u32::from(self.state.participants != state.participants);
        (self.state, self.gazes, self.for_guides) = (state, gazes, for_guides);
    }
}

/// Which role, and which versions of what is [`Published`] for that role, a viewer was last told.
#[derive(Clone, Copy, PartialEq)]
struct Told {
    role: Role,
    muted: bool,
    locked: bool,
    version: u32,
    list: u32,
}

#[derive(Default)]
pub(super) struct Room {
    attendees: BTreeMap<ConnId, Attendee>,
    pub decided: Decided,
    /// Those who were here only for a moment, and until when they are listed all the same.
    passers: BTreeMap<ParticipantId, (Role, Time)>,
    /// What the router last said of the whole call.
    known: RoomState,
    /// Its [`RoomState::without_camera`], which viewers hear of only through the mark.
    pub without_camera: Vec<(TakeId, RelayId)>,
    for_guides: Published,
    for_others: Published,
    refresh_at: Option<Time>,
    streams: Streams,
    bundle: Bundle,
    delivery: Option<Box<Delivery>>,
}

impl Room {
    pub fn on_presence(
        &mut self,
        conn: ConnId,
        credentials: &Credentials,
        presence: Presence,
        cx: &Context<'_>,
    ) {
        let attendee = self.attendees.entry(conn).or_insert_with(|| Attendee {
            sent_bytes: 0,
            id: credentials.viewer.into(),
            presence: Presence::default(),
            token_role: credentials.role(),
            signals: RateLimit::new(cx.now, params().speaker_timeout),
            held_up_speech: RateLimit::new(cx.now, params().held_up_speech),
            signals_until: cx.now,
            bundled_until: None,
            told: None,
            listed_at: cx.now - params().refresh_interval,
        });
        attendee.presence = presence;
    }

    pub fn presence(&self, conn: ConnId) -> Option<&Presence> {
        self.attendees.get(&conn).map(|it| &it.presence)
    }

    pub fn is_guide(&self, conn: ConnId) -> bool {
        self.attendees.get(&conn).is_some_and(|it| it.role(&self.decided.decisions) == Role::Guide)
    }

    /// Takes a decision from a guide. Anyone else's is ignored: its role may have just changed.
    pub fn on_request(
        &mut self,
        conn: ConnId,
        call: &CallName,
        request: Request,
        cx: &mut Context<'_>,
    ) {
        if self.is_guide(conn) {
            self.refresh_at = None;
            self.decided.obey(self.attendees[&conn].id, call, request, cx);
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
            SignalBody::Voice { .. } if self.decided.decisions.is_muted_by_owner(attendee.id) => {
                return;
            }
            SignalBody::Voice { .. } | SignalBody::Pointer(_) => Role::Speaker,
            SignalBody::LookHere { .. } => Role::Guide,
        };
        let is_voice = matches!(signal.body, SignalBody::Voice { .. });
        let is_allowed = attendee.signals.allows(cx.now, SIGNAL_INTERVAL)
            || is_voice && attendee.held_up_speech.allows(cx.now, VOICE_PACKET);
        if is_allowed && attendee.role(&self.decided.decisions) >= needed {
            attendee.signals_until = cx.now + LISTED_AFTER_SIGNAL;
            let signal = Signal { from: attendee.id, ..signal };
            cx.shard.post_to_router(call, ShardMessage::SignalUp(call.clone(), signal));
        }
    }

    /// Sends a signal to every viewer here but its sender, as far as it fits beside the bases.
    pub fn broadcast(
        &mut self,
        (signal, held_ms): (&Signal, Option<u64>),
        attendance: impl Fn(ConnId) -> Option<Attendance>,
        cx: &mut Context<'_>,
    ) {
        let mut guides = self.known.participants.iter().take_while(|it| it.role == Role::Guide);
        let need = self.streams.add(cx.now, signal, guides.any(|guide| guide.id == signal.from));
        let [cap, bundle_cap] = caps(cx);
        let is_voice = matches!(signal.body, SignalBody::Voice { .. });
        let is_look_here = matches!(signal.body, SignalBody::LookHere { .. });
        let mut is_bundled = false;
        for (&conn, attendee) in self.attendees.iter_mut().filter(|(_, it)| it.id != signal.from) {
            let is_for = |it: Attendance| attendee.listens(it) || is_look_here && it.has_gone_back;
            let Some(viewer) = attendance(conn).filter(|&it| is_for(it)) else {
                continue;
            };
            if !viewer.window.may_hear(held_ms) {
                continue;
            }
            let room = viewer.spare.min(cap);
            if is_voice
                && attendee.presence.bundles
                && room < need.voices
                && viewer.spare_for_bundles.min(bundle_cap) >= need.bundled
            {
                attendee.bundled_until = Some(cx.now + params().bundle_hold);
            }
            if is_voice && attendee.bundled_until.is_some() {
                is_bundled = true;
            } else if let Some(signal) = need.fit(signal, room) {
                cx.net.send_datagram(conn, Datagram::Signal(signal));
            }
        }
        if is_bundled {
            self.bundle.add((signal, held_ms), need.bundled);
        }
        self.send_bundle(&attendance, cx);
    }

    /// Sends the voices that have been gathered, if they are due. Only then does a listener go back
    /// to a packet for each, which would overtake them.
    fn send_bundle(
        &mut self,
        attendance: impl Fn(ConnId) -> Option<Attendance>,
        cx: &mut Context<'_>,
    ) {
        let Some(bundle) = self.bundle.take_due(cx.now) else { return };
        let [_, cap] = caps(cx);
        for (&conn, attendee) in &mut self.attendees {
            if attendee.bundled_until.is_some()
                && let Some(viewer) = attendance(conn).filter(|&it| attendee.listens(it))
            {
                let voices = bundle.fit(attendee.id, viewer.spare_for_bundles.min(cap), |it| {
                    viewer.window.may_hear(it)
                });
                if !voices.is_empty() {
                    cx.net.send_datagram(conn, Datagram::Voices(voices));
                }
            }
            attendee.bundled_until.take_if(|until| cx.now >= *until);
        }
    }

    /// The bytes of lists and posts that a viewer with a budget has been sent since the last call.
    pub fn take_sent_bytes(&mut self, conn: ConnId) -> usize {
        self.attendees.get_mut(&conn).map_or(0, |it| std::mem::take(&mut it.sent_bytes))
    }

    /// The bitrate of the signals for one listener with room for them all.
    pub fn signal_rate(&self, now: Time) -> Rate {
        self.streams.bitrate(now)
    }

    /// The bitrate of the signals for all the listeners here, and how many those are.
    pub fn demand(
        &self,
        now: Time,
        attendance: impl Fn(ConnId) -> Option<Attendance>,
    ) -> Option<(Rate, u32)> {
        let each = Some(self.streams.bitrate(now)).filter(|&each| each > Rate::ZERO)?;
        let listens = |&(&conn, it): &(&ConnId, &Attendee)| {
            attendance(conn).is_some_and(|viewer| it.listens(viewer))
        };
        let listeners = self.attendees.iter().filter(listens).count() as u32;
        (listeners > 0).then(|| (each * listeners.into(), listeners))
    }

    /// The connections that listen here, unless there has lately been nothing to hear.
    pub fn listeners(&self, now: Time) -> impl Iterator<Item = ConnId> {
        let is_in_use =
            self.streams.bitrate(now) > Rate::ZERO || voice_reservation(&self.known) > Rate::ZERO;
        self.attendees
            .iter()
            .filter(move |(_, it)| is_in_use && it.told.is_some())
            .map(|(&conn, _)| conn)
    }

    /// The egress that is reserved for the signals to the viewer on `conn`.
    pub fn reservation(&self, now: Time, conn: ConnId) -> Rate {
        if !self.attendees.contains_key(&conn) {
            return Rate::ZERO;
        }
        voice_reservation(&self.known).max(steady_reservation(self.streams.bitrate(now)))
    }

    pub fn on_state(&mut self, state: &RoomState) {
        self.without_camera.clone_from(&state.without_camera);
        self.known =
            RoomState { watchers: Vec::new(), without_camera: Vec::new(), ..state.clone() };
    }

    pub fn forget(&mut self, conn: ConnId) {
        self.attendees.remove(&conn);
    }

    /// Keeps listing a viewer whose connection was too short for the guide to see, since many such
    /// connections add up to the whole call.
    pub fn note_passer(&mut self, now: Time, viewer: Attendance) {
        if self.passers.len() < MAX_LISTED && !self.known.is_large() {
            self.passers.insert(viewer.id, (viewer.token_role, now + params().listed_after));
        }
    }

    /// Whether it has anyone to list who has gone.
    pub fn has_passers(&mut self, now: Time) -> bool {
        let decisions = &self.decided.decisions;
        self.passers.retain(|&id, &mut (_, until)| now < until && !decisions.is_removed(id));
        !self.passers.is_empty()
    }

    /// Describes the viewers on these connections to the router, and tells them of the room.
    pub fn tick(
        &mut self,
        call: &CallName,
        conns: impl Iterator<Item = ConnId>,
        attendance: impl Fn(ConnId) -> Option<Attendance>,
        cx: &mut Context<'_>,
    ) {
        // The end of what was said has no later signal to send it.
        self.send_bundle(&attendance, cx);
        self.deliver_posts(&attendance, cx);
        let is_unused = self.attendees.is_empty() && !self.known.is_in_use();
        if is_unused
            || self.decided.clock.is_none()
            || self.refresh_at.is_some_and(|at| cx.now < at)
        {
            return;
        }
        self.refresh_at = Some(cx.now + params().refresh_interval);
        let (mut part, mut listed) = (RoomState::default(), Vec::new());
        // Those who say nothing are listed only for the sake of others, or the room would never rest.
        let is_present = |it: &Participant| it.role == Role::Guide || !it.name.is_empty();
        let lists_all = !self.known.is_large() && self.known.participants.iter().any(is_present);
        for conn in conns {
            let Some(viewer) = attendance(conn) else { continue };
            if let Some(gaze) = viewer.gaze {
                part.add_watcher(viewer.id);
                if self.known.is_large() {
                    part.add_heat(gaze);
                }
            }
            if lists_all || self.attendees.contains_key(&conn) {
                listed.extend(self.entry(cx.now, conn, viewer));
            }
        }
        for (&id, &(token_role, _)) in self.passers.iter().filter(|_| lists_all) {
            let (name, role) =
                (String::new(), role(id, token_role, false, &self.decided.decisions));
            listed.push(Participant {
                id,
                name,
                role,
                hand: false,
                microphone: false,
                gaze: None,
                back: false,
            });
        }
        if part.is_large() {
            for participant in &mut listed {
                participant.gaze = None;
            }
        }
        part.list(&listed);
        let shard = cx.shard.config.shard;
        cx.shard.post_to_router(call, ShardMessage::RoomUp(call.clone(), shard, Arc::new(part)));
        self.publish(attendance, cx);
    }

    /// A viewer's entry in the list, if it has one. In a large call no gaze leaves the shard.
    fn entry(&self, now: Time, conn: ConnId, viewer: Attendance) -> Option<Participant> {
        let (attendee, decisions) = (self.attendees.get(&conn), &self.decided.decisions);
        let Presence { name, guide, hand, microphone, .. } =
            attendee.map(|it| it.presence.clone()).unwrap_or_default();
        let role = role(viewer.id, viewer.token_role, guide, decisions);
        let microphone =
            microphone && role >= Role::Speaker && !is_muted(viewer.id, role, decisions);
        let has_signalled = attendee.is_some_and(|it| now < it.signals_until);
        let stands_out = role == Role::Guide
            || hand
            || microphone
            || has_signalled
            || decisions.may_speak(viewer.id) == Some(true);
        if !viewer.is_present || (self.known.is_large() && !stands_out) {
            return None;
        }
        let is_small = self.known.is_in_use() && !self.known.is_large();
        let gaze = match viewer.gaze {
            Some(gaze) if is_small => Some([gaze.yaw_deg as i16, gaze.pitch_deg as i16]),
            _ => None,
        };
        Some(Participant {
            id: viewer.id,
            name,
            role,
            hand,
            microphone,
            gaze,
            back: viewer.has_gone_back,
        })
    }

    /// Tells each viewer what has changed. In a large call that must be seldom, so most see less.
    fn publish(&mut self, attendance: impl Fn(ConnId) -> Option<Attendance>, cx: &mut Context<'_>) {
        if !self.known.is_in_use() {
            return;
        }
        let mut public = RoomState { heat: Vec::new(), ..self.known.clone() };
        if public.is_large() {
            public.participants.retain(|it| it.role >= Role::Speaker);
            for participant in &mut public.participants {
                participant.hand = false;
            }
            let step = 10u32.pow(public.audience.ilog10() - 1);
            public.audience = public.audience / step * step;
        }
        self.for_others.update(public, GuidesPart::default());
        let Decided { decisions, census, .. } = &self.decided;
        let for_guides = GuidesPart {
            saturated: decisions.is_saturated(),
            pending: self.decided.is_pending(),
            knocking: census.knocking.clone(),
            knocks: census.knocks,
        };
        self.for_guides.update(self.known.clone(), for_guides);
        let locked = decisions.is_locked();
        for (&conn, attendee) in &mut self.attendees {
            let role = attendee.role(&self.decided.decisions);
            let published = if role == Role::Guide { &self.for_guides } else { &self.for_others };
            let last = attendee.told.take();
            let Some(viewer) = attendance(conn).filter(|&viewer| attendee.listens(viewer)) else {
                attendee.listed_at = cx.now;
                continue;
            };
            let muted = is_muted(attendee.id, role, decisions);
            let told = Told {
                role,
                muted,
                locked,
                version: published.version,
                list: published.list_version,
            };
            let has_list = last.is_some_and(|last| (last.role, last.list) == (role, told.list));
            if !has_list {
                let room = viewer.spare.min(viewer.spare_budget);
                let interval = list_interval(published.state.participants.len(), room);
                if cx.now - attendee.listed_at < interval && last.is_none_or(|it| it.role == role) {
                    attendee.told = last;
                    continue;
                }
                attendee.listed_at = cx.now;
            }
            attendee.told = Some(told);
            if last != Some(told) {
                let update = RoomUpdate {
                    you: attendee.id,
                    role,
                    muted,
                    locked,
                    saturated: published.for_guides.saturated,
                    pending: published.for_guides.pending,
                    knocking: published.for_guides.knocking.clone(),
                    knocks: published.for_guides.knocks,
                    audience: published.state.audience,
                    participants: (!has_list).then(|| published.state.participants.clone()),
                    gazes: published.gazes.clone(),
                    heat: published.state.heat.clone(),
                };
                let message = Message::Room(Box::new(update));
                attendee.sent_bytes += viewer.cost_of(&message);
                cx.net.send(conn, message);
            }
        }
    }
}
