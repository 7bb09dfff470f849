//! One viewer's stay in a call, through however many relays and tabs.

use std::ops::Range;

use crate::usage::{Counts, Reading};
use serde::{Deserialize, Serialize};

use super::event::{Arrival, Departure};
use super::format::Format;
use super::hearing::{Hearing, MAX_RELAY_WAIT_MS};
use super::reports::{GRACE_MS, PATIENCE_MS};

/// Its times are the ledger's, but for that of `arrival`.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Stay {
    pub arrival: Arrival,
    /// From when until when the viewer is known to have been there.
    pub span: Range<u64>,
    /// The long parts of that for which no relay has vouched yet, in order. They are not billed.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub gaps: Vec<Range<u64>>,
    /// When it began, if its arrival waits to be told after the start of its call.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub untold_since_ms: Option<u64>,
    pub has_left: bool,
    /// Those in which it was watching at their last readings.
    pub sessions: Vec<Session>,
    pub used: Used,
    /// It is from a backup, and is dropped at this time unless one of its sessions is reported again.
    pub doubted_until_ms: Option<u64>,
    /// Whether a relay that may know more of it has yet to report.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_unheard: bool,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Session {
    /// Its relay, and its number there.
    pub id: (u32, u64),
    /// When it was last read, and when it is read next.
    pub read_ms: u64,
    pub due_ms: u64,
}

/// How a stay's call stands, which decides for how long it waits for a relay that cannot report.
#[derive(Clone, Copy)]
pub enum Prospect {
    /// In the formats that wait without limit for a relay that is down, the stay may go on too.
    MayGoOn,
    /// It waits for [`MAX_RELAY_WAIT_MS`].
    Over,
    /// It does not wait.
    Closed,
}

/// What a viewer was sent, and how.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Used {
    pub tcp: bool,
    pub relays: Vec<u32>,
    pub counts: Counts,
}

impl Used {
    pub fn add(&mut self, relay: u32, reading: &Reading) {
        if (reading.next_s > 0 || reading.counts.bytes > 0) && !self.relays.contains(&relay) {
            self.relays.push(relay);
        }
        self.counts += reading.counts;
        self.tcp |= reading.tcp;
    }
}

/// The time for which a reading that was taken at `at_ms` vouches.
pub fn span_of(reading: &Reading, at_ms: u64) -> Range<u64> {
    let heard_ms = at_ms.saturating_sub(reading.silent_ms);
    heard_ms.saturating_sub(reading.watched_ms)..heard_ms
}

impl Stay {
    pub fn has_session(&self, id: (u32, u64)) -> bool {
        self.sessions.iter().any(|it| it.id == id)
    }

    /// Whether no relay has seen it watching after this time.
    pub fn is_from_before(&self, at_ms: u64) -> bool {
        self.sessions.iter().all(|it| it.read_ms <= at_ms)
    }

    /// Returns the time that the reading adds to it.
    pub fn on_reading(&mut self, reading: Reading, relay: u32, at_ms: u64, format: Format) -> u64 {
        let before_ms = self.length_ms();
        let (id, is_watching) = ((relay, reading.session), reading.next_s > 0);
        let (heard_ms, was_watching) = (span_of(&reading, at_ms).end, self.has_session(id));
        self.vouch_for(span_of(&reading, at_ms));
        self.used.add(relay, &reading);
        self.sessions.retain(|it| it.id != id);
        let due_ms = at_ms + 1000 * reading.next_s;
        self.sessions.extend(is_watching.then_some(Session { id, read_ms: at_ms, due_ms }));
        // The last word of a relay that it had moved away from may come after its farewell.
        if !self.has_left || is_watching || (reading.left && was_watching) {
            // A relay counts a silent viewer as present for a while, which undoes no farewell at another.
            let is_from_before =
                format >= Format::Sixth && self.has_left && heard_ms <= self.span.end;
            if at_ms >= self.span.end && !is_from_before {
                self.has_left = reading.left;
            }
            self.span.end = self.span.end.max(heard_ms);
        }
        if !reading.name.is_empty() {
            self.arrival.name = reading.name;
        }
        self.length_ms().saturating_sub(before_ms)
    }

    /// What is left of a gap is bridged if it is short, as between any two readings.
    fn vouch_for(&mut self, span: Range<u64>) {
        let around = |gap: Range<u64>| {
            [gap.start..gap.end.min(span.start), gap.start.max(span.end)..gap.end]
        };
        let rest = std::mem::take(&mut self.gaps).into_iter().flat_map(around);
        self.gaps = rest.filter(|gap| gap.end > gap.start + PATIENCE_MS).collect();
    }

    /// Whether a viewer that turns up at this relay may have watched meanwhile at one that cannot report.
    pub fn may_have_gone_on(&self, relay: u32) -> bool {
        self.is_unheard && self.sessions.iter().all(|it| it.id.0 != relay)
    }

    /// The stretches that it is billed for.
    pub fn spans(&self) -> impl Iterator<Item = Range<u64>> {
        let starts = [self.span.start].into_iter().chain(self.gaps.iter().map(|gap| gap.end));
        let ends = self.gaps.iter().map(|gap| gap.start).chain([self.span.end]);
        starts.zip(ends).map(|(start, end)| start..end)
    }

    /// When it is over, if its relays report no more of it.
    pub fn ends_ms(&self) -> u64 {
        let due_ms = self.sessions.iter().map(|it| it.due_ms).fold(self.span.end, u64::max);
        due_ms + if self.has_left { GRACE_MS } else { PATIENCE_MS }
    }

    /// Whether it is over. A relay's silence is not its viewer's, so it waits for one that has the last word
    /// on it, and for any if the viewer `may_have_moved` there.
    pub fn review(
        &mut self,
        now_ms: u64,
        hearing: &Hearing,
        may_have_moved: bool,
        call: Prospect,
    ) -> bool {
        let is_owed = |it: &&Session| {
            it.read_ms + PATIENCE_MS >= self.span.end
                && hearing.owes(it.id.0, it.read_ms, it.due_ms)
        };
        let mut owed = self.sessions.iter().filter(is_owed);
        let owed_ms = owed.clone().map(|it| it.due_ms).max();
        let is_hidden =
            hearing.may_hide_move(self.span.end) || owed.any(|it| hearing.is_down(it.id.0));
        let since_ms = owed_ms.max(may_have_moved.then_some(self.span.end));
        let since_ms = since_ms.filter(|_| !self.has_left);
        self.is_unheard = since_ms.is_some();
        let has_waited = |ms| match call {
            Prospect::MayGoOn if is_hidden => false,
            Prospect::MayGoOn | Prospect::Over => now_ms > ms + MAX_RELAY_WAIT_MS,
            Prospect::Closed => true,
        };
        now_ms > self.ends_ms() && since_ms.is_none_or(has_waited)
    }

    pub fn length_ms(&self) -> u64 {
        self.spans().map(|it| it.end.saturating_sub(it.start)).sum()
    }

    pub fn into_departure(self) -> Departure {
        Departure {
            seconds: self.length_ms() as f64 / 1e3,
            arrival: self.arrival,
            timed_out: !self.has_left,
            unheard: self.is_unheard && !self.has_left,
            transport: if self.used.tcp { "websocket" } else { "quic" }.into(),
            relays: self.used.relays,
            traffic: self.used.counts.into(),
        }
    }
}
