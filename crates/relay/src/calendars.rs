//! The calendars of other relays. A ticket is issued by one relay and judged by the rest, so it is
//! dated by theirs if its issuer's is behind. Nothing is ever refused by them.

use std::collections::BTreeMap;

use panorelay_proto::member::RelayId;
use panorelay_proto::units::{Time, TimeDelta};

/// Calendars that differ by no more than this agree well enough for tickets.
pub(super) const TOLERANCE_S: u64 = 60;
/// How long a reading counts. It outlasts a cut, during which a relay still renews tickets.
const MEMORY: TimeDelta = TimeDelta::secs(3600.0);
/// A reading that says nothing new is noted again after this long.
const REFRESH: TimeDelta = TimeDelta::secs(30.0);
/// The latest reading that is believed: the year 2514.
const MAX_S: u64 = 1 << 34;

#[derive(Clone, Copy)]
struct Reading {
    calendar_s: u64,
    at: Time,
}

impl Reading {
    fn at(self, now: Time) -> u64 {
        self.calendar_s + (now - self.at).as_ms() as u64 / 1000
    }
}

#[derive(Default)]
pub(super) struct Calendars {
    heard: BTreeMap<RelayId, Reading>,
    /// The lower median, so that one that is ahead counts only while no other is known.
    median: Option<Reading>,
}

impl Calendars {
    /// Notes what a relay's calendar reads, and returns whether that is news.
    pub fn note(&mut self, now: Time, relay: RelayId, calendar_s: u64) -> bool {
        let is_known = |it: &Reading| {
            now - it.at < REFRESH && it.at(now).abs_diff(calendar_s) <= TOLERANCE_S / 2
        };
        if calendar_s > MAX_S || self.heard.get(&relay).is_some_and(is_known) {
            return false;
        }
        self.heard.retain(|_, it| now - it.at < MEMORY);
        self.heard.insert(relay, Reading { calendar_s, at: now });
        let mut readings: Vec<_> = self.heard.values().copied().collect();
        readings.sort_by_key(|it| it.at(now));
        self.median = Some(readings[(readings.len() - 1) / 2]);
        true
    }

    /// This relay's own calendar, unless that is behind the others'.
    pub fn read(&self, now: Time, own_s: u64) -> u64 {
        let theirs = self.median.filter(|it| now - it.at < MEMORY).map(|it| it.at(now));
        theirs.filter(|&it| it > own_s + TOLERANCE_S).unwrap_or(own_s)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_calendar_that_is_ahead_counts_only_while_no_other_is_known_and_one_that_is_behind_never() {
        let (mut calendars, now) = (Calendars::default(), Time(0));
        calendars.note(now, RelayId(1), 9000);
        assert_eq!(calendars.read(now + TimeDelta::secs(5.0), 1000), 9005);
        assert_eq!(calendars.read(now + MEMORY, 1000), 1000);
        calendars.note(now, RelayId(2), 1010);
        assert_eq!([300, 1000, 5000].map(|own_s| calendars.read(now, own_s)), [1010, 1000, 5000]);
        assert!(!calendars.note(now, RelayId(3), u64::MAX));
    }
}
