//! When the auditor has the archive compared with the catalog.
//!
//! Requests to a bucket have a price, so on average no more than two takes are inspected in a second.

use std::collections::BTreeSet;

use panorelay_proto::recording::Key;
use panorelay_proto::units::{Time, TimeDelta};
use panorelay_store::Op;

use crate::interface::{CatalogError, Event, Scope};
use crate::lookup::{Item, Lookup};
use crate::params::params;
use crate::results::Results;
use crate::update::MAX_BATCH;

const TIME_PER_TAKE: TimeDelta = TimeDelta::ms(1000);
/// The least time before takes that lack frames are inspected again.
const RECHECK_AFTER: TimeDelta = TimeDelta::ms(30_000);

/// How far one inspection of the whole archive is.
#[derive(Clone, Debug, Default)]
struct Sweep {
    /// When it began, in milliseconds since 1970, unless the archive has since left a take unanswered.
    began_ms: Option<u64>,
    /// The takes of its last page that have yet to be inspected.
    awaited: BTreeSet<Key>,
    has_next_page: bool,
}

/// Sweeps over all records, retired ones included, and picks from the audit's those that lack frames.
#[derive(Clone, Debug)]
pub struct Inspector {
    lookup: Lookup,
    pub sweep_due: Time,
    sweep: Sweep,
    /// When the last sweep began that has inspected every take.
    pub inspected_ms: Option<u64>,
    recheck_due: Time,
    /// Whether the audit's present pass picks any, and how many it has.
    picked: Option<usize>,
}

impl Inspector {
    pub fn new(now: Time, has_archive: bool) -> Self {
        // The archive may have been replaced while relays were stopped. They must first come to rely on it.
        let first_wait = RECHECK_AFTER.min(params().scan_interval);
        Self {
            lookup: Lookup::new(&Scope::All, None, MAX_BATCH),
            sweep_due: if has_archive { now + first_wait } else { Time::NEVER },
            sweep: Sweep::default(),
            inspected_ms: None,
            recheck_due: now,
            picked: None,
        }
    }

    /// The read of the sweep's next page. It is repeated later unless it is absorbed.
    pub fn sweep(&mut self, now: Time, wall_clock_ms: u64) -> Vec<Op> {
        if !self.sweep.has_next_page {
            self.sweep = Sweep { began_ms: Some(wall_clock_ms), ..Sweep::default() };
        }
        self.sweep_due = now + params().patience;
        self.lookup.ops()
    }

    pub fn absorb(&mut self, now: Time, results: &Results) -> Result<Vec<Event>, CatalogError> {
        let Some(page) = self.lookup.absorb(results)? else { return Ok(Vec::new()) };
        self.lookup = Lookup::new(&Scope::All, page.next.as_ref(), MAX_BATCH);
        let events = Vec::from_iter(page.items.iter().filter_map(inspection));
        let asked = page.items.iter().filter(|it| is_inspectable(it)).map(|it| it.key.clone());
        self.sweep = Sweep {
            began_ms: self.sweep.began_ms.filter(|_| self.sweep.awaited.is_empty()),
            awaited: asked.collect(),
            has_next_page: page.next.is_some(),
        };
        self.end_sweep();
        let pause = page.next.map(|_| TIME_PER_TAKE * page.items.len() as f64);
        self.sweep_due = now + pause.unwrap_or(params().inspection_interval);
        Ok(events)
    }

    /// Notes that a take has been inspected.
    pub fn note_answer(&mut self, key: &Key) {
        if self.sweep.awaited.remove(key) {
            self.end_sweep();
        }
    }

    fn end_sweep(&mut self) {
        if self.sweep.awaited.is_empty() && !self.sweep.has_next_page {
            self.inspected_ms = self.sweep.began_ms.or(self.inspected_ms);
        }
    }

    /// Notes that the audit begins another pass.
    pub fn begin_pass(&mut self, now: Time) {
        if let Some(picked @ 1..) = self.picked {
            self.recheck_due = now + RECHECK_AFTER + TIME_PER_TAKE * picked as f64;
        }
        self.picked = (now >= self.recheck_due).then_some(0);
    }

    /// Has an audited take inspected, if it lacks frames that the archive may have been given back.
    pub fn recheck(&mut self, item: &Item) -> Option<Event> {
        let picked = self.picked.as_mut().filter(|_| !item.record.lost_by_archive().is_empty())?;
        inspection(item).inspect(|_| *picked += 1)
    }
}

fn is_inspectable(Item { record, .. }: &Item) -> bool {
    !record.deleted && !record.archived().is_empty()
}

fn inspection(item @ Item { key, record, .. }: &Item) -> Option<Event> {
    is_inspectable(item).then(|| Event::Inspect {
        key: key.clone(),
        frames: record.archived().clone(),
        suspect: record.lost_by_archive().first(),
    })
}
