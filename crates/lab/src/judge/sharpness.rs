//! What counts as sharp: a level with the synthetic source, and a PSNR with real footage.

use panorelay_footage::cells::psnr_db;
use panorelay_footage::view::Footprint;
use panorelay_proto::units::Rate;

use super::pictures::{Grade, Picture};
use super::scoring::{Scoring, degrees, level};
use super::stay::{Moment, Stay};

/// A turn on real footage ends once the focus is this much better than the H.264 rival's.
pub const TURN_MARGIN_DB: f32 = 2.0;
/// Nobody sees a smaller error than that of this PSNR, so it is sharp whatever the rival has.
const ENOUGH_DB: f32 = 45.0;
/// The camera's own picture has no error, and so no PSNR. It counts as an error of one step in every sample does.
pub const ORIGINAL_DB: f32 = 48.13;

/// What the focus must reach.
#[derive(Clone, Copy, Debug)]
pub enum Bar {
    /// Nearly all of the focus shows this grade or better.
    Grade(Grade),
    /// The focus's PSNR is above that of the H.264 rival for a link of this rate, by a margin.
    Rival { rate: Rate, margin_db: f32 },
}

impl<'a> Stay<'a> {
    /// The bar that a moment's link sets. The margin matters only with footage.
    pub fn bar(&self, moment: &Moment, margin_db: f32) -> Bar {
        match self.setting.scoring {
            Some(_) => Bar::Rival { rate: moment.lowest_link, margin_db },
            None => Bar::Grade(moment.owed),
        }
    }

    /// Whether a moment is sharp as the guards count it: with footage, no worse than the rival.
    pub fn is_sharp(&self, moment: &Moment) -> bool {
        self.meets(moment, self.bar(moment, 0.0))
    }

    /// Whether the picture of a moment meets a bar. A frozen one never does.
    pub fn meets(&self, moment: &Moment, bar: Bar) -> bool {
        match bar {
            Bar::Grade(owed) => moment.grade >= owed,
            Bar::Rival { rate, margin_db } => moment.picture.is_some_and(|index| {
                let picture = &self.pictures[index];
                !picture.frozen && self.focus_db[index] >= self.least_db(picture, rate, margin_db)
            }),
        }
    }

    /// The lowest grade that would meet a bar if the whole focus showed it; none if not even the top would.
    pub fn grade_for(&self, moment: &Moment, bar: Bar) -> Option<Grade> {
        match (bar, moment.picture) {
            (Bar::Grade(owed), _) => Some(owed),
            (Bar::Rival { .. }, None) => Some(1),
            (Bar::Rival { rate, margin_db }, Some(index)) => {
                let picture = &self.pictures[index];
                let least_db = self.least_db(picture, rate, margin_db);
                let tiles = picture.grades.len();
                (1..=3).find(|&grade| self.score(picture, &vec![grade; tiles]) >= least_db)
            }
        }
    }

    /// The PSNR of a picture's focus, if its tiles have these grades.
    pub fn score(&self, picture: &Picture, grades: &[Grade]) -> f32 {
        if picture.is_original {
            return ORIGINAL_DB;
        }
        let levels: Vec<_> = grades.iter().copied().map(level).collect();
        psnr_db(self.scoring().footage.error(self.focus(picture), picture.frame, &levels))
    }

    /// The true gaze for which a picture is scored: that in the middle of its time on the screen,
    /// or of one frame's time if it stays longer.
    pub fn gaze_on(&self, picture: &Picture) -> [i16; 2] {
        let stays = (picture.until - picture.at).min(self.setting.camera.frame_interval());
        self.gaze(picture.at + stays * 0.5)
    }

    fn least_db(&self, picture: &Picture, rate: Rate, margin_db: f32) -> f32 {
        let rival =
            self.scoring().h264().psnr_db(rate, self.focus(picture), picture.frame as usize);
        least_db(rival, margin_db)
    }

    fn focus(&self, picture: &Picture) -> Footprint<'a> {
        self.scoring().foci.at(degrees(self.gaze_on(picture)))
    }

    fn scoring(&self) -> &'a Scoring<'a> {
        self.setting.scoring.as_ref().expect("only real footage has a PSNR")
    }
}

/// The least PSNR that is sharp beside a rival's.
fn least_db(rival_db: Option<f32>, margin_db: f32) -> f32 {
    rival_db.map_or(ENOUGH_DB, |rival_db| (rival_db + margin_db).min(ENOUGH_DB))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_turn_needs_two_decibels_over_the_rival_but_never_over_45() {
        assert_eq!(least_db(Some(30.0), TURN_MARGIN_DB), 32.0);
        assert_eq!(least_db(Some(44.0), TURN_MARGIN_DB), 45.0);
        assert_eq!(least_db(Some(50.0), 0.0), 45.0);
    }
}
