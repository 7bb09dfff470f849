//! The tiles around a moving gaze, the likeliest to be in the focus first.

use smallvec::SmallVec;

use crate::atlas::Nearby;
use crate::sphere::Tile;

/// Slivers of tiles are not counted to the focus while they add up to this percentage of it.
const SLIVERS_SHARE: u8 = 3;
/// A tile is in view when it reaches this far into the viewport.
const IN_VIEW_DEG: i8 = -2;

/// How much the later gaze counts for a tile that it brings nearer, and for one that it leaves.
/// Heads stop short of a forecast more often than they pass it.
const TOWARD: f32 = 0.7;
const AWAY: f32 = 0.2;
/// How far a tile is taken to be that only the later gaze is near.
const UNSEEN_GAP_DEG: f32 = 8.0;

#[derive(Clone, Copy, Debug)]
pub(super) struct Candidate {
    pub tile: Tile,
    pub in_focus: bool,
    pub in_view: bool,
    /// Whether the later focus misses it.
    pub leaving: bool,
    /// How far it is from the focus, between the two gazes.
    pub gap_deg: f32,
}

/// Ranks the tiles around the next gaze and a later one. The focus comes first.
pub(super) fn rank(next: &[Nearby], later: &[Nearby]) -> SmallVec<[Candidate; 32]> {
    let slivers = next.iter().rev().scan(0u8, |sum, near| {
        *sum = sum.saturating_add(near.focus_share);
        (*sum <= SLIVERS_SHARE).then_some(())
    });
    let focus = next.len() - slivers.count();
    // Each tile's place among the candidates, from 1.
    let mut places = [0u16; 256];
    let mut candidates: SmallVec<[Candidate; 32]> = SmallVec::new();
    for (index, near) in next.iter().enumerate() {
        places[near.tile.index()] = index as u16 + 1;
        candidates.push(Candidate {
            tile: near.tile,
            in_focus: index < focus,
            in_view: near.view_gap_deg < IN_VIEW_DEG,
            leaving: true,
            gap_deg: near.focus_gap_deg.into(),
        });
    }
    for &Nearby { tile, focus_gap_deg, focus_share, .. } in later {
        let gap_deg = f32::from(focus_gap_deg);
        if let Some(index) = places[tile.index()].checked_sub(1) {
            let it = &mut candidates[usize::from(index)];
            it.leaving = focus_share == 0;

            it.gap_deg += (gap_deg - it.gap_deg) * if gap_deg < it.gap_deg { TOWARD } else { AWAY };
        } else if gap_deg < 0.0 {
            let (gap_deg, [in_focus, in_view, leaving]) = (gap_deg + UNSEEN_GAP_DEG, [false; 3]);
            candidates.push(Candidate { tile, in_focus, in_view, leaving, gap_deg });
        }
    }
    candidates[focus..].sort_unstable_by(|a, b| a.gap_deg.total_cmp(&b.gap_deg));
    candidates
}
