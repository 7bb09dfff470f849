//! Who may read, add and change a call's notes.

use std::ops::RangeInclusive;

use panorelay_proto::access::Pass;
use panorelay_proto::decisions::{Decisions, Entry};
use panorelay_proto::note::Note;
use panorelay_proto::room::{ParticipantId, Role};
use panorelay_proto::stays::Stays;
use panorelay_proto::unit::{Frame, TakeId};

/// Where a take stands among a call's recordings.
#[derive(Clone, Copy, Debug)]
pub struct Place {
    /// The id of its recording.
    pub recording: u64,
    /// Its rank.
    pub rank: u64,
    /// Its frames a second.
    pub fps: f64,
}

/// Which notes a token shows by itself.
#[derive(Clone, Debug)]
pub enum Reach {
    /// None.
    Nothing,
    /// All of the call's.
    All,
    /// Those of the takes that a link plays.
    Replay {
        /// The one recording, by its id or the number of one of its takes.
        recording: Option<TakeId>,
        /// The ranks of the only takes.
        ranks: Option<RangeInclusive<u64>>,
    },
}

/// Knows the recorded takes.
pub type Places<'a> = &'a dyn Fn(TakeId) -> Option<Place>;

impl Reach {
    /// Whether it has a take's notes.
    pub fn has(&self, take: TakeId, place_of: Places<'_>) -> bool {
        let Self::Replay { recording, ranks } = self else { return matches!(self, Self::All) };
        place_of(take).is_some_and(|place| {
            let is_it = |id: TakeId| {
                id.0 == place.recording
                    || place_of(id).is_some_and(|it| it.recording == place.recording)
            };
            recording.is_none_or(is_it) && ranks.iter().all(|it| it.contains(&place.rank))
        })
    }
}

/// What the catalog says of a call that viewers are in.
#[derive(Clone, Debug, Default)]
pub struct LiveCall {
    /// Its decisions, with the seats that its lock names.
    pub room: Decisions,
    /// The takes of its latest visit, if that has had several.
    pub takes: Vec<TakeId>,
    /// When it was made, or a visit of it was last ended, in milliseconds since 1970.
    pub since_ms: u64,
}

impl LiveCall {
    /// The newest take of the visit that a note belongs to, as far as the catalog knows.
    pub fn newest_take(&self, take: TakeId, made_ms: u64) -> TakeId {
        let is_of_visit = self.takes.contains(&take)
            && made_ms >= self.since_ms
            && !self.room.run().follows(take);
        self.takes.last().copied().filter(|_| is_of_visit).unwrap_or(take)
    }
}

/// Why a ticket gives no rights.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Barred {
    /// Its bearer has been removed.
    #[error("the guide has put you out of the call")]
    Removed,
    /// The call is closed.
    #[error("the call has been ended")]
    Ended,
    /// The lock keeps its bearer out.
    #[error("the call is locked")]
    Locked,
    /// The lock has yet to name the seats that stay.
    #[error("the call has only just been locked: try again")]
    Undecided,
    /// Its bearer waits, or was in an earlier run.
    #[error("you are not in a live call")]
    Outside,
}

/// What a viewer has by being in the call.
#[derive(Clone, Debug)]
pub struct Seat {
    /// The take that was live when it got its ticket.
    pub take: TakeId,
    /// The takes of its visit.
    visit: Vec<TakeId>,
    /// The takes that it has been shown, in any visit. It may have begun a note on one.
    shown: Vec<TakeId>,
    /// Notes from before this are of an earlier visit.
    since_ms: u64,
    /// When it was let into a locked call. It reads nothing from before, unless it was there.
    let_in_ms: u64,
    /// When it was there.
    stays: Stays,
    /// Whether it may write by its part in the call, or else why not.
    voice: Result<(), &'static str>,
}

impl Seat {
    /// That of a ticket's bearer.
    pub fn of(pass: &Pass, LiveCall { room, takes, since_ms }: &LiveCall) -> Result<Self, Barred> {
        let (seat, terms, run) = (ParticipantId::from(pass.viewer), &pass.terms, room.run());
        let is_guide = terms.role == Role::Guide;
        let is_in = !terms.waiting && !run.voids(terms.decisions.run(), terms.take);
        let take = match (room.entry(seat, is_guide || terms.named), terms.take.filter(|_| is_in)) {
            (Entry::Removed, _) => Err(Barred::Removed),
            (Entry::Ended, _) => Err(Barred::Ended),
            (Entry::Open, take) => take.ok_or(Barred::Outside),
            // A seat that was given and never used may have gone to another.
            (Entry::Named, Some(take)) if terms.has_arrived => Ok(take),
            (Entry::Undecided, Some(_)) => Err(Barred::Undecided),
            (Entry::Locked | Entry::Named | Entry::Undecided, _) => Err(Barred::Locked),
        }?;
        let voice = match room.may_speak(seat) {
            _ if room.is_muted_by_owner(seat) => Err(MUTED),
            _ if is_guide => Ok(()),
            Some(false) => Err(MUTED),
            None if terms.role == Role::Listener => Err(NO_RIGHT),
            Some(true) | None => Ok(()),
        };
        // The catalog learns of a visit's next take some seconds after the ticket has.
        let shown = terms.shown.clone();
        let of_run = shown.iter().copied().filter(|&it| !run.follows(it));
        let mut visit = Vec::from_iter(of_run.chain([take]));
        if takes.iter().any(|it| visit.contains(it)) {
            visit.extend(takes.iter().filter(|&&it| !run.follows(it)));
        }
        Ok(Self {
            take,
            visit,
            shown,
            since_ms: *since_ms,
            let_in_ms: if is_guide { 0 } else { pass.admission(room).since_ms },
            stays: terms.stays.clone(),
            voice,
        })
    }

    /// The takes that it has been shown, oldest first.
    pub fn shown(&self) -> &[TakeId] {
        &self.shown
    }

    /// Whether a take is of the same recording as its own. None unless both are recorded.
    fn shares_recording(&self, take: TakeId, place_of: Places<'_>) -> Option<bool> {
        Some(place_of(take)?.recording == place_of(self.take)?.recording)
    }

    fn reaches(&self, take: TakeId, place_of: Places<'_>) -> bool {
        self.visit.contains(&take)
            || self.shown.contains(&take)
            || self.shares_recording(take, place_of) == Some(true)
    }

    fn may_read(&self, (note, is_own): (&Note, bool), take: TakeId, place_of: Places<'_>) -> bool {
        let is_recent = note.made_ms >= self.since_ms;
        let is_of_visit = take == self.take
            || self
                .shares_recording(take, place_of)
                .unwrap_or(is_recent && self.visit.contains(&take));
        if is_own {
            return is_of_visit || is_recent && self.shown.contains(&take);
        }
        let frame = place_of(take).map(|it| (note.at_s * it.fps) as Frame);
        let was_there = self.stays.in_take(take).any(|it| frame.is_some_and(|at| it.contains(&at)));
        is_of_visit && (note.made_ms >= self.let_in_ms || was_there)
    }
}

/// What someone may do with a call's notes: all that their token allows, and all that their seat does.
#[derive(Clone, Debug)]
pub struct NoteRights {
    /// Which their token shows.
    pub reach: Reach,
    /// Whether it has the right `note`.
    pub has_right: bool,
    /// Their seat, if they are in the call.
    pub seat: Option<Seat>,
    /// Whether they may change anyone's.
    pub is_owner: bool,
    /// The [key](panorelay_proto::note::Author::key) of those that they have written.
    pub key: Option<String>,
}

const NO_RIGHT: &str = "writing notes takes the right to speak, or the right note";
const MUTED: &str = "you have been muted";

impl NoteRights {
    /// Whether they may write any notes.
    pub fn check_writer(&self) -> Result<(), &'static str> {
        match self.seat.as_ref().map_or(Err(NO_RIGHT), |it| it.voice) {
            Err(NO_RIGHT) if self.has_right => Ok(()),
            voice => voice,
        }
    }

    /// Whether they may write on a take.
    pub fn check_take(&self, take: TakeId, place_of: Places<'_>) -> Result<(), &'static str> {
        self.check_writer()?;
        if !self.reaches(take, place_of) {
            return Err("take is not one that this token can show");
        }
        let is_by_seat = self.seat.as_ref().is_some_and(|it| it.reaches(take, place_of));
        if is_by_seat || self.has_right { Ok(()) } else { Err(NO_RIGHT) }
    }

    /// Whether they may have to do with any of a take's notes.
    pub fn reaches(&self, take: TakeId, place_of: Places<'_>) -> bool {
        self.reach.has(take, place_of)
            || self.seat.as_ref().is_some_and(|it| it.reaches(take, place_of))
    }

    /// Whether they may read a note on a take.
    pub fn may_read(&self, note: &Note, take: TakeId, place_of: Places<'_>) -> bool {
        let by_seat = |it: &Seat| it.may_read((note, self.has_written(note)), take, place_of);
        self.reach.has(take, place_of) || self.seat.as_ref().is_some_and(by_seat)
    }

    fn has_written(&self, note: &Note) -> bool {
        self.key.is_some() && self.key == note.author.key
    }

    /// Whether they may change or delete a note that they may read.
    pub fn check_change(
        &self,
        note: &Note,
        take: TakeId,
        place_of: Places<'_>,
    ) -> Result<(), &'static str> {
        if !self.is_owner && !self.has_written(note) {
            return Err("only a note's author or the call's owner can change it");
        }
        self.check_take(take, place_of)
    }
}

#[cfg(test)]
mod tests;
