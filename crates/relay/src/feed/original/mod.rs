//! Passing the camera's own stream on to one viewer, in place of tiles.
//!
//! It has the whole sphere as the camera saw it, so no turn is late, and it costs what plain forwarding would.
//! But it has one bitrate, and can be entered only at a keyframe. So a viewer begins with tiles, changes over at
//! a keyframe once its link has long had room, and is back on tiles as soon as the stream would be late.
//! See journal/passing-the-original-on.md.

use std::collections::VecDeque;
use std::sync::Arc;

use panorelay_cc::Run;
use panorelay_proto::cache::Cache;
use panorelay_proto::catalog::OriginalInfo;
use panorelay_proto::unit::{Frame, Level, Track, Unit, UnitId};
use panorelay_proto::units::{Rate, Time, TimeDelta};
use panorelay_proto::wire::Limits;

use super::burst::Burst;
use super::plan::offers::is_too_fine;
use super::window::PlayoutWindow;

panorelay_proto::params! {
    /// When a viewer gets the camera's own stream. `journal/passing-the-original-on.md` has the measurements.
    "original" {
        /// It may have this many times the bitrate of the whole sphere at the best level that the viewer can
        /// use. Tiles cost a viewer on an ample link about 0.6 times that. With 0, nobody gets it.
        most_cost: f64 = 0.8,
        /// How many times its bitrate a link must carry.
        link_headroom: f64 = 1.5,
        /// The same of a budget, or of the viewer's share of its relay.
        budget_headroom: f64 = 1.1,
        /// The longest that the link may take over its largest unit. The playout delay grows by as much.
        longest_unit: TimeDelta = TimeDelta::ms(170),
        /// For how long the link must have carried that much.
        proof: TimeDelta = TimeDelta::ms(1500),
        /// The same once it has fallen short. This doubles each time that the stream is given up.
        unsteady_proof: TimeDelta = TimeDelta::ms(12_000),
        /// Once a viewer has it, these limits are eased by this factor.
        hysteresis: f64 = 1.25,
        /// At a change-over, by how much the largest unit may exceed the playout delay. The viewer waits for it.
        tolerance: TimeDelta = TimeDelta::ms(20),
        /// It is given up when a frame would be this late, which is about how long tiles take to come.
        most_late: TimeDelta = TimeDelta::ms(100),
        /// It is also given up once shorter waits add up to this much, beyond `stall_share` of the time.
        most_stalls: TimeDelta = TimeDelta::ms(150),
        /// The share of the time for which frames may be late for ever.
        stall_share: f64 = 0.002,
        /// A viewer that could not change over within this long stops asking, as if it had given up.
        patience: TimeDelta = TimeDelta::ms(20_000),
    }
}

/// No link must prove itself for longer than this, and one that has carried the stream for as long starts afresh.
const LONGEST_PROOF: TimeDelta = TimeDelta::ms(120_000);
/// A shorter time in which the link seemed fast enough was a stray estimate.
const LEAST_FIT: TimeDelta = TimeDelta::ms(500);
/// The most lost runs that are remembered.
const MAX_LOST: usize = 256;

/// What decides whether a viewer gets the original.
pub(super) struct Conditions<'a> {
    pub now: Time,
    pub cache: &'a Cache,
    pub window: PlayoutWindow,
    pub limits: Limits,
    /// The rate at which the link carries units. On a fast link that no burst fills, it is only a lower bound.
    pub link: Rate,
    /// The same within the viewer's share of its relay, and whether it has most of the link to itself. All viewers
    /// get a keyframe at the same moment.
    pub keyframe_rate: Rate,
    pub is_roomy: bool,
    /// The mean that the viewer's budget and its share of the relay allow, and the burst that its budget does.
    pub allowed: Rate,
    pub burst_bytes: usize,
}

impl Conditions<'_> {
    /// Whether the viewer can show the stream, may be sent that much, and would not get by on far less with tiles.
    fn is_worthwhile(&self, info: OriginalInfo, ease: f64) -> bool {
        self.limits.takes_original
            && self.limits.tiles() > 0
            && self.with_base(info) * (params().budget_headroom / ease).max(1.0) <= self.allowed
            && info.bitrate <= self.best_tiles() * (params().most_cost * ease)
    }

    /// Whether the link carries the stream and its keyframes, with the limits eased by a factor.
    fn link_carries(&self, info: OriginalInfo, ease: f64) -> bool {
        self.is_roomy
            && self.with_base(info) * params().link_headroom <= self.link * ease
            && self.keyframe_rate.time_for(info.largest_bytes as usize)
                <= params().longest_unit * ease
    }

    fn with_base(&self, info: OriginalInfo) -> Rate {
        info.bitrate + self.cache.catalog().track(Track::BASE).bitrate
    }

    /// The bitrate of all tiles, each at the best level that the viewer can use.
    fn best_tiles(&self) -> Rate {
        let best = |tile| {
            let [low, middle, top] = Level::ALL.map(|level| Track::of(tile, level));
            let is_of_use = |&(track, below): &(Track, Track)| {
                track <= Track::of(tile, self.limits.highest_level())
                    && !is_too_fine(track, below, self.cache, self.limits)
            };
            let steps = [(middle, low), (top, middle)].into_iter().take_while(is_of_use);
            self.cache.catalog().track(steps.last().map_or(low, |it| it.0)).bitrate
        };
        self.cache.take().layout.tiles().map(best).sum()
    }
}

#[derive(Debug)]
enum State {
    /// The viewer is on tiles. Its link has been fast enough since then, if it is.
    Tiles { fits_since: Option<Time>, has_fitted: bool },
    /// It is on tiles, and has waited `since` then for a keyframe after the last that was `announced` to it.
    Waiting { since: Time, announced: Option<Frame> },
    /// It has been on the original `since` then. This frame is the next to go, from this offset.
    Passing { since: Time, next: Frame, offset: u32, lost: VecDeque<Run<UnitId>> },
}

impl State {
    const TILES: Self = Self::Tiles { fits_since: None, has_fitted: false };
}

/// One viewer's way onto the original, and off it.
#[derive(Debug)]
pub(super) struct Passthrough {
    state: State,
    /// For how long the link must be fast enough before the next try.
    proof: TimeDelta,
    stalls: Stalls,
}

/// How long the viewer has lately had to wait for frames.
#[derive(Debug, Default)]
struct Stalls {
    /// The greatest lateness since all frames were last in time.
    present: TimeDelta,
    /// When the earlier ones will have been forgiven.
    forgiven_at: Time,
}

impl Stalls {
    /// Notes how late frames are now, and says whether that is still better than tiles.
    fn allow(&mut self, now: Time, late: TimeDelta) -> bool {
        let params = params();
        self.present = self.present.max(late);
        let forgiven_at = self.forgiven_at.max(now) + self.present * params.stall_share.recip();
        if late <= TimeDelta::ZERO {
            *self = Self { present: TimeDelta::ZERO, forgiven_at };
        }
        late <= params.most_late && (forgiven_at - now) * params.stall_share <= params.most_stalls
    }
}

impl Passthrough {
    pub fn new() -> Self {
        Self { state: State::TILES, proof: params().proof, stalls: Stalls::default() }
    }

    /// Whether the viewer is sent the original, and so no tiles.
    pub fn is_passing(&self) -> bool {
        matches!(self.state, State::Passing { .. })
    }

    /// Whether this relay must be sent the original.
    pub fn is_wanted(&self) -> bool {
        !matches!(self.state, State::Tiles { .. })
    }

    /// Whether some of the original is in the cache, and has yet to be sent.
    pub fn has_news(&self, cache: &Cache) -> bool {
        match &self.state {
            State::Passing { next, lost, .. } => !lost.is_empty() || unit(cache, *next).is_some(),
            _ => false,
        }
    }

    /// Queues a run of the original for retransmission.
    pub fn on_loss(&mut self, run: Run<UnitId>) {
        if let State::Passing { lost, .. } = &mut self.state {
            lost.push_back(run);
        }
    }

    /// Decides between the original and tiles.
    pub fn review<'c>(&mut self, it: &Conditions<'c>, burst: &mut Burst<'c>) {
        let (params, now) = (params(), it.now);
        let ease = if self.is_wanted() { params.hysteresis } else { 1.0 };
        let offer = it.cache.catalog().original.filter(|&info| it.is_worthwhile(info, ease));
        let fitting = offer.filter(|&info| it.link_carries(info, params.hysteresis));
        match (&mut self.state, offer) {
            (_, None) => self.state = State::TILES,
            (State::Tiles { fits_since, has_fitted }, Some(info)) => {
                if *has_fitted && fitting.is_none() {
                    self.proof = self.proof.max(params.unsteady_proof);
                }
                *fits_since = it.link_carries(info, 1.0).then(|| fits_since.unwrap_or(now));
                *has_fitted |= fits_since.is_some_and(|since| now - since > LEAST_FIT);
                if fits_since.is_some_and(|since| now - since >= self.proof) {
                    self.state = State::Waiting { since: now, announced: None };
                }
            }
            (State::Waiting { since, .. }, _)
                if fitting.is_none() || now - *since > params.patience =>
            {
                self.give_up()
            }
            (State::Waiting { .. }, Some(info)) => self.try_keyframe(it, info, burst),
            // The link's estimate strays, so only lateness ends it.
            (State::Passing { since, .. }, _) => {
                if now - *since > LONGEST_PROOF {
                    self.proof = params.proof;
                }
                if self.lateness(it).is_none_or(|late| !self.stalls.allow(now, late)) {
                    self.give_up();
                }
            }
        }
    }

    /// Changes over at a new keyframe, if the playout delay has room for the largest unit. Otherwise the viewer
    /// is sent one byte of that keyframe, from whose size it learns what delay it needs.
    fn try_keyframe<'c>(&mut self, it: &Conditions<'c>, info: OriginalInfo, burst: &mut Burst<'c>) {
        let State::Waiting { announced, .. } = &mut self.state else { return };
        let is_new =
            |it: &&Arc<Unit>| it.header.parent.is_none() && Some(it.header.frame) > *announced;
        let Some(keyframe) = it.cache.originals().rfind(is_new) else { return };
        let (next, largest) = (keyframe.header.frame, info.largest_bytes as usize);
        let needed = it.link.time_for(largest) - params().tolerance;
        let is_in_time = next >= it.window.first && it.window.slack_of(next) >= needed;
        if is_in_time && it.burst_bytes >= largest {
            self.state = State::Passing { since: it.now, next, offset: 0, lost: VecDeque::new() };
        } else {
            *announced = Some(next);
            burst.push(Run { unit: keyframe.header.id(), offset: 0, len: 1 }, keyframe);
        }
    }

    /// By how much the latest of the frames that have yet to be sent will miss its time. None if one that is
    /// due has not even reached this relay.
    fn lateness(&self, it: &Conditions<'_>) -> Option<TimeDelta> {
        let State::Passing { next, offset, lost, .. } = &self.state else { return None };
        let PlayoutWindow { first, slack, frame_interval, .. } = it.window;
        let lateness = |frame, bytes: u32| {
            let slack = slack + frame_interval * (f64::from(frame) - f64::from(first));
            it.link.time_for(bytes as usize) - slack
        };
        let (mut bytes, mut most) = (0, TimeDelta::ZERO);
        for run in lost {
            unit(it.cache, run.unit.frame).filter(|_| lost.len() <= MAX_LOST)?;
            bytes += run.len;
            most = most.max(lateness(run.unit.frame, bytes));
        }
        for frame in *next..=it.window.newest {
            let Some(unit) = unit(it.cache, frame) else { return (frame >= first).then_some(most) };
            bytes += unit.header.size - if frame == *next { *offset } else { 0 };
            most = most.max(lateness(frame, bytes));
        }
        Some(most)
    }

    fn give_up(&mut self) {
        self.proof =
            (self.proof * 2.0).clamp(params().unsteady_proof.min(LONGEST_PROOF), LONGEST_PROOF);
        (self.state, self.stalls) = (State::TILES, Stalls::default());
    }

    /// Adds what was lost and then what is new, until the burst has `room` bytes. Returns whether more was wanted.
    pub fn fill<'c>(&mut self, cache: &'c Cache, room: usize, burst: &mut Burst<'c>) -> bool {
        let State::Passing { next, offset, lost, .. } = &mut self.state else { return false };
        let mut room = u32::try_from(room.saturating_sub(burst.bytes())).unwrap_or(u32::MAX);
        while room > 0 {
            let fresh = || {
                let header = unit(cache, *next)?.header;
                Some(Run { unit: header.id(), offset: *offset, len: header.size - *offset })
            };
            let Some(run) = lost.front().copied().or_else(fresh) else { break };
            let Some(unit) = unit(cache, run.unit.frame) else { break };
            let len = run.len.min(room);
            burst.push(Run { len, ..run }, unit);
            room -= len;
            let rest = Run { offset: run.offset + len, len: run.len - len, ..run };
            match (lost.pop_front(), rest.len) {
                (Some(_), 0) => {}
                (Some(_), _) => lost.push_front(rest),
                (None, 0) => (*next, *offset) = (*next + 1, 0),
                (None, _) => *offset = rest.offset,
            }
        }
        self.has_news(cache)
    }
}

fn unit(cache: &Cache, frame: Frame) -> Option<&Unit> {
    cache.originals().rfind(|unit| unit.header.frame == frame).map(|unit| &**unit)
}

#[cfg(test)]
mod tests;
