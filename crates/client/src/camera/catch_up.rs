//! When the live tracks make room for a recording that is behind.
//!
//! Whole levels may fill the uplink. What has to be sent again then gets only the gaps between their frames,
//! which never carry a keyframe of every tile.

use panorelay_proto::recording::RecordMode;
use panorelay_proto::unit::Level;
use panorelay_proto::units::{Time, TimeDelta};

use super::params::params;

#[derive(Debug, Default)]
pub(super) struct CatchUp {
    is_on: bool,
    /// The best level that was whole before it began.
    level: Option<Level>,
    /// When the oldest unsaved frame was pushed, and since when that frame has been the oldest.
    oldest: (Time, Time),
}

impl CatchUp {
    /// Takes in the best level that is being sent whole.
    pub fn on_level(&mut self, level: Option<Level>) {
        if !self.is_on {
            self.level = level;
        }
    }

    /// Takes in the age of the oldest unsaved frame, and since when a backlog has waited for the uplink.
    /// A backlog that moves on has room enough, however long it is.
    pub fn update(&mut self, now: Time, lag: TimeDelta, backlog_since: Option<Time>) {
        if self.oldest.0 != now - lag {
            self.oldest = (now - lag, now);
        }
        let is_starved =
            backlog_since.is_some_and(|at| now - at.max(self.oldest.1) > params().urgent_pause);
        self.is_on = match self.is_on {
            true => lag > params().decide_within,
            false => lag > params().behind_after && is_starved,
        };
    }

    /// The levels whose unwatched tiles pause.
    pub fn levels(&self, mode: RecordMode) -> &'static [Level] {
        match mode {
            _ if !self.is_on => &[],
            RecordMode::Fit if self.level == Some(Level::Top) => &[Level::Top],
            RecordMode::Fit => &[Level::Middle, Level::Top],
            _ => &[Level::Middle],
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// What pauses after each of these lags, which follow one another by 600 ms while a backlog waits.
    fn paused<const N: usize>(lags_ms: [i64; N]) -> [bool; N] {
        let (mut catch_up, mut now) = (CatchUp::default(), Time(60_000_000));
        lags_ms.map(|lag_ms| {
            now += TimeDelta::ms(600);
            catch_up.update(now, TimeDelta::ms(lag_ms), Some(Time(0)));
            !catch_up.levels(RecordMode::Fit).is_empty()
        })
    }

    #[test]
    fn tiles_make_room_from_when_a_backlog_stands_still_until_it_is_gone() {
        assert_eq!(paused([1000, 1600, 2200, 1500, 400]), [false, false, true, true, false]);
    }

    #[test]
    fn a_long_backlog_that_moves_on_costs_the_recording_no_level() {
        assert_eq!(paused([30_000, 30_200, 30_400, 30_600]), [false; 4]);
    }
}
