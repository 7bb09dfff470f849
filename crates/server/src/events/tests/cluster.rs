//! Relays that run the real outbox, keeper and copier around a store in memory, in virtual time.

use std::collections::BTreeSet;
use std::ops::Range;
use std::path::PathBuf;
use std::time::Duration;
use std::{fs, io};

use futures_util::FutureExt;
use panorelay_proto::member::RelayId;
use panorelay_store::{Applied, Op, StoreError};
use parking_lot::Mutex;
use tempfile::TempDir;
use tokio::task::JoinSet;
use tokio::time::sleep;

use super::*;
use crate::events::archivist::Archivist;
use crate::events::host::date_ms;
use crate::events::outbox::Outbox;
use crate::events::{EventLog, Query};

const SECOND: Duration = Duration::from_secs(1);
const BYTES_A_SECOND: u64 = 100;
/// A relay without a heartbeat for so long is marked as down.
const DOWN_AFTER_S: u64 = 3;

#[derive(Clone, Copy, Debug)]
pub enum Fault {
    /// A relay cannot reach the catalog.
    Partition(usize),
    /// A fifth of the requests or their answers are lost.
    Flaky,
    Full,
    Crash(usize),
    /// A relay comes back with an empty disk.
    Wipe(usize),
    /// The catalog comes back empty, perhaps along with a relay.
    Lose(Option<usize>),
    /// It comes back as it was so many seconds before it failed.
    PutBack(usize),
}

/// One take, and viewers that each move once.
pub struct Call {
    take: TakeId,
    pub during: Range<u64>,
    homes: [usize; 2],
    /// A viewer's id, a relay, when it watched there, and whether it then left the call.
    sessions: Vec<(u64, usize, Range<u64>, bool)>,
}

impl Call {
    pub fn draw(rng: &mut fastrand::Rng, take: u64, from_s: u64, relays: usize) -> Self {
        let (end_s, home) = (from_s + rng.u64(20..80), rng.usize(..relays));
        let mut sessions = Vec::new();
        for id in 10 * take..10 * take + 3 {
            let (joined_s, relay) = (rng.u64(from_s + 1..end_s - 10), rng.usize(..relays));
            let moved_s = rng.u64(joined_s + 1..end_s - 2);
            sessions.push((id, relay, joined_s..moved_s, false));
            sessions.push((id, (relay + 1) % relays, moved_s..rng.u64(moved_s + 1..=end_s), true));
        }
        let homes = [home, (home + 1) % relays];
        Self { take: TakeId(take), during: from_s..end_s, homes, sessions }
    }

    /// What a relay measures at one second.
    fn rows(&self, relay: usize, now_s: u64) -> Vec<Row> {
        let is_due = |it: &Range<u64>| it.contains(&now_s) && (now_s - it.start).is_multiple_of(5);
        let mut rows = Vec::new();
        if self.homes.contains(&relay) {
            rows.extend(
                is_due(&self.during).then_some(Row::Live { take: self.take, record: false }),
            );
            rows.extend((now_s == self.during.end).then_some(Row::Ended(self.take)));
        }
        for (id, _, during, leaves) in self.sessions.iter().filter(|it| it.1 == relay) {
            let is_last = now_s == during.end;
            if is_last || is_due(during) {
                let seconds = (now_s - during.start).checked_sub(1).map_or(0, |it| it % 5 + 1);
                rows.push(Row::Viewer(Reading {
                    id: ParticipantId(*id),
                    session: during.start,
                    next_s: if is_last { 0 } else { 5 },
                    left: is_last && *leaves,
                    watched_ms: 1000 * seconds,
                    counts: Counts { bytes: BYTES_A_SECOND * seconds, ..Counts::default() },
                    ..Reading::default()
                }));
            }
        }
        rows
    }
}

/// The store, and who can reach it.
#[derive(Default)]
struct Catalog {
    contents: MemoryStore,
    liveness: Liveness,
    is_down: bool,
    is_flaky: bool,
    /// Whether a rebuild waits for a relay that does not run.
    is_held_up: bool,
    partitioned: Option<usize>,
    /// The least and the greatest round trip from a relay.
    round_trip_ms: (u64, u64),
    /// It goes down after so many more requests.
    requests_left: Option<usize>,
    /// That count begins with the next write of a key that has this prefix.
    counts_from: Option<&'static str>,
}

/// Whether a transaction may write a key with this prefix.
fn puts(ops: &[Op], prefix: &str) -> bool {
    ops.iter().any(|op| match op {
        Op::Put(key, _) => key.starts_with(prefix),
        Op::If { then, .. } => puts(then, prefix),
        _ => false,
    })
}

/// Has a relay ask the catalog. The back end's relay is beside it.
async fn ask<T>(
    catalog: Arc<Mutex<Catalog>>,
    relay: Option<usize>,
    request: impl FnOnce(&mut Catalog) -> T,
) -> T {
    let (least_ms, most_ms) = catalog.lock().round_trip_ms;
    if relay.is_none() || most_ms == 0 {
        return request(&mut catalog.lock());
    }
    let one_way = Duration::from_millis(fastrand::u64(least_ms..=most_ms)) / 2;
    sleep(one_way).await;
    let answer = request(&mut catalog.lock());
    sleep(one_way).await;
    answer
}

impl Catalog {
    fn answers(&self, relay: Option<usize>) -> bool {
        !self.is_down && (relay.is_none() || relay != self.partitioned)
    }

    fn transact(&mut self, relay: Option<usize>, ops: &[Op]) -> Result<Applied, StoreError> {
        let (is_flaky, silence) = (self.is_flaky, || StoreError::Unavailable("no answer".into()));
        let is_lost = || is_flaky && fastrand::u8(..10) == 0;
        if !self.answers(relay) || is_lost() {
            return Err(silence());
        }
        let applied = self.contents.transact(ops);
        assert!(!matches!(applied, Err(StoreError::Invalid(_))), "{applied:?}");
        self.counts_from.take_if(|prefix| puts(ops, prefix));
        if let Some(left) = self.requests_left.filter(|_| self.counts_from.is_none()) {
            (self.requests_left, self.is_down) = (left.checked_sub(1), left == 0);
        }
        if is_lost() { Err(silence()) } else { applied }
    }
}

struct Relay {
    outbox: Arc<Outbox>,
    _tasks: JoinSet<()>,
}

pub struct Cluster {
    pub now_s: u64,
    pub calls: Vec<Call>,
    /// How many reports of other calls each relay sends in a second.
    pub other_reports: usize,
    /// When each began.
    pub faults: Vec<(u64, Fault)>,
    /// What a back end has that asks for the next events each second.
    pub followed: Vec<Event>,
    catalog: Arc<Mutex<Catalog>>,
    backups: Vec<MemoryStore>,
    relays: Vec<Option<Relay>>,
    /// When each relay last reached the catalog.
    heard_s: Vec<u64>,
    /// When which relay has counted how many bytes.
    counted: Vec<(u64, usize, u64)>,
    disks: TempDir,
    archive: EventArchive,
}

impl Cluster {
    pub fn new(seed: u64, relays: usize) -> Self {
        Self::with(seed, relays, EventArchive::default())
    }

    pub fn with(seed: u64, relays: usize, archive: EventArchive) -> Self {
        fastrand::seed(seed);
        let liveness =
            Liveness { epoch: Some(0), is_ready: true, disks: relays, ..Liveness::default() };
        let mut cluster = Self {
            now_s: 0,
            calls: Vec::new(),
            other_reports: 0,
            faults: Vec::new(),
            followed: Vec::new(),
            catalog: Arc::new(Mutex::new(Catalog { liveness, ..Catalog::default() })),
            backups: Vec::new(),
            relays: (0..relays).map(|_| None).collect(),
            heard_s: vec![0; relays],
            counted: Vec::new(),
            // Thousands of syncs would take minutes on a real disk.
            disks: TempDir::new_in("/dev/shm").or_else(|_| TempDir::new()).unwrap(),
            archive,
        };
        cluster.start_all();
        cluster
    }

    pub fn size(&self) -> usize {
        self.relays.len()
    }

    pub fn folder(&self, relay: usize) -> PathBuf {
        self.disks.path().join(relay.to_string())
    }

    /// A client of the store for a relay, or for the back end's relay, which is never cut off.
    pub fn connect(&self, relay: Option<usize>) -> (StoreClient, AskLiveness) {
        let (for_store, catalog) = (self.catalog.clone(), self.catalog.clone());
        let liveness: AskLiveness = Arc::new(move || {
            let read = move |it: &mut Catalog| {
                it.answers(relay).then(|| it.liveness.clone()).ok_or(io::Error::other("no answer"))
            };
            ask(catalog.clone(), relay, read).boxed()
        });
        let transact = move |ops: Vec<Op>| {
            ask(for_store.clone(), relay, move |it| it.transact(relay, &ops)).boxed()
        };
        (StoreClient::simulated_far(transact), liveness)
    }

    pub fn set_round_trip_ms(&mut self, least: u64, most: u64) {
        self.catalog.lock().round_trip_ms = (least, most);
    }

    /// Has the catalog be out of every relay's reach for so many seconds.
    pub async fn run_without_catalog(&mut self, seconds: u64) {
        self.catalog.lock().is_down = true;
        self.run(seconds).await;
        self.catalog.lock().is_down = false;
    }

    /// Loses the catalog so many requests after the next write of a key with this prefix.
    pub async fn lose_catalog_after(&mut self, prefix: &'static str, requests: usize) {
        {
            let mut catalog = self.catalog.lock();
            (catalog.counts_from, catalog.requests_left) = (Some(prefix), Some(requests));
        }
        let deadline_s = self.now_s + 300;
        while !self.catalog.lock().is_down {
            assert!(self.now_s < deadline_s, "nothing is written under {prefix}");
            self.run(1).await;
        }
        self.faults.push((self.now_s, Fault::Lose(None)));
        self.run(3).await;
        self.mend(Some(MemoryStore::default()));
    }

    /// Has the catalog be as it was so many seconds ago.
    pub fn put_catalog_back(&mut self, age_s: usize) {
        let backup = self.strike(Fault::PutBack(age_s));
        self.mend(backup);
    }

    pub fn start_all(&mut self) {
        for relay in 0..self.relays.len() {
            if self.relays[relay].is_none() {
                self.relays[relay] = Some(self.start(relay));
            }
        }
    }

    fn start(&self, relay: usize) -> Relay {
        let ((store, liveness), folder) = (self.connect(Some(relay)), self.folder(relay));
        let outbox = Arc::new(Outbox::open(relay as u32, Some(folder.clone())));
        outbox.push(Report { is_first: true, ..report(relay as u32, date_ms(), &[]) });
        let own = (relay as u32, (relay % 2).to_string());
        let copier = Copier::new(store.clone(), liveness.clone(), own, Some(folder.join("events")));
        let archivist = Archivist::new(store.clone(), liveness.clone(), self.archive.clone());
        let keeper = Keeper::new(store.clone(), Arc::new(Closed(false)), liveness);
        let sender = outbox.clone();
        let sending = async move {
            loop {
                sender.send(&store).await.ok();
                sender.keep().unwrap();
                sleep(SECOND).await;
            }
        };
        let mut tasks = JoinSet::new();
        tasks.spawn(out_of_step(copier.run(self.archive.clone(), Duty::always())));
        tasks.spawn(out_of_step(keeper.run(self.archive.clone(), Duty::always())));
        tasks.spawn(out_of_step(sending));
        tasks.spawn(async { match archivist.run(Duty::always()).await {} });
        Relay { outbox, _tasks: tasks }
    }

    pub fn kill(&mut self, relay: usize) {
        self.relays[relay] = None;
    }

    /// Stops a relay in order, and starts it again.
    pub fn restart(&mut self, relay: usize) {
        self.relays[relay].take().unwrap().outbox.keep_all().unwrap();
        self.start_all();
    }

    /// Stops all relays in order, and starts them on an empty catalog.
    pub fn move_catalog(&mut self) {
        self.relays.iter_mut().for_each(|it| it.take().unwrap().outbox.keep_all().unwrap());
        self.mend(Some(MemoryStore::default()));
        self.start_all();
    }

    pub fn hold_up_rebuilds(&mut self, is_held_up: bool) {
        self.catalog.lock().is_held_up = is_held_up;
    }

    pub fn give_up(&mut self, relay: usize) {
        let liveness = &mut self.catalog.lock().liveness;
        liveness.gone.insert(RelayId(relay as u32));
        liveness.disks -= 1;
    }

    pub async fn run(&mut self, seconds: u64) {
        for _ in 0..seconds {
            self.measure();
            self.audit();
            self.backups.push(self.catalog.lock().contents.clone());
            // It does not wait for a rebuild, since that would take time from the others.
            let after = self.followed.last().map_or("", |it| &it.id);
            let page = self.read(after).now_or_never();
            self.followed.extend(page.and_then(Result::ok).into_iter().flat_map(|it| it.0));
            sleep(SECOND).await;
            self.now_s += 1;
        }
    }

    fn measure(&mut self) {
        for (number, relay) in self.relays.iter().enumerate() {
            for relay in relay.iter().cycle().take(self.other_reports) {
                relay.outbox.push(report(number as u32, date_ms(), &[]));
            }
            let rows = Vec::from_iter(self.calls.iter().flat_map(|it| it.rows(number, self.now_s)));
            let Some(relay) = relay.as_ref().filter(|_| !rows.is_empty()) else { continue };
            let bytes = |row: &Row| if let Row::Viewer(it) = row { it.counts.bytes } else { 0 };
            self.counted.push((self.now_s, number, rows.iter().map(bytes).sum()));
            relay.outbox.push(report(number as u32, date_ms(), &rows));
        }
    }

    /// Does what the catalog's heartbeats, audit and rebuild do.
    fn audit(&mut self) {
        let mut catalog = self.catalog.lock();
        let is_silent = catalog.is_down || catalog.contents.is_full;
        for (relay, heard_s) in self.heard_s.iter_mut().enumerate() {
            if self.relays[relay].is_some() && catalog.answers(Some(relay)) || is_silent {
                *heard_s = self.now_s;
            }
        }
        let Catalog { liveness, is_held_up, .. } = &mut *catalog;
        let is_held_up = *is_held_up;
        let all =
            (0..self.relays.len() as u32).map(RelayId).filter(|it| !liveness.gone.contains(it));
        let is_down = |it: &RelayId| self.heard_s[it.0 as usize] + DOWN_AFTER_S <= self.now_s;
        let (down, running): (BTreeSet<_>, _) = all.partition(is_down);
        liveness.is_ready |= down.is_empty() && !is_silent && !is_held_up;
        (liveness.down, liveness.running) = (down, running);
    }

    /// Runs with a fault for so many seconds, and then until the cluster has its copies again.
    pub async fn suffer(&mut self, fault: Fault, seconds: u64) {
        self.faults.push((self.now_s, fault));
        // It strikes at any moment of a second.
        let early = SECOND.mul_f64(fastrand::f64());
        self.measure();
        sleep(early).await;
        let backup = self.strike(fault);
        sleep(SECOND - early).await;
        self.now_s += 1;
        self.run(seconds).await;
        if let Fault::Wipe(relay) | Fault::Lose(Some(relay)) = fault {
            fs::remove_dir_all(self.folder(relay)).unwrap();
        }
        self.mend(backup);
        self.start_all();
        self.run(5).await;
    }

    /// Returns what the store will come back with, if not with what it has.
    fn strike(&mut self, fault: Fault) -> Option<MemoryStore> {
        if let Fault::Crash(relay) | Fault::Wipe(relay) | Fault::Lose(Some(relay)) = fault {
            self.kill(relay);
        }
        let mut catalog = self.catalog.lock();
        catalog.is_down = matches!(fault, Fault::Lose(_) | Fault::PutBack(_));
        match fault {
            Fault::Partition(relay) => catalog.partitioned = Some(relay),
            Fault::Flaky => catalog.is_flaky = true,
            Fault::Full => catalog.contents.is_full = true,
            Fault::Crash(_) | Fault::Wipe(_) => {}
            Fault::Lose(_) => return Some(MemoryStore::default()),
            Fault::PutBack(age_s) => {
                return Some(self.backups[self.backups.len().saturating_sub(age_s)].clone());
            }
        }
        None
    }

    fn mend(&mut self, backup: Option<MemoryStore>) {
        let mut catalog = self.catalog.lock();
        if let Some(backup) = backup {
            catalog.contents = backup;
            (catalog.liveness.epoch, catalog.liveness.is_ready) = (Some(self.now_s), false);
        }
        (catalog.is_down, catalog.is_flaky, catalog.partitioned) = Default::default();
        catalog.contents.is_full = false;
    }

    async fn read(&self, after: &str) -> io::Result<(Vec<Event>, bool)> {
        self.read_of(None, after).await
    }

    /// What the API gives of one call or of all after an id, and whether that may be short.
    pub async fn read_of(
        &self,
        call: Option<CallName>,
        after: &str,
    ) -> io::Result<(Vec<Event>, bool)> {
        let (store, liveness) = self.connect(None);
        let log = EventLog { store, liveness, archive: self.archive.clone() };
        let mut reader = log.read(Query::events(call), after).await?;
        Ok((reader.page(1000, || false).await?, reader.may_be_short()))
    }

    /// What the API gives a back end that begins now, and whether that may be short.
    pub async fn read_all(&self) -> io::Result<(Vec<Event>, bool)> {
        self.read("").await
    }

    /// The true live seconds and participants' seconds, and the bytes that relays have counted.
    pub fn owed(&self) -> [f64; 3] {
        let length = |it: &Range<u64>| it.end - it.start;
        let live = self.calls.iter().map(|it| length(&it.during)).sum();
        let watched = self.calls.iter().flat_map(|it| &it.sessions).map(|it| length(&it.2)).sum();
        [live, watched, self.counted.iter().map(|it| it.2).sum()].map(|it: u64| it as f64)
    }

    /// Those bytes, less what a relay had counted within two seconds of its death.
    pub fn bytes_surely_kept(&self) -> f64 {
        let is_at_risk = |at_s: u64, relay| {
            self.faults.iter().any(|&(struck_s, fault)| {
                matches!(fault, Fault::Crash(it) | Fault::Wipe(it) | Fault::Lose(Some(it)) if it == relay)
                    && (at_s..=at_s + 2).contains(&struck_s)
            })
        };
        self.counted.iter().filter(|it| !is_at_risk(it.0, it.1)).map(|it| it.2 as f64).sum()
    }
}

/// Begins a task at some moment of the next second.
async fn out_of_step(task: impl Future<Output = std::convert::Infallible>) {
    sleep(SECOND.mul_f64(fastrand::f64())).await;
    task.await;
}
