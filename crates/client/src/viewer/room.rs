//! Taking part in a call: the viewer's presence, its voice and pointer, and those of others.
//!
//! What it sends goes to both its relays, so neither a lost packet nor a dead relay interrupts it.

use std::collections::VecDeque;

use bytes::Bytes;
use panorelay_proto::decisions::Decision;
use panorelay_proto::machine::{ConnId, Net};
use panorelay_proto::room::{
    CallMarks, Participant, ParticipantId, Presence, RoomUpdate, RoomView, Turn, Voice,
};
use panorelay_proto::sphere::Gaze;
use panorelay_proto::units::{Time, TimeDelta};
use panorelay_proto::wire::{
    Datagram, Message, SeatPage, SeatQuery, Signal, SignalBody, VoiceFilter,
};
use smallvec::SmallVec;

use super::candidate::Candidate;
use super::pool::Pool;
use super::select::{Role, State};

/// How many times "look here" is sent, and how far apart, so that one burst of loss spares a copy.
const LOOK_HERE_COPIES: u8 = 4;
const LOOK_HERE_INTERVAL: TimeDelta = TimeDelta::ms(50);
/// The most decisions that wait to be sent: several for everyone whom a guide is shown.
const MAX_DECISIONS: usize = 4096;
/// How long a list that lacks people is held back, if its relay may not know them all. That is
/// time for it to find out, or for the viewer to find another.
const SHORT_LIST_DELAY: TimeDelta = TimeDelta::ms(2000);
/// A relay that still answers this long after it was sent a decision has passed that on.
const PASS_ON_TIME: TimeDelta = TimeDelta::ms(1000);

/// What another participant has done.
#[derive(Clone, Debug, PartialEq)]
pub enum RoomEvent {
    /// The list of participants, or the viewer's own role, has changed.
    Changed(RoomView),
    /// 20 ms of somebody's voice. Each comes once, and nearly always in order.
    Voice(Voice),
    /// Somebody points at a spot.
    Pointer(ParticipantId, Gaze),
    /// A guide asks everyone to turn to a spot.
    LookHere(ParticipantId, Gaze),
    /// The seats that the viewer, as a guide, has looked for.
    Seats(SeatPage),
    /// The JSON of a [`Post`](panorelay_proto::post::Post). Each comes at most once, and in its sender's order.
    Post(String),
    /// What has become of the viewer's own message: the code of its failure, or none if it is confirmed.
    Said(Option<String>),
}

/// A decision, and its place among the guide's others.
#[derive(Clone, Copy)]
struct Made {
    decision: Decision,
    turn: Turn,
    /// Whether it takes back one that was not yet safe.
    undoes: bool,
}

impl Made {
    fn message(self) -> Message {
        let turn = Some(self.turn);
        match self.decision {
            Decision::Rule(participant, ruling) => Message::Rule { participant, ruling, turn },
            Decision::End => Message::End { turn },
            either => Message::Lock { locked: either == Decision::Lock, turn, undoes: self.undoes },
        }
    }
}

/// A decision that would be lost if all the relays that it was sent to failed now.
struct Sent {
    made: Made,
    at: Time,
    conns: SmallVec<[ConnId; 2]>,
}

/// The viewer's own part in the room.
#[derive(Default)]
pub(super) struct Room {
    /// None for a viewer that only watches.
    pub presence: Option<Presence>,
    /// What its relays last said of the call.
    pub marks: CallMarks,
    /// The marks that go with the next `Waiting`, while it has yet to be admitted.
    pub waiting_marks: CallMarks,
    /// A search for seats that has yet to be sent.
    pub query: Option<SeatQuery>,
    /// The list of participants, which a relay sends only when it has changed.
    listed: Vec<Participant>,
    /// A view that is held back, and until when.
    held: Option<(Box<RoomView>, Time)>,
    /// The number of its last signal.
    number: u32,
    last_voice: Option<(u32, Bytes)>,
    /// The "look here" being repeated, how many copies are left, and when the next is due.
    looking: Option<(SignalBody, u8, Time)>,
    /// A guide's decisions that have yet to be sent, the oldest first.
    decisions: VecDeque<Made>,
    /// The turn of its last decision.
    turn: Turn,
    /// The latest that was sent about each subject, until it is safe.
    sent: Vec<Sent>,
    updated_at: Time,
    voices: VoiceFilter,
    requests: VoiceFilter,
}

impl Room {
    /// Numbers start at random, so that a viewer who returns under its old name is not a duplicate.
    pub fn new(now: Time, seed: u64) -> Self {
        // One page may make several viewers from one seed.
        let turn = Turn((seed ^ now.0 as u64) as u32, 0);
        Self { number: seed as u32 >> 12, turn, ..Self::default() }
    }

    pub fn speak(&mut self, index: u32, packet: Bytes, pool: &Pool, net: &mut dyn Net) {
        if packet.len() > Signal::MAX_VOICE_BYTES {
            return;
        }
        let previous = match self.last_voice.replace((index, packet.clone())) {
            Some((before, bytes)) if before.wrapping_add(1) == index => bytes,
            _ => Bytes::new(),
        };
        self.send_signal(SignalBody::Voice { index, packet, previous }, pool, net);
    }

    pub fn look_here(&mut self, now: Time, spot: Gaze, pool: &Pool, net: &mut dyn Net) {
        let body = SignalBody::LookHere { request: self.number, spot };
        self.looking = Some((body, LOOK_HERE_COPIES, now));
        self.repeat_look_here(now, pool, net);
    }

    /// Sends a guide's decision, as soon as a relay answers and the protocol's limit allows.
    pub fn decide(&mut self, decision: Decision, pool: &mut Pool, net: &mut dyn Net) {
        let is_rival = |it: &&Made| it.decision.is_rival_of(decision);
        let waiting = self.decisions.iter().rev().find(is_rival);
        if waiting.is_none_or(|it| it.decision != decision) && self.decisions.len() < MAX_DECISIONS
        {
            let last = waiting.or(self.sent.iter().map(|it| &it.made).find(is_rival));
            let undoes = last.is_some_and(|it| it.decision != decision || it.undoes);
            self.turn.1 += 1;
            self.decisions.push_back(Made { decision, turn: self.turn, undoes });
        }
        self.send_decisions(pool, net);
    }

    /// Drops the decisions that have yet to arrive, which must not be made in a later run of the call.
    pub fn on_put_out(&mut self) {
        (self.decisions, self.sent, self.marks) = Default::default();
    }

    /// Takes the call's marks from the relays that have said how it stands. Any one's word that it is
    /// recorded will do.
    pub fn review_marks(&mut self, pool: &Pool) {
        let informed =
            || pool.candidates.iter().filter(|it| it.word.is_some() && it.state != State::Failed);
        if let Some(best) = informed().max_by_key(|it| it.role == Role::Edge) {
            self.marks =
                CallMarks { recorded: informed().any(|it| it.marks.recorded), ..best.marks };
        }
    }

    /// Each decision goes to every relay that knows the viewer's presence, and has not failed.
    fn send_decisions(&mut self, pool: &mut Pool, net: &mut dyn Net) {
        let now = self.updated_at;
        let listens = |it: &Candidate| it.presence.is_some() && it.state != State::Failed;
        while !self.decisions.is_empty()
            && pool.candidates.iter().any(|it| listens(it) && it.state.is_answering())
            && pool.candidates.iter().all(|it| !listens(it) || it.allowance.has_spare(now))
            && let Some(made) = self.decisions.pop_front()
        {
            let mut conns = SmallVec::new();
            for candidate in pool.candidates.iter_mut().filter(|it| listens(it)) {
                candidate.allowance.take(now);
                net.send(candidate.conn, made.message());
                conns.push(candidate.conn);
            }
            self.sent.retain(|it| !it.made.decision.is_rival_of(made.decision));
            self.sent.push(Sent { made, at: now, conns });
        }
    }

    /// Forgets the decisions that are safe, and queues again those whose relays have all failed.
    fn review_sent(&mut self, pool: &Pool) {
        for sent in std::mem::take(&mut self.sent).into_iter().rev() {
            let relays = || pool.candidates.iter().filter(|it| sent.conns.contains(&it.conn));
            if relays().any(|it| it.last_heard_at - sent.at > PASS_ON_TIME) {
                continue;
            }
            if relays().all(|it| it.state == State::Failed) {
                self.decisions.push_front(sent.made);
            } else {
                self.sent.insert(0, sent);
            }
        }
    }

    pub fn send_signal(&mut self, body: SignalBody, pool: &Pool, net: &mut dyn Net) {
        self.number = self.number.wrapping_add(1);
        let signal = Signal { from: ParticipantId(0), number: self.number, body };
        for candidate in [pool.edge(), pool.standby()].into_iter().flatten() {
            if candidate.presence.is_some() {
                net.send_datagram(candidate.conn, Datagram::Signal(signal.clone()));
            }
        }
    }

    /// A relay that is partitioned, or new to the call, may list only its own viewers.
    pub fn on_update(
        &mut self,
        now: Time,
        update: RoomUpdate,
        from: &Candidate,
    ) -> Option<RoomEvent> {
        let before = self.listed.len();
        let view = update.into_view(&mut self.listed);
        let until = self.held.take().map(|(_, until)| until);
        let is_new = from.welcomed_at.is_none_or(|at| now - at < SHORT_LIST_DELAY);
        if (from.heartbeat.partitioned || is_new) && (until.is_some() || self.listed.len() < before)
        {
            self.held = Some((Box::new(view), until.unwrap_or(now + SHORT_LIST_DELAY)));
            return None;
        }
        Some(RoomEvent::Changed(view))
    }

    /// Takes the view that was held back, if no better one has come in time.
    pub fn take_overdue(&mut self, now: Time) -> Option<RoomEvent> {
        Some(RoomEvent::Changed(*self.held.take_if(|(_, until)| now >= *until)?.0))
    }

    /// Whether the packet before this one of a speaker's has not come.
    pub fn follows_loss(&self, from: ParticipantId, index: u32) -> bool {
        !self.voices.contains(from, index.wrapping_sub(1))
    }

    /// A packet of a bundle, unless another copy has brought it.
    pub fn on_voice(&mut self, voice: Voice) -> Option<RoomEvent> {
        self.voices.admit(voice.from, voice.index).then_some(RoomEvent::Voice(voice))
    }

    /// Emits what a signal brings, unless another copy has brought it.
    pub fn on_signal(&mut self, signal: Signal, mut emit: impl FnMut(RoomEvent)) {
        let from = signal.from;
        match signal.body {
            SignalBody::Voice { .. } => {
                for voice in self.voices.new_voices(signal) {
                    emit(RoomEvent::Voice(voice));
                }
            }
            SignalBody::Pointer(spot) => emit(RoomEvent::Pointer(from, spot)),
            SignalBody::LookHere { request, spot } => {
                if self.requests.admit(from, request) {
                    emit(RoomEvent::LookHere(from, spot));
                }
            }
        }
    }

    /// Tells each relay the viewer's presence, if it lacks the latest, and the decisions that wait.
    pub fn update(&mut self, now: Time, pool: &mut Pool, net: &mut dyn Net) {
        self.updated_at = now;
        self.repeat_look_here(now, pool, net);
        let Some(presence) = &mut self.presence else { return };
        presence.bundles = true;
        let lacks_voices = pool.lacks_voices(now);
        for candidate in pool.candidates.iter_mut().filter(|it| it.welcomed_at.is_some()) {
            presence.listening = match candidate.role {
                Role::Edge => !pool.wants_video,
                role => role == Role::Standby && lacks_voices,
            };
            if candidate.presence.as_deref() != Some(presence)
                && (candidate.presence.is_none() || candidate.state != State::Failed)
                && candidate.allowance.has_spare(now)
            {
                candidate.allowance.take(now);
                candidate.presence = Some(Box::new(presence.clone()));
                net.send(candidate.conn, Message::Presence(presence.clone()));
            }
        }
        self.review_sent(pool);
        self.send_decisions(pool, net);
        if let Some(edge) = pool.edge().filter(|it| it.presence.is_some()).map(|it| it.conn)
            && let Some(query) = self.query.take_if(|_| pool.may_send(now, edge))
        {
            net.send(edge, Message::FindSeats(query));
        }
    }

    fn repeat_look_here(&mut self, now: Time, pool: &Pool, net: &mut dyn Net) {
        let Some((body, copies, _)) = self.looking.take_if(|(.., at)| now >= *at) else {
            return;
        };
        self.send_signal(body.clone(), pool, net);
        self.looking = (copies > 1).then_some((body, copies - 1, now + LOOK_HERE_INTERVAL));
    }
}
