//! What one viewer heard of others' voices. It keeps counts, as a tour has too many packets to list.

use std::collections::BTreeMap;

use panorelay_proto::room::Voice;
use panorelay_proto::units::{Time, TimeDelta};
use serde::{Deserialize, Serialize};

/// The time that a packet of voice holds. The lab's speakers send packet `n` at `n` times this.
pub const VOICE_INTERVAL: TimeDelta = TimeDelta::ms(20);

/// The packets of voice that reached one viewer after the warm-up.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct HeardVoices {
    /// How many took each whole number of [`Self::STEP`]s from speaker to viewer, rounded up.
    pub transit: Vec<u32>,
    /// How many were passed over by a later packet of their speaker.
    pub missed: u64,
    /// The longest time between two packets of one speaker.
    pub longest_gap: TimeDelta,
    /// By speaker, the newest packet's index and arrival.
    newest: BTreeMap<u64, (u32, Time)>,
}

impl HeardVoices {
    /// How finely transit times are kept.
    pub const STEP: TimeDelta = TimeDelta::ms(5);

    /// Counts a packet that has arrived. One that was overtaken stays missed: it is not played.
    pub fn add(&mut self, now: Time, voice: &Voice) {
        if let Some(&(index, at)) = self.newest.get(&voice.from.0) {
            let Some(missed) = voice.index.checked_sub(index + 1) else { return };
            self.missed += u64::from(missed);
            self.longest_gap = self.longest_gap.max(now - at);
        }
        self.newest.insert(voice.from.0, (voice.index, now));
        let spoken = Time(i64::from(voice.index) * VOICE_INTERVAL.0);
        let steps = ((now - spoken) / Self::STEP).ceil() as usize;
        self.transit.resize(self.transit.len().max(steps + 1), 0);
        self.transit[steps] += 1;
    }
}
