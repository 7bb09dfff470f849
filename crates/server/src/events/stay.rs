//! One viewer's stay in a call, through however many relays and tabs.

use std::collections::BTreeMap;
use std::ops::Range;

use panorelay_relay::{Counts, Reading};
use serde::{Deserialize, Serialize};

use super::event::{Arrival, Departure};
use super::reports::{GRACE_MS, PATIENCE_MS};

/// How long a stay waits for the only relay that knows of it, if that reports nothing at all.
const MAX_RELAY_WAIT_MS: u64 = 120_000;

/// Its times are the ledger's, but for that of `arrival`.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Stay {
    pub arrival: Arrival,
    /// From when until when the viewer is known to have been there.
    pub span: Range<u64>,
    pub has_left: bool,
    /// Those in which it was watching at their last readings.
    pub sessions: Vec<Session>,
    pub used: Used,
    /// It is from a backup, and is dropped at this time unless one of its sessions is reported again.
    pub doubted_until_ms: Option<u64>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Session {
    /// Its relay, and its number there.
    pub id: (u32, u64),
    /// When it was last read, and when it is read next.
    pub read_ms: u64,
    pub due_ms: u64,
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

    pub fn on_reading(&mut self, reading: Reading, relay: u32, at_ms: u64) {
        let (id, is_watching) = ((relay, reading.session), reading.next_s > 0);
        let (heard_ms, was_watching) = (span_of(&reading, at_ms).end, self.has_session(id));
        self.used.add(relay, &reading);
        self.sessions.retain(|it| it.id != id);
        let due_ms = at_ms + 1000 * reading.next_s;
        self.sessions.extend(is_watching.then_some(Session { id, read_ms: at_ms, due_ms }));
        // The last word of a relay that it had moved away from may come after its farewell.
        if !self.has_left || is_watching || (reading.left && was_watching) {
            if at_ms >= self.span.end {
                self.has_left = reading.left;
            }
            self.span.end = self.span.end.max(heard_ms);
        }
        if !reading.name.is_empty() {
            self.arrival.name = reading.name;
        }
    }

    /// When it is over, if its relays report no more of it.
    pub fn ends_ms(&self) -> u64 {
        let due_ms = self.sessions.iter().map(|it| it.due_ms).fold(self.span.end, u64::max);
        due_ms + if self.has_left { GRACE_MS } else { PATIENCE_MS }
    }

    /// Whether it is over, given up to when each relay has reported. A relay's silence is not its viewer's.
    pub fn is_over(&self, now_ms: u64, reported_ms: &BTreeMap<u32, u64>) -> bool {
        let is_awaited = |it: &Session| {
            let has_last_word = !self.has_left && it.read_ms + PATIENCE_MS >= self.span.end;
            has_last_word
                && reported_ms.get(&it.id.0).is_none_or(|at_ms| *at_ms < it.due_ms + GRACE_MS)
                && now_ms <= it.due_ms + MAX_RELAY_WAIT_MS
        };
        now_ms > self.ends_ms() && !self.sessions.iter().any(is_awaited)
    }

    /// Whether its viewer may have moved to a relay that cannot report, and is still waited for.
    pub fn may_have_moved(&self, now_ms: u64) -> bool {
        !self.has_left && now_ms <= self.span.end + MAX_RELAY_WAIT_MS
    }

    pub fn length_ms(&self) -> u64 {
        self.span.end.saturating_sub(self.span.start)
    }

    pub fn into_departure(self) -> Departure {
        Departure {
            seconds: self.length_ms() as f64 / 1e3,
            arrival: self.arrival,
            timed_out: !self.has_left,
            transport: if self.used.tcp { "websocket" } else { "quic" }.into(),
            relays: self.used.relays,
            traffic: self.used.counts.into(),
        }
    }
}
