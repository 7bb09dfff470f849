//! The receiving end: notes when each packet arrives, for the sender to learn from.

use std::collections::VecDeque;

use panorelay_proto::prefetch::prefetch_queue;
use panorelay_proto::units::Time;
use panorelay_proto::wire::{Media, TransportFeedback};
use smallvec::SmallVec;

/// Each packet is described this many times, so that losing feedback seldom costs a resend.
const REPEATS: usize = 3;
/// How many times it is described on a path that loses runs of packets, and for how many feedbacks that goes on.
const MOST_REPEATS: usize = 12;
const WARY_FEEDBACKS: u16 = 600;
/// The weight of one feedback in [`FeedbackGaps::share`].
const GAP_WEIGHT: f64 = 0.1;

/// Receives media on one connection.
#[derive(Debug, Default)]
pub struct Receiver {
    first: u64,
    times: VecDeque<Option<Time>>,
    /// Where each of the last few [`TransportFeedback`] ended, newest first.
    told: [u64; MOST_REPEATS],
    /// For how many more feedbacks it expects runs of them to be lost.
    wary_feedbacks: u16,
}

impl Receiver {
    /// Notes a packet's arrival.
    pub fn on_media(&mut self, now: Time, media: &Media<'_>) {
        if media.number == self.end() && self.times.len() < TransportFeedback::MAX_PACKETS {
            return self.times.push_back(Some(now));
        }
        self.forget_before(
            (media.number + 1).saturating_sub(TransportFeedback::MAX_PACKETS as u64),
        );
        let Some(index) = media.number.checked_sub(self.first) else { return };
        if index as usize >= self.times.len() {
            self.times.resize(index as usize + 1, None);
        }
        self.times[index as usize].get_or_insert(now);
    }

    /// How many packets are missing just before this one, which has yet to be noted. -1 if it was
    /// missing itself.
    pub fn missing_before(&self, media: &Media<'_>) -> i64 {
        (media.number.wrapping_sub(self.end()) as i64).max(-1)
    }

    /// Describes each packet more often for a while. The sender must take those that it never hears of for lost.
    pub fn expect_lost_feedback(&mut self) {
        self.wary_feedbacks = WARY_FEEDBACKS;
    }

    /// How many packets the sender has not been told of.
    pub fn untold(&self) -> usize {
        (self.end() - self.told[0]) as usize
    }

    /// The recent arrivals, to be sent now.
    pub fn arrivals(&mut self, now: Time) -> TransportFeedback {
        self.wary_feedbacks = self.wary_feedbacks.saturating_sub(1);
        let repeats = if self.wary_feedbacks > 0 { MOST_REPEATS } else { REPEATS };
        // The newest packet is never forgotten: it tells the sender how far the receiver has got.
        self.forget_before(self.told[repeats - 1].min(self.end().saturating_sub(1)));
        self.told.rotate_right(1);
        self.told[0] = self.end();
        TransportFeedback {
            sent: now,
            first: self.first,
            times: SmallVec::from_slice(self.times.make_contiguous()),
        }
    }

    /// Asks the processor for the arrivals that it remembers.
    pub fn prefetch(&self) {
        prefetch_queue(&self.times);
    }

    fn end(&self) -> u64 {
        self.first + self.times.len() as u64
    }

    fn forget_before(&mut self, number: u64) {
        let surplus = number.saturating_sub(self.first);
        self.times.drain(..surplus.min(self.times.len() as u64) as usize);
        self.first += surplus;
    }
}

/// Finds out at the sending end how much of a [`Receiver`]'s feedback is lost.
///
/// Feedback has no numbers of its own, but each begins where the third before it ended.
#[derive(Debug, Default)]
pub struct FeedbackGaps {
    /// Where each of the last few that came ended, newest first.
    ends: [u64; REPEATS],
    share: f64,
}

impl FeedbackGaps {
    /// Notes feedback that has come.
    pub fn on_feedback(&mut self, feedback: &TransportFeedback) {
        // One that is full has left out its oldest packets for want of room.
        let is_full = feedback.times.len() >= TransportFeedback::MAX_PACKETS;
        let follows_gap = feedback.first > self.ends[REPEATS - 1] && !is_full;
        self.share += (f64::from(follows_gap) - self.share) * GAP_WEIGHT;
        self.ends.rotate_right(1);
        self.ends[0] = feedback.first.saturating_add(feedback.times.len() as u64);
    }

    /// The share of recent feedback that came soon after some was lost. It is about 0.2 if 7% is lost,
    /// and 0.6 if a quarter is. An outage counts as one loss.
    pub fn share(&self) -> f64 {
        self.share
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The greatest share of gaps, with so many `packets` between two feedbacks.
    fn gaps(packets: u64, is_lost: impl Fn(u64) -> bool) -> f64 {
        let (mut receiver, mut gaps, mut most) =
            (Receiver::default(), FeedbackGaps::default(), 0.0);
        for round in 0..100 {
            for number in round * packets..(round + 1) * packets {
                receiver.on_media(Time(0), &Media::new(number, Default::default()));
            }
            let feedback = receiver.arrivals(Time(0));
            if !is_lost(round) {
                gaps.on_feedback(&feedback);
            }
            most = gaps.share().max(most);
        }
        most
    }

    #[test]
    fn a_wary_receiver_still_describes_a_packet_after_ten_feedbacks_were_lost() {
        let mut receiver = Receiver::default();
        receiver.expect_lost_feedback();
        let firsts = Vec::from_iter((0..700).map(|number| {
            receiver.on_media(Time(0), &Media::empty(number));
            receiver.arrivals(Time(0)).first
        }));
        assert_eq!([firsts[111], firsts[699]], [100, 697]);
    }

    #[test]
    fn scattered_loss_of_feedback_shows_but_not_an_outage_or_a_fast_link() {
        assert!(gaps(5, |round| round % 2 == 0) > 0.9);
        assert!(gaps(5, |round| (20..70).contains(&round)) < 0.3);
        assert_eq!([1, 5, 200].map(|packets| gaps(packets, |_| false)), [0.0; 3]);
    }
}
