//! Which tiles a gaze takes in, and how much of each.
//!
//! This geometry is the judge's own: it shares only conventions with the relays'. A region is a
//! lattice of points weighted by solid angle, plus a dense border of weightless points, which find
//! the tiles that it barely touches.

use std::f32::consts::{FRAC_PI_2, PI};
use std::sync::OnceLock;

use panorelay_proto::sphere::{Layout, Projection, Row};

/// The focus reaches this far from the gaze: a cone of 60 degrees.
const FOCUS_RADIUS_DEG: f32 = 30.0;
/// Gazes are rounded to half a degree, given here in hundredths.
const CELL: i32 = 50;
const YAW_CELLS: i32 = 36_000 / CELL;
const PITCH_CELLS: i32 = 18_000 / CELL + 1;
/// Successive Fibonacci numbers make an even lattice: how many points, and their stride.
const FOCUS_LATTICE: [u32; 2] = [987, 610];
const VIEWPORT_LATTICE: [u32; 2] = [610, 377];
/// Points along each side of a rim: about one to a degree.
const RIM_SIDE: u32 = 64;
/// A rim is drawn just inside its region, because meeting along an edge shares no area.
const INSIDE: f32 = 0.9995;

/// A unit vector: right, up, forward.
pub type Direction = [f32; 3];

/// The direction of a yaw and pitch in hundredths of a degree.
pub fn direction(gaze: [i16; 2]) -> Direction {
    let [(sin_yaw, cos_yaw), (sin_pitch, cos_pitch)] = gaze.map(|angle| sin_cos(angle.into()));
    [cos_pitch * sin_yaw, sin_pitch, cos_pitch * cos_yaw]
}

/// The cosine of the angle between two directions.
pub fn cosine(a: Direction, b: Direction) -> f32 {
    a[0] * b[0] + a[1] * b[1] + a[2] * b[2]
}

fn sin_cos(hundredths: i32) -> (f32, f32) {
    (hundredths as f32 / 100.0).to_radians().sin_cos()
}

/// Every tile that a region touches, with its share of the region's solid angle.
#[derive(Debug)]
pub struct Shares(pub Vec<(usize, f32)>);

impl Shares {
    /// The tiles touched.
    pub fn tiles(&self) -> impl Iterator<Item = usize> {
        self.0.iter().map(|&(tile, _)| tile)
    }

    /// The share that shows `grade` or better, given each tile's.
    pub fn at_least(&self, grade: u8, grades: &[u8]) -> f32 {
        self.0.iter().filter(|&&(tile, _)| grades[tile] >= grade).map(|&(_, share)| share).sum()
    }
}

/// What one gaze takes in.
#[derive(Debug)]
pub struct Sight {
    /// The cone around the gaze, clipped to the viewport.
    pub focus: Shares,
    /// The whole field of view, upright.
    pub viewport: Shares,
}

/// A cache of the [`Sight`] of every gaze, for one layout and one field of view.
#[derive(Debug)]
pub struct Sights {
    layout: Layout,
    /// The viewport's width and height.
    pub fov_deg: [f32; 2],
    focus: Region,
    viewport: Region,
    cells: Vec<OnceLock<Box<Sight>>>,
    /// The most tiles that the focus can touch with the gaze on the horizon.
    pub most_in_focus: usize,
}

impl Sights {
    /// For a viewport of this width and height.
    pub fn new(layout: Layout, fov_deg: [f32; 2]) -> Self {
        let half = fov_deg.map(|angle| angle.to_radians() / 2.0);
        let radius = FOCUS_RADIUS_DEG.to_radians();
        let focus = Region::new(half.map(|half| half.min(radius)), radius.tan(), FOCUS_LATTICE);
        let viewport = Region::new(half, f32::INFINITY, VIEWPORT_LATTICE);
        let on_horizon = (0..YAW_CELLS).map(|yaw| focus.shares(layout, [yaw * CELL, 0]).0.len());
        let most_in_focus = on_horizon.max().unwrap_or(0);
        let cells = (0..YAW_CELLS * PITCH_CELLS).map(|_| OnceLock::new()).collect();
        Self { layout, fov_deg, focus, viewport, cells, most_in_focus }
    }

    /// The sight of a yaw and pitch in hundredths of a degree.
    pub fn at(&self, gaze: [i16; 2]) -> &Sight {
        let [yaw, pitch] = gaze.map(|angle| (i32::from(angle) + CELL / 2).div_euclid(CELL));
        let (yaw, pitch) =
            (yaw.rem_euclid(YAW_CELLS), pitch.clamp(-PITCH_CELLS / 2, PITCH_CELLS / 2));
        self.cell(yaw, pitch)
    }

    fn cell(&self, yaw: i32, pitch: i32) -> &Sight {
        let index = (pitch + PITCH_CELLS / 2) * YAW_CELLS + yaw;
        self.cells[index as usize].get_or_init(|| Box::new(self.work_out(yaw, pitch)))
    }

    fn work_out(&self, yaw: i32, pitch: i32) -> Sight {
        // The layout repeats so many times around the sphere.
        let rows: Vec<_> = self.layout.rows().map(|row| row.tiles).collect();
        let divides = |&times: &usize| {
            YAW_CELLS % times as i32 == 0 && rows.iter().all(|row| row.len() % times == 0)
        };
        let times = (1..=rows[0].len()).rev().find(divides).unwrap_or(1);
        let period = YAW_CELLS / times as i32;
        if self.layout.projection != Projection::Erp || yaw < period {
            let shares = |region: &Region| region.shares(self.layout, [yaw * CELL, pitch * CELL]);
            return Sight { focus: shares(&self.focus), viewport: shares(&self.viewport) };
        }
        // Turning by whole periods only renames the tiles.
        let (like, periods) = (self.cell(yaw % period, pitch), (yaw / period) as usize);
        let rename = |&(tile, share): &(usize, f32)| {
            let row = rows.iter().find(|row| row.contains(&tile)).expect("every tile has a row");
            (row.start + (tile - row.start + periods * row.len() / times) % row.len(), share)
        };
        let [focus, viewport] = [&like.focus, &like.viewport].map(|shares| {
            let mut shares: Vec<_> = shares.0.iter().map(rename).collect();
            shares.sort_by_key(|&(tile, _)| tile);
            Shares(shares)
        });
        Sight { focus, viewport }
    }
}

/// Points on the plane one step ahead of the eye, with weights that add up to 1.
#[derive(Debug)]
struct Region(Vec<([f32; 2], f32)>);

impl Region {
    /// What lies within both a rectangle of these half-angles and a circle of this radius.
    fn new(half: [f32; 2], radius: f32, [count, stride]: [u32; 2]) -> Self {
        let place = |[u, v]: [f32; 2]| [(u * half[0]).tan(), (v * half[1]).tan()];
        let lattice = (0..count).map(|index| {
            let spread = |step: u32| (2 * step + 1) as f32 / count as f32 - 1.0;
            let [x, y] = place([spread(index), spread(index * stride % count)]);
            ([x, y], (1.0 + x * x) * (1.0 + y * y) / (1.0 + x * x + y * y).powf(1.5))
        });
        let mut points: Vec<_> = lattice.filter(|([x, y], _)| x.hypot(*y) <= radius).collect();
        let total: f32 = points.iter().map(|(_, weight)| weight).sum();
        points.iter_mut().for_each(|(_, weight)| *weight /= total);
        for step in 0..RIM_SIDE {
            let t = 2.0 * step as f32 / RIM_SIDE as f32 - 1.0;
            for [x, y] in [[t, 1.0], [1.0, -t], [-t, -1.0], [-1.0, t]].map(place) {
                let scale = INSIDE * (radius / x.hypot(y)).min(1.0);
                points.push(([x * scale, y * scale], 0.0));
            }
        }
        Self(points)
    }

    fn shares(&self, layout: Layout, gaze: [i32; 2]) -> Shares {
        let [(sin_yaw, cos_yaw), (sin_pitch, cos_pitch)] = gaze.map(sin_cos);
        let points = self.0.iter().map(|&([x, y], _)| {
            let (up, ahead) = (y * cos_pitch + sin_pitch, cos_pitch - y * sin_pitch);
            [x * cos_yaw + ahead * sin_yaw, up, ahead * cos_yaw - x * sin_yaw]
        });
        // A loop of its own for each projection, without branches, is one that vectorises.
        let places: Vec<_> = match layout.projection {
            Projection::Erp => points.map(place_on_erp).collect(),
            Projection::Eac => points.map(place_on_eac).collect(),
        };
        // Weights are never negative, so a sum keeps this sign only if nothing was added to it.
        let mut shares = [-0.0_f32; Layout::MAX_TILES];
        let rows: Vec<_> = layout.rows().collect();
        for (place, (_, weight)) in places.into_iter().zip(&self.0) {
            shares[tile_at(&rows, place)] += weight;
        }
        let shares = shares.into_iter().take(layout.tile_count()).enumerate();
        Shares(shares.filter(|(_, share)| share.is_sign_positive()).collect())
    }
}

/// The tile at a place in the picture, given the layout's rows.
fn tile_at(rows: &[Row], [across, down]: [f32; 2]) -> usize {
    let above = rows[..rows.len() - 1].iter().filter(|row| row.down.end as f32 <= down).count();
    let tiles = &rows[above].tiles;
    tiles.start + ((across * tiles.len() as f32) as usize).min(tiles.len() - 1)
}

/// How far across and down the picture a vector of any length points.
#[inline(always)]
fn place_on_erp([x, y, z]: [f32; 3]) -> [f32; 2] {
    [0.5 + atan2(x, z) / (2.0 * PI), 0.5 - atan2(y, (x * x + z * z).sqrt()) / PI]
}

/// How far across and down an equi-angular cube's picture a vector of any length points.
#[inline(always)]
fn place_on_eac([x, y, z]: [f32; 3]) -> [f32; 2] {
    let depth = x.abs().max(y.abs()).max(z.abs());
    // Each face's column and row in the picture, and what runs right and down on it.
    let (column, row, right, down) = match depth {
        _ if depth == -x => (0.0, 0.0, z, -y),
        _ if depth == z => (1.0, 0.0, x, -y),
        _ if depth == x => (2.0, 0.0, -z, -y),
        _ if depth == -y => (0.0, 1.0, -z, -x),
        _ if depth == -z => (1.0, 1.0, y, -x),
        _ => (2.0, 1.0, z, -x),
    };
    let within = |side: f32| (0.5 + atan(side / depth) / FRAC_PI_2).clamp(1e-5, 1.0 - 1e-5);
    [(column + within(right)) / 3.0, (row + within(down)) / 2.0]
}

/// Good to a thousandth of a degree from -1 to 1 (Abramowitz and Stegun, 4.4.47), and several
/// times as fast as the library's, which was most of the judge's time.
fn atan(x: f32) -> f32 {
    let s = x * x;
    x * (0.999_866 + s * (-0.330_299_5 + s * (0.180_141 + s * (-0.085_133 + s * 0.020_835_1))))
}

#[inline(always)]
fn atan2(y: f32, x: f32) -> f32 {
    let (rise, run) = (y.abs(), x.abs());
    let octant = atan(rise.min(run) / rise.max(run).max(f32::MIN_POSITIVE));
    let quadrant = if rise > run { FRAC_PI_2 - octant } else { octant };
    (if x < 0.0 { PI - quadrant } else { quadrant }).copysign(y)
}

#[cfg(test)]
mod tests {
    use panorelay_proto::sphere::Gaze;

    use super::*;

    fn sights(projection: Projection, [columns, rows]: [u16; 2], fov_deg: [f32; 2]) -> Sights {
        Sights::new(Layout::grid(projection, columns, rows), fov_deg)
    }

    #[test]
    fn the_focus_touches_at_most_what_was_counted_by_hand() {
        assert_eq!(sights(Projection::Erp, [8, 4], [90.0; 2]).most_in_focus, 6);
        // The rows beyond 30 degrees meet the cone in one point.
        assert_eq!(sights(Projection::Erp, [12, 6], [90.0; 2]).most_in_focus, 6);
        assert_eq!(sights(Projection::Erp, [8, 4], [40.0, 70.0]).most_in_focus, 4);
        assert_eq!(sights(Projection::Eac, [6, 4], [90.0; 2]).most_in_focus, 6);
    }

    #[test]
    fn the_seam_and_a_pole_are_shared_evenly() {
        let sights = sights(Projection::Erp, [8, 4], [90.0; 2]);
        let cases = [([18_000, 0], vec![8, 15, 16, 23]), ([700, 9000], (0..8).collect())];
        for (gaze, tiles) in cases {
            let focus = &sights.at(gaze).focus;
            assert_eq!(focus.tiles().collect::<Vec<_>>(), tiles);
            assert!(
                focus.0.iter().all(|(_, share)| (share - 1.0 / tiles.len() as f32).abs() < 0.005)
            );
        }
        assert_eq!(sights.at([0, 0]).viewport.tiles().collect::<Vec<_>>(), [11, 12, 19, 20]);
    }

    #[test]
    fn rows_of_different_lengths_turn_together() {
        let sights = Sights::new(Layout::DEFAULT, [90.0; 2]);
        let tiles = |gaze| sights.at(gaze).focus.tiles().collect::<Vec<_>>();
        assert_eq!(sights.most_in_focus, 3);
        assert_eq!(tiles([1500, 0]), [11, 12, 13]);
        assert_eq!(tiles([16_500, -2000]), [6, 16, 17, 18, 23]);
    }

    #[test]
    fn a_slice_of_the_focus_has_the_area_of_the_closed_form() {
        let sights = sights(Projection::Erp, [2, 1], [90.0; 2]);
        let radius = 30_f32.to_radians();
        for yaw_deg in 1..30 {
            // A cap cut by a great circle at this distance from its centre, by Gauss-Bonnet.
            let cut = f32::from(yaw_deg).to_radians();
            let half_area = (cut.sin() / radius.sin()).acos()
                - radius.cos() * (cut.tan() / radius.tan()).acos();
            let exact = half_area / (PI * (1.0 - radius.cos()));
            let share = sights.at([yaw_deg * 100, 0]).focus.0[0].1;
            assert!((share - exact).abs() < 0.004, "{yaw_deg}: {share} against {exact}");
        }
    }

    #[test]
    fn tiles_lie_where_the_protocol_puts_them() {
        let grids = [Layout::grid(Projection::Erp, 7, 5), Layout::grid(Projection::Eac, 9, 6)];
        for layout in grids.into_iter().chain([Layout::DEFAULT]) {
            let (projection, rows) = (layout.projection, layout.rows().collect::<Vec<_>>());
            let place = if projection == Projection::Erp { place_on_erp } else { place_on_eac };
            for (yaw, pitch) in
                (-178..180).step_by(13).flat_map(|y| [-83, -40, 1, 25, 67].map(|p| (y, p)))
            {
                let theirs = layout.tile_at(Gaze::new(yaw as f32 + 0.3, pitch as f32).direction());
                assert_eq!(
                    tile_at(&rows, place(direction([yaw * 100 + 30, pitch * 100]))),
                    theirs.index()
                );
            }
        }
    }
}
