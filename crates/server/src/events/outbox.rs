//! Keeps a relay's reports until the catalog has them, and sends the last ones again if the catalog then loses them.
//!
//! Its folder has a file for each report that had to wait, and `seen.json` for what the catalog was last seen to have.

use std::collections::{BTreeSet, VecDeque};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{fs, io};

use panorelay_node::store::StoreClient;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::host;
use super::reports::{self, MAX_BATCH, Seen};
use crate::data;
use panorelay_control::events::reports::{Loss, Report, ReportId};

/// How many rows wait while the catalog is down: over an hour's of a full relay.
const MAX_WAITING_ROWS: usize = 500_000;
/// How often a relay that has nothing else to report tells its date.
const DATE_EVERY: Duration = Duration::from_secs(3600);
/// How many reports are kept after they were sent. The ledger's copies have them within a few seconds.
const MAX_SENT: usize = 64;
const SEEN: &str = "seen.json";

#[derive(Serialize, Deserialize)]
struct Waiting {
    id: ReportId,
    report: Report,
}

#[derive(Default)]
struct Queue {
    reports: VecDeque<Arc<Waiting>>,
    rows: usize,
    last: ReportId,
    seen: Seen,
    /// The last that were sent, each with the one before it.
    sent: VecDeque<(Option<ReportId>, Arc<Waiting>)>,
    /// The report before those that wait. It is never one that tells of a loss, which the ledger may not have had.
    previous: Option<ReportId>,
    /// The report that tells of a loss of the catalog. It goes before all others.
    loss: Option<Arc<Waiting>>,
    /// Whether rows have been dropped since the last report.
    has_dropped: bool,
    pushed_at: Option<Instant>,
}

/// What the folder has.
struct Folder {
    path: PathBuf,
    numbers: BTreeSet<u64>,
    seen: Seen,
}

pub struct Outbox {
    relay: u32,
    queue: Mutex<Queue>,
    folder: Option<Mutex<Folder>>,
}

impl Outbox {
    /// Takes up what an earlier process has left in the folder.
    pub fn open(relay: u32, path: Option<PathBuf>) -> Self {
        let (mut queue, mut numbers) = (Queue::default(), BTreeSet::new());
        if let Some(path) = &path {
            let files = fs::read_dir(path).into_iter().flatten().flatten();
            numbers.extend(files.filter_map(|it| it.file_name().to_str()?.parse::<u64>().ok()));
            queue.seen = read(&path.join(SEEN)).unwrap_or_default();
            queue.previous = queue.seen.report;
            for file in numbers.iter().map(|number| path.join(number.to_string())) {
                match read::<Waiting>(&file) {
                    Ok(waiting) => queue.push(waiting),
                    Err(error) => {
                        tracing::error!(%error, file = %file.display(), "usage is lost");
                        queue.has_dropped = true;
                    }
                }
            }
        }
        let number = numbers.last().copied().unwrap_or_default();
        queue.last = ReportId { process: fastrand::u64(..), number };
        let folder = path.map(|path| Mutex::new(Folder { path, numbers, seen: queue.seen }));
        Self { relay, queue: Mutex::new(queue), folder }
    }

    pub fn is_empty(&self) -> bool {
        self.queue.lock().reports.is_empty()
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
        queue.push(Waiting { id, report });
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
                None => self.queue.lock().rewind(self.relay),
                Some(_) if has_dropped => self.push(Report::of(self.relay, host::date_ms(), [])),
                Some(seen) => self.queue.lock().seen = seen,
            }
        }
        loop {
            let (next, seen) = self.queue.lock().next();
            if next.is_empty() {
                return Ok(());
            }
            match reports::append(store, self.relay, &next, seen).await? {
                Some((count, seen)) => self.queue.lock().on_sent(count, seen),
                None => self.queue.lock().rewind(self.relay),
            }
        }
    }

    /// Brings the folder up to date. It blocks, and holds up no sending.
    pub fn keep(&self) -> io::Result<()> {
        let Some(folder) = &self.folder else {
            let has_none = || io::Error::other("set STATE_DIRECTORY or --recordings");
            return self.is_empty().then_some(()).ok_or_else(has_none);
        };
        let Folder { path, numbers, seen: kept } = &mut *folder.lock();
        let (reports, seen) = {
            let queue = self.queue.lock();
            (queue.reports.clone(), queue.seen)
        };
        for waiting in &reports {
            if !numbers.contains(&waiting.id.number) {
                write(path, &waiting.id.number.to_string(), &**waiting)?;
                numbers.insert(waiting.id.number);
            }
        }
        let first = reports.front().map_or(u64::MAX, |it| it.id.number);
        while let Some(&number) = numbers.first().filter(|it| **it < first) {
            numbers.remove(&number);
            fs::remove_file(path.join(number.to_string()))?;
        }
        if seen != *kept {
            write(path, SEEN, &seen)?;
            *kept = seen;
        }
        Ok(())
    }
}

impl Queue {
    fn push(&mut self, waiting: Waiting) {
        self.rows += waiting.report.rows();
        self.reports.push_back(Arc::new(waiting));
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
        self.seen = seen;
        if self.loss.take().is_some() {
            return;
        }
        for sent in self.reports.drain(..count) {
            self.rows -= sent.report.rows();
            self.sent.push_back((self.previous.replace(sent.id), sent));
        }
        self.sent.drain(..self.sent.len().saturating_sub(MAX_SENT));
    }

    /// Goes back to the reports that a catalog may have lost. Those of an earlier process count as repeats
    /// too, since the folder may be a backup.
    fn rewind(&mut self, relay: u32) {
        self.previous = self.sent.front().map_or(self.previous, |it| it.0);
        let repeat = |it: &Waiting| Waiting {
            id: it.id,
            report: Report { is_repeat: true, ..it.report.clone() },
        };
        for inherited in self.reports.iter_mut().filter(|it| it.id.process != self.last.process) {
            *inherited = Arc::new(repeat(inherited));
        }
        while let Some((_, sent)) = self.sent.pop_back() {
            self.rows += sent.report.rows();
            self.reports.push_front(Arc::new(repeat(&sent)));
        }
        // The ledger takes a relay's reports to be in the order of their times.
        let first = self.reports.front().map(|it| (it.report.time_ms, it.report.setting));
        let (time_ms, setting) = first.unwrap_or((host::date_ms(), Some(reports::clock_setting())));
        let loss = Some(Loss::Catalog { last_id: self.seen.last_id, report: self.previous });
        self.loss = Some(Arc::new(Waiting {
            id: ReportId { process: fastrand::u64(..), number: 0 },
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
