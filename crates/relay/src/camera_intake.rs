//! How fast a shard takes new cameras.
//!
//! A relay learns the speed of its cores from their load, and a camera's load shows only once its links are
//! made and its tracks have started. An idle relay would by then have taken a flood of cameras, and those stay.
//! So it takes a few, and then doubles them, as TCP's slow start does. See `journal/pacing-a-rush.md`.

use std::collections::VecDeque;

use panorelay_proto::units::{Time, TimeDelta};

/// How long a camera's load takes to show. Its links take several round trips, and its rate then has to rise.
const ROUND: TimeDelta = TimeDelta::ms(1000);
/// How many cameras a shard that has none takes in one round.
const FIRST_CAMERAS: usize = 3;

/// When each of the cameras of the last round came, oldest first.
#[derive(Debug, Default)]
pub(super) struct CameraIntake(VecDeque<Time>);

impl CameraIntake {
    /// Whether a shard that has so many `cameras` may take a new one.
    pub fn is_open(&mut self, now: Time, cameras: usize) -> bool {
        self.forget(now);
        self.0.len() < FIRST_CAMERAS + cameras.saturating_sub(self.0.len())
    }

    /// Counts a camera that it has taken, new or not.
    pub fn count(&mut self, now: Time) {
        self.forget(now);
        self.0.push_back(now);
    }

    fn forget(&mut self, now: Time) {
        while self.0.pop_front_if(|at| now - *at >= ROUND).is_some() {}
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_flood_of_cameras_is_taken_in_rounds_that_double() {
        let (mut intake, mut cameras) = (CameraIntake::default(), 0);
        let totals = [0.0, 0.5, 1.0, 2.0, 3.0].map(|rounds| {
            let now = Time(0) + ROUND * rounds;
            while intake.is_open(now, cameras) {
                intake.count(now);
                cameras += 1;
            }
            cameras
        });
        assert_eq!(totals, [3, 3, 9, 21, 45]);
    }

    /// One that is put off says that no relay answers, and fails if it ends meanwhile and does not record.
    #[test]
    #[should_panic(expected = "is still put off")]
    fn known_issue_an_idle_shard_puts_off_some_of_fifteen_cameras_for_over_a_second() {
        let (mut intake, mut cameras) = (CameraIntake::default(), 0);
        for now in (0..=10).map(|step| Time(0) + TimeDelta::ms(100 * step)) {
            while intake.is_open(now, cameras) {
                intake.count(now);
                cameras += 1;
            }
        }
        assert!(cameras >= 15, "camera {} is still put off", cameras + 1);
    }
}
