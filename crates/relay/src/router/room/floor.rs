//! Who is heard, and whose pointers are seen: only a few at once, and the guide always.

use std::collections::BTreeMap;

use panorelay_proto::decisions::Decisions;
use panorelay_proto::room::{MAX_LISTED, Participant, ParticipantId, Role, RoomState};
use panorelay_proto::units::{Time, TimeDelta};
use panorelay_proto::wire::{DuplicateFilter, Signal, SignalBody};

use crate::limits::RateLimit;
use crate::params::room::params;
use crate::signals::OVERHEAD_BYTES;

/// Whom a signal is passed on to.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Reach {
    Nobody,
    /// Speech that was held up comes in a burst. It is too late and too much for listeners, but is recorded.
    Camera,
    Everyone,
}

/// A participant who has the floor.
struct ActiveSpeaker {
    id: ParticipantId,
    heard: Time,
    /// It is kept for each participant, so more connections gain a flood nothing.
    limit: RateLimit,
}

/// The participants who are heard, or whose pointers are seen, in the order in which they began.
#[derive(Default)]
struct ActiveSpeakers(Vec<ActiveSpeaker>);

impl ActiveSpeakers {
    /// The rate limit of a participant who has the floor or gets it now. A guide takes the newest speaker's place.
    fn admit(&mut self, now: Time, id: ParticipantId, is_guide: bool) -> Option<&mut RateLimit> {
        self.0.retain(|speaker| now - speaker.heard < params().speaker_timeout);
        if self.0.iter().all(|speaker| speaker.id != id) {
            if is_guide {
                self.0.truncate(params().speakers.saturating_sub(1));
            }
            if self.0.len() < params().speakers {
                let limit = RateLimit::new(now, params().speaker_timeout);
                self.0.push(ActiveSpeaker { id, heard: now, limit });
            }
        }
        let speaker = self.0.iter_mut().find(|speaker| speaker.id == id)?;
        speaker.heard = now;
        Some(&mut speaker.limit)
    }
}

#[derive(Default)]
pub(super) struct Floor {
    /// Who has lately had the floor, and when last.
    heard: BTreeMap<ParticipantId, Time>,
    seen: DuplicateFilter,
    voices: ActiveSpeakers,
    pointers: ActiveSpeakers,
    /// What each participant has lately sent in bursts, on top of its steady rate.
    bursts: BTreeMap<ParticipantId, RateLimit>,
}

impl Floor {
    /// Whether nobody has lately been heard.
    pub fn is_silent(&self) -> bool {
        self.heard.is_empty()
    }

    /// Whom to pass a signal on to. That is nobody unless it is the first copy, and its sender has the floor.
    pub fn admit(
        &mut self,
        now: Time,
        everyone: &RoomState,
        Signal { from, number, body }: &Signal,
    ) -> Reach {
        if self.seen.contains(*from, *number) {
            return Reach::Nobody;
        }
        let mut guides = everyone.participants.iter().take_while(|it| it.role == Role::Guide);
        let is_guide = guides.any(|guide| guide.id == *from);
        let reach = match body {
            SignalBody::Voice { packet, previous, .. } => {
                let bytes = packet.len() + previous.len() + OVERHEAD_BYTES;
                self.admit_voice(now, *from, is_guide, params().voice_bitrate.time_for(bytes))
            }
            SignalBody::Pointer(_) => {
                let limit = self.pointers.admit(now, *from, is_guide);
                let is_allowed = limit.is_some_and(|it| it.allows(now, params().pointer_interval));
                if is_allowed { Reach::Everyone } else { Reach::Nobody }
            }
            SignalBody::LookHere { .. } => Reach::Everyone,
        };
        if reach != Reach::Nobody {
            self.seen.admit(*from, *number);
        }
        reach
    }

    /// The same for a packet of voice that takes `cost` at a voice's steady rate.
    fn admit_voice(
        &mut self,
        now: Time,
        from: ParticipantId,
        is_guide: bool,
        cost: TimeDelta,
    ) -> Reach {
        let Some(limit) = self.voices.admit(now, from, is_guide) else { return Reach::Nobody };
        self.heard.insert(from, now);
        if limit.allows(now, cost) {
            return Reach::Everyone;
        }
        self.bursts.retain(|_, it| !it.is_rested(now));
        let burst = self.bursts.entry(from).or_insert(RateLimit::new(now, params().held_up_speech));
        if burst.allows(now, cost) { Reach::Camera } else { Reach::Nobody }
    }

    /// Lists whoever has lately been heard, whatever its own shard says and however full the list is.
    pub fn list_heard(
        &mut self,
        now: Time,
        everyone: &RoomState,
        room: &mut RoomState,
        decisions: &Decisions,
    ) {
        self.heard.retain(|&id, at| now - *at < params().listed_after && !decisions.is_removed(id));
        let is_missing = |id: &&ParticipantId| room.participants.iter().all(|it| it.id != **id);
        let entry = |&id: &ParticipantId| {
            let last = everyone.participants.iter().find(|it| it.id == id);
            let name = last.map(|it| it.name.clone()).unwrap_or_default();
            let is_muted = decisions.may_speak(id) == Some(false);
            let role = if is_muted { Role::Listener } else { Role::Speaker };
            Participant { id, name, role, hand: false, microphone: false, gaze: None }
        };
        let missing: Vec<_> = self.heard.keys().filter(is_missing).map(entry).collect();
        let mut excess = (room.participants.len() + missing.len()).saturating_sub(MAX_LISTED);
        while excess > 0
            && let Some(last) =
                room.participants.iter().rposition(|it| !self.heard.contains_key(&it.id))
        {
            room.participants.remove(last);
            excess -= 1;
        }
        room.list(&missing);
    }
}
