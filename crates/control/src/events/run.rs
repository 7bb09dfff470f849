//! A call from its start to its end, as its homes report the camera.

use std::collections::BTreeMap;

use crate::usage::MAX_CAMERA_WAIT_MS;
use panorelay_catalog::MAX_PAUSE_MS;
use panorelay_proto::unit::TakeId;
use serde::{Deserialize, Serialize};

use super::event::EventKind;
use super::format::Format;
use super::hearing::Hearing;
use super::news::News;
use super::reports::{GRACE_MS, LIVE_EVERY_S, PATIENCE_MS};
use super::spans::Spans;

/// Only so many of a visit's latest takes are kept.
const MAX_VISIT_TAKES: usize = 1000;

/// Its times are the ledger's, but for `started_ms`.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Run {
    /// The date of its start, and the same moment in the ledger's time.
    pub started_ms: u64,
    pub began_ms: u64,
    /// The last is the present one.
    pub takes: Vec<TakeId>,
    /// Those of its visit's earlier runs.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub earlier_takes: Vec<TakeId>,
    /// Whether any take of that visit is known to be unrecorded.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_unrecorded: bool,
    pub record: bool,
    /// For how long frames came, and when they last did.
    pub live_ms: u64,
    pub heard_ms: u64,
    /// When each home last said that frames are coming, and of which take, unless it has since said otherwise.
    pub homes: BTreeMap<u32, (u64, TakeId)>,
    /// When another home last named the ingest, and which relay that is, unless that has since said that frames have stopped.
    #[serde(default)]
    pub ingest: Option<(u64, u32)>,
    /// Whether the camera has been told as lost or as unheard, and whether it was the latter.
    pub is_lost: bool,
    #[serde(default)]
    pub is_unheard: bool,
    /// Whether the camera may be live at a home that is down for the catalog.
    #[serde(default)]
    pub is_out_of_reach: bool,
    /// When the camera finished, or the call was closed.
    pub finished_ms: Option<u64>,
    /// Whether only the keeper has said so. Homes that were cut off then show how long the camera went on.
    #[serde(default)]
    pub is_end_presumed: bool,
    /// Whether the call is known to be closed. Its stays then wait for no relay.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_closed: bool,
    /// Whether it goes on from a run that was ended as unheard.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_resumed: bool,
    /// Whether a home has said, after the run's end, that frames had stopped.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_stopped: bool,
    /// When the next run began.
    pub followed_ms: Option<u64>,
    /// It is from a backup, and is dropped at this time unless its take is reported again.
    pub doubted_until_ms: Option<u64>,
    pub may_be_short: bool,
}

impl Run {
    /// The latest takes of its visit.
    pub fn visit_takes(&self) -> Vec<TakeId> {
        let mut all = [&self.earlier_takes[..], &self.takes].concat();
        all.split_off(all.len().saturating_sub(MAX_VISIT_TAKES))
    }

    /// Gives its visit's takes to the `next` run, if that is of the same visit. The notes of a recording that has
    /// finished are only for those who may play it, or whose take joins it.
    pub fn pass_visit_to(&mut self, next: &mut Self) {
        if next.is_resumed || !self.record && next.began_ms <= self.heard_ms + MAX_PAUSE_MS {
            next.earlier_takes = self.visit_takes();
            next.earlier_takes.retain(|it| !next.takes.contains(it));
            next.has_unrecorded = self.has_unrecorded || !self.record;
        }
        self.earlier_takes = Vec::new();
    }

    /// When frames last came, by the clock that dated the start.
    pub fn heard_date_ms(&self) -> u64 {
        self.started_ms + self.heard_ms.saturating_sub(self.began_ms)
    }

    /// Takes a home's word that frames are coming. Returns the live time that this adds.
    pub fn on_live(&mut self, live: &mut Spans, take: TakeId, relay: u32, at_ms: u64) -> u64 {
        // A new home takes over from one that may have died with its last seconds unreported.
        let before = self.homes.values().filter(|it| it.0 <= at_ms && it.1 == take);
        let since_ms = self.homes.get(&relay).or(before.max()).map(|it| it.0);
        self.homes.insert(relay, (at_ms, take));
        self.has_stopped = false;
        self.count(live, since_ms.filter(|it| at_ms <= it + PATIENCE_MS).unwrap_or(at_ms), at_ms)
    }

    /// Takes a home's word on whether a take is recorded, and tells if no event of the run has said so.
    pub fn on_record(&mut self, record: bool, format: Format, news: &mut News) {
        if record && !std::mem::replace(&mut self.record, true) && format >= Format::Sixth {
            news.tell(Some(self.started_ms), EventKind::Recording);
        }
    }

    /// Takes a home's word that frames are coming through another relay, which may be unable to say so itself.
    pub fn on_ingest(&mut self, ingest: u32, at_ms: u64) {
        self.ingest = self.ingest.max(Some((at_ms, ingest)));
    }

    /// Takes a home's word that frames came until this time. Returns the live time that this adds.
    pub fn on_stop(&mut self, live: &mut Spans, relay: u32, at_ms: u64) -> u64 {
        self.ingest.take_if(|it| it.1 == relay);
        self.is_out_of_reach &= self.ingest.is_some() || self.homes.keys().any(|&it| it != relay);
        let since_ms =
            self.homes.remove(&relay).map(|it| it.0).filter(|it| at_ms <= it + PATIENCE_MS);
        since_ms.map_or(0, |since_ms| self.count(live, since_ms, at_ms.max(since_ms)))
    }

    /// Counts what is not yet among the times at which any run of the call was `live`.
    fn count(&mut self, live: &mut Spans, since_ms: u64, until_ms: u64) -> u64 {
        if self.is_end_presumed {
            self.finished_ms = self.finished_ms.max(Some(until_ms));
        }
        let until_ms = until_ms.min(self.finished_ms.unwrap_or(u64::MAX));
        if since_ms > until_ms {
            return 0;
        }
        let added_ms = live.add(since_ms..until_ms);
        (self.live_ms, self.heard_ms) = (self.live_ms + added_ms, self.heard_ms.max(until_ms));
        added_ms
    }

    /// Whether a home's word that a take is live belongs to a later run.
    pub fn is_followed_by(&self, take: TakeId, relay: u32, at_ms: u64) -> bool {
        match self.finished_ms {
            // One word may be of a home that has missed the end. A second shows that the camera goes on.
            Some(end_ms) if self.takes.contains(&take) => self
                .homes
                .get(&relay)
                .is_some_and(|it| it.0 > end_ms && at_ms <= it.0 + PATIENCE_MS),
            Some(end_ms) => at_ms + GRACE_MS > end_ms,
            None if self.is_out_of_reach && self.takes.contains(&take) => false,
            None => at_ms > self.ends_ms() || self.followed_ms.is_some_and(|it| at_ms >= it),
        }
    }

    /// Whether all its homes owe a report.
    pub fn is_out_of_sight(&self, now_ms: u64, hearing: &Hearing) -> bool {
        let is_overdue = |(&home, &(said_ms, _)): (&u32, &(u64, TakeId))| {
            hearing.reported_ms.get(&home).is_some_and(|at_ms| now_ms > at_ms + 2000 * LIVE_EVERY_S)
                && !hearing.has_restarted(home, said_ms)
        };
        self.finished_ms.is_none() && !self.homes.is_empty() && self.homes.iter().all(is_overdue)
    }

    /// Whether a home that was among the last to get frames has yet to say if more came.
    pub fn awaits_home(&self, hearing: &Hearing) -> bool {
        self.awaited_homes(hearing).next().is_some()
    }

    /// Whether such a home is down, and has not been given up.
    pub fn has_silent_home(&self, hearing: &Hearing) -> bool {
        self.awaited_homes(hearing).any(|home| hearing.is_down(home))
    }

    fn awaited_homes(&self, hearing: &Hearing) -> impl Iterator<Item = u32> {
        let homes = self.homes.iter().map(|(&home, &(said_ms, _))| (said_ms, home));
        homes.chain(self.ingest.filter(|it| hearing.is_down(it.1))).filter_map(|(said_ms, home)| {
            let due_ms = said_ms + 1000 * LIVE_EVERY_S;
            let is_among_last = due_ms + GRACE_MS >= self.heard_ms;
            (is_among_last && hearing.owes(home, said_ms, due_ms)).then_some(home)
        })
    }

    /// Whether its time is up.
    pub fn is_over(&self, now_ms: u64, format: Format) -> bool {
        now_ms > self.ends_ms() && !(self.is_out_of_reach && format.awaits_down())
    }

    /// Whether its camera may be live, although its relays have fallen silent.
    pub fn may_go_on_unheard(&self) -> bool {
        self.is_lost && self.is_unheard && self.finished_ms.is_none()
    }

    /// Whether a take that is live at this time goes on from it, after its end.
    pub fn is_resumed_by(&self, take: TakeId, at_ms: u64) -> bool {
        let has_paused = self.has_stopped && at_ms > self.ends_ms();
        self.may_go_on_unheard() && self.takes.contains(&take) && !has_paused
    }

    /// Whether its homes have all said that frames have stopped, or have been given up.
    pub fn is_known_silent(&self, at_ms: u64) -> bool {
        let is_overdue = |it: &(u64, TakeId)| it.0 + 1000 * LIVE_EVERY_S + GRACE_MS < at_ms;
        self.homes.values().all(is_overdue) && !self.is_out_of_reach && !self.may_go_on_unheard()
    }

    /// When the camera counts as lost, unless more is heard.
    pub fn lost_ms(&self) -> u64 {
        let due = self.homes.values().map(|it| it.0 + 2000 * LIVE_EVERY_S);
        due.fold(self.heard_ms + 1000 + GRACE_MS, u64::max)
    }

    /// When it is over, unless more is heard.
    pub fn ends_ms(&self) -> u64 {
        self.finished_ms.map_or(self.lost_ms() + MAX_CAMERA_WAIT_MS, |it| it + GRACE_MS)
    }
}
