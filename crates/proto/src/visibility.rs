//! Which tiles lie in and around a view: geometry worked out once for each gaze, as a table.

use std::sync::{Arc, Mutex, OnceLock, PoisonError};

use glam::Vec4;

use crate::sphere::{Gaze, Layout, Tile, Vec3};

/// The focus, where sharpness matters most, is the part of the viewport this near the gaze.
const FOCUS_RADIUS_DEG: f32 = 30.0;
/// Gazes are rounded to cells of this size, and fields of view up to multiples of this.
const CELL_DEG: f32 = 2.0;
const FOV_STEP_DEG: u8 = 5;
const COLUMNS: usize = (360.0 / CELL_DEG) as usize;
const ROWS: usize = (180.0 / CELL_DEG) as usize + 1;
/// The sphere is sampled at this many points, about 1.6 degrees apart.
const POINTS: usize = 16_384;
/// How much nearer a tile's edge is than its nearest point, on average.
const EDGE_DEG: f32 = 0.4;
/// Tiles farther than this from the focus, and outside the viewport, are left out.
const REACH_DEG: f32 = 30.0;
/// Heads turn more readily than they nod, so a degree of pitch counts as this many of yaw.
const NOD_WEIGHT: f32 = 2.15;
/// This many points are a noticeable part of the focus: 3% of it.
const NOTICEABLE_POINTS: usize = 33;
/// The most atlases kept for sharing. Each takes a few megabytes once every gaze has been seen.
const MAX_SHARED: usize = 32;

/// How one tile stands to one view.
#[derive(Clone, Copy, Debug)]
pub struct Nearby {
    /// The tile.
    pub tile: Tile,
    /// How far it is from the focus; negative by as much as it reaches in.
    pub focus_gap_deg: i8,
    /// The same for the viewport.
    pub view_gap_deg: i8,
    /// The percentage of the focus that it covers.
    pub focus_share: u8,
    /// How far the head must turn for it to cover a noticeable part of the focus, a nod counting
    /// for more than a turn to the side. Negative if it does.
    pub turn_deg: i8,
}

/// The tiles near each gaze, for one layout and field of view.
#[derive(Debug)]
pub struct VisibilityTable {
    layout: Layout,
    fov_deg: [u8; 2],
    patches: Vec<Patch>,
    cells: Vec<OnceLock<Box<[Nearby]>>>,
    widest_focus: OnceLock<usize>,
}

/// One tile's sample points, and a cone that holds them.
#[derive(Debug)]
struct Patch {
    /// The x, y and z of four points at a time. The last are filled up with zeros.
    points: Vec<[Vec4; 3]>,
    centre: Vec3,
    radius_deg: f32,
}

impl VisibilityTable {
    /// The visibility table for a valid layout and a field of view, shared with whoever else uses it.
    pub fn shared(layout: Layout, fov_deg: [u8; 2]) -> Arc<Self> {
        static SHARED: Mutex<Vec<Arc<VisibilityTable>>> = Mutex::new(Vec::new());
        let mut shared = SHARED.lock().unwrap_or_else(PoisonError::into_inner);
        let visibility =
            match shared.iter().position(|visibility| visibility.suits(layout, fov_deg)) {
                Some(index) => shared.remove(index),
                None => Arc::new(Self::new(layout, round(fov_deg))),
            };
        shared.truncate(MAX_SHARED - 1);
        shared.insert(0, visibility.clone());
        visibility
    }

    fn new(layout: Layout, fov_deg: [u8; 2]) -> Self {
        let mut points = vec![Vec::new(); layout.tile_count()];
        for point in spiral() {
            points[layout.tile_at(*point).index()].push(*point);
        }
        let patch = |points: Vec<Vec3>| {
            let centre = points.iter().sum::<Vec3>().normalize_or(Vec3::Y);
            let farthest = points.iter().map(|point| point.dot(centre)).fold(1.0, f32::min);
            let four = |points: &[Vec3]| {
                let lanes = |axis| {
                    std::array::from_fn(|at| points.get(at).map_or(0.0, |it: &Vec3| it[axis]))
                };
                [0, 1, 2].map(|axis| Vec4::from_array(lanes(axis)))
            };
            let points = points.chunks(4).map(four).collect();
            Patch { points, centre, radius_deg: farthest.max(-1.0).acos().to_degrees() }
        };
        let patches = points.into_iter().map(patch).collect();
        let cells = (0..ROWS * COLUMNS).map(|_| OnceLock::new()).collect();
        Self { layout, fov_deg, patches, cells, widest_focus: OnceLock::new() }
    }

    /// Whether this is the visibility table that [`Self::shared`] would give.
    pub fn suits(&self, layout: Layout, fov_deg: [u8; 2]) -> bool {
        self.layout == layout && self.fov_deg == round(fov_deg)
    }

    /// The tiles in and around the view, those deepest in the focus first.
    pub fn around(&self, gaze: Gaze) -> &[Nearby] {
        let column = ((gaze.yaw_deg + 180.0) / CELL_DEG + 0.5) as usize % COLUMNS;
        let row = (((gaze.pitch_deg + 90.0) / CELL_DEG + 0.5) as usize).min(ROWS - 1);
        self.cells[row * COLUMNS + column].get_or_init(|| {
            self.survey(Gaze::new(column as f32 * CELL_DEG - 180.0, row as f32 * CELL_DEG - 90.0))
        })
    }

    /// The most tiles that the focus touches as the gaze goes around the horizon.
    pub fn widest_focus(&self) -> usize {
        *self.widest_focus.get_or_init(|| {
            let gazes = (0..COLUMNS).map(|column| Gaze::new(column as f32 * CELL_DEG, 0.0));
            gazes.map(|gaze| touched(self.around(gaze))).max().unwrap_or(1)
        })
    }

    fn survey(&self, gaze: Gaze) -> Box<[Nearby]> {
        let lens = Lens::new(gaze, self.fov_deg);
        let (mut found, mut turns) = (Vec::new(), Vec::new());
        for (tile, patch) in self.layout.tiles().zip(&self.patches) {
            if patch.centre.angle_between(lens.axes[2]).to_degrees()
                > patch.radius_deg + lens.reach_deg
            {
                continue;
            }
            let (mut to_focus, mut to_view, mut inside) = (Vec4::ONE, Vec4::ONE, 0);
            turns.clear();
            for &points in &patch.points {
                let [focus, view, turn] = lens.gaps(points);
                (to_focus, to_view) = (to_focus.min(focus), to_view.min(view));
                inside += focus.cmplt(Vec4::ZERO).bitmask().count_ones() as usize;
                turns.extend(turn.to_array());
            }
            let degrees =
                |sine: f32| (sine.clamp(-1.0, 1.0).asin().to_degrees() - EDGE_DEG).round() as i8;
            let [focus_gap_deg, view_gap_deg] =
                [to_focus, to_view].map(|it| degrees(it.min_element()));
            if f32::from(focus_gap_deg) < REACH_DEG || view_gap_deg < 5 {
                // On the finest grids, a quarter of a tile is noticeable.
                let nth = NOTICEABLE_POINTS.min(turns.len() / 4);
                let turn_deg = degrees(*turns.select_nth_unstable_by(nth, f32::total_cmp).1);
                found.push((
                    inside,
                    Nearby { tile, focus_gap_deg, view_gap_deg, focus_share: 0, turn_deg },
                ));
            }
        }
        let total = found.iter().map(|&(inside, _)| inside).sum::<usize>().max(1);
        found.sort_by_key(|&(inside, near)| (std::cmp::Reverse(inside), near.focus_gap_deg));
        let share = |inside: usize| ((inside * 100 + total / 2) / total) as u8;
        found
            .into_iter()
            .map(|(inside, near)| Nearby { focus_share: share(inside), ..near })
            .collect()
    }
}

/// One view, as the edges of its viewport and its focus.
struct Lens {
    /// Right, up and forward.
    axes: [Vec3; 3],
    /// The sine and cosine of the angles to the side, to the top and to the focus's rim.
    edges: [(f32, f32); 3],
    /// No tile of interest is farther from the gaze.
    reach_deg: f32,
}

impl Lens {
    fn new(gaze: Gaze, fov_deg: [u8; 2]) -> Self {
        let (forward, right) = (gaze.direction(), Gaze::new(gaze.yaw_deg + 90.0, 0.0).direction());
        let [wide, tall] = fov_deg.map(|fov| (f32::from(fov) / 2.0).to_radians().sin_cos());
        let corner_deg = (wide.0 / wide.1).hypot(tall.0 / tall.1).atan().to_degrees();
        Self {
            axes: [right, forward.cross(right), forward],
            edges: [wide, tall, FOCUS_RADIUS_DEG.to_radians().sin_cos()],
            reach_deg: (corner_deg + 5.0).max(FOCUS_RADIUS_DEG + REACH_DEG),
        }
    }

    /// The sines of how far four points lie beyond the focus, beyond the viewport, and beyond the
    /// focus with nods weighted.
    fn gaps(&self, [xs, ys, zs]: [Vec4; 3]) -> [Vec4; 3] {
        let [x, y, z] = self.axes.map(|axis| xs * axis.x + ys * axis.y + zs * axis.z);
        let beyond = |aside: Vec4, (sin, cos): (f32, f32)| aside * cos - z * sin;
        let (aside, [wide, tall, cone]) = ((x * x + y * y).sqrt(), self.edges);
        let [side, top, rim] = [beyond(x.abs(), wide), beyond(y.abs(), tall), beyond(aside, cone)];
        let nod = y * NOD_WEIGHT;
        let slant = (x * x + nod * nod).sqrt() / aside.max(Vec4::splat(f32::EPSILON));
        let turn = side.max(top * NOD_WEIGHT).max(rim * slant);
        [side.max(top).max(rim), side.max(top), turn]
            .map(|it| Vec4::select(z.cmpgt(Vec4::ZERO), it, Vec4::ONE))
    }
}

/// How many of these tiles the focus touches.
pub fn touched(nearby: &[Nearby]) -> usize {
    nearby.iter().filter(|near| near.focus_gap_deg < 0).count()
}

fn round(fov_deg: [u8; 2]) -> [u8; 2] {
    fov_deg.map(|fov| fov.clamp(10, 170).next_multiple_of(FOV_STEP_DEG))
}

/// Points spread evenly over the sphere.
fn spiral() -> &'static [Vec3] {
    static SPIRAL: OnceLock<Vec<Vec3>> = OnceLock::new();
    const GOLDEN_ANGLE_DEG: f64 = 137.507_764_050_037_85;
    let point = |index: usize| {
        let height = 2.0 * (index as f32 + 0.5) / POINTS as f32 - 1.0;
        let yaw_deg = (index as f64 * GOLDEN_ANGLE_DEG % 360.0) as f32;
        Gaze::new(yaw_deg, height.asin().to_degrees()).direction()
    };
    SPIRAL.get_or_init(|| (0..POINTS).map(point).collect())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::sphere::Projection;

    const LAYOUT: Layout = Layout::grid(Projection::Erp, 8, 4);

    fn focus(gaze: Gaze) -> Vec<(u8, u8)> {
        let visibility = VisibilityTable::shared(LAYOUT, [90, 90]);
        let inside = visibility.around(gaze).iter().filter(|near| near.focus_share > 0);
        let mut shares: Vec<_> = inside.map(|near| (near.tile.0, near.focus_share)).collect();
        shares.sort_unstable();
        shares
    }

    #[test]
    fn a_focus_on_the_seam_is_shared_by_both_edges_of_the_picture() {
        assert_eq!(focus(Gaze::new(180.0, 0.0)), [(8, 25), (15, 25), (16, 25), (23, 25)]);
    }

    #[test]
    fn a_focus_on_the_pole_touches_the_whole_top_row() {
        let tiles: Vec<_> = focus(Gaze::new(33.0, 90.0)).iter().map(|share| share.0).collect();
        assert_eq!(tiles, [0, 1, 2, 3, 4, 5, 6, 7]);
    }

    #[test]
    fn a_narrow_view_clips_the_focus() {
        assert_eq!(VisibilityTable::shared(LAYOUT, [90, 90]).widest_focus(), 6);
        assert_eq!(VisibilityTable::shared(LAYOUT, [40, 70]).widest_focus(), 4);
    }
}
