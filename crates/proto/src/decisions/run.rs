//! The runs of a call. A name is used again and again, and neither a decision nor a ticket may pass
//! from one use into the next.
//!
//! A run is known by how the one before it ended. So a relay that knows nothing of a call has
//! nothing to say against the run that is under way, whatever its wall clock reads.

use serde::{Deserialize, Serialize};

use super::act::Author;
use crate::room::{ParticipantId, Turn, is_default};
use crate::unit::{Frame, TakeId};
use crate::units::TimeDelta;

/// That a take has come to its end.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Finish {
    /// Orders the finishes of a call. It is the take's number, unless a camera's wrong clock has
    /// made that lower than the rank of an earlier one.
    pub(super) rank: u64,
    /// The take.
    pub take: TakeId,
}

/// A frame that reached the ingest after every decision up to some time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Threshold {
    /// That time, in the order of [`Author::at_ms`].
    pub after_ms: u64,
    /// The take that was live.
    pub take: TakeId,
    /// The frame.
    pub frame: Frame,
}

/// Where the present run of a call begins.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(default)]
pub struct Run {
    /// When the owner last opened the call after an end, in the order of [`Author::at_ms`].
    #[serde(skip_serializing_if = "is_default")]
    pub(super) opened_ms: u64,
    /// Counts the runs since then.
    #[serde(skip_serializing_if = "is_default")]
    pub(super) number: u32,
    /// Decisions from before this are of earlier runs.
    #[serde(skip_serializing_if = "is_default")]
    pub(super) since_ms: u64,
    /// The guide who ended the call before it was last opened, and in which turn. A relay that was paused
    /// may yet read that turn or an earlier one.
    #[serde(skip_serializing_if = "is_default")]
    pub(super) ended_by: Option<(ParticipantId, Turn)>,
    /// The highest take whose tickets are void, and the highest rank among the finishes of those.
    #[serde(skip_serializing_if = "is_default")]
    pub(super) void: Finish,
    /// The last finish, for relays that restart before its tickets are void. It has take 0 once
    /// another take has followed.
    #[serde(skip_serializing_if = "is_default")]
    pub(super) finish: Finish,
    /// When that was, by the wall clocks of the relays that saw it. Zero if it is not known.
    #[serde(skip_serializing_if = "is_default")]
    pub(super) finished_s: u64,
}

/// Says in which run something was written.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RunMark {
    /// The rank of the last finish whose tickets were void.
    rank: u64,
    /// The take that was under way or had only just finished.
    take: Option<TakeId>,
}

impl Run {
    /// The mark of what is written now, when the call's latest take is this one.
    pub fn mark(self, take: Option<TakeId>) -> RunMark {
        RunMark { rank: self.void.rank, take: take.filter(|&it| !self.follows(it)) }
    }

    /// Whether what has this mark is of an earlier run.
    pub fn has_left_behind(self, mark: RunMark) -> bool {
        mark.rank < self.void.rank && mark.take.is_none_or(|it| self.follows(it))
    }

    /// When the owner last opened the call after an end, or 0.
    pub fn opened_ms(self) -> u64 {
        self.opened_ms
    }

    /// When it began, if there was one before it, or else 0.
    pub fn since_ms(self) -> u64 {
        self.since_ms
    }

    /// Whether an earlier run may have had decisions, which this one makes void.
    pub fn voids_decisions(self) -> bool {
        self.since_ms > 0
    }

    /// The later of two.
    pub(super) fn merge(self, other: Self) -> Self {
        let rank = self.void.rank.max(other.void.rank);
        let void = Finish { rank, take: self.void.take.max(other.void.take) };
        let (finish, finished_s) =
            (self.finish, self.finished_s).max((other.finish, other.finished_s));
        Self { void, finish, finished_s, ..self.max(other) }
    }

    /// The finish of a take: the one that is known, or else a new one that follows all others.
    pub fn finish_of(self, take: TakeId) -> Finish {
        if self.finish.take == take { self.finish } else { self.next_finish(take) }
    }

    pub(super) fn next_finish(self, take: TakeId) -> Finish {
        let least = self.void.rank.max(self.finish.rank).saturating_add(1);
        Finish { rank: take.0.max(least), take }
    }

    /// The last finish, unless its tickets are void already or another take has followed it.
    pub fn recent_finish(self) -> Option<Finish> {
        let is_recent = self.finish.rank > self.void.rank && !is_default(&self.finish.take);
        is_recent.then_some(self.finish)
    }

    /// Whether the last finish was that of this take.
    pub fn is_finished(self, take: TakeId) -> bool {
        self.finish.take == take
    }

    /// Whether it has this finish, or a later one.
    pub fn knows(self, finish: Finish) -> bool {
        finish <= self.finish
    }

    /// How long ago the last finish was, if a wall clock that now reads `now_s` is right.
    pub fn finish_age(self, now_s: u64) -> TimeDelta {
        TimeDelta::secs(now_s.saturating_sub(self.finished_s) as f64)
    }

    pub(super) fn has(self, by: Author) -> bool {
        let was_read_late = self.ended_by.zip(by.turn).is_some_and(|((guide, last), turn)| {
            (guide, last.0) == (by.guide, turn.0) && turn.1 <= last.1
        });
        by.at_ms >= self.since_ms && !was_read_late
    }

    /// Whether a ticket that was `issued` in that run, during that take, no longer stands for its token.
    pub fn voids(self, issued: Self, take: Option<TakeId>) -> bool {
        match take {
            Some(take) => issued.void.rank < self.void.rank && self.follows(take),
            None => issued.opened_ms < self.opened_ms,
        }
    }

    /// Whether a whole run has come and gone since a ticket that names no take was `issued`, at `issued_s`. Its
    /// relay may not have known of the last finish, and a wall clock may be wrong, so both must show that.
    pub fn has_passed(self, issued: Self, issued_s: u64) -> bool {
        issued.void.rank.max(issued.finish.rank) < self.void.rank
            && issued_s < self.finished_s.max(self.void.take.0 / 1000)
    }

    /// Whether a take belongs to an earlier run.
    pub fn follows(self, take: TakeId) -> bool {
        take <= self.void.take
    }

    /// Whether it says that the `earlier` run has ended by lying idle.
    pub fn follows_idle(self, earlier: Self) -> bool {
        self.opened_ms == earlier.opened_ms
            && self.number > earlier.number
            && self.since_ms > earlier.since_ms
    }
}
