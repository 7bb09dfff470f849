//! A camera's timestamps, made to run on through the jumps of its clock.
//!
//! Encoders jump when their clock is set or their codec restarts, and ffmpeg passes on only
//! timestamps that rise. Pictures and sound are moved by the same amount wherever their timestamps
//! still belong together, so that they stay in step.

use super::nudge::Nudge;
use super::piece::{Kind, Slowness};
use super::rate::rounded;
use super::skew::Skew;
use super::smooth::Smoother;
use super::spread::Spread;
use super::stall::Stall;
use super::tempo::Now;

/// Ticks in a second, as in MPEG-TS.
pub const SECOND: i64 = 90_000;
/// Where the first timestamp is put. Those of the other kind may be a little earlier.
const START: i64 = 10 * SECOND;
/// A track whose timestamp moves by more than this has either paused or jumped.
const MAX_STEP: i64 = SECOND;
/// A timestamp that is further than this from the other track's is not on the same clock.
pub const MAX_SKEW: i64 = 4 * SECOND;
/// A smaller step back is only jitter.
const JITTER: i64 = SECOND / 10;
/// So is one of up to this, among pictures that keep stepping back.
const MAX_JITTER: i64 = SECOND / 4;
/// The longest usual step between two packets: MPEG-TS gathers much sound in each.
const MAX_USUAL_STEP: i64 = SECOND / 2;
/// The step that is assumed until one has been seen.
const FIRST_STEP: i64 = SECOND / 30;
/// Sound has stopped once so many pictures have come without any.
const MAX_UNHEARD: u32 = 64;

#[derive(Clone, Copy)]
struct Track {
    /// What is added to its timestamps.
    offset: i64,
    /// Its newest timestamp, so moved.
    last: i64,
    /// How far that was from the one before.
    step: i64,
    /// Its longest recent step back that was taken for jitter.
    jitter: i64,
    /// Where it was before and after its last long steps forward, which may prove stray timestamps.
    leap: Option<(i64, i64)>,
    /// Whether it has had only one timestamp, which may be a stray too.
    is_new: bool,
    /// If it came long after or before the other track: its time when that began, and how far behind it last was.
    apart: Option<(i64, i64)>,
}

impl Track {
    /// How far behind the other track it is known to come, if that is far.
    fn lag(&self) -> i64 {
        self.apart.filter(|(since, _)| self.last - since >= MAX_STEP).map_or(0, |(_, lag)| lag)
    }
}

/// The clock of one connection.
#[derive(Default)]
pub struct Clock {
    tracks: [Option<Track>; 2],
    pub spread: Spread,
    /// A camera's tracks often have one clock, and must then be spread alike.
    sound_spread: Spread,
    stalls: [Stall; 2],
    smoother: Smoother,
    skews: [Skew; 2],
    nudge: Nudge,
    /// What is added to each track's timestamps first, for the short jumps of the other alone.
    biases: [i64; 2],
    /// When the packets that are being placed had arrived, if that is known.
    pub arrived: Option<i64>,
    /// How many pictures have come since the last sound.
    unheard: u32,
    pub slowness: Slowness,
    /// Up to when the pictures' rate has been found true.
    trusted: i64,
}

impl Clock {
    /// The newest time that it has given.
    pub fn now(&self) -> i64 {
        self.tracks.iter().flatten().map(|track| track.last).max().unwrap_or(START)
    }

    /// The time of a packet with this decoding timestamp. A timestamp that wraps is one that jumps.
    /// A packet of pictures `is_new` if it is known to begin one.
    pub fn place(&mut self, kind: Kind, stamp: i64, is_new: bool) -> i64 {
        let (own, other) = (kind as usize, 1 - kind as usize);
        self.unheard =
            if kind == Kind::Sound { 0 } else { self.unheard.saturating_add(is_new.into()) };
        let stamp = match kind {
            Kind::Picture => self.spread.place(stamp, is_new, self.other_time()),
            Kind::Sound => {
                self.sound_spread.is_led_slow = Some(self.spread.counted_step().is_some());
                self.sound_spread.place(stamp, true, None)
            }
        };
        let stamp = self.stalls[own].correct(stamp);
        let stamp = if kind == Kind::Picture { self.smoother.smooth(stamp) } else { stamp };
        let time = self.follow(kind, stamp + self.biases[own]);
        if kind == Kind::Picture {
            self.review_pace(time);
        }
        if let Some(track) = self.tracks[other]
            && let Some(jump) = self.skews[own].note(time, track.last)
        {
            self.follow_jump(other, jump);
        }
        if let Some((behind, jump)) = self.nudge.note(kind, time) {
            self.follow_jump(behind as usize, jump);
        }
        if let ([Some(picture), Some(sound)], [first, second]) = (&mut self.tracks, self.biases)
            && (picture.offset + first - sound.offset - second).abs() <= JITTER
        {
            // The two agree again, so either may take the other's offset.
            (picture.offset, sound.offset) = (picture.offset + first, sound.offset + second);
            self.biases = [0; 2];
        }
        time
    }

    /// What tells the time besides the pictures. Sound that is behind them may be catching up, and does not.
    fn other_time(&self) -> Option<Now> {
        let is_level = |(picture, sound): &(Track, Track)| {
            let is_behind = sound.last < picture.last - MAX_STEP && self.slowness.counted.is_none();
            !is_behind && self.unheard <= MAX_UNHEARD
        };
        let [picture, sound] = self.tracks;
        let heard = picture.zip(sound).filter(is_level).map(|(_, sound)| Now::Sound(sound.last));
        heard.or(self.arrived.map(Now::Arrival))
    }

    /// Takes in what has been found out about the pictures' clock by the one at `time`.
    fn review_pace(&mut self, time: i64) {
        let Slowness { doubted, counted } = &mut self.slowness;
        match self.spread.is_doubted.take() {
            Some(true) => *doubted = self.trusted..i64::MAX,
            Some(false) => (doubted.end, self.trusted) = (doubted.end.min(time), time),
            None => {}
        }
        let fps = self.spread.counted_step().map(|step| rounded(step as f64));
        if fps.is_some() && counted.is_none() {
            // The time that is made up now is no jump.
            self.skews[Kind::Picture as usize] = Skew::default();
        }
        *counted = fps.map(|fps| counted.unwrap_or((time, fps)));
        if let stretch @ 1.. = std::mem::take(&mut self.spread.stretch) {
            self.follow_jump(Kind::Sound as usize, stretch);
        }
    }

    /// Times that have been given cannot be taken back, so the track that is behind jumps too.
    fn follow_jump(&mut self, behind: usize, jump: i64) {
        self.tracks[behind].iter_mut().for_each(|track| track.last += jump);
        self.biases[behind] += jump;
        self.skews[behind].shift(jump);
    }

    fn follow(&mut self, kind: Kind, stamp: i64) -> i64 {
        let [picture, sound] = &mut self.tracks;
        let (own, other) = if kind == Kind::Picture { (picture, sound) } else { (sound, picture) };
        let lag = own.map_or(0, |track| track.lag());
        let is_in_step = |offset: &i64| {
            let behind = other.map(|it| it.last - stamp - offset);
            behind.is_some_and(|it| it.abs().min((it - lag).abs()) <= MAX_SKEW)
        };
        let shared = other.map(|it| it.offset).filter(is_in_step);
        let Some(track) = own else {
            let offset = shared.unwrap_or(other.map_or(START, |it| it.last) - stamp);
            let last = stamp + offset;
            return own
                .insert(Track {
                    offset,
                    last,
                    step: FIRST_STEP,
                    jitter: 0,
                    leap: None,
                    is_new: true,
                    apart: None,
                })
                .last;
        };
        let next = track.last + track.step;
        let moved = stamp + track.offset;
        let is_back = track.leap.take_if(|(from, _)| (0..=MAX_STEP).contains(&(moved - *from)));
        let is_near = |time: i64| other.is_some_and(|it| (time - it.last).abs() <= MAX_STEP / 2);
        let began_astray =
            std::mem::take(&mut track.is_new) && moved < track.last && is_near(moved);
        if is_back.is_none() && !began_astray && (moved - track.last).abs() > MAX_STEP {
            let is_onward = |offset: &i64| stamp + offset >= track.last - MAX_STEP;
            let is_pause = |offset: &i64| stamp + offset <= track.last + MAX_SKEW;
            let kept = Some(track.offset).filter(|it| is_in_step(it) || is_pause(it));
            let paused = other.map(|it| it.last - lag.max(0)).filter(|&now| now > next + MAX_SKEW);
            let resumed = paused.unwrap_or(next) - stamp;
            track.offset = shared.into_iter().chain(kept).find(is_onward).unwrap_or(resumed);
        }
        let back = track.last - stamp - track.offset;
        let most = (4 * track.jitter).clamp(JITTER, MAX_JITTER);
        if kind == Kind::Picture && back <= most {
            track.jitter = back.max(track.jitter - track.jitter / 64);
        }
        if back > most {
            let shift = next - (stamp + track.offset);
            track.offset += shift;
            match other {
                // A track that comes far behind takes the same step that much later.
                Some(other) if other.lag() > 0 => {}
                Some(other) if lag > 0 => {
                    let has_stepped_too = (other.offset - track.offset).abs() <= JITTER;
                    track.offset = if has_stepped_too { other.offset } else { track.offset };
                }
                // The other track gets a gap for it, which its own step back will close.
                Some(other) => other.offset += shift,
                None => {}
            }
        }
        let time = stamp + track.offset;
        if (1..=MAX_USUAL_STEP).contains(&(time - track.last)) {
            track.step = time - track.last;
        }
        if time - track.last > MAX_STEP {
            let unbroken = track.leap.filter(|&(_, to)| to == track.last);
            track.leap = Some((unbroken.map_or(track.last, |(from, _)| from), time));
        }
        track.last = track.last.max(time);
        let behind = other.map(|it| it.last - time).filter(|it| it.abs() > MAX_STEP);
        track.apart = behind.map(|lag| (track.apart.map_or(time, |(since, _)| since), lag));
        time
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A packet is lost at the step, so the sound's own timestamps tell its size only roughly.
    #[test]
    fn late_sound_takes_exactly_the_step_back_that_its_pictures_took() {
        let made = (0..15 * SECOND).step_by(SECOND as usize / 30);
        let mut sent = Vec::from_iter(made.clone().map(|at| (at, Kind::Picture, at)));
        let late = |at| if at > SECOND { at + 3 * SECOND } else { at };
        sent.extend(made.filter(|&at| at != 8 * SECOND).map(|at| (late(at), Kind::Sound, at)));
        sent.sort_by_key(|it| it.0);
        let mut clock = Clock::default();
        for (_, kind, at) in sent {
            let stamp = if at < 8 * SECOND { at } else { at - SECOND * 6 / 10 };
            assert_eq!(clock.follow(kind, stamp), START + at);
        }
    }
}
