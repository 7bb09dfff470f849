//! How much an error counts in each row of a tile.
//!
//! A pixel of an equirectangular picture covers less of the sphere the further it lies from the horizon, and fewer
//! gazes rest on it. Of a polar tile, most views hold only the edge that is nearest the horizon.

use std::f64::consts::PI;

use panorelay_proto::sphere::{Layout, Projection, Tile};

use super::params::params;

/// The heights at which a tile's mean weight is measured.
const SAMPLES: usize = 32;

/// The rows of one track's pictures.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Rows {
    /// Where its upper and lower edges lie from the zenith, in radians, unless all rows count alike.
    edges: Option<[f64; 2]>,
}

impl Rows {
    pub fn of(layout: Layout, tile: Tile) -> Self {
        let [_, top, _, bottom] = layout.rect(tile);
        Self { edges: (layout.projection == Projection::Erp).then_some([top * PI, bottom * PI]) }
    }

    /// The solid angle of its mean pixel, relative to that of a pixel on the horizon.
    pub fn density(self) -> f64 {
        self.edges.map_or(1.0, |[top, bottom]| (top.cos() - bottom.cos()) / (bottom - top))
    }

    /// Whether its pixels have under half the solid angle of those on the horizon.
    pub fn is_polar(self) -> bool {
        self.density() < 0.5
    }

    /// The weight at each height, from 0 at the top to 1. Its mean is 1.
    pub fn weights(self) -> impl Fn(f64) -> f64 {
        let seen = move |height: f64| {
            self.edges.map_or(1.0, |[top, bottom]| {
                (top + (bottom - top) * height).sin().powf(params().row_power)
            })
        };
        let heights = (0..SAMPLES).map(|nth| (nth as f64 + 0.5) / SAMPLES as f64);
        let least = heights.clone().map(seen).fold(0.0, f64::max) * params().least_row_weight;
        let mean = heights.map(|height| seen(height).max(least)).sum::<f64>() / SAMPLES as f64;
        move |height| seen(height).max(least) / mean
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_rows_nearest_the_horizon_count_most_and_a_pole_still_counts() {
        let layout: Layout = "6,12,6".parse().unwrap();
        let [north, middle, south] = [0, 6, 18].map(|tile| Rows::of(layout, Tile(tile)).weights());
        assert!(middle(0.5) > 1.0 && middle(0.0) < 1.0 && middle(1.0) < 1.0);
        assert!(north(1.0) > 2.0 && south(0.0) > 2.0);
        assert!((0.3..0.6).contains(&north(0.0)), "{}", north(0.0));
        assert_eq!(Rows::default().weights()(0.1), 1.0);
    }
}
