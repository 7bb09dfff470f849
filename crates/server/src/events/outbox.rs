//! Keeps a relay's reports until the catalog has them, and notices if the catalog then loses any.
//!
//! Its folder has a file for each report that had to wait, and `seen.json` for what the catalog was last seen to have.

use std::collections::{BTreeSet, VecDeque};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{fs, io};

use panorelay_node::clock;
use panorelay_node::store::StoreClient;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::reports::{self, Loss, Report, ReportId, Seen};
use super::setting::ClockSetting;
use crate::data;

/// How many rows wait while the catalog is down: over an hour's of a full relay.
const MAX_WAITING_ROWS: usize = 500_000;
/// How often a relay that has nothing else to report tells its date.
const DATE_EVERY: Duration = Duration::from_secs(3600);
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
        report.setting = Some(ClockSetting::now());
        queue.pushed_at = Some(Instant::now());
        queue.last.number += 1;
        let id = queue.last;
        queue.push(Waiting { id, report });
    }

    /// Adds an empty report if there has long been none. Events expire only by the dates that relays report.
    pub fn tell_date(&self, now: Instant) {
        let is_due = self.queue.lock().pushed_at.is_none_or(|at| now - at >= DATE_EVERY);
        if is_due {
            self.push(Report::of(self.relay, clock::calendar_ms(), []));
        }
    }

    /// Gives the catalog all that waits. With nothing to give, it looks whether the catalog has gone back.
    pub async fn send(&self, store: &StoreClient) -> io::Result<()> {
        self.drop_unprovable(store).await?;
        if self.is_empty() {
            let Queue { seen, has_dropped, .. } = *self.queue.lock();
            match reports::look(store, self.relay, seen).await? {
                Some(seen) if !has_dropped => self.queue.lock().seen = seen,
                _ => self.push(Report::of(self.relay, clock::calendar_ms(), [])),
            }
        }
        loop {
            let (first, has_more, seen) = {
                let queue = self.queue.lock();
                (queue.reports.front().cloned(), queue.reports.len() > 1, queue.seen)
            };
            let Some(first) = first else { return Ok(()) };
            let report = Report { has_more, ..first.report.clone() };
            let seen = reports::append(store, first.id, report, seen).await?;
            let mut queue = self.queue.lock();
            queue.reports.pop_front();
            (queue.rows, queue.seen) = (queue.rows - first.report.rows(), seen);
        }
    }

    /// The folder may be a backup, and only the catalog's marks show which of its reports have been
    /// billed. Without those they are dropped, and the next report tells of the loss.
    async fn drop_unprovable(&self, store: &StoreClient) -> io::Result<()> {
        let Queue { seen, last, .. } = *self.queue.lock();
        let is_inherited = |it: &Arc<Waiting>| it.id.process != last.process;
        let has_any = self.queue.lock().reports.front().is_some_and(is_inherited);
        if has_any && reports::look(store, self.relay, seen).await?.is_none() {
            tracing::error!("usage is dropped: the catalog has lost whether it was billed");
            let mut queue = self.queue.lock();
            queue.reports.retain(|it| !is_inherited(it));
            queue.rows = queue.reports.iter().map(|it| it.report.rows()).sum();
        }
        Ok(())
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
}

fn read<T: serde::de::DeserializeOwned>(file: &Path) -> io::Result<T> {
    Ok(serde_json::from_slice(&fs::read(file)?)?)
}

fn write(folder: &Path, name: &str, value: &impl Serialize) -> io::Result<()> {
    fs::create_dir_all(folder)?;
    data::replace(&folder.join(name), &serde_json::to_string(value)?)
}
