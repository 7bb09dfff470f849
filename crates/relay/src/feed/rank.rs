//! The tiles around a moving gaze, in the order that the focus may come to need them.
//!
//! A head strays from its forecast by more the farther ahead that looks. So the gap between the
//! focus and a tile is taken to close as forecast, and by a fair share of that straying besides.

use panorelay_proto::sphere::{Layout, Tile};
use panorelay_proto::visibility::{Nearby, VisibilityTable};
use smallvec::SmallVec;

use super::predict::{Forecast, LATER_S, NEXT_S};

/// Slivers of tiles are not counted to the focus while they add up to this percentage of it.
const SLIVERS_SHARE: u8 = 3;
/// A tile is in view when it reaches this far into the viewport, and no deeper than the next counts.
const IN_VIEW_DEG: i8 = 2;
const DEEPEST_DEG: i8 = 20;
/// How fast a head is allowed to stray: at rest, and as a share of its speed up to a limit.
const STRAY_DEG_S: f32 = 19.0;
const STRAY_SHARE: f32 = 0.18;
const STRAY_UP_TO_DEG_S: f32 = 100.0;
/// A tile that the visibility table does not list is taken to be this far.
const FAR_DEG: i8 = 40;
/// One that only the later gaze lists is a candidate if it is this near then.
const LATER_NEAR_DEG: i8 = 10;
/// Longer than anything is planned for.
const NEVER_S: f32 = 9.0;

#[derive(Clone, Copy, Debug)]
pub(super) struct Candidate {
    pub tile: Tile,
    pub in_focus: bool,
    pub in_view: bool,
    /// How far it reaches into the viewport.
    pub depth_deg: f32,
    /// From when until when the focus may need it, counted from the burst's arrival.
    pub needed_s: [f32; 2],
}

/// Ranks the tiles around a forecast. The focus comes first.
pub(super) fn rank(visibility: &VisibilityTable, forecast: &Forecast) -> SmallVec<[Candidate; 32]> {
    let (next, later) = (visibility.around(forecast.next), visibility.around(forecast.later));
    let slivers = next.iter().rev().scan(0u8, |sum, near| {
        *sum = sum.saturating_add(near.focus_share);
        (*sum <= SLIVERS_SHARE).then_some(())
    });
    let focus = next.len() - slivers.count();
    let mut later_deg = [FAR_DEG; Layout::MAX_TILES];
    later.iter().for_each(|near| later_deg[near.tile.index()] = near.turn_deg);
    let mut candidates: SmallVec<[Candidate; 32]> = SmallVec::new();
    for (index, &Nearby { tile, view_gap_deg, turn_deg, .. }) in next.iter().enumerate() {
        let later_deg = std::mem::replace(&mut later_deg[tile.index()], FAR_DEG);
        candidates.push(Candidate {
            tile,
            in_focus: index < focus,
            in_view: -view_gap_deg > IN_VIEW_DEG,
            depth_deg: (-view_gap_deg).min(DEEPEST_DEG).into(),
            needed_s: needed_s([turn_deg, later_deg], forecast),
        });
    }
    for near in later.iter().filter(|near| later_deg[near.tile.index()] < LATER_NEAR_DEG) {
        let (tile, needed_s) = (near.tile, needed_s([FAR_DEG, near.turn_deg], forecast));
        candidates.push(Candidate {
            tile,
            in_focus: false,
            in_view: false,
            depth_deg: 0.0,
            needed_s,
        });
    }
    candidates[focus..].sort_unstable_by(|a, b| a.needed_s[0].total_cmp(&b.needed_s[0]));
    candidates
}

/// When a tile may be needed, given how far the head would have to turn from each of the two gazes.
fn needed_s(turns_deg: [i8; 2], forecast: &Forecast) -> [f32; 2] {
    let [next_deg, later_deg] = turns_deg.map(|deg| f32::from(deg.min(FAR_DEG)));
    let stray = STRAY_DEG_S + STRAY_SHARE * forecast.speed_deg_s.min(STRAY_UP_TO_DEG_S);
    let approach = (next_deg - later_deg) / (LATER_S - NEXT_S);
    let (gap_deg, closing) =
        (next_deg + approach * NEXT_S - stray * forecast.lead_s, approach + stray);
    match (closing > 0.0, gap_deg < 0.0) {
        (true, _) => [(gap_deg / closing).min(NEVER_S), NEVER_S],
        (false, true) => [0.0, (gap_deg / closing).abs().min(NEVER_S)],
        (false, false) => [NEVER_S; 2],
    }
}

#[cfg(test)]
mod tests {
    use panorelay_proto::sample;
    use panorelay_proto::sphere::Gaze;

    use super::*;

    fn needed_s(next: Gaze, later: Gaze, tile: u8) -> [f32; 2] {
        let visibility = VisibilityTable::shared(sample::take().layout, [90, 90]);
        let ranked = rank(&visibility, &Forecast { next, later, speed_deg_s: 0.0, lead_s: 0.04 });
        ranked.iter().find(|it| it.tile == Tile(tile)).unwrap().needed_s
    }

    #[test]
    fn a_tile_ahead_is_needed_soon_and_one_behind_not_for_long() {
        let (next, later) = (Gaze::new(10.0, 0.0), Gaze::new(36.0, 0.0));
        let [ahead, behind] = [13, 11].map(|tile| needed_s(next, later, tile));
        assert!((NEXT_S..LATER_S).contains(&ahead[0]) && ahead[1] == NEVER_S, "{ahead:?}");
        assert!(behind[0] == 0.0 && (ahead[0]..1.0).contains(&behind[1]), "{behind:?}");
    }

    #[test]
    fn a_resting_head_needs_the_tile_beside_its_focus_before_one_as_far_above() {
        let gaze = Gaze::new(8.0, 8.0);
        let [beside, above] = [13, 4].map(|tile| needed_s(gaze, gaze, tile)[0]);
        assert!(0.0 < beside && beside * 1.5 < above, "{beside} {above}");
    }
}
