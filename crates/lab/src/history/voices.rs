//! What one viewer heard of others' voices. It keeps counts, as a tour has too many packets to list.

use std::cmp::Reverse;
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
    /// The longest time between two packets of one speaker. After [`Self::count_silences`], also
    /// before the first and after the last.
    pub longest_gap: TimeDelta,
    /// By speaker, the newest packet's index and arrival.
    newest: BTreeMap<u64, (u32, Time)>,
    /// When each speaker was first heard, in order.
    #[serde(default)]
    began: Vec<Time>,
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
        } else {
            self.began.push(now);
        }
        self.newest.insert(voice.from.0, (voice.index, now));
        let spoken = Time(i64::from(voice.index) * VOICE_INTERVAL.0);
        let steps = ((now - spoken) / Self::STEP).ceil() as usize;
        self.transit.resize(self.transit.len().max(steps + 1), 0);
        self.transit[steps] += 1;
    }

    /// Counts as gaps the voices that came late, stopped early or never came. Each of `due` is
    /// from when until when one speaker should have been heard.
    ///
    /// Relays choose the speakers' ids, so those are paired with `due` by their order in time.
    pub fn count_silences(&mut self, due: &[[Time; 2]]) {
        let [mut from, mut until] = [0, 1].map(|end| Vec::from_iter(due.iter().map(|it| it[end])));
        let mut ended: Vec<_> = self.newest.values().map(|&(_, at)| at).collect();
        from.sort();
        until.sort_by_key(|&at| Reverse(at));
        ended.sort_by_key(|&at| Reverse(at));
        let late = self.began.iter().zip(from).map(|(&began, from)| began - from);
        let early = until.into_iter().zip(ended).map(|(until, ended)| until - ended);
        let mut lengths: Vec<_> = due.iter().map(|&[from, until]| until - from).collect();
        lengths.sort_by_key(|&length| Reverse(length));
        let unheard = lengths.into_iter().skip(self.newest.len());
        self.longest_gap = late.chain(early).chain(unheard).fold(self.longest_gap, Ord::max);
    }
}

#[cfg(test)]
mod tests {
    use panorelay_proto::room::ParticipantId;

    use super::*;

    /// The gap of a listener who hears one speaker for 10 s, and another's packets of these indexes.
    fn gap_ms(other: std::ops::Range<u32>) -> i64 {
        let mut heard = HeardVoices::default();
        for index in 0..=500 {
            for from in (0..=u64::from(other.contains(&index))).map(ParticipantId) {
                let voice = Voice { from, index, packet: Default::default() };
                heard.add(Time(i64::from(index) * VOICE_INTERVAL.0), &voice);
            }
        }
        heard.count_silences(&[[Time(0), Time(10_000_000)]; 2]);
        heard.longest_gap.0 / 1000
    }

    #[test]
    fn a_voice_that_comes_late_or_stops_for_good_or_never_comes_has_a_gap() {
        assert_eq!([0..501, 100..501, 0..351, 0..0].map(gap_ms), [20, 2000, 3000, 10_000]);
    }
}
