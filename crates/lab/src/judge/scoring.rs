//! What a cohort's views of real footage are scored with.

use std::sync::Arc;

use panorelay_footage::Footage;
use panorelay_footage::rival::{Kind, Rival};
use panorelay_footage::view::Footprints;

use crate::scenario::{Camera, Cohort};

/// What a cohort's views are scored with.
#[derive(Clone)]
pub struct Scoring<'a> {
    pub footage: &'a Footage,
    /// In the order of [`Kind::ALL`].
    pub rivals: [Option<&'a Rival>; 3],
    pub viewports: Arc<Footprints>,
    pub foci: Arc<Footprints>,
}

impl<'a> Scoring<'a> {
    /// The scoring of one cohort; none if it is judged by level.
    pub fn new(camera: &'a Camera, cohort: &Cohort, fov_deg: [f32; 2]) -> Option<Self> {
        let clip = camera.clip.as_ref().filter(|_| !camera.by_level)?;
        Some(Self {
            footage: &clip.footage,
            rivals: Kind::ALL.map(|kind| clip.rival(kind, &cohort.link)),
            viewports: Arc::new(Footprints::of_viewport(fov_deg)),
            foci: Arc::new(Footprints::of_focus(fov_deg)),
        })
    }

    /// The H.264 rival, which sets the bar for sharpness. Without it nothing is sharp or soft.
    pub fn bar(&self) -> Option<&'a Rival> {
        self.rivals[Kind::H264 as usize]
    }
}
