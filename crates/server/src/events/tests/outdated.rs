//! A program of an earlier release is shut out of the events, and what it serves is still billed.

use std::time::Duration;

use panorelay_proto::member::RelayId;
use panorelay_store::Op;
use parking_lot::Mutex;
use tokio::time::sleep;

use super::*;
use crate::events::copies::Copies;
use crate::events::host::date_ms;
use crate::events::lease::Lease;
use crate::events::log::{SPAN, Span};
use crate::events::outbox::Outbox;

/// What releases 0.4 and 0.5 require of the span.
#[derive(Debug, serde::Deserialize)]
struct FormerSpan {
    #[serde(rename = "bytes")]
    _bytes: usize,
}

async fn read_as_former(store: &StoreClient) -> std::io::Result<Option<FormerSpan>> {
    stored::value(stored::get(store, SPAN).await?.as_ref())
}

/// A catalog that an earlier release has used.
async fn former_catalog() -> StoreClient {
    let contents = Mutex::new(MemoryStore::default());
    let store = StoreClient::simulated(move |ops| contents.lock().transact(&ops));
    let span = json!({"removed": "", "last": Event::id_of(7), "bytes": 300});
    stored::write(&store, stored::put(SPAN, &span)).await.unwrap();
    publish(&store).await;
    assert!(read_as_former(&store).await.is_ok());
    store
}

fn start_keeper(store: &StoreClient) {
    let keeper = Keeper::new(store.clone(), Arc::new(Closed(false)), diskless());
    tokio::spawn(keeper.run(EventArchive::default(), Duty::always()));
}

/// Appends a report as release 0.4 does. Without a relay it is a tick, which takes the lease.
async fn report_as_former(store: &StoreClient, mut report: Value) {
    let lease = stored::revision(stored::get(store, KEEPER).await.unwrap().as_ref());
    (report["time_ms"], report["waited_ms"]) = (json!(date_ms()), json!(0));
    let ops = match report["relay"].is_null() {
        true => vec![
            stored::put(reports::tick_key(lease), &report),
            Op::Put(KEEPER.into(), b"2".into()),
        ],
        false => vec![stored::put(format!("{}{}", reports::part(lease), date_ms()), &report)],
    };
    stored::transact(store, ops).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn the_first_report_of_this_release_shuts_out_a_keeper_that_is_at_work() {
    let (store, mut former) = (former_catalog().await, Lease::new(KEEPER));
    assert!(former.renew(&store, Vec::new()).await.unwrap());
    let outbox = Outbox::open(1, None);
    outbox.push(report(1, date_ms(), &[]));
    outbox.send(&store).await.unwrap();
    assert!(former.write(&store, Vec::new()).await.is_err());
    let refusal = read_as_former(&store).await.unwrap_err().to_string();
    assert!(refusal.contains("upgrade this program"), "{refusal}");
    let span = Span::read(&store).await.unwrap();
    assert_eq!((span.all_bytes(), span.last), (300, Event::id_of(7)));
}

#[tokio::test(start_paused = true)]
async fn a_relay_that_keeps_taking_the_lease_changes_no_bill() {
    let store = former_catalog().await;
    report_as_former(&store, json!({"relay": 1, "calls": {}})).await;
    start_keeper(&store);
    sleep(Duration::from_millis(1500)).await;
    assert!(read_as_former(&store).await.is_err());
    for second in 0..=40 {
        let rows = match second {
            20 => vec![ENDED, viewer(7, 0, true, 1)],
            0..20 if second % 5 == 0 => vec![LIVE, viewer(7, 5, false, 10)],
            _ => Vec::new(),
        };
        let loss = (second == 3).then(|| json!({"catalog": {"last_id": 7}}));
        report_as_former(&store, json!({"relay": 1, "calls": {"hall": rows}, "loss": loss})).await;
        report_as_former(&store, json!({"relay": null, "calls": {}})).await;
        sleep(Duration::from_secs(1)).await;
    }
    let events = without_minutes(log::read(&store, None, "", 100).await.unwrap());
    assert_eq!(types(&events), USUAL);
    let usage = &json!(events[3])["usage"];
    assert!(usage["bytes"] == 41 && usage["may_be_short"].is_null(), "{usage}");
    assert!((usage["participant_seconds"].as_f64().unwrap() - 20.0).abs() < 0.1, "{usage}");
}

#[tokio::test(start_paused = true)]
async fn a_new_epoch_waits_for_a_relay_unless_its_release_keeps_no_copy() {
    let store = former_catalog().await;
    let running = [0, 1].map(RelayId).into();
    let liveness = Liveness { epoch: Some(2), is_ready: true, running, ..Liveness::default() };
    let answer = liveness.clone();
    let ask: AskLiveness = Arc::new(move || Box::pin(std::future::ready(Ok(answer.clone()))));
    let copier = Copier::new(store.clone(), ask, (0, String::new()), None);
    tokio::spawn(copier.run(EventArchive::default(), Duty::always()));
    for (id, is_whole) in [(json!({"process": 1, "number": 1}), false), (Value::Null, true)] {
        report_as_former(&store, json!({"relay": 1, "calls": {}, "id": id})).await;
        sleep(Duration::from_secs(20)).await;
        assert_eq!(Copies::read(&store).await.unwrap().0.is_whole(&liveness), is_whole);
    }
}
