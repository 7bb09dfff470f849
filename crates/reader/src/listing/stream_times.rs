//! Where takes lie in their stream, which shows their order and what is missing between them.
//!
//! Whoever accepts a stream gives its pictures their times, and puts those of a later connection far above.
//! Tilers number takes by their own clocks and as they come to them, so numbers and ranks can be in another order.

use std::collections::BTreeMap;
use std::ops::Range;

use panorelay_proto::recording::{Manifest, StreamId};

/// Times that are further apart than this are of different connections.
const LONGEST_CONNECTION_S: f64 = 1e6;

/// Pictures that a stream lacks between two that are saved. Its camera may never have sent them.
pub struct Hole {
    pub stream: StreamId,
    end_s: f64,
}

/// The times that one take has saved.
#[derive(Clone, Debug, PartialEq)]
pub struct StreamTimes {
    stream: StreamId,
    /// The time of its first frame, saved or not.
    start_s: f64,
    /// In order.
    runs_s: Vec<Range<f64>>,
    /// A smaller gap than this has no picture.
    slack_s: f64,
    is_ended_by_camera: bool,
}

impl StreamTimes {
    /// None if the take has not said where it begins, or its source has no time line. A note's time is its version.
    pub fn of(take: &Manifest) -> Option<Self> {
        let is_timed = take.stream_ms.is_some() && !take.call.is_notebook();
        let stream = take.stream.filter(|_| is_timed && !take.deleted)?;
        let frame_s = 1.0 / take.take.fps;
        let times_s =
            |it: Range<_>| take.stream_time_s(it.start)..take.stream_time_s(it.end - 1) + frame_s;
        Some(Self {
            stream,
            start_s: take.stream_time_s(0),
            runs_s: take.saved.runs().map(times_s).collect(),
            slack_s: 0.75 * frame_s,
            is_ended_by_camera: take.is_ended_by_camera(),
        })
    }

    /// Whether another of these takes goes on from its end, which is its start if it has saved nothing.
    pub fn is_continued<'a>(&self, takes: impl Iterator<Item = &'a Self>) -> bool {
        let end_s = self.runs_s.last().map_or(self.start_s, |it| it.end);
        let mut runs_s = takes.filter(|it| it.stream == self.stream).flat_map(|it| &it.runs_s);
        runs_s.any(|it| it.start < end_s + self.slack_s && end_s + self.slack_s < it.end)
    }

    /// Whether a hole in its stream ends before it begins.
    pub fn follows(&self, hole: &Hole) -> bool {
        hole.stream == self.stream && hole.end_s < self.start_s + self.slack_s
    }

    /// Where streams lack pictures between those that these takes have.
    pub fn holes<'a>(takes: impl Iterator<Item = &'a Self>) -> Vec<Hole> {
        let mut runs =
            Vec::from_iter(takes.flat_map(|it| it.runs_s.iter().map(move |run| (it, run))));
        runs.sort_by(|a, b| a.0.stream.cmp(&b.0.stream).then(a.1.start.total_cmp(&b.1.start)));
        let mut holes = Vec::new();
        for of_stream in runs.chunk_by(|a, b| a.0.stream == b.0.stream) {
            let mut last = of_stream[0];
            for &(take, run_s) in of_stream {
                let gap_s = run_s.start - last.1.end;
                let is_hole = match gap_s > LONGEST_CONNECTION_S {
                    true => !last.0.is_ended_by_camera,
                    false => gap_s > take.slack_s.max(last.0.slack_s),
                };
                holes.extend(is_hole.then_some(Hole { stream: take.stream, end_s: run_s.start }));
                last = if run_s.end > last.1.end { (take, run_s) } else { last };
            }
        }
        holes
    }
}

/// The rank that each of one call's placed takes is read at. Those of one stream and visit exchange theirs, so that
/// they are in that stream's order.
pub fn ranks_in_order(takes: &[Manifest]) -> Vec<Option<u64>> {
    let (mut ranks, mut streams) = (vec![None; takes.len()], BTreeMap::<_, Vec<_>>::new());
    for (at, take) in takes.iter().enumerate() {
        let times = StreamTimes::of(take).filter(|it| !it.runs_s.is_empty());
        if let Some(StreamTimes { stream, .. }) = times {
            let start_s = take.stream_time_s(take.first_own_frame());
            streams.entry((stream, take.visit_id())).or_default().push((take.order(), start_s, at));
        }
    }
    for mut of_stream in streams.into_values() {
        of_stream.sort_by_key(|&(rank, ..)| rank);
        let places = Vec::from_iter(of_stream.iter().map(|&(rank, ..)| rank));
        of_stream.sort_by(|a, b| a.1.total_cmp(&b.1));
        of_stream.iter().zip(places).for_each(|(&(.., at), rank)| ranks[at] = Some(rank));
    }
    ranks
}

#[cfg(test)]
mod tests {
    use panorelay_catalog::Terms;
    use panorelay_proto::recording::VisitTag;
    use panorelay_proto::take::Take;
    use panorelay_proto::unit::TakeId;

    use super::*;
    use crate::{Listing, expect_spooled};

    /// An ended take of ten frames a second.
    fn take(number: u64, stream: u8, times_s: Range<u64>) -> Manifest {
        let take = Take { id: TakeId(number), fps: 10.0, ..panorelay_proto::sample::take() };
        let frames = 10 * (times_s.end - times_s.start) as u32;
        let mut take = Manifest {
            stream: Some(StreamId::new(&[stream])),
            stream_ms: Some(1000 * times_s.start),
            saved: (0..frames).into(),
            ..Manifest::new("hall".parse().unwrap(), take)
        };
        take.close(frames);
        take
    }

    fn have_hole(takes: &[Manifest]) -> bool {
        let takes = Vec::from_iter(takes.iter().filter_map(StreamTimes::of));
        !StreamTimes::holes(takes.iter()).is_empty()
    }

    /// Whether a visit whose last take is live waits for a spool that has input from this date.
    fn awaits(takes: &[Manifest], spooled_ms: u64) -> bool {
        let mut listing = Listing::default();
        for take in takes {
            let is_live = Some(take) == takes.last();
            let take = Manifest {
                ended: take.ended.filter(|_| !is_live),
                rank: Some(take.take.id.0),
                visit: Some(VisitTag { id: 1, ..VisitTag::default() }),
                ..take.clone()
            };
            listing.merge(&take).has_camera = is_live;
        }
        let mut visits = listing.visits(0, &|_| Terms::default());
        expect_spooled(&mut visits, &Terms::default().spooled_at(spooled_ms));
        visits[0].awaits_spool()
    }

    #[test]
    fn a_live_recording_waits_only_for_holes_that_a_spool_may_fill() {
        let takes = [take(10_000, 0, 0..1), take(12_000, 0, 2..3)];
        assert_eq!([9000, 10_000, 12_000].map(|it| awaits(&takes, it)), [true, true, false]);
        let takes = [&takes[..], &[take(14_000, 1, 0..1)]].concat();
        assert_eq!([10_000, 14_000].map(|it| awaits(&takes, it)), [true, false]);
    }

    #[test]
    fn a_live_recording_waits_for_a_spool_that_has_its_start() {
        let takes = [take(13_000, 0, 12..13)];
        assert_eq!([1000, 12_500, 13_000].map(|it| awaits(&takes, it)), [true, false, false]);
    }

    /// The date of lost input stays in the catalog, and a deleted take is soon listed no more.
    #[test]
    #[should_panic(expected = "the next recording waits")]
    fn known_issue_lost_input_of_a_deleted_recording_holds_up_the_next() {
        let mut listing = Listing::default();
        let visit = Some(VisitTag { id: 2, ..VisitTag::default() });
        listing.merge(&Manifest { rank: Some(70_000), visit, ..take(70_000, 1, 0..5) });
        let mut visits = listing.visits(0, &|_| Terms::default());
        assert!(!visits[0].awaits_spool());
        expect_spooled(&mut visits, &Terms::default().spooled_at(10_000));
        assert!(!visits[0].awaits_spool(), "the next recording waits");
    }

    #[test]
    fn a_take_that_has_saved_nothing_is_continued_only_by_one_that_has_its_start() {
        let lost = Manifest { saved: Default::default(), ended: None, ..take(1, 0, 2..3) };
        let is_continued_by = |other: Manifest| {
            let other = StreamTimes::of(&other);
            StreamTimes::of(&lost).is_some_and(|it| it.is_continued(other.iter()))
        };
        let others = [take(2, 0, 2..9), take(2, 0, 3..9), take(2, 0, 0..2), take(2, 1, 2..9)];
        assert_eq!(others.map(is_continued_by), [true, false, false, false]);
    }

    #[test]
    fn only_the_takes_of_one_stream_exchange_their_ranks() {
        let takes = [take(1, 0, 0..3), take(2, 0, 20..21), take(3, 1, 0..1), take(4, 0, 10..11)];
        assert_eq!(ranks_in_order(&takes), [1, 4, 3, 2].map(Some));
    }

    #[test]
    fn one_missing_picture_is_a_hole_and_an_overlap_is_none() {
        let late = Manifest { stream_ms: Some(3100), ..take(2, 0, 3..5) };
        assert!(have_hole(&[take(1, 0, 0..3), late]));
        assert!(!have_hole(&[take(1, 0, 0..9), take(2, 0, 1..2), take(3, 0, 9..12)]));
        assert!(!have_hole(&[take(1, 0, 0..3), take(2, 1, 7..9)]));
    }

    #[test]
    fn a_hole_lies_between_two_connections_only_if_the_first_has_broken_off() {
        let (first, second) = (take(1, 0, 0..3), take(2, 0, 10_000_000..10_000_003));
        assert!(!have_hole(&[first.clone(), second.clone()]));
        assert!(have_hole(&[Manifest { ended: None, ..first }, second]));
    }
}
