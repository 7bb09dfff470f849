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

/// Which notes someone may read.
#[derive(Clone, Debug)]
pub enum Reach {
    /// All of the call's.
    All,
    /// Those of the takes that a link plays.
    Replay {
        /// The one recording, by its id or the number of one of its takes.
        recording: Option<TakeId>,
        /// The ranks of the only takes.
        ranks: Option<RangeInclusive<u64>>,
    },
    /// Those of the visit that a viewer is in.
    Visit {
        /// The take that was live when it got its ticket.
        take: TakeId,
        /// When it was let into a locked call. It reads nothing from before, unless it was there.
        let_in_ms: u64,
        /// When it was there.
        stays: Stays,
    },
}

/// What someone may do with a call's notes.
#[derive(Clone, Debug)]
pub struct NoteRights {
    /// Which they may read.
    pub reach: Reach,
    /// Why they may write none, if that is so.
    pub refusal: Option<&'static str>,
    /// Whether they may change anyone's.
    pub is_owner: bool,
    /// The [key](panorelay_proto::note::Author::key) of those that they have written.
    pub key: Option<String>,
}

/// The refusal of one whose token does not let it write.
pub const NO_RIGHT: &str = "writing notes takes the right to speak, or the right note";

impl NoteRights {
    /// Those of a viewer with a ticket, by the call's decisions. `has_right` is whether its token has the right `note`.
    pub fn of_viewer(pass: &Pass, room: &Decisions, has_right: bool) -> Result<Self, &'static str> {
        let (seat, terms) = (ParticipantId::from(pass.viewer), &pass.terms);
        let is_guide = terms.role == Role::Guide;
        let take = match room.entry(seat, is_guide || terms.named) {
            Entry::Removed => Err("the guide has put you out of the call"),
            Entry::Ended => Err("the call has been ended"),
            Entry::Locked | Entry::Undecided => Err("the call is locked"),
            Entry::Open | Entry::Named => {
                let is_in = !terms.waiting && !room.run().voids(terms.decisions.run(), terms.take);
                terms.take.filter(|_| is_in).ok_or("you are not in a live call")
            }
        }?;
        let refusal = match room.may_speak(seat) {
            _ if room.is_muted_by_owner(seat) => Some("you have been muted"),
            _ if is_guide => None,
            Some(false) => Some("you have been muted"),
            Some(true) => None,
            None => (terms.role == Role::Listener && !has_right).then_some(NO_RIGHT),
        };
        let let_in_ms = room.let_in_ms(seat).filter(|_| !is_guide).unwrap_or(0);
        let reach = Reach::Visit { take, let_in_ms, stays: terms.stays.clone() };
        Ok(Self { reach, refusal, is_owner: false, key: None })
    }

    /// Whether they may have to do with a take's notes. `place_of` knows the recorded takes.
    pub fn reaches(&self, take: TakeId, place_of: impl Fn(TakeId) -> Option<Place>) -> bool {
        let recording_of = |take| place_of(take).map(|it| it.recording);
        match &self.reach {
            Reach::All => true,
            Reach::Replay { recording, ranks } => place_of(take).is_some_and(|place| {
                let is_it = |id: TakeId| {
                    id.0 == place.recording || recording_of(id) == Some(place.recording)
                };
                recording.is_none_or(is_it) && ranks.iter().all(|it| it.contains(&place.rank))
            }),
            Reach::Visit { take: own, .. } => {
                take == *own || recording_of(take).is_some_and(|it| recording_of(*own) == Some(it))
            }
        }
    }

    /// Whether they may read a note of a take that they [reach](Self::reaches).
    pub fn may_read(&self, note: &Note, take: TakeId, place: Option<Place>) -> bool {
        let Reach::Visit { let_in_ms, stays, .. } = &self.reach else { return true };
        let frame = place.map(|it| (note.at_s * it.fps) as Frame);
        let was_there = stays.in_take(take).any(|stay| frame.is_some_and(|it| stay.contains(&it)));
        note.made_ms >= *let_in_ms || was_there || self.has_written(note)
    }

    fn has_written(&self, note: &Note) -> bool {
        self.key.is_some() && self.key == note.author.key
    }

    /// Whether they may change or delete a note that they may read.
    pub fn check_change(&self, note: &Note) -> Result<(), &'static str> {
        if !self.is_owner && !self.has_written(note) {
            return Err("only a note's author or the call's owner can change it");
        }
        self.refusal.map_or(Ok(()), Err)
    }
}
