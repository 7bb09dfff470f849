//! Chooses among the frames of a stream that two tilers have both recorded.
//!
//! A stream that moves is given to its next tiler from a keyframe on, so its runs overlap. Each moment is shown
//! by the run that goes on for longest, since one that was cut off may lack some of its last pictures.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

use panorelay_proto::unit::{Frame, Header, TakeId};
use panorelay_proto::units::Time;

use crate::lineage::{self, Name};
use crate::note::Note;
use crate::origin::{self, Mark};
use crate::sound;

/// So many of a run's packets of sound are kept at either end, which is five seconds.
const END_PACKETS: usize = 250;
/// What Opus makes of silence is far below this.
const SILENCE: f32 = 1e-3;
/// Opus rings for up to this long after sound has stopped.
const RINGING_S: f64 = 0.05;

/// A packet of sound, after the time of its frame.
type Packet = (f64, Vec<u8>);

/// The times of those of some consecutive packets that are not silent.
fn loud_s<'a>(packets: impl IntoIterator<Item = &'a Packet>) -> impl Iterator<Item = f64> {
    let mut opus = sound::Decoder::default();
    packets.into_iter().filter_map(move |(time_s, packet)| {
        opus.decode(packet)?.iter().any(|it| it.abs() > SILENCE).then_some(*time_s)
    })
}

/// Consecutive frames of a take, from one stream. Its times are that stream's.
struct Run {
    take: TakeId,
    /// The take that its own tiler had made of the stream before.
    after: Option<TakeId>,
    stream: Name,
    interval_s: f64,
    /// The times of which it has pictures.
    times_s: Range<f64>,
    /// When the first of those pictures was taken.
    first_picture_s: f64,
    /// The number and the time of its last frame.
    last: (Frame, f64),
    /// The first frame with that time. Any later ones are stills, which carry the last voices.
    last_new: Frame,
    /// Its first and its last packets of the camera's sound.
    head: Vec<Packet>,
    tail: VecDeque<Packet>,
    share: Share,
}

/// The times of its stream for which a run is used.
#[derive(Clone)]
pub struct Share {
    pub shown_until_s: f64,
    pub heard_s: Range<f64>,
    /// Whether another run has the sound on both sides of that start, and of that end.
    pub is_overlapped: [bool; 2],
    /// Where its last frame is cut short by a faster take.
    pub cut_at_s: Option<f64>,
    /// Whether another run goes on from it without a gap.
    pub is_followed: bool,
    /// The frames after this one would only hold that run up.
    pub last_frame: Frame,
    /// Whether the tilers of its stream have told each other where voices belong.
    pub voices_go_on: bool,
}

impl Default for Share {
    fn default() -> Self {
        Self {
            shown_until_s: f64::INFINITY,
            heard_s: f64::NEG_INFINITY..f64::INFINITY,
            is_overlapped: [false; 2],
            cut_at_s: None,
            is_followed: false,
            last_frame: Frame::MAX,
            voices_go_on: false,
        }
    }
}

/// A frame that has been given its place in the file, whether or not it is shown there.
struct Placed {
    mark: Mark,
    captured: Time,
    at_s: f64,
    is_shown: bool,
}

/// The runs of a recording.
#[derive(Default)]
pub struct Overlaps {
    /// By their first frames.
    runs: BTreeMap<(TakeId, Frame), Run>,
    /// The streams that takes have proven to be theirs, each with the earlier take that the proof names. Only
    /// those can displace each other's frames.
    proven: BTreeMap<(TakeId, Name), Option<TakeId>>,
    /// The run of the last surveyed frame that was no repeat.
    newest: Option<(TakeId, Frame)>,
    is_settled: bool,
    last: Option<Placed>,
    /// How much later than its frames the present run's voices belong. It has begun in its stream's past,
    /// and may not have caught up yet. That is only for streams whose voices do not [go on](Share::voices_go_on).
    pub voice_delay_s: f64,
}

impl Overlaps {
    /// Notes the recording's next unit of sound, before any frame is placed.
    pub fn survey(&mut self, header: Header, unit: &[u8], interval_s: f64) {
        let Some(Mark { stream, time_s, picture_s, is_repeat, .. }) = Mark::of(unit) else {
            return;
        };
        let Header { take, frame, .. } = header;
        if !self.proven.contains_key(&(take, stream))
            && let Some(earlier) =
                origin::proof(unit).and_then(|it| lineage::earlier_takes(it, stream, take))
        {
            self.proven.insert((take, stream), earlier.last().copied());
        }
        let may_go_back = is_repeat || Note::all(unit).any(|it| matches!(it, Note::Jump(_)));
        let goes_on = |run: &Run| {
            (run.stream, run.last.0) == (stream, frame.wrapping_sub(1))
                && (time_s >= run.last.1 || may_go_back)
        };
        let open = self.runs.range((take, 0)..=(take, frame)).next_back();
        let first = open.filter(|(_, run)| goes_on(run)).map_or((take, frame), |(first, _)| *first);
        let (last, times_s, share) = ((frame, time_s), f64::INFINITY..time_s, Share::default());
        let run = self.runs.entry(first).or_insert(Run {
            take,
            after: None,
            stream,
            interval_s,
            times_s,
            first_picture_s: f64::INFINITY,
            last,
            last_new: frame,
            head: Vec::new(),
            tail: VecDeque::new(),
            share,
        });
        let packets = || sound::flagged(unit, 0).map(|it| (time_s, it.to_vec()));
        run.head.extend(packets().take(END_PACKETS - run.head.len()));
        run.tail.extend(packets());
        run.tail.drain(..run.tail.len().saturating_sub(END_PACKETS));
        run.share.voices_go_on |= Note::all(unit).any(|it| it == Note::VoicesGoOn);
        if time_s != run.last.1 {
            run.last_new = frame;
        }
        (run.last, run.times_s.end) = (last, run.times_s.end.max(time_s + interval_s));
        // What a crashed take may or may not have kept is encoded again, with its pictures.
        if !is_repeat || Note::all(unit).any(|it| it == Note::Recovered) {
            run.times_s.start = run.times_s.start.min(time_s);
            run.first_picture_s = run.first_picture_s.min(picture_s);
            let before = self.newest.replace(first).and_then(|it| self.runs.get_mut(&it));
            if let Some(slower) =
                before.filter(|it| it.stream == stream && it.interval_s > interval_s)
            {
                slower.make_way_at(time_s);
            }
        }
    }

    /// The share of a frame's run.
    pub fn share(&mut self, Header { take, frame, .. }: Header) -> Share {
        if !std::mem::replace(&mut self.is_settled, true) {
            self.settle();
        }
        let run = self.runs.range((take, 0)..=(take, frame)).next_back().map(|(_, run)| run);
        run.filter(|run| frame <= run.last.0).map(|run| run.share.clone()).unwrap_or_default()
    }

    fn settle(&mut self) {
        let mut runs = Vec::from_iter(self.runs.values_mut().filter_map(|run| {
            run.after = *self.proven.get(&(run.take, run.stream))?;
            Some(run)
        }));
        runs.sort_by(|a, b| a.stream.cmp(&b.stream).then(a.times_s.end.total_cmp(&b.times_s.end)));
        for of_stream in runs.chunk_by_mut(|a, b| a.stream == b.stream) {
            let voices_go_on = of_stream.iter().any(|it| it.share.voices_go_on);
            of_stream.iter_mut().for_each(|it| it.share.voices_go_on = voices_go_on);
            let Some((mut longer, mut rest)) = of_stream.split_last_mut() else { continue };
            longer.put_own_last(rest);
            while let Some(run) = rest.split_off_last_mut() {
                run.yield_to(longer);
                if run.times_s.start < longer.times_s.start {
                    longer = run;
                    longer.put_own_last(rest);
                }
            }
        }
    }

    /// Where a frame that is not shown belongs, if the one before it was of its stream.
    pub fn place_of(&self, mark: Mark, interval_s: f64) -> Option<f64> {
        let last = self.last.as_ref().filter(|last| last.mark.stream == mark.stream)?;
        // Marks are rounded, and a take's packets of sound join only if its frames lie whole intervals apart.
        let frames = ((mark.time_s - last.mark.time_s) / interval_s).round();
        Some((last.at_s + frames * interval_s).max(0.0))
    }

    /// Notes the place of the next frame.
    pub fn see(&mut self, mark: Option<Mark>, captured: Time, place_s: Range<f64>, is_shown: bool) {
        let next = mark.map(|mark| Placed { mark, captured, at_s: place_s.start, is_shown });
        let is_same_stream = |last: &Placed| Some(last.mark.stream) == mark.map(|it| it.stream);
        let interval_s = place_s.end - place_s.start;
        let delay_s = match std::mem::replace(&mut self.last, next).filter(is_same_stream) {
            Some(last) if is_shown && !last.is_shown => last.at_s + interval_s - place_s.start,
            Some(last) => {
                self.voice_delay_s - (interval_s - (captured - last.captured).as_secs()).max(0.0)
            }
            None => 0.0,
        };
        self.voice_delay_s = delay_s.max(0.0);
    }

    /// Whether a take has frames of the last frame's stream.
    pub fn goes_on_in(&self, take: TakeId) -> bool {
        self.last.as_ref().is_some_and(|it| self.proven.contains_key(&(take, it.mark.stream)))
    }

    /// Whether the last frame was left to another run.
    pub fn has_yielded(&self) -> bool {
        self.last.as_ref().is_some_and(|last| !last.is_shown)
    }
}

impl Run {
    /// Ends its last frame where a faster take begins, if that is within it. A rise of the rate shows only at the
    /// second fast picture, when the first has been given a slow frame.
    fn make_way_at(&mut self, time_s: f64) {
        if self.last.1 < time_s && time_s < self.times_s.end {
            (self.times_s.end, self.share.heard_s.end, self.share.cut_at_s) =
                (time_s, time_s, Some(time_s));
        }
    }

    /// Moves the run that this one goes straight on from to the end of some that are ordered by their ends. The
    /// two are as one, and another tiler's run may end there with mere stills.
    fn put_own_last(&self, earlier: &mut [&mut Self]) {
        let beyond_s = |it: &Self| it.times_s.end - self.times_s.start;
        let mut reaching =
            earlier.iter().rev().take_while(|it| beyond_s(it) > -self.interval_s / 2.0);
        let is_own =
            |it: &&mut Self| Some(it.take) == self.after && beyond_s(it) < self.interval_s / 2.0;
        // The file has takes in their order, so a later one must not have what comes before this one.
        let is_before = |it: &&mut Self| it.times_s.start < self.times_s.start;
        let has_later = reaching.clone().any(|it| is_before(it) && it.take > self.take);
        let mut leading = reaching.clone();
        let in_order = || leading.position(|it| has_later && is_before(it) && it.take < self.take);
        if let Some(back) = reaching.position(is_own).or_else(in_order) {
            let own = earlier.len() - 1 - back;
            earlier[own..].rotate_left(1);
        }
    }

    /// A time just before the sound that it lacks at its end, if a `longer` run has any. One that was cut off lacks
    /// as much as the camera sends its sound late.
    fn heard_until_s(&self, longer: &Self) -> Option<f64> {
        let last_s = loud_s(&self.tail).fold(self.tail.front()?.0, f64::max);
        let lacking_s = loud_s(&longer.head).find(|&it| it > last_s + RINGING_S)?;
        (lacking_s < self.times_s.end).then_some(lacking_s - longer.interval_s - 2.0 * RINGING_S)
    }

    /// Leaves to a run that ends later whatever that has too. Sound changes over in the middle, since a run
    /// may lack some at either end, or else before any that this one lacks.
    fn yield_to(&mut self, longer: &mut Self) {
        let (from_s, half_frame_s) = (longer.times_s.start, self.interval_s / 2.0);
        self.share.is_followed = from_s < self.times_s.end + half_frame_s;
        if from_s > self.times_s.end - half_frame_s {
            if self.share.is_followed {
                (self.share.last_frame, self.share.heard_s.end) = (self.last_new, from_s);
            }
            return;
        }
        (self.share.shown_until_s, self.share.heard_s.end) =
            (longer.first_picture_s - half_frame_s, from_s);
        if self.times_s.start < from_s {
            let middle_s = from_s.midpoint(self.times_s.end).min(longer.share.heard_s.end);
            let heard_s = self.heard_until_s(longer).map_or(f64::MAX, |it| it.max(from_s));
            let middle_s = middle_s.min(longer.times_s.end).min(heard_s);
            (self.share.heard_s.end, longer.share.heard_s.start) = (middle_s, middle_s);
            (self.share.is_overlapped[1], longer.share.is_overlapped[0]) = (true, true);
        }
    }
}
