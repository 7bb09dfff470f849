//! A relay's main sequence of transactions. Each carries all that the relay has to write, and reads its
//! news, so an idle relay makes one a second and a busy one few more.

use panorelay_proto::recording::{Extent, FrameSet};
use panorelay_proto::units::{Time, TimeDelta};
use panorelay_store::{List, Op, Revision};

use super::{Asker, Catalog, Sent};
use crate::audit::Auditor;
use crate::encoding::encode;
use crate::handover::Handover;
use crate::interface::{CatalogError, Event, Inventory, QueryId};
use crate::keys;
use crate::params::{params, progress_interval, spacing};
use crate::placer::is_overdue;
use crate::results::Results;
use crate::roster::DiskState;
use crate::scan::Scan;
use crate::shortfall::{self, Shortfall};
use crate::update::MAX_BATCH;
use crate::view::Continuity;
use crate::writer::{Output, Settled, Turn};

impl Catalog {
    fn relay_count(&self) -> usize {
        self.members.as_ref().map_or(1, |members| members.len().max(1))
    }

    pub(super) fn sequence_deadline(&self) -> Time {
        let schedule = &self.schedule;
        if schedule.is_waiting || self.members.is_none() {
            return Time::NEVER;
        }
        let is_busy = self.writer.has_work()
            || !self.view.is_ready()
            || !self.scan.is_done()
            || self.handover.as_ref().is_some_and(|handover| !handover.is_done);
        let due = schedule.urgent_since.into_iter().chain(is_busy.then_some(schedule.progress_due));
        due.fold(schedule.heartbeat_due, Time::min).max(schedule.not_before)
    }

    pub(super) fn next_transaction(
        &mut self,
        now: Time,
        wall_clock_ms: u64,
        inventory: &dyn Inventory,
    ) -> Option<Vec<Op>> {
        self.schedule.urgent_since = None;
        let mut ops = Vec::new();
        if self.view.epoch().is_some() && self.writer.knows_progress() {
            let work = self.work(now, wall_clock_ms, inventory);
            if work.is_empty() && self.view.is_ready() {
                return None;
            }
            ops.push(self.view.guarded(work));
            ops.push(self.view.exchange_tally());
        } else {
            let number = self.config.seed.wrapping_mul(0x9e37_79b9_7f4a_7c15) ^ self.next_id();
            ops.extend(self.view.begin_epoch(number));
        }
        ops.push(Op::List(List::under(keys::inbox(self.config.relay), MAX_BATCH)));
        ops.push(Op::Get(keys::AUDIT.into()));
        self.schedule.is_waiting = true;
        Some(ops)
    }

    /// All that the relay has to do in the present epoch.
    fn work(&mut self, now: Time, wall_clock_ms: u64, inventory: &dyn Inventory) -> Vec<Op> {
        if !std::mem::replace(&mut self.schedule.has_joined, true) {
            let members = self.members.clone().unwrap_or_default();
            self.registration.join(&self.view, &members, inventory);
            if self.registration.may_have_unlisted_takes() {
                self.scan.begin_with_new_takes(inventory, &self.view.memory.fingerprint_parts);
            }
        }
        self.follow_roster(now);
        let mut ops = Vec::from_iter(self.advance_scan(now, inventory));
        let (relays, mut output) = (self.relay_count(), Output::default());
        let turn = Turn {
            now,
            wall_clock_ms,
            config: &self.config,
            inventory,
            is_ready: self.view.is_ready(),
            is_recovery: self.registration.owes_report(),
            may_write_progress: now >= self.schedule.progress_due,
            must_write_progress: now >= self.schedule.heartbeat_due,
        };
        ops.extend(self.writer.ops(&turn, relays, &mut output));
        if turn.may_write_progress {
            self.schedule.progress_due = now + progress_interval(relays);
        }
        if self.writer.is_writing_progress() {
            self.schedule.heartbeat_due = now + params().heartbeat;
        }
        if !output.settled.is_empty() {
            self.schedule.hurry(now);
        }
        self.deliver(now, output);
        match self.registration.next_write(wall_clock_ms, &self.view) {
            Some(write) => ops.push(write),
            None => ops.extend(self.roster_chore(now).into_iter().flatten()),
        }
        if self.view.is_ready() && self.config.disk.is_some() {
            let counts = self.auditor.as_ref().and_then(|auditor| auditor.finished.as_ref());
            ops.extend(self.lease.renew(now, self.config.relay, counts));
        }
        ops
    }

    /// Has the relay's own record follow the others', and releases the commits that have waited for that.
    fn follow_roster(&mut self, now: Time) {
        self.registration.testify(&self.view, &mut self.witness, &mut self.writer);
        self.registration.follow_elders(&self.view);
        if self.registration.may_confirm() {
            for (manifest, held, began) in std::mem::take(&mut self.withheld).into_values() {
                self.commit(now, &manifest, &held, began);
            }
        }
    }

    /// What the relay can store about others. A transaction may write the roster only once.
    fn roster_chore(&self, now: Time) -> Option<Vec<Op>> {
        let verdict = self.witness.verdict(now, &self.view.roster).map(|it| vec![it]);
        verdict.or_else(|| {
            let (_, kept) = self.schedule.remembered.as_ref()?;
            self.view.roster.note_newcomers(self.config.relay, kept.position.revision)
        })
    }

    fn may_begin_handover(&self) -> bool {
        self.handover.is_none()
            && self.registration.state() != DiskState::Open
            && self.registration.is_stored(&self.view)
            && self.view.is_ready()
    }

    /// Moves the scan on, and with it the relay's report to a rebuild and its drain.
    fn advance_scan(&mut self, now: Time, inventory: &dyn Inventory) -> Option<Op> {
        let is_closed = self.registration.state() != DiskState::Open;
        if self.may_begin_handover() {
            (self.handover, self.scan) = (Some(Handover::default()), Scan::default());
        }
        if self.scan.is_partial && !inventory.hides_takes() {
            self.scan = Scan::default();
            self.registration.redo_partial_report();
        }
        self.scan.is_partial |= inventory.hides_takes();
        if self.scan.has_entered_new_takes() && !self.writer.is_scanning() {
            self.registration.set_entered();
        }
        let delays_reads =
            self.registration.owes_report() || self.registration.may_have_unlisted_takes();
        let pace = match delays_reads || is_closed {
            true => TimeDelta::ZERO,
            false => spacing(self.relay_count(), params().scans_per_second),
        };
        let read = self.scan.advance(now, pace, self.config.relay, inventory, &mut self.writer);
        if self.scan.is_done() {
            self.registration.finish_report(inventory);
        }
        self.registration.set_checked(self.scan.has_checked());
        if !self.registration.may_have_unlisted_takes() {
            let fingerprint = inventory.fingerprint();
            self.view.memory.fingerprint = fingerprint.whole();
            fingerprint.parts().clone_into(&mut self.view.memory.fingerprint_parts);
        }
        if let Some(handover) = &mut self.handover {
            handover.lacked_disks |=
                shortfall::handover_copies(&self.view.roster, self.config.replicas) < 2;
            handover.is_done = self.scan.is_done()
                && !handover.is_waiting()
                && !self.writer.has_unreported_changes();
            let is_drained = handover.is_done && !handover.lacked_disks;
            self.registration.set_state(if is_drained {
                DiskState::Drained
            } else {
                DiskState::Closed
            });
            handover.recheck(now, &mut self.writer);
        }
        read
    }

    pub(super) fn absorb_transaction(
        &mut self,
        now: Time,
        sent: &Sent,
        results: Result<&Results, CatalogError>,
    ) {
        self.schedule.is_waiting = false;
        let outcome =
            results.and_then(|results| match self.view.absorb(sent.position, results)? {
                Continuity::Continuous => self.absorb_results(now, sent, results),
                Continuity::Broken => self.start_afresh(now, sent, results),
            });
        self.schedule.is_reachable = outcome.is_ok();
        if let Err(error) = &outcome {
            self.writer.fail();
            self.ages.note_failure();
            self.schedule.not_before = now + progress_interval(self.relay_count()) * 2.0;
            self.schedule.look_again(now);
            self.writer.expire_deletions(now, error, &mut self.events);
        } else if !self.view.is_ready() {
            self.writer.expire_deletions(now, &self.view.rebuilding(), &mut self.events);
        }
        if !self.view.is_ready() || !self.lease.is_held_by(self.config.relay) {
            self.auditor = None;
            self.sent.retain(|_, (sent, _)| !matches!(sent.asker, Asker::Auditor));
        } else if self.auditor.is_none() {
            self.auditor = Some(Auditor::new(now, self.config.has_archive));
        }
    }

    fn absorb_results(
        &mut self,
        now: Time,
        sent: &Sent,
        results: &Results,
    ) -> Result<(), CatalogError> {
        let mut output = Output::default();
        self.writer.absorb(now, &self.config, results, &mut output)?;
        self.schedule.answered_at = Some(now);
        self.witness.note_answer(now, sent.at, &self.view.roster);
        self.ages.note(now, results.revision);
        self.lease.absorb(sent.at, results, &self.ages);
        self.scan.absorb(self.config.relay, results);
        let own_revision = results.revision_of(&keys::progress(self.config.relay));
        if own_revision > sent.position.own_revision {
            self.scan.note_foreign_write(own_revision);
        }
        self.schedule.has_written |= !output.events.is_empty() || !output.settled.is_empty();
        self.deliver(now, output);
        self.remember(now);
        if self.schedule.has_joined {
            self.follow_roster(now);
        }
        if !self.schedule.has_joined
            || self.writer.is_urgent(self.view.is_ready())
            || self.scan.is_due(now)
            || self.may_begin_handover()
            || self.lease.is_free() && self.view.is_ready()
            || self.roster_chore(now).is_some()
            || self.registration.next_write(0, &self.view).is_some()
        {
            self.schedule.hurry(now);
        }
        Ok(())
    }

    /// Forgets all that was read from a store which has since been lost, restored or rebuilt.
    fn start_afresh(
        &mut self,
        now: Time,
        sent: &Sent,
        results: &Results,
    ) -> Result<(), CatalogError> {
        self.writer.forget_store();
        if self.view.memory.position.epoch.is_some() {
            self.placer.note_loss(now);
        }
        (self.ages, self.lease, self.scan, self.handover, self.witness) = Default::default();
        if self.registration.state() == DiskState::Drained {
            self.registration.set_state(DiskState::Closed);
        }
        self.schedule.has_joined = false;
        self.schedule.look_again(now);
        self.view.reset(results, sent.roster_version != Revision::ABSENT)
    }

    /// Has the disk keep a new epoch or disk at once, the relay's own writes within a heartbeat, and the
    /// store's revision now and then.
    fn remember(&mut self, now: Time) {
        let (schedule, memory, roster) = (&mut self.schedule, &self.view.memory, &self.view.roster);
        let is_due = schedule.remembered.as_ref().is_none_or(|(at, kept)| {
            let has_news = schedule.has_written
                || kept.tally.version != memory.tally.version
                || kept.relays != memory.relays
                || kept.zones != memory.zones
                || kept.missed != memory.missed
                || kept.fingerprint != memory.fingerprint;
            let is_unknown = |relay| roster.revision_of(relay) > kept.position.revision;
            kept.position.epoch != memory.position.epoch
                || roster.iter().any(|(relay, it)| it.is_unnoted && is_unknown(relay))
                || now - *at >= params().heartbeat * if has_news { 1.0 } else { 10.0 }
        });
        if is_due {
            (schedule.remembered, schedule.has_written) = (Some((now, memory.clone())), false);
            self.events.push(Event::Remember(encode(memory)));
        }
    }

    fn deliver(&mut self, now: Time, mut output: Output) {
        for proposal in output.proposals {
            let id = QueryId(self.next_id());
            self.placer.check(now, id, proposal);
        }
        for take in &output.unsurveyed {
            let id = QueryId(self.next_id());
            self.placer.admit(now, Some(id), take, None);
        }
        output.settled.iter().for_each(|settled| self.act_on(settled));
        self.events.append(&mut output.events);
    }

    /// Tells the recorder what a record that is now up to date asks of it.
    fn act_on(&mut self, Settled { key, record, demands, has_news, retired_at }: &Settled) {
        let (relay, roster) = (self.config.relay, &self.view.roster);
        let mut frames = FrameSet::default();
        if let Some(handover) = &mut self.handover {
            let unsafe_frames = |record| shortfall::not_handed_over(record, roster, &self.config);
            frames = record.as_ref().map(unsafe_frames).unwrap_or_default();
            handover.set_lacking(key, !frames.is_empty());
        }
        let Some(record) = record else { return };
        let listed = || record.listed(key, |holder| roster.may_exist(holder));
        if *has_news || demands.notice {
            self.events.push(Event::Record(listed()));
        }
        let is_counted = |(at, epoch)| self.view.memory.tally.has_counted(key, at, epoch);
        if demands.scan && retired_at.zip(self.view.epoch()).is_some_and(is_counted) {
            self.events.push(Event::Counted(key.clone()));
        }
        let outcome = |extent| match extent {
            _ if record.deleted => Ok(listed()),
            Extent::Known { .. } => Err(CatalogError::Grown),
            Extent::Take | Extent::Visit => Err(CatalogError::InUse),
        };
        let answers = demands.deletions.iter().map(|it| Event::Deleted(it.id, outcome(it.extent)));
        self.events.extend(answers);
        let is_deletion = demands.notice || !demands.deletions.is_empty();
        // A take of an earlier release waits until it is listed, so that a scan stays cheap.
        let lacks_place =
            record.belonging.span_ms.is_some() && record.rank.and(record.belonging.visit).is_none();
        if is_deletion && record.belonging.extent == Some(Extent::Visit) {
            self.placer.spread_deletion(&record.manifest(key));
        }
        if lacks_place && is_overdue(&record.manifest(key)) {
            self.placer.review(&key.call);
        }
        if demands.placed.is_some() && !lacks_place {
            self.placer.note_placed(key);
        }
        let is_draining = self.handover.is_some();
        if demands.notice && !is_draining {
            let own = record.progress.copies.on(|holder| holder.relay == relay);
            frames = Shortfall::to_repair(record, roster, self.config.replicas)
                .repairable()
                .common(&own);
        }
        if !frames.is_empty() {
            let counts = |it| if is_draining { roster.is_open(it) } else { roster.is_up(it) };
            self.events.push(Event::Repair { take: record.listed(key, counts), frames });
        }
    }
}
