//! The order of sacrifice within one frame: a tile outside the view gets no level that the focus lacks.
//!
//! A plan gives the focus the higher levels, but a frame of the focus may not fit the link, or may not have left
//! the camera. So the scheduler checks each frame against what the focus really gets.

use panorelay_proto::sphere::Tile;
use smallvec::SmallVec;

use super::attention::{Attention, is_narrow};
use super::knapsack::{Item, SURELY_SEEN};
use super::params::params;
use super::situation::Situation;

/// A narrow view is never far from losing a tile, so one counts as outside until this much of it is seen.
const SURELY_SEEN_IF_NARROW: f32 = 0.5;

/// Which tiles give way to which. Both lists are empty while the view turns.
#[derive(Debug, Default)]
pub struct Precedence {
    /// The tiles that may be in the focus.
    pub focus: SmallVec<[Tile; 16]>,
    /// The tiles with a level that may be outside the view.
    pub outside: SmallVec<[Tile; 32]>,
    /// Whether the focus has a level once any of its tiles has: with measured errors, a plain one rightly has less.
    best_counts: bool,
}

impl Precedence {
    /// For each level, the frames that the focus has at that level, given what each tile has `covered`.
    pub fn in_focus(&self, covered: impl FnMut(Tile) -> [u64; 3]) -> Option<[u64; 3]> {
        let join = |a: u64, b: u64| if self.best_counts { a | b } else { a & b };
        let tiles = self.focus.iter().copied().filter(|_| !self.outside.is_empty());
        tiles.map(covered).reduce(|a, b| std::array::from_fn(|level| join(a[level], b[level])))
    }

    pub fn new(items: &[Item], it: &Situation<'_>) -> Self {
        let mut precedence = Self { best_counts: it.has_errors(), ..Self::default() };
        let is_narrow = is_narrow(it.view.fov_deg);
        if !(if is_narrow { it.forecast.is_drifting() } else { it.forecast.is_resting() }) {
            return precedence;
        }
        for item in items {
            let Attention { tile, look: [look, ..], seen: [seen, ..], touches_focus, .. } =
                item.attention;
            // A tile at a narrow view's edge may be in the focus or outside, so those go together or not at all.
            let (in_focus, is_outside) = match is_narrow {
                true => (touches_focus, look < 0.5 && seen < SURELY_SEEN_IF_NARROW),
                false => (look >= params().least_chance && seen >= SURELY_SEEN, seen < SURELY_SEEN),
            };
            precedence.focus.extend(in_focus.then_some(tile));
            precedence.outside.extend((is_outside && item.level.is_some()).then_some(tile));
        }
        precedence
    }
}
