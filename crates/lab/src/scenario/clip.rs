//! A prepared clip in memory, with the ordinary streams that it is scored against.

use std::path::Path;

use panorelay_footage::rival::Kind;
use panorelay_footage::rivals::Rivals;
use panorelay_footage::{Error, Footage};
use panorelay_proto::units::Rate;

use super::Link;

/// One clip, loaded.
#[derive(Debug, PartialEq)]
pub struct LoadedClip {
    /// Its units and their errors.
    pub footage: Footage,
    /// The rivals that have been encoded, in the order of [`Kind::ALL`].
    pub rivals: [Rivals; 3],
}

impl Link {
    /// The lowest and the highest rate of one viewer, if the scenario bounds it.
    pub fn rate_range(&self) -> Option<[Rate; 2]> {
        let mbps = self.mbps?;
        Some([Rate::mbps(mbps.low / self.shared.max(1) as f64), Rate::mbps(mbps.high)])
    }
}

pub(super) fn load(folder: &Path) -> Result<LoadedClip, Error> {
    let footage = Footage::load(folder)?;
    let [h264, av1, medium] =
        Kind::ALL.map(|kind| Rivals::load(folder, &footage.manifest.recipe, kind));
    Ok(LoadedClip { footage, rivals: [h264?, av1?, medium?] })
}
