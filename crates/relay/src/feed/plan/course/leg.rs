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
                return Some(self.bits(window) & !history.window(track, window.first));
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
