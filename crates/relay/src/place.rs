//! Who has a place in a call that would keep a newcomer with the same token out.
//!
//! No relay has a list of them, so each one's ticket says so. Whoever has been heard from within half
//! a minute has a place. A lock closes the call around those who have one then, and they keep it through
//! an absence if the guide has had time to see them. Any absent ticket of a shared link may be a spare
//! of someone who is removed, so a removal ends the places of those who were only glimpsed, and all
//! that are not in use once the link is withdrawn too. And a place that a relay gave for want of a
//! decision is lost when the decision is heard.

use panorelay_proto::access::{Absence, Terms};
use panorelay_proto::decisions::Decisions;
use panorelay_proto::room::Role;
use panorelay_proto::units::{Time, TimeDelta};

use crate::params::session::params;

/// More than two relays' readings of the call's clock differ by, which is the delay between them.
const MARGIN_MS: u64 = 250;
/// A time that is further ahead than this was read from another clock.
const LOST_CLOCK_MS: u64 = 1500;
/// A viewer that has stayed this long has been on the guide's list.
const GLIMPSE: TimeDelta = TimeDelta::ms(1500);
/// How many absences a ticket tells of. The earliest count as one, with the stays between them.
const MAX_ABSENCES: usize = 5;

pub(super) fn passes_lock(terms: &Terms) -> bool {
    terms.role == Role::Guide || terms.named
}

/// Notes that the bearer comes in at `now_ms` by its token.
pub(super) fn enter(terms: &mut Terms, now_ms: u64) {
    terms.entered_ms = if passes_lock(terms) { 0 } else { now_ms };
    terms.absences.clear();
}

/// Whether the bearer keeps its place however long it is away.
pub(super) fn is_kept(
    terms: &Terms,
    is_withdrawn: bool,
    decisions: &Decisions,
    now_ms: u64,
) -> bool {
    (passes_lock(terms) || is_since_lock(terms.inside_ms, decisions, now_ms))
        && !may_be_spare(terms, is_withdrawn, decisions.last_removal(), decisions, now_ms)
        && if is_withdrawn { terms.seen_withdrawn } else { terms.seen > 0 || terms.settled_ms > 0 }
}

/// Whether a place that lasted until `ms` was there when the call was locked, if it is. A lock whose
/// clock has been lost with its relays has no time to judge by.
fn is_since_lock(ms: u64, decisions: &Decisions, now_ms: u64) -> bool {
    let lock = decisions.lock_author().filter(|_| decisions.is_locked());
    lock.is_none_or(|by| by.at_ms < ms || by.at_ms > now_ms + LOST_CLOCK_MS)
}

/// Whether a `removal` has ended the bearer's right to be away. One that is named has no spares.
fn may_be_spare(
    terms: &Terms,
    is_withdrawn: bool,
    removal: u32,
    decisions: &Decisions,
    now_ms: u64,
) -> bool {
    let is_settled = terms.settled_ms > 0 && is_since_lock(terms.settled_ms, decisions, now_ms);
    !terms.named && terms.seen <= removal && (is_withdrawn || !is_settled)
}

/// Forgets the times that were read from a clock which was ahead, and has been lost with its relays.
pub(super) fn forget_lost_clock(terms: &mut Terms, now_ms: u64) {
    if terms.entered_ms > now_ms + LOST_CLOCK_MS {
        terms.entered_ms = 0;
    }
    terms.absences.retain(|it| it.returned_ms <= now_ms + LOST_CLOCK_MS);
}

/// Notes by what right a bearer has come back at `since_ms`, if it no longer counted as being in the call.
pub(super) fn note_arrival(
    terms: &mut Terms,
    is_withdrawn: bool,
    decisions: &Decisions,
    since_ms: u64,
) {
    if since_ms < terms.inside_ms {
        return;
    }
    if !is_kept(terms, is_withdrawn, decisions, since_ms) {
        return enter(terms, since_ms);
    }
    if passes_lock(terms) && (terms.named || !is_withdrawn) {
        return;
    }
    terms.absences.push(Absence {
        inside_ms: terms.inside_ms,
        seen: terms.seen,
        settled_ms: terms.settled_ms,
        returned_ms: since_ms,
        withdrawn: is_withdrawn,
        lock: decisions.lock_changes(),
        removal: decisions.last_removal(),
    });
    // A guide's ticket has little room beside its rulings, and any missed removal ends its place.
    if terms.absences.len() > if passes_lock(terms) { 1 } else { MAX_ABSENCES } {
        let Absence { inside_ms, seen, settled_ms, .. } = terms.absences.remove(0);
        terms.absences[0] = Absence { inside_ms, seen, settled_ms, ..terms.absences[0] };
    }
}

/// Whether the bearer was let in by a relay that had not heard of a lock or a removal.
pub(super) fn is_mistaken(terms: &Terms, decisions: &Decisions, now_ms: u64) -> bool {
    let is_past = |ms: u64| ms <= now_ms + LOST_CLOCK_MS;
    let lock = decisions.lock_author().filter(|_| decisions.is_locked() && !passes_lock(terms));
    let was_locked = |ms: u64| lock.is_some_and(|by| by.at_ms < ms.saturating_sub(MARGIN_MS));
    let had_no_place = |it: &Absence| {
        let removal = decisions.last_removal_before(it.returned_ms.saturating_sub(MARGIN_MS));
        let missed_lock = was_locked(it.returned_ms) && decisions.lock_changes() != it.lock;
        let missed_removal = removal > it.removal && (it.withdrawn || was_locked(it.returned_ms));
        let then = Terms { seen: it.seen, settled_ms: it.settled_ms, ..Terms::default() };
        (missed_lock && !is_since_lock(it.inside_ms, decisions, now_ms))
            || ((missed_lock || missed_removal)
                && may_be_spare(&then, it.withdrawn, removal, decisions, now_ms))
    };
    (is_past(terms.entered_ms) && was_locked(terms.entered_ms))
        || terms.absences.iter().any(|it| is_past(it.returned_ms) && had_no_place(it))
}

/// How long a connection's viewer has been there without a break.
pub(super) struct Stay {
    since: Time,
    /// The version of the call's last removal, and when it was heard.
    removal: (u32, Time),
}

impl Stay {
    pub fn new(now: Time) -> Self {
        Self { since: now, removal: (0, now) }
    }

    pub fn note(&mut self, now: Time, is_present: bool, decisions: &Decisions) {
        let removal = decisions.last_removal();
        if removal != self.removal.0 {
            self.removal = (removal, now);
        }
        if !is_present {
            self.since = now;
        }
    }

    /// Writes into a ticket that its bearer has been seen, if so. After a removal a glimpse will not do,
    /// or a removed viewer would show each spare for a moment and put it away again.
    pub fn credit(&self, now: Time, terms: &mut Terms, is_withdrawn: bool, now_ms: u64) {
        let ((removal, removed_at), long) = (self.removal, params().inside_time);
        let least = if removal == 0 || terms.named { GLIMPSE } else { long };
        let since = if removal == 0 { self.since } else { self.since.max(removed_at) };
        if now - since >= least && (is_withdrawn || !passes_lock(terms)) {
            (terms.seen, terms.seen_withdrawn) = (removal.saturating_add(1), is_withdrawn);
        }
        if now - self.since >= long && !passes_lock(terms) {
            terms.settled_ms = now_ms + long.as_ms() as u64;
        }
    }
}

#[cfg(test)]
mod tests {
    use panorelay_proto::room::ParticipantId;

    use super::*;

    /// Whether a relay of commit b86cdd2 refuses a viewer who was away once before the lock, in at it,
    /// and away so many times after it. That relay judges every absence, whatever its `lock`.
    fn is_refused_by_an_earlier_relay(absences: u64) -> bool {
        let (mut terms, mut decisions) =
            (Terms { seen: 1, ..Terms::default() }, Decisions::default());
        let (lock_ms, now_ms) = (150_000, 1_000_000);
        for returned_ms in (1..=1 + absences).map(|nth| nth * 100_000) {
            if returned_ms == 200_000 {
                decisions.adopt(&decisions.locking(true, ParticipantId(1), lock_ms));
            }
            terms.inside_ms = returned_ms - 5000;
            note_arrival(&mut terms, false, &decisions, returned_ms);
        }
        assert!(!terms.absences.is_empty() && !is_mistaken(&terms, &decisions, now_ms));
        let spans_lock = |it: &Absence| {
            it.returned_ms > lock_ms && !is_since_lock(it.inside_ms, &decisions, now_ms)
        };
        terms.absences.iter().any(spans_lock)
    }

    #[test]
    #[should_panic(expected = "a viewer who was in at the lock is refused")]
    fn known_issue_a_relay_that_is_not_yet_upgraded_refuses_a_viewer_after_six_absences_around_a_lock()
     {
        assert!(!is_refused_by_an_earlier_relay(4));
        assert!(!is_refused_by_an_earlier_relay(5), "a viewer who was in at the lock is refused");
    }
}
