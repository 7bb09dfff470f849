//! Tells a short jump of one track's timestamps from a loss of its packets.
//!
//! Both leave a gap. After a loss the track is as far from the other, in the order of the stream, as
//! it was before. After a jump it is ahead by the length of the gap, and stays there.

use std::collections::VecDeque;

use super::clock::SECOND;

/// How much of a track's past says what is usual for it, and the most packets that are kept of that.
const MEMORY: i64 = SECOND;
const MAX_PACKETS: usize = 512;
/// A shorter gap is lost in the jitter of the stream's order.
const MIN_GAP: i64 = SECOND / 5;
/// How long both tracks must go on after a gap before it counts as a jump.
const PROOF: i64 = SECOND / 2;

#[derive(Clone, Copy)]
struct Packet {
    time: i64,
    /// How far it was from the one before, and ahead of the other track.
    step: i64,
    lead: i64,
}

/// A gap that may be a jump.
struct Gap {
    len: i64,
    usual_lead: i64,
    /// The time after it, and where the other track was then or is to meet it, whichever is later.
    time: i64,
    other: i64,
}

/// How one track has lately stood to the other.
#[derive(Default)]
pub struct Skew {
    /// The time of its first packet.
    first: Option<i64>,
    recent: VecDeque<Packet>,
    gap: Option<Gap>,
}

impl Skew {
    /// Notes a packet, and the other track's newest time. Gives the length of a jump once it is sure.
    pub fn note(&mut self, time: i64, other: i64) -> Option<i64> {
        self.first.get_or_insert(time);
        let last = self.recent.back().map_or(time, |it| it.time);
        let packet = Packet { time, step: time - last, lead: time - other };
        self.gap = self.gap.take().or_else(|| self.gap_before(packet));
        self.gap.take_if(|gap| (packet.lead - gap.usual_lead - gap.len).abs() > gap.len / 2);
        self.recent.push_back(packet);
        while self.recent.len() > MAX_PACKETS
            || self.recent.get(1).is_some_and(|it| it.time <= time - MEMORY)
        {
            self.recent.pop_front();
        }
        let jump = self.gap.take_if(|gap| (time - gap.time).min(other - gap.other) >= PROOF)?;
        // The past is made to look as if there had been no jump, since the track may jump back.
        for it in &mut self.recent {
            it.step -= if it.time == jump.time && it.step >= jump.len { jump.len } else { 0 };
            it.time += if it.time < jump.time { jump.len } else { 0 };
            it.lead = jump.usual_lead;
        }
        Some(jump.len)
    }

    /// Notes that the track has been moved on, to follow a jump of the other.
    pub fn shift(&mut self, len: i64) {
        self.recent.iter_mut().for_each(|it| it.time += len);
        self.gap = None;
    }

    fn gap_before(&self, packet: Packet) -> Option<Gap> {
        let last = self.recent.back()?;
        let longest_step = self.recent.iter().map(|it| it.step).max()?;
        let usual_lead = self.recent.iter().map(|it| it.lead).max()?;
        let len = packet.step - last.step;
        let is_clear = last.time - self.first? >= MEMORY && len >= MIN_GAP.max(2 * longest_step);
        // A track that was behind, and drops its queue to catch up, has not jumped.
        let is_parting = usual_lead > -len / 2;
        let (time, other) = (packet.time, last.time.max(packet.time - packet.lead));
        (is_clear && is_parting).then_some(Gap { len, usual_lead, time, other })
    }
}
