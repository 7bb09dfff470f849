//! What a cohort's views of real footage are scored with.

use std::sync::Arc;

use panorelay_footage::Footage;
use panorelay_footage::rival::Kind;
use panorelay_footage::rivals::Rivals;
use panorelay_footage::view::Footprints;
use panorelay_proto::sphere::Gaze;
use panorelay_proto::unit::Level;

use super::pictures::Grade;
use crate::scenario::Camera;

/// What a cohort's views are scored with.
#[derive(Clone)]
pub struct Scoring<'a> {
    pub footage: &'a Footage,
    /// In the order of [`Kind::ALL`].
    pub rivals: &'a [Rivals; 3],
    pub viewports: Arc<Footprints>,
    pub foci: Arc<Footprints>,
    /// How much of each cell the viewport takes in.
    pub coverage: Arc<Footprints>,
}

impl<'a> Scoring<'a> {
    /// The scoring of a camera's viewers; none for the synthetic source.
    pub fn new(camera: &'a Camera, fov_deg: [f32; 2]) -> Option<Self> {
        let clip = camera.clip.as_ref()?;
        Some(Self {
            footage: &clip.footage,
            rivals: &clip.rivals,
            viewports: Arc::new(Footprints::of_viewport(fov_deg)),
            foci: Arc::new(Footprints::of_focus(fov_deg)),
            coverage: Arc::new(Footprints::of_coverage(fov_deg)),
        })
    }

    /// The H.264 rivals, which set the bar for sharpness. Without any, nothing is sharp or soft.
    pub fn h264(&self) -> &'a Rivals {
        &self.rivals[Kind::H264 as usize]
    }
}

/// The level of a grade; none for the base.
pub fn level(grade: Grade) -> Option<Level> {
    Level::ALL.get(usize::from(grade).checked_sub(1)?).copied()
}

/// The gaze of a yaw and a pitch in hundredths of a degree.
pub fn degrees([yaw, pitch]: [i16; 2]) -> Gaze {
    Gaze::new(f32::from(yaw) / 100.0, f32::from(pitch) / 100.0)
}
