//! A rectilinear view, and how much of it falls in each cell.

use std::sync::{LazyLock, OnceLock};

use panorelay_proto::sphere::Gaze;
use panorelay_proto::sphere::Projection;
use panorelay_proto::sphere::Vec3;

use crate::cells::{CELLS, COLUMNS, Errors, ROWS, cell_at};

/// The focus reaches this far from the gaze.
const FOCUS_RADIUS_DEG: f32 = 30.0;
/// Gazes are rounded to half a degree.
const STEPS_PER_DEG: usize = 2;
const YAW_STEPS_PER_CELL: usize = 360 * STEPS_PER_DEG / COLUMNS;
const PITCH_STEPS: usize = 180 * STEPS_PER_DEG + 1;
/// A footprint is counted from a view of so many pixels on a side.
const PIXELS: usize = 96;
/// How much of a cell lies in a view is counted from so many points along each of its sides.
const CELL_SIDE: usize = 3;

/// An upright rectilinear view.
#[derive(Clone, Copy, Debug)]
pub struct View {
    forward: Vec3,
    /// From the view's centre to the middle of its right edge.
    right: Vec3,
    /// From the view's centre to the middle of its top edge.
    up: Vec3,
}

impl View {
    /// With this width and height.
    pub fn new(gaze: Gaze, fov_deg: [f32; 2]) -> Self {
        let [across, high] = fov_deg.map(|angle| (angle.to_radians() / 2.0).tan());
        let (forward, right) = (gaze.direction(), Gaze::new(gaze.yaw_deg + 90.0, 0.0).direction());
        Self { forward, right: right * across, up: forward.cross(right) * high }
    }

    /// The middle `part` of a view that has `whole` pixels across and down.
    pub fn middle(self, part: [usize; 2], whole: [usize; 2]) -> Self {
        let [across, high] = [0, 1].map(|axis| part[axis] as f32 / whole[axis] as f32);
        Self { right: self.right * across, up: self.up * high, ..self }
    }

    /// Whether a direction lies in the view.
    fn contains(&self, direction: Vec3) -> bool {
        let ahead = direction.dot(self.forward);
        [self.right, self.up]
            .iter()
            .all(|&side| direction.dot(side).abs() <= ahead * side.dot(side))
    }

    /// The unit vector through the centre of a pixel, if the view has so many across and down.
    pub fn direction(&self, pixel: [usize; 2], size: [usize; 2]) -> Vec3 {
        let [x, y] = [0, 1].map(|axis| (2 * pixel[axis] + 1) as f32 / size[axis] as f32 - 1.0);
        (self.forward + self.right * x - self.up * y).normalize()
    }
}

/// The cells under a viewport or a focus, each with a [weight](Weight).
#[derive(Clone, Copy, Debug)]
pub struct Footprint<'a> {
    shares: &'a [(u16, f32)],
    /// `shares` are those of a gaze that is so many cells further left.
    turned: usize,
}

impl Footprint<'_> {
    /// Each cell with its weight.
    pub fn cells(&self) -> impl Iterator<Item = (usize, f32)> {
        self.shares.iter().map(|&(cell, share)| {
            let (row, column) = (usize::from(cell) / COLUMNS, usize::from(cell) % COLUMNS);
            (row * COLUMNS + (column + self.turned) % COLUMNS, share)
        })
    }

    /// The mean squared error of its pixels, given each cell's.
    pub fn mean(&self, error: impl Fn(usize) -> f32) -> f32 {
        self.cells().map(|(cell, share)| share * error(cell)).sum()
    }

    /// The mean squared error of the view's pixels, given a table of each cell's.
    pub fn error(&self, errors: &Errors) -> f32 {
        self.mean(|cell| errors.0[cell])
    }
}

/// What a footprint says of each cell.
#[derive(Clone, Copy, Debug)]
pub enum Weight {
    /// The cell's share of the region's pixels.
    Pixels,
    /// The share of the cell that lies in the region.
    Coverage,
}

/// The footprints of one region at every gaze, each counted when it is first needed.
#[derive(Debug)]
pub struct Footprints {
    fov_deg: [f32; 2],
    /// Pixels whose angle from the gaze has a smaller cosine are left out.
    least_cosine: f32,
    weight: Weight,
    counted: Vec<OnceLock<Vec<(u16, f32)>>>,
}

impl Footprints {
    /// Of a whole viewport.
    pub fn of_viewport(fov_deg: [f32; 2]) -> Self {
        let counted = (0..YAW_STEPS_PER_CELL * PITCH_STEPS).map(|_| OnceLock::new()).collect();
        Self { fov_deg, least_cosine: -1.0, weight: Weight::Pixels, counted }
    }

    /// Of a whole viewport, by how much of each cell it takes in.
    pub fn of_coverage(fov_deg: [f32; 2]) -> Self {
        Self { weight: Weight::Coverage, ..Self::of_viewport(fov_deg) }
    }

    /// Of the focus: the cone of 60 degrees around the gaze, clipped to the viewport.
    pub fn of_focus(fov_deg: [f32; 2]) -> Self {
        let square = Self::of_viewport(fov_deg.map(|angle| angle.min(2.0 * FOCUS_RADIUS_DEG)));
        Self { least_cosine: FOCUS_RADIUS_DEG.to_radians().cos(), ..square }
    }

    /// The footprint at a gaze.
    pub fn at(&self, gaze: Gaze) -> Footprint<'_> {
        let steps = |degrees: f32| (degrees * STEPS_PER_DEG as f32).round() as usize;
        let (yaw, pitch) = (steps(gaze.yaw_deg.rem_euclid(360.0)), steps(gaze.pitch_deg + 90.0));
        let (turned, yaw) = (yaw / YAW_STEPS_PER_CELL, yaw % YAW_STEPS_PER_CELL);
        let shares = self.counted[pitch * YAW_STEPS_PER_CELL + yaw].get_or_init(|| {
            let degrees = |steps: usize| steps as f32 / STEPS_PER_DEG as f32;
            let view = View::new(Gaze::new(degrees(yaw), degrees(pitch) - 90.0), self.fov_deg);
            match self.weight {
                Weight::Pixels => self.count_pixels(view),
                Weight::Coverage => count_coverage(view),
            }
        });
        Footprint { shares, turned }
    }

    fn count_pixels(&self, view: View) -> Vec<(u16, f32)> {
        let mut pixels = [0_u32; CELLS];
        for pixel in 0..PIXELS * PIXELS {
            let direction = view.direction([pixel % PIXELS, pixel / PIXELS], [PIXELS; 2]);
            if direction.dot(view.forward) >= self.least_cosine {
                pixels[cell_at(Projection::Erp.place(direction))] += 1;
            }
        }
        let total = pixels.iter().sum::<u32>() as f32;
        let touched = (0..).zip(pixels).filter(|&(_, count)| count > 0);
        touched.map(|(cell, count)| (cell, count as f32 / total)).collect()
    }
}

fn count_coverage(view: View) -> Vec<(u16, f32)> {
    static DIRECTIONS: LazyLock<Vec<Vec3>> = LazyLock::new(|| {
        let place = |cell: usize, step: usize, cells: usize| {
            ((cell * CELL_SIDE + step) as f32 + 0.5) / (cells * CELL_SIDE) as f32
        };
        let direction = |index: usize| {
            let (cell, step) = (index / CELL_SIDE.pow(2), index % CELL_SIDE.pow(2));
            let across = place(cell % COLUMNS, step % CELL_SIDE, COLUMNS);
            Projection::Erp.direction([across, place(cell / COLUMNS, step / CELL_SIDE, ROWS)])
        };
        (0..CELLS * CELL_SIDE.pow(2)).map(direction).collect()
    });
    let share = |points: &[Vec3]| {
        points.iter().filter(|&&point| view.contains(point)).count() as f32 / points.len() as f32
    };
    let shares = (0..).zip(DIRECTIONS.chunks(CELL_SIDE.pow(2)).map(share));
    shares.filter(|&(_, share)| share > 0.0).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_square_view_of_90_degrees_covers_a_sixth_of_the_sphere() {
        let coverage = Footprints::of_coverage([90.0; 2]);
        let area = |cell: usize| {
            ((((cell / COLUMNS) as f32 + 0.5) / ROWS as f32) * 180.0).to_radians().sin()
        };
        let sphere: f32 = (0..CELLS).map(area).sum();
        for (yaw, pitch) in [(0.0, 0.0), (177.0, 31.0), (-40.0, -90.0)] {
            let covered = coverage.at(Gaze::new(yaw, pitch)).mean(area);
            assert!((covered / sphere - 1.0 / 6.0).abs() < 0.005, "{yaw} {pitch}");
        }
    }

    #[test]
    fn a_footprint_lies_where_the_gaze_points() {
        // The upper right quarter of the picture: yaw from 0 to 180, above the horizon.
        let marked = |cell: usize| f32::from(cell < CELLS / 2 && cell % COLUMNS >= COLUMNS / 2);
        let viewports = Footprints::of_viewport([90.0; 2]);
        let share = |yaw, pitch| viewports.at(Gaze::new(yaw, pitch)).mean(marked);
        let cases = [(90.0, 0.0, 0.5), (180.0, 0.0, 0.25), (-90.0, 0.0, 0.0), (0.0, 60.0, 0.5)];
        for (yaw, pitch, expected) in cases {
            assert!((share(yaw, pitch) - expected).abs() < 0.01, "{yaw} {pitch}");
        }
        // A rectilinear view has more pixels for each degree toward its edges.
        let beyond = 0.25 * (1.0 - 20_f32.to_radians().tan());
        assert!((share(-20.0, 0.0) - beyond).abs() < 0.005);
    }
}
