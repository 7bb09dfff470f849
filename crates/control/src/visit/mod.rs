//! What happened in a call, for its owner: who came, and how the picture was by the minute.
//!
//! A *visit* is a call's runs that are less than five minutes apart, whether or not they were recorded. All that is
//! said of one is made of the call's events and minutes, and nothing more is stored for it.

mod findings;
mod page;
#[cfg(test)]
mod tests;

use panorelay_catalog::MAX_PAUSE_MS;
use serde::Serialize;
use utoipa::ToSchema;

pub use self::findings::{Cause, Finding};
pub use self::page::{MAX_MINUTES, PageBuilder, Selection, VisitPage};
use crate::events::event::{Event, EventKind};

/// One stretch in which a call was live.
#[derive(Clone, Debug, Default, PartialEq, Serialize, ToSchema)]
pub struct Visit {
    /// When its first pictures came, in milliseconds since 1970.
    pub began_ms: u64,
    /// When its last did. Null while it goes on.
    pub end_ms: Option<u64>,
    /// Whether any of it was recorded.
    pub record: bool,
    /// How many stays it has had, by its `call.ended` and `usage.added` events.
    pub participants: u64,
    /// For how long its camera was sending, likewise.
    pub live_seconds: f64,
    /// The id after which its page's events begin, and that of its last unless it goes on.
    #[serde(skip)]
    pub ids: (String, Option<String>),
    /// The ids of its `usage.added` events, which may come after its last and during a later visit.
    #[serde(skip)]
    pub additions: Vec<String>,
}

impl Visit {
    /// The id of the last event that its page needs, unless it goes on.
    pub fn last_id(&self) -> Option<&str> {
        self.ids.1.as_ref().map(|last| self.additions.last().unwrap_or(last).max(last).as_str())
    }
}

/// A call's visits, oldest first.
#[derive(Default)]
pub struct Visits(pub Vec<Visit>);

impl Visits {
    /// Takes the call's next event.
    pub fn add(&mut self, event: &Event) {
        match &event.kind {
            EventKind::Started { record, resumed } => {
                // Its relays may have yet to report the time between.
                let end_ms = self.0.last().and_then(|it| it.end_ms).filter(|_| *resumed);
                let visit = self.reopen(end_ms.unwrap_or(event.time_ms), &event.id);
                visit.record |= record;
            }
            EventKind::Recording => {
                self.position(event.time_ms).into_iter().for_each(|nth| self.0[nth].record = true)
            }
            EventKind::Ended { usage } => {
                // Its start may have expired.
                let is_open = self.0.last().is_some_and(|it| it.end_ms.is_none());
                if !is_open {
                    self.reopen(usage.started_ms, &Event::id_of(usage.started_ms * 1000));
                }
                let visit = self.0.last_mut().expect("one is open");
                (visit.end_ms, visit.ids.1) = (Some(event.time_ms), Some(event.id.clone()));
                visit.record |= usage.record;
                visit.participants += usage.participants;
                visit.live_seconds += usage.live_seconds;
            }
            EventKind::Added { live_seconds, participants, used_ms, end_ms, .. } => {
                let own = match used_ms {
                    Some(used_ms) => self.position(*used_ms),
                    None => self.0.len().checked_sub(1),
                };
                let Some((nth, visit)) = own.map(|nth| (nth, &mut self.0[nth])) else { return };
                visit.additions.push(event.id.clone());
                visit.participants +=
                    participants.iter().filter(|it| it.joined_ms.is_some()).count() as u64;
                visit.live_seconds += live_seconds;
                visit.end_ms = visit.end_ms.and(visit.end_ms.max(*end_ms));
                self.join_next(nth);
            }
            _ => {}
        }
    }

    /// Takes any other event of a call that has had none of those. A run has its minutes and its viewers before its end,
    /// so one of which any is left goes on, and its start has expired.
    pub fn add_if_none(&mut self, event: &Event) {
        let is_of_run = matches!(
            event.kind,
            EventKind::Minute(_) | EventKind::Joined { .. } | EventKind::Left { .. }
        );
        if is_of_run && self.0.is_empty() {
            self.reopen(event.time_ms, "");
        }
    }

    /// Joins a visit with the next, if its end has been corrected to within a pause of that.
    fn join_next(&mut self, nth: usize) {
        let reaches =
            |next: &Visit| self.0[nth].end_ms.is_some_and(|it| next.began_ms <= it + MAX_PAUSE_MS);
        if self.0.get(nth + 1).is_some_and(reaches) {
            let (next, visit) = (self.0.remove(nth + 1), &mut self.0[nth]);
            (visit.end_ms, visit.ids.1) = (next.end_ms, next.ids.1);
            visit.record |= next.record;
            visit.participants += next.participants;
            visit.live_seconds += next.live_seconds;
            visit.additions.extend(next.additions);
            visit.additions.sort();
        }
    }

    /// The visit of a run that begins with this event.
    fn reopen(&mut self, began_ms: u64, id: &str) -> &mut Visit {
        if let Some(last) = self.0.last_mut().filter(|it| it.end_ms.is_none()) {
            // The end of its run has been lost along with a catalog.
            (last.end_ms, last.ids.1) = (Some(last.began_ms), Some(id.into()));
        }
        let goes_on =
            |it: &Visit| it.end_ms.is_some_and(|end_ms| began_ms <= end_ms + MAX_PAUSE_MS);
        if !self.0.last().is_some_and(goes_on) {
            // Edges may have told of its viewers long before its homes could tell of its start.
            let before = self.0.last().and_then(|it| it.ids.1.clone()).unwrap_or_default();
            let first = Event::id_of(began_ms.saturating_mul(1000)).max(before).min(id.into());
            self.0.push(Visit { began_ms, ids: (first, None), ..Visit::default() });
        }
        let visit = self.0.last_mut().expect("it has one");
        (visit.end_ms, visit.ids.1) = (None, None);
        visit
    }

    /// The one that a time is in, or else the nearest within a pause. A recording's clock is not the events'.
    pub fn at(&self, time_ms: u64) -> Option<&Visit> {
        self.position(time_ms).map(|nth| &self.0[nth])
    }

    fn position(&self, time_ms: u64) -> Option<usize> {
        let distance = |it: &Visit| {
            let late_ms = time_ms.saturating_sub(it.end_ms.unwrap_or(u64::MAX));
            it.began_ms.saturating_sub(time_ms).max(late_ms)
        };
        let near = self.0.iter().map(distance).zip(0..).filter(|it| it.0 <= MAX_PAUSE_MS);
        near.min().map(|(_, nth)| nth)
    }
}
