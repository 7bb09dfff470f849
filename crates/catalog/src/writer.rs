//! All of one relay's writes about takes, gathered into one transaction at a time.
//!
//! A take's first commit writes its record, and names the relay there as a writer. Later commits only
//! rewrite the relay's progress key. Every transaction compares that key's revision, and whoever takes a
//! writer off a record rewrites its progress key too. So no frame is confirmed where no reader would look.

use std::collections::{BTreeMap, BTreeSet};

use panorelay_proto::recording::{Extent, Key, Manifest};
use panorelay_proto::units::Time;
use panorelay_store::{Op, Revision};

use crate::deletion::{Check, Guards, Proposal, Role};
use crate::encoding::encode;
use crate::interface::{CatalogError, Config, Event, Inventory};
use crate::job::{Attachment, Demands, Job, Placement};
use crate::keys;
use crate::params::{params, spacing};
use crate::progress::ProgressByTake;
use crate::record::Record;
use crate::results::{Results, if_unchanged, put_empty};
use crate::update::{self, Commit, MAX_BATCH, MAX_RECORD_BYTES, TooLarge, Update};
use crate::uploads;

/// The most bytes of one take in a progress key. A commit that would make more writes the record.
const MAX_ENTRY_BYTES: usize = 1024;

/// What a transaction is made from.
pub struct Turn<'a> {
    pub now: Time,
    pub wall_clock_ms: u64,
    pub config: &'a Config,
    pub inventory: &'a dyn Inventory,
    pub is_ready: bool,
    /// Whether the relay is reporting to a rebuild.
    pub is_recovery: bool,
    /// Whether it is the relay's turn to write its progress.
    pub may_write_progress: bool,
    /// Whether it must, as a heartbeat.
    pub must_write_progress: bool,
}

/// A record that is up to date with all that was demanded of it.
#[derive(Clone, Debug)]
pub struct Settled {
    pub key: Key,
    pub record: Option<Record>,
    pub demands: Demands,
    /// Whether it says more than the relay's own manifest.
    pub has_news: bool,
    /// Its revision, if it was retired before and still is.
    pub retired_at: Option<Revision>,
}

/// What the writer has brought about.
#[derive(Debug, Default)]
pub struct Output {
    pub events: Vec<Event>,
    pub settled: Vec<Settled>,
    /// The deletions that wait for a survey.
    pub proposals: Vec<Proposal>,
    /// The takes whose commits wait for one, since their visits may have been deleted.
    pub unsurveyed: Vec<Manifest>,
}

/// One relay's writes.
#[derive(Clone, Debug, Default)]
pub struct Writer {
    jobs: BTreeMap<Key, Job>,
    progress: ProgressByTake,
    /// The revision of the progress key, once it has been read in this epoch.
    revision: Option<Revision>,
    /// What the transaction under way writes to the progress key, and to records.
    fast_commits: Vec<(Key, Commit)>,
    writes: Vec<Settled>,
    /// The uploads whose numbers it reads, and the keys that it writes for others.
    read_numbers: Vec<Key>,
    written_uploads: BTreeSet<String>,
    guards: Guards,
    is_writing_progress: bool,
    /// Whether a record has been written since the progress key. That is then written soon too, so that
    /// a backup without the record shows an older revision of it.
    has_written_record: bool,
    /// The relay's quota of reports is used up to this time.
    reported_until: Time,
    /// How often the batch has been halved, since a store that times out may be overloaded.
    halvings: u32,
}

impl Writer {
    pub fn job(&mut self, key: &Key) -> &mut Job {
        self.jobs.entry(key.clone()).or_default()
    }

    /// Whether it has read its progress key, as it must before it writes anything.
    pub fn knows_progress(&self) -> bool {
        self.revision.is_some()
    }

    /// Whether the last operations that it gave write the progress key.
    pub fn is_writing_progress(&self) -> bool {
        self.is_writing_progress
    }

    pub fn has_work(&self) -> bool {
        !self.jobs.is_empty() || self.has_written_record
    }

    pub fn is_urgent(&self, ready: bool) -> bool {
        self.jobs.values().any(|job| job.is_urgent(ready))
    }

    pub fn is_scanning(&self) -> bool {
        self.jobs.values().any(|job| job.demands.scan)
    }

    pub fn has_unreported_changes(&self) -> bool {
        self.jobs.values().any(|job| job.changed.is_some() || job.demands.report)
    }

    /// Has the changes that wait for their reports entered at once, and as for a rebuild.
    pub fn recover_changes(&mut self) {
        for job in self.jobs.values_mut() {
            job.demands.recovery |= job.changed.is_some() || job.demands.report;
        }
    }

    pub fn is_recovering(&self) -> bool {
        self.jobs.values().any(|job| job.demands.recovery)
    }

    /// The operations of the next transaction, if it needs any.
    pub fn ops(&mut self, turn: &Turn<'_>, relays: usize, out: &mut Output) -> Option<Op> {
        let revision = self.revision?;
        let mut ops = Vec::new();
        if turn.may_write_progress {
            self.choose_reports(turn.now, relays);
            self.add_fast_commits();
        }
        let has_progress = !self.fast_commits.is_empty() || self.has_written_record;
        self.is_writing_progress =
            turn.must_write_progress || turn.may_write_progress && has_progress;
        if self.is_writing_progress {
            ops.push(Op::Put(keys::progress(turn.config.relay), encode(&self.progress)));
        }
        (self.read_numbers, self.written_uploads, self.guards) = Default::default();
        let mut bytes = 0;
        for key in self.batch(turn.is_ready) {
            if bytes < MAX_RECORD_BYTES {
                let op = self.step(key, turn, out);
                bytes += update::put_bytes(op.as_slice());
                ops.extend(op);
            }
        }
        if ops.is_empty() {
            self.jobs.retain(|_, job| !job.is_finished());
            return None;
        }
        Some(if_unchanged(keys::progress(turn.config.relay), revision, ops))
    }

    /// Picks changed copies to report, within the relay's quota. One that has stopped growing goes first,
    /// since `status` and drains wait for it.
    fn choose_reports(&mut self, now: Time, relays: usize) {
        let heartbeat = params().heartbeat;
        let mut due = Vec::new();
        for job in self.jobs.values_mut() {
            job.demands.report |= job.must_renew(now);
            let Some((first, last)) = job.changed else { continue };
            let is_growing = now - last < heartbeat * 0.2;
            if !is_growing || now - first >= heartbeat {
                due.push((
                    if is_growing { first + params().seal_after * 0.25 } else { first },
                    job,
                ));
            }
        }
        due.sort_by_key(|&(order, _)| order);
        self.reported_until = self.reported_until.max(now - heartbeat);
        for (_, job) in due {
            if self.reported_until <= now {
                self.reported_until += spacing(relays, params().reports_per_second);
                (job.changed, job.demands.report) = (None, true);
            }
        }
    }

    fn add_fast_commits(&mut self) {
        let mut bytes = encode(&self.progress).len();
        for (key, job) in self.jobs.iter_mut().filter(|(_, job)| job.has_fast_commit()) {
            let commit = job.demands.commit.take().expect("it has a commit");
            let added = encode(&commit.progress).len();
            bytes += added;
            if added + encode(&self.progress.get(key)).len() > MAX_ENTRY_BYTES
                || bytes > MAX_RECORD_BYTES
            {
                (job.attachment, job.demands.commit) = (None, Some(commit));
            } else {
                self.progress.add(key, &commit.progress);
                self.fast_commits.push((key.clone(), commit));
            }
        }
    }

    /// The takes whose records to work on, with those first that a camera waits for.
    fn batch(&self, ready: bool) -> Vec<Key> {
        let mut due: Vec<_> = self.jobs.iter().filter(|(_, job)| job.needs_record(ready)).collect();
        due.sort_by_key(|(_, job)| (job.demands.commit.is_none(), job.known.is_none()));
        due.into_iter().take(MAX_BATCH >> self.halvings).map(|(key, _)| key.clone()).collect()
    }

    /// Reads a take's record, or writes it if it is known and must change.
    fn step(&mut self, key: Key, turn: &Turn<'_>, out: &mut Output) -> Option<Op> {
        let (relay, job) = (turn.config.relay, self.jobs.get_mut(&key)?);
        let Some((old, revision)) = job.known.clone() else {
            return Some(update::read_record(&key));
        };
        let unchecked = job.demands.deletions.iter_mut();
        for deletion in unchecked.filter(|it| turn.is_ready && it.needs_check(&key, old.as_ref())) {
            deletion.check = Check::UnderWay;
            let (id, shown) = (deletion.id, deletion.shown.clone());
            let stored = turn.inventory.stored(&key).map(|it| it.manifest);
            out.proposals.push(Proposal { id, key: key.clone(), stored, shown });
        }
        if turn.is_ready && job.needs_survey(&key, old.as_ref()) {
            job.placement = Placement::UnderWay;
            out.unsurveyed.extend(job.demands.commit.as_ref().map(|it| it.manifest.clone()));
        }
        if !job.needs_record(turn.is_ready)
            || job.demands.role(&key).is_some_and(|role| self.guards.excludes(&key, role))
        {
            return None;
        }
        let visits_of =
            |key: &Key, it: &Demands| it.begins_visit_at().map(|_| keys::visits(&key.call));
        let visits = visits_of(&key, &job.demands);
        // A transaction may write a key only once.
        if visits.is_some()
            && self.writes.iter().any(|it| visits_of(&it.key, &it.demands) == visits)
        {
            return None;
        }
        let visits = visits.zip(job.demands.begins_visit_at());
        let is_found = job.demands.scan
            && (job.demands.commit.is_none() || job.placement == Placement::UnderWay);
        let stored = turn.inventory.stored(&key);
        let has_frames =
            stored.as_ref().is_some_and(|it| !it.frames.union(&it.manifest.saved).is_empty());
        // Frames that a scan finds without a record were confirmed by another store, if by any.
        let is_recovery =
            turn.is_recovery || job.demands.recovery || is_found && has_frames && old.is_none();
        let committed = job.demands.commit.as_ref().map(|it| &it.manifest);
        let manifest = stored.as_ref().map(|it| &it.manifest).or(committed);
        let mut number = None;
        if old.is_none() && !is_recovery && manifest.is_some_and(uploads::is_new) {
            number = job.number.take();
            if number.is_none() || !self.written_uploads.insert(keys::uploads(&key)) {
                let read = uploads::read(&key);
                self.read_numbers.push(key);
                return Some(read);
            }
        }
        let refusal = number.filter(|it| it.is_taken).map(|_| Extent::Take);
        let mut demands = job.take_demands(turn.is_ready);
        let update = Update {
            key: &key,
            config: turn.config,
            stored,
            may_have_more: turn.inventory.hides_takes(),
            is_recovery,
            is_found,
            progress: self.progress.get(&key),
            commit: demands.commit.as_ref(),
            placed: demands.placed.as_ref().map(|it| &it.take),
            is_writer: (demands.commit.as_ref())
                .map_or(job.stays_attached(turn.now), |commit| !commit.manifest.is_closed()),
            deletes: demands.deletions.iter().map(|it| it.extent).chain(refusal).max(),
            wall_clock_ms: turn.wall_clock_ms,
            retired: demands.retired.as_ref(),
            inspection: demands.inspection.as_ref(),
        };
        let record = match update.apply(old.as_ref()) {
            Ok(record) => record,
            Err(TooLarge) => {
                (demands.commit, demands.report) = (None, true);
                job.demands.restore(demands);
                out.events.push(Event::TooLarge(key));
                return None;
            }
        };
        let mut ops = Vec::new();
        // Even a write that changes nothing stops older requests from landing late.
        let is_commit = demands.commit.is_some() && record.as_ref().is_some_and(|it| !it.deleted);
        if record != old || is_commit || demands.is_in_doubt {
            ops = update::write(&key, old.as_ref(), record.as_ref(), Some(relay));
        }
        let is_listed = old.iter().chain(&record).any(|it| it.relays().contains(&relay));
        let stale_index = (demands.is_indexed && !is_listed).then(|| keys::index(relay));
        let spent = stale_index.into_iter().chain(demands.notice.then(|| keys::inbox(relay)));
        ops.extend(spent.map(|prefix| Op::Delete(keys::take(&prefix, &key))));
        let has_news = record.as_ref().is_some_and(|record| update.is_news(record));
        let is_retired = record == old && record.as_ref().is_some_and(|it| it.is_retired);
        let retired_at = is_retired.then_some(revision);
        let settled = Settled { key: key.clone(), record, demands, has_news, retired_at };
        if ops.is_empty() {
            self.settle(turn.now, settled, out);
            return None;
        }
        let mut write = update::if_record_unchanged(&key, old.as_ref(), revision, ops);
        settled.demands.role(&key).inspect(|&role| self.guards.add(&key, role, &mut write));
        self.writes.push(settled);
        if let (Some((name, revision)), Op::If { unchanged, then, otherwise }) =
            (visits, &mut write)
        {
            unchanged.push((name.clone(), revision));
            then.push(put_empty(&name));
            otherwise.push(Op::Get(name));
        }
        if let (Some(number), Op::If { unchanged, then, .. }) = (number, &mut write) {
            unchanged.push((keys::uploads(&key), number.revision));
            then.push(put_empty(keys::uploads(&key)));
        }
        Some(write)
    }

    /// Forgets the progress that a record now has.
    fn settle(&mut self, now: Time, settled: Settled, out: &mut Output) {
        let key = &settled.key;
        self.progress.remove(key);
        if let Some((_, commit)) = self.fast_commits.iter().find(|(other, _)| other == key) {
            self.progress.add(key, &commit.progress);
        }
        if let Some(attachment) = &mut self.job(key).attachment {
            attachment.written_at = now;
        }
        out.settled.push(settled);
    }

    /// Takes in the reply to any transaction of the relay's main sequence.
    pub fn absorb(
        &mut self,
        now: Time,
        config: &Config,
        results: &Results,
        out: &mut Output,
    ) -> Result<(), CatalogError> {
        let own_key = keys::progress(config.relay);
        self.halvings = self.halvings.saturating_sub(1);
        if self.revision != Some(results.revision_of(&own_key)) {
            self.adopt_progress(&results.value(&own_key)?.unwrap_or_default());
            self.revision = Some(results.revision_of(&own_key));
        } else if results.was_written(&own_key) {
            (self.revision, self.has_written_record) = (Some(results.revision), false);
        }
        for mut settled in std::mem::take(&mut self.writes) {
            self.void_survey(&mut settled, results, out);
            if let Some(revision) = settled.demands.begins_visit_at() {
                let visits = keys::visits(&settled.key.call);
                if results.was_read(&visits) && results.revision_of(&visits) != revision {
                    // The record is written without a place, which has its call surveyed again.
                    (settled.demands.placed, settled.demands.report) = (None, true);
                }
            }
            match results.was_read(&keys::take(keys::TAKES, &settled.key)) {
                true => self.job(&settled.key).demands.restore(settled.demands),
                false => self.finish_write(now, config, settled, results, out),
            }
        }
        self.absorb_notices(config, results);
        self.absorb_records(config, results, out);
        for key in std::mem::take(&mut self.read_numbers) {
            self.job(&key).number = uploads::found(&key, results);
        }
        for (key, commit) in std::mem::take(&mut self.fast_commits) {
            let job = self.job(&key);
            if job.demands.notice {
                // The notice may be of a tombstone, so the record itself must take this commit.
                job.demands.restore(Demands { commit: Some(commit), ..Demands::default() });
                job.attachment = None;
            } else {
                out.events.push(Event::Saved { key, frames: commit.progress.saved, ended: None });
            }
        }
        self.jobs.retain(|_, job| !job.is_finished());
        Ok(())
    }

    /// Drops what a write has taken from a survey, if it has failed since that no longer holds.
    fn void_survey(&mut self, settled: &mut Settled, results: &Results, out: &mut Output) {
        let Settled { key, demands, .. } = settled;
        let has_changed = |(name, revision): (String, Revision)| {
            results.was_read(&name) && results.revision_of(&name) != revision
        };
        let has_failed = results.was_read(&keys::take(keys::TAKES, key));
        match demands.role(key).filter(|it| has_failed && it.compares(key).is_some_and(has_changed))
        {
            Some(Role::Deletes(_)) => demands.void_checks(),
            Some(Role::Adds(_)) => {
                (demands.placed, demands.surveyed_at, demands.report) = (None, None, true);
                if let Some(commit) = &demands.commit {
                    self.job(key).placement = Placement::UnderWay;
                    out.unsurveyed.push(commit.manifest.clone());
                }
            }
            None => {}
        }
    }

    fn finish_write(
        &mut self,
        now: Time,
        config: &Config,
        settled: Settled,
        results: &Results,
        out: &mut Output,
    ) {
        let Settled { key, record, demands, .. } = &settled;
        if results.was_written(&keys::take(keys::TAKES, key)) {
            self.has_written_record = true;
            let as_writer = record.as_ref().filter(|it| it.writers.contains(&config.relay));
            let job = self.job(key);
            if demands.commit.is_some() && job.placement == Placement::Over {
                job.placement = Placement::NotBegun;
            }
            job.known = Some((
                record.clone(),
                record.as_ref().map_or(Revision::ABSENT, |_| results.revision),
            ));
            job.attachment = as_writer.map(|record| Attachment {
                holders: record.progress.copies.iter().map(|(holder, _)| holder).collect(),
                stalls: record.stalls.revision(),
                written_at: now,
            });
        }
        if let Some((commit, record)) = demands.commit.as_ref().zip(record.as_ref())
            && !record.deleted
        {
            let ended = commit.manifest.ended.filter(|_| record.has_end_of(&commit.manifest));
            // A camera that can prove nothing is told what the record has.
            let is_empty = commit.progress.saved.is_empty();
            let frames = if is_empty { &record.progress } else { &commit.progress }.saved.clone();
            out.events.push(Event::Saved { key: key.clone(), frames, ended });
        }
        self.settle(now, settled, out);
    }

    /// Goes on from a progress key that this run did not leave so. An auditor may have taken the relay
    /// off any record, and an earlier run may have left progress to move into records.
    fn adopt_progress(&mut self, stored: &ProgressByTake) {
        self.forget_store();
        for (key, progress) in stored.iter() {
            self.progress.add(&key, progress);
            self.job(&key).demands.report = true;
        }
    }

    fn absorb_notices(&mut self, config: &Config, results: &Results) {
        let inbox = keys::inbox(config.relay);
        for key in results.under(&inbox).filter_map(|entry| keys::take_of(&entry.key)) {
            let job = self.job(&key);
            if !std::mem::replace(&mut job.demands.notice, true) {
                job.known = None;
            }
        }
    }

    fn absorb_records(&mut self, config: &Config, results: &Results, out: &mut Output) {
        for name in results.read_under(keys::TAKES) {
            let Some(key) = keys::take_of(name) else { continue };
            let job = self.job(&key);
            match update::found_record(&key, results) {
                Ok((record, revision)) => {
                    if record.as_ref().is_none_or(|it| !it.writers.contains(&config.relay)) {
                        job.attachment = None;
                    }
                    job.known = Some((record, revision));
                }
                Err(error) => {
                    let failed = std::mem::take(job).demands.deletions.into_iter();
                    out.events.extend(failed.map(|it| Event::Deleted(it.id, Err(error.clone()))));
                }
            }
        }
    }

    /// The transaction got no answer, and may land at any time.
    pub fn fail(&mut self) {
        self.halvings = (self.halvings + 1).min(3);
        self.restore_demands();
    }

    /// Drops all that was read from the store.
    pub fn forget_store(&mut self) {
        self.restore_demands();
        self.revision = None;
        for job in self.jobs.values_mut() {
            job.demands.report |= job.attachment.take().is_some();
            (job.known, job.number) = (None, None);
            job.demands.void_checks();
        }
    }

    fn restore_demands(&mut self) {
        for (key, commit) in std::mem::take(&mut self.fast_commits) {
            self.job(&key).demands.restore(Demands { commit: Some(commit), ..Demands::default() });
        }
        for Settled { key, demands, .. } in std::mem::take(&mut self.writes) {
            let job = self.job(&key);
            job.demands.restore(Demands { report: true, is_in_doubt: true, ..demands });
            job.attachment = None;
        }
    }

    /// Fails the deletions that have waited too long.
    pub fn expire_deletions(&mut self, now: Time, error: &CatalogError, events: &mut Vec<Event>) {
        for job in self.jobs.values_mut() {
            let expired = job.demands.deletions.extract_if(.., |it| now >= it.fails_at);
            events.extend(expired.map(|it| Event::Deleted(it.id, Err(error.clone()))));
        }
    }
}
