//! Gives every picture and every packet of sound a time, whatever the camera's clock does.
//!
//! There is one rule. Packets are timed by their *count*: each begins where the one before it ends, so
//! none is ever crowded out. A timestamp that disagrees has its packet wait for those that follow:
//!
//! - If they come back to the count, it was jitter, a coarse tick, a burst or a stray, and the count holds.
//! - If they stay away, a second clock decides between them and the count. For a gap that is the other
//!   track ([`verdict`]). For a frame rate it is the sound, or else the arrival ([`rate`]).
//!
//! A second clock can be wrong too, so each such decision is passed on as a [`Jump`].
//!
//! A stream that is known to have [true times](TrueTimes) needs none of this.

mod creep;
mod packet;
mod rate;
mod scatter;
#[cfg(test)]
mod tests;
mod track;
mod true_times;
mod verdict;

use std::collections::VecDeque;

use self::creep::Creep;
use self::packet::{Counted, Counter};
pub use self::packet::{Kind, Packet};
use self::rate::{LONG_STUDY_S, Lag, Slowing, USUAL_FPS, Witness};
use self::scatter::{EVEN_S, Span, TOLERANCE_S, first_error_s, proven, swing_s};
pub use self::track::MAX_DRIFT;
use self::track::{PATIENCE_S, Track};
pub use self::true_times::TrueTimes;
pub use self::verdict::MAX_GAP_S;
use self::verdict::{Case, Order};
use crate::{Jump, Reading};

/// The time of the first packet. Those of the other track may be a little earlier.
const START_S: f64 = 10.0;
/// A track that begins further than this from the other is taken to have a clock of its own.
pub const MAX_SKEW_S: f64 = 4.0;
/// How long even timestamps must stay away from the count, if the other track agrees with the verdict.
const PROOF_S: f64 = 0.06;
/// A shorter gap than this is not worth telling of, unless it is [rare](Track::note_gap).
const NOTABLE_S: f64 = 0.1;
/// A shorter one would leave sound in step even if it were a jump of the clock: the promised 40 ms, less rounding.
const HARMLESS_S: f64 = 0.037;
/// More packets than any camera sends while one waits.
const MAX_WAITING: usize = 1024;

/// A packet's place in time.
#[derive(Clone, Copy, Debug)]
pub struct Placed {
    pub time_s: f64,
    /// What was made of a break in the timestamps just before it.
    pub jump: Option<Jump>,
}

/// Gives the packets of one stream their times, in the order in which they came.
pub trait Timer: Send {
    /// The rate of the last picture that was placed.
    fn fps(&self) -> f64;

    /// Takes the stream's next packet.
    fn push(&mut self, packet: Packet);

    /// Places the oldest packet that waits, unless more should come first and it `can_wait` for them.
    fn pop(&mut self, can_wait: bool) -> Option<Placed>;
}

impl Timer for Clock {
    fn fps(&self) -> f64 {
        self.fps()
    }

    fn push(&mut self, packet: Packet) {
        self.push(packet);
    }

    fn pop(&mut self, can_wait: bool) -> Option<Placed> {
        self.pop(can_wait)
    }
}

/// What is known of a stream before its first packet.
#[derive(Clone, Copy, Default)]
pub struct Setting {
    /// The longest gap that is kept, if long ones are, as in a file.
    pub longest_gap_s: Option<f64>,
    /// Whether a decoder has shuffled the two tracks, so that their order tells only of long jumps.
    pub is_decoded: bool,
    /// The frame rate that its container states.
    pub stated_fps: Option<f64>,
}

/// The clock of one stream. Packets leave it in the order in which they came.
#[derive(Clone, Default)]
pub struct Clock {
    setting: Setting,
    counter: Counter,
    /// The packets that the next decision looks at, and those that it has not needed. So no decision depends
    /// on how many came at once.
    waiting: VecDeque<Counted>,
    unseen: VecDeque<Counted>,
    tracks: [Option<Track>; 2],
    fps: Option<f64>,
    slowing: Slowing,
    /// The track whose offset was the last to change.
    last_set: Option<Kind>,
    /// The picture since which the pictures' clock has been losing time.
    slow_since: Option<Counted>,
    /// How far the pictures were behind their sound at first, and how much further they have been said to be.
    first_lag_s: Option<f64>,
    named_lag_s: f64,
    creep: Creep,
    /// How widely each track's timestamps have been said to scatter.
    named_scatter_s: [f64; 2],
}

/// More packets must come before the first can be placed.
struct Undecided;

impl Clock {
    pub fn new(setting: Setting) -> Self {
        Self { setting, ..Self::default() }
    }

    /// The rate of the last picture that was placed. Only a high one [falls](Slowing::see).
    pub fn fps(&self) -> f64 {
        self.fps.or(self.setting.stated_fps).unwrap_or(USUAL_FPS)
    }

    /// Takes the stream's next packet.
    pub fn push(&mut self, packet: Packet) {
        self.unseen.push_back(self.counter.count(packet));
    }

    /// Places the oldest packet that waits, unless more should come first and it `can_wait` for them.
    pub fn pop(&mut self, can_wait: bool) -> Option<Placed> {
        loop {
            if let Some(placed) = self.place(can_wait || !self.unseen.is_empty()) {
                return Some(placed);
            }
            self.waiting.push_back(self.unseen.pop_front()?);
        }
    }

    fn place(&mut self, can_wait: bool) -> Option<Placed> {
        let next = *self.waiting.front()?;
        let (kind, can_wait) = (next.packet.kind, can_wait && self.waiting.len() < MAX_WAITING);
        let before_s = self.track(kind).map(|track| track.time_s - track.offset_s);
        let jump = match self.track(kind) {
            None => self.begin(kind, can_wait).ok()?,
            Some(track)
                if self
                    .errors(kind, track)
                    .take(1)
                    .all(|it| self.agrees(it) || track.expects(it)) =>
            {
                None
            }
            Some(_) => self.review(kind, can_wait).ok()?,
        };
        self.waiting.pop_front();
        let (step_s, other_s) = (self.step_s(&next), self.track(other(kind)).map(|it| it.time_s));
        let track = self.tracks[kind as usize].as_mut()?;
        track.is_sparse = before_s.is_some_and(|it| track.time_s - track.offset_s - it > NOTABLE_S);
        track.advance(step_s, next.packet.stamp_s, other_s);
        let time_s = track.time_s;
        if kind == Kind::Picture {
            self.fps = self.slowing.see(next.packet.stamp_s, self.fps()).or(self.fps);
        }
        let jump = jump.or_else(|| self.rejoin(kind)).or_else(|| self.name_lag(kind));
        Some(Placed { time_s, jump: jump.or_else(|| self.name_scatter(kind)) })
    }

    fn track(&self, kind: Kind) -> Option<&Track> {
        self.tracks[kind as usize].as_ref()
    }

    fn of_kind(&self, kind: Kind) -> impl DoubleEndedIterator<Item = &Counted> {
        self.waiting.iter().filter(move |it| it.packet.kind == kind)
    }

    fn stamps(&self, kind: Kind) -> Vec<f64> {
        self.of_kind(kind).map(|it| it.packet.stamp_s).collect()
    }

    /// How long after the one before it a packet begins, by the count.
    fn step_s(&self, counted: &Counted) -> f64 {
        if counted.packet.kind == Kind::Picture { 1.0 / self.fps() } else { counted.step_s }
    }

    /// Whether the next packet agrees with the count, if it has this error.
    fn agrees(&self, error_s: f64) -> bool {
        let next = &self.waiting[0];
        scatter::agrees(error_s, self.step_s(next), next.packet.kind == Kind::Picture)
    }

    /// How much later the timestamps of a track's waiting packets are than their count.
    fn errors(&self, kind: Kind, track: &Track) -> impl Iterator<Item = f64> {
        self.of_kind(kind).scan(track.time_s - track.offset_s, |counted_s, it| {
            *counted_s += self.step_s(it);
            Some(it.packet.stamp_s - *counted_s)
        })
    }

    /// Whether so much of either track waits. Pictures may have become faster than they are counted.
    fn has_waited(&self, seconds: f64) -> bool {
        let Some((first, last)) = self.waiting.front().zip(self.waiting.back()) else {
            return false;
        };
        let pictures = (last.pictures - first.pictures) as f64;
        let stamped_s = Span::of(self.stamps(Kind::Picture)).width();
        let shown_s = (pictures / self.fps()).min(stamped_s.max(pictures / USUAL_FPS));
        shown_s.max(last.heard_s - first.heard_s) >= seconds
    }

    /// How far apart the pictures have truly been since the `first`, as far as that can be told.
    fn witness(&self, first: &Counted) -> Option<Witness> {
        let recent = self.waiting.iter().skip(self.waiting.len() / 2);
        let has_sound = recent.into_iter().any(|it| it.packet.kind == Kind::Sound);
        let packet_s = Span::of(self.of_kind(Kind::Sound).map(|it| it.step_s)).most;
        let packet_s = has_sound.then_some(packet_s + self.slack_s() / 2.0);
        Witness::between(first, self.of_kind(Kind::Picture).next_back()?, packet_s)
    }

    fn slack_s(&self) -> f64 {
        if self.setting.is_decoded { MAX_GAP_S } else { 0.0 }
    }

    fn first_rate(&self, stamps: &[f64], can_wait: bool) -> Option<f64> {
        let heard_s = Span::of(self.of_kind(Kind::Sound).map(|it| it.heard_s)).width();
        let is_suspect = heard_s - Span::of(self.stamps(Kind::Sound)).width() > PROOF_S;
        let is_overdue = !can_wait || self.has_waited(2.0 * LONG_STUDY_S);
        let found = rate::first(stamps, self.witness(&self.waiting[0]), is_suspect, is_overdue)?;
        Some(rate::choose(found, self.setting.stated_fps, stamps.len()))
    }

    /// Begins a track's count among its first timestamps.
    fn begin(&mut self, kind: Kind, can_wait: bool) -> Result<Option<Jump>, Undecided> {
        let (first, stamps) = (self.waiting[0], self.stamps(kind));
        if kind == Kind::Picture {
            self.fps = Some(self.first_rate(&stamps, can_wait).ok_or(Undecided)?);
        }
        let before_s = stamps[0] - self.step_s(&first);
        let errors = Vec::from_iter(self.errors(kind, &Track::new(before_s, 0.0)));
        let is_even = errors.len() > 1 && Span::of(errors.clone()).width() <= EVEN_S;
        let proof_s = if is_even { NOTABLE_S } else { PATIENCE_S };
        if kind == Kind::Sound && can_wait && !self.has_waited(proof_s) {
            return Err(Undecided);
        }
        let before_s = before_s + first_error_s(errors, &stamps, kind == Kind::Sound);

        let (mut offset_s, mut jump) = (START_S - before_s, None);
        if let Some(other) = self.track(other(kind)) {
            let size_s = before_s + other.offset_s - other.time_s;
            let is_apart = size_s.abs() > self.setting.longest_gap_s.unwrap_or(MAX_SKEW_S);
            offset_s = other.offset_s - if is_apart { size_s } else { 0.0 };
            jump = is_apart.then_some(Jump {
                is_sound: kind == Kind::Sound,
                size_s,
                reading: Reading::Undone,
            });
        }
        self.tracks[kind as usize] = Some(Track::new(before_s + offset_s, offset_s));
        Ok(jump)
    }

    /// Applies the rule to a track whose next timestamp disagrees with its count.
    fn review(&mut self, kind: Kind, can_wait: bool) -> Result<Option<Jump>, Undecided> {
        let (track, step_s) = (self.track(kind).ok_or(Undecided)?, self.step_s(&self.waiting[0]));
        let errors = Vec::from_iter(self.errors(kind, track));
        let span = Span::of(errors.iter().copied());
        let stamped_s = proven(errors.iter().copied(), step_s);
        if self.agrees(stamped_s) {
            return Ok(None);
        }
        let case = self.case(kind, track, stamped_s);
        // A burst goes on falling towards the count, and so does a higher rate away from it.
        let since = errors.iter().skip_while(|&&it| (it - stamped_s).abs() > EVEN_S).skip(1);
        let scatter_s = track.jitter().width().max(swing_s(errors.iter().copied()));
        let unevenness_s = if span.width() > EVEN_S { step_s + scatter_s } else { 0.0 };
        let proof_s = PROOF_S.max(2.0 * step_s) + 4.0 * (scatter_s + unevenness_s);
        let has_stayed = since.count() as f64 * step_s >= proof_s;
        let is_plain = match stamped_s > 0.0 {
            true => has_stayed || track.is_sparse,
            false => has_stayed && span.width() <= EVEN_S && stamped_s < -NOTABLE_S,
        };
        if can_wait && !self.has_waited(PATIENCE_S) && (!is_plain || case.is_contested()) {
            return Err(Undecided);
        }
        if kind == Kind::Picture && stamped_s < 0.0 && self.finds_faster(can_wait)? {
            return self.review(kind, can_wait);
        }
        Ok(self.settle(kind, &case))
    }

    /// Raises the rate if that is why the pictures' timestamps have fallen behind, and says whether it has.
    fn finds_faster(&mut self, can_wait: bool) -> Result<bool, Undecided> {
        let is_doubted = self.track(Kind::Picture).is_some_and(Track::is_doubted);
        let first = self.slow_since.filter(|_| is_doubted).unwrap_or(self.waiting[0]);
        self.slow_since = Some(first);
        let is_overdue = !can_wait || self.has_waited(LONG_STUDY_S);
        let stamps = self.stamps(Kind::Picture);
        match rate::judge(&stamps, self.fps(), self.witness(&first), is_overdue) {
            Lag::Faster(fps) => {
                self.fps = Some(fps);
                Ok(true)
            }
            Lag::WrongClock => Ok(false),
            Lag::Unclear => Err(Undecided),
        }
    }

    fn case(&self, kind: Kind, track: &Track, stamped_s: f64) -> Case {
        let (usual, other) = (track.usual_lead(), self.track(other(kind)));
        let step_s = self.step_s(&self.waiting[0]);
        let lag_s = other.map_or(0.0, |it| it.time_s + usual.most - track.time_s - step_s);
        let longest_s = self.setting.longest_gap_s.unwrap_or(MAX_GAP_S).max(step_s);
        let reach_s = lag_s.max(0.0) + longest_s + self.slack_s();
        let is_newer = self.last_set.is_some_and(|it| it != kind);
        let shared = other.filter(|_| !track.is_doubted());
        let shared = shared.map(|other| {
            let errors =
                Vec::from_iter(self.errors(kind, &Track::new(track.time_s, other.offset_s)));
            (proven(errors.into_iter(), step_s), is_newer)
        });
        let counted = other.and_then(|other| self.counted_leads(kind, track, other, reach_s));
        let order = counted.map(|counted| Order { usual, counted, slack_s: self.slack_s() });
        Case { stamped_s, shared, order, reach_s }
    }

    /// How far a track's count puts its waiting packets ahead of the `other` track. None if that has stopped.
    fn counted_leads(
        &self,
        kind: Kind,
        track: &Track,
        other: &Track,
        reach_s: f64,
    ) -> Option<Span> {
        let (mut own_s, mut counted_s, mut other_s) = (track.time_s, other.time_s, other.time_s);
        let mut leads = Vec::new();
        for it in &self.waiting {
            if it.packet.kind == kind {
                own_s += self.step_s(it);
                leads.push(own_s - other_s);
            } else {
                counted_s += self.step_s(it);
                let gap_s = it.packet.stamp_s + other.offset_s - counted_s;
                let is_kept = (0.0..=reach_s + NOTABLE_S).contains(&gap_s) && !other.is_doubted();
                other_s = counted_s + if is_kept { gap_s } else { 0.0 };
            }
        }
        let is_silent = leads.len() == self.waiting.len()
            && (track.usual_lead().width() > MAX_GAP_S || self.has_waited(PATIENCE_S));
        (!is_silent).then(|| Span::of(leads))
    }

    /// Carries out the verdict: leaves its gap, and sets the offset for whatever else the timestamps show.
    fn settle(&mut self, kind: Kind, case: &Case) -> Option<Jump> {
        let gap_s = case.gap_s();
        let [track, other] =
            self.tracks.get_disjoint_mut([kind as usize, other(kind) as usize]).ok()?;
        let (track, is_sound) = (track.as_mut()?, kind == Kind::Sound);
        // On one clock the two tracks are exactly in step, and a drift makes up the difference.
        let is_shared = case.shared.is_some_and(|(it, _)| (it - gap_s).abs() <= TOLERANCE_S);
        let shared = other.as_ref().filter(|_| is_shared);
        let undone_s = shared.map_or(case.stamped_s - gap_s, |it| track.offset_s - it.offset_s);
        track.time_s += gap_s;
        track.offset_s -= undone_s;
        if gap_s < 0.0 {
            // Times that have been given cannot be taken back, so the other track waits for this one.
            track.delay(-gap_s);
            other.iter_mut().for_each(|other| other.delay(-gap_s));
        }
        if undone_s.abs() <= EVEN_S {
            let is_usual = !is_sound && (track.is_sparse || self.setting.longest_gap_s.is_some());
            let is_rare = gap_s.abs() >= HARMLESS_S && track.note_gap();
            let is_notable = (gap_s.abs() >= NOTABLE_S || is_rare) && !is_usual;
            return is_notable.then_some(Jump { is_sound, size_s: gap_s, reading: Reading::Gap });
        }
        if undone_s < 0.0 {
            track.doubted_until_s = track.time_s + LONG_STUDY_S;
        }
        self.last_set = Some(kind);
        Some(Jump { is_sound, size_s: undone_s, reading: Reading::Undone })
    }

    /// Names pictures that begin to fall behind their sound, and each further stretch. They may only be late, as on
    /// a thin uplink, but a slow clock of theirs that gives an everyday rate looks the same.
    fn name_lag(&mut self, kind: Kind) -> Option<Jump> {
        let (pictures, sound) = (self.track(Kind::Picture)?, self.track(Kind::Sound)?);
        // Whatever has parted their clocks has been named already.
        let share_a_clock = (sound.offset_s - pictures.offset_s).abs() <= MAX_GAP_S;
        (kind == Kind::Picture && share_a_clock && self.setting.longest_gap_s.is_none())
            .then_some(())?;
        let lag_s = sound.time_s - pictures.time_s;
        let begins = self.creep.see(sound.time_s, lag_s) && self.named_lag_s == 0.0;
        let lag_s = lag_s - *self.first_lag_s.get_or_insert(lag_s.max(0.0));
        let stretch_s = if begins { 0.0 } else { self.named_lag_s.clamp(MAX_GAP_S, MAX_SKEW_S) };
        let size_s = Some(self.named_lag_s - lag_s).filter(|&it| it < -stretch_s)?;
        self.named_lag_s = lag_s;
        Some(Jump { is_sound: false, size_s, reading: Reading::Gap })
    }

    /// Names timestamps that keep scattering widely enough to hide an error, and again if that doubles.
    fn name_scatter(&mut self, kind: Kind) -> Option<Jump> {
        self.track(other(kind))?;
        let size_s = self.track(kind)?.scatter()?[1].width();
        let named_s = &mut self.named_scatter_s[kind as usize];
        (size_s > 2.0 * *named_s).then(|| {
            *named_s = size_s;
            Jump { is_sound: kind == Kind::Sound, size_s, reading: Reading::Scatter }
        })
    }

    /// Puts the tracks on one clock again, if this one keeps being ahead by about what was added to it.
    /// It was then only late when it seemed to be on another, and has caught up.
    fn rejoin(&mut self, kind: Kind) -> Option<Jump> {
        let tracks = self.tracks.get_disjoint_mut([kind as usize, other(kind) as usize]).ok()?;
        let [Some(track), Some(other)] = tracks else { return None };
        let size_s = Some(track.offset_s - other.offset_s).filter(|&it| it > MAX_GAP_S)?;
        let Span { least, most } = track.usual_lead();
        (least > size_s - MAX_GAP_S / 2.0 && most < size_s + MAX_GAP_S / 2.0).then(|| {
            other.delay(size_s);
            [track, other].into_iter().for_each(Track::forget_order);
            Jump { is_sound: kind != Kind::Sound, size_s, reading: Reading::Gap }
        })
    }
}

fn other(kind: Kind) -> Kind {
    if kind == Kind::Picture { Kind::Sound } else { Kind::Picture }
}
