//! How much of each tile a viewer will see, and how likely it is to look at it.
//!
//! Each tile is a few weighted points on the sphere. The viewport and the focus are laid over them
//! with edges as soft as the forecast is unsure. That takes a few microseconds for any field of view.

use std::f32::consts::PI;
use std::ops::Range;
use std::sync::{Arc, Mutex, PoisonError};

use glam::Vec4;
use panorelay_proto::sphere::{Gaze, Layout, Tile, Vec3};
use smallvec::SmallVec;

use super::params::params;
use super::predict::{Estimate, Forecast};

/// The focus is the part of the viewport within this angle of the gaze. The eyes seldom turn farther
/// before the head follows.
const FOCUS_RADIUS_DEG: f32 = 30.0;
/// A tile has two sets of points, at most this far apart. The fine one serves only a sure forecast
/// near the focus.
const SPACINGS_DEG: [f32; 2] = [7.5, 15.0];
/// An edge is never sharper than this share of the spacing, which is all that the points can show.
const LEAST_SPREAD: f32 = 0.2;
/// A tile that is this many spreads beyond the viewport is not sampled.
const NEGLIGIBLE_SPREADS: f32 = 3.0;
/// A tile that is no more likely than this to be seen is left out.
const NEGLIGIBLE_CHANCE: f32 = 0.025;
/// The noticeable share of the focus grows by this much for each degree of spread.
const NOTICEABLE_GROWTH: f32 = 0.003;
/// The chance that a jumpy viewer soon sees a given tile on the horizon.
const JUMP_CHANCE: f32 = 0.2;
/// A view is narrow if its edge is within this many radians of the focus.
const NARROW: f32 = 0.15;
/// The rim of a focus is traced with this many points on each side, this many radians outside it.
const RIM_POINTS: u8 = 8;
const RIM_MARGIN: f32 = 0.04;
/// The most layouts whose points are kept for sharing.
const MAX_SHARED: usize = 16;

/// What one tile is to one viewer.
#[derive(Clone, Copy, Debug)]
pub struct Attention {
    pub tile: Tile,
    /// The chance that it is a noticeable part of the focus, at each moment of the forecast.
    pub look: [f32; 3],
    /// Its expected share of the viewport, at each moment of the forecast.
    pub share: [f32; 3],
    /// The expected share of the tile that is in the viewport, at each moment of the forecast.
    pub seen: [f32; 3],
    /// Whether a resting focus overlaps it, if only at a corner.
    pub touches_focus: bool,
    /// Its expected share of the viewport a second or two later; 0 unless that was asked for.
    pub later: f32,
}

/// The sample points of one layout.
#[derive(Debug)]
pub struct TilePoints {
    layout: Layout,
    patches: Vec<Patch>,
    /// The x, y, z and solid angle of four points at a time.
    points: Vec<[Vec4; 4]>,
    like_horizon: Vec<Tile>,
    /// The width of a tile on the horizon.
    tile_deg: f32,
}

/// One tile's points, and a cone that holds them.
#[derive(Debug)]
struct Patch {
    /// The fine points and the coarse.
    points: [Range<usize>; 2],
    solid_angle: f32,
    centre: Vec3,
    /// The cosine and sine of the cone's half angle.
    cone: [f32; 2],
}

impl TilePoints {
    /// The points of a valid layout, shared with whoever else uses it.
    pub fn shared(layout: Layout) -> Arc<Self> {
        static SHARED: Mutex<Vec<Arc<TilePoints>>> = Mutex::new(Vec::new());
        let mut shared = SHARED.lock().unwrap_or_else(PoisonError::into_inner);
        if let Some(points) = shared.iter().find(|points| points.layout == layout) {
            return points.clone();
        }
        shared.truncate(MAX_SHARED - 1);
        shared.insert(0, Arc::new(Self::new(layout)));
        shared[0].clone()
    }

    fn new(layout: Layout) -> Self {
        let (mut patches, mut points) = (Vec::new(), Vec::new());
        for tile in layout.tiles() {
            let [samples, coarse] = SPACINGS_DEG.map(|spacing| sample(layout, tile, spacing));
            let centre = samples.iter().map(|&(point, area)| point * area).sum::<Vec3>();
            let centre = centre.normalize_or(Vec3::Y);
            let cosine = samples.iter().map(|(point, _)| point.dot(centre)).fold(1.0, f32::min);
            patches.push(Patch {
                points: [&samples, &coarse].map(|samples| pack(samples, &mut points)),
                solid_angle: samples.iter().map(|&(_, area)| area).sum(),
                centre,
                cone: [cosine, (1.0 - cosine * cosine).max(0.0).sqrt()],
            });
        }
        let around = (0..720).map(|step| Gaze::new(step as f32 / 2.0 - 179.9, 0.1).direction());
        let mut horizon: Vec<Tile> = around.map(|direction| layout.tile_at(direction)).collect();
        horizon.dedup();
        let area = |tile| {
            let [left, top, right, bottom] = layout.rect(tile);
            (right - left) * (bottom - top)
        };
        let is_like = |&tile: &Tile| (area(tile) / area(horizon[0]) - 1.0).abs() < 1e-3;
        let like_horizon = layout.tiles().filter(is_like).collect();
        Self { layout, patches, points, like_horizon, tile_deg: 360.0 / horizon.len() as f32 }
    }

    /// The tiles that matter to a viewer with this forecast and field of view.
    pub fn attend(
        &self,
        forecast: &Forecast,
        fov_deg: [u8; 2],
        later: Option<Estimate>,
    ) -> impl Iterator<Item = Attention> {
        let (outline, is_jumpy) = (Outline::new(fov_deg), forecast.is_jumpy);
        let lenses = forecast.estimates.map(|estimate| Lens::new(&estimate, &outline));
        let later = later.map(|estimate| Lens::new(&estimate, &outline));
        // Where the focus reaches the viewport's edge, its margin is outside the viewport and may not
        // be sharper than the least sliver inside.
        let on_rim = match is_narrow(fov_deg) && forecast.is_drifting() {
            true => lenses[0].tiles_on_rim(&outline, self.layout),
            false => SmallVec::new(),
        };
        self.layout.tiles().zip(&self.patches).filter_map(move |(tile, patch)| {
            let mut it = Attention {
                tile,
                look: [0.0; 3],
                share: [0.0; 3],
                seen: [0.0; 3],
                touches_focus: false,
                later: 0.0,
            };
            for (moment, lens) in lenses.iter().enumerate() {
                let Some(set) = lens.reaches.iter().position(|&it| lens.overlaps(it, patch)) else {
                    continue;
                };
                let points = &self.points[patch.points[set].clone()];
                let [in_focus, in_view] = lens.weigh(points, SPACINGS_DEG[set], &outline);
                let noticeable = lens.noticeable.min(patch.solid_angle / 4.0);
                it.look[moment] = lens.dwell * (0.5 * in_focus / noticeable).min(1.0);
                it.share[moment] = in_view / outline.view_solid_angle;
                it.seen[moment] = in_view / patch.solid_angle;
            }
            it.touches_focus = it.look[0] >= 0.5 || on_rim.contains(&tile);
            if it.touches_focus && !on_rim.is_empty() {
                it.look = it.look.map(|look| look.max(params().ready_share));
            }
            if is_jumpy {
                // A fast turn may end anywhere, but most likely near the horizon.
                let chance = JUMP_CHANCE * (1.0 - patch.centre.y * patch.centre.y);
                let share = chance * chance * patch.solid_angle / outline.view_solid_angle;
                (it.seen[2], it.share[2]) = (it.seen[2].max(chance), it.share[2].max(share));
            }
            if let Some(lens) = &later {
                let coarse = &self.points[patch.points[1].clone()];
                it.later =
                    lens.weigh(coarse, SPACINGS_DEG[1], &outline)[1] / outline.view_solid_angle;
            }
            let seen_later = it.later * outline.view_solid_angle / patch.solid_angle;
            let mut chances = it.look.into_iter().chain(it.seen).chain([seen_later]);
            chances.any(|chance| chance > NEGLIGIBLE_CHANCE).then_some(it)
        })
    }

    /// The tiles of the same size as those on the horizon, where people mostly look.
    pub fn like_horizon(&self) -> &[Tile] {
        &self.like_horizon
    }

    /// How many tiles a viewport overlaps on average, if they are like those on the horizon.
    pub fn tiles_in_view(&self, fov_deg: [u8; 2]) -> f32 {
        let [_, top, _, bottom] = self.layout.rect(self.like_horizon[0]);
        let across = f32::from(fov_deg[0]) / self.tile_deg + 1.0;
        let down = f32::from(fov_deg[1]) / (180.0 * (bottom - top) as f32) + 1.0;
        (across * down).min(self.patches.len() as f32)
    }

    /// The most tiles that the focus overlaps as the view turns along the horizon.
    pub fn widest_focus(&self, fov_deg: [u8; 2]) -> usize {
        let [wide, tall] = fov_deg.map(|fov| (f32::from(fov) / 2.0).clamp(5.0, FOCUS_RADIUS_DEG));
        let tile_at = |pitch_deg: f32| self.layout.tile_at(Gaze::new(1.0, pitch_deg).direction());
        let across = |pitch_deg: f32| {
            let half_chord = (FOCUS_RADIUS_DEG.powi(2) - pitch_deg.powi(2)).sqrt().min(wide);
            (2.0 * half_chord / self.tile_deg - 0.01).ceil() as usize + 1
        };
        let (mut row, mut tiles) = (tile_at(0.0), across(0.0));
        for side in [1.0, -1.0] {
            for pitch_deg in (1..tall as u8).step_by(2).map(|deg| side * f32::from(deg)) {
                if std::mem::replace(&mut row, tile_at(pitch_deg)) != row {
                    tiles += across(pitch_deg);
                }
            }
            row = tile_at(0.0);
        }
        tiles.min(self.patches.len())
    }
}

/// Whether a view's focus reaches its edge, or nearly.
pub fn is_narrow(fov_deg: [u8; 2]) -> bool {
    let least = FOCUS_RADIUS_DEG.to_radians() + NARROW;
    fov_deg.iter().any(|&fov| (f32::from(fov) / 2.0).to_radians() < least)
}

/// Appends samples to `points`, four at a time, and returns where they are.
fn pack(samples: &[(Vec3, f32)], points: &mut Vec<[Vec4; 4]>) -> Range<usize> {
    let start = points.len();
    for four in samples.chunks(4) {
        let lane = |index: usize| four.get(index).copied().unwrap_or((Vec3::Y, 0.0));
        let lanes = [0, 1, 2, 3].map(lane).map(|(point, area)| point.extend(area));
        points.push([0, 1, 2, 3].map(|axis| Vec4::from_array(lanes.map(|it| it[axis]))));
    }
    start..points.len()
}

/// A tile cut into cells: the middle and the solid angle of each.
fn sample(layout: Layout, tile: Tile, spacing_deg: f32) -> Vec<(Vec3, f32)> {
    let [left, top, right, bottom] = layout.rect(tile).map(|edge| edge as f32);
    let at = |across: f32, down: f32| {
        layout.projection.direction([left + (right - left) * across, top + (bottom - top) * down])
    };
    let cells = |ends: [Vec3; 2]| {
        let length_deg = 4.0 * ends[0].angle_between(ends[1]).to_degrees();
        (length_deg / spacing_deg - 0.1).ceil().max(1.0) as usize
    };
    let rows = cells([at(0.5, 0.375), at(0.5, 0.625)]);
    let mut samples = Vec::new();
    for down in (0..rows).map(|row| (row as f32 + 0.5) / rows as f32) {
        let columns = cells([at(0.375, down), at(0.625, down)]);
        // The sides of a cell, measured well inside it: a cube's picture has seams.
        let [wide, tall] = [columns, rows].map(|count| 0.25 / count as f32);
        for across in (0..columns).map(|column| (column as f32 + 0.5) / columns as f32) {
            let width = at(across + wide, down) - at(across - wide, down);
            let height = at(across, down + tall) - at(across, down - tall);
            samples.push((at(across, down), 4.0 * width.cross(height).length()));
        }
    }
    samples
}

/// The shapes of a viewport and its focus.
struct Outline {
    /// Half the width and half the height of the viewport, in radians.
    half_angles: [f32; 2],
    /// The sine and cosine of the angles to the viewport's side and to its top.
    edges: [(f32, f32); 2],
    /// The angles to the viewport's corner and to the rim of the focus, in radians.
    corner: f32,
    rim: f32,
    view_solid_angle: f32,
    focus_solid_angle: f32,
}

impl Outline {
    fn new(fov_deg: [u8; 2]) -> Self {
        let halves = fov_deg.map(|fov| (f32::from(fov.clamp(10, 170)) / 2.0).to_radians());
        let [wide, tall] = halves.map(f32::sin_cos);
        let rim = FOCUS_RADIUS_DEG.to_radians();
        let clipped = 4.0 * halves[0].min(rim) * halves[1].min(rim);
        Self {
            half_angles: halves,
            edges: [wide, tall],
            corner: (wide.0 / wide.1).hypot(tall.0 / tall.1).atan(),
            rim,
            view_solid_angle: 4.0 * (wide.0 * tall.0).asin(),
            focus_solid_angle: clipped.min(PI * rim * rim),
        }
    }
}

/// An [`Outline`] at one estimate of the gaze.
struct Lens {
    /// Right, up and forward.
    axes: [Vec3; 3],
    /// The squares of the spreads, in radians.
    variance: [f32; 2],
    /// The cosine and sine of the angles within which fine points are needed, and any at all.
    reaches: [Option<[f32; 2]>; 2],
    /// The expected solid angle in the focus at which a tile is as likely looked at as not.
    noticeable: f32,
    dwell: f32,
}

impl Lens {
    fn new(estimate: &Estimate, outline: &Outline) -> Self {
        let Estimate { gaze, spread_deg, dwell, .. } = *estimate;
        let (forward, right) = (gaze.direction(), Gaze::new(gaze.yaw_deg + 90.0, 0.0).direction());
        let spread = spread_deg.map(f32::to_radians);
        let margin = NEGLIGIBLE_SPREADS * spread[0] + SPACINGS_DEG[0].to_radians() / 2.0;
        let reach = |angle: f32| [(angle + margin).min(PI).cos(), (angle + margin).min(PI).sin()];
        let is_sure = spread_deg[0] < SPACINGS_DEG[1] * LEAST_SPREAD;
        // The less sure the forecast, the more of an expected share comes from rare large ones.
        let share = params().noticeable_share + NOTICEABLE_GROWTH * spread_deg[0];
        Self {
            axes: [right, forward.cross(right), forward],
            variance: spread.map(|it| it * it),
            reaches: [
                is_sure.then(|| reach(outline.rim.min(outline.corner))),
                Some(reach(outline.corner)),
            ],
            noticeable: share * outline.focus_solid_angle,
            dwell,
        }
    }

    /// Whether a tile may lie within an angle of the gaze, given as its cosine and sine.
    fn overlaps(&self, reach: Option<[f32; 2]>, patch: &Patch) -> bool {
        let (Some([cos, sin]), [patch_cos, patch_sin]) = (reach, patch.cone) else { return false };
        let is_everywhere = cos + patch_cos <= 0.0;
        is_everywhere || patch.centre.dot(self.axes[2]) > cos * patch_cos - sin * patch_sin
    }

    /// The tiles that the rim of the focus runs through, some of them more than once.
    fn tiles_on_rim(&self, outline: &Outline, layout: Layout) -> SmallVec<[Tile; 32]> {
        let [wide, tall] =
            outline.half_angles.map(|half| (half.min(outline.rim) + RIM_MARGIN).tan());
        let (radius, [right, up, forward]) = ((outline.rim + RIM_MARGIN).tan(), self.axes);
        let mut tiles = SmallVec::new();
        for along in (0..RIM_POINTS).map(|step| 2.0 * f32::from(step) / f32::from(RIM_POINTS) - 1.0)
        {
            for [x, y] in [[along, 1.0], [1.0, -along], [-along, -1.0], [-1.0, along]] {
                let aside = (right * x * wide + up * y * tall).clamp_length_max(radius);
                tiles.push(layout.tile_at((forward + aside).normalize()));
            }
        }
        tiles
    }

    /// The solid angles of these points that are expected in the focus and in the viewport.
    fn weigh(&self, points: &[[Vec4; 4]], spacing_deg: f32, outline: &Outline) -> [f32; 2] {
        let least = (spacing_deg * LEAST_SPREAD).to_radians().powi(2);
        let [wide, tall] = outline.edges;
        let (mut in_focus, mut in_view) = (Vec4::ZERO, Vec4::ZERO);
        for &[xs, ys, zs, areas] in points {
            let [x, y, z] = self.axes.map(|axis| xs * axis.x + ys * axis.y + zs * axis.z);
            // The chord to the gaze, corrected to within a degree of the angle in front of the viewer.
            let chord = (2.0 - 2.0 * z).max(Vec4::ZERO).sqrt();
            let angle = chord + chord * chord * chord * 0.05;
            let beyond = |aside: Vec4, (sin, cos): (f32, f32)| aside.abs() * cos - z * sin;
            let view_gap = beyond(x, wide).max(beyond(y, tall)).max(angle - outline.corner);
            let focus_gap = view_gap.max(angle - outline.rim);
            let (xx, yy) = (x * x + 1e-6, y * y);
            let variance = (xx * self.variance[0] + yy * self.variance[1]) / (xx + yy) + least;
            // Student's t with two degrees of freedom, since errors of prediction have heavy tails.
            let inside = |gap: Vec4| 0.5 - 0.5 * gap / (gap * gap + variance).sqrt();
            in_focus += areas * inside(focus_gap);
            in_view += areas * inside(view_gap);
        }
        [in_focus, in_view].map(Vec4::element_sum)
    }
}

#[cfg(test)]
mod tests {
    use panorelay_proto::sphere::Projection;

    use super::*;

    const GRID: Layout = Layout::grid(Projection::Erp, 8, 4);

    fn attend(layout: Layout, gaze: Gaze, fov_deg: [u8; 2]) -> Vec<Attention> {
        let estimates = [Estimate { gaze, dwell: 1.0, ..Estimate::default() }; 3];
        let forecast = Forecast { estimates, speed_deg_s: 30.0, is_jumpy: false };
        TilePoints::shared(layout).attend(&forecast, fov_deg, None).collect()
    }

    fn looked_at(gaze: Gaze) -> Vec<u8> {
        attend(GRID, gaze, [90, 90])
            .iter()
            .filter(|it| it.look[0] > 0.5)
            .map(|it| it.tile.0)
            .collect()
    }

    #[test]
    fn the_focus_wraps_around_the_seam_and_the_pole() {
        assert_eq!(looked_at(Gaze::new(180.0, 0.0)), [8, 15, 16, 23]);
        assert_eq!(looked_at(Gaze::new(33.0, 90.0)), [0, 1, 2, 3, 4, 5, 6, 7]);
    }

    #[test]
    fn the_shares_of_any_view_of_any_layout_add_up_to_one() {
        let layouts = [
            GRID,
            Layout::DEFAULT,
            Layout::grid(Projection::Eac, 6, 4),
            Layout::grid(Projection::Erp, 1, 1),
        ];
        for layout in layouts {
            for (fov_deg, pitch_deg) in [([90, 90], 0.0), ([45, 80], 40.0), ([150, 60], -75.0)] {
                let attention = attend(layout, Gaze::new(17.0, pitch_deg), fov_deg);
                let sum: f32 = attention.iter().map(|it| it.share[0]).sum();
                assert!((0.9..1.1).contains(&sum), "{layout:?} {fov_deg:?}: {sum}");
            }
        }
    }

    #[test]
    fn the_widest_focus_follows_the_tiles_and_the_view() {
        let widest = |layout, fov_deg| TilePoints::shared(layout).widest_focus(fov_deg);
        assert_eq!([widest(GRID, [90, 90]), widest(GRID, [40, 70])], [6, 4]);
        assert_eq!(widest(Layout::DEFAULT, [90, 90]), 3);
    }
}
