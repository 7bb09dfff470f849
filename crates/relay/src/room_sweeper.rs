//! Ends the runs of calls that lie idle, and later deletes them from the catalog.
//!
//! No wall clock is trusted for that. A relay acts on a key only when it has itself seen it unchanged
//! for long enough, and only if it is still unchanged then. Any relay may, and the cluster's few stewards do.

use std::collections::BTreeMap;

use panorelay_proto::units::{Time, TimeDelta};
use panorelay_store::{Applied, List, MAX_LIST, Op, Outcome, Page, Revision};

use crate::params::room::params;
use crate::room_store::{self, ACTIVE, Asker, IDLE, Requests, seats_key, state_key};

/// How many times the keys are listed within the time for which one must not change.
const LISTINGS: f64 = 30.0;
/// A listing may be this late without a fault.
const SLACK: TimeDelta = TimeDelta::ms(1000);

/// Watches the keys under one prefix.
pub(super) struct Sweeper {
    pub prefix: &'static str,
    /// Whether it lists them at all. The catalog's load would otherwise grow as relays times calls.
    pub is_on_duty: bool,
    /// For how long a key must not change.
    patience: TimeDelta,
    /// By call, its key's revision and since when that has been seen: in the last listing, and in this.
    seen: BTreeMap<String, (Revision, Time)>,
    listed: BTreeMap<String, (Revision, Time)>,
    /// The calls that have yet to be acted on, and the one that is being.
    stale: Vec<(String, Revision)>,
    current: Option<(String, Revision)>,
    /// When to begin the next listing. Never, while a request is under way.
    list_at: Time,
    /// When the last page of keys came.
    heard_at: Time,
}

impl Sweeper {
    pub fn both(now: Time) -> Vec<Self> {
        let new = |(prefix, patience): (_, TimeDelta)| {
            let (seen, listed, stale, current) = Default::default();
            let (is_on_duty, list_at, heard_at) = (true, now, now);
            Self { prefix, is_on_duty, patience, seen, listed, stale, current, list_at, heard_at }
        };
        let idle_time = params().memory + params().save_interval;
        [(ACTIVE, idle_time), (IDLE, params().lasting_memory)].map(new).into()
    }

    pub fn tick(&mut self, now: Time, requests: &mut Requests) {
        if self.is_on_duty && now >= self.list_at {
            self.list_at = Time::NEVER;
            self.listed.clear();
            requests.ask(Asker::Sweeper(self.prefix), Op::List(List::under(self.prefix, MAX_LIST)));
        }
    }

    /// Takes the outcome of its request, and makes the next. After a failure it waits for its next turn.
    pub fn on_reply(&mut self, now: Time, applied: Option<Applied>, requests: &mut Requests) {
        let next = applied.and_then(|mut applied| {
            let step = match (applied.outcomes.pop()?, self.current.take()) {
                (Outcome::Listed(page), _) => self.on_page(now, page),
                (Outcome::Then(room), Some((call, revision))) => {
                    let act = if self.prefix == ACTIVE { end_run } else { delete };
                    Some(act(&call, revision, &room))
                }
                _ => None,
            };
            step.or_else(|| self.act_on_next())
        });
        match next {
            Some(op) => _ = requests.ask(Asker::Sweeper(self.prefix), op),
            None => self.list_at = now + self.patience * LISTINGS.recip(),
        }
    }

    /// Takes a page of keys, and returns what lists the next.
    fn on_page(&mut self, now: Time, page: Page) -> Option<Op> {
        // While this relay was paused or the catalog was down, nobody could say that a run goes on.
        let gap = now - std::mem::replace(&mut self.heard_at, now);
        let unwatched = gap - self.patience * (2.0 / LISTINGS);
        if unwatched > SLACK {
            let all = self.seen.values_mut().chain(self.listed.values_mut());
            all.for_each(|(_, since)| *since += unwatched);
        }
        let after = page.entries.last().map(|entry| entry.key.clone());
        for entry in page.entries {
            let call = entry.key.trim_start_matches(self.prefix);
            let earlier = self.seen.get(call).copied().filter(|&(it, _)| it == entry.revision);
            self.listed.insert(call.to_owned(), earlier.unwrap_or((entry.revision, now)));
        }
        if page.has_more {
            return Some(Op::List(List { after, ..List::under(self.prefix, MAX_LIST) }));
        }
        self.seen = std::mem::take(&mut self.listed);
        let stale = self.seen.iter().filter(|(_, (_, since))| now - *since >= self.patience);
        self.stale = stale.map(|(call, &(revision, _))| (call.clone(), revision)).collect();
        None
    }

    /// Reads the next room whose run is over, or that has long been idle.
    fn act_on_next(&mut self) -> Option<Op> {
        let (call, revision) = self.stale.pop()?;
        let marker = format!("{}{call}", self.prefix);
        let then = room_store::gets(&call);
        self.current = Some((call, revision));
        Some(Op::If { unchanged: vec![(marker, revision)], then, otherwise: Vec::new() })
    }
}

/// Deletes an idle room. If anything was ever decided there, its state stays. Only that says that the decisions
/// are over, should a relay whose clocks stood still bring them back.
fn delete(call: &str, marked: Revision, room: &[Outcome]) -> Op {
    let ((stored, _), marker) = (room_store::read(room), format!("{IDLE}{call}"));
    let state = (!stored.run().voids_decisions()).then(|| state_key(call));
    let then = [marker.clone(), seats_key(call)].into_iter().chain(state).map(Op::Delete).collect();
    Op::If { unchanged: vec![(marker, marked)], then, otherwise: Vec::new() }
}

fn end_run(call: &str, marked: Revision, room: &[Outcome]) -> Op {
    let ((stored, revision), marker) = (room_store::read(room), format!("{ACTIVE}{call}"));
    let next = stored.after_idle();
    let mut then = room_store::puts(call, &next, &stored);
    then.push(Op::Delete(marker.clone()));
    // A call that is ended, or that its owner has locked, stays so for good. An opening is kept too,
    // since it is what voids the end, and the tickets from before it.
    then.extend(next.lasting().is_empty().then(|| Op::Put(format!("{IDLE}{call}"), Vec::new())));
    let unchanged = vec![(marker, marked), (state_key(call), revision)];
    Op::If { unchanged, then, otherwise: Vec::new() }
}
