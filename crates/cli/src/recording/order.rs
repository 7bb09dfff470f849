//! The order in which an export shows the frames of a fetched file.
//!
//! That has each take whole. But a tiler can save frames behind some that it never saves, and another then records
//! those in a take of its own, which belongs in between.

use std::fs::File;
use std::io::{BufReader, Seek};
use std::ops::Range;

use panorelay_node::recording::{Record, read_fetched};
use panorelay_proto::recording::{Manifest, RecordedFrame};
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

/// The stretches of a file's takes, in order. A take is divided at each hole that a later one begins before the end of.
pub fn stretches(takes: &[&Manifest]) -> Vec<Stretch> {
    let whole = |nth| Stretch { nth, frames: 0..Frame::MAX };
    let (mut all, mut at) = (Vec::from_iter((0..takes.len()).map(whole)), 0);
    while let Some(Stretch { nth, frames }) = all.get(at).cloned() {
        let take = takes[nth];
        let start_s = |it: &Stretch| {
            let other = takes[it.nth];
            let is_timed = other.stream_ms.is_some() && take.stream_ms.is_some();
            let first = other.saved.since(it.frames.start).first()?;
            (is_timed && other.stream == take.stream).then(|| other.stream_time_s(first))
        };
        let runs = Vec::from_iter(take.saved.since(frames.start).runs());
        let division = runs.windows(2).find_map(|pair| {
            let resumes_s = take.stream_time_s(pair[1].start);
            let is_before = |it: &Stretch| start_s(it).is_some_and(|it| it < resumes_s);
            Some((pair[0].end, at + 1 + all[at + 1..].iter().rposition(is_before)?))
        });
        if let Some((end, last_before)) = division {
            all[at].frames.end = end;
            all.insert(last_before + 1, Stretch { nth, frames: end..Frame::MAX });
        }
        at += 1;
    }
    all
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
