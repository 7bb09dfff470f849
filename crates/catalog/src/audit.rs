//! The audit, which one relay runs for the cluster. It marks relays as down, and goes through all records
//! a page at a time: it counts what is short, prompts holders, seals takes and has them retired.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use panorelay_proto::member::RelayId;
use panorelay_proto::recording::{FrameSet, Key, Manifest};
use panorelay_proto::units::Time;
use panorelay_store::{Op, Revision};

use crate::adoption::Adoption;
use crate::ages::Ages;
use crate::encoding::encode;
use crate::inspector::Inspector;
use crate::interface::{CatalogError, Config, Event};
use crate::keys;
use crate::lookup::{Item, Lookup, Page};
use crate::params::{params, spacing};
use crate::progress::ProgressByTake;
use crate::record::Record;
use crate::results::{Results, if_unchanged};
use crate::roster::{DiskState, RelayRecord, Roster};
use crate::shortfall::{Shortfall, lacking_elsewhere};
use crate::status::AuditRecord;
use crate::tally::{Counter, Retired};
use crate::update::{self, MAX_BATCH};

/// What the auditor judges by.
pub struct Context<'a> {
    /// When the request was sent.
    pub sent_at: Time,
    pub config: &'a Config,
    pub roster: &'a Roster,
    pub ages: &'a Ages,
}

/// What the auditor has asked the store for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Step {
    /// The heartbeats, in this epoch.
    Heartbeats(u64),
    Page,
    Write,
    Adoption,
    Sweep,
    Count,
}

#[derive(Clone, Debug)]
struct Pass {
    lookup: Lookup,
    record: AuditRecord,
    has_found_work: bool,
    /// The relays that stopped while closed, as long as two open disks have all their frames so far.
    replaced: BTreeSet<RelayId>,
    is_first_page: bool,
}

impl Pass {
    /// Goes on with finding the relays whose drains repair has completed, as it must with two copies.
    fn find_replaced(&mut self, page: &Page, roster: &Roster) {
        if std::mem::take(&mut self.is_first_page)
            && roster.those(RelayRecord::accepts_copies).len() > 1
            && roster.is_witnessed()
        {
            self.replaced = roster.those(|it| it.state == DiskState::Closed && it.is_down);
        }
        let is_current = self.record.counted_for.is_some_and(|(_, it)| it == roster.version());
        self.replaced.retain(|&relay| {
            let is_safe = |it: &Item| lacking_elsewhere(&it.record, roster, relay, 2).is_empty();
            is_current && page.damaged.is_empty() && page.items.iter().all(is_safe)
        });
    }

    /// Marks them as drained, so that no rebuild waits for them.
    fn mark_replaced(&self, roster: &Roster) -> Option<Op> {
        let records = roster.iter().filter(|(relay, _)| self.replaced.contains(relay));
        let marked =
            records.map(|(id, it)| (id, RelayRecord { state: DiskState::Drained, ..it.clone() }));
        (!self.replaced.is_empty())
            .then(|| if_unchanged(keys::ROSTER.into(), roster.version(), roster.write(marked)))
    }
}

/// The auditor's state. It has one request under way at a time.
#[derive(Clone, Debug)]
pub struct Auditor {
    step: Option<Step>,
    pass: Option<Pass>,
    /// The outcome of the last whole pass.
    pub finished: Option<AuditRecord>,
    pub adoption: Adoption,
    pub inspector: Inspector,
    counter: Counter,
    had_work: bool,
    /// Transactions that wait, each with the number of takes that it is about.
    writes: VecDeque<(Vec<Op>, usize)>,
    heartbeats_due: Time,
    due: Time,
}

impl Auditor {
    pub fn new(now: Time, has_archive: bool) -> Self {
        let writes = VecDeque::new();
        Self {
            step: None,
            pass: None,
            finished: None,
            adoption: Adoption::default(),
            inspector: Inspector::new(now, has_archive),
            counter: Counter::new(now),
            had_work: false,
            writes,
            heartbeats_due: now,
            due: now,
        }
    }

    pub fn deadline(&self) -> Time {
        let due = self
            .due
            .min(self.heartbeats_due)
            .min(self.counter.deadline())
            .min(self.adoption.deadline())
            .min(self.inspector.sweep_due);
        if self.step.is_some() { Time::NEVER } else { due }
    }

    /// The next transaction, if one is due. `basis` is the present epoch and version of the roster.
    pub fn poll(
        &mut self,
        (now, wall_clock_ms): (Time, u64),
        auditor: RelayId,
        basis: (u64, Revision),
    ) -> Option<Vec<Op>> {
        if now < self.deadline() {
            return None;
        }
        if now >= self.heartbeats_due {
            self.step = Some(Step::Heartbeats(basis.0));
            self.heartbeats_due = now + params().heartbeat;
            let heartbeats = keys::list_relays(keys::PROGRESS, Revision::ABSENT);
            return Some(
                heartbeats
                    .chain([keys::ADOPTED, keys::TALLY].map(|it| Op::Get(it.into())))
                    .collect(),
            );
        }
        if now >= self.inspector.sweep_due {
            self.step = Some(Step::Sweep);
            return Some(self.inspector.sweep(now, wall_clock_ms));
        }
        if now < self.due {
            if now >= self.counter.deadline() {
                return self.counter.read(now).inspect(|_| self.step = Some(Step::Count));
            }
            return self.adoption.next_write(now).inspect(|_| self.step = Some(Step::Adoption));
        }
        if let Some((ops, takes)) = self.writes.pop_front() {
            self.step = Some(Step::Write);
            self.due = now + spacing(takes, params().reports_per_second / 2.0);
            return Some(ops);
        }
        self.step = Some(Step::Page);
        if self.pass.is_none() {
            self.inspector.begin_pass(now);
        }
        let pass = self.pass.get_or_insert_with(|| Pass {
            lookup: Lookup::for_audit(None),
            has_found_work: false,
            replaced: BTreeSet::new(),
            is_first_page: true,
            record: AuditRecord { auditor, counted_for: Some(basis), ..AuditRecord::default() },
        });
        Some(pass.lookup.ops())
    }

    /// Takes in a reply. A write that has failed is left to the next pass.
    pub fn absorb(
        &mut self,
        now: Time,
        results: Result<&Results, CatalogError>,
        context: &Context<'_>,
        events: &mut Vec<Event>,
    ) {
        let step = self.step.take();
        if step == Some(Step::Adoption) {
            return self.adoption.absorb_write(now, results.ok());
        }
        let outcome = results.and_then(|results| match step {
            Some(Step::Heartbeats(epoch)) => {
                self.mark_down(now, results, context);
                self.counter.review(now, results);
                if context.config.has_archive {
                    let misses_takes = self.counter.retired == Retired::Missed;
                    events.extend(self.adoption.ask(now, epoch, results, misses_takes));
                }
                Ok(())
            }
            Some(Step::Page) => self.audit_page(now, results, context, events),
            Some(Step::Sweep) => self.inspector.absorb(now, results).map(|it| events.extend(it)),
            Some(Step::Count) => {
                let write = self.counter.absorb(now, results)?;
                self.writes.extend(write.map(|op| (vec![op], 0)));
                Ok(())
            }
            Some(Step::Write | Step::Adoption) | None => Ok(()),
        });
        if outcome.is_err() {
            self.due = now + params().heartbeat;
        }
    }

    fn mark_down(&mut self, now: Time, results: &Results, context: &Context<'_>) {
        let last_sign = |relay| {
            results.revision_of(&keys::progress(relay)).max(context.roster.revision_of(relay))
        };
        let has_stopped = |&(relay, record): &(RelayId, &RelayRecord)| {
            !record.is_down && context.ages.has_stopped(context.sent_at, last_sign(relay))
        };
        let stopped = context.roster.iter().filter(has_stopped).take(MAX_BATCH);
        let marked: Vec<_> = stopped
            .map(|(id, record)| (id, RelayRecord { is_down: true, ..record.clone() }))
            .collect();
        if !marked.is_empty() {
            self.writes.push_front((context.roster.write(marked), 0));
            self.due = now;
        }
    }

    fn audit_page(
        &mut self,
        now: Time,
        results: &Results,
        context: &Context<'_>,
        events: &mut Vec<Event>,
    ) -> Result<(), CatalogError> {
        let Some(pass) = &mut self.pass else { return Ok(()) };
        let Some(page) = pass.lookup.absorb(results)? else { return Ok(()) };
        pass.record.counts.short_takes += page.damaged.len() as u64;
        pass.find_replaced(&page, context.roster);
        let mut work = PageWork::default();
        for item in &page.items {
            work.examine(item, context, &mut pass.record);
            events.extend(self.inspector.recheck(item));
        }
        events.extend(work.retirements.drain(..).take(MAX_BATCH));
        pass.has_found_work |= !work.ops.is_empty();
        self.writes.extend(work.into_transactions(results));

        let is_settled = self.finished.as_ref().is_some_and(|last| {
            last.counted_for.is_some_and(|(_, version)| version == context.roster.version())
                && !self.had_work
        });
        let is_hurried = !is_settled && page.next.is_some();
        self.due = now + params().heartbeat * if is_hurried { 0.1 } else { 1.0 };
        pass.lookup = Lookup::for_audit(page.next.as_ref());
        if page.next.is_none() {
            pass.record.misses_takes = self.counter.retired == Retired::Missed;
            pass.record.counted_for.take_if(|_| self.counter.retired == Retired::Uncounted);
            pass.record.inspected_ms = self.inspector.inspected_ms;
            self.had_work = pass.has_found_work;
            self.writes.extend(pass.mark_replaced(context.roster).map(|op| (vec![op], 0)));
            self.finished = self.pass.take().map(|pass| pass.record);
        }
        Ok(())
    }

    /// Begins the next pass soon, since the roster has changed.
    pub fn hurry(&mut self, now: Time) {
        if self.writes.is_empty() {
            self.due = self.due.min(now + params().heartbeat * 0.1);
        }
    }
}

/// A short take's record that has stood still for so many of a relay's timeouts is not being mended.
const STUCK_TIMEOUTS: f64 = 3.0;

/// What one page of records calls for.
#[derive(Default)]
struct PageWork {
    /// Notices and seals.
    ops: Vec<Op>,
    /// For each writer that has stopped, the writes that take it off records.
    evictions: BTreeMap<RelayId, Vec<Op>>,
    retirements: Vec<Event>,
}

impl PageWork {
    fn examine(&mut self, item: &Item, context: &Context<'_>, audit: &mut AuditRecord) {
        let AuditRecord { counts, lost, .. } = audit;
        let (Item { key, record, revision, .. }, roster) = (item, context.roster);
        let is_older = |age| context.ages.is_older(context.sent_at, *revision, age);
        let manifest = record.manifest(key);
        let shortfall = Shortfall::to_report(record, roster, context.config.replicas);
        if !record.deleted {
            counts.add(&manifest, &shortfall);
        }
        // What an archive has lost is still in its manifests or in the tally, and may be put back.
        if !record.archived().covers(&shortfall.lost) {
            lost.add(key);
        }
        let is_abandoned = is_older(params().seal_after);
        let has_stopped = |&&writer: &&RelayId| {
            is_abandoned
                || roster.get(writer).is_some_and(|it| it.is_down || it.state == DiskState::Removed)
        };
        if let Some(&writer) = record.writers.iter().find(has_stopped) {
            let evict = |record: &mut Record| record.writers.retain(|&other| other != writer);
            self.evictions.entry(writer).or_default().push(rewrite(item, evict));
        } else if is_abandoned && !record.deleted && !manifest.is_closed() {
            self.ops.push(rewrite(item, |record| record.seal(key)));
        } else if !shortfall.repairable().is_empty() {
            let mendable = Shortfall::to_repair(record, roster, context.config.replicas);
            if record.writers.is_empty() && is_older(params().relay_timeout * STUCK_TIMEOUTS) {
                self.ask_for_reports(key, record, &mendable.repairable(), context);
            }
            self.prompt(key, record, mendable.repairable(), context);
        }
        if record.deleted && !manifest.archived.erased && is_older(params().heartbeat) {
            counts.short_takes += u64::from(self.spread_tombstone(key, record, context));
        }
        // A holder that is not listed would never hear of a deletion.
        let is_needed = |holder| roster.of_holder(holder).is_some_and(RelayRecord::may_be_needed);
        if context.config.has_archive
            && is_older(params().retire_after)
            && (manifest.is_closed() || record.deleted)
            && record.progress.copies.on(is_needed).is_empty()
            && record.is_replaced_by(&manifest)
        {
            // A presumed end is believed from the archive only with a rank.
            self.retirements
                .push(Event::Retire(Manifest { rank: Some(manifest.order()), ..manifest }));
        }
    }

    /// Gives a tombstone to more disks if too few have it, or only one zone, as after disks were replaced.
    /// Says whether it did.
    fn spread_tombstone(&mut self, key: &Key, record: &Record, context: &Context<'_>) -> bool {
        let roster = context.roster;
        let open = record.keepers.iter().filter(|&&it| roster.is_open(it));
        let mut keepers = BTreeSet::from_iter(open.map(|it| it.relay));
        let known = keepers.clone();
        let others = roster.those(RelayRecord::accepts_copies);
        for &relay in &others {
            let with_it = &keepers | &[relay].into();
            let adds_zone = !roster.could_confirm(&keepers, RelayRecord::accepts_copies)
                && roster.could_confirm(&with_it, RelayRecord::accepts_copies);
            if keepers.len() < context.config.replicas || adds_zone {
                keepers = with_it;
            }
        }
        self.ops.extend(keepers.difference(&known).map(|&relay| update::notify(relay, key)));
        keepers != known
    }

    /// Has the holders that are listed without these `frames` say again what they have. If one has them
    /// after all, no other holder finds anything to copy, and the take would count as short for good.
    fn ask_for_reports(
        &mut self,
        key: &Key,
        record: &Record,
        frames: &FrameSet,
        context: &Context<'_>,
    ) {
        let up = record.progress.copies.iter().filter(|&(holder, _)| context.roster.is_up(holder));
        let lacking = up.filter(|(_, held)| !frames.is_empty() && frames.common(held).is_empty());
        self.ops.extend(lacking.map(|(holder, _)| update::notify(holder.relay, key)));
    }

    /// Prompts one holder of each frame. They take turns, in case one cannot do it.
    fn prompt(&mut self, key: &Key, record: &Record, mut frames: FrameSet, context: &Context<'_>) {
        let copies = record.progress.copies.iter();
        let mut up: Vec<_> = copies.filter(|&(holder, _)| context.roster.is_up(holder)).collect();
        let turn =
            context.sent_at.0.unsigned_abs() / params().relay_timeout.0.unsigned_abs().max(1);
        let first = turn as usize % up.len().max(1);
        up.rotate_left(first);
        for (holder, held) in up {
            if !frames.common(held).is_empty() {
                frames = frames.without(held);
                self.ops.push(update::notify(holder.relay, key));
            }
        }
    }

    /// A writer is taken off records only while its progress is as it was read, and that key is written
    /// again, which fails the writer's next transaction.
    fn into_transactions(self, results: &Results) -> Vec<(Vec<Op>, usize)> {
        let evictions = self.evictions.into_iter().filter_map(|(writer, ops)| {
            let (key, (mut ops, takes)) =
                (keys::progress(writer), update::batches(ops).into_iter().next()?);
            let empty = || encode(&ProgressByTake::default());
            ops.push(Op::Put(
                key.clone(),
                results.entry(&key).map_or_else(empty, |it| it.value.clone()),
            ));
            let revision = results.revision_of(&key);
            Some((vec![if_unchanged(key, revision, ops)], takes))
        });
        evictions.chain(update::batches(self.ops)).collect()
    }
}

fn rewrite(Item { key, record, revision, .. }: &Item, change: impl FnOnce(&mut Record)) -> Op {
    let mut changed = record.clone();
    change(&mut changed);
    let ops = update::write(key, Some(record), Some(&changed), None);
    if_unchanged(keys::take(keys::TAKES, key), *revision, ops)
}
