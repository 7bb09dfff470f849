//! The part of a tile's course that has one level, and which of its frames a burst may take.

use std::ops::Range;

use panorelay_proto::cache::Cache;
use panorelay_proto::sphere::Tile;
use panorelay_proto::unit::{Frame, Level, Track, UnitId};
use panorelay_proto::units::TimeDelta;

use crate::feed::history::{SendHistory, newest_reference};
use crate::feed::window::PlayoutWindow;

#[derive(Clone, Debug, PartialEq)]
pub struct Leg {
    pub tile: Tile,
    pub level: Level,
    pub frames: Range<Frame>,
    /// Its units count as due this much later than they are. That decides who is late if the link falls.
    pub deadline_offset: TimeDelta,
    /// What may go before its first frame has been captured.
    pub ahead: Ahead,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Ahead {
    Nothing,
    /// The part of its chain that is too old to be shown. A newer unit would make a tile in view flicker.
    Past,
    Chain,
}

impl Leg {
    pub fn track(&self) -> Track {
        Track::of(self.tile, self.level)
    }

    /// Its own frames, as in [`PlayoutWindow::bits_from`].
    pub fn bits(&self, window: &PlayoutWindow) -> u64 {
        window.bits_from(self.frames.start) & !window.bits_from(self.frames.end)
    }

    /// The frames from the first of its ancestors that can still be shown. If that came in time without
    /// those after it, its tile would rise for one picture and fall again.
    fn lead_in(&self, window: &PlayoutWindow, cache: &Cache) -> u64 {
        let chain = cache.steps(UnitId { track: self.track(), frame: self.frames.start });
        let oldest = chain.take_while(|step| step.id.frame >= window.first).last();
        oldest.map_or(0, |it| window.bits_from(it.id.frame) & !window.bits_from(self.frames.start))
    }

    /// The frames whose chains are to be sent now. None if not even what is pending of the track is.
    pub fn wanted(
        &self,
        window: &PlayoutWindow,
        history: &SendHistory,
        cache: &Cache,
    ) -> Option<u64> {
        let track = self.track();
        let until = match self.ahead {
            _ if self.frames.end <= window.first => return None,
            _ if self.frames.start <= window.newest => {
                let unsent = !history.window(track, window.first);
                let is_entering = unsent & window.bit(self.frames.start) != 0;
                let lead_in = if is_entering { self.lead_in(window, cache) } else { 0 };
                return Some((lead_in | self.bits(window)) & unsent);
            }
            Ahead::Nothing => return None,
            Ahead::Past => window.first.max(cache.keyframes(track)[0]).min(window.newest),
            Ahead::Chain => window.newest,
        };
        let frame = newest_reference(track, until, cache);
        let is_sent = history.has(UnitId { track, frame });
        Some(if is_sent { 0 } else { window.bit(frame.max(window.first)) })
    }
}

#[cfg(test)]
mod tests {
    use panorelay_proto::sample;
    use panorelay_proto::units::Time;

    use super::*;

    #[test]
    fn a_leg_leaves_no_gap_after_an_ancestor_that_can_still_be_shown() {
        let cache = sample::cache(47);
        let history = SendHistory::new(cache.take().track_count());
        let wanted = |first, start| {
            let window = PlayoutWindow { first, ..PlayoutWindow::new(&cache, 47, None, Time(0)) };
            let (deadline_offset, ahead) = (TimeDelta::ZERO, Ahead::Nothing);
            let frames = start..Frame::MAX;
            let leg = Leg { tile: Tile(3), level: Level::Top, frames, deadline_offset, ahead };
            Vec::from_iter(window.frames_of(leg.wanted(&window, &history, &cache).unwrap()))
        };
        assert_eq!(wanted(42, 46), [44, 45, 46, 47]);
        assert_eq!(wanted(45, 46), [46, 47]);
    }
}
