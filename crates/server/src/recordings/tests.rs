use std::collections::BTreeMap;
use std::time::Duration;

use panorelay_ingest::Spool;
use panorelay_node::store::{StoreClient, StoreServer};
use panorelay_proto::recording::{Manifest, StreamId, VisitTag};
use panorelay_proto::sample;
use panorelay_proto::take::Take;
use panorelay_reader::read_archive_alone;
use panorelay_recorder::ArchivedTakes;
use panorelay_store::{Op, Revision};
use tempfile::TempDir;

use super::expiry::expire;
use super::*;
use crate::retention::has_turn;
use crate::spools::SpoolReporter;
use crate::stored;

/// A take of a visit, whose camera was last heard 1 s after the start of 1970.
fn take(number: u64, visit: u64, has_ended: bool) -> Manifest {
    let take = Take { id: TakeId(number), ..sample::take() };
    Manifest {
        visit: Some(VisitTag { id: visit, ..VisitTag::default() }),
        heard_ms: Some(1000),
        ended: has_ended.then_some(0),
        ..Manifest::new("hall".parse().unwrap(), take)
    }
}

/// The visits of an archive with these takes, so long after that.
fn visits(manifests: &[Manifest], quiet_s: u64) -> Vec<Visit> {
    let takes = ArchivedTakes { manifests: manifests.into(), damaged: Vec::new(), next: None };
    let request = Request::new(Vec::new(), String::new(), None, Task::List);
    let mut listing =
        read_archive_alone(takes, &request, |_, _| None, |_| io::Result::Ok(())).unwrap();
    listing.date_ms = Some(1000 + 1000 * quiet_s);
    visits_in(&listing, None)
}

fn store() -> (StoreClient, StoreServer, TempDir) {
    let folder = TempDir::new().unwrap();
    let server = StoreServer::start(folder.path()).unwrap();
    (StoreClient::local(folder.path(), || ()).unwrap(), server, folder)
}

fn run<T>(future: impl Future<Output = io::Result<T>>) -> T {
    tokio::runtime::Runtime::new().unwrap().block_on(future).unwrap()
}

/// Has the catalog say that a spool has input from this time.
fn spool(store: &StoreClient, time_ms: u64) -> Spooled {
    let entry = Op::Put("spools/hall".into(), format!(r#"{{"own":[{time_ms}]}}"#).into());
    run(stored::transact(store, vec![entry]));
    run(Spooled::read(store, None))
}

/// The takes that are said to be deleted a minute later if take 2 cannot be, and the problems.
fn expired(manifests: &[Manifest], keep_s: u64) -> (Vec<u64>, Vec<String>) {
    let delete = |expiring: BTreeMap<TakeName, _>, tell: &mut dyn FnMut(TakeName)| {
        expiring.keys().filter(|it| it.take.0 != 2).for_each(|&it| tell(it));
        let is_refused = expiring.keys().any(|it| it.take.0 == 2);
        if is_refused { Err(io::Error::other("take 2: no")) } else { Ok(()) }
    };
    let (mut deleted, keep) = (Vec::new(), |_: &Visit| Some(Duration::from_secs(keep_s)));
    let problems = expire(&visits(manifests, 60), keep, delete, |_, take| deleted.push(take.0));
    (deleted, problems)
}

#[test]
fn expiry_goes_on_after_an_error_and_names_all_that_it_has_deleted() {
    let takes = [take(1, 1, true), take(2, 1, true), take(3, 3, true)];
    assert_eq!(expired(&takes, 10), (vec![1, 3], vec!["hall: take 2: no".into()]));
}

#[test]
fn expiry_keeps_and_names_an_old_visit_with_a_take_that_nobody_can_end() {
    let takes = [take(3, 3, true), take(4, 3, false)];
    assert_eq!(expired(&takes, 100), (vec![], vec![]));
    let (deleted, problems) = expired(&takes, 10);
    assert!(deleted.is_empty());
    assert!(matches!(&problems[..], [it] if it.contains("delete hall --take 4")), "{problems:?}");
}

#[test]
fn a_visits_takes_go_by_rank_whatever_their_numbers_and_dates() {
    let set_back = Manifest { rank: Some(10), began_ms: Some(1), ..take(5, 9, true) };
    let recording = Recording::of(visits(&[set_back, take(9, 9, true)], 0).remove(0)).unwrap();
    assert_eq!((recording.id, recording.takes), (9, vec![TakeId(9), TakeId(5)]));
}

#[test]
fn a_streams_takes_go_in_its_order_although_a_tiler_has_numbered_an_earlier_connection_later() {
    let connection = |number, nth: u64| Manifest {
        stream: Some(StreamId::new(b"camera")),
        stream_ms: Some(nth * 10_000_000_000),
        saved: (0..30).into(),
        ..take(number, 1, true)
    };
    let takes = [connection(1, 0), connection(2, 2), connection(3, 1)];
    let recording = Recording::of(visits(&takes, 0).remove(0)).unwrap();
    assert_eq!(recording.takes, [1, 3, 2].map(TakeId));
}

#[test]
fn a_call_does_not_own_what_was_recorded_earlier_under_its_name() {
    let tag = Some(VisitTag { id: 2000, call_made_s: 50, ..VisitTag::default() });
    let by_slow_clocks = Manifest { visit: tag, ..take(2000, 0, true) };
    let visits = visits(&[take(1000, 1000, true), by_slow_clocks, take(60_000, 60_000, true)], 0);
    assert_eq!(Vec::from_iter(visits.iter().map(|it| it.is_of_call_made(50))), [false, true, true]);
}

#[test]
fn input_in_a_spool_keeps_only_its_own_recording_open_and_marks_it_as_not_whole() {
    let (store, _server, _folder) = store();
    let marked = |time_ms, ends_ms: &[u64], quiet_s| {
        let mut visits = visits(&[take(1, 1, true)], quiet_s);
        spool(&store, time_ms)
            .mark(&Terms { ends_ms: ends_ms.into(), ..Terms::default() }, &mut visits);
        (visits[0].has_ended(), visits[0].is_whole())
    };
    assert_eq!([marked(900, &[], 60), marked(900, &[], 301)], [(false, false), (true, false)]);
    assert_eq!([marked(900, &[500], 60), marked(900_000, &[], 60)], [(true, true); 2]);
}

#[test]
fn ingests_that_report_at_the_same_moment_each_remove_their_entry() {
    let ((store, _server, folder), call) = (store(), "hall".parse().unwrap());
    let takes = ["front", "tiler"].map(|it| folder.path().join(it).join("hall/1-0"));
    let mut reporters = takes.each_ref().map(|take| {
        std::fs::create_dir_all(take).unwrap();
        SpoolReporter::new(Spool::open(take.ancestors().nth(2).unwrap().into(), u64::MAX).unwrap())
    });
    reporters.iter_mut().for_each(|it| run(it.report(&store)));
    assert!(run(Spooled::read(&store, None)).has_any(&call));
    takes.iter().for_each(|it| std::fs::remove_dir(it).unwrap());
    run(futures_util::future::try_join_all(reporters.iter_mut().map(|it| it.report(&store))));
    assert!(!run(Spooled::read(&store, None)).has_any(&call));
}

#[test]
fn an_ingest_removes_an_entry_of_its_spool_that_a_restore_has_brought_back() {
    let (store, _server, folder) = store();
    let own = Spool::open(folder.path().join("spool"), u64::MAX).unwrap();
    std::fs::write(own.folder().join("spool.id"), "own").unwrap();
    let (mut reporter, call) = (SpoolReporter::new(own), "hall".parse().unwrap());
    run(reporter.report(&store));
    assert!(spool(&store, 1).has_any(&call));
    run(stored::transact(&store, vec![Op::Put(panorelay_catalog::EPOCH_KEY.into(), vec![1])]));
    run(reporter.report(&store));
    assert!(!run(Spooled::read(&store, None)).has_any(&call));
}

#[test]
fn a_node_with_its_own_time_to_keep_does_not_leave_its_rounds_to_others() {
    let (store, _server, _folder) = store();
    let turn = |keep| run(has_turn(&store, &mut Revision::default(), keep));
    assert_eq!([None, None, Some(Duration::ZERO)].map(turn), [true, false, true]);
}

#[test]
fn a_recording_is_finished_only_once_it_has_ended_and_its_holders_answer() {
    let is_finished = |visit| listed(visit, false).unwrap().is_finished;
    let mut visit = visits(&[take(20, 20, true)], 0).remove(0);
    assert!(is_finished(visit.clone()));
    let mut growing = visit.clone();
    growing.expect_spool();
    assert!(!is_finished(growing), "a spool is adding to it");
    visit.parts[0].is_out_of_reach = true;
    assert!(!is_finished(visit), "its holders do not answer");
}

#[test]
fn seconds_count_once_what_a_new_tiler_has_repeated() {
    let of_stream = |from_s: u64, to_s: u64| {
        let mut take = take(1 + 1000 * from_s, 1, false);
        let frames = ((to_s - from_s) as f64 * take.take.fps) as u32;
        (take.saved, take.archived.frames) = ((0..frames).into(), (0..frames).into());
        Manifest { stream: Some(StreamId::new(b"one")), stream_ms: Some(1000 * from_s), ..take }
    };
    let seconds = |second| visits(&[of_stream(0, 18), second], 0)[0].seconds();
    assert_eq!(seconds(of_stream(10, 24)), 24.0, "a repeat is counted twice");
    assert_eq!(seconds(of_stream(10, 12)), 18.0);
    assert_eq!(seconds(of_stream(20, 24)), 22.0);
    assert_eq!(
        seconds(Manifest { stream: Some(StreamId::new(b"two")), ..of_stream(10, 24) }),
        32.0
    );
    assert_eq!(seconds(Manifest { stream_ms: None, ..of_stream(10, 24) }), 32.0);
}

#[test]
fn a_call_that_was_made_by_a_slow_clock_shortens_the_life_of_no_earlier_recording() {
    let [short, long] = [6, 600].map(Duration::from_secs);
    let tag = Some(VisitTag { id: 70_000, call_made_s: 50, ..VisitTag::default() });
    let takes = [take(60_000, 60_000, true), Manifest { visit: tag, ..take(70_000, 0, true) }];
    let kept = |own, otherwise| {
        Vec::from_iter(visits(&takes, 0).iter().map(|it| it.keep(50, own, otherwise)))
    };
    assert_eq!(kept(short, None), [None, Some(short)]);
    assert_eq!(kept(short, Some(long)), [Some(long), Some(short)]);
    assert_eq!(kept(long, Some(short)), [Some(long); 2]);
}
