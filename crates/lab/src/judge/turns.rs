//! Turns, and how long each took to become sharp.

use panorelay_proto::units::{Rate, Time, TimeDelta};

use super::pictures::Grade;
use super::sharpness::{Bar, TURN_MARGIN_DB};
use super::sight::{self, Direction};
use super::stay::{Moment, Stay};
use crate::history::ViewerHistory;
use crate::report::{IN_TIME, NEVER_SHARP, Trend};

const TURN_DEG: f32 = 30.0;
/// A turn is large if it covers this angle in [`LARGE_WITHIN`].
const LARGE_DEG: f32 = 60.0;
const LARGE_WITHIN: TimeDelta = TimeDelta::ms(500);
/// Sharpness must last this long.
const LASTS: TimeDelta = TimeDelta::ms(300);
/// A turn that is not sharp within this long is counted as never sharp.
const GIVE_UP_AFTER: TimeDelta = TimeDelta::ms(2000);
/// The head's speed is taken over 50 ms, so its clock may start that long after a storm's turn.
const STORM_SLACK: TimeDelta = TimeDelta::ms(60);
/// A turn's link fell or rose if its rate changed by this factor in the window around the turn.
const TREND_FACTOR: f64 = 1.25;
const TREND_BEFORE: TimeDelta = TimeDelta::ms(2000);
const TREND_AFTER: TimeDelta = TimeDelta::ms(500);

/// One turn of one head.
#[derive(Clone, Copy, Debug)]
pub struct Turn {
    /// When its clock started.
    pub at: Time,
    /// What the focus had to reach, as of the clock's start.
    pub bar: Bar,
    /// The lowest grade that meets the bar, or else the top one.
    pub owed: Grade,
    pub large: bool,
    pub storm: bool,
    pub trend: Trend,
    /// Turn-to-sharp.
    pub took: TimeDelta,
    /// With footage, turn-to-sharp without a margin over the rival.
    pub took_to_match: Option<TimeDelta>,
    /// Whether its rate lay outside those that rivals were made for, so that the nearest stood in.
    pub is_beyond_rivals: bool,
}

impl Turn {
    pub fn is_late(&self) -> bool {
        self.took > IN_TIME
    }

    /// Whether it is late as the guards count it: with footage, without a margin over the rival.
    pub fn is_late_for_guards(&self) -> bool {
        self.took_to_match.unwrap_or(self.took) > IN_TIME
    }
}

/// Follows a head, and says when each turn's clock starts.
struct Detector {
    /// The gaze at which the last turn's clock started.
    origin: Direction,
    is_turning: bool,
}

impl Detector {
    /// With footage a head is followed from when its viewer asks to join, and otherwise from its
    /// admission. That only decides which gazes its turns are counted from.
    fn at_admission(stay: &Stay, admitted: Time) -> Self {
        let from = if stay.setting.scoring.is_some() { stay.history.join } else { admitted };
        let mut detector = Self { origin: stay.direction(from), is_turning: false };
        for at in (from.0..admitted.0).step_by(ViewerHistory::GAZE_STEP.0 as usize).map(Time) {
            detector.starts_clock(stay.direction(at), stay.is_fast(at));
        }
        detector
    }

    fn starts_clock(&mut self, gaze: Direction, is_fast: bool) -> bool {
        self.is_turning |= sight::cosine(self.origin, gaze) <= TURN_DEG.to_radians().cos();
        let starts = self.is_turning && !is_fast;
        if starts {
            *self = Self { origin: gaze, is_turning: false };
        }
        starts
    }
}

/// Every turn whose clock starts after `warm`, but those that the viewer's leaving cuts short.
pub fn find(stay: &Stay, warm: Time) -> Vec<Turn> {
    let Some(first) = stay.moments.first().filter(|_| stay.setting.defines_sharp()) else {
        return Vec::new();
    };
    let mut detector = Detector::at_admission(stay, first.at);
    let mut turns = Vec::new();
    for (index, moment) in stay.moments.iter().enumerate() {
        let at = moment.at;
        if !detector.starts_clock(stay.direction(at), moment.fast) {
            continue;
        }
        if at >= warm && at + GIVE_UP_AFTER + LASTS <= stay.history.leave {
            let in_storm = |&[begins, ends]: &[Time; 2]| begins <= at && at <= ends + STORM_SLACK;
            let took = |bar| time_to_meet(stay, &stay.moments[index..], bar);
            let bar = stay.bar(moment, TURN_MARGIN_DB);
            let rivals = stay.setting.scoring.as_ref().map(|scoring| scoring.h264());
            turns.push(Turn {
                at,
                bar,
                owed: stay.grade_for(moment, bar).unwrap_or(3),
                large: stay.came_from(LARGE_DEG, LARGE_WITHIN, at),
                storm: stay.history.storms.iter().any(in_storm),
                trend: trend(stay.between(at - TREND_BEFORE, at + TREND_AFTER)),
                took: took(bar),
                took_to_match: rivals.map(|_| took(stay.bar(moment, 0.0))),
                is_beyond_rivals: rivals.is_some_and(|rivals| !rivals.spans(moment.lowest_link)),
            });
        }
    }
    turns
}

/// Turn-to-sharp from the first of these moments. With footage the screen is looked at once for each
/// sample of the gaze, and what it shows then stands until the next.
fn time_to_meet(stay: &Stay, moments: &[Moment], bar: Bar) -> TimeDelta {
    let is_sampled = |moment: &Moment| {
        stay.setting.scoring.is_none()
            || (moment.at - stay.history.join).0 % ViewerHistory::GAZE_STEP.0 == 0
    };
    let mut is_sharp = false;
    let meets = |moment: &Moment| {
        if is_sampled(moment) {
            is_sharp = stay.meets(moment, bar);
        }
        is_sharp
    };
    let start = moments[0].at;
    sharp_from(moments, start + GIVE_UP_AFTER, meets).map_or(NEVER_SHARP, |sharp| sharp - start)
}

/// When sharpness first begins that then lasts, if that is no later than `by`.
pub fn sharp_from(
    moments: &[Moment],
    by: Time,
    mut is_sharp: impl FnMut(&Moment) -> bool,
) -> Option<Time> {
    let (mut began, mut lasted) = (None, TimeDelta::ZERO);
    for moment in moments.iter().filter(|moment| !moment.fast) {
        if began.is_none() && moment.at > by {
            break;
        }
        if !is_sharp(moment) {
            (began, lasted) = (None, TimeDelta::ZERO);
            continue;
        }
        began.get_or_insert(moment.at);
        lasted += moment.span;
        if lasted >= LASTS {
            break;
        }
    }
    began
}

fn trend(moments: &[Moment]) -> Trend {
    let (mut lowest, mut highest, mut trend) = (Rate::UNLIMITED, Rate::ZERO, Trend::Steady);
    for &Moment { link, .. } in moments {
        if link * TREND_FACTOR < highest {
            return Trend::Fell;
        }
        if link > lowest * TREND_FACTOR {
            trend = Trend::Rose;
        }
        (lowest, highest) = (lowest.min(link), highest.max(link));
    }
    trend
}
