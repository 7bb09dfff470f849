//! Tables of squared error on cells of the sphere, 7.5 degrees on a side.
//!
//! A view's pixels fall between a picture's, and interpolating there smooths some of the coding
//! error away: up to 3.5 dB of it. So errors are taken not at the picture's own pixels but at
//! scattered points, where both pictures are read as the player would read them.

use std::sync::LazyLock;

use panorelay_media::Picture;
use serde::{Deserialize, Serialize};

use crate::texture::Texture;

/// Cells around the horizon.
pub const COLUMNS: usize = 48;
/// Cells from pole to pole.
pub const ROWS: usize = 24;
/// How many there are. They are numbered row by row from the top left.
pub const CELLS: usize = COLUMNS * ROWS;
/// Points along each side of a cell.
const SIDE: usize = 32;
/// Points in a cell.
pub(crate) const CELL_POINTS: usize = SIDE * SIDE;

/// Every cell's points in turn, as places in an equirectangular picture: a jittered grid.
pub(crate) static POINTS: LazyLock<Vec<[f32; 2]>> = LazyLock::new(|| {
    let mut rng = fastrand::Rng::with_seed(1);
    let mut place = |cell: usize, step: usize, cells: usize| {
        (((cell * SIDE + step) as f64 + rng.f64()) / (cells * SIDE) as f64) as f32
    };
    let point = |index: usize| {
        let (cell, step) = (index / CELL_POINTS, index % CELL_POINTS);
        [place(cell % COLUMNS, step % SIDE, COLUMNS), place(cell / COLUMNS, step / SIDE, ROWS)]
    };
    (0..CELLS * CELL_POINTS).map(point).collect()
});

/// The cell at a place in an equirectangular picture.
pub(crate) fn cell_at([across, down]: [f32; 2]) -> usize {
    let step = |at: f32, cells: usize| ((at * cells as f32) as usize).min(cells - 1);
    step(down, ROWS) * COLUMNS + step(across, COLUMNS)
}

/// The peak signal-to-noise ratio of a mean squared error of 8-bit samples, in dB; 100 at most.
pub fn psnr_db(squared_error: f32) -> f32 {
    (10.0 * (255.0 * 255.0 / squared_error).log10()).min(100.0)
}

/// A source frame's luma at every point.
pub(crate) struct Reference(Vec<f32>);

impl Reference {
    pub fn of(source: &Picture) -> Self {
        let luma = Texture::of(source, 0);
        Self(POINTS.iter().map(|&place| luma.at(place)).collect())
    }

    /// The errors of a sphere that has the luma `shown(n)` at the n-th point.
    pub fn errors(&self, shown: impl Fn(usize) -> f32) -> Errors {
        let cell = |cell: usize| {
            let points = cell * CELL_POINTS..(cell + 1) * CELL_POINTS;
            points.map(|point| (shown(point) - self.0[point]).powi(2)).sum::<f32>()
        };
        Errors((0..CELLS).map(|index| cell(index) / CELL_POINTS as f32).collect())
    }

    /// The errors of an equirectangular picture of any size.
    pub fn errors_of(&self, picture: &Picture) -> Errors {
        let (luma, points) = (Texture::of(picture, 0), &*POINTS);
        self.errors(|point| luma.at(points[point]))
    }
}

/// The mean squared error of luma in each cell.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Errors(pub Vec<f32>);

impl Errors {
    /// Each cell's mean over several frames.
    pub fn mean<'a>(frames: impl ExactSizeIterator<Item = &'a Self>) -> Self {
        let (mut mean, count) = (vec![0.0; CELLS], frames.len() as f32);
        for frame in frames {
            for (mean, error) in mean.iter_mut().zip(&frame.0) {
                *mean += error / count;
            }
        }
        Self(mean)
    }
}
