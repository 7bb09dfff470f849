//! What a viewer shows: whole frames, a fixed delay behind the camera, over the base.
//!
//! A playout takes fragments from any relay. It composes each frame once, from units of that frame
//! alone: a tile that is late shows the base, never an older tile.

mod dependencies;
mod head;
mod showing;
mod units;

use panorelay_cc::{Assembler, BadUnit};
use panorelay_proto::quantity::{Time, TimeDelta};
use panorelay_proto::sphere::Gaze;
use panorelay_proto::take::Take;
use panorelay_proto::unit::{Frame, Level, TakeId, Track, Unit, UnitId};
use panorelay_proto::wire::{Due, Fragment, Limits, Partial, Start, Stop, View};

use self::head::Head;
use self::showing::JitterBuffer;

/// The usual playout delay. A frame is then under 300 ms old, holds included.
const DELAY: TimeDelta = TimeDelta::ms(270);

/// What the viewer's device is like.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Settings {
    /// The width and height of the viewport.
    pub fov_deg: [u8; 2],
    /// What its device can use.
    pub limits: Limits,
    /// How long after its earliest possible arrival a frame is shown. A longer delay rides out
    /// more of a falling link.
    pub delay: TimeDelta,
}

impl Default for Settings {
    fn default() -> Self {
        Self { fov_deg: [90, 90], limits: Limits::default(), delay: DELAY }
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
pub struct Playout {
    settings: Settings,
    head: Head,
    assembler: Assembler,
    showing: Option<JitterBuffer>,
    detour: TimeDelta,
}

impl Playout {
    /// A playout with nothing to show yet.
    pub fn new(settings: Settings) -> Self {
        let (head, assembler, showing, detour) = Default::default();
        Self { settings, head, assembler, showing, detour }
    }

    /// Takes time that media spends between regions out of the delay, so that frames are no older.
    pub fn set_detour(&mut self, detour: TimeDelta) {
        self.detour = detour;
    }

    /// Notes that the viewport or the device's limits have changed.
    pub fn set_view(&mut self, fov_deg: [u8; 2], limits: Limits) {
        (self.settings.fov_deg, self.settings.limits) = (fov_deg, limits);
    }

    /// Follows a take from now on, unless it or a later one is being followed.
    pub fn begin(&mut self, take: Take) {
        if self.take().is_some_and(|current| current.id >= take.id) {
            return;
        }
        self.showing = Some(JitterBuffer::new(take, &self.settings, self.showing.is_none()));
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
        if !showing.dependencies.lacks(header.id()) {
            return Ok(None);
        }
        if header.track == Track::BASE {
            showing.on_base(now, header);
        }
        let Some(unit) = self.assembler.push(now, fragment)? else { return Ok(None) };
        showing.on_unit(now, unit.header);
        Ok(Some(unit))
    }

    /// The picture to show now, if there is a new one.
    pub fn poll(&mut self, now: Time) -> Option<Picture> {
        let showing = self.showing.as_mut()?;
        let picture = showing.poll(now, &self.head)?;
        showing.lengthen_delay(self.settings.delay, self.detour);
        Some(picture)
    }

    /// When a frame of the base last came to be whole, with all its chain.
    pub fn restocked(&self) -> Option<Time> {
        self.showing.as_ref()?.restocked
    }

    /// When [`Self::poll`] is next needed.
    pub fn deadline(&self) -> Time {
        self.showing.as_ref().and_then(JitterBuffer::deadline).unwrap_or(Time::NEVER)
    }

    /// Asks the processor for the state that its next calls will use.
    pub fn prefetch(&self) {
        let Some(showing) = &self.showing else { return };
        showing.prefetch(&self.head);
        self.assembler.prefetch();
    }

    /// Notes where the present movement of the view will end, or that this is no longer known.
    pub fn expect_stop(&mut self, stop: Option<Stop>) {
        self.head.stop = stop;
    }

    /// The head and the playout, for a report.
    pub fn view(&self) -> View {
        let Settings { fov_deg, limits, .. } = self.settings;
        let Head { at, gaze, velocity_deg_s, stop, .. } = self.head;
        View { at, gaze, velocity_deg_s, fov_deg, limits, stop }
    }

    /// When frames will be shown, for a report.
    pub fn due(&self) -> Option<Due> {
        self.showing.as_ref()?.due()
    }

    /// The newest unit that can be decoded on each recently used track, the base first.
    pub fn holds(&self) -> Vec<UnitId> {
        self.showing.as_ref().map(|showing| showing.dependencies.newest()).unwrap_or_default()
    }

    /// The newest keyframe of the base, or else the frame that completes it, if only part has come.
    pub fn partial(&self) -> Option<Partial> {
        let showing = self.showing.as_ref()?;
        let gaps_of = |frame| {
            let id = UnitId { track: Track::BASE, frame };
            Some((frame, self.assembler.gaps(showing.take.id, id)?))
        };
        let (frame, mut gaps) =
            showing.keyframe.into_iter().chain(showing.refinement).find_map(gaps_of)?;
        let end = gaps.last()?.end;
        gaps.truncate(Start::MAX_GAPS);
        gaps.last_mut()?.end = end;
        Some(Partial { frame, gaps })
    }
}

#[cfg(test)]
mod tests;
