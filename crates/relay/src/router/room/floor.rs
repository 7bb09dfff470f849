//! Who is heard, and whose pointers are seen: only a few at once, and the guide always.

use std::collections::BTreeMap;

use panorelay_proto::decisions::Decisions;
use panorelay_proto::room::{MAX_LISTED, Participant, ParticipantId, Role, RoomState};
use panorelay_proto::units::Time;
use panorelay_proto::wire::{DuplicateFilter, Signal, SignalBody};

use super::held_speech::{HeldSpeech, cost};
use crate::limits::RateLimit;
use crate::params::room::params;

/// Whom a signal is passed on to.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Reach {
    Nobody,
    /// Speech that was held up comes in a burst. It goes up to the homes and the camera at once, and to
    /// listeners as it is [released](Floor::release).
    Homes,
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
                let limit = RateLimit::new(now, params().signal_burst);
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
    /// The speech that came faster than its speaker's limit allows.
    held: BTreeMap<ParticipantId, HeldSpeech>,
}

impl Floor {
    /// Whether nobody has lately been heard.
    pub fn is_silent(&self) -> bool {
        self.heard.is_empty()
    }

    /// Whom to pass a signal on to. That is nobody unless it is the first copy, and its sender has the floor.
    /// It has reached the relays at `came_ms` on the call's clock.
    pub fn admit(
        &mut self,
        now: Time,
        everyone: &RoomState,
        signal: &Signal,
        came_ms: u64,
    ) -> Reach {
        let Signal { from, number, body } = signal;
        if self.seen.contains(*from, *number)
            || self.held.get(from).is_some_and(|held| held.has_seen(signal))
        {
            return Reach::Nobody;
        }
        let mut guides = everyone.participants.iter().take_while(|it| it.role == Role::Guide);
        let is_guide = guides.any(|guide| guide.id == *from);
        let reach = match body {
            SignalBody::Voice { .. } => self.admit_voice(now, (signal, came_ms), is_guide),
            SignalBody::Pointer(_) => {
                let limit = self.pointers.admit(now, *from, is_guide);
                let is_allowed = limit.is_some_and(|it| it.allows(now, params().pointer_interval));
                if is_allowed { Reach::Everyone } else { Reach::Nobody }
            }
            SignalBody::LookHere { .. } => Reach::Everyone,
        };
        if reach == Reach::Everyone {
            self.seen.admit(*from, *number);
        }
        reach
    }

    /// The same for a packet of voice. None overtakes its speaker's earlier ones.
    fn admit_voice(
        &mut self,
        now: Time,
        (signal, came_ms): (&Signal, u64),
        is_guide: bool,
    ) -> Reach {
        let from = signal.from;
        let Some(limit) = self.voices.admit(now, from, is_guide) else { return Reach::Nobody };
        self.heard.insert(from, now);
        if self.held.get(&from).is_none_or(HeldSpeech::is_empty) && limit.allows(now, cost(signal))
        {
            return Reach::Everyone;
        }
        let is_held = self.held.entry(from).or_default().push(signal.clone(), came_ms);
        if is_held { Reach::Homes } else { Reach::Nobody }
    }

    /// Takes the speech that has waited, as far as listeners may be sent it now. Its speaker keeps the floor until
    /// all of it has left, unless a guide takes that.
    pub fn release(&mut self, now: Time) -> Vec<(Signal, u64)> {
        self.held.retain(|_, held| !held.is_done(now));
        let mut due = Vec::new();
        for (&from, held) in self.held.iter_mut().filter(|(_, held)| !held.is_empty()) {
            let Some(limit) = self.voices.admit(now, from, false) else {
                held.clear();
                continue;
            };
            self.heard.insert(from, now);
            due.extend(std::iter::from_fn(|| held.pop(now, limit)));
        }
        due
    }

    /// Drops the waiting speech of those who may no longer be heard.
    pub fn silence_muted(&mut self, decisions: &Decisions) {
        for (&id, held) in &mut self.held {
            if decisions.may_speak(id) == Some(false)
                || decisions.is_muted_by_owner(id)
                || decisions.is_removed(id)
            {
                held.clear();
            }
        }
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
            Participant { id, name, role, hand: false, microphone: false, gaze: None, back: false }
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
