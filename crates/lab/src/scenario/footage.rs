//! The prepared footage that a scenario names, and its rivals.

use std::path::Path;
use std::sync::Arc;

use panorelay_footage::Error;
use panorelay_footage::rivals::Rivals;
use panorelay_proto::units::Rate;

use super::clip::load;
use super::{BadInput, Scenario};

impl Scenario {
    /// The name of each clip that it plays, with the range of rates of each link on which that is watched.
    pub fn clips(&self) -> Vec<(String, Vec<[Rate; 2]>)> {
        let mut clips = std::collections::BTreeMap::<_, Vec<_>>::new();
        for (calls, cohort) in self.cohorts() {
            let Some(name) = calls.camera.footage.clone() else { continue };
            let links = clips.entry(name).or_default();
            links.extend(cohort.link.rate_range().filter(|range| !links.contains(range)));
        }
        clips.into_iter().collect()
    }

    /// Loads the clips that it names from the folders of those names under `root`. Their cameras
    /// then have the clips' layouts, frame rates and bitrates.
    pub fn load_footage(&mut self, root: Option<&Path>) -> Result<(), BadInput> {
        for (name, _) in self.clips() {
            let missing = || BadInput(format!("the scenario plays {name}: pass --footage DIR"));
            let clip = load(&root.ok_or_else(missing)?.join(&name)).map_err(|error| {
                BadInput(format!("{error}: has `panorelay footage prepare {name}` been run?"))
            })?;
            let (clip, cameras) = (Arc::new(clip), self.calls.iter_mut().map(|it| &mut it.camera));
            for camera in cameras.filter(|camera| camera.footage.as_ref() == Some(&name)) {
                let manifest = &clip.footage.manifest;
                camera.fps = manifest.take.fps;
                camera.top_mbps = manifest.level_rates[2].as_mbps();
                camera.clip = Some(clip.clone());
            }
        }
        Ok(())
    }

    /// Writes under `root` what [`Self::load_footage`] needs to judge a run again.
    pub fn store_footage(&self, root: &Path) -> Result<(), Error> {
        for camera in self.calls.iter().map(|calls| &calls.camera) {
            let (Some(name), Some(clip)) = (&camera.footage, &camera.clip) else { continue };
            clip.footage.store(&root.join(name))?;
            let mut rivals = clip.rivals.iter().flat_map(Rivals::all);
            rivals.try_for_each(|rival| rival.store(&root.join(name)))?;
        }
        Ok(())
    }
}
