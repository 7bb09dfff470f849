//! A prepared clip in memory, with the ordinary streams that it is scored against.

use std::path::Path;

use panorelay_footage::rival::{Kind, Rival};
use panorelay_footage::{Error, Footage};
use panorelay_proto::units::Rate;

use super::Link;

/// One clip, loaded.
#[derive(Debug, PartialEq)]
pub struct LoadedClip {
    /// Its units and their errors.
    pub footage: Footage,
    /// The rivals that have been encoded for the steady links on which the scenario shows the clip.
    pub rivals: Vec<Rival>,
}

impl LoadedClip {
    /// The rival of one kind for a link, if the link is steady and the rival has been made.
    pub fn rival(&self, kind: Kind, link: &Link) -> Option<&Rival> {
        let wanted = (kind, link.steady_rate()?);
        self.rivals.iter().find(|rival| (rival.summary.kind, rival.summary.link) == wanted)
    }
}

impl Link {
    /// Each viewer's rate, if it is the same for all and never changes.
    pub fn steady_rate(&self) -> Option<Rate> {
        let mbps = self.mbps?;
        let is_steady = mbps.low == mbps.high && self.traces.is_none() && self.shared <= 1;
        is_steady.then(|| Rate::mbps(mbps.low))
    }
}

pub(super) fn load(folder: &Path, links: &[Rate]) -> Result<LoadedClip, Error> {
    let (footage, mut rivals) = (Footage::load(folder)?, Vec::new());
    for &link in links {
        for kind in Kind::ALL {
            rivals.extend(Rival::load(folder, &footage.manifest.recipe, kind, link)?);
        }
    }
    Ok(LoadedClip { footage, rivals })
}
