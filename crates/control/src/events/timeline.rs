//! Puts the reports of all relays on one clock, in the order in which they were measured.
//!
//! A report reached the catalog between two of the keeper's ticks, and says how long it had waited by then. That
//! places it, whatever its relay's wall clock reads. See `journal/usage-by-measured-time.md`.
//!
//! A long time between two ticks for which the keeper does not vouch is a *break*: an outage, a change of keeper, or a
//! step of its clock.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::reports::{Loss, MAX_STEP_MS, Report};
use super::setting::{self, ClockSetting};

/// After a break, time stands still for so many ticks. By then every home has reported, or begun on its backlog.
const TICKS_TO_SETTLE: u64 = 6;
/// A relay with a backlog holds time back while it has sent some of it within so many ticks.
const TICKS_BETWEEN_REPORTS: u64 = 3;
/// It no longer does once so many other reports wait for it.
const MAX_PLACED: usize = 20_000;
/// A relay's clock counts as the keeper's if they differ by no more than a write can explain.
const WRITE_MS: u64 = 1000;

/// What the ledger is to do next.
pub enum Step {
    /// Apply a report that was measured at this time.
    Report(u64, Report),
    /// Doubt all that is open, since the catalog has gone back. The time is that of its return.
    Restored(u64),
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Timeline {
    /// The time of the last tick. It begins as a date, and never goes back.
    now_ms: u64,
    /// The keeper's wall clock at that tick.
    #[serde(rename = "calendar_ms")]
    wall_ms: u64,
    ticks: u64,
    relays: BTreeMap<u32, Witness>,
    /// The reports since the last tick.
    unsealed: Vec<Report>,
    unsettled: Option<Break>,
    /// For each break that another has followed too soon, the tick at which it would have settled, and its end.
    /// Time then goes on to that end, so that no series of breaks stops it.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    overtaken: Vec<(u64, u64)>,
    /// The last tick at which time has gone on so.
    #[serde(default)]
    resumed_at: Option<u64>,
    /// Reports with the times of their measuring, which wait for another relay's earlier ones.
    placed: Vec<(u64, Report)>,
}

/// What a relay's last report has shown.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct Witness {
    /// When it was sent, by the relay's wall clock and by the ledger's time.
    #[serde(rename = "calendar_ms")]
    wall_ms: u64,
    sent_ms: u64,
    measured_ms: u64,
    /// The tick until which more of its backlog is awaited.
    awaited_until: u64,
    setting: Option<ClockSetting>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Break {
    began_ms: u64,
    /// Its length by the keepers' clocks, which has yet to be added to the time.
    length_ms: u64,
    settles_at: u64,
    /// The reports since, with the times of their sending.
    reports: Vec<(u64, Report)>,
}

impl Break {
    fn is_restore(&self) -> bool {
        self.reports.iter().any(|it| matches!(it.1.loss, Some(Loss::Catalog { .. })))
    }
}

impl Timeline {
    pub fn is_empty(&self) -> bool {
        self.unsealed.is_empty() && self.unsettled.is_none() && self.placed.is_empty()
    }

    /// Whether time has gone on at the last tick, and no relay's backlog holds it back.
    pub fn has_caught_up(&self) -> bool {
        let goes_on = self.unsettled.is_none() || self.resumed_at == Some(self.ticks);
        goes_on && self.relays.values().all(|it| self.ticks >= it.awaited_until)
    }

    /// It grows with every tick.
    pub fn progress(&self) -> (u64, u64) {
        (self.now_ms, self.ticks)
    }

    pub fn push(&mut self, report: Report) {
        self.unsealed.push(report);
    }

    /// The latest date that two relays have reached, or the only one.
    pub fn agreed_date_ms(&self) -> u64 {
        let mut dates = Vec::from_iter(self.relays.values().map(|it| it.wall_ms));
        dates.sort_unstable();
        dates.get(dates.len().saturating_sub(2)).map_or(0, |it| self.wall_ms.min(*it))
    }

    /// Takes a tick of the keeper. Returns what is due, and the time up to which no more is awaited, if time
    /// goes on. A break needs no settling if the ledger `is_at_rest` and no report has waited.
    pub fn tick(&mut self, tick: &Report, is_at_rest: bool) -> (Vec<Step>, Option<u64>) {
        let wall_ms = tick.time_ms;
        let last_ms = std::mem::replace(&mut self.wall_ms, wall_ms);
        let (step_ms, mut steps) = (wall_ms.saturating_sub(last_ms), Vec::new());
        self.ticks += 1;
        if step_ms > MAX_STEP_MS.max(tick.unbroken_ms + WRITE_MS) {
            let is_calm = is_at_rest
                && self.unsettled.is_none()
                && self.unsealed.iter().all(|it| it.waited_ms <= MAX_STEP_MS);
            let overtaken = self.unsettled.as_ref().filter(|_| tick.format > 0);
            let overtaken = overtaken.map(|it| (it.settles_at, it.began_ms + it.length_ms));
            steps.extend(self.settle());
            self.overtaken.extend(overtaken.map(|(at, end_ms)| (at, end_ms.min(self.now_ms))));
            let settles_at = self.ticks + if is_calm { 0 } else { TICKS_TO_SETTLE };
            self.unsettled = Some(Break {
                began_ms: self.now_ms,
                length_ms: step_ms,
                settles_at,
                reports: Vec::new(),
            });
        } else {
            self.now_ms += step_ms;
        }
        let now_ms = self.now_ms + self.unsettled.as_ref().map_or(0, |it| it.length_ms);
        // A keeper at rest does not tick, but does so as soon as a report comes, if it can.
        let since_ms =
            if is_at_rest && !tick.is_delayed { step_ms.min(MAX_STEP_MS) } else { step_ms };
        for (sent_ms, report) in self.seal(now_ms, since_ms) {
            match &mut self.unsettled {
                Some(unsettled) => unsettled.reports.push((sent_ms, report)),
                None => self.place(sent_ms, report),
            }
        }
        let settled_ms = match self.unsettled.as_ref().filter(|it| self.ticks < it.settles_at) {
            Some(unsettled) => {
                let is_due = |it: &mut (u64, u64)| it.0 <= self.ticks && !unsettled.is_restore();
                let Some((_, end_ms)) = self.overtaken.extract_if(.., is_due).last() else {
                    return (steps, None);
                };
                self.resumed_at = Some(self.ticks);
                end_ms
            }
            None => {
                steps.extend(self.settle());
                self.overtaken.clear();
                u64::MAX
            }
        };
        let may_wait = self.placed.len() < MAX_PLACED;
        let behind = self.relays.values().filter(|it| may_wait && self.ticks < it.awaited_until);
        let limit_ms = behind.map(|it| it.measured_ms).fold(settled_ms, u64::min);
        self.placed.sort_by_key(|it| it.0);
        let due = self.placed.extract_if(.., |it| it.0 <= limit_ms);
        steps.extend(due.map(|(at_ms, report)| Step::Report(at_ms, report)));
        (steps, Some(limit_ms.min(self.now_ms)))
    }

    /// Gives the reports since the last tick the times of their sending, which lie in the last `since_ms`.
    fn seal(&mut self, now_ms: u64, since_ms: u64) -> Vec<(u64, Report)> {
        let possible = now_ms.saturating_sub(since_ms + WRITE_MS)..=now_ms + WRITE_MS;
        let lasts = BTreeMap::from_iter(self.unsealed.iter().map(|it| (it.relay, it.sent_ms())));
        let reports = std::mem::take(&mut self.unsealed);
        let time_of = |report: Report| {
            let date_ms = lasts[&report.relay];
            let by_keeper = (now_ms + date_ms).checked_sub(self.wall_ms);
            let witness = report.relay.and_then(|it| self.relays.get(&it));
            let by_own = witness.and_then(|it| (it.sent_ms + date_ms).checked_sub(it.wall_ms));
            // Only a short step shows whether the relay's clock is the keeper's.
            let guesses =
                if since_ms > MAX_STEP_MS { [by_own, by_keeper] } else { [by_keeper, by_own] };
            let last_ms = guesses.into_iter().flatten().find(|it| possible.contains(it));
            let last_ms = last_ms.unwrap_or(now_ms.saturating_sub(WRITE_MS / 2));
            (last_ms.saturating_sub(date_ms.saturating_sub(report.sent_ms())), report)
        };
        reports.into_iter().map(time_of).collect()
    }

    /// Ends a break. It has lasted only as long as every clock that was read on both sides of it says.
    fn settle(&mut self) -> Option<Step> {
        let is_restored = self.unsettled.as_ref()?.is_restore();
        let Break { began_ms, length_ms, mut reports, .. } = self.unsettled.take()?;
        let excess = |(sent_ms, report): &(u64, Report)| {
            let last = self.relays.get(&report.relay?)?;
            let step_ms = setting::step_ms(last.setting, report.setting);
            let own_ms =
                report.sent_ms().checked_sub(last.wall_ms.saturating_add_signed(step_ms))?;
            sent_ms.checked_sub(last.sent_ms + own_ms)
        };
        let excess_ms = reports.iter().filter_map(excess).max().unwrap_or(0).min(length_ms);
        let before_ms = self.now_ms;
        self.now_ms += length_ms - excess_ms;
        if is_restored {
            // What the backup had yet to fold may have been told since.
            self.placed.clear();
            reports.retain(|(sent_ms, report)| {
                *sent_ms > before_ms + MAX_STEP_MS || report.loss.is_some()
            });
        }
        for (sent_ms, report) in reports {
            self.place(sent_ms.saturating_sub(excess_ms).max(sent_ms.min(began_ms)), report);
        }
        is_restored.then_some(Step::Restored(self.now_ms))
    }

    fn place(&mut self, sent_ms: u64, report: Report) {
        let relay = report.relay.unwrap_or_default();
        let last_ms = self.relays.get(&relay).map_or(0, |it| it.measured_ms);
        let measured_ms = sent_ms.saturating_sub(report.waited_ms).max(last_ms);
        let awaited_until = if report.has_more { self.ticks + TICKS_BETWEEN_REPORTS } else { 0 };
        let (wall_ms, setting) = (report.sent_ms(), report.setting);
        self.relays
            .insert(relay, Witness { wall_ms, sent_ms, measured_ms, awaited_until, setting });
        self.placed.push((measured_ms, report));
    }
}
