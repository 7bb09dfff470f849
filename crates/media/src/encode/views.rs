//! How much each tile's error matters to those who see it.
//!
//! A viewer sees one view, and its link pays for that view alone. It notices an error against the
//! others in the same view: halving that of a plain view gains as many decibels as halving that of a
//! busy one. So the tiles within a view should trade error for bits at one slope, and each view's
//! slope should follow its own error.

use panorelay_proto::sphere::{Gaze, Layout};

use super::params::params;

/// Gazes and the points that they see lie on a grid with so many degrees between neighbours.
const GAZE_STEP_DEG: usize = 15;
const POINT_STEP_DEG: usize = 5;
/// A view is taken to be a cone with this radius.
const VIEW_RADIUS_DEG: f64 = 40.0;
/// Nobody sees a mean squared error fall below about this, which is 48 dB.
const UNSEEN_MSE: f64 = 1.0;
/// The quantiser's steps in which the error that a bit is worth doubles.
const SLOPE_DOUBLING_QP: f64 = 3.0;

/// One gaze.
struct View {
    /// How likely it is, against the others.
    weight: f64,
    /// The tiles in it, each with its share of it.
    shares: Vec<(usize, f64)>,
}

/// Views all over the sphere.
pub(super) struct Views {
    views: Vec<View>,
    /// Each tile's share of the sphere.
    areas: Vec<f64>,
}

impl Views {
    pub fn of(layout: Layout) -> Self {
        let points = Vec::from_iter(grid(POINT_STEP_DEG).map(|(gaze, area)| {
            (gaze.direction(), layout.tile_at(gaze.direction()).index(), area)
        }));
        let shares_within = |gaze: Gaze, radius_deg: f64| {
            let (ahead, least) = (gaze.direction(), radius_deg.to_radians().cos() as f32);
            let mut areas = vec![0.0; layout.tile_count()];
            for &(_, tile, area) in points.iter().filter(|it| it.0.dot(ahead) >= least) {
                areas[tile] += area;
            }
            let all: f64 = areas.iter().sum();
            areas.into_iter().map(move |area| area / all)
        };
        let view = |(gaze, area): (Gaze, f64)| {
            let shares = shares_within(gaze, VIEW_RADIUS_DEG).enumerate();
            let weight = area.powf(1.0 + params().horizon_power);
            View { weight, shares: shares.filter(|it| it.1 > 0.0).collect() }
        };
        Self {
            views: grid(GAZE_STEP_DEG).map(view).collect(),
            areas: shares_within(Gaze::new(0.0, 0.0), 180.0).collect(),
        }
    }

    /// How much coarser than its level each tile should be quantised, given each tile's mean squared
    /// error at that level. Over the sphere, the mean is zero.
    pub fn qp_offsets(&self, errors: &[f64]) -> Vec<f64> {
        let params = params();
        let mut worths = vec![0.0; errors.len()];
        for View { weight, shares } in &self.views {
            let error: f64 = shares.iter().map(|&(tile, share)| share * errors[tile]).sum();
            let worth = weight / (error + UNSEEN_MSE).powf(params.view_power);
            for &(tile, share) in shares {
                worths[tile] += worth * share / self.areas[tile];
            }
        }
        // A tile can be too small to hold a point.
        let offset = |&worth: &f64| (worth > 0.0).then(|| -SLOPE_DOUBLING_QP * worth.log2());
        let weighted = |(worth, area): (&f64, &f64)| Some(offset(worth)? * area);
        let mean: f64 = worths.iter().zip(&self.areas).filter_map(weighted).sum();
        let centred = |offset: f64| (offset - mean).clamp(-params.view_qp, params.view_qp);
        worths.iter().map(|worth| offset(worth).map_or(0.0, centred)).collect()
    }
}

/// Gazes all over the sphere, each with the area around it, relative to that on the horizon.
fn grid(step_deg: usize) -> impl Iterator<Item = (Gaze, f64)> {
    let steps =
        move |all| (0..all).step_by(step_deg).map(move |at| at as f32 + step_deg as f32 / 2.0);
    steps(180_usize).flat_map(move |down| {
        let pitch_deg = 90.0 - down;
        steps(360).map(move |yaw_deg| {
            (Gaze::new(yaw_deg, pitch_deg), pitch_deg.to_radians().cos().into())
        })
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn offsets(grid: &str, error: impl Fn(usize) -> f64) -> Vec<f64> {
        let layout: Layout = grid.parse().unwrap();
        Views::of(layout).qp_offsets(&Vec::from_iter((0..layout.tile_count()).map(error)))
    }

    #[test]
    fn a_plain_view_is_quantised_more_finely_but_a_plain_tile_in_a_busy_view_hardly() {
        // Tiles 54 and 66 lie on the horizon, opposite each other. An eighth of the error is 9 steps.
        let half = offsets("24x5", |tile| if tile % 24 < 12 { 3.0 } else { 31.0 });
        assert!((half[66] - half[54] - 9.0).abs() < 0.5, "{half:?}");
        let lone = offsets("24x5", |tile| if tile == 54 { 3.0 } else { 31.0 });
        assert!((0.0..1.5).contains(&(lone[66] - lone[54])), "{lone:?}");
    }

    #[test]
    fn even_errors_favour_only_the_horizon_on_any_grid() {
        assert!(offsets("1x1", |_| 10.0)[0].abs() < 1e-9);
        let rows = offsets("1x5", |_| 10.0);
        assert!(rows[0] > rows[1] && rows[1] > rows[2] && rows[0] < 3.0, "{rows:?}");
        assert!(offsets("128x2", |_| 0.0).iter().all(|offset| offset.is_finite()));
    }
}
