//! What became of the bytes of real footage that a viewer received.

use panorelay_proto::unit::{Frame, TakeId, Track};
use panorelay_proto::units::{Time, TimeDelta};
use rustc_hash::{FxHashMap, FxHashSet};

use super::scoring::{Scoring, degrees, level};
use super::stay::Stay;
use super::tally::ByteTally;
use crate::history::Received;

/// Units of a stay's last moments are left out, since the frames that need them may never be due.
const UNDECIDED: TimeDelta = TimeDelta::ms(2000);

type UnitKey = (TakeId, Track, Frame);

/// Sorts the units that came after the warm-up, each once, by their use.
pub fn tally(scoring: &Scoring, stay: &Stay, warm: Time) -> ByteTally {
    let mut units = FxHashMap::<UnitKey, &Received>::default();
    for unit in &stay.history.received {
        units.entry((unit.take, unit.track, unit.frame)).or_insert(unit);
    }
    let seen = seen_shares(scoring, stay);
    let mut ancestors = FxHashSet::default();
    for &(take, track, mut frame) in seen.keys() {
        while let Some(parent) = units.get(&(take, track, frame)).and_then(|unit| unit.parent)
            && ancestors.insert((take, track, parent))
        {
            frame = parent;
        }
    }
    let mut tally = ByteTally::default();
    let period = warm..stay.history.leave - UNDECIDED;
    for (key, unit) in units.iter().filter(|(_, unit)| period.contains(&unit.at)) {
        let bytes = u64::from(unit.size);
        if unit.track.is_essential() {
            tally.base += bytes;
        } else if let Some(&share) = seen.get(key) {
            let inside = ((bytes as f32 * share).round() as u64).min(bytes);
            tally.on_screen += inside;
            tally.beside_screen += bytes - inside;
        } else if ancestors.contains(key) {
            tally.ancestors += bytes;
        } else {
            tally.never_used += bytes;
        }
    }
    tally
}

/// Each unit that was shown within the viewport, with the share of its tile that lay there.
fn seen_shares(scoring: &Scoring, stay: &Stay) -> FxHashMap<UnitKey, f32> {
    let mut seen = FxHashMap::default();
    for picture in &stay.pictures {
        let viewport = scoring.coverage.at(degrees(stay.gaze_on(picture)));
        let shares = scoring.footage.tiles_covered(viewport);
        if picture.is_original {
            let share = shares.iter().sum::<f32>() / shares.len() as f32;
            seen.insert((picture.take, Track::ORIGINAL, picture.frame), share);
            continue;
        }
        for (tile, share) in stay.setting.camera.layout().tiles().zip(shares) {
            if let Some(level) = level(picture.grades[tile.index()])
                && share > 0.0
            {
                seen.insert((picture.take, Track::of(tile, level), picture.frame), share);
            }
        }
    }
    seen
}
