//! The playout of one take: when each frame is due, and whether to show it, hold it or leap over it.

use std::collections::VecDeque;
use std::sync::Arc;

use panorelay_proto::prefetch::{prefetch, prefetch_queue};
use panorelay_proto::quantity::{Time, TimeDelta};
use panorelay_proto::sphere::Tile;
use panorelay_proto::take::Take;
use panorelay_proto::unit::{Frame, Header, Level, Track};
use panorelay_proto::visibility::VisibilityTable;
use panorelay_proto::windowed_min::WindowedMin;
use panorelay_proto::wire::Due;

use super::dependencies::DependencyTracker;
use super::head::Head;
use super::{Picture, Settings};

/// The first picture waits only this long. Each frame then adds [`DELAY_STEP`] to the delay.
const FIRST_DELAY: TimeDelta = TimeDelta::ms(120);
const DELAY_STEP: f64 = 0.15;
/// How long the quickest delivery is remembered. After a lasting change of route, the delay is
/// right again within this time.
const TRANSIT_MEMORY: TimeDelta = TimeDelta::ms(4000);
/// A sharp picture is held at most this long beyond its time, rather than replaced by a soft one.
const MAX_HOLD: TimeDelta = TimeDelta::ms(135);
/// A focus that has been softer for this long is no longer expected to get its level back.
const SHARP_MEMORY: TimeDelta = TimeDelta::ms(800);
/// A frame this late is a step in catching up, and is shown only so that the picture does not freeze.
const STALE: TimeDelta = TimeDelta::ms(60);
/// The first picture waits this long at most for the chain to reach the present. One shown before
/// that has nothing in hand behind it, and may stand for as long as a keyframe takes.
const FIRST_HOLD: TimeDelta = TimeDelta::ms(1800);
/// When the base stops coming, the last frames in hand are spread out, so that the picture slows
/// before it stands: up to this many of them, and this share of those that the delay holds.
const MAX_RESERVE: usize = 2;
const RESERVE_SHARE: f64 = 0.34;
/// Holding may skip this share of the frames, and save up for this many holds.
const SKIP_SHARE: f64 = 0.04;
const SAVED_HOLDS: f64 = 3.0;
/// A frame with this percentage of the focus softer than before is worth waiting for.
const NOTICEABLE_SHARE: u32 = 4;
/// Slower than this, the head is at rest, and nothing outside the view outshines the focus.
const REST_DEG_S: f32 = 30.0;
/// Faster than this, the eye sees no detail, and nothing is held for its sake.
const FAST_DEG_S: f32 = 100.0;
/// A modest link carries this many times the base, in packets of this size.
const LINK_OVER_BASE: f64 = 6.0;
const PACKET_BYTES: usize = 1400;
/// The most frames waiting to be shown.
const MAX_WAITING: usize = 256;

/// A frame, and when it was captured on the camera's clock.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct Stamp {
    frame: Frame,
    captured: Time,
}

/// The state of one take.
#[derive(Debug)]
pub(super) struct JitterBuffer {
    pub take: Take,
    visibility: Arc<VisibilityTable>,
    pub dependencies: DependencyTracker,
    /// Arrival on our clock less capture on the camera's, at its quickest.
    transit: WindowedMin<TimeDelta>,
    delay: TimeDelta,
    /// The frames not yet shown whose base can be decoded, in order.
    waiting: VecDeque<Stamp>,
    /// When one was last added.
    pub restocked: Option<Time>,
    /// The newest frame of which some base has come.
    newest: Option<Stamp>,
    /// The same among its keyframes.
    pub keyframe: Option<Frame>,
    /// And among the frames predicted from one. If that was halved, this is the other half.
    pub refinement: Option<Frame>,
    /// When to show a first picture, however old. A take that follows another does not wait.
    first_by: Time,
    shown: Option<(Time, Picture)>,
    /// When to look again at a frame that is being waited for.
    retry_at: Option<Time>,
    /// How much holding and leaping is allowed.
    credit: TimeDelta,
    /// The focus's best level lately, and when it last had it.
    sharpest: Option<Level>,
    sharpest_at: Time,
}

impl JitterBuffer {
    /// `is_first` says that no take was followed before this one.
    pub fn new(take: Take, settings: &Settings, is_first: bool) -> Self {
        Self {
            visibility: VisibilityTable::shared(take.layout, settings.fov_deg),
            dependencies: DependencyTracker::new(take.track_count()),
            transit: WindowedMin::new(TRANSIT_MEMORY),
            delay: FIRST_DELAY.min(settings.delay),
            waiting: VecDeque::new(),
            restocked: None,
            newest: None,
            keyframe: None,
            refinement: None,
            first_by: if is_first { Time::NEVER } else { Time(i64::MIN) },
            shown: None,
            retry_at: None,
            credit: MAX_HOLD,
            sharpest: None,
            sharpest_at: Time::default(),
            take,
        }
    }

    /// Notes that some of a unit of the base has come.
    pub fn on_base(&mut self, now: Time, header: &Header) {
        let Header { frame, captured, parent, .. } = *header;
        self.transit.push(now, now - captured);
        self.keyframe = self.keyframe.max(parent.is_none().then_some(frame));
        self.refinement = self.refinement.max((parent == self.keyframe).then_some(frame));
        self.newest = self.newest.max(Some(Stamp { frame, captured }));
    }

    /// Notes that a unit is whole, and so perhaps the chains of others.
    pub fn on_unit(&mut self, now: Time, header: Header) {
        for header in self.dependencies.add(header) {
            if header.track == Track::BASE {
                self.enqueue(header.frame, header.captured);
                self.restocked = Some(now);
                // A held frame may now have a successor.
                self.retry_at = self.retry_at.map(|_| now);
            }
            // It may be what a held frame waits for, or complete the next frame's focus.
            if self.waiting.front().is_some_and(|next| header.frame <= next.frame + 1)
                && self.is_near(now)
            {
                self.retry_at = Some(now);
            }
        }
    }

    /// The picture to show now, if there is a new one.
    pub fn poll(&mut self, now: Time, head: &Head) -> Option<Picture> {
        self.first_by = self.first_by.min(now + FIRST_HOLD);
        self.choose(now, head)
    }

    /// Takes one step towards the `usual` delay, less what media has already spent on its way.
    pub fn lengthen_delay(&mut self, usual: TimeDelta, detour: TimeDelta) {
        let step = self.take.frame_interval() * DELAY_STEP;
        // On the links that suit a thin take, even the quickest packet is long on its way.
        let sending = (self.take.base_rate * LINK_OVER_BASE).time_for(PACKET_BYTES);
        let longest = usual - (sending + detour).min(usual * 0.25);
        self.delay = (self.delay + step).min(longest);
    }

    pub fn deadline(&self) -> Option<Time> {
        self.retry_at.or_else(|| Some(self.due_at(self.waiting.front()?.captured)))
    }

    /// When the next frame will be shown.
    pub fn due(&self) -> Option<Due> {
        let Stamp { frame: newest, captured } = self.newest?;
        let frame = self.shown.as_ref().map_or(newest, |(_, picture)| picture.frame + 1);
        let later = self.take.frame_interval() * (f64::from(frame) - f64::from(newest));
        Some(Due {
            take: self.take.id,
            frame,
            at: self.due_at(captured) + later,
            has_shown: self.shown.is_some(),
        })
    }

    pub fn prefetch(&self, head: &Head) {
        self.dependencies.prefetch();
        self.transit.prefetch();
        prefetch_queue(&self.waiting);
        self.shown.iter().for_each(|(_, picture)| prefetch(&picture.levels[..]));
        prefetch(self.visibility.around(head.gaze));
    }

    fn due_at(&self, captured: Time) -> Time {
        captured + self.transit.get().unwrap_or_default() + self.delay
    }

    /// Whether the picture has stood for so long that any frame is better than waiting for its time.
    fn has_stood(&self, now: Time) -> bool {
        self.shown
            .as_ref()
            .is_some_and(|(at, _)| now - *at > self.take.frame_interval() + MAX_HOLD * 2.0)
    }

    /// Whether the next frame is due within one frame's time, or wanted at once.
    fn is_near(&self, now: Time) -> bool {
        let soon = now + self.take.frame_interval();
        self.waiting
            .front()
            .is_some_and(|next| self.due_at(next.captured) <= soon || self.has_stood(now))
    }

    fn enqueue(&mut self, frame: Frame, captured: Time) {
        // A frame can come twice if one far ahead has made the dependency tracker forget it.
        if self.shown.as_ref().is_none_or(|(_, picture)| frame > picture.frame)
            && let Err(place) = self.waiting.binary_search_by_key(&frame, |other| other.frame)
        {
            self.waiting.insert(place, Stamp { frame, captured });
            self.waiting.truncate(MAX_WAITING);
        }
    }

    /// Shows the newest frame that is due, unless it would blur the focus and may be waited for.
    /// A frame that sharpens the focus is shown as soon as it is next, or by a [`Self::leap`].
    fn choose(&mut self, now: Time, head: &Head) -> Option<Picture> {
        self.retry_at = None;
        while self.overtaken_at() <= now {
            self.waiting.pop_front();
        }
        let &Stamp { frame, captured } = self.waiting.front().filter(|_| self.is_near(now))?;
        let sharpness = |shown: &Picture| self.sharpness(head, |tile| shown.levels[tile.index()]);
        let next = self.sharpness(head, self.dependencies.best(frame));
        let before = self.shown.as_ref().map_or(next, |(_, shown)| sharpness(shown));
        if before >= self.sharpest || now - self.sharpest_at > SHARP_MEMORY {
            (self.sharpest, self.sharpest_at) = (before, now);
        }
        let is_seen = head.speed_deg_s() < FAST_DEG_S;
        let is_soft = is_seen && next <= before && next < self.sharpest;
        let leap = is_soft.then(|| self.leap(now, head, next)).flatten();
        // A picture that is still sharp is held first.
        if leap.is_none() || before == self.sharpest {
            if now < self.due_at(captured) && next <= before && !self.has_stood(now) {
                return None;
            }
            let until = self.hold(now, captured, is_seen && next < before);
            if let Some(until) = until.filter(|&until| now < until) {
                self.retry_at = Some(until.min(self.overtaken_at()));
                return None;
            }
        }
        self.waiting.drain(..leap.unwrap_or(0));
        self.show(now, head)
    }

    /// When the next frame is skipped for the one after it. One of the reserve never is.
    fn overtaken_at(&self) -> Time {
        let is_spare = self.shown.is_none() || self.waiting.len() > self.reserve();
        let after = self.waiting.get(1).filter(|_| is_spare);
        after.map_or(Time::NEVER, |after| self.due_at(after.captured))
    }

    /// How many frames to skip for one that is sharper than `level`, if one is due soon enough.
    /// It is shown early, and stands until its time has come: a hold the other way round.
    fn leap(&self, now: Time, head: &Head, level: Option<Level>) -> Option<usize> {
        let spare = self.waiting.len().saturating_sub(self.reserve() + 1);
        let frames =
            self.waiting.iter().take(if self.credit > TimeDelta::ZERO { spare } else { 0 });
        let mut soon = frames.take_while(|it| self.due_at(it.captured) - now < MAX_HOLD);
        soon.position(|it| self.sharpness(head, self.dependencies.best(it.frame)) > level)
    }

    /// Composes the first waiting frame.
    fn show(&mut self, now: Time, head: &Head) -> Option<Picture> {
        let Stamp { frame, captured } = self.waiting.pop_front()?;
        if let Some((_, shown)) = &self.shown {
            let skipped = f64::from(frame - shown.frame - 1);
            let credit = self.credit + self.take.frame_interval() * (SKIP_SHARE - skipped);
            self.credit = credit.clamp(-MAX_HOLD, MAX_HOLD * SAVED_HOLDS);
        }
        let levels = self.take.layout.tiles().map(self.dependencies.best(frame)).collect();
        let mut picture = Picture { take: self.take.id, frame, captured, levels };
        self.dim_outside(&mut picture, head);
        self.shown = Some((now, picture.clone()));
        Some(picture)
    }

    /// Until when to wait for something better than a frame that is due, if at all.
    fn hold(&self, now: Time, captured: Time, blurs: bool) -> Option<Time> {
        let span = self.take.frame_interval();
        let is_stale = now - self.due_at(captured) > span.max(STALE);
        let is_running_dry = self.waiting.len() <= self.reserve();
        match &self.shown {
            None => is_stale.then_some(self.first_by),
            Some((at, _)) if is_stale || is_running_dry => Some(*at + span + MAX_HOLD),
            Some((at, _)) => blurs.then(|| *at + span + MAX_HOLD.min(self.credit)),
        }
    }

    /// How many frames are kept for when the base stops.
    fn reserve(&self) -> usize {
        ((self.delay / self.take.frame_interval() * RESERVE_SHARE) as usize).min(MAX_RESERVE)
    }

    /// The level that nearly all of the focus has, given each tile's.
    fn sharpness(&self, head: &Head, level: impl Fn(Tile) -> Option<Level>) -> Option<Level> {
        let mut shares_below = [0; Level::ALL.len()];
        for near in self.visibility.around(head.gaze).iter().filter(|near| near.focus_share > 0) {
            let above = level(near.tile).map_or(0, |level| level.index() + 1);
            shares_below[above..]
                .iter_mut()
                .for_each(|share| *share += u32::from(near.focus_share));
        }
        Level::ALL.into_iter().rfind(|level| shares_below[level.index()] <= NOTICEABLE_SHARE)
    }

    /// Lowers the tiles outside a resting view to the lowest level in its focus.
    fn dim_outside(&self, picture: &mut Picture, head: &Head) {
        if head.speed_deg_s() > REST_DEG_S {
            return;
        }
        let nearby = self.visibility.around(head.gaze);
        let focus = nearby.iter().filter(|near| near.focus_gap_deg <= 2);
        let ceiling = focus.map(|near| picture.levels[near.tile.index()]).min().flatten();
        for (tile, level) in self.take.layout.tiles().zip(&mut picture.levels) {
            let in_view = || nearby.iter().any(|it| it.tile == tile && it.view_gap_deg < -2);
            if *level > ceiling && !in_view() {
                let decodable =
                    |&it: &Level| self.dependencies.has(Track::of(tile, it), picture.frame);
                *level = Level::ALL.into_iter().filter(|&it| Some(it) <= ceiling).rfind(decodable);
            }
        }
    }
}
