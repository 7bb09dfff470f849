//! What a program has its viewer say and decide in a call.

use bytes::Bytes;
use panorelay_proto::decisions::Decision;
use panorelay_proto::machine::Net;
use panorelay_proto::room::{CallMarks, MAX_NAME_CHARS, ParticipantId, Presence, Ruling};
use panorelay_proto::sphere::Gaze;
use panorelay_proto::units::Time;
use panorelay_proto::wire::{SeatQuery, SignalBody};

use super::{Output, Viewer};

impl Viewer {
    /// Enters the list of participants, or changes its entry.
    pub fn set_presence(&mut self, presence: Presence) {
        self.signaling.presence.clone_from(&presence);
        self.signaling.presence.tidy();
        self.room.presence = Some(presence);
    }

    /// Sends 20 ms of mono Opus. `index` counts those steps on the microphone's clock.
    pub fn speak(&mut self, index: u32, packet: Bytes, net: &mut dyn Net) {
        self.room.speak(index, packet, &self.pool, net);
    }

    /// Points at a spot. Call it several times a second for as long as the pointer should show.
    pub fn point(&mut self, spot: Gaze, net: &mut dyn Net) {
        self.room.send_signal(SignalBody::Pointer(spot), &self.pool, net);
    }

    /// Sends the JSON of a [`Draft`](panorelay_proto::post::Draft). Wait for
    /// [`RoomEvent::Said`](super::RoomEvent::Said) before the next, or this one fails.
    pub fn say(&mut self, now: Time, draft: String) {
        self.outputs.extend(self.posts.say(now, draft).map(Output::Room));
        if self.has_left() {
            self.outputs.extend(self.posts.give_up().map(Output::Room));
        }
    }

    /// As a guide, turns everyone to a spot.
    pub fn look_here(&mut self, now: Time, spot: Gaze, net: &mut dyn Net) {
        self.room.look_here(now, spot, &self.pool, net);
    }

    /// As a guide, lets a participant speak, mutes it, puts it out, or lets it in.
    pub fn rule(&mut self, participant: ParticipantId, ruling: Ruling, net: &mut dyn Net) {
        self.room.decide(Decision::Rule(participant, ruling), &mut self.pool, net);
    }

    /// As a guide, keeps out newcomers whose token could have been passed around, or lets them in.
    pub fn lock(&mut self, locked: bool, net: &mut dyn Net) {
        let decision = if locked { Decision::Lock } else { Decision::Unlock };
        self.room.decide(decision, &mut self.pool, net);
    }

    /// As a guide, ends the call for everyone.
    pub fn end_call(&mut self, net: &mut dyn Net) {
        self.room.decide(Decision::End, &mut self.pool, net);
    }

    /// As a guide, looks for seats. [`RoomEvent::Seats`](super::RoomEvent::Seats) answers,
    /// unless a relay fails meanwhile.
    pub fn find_seats(&mut self, SeatQuery { query, after }: SeatQuery) {
        self.room.query =
            Some(SeatQuery { query: query.chars().take(MAX_NAME_CHARS).collect(), after });
    }

    /// Whether the call is recorded, and whether it is locked. It is known before any picture or voice.
    pub fn marks(&self) -> CallMarks {
        self.room.marks
    }
}
