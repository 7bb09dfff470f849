//! When `recording.finished` is told.

use std::time::Duration;

use panorelay_catalog::ended;
use parking_lot::Mutex;

use super::archiving::Bucket;
use super::*;
use crate::events::FinishedRecording;
use crate::events::host::date_ms;
use crate::events::log::{SPAN, Span};
use crate::events::outbox::Outbox;
use panorelay_control::events::event::EventKind;
use panorelay_control::events::noted::{ListedNote, NamedNote, NoteState};

/// What a listing of any call gives.
#[derive(Default)]
struct Listing(Mutex<Option<Vec<Listed>>>, Mutex<Vec<ListedNote>>, Mutex<bool>);

impl Calls for Listing {
    fn list(self: Arc<Self>, _: CallName) -> BoxFuture<'static, Option<CallListing>> {
        let (recordings, lacks_archive) = (self.0.lock().clone(), *self.2.lock());
        Box::pin(async move { Some(CallListing { recordings: recordings?, lacks_archive }) })
    }

    fn list_notes(self: Arc<Self>, _: CallName) -> BoxFuture<'static, Option<Vec<ListedNote>>> {
        Box::pin(async move { Some(self.1.lock().clone()) })
    }

    fn is_closed(&self, _: &CallName) -> bool {
        false
    }
}

/// A recording that ended so many seconds ago.
fn ended_ago(take: u64, seconds: u64) -> Listed {
    let mut listed = listed(take, 9.0);
    listed.recording.end_ms = date_ms() - 1000 * seconds;
    listed
}

/// A recording of one take, whose number is its id.
fn listed(take: u64, seconds: f64) -> Listed {
    let recording = FinishedRecording { id: take, began_ms: 0, end_ms: 0, seconds, whole: true };
    Listed { recording, takes: vec![TakeId(take)], is_finished: true, is_spooled: false }
}

struct Site {
    store: StoreClient,
    listing: Arc<Listing>,
    outbox: Outbox,
}

impl Site {
    async fn new() -> Self {
        let contents = Mutex::new(MemoryStore::default());
        let store = StoreClient::simulated(move |ops| contents.lock().transact(&ops));
        publish(&store).await;
        Self { store, listing: Arc::default(), outbox: Outbox::open(1, None) }
    }

    fn start(self) -> Self {
        self.start_with(EventArchive::default())
    }

    fn start_with(self, archive: EventArchive) -> Self {
        tokio::spawn(
            Keeper::new(self.store.clone(), self.listing.clone(), diskless())
                .run(archive, Duty::always()),
        );
        self
    }

    fn lists(&self, recordings: &[Listed]) {
        *self.listing.0.lock() = Some(recordings.into());
    }

    async fn marks(&self, take: u64) {
        let mark = ended::mark("hall".parse().unwrap(), TakeId(take));
        stored::write(&self.store, mark).await.unwrap();
    }

    async fn reports(&self, rows: &[Row]) {
        self.outbox.push(report(1, date_ms(), rows));
        self.outbox.send(&self.store).await.unwrap();
    }

    async fn events_after(&self, seconds: u64) -> Vec<Event> {
        tokio::time::sleep(Duration::from_secs(seconds)).await;
        without_minutes(log::read(&self.store, None, "", 100).await.unwrap())
    }

    /// The id and the seconds of each recording that has been told of a minute later.
    async fn told(&self) -> Vec<(u64, f64)> {
        let told = |event: Event| match event.kind {
            EventKind::Recorded { recording } => Some((recording.id, recording.seconds)),
            _ => None,
        };
        self.events_after(60).await.into_iter().filter_map(told).collect()
    }

    /// Has the log say that it has gone on until now, and changes its span.
    async fn has_had_events(&self, change: impl FnOnce(&mut Span, String)) {
        let (mut span, id) = (Span::default(), Event::id_of(date_ms() * 1000));
        span.last.clone_from(&id);
        change(&mut span, id);
        stored::write(&self.store, stored::put(SPAN, &span)).await.unwrap();
    }

    async fn has_marks(&self) -> bool {
        !stored::list(&self.store, ended::PREFIX, Revision::ABSENT).await.unwrap().is_empty()
    }
}

#[tokio::test(start_paused = true)]
async fn a_marked_recording_is_told_without_a_call_and_again_only_if_it_has_changed() {
    let site = Site::new().await.start();
    for (seconds, told) in [(4.0, 1), (4.0, 1), (20.0, 2)] {
        site.lists(&[listed(1, 9.0), listed(2, seconds)]);
        site.marks(2).await;
        assert_eq!(site.told().await, [(2, 4.0), (2, 20.0)][..told]);
        assert!(!site.has_marks().await);
    }
}

#[tokio::test(start_paused = true)]
async fn a_recording_and_a_note_that_are_looked_at_together_are_both_told() {
    let site = Site::new().await;
    let note = NamedNote { id: "a".into(), version: 1, take: 1 };
    let state = NoteState { note, is_deleted: false };
    site.listing.1.lock().push(ListedNote { state, visit: None, written_ms: 0 });
    site.lists(&[listed(1, 9.0)]);
    site.marks(1).await;
    let notebook = "hall".parse::<CallName>().unwrap().notebook();
    stored::write(&site.store, ended::mark(notebook, TakeId(1))).await.unwrap();
    let mut told = types(&site.start().events_after(60).await);
    told.sort_by_key(Value::to_string);
    assert_eq!(told, ["note.saved", "recording.finished"]);
}

#[tokio::test(start_paused = true)]
async fn it_waits_for_a_whole_listing_and_for_the_recordings_end() {
    let site = Site::new().await.start();
    site.marks(1).await;
    assert_eq!(site.told().await, []);
    site.lists(&[Listed { is_finished: false, ..listed(1, 4.0) }]);
    assert_eq!(site.told().await, []);
    site.lists(&[Listed { is_spooled: true, ..listed(1, 5.0) }]);
    assert_eq!(site.told().await, [(1, 5.0)]);
    site.lists(&[listed(1, 6.0)]);
    assert_eq!(site.told().await, [(1, 5.0), (1, 6.0)]);
    assert!(!site.has_marks().await);
}

#[tokio::test(start_paused = true)]
async fn the_mark_of_a_deleted_recording_tells_of_no_other() {
    let site = Site::new().await.start();
    site.lists(&[listed(1, 9.0)]);
    site.marks(2).await;
    assert!(site.told().await.is_empty() && !site.has_marks().await);
}

#[tokio::test(start_paused = true)]
async fn it_follows_the_calls_end_though_the_take_is_saved_before_its_homes_report() {
    let site = Site::new().await.start();
    site.lists(&[listed(1, 2.0)]);
    site.marks(1).await;
    assert_eq!(site.events_after(2).await, []);
    site.reports(&[LIVE, viewer(7, 5, false, 1), ENDED]).await;
    assert_eq!(
        types(&site.events_after(180).await),
        [&USUAL[..], &["recording.finished"]].concat()
    );
}

#[tokio::test(start_paused = true)]
async fn recordings_that_an_earlier_release_awaited_are_told() {
    let first = json!({"now_s": 9, "last_id": 2, "calls": {}, "awaited": {"hall": 0..9}});
    let mut second = json!(Ledger::default());
    second["awaited"] = json!({"hall": {"start": 0, "end": 9, "takes": [2]}});
    for (ledger, take) in [(first, 3), (second, 2)] {
        let site = Site::new().await;
        let head = json!({"is_second": false, "parts": 1, "through": ""});
        let puts = [("ledger/snapshot/0/0", ledger), ("ledger/snapshot", head)];
        let puts = puts.map(|(key, value)| stored::put(key, &value));
        stored::transact(&site.store, puts.into()).await.unwrap();
        site.lists(&[1, 2, 3].map(|take| listed(take, 9.0)));
        site.reports(&[]).await;
        assert_eq!(site.start().told().await, [(take, 9.0)]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_new_recording_is_told_while_the_archive_is_down_and_again_when_that_is_back() {
    let site = Site::new().await.start();
    site.lists(&[listed(1, 9.0)]);
    site.marks(1).await;
    assert_eq!(site.told().await, [(1, 9.0)]);

    // Only the archive has a part of the first, and all of the third.
    *site.listing.2.lock() = true;
    site.lists(&[listed(1, 5.0), listed(2, 4.0)]);
    for take in 1..=3 {
        site.marks(take).await;
    }
    assert_eq!(site.told().await, [(1, 9.0), (2, 4.0)]);

    *site.listing.2.lock() = false;
    site.lists(&[listed(1, 9.0), listed(2, 6.0), listed(3, 1.0)]);
    let mut told = site.told().await;
    told[2..].sort_by_key(|it| it.0);
    assert_eq!(told, [(1, 9.0), (2, 4.0), (2, 6.0), (3, 1.0)]);
    assert!(!site.has_marks().await);
}

#[tokio::test(start_paused = true)]
async fn a_new_recording_is_told_although_the_latest_events_are_in_an_archive_that_is_down() {
    let (site, bucket) = (Site::new().await, Arc::<Bucket>::default());
    site.has_had_events(|span, id| span.moved = id).await;
    *bucket.is_down.lock() = true;
    let site = site.start_with(EventArchive::new(bucket.clone()));
    site.lists(&[ended_ago(1, 3600), ended_ago(2, 1)]);
    for take in [1, 2] {
        site.marks(take).await;
    }
    // The archive may have an event of the first.
    assert_eq!(site.told().await, [(2, 9.0)]);
    *bucket.is_down.lock() = false;
    assert_eq!(site.told().await, [(2, 9.0), (1, 9.0)]);
    assert!(!site.has_marks().await);
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "it is told again")]
async fn known_issue_a_rebuild_tells_again_of_a_recording_whose_event_has_expired() {
    let site = Site::new().await;
    site.has_had_events(|span, id| span.removed = id).await;
    // A rebuild marks every take that has ended.
    site.lists(&[ended_ago(1, 40 * 86_400)]);
    site.marks(1).await;
    assert_eq!(site.start().told().await, [], "it is told again");
}
