//! Who has a place in a call that would keep a newcomer with the same token out.
//!
//! No relay has a list of them, so each one's ticket says so. Whoever has been heard from within half
//! a minute has a place. So has whoever stayed long enough for the guide to see, until somebody is
//! removed: any absent ticket of a shared link may be a spare of that one. And a place that a relay
//! gave for want of a decision is lost when the decision is heard.

use panorelay_proto::access::Terms;
use panorelay_proto::decisions::Decisions;
use panorelay_proto::room::{Author, Role};
use panorelay_proto::units::{Time, TimeDelta};

use crate::params::session::params;

/// More than two relays' readings of the call's clock differ by, with the time that a decision takes
/// from one to the other.
const MARGIN_MS: u64 = 1500;
/// A viewer that has stayed this long has been on the guide's list.
const GLIMPSE: TimeDelta = TimeDelta::ms(1500);

pub(super) fn passes_lock(terms: &Terms) -> bool {
    terms.role == Role::Guide || terms.named
}

/// Notes that the bearer comes in at `now_ms` by its token.
pub(super) fn enter(terms: &mut Terms, now_ms: u64) {
    terms.entered_ms = if passes_lock(terms) { 0 } else { now_ms };
}

/// Whether the bearer keeps its place however long it is away. One that is named has no spares.
pub(super) fn is_kept(terms: &Terms, is_withdrawn: bool, decisions: &Decisions) -> bool {
    let (removal, _) = decisions.last_removal();
    (terms.named || terms.seen > removal)
        && if is_withdrawn { terms.seen_withdrawn } else { terms.seen > 0 }
}

/// Forgets the times that were read from a clock which was ahead, and has been lost with its relays.
pub(super) fn forget_lost_clock(terms: &mut Terms, now_ms: u64) {
    for ms in [&mut terms.entered_ms, &mut terms.returned_ms] {
        if *ms > now_ms + MARGIN_MS {
            *ms = 0;
        }
    }
}

/// Notes by what right a bearer has come back at `since_ms`, if it no longer counted as being in the call.
pub(super) fn note_arrival(
    terms: &mut Terms,
    is_withdrawn: bool,
    decisions: &Decisions,
    since_ms: u64,
) {
    match (since_ms >= terms.inside_ms).then(|| is_kept(terms, is_withdrawn, decisions)) {
        Some(true) => terms.returned_ms = since_ms,
        Some(false) => enter(terms, since_ms),
        None => {}
    }
}

/// Whether the bearer was let in by a relay that had not heard of a lock or a removal.
pub(super) fn is_mistaken(terms: &Terms, decisions: &Decisions, now_ms: u64) -> bool {
    let is_before = |by: Option<Author>, ms: u64| {
        by.is_some_and(|by| by.at_ms.saturating_add(MARGIN_MS) < ms) && ms <= now_ms + MARGIN_MS
    };
    let was_locked = |ms| decisions.is_locked() && is_before(decisions.lock_author(), ms);
    let (removal, remover) = decisions.last_removal();
    let was_suspect =
        !terms.named && terms.seen <= removal && is_before(remover, terms.returned_ms);
    was_locked(terms.entered_ms)
        || (was_suspect && (terms.seen_withdrawn || was_locked(terms.returned_ms)))
}

/// Since when a connection's viewer has been there without a break, and without a removal in the call.
pub(super) struct Stay {
    since: Time,
    removal: u32,
}

impl Stay {
    pub fn new(now: Time) -> Self {
        Self { since: now, removal: 0 }
    }

    pub fn note(&mut self, now: Time, is_present: bool, decisions: &Decisions) {
        let (removal, _) = decisions.last_removal();
        if !is_present || removal != self.removal {
            *self = Self { since: now, removal };
        }
    }

    /// Writes into a ticket that its bearer has been seen, if so. After a removal a glimpse will not do,
    /// or a removed viewer would show each spare for a moment and put it away again.
    pub fn credit(&self, now: Time, terms: &mut Terms, is_withdrawn: bool) {
        let least = if self.removal == 0 || terms.named { GLIMPSE } else { params().inside_time };
        if now - self.since >= least && (is_withdrawn || !passes_lock(terms)) {
            (terms.seen, terms.seen_withdrawn) = (self.removal.saturating_add(1), is_withdrawn);
        }
    }
}
