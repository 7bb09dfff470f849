//! Finds out that the edge loses much of what it sends, and that the viewer's own link does not.
//!
//! Repairs mostly keep the picture going at such an edge. But it takes the loss for a policer's and
//! leaves the voices out, and the viewer takes on the long delay of a crowded link. Only the viewer can
//! tell the two apart, by a second path.

use panorelay_proto::units::{Rate, Time, TimeDelta};

use super::params::params;

/// The edge is doubted if so many of its last 16 packets of media followed a loss, and of voice.
/// A policer or a full buffer drops mostly the large ones.
const MEDIA_GAPS: u32 = 5;
const VOICE_GAPS: u32 = 2;
/// So many of media are enough by themselves. A link that loses a tenth at random seldom has them.
const MEDIA_GAPS_ALONE: u32 = 6;
/// After so many packets of voice in a row without a loss, it is the link that drops the large ones.
const WHOLE_VOICES: u32 = 8;
/// The standby of an edge that is doubted is sent so many reports, and must answer all but one.
const CHECKS: u32 = 10;
/// The edge must lose so many more after the first answer. By then it has backed off for a policer.
const LATER_GAPS: u64 = 4;
/// A thin link has so few packets that the picture would freeze before all that. Its edge is doubted once
/// so many of the last so many are lost, and blamed by the second pair after so many answers.
const THIN_DOUBT: (u32, u32) = (3, 12);
const THIN_BLAME: (u32, u32) = (7, 20);
const THIN_ANSWERS: u32 = 4;
/// After so many answers a stall is no longer put down to a busy link.
const CLEARING_ANSWERS: u32 = 3;
/// No more of one run of losses counts, since that may be an outage.
const LONGEST_RUN: u64 = 4;
/// How long after one such test the next may begin.
const REST: TimeDelta = TimeDelta::ms(2000);

/// Of the last packets from one relay, those that followed a loss, the newest in the lowest bit.
/// An outage is one loss.
#[derive(Default)]
pub(super) struct Gaps {
    media: u16,
    voice: u16,
    /// Of the last packets of media that were sent, those that were lost.
    lost: u32,
    next_number: u64,
    /// Counts the losses of media.
    losses: u64,
    /// How many packets of media have come since the last loss of one.
    whole_media: u32,
    /// How many packets of voice have come since the last loss of one, and of media since the last of those.
    whole_voices: u32,
    media_since_voice: u32,
}

impl Gaps {
    pub fn on_media(&mut self, number: u64) {
        if number < self.next_number {
            // It was only overtaken.
            self.media &= self.media.wrapping_sub(1);
            self.lost &= self.lost.wrapping_sub(1);
        } else {
            self.media = self.media << 1 | u16::from(number > self.next_number);
            let missing = (number - self.next_number).min(LONGEST_RUN);
            self.lost = (self.lost << missing | ((1 << missing) - 1)) << 1;
            self.losses += u64::from(number > self.next_number);
            self.whole_media =
                if number > self.next_number { 0 } else { self.whole_media.saturating_add(1) };
            self.next_number = number + 1;
            self.media_since_voice = self.media_since_voice.saturating_add(1);
        }
    }

    pub fn on_voice(&mut self, follows_loss: bool) {
        self.voice = self.voice << 1 | u16::from(follows_loss);
        self.whole_voices = if follows_loss { 0 } else { self.whole_voices.saturating_add(1) };
        self.media_since_voice = 0;
    }

    pub fn forget(&mut self) {
        (self.media, self.voice, self.lost) = (0, 0, 0);
    }

    fn has_lost(&self, (least, of_last): (u32, u32)) -> bool {
        (self.lost & ((1 << of_last) - 1)).count_ones() >= least
    }

    /// Whether small packets have been coming without loss beside the last ones of media.
    fn spare_voices(&self) -> bool {
        self.whole_voices >= WHOLE_VOICES && self.media_since_voice < u16::BITS
    }

    fn are_over(&self) -> bool {
        self.whole_media >= u16::BITS
    }

    fn are_many(&self) -> bool {
        let has_voice_gaps = self.voice.count_ones() >= VOICE_GAPS;
        self.media.count_ones() >= if has_voice_gaps { MEDIA_GAPS } else { MEDIA_GAPS_ALONE }
    }
}

/// A test of the path to the standby.
struct Test {
    began: Time,
    /// The reports that it counts, and when the last of them left.
    sent: u32,
    sent_at: Time,
    answered: u32,
    /// [`Gaps::losses`] when the first answer came.
    losses: u64,
}

#[derive(Default)]
pub(super) struct LossWatch {
    test: Option<Test>,
    /// Whether it was thin before the losses, and its viewer's own.
    is_thin: bool,
    /// The link's rate as it was measured before the losses, which make it seem far lower.
    pub clean_rate: Rate,
}

impl LossWatch {
    /// Begins a test if the edge is in doubt. `rate` is the link's, as it seems now. On one that is
    /// unmeasured, or has only the share of a `crowded` one, the losses are likelier its own.
    pub fn update(&mut self, now: Time, edge: &Gaps, rate: Rate, crowded: Rate) {
        self.test.take_if(|test| now - test.began > REST);
        if edge.media.count_ones() <= 1 && self.test.is_none() {
            self.clean_rate = rate;
            // A crowded link's rate is given as that share.
            let thin = crowded * (params().thin_rate / params().crowded_rate);
            self.is_thin = (Rate(1)..thin).contains(&rate) && rate != crowded;
        }
        // Once the losses have ended, the answers say nothing of later ones: the link may have fallen again.
        if let Some(test) = self.test.as_mut().filter(|_| edge.are_over()) {
            test.answered = 0;
        }
        if self.test.is_none()
            && (edge.are_many() || (self.is_thin && edge.has_lost(THIN_DOUBT)))
            && !edge.spare_voices()
            && (self.clean_rate > crowded || self.is_thin)
        {
            self.test = Some(Test { began: now, sent: 0, sent_at: now, answered: 0, losses: 0 });
        }
        if let Some(test) = self.test.as_mut().filter(|test| test.answered == 0) {
            test.losses = edge.losses;
        }
    }

    pub fn wants_checks(&self) -> bool {
        self.test.as_ref().is_some_and(|test| test.sent < CHECKS)
    }

    /// Counts a report to the standby.
    pub fn on_check(&mut self, now: Time) {
        if let Some(test) = self.test.as_mut().filter(|test| test.sent < CHECKS) {
            (test.sent, test.sent_at) = (test.sent + 1, now);
        }
    }

    /// Counts the standby's answer to the report that left `at` this time.
    pub fn on_answer(&mut self, at: Time) {
        if let Some(test) = self.test.as_mut().filter(|it| (it.began..=it.sent_at).contains(&at)) {
            test.answered += 1;
        }
    }

    /// Whether the standby's answers come through while the edge's media do not.
    pub fn clears_link(&self) -> bool {
        self.test.as_ref().is_some_and(|test| test.answered >= CLEARING_ANSWERS)
    }

    /// Whether the losses are the edge's own.
    pub fn blames(&self, edge: &Gaps) -> bool {
        let goes_on = |test: &Test| edge.losses >= test.losses + LATER_GAPS && edge.are_many();
        let is_enough_if_thin = |test: &Test| {
            test.answered >= THIN_ANSWERS && edge.has_lost(THIN_BLAME) && edge.losses > test.losses
        };
        self.test.as_ref().is_some_and(|test| {
            (test.answered + 1 >= CHECKS && goes_on(test))
                || (self.is_thin && is_enough_if_thin(test))
        })
    }

    /// Ends the test, which says nothing of a new edge.
    pub fn on_switch(&mut self) {
        if let Some(test) = &mut self.test {
            (test.sent, test.answered) = (CHECKS, 0);
            test.sent_at = test.began - TimeDelta(1);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whether the edge is blamed if these packets of media come, every `voices`th packet of voice
    /// follows a loss, and the standby answers so many checks. With 0, nobody talks.
    fn blames(mut media: impl Iterator<Item = u64>, voices: u32, answers: i64) -> bool {
        let mut gaps = Gaps::default();
        let mut watch = LossWatch { clean_rate: Rate::mbps(1.0), ..LossWatch::default() };
        media.by_ref().take(16).for_each(|number| gaps.on_media(number));
        (1..=16).filter(|_| voices > 0).for_each(|nth| gaps.on_voice(nth % voices == 0));
        watch.update(Time(0), &gaps, Rate::ZERO, Rate::ZERO);
        for check in 0..20 {
            watch.on_check(Time(check));
            if check < answers || check >= CHECKS.into() {
                watch.on_answer(Time(check));
            }
        }
        for number in media {
            gaps.on_media(number);
            watch.update(Time(20), &gaps, Rate::ZERO, Rate::ZERO);
        }
        watch.blames(&gaps)
    }

    #[test]
    fn only_heavy_scattered_loss_from_the_edge_alone_is_blamed_on_it() {
        let halved = || (0..64).step_by(2);
        assert!(blames(halved(), 2, 9));
        assert!(!blames(halved(), 2, 8), "the viewer's own link loses packets");
        assert!(blames(halved(), 0, 10), "nobody need be talking");
        let five_in_16 = || (0..84).filter(|number| ![1, 5, 9, 13, 17].contains(&(number % 21)));
        assert!(blames(five_in_16(), 2, 10));
        assert!(!blames(five_in_16(), 99, 10), "a policer drops the large ones");
        assert!(!blames(halved().take(16).chain(31..35), 2, 10), "backing off has ended the loss");
        let twice = halved().take(16).chain(31..60).chain((60..90).step_by(2));
        assert!(!blames(twice, 2, 10), "the link has fallen twice");
        assert!(!blames(0..32, 2, 10), "a speaker's link loses them");
        assert!(!blames((0..8).chain(90..98), 2, 10), "it is an outage");
        assert!(!blames((0..32).map(|number| number ^ 1), 2, 10), "they are reordered");
    }

    #[test]
    fn an_edge_whose_voices_all_come_is_not_blamed_for_a_policer_that_drops_large_packets() {
        assert!(!blames((0..64).step_by(2), 99, 10), "a policer drops the large ones");
    }

    #[test]
    fn voices_that_have_stopped_do_not_clear_the_edge() {
        let mut gaps = Gaps::default();
        (0..16).for_each(|_| gaps.on_voice(false));
        assert!(gaps.spare_voices());
        (0..32).step_by(2).for_each(|number| gaps.on_media(number));
        assert!(!gaps.spare_voices());
    }
}
