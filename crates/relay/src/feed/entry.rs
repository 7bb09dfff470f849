//! Where a viewer enters a tile: on which track, and at which frame.
//!
//! Nearly all of the cost is the keyframe. So a chain that a keyframe is about to replace is not
//! sent, and a track that the viewer is already on is not left in a hurry.

use panorelay_proto::cache::{Cache, Step};
use panorelay_proto::quantity::{Rate, TimeDelta};
use panorelay_proto::unit::{Frame, Level, Track, UnitId};

use super::history::SendHistory;
use super::plan::{Purpose, TileRequest};
use super::window::PlayoutWindow;

/// A unit this many frames from its parent is one that long chains are made of.
const LONG_STEP: Frame = 3;
/// This share of the base's rate goes ahead of a chain.
const BASE_AHEAD_SHARE: f64 = 0.75;
/// A viewer shows a frame about this early if it makes the focus sharp again. Each such leap skips
/// frames, and so the wait for a frame's proper time still counts by this share.
const LEAP: TimeDelta = TimeDelta::ms(100);
const LEAP_COST: f64 = 0.2;
/// A tile outside the focus waits this long for a keyframe rather than fetch a chain. Its chain
/// shares the link, and takes this many times as long as it would alone.
const KEYFRAME_WAIT: TimeDelta = TimeDelta::ms(230);
const ENTRY_SLOWNESS: f64 = 2.3;
/// A higher level is kept while this much of it costs less than the chain into the wanted one.
const STAY_FOR: TimeDelta = TimeDelta::ms(120);

/// How a want is served.
#[derive(Clone, Copy, Debug)]
pub(super) struct EntryPoint {
    pub track: Track,
    /// The frames still to be sent on it, as in [`PlayoutWindow::bits_from`].
    pub frames: u64,
    /// The first frame that is needed.
    pub needed: Frame,
}

/// What there is to send, what has been sent, and how much time is left.
pub(super) struct Entries<'a> {
    pub cache: &'a Cache,
    pub history: &'a SendHistory,
    pub window: &'a PlayoutWindow,
    pub rate: Rate,
}

impl Entries<'_> {
    /// A want's own track, unless that has stopped or a higher one is cheaper for now.
    pub fn way(&self, want: &TileRequest) -> EntryPoint {
        let (track, frames) = (Track::of(want.tile, want.level), self.lacking(want, want.level));
        if frames == 0 || want.purpose == Purpose::Fallback {
            return EntryPoint { track, frames, needed: self.window.first };
        }
        let own = EntryPoint { track, frames, needed: self.window.frame_at(want.needed[0]) };
        let other = match want.purpose {
            _ if frames & 1 == 1 && !self.flows(track) => self.lower(want, own),
            Purpose::View if want.level == Level::Low => None,
            _ => self.higher(want, own),
        };
        other.unwrap_or(own)
    }

    /// A relay that is short of egress passes on only the lower levels.
    fn lower(&self, want: &TileRequest, own: EntryPoint) -> Option<EntryPoint> {
        let lower = Level::ALL[..want.level.index()].iter();
        let &level = lower.rev().find(|&&level| self.flows(Track::of(want.tile, level)))?;
        Some(EntryPoint {
            track: Track::of(want.tile, level),
            frames: self.lacking(want, level),
            ..own
        })
    }

    /// After a fall, every tile's chain at once would take longer than the viewer can wait. So each
    /// stays on its level until a keyframe comes on either track.
    fn higher(&self, want: &TileRequest, own: EntryPoint) -> Option<EntryPoint> {
        let frame = self.window.first + own.frames.trailing_zeros();
        let is_cheaper = |&track: &Track| {
            let id = UnitId { track, frame };
            let staying =
                || self.cache.mean_bytes(track) as f64 * (STAY_FOR / self.window.frame_interval);
            self.history.has_near(id)
                && self.cache.steps(id).next().is_some()
                && self.history.unsent(id, self.cache).all(|step| step.parent.is_some())
                && !self.is_warm(own.track, own.frames)
                && self.cost(id) + (staying() as usize)
                    < self.cost(UnitId { track: own.track, frame })
        };
        let higher = Level::ALL[want.level.index() + 1..].iter();
        let track = higher.map(|&level| Track::of(want.tile, level)).find(is_cheaper)?;
        let keyframes = [own.track, track].map(|track| self.cache.keyframes(track)[0]);
        let end = keyframes.into_iter().filter(|&keyframe| keyframe > frame).min();
        let frames = own.frames & !end.map_or(0, |end| self.window.bits_from(end));
        Some(EntryPoint { track, frames, ..own })
    }

    fn flows(&self, track: Track) -> bool {
        self.cache.steps(UnitId { track, frame: self.window.first }).next().is_some()
    }

    fn lacking(&self, want: &TileRequest, level: Level) -> u64 {
        let first = self.window.first;
        !self.history.covered(want.tile, level, first) & self.window.bits_from(first)
    }

    /// Whether the first of `frames` needs little but itself.
    pub fn is_warm(&self, track: Track, frames: u64) -> bool {
        let frame = self.window.first + frames.trailing_zeros();
        let mut unsent = self.history.unsent(UnitId { track, frame }, self.cache).enumerate();
        !unsent.any(|(depth, step)| depth > 2 || step.parent.is_none() && step.id.frame + 4 < frame)
    }

    /// The frame with which the whole focus can be sharp soonest. Chains to earlier frames would be
    /// wasted, above all where a keyframe comes between.
    pub fn first_sharp_frame(&self, focus: &[EntryPoint]) -> Frame {
        let &PlayoutWindow { first, newest, .. } = self.window;
        let rate = (self.rate - self.cache.take().base_rate * BASE_AHEAD_SHARE).max(Rate(1));
        let in_time = |frame: Frame| {
            let lacks =
                |way: &&EntryPoint| way.needed <= frame && way.frames >> (frame - first) & 1 == 1;
            let costs =
                focus.iter().filter(lacks).map(|it| self.cost(UnitId { track: it.track, frame }));
            let (sending, slack) = (rate.time_for(costs.sum()), self.window.slack_of(frame));
            (sending <= slack).then(|| (sending.max(slack - LEAP) + slack * LEAP_COST, frame))
        };
        let last = newest.min(first + 63);
        match (first..=last).find_map(in_time) {
            None => last,
            Some((_, frame)) if frame == first => first,
            Some(earliest) => {
                let later = earliest.1 + 1..=last.min(earliest.1 + self.window.frames_in(LEAP));
                later.filter_map(in_time).fold(earliest, Ord::min).1
            }
        }
    }

    /// Where to enter a track outside the focus: not before it is needed or a chain could arrive,
    /// and at a keyframe if one is near. None while that keyframe has yet to come.
    pub fn entry_frame(&self, EntryPoint { track, frames, needed }: EntryPoint) -> Option<Frame> {
        let &PlayoutWindow { first, newest, .. } = self.window;
        if needed <= newest && (frames == 0 || self.is_warm(track, frames)) {
            return Some(needed);
        }
        let wait = if needed > newest { 0 } else { self.window.frames_in(KEYFRAME_WAIT) };
        let is_near = |keyframe: &Frame| (first..=needed + wait).contains(keyframe);
        match self.cache.keyframes(track).into_iter().rfind(is_near) {
            Some(keyframe) => (keyframe <= newest).then_some(keyframe.max(needed)),
            None if needed > newest => Some(needed),
            None => {
                let sending = self.rate.time_for(self.cost(UnitId { track, frame: first }));
                let reached = first + self.window.frames_in(sending * ENTRY_SLOWNESS);
                Some(needed.max(newest.min(reached)))
            }
        }
    }

    /// The bit of a track's newest keyframe or long step, unless that has been sent.
    pub fn last_long_step(&self, track: Track) -> u64 {
        let &PlayoutWindow { first, newest, .. } = self.window;
        let unsent = !self.history.window(track, first);
        let is_long = |it: &Step| it.parent.is_none_or(|parent| it.id.frame - parent >= LONG_STEP);
        let step =
            self.cache.steps(UnitId { track, frame: newest.saturating_sub(1) }).find(is_long);
        step.map_or(0, |step| 1u64.unbounded_shl(step.id.frame.wrapping_sub(first))) & unsent
    }

    /// The bytes still to be sent before a unit can be decoded.
    pub fn cost(&self, id: UnitId) -> usize {
        let debts = self.history.debts(id.track).filter(|run| run.unit.frame <= id.frame);
        let unsent = self.history.unsent(id, self.cache).map(|step| step.size);
        unsent.chain(debts.map(|run| run.len)).map(|len| len as usize).sum()
    }
}
