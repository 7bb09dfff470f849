//! Keeps a relay's reports until the ledger's copies have them, and sends them again if the catalog is lost first.
//!
//! Its folder has a file for each report that had to wait for either, and `seen.json` for what the catalog was last seen to have.
//! A relay that stops in order [seals](super::seal) that.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{fs, io};

use panorelay_node::store::StoreClient;
use panorelay_store::Revision;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::reports::{self, MAX_BATCH, Seen};
use super::{host, seal};
use crate::data;
use panorelay_control::events::reports::{Loss, Report, ReportId};

/// How many rows wait for the catalog, and how many for the copies: over an hour's of a full relay.
const MAX_WAITING_ROWS: usize = 500_000;
/// How often a relay that has nothing else to report tells its date.
const DATE_EVERY: Duration = Duration::from_secs(3600);
/// How many reports are kept although the copies have them, since those can be lost too.
const MAX_SENT: usize = 64;
/// The copies usually have a report well within this time, and the disk is then spared it.
const COPY_TIME: Duration = Duration::from_secs(10);
const SEEN: &str = "seen.json";

#[derive(Serialize, Deserialize)]
struct Waiting {
    id: ReportId,
    /// The report before it, or the default if there was none. Release 0.5 did not say.
    #[serde(default)]
    previous: Option<ReportId>,
    report: Report,
}

impl Waiting {
    fn previous(&self) -> Option<ReportId> {
        self.previous.filter(|it| *it != ReportId::default())
    }
}

/// A report that the catalog has, and the copies may lack.
struct Sent {
    waiting: Arc<Waiting>,
    /// See [`Seen::lease`].
    lease: Revision,
    at: tokio::time::Instant,
}

#[derive(Default)]
struct Queue {
    reports: VecDeque<Arc<Waiting>>,
    rows: usize,
    last: ReportId,
    seen: Seen,
    sent: VecDeque<Sent>,
    sent_rows: usize,
    /// The last of those before them.
    copied: VecDeque<Arc<Waiting>>,
    /// The latest report, of this process or an earlier one. It is none that tells of a loss, which the ledger
    /// may not have had.
    latest: Option<ReportId>,
    /// The report that tells of a loss of the catalog. It goes before all others.
    loss: Option<Arc<Waiting>>,
    /// Whether this process has seen a catalog agree with it, or has its folder's seal from one that had. Until then
    /// the folder may be a backup, from before events that nobody remembers.
    is_vouched_for: bool,
    /// Whether rows have been dropped since the last report.
    has_dropped: bool,
    pushed_at: Option<Instant>,
}

/// What the folder has.
struct Folder {
    path: PathBuf,
    /// The number of each report, and whether it is a repeat.
    numbers: BTreeMap<u64, bool>,
    seen: Seen,
    /// Whether the process is about to end, and so will not see the copies get its reports.
    is_closing: bool,
}

pub struct Outbox {
    relay: u32,
    queue: Mutex<Queue>,
    folder: Option<Mutex<Folder>>,
}

impl Outbox {
    /// Takes up what an earlier process has left in the folder.
    pub fn open(relay: u32, path: Option<PathBuf>) -> Self {
        let (mut queue, mut numbers) = (Queue::default(), BTreeMap::new());
        if let Some(path) = &path {
            let files = fs::read_dir(path).into_iter().flatten().flatten();
            let found = files.filter_map(|it| it.file_name().to_str()?.parse::<u64>().ok());
            queue.seen = read(&path.join(SEEN)).unwrap_or_default();
            queue.latest = queue.seen.report;
            queue.is_vouched_for = seal::is_on(&path.join(SEEN));
            for number in BTreeSet::from_iter(found) {
                let file = path.join(number.to_string());
                let waiting = read::<Waiting>(&file);
                numbers.insert(number, waiting.as_ref().is_ok_and(|it| it.report.is_repeat));
                match waiting {
                    Ok(waiting) => queue.inherit(waiting),
                    Err(error) => {
                        tracing::error!(%error, file = %file.display(), "usage is lost");
                        queue.has_dropped = true;
                    }
                }
            }
        }
        // Numbers go on from one process to the next, so that they show which files have been sent.
        let last_sent = queue.seen.report.map(|it| it.number);
        let number = numbers.keys().next_back().copied().max(last_sent).unwrap_or_default();
        queue.last = ReportId { process: fastrand::u64(..), number };
        let folder = path
            .map(|path| Mutex::new(Folder { path, numbers, seen: queue.seen, is_closing: false }));
        Self { relay, queue: Mutex::new(queue), folder }
    }

    pub fn is_empty(&self) -> bool {
        self.queue.lock().reports.is_empty()
    }

    /// Whether a look at the catalog may soon spare the disk a report.
    pub fn awaits_copies(&self) -> bool {
        self.queue.lock().sent.back().is_some_and(|it| it.at.elapsed() < COPY_TIME)
    }

    pub fn push(&self, mut report: Report) {
        let mut queue = self.queue.lock();
        if queue.rows + report.rows() > MAX_WAITING_ROWS {
            tracing::error!("usage is lost: the catalog has been down for too long");
            queue.has_dropped = true;
            return;
        }
        report.loss = std::mem::take(&mut queue.has_dropped).then_some(Loss::Reports);
        report.setting = Some(reports::clock_setting());
        queue.pushed_at = Some(Instant::now());
        queue.last.number += 1;
        let id = queue.last;
        queue.push(Waiting { id, previous: None, report });
    }

    /// Adds an empty report if there has long been none. Events expire only by the dates that relays report.
    pub fn tell_date(&self, now: Instant) {
        let is_due = self.queue.lock().pushed_at.is_none_or(|at| now - at >= DATE_EVERY);
        if is_due {
            self.push(Report::of(self.relay, host::date_ms(), []));
        }
    }

    /// Gives the catalog all that waits. With nothing to give, it looks whether the catalog has gone back.
    pub async fn send(&self, store: &StoreClient) -> io::Result<()> {
        if self.is_empty() && self.queue.lock().loss.is_none() {
            let Queue { seen, has_dropped, .. } = *self.queue.lock();
            match reports::look(store, self.relay, seen).await? {
                None => self.on_mismatch(store, seen).await?,
                Some(_) if has_dropped => self.push(Report::of(self.relay, host::date_ms(), [])),
                Some(seen) => self.queue.lock().on_sent(0, seen),
            }
        }
        loop {
            let (next, seen) = self.queue.lock().next();
            if next.is_empty() {
                return Ok(());
            }
            match reports::append(store, self.relay, &next, seen).await? {
                Some((count, seen)) => self.queue.lock().on_sent(count, seen),
                None => self.on_mismatch(store, seen).await?,
            }
        }
    }

    /// Acts on a catalog that lacks what this relay has `seen` there.
    async fn on_mismatch(&self, store: &StoreClient, seen: Seen) -> io::Result<()> {
        let process = self.queue.lock().last.process;
        let is_from_folder = seen.report.is_some_and(|it| it.process != process);
        if is_from_folder && reports::is_long_past(store, self.relay, seen).await? {
            self.queue.lock().leave_backup();
        } else {
            self.queue.lock().rewind(self.relay);
        }
        Ok(())
    }

    /// Brings the folder up to date. It blocks, and holds up no sending.
    pub fn keep(&self) -> io::Result<()> {
        let Some(folder) = &self.folder else {
            let has_none = || io::Error::other("set STATE_DIRECTORY or --recordings");
            return self.is_empty().then_some(()).ok_or_else(has_none);
        };
        let Folder { path, numbers, seen: kept, is_closing } = &mut *folder.lock();
        let patience = if *is_closing { Duration::ZERO } else { COPY_TIME };
        let (reports, first, seen, is_vouched_for) = {
            let Queue { sent, reports, seen, is_vouched_for, .. } = &*self.queue.lock();
            let first = sent.front().map(|it| &it.waiting).or(reports.front());
            let overdue = sent.iter().filter(|it| it.at.elapsed() >= patience);
            let due = overdue.map(|it| &it.waiting).chain(reports).cloned();
            (Vec::from_iter(due), first.map_or(u64::MAX, |it| it.id.number), *seen, *is_vouched_for)
        };
        for waiting in &reports {
            let (number, is_repeat) = (waiting.id.number, waiting.report.is_repeat);
            if numbers.get(&number) != Some(&is_repeat) {
                write(path, &number.to_string(), &**waiting)?;
                numbers.insert(number, is_repeat);
            }
        }
        while let Some(&number) = numbers.keys().next().filter(|it| **it < first) {
            numbers.remove(&number);
            fs::remove_file(path.join(number.to_string()))?;
        }
        let file = path.join(SEEN);
        if seen != *kept {
            write(path, SEEN, &seen)?;
            seal::clear(&file);
            *kept = seen;
        }
        if *is_closing && is_vouched_for && seen.report.is_some() && !seal::is_on(&file) {
            seal::put_on(&file)?;
        }
        Ok(())
    }

    /// The same for a process that is about to end.
    pub fn keep_all(&self) -> io::Result<()> {
        self.folder.iter().for_each(|it| it.lock().is_closing = true);
        self.keep()
    }
}

impl Queue {
    fn push(&mut self, mut waiting: Waiting) {
        waiting.previous.get_or_insert(self.latest.unwrap_or_default());
        self.latest = Some(waiting.id);
        self.rows += waiting.report.rows();
        self.reports.push_back(Arc::new(waiting));
    }

    /// Takes the next of the files that an earlier process has left.
    fn inherit(&mut self, waiting: Waiting) {
        // Each process of release 0.5 could number its reports anew.
        let is_sent = waiting.previous.is_some()
            && self.reports.is_empty()
            && self.seen.report.is_some_and(|last| waiting.id.number <= last.number);
        if is_sent { self.add_sent(Arc::new(waiting)) } else { self.push(waiting) }
    }

    fn add_sent(&mut self, waiting: Arc<Waiting>) {
        self.sent_rows += waiting.report.rows();
        let at = tokio::time::Instant::now();
        self.sent.push_back(Sent { waiting, lease: self.seen.lease, at });
    }

    /// The reports to send, and what the catalog must have for that.
    fn next(&self) -> (Vec<Report>, Seen) {
        let to_send =
            |it: &Waiting, has_more| Report { id: Some(it.id), has_more, ..it.report.clone() };
        if let Some(loss) = &self.loss {
            return (vec![to_send(loss, !self.reports.is_empty())], Seen::default());
        }
        let first = self.reports.iter().zip(1..).take(MAX_BATCH);
        (first.map(|(it, count)| to_send(it, count < self.reports.len())).collect(), self.seen)
    }

    fn on_sent(&mut self, count: usize, seen: Seen) {
        (self.seen, self.is_vouched_for) = (seen, true);
        if self.loss.take().is_some() {
            return;
        }
        for sent in Vec::from_iter(self.reports.drain(..count)) {
            self.rows -= sent.report.rows();
            self.add_sent(sent);
        }
        while self.sent.front().is_some_and(|it| it.lease < seen.copied)
            || self.sent_rows > MAX_WAITING_ROWS
        {
            let Sent { waiting, .. } = self.sent.pop_front().expect("it has one");
            self.sent_rows -= waiting.report.rows();
            self.copied.push_back(waiting);
        }
        self.copied.drain(..self.copied.len().saturating_sub(MAX_SENT));
    }

    /// Goes on from a folder so old that the catalog no longer knows its processes. Later ones have probably sent
    /// the reports that waited there, so those count as repeats.
    fn leave_backup(&mut self) {
        self.sent.clear();
        (self.sent_rows, self.seen.report, self.is_vouched_for) = (0, None, false);
        for waiting in self.reports.iter_mut().filter(|it| it.id.process != self.last.process) {
            let report = Report { is_repeat: true, follows: None, ..waiting.report.clone() };
            *waiting = Arc::new(Waiting { report, ..**waiting });
        }
    }

    /// Goes back to the reports that a catalog may have lost. Those of an earlier process count as repeats
    /// too, since the folder may be a backup.
    fn rewind(&mut self, relay: u32) {
        // A bill that says that it may be short is better than a second one.
        self.sent.retain(|_| self.is_vouched_for);
        let sent = self.copied.drain(..).chain(self.sent.drain(..).map(|it| it.waiting));
        let waiting = self.reports.drain(..).map(|it| (it.id.process != self.last.process, it));
        let all = Vec::from_iter(sent.map(|it| (true, it)).chain(waiting));
        let before = all.first().map_or(self.latest, |it| it.1.previous());
        (self.rows, self.sent_rows) = (0, 0);
        let mut last = before;
        for (is_repeat, waiting) in all {
            let (mut report, previous) = (waiting.report.clone(), waiting.previous());
            report.is_repeat |= is_repeat;
            let may_be_billed = report.is_repeat && self.is_vouched_for;
            report.follows = may_be_billed.then(|| previous.unwrap_or_default().process);
            // A process that was killed has taken some with it.
            if last.replace(waiting.id) != previous {
                report.loss = Some(Loss::Reports);
            }
            self.push(Waiting { report, ..*waiting });
        }
        // The ledger takes a relay's reports to be in the order of their times.
        let first = self.reports.front().map(|it| (it.report.time_ms, it.report.setting));
        let (time_ms, setting) = first.unwrap_or((host::date_ms(), Some(reports::clock_setting())));
        let loss = Some(Loss::Catalog { last_id: self.seen.last_id, report: before });
        self.loss = Some(Arc::new(Waiting {
            id: ReportId { process: fastrand::u64(..), number: 0 },
            previous: None,
            report: Report { loss, setting, ..Report::of(relay, time_ms, []) },
        }));
    }
}

fn read<T: serde::de::DeserializeOwned>(file: &Path) -> io::Result<T> {
    Ok(serde_json::from_slice(&fs::read(file)?)?)
}

fn write(folder: &Path, name: &str, value: &impl Serialize) -> io::Result<()> {
    fs::create_dir_all(folder)?;
    data::replace(&folder.join(name), &serde_json::to_string(value)?)
}
