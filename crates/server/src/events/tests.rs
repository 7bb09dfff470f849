mod archiving;
mod bills;
mod cluster;
mod copying;
mod distance;
mod finishing;
mod load;
mod losses;
mod naming;
mod outdated;
mod storing;

use std::sync::Arc;

use futures_util::future::BoxFuture;
use panorelay_catalog::liveness::Liveness;
use panorelay_control::usage::{Counts, Reading};
use panorelay_node::store::{StoreClient, StoreServer};
use panorelay_proto::call::CallName;
use panorelay_proto::room::ParticipantId;
use panorelay_proto::unit::TakeId;
use panorelay_store::{MemoryStore, Revision};
use serde_json::{Value, json};

use super::copier::Copier;
use super::keeper::{CallListing, Calls, Keeper};
use super::liveness::AskLiveness;
use super::reports::{self, KEEPER, Seen};
use super::{Event, EventArchive, Listed, log};
use crate::duty::Duty;
use crate::stored;
use panorelay_control::events::ledger::Ledger;
use panorelay_control::events::reports::{FORMAT, Report, ReportId, Row};

const LIVE: Row = Row::Live { take: TakeId(1), record: false };
const ENDED: Row = Row::Ended(TakeId(1));

fn viewer(id: u64, next_s: u64, left: bool, bytes: u64) -> Row {
    let counts = Counts { bytes, packets: 100, lost_packets: 35, ..Counts::default() };
    Row::Viewer(Reading { id: ParticipantId(id), next_s, left, counts, ..Reading::default() })
}

fn report(relay: u32, time_ms: u64, rows: &[Row]) -> Report {
    Report::of(relay, time_ms, rows.iter().map(|row| ("hall".parse().unwrap(), row.clone())))
}

/// No recording ends, and every call is closed or every call is open.
struct Closed(bool);

impl Calls for Closed {
    fn list(self: Arc<Self>, _: CallName) -> BoxFuture<'static, Option<CallListing>> {
        Box::pin(async { None })
    }

    fn is_closed(&self, _: &CallName) -> bool {
        self.0
    }
}

/// A cluster without disks, whose events are published at once.
fn diskless() -> AskLiveness {
    let liveness = Liveness { epoch: Some(1), is_ready: true, ..Liveness::default() };
    Arc::new(move || Box::pin(std::future::ready(Ok(liveness.clone()))))
}

/// Has a relay of that cluster call the catalog whole, and publish what it has.
async fn publish(store: &StoreClient) {
    let mut copier = Copier::new(store.clone(), diskless(), (0, String::new()), None);
    for _ in 0..2 {
        copier.turn().await.unwrap();
    }
}

/// The keeper's report, while these relays are down.
fn tick(time_ms: u64, down: impl IntoIterator<Item = u32>) -> Report {
    Report {
        time_ms,
        down: Some(down.into_iter().collect()),
        awaits_down: true,
        makes_minutes: true,
        format: FORMAT,
        ..Report::default()
    }
}

#[derive(Default)]
struct Story {
    ledger: Ledger,
    time_ms: u64,
    events: Vec<Event>,
}

impl Story {
    fn says(&mut self, relay: u32, rows: &[Row]) -> &mut Self {
        self.events.extend(self.ledger.apply(report(relay, self.time_ms, rows)));
        self
    }

    fn waits(&mut self, seconds: u64) -> &mut Self {
        for _ in 0..seconds {
            self.time_ms += 1000;
            self.events.extend(without_minutes(self.ledger.apply(tick(self.time_ms, []))));
        }
        self
    }
}

/// What back ends are told of a log.
fn without_minutes(mut events: Vec<Event>) -> Vec<Event> {
    events.retain(|it| !it.is_for_page());
    events
}

fn types(events: &[Event]) -> Vec<Value> {
    events.iter().map(|event| json!(event)["type"].clone()).collect()
}

const USUAL: [&str; 4] = ["call.started", "participants.joined", "participants.left", "call.ended"];

#[test]
fn a_viewer_and_a_camera_whose_relay_dies_make_no_event_and_are_counted_once() {
    let mut story = Story::default();
    story.says(1, &[LIVE, viewer(7, 5, false, 10)]).waits(3);
    for _ in 0..8 {
        story.says(2, &[LIVE, viewer(7, 5, false, 100)]).waits(5);
    }
    story
        .says(2, &[ENDED, viewer(7, 0, true, 1)])
        .says(3, &[LIVE, viewer(7, 0, false, 1000)])
        .waits(20);
    assert_eq!(types(&story.events), USUAL);
    let (stay, usage) =
        (&json!(story.events[2])["participants"][0], &json!(story.events[3])["usage"]);
    assert_eq!(
        [&stay["relays"], &stay["loss"], &stay["timed_out"]],
        [&json!([1, 2, 3]), &json!(0.35), &json!(false)]
    );
    assert!(
        usage["bytes"] == 1811
            && usage["participant_seconds"] == 43.0
            && usage["live_seconds"] == 43.0
    );
    assert!(story.ledger.is_idle());
}

#[test]
fn a_viewer_and_a_camera_that_die_with_their_relay_are_missed_and_not_billed_for_the_wait() {
    let mut story = Story::default();
    story
        .says(1, &[LIVE, viewer(7, 5, false, 0)])
        .waits(5)
        .says(1, &[LIVE, viewer(7, 5, false, 0)])
        .waits(200);
    assert_eq!(types(&story.events), [USUAL[0], USUAL[1], "camera.unheard", USUAL[2], USUAL[3]]);
    let (stay, usage) =
        (&json!(story.events[3])["participants"][0], &json!(story.events[4])["usage"]);
    assert!(stay["timed_out"] == true && stay["seconds"] == 5.0 && usage["live_seconds"] == 5.0);
    assert!(stay["unheard"] == true && usage["unheard"] == true);
}

#[test]
fn a_relay_that_starts_again_without_them_shows_that_its_viewer_and_camera_are_gone() {
    for (down_s, unheard) in [(2, &[][..]), (30, &["camera.unheard"])] {
        let mut story = Story::default();
        story.says(1, &[LIVE, viewer(7, 5, false, 0)]).waits(down_s);
        story.ledger.apply(Report { is_first: true, ..report(1, story.time_ms, &[]) });
        let mut told = types(&story.waits(25).events[2..]);
        told.sort_by_key(|it| it == "participants.left");
        assert_eq!(told, [unheard, &["camera.lost", "participants.left"]].concat());
        assert!(!json!(story.waits(120).events).to_string().contains("\"unheard\":"));
    }
}

#[test]
fn a_viewer_who_comes_back_between_two_readings_has_a_second_stay() {
    let mut story = Story::default();
    story.says(1, &[LIVE, viewer(7, 5, false, 1)]).waits(1).says(1, &[viewer(7, 0, true, 1)]);
    story.waits(4).says(1, &[LIVE]).waits(4).says(1, &[viewer(7, 0, true, 5)]).waits(1);
    story.says(1, &[ENDED]).waits(30);
    assert_eq!(types(&story.events), [&USUAL[..3], &USUAL[1..]].concat());
    assert_eq!(json!(story.events[5])["usage"]["bytes"], 7);
}

#[test]
fn the_time_for_which_a_camera_is_lost_is_not_live() {
    let mut story = Story::default();
    story.says(1, &[LIVE]).waits(5).says(1, &[Row::Silent]).waits(60).says(2, &[LIVE]).waits(3);
    story.says(2, &[ENDED]).waits(5);
    assert_eq!(types(&story.events), [USUAL[0], "camera.lost", "camera.returned", USUAL[3]]);
    assert_eq!(json!(story.events[3])["usage"]["live_seconds"], 7.0);
}

#[test]
fn a_call_that_is_closed_while_its_homes_are_cut_off_ends_once_and_is_billed_in_full() {
    let mut story = Story::default();
    story.says(1, &[LIVE]).waits(5).says(1, &[LIVE]).waits(12);
    story
        .events
        .extend(story.ledger.apply(Report { relay: None, ..report(0, story.time_ms, &[ENDED]) }));
    story.waits(33);
    for at_ms in (10_000..=50_000).step_by(5000) {
        let rows = [if at_ms < 50_000 { LIVE } else { ENDED }];
        story.ledger.apply(Report { waited_ms: 50_000 - at_ms, ..report(1, at_ms, &rows) });
    }
    story.waits(60);
    assert_eq!(types(&story.events), [USUAL[0], "camera.unheard", USUAL[3], "usage.added"]);
    assert_eq!(json!(story.events[2])["usage"]["live_seconds"], 5.0);
    assert_eq!(json!(story.events[3])["live_seconds"], 45.0);
}

#[test]
fn nor_is_a_shorter_pause_such_as_before_the_last_frames_of_a_camera_that_hangs() {
    let mut story = Story::default();
    story.says(1, &[LIVE]).waits(7).says(1, &[Row::Silent]).waits(2).says(1, &[LIVE]).waits(1);
    story.says(1, &[Row::Silent]).waits(2).says(1, &[ENDED]).waits(5);
    assert_eq!(types(&story.events), [USUAL[0], USUAL[3]]);
    assert_eq!(json!(story.events[1])["usage"]["live_seconds"], 6.0);
}

#[test]
fn a_viewer_who_closes_one_of_two_tabs_stays() {
    let tab = |session, next_s| {
        Row::Viewer(Reading { session, next_s, left: next_s == 0, ..Reading::default() })
    };
    let mut story = Story::default();
    for other in 1..4 {
        story
            .says(1, &[LIVE, tab(0, 5), tab(other, 5)])
            .waits(1)
            .says(1, &[tab(other, 0)])
            .waits(4);
    }
    story.says(1, &[ENDED, tab(0, 0)]).waits(5);
    assert_eq!(types(&story.events), USUAL);
    assert_eq!(json!(story.events[3])["usage"]["participant_seconds"], 15.0);
}

#[test]
fn a_relay_that_still_counts_a_silent_viewer_as_present_undoes_no_farewell_at_another() {
    let silent = Reading { id: ParticipantId(7), next_s: 5, silent_ms: 2000, ..Reading::default() };
    let mut story = Story::default();
    story.says(1, &[LIVE, viewer(7, 5, false, 0)]).waits(4);
    story.says(2, &[viewer(7, 0, true, 1)]).waits(1).says(1, &[Row::Viewer(silent), ENDED]);
    story.waits(1).says(1, &[viewer(7, 0, false, 0)]).waits(30);
    assert_eq!(types(&story.events), USUAL);
    let stay = &json!(story.events[2])["participants"][0];
    assert!(stay["timed_out"] == false && stay["seconds"] == 4.0, "{stay}");
}

#[test]
fn a_pause_within_an_outage_of_the_catalog_is_not_billed_and_a_late_word_makes_no_stay() {
    let mut story = Story::default();
    for take in [TakeId(1), TakeId(2)] {
        story.says(1, &[Row::Live { take, record: false }, viewer(7, 5, false, 0)]).time_ms += 3000;
        story.says(1, &[Row::Ended(take), viewer(7, 0, true, 1)]).time_ms += 25_000;
    }
    story.waits(30).says(2, &[viewer(7, 0, false, 1)]).waits(30);
    assert_eq!(types(&story.events), [&USUAL[..], &USUAL, &["usage.added"]].concat());
    for end in [3, 7] {
        let usage = &json!(story.events[end])["usage"];
        assert!(usage["live_seconds"] == 3.0 && usage["participant_seconds"] == 3.0, "{usage}");
    }
    let added = json!(story.events[8]);
    assert!(added["bytes"] == 1 && added["participant_seconds"] == 0.0, "{added}");
}

#[tokio::test]
async fn a_tour_is_counted_once_in_batches_through_changes_of_keeper_and_repeated_reports() {
    let folder = tempfile::tempdir().unwrap();
    let _server = StoreServer::start(folder.path()).unwrap();
    let store = StoreClient::local(folder.path(), || ()).unwrap();
    let new_keeper = || Keeper::new(store.clone(), Arc::new(Closed(false)), diskless());
    publish(&store).await;
    let mut keepers = vec![new_keeper()];
    for round in 0..80 {
        let (first, left) = (round % 40 * 250, round >= 40);
        let mut rows = vec![if round < 79 { LIVE } else { ENDED }];
        rows.extend((first..first + 250).map(|id| viewer(id, if left { 0 } else { 60 }, left, 1)));
        let id = Some(ReportId { process: 1, number: round });
        let sent = [Report { id, ..report(1, super::host::date_ms(), &rows) }];
        for _ in 0..2 {
            reports::append(&store, 1, &sent, Seen::default()).await.unwrap();
        }
        if round % 23 == 22 {
            keepers.push(new_keeper());
            while !has_turn(keepers.last_mut().unwrap(), &store).await {
                tokio::time::sleep(super::lease::PERIOD).await;
            }
        }
        // Those that have been replaced wake up as if from a pause.
        for keeper in keepers.iter_mut().rev() {
            keeper.turn().await.unwrap();
        }
    }
    while !stored::list(&store, reports::PREFIX, Revision::ABSENT).await.unwrap().is_empty() {
        keepers.last_mut().unwrap().turn().await.unwrap();
    }

    let mut events = Vec::<Event>::new();
    while events.last().is_none_or(|last| json!(last)["type"] != "call.ended") {
        let (call, after) = ("hall".parse().unwrap(), events.last().map_or("", |it| &it.id));
        let page = log::read(&store, Some(&call), after, 100).await.unwrap();
        assert!(!page.is_empty());
        events.extend(page);
    }
    let events = Vec::from_iter(events.iter().map(|it| json!(it)));
    for kind in &USUAL[1..3] {
        let lists = events
            .iter()
            .filter(|it| it["type"] == *kind)
            .map(|it| it["participants"].as_array().unwrap());
        assert!(lists.flatten().map(|it| it["id"].as_u64().unwrap()).eq(0..10_000), "{kind}");
    }
    assert_eq!(events.last().unwrap()["usage"]["bytes"], 20_000);
}

async fn has_turn(keeper: &mut Keeper, store: &StoreClient) -> bool {
    let before = stored::get(store, KEEPER).await.unwrap();
    keeper.turn().await.unwrap();
    stored::get(store, KEEPER).await.unwrap() != before
}
