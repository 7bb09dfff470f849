//! One decision, and who made it when.

use serde::{Deserialize, Serialize};

use crate::room::{ParticipantId, Ruling, Turn};

/// A relay that reads a decision this many milliseconds after another has read it late.
const LATE_MS: u64 = 1000;

/// What a guide or the owner may decide.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Decision {
    /// Anybody with a token may come in.
    Unlock,
    /// Only the seats that are held now may be used. Anyone else must knock.
    Lock,
    /// Nobody may be in the call until the owner opens it again.
    End,
    /// Something about one participant.
    Rule(ParticipantId, Ruling),
}

impl Decision {
    /// Whether either would replace the other.
    pub fn is_rival_of(self, other: Self) -> bool {
        self.subject() == other.subject()
    }

    pub(super) fn subject(self) -> Subject {
        match self {
            Self::Lock | Self::Unlock => Subject::Lock,
            Self::End => Subject::End,
            Self::Rule(whom, Ruling::Admitted | Ruling::Removed) => Subject::Entry(whom),
            Self::Rule(whom, Ruling::Allowed | Ruling::Muted) => Subject::Voice(whom),
        }
    }
}

/// When a decision was made, and by whom. Decisions are taken in this order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Author {
    /// By the call's [clock](crate::room::ClockReading), but later than every decision known where it
    /// was made. So clocks order only decisions that were made in ignorance of each other.
    pub at_ms: u64,
    /// A guide, or [`ParticipantId::OWNER`].
    pub guide: ParticipantId,
    /// Where it comes among that guide's own, if the guide has said.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub turn: Option<Turn>,
}

/// Identifies one locking of a call, whichever of the guide's relays has read it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LockId(Author);

/// What a decision is about. Those that concern the whole call come first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Subject {
    Lock,
    End,
    /// Whether a participant may be in the call.
    Entry(ParticipantId),
    /// Whether a participant may speak.
    Voice(ParticipantId),
}

impl Subject {
    pub fn is_participant(self) -> bool {
        self > Self::End
    }
}

/// A decision that has been made. Of two about one subject, the greater stands.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Act {
    pub by: Author,
    pub decision: Decision,
}

impl Act {
    pub fn subject(self) -> Subject {
        self.decision.subject()
    }

    pub fn ruling(self) -> Option<Ruling> {
        match self.decision {
            Decision::Rule(_, ruling) => Some(ruling),
            _ => None,
        }
    }

    pub fn lock(self) -> Option<LockId> {
        let at_ms = if self.by.turn.is_some() { 0 } else { self.by.at_ms };
        (self.decision == Decision::Lock).then_some(LockId(Author { at_ms, ..self.by }))
    }

    /// Whether a guide may decide it: no guide rules on the owner, or lets itself in.
    pub fn is_proper(self) -> bool {
        let Decision::Rule(whom, ruling) = self.decision else { return true };
        whom != ParticipantId::OWNER
            && whom <= ParticipantId::MAX
            && (whom, ruling) != (self.by.guide, Ruling::Admitted)
    }

    /// Whether `other`, about the same subject, is its guide's earlier word or a late reading of this.
    pub fn voids(self, Self { by, .. }: Self) -> bool {
        let (Some(Turn(own_page, later)), Some(Turn(page, number))) = (self.by.turn, by.turn)
        else {
            return false;
        };
        let is_late = later == number && by.at_ms.saturating_sub(self.by.at_ms) >= LATE_MS;
        (self.by.guide, own_page) == (by.guide, page) && (later > number || is_late)
    }
}
