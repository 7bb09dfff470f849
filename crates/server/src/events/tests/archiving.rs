//! Events and ledgers in an archive, while that fails too.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::time::Duration;

use panorelay_control::events::event::EventKind;
use panorelay_control::events::minute::Minute;
use parking_lot::Mutex;

use super::cluster::{Call, Cluster, Fault};
use super::copying::{assert_exact, assert_nothing_taken_back, film, of_any_kind, of_catalog};
use super::*;
use crate::events::archivist::Archivist;
use crate::events::lease::Lease;
use crate::events::log::{DELIVERED, Span};
use crate::events::objects::{Objects, Reply};
use crate::events::{Class, EventLog, Query};

const SEEDS: u64 = 100;
const DAY_MS: u64 = 86_400_000;

/// An archive in memory.
#[derive(Default)]
pub struct Bucket {
    pub objects: Mutex<BTreeMap<String, Vec<u8>>>,
    pub is_down: Mutex<bool>,
}

impl Bucket {
    fn answer<T: Send + 'static>(
        &self,
        act: impl FnOnce(&mut BTreeMap<String, Vec<u8>>) -> T,
    ) -> Reply<'_, T> {
        let answer = (!*self.is_down.lock()).then(|| act(&mut self.objects.lock()));
        Box::pin(std::future::ready(answer.ok_or(io::Error::other("it did not answer"))))
    }

    fn count(&self, folder: &str) -> usize {
        self.objects.lock().keys().filter(|it| it.starts_with(folder)).count()
    }
}

impl Objects for Bucket {
    fn is_writable(&self) -> BoxFuture<'_, bool> {
        Box::pin(async { true })
    }

    fn read(&self, path: String) -> Reply<'_, Option<Vec<u8>>> {
        self.answer(|all| all.get(&path).cloned())
    }

    fn list(&self, folder: String) -> Reply<'_, Vec<String>> {
        self.answer(|all| {
            let inside = all.keys().filter_map(|it| it.strip_prefix(&folder)?.strip_prefix('/'));
            let mut names =
                Vec::from_iter(inside.filter_map(|it| Some(it.split('/').next()?.to_owned())));
            names.dedup();
            names
        })
    }

    fn write(&self, objects: Vec<(String, Vec<u8>)>) -> Reply<'_, ()> {
        Box::pin(async move {
            // Relays and the catalog can fail in the middle of a batch.
            tokio::time::sleep(Duration::from_millis(fastrand::u64(..300))).await;
            self.answer(|all| all.extend(objects)).await
        })
    }

    fn remove(&self, paths: Vec<String>) -> Reply<'_, ()> {
        self.answer(|all| paths.iter().for_each(|it| _ = all.remove(it)))
    }
}

/// Every snapshot goes there, and all events but the last few.
fn archive() -> (Arc<Bucket>, EventArchive) {
    let bucket = Arc::<Bucket>::default();
    (bucket.clone(), EventArchive { objects: bucket, batch_bytes: 700, snapshot_bytes: 0 })
}

/// Takes the archive down now and then for the first minutes.
fn unsteady(seed: u64) -> (Arc<Bucket>, EventArchive) {
    let ((bucket, archive), mut rng) = (archive(), fastrand::Rng::with_seed(seed));
    let failing = bucket.clone();
    tokio::spawn(async move {
        for is_down in [true, false].repeat(3) {
            tokio::time::sleep(Duration::from_millis(rng.u64(..50_000))).await;
            *failing.is_down.lock() = is_down;
        }
    });
    (bucket, archive)
}

#[tokio::test(start_paused = true)]
async fn no_fault_of_the_catalog_or_the_archive_changes_the_bill_or_takes_back_an_event() {
    for seed in 0..SEEDS {
        let (bucket, archive) = unsteady(seed);
        let cluster =
            film(Cluster::with(seed, 1 + seed as usize % 5, archive), seed, of_catalog).await;
        assert_exact(&cluster, seed).await;
        for call in BTreeSet::from_iter(cluster.followed.iter().map(|it| &it.call)) {
            let (_, may_be_short) = cluster.read_of(Some(call.clone()), "").await.unwrap();
            assert!(!may_be_short, "seed {seed}");
        }
        assert!(bucket.count("all/") > 0 && bucket.count("ledgers/") <= 3, "seed {seed}");
    }
}

#[tokio::test(start_paused = true)]
async fn relays_that_die_while_the_archive_is_down_take_back_no_event() {
    for seed in 0..SEEDS {
        let cluster = Cluster::with(seed, 2 + seed as usize % 4, unsteady(seed).1);
        assert_nothing_taken_back(&film(cluster, seed, of_any_kind).await, seed).await;
    }
}

#[tokio::test(start_paused = true)]
async fn events_go_on_from_a_relays_copy_when_the_keeper_dies_and_the_archive_is_down_or_empty() {
    for is_emptied in [false, true] {
        let (bucket, archive) = archive();
        let mut cluster = Cluster::with(0, 3, EventArchive { batch_bytes: 1 << 20, ..archive });
        cluster.calls.push(Call::draw(&mut fastrand::Rng::with_seed(0), 1, 10, 3));
        cluster.run(8).await;
        assert_eq!(bucket.count("ledgers/"), 1);
        match is_emptied {
            true => bucket.objects.lock().clear(),
            false => *bucket.is_down.lock() = true,
        }
        (0..3).for_each(|relay| cluster.kill(relay));
        cluster.suffer(Fault::Crash(0), 0).await;
        cluster.run(100).await;
        assert_exact(&cluster, 0).await;
    }
}

#[tokio::test(start_paused = true)]
async fn the_archives_events_outlast_the_catalog_and_every_disk() {
    let mut cluster = Cluster::with(0, 3, archive().1);
    cluster.calls.push(Call::draw(&mut fastrand::Rng::with_seed(0), 1, 5, 3));
    cluster.run(120).await;
    (0..3).for_each(|relay| cluster.kill(relay));
    (0..3).for_each(|relay| std::fs::remove_dir_all(cluster.folder(relay).join("events")).unwrap());
    cluster.suffer(Fault::Lose(None), 5).await;
    cluster.run(30).await;
    let (events, may_be_short) = cluster.read_all().await.unwrap();
    assert!(may_be_short && !events.is_empty() && cluster.followed.starts_with(&events));
}

/// A log with an archivist, to which a test adds events as a keeper would.
struct Shelf {
    log: EventLog,
    bucket: Arc<Bucket>,
    span: Span,
    lease: Lease,
    all: Vec<Event>,
}

impl Shelf {
    async fn new() -> Self {
        let contents = Mutex::new(MemoryStore::default());
        let store = StoreClient::simulated(move |ops| contents.lock().transact(&ops));
        let ((bucket, archive), mut lease) = (archive(), Lease::new("test"));
        let archive = EventArchive { batch_bytes: 4000, ..archive };
        lease.renew(&store, Vec::new()).await.unwrap();
        tokio::spawn(
            Archivist::new(store.clone(), diskless(), archive.clone()).run(Duty::always()),
        );
        let log = EventLog { store, liveness: diskless(), archive };
        Self { log, bucket, span: Span::default(), lease, all: Vec::new() }
    }

    /// Adds a day of events and minutes, of calls that are not equally busy, and lets them move and expire.
    async fn add_day(&mut self, day: u64) {
        let event = |nth: u64| {
            let time_ms = day * DAY_MS + nth * 600_000;
            let kind = match nth % 3 {
                0 => EventKind::Minute(Minute::default()),
                1 => EventKind::Started { record: false, resumed: false },
                _ => EventKind::CameraLost,
            };
            let call = format!("site{}", (nth + 1).trailing_zeros()).parse().unwrap();
            // Some are told long after they have happened.
            let late_ms = if nth.is_multiple_of(50) { DAY_MS } else { 0 };
            Event { id: Event::id_of(time_ms * 1000), time_ms: time_ms - late_ms, call, kind }
        };
        let events = Vec::from_iter((0..144).map(event));
        self.span.append(&self.log.store, &self.lease, &events).await.unwrap();
        self.all.extend(events);
        self.settle(day).await;
    }

    async fn settle(&mut self, day: u64) {
        publish(&self.log.store).await;
        for _ in 0..60 {
            self.span.trim(&self.log.store, &self.lease, (day + 1) * DAY_MS).await.unwrap();
            tokio::time::sleep(Duration::from_secs(1)).await;
        }
    }

    /// All that a back end gets in pages of some size, and whether the first may be short.
    async fn read(&self, query: Query, limit: usize) -> (Vec<Event>, bool) {
        let (mut all, mut after, mut may_be_short) = (Vec::new(), String::new(), false);
        loop {
            let mut reader = self.log.read(query.clone(), &after).await.unwrap();
            all.extend(reader.page(limit, || false).await.unwrap());
            may_be_short |= reader.may_be_short();
            if reader.is_done() {
                return (all, may_be_short);
            }
            after = reader.through;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn thirty_days_are_read_by_call_and_by_time_while_the_catalog_stays_small() {
    let (mut shelf, mut rng) = (Shelf::new().await, fastrand::Rng::with_seed(0));
    for day in 100..140 {
        shelf.add_day(day).await;
        assert!(shelf.span.all_bytes() <= 6000);
    }
    let (kept, may_be_short) = shelf.read(Query::events(None), 1000).await;
    let first_ms = kept[0].id.parse::<u64>().unwrap() / 1000;
    assert!(may_be_short && (109 * DAY_MS..110 * DAY_MS + 1_200_000).contains(&first_ms));
    assert!(shelf.bucket.count("all/0000108") == 0 && shelf.bucket.count("all/0000111") > 0);

    for _ in 0..50 {
        let call = rng.bool().then(|| format!("site{}", rng.u8(..7)).parse().unwrap());
        let from_ms = rng.u64(111 * DAY_MS..140 * DAY_MS);
        let to_ms = from_ms + rng.u64(..3 * DAY_MS);
        let mut query = Query { from_ms, to_ms, ..Query::events(call.clone()) };
        if call.is_some() {
            query.classes = [&[Class::Run][..], &[Class::Minute], query.classes][rng.usize(..3)];
        }
        let is_wanted = |it: &&Event| {
            call.as_ref().is_none_or(|call| *call == it.call)
                && (from_ms..to_ms).contains(&it.time_ms)
                && query.classes.contains(&Class::of(it))
        };
        let expected = Vec::from_iter(shelf.all.iter().filter(is_wanted).cloned());
        assert_eq!(shelf.read(query, rng.usize(1..200)).await, (expected, false));
    }
}

#[tokio::test(start_paused = true)]
async fn a_call_of_which_the_archive_has_nothing_is_read_while_that_is_down() {
    let mut shelf = Shelf::new().await;
    for day in 100..103 {
        shelf.add_day(day).await;
    }
    let (id, kind) = (Event::id_of(103 * DAY_MS * 1000), EventKind::CameraLost);
    let new = vec![Event { id, time_ms: 103 * DAY_MS, call: "new".parse().unwrap(), kind }];
    *shelf.bucket.is_down.lock() = true;
    shelf.span.append(&shelf.log.store, &shelf.lease, &new).await.unwrap();
    publish(&shelf.log.store).await;
    assert_eq!(shelf.read(Query::events("new".parse().ok()), 10).await, (new, false));
    let mut old = shelf.log.read(Query::events("site0".parse().ok()), "").await.unwrap();
    assert!(old.page(10, || false).await.is_err());
}

#[tokio::test(start_paused = true)]
async fn the_archive_keeps_what_the_webhook_lacks_and_a_lost_object_is_noticed() {
    let mut shelf = Shelf::new().await;
    stored::write(&shelf.log.store, stored::put(DELIVERED, &"")).await.unwrap();
    shelf.add_day(100).await;
    shelf.settle(200).await;
    let (events, may_be_short) = shelf.read(Query::events(None), 1000).await;
    assert!(events.len() == 96 && !may_be_short);

    let piece =
        shelf.bucket.objects.lock().keys().filter(|it| it.starts_with("all/")).nth(1).cloned();
    shelf.bucket.objects.lock().remove(&piece.unwrap());
    let (rest, may_be_short) = shelf.read(Query::events(None), 1000).await;
    assert!(rest.len() < 96 && rest.last() == events.last() && may_be_short);
}

#[tokio::test(start_paused = true)]
async fn any_lost_object_of_a_call_is_noticed_and_the_catalog_forgets_calls_that_have_expired() {
    let mut shelf = Shelf::new().await;
    shelf.add_day(100).await;
    for call in (0..7).map(|nth| format!("site{nth}")) {
        let query = Query::events(Some(call.parse().unwrap()));
        let (all, folder) = (shelf.bucket.objects.lock().clone(), format!("calls/{call}/"));
        let own = Vec::from_iter(all.keys().filter(|it| it.starts_with(&folder)));
        assert!(!own.is_empty() && !shelf.read(query.clone(), 1000).await.1, "{call}");
        for lost in own.chunks(1).chain([&own[..]]) {
            shelf.bucket.objects.lock().retain(|path, _| !lost.contains(&path));
            assert!(shelf.read(query.clone(), 1000).await.1, "{lost:?}");
            shelf.bucket.objects.lock().clone_from(&all);
        }
    }
    shelf.settle(200).await;
    let keys = stored::list(&shelf.log.store, "archived-events/", Revision::ABSENT).await.unwrap();
    assert_eq!((keys.len(), shelf.bucket.count("calls/")), (0, 0));
}

#[tokio::test(start_paused = true)]
async fn a_calls_lost_objects_are_noticed_after_a_loss_of_the_catalog_too() {
    let (bucket, archive) = archive();
    let mut cluster = Cluster::with(0, 3, archive);
    cluster.calls.push(Call::draw(&mut fastrand::Rng::with_seed(0), 1, 5, 3));
    cluster.run(120).await;
    let (call, all) = (Some(cluster.followed[0].call.clone()), bucket.objects.lock().clone());
    bucket.objects.lock().retain(|path, _| !path.starts_with("calls/"));
    cluster.suffer(Fault::Lose(None), 5).await;
    for _ in 0..30 {
        let read = cluster.read_of(call.clone(), "").await;
        assert!(read.ok().is_none_or(|(_, may_be_short)| may_be_short));
        cluster.run(1).await;
    }
    let (rest, may_be_short) = cluster.read_of(call.clone(), "").await.unwrap();
    assert!(rest.len() < cluster.followed.len() && may_be_short);
    bucket.objects.lock().extend(all);
    assert_eq!(cluster.read_of(call, "").await.unwrap(), (cluster.followed.clone(), false));
}

#[tokio::test(start_paused = true)]
async fn without_an_archive_minutes_make_room_and_no_event_does() {
    let mut shelf = Shelf::new().await;
    *shelf.bucket.is_down.lock() = true;
    shelf.span.minute_bytes = (64 << 20) - 3000;
    shelf.add_day(100).await;
    let query =
        Query { classes: &[Class::Minute], ..Query::events(Some("site0".parse().unwrap())) };
    let (minutes, _) = shelf.read(query, 1000).await;
    assert!(
        (1..24).contains(&minutes.len()) && minutes.last() == shelf.all.get(138),
        "{minutes:?}"
    );
    let (events, may_be_short) = shelf.read(Query::events(None), 1000).await;
    assert!(events.len() == 96 && !may_be_short);
}
