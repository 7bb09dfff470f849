//! What a busy cluster's events take in the catalog and in the archive.
//!
//! `LOAD_VIEWERS=300000 LOAD_SECONDS=900 cargo test -p panorelay-server events::tests::load -- --nocapture` has the
//! size of the target.

use std::time::{Duration, Instant};

use panorelay_control::events::reports::batches;
use panorelay_control::usage::CameraSample;
use parking_lot::Mutex;

use super::archiving::Bucket;
use super::*;
use crate::events::archivist::Archivist;
use crate::events::host::date_ms;
use crate::events::outbox::Outbox;
use crate::events::{EventLog, Query};

const STAY_S: u64 = 1800;
const READ_EVERY_S: u64 = 60;
const VIEWERS_A_RELAY: u64 = 2000;

fn setting(name: &str, default: u64) -> u64 {
    std::env::var(name).map_or(default, |it| it.parse().unwrap())
}

/// What a relay sees at one second. There is a call for each 100 places, and the first has a third of them.
/// Each place has a new viewer every half hour.
fn rows(relay: u64, places: u64, now_s: u64, rng: &mut fastrand::Rng) -> Vec<(CallName, Row)> {
    let (calls, relays) = (places / 100, places / VIEWERS_A_RELAY);
    let name = |call: u64| format!("site-{call}").parse::<CallName>().unwrap();
    let mut rows = Vec::new();
    for call in (relay..calls).step_by(relays as usize).filter(|_| now_s.is_multiple_of(5)) {
        let sample =
            CameraSample { width: 3840, lag_ms: Some(rng.u64(..200)), problems: Vec::new() };
        rows.extend([LIVE, Row::Camera(sample)].map(|row| (name(call), row)));
    }
    let first = relay * VIEWERS_A_RELAY;
    for place in
        (first..first + VIEWERS_A_RELAY).filter(|it| (it + now_s).is_multiple_of(READ_EVERY_S))
    {
        let call = name(if place.is_multiple_of(3) { 0 } else { place % calls });
        let age_s = now_s + place * 61 % STAY_S / READ_EVERY_S * READ_EVERY_S;
        let mut read = |generation: u64, watched_s: u64, left: bool| {
            let id = generation * places + place;
            let counts = Counts {
                bytes: watched_s * rng.u64(200_000..800_000),
                packets: watched_s * rng.u64(200..700),
                lost_packets: rng.u64(..=watched_s),
                ..Counts::default()
            };
            let reading = Reading {
                id: ParticipantId(id),
                session: id,
                viewer: Some(format!("user-{:08x}", id.wrapping_mul(2_654_435_761) as u32)),
                next_s: if left { 0 } else { READ_EVERY_S },
                left,
                watched_ms: 1000 * watched_s,
                sharpness: [rng.u64(..=12 * watched_s), 12 * watched_s],
                counts,
                ..Reading::default()
            };
            rows.push((call.clone(), Row::Viewer(reading)));
        };
        let (generation, is_first) = (age_s / STAY_S, now_s < READ_EVERY_S);
        let is_new = is_first || age_s % STAY_S < READ_EVERY_S;
        if is_new && !is_first {
            read(generation - 1, READ_EVERY_S, true);
        }
        read(generation, if is_new { 0 } else { READ_EVERY_S }, false);
    }
    rows
}

#[tokio::test(start_paused = true)]
async fn the_catalog_keeps_neither_the_stays_under_way_nor_the_old_events_of_a_busy_cluster() {
    let (places, seconds) = (setting("LOAD_VIEWERS", 20_000), setting("LOAD_SECONDS", 400));
    let (contents, bucket) =
        (Arc::new(Mutex::new(MemoryStore::default())), Arc::<Bucket>::default());
    let shared = contents.clone();
    let store = StoreClient::simulated(move |ops| shared.lock().transact(&ops));
    let archive = EventArchive::new(bucket.clone());
    let archive =
        EventArchive { batch_bytes: archive.batch_bytes / 300_000 * places as usize, ..archive };
    let keeper = Keeper::new(store.clone(), Arc::new(Closed(false)), diskless());
    tokio::spawn(keeper.run(archive.clone(), Duty::always()));
    tokio::spawn(Archivist::new(store.clone(), diskless(), archive.clone()).run(Duty::always()));
    let outboxes =
        Vec::from_iter((0..places / VIEWERS_A_RELAY).map(|it| Outbox::open(it as u32, None)));

    let prefixes = ["ledger/", "reports/", "events/"];
    let (mut rng, mut most, mut busy) = (fastrand::Rng::with_seed(0), [0; 3], Duration::ZERO);
    for now_s in 0..seconds {
        for (relay, outbox) in (0..).zip(&outboxes) {
            let reports = batches(rows(relay, places, now_s, &mut rng)).into_iter();
            reports.for_each(|rows| outbox.push(Report::of(relay as u32, date_ms(), rows)));
            outbox.send(&store).await.unwrap();
        }
        publish(&store).await;
        let began = Instant::now();
        tokio::time::sleep(Duration::from_secs(1)).await;
        busy += began.elapsed();
        for (most, prefix) in most.iter_mut().zip(prefixes) {
            let contents = contents.lock();
            let entries = contents.entries().filter(|it| it.key.starts_with(prefix));
            *most = entries.map(|it| it.value.len()).sum::<usize>().max(*most);
        }
    }

    let log = EventLog { store, liveness: diskless(), archive: archive.clone() };
    let (mut reader, mut joined) = (log.read(Query::events(None), "").await.unwrap(), Vec::new());
    while let Some(events) = reader.next().await.unwrap() {
        for event in
            events.iter().map(|it| json!(it)).filter(|it| it["type"] == "participants.joined")
        {
            joined.extend(
                event["participants"].as_array().unwrap().iter().map(|it| it["id"].as_u64()),
            );
        }
    }
    let objects = bucket.objects.lock();
    let archived = ["ledgers/", "all/", "calls/"].map(|folder| {
        objects.iter().filter(|it| it.0.starts_with(folder)).map(|it| it.1.len()).sum::<usize>()
    });
    println!("In the catalog at most, {prefixes:?}: {most:?} bytes");
    println!("In the archive, the ledger, all events and the calls': {archived:?} bytes");
    println!(
        "{} stays; the keeper and the archivist took {:?} a second",
        joined.len(),
        busy / seconds as u32
    );
    assert!(archived[0] > archive.snapshot_bytes && most[0] < archive.snapshot_bytes + 1000);
    assert!(archived[1] > 0 && most[2] < 3 * archive.batch_bytes && !reader.may_be_short());
    let count = joined.len();
    joined.sort_unstable();
    joined.dedup();
    assert!(joined.len() == count && count as u64 > places);
}
