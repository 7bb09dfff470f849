//! Counts what one session of a viewer uses, and how the call looks to it.

use std::ops::{AddAssign, Range};
use std::sync::Arc;

use panorelay_proto::call::CallName;
use panorelay_proto::call::Homes;
use panorelay_proto::unit::Frame;
use panorelay_proto::units::{Time, TimeDelta};
use serde::{Deserialize, Serialize};

/// A turn that is sharp this soon is in time.
const IN_TIME_MS: u16 = 150;
/// A call, and each stay in it, ends when its camera has been lost for this long. No ingest waits longer by default.
pub const MAX_CAMERA_WAIT_MS: u64 = 120_000;
/// Meters are read each second, so a shard that was not read for this long has been paused.
const MIN_PAUSE: TimeDelta = TimeDelta::secs(3.0);
/// How long it then takes to read the packets that have waited.
const CATCHING_UP: TimeDelta = TimeDelta::ms(500);

/// What a viewer has used in some time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "[u64; 8]", into = "[u64; 8]")]
pub struct Counts {
    /// Media that it was sent.
    pub bytes: u64,
    /// The packets of that whose fate is known.
    pub packets: u64,
    /// How many of them were lost.
    pub lost_packets: u64,
    /// How often it turned to another relay.
    pub relay_changes: u64,
    /// By its own word, like the rest: its waits of over 500 ms for a picture.
    pub freezes: u64,
    /// How long they took in all.
    pub frozen_ms: u64,
    /// How often it turned.
    pub turns: u64,
    /// How many of those turns were sharp within 150 ms.
    pub turns_in_time: u64,
}

impl From<Counts> for [u64; 8] {
    fn from(counts: Counts) -> Self {
        let Counts {
            bytes,
            packets,
            lost_packets,
            relay_changes,
            freezes,
            frozen_ms,
            turns,
            turns_in_time,
        } = counts;
        [bytes, packets, lost_packets, relay_changes, freezes, frozen_ms, turns, turns_in_time]
    }
}

impl From<[u64; 8]> for Counts {
    fn from(counts: [u64; 8]) -> Self {
        let [bytes, packets, lost_packets, relay_changes, freezes, frozen_ms, turns, turns_in_time] =
            counts;
        Self {
            bytes,
            packets,
            lost_packets,
            relay_changes,
            freezes,
            frozen_ms,
            turns,
            turns_in_time,
        }
    }
}

impl AddAssign for Counts {
    fn add_assign(&mut self, more: Self) {
        let [own, more] = [*self, more].map(<[u64; 8]>::from);
        *self = std::array::from_fn::<_, 8, _>(|nth| own[nth].saturating_add(more[nth])).into();
    }
}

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
    /// Whether the camera itself has just been heard here.
    pub is_heard: bool,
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
    /// Whether the viewer has said that it leaves, or has been put out.
    pub has_left: bool,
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
