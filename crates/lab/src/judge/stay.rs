//! One viewer's session, cut into moments in which neither the gaze nor the picture changes.

use panorelay_proto::units::{Rate, Time, TimeDelta};

use super::chains::Chains;
use super::pictures::{self, Grade, Picture};
use super::setting::{PreparedRun, Setting, lowest_uplink, uplink_grade};
use super::sight::{self, Direction, Sight};
use crate::history::{CameraLog, Kept, Made, Note, ViewerHistory};
use crate::link::{rtt_at, wander_at};
use crate::report::Violations;

const STEP: TimeDelta = ViewerHistory::GAZE_STEP;
/// A head is fast if it covered [`FAST_DEG`] in this long: 100 degrees a second.
const SPEED_OVER: TimeDelta = TimeDelta::ms(50);
const FAST_DEG: f32 = 5.0;
/// A head is still if it has stayed within this angle of where it is, for [`STILL_FOR`].
const STILL_DEG: f32 = 5.0;
const STILL_FOR: TimeDelta = TimeDelta::ms(500);
/// This much of the focus must show a level for the focus to have it.
const SHARP_SHARE: f32 = 0.95;
/// The level owed follows the link's lowest rate in a window around the moment: from this long
/// before, to [`OWED_AFTER`] after.
const OWED_BEFORE: TimeDelta = TimeDelta::ms(1000);
const OWED_AFTER: TimeDelta = TimeDelta::ms(500);

/// A stretch of at most one step of the gaze.
#[derive(Debug)]
pub struct Moment<'a> {
    pub at: Time,
    pub span: TimeDelta,
    /// Whether the head is at 100 degrees a second or more.
    pub fast: bool,
    pub sight: &'a Sight,
    /// Which of the stay's pictures is on the screen, if any is yet.
    pub picture: Option<usize>,
    /// The link's true rate.
    pub link: Rate,
    /// The link's lowest true rate around the moment, which sets what is owed.
    pub lowest_link: Rate,
    /// The best grade (0 for the base, then 1 to 3 by level) that the camera's uplink allows.
    pub ceiling: Grade,
    /// The grade owed now by the nominal rates. Real footage is [judged by its PSNR](super::sharpness).
    pub owed: Grade,
    /// The best grade that 95% of the focus shows; 0 if the picture is frozen.
    pub grade: Grade,
}

/// A viewer's history, made ready for each definition to be applied to it.
pub struct Stay<'a> {
    pub history: &'a ViewerHistory,
    pub setting: &'a Setting<'a>,
    pub camera: &'a CameraLog,
    /// When it was first let in, if it was.
    pub admitted: Option<Time>,
    /// The faults that touched it, by their index in the run.
    pub faults: Vec<usize>,
    pub chains: Chains,
    pub pictures: Vec<Picture>,
    /// With footage, the PSNR of each picture's focus.
    pub focus_db: Vec<f32>,
    /// From its admission until it left.
    pub moments: Vec<Moment<'a>>,
    /// The promises that the viewer's pictures broke.
    pub violations: Violations,
    directions: Vec<Direction>,
}

impl<'a> Stay<'a> {
    pub fn new(
        prepared: &'a PreparedRun<'a>,
        setting: &'a Setting<'a>,
        history: &'a ViewerHistory,
    ) -> Self {
        let camera = &prepared.run.cameras[history.call];
        let copies = history.received.iter().map(|unit| {
            let made = Made::new(unit.frame, unit.parent, unit.size, unit.checksum);
            (unit.at, Kept(unit.take, unit.track, unit.frame, made))
        });
        let chains = Chains::new(camera, copies);
        let mut violations = Violations::default();
        let pictures = pictures::review(history, setting.camera, &chains, &mut violations);
        let admitted = history.notes.iter().find(|(_, note)| *note == Note::Admitted);
        let mut stay = Self {
            history,
            setting,
            camera,
            // Whoever is shown a picture was let in, whatever the driver noted.
            admitted: admitted.map(|&(at, _)| at).or(pictures.first().map(|picture| picture.at)),
            faults: prepared.faults_touching(history),
            chains,
            pictures,
            focus_db: Vec::new(),
            moments: Vec::new(),
            violations,
            directions: history.gaze.iter().copied().map(sight::direction).collect(),
        };
        stay.moments = stay.cut();
        if setting.scoring.is_some() {
            stay.focus_db = stay.pictures.iter().map(|it| stay.score(it, &it.grades)).collect();
        }
        stay
    }

    fn cut(&self) -> Vec<Moment<'a>> {
        let ViewerHistory { join, leave, ref gaze, ref link, .. } = *self.history;
        let Some(mut at) = self.admitted.map(|at| at.max(join)) else { return Vec::new() };
        let mut moments = Vec::<Moment>::with_capacity(gaze.len() + self.pictures.len());
        let mut shown = 0;
        // The link's steps that hold at the start of the window of what is owed, now, and at its end.
        let mut steps = [0; 3];
        while at < leave {
            while self.pictures.get(shown).is_some_and(|picture| picture.at <= at) {
                shown += 1;
            }
            for (step, at) in steps.iter_mut().zip([at - OWED_BEFORE, at, at + OWED_AFTER]) {
                *step += link[*step + 1..].iter().take_while(|(from, _)| *from <= at).count();
            }
            let lowest = link[steps[0]..=steps[2]]
                .iter()
                .map(|step| step.1)
                .fold(self.setting.budget, Rate::min);
            let next_step = at + TimeDelta(STEP.0 - (at - join).0 % STEP.0);
            let until = next_step.min(self.pictures.get(shown).map_or(leave, |next| next.at));
            let sight = self.setting.sights.at(self.gaze(at));
            let picture = shown.checked_sub(1);
            let same = |last: &&Moment| last.picture == picture && std::ptr::eq(last.sight, sight);
            let uplink = lowest_uplink(self.camera, [at - OWED_BEFORE, at + OWED_AFTER]);
            let ceiling = uplink_grade(self.setting.camera, uplink);
            moments.push(Moment {
                at,
                span: until - at,
                fast: self.is_fast(at),
                sight,
                picture,
                link: link[steps[1]].1,
                lowest_link: lowest,
                ceiling,
                owed: self.setting.owed(lowest, sight.focus.0.len()).min(ceiling),
                grade: moments
                    .last()
                    .filter(same)
                    .map_or_else(|| self.grade(picture, sight), |m| m.grade),
            });
            at = until;
        }
        moments
    }

    fn grade(&self, picture: Option<usize>, sight: &Sight) -> Grade {
        let Some(grades) = self.live_grades(picture) else { return 0 };
        (1..=3).rev().find(|&grade| sight.focus.at_least(grade, grades) >= SHARP_SHARE).unwrap_or(0)
    }

    /// Each tile's grade, if there is a picture and it is not frozen.
    fn live_grades(&self, picture: Option<usize>) -> Option<&[Grade]> {
        Some(&self.pictures[picture?]).filter(|picture| !picture.frozen).map(|p| &p.grades[..])
    }

    fn step(&self, at: Time) -> usize {
        (((at - self.history.join).0.max(0) / STEP.0) as usize).min(self.history.gaze.len() - 1)
    }

    /// The true yaw and pitch, in hundredths of a degree.
    pub fn gaze(&self, at: Time) -> [i16; 2] {
        self.history.gaze[self.step(at)]
    }

    /// The link's true rate.
    pub fn link(&self, at: Time) -> Rate {
        let steps = &self.history.link;
        steps[steps.partition_point(|&(from, _)| from <= at).saturating_sub(1)].1
    }

    /// The true gaze.
    pub fn direction(&self, at: Time) -> Direction {
        self.directions[self.step(at)]
    }

    /// Whether, in the `span` before `at`, the gaze was ever `degrees` from where it is at `at`.
    pub fn came_from(&self, degrees: f32, span: TimeDelta, at: Time) -> bool {
        let (now, limit) = (self.direction(at), degrees.to_radians().cos());
        let before = &self.directions[self.step(at - span)..self.step(at)];
        before.iter().any(|&then| sight::cosine(then, now) <= limit)
    }

    /// Whether the head is at 100 degrees a second or more.
    pub fn is_fast(&self, at: Time) -> bool {
        sight::cosine(self.direction(at - SPEED_OVER), self.direction(at))
            <= FAST_DEG.to_radians().cos()
    }

    /// Whether the head has stayed near where it is at a moment.
    pub fn is_still(&self, at: Time) -> bool {
        !self.came_from(STILL_DEG, STILL_FOR, at)
    }

    /// From a picture's capture until it appeared, if the camera ever made it.
    pub fn age(&self, picture: &Picture) -> Option<TimeDelta> {
        Some(picture.at - self.camera.captured(picture.take, picture.frame)?)
    }

    /// A picture's age less one-way propagation: on the uplink at its capture, and on the link as
    /// it appeared.
    pub fn net_age(&self, picture: &Picture) -> Option<TimeDelta> {
        let (age, camera, viewer) = (self.age(picture)?, self.camera, self.history);
        let uplink = rtt_at(camera.rtt, &camera.reroutes, picture.at - age);
        let wander =
            wander_at(&camera.wander, picture.at - age) + wander_at(&viewer.wander, picture.at);
        Some(age - wander - (uplink + rtt_at(viewer.rtt, &viewer.reroutes, picture.at)) * 0.5)
    }

    /// The moments that start from one time and before another.
    pub fn between(&self, from: Time, until: Time) -> &[Moment<'a>] {
        let rest = &self.moments[self.moments.partition_point(|moment| moment.at < from)..];
        &rest[..rest.partition_point(|moment| moment.at < until)]
    }
}
