//! A clip's rivals of one kind, which together give an ordinary stream's PSNR at any rate.

use std::io;
use std::path::Path;

use panorelay_proto::units::Rate;

use crate::cells::psnr_db;
use crate::clip::Recipe;
use crate::rival::{Kind, Rival, Summary};
use crate::view::Footprint;
use crate::{Error, files};

/// PSNR is near enough to linear in the rate's logarithm between two links this far apart.
const WIDEST_STEP: f64 = 2.1;

/// The rivals of one kind, the thinnest link first.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Rivals(Vec<Rival>);

impl Rivals {
    /// Every rival of one kind that a footage folder has of this clip.
    pub fn load(folder: &Path, recipe: &Recipe, kind: Kind) -> Result<Self, Error> {
        let listed = folder.join("rivals");
        let entries = match std::fs::read_dir(&listed) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(Self::default()),
            entries => entries.map_err(|error| files::blame(&listed, error))?,
        };
        let mut rivals = Vec::new();
        for entry in entries {
            let path = entry?.path();
            if path.extension().is_some_and(|extension| extension == "json") {
                let summary: Summary = files::read_json(&path)?;
                if summary.kind == kind {
                    rivals.extend(Rival::load(folder, recipe, kind, summary.link)?);
                }
            }
        }
        rivals.sort_by_key(|rival| rival.summary.link);
        Ok(Self(rivals))
    }

    /// Each rival, the thinnest link first.
    pub fn all(&self) -> &[Rival] {
        &self.0
    }

    /// The link of each rival, the thinnest first.
    pub fn links(&self) -> Vec<Rate> {
        self.0.iter().map(|rival| rival.summary.link).collect()
    }

    /// Whether a rate lies between the thinnest rival's link and the fastest one's.
    pub fn spans(&self, rate: Rate) -> bool {
        let mut links = self.0.iter().map(|rival| rival.summary.link);
        links.clone().any(|link| link <= rate) && links.any(|link| link >= rate)
    }

    /// The PSNR of a view of one frame on a link of any rate, unless there is no rival. It is linear
    /// in the rate's logarithm between two rivals. Beyond them all, it is that of the nearest.
    pub fn psnr_db(&self, rate: Rate, view: Footprint, frame: usize) -> Option<f32> {
        let score = |rival: &Rival| psnr_db(view.error(rival.errors(frame)));
        let (thinner, faster) =
            self.0.split_at(self.0.partition_point(|it| it.summary.link <= rate));
        match (thinner.last(), faster.first()) {
            (Some(low), Some(high)) if low.summary.link < rate => {
                let weight =
                    (rate / low.summary.link).ln() / (high.summary.link / low.summary.link).ln();
                let least = score(low);
                Some(least + weight as f32 * (score(high) - least))
            }
            (low, high) => low.or(high).map(score),
        }
    }
}

/// The links that still need a rival, beside those that are `made`, for a link whose rate lies
/// from `low` to `high`. A steady link gets a rival of its very own.
pub fn missing_links(made: &[Rate], [low, high]: [Rate; 2]) -> Vec<Rate> {
    let step = if low == high { 1.0 } else { WIDEST_STEP };
    let first = made.iter().copied().filter(|&link| link <= low && low / link <= step).max();
    let last = made.iter().copied().filter(|&link| link >= high && link / high <= step).min();
    let (first, last) = (first.unwrap_or(low), last.unwrap_or(high));
    let mut links = made.to_vec();
    links.retain(|link| (first..=last).contains(link));
    links.extend([first, last]);
    links.sort();
    links.dedup();
    while let Some(gap) = links.windows(2).position(|pair| pair[1] / pair[0] > WIDEST_STEP) {
        links.insert(gap + 1, links[gap] * 2.0);
    }
    links.retain(|link| !made.contains(link));
    links
}

#[cfg(test)]
mod tests {
    use panorelay_proto::sphere::Gaze;

    use super::*;
    use crate::cells::{CELLS, Errors};
    use crate::clip::Origin;
    use crate::rival::Trial;
    use crate::view::Footprints;

    #[test]
    fn psnr_is_linear_in_the_logarithm_of_the_rate_and_flat_beyond_the_rivals() {
        let origin = Origin::Hall { width: 256, stop_s: [0.0; 2] };
        let recipe = Recipe { origin, frames: 1, turn_deg: 0.0, noise: 0.0, is_loop: false };
        let folder = tempfile::tempdir().unwrap();
        for (kind, mbps, db) in
            [(Kind::H264, 16.0, 36.0), (Kind::H264, 4.0, 30.0), (Kind::Av1, 8.0, 50.0)]
        {
            let best = Trial { width: 256, mbps, psnr_db: db };
            let summary = Summary {
                kind,
                link: Rate::mbps(mbps),
                recipe: recipe.clone(),
                best,
                tried: Vec::new(),
            };
            let errors = Errors(vec![255.0 * 255.0 / 10_f32.powf(db as f32 / 10.0); CELLS]);
            Rival { summary, frames: vec![errors] }.store(folder.path()).unwrap();
        }
        let rivals = Rivals::load(folder.path(), &recipe, Kind::H264).unwrap();
        let foci = Footprints::of_focus([90.0; 2]);
        for (mbps, expected) in [(0.0, 30.0), (4.0, 30.0), (8.0, 33.0), (16.0, 36.0), (99.0, 36.0)]
        {
            let db = rivals.psnr_db(Rate::mbps(mbps), foci.at(Gaze::new(10.0, 5.0)), 7).unwrap();
            assert!((db - expected).abs() < 0.01, "{mbps}: {db}");
            assert_eq!(rivals.spans(Rate::mbps(mbps)), (4.0..=16.0).contains(&mbps));
        }
        let other_clip = Recipe { noise: 1.0, ..recipe };
        assert!(Rivals::load(folder.path(), &other_clip, Kind::H264).unwrap().all().is_empty());
    }

    fn missing(made: &[f64], range: [f64; 2]) -> Vec<f64> {
        let made = Vec::from_iter(made.iter().copied().map(Rate::mbps));
        missing_links(&made, range.map(Rate::mbps)).into_iter().map(Rate::as_mbps).collect()
    }

    #[test]
    fn a_range_of_rates_gets_a_rival_for_each_doubling() {
        assert_eq!(missing(&[], [3.0, 25.0]), [3.0, 6.0, 12.0, 25.0]);
        assert_eq!(missing(&[3.0, 25.0], [3.0, 25.0]), [6.0, 12.0]);
        assert_eq!(missing(&[1.0, 100.0], [10.0, 15.0]), [10.0, 15.0]);
    }

    #[test]
    fn rivals_that_are_made_serve_every_range_between_them_but_no_other_steady_link() {
        let made = [3.0, 6.0, 12.0, 25.0];
        assert!(missing(&made, [19.0, 25.0]).is_empty());
        assert!(missing(&made, [6.0, 6.0]).is_empty());
        assert_eq!(missing(&made, [8.0, 8.0]), [8.0]);
        assert_eq!(missing(&made, [5.0, 100.0]), [50.0, 100.0]);
    }
}
