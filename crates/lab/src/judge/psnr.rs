//! Judging with footage: viewport PSNR, the gain over each rival, and what then counts as sharp.

use panorelay_proto::sphere::Gaze;
use panorelay_proto::unit::Level;

use super::pictures::Grade;
use super::scoring::Scoring;
use super::stay::{Moment, Stay};

/// The level of a grade; none for the base.
pub(super) fn level(grade: Grade) -> Option<Level> {
    Level::ALL.get(usize::from(grade).checked_sub(1)?).copied()
}

pub(super) fn degrees([yaw, pitch]: [i16; 2]) -> Gaze {
    Gaze::new(f32::from(yaw) / 100.0, f32::from(pitch) / 100.0)
}

impl Scoring<'_> {
    /// Grades moments by the H.264 rival: the top grade if the focus is at least as good as the
    /// rival's, and none otherwise. What is owed then only explains late turns: it is the lowest
    /// level that would have been enough throughout the focus.
    pub fn regrade(&self, stay: &Stay, moments: &mut [Moment]) {
        let Some(rival) = self.bar() else { return };
        let mut last: Option<(usize, [i16; 2], Grade, Grade)> = None;
        for moment in moments {
            let Some(index) = moment.picture else { continue };
            let (picture, gaze) = (&stay.pictures[index], stay.gaze(moment.at));
            if let Some((_, _, owed, grade)) = last.filter(|it| (it.0, it.1) == (index, gaze)) {
                (moment.owed, moment.grade) = (owed, grade);
                continue;
            }
            let focus = self.foci.at(degrees(gaze));
            let bar = focus.error(&rival.mean);
            let shown = self.footage.mean_error(focus, |tile| level(picture.grades[tile.index()]));
            let is_enough =
                |&grade: &Grade| focus.error(self.footage.mean_errors(level(grade))) <= bar;
            moment.owed = (1..3).find(is_enough).unwrap_or(3);
            moment.grade = if shown <= bar && !picture.frozen { 3 } else { 0 };
            last = Some((index, gaze, moment.owed, moment.grade));
        }
    }
}
