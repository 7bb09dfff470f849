//! What a viewer's screen showed: whether each frame had its base, came from one source frame, was
//! newer than the last and could be decoded.

use panorelay_proto::unit::{Frame, Level, TakeId, Track};
use panorelay_proto::units::{Time, TimeDelta};

use super::chains::Chains;
use crate::history::{Shown, ViewerHistory};
use crate::report::Violations;
use crate::scenario::Camera;

/// A gap is frozen if it lasts this many frames, and also one frame and [`FROZEN_EXTRA`].
const FROZEN_FRAMES: f64 = 3.0;
const FROZEN_EXTRA: TimeDelta = TimeDelta::ms(150);

/// How sharp a tile is: 0 for the base, then 1, 2 and 3 for the low, middle and top levels.
pub type Grade = u8;

/// A displayed frame that was newer than all before it.
#[derive(Debug)]
pub struct Picture {
    /// When it appeared.
    pub at: Time,
    /// When a newer one replaced it, or the viewer left.
    pub until: Time,
    /// Whether it stayed for so long that it counts as frozen, all that while.
    pub frozen: bool,
    pub take: TakeId,
    pub frame: Frame,
    /// Each tile's grade. A unit that could not have been decoded earns none.
    pub grades: Vec<Grade>,
    /// Whether it is the camera's own picture, which has no error. Each tile then has the top grade.
    pub is_original: bool,
}

/// Checks each displayed frame against the promises, and gives those that moved the picture on.
pub fn review(
    history: &ViewerHistory,
    camera: &Camera,
    chains: &Chains,
    violations: &mut Violations,
) -> Vec<Picture> {
    let tiles = camera.layout().tile_count();
    let mut pictures: Vec<Picture> = Vec::with_capacity(history.shown.len());
    let mut latest = vec![None; tiles];
    for shown in &history.shown {
        let Shown { at, take, frame, ref units } = *shown;
        let base = units.iter().find(|(track, _)| *track == Track::BASE).map(|&(_, frame)| frame);
        violations.sphere += u64::from(base.is_none());
        violations.mixed += u64::from(units.iter().any(|&(_, part)| part != frame));
        let (mut grades, mut frames) = (vec![0; tiles], vec![base; tiles]);
        let mut is_original = false;
        for &(track, part) in units {
            let sound = chains.get(take, track, part).ready <= at;
            violations.corrupt += u64::from(!sound);
            if track == Track::ORIGINAL && sound {
                is_original = true;
                grades.fill(1 + Level::Top as Grade);
            }
            if let Some((tile, level)) = track.tile().filter(|(tile, _)| tile.index() < tiles) {
                frames[tile.index()] = Some(part);
                grades[tile.index()] = if sound { 1 + level as Grade } else { 0 };
            }
        }
        for (latest, part) in latest.iter_mut().zip(frames) {
            let Some(part) = part else { continue };
            violations.order += u64::from(latest.replace((take, part)) >= Some((take, part)));
        }
        if pictures.last().is_none_or(|last| (last.take, last.frame) < (take, frame)) {
            pictures.push(Picture {
                at,
                until: at,
                frozen: false,
                take,
                frame,
                grades,
                is_original,
            });
        }
    }
    let frozen =
        (camera.frame_interval() * FROZEN_FRAMES).max(camera.frame_interval() + FROZEN_EXTRA);
    pictures.retain(|picture| picture.at < history.leave);
    let mut until = history.leave;
    for picture in pictures.iter_mut().rev() {
        (picture.until, picture.frozen) = (until, until - picture.at >= frozen);
        until = picture.at;
    }
    pictures
}
