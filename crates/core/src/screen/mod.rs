//! What a viewer shows: whole frames, a fixed delay behind the camera, over the base.
//!
//! A screen takes fragments from any relay. It composes each frame once, from units of that frame
//! alone: a tile that is late shows the base, never an older tile.

mod head;
mod stock;
mod units;

use std::collections::VecDeque;
use std::sync::Arc;

use self::head::Head;
use self::stock::Stock;
use crate::atlas::Atlas;
use crate::extreme::RecentMin;
use crate::hop::{Assembler, BadUnit};
use crate::prefetch::{prefetch, prefetch_queue};
use crate::quantity::{Span, Time};
use crate::sphere::{Gaze, Tile};
use crate::take::Take;
use crate::unit::{Frame, Level, TakeId, Track, Unit, UnitId};
use crate::wire::{Due, Fragment, Partial, Start, View};

/// The usual playout delay. A frame is then under 300 ms old, holds included.
const DELAY: Span = Span::ms(270);
/// The first picture waits only this long. Each frame then adds [`DELAY_STEP`] to the delay.
const FIRST_DELAY: Span = Span::ms(120);
const DELAY_STEP: f64 = 0.15;
/// How long the quickest delivery is remembered. After a lasting change of route, the delay is
/// right again within this time.
const TRANSIT_MEMORY: Span = Span::ms(4000);
/// A base that is less than this behind the quickest has waited for one burst at most.
const PROMPT: Span = Span::ms(25);
/// A sharp picture is held at most this long beyond its time, rather than replaced by a soft one.
const MAX_HOLD: Span = Span::ms(135);
/// A focus that has been softer for this long is no longer expected to get its level back.
const SHARP_MEMORY: Span = Span::ms(800);
/// A frame this late is a step in catching up, and is shown only so that the picture does not freeze.
const STALE: Span = Span::ms(60);
/// The first picture waits until this long after the take was known for the chain to reach the present. One shown before that
/// has nothing in hand behind it, and may stand for as long as a keyframe takes.
const FIRST_HOLD: Span = Span::ms(1800);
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

/// What the viewer's device is like.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Settings {
    /// The width and height of the viewport.
    pub fov_deg: [u8; 2],
    /// The most tiles that it can decode at once; 0 for no limit.
    pub decoders: u8,
    /// How long after its earliest possible arrival a frame is shown. A longer delay rides out
    /// more of a falling link.
    pub delay: Span,
}

impl Default for Settings {
    fn default() -> Self {
        Self { fov_deg: [90, 90], decoders: 0, delay: DELAY }
    }
}

/// One composed frame. Its base, and each tile named, have arrived with their whole chains.
#[derive(Clone, Debug, PartialEq)]
pub struct Picture {
    /// The take.
    pub take: TakeId,
    /// The one source frame that all of it comes from.
    pub frame: Frame,
    /// When that was captured, on the camera's clock.
    pub captured: Time,
    /// For each tile, the level drawn over the base, if any.
    pub levels: Vec<Option<Level>>,
}

/// A viewer's assembly and playout.
#[derive(Debug)]
pub struct Screen {
    settings: Settings,
    head: Head,
    assembler: Assembler,
    showing: Option<Showing>,
    detour: Span,
}

/// The state of one take.
#[derive(Debug)]
struct Showing {
    take: Take,
    atlas: Arc<Atlas>,
    stock: Stock,
    /// Arrival on our clock less capture on the camera's, at its quickest.
    transit: RecentMin<Span>,
    delay: Span,
    /// The frames not yet shown whose base can be decoded, in order, with their capture times.
    waiting: VecDeque<(Frame, Time)>,
    /// The newest frame of which some base has come.
    newest: Option<(Frame, Time)>,
    /// The same among its keyframes.
    keyframe: Option<Frame>,
    /// When to show a first picture, however old. A take that follows another does not wait.
    first_by: Time,
    shown: Option<(Time, Picture)>,
    /// When to look again at a frame that is being waited for.
    retry_at: Option<Time>,
    /// How much holding and leaping is allowed.
    credit: Span,
    /// The focus's best level lately, and when it last had it.
    sharpest: (Time, Option<Level>),
}

impl Screen {
    /// A screen with nothing to show yet.
    pub fn new(settings: Settings) -> Self {
        let (head, assembler, showing, detour) = Default::default();
        Self { settings, head, assembler, showing, detour }
    }

    /// Takes time that media spends between regions out of the delay, so that frames are no older.
    pub fn set_detour(&mut self, detour: Span) {
        self.detour = detour;
    }

    /// Follows a take from now on, unless it or a later one is being followed.
    pub fn begin(&mut self, take: Take) {
        if self.take().is_some_and(|current| current.id >= take.id) {
            return;
        }
        self.showing = Some(Showing {
            atlas: Atlas::shared(take.layout, self.settings.fov_deg),
            stock: Stock::new(take.track_count()),
            transit: RecentMin::new(TRANSIT_MEMORY),
            delay: FIRST_DELAY.min(self.settings.delay),
            waiting: VecDeque::new(),
            newest: None,
            keyframe: None,
            first_by: if self.showing.is_none() { Time::NEVER } else { Time(i64::MIN) },
            shown: None,
            retry_at: None,
            credit: MAX_HOLD,
            sharpest: Default::default(),
            take,
        });
    }

    /// The take being followed.
    pub fn take(&self) -> Option<&Take> {
        self.showing.as_ref().map(|showing| &showing.take)
    }

    /// Notes where the head points.
    pub fn look(&mut self, now: Time, gaze: Gaze) {
        self.head.look(now, gaze);
    }

    /// Takes in a fragment, and returns its unit the first time that is whole.
    pub fn on_fragment(
        &mut self,
        now: Time,
        fragment: &Fragment<'_>,
    ) -> Result<Option<Unit>, BadUnit> {
        let header = &fragment.header;
        let Some(showing) = self.showing.as_mut().filter(|it| it.take.id == header.take) else {
            return Ok(None);
        };
        if !showing.stock.lacks(header.id()) {
            return Ok(None);
        }
        if header.track == Track::BASE {
            showing.transit.push(now, now - header.captured);
            showing.keyframe =
                showing.keyframe.max(header.parent.is_none().then_some(header.frame));

            showing.newest = showing.newest.max(Some((header.frame, header.captured)));
        }
        let Some(unit) = self.assembler.push(now, fragment)? else { return Ok(None) };
        for header in showing.stock.add(unit.header) {
            if header.track == Track::BASE {
                showing.enqueue(header.frame, header.captured);
                // A held frame may now have a successor.
                showing.retry_at = showing.retry_at.map(|_| now);
            }
            // It may be what a held frame waits for, or complete the next frame's focus.
            if showing.waiting.front().is_some_and(|next| header.frame <= next.0 + 1)
                && showing.is_near(now)
            {
                showing.retry_at = Some(now);
            }
        }
        Ok(Some(unit))
    }

    /// The picture to show now, if there is a new one.
    pub fn poll(&mut self, now: Time) -> Option<Picture> {
        let showing = self.showing.as_mut()?;
        showing.first_by = showing.first_by.min(now + FIRST_HOLD);
        let picture = showing.choose(now, &self.head)?;

        let step = showing.take.frame_span() * DELAY_STEP;
        // On the links that suit a thin take, even the quickest packet is long on its way.
        let sending = (showing.take.base_rate * LINK_OVER_BASE).time_for(PACKET_BYTES);
        let longest = self.settings.delay - (sending + self.detour).min(self.settings.delay * 0.25);
        showing.delay = (showing.delay + step).min(longest);
        Some(picture)
    }

    /// Whether some base has just come about as quickly as any does, so that the link has no queue.
    pub fn is_prompt(&self, now: Time) -> bool {
        let lag = |it: &Showing| Some(now - it.newest?.1 - it.transit.get()?);
        self.showing.as_ref().and_then(lag).is_none_or(|lag| lag < PROMPT)
    }

    /// When [`Self::poll`] is next needed.
    pub fn deadline(&self) -> Time {
        let next = |it: &Showing| it.retry_at.or_else(|| Some(it.due_at(it.waiting.front()?.1)));
        self.showing.as_ref().and_then(next).unwrap_or(Time::NEVER)
    }

    /// Asks the processor for the state that its next calls will use.
    pub fn prefetch(&self) {
        let Some(showing) = &self.showing else { return };
        showing.stock.prefetch();
        showing.transit.prefetch();
        prefetch_queue(&showing.waiting);
        showing.shown.iter().for_each(|(_, picture)| prefetch(&picture.levels[..]));
        prefetch(showing.atlas.around(self.head.gaze));
        self.assembler.prefetch();
    }

    /// The head and the screen, for a report.
    pub fn view(&self) -> View {
        let Settings { fov_deg, decoders, .. } = self.settings;
        let Head { at, gaze, velocity_deg_s, .. } = self.head;
        View { at, gaze, velocity_deg_s, fov_deg, decoders }
    }

    /// When frames will be shown, for a report.
    pub fn due(&self) -> Option<Due> {
        let showing = self.showing.as_ref()?;
        let (newest, captured) = showing.newest?;
        let frame = showing.shown.as_ref().map_or(newest, |(_, picture)| picture.frame + 1);
        let later = showing.take.frame_span() * (f64::from(frame) - f64::from(newest));
        Some(Due { take: showing.take.id, frame, at: showing.due_at(captured) + later })
    }

    /// The newest unit that can be decoded on each recently used track, the base first.
    pub fn holds(&self) -> Vec<UnitId> {
        self.showing.as_ref().map(|showing| showing.stock.newest()).unwrap_or_default()
    }

    /// The newest keyframe of the base, if only part of it has come.
    pub fn partial(&self) -> Option<Partial> {
        let showing = self.showing.as_ref()?;
        let id = UnitId { track: Track::BASE, frame: showing.keyframe? };
        let mut gaps = self.assembler.gaps(showing.take.id, id)?;
        let end = gaps.last()?.end;
        gaps.truncate(Start::MAX_GAPS);
        gaps.last_mut()?.end = end;
        Some(Partial { frame: id.frame, gaps })
    }
}

impl Showing {
    fn due_at(&self, captured: Time) -> Time {
        captured + self.transit.get().unwrap_or_default() + self.delay
    }

    /// Whether the picture has stood for so long that any frame is better than waiting for its time.
    fn has_stood(&self, now: Time) -> bool {
        self.shown
            .as_ref()
            .is_some_and(|(at, _)| now - *at > self.take.frame_span() + MAX_HOLD * 2.0)
    }

    /// Whether the next frame is due within one frame's time, or wanted at once.
    fn is_near(&self, now: Time) -> bool {
        let soon = now + self.take.frame_span();
        self.waiting
            .front()
            .is_some_and(|&(_, captured)| self.due_at(captured) <= soon || self.has_stood(now))
    }

    fn enqueue(&mut self, frame: Frame, captured: Time) {
        // A frame can come twice if one far ahead has made the stock forget it.
        if self.shown.as_ref().is_none_or(|(_, picture)| frame > picture.frame)
            && let Err(place) = self.waiting.binary_search_by_key(&frame, |&(other, _)| other)
        {
            self.waiting.insert(place, (frame, captured));
            self.waiting.truncate(MAX_WAITING);
        }
    }

    /// Shows the newest frame that is due, unless it would blur the focus and may be waited for.
    /// A frame that sharpens the focus is shown as soon as it is next, or by a [`Self::leap`].
    fn choose(&mut self, now: Time, head: &Head) -> Option<Picture> {
        self.retry_at = None;
        let due = self.waiting.iter().take_while(|frame| self.due_at(frame.1) <= now).count();
        self.waiting.drain(..due.saturating_sub(1));
        let &(frame, captured) = self.waiting.front().filter(|_| self.is_near(now))?;
        let sharpness = |shown: &Picture| self.sharpness(head, |tile| shown.levels[tile.index()]);
        let next = self.sharpness(head, self.stock.best(frame));
        let before = self.shown.as_ref().map_or(next, |(_, shown)| sharpness(shown));
        if before >= self.sharpest.1 || now - self.sharpest.0 > SHARP_MEMORY {
            self.sharpest = (now, before);
        }
        let is_seen = head.speed_deg_s() < FAST_DEG_S;
        let is_soft = is_seen && next <= before && next < self.sharpest.1;
        let leap = is_soft.then(|| self.leap(now, head, next)).flatten();
        // A picture that is still sharp is held first.
        if leap.is_none() || before == self.sharpest.1 {
            if due == 0 && next <= before && !self.has_stood(now) {
                return None;
            }
            let until = self.hold(now, captured, is_seen && next < before);
            if let Some(until) = until.filter(|&until| now < until) {
                let next_due = self.waiting.get(1).map_or(Time::NEVER, |next| self.due_at(next.1));
                self.retry_at = Some(until.min(next_due));
                return None;
            }
        }
        self.waiting.drain(..leap.unwrap_or(0));
        self.show(now, head)
    }

    /// How many frames to skip for one that is sharper than `level`, if one is due soon enough.
    /// It is shown early, and stands until its time has come: a hold the other way round.
    fn leap(&self, now: Time, head: &Head, level: Option<Level>) -> Option<usize> {
        let spare = self.waiting.len().saturating_sub(self.reserve() + 1);
        let frames = self.waiting.iter().take(if self.credit > Span::ZERO { spare } else { 0 });
        let mut soon = frames.take_while(|frame| self.due_at(frame.1) - now < MAX_HOLD);
        soon.position(|frame| self.sharpness(head, self.stock.best(frame.0)) > level)
    }

    /// Composes the first waiting frame.
    fn show(&mut self, now: Time, head: &Head) -> Option<Picture> {
        let (frame, captured) = self.waiting.pop_front()?;
        if let Some((_, shown)) = &self.shown {
            let skipped = f64::from(frame - shown.frame - 1);
            let credit = self.credit + self.take.frame_span() * (SKIP_SHARE - skipped);
            self.credit = credit.clamp(-MAX_HOLD, MAX_HOLD * SAVED_HOLDS);
        }
        let levels = self.take.layout.tiles().map(self.stock.best(frame)).collect();
        let mut picture = Picture { take: self.take.id, frame, captured, levels };
        self.dim_outside(&mut picture, head);
        self.shown = Some((now, picture.clone()));
        Some(picture)
    }

    /// Until when to wait for something better than a frame that is due, if at all.
    fn hold(&self, now: Time, captured: Time, blurs: bool) -> Option<Time> {
        let span = self.take.frame_span();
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
        ((self.delay / self.take.frame_span() * RESERVE_SHARE) as usize).min(MAX_RESERVE)
    }

    /// The level that nearly all of the focus has, given each tile's.
    fn sharpness(&self, head: &Head, level: impl Fn(Tile) -> Option<Level>) -> Option<Level> {
        let mut shares_below = [0; Level::ALL.len()];
        for near in self.atlas.around(head.gaze).iter().filter(|near| near.focus_share > 0) {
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
        let nearby = self.atlas.around(head.gaze);
        let focus = nearby.iter().filter(|near| near.focus_gap_deg <= 2);
        let ceiling = focus.map(|near| picture.levels[near.tile.index()]).min().flatten();
        for (tile, level) in self.take.layout.tiles().zip(&mut picture.levels) {
            let in_view = || nearby.iter().any(|it| it.tile == tile && it.view_gap_deg < -2);
            if *level > ceiling && !in_view() {
                let decodable = |&it: &Level| self.stock.has(Track::of(tile, it), picture.frame);
                *level = Level::ALL.into_iter().filter(|&it| Some(it) <= ceiling).rfind(decodable);
            }
        }
    }
}

#[cfg(test)]
mod tests;
