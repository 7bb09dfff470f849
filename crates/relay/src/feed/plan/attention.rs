//! How much of each tile a viewer will see, and how likely it is to look at it.
//!
//! Each tile is a few weighted points on the sphere. The viewport and the focus are laid over them
//! with edges as soft as the forecast is unsure. That takes a few microseconds for any field of view.

use std::ops::Range;
use std::sync::{Arc, Mutex, PoisonError};

use glam::Vec4;
use panorelay_proto::sphere::{Gaze, Layout, Tile, Vec3};
use smallvec::SmallVec;

use super::gaze::{Estimate, Forecast, Target};
use super::lens::{FOCUS_RADIUS_DEG, Lens, Outline, Patch, SPACINGS_DEG};
use super::params::params;

/// The chance that a jumpy viewer soon sees a given tile on the horizon.
const JUMP_CHANCE: f32 = 0.2;
/// A view is narrow if its edge is within this many radians of the focus.
const NARROW: f32 = 0.15;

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
    /// Its expected share of the focus, at each moment of the forecast.
    pub focus: [f32; 3],
    /// Its expected shares a second later, and after a turn to the crowd's target. These two
    /// are 0 unless the far future was asked for.
    pub later: Shares,
    pub target: Shares,
    /// Its expected share of the viewport after a jumpy viewer's next turn.
    pub jump: f32,
}

/// A tile's expected shares of the focus and of the viewport.
#[derive(Clone, Copy, Debug, Default)]
pub struct Shares {
    pub focus: f32,
    pub view: f32,
}

/// The sample points of one layout.
#[derive(Debug)]
pub struct TilePoints {
    layout: Layout,
    patches: Vec<Patch>,
    /// The x, y, z and solid angle of four points at a time.
    points: Vec<[Vec4; 4]>,
    /// The share of the whole picture that a tile on the horizon has. People mostly look there.
    pub picture_share: f32,
    /// The width of a tile on the horizon.
    tile_deg: f32,
}

impl TilePoints {
    /// The points of a valid layout, shared with whoever else uses it.
    pub fn shared(layout: Layout) -> Arc<Self> {
        static SHARED: Mutex<Vec<Arc<TilePoints>>> = Mutex::new(Vec::new());
        let mut shared = SHARED.lock().unwrap_or_else(PoisonError::into_inner);
        if let Some(points) = shared.iter().find(|points| points.layout == layout) {
            return points.clone();
        }
        shared.retain(|points| Arc::strong_count(points) > 1);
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
            let middle = gaze_along(centre);
            let offsets = samples.iter().map(|&(point, _)| middle.offset_deg(gaze_along(point)));
            let extent = |axis: usize| offsets.clone().map(|it| it[axis].abs()).fold(0.0, f32::max);
            patches.push(Patch {
                middle,
                extent_deg: [0, 1].map(extent),
                points: [&samples, &coarse].map(|samples| pack(samples, &mut points)),
                solid_angle: samples.iter().map(|&(_, area)| area).sum(),
                centre,
                cone: [cosine, (1.0 - cosine * cosine).max(0.0).sqrt()],
            });
        }
        let around = (0..720).map(|step| Gaze::new(step as f32 / 2.0 - 179.9, 0.1).direction());
        let mut horizon: Vec<Tile> = around.map(|direction| layout.tile_at(direction)).collect();
        horizon.dedup();
        let [left, top, right, bottom] = layout.rect(horizon[0]);
        let picture_share = ((right - left) * (bottom - top)) as f32;
        Self { layout, patches, points, picture_share, tile_deg: 360.0 / horizon.len() as f32 }
    }

    /// The tiles that matter to a viewer with this forecast and field of view. With `is_far`, so do those
    /// that it may turn to later.
    pub fn attend(
        &self,
        forecast: &Forecast,
        fov_deg: [u8; 2],
        is_far: bool,
    ) -> impl Iterator<Item = Attention> {
        let (outline, is_jumpy) = (Outline::new(fov_deg), forecast.is_jumpy);
        let lenses = forecast.estimates.map(|estimate| Lens::new(&estimate, &outline));
        let later = is_far.then(|| Lens::new(&forecast.later, &outline));
        let target = forecast.target.filter(|_| is_far);
        let target = target.map(|it| Lens::new(&Estimate::at(it), &outline));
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
                focus: [0.0; 3],
                later: Shares::default(),
                target: Shares::default(),
                jump: 0.0,
            };
            for (moment, lens) in lenses.iter().enumerate() {
                let Some([noticed, in_focus, in_view]) =
                    lens.measure(patch, &self.points, &outline)
                else {
                    continue;
                };
                it.look[moment] = lens.dwell * (0.5 * noticed).min(1.0);
                it.share[moment] = in_view / outline.view_solid_angle;
                it.focus[moment] = in_focus / outline.focus_solid_angle;
                it.seen[moment] = in_view / patch.solid_angle;
            }
            it.touches_focus = it.look[0] >= 0.5 || on_rim.contains(&tile);
            if it.touches_focus && !on_rim.is_empty() {
                it.look = it.look.map(|look| look.max(params().ready_share));
            }
            if is_jumpy {
                // A fast turn may end anywhere, but most likely near the horizon.
                let level = 1.0 - patch.centre.y * patch.centre.y;
                let chance = JUMP_CHANCE * level;
                it.seen[2] = it.seen[2].max(chance);
                if is_far {
                    it.jump = chance * level.powi(3) * patch.solid_angle / outline.view_solid_angle;
                } else {
                    let share = chance * chance * patch.solid_angle / outline.view_solid_angle;
                    it.share[2] = it.share[2].max(share);
                }
            }
            [it.later, it.target] = [&later, &target].map(|lens| {
                let measured =
                    lens.as_ref().and_then(|it| it.measure(patch, &self.points, &outline));
                measured.map_or(Shares::default(), |[_, in_focus, in_view]| Shares {
                    focus: in_focus / outline.focus_solid_angle,
                    view: in_view / outline.view_solid_angle,
                })
            });
            let far = it.later.view.max(it.target.view);
            // A later plan can still fetch what is seen later, so that counts half.
            let seen_later = far * outline.view_solid_angle / patch.solid_angle;
            let mut chances = it.look.into_iter().chain(it.seen).chain([seen_later / 2.0]);
            chances.any(|chance| chance > params().least_chance / 2.0).then_some(it)
        })
    }

    /// The tiles of a focus on `target`, each with the chance that it is a noticeable part of it.
    pub fn around(&self, target: Target, fov_deg: [u8; 2]) -> impl Iterator<Item = (Tile, f32)> {
        let outline = Outline::new(fov_deg);
        let lens = Lens::new(&Estimate::at(target), &outline);
        self.layout.tiles().zip(&self.patches).filter_map(move |(tile, patch)| {
            let [noticed, ..] = lens.measure(patch, &self.points, &outline)?;
            Some((tile, (0.5 * noticed).min(1.0)))
        })
    }

    /// Each tile, and about how far a view must turn from `gaze`, in yaw and in pitch, for it to be a
    /// noticeable part of the focus.
    pub fn gaps_deg(&self, gaze: Gaze) -> impl Iterator<Item = (Tile, [f32; 2])> {
        let reach_deg = FOCUS_RADIUS_DEG - SPACINGS_DEG[0] / 2.0;
        self.layout.tiles().zip(&self.patches).map(move |(tile, patch)| {
            let offset_deg = gaze.offset_deg(patch.middle);
            (tile, [0, 1].map(|axis| offset_deg[axis].abs() - patch.extent_deg[axis] - reach_deg))
        })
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

fn gaze_along(Vec3 { x, y, z }: Vec3) -> Gaze {
    Gaze::new(x.atan2(z).to_degrees(), y.clamp(-1.0, 1.0).asin().to_degrees())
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

#[cfg(test)]
mod tests {
    use panorelay_proto::sphere::Projection;

    use super::*;

    const GRID: Layout = Layout::grid(Projection::Erp, 8, 4);

    fn attend(layout: Layout, gaze: Gaze, fov_deg: [u8; 2]) -> Vec<Attention> {
        let estimates = [Estimate { gaze, dwell: 1.0, ..Estimate::default() }; 3];
        let forecast = Forecast { estimates, speed_deg_s: 30.0, ..Forecast::default() };
        TilePoints::shared(layout).attend(&forecast, fov_deg, false).collect()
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
    fn tiles_far_beyond_the_later_view_are_left_out() {
        let now = Estimate { dwell: 1.0, ..Estimate::default() };
        let later = Estimate { spread_deg: [16.0, 4.0], ..now };
        let forecast = Forecast { estimates: [now; 3], later, ..Forecast::default() };
        let points = TilePoints::shared(Layout::grid(Projection::Erp, 12, 6));
        for it in points.attend(&forecast, [90, 90], true) {
            let middle = points.patches[it.tile.index()].middle;
            assert!(middle.yaw_deg.abs() < 100.0 || middle.pitch_deg.abs() > 60.0, "{middle:?}");
        }
    }

    #[test]
    fn the_widest_focus_follows_the_tiles_and_the_view() {
        let widest = |layout, fov_deg| TilePoints::shared(layout).widest_focus(fov_deg);
        assert_eq!([widest(GRID, [90, 90]), widest(GRID, [40, 70])], [6, 4]);
        assert_eq!(widest(Layout::DEFAULT, [90, 90]), 3);
    }
}
