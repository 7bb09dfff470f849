use panorelay_proto::recording::CameraId;
use panorelay_proto::sample;
use panorelay_proto::take::Take;

use super::*;

const MINUTE: u64 = 60_000;
const T: u64 = 1_800_000_000_000;

/// A take of one minute, which a camera with a right clock has sent live.
fn live(number: u64) -> Manifest {
    let take = Take { id: TakeId(number), fps: 10.0, ..sample::take() };
    Manifest {
        camera: Some(CameraId::MAX),
        began_ms: Some(number),
        heard_ms: Some(number + MINUTE),
        span_ms: Some(0),
        saved: (0..600).into(),
        ..Manifest::new("hall".parse().unwrap(), take)
    }
}

/// The same from a spool, a day later.
fn spooled(number: u64) -> Manifest {
    Manifest { began_ms: None, heard_ms: Some(T + 1440 * MINUTE), ..live(number) }
}

/// The same as an earlier release has stored it.
fn old(take: Manifest) -> Manifest {
    Manifest { span_ms: None, ..take }
}

/// Places takes as they arrive, each after so many ends.
fn arrive(arrivals: Vec<(Manifest, &[u64])>) -> Vec<Manifest> {
    let mut takes = Vec::new();
    for (take, ends_ms) in arrivals {
        let circumstances = Circumstances {
            terms: Terms { ends_ms: ends_ms.into(), ..Terms::default() },
            now_ms: take.began_ms.or(take.heard_ms).unwrap(),
            ages: take.began_ms.map(|_| (take.key(), TimeDelta::secs(61.0))).into_iter().collect(),
            ..Circumstances::default()
        };
        takes.push(take);
        place(&mut takes, &circumstances);
    }
    takes
}

fn in_turn<const N: usize>(takes: [Manifest; N]) -> Vec<Manifest> {
    arrive(takes.map(|take| (take, &[][..])).into())
}

/// Each take's visit, by the index of that visit's first take here.
fn visits(takes: &[Manifest]) -> Vec<usize> {
    let first = |take: &Manifest| takes.iter().position(|it| it.visit_id() == take.visit_id());
    takes.iter().filter_map(first).collect()
}

fn is_in_order(takes: &[Manifest]) -> bool {
    takes.is_sorted_by(|one, next| one.rank < next.rank)
}

#[test]
fn the_pause_runs_from_the_last_frame_and_not_from_when_the_camera_was_last_heard() {
    let first = Manifest { heard_ms: Some(T + 60 * MINUTE), ..live(T) };
    assert_eq!(visits(&in_turn([first.clone(), live(T + 6 * MINUTE)])), [0, 0]);
    assert_eq!(visits(&in_turn([first.clone(), live(T + 6 * MINUTE + 1)])), [0, 1]);
    let stalled = Manifest { span_ms: Some(20 * MINUTE), ..first };
    assert_eq!(visits(&in_turn([stalled, live(T + 24 * MINUTE)])), [0, 0]);
}

#[test]
fn a_late_take_that_fills_the_pause_between_two_visits_joins_only_one() {
    let takes = in_turn([live(T), live(T + 8 * MINUTE), spooled(T + 4 * MINUTE)]);
    assert_eq!(visits(&takes), [0, 1, 0]);
}

#[test]
fn no_one_wrong_clock_hides_a_pause() {
    let by_relay = Manifest { began_ms: Some(T + 2 * MINUTE), ..live(T + 60 * MINUTE) };
    let by_camera = Manifest { began_ms: Some(T + 60 * MINUTE), ..live(T + 2 * MINUTE) };
    for second in [by_relay, by_camera] {
        assert_eq!(visits(&in_turn([live(T), second])), [0, 1]);
    }
}

#[test]
fn an_end_parts_two_visits_whatever_its_date() {
    for end_ms in [0, T + MINUTE, u64::MAX] {
        let ends_ms = &[end_ms][..];
        let later = |minutes: u64| (live(T + minutes * MINUTE), ends_ms);
        assert_eq!(visits(&arrive(vec![(live(T), &[]), later(2), later(4)])), [0, 1, 1]);
    }
}

#[test]
fn a_take_from_before_an_end_that_arrives_after_it_is_not_joined_to_the_next_visit() {
    let ends_ms = &[T + 2 * MINUTE][..];
    let next = || (live(T + 3 * MINUTE), ends_ms);
    assert_eq!(visits(&arrive(vec![(spooled(T), ends_ms), next()])), [0, 1]);
    assert_eq!(visits(&arrive(vec![next(), (spooled(T), ends_ms)])), [0, 1]);
    let rest = Manifest { continues: Some(TakeId(T)), ..live(T + 2 * MINUTE + 5) };
    assert_eq!(visits(&arrive(vec![(live(T), &[]), (rest, ends_ms), next()])), [0, 0, 2]);
}

#[test]
fn each_part_of_a_backlog_is_dated_by_its_time_in_the_stream() {
    let stream = Some(panorelay_proto::recording::StreamId::new(b"one"));
    let part = |number, stream_ms| Manifest {
        stream,
        stream_ms: Some(stream_ms),
        continues: Some(TakeId(T)),
        ..spooled(number)
    };
    let first = Manifest { stream, stream_ms: Some(0), ..live(T) };
    let of_next_connection = part(T + 200, 10_000_000_000);
    let takes = in_turn([first, part(T + 8, MINUTE), part(T + 72, 2 * MINUTE), of_next_connection]);
    let minutes = Vec::from_iter(takes.iter().map(|it| (it.began_ms.unwrap() - T) / MINUTE));
    assert_eq!(minutes, [0, 1, 2, 1]);
}

#[test]
fn the_rest_of_a_take_goes_with_its_deleted_visit_and_outlasts_an_expiry() {
    let extents = [Some(Extent::Visit), Some(Extent::Known { frames: 600 })];
    for (extent, expected) in extents.into_iter().zip([(true, [0, 0, 2]), (false, [0, 1, 1])]) {
        let first = Manifest { deleted: true, extent, ..in_turn([live(T)]).remove(0) };
        let takes = in_turn([first, spooled(T + 1), live(T + 3 * MINUTE)]);
        assert_eq!((takes[1].deleted, &visits(&takes)[..]), (expected.0, &expected.1[..]));
        assert!(!takes[2].deleted);
    }
}

#[test]
fn a_visit_keeps_its_id_and_its_order_although_the_cameras_clock_is_set_back() {
    let short = Manifest { saved: (0..3).into(), heard_ms: Some(T + 300), ..live(T) };
    let second = Manifest { began_ms: Some(T + 1000), ..live(T - 2 * MINUTE) };
    let takes = in_turn([short, second]);
    assert!(is_in_order(&takes) && takes.iter().all(|it| it.visit_id() == Some(T)));
}

#[test]
fn a_take_from_a_spool_comes_after_the_one_that_it_names_whichever_arrives_first() {
    let ahead = Manifest { rank: Some(T + 900), ..live(T) };
    assert!(is_in_order(&in_turn([ahead, spooled(T + 1)])));
    let set_back = Manifest { follows: Some(TakeId(T)), ..spooled(T - 2 * MINUTE) };
    assert!(is_in_order(&in_turn([live(T), set_back.clone()])));
    let mut takes = in_turn([set_back, spooled(T)]);
    takes.reverse();
    assert!(is_in_order(&takes));
}

#[test]
fn recordings_of_an_earlier_release_keep_their_ids_and_are_split_at_long_pauses() {
    let mut takes = [
        live(T),
        Manifest { rank: Some(T + MINUTE), began_ms: Some(T + MINUTE), ..live(T - MINUTE) },
        Manifest { heard_ms: Some(T + 60 * MINUTE), ..live(T + 4 * MINUTE) },
        spooled(T + 4 * MINUTE + 1),
        live(T + 60 * MINUTE),
    ]
    .map(old);
    let terms = Terms { ends_ms: vec![T + 3 * MINUTE], ..Terms::default() };
    place(&mut takes, &Circumstances { terms, ..Circumstances::default() });
    let [first, second, third] = [T - MINUTE, T + 4 * MINUTE, T + 60 * MINUTE];
    assert_eq!(takes.map(|it| it.visit_id().unwrap()), [first, first, second, second, third]);
}

#[test]
fn the_takes_of_a_stream_are_one_visit_in_whatever_order_they_arrive_after_an_end() {
    let nth = |nth: u64| Manifest {
        continues: (nth > 0).then(|| TakeId(T + (nth - 1) * MINUTE)),
        first_of_stream: (nth > 1).then_some(TakeId(T)),
        ..spooled(T + nth * MINUTE)
    };
    for order in [[0, 3, 1, 2], [3, 1, 0, 2], [3, 0, 1, 2]] {
        let takes = arrive(order.map(|it| (nth(it), &[T + 4 * MINUTE][..])).into());
        assert_eq!(visits(&takes), [0; 4], "{order:?}");
    }
}

#[test]
fn a_take_of_a_new_call_joins_none_that_was_recorded_earlier_under_its_name() {
    let mut takes = [in_turn([live(T)]).remove(0), live(T + 2 * MINUTE)];
    let terms = Terms { created_s: T / 1000 + 90, ..Terms::default() };
    place(&mut takes, &Circumstances { terms, ..Circumstances::default() });
    assert_eq!(visits(&takes), [0, 1]);
}

#[test]
fn a_take_that_is_placed_late_does_not_belong_to_a_call_that_was_made_meanwhile() {
    for mut takes in [old(live(T)), spooled(T), live(T)].map(|it| [it]) {
        let terms = Terms { created_s: T / 1000 + 90, ..Terms::default() };
        place(&mut takes, &Circumstances { terms, ..Circumstances::default() });
        assert_eq!(takes[0].visit.unwrap().call_made_s, 0);
    }
}

#[test]
fn a_renewed_take_stays_before_the_one_that_has_overtaken_it() {
    let mut deleted = in_turn([live(T)]).remove(0);
    deleted.delete(Extent::Visit);
    let renewed =
        Manifest { camera: Some(CameraId::default()), began_ms: Some(T + 3 * MINUTE), ..live(T) };
    let mut takes = in_turn([deleted, live(T + MINUTE), renewed]);
    takes.swap(1, 2);
    assert!(is_in_order(&takes));
}

/// A version of a note on take `T`, which was written so long after that began.
fn note(id: &str, after_ms: u64) -> Manifest {
    Manifest {
        call: "hall@notes".parse().unwrap(),
        stream: Some(StreamId::new(id.as_bytes())),
        span_ms: Some(after_ms),
        saved: (0..3).into(),
        ..spooled(T)
    }
}

#[test]
fn a_notes_tombstone_covers_its_versions_and_no_note_that_shares_its_visit() {
    // Each is placed by a catalog that lacks the others.
    let alone = |take| in_turn([take]).remove(0);
    let mut takes = [note("old", 1000), note("new", 2000), note("new", 3000)].map(alone);
    assert_eq!(visits(&takes), [0, 0, 0]);
    takes[2].delete(Extent::Visit);
    place(&mut takes, &Circumstances::default());
    assert_eq!(takes.map(|it| it.deleted), [false, true, true]);
}

#[test]
fn a_note_is_of_the_call_that_it_was_written_in_whatever_the_cameras_clock_says() {
    let created_s = (T + 2 * MINUTE) / 1000;
    let terms = Terms { created_s, ..Terms::default() };
    let mut takes = [note("before", MINUTE), note("after", 3 * MINUTE)];
    place(&mut takes, &Circumstances { terms, ..Circumstances::default() });
    assert_eq!(takes.map(|it| it.visit.unwrap().call_made_s), [0, created_s]);
}
