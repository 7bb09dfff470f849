//! A viewport and its focus, laid over a tile's points with edges as soft as the forecast is unsure.

use std::f32::consts::PI;
use std::ops::Range;

use glam::Vec4;
use panorelay_proto::sphere::{Gaze, Layout, Tile, Vec3};
use smallvec::SmallVec;

use super::gaze::Estimate;
use super::params::params;

/// The focus is the part of the viewport within this angle of the gaze. The eyes seldom turn farther
/// before the head follows.
pub const FOCUS_RADIUS_DEG: f32 = 30.0;
/// A tile has two sets of points, at most this far apart. The fine one serves only a sure forecast
/// near the focus.
pub const SPACINGS_DEG: [f32; 2] = [7.5, 15.0];
/// An edge is never sharper than this share of the spacing, which is all that the points can show.
const LEAST_SPREAD: f32 = 0.2;
/// A tile that is this many spreads beyond the viewport is not sampled.
const NEGLIGIBLE_SPREADS: f32 = 2.0;
/// The noticeable share of the focus grows by this much for each degree of spread.
const NOTICEABLE_GROWTH: f32 = 0.0028;
/// The rim of a focus is traced with this many points on each side, this many radians outside it.
const RIM_POINTS: u8 = 8;
const RIM_MARGIN: f32 = 0.04;

/// One tile's points, and a cone that holds them.
#[derive(Debug)]
pub struct Patch {
    /// The fine points and the coarse.
    pub points: [Range<usize>; 2],
    pub solid_angle: f32,
    pub centre: Vec3,
    /// The yaw and pitch of that centre, and how far its points lie from those.
    pub middle: Gaze,
    pub extent_deg: [f32; 2],
    /// The cosine and sine of the cone's half angle.
    pub cone: [f32; 2],
}

/// The shapes of a viewport and its focus.
pub struct Outline {
    /// Half the width and half the height of the viewport, in radians.
    half_angles: [f32; 2],
    /// The sine and cosine of the angles to the viewport's side and to its top.
    edges: [(f32, f32); 2],
    /// The angles to the viewport's corner and to the rim of the focus, in radians.
    corner: f32,
    rim: f32,
    pub view_solid_angle: f32,
    pub focus_solid_angle: f32,
}

impl Outline {
    pub fn new(fov_deg: [u8; 2]) -> Self {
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
pub struct Lens {
    /// Right, up and forward.
    axes: [Vec3; 3],
    /// The squares of the spreads, in radians.
    variance: [f32; 2],
    /// How far beyond the viewport's side and top a tile may still be seen, in radians.
    margins: [f32; 2],
    /// The cosine and sine of the angles within which fine points are needed, and any at all.
    reaches: [Option<[f32; 2]>; 2],
    /// The expected solid angle in the focus at which a tile is as likely looked at as not.
    noticeable: f32,
    pub dwell: f32,
}

impl Lens {
    pub fn new(estimate: &Estimate, outline: &Outline) -> Self {
        let Estimate { gaze, spread_deg, dwell, .. } = *estimate;
        let (forward, right) = (gaze.direction(), Gaze::new(gaze.yaw_deg + 90.0, 0.0).direction());
        let spread = spread_deg.map(f32::to_radians);
        let margins = spread.map(|it| NEGLIGIBLE_SPREADS * it + SPACINGS_DEG[0].to_radians() / 2.0);
        let margin = margins[0];
        let reach = |angle: f32| [(angle + margin).min(PI).cos(), (angle + margin).min(PI).sin()];
        let is_sure = spread_deg[0] < SPACINGS_DEG[1] * LEAST_SPREAD;
        // The less sure the forecast, the more of an expected share comes from rare large ones.
        let share = params().noticeable_share + NOTICEABLE_GROWTH * spread_deg[0];
        Self {
            axes: [right, forward.cross(right), forward],
            margins,
            variance: spread.map(|it| it * it),
            reaches: [
                is_sure.then(|| reach(outline.rim.min(outline.corner))),
                Some(reach(outline.corner)),
            ],
            noticeable: share * outline.focus_solid_angle,
            dwell,
        }
    }

    /// How many times over a tile is expected to be noticeable in the focus, and its solid angles in the
    /// focus and the viewport. None if it is out of reach.
    pub fn measure(
        &self,
        patch: &Patch,
        points: &[[Vec4; 4]],
        outline: &Outline,
    ) -> Option<[f32; 3]> {
        let set = self.reaches.iter().position(|&it| self.overlaps(it, patch))?;
        if self.misses(patch, outline) {
            return None;
        }
        let points = &points[patch.points[set].clone()];
        let [in_focus, in_view] = self.weigh(points, SPACINGS_DEG[set], outline);
        Some([in_focus / self.noticeable.min(patch.solid_angle / 4.0), in_focus, in_view])
    }

    /// Whether a tile is wholly beyond one of the viewport's edges, and its margin.
    fn misses(&self, patch: &Patch, outline: &Outline) -> bool {
        let [x, y, z] = self.axes.map(|axis| patch.centre.dot(axis));
        let beyond = |aside: f32, axis: usize| {
            let (sin, cos) = outline.edges[axis];
            aside.abs() * cos - z * sin > patch.cone[1] + self.margins[axis]
        };
        patch.cone[0] > 0.0 && (beyond(x, 0) || beyond(y, 1))
    }

    /// Whether a tile may lie within an angle of the gaze, given as its cosine and sine.
    fn overlaps(&self, reach: Option<[f32; 2]>, patch: &Patch) -> bool {
        let (Some([cos, sin]), [patch_cos, patch_sin]) = (reach, patch.cone) else { return false };
        let is_everywhere = cos + patch_cos <= 0.0;
        is_everywhere || patch.centre.dot(self.axes[2]) > cos * patch_cos - sin * patch_sin
    }

    /// The tiles that the rim of the focus runs through, some of them more than once.
    pub fn tiles_on_rim(&self, outline: &Outline, layout: Layout) -> SmallVec<[Tile; 32]> {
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
