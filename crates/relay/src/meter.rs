//! Counts what one session of a viewer uses, and how the call looks to it.

use std::cmp::Reverse;
use std::ops::Range;
use std::sync::Arc;

pub use panorelay_control::usage::{Counts, MAX_CAMERA_WAIT_MS};
use panorelay_proto::call::CallName;
use panorelay_proto::call::Homes;
use panorelay_proto::catalog::UplinkSummary;
use panorelay_proto::unit::{Frame, Level, TakeId, Track};
use panorelay_proto::units::{Time, TimeDelta};

/// A turn that is sharp this soon is in time.
const IN_TIME_MS: u16 = 150;
/// Meters are read each second, so a shard that was not read for this long has been paused.
const MIN_PAUSE: TimeDelta = TimeDelta::secs(3.0);
/// A view's sharpness is that of its best tiles, since those around it are sent at lower levels on purpose.
const CENTRAL_TILES: usize = 4;
/// How long it then takes to read the packets that have waited.
const CATCHING_UP: TimeDelta = TimeDelta::ms(500);

/// How a call's camera stands at one relay.
#[derive(Clone, Debug)]
pub struct CameraReading {
    /// The call.
    pub call: CallName,
    /// What the camera has last declared.
    pub homes: Arc<Homes>,
    /// The newest frame of that take, if any has come.
    pub frame: Option<Frame>,
    /// When the newest base was captured. The stills that end a take repeat the time of its last picture.
    pub captured: Option<Time>,
    /// Whether the camera has finished, or the call has been ended.
    pub ended: bool,
    /// The last take whose camera has finished, which may be an earlier one.
    pub finished: Option<TakeId>,
    /// Whether the camera itself has just been heard here.
    pub is_heard: bool,
    /// How much of the sphere its uplink carries, once that has been measured.
    pub uplink: Option<UplinkSummary>,
}

/// Keeps the packets that have waited through a shard's pause from passing for signs of life.
#[derive(Default)]
pub(crate) struct Pauses {
    read_at: Option<Time>,
    last: Option<Range<Time>>,
}

impl Pauses {
    pub fn note_reading(&mut self, now: Time) {
        if let Some(before) = self.read_at.replace(now).filter(|at| now - *at > MIN_PAUSE) {
            self.last = Some(before..now + CATCHING_UP);
        }
    }

    /// When a peer was surely still there, if its last packet was read at `heard`.
    pub fn surely(&self, heard: Time) -> Time {
        self.last.as_ref().filter(|it| it.contains(&heard)).map_or(heard, |it| it.start)
    }

    /// Whether that was a moment ago.
    pub fn is_recent(&self, now: Time, heard: Time) -> bool {
        now - self.surely(heard) < MIN_PAUSE
    }
}

#[derive(Default)]
pub(crate) struct Meter {
    /// The session's number in readings.
    pub id: u64,
    /// Since the last reading.
    pub counts: Counts,
    pub sharpness: [u64; 2],
    /// Whether the viewer has said that it leaves, or has been put out.
    pub has_left: bool,
    /// Whether the viewer has last called this relay its standby, and has not turned to it since.
    pub is_standby: bool,
    /// The name that it gives.
    pub name: String,
    /// When the next reading is due, if the last said that it is watching.
    due_at: Option<Time>,
    /// When its call was last seen to be live.
    live_at: Option<Time>,
    /// How often its call had ended at the last look.
    ends: Option<u32>,
    /// Up to when its time has been reported, if the last reading said that it is watching.
    counted_to: Option<Time>,
}

impl Meter {
    pub fn on_turns(&mut self, sharp_ms: &[u16]) {
        self.counts.turns += sharp_ms.len() as u64;
        self.counts.turns_in_time += sharp_ms.iter().filter(|&&ms| ms <= IN_TIME_MS).count() as u64;
    }

    /// Notes the tracks that the viewer is being sent. The base alone counts as 0, and the levels from 1.
    /// The camera's own stream, once it has replaced the tiles, counts as the top level.
    pub fn sample_sharpness(&mut self, tracks: impl Iterator<Item = Track>) {
        let tracks = Vec::from_iter(tracks);
        if tracks == [Track::ORIGINAL] {
            self.sharpness =
                self.sharpness.map(|sum| sum + (CENTRAL_TILES * Level::ALL.len()) as u64);
            return;
        }
        let mut tiles = Vec::from_iter(tracks.into_iter().filter_map(Track::tile));
        tiles.sort_unstable_by_key(|&(tile, level)| (tile.0, Reverse(level)));
        tiles.dedup_by_key(|it| it.0);
        tiles.sort_unstable_by_key(|it| Reverse(it.1));
        tiles.truncate(CENTRAL_TILES);
        self.sharpness[0] += tiles.iter().map(|it| it.1.index() as u64 + 1).sum::<u64>();
        self.sharpness[1] += (tiles.len().max(1) * Level::ALL.len()) as u64;
    }

    /// Notes whether the call is live, and says whether it has been lately. None if it never was.
    pub fn has_call(&mut self, now: Time, is_live: bool) -> Option<bool> {
        self.live_at = is_live.then_some(now).or(self.live_at);
        self.live_at.map(|at| now - at < TimeDelta::ms(MAX_CAMERA_WAIT_MS as i64))
    }

    /// Notes how often the call has ended, and says whether it has since the last look. It may have begun again.
    pub fn has_seen_end(&mut self, ends: u32) -> bool {
        self.ends.replace(ends).is_some_and(|before| before < ends)
    }

    /// For how long a viewer that was last `heard` then has watched since the reading before this one.
    pub fn take_watched(&mut self, heard: Time) -> TimeDelta {
        let since = std::mem::replace(&mut self.counted_to, self.due_at.map(|_| heard));
        heard - since.unwrap_or(heard).min(heard)
    }

    /// Whether a reading is due. If so, the next is after `interval`, which only one that is watching has.
    pub fn begin_reading(&mut self, now: Time, interval: Option<TimeDelta>) -> bool {
        let is_due = match interval {
            Some(_) => self.due_at.is_none_or(|at| now >= at),
            None => self.due_at.is_some() || self.counts.bytes > 0,
        };
        if is_due {
            self.due_at = interval.map(|interval| now + interval);
        }
        is_due
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_cameras_own_stream_is_as_sharp_as_can_be_and_the_base_alone_not_at_all() {
        let share = |tracks: &[Track]| {
            let mut meter = Meter::default();
            meter.sample_sharpness(tracks.iter().copied());
            meter.sharpness[0] as f64 / meter.sharpness[1] as f64
        };
        assert_eq!([share(&[Track::ORIGINAL]), share(&[])], [1.0, 0.0]);
    }
}
