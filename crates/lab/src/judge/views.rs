//! Views of footage, really drawn: to be looked at, and to check the tables of errors against.

use std::io;
use std::path::Path;

use panorelay_footage::cells::psnr_db;
use panorelay_footage::clip::Clip;
use panorelay_footage::drawing::Sphere;
use panorelay_footage::view::View;
use panorelay_footage::{Error, Footage};

use super::psnr_tally::Seen;
use super::setting::PreparedRun;
use super::stay::Stay;
use super::stored::{Index, load_run, load_viewer};
use super::tally::Tally;
use crate::history::{Part, Store};
use crate::report::SideBySide;

/// The report shows the middle of the view, so that each pixel of the source can be seen.
const SHOWN_PIXELS: [usize; 2] = [720, 540];

/// Draws each cohort's typical view beside the H.264 rival's, into the history.
pub fn draw(prepared: &PreparedRun, tally: &Tally, store: &Store) -> io::Result<()> {
    for (cohort, (setting, found)) in prepared.settings.iter().zip(&tally.cohorts).enumerate() {
        let Some(scoring) = &setting.scoring else { continue };
        let Some((_, seen)) = found.psnr.typical_still() else { continue };
        let footage = scoring.footage;
        let Some(rival) = seen.rival(scoring).filter(|rival| rival.has_still(&footage.folder))
        else {
            continue;
        };
        let png = || {
            let ours = footage.decode(seen.frame, &seen.levels, &footage.payloads()?)?;
            let theirs = rival.still(&footage.folder)?;
            let whole = pixels(footage, seen.fov_deg);
            let size = [0, 1].map(|axis| SHOWN_PIXELS[axis].min(whole[axis]));
            let view = View::new(seen.gaze, seen.fov_deg).middle(size, whole);
            Ok::<_, Error>(
                ours.draw(view, size).png_beside(&Sphere::Whole(&theirs).draw(view, size)),
            )
        };
        std::fs::write(store.side_by_side(cohort), png().map_err(io::Error::other)?)?;
    }
    Ok(())
}

/// What [`draw`] left in a history.
pub fn load(prepared: &PreparedRun, tally: &Tally, store: &Store) -> Vec<SideBySide> {
    let view = |cohort: usize| {
        let &(gain_db, ref seen @ Seen { viewer, at, .. }) =
            tally.cohorts[cohort].psnr.typical_still()?;
        let rival = &seen.rival(prepared.settings[cohort].scoring.as_ref()?)?.summary;
        let png = std::fs::read(store.side_by_side(cohort)).ok()?;
        Some(SideBySide {
            link: rival.link,
            rival_width: rival.best.width,
            viewer,
            at,
            gain_db,
            png,
        })
    };
    (0..tally.cohorts.len()).filter_map(view).collect()
}

/// The size of a view whose middle has the source's resolution.
fn pixels(footage: &Footage, fov_deg: [f32; 2]) -> [usize; 2] {
    let per_radian = footage.manifest.width as f32 / std::f32::consts::TAU;
    fov_deg.map(|angle| (2.0 * (angle.to_radians() / 2.0).tan() * per_radian).ceil() as usize)
}

/// One view's PSNR, found both ways.
#[derive(Clone, Copy, Debug)]
pub struct Comparison {
    /// The viewer's cohort.
    pub cohort: usize,
    /// From the tables of errors, as the report has it.
    pub table_db: f32,
    /// From decoding the units that were shown, and drawing both the view and the source's.
    pub drawn_db: f32,
}

/// Draws `count` of a stored run's views, chosen at random. `root` holds the footage that it played.
pub fn verify(folder: &Path, root: &Path, count: usize) -> io::Result<Vec<Comparison>> {
    let store = Store::open(folder);
    let (run, index) = (load_run(&store)?, store.read::<Index>(Part::Index)?);
    let (prepared, mut rng) = (PreparedRun::new(&run), fastrand::Rng::with_seed(run.scenario.seed));
    let (mut comparisons, mut loaded) = (Vec::new(), std::collections::BTreeMap::new());
    for draw in 0..count {
        let Some(&viewer) = rng.choice(&index.stored) else { break };
        let history = load_viewer(&store, &prepared, viewer)?;
        let setting = prepared.setting(&history);
        let (Some(scoring), Some(name)) = (&setting.scoring, &setting.camera.footage) else {
            continue;
        };
        let frames = super::psnr_tally::frames_seen(
            &Stay::new(&prepared, &setting, &history),
            run.scenario.warm(),
        );
        let Some(seen) = rng.choice(&frames).filter(|it| !it.is_original) else { continue };
        tracing::debug!("view {draw}: viewer {viewer} at {}", seen.at);
        let mut drawn_db = || {
            if !loaded.contains_key(name) {
                let footage = Footage::load(&root.join(name))?;
                if footage != *scoring.footage {
                    return Err(Error::File(footage.folder, "the run played other footage".into()));
                }
                loaded.insert(
                    name.clone(),
                    (Clip::load(&footage.manifest.recipe)?, footage.payloads()?),
                );
            }
            let (clip, payloads) = &loaded[name];
            let ours = scoring.footage.decode(seen.frame, &seen.levels, payloads)?;
            let source = Sphere::Whole(&clip.pictures[clip.index(seen.frame as usize)]);
            let (view, size) =
                (View::new(seen.gaze, seen.fov_deg), pixels(scoring.footage, seen.fov_deg));
            Ok(ours.draw(view, size).psnr_db(&source.draw(view, size)))
        };
        let error =
            scoring.footage.error(scoring.viewports.at(seen.gaze), seen.frame, &seen.levels);
        let drawn_db = drawn_db().map_err(io::Error::other)?;
        comparisons.push(Comparison { cohort: history.cohort, table_db: psnr_db(error), drawn_db });
    }
    Ok(comparisons)
}
