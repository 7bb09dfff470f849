//! What a file's pictures and sound do not show: where time is left out or added, where timestamps jumped, and where
//! detail is lost.

use std::fmt;
use std::ops::Range;

use panorelay_proto::unit::{Header, TakeId};

use crate::note::Note;
use crate::origin::Mark;
use crate::{Jump, JumpLog};

/// A take's last picture may stand still for this long without a remark, since its sound often ends a little later.
const UNNOTICED_STILL_S: f64 = 0.5;

/// Something that whoever watches an export should know.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Remark {
    /// Where in the file, in seconds.
    pub at_s: f64,
    /// What happened there.
    pub event: Event,
}

/// What a [`Remark`] tells of.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Event {
    /// This take begins. About so many seconds since the last are left out, if that is known.
    Take(TakeId, Option<f64>),
    /// The camera was away for about so many seconds, which are left out.
    Absence(f64),
    /// The picture stands still for so many seconds, in which people spoke and the camera sent nothing.
    Pause(f64),
    /// For so many seconds the publisher or ingest did not take in voices. Any that it missed are not here.
    Unheard(f64),
    /// The recording ends where its publisher or ingest crashed or was cut off. The mark *Recording* outlasted that.
    BrokeOff,
    /// The camera's timestamps jumped.
    Jump(Jump),
    /// For so many seconds the picture was recorded narrower than the file, down to so many pixels.
    Narrowed(f64, usize),
}

impl fmt::Display for Remark {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let speech = "with any speech that reached no publisher or ingest";
        write!(out, "at {:.1} s ", self.at_s)?;
        match self.event {
            Event::Take(TakeId(id), Some(0.0)) => write!(out, "take {id} follows without a gap"),
            Event::Take(TakeId(id), Some(gap_s)) => {
                write!(
                    out,
                    "take {id} begins: the gap of about {gap_s:.1} s before it is left out, {speech}"
                )
            }
            Event::Take(TakeId(id), None) => {
                write!(
                    out,
                    "take {id} begins: the gap before it, of unknown length, is left out, {speech}"
                )
            }
            Event::Absence(gap_s) => {
                write!(out, "the camera connected again: a gap of about {gap_s:.1} s is left out")
            }
            Event::Pause(length_s) => {
                write!(
                    out,
                    "the picture stands still for {length_s:.1} s, in which only voices came"
                )
            }
            Event::Unheard(length_s) => write!(
                out,
                "the publisher or ingest was stopped or cut off: what was said in the next {length_s:.1} s \
                 is missing, unless a later take has it"
            ),
            Event::BrokeOff => out.write_str(
                "the recording breaks off, since its publisher or ingest crashed or was cut off: anything \
                 that was said in the next 2.5 s, before the mark \"Recording\" fell, is lost",
            ),
            Event::Jump(jump) => jump.fmt(out),
            Event::Narrowed(length_s, width) => write!(
                out,
                "the picture has less detail for {length_s:.1} s: its publisher or ingest was short of CPU, and \
                 recorded as few as {width} pixels around"
            ),
        }
    }
}

/// A frame that the file has.
#[derive(Clone, Copy)]
struct Shown {
    header: Header,
    mark: Option<Mark>,
    interval_s: f64,
}

impl Shown {
    /// When it was taken by its take's number, which is a time of the camera's wall clock unless the take
    /// goes on with an earlier one's stream.
    fn numbered_s(self) -> f64 {
        self.header.take.0 as f64 / 1e3 + f64::from(self.header.frame) * self.interval_s
    }
}

/// Finds the remarks on a file, as its frames go by.
#[derive(Default)]
pub struct Remarks {
    remarks: Vec<Remark>,
    jumps: JumpLog,
    /// The last frame, and when it was taken, in seconds since 1970.
    last: Option<(Shown, f64)>,
    /// Whether a take has begun since that last frame.
    pub is_new_take: bool,
    /// Whether the latest take was left by a publisher or ingest that did not end it.
    pub is_broken_off: bool,
    /// For how long that last frame has stood still.
    still_s: f64,
    /// Which remark tells that it was narrowed, if it was.
    narrowed: Option<usize>,
}

impl Remarks {
    pub fn add(&mut self, at_s: f64, event: Event) {
        self.remarks.push(Remark { at_s, event });
    }

    /// Notes that a take's last picture stands still from `at_s`, for sound that outlasts it.
    pub fn add_still(&mut self, at_s: f64, length_s: f64) {
        if length_s > UNNOTICED_STILL_S {
            self.still_s += length_s;
            self.add(at_s, Event::Pause(length_s));
        }
    }

    /// Takes in the notes of a frame at `at_s`, before which the file has a pause of `pause_s`.
    pub fn add_notes(&mut self, at_s: f64, notes: &[Note], pause_s: f64) {
        if pause_s > 0.0 {
            self.add((at_s - pause_s).max(0.0), Event::Pause(pause_s));
        }
        self.is_broken_off |= notes.contains(&Note::Recovered);
        for note in notes {
            if let Note::Jump(jump) = *note {
                self.jumps.add(at_s, jump);
            }
        }
    }

    /// Takes in whether the `notes` of a frame that is shown for `place_s` say that it was narrowed.
    pub fn see_width(&mut self, place_s: Range<f64>, notes: &[Note]) {
        let width =
            notes.iter().find_map(|it| if let Note::Narrowed(it) = *it { Some(it) } else { None });
        let Some(width) = width else { return self.narrowed = None };
        if self.narrowed.is_none() {
            self.narrowed = Some(self.remarks.len());
            self.add(place_s.start, Event::Narrowed(0.0, width));
        }
        if let Some(Remark { at_s, event: Event::Narrowed(length_s, least) }) =
            self.narrowed.map(|nth| &mut self.remarks[nth])
        {
            (*length_s, *least) = (place_s.end - *at_s, width.min(*least));
        }
    }

    /// Notes the next frame, which lasts `interval_s`, and before which the file has a pause of `pause_s`.
    pub fn see(
        &mut self,
        at_s: f64,
        header: Header,
        mark: Option<Mark>,
        interval_s: f64,
        pause_s: f64,
    ) {
        let next = Shown { header, mark, interval_s };
        let (last, last_s) = self.last.unwrap_or((next, next.numbered_s()));
        let is_same_take = !std::mem::take(&mut self.is_new_take) || self.last.is_none();
        let marks = last.mark.zip(mark);
        let next_s = match marks {
            Some((one, two)) if one.stream == two.stream => last_s + two.time_s - one.time_s,
            _ if is_same_take => last_s + (header.captured - last.header.captured).as_secs(),
            _ => next.numbered_s(),
        };
        self.last = Some((next, next_s));
        let kept_s = std::mem::take(&mut self.still_s) + pause_s;
        if !is_same_take {
            let gap_s = next_s - last_s - last.interval_s;
            // Only within one stream is it known exactly.
            let gap_s = match marks.is_some_and(|(one, two)| one.stream == two.stream) {
                true => Some(if gap_s < last.interval_s { 0.0 } else { gap_s }),
                false => Some(gap_s).filter(|&it| it > 0.0),
            };
            self.add(at_s, Event::Take(header.take, gap_s.map(|it| (it - kept_s).max(0.0))));
        } else if marks.is_some_and(|(one, next)| one.stream != next.stream) && pause_s == 0.0 {
            let gap_s = (header.captured - last.header.captured).as_secs() - interval_s;
            self.add(at_s, Event::Absence(gap_s.max(0.0)));
        }
    }

    /// All of them, in the order of a file whose last frame is at `last_s`.
    pub fn finish(mut self, last_s: f64) -> Vec<Remark> {
        // Where another take follows, the remark on that tells of the speech in the gap.
        if self.is_broken_off {
            self.add(last_s, Event::BrokeOff);
        }
        let jumps = self.jumps.jumps().iter();
        self.remarks.extend(jumps.map(|&(at_s, jump)| Remark { at_s, event: Event::Jump(jump) }));
        self.remarks.sort_by(|a, b| a.at_s.total_cmp(&b.at_s));
        self.remarks
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_narrowed_stretch_is_named_with_its_least_width() {
        let mut remarks = Remarks::default();
        for (second, width) in (0..).zip([None, Some(768), Some(576), Some(768), None, Some(960)]) {
            let mut unit = crate::sound::SILENT_UNIT.to_vec();
            width.inspect(|&it| Note::Narrowed(it).write(&mut unit));
            let at_s = f64::from(second);
            remarks.see_width(at_s..at_s + 1.0, &Vec::from_iter(Note::all(&unit)));
        }
        let found = Vec::from_iter(remarks.finish(6.0).iter().map(|it| (it.at_s, it.event)));
        assert_eq!(found, [(1.0, Event::Narrowed(3.0, 576)), (5.0, Event::Narrowed(1.0, 960))]);
    }
}
