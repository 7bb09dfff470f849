//! The order in which an export shows the frames of a fetched file.
//!
//! That has each take whole. But a tiler can save frames behind some that it never saves, and another then records
//! those in a take of its own, which belongs in between.

use std::fs::File;
use std::io::{BufReader, Seek};
use std::ops::Range;

use panorelay_node::recording::{Record, read_fetched};
use panorelay_proto::recording::{FrameSet, Manifest, RecordedFrame};
use panorelay_proto::unit::Frame;

/// Some frames of the take that comes `nth` in the file.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Stretch {
    pub nth: usize,
    pub frames: Range<Frame>,
}

/// What [`read`] finds.
pub enum Step<'a> {
    /// The frames that follow are of this stretch.
    Begin(&'a Stretch),
    Frame(RecordedFrame),
}

/// The stretches of a file's takes, in order. Each take comes with the frames that the file has of it, which may be
/// more than were ever confirmed. It is divided at each hole that a later one begins before the end of, and put behind
/// one that has the start which it lacks.
pub fn stretches(takes: &[(&Manifest, &FrameSet)]) -> Vec<Stretch> {
    let ends = Vec::from_iter(takes.iter().map(|it| needed_end(it.0, it.1, takes)));
    let needed = ends.iter().enumerate().filter(|it| *it.1 > 0);
    let (mut all, mut at) =
        (Vec::from_iter(needed.map(|(nth, &end)| Stretch { nth, frames: 0..end })), 0);
    while let Some(Stretch { nth, frames }) = all.get(at).cloned() {
        let (take, present) = takes[nth];
        let start_s = |it: &Stretch| {
            let (other, present) = takes[it.nth];
            let is_timed = other.stream_ms.is_some() && take.stream_ms.is_some();
            let first = present.since(it.frames.start).first()?;
            (is_timed && other.stream == take.stream).then(|| other.stream_time_s(first))
        };
        let last_before = |frame: Frame| {
            let is_before =
                |it: &Stretch| start_s(it).is_some_and(|it| it < take.stream_time_s(frame));
            Some(at + 1 + all[at + 1..].iter().rposition(is_before)?)
        };
        if let Some(last_before) =
            present.first().filter(|_| frames.start == 0).and_then(last_before)
        {
            all[at..=last_before].rotate_left(1);
            continue;
        }
        let runs =
            Vec::from_iter(present.since(frames.start).runs().filter(|it| it.start < frames.end));
        let division = runs.windows(2).find_map(|it| Some((it[0].end, last_before(it[1].start)?)));
        if let Some((end, last_before)) = division {
            all[at].frames.end = end;
            all.insert(last_before + 1, Stretch { nth, frames: end..frames.end });
        }
        at += 1;
    }
    all
}

/// Where the frames of a take end that are worth reading. Unconfirmed ones that follow a hole may be predicted from
/// frames that never came, so they must not displace the same pictures in other `takes`.
fn needed_end(take: &Manifest, present: &FrameSet, takes: &[(&Manifest, &FrameSet)]) -> Frame {
    let is_timed = |it: &Manifest| it.stream_ms.is_some() && it.stream.is_some();
    let others = takes.iter().map(|it| it.0);
    let others = others.filter(|it| is_timed(it) && is_timed(take) && it.stream == take.stream);
    let is_saved_elsewhere = |frame| {
        let time_s = take.stream_time_s(frame) + 0.5 / take.take.fps;
        let has = |other: &Manifest, run: Range<Frame>| {
            (other.stream_time_s(run.start)..other.stream_time_s(run.end)).contains(&time_s)
        };
        others.clone().any(|other| other.saved.runs().any(|run| has(other, run)))
    };
    let (mut runs, mut end) = (Vec::from_iter(present.runs()), Frame::MAX);
    while runs
        .pop_if(|it| it.start > take.saved.end() && it.clone().all(is_saved_elsewhere))
        .is_some()
    {
        end = runs.last().map_or(0, |it| it.end);
    }
    end
}

/// Reads those stretches. It goes through the file once more for each that lies before the last.
pub fn read(
    mut fetched: &File,
    stretches: &[Stretch],
    mut take_in: impl FnMut(Step) -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    for pass in stretches.chunk_by(|one, next| one.nth < next.nth) {
        fetched.rewind()?;
        let (mut takes, mut rest, mut present) = (0.., pass.iter().peekable(), None::<&Stretch>);
        for record in read_fetched(BufReader::new(fetched)) {
            match record? {
                Record::Manifest(_) => {
                    let nth = takes.next();
                    present = rest.next_if(|it| Some(it.nth) == nth);
                    present.map(Step::Begin).into_iter().try_for_each(&mut take_in)?;
                }
                Record::Frame(frame)
                    if present.is_some_and(|it| it.frames.contains(&frame.frame)) =>
                {
                    take_in(Step::Frame(frame))?;
                }
                Record::Frame(_) => {}
            }
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use panorelay_proto::recording::StreamId;

    use super::*;

    fn unconfirmed() -> Manifest {
        Manifest {
            stream: Some(StreamId::new(&[1])),
            stream_ms: Some(0),
            ..Manifest::new("hall".parse().unwrap(), panorelay_proto::sample::take())
        }
    }

    /// The order of a lost tiler's take, of which relays have these unconfirmed frames, and of a backlog of twelve.
    fn order(runs: [Range<Frame>; 2]) -> Vec<(usize, Frame)> {
        let take = unconfirmed();
        let mut present = FrameSet::default();
        runs.into_iter().flatten().for_each(|frame| present.insert(frame));
        let backlog = Manifest { saved: (0..12).into(), ..take.clone() };
        let all = stretches(&[(&take, &present), (&backlog, &backlog.saved)]);
        all.iter().map(|it| (it.nth, it.frames.start)).collect()
    }

    #[test]
    fn frames_that_were_never_confirmed_come_after_the_backlog_that_has_those_before_them() {
        assert_eq!(order([0..1, 3..14]), [(0, 0), (1, 0), (0, 1)]);
        assert_eq!(order([2..3, 3..14]), [(1, 0), (0, 0)]);
        assert_eq!(order([0..3, 3..14]), [(0, 0), (1, 0)]);
    }

    #[test]
    fn they_come_before_a_take_that_begins_later_although_the_file_has_that_first() {
        let later = Manifest { saved: (5..12).into(), ..unconfirmed() };
        let all = stretches(&[(&later, &later.saved), (&unconfirmed(), &(0..5).into())]);
        assert_eq!(Vec::from_iter(all.iter().map(|it| it.nth)), [1, 0]);
    }

    #[test]
    fn those_behind_a_hole_are_left_out_if_the_backlog_has_them_all() {
        assert_eq!(order([0..1, 3..12]), [(0, 0), (1, 0)]);
        assert_eq!(order([2..3, 5..12]), [(1, 0)]);
    }
}
