//! Reports and events on their way through disks, the catalog and the webhook.

use std::time::Duration;

use axum::http::StatusCode;
use panorelay_store::Op;
use tempfile::TempDir;

use super::*;
use crate::events::host::date_ms;
use crate::events::lease::Lease;
use crate::events::log::{DELIVERED, Span};
use crate::events::outbox::Outbox;
use crate::events::webhook::Webhook;
use panorelay_control::events::event::{CallUsage, EventKind};

struct Catalog {
    store: StoreClient,
    _server: StoreServer,
    _folder: TempDir,
}

impl Catalog {
    fn new() -> Self {
        let folder = tempfile::tempdir().unwrap();
        let server = StoreServer::start(folder.path()).unwrap();
        let store = StoreClient::local(folder.path(), || ()).unwrap();
        Self { store, _server: server, _folder: folder }
    }

    async fn send(&self, reports: impl IntoIterator<Item = Report>) {
        let outbox = Outbox::open(1, None);
        reports.into_iter().for_each(|it| outbox.push(it));
        outbox.send(&self.store).await.unwrap();
    }

    async fn write(&self, op: Op) {
        stored::transact(&self.store, vec![op]).await.unwrap();
    }

    /// All events, once a keeper has nothing left to do.
    async fn fold(&self, calls: Closed) -> Vec<Event> {
        publish(&self.store).await;
        let mut keeper = Keeper::new(self.store.clone(), Arc::new(calls), diskless());
        let reports = || stored::list(&self.store, reports::PREFIX, Revision::ABSENT);
        while !reports().await.unwrap().is_empty() {
            keeper.turn().await.unwrap();
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
        let mut events = Vec::<Event>::new();
        loop {
            let after = events.last().map_or("", |it| &it.id);
            match log::read(&self.store, None, after, 100).await.unwrap() {
                page if page.is_empty() => return without_minutes(events),
                page => events.extend(page),
            }
        }
    }

    /// Starts a back end, and a webhook that posts to it.
    async fn post_to(&self, back_end: axum::Router) {
        publish(&self.store).await;
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("http://{}/", listener.local_addr().unwrap());
        tokio::spawn(axum::serve(listener, back_end).into_future());
        let secret = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&secret, "A".repeat(32)).unwrap();
        tokio::spawn(Webhook::new(&url, secret.path()).unwrap().run(
            self.store.clone(),
            EventArchive::default(),
            Duty::always(),
        ));
    }

    async fn may_be_short(&self) -> bool {
        Span::read(&self.store).await.unwrap().may_be_short("")
    }

    /// Stores what 979a6056 did: a report and a tick for each second, and events at so many milliseconds.
    async fn leave_first_format(
        &self,
        began_ms: u64,
        seconds: &[Vec<Row>],
        told: Vec<(u64, EventKind)>,
    ) {
        for (nth, rows) in (0..).zip(seconds) {
            let key = format!("{}{nth:03}", reports::part(Revision::ABSENT));
            let time_ms = began_ms + 1000 * nth;
            let report = json!({"time_ms": time_ms, "relay": 1, "calls": {"hall": rows}});
            self.write(stored::put(&key, &report)).await;
            let tick = json!({"time_ms": time_ms + 500, "relay": null, "calls": {}});
            self.write(stored::put(key + "~", &tick)).await;
        }
        let event = |(ms, kind)| {
            let time_ms = began_ms + ms;
            Event { id: Event::id_of(time_ms * 1000), time_ms, call: "hall".parse().unwrap(), kind }
        };
        let mut lease = Lease::new("test");
        lease.renew(&self.store, Vec::new()).await.unwrap();
        let events = Vec::from_iter(told.into_iter().map(event));
        Span::default().append(&self.store, &lease, &events).await.unwrap();
    }

    /// Logs the events of a call at this date.
    async fn log_call(&self, time_ms: u64) -> (Span, Lease, Vec<Event>) {
        let (mut span, mut story) = (Span::default(), Story { time_ms, ..Story::default() });
        let mut lease = Lease::new("test");
        lease.renew(&self.store, Vec::new()).await.unwrap();
        story.says(1, &whole_call()).waits(5);
        span.append(&self.store, &lease, &story.events).await.unwrap();
        (span, lease, story.events)
    }
}

fn whole_call() -> [Row; 4] {
    [LIVE, viewer(7, 5, false, 10), viewer(7, 0, true, 1), ENDED]
}

fn minutes_ago(rows: &[Row]) -> Report {
    report(1, date_ms() - 300_000, rows)
}

#[tokio::test]
async fn reports_outlast_their_process_and_count_once_however_often_it_restarts() {
    let (catalog, folder) = (Catalog::new(), tempfile::tempdir().unwrap());
    let open = || Outbox::open(1, Some(folder.path().join("usage.d")));
    let first = open();
    whole_call().into_iter().for_each(|row| first.push(minutes_ago(&[row])));
    first.keep().unwrap();
    for _ in 0..2 {
        open().send(&catalog.store).await.unwrap();
    }
    let events = catalog.fold(Closed(false)).await;
    assert_eq!(types(&events), USUAL);
    assert!(json!(events[3])["usage"]["bytes"] == 11 && !catalog.may_be_short().await);
}

#[tokio::test]
async fn a_relay_notices_that_the_catalog_has_lost_its_reports_even_after_a_restart() {
    let (lost, empty, folder) = (Catalog::new(), Catalog::new(), tempfile::tempdir().unwrap());
    let open = || Outbox::open(1, Some(folder.path().into()));
    let first = open();
    first.push(minutes_ago(&whole_call()));
    first.send(&lost.store).await.unwrap();
    first.keep().unwrap();
    open().send(&empty.store).await.unwrap();
    assert!(empty.fold(Closed(false)).await.is_empty() && empty.may_be_short().await);
}

#[tokio::test]
async fn a_restored_folder_bills_nothing_again_to_a_catalog_that_was_lost() {
    for keep in [Outbox::keep, Outbox::keep_all] {
        let (lost, empty, folder) = (Catalog::new(), Catalog::new(), tempfile::tempdir().unwrap());
        let open = || Outbox::open(1, Some(folder.path().into()));
        let first = open();
        first.push(minutes_ago(&[]));
        first.send(&lost.store).await.unwrap();
        first.push(minutes_ago(&whole_call()));
        keep(&first).unwrap();
        first.send(&lost.store).await.unwrap();
        assert_eq!(types(&lost.fold(Closed(false)).await), USUAL);
        open().send(&empty.store).await.unwrap();
        assert!(empty.fold(Closed(false)).await.is_empty() && empty.may_be_short().await);
    }
}

#[tokio::test]
async fn reports_that_were_sent_are_repeated_from_a_copy_of_the_folder_only_once_the_catalog_had_them()
 {
    for (is_copy, has_seen_it) in [(true, false), (true, true), (false, false)] {
        let (lost, empty, folder) = (Catalog::new(), Catalog::new(), tempfile::tempdir().unwrap());
        let open = || Outbox::open(1, Some(folder.path().into()));
        let first = open();
        first.push(minutes_ago(&whole_call()));
        first.send(&lost.store).await.unwrap();
        first.keep_all().unwrap();
        if is_copy {
            let backup = tempfile::tempdir().unwrap();
            super::copying::copy(folder.path(), backup.path());
            std::fs::rename(backup.path().join("seen.json"), folder.path().join("seen.json"))
                .unwrap();
        }
        let second = open();
        if has_seen_it {
            second.send(&lost.store).await.unwrap();
        }
        second.send(&empty.store).await.unwrap();
        let entries = reports::page(&empty.store, "").await.unwrap().entries;
        let read = |value| serde_json::from_slice::<Report>(&super::super::packing::unpack(value));
        let is_repeated = entries.iter().any(|it| read(&it.value).is_ok_and(|it| it.rows() > 0));
        assert_eq!(is_repeated, has_seen_it || !is_copy);
    }
}

#[tokio::test]
async fn long_names_fit_in_reports_and_events() {
    let (catalog, viewer) = (Catalog::new(), Some("x".repeat(2800)));
    let row = |id| {
        Row::Viewer(Reading {
            id: ParticipantId(id),
            viewer: viewer.clone(),
            left: true,
            ..Reading::default()
        })
    };
    let rows = [LIVE].into_iter().chain((0..450).map(row)).chain([ENDED]);
    catalog
        .send(panorelay_control::events::reports::batches(rows).iter().map(|it| minutes_ago(it)))
        .await;
    assert_eq!(json!(catalog.fold(Closed(false)).await.last())["usage"]["participants"], 450);
}

#[tokio::test]
async fn a_damaged_report_holds_up_no_other_and_pages_say_that_they_may_be_short() {
    let catalog = Catalog::new();
    catalog.write(Op::Put(reports::part(Revision::ABSENT), b"{\"time".into())).await;
    catalog.send([minutes_ago(&whole_call())]).await;
    assert_eq!(types(&catalog.fold(Closed(false)).await), USUAL);
    assert!(catalog.may_be_short().await);
}

#[tokio::test]
async fn a_closed_call_does_not_wait_for_its_lost_camera() {
    let (catalog, lost_ms) = (Catalog::new(), date_ms() - 20_000);
    catalog.send([report(1, lost_ms, &[LIVE])]).await;
    let events = catalog.fold(Closed(true)).await;
    assert_eq!(types(&events), ["call.started", "camera.unheard", "call.ended"]);
    assert!(events[2].id < Event::id_of((lost_ms + 120_000) * 1000));
}

#[tokio::test]
async fn a_closed_call_does_not_wait_for_the_silent_relay_of_a_viewer() {
    let (catalog, ended_ms) = (Catalog::new(), date_ms() - 30_000);
    catalog.send([report(1, ended_ms, &[LIVE, viewer(7, 5, false, 1), ENDED])]).await;
    let events = catalog.fold(Closed(true)).await;
    assert_eq!(types(&events), USUAL);
    assert_eq!(json!(events[2])["participants"][0]["unheard"], true);
    assert!(events[3].id < Event::id_of((ended_ms + 120_000) * 1000));
}

#[tokio::test]
async fn a_ledger_of_the_first_format_is_carried_on_and_nothing_is_told_twice() {
    let (catalog, began_ms) = (Catalog::new(), date_ms() - 320_000);
    let stay = |id: u64| {
        json!({
            "arrival": {"id": id, "viewer": null, "name": "", "joined_ms": began_ms},
            "heard_ms": began_ms + 20_000, "away_ms": 0, "ends_s": 40, "has_left": false,
            "sessions": [[[1, 0], 25]], "tcp": false, "relays": [1], "counts": [9, 0, 0, 0, 0, 0, 0, 0]
        })
    };
    let run = json!({
        "started_ms": began_ms, "take": 1, "record": false, "homes": {"1": 30}, "awaited_s": 0,
        "heard_ms": began_ms + 20_000, "lost_ms": 2000, "is_lost": false, "ends_s": null
    });
    let totals = json!([0, 0, Counts::default()]);
    let call = json!({"run": run, "finished": null, "stays": {"7": stay(7), "8": stay(8)}, "totals": totals});
    let ledger = json!({"now_s": 20, "last_id": 2, "calls": {"hall": call}, "awaited": {}});
    catalog.write(stored::put("ledger/snapshot/0/0", &ledger)).await;
    catalog
        .write(stored::put(
            "ledger/snapshot",
            &json!({"is_second": false, "parts": 1, "through": ""}),
        ))
        .await;
    // The log has the departure of 7 from after that snapshot.
    let seconds = [vec![viewer(7, 0, true, 0)], vec![], vec![]];
    let left = EventKind::Left { participants: Vec::new() };
    catalog.leave_first_format(began_ms + 20_000, &seconds, vec![(2500, left)]).await;
    catalog.send([report(1, date_ms(), &[])]).await;
    let events = catalog.fold(Closed(false)).await.split_off(1);
    assert_eq!(types(&events), ["participants.left", "camera.unheard", "call.ended"]);
    let (left, usage) = (&json!(events[0])["participants"], &json!(events[2])["usage"]);
    assert!(left[0]["id"] == 8 && left[1].is_null(), "{left}");
    assert!(usage["live_seconds"] == 18.0 && usage["participant_seconds"] == 40.0, "{usage}");
}

#[tokio::test]
async fn takes_that_the_first_format_billed_as_one_call_are_not_billed_again() {
    let (catalog, started_ms) = (Catalog::new(), date_ms() - 320_000);
    let live = |take| vec![Row::Live { take: TakeId(take), record: false }];
    let take = |take| [live(take), vec![], vec![], vec![Row::Ended(TakeId(take))]];
    let seconds = [take(1), take(2), take(3), Default::default()].concat();
    let usage = CallUsage {
        record: false,
        started_ms,
        live_seconds: 9.0,
        participants: 0,
        participant_seconds: 0.0,
        traffic: Counts::default().into(),
        may_be_short: false,
        unheard: false,
    };
    let told = vec![
        (0, EventKind::Started { record: false, resumed: false }),
        (13_500, EventKind::Ended { usage }),
    ];
    catalog.leave_first_format(started_ms, &seconds, told).await;
    assert_eq!(types(&catalog.fold(Closed(false)).await), ["call.started", "call.ended"]);
}

#[tokio::test]
async fn reports_that_a_keeper_of_the_first_format_had_not_told_are_billed() {
    let catalog = Catalog::new();
    let seconds = [vec![LIVE], vec![viewer(7, 5, false, 10)], whole_call()[2..].to_vec()];
    let told = vec![(0, EventKind::Started { record: false, resumed: false })];
    catalog.leave_first_format(date_ms() - 320_000, &seconds, told).await;
    let events = catalog.fold(Closed(false)).await;
    assert_eq!(types(&events), USUAL);
    let usage = &json!(events[3])["usage"];
    assert!(usage["bytes"] == 11 && usage["live_seconds"] == 2.0, "{usage}");
}

#[test]
fn reports_of_the_second_format_make_the_events_that_their_keeper_has_told() {
    let mut story = Story::default();
    let waits = |story: &mut Story, seconds| {
        for _ in 0..seconds {
            story.time_ms += 1000;
            let tick = Report { down: None, ..tick(story.time_ms, []) };
            story.events.extend(story.ledger.apply(tick));
        }
    };
    waits(story.says(1, &[LIVE, viewer(7, 5, false, 1)]), 2);
    waits(story.says(1, &[ENDED, Row::Live { take: TakeId(2), record: false }]), 1);
    assert_eq!(types(&story.events), [&USUAL[..], &USUAL[..1]].concat());
    waits(&mut story, 15);
    assert_eq!(types(&story.events[5..]), ["camera.lost"]);
}

#[tokio::test]
async fn a_node_whose_posts_keep_failing_lets_another_post() {
    let (catalog, (sender, mut posts)) = (Catalog::new(), tokio::sync::mpsc::unbounded_channel());
    catalog.log_call(0).await;
    for status in [StatusCode::UNAUTHORIZED, StatusCode::NO_CONTENT] {
        let sender = sender.clone();
        let answer = async move || sender.send(status).map(|()| status).unwrap();
        catalog.post_to(axum::Router::new().fallback(answer)).await;
        let has_posted = async { while posts.recv().await != Some(status) {} };
        tokio::time::timeout(Duration::from_secs(100), has_posted).await.unwrap();
    }
}

#[tokio::test]
async fn old_events_expire_though_nothing_happens() {
    let (catalog, outbox) = (Catalog::new(), Outbox::open(1, None));
    outbox.push(Report::of(1, 1000, []));
    catalog.log_call(0).await;
    for (idle_s, are_gone) in [(60, false), (3600, true)] {
        outbox.tell_date(std::time::Instant::now() + Duration::from_secs(idle_s));
        outbox.send(&catalog.store).await.unwrap();
        assert_eq!(catalog.fold(Closed(false)).await.is_empty(), are_gone);
    }
}

#[tokio::test]
async fn old_events_are_kept_until_the_webhook_has_them() {
    let catalog = Catalog::new();
    let (mut span, lease, events) = catalog.log_call(0).await;
    catalog.write(stored::put(DELIVERED, &events[1].id)).await;
    span.trim(&catalog.store, &lease, date_ms()).await.unwrap();
    assert_eq!(log::read(&catalog.store, None, "", 9).await.unwrap(), events[2..]);
}

#[tokio::test]
async fn a_back_end_that_finds_a_post_too_large_gets_smaller_ones() {
    let (catalog, (sender, mut accepted)) =
        (Catalog::new(), tokio::sync::mpsc::unbounded_channel());
    let (.., events) = catalog.log_call(0).await;
    let receive = async move |axum::Json(mut body): axum::Json<Value>| {
        if !body["events"][1].is_null() {
            return StatusCode::PAYLOAD_TOO_LARGE;
        }
        sender.send(body["events"][0].take()).unwrap();
        StatusCode::NO_CONTENT
    };
    catalog.post_to(axum::Router::new().fallback(receive)).await;
    for event in events {
        let next = tokio::time::timeout(Duration::from_secs(100), accepted.recv());
        assert_eq!(next.await.unwrap(), Some(json!(event)));
    }
}

#[tokio::test]
async fn the_webhook_is_told_of_events_that_had_to_go_before_it_accepted_them() {
    let (catalog, (sender, mut posts)) = (Catalog::new(), tokio::sync::mpsc::unbounded_channel());
    let (span, lease, events) = catalog.log_call(date_ms()).await;
    catalog.write(stored::put(DELIVERED, &"")).await;
    let mut full = json!(span);
    full["bytes"] = json!((256 << 20) + 1);
    let mut span: Span = serde_json::from_value(full).unwrap();
    span.trim(&catalog.store, &lease, 0).await.unwrap();
    let receive = async move |axum::Json(body): axum::Json<Value>| sender.send(body).unwrap();
    catalog.post_to(axum::Router::new().fallback(receive)).await;
    assert_eq!(posts.recv().await, Some(json!({ "events": events[1..], "may_be_short": true })));
}

#[tokio::test]
async fn a_folder_that_is_given_to_another_relay_tells_of_a_loss_only_if_there_was_one() {
    for (has_waiting, is_lost) in [(false, false), (true, false), (false, true)] {
        let (first, second, folder) = (Catalog::new(), Catalog::new(), TempDir::new().unwrap());
        let report = |relay| Report::of(relay, date_ms(), []);
        let former = Outbox::open(1, Some(folder.path().into()));
        former.push(report(1));
        former.send(&first.store).await.unwrap();
        has_waiting.then(|| former.push(report(1)));
        former.keep().unwrap();

        let catalog = if is_lost { second } else { first };
        let renumbered = Outbox::open(2, Some(folder.path().into()));
        renumbered.send(&catalog.store).await.unwrap();
        renumbered.push(report(2));
        renumbered.send(&catalog.store).await.unwrap();
        catalog.fold(Closed(false)).await;
        assert_eq!(catalog.may_be_short().await, is_lost);
    }
}
