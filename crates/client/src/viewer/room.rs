//! Taking part in a call: the viewer's presence, its voice and pointer, and those of others.
//!
//! What it sends goes to both its relays, so neither a lost packet nor a dead relay interrupts it.

use bytes::Bytes;
use panorelay_proto::machine::Net;
use panorelay_proto::room::{
    Participant, ParticipantId, Presence, RoomUpdate, RoomView, Ruling, Voice,
};
use panorelay_proto::sphere::Gaze;
use panorelay_proto::units::{Time, TimeDelta};
use panorelay_proto::wire::{Datagram, DuplicateFilter, Message, Signal, SignalBody};

use super::{Output, Viewer};

/// How many times "look here" is sent, and how far apart, so that one burst of loss spares a copy.
const LOOK_HERE_COPIES: u8 = 4;
const LOOK_HERE_INTERVAL: TimeDelta = TimeDelta::ms(50);
/// How often a viewer without video polls its edge, which is its only sign of that relay's health.
const POLL_INTERVAL: TimeDelta = TimeDelta::ms(80);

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
}

/// The viewer's own part in the room.
#[derive(Default)]
pub(super) struct Room {
    /// None for a viewer that only watches.
    presence: Option<Presence>,
    /// The list of participants, which a relay sends only when it has changed.
    listed: Vec<Participant>,
    /// The number of its last signal.
    number: u32,
    last_voice: Option<(u32, Bytes)>,
    /// The "look here" being repeated, how many copies are left, and when the next is due.
    looking: Option<(SignalBody, u8, Time)>,
    voices: DuplicateFilter,
    requests: DuplicateFilter,
    polled: Time,
}

impl Room {
    /// Numbers start at random, so that a viewer who returns under its old name is not a duplicate.
    pub fn new(seed: u64) -> Self {
        Self { number: seed as u32 >> 12, ..Self::default() }
    }
}

impl Viewer {
    /// Enters the list of participants, or changes its entry.
    pub fn set_presence(&mut self, presence: Presence) {
        self.room.presence = Some(presence);
    }

    /// Sends 20 ms of mono Opus. `index` counts those steps on the microphone's clock.
    pub fn speak(&mut self, index: u32, packet: Bytes, net: &mut dyn Net) {
        if packet.len() > Signal::MAX_VOICE_BYTES {
            return;
        }
        let previous = match self.room.last_voice.replace((index, packet.clone())) {
            Some((before, bytes)) if before.wrapping_add(1) == index => bytes,
            _ => Bytes::new(),
        };
        self.send_signal(SignalBody::Voice { index, packet, previous }, net);
    }

    /// Points at a spot. Call it several times a second for as long as the pointer should show.
    pub fn point(&mut self, spot: Gaze, net: &mut dyn Net) {
        self.send_signal(SignalBody::Pointer(spot), net);
    }

    /// As a guide, turns everyone to a spot.
    pub fn look_here(&mut self, now: Time, spot: Gaze, net: &mut dyn Net) {
        let body = SignalBody::LookHere { request: self.room.number, spot };
        self.room.looking = Some((body, LOOK_HERE_COPIES, now));
        self.repeat_look_here(now, net);
    }

    /// As a guide, lets a participant speak, mutes it or puts it out.
    pub fn rule(&mut self, participant: ParticipantId, ruling: Ruling, net: &mut dyn Net) {
        self.send_decision(|| Message::Rule { participant, ruling }, net);
    }

    /// As a guide, keeps out newcomers whose token could have been passed around, or lets them in.
    pub fn lock(&mut self, locked: bool, net: &mut dyn Net) {
        self.send_decision(|| Message::Lock { locked }, net);
    }

    fn send_decision(&self, decision: impl Fn() -> Message, net: &mut dyn Net) {
        for path in self.paths.iter().filter(|path| path.presence.is_some()) {
            net.send(path.conn, decision());
        }
    }

    pub(super) fn on_room_update(&mut self, update: RoomUpdate) {
        let view = update.into_view(&mut self.room.listed);
        self.outputs.push(Output::Room(RoomEvent::Changed(view)));
    }

    pub(super) fn on_signal(&mut self, signal: Signal) {
        let from = signal.from;
        let mut emit = |event| self.outputs.push(Output::Room(event));
        match signal.body {
            SignalBody::Voice { .. } => {
                for voice in self.room.voices.new_voices(signal) {
                    emit(RoomEvent::Voice(voice));
                }
            }
            SignalBody::Pointer(spot) => emit(RoomEvent::Pointer(from, spot)),
            SignalBody::LookHere { request, spot } => {
                if self.room.requests.admit(from, request) {
                    emit(RoomEvent::LookHere(from, spot));
                }
            }
        }
    }

    /// Tells each relay the viewer's presence, if it lacks the latest.
    pub(super) fn tend_room(&mut self, now: Time, net: &mut dyn Net) {
        self.repeat_look_here(now, net);
        let Some(presence) = &mut self.room.presence else { return };
        for (index, path) in self.paths.iter_mut().enumerate() {
            presence.listening = !self.wants_video && index == 0;
            if path.welcomed.is_some() && path.presence.as_deref() != Some(presence) {
                path.presence = Some(Box::new(presence.clone()));
                net.send(path.conn, Message::Presence(presence.clone()));
            }
        }
    }

    /// Chooses the edge of a viewer without video: whichever relay answers its reports.
    pub(super) fn follow_heartbeats(&mut self, now: Time) {
        let rtt = self.assignments.rtt();
        let is_due = now - self.room.polled >= POLL_INTERVAL;
        let [edge, others @ ..] = &mut self.paths[..] else { return };
        let is_suspect = edge.is_unanswered(now, rtt) || edge.leaving || edge.heartbeat.alone;
        if is_due {
            self.room.polled = now;
            edge.poll(now);
        }
        let Some(standby) = others.first_mut().filter(|_| is_suspect) else { return };
        if is_due {
            standby.poll(now);
        }
        let is_healthy = now - standby.heard < POLL_INTERVAL && !standby.heartbeat.alone;
        if is_healthy && standby.welcomed.is_some() && !standby.leaving {
            self.change_over(now);
        }
    }

    fn repeat_look_here(&mut self, now: Time, net: &mut dyn Net) {
        let Some((body, copies, _)) = self.room.looking.take_if(|(.., at)| now >= *at) else {
            return;
        };
        self.send_signal(body.clone(), net);
        self.room.looking = (copies > 1).then_some((body, copies - 1, now + LOOK_HERE_INTERVAL));
    }

    fn send_signal(&mut self, body: SignalBody, net: &mut dyn Net) {
        self.room.number = self.room.number.wrapping_add(1);
        let signal = Signal { from: ParticipantId(0), number: self.room.number, body };
        for path in self.paths.iter().take(2).filter(|path| path.presence.is_some()) {
            net.send_datagram(path.conn, Datagram::Signal(signal.clone()));
        }
    }
}
