//! How a projected picture is cut into tiles.

use std::fmt;
use std::ops::Range;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use crate::sphere::{Projection, Tile, Vec3};

/// The height of a polar row when a layout's text gives none.
const USUAL_POLAR_DEG: u8 = 45;

/// A projection cut into rows of tiles: a uniform grid, with or without a row of its own at each pole.
///
/// An equirectangular picture is stretched near the poles, so fewer and wider tiles suit them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Layout {
    /// How the sphere is flattened.
    pub projection: Projection,
    columns: u16,
    rows: u16,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    poles: Option<PolarRows>,
    /// The picture is so many steps wide, and each tile's left edge is moved left to a whole step.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    steps: Option<u16>,
}

/// The first and the last row of an equirectangular layout, which lie outside its uniform grid.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct PolarRows {
    /// Tiles in each of the two rows.
    pub columns: u16,
    /// Degrees of pitch that each of the two rows covers.
    pub height_deg: u8,
}

/// One row of equal tiles.
#[derive(Clone, Debug, PartialEq)]
pub struct Row {
    /// The indices of the row's tiles, from left to right.
    pub tiles: Range<usize>,
    /// The row's top and bottom edge, where the picture runs from 0 to 1.
    pub down: Range<f64>,
}

impl Layout {
    /// The most tiles a layout may have.
    pub const MAX_TILES: usize = 256;

    /// The layout for real pictures: rows of 6, 12 and 6 tiles that are 45, 90 and 45 degrees high.
    /// Most views need at most 7 of its tiles, which a phone can decode.
    pub const DEFAULT: Self =
        Self::with_poles(12, 1, PolarRows { columns: 6, height_deg: USUAL_POLAR_DEG });

    /// A uniform grid of so many columns and rows.
    pub const fn grid(projection: Projection, columns: u16, rows: u16) -> Self {
        Self { projection, columns, rows, poles: None, steps: None }
    }

    /// An equirectangular grid of equal rectangles between two polar rows.
    pub const fn with_poles(columns: u16, rows: u16, poles: PolarRows) -> Self {
        Self { projection: Projection::Erp, columns, rows, poles: Some(poles), steps: None }
    }

    /// The layout with its columns' edges on even pixels of a source of this `width`, so that tiles
    /// are cut from it without resampling. A cube's edges stay on those of its faces.
    pub fn snapped(self, width: usize) -> Self {
        let exact = self.unsnapped();
        let divides = |row: Row| width.is_multiple_of(2 * row.tiles.len());
        let snapped = Self { steps: u16::try_from(width / 16).ok(), ..self };
        if snapped.is_valid() && !exact.rows().all(divides) { snapped } else { exact }
    }

    /// The layout with tiles of exactly equal width in each row.
    pub fn unsnapped(self) -> Self {
        Self { steps: None, ..self }
    }

    /// Whether it has from 1 to [`Self::MAX_TILES`] tiles, none of them empty.
    pub fn is_valid(self) -> bool {
        let fits = |poles: PolarRows| {
            self.projection == Projection::Erp
                && poles.columns > 0
                && (1..90).contains(&poles.height_deg)
        };
        let is_fine = |steps: u16| {
            self.projection == Projection::Erp && steps >= 16
        };
        self.columns > 0
            && self.rows > 0
            && self.tile_count() <= Self::MAX_TILES
            && self.poles.is_none_or(fits)
            && self.steps.is_none_or(is_fine)
    }

    /// How many tiles it has.
    pub fn tile_count(self) -> usize {
        usize::from(self.columns) * usize::from(self.rows) + 2 * self.polar_columns()
    }

    /// Every tile, in order.
    pub fn tiles(self) -> impl Iterator<Item = Tile> {
        (0..self.tile_count()).map(|index| Tile(index as u8))
    }

    /// Every row, from the top.
    pub fn rows(self) -> impl Iterator<Item = Row> {
        let (polar, margin, count) = (self.polar_columns(), self.polar_height(), self.tile_count());
        let (columns, rows) = (usize::from(self.columns), usize::from(self.rows));
        let edge = move |row: usize| margin + (1.0 - 2.0 * margin) * row as f64 / rows as f64;
        let grid = (0..rows).map(move |row| Row {
            tiles: polar + row * columns..polar + (row + 1) * columns,
            down: edge(row)..edge(row + 1),
        });
        let north = self.poles.map(|_| Row { tiles: 0..polar, down: 0.0..margin });
        let south = self.poles.map(|_| Row { tiles: count - polar..count, down: edge(rows)..1.0 });
        north.into_iter().chain(grid).chain(south)
    }

    /// A tile's left, top, right and bottom edge, where the picture runs from 0 to 1.
    ///
    /// # Panics
    /// If the layout has no such tile.
    pub fn rect(self, tile: Tile) -> [f64; 4] {
        let row = self.rows().find(|row| row.tiles.contains(&tile.index()));
        let Row { tiles, down } = row.expect("a tile of this layout");
        let (column, columns) = (tile.index() - tiles.start, tiles.len());
        let steps = self.steps.map_or(columns, usize::from);
        let edge = |column: usize| (column * steps / columns) as f64 / steps as f64;
        [edge(column), down.start, edge(column + 1), down.end]
    }

    /// The tile that shows a direction.
    pub fn tile_at(self, direction: Vec3) -> Tile {
        self.tile_at_place(self.projection.place(direction))
    }

    /// The tile at a point of the picture: across and down, each from 0 to 1.
    pub fn tile_at_place(self, [across, down]: [f32; 2]) -> Tile {
        let cell = |at: f32, cells: usize| ((at * cells as f32) as usize).min(cells - 1);
        let column = |columns: usize| {
            let steps = self.steps.map_or(columns, usize::from);
            ((cell(across, steps) + 1) * columns - 1) / steps
        };
        let (polar, margin) = (self.polar_columns(), self.polar_height() as f32);
        let index = if polar > 0 && down < margin {
            column(polar)
        } else if polar > 0 && down >= 1.0 - margin {
            self.tile_count() - polar + column(polar)
        } else {
            let row = cell((down - margin) / (1.0 - 2.0 * margin), self.rows.into());
            polar + row * usize::from(self.columns) + column(self.columns.into())
        };
        Tile(index as u8)
    }

    fn polar_columns(self) -> usize {
        self.poles.map_or(0, |poles| poles.columns.into())
    }

    /// One polar row's share of the picture's height.
    fn polar_height(self) -> f64 {
        self.poles.map_or(0.0, |poles| f64::from(poles.height_deg) / 180.0)
    }
}

/// Writes the layout as [`FromStr`] reads it. The projection and any snapping are left out.
impl fmt::Display for Layout {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Some(poles) = self.poles else { return write!(out, "{}x{}", self.columns, self.rows) };
        let counts: Vec<_> = self.rows().map(|row| row.tiles.len().to_string()).collect();
        write!(out, "{}", counts.join(","))?;
        if poles.height_deg != USUAL_POLAR_DEG {
            write!(out, ":{}", poles.height_deg)?;
        }
        Ok(())
    }
}

/// Reads an equirectangular layout: `8x4`, or the tiles in each row as in `6,12,6`, with the polar
/// rows' height in degrees after a colon unless that is 45.
impl FromStr for Layout {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        parse(text).ok_or("expected a grid such as 8x4, or rows such as 6,12,6 or 3,8,8,3:30")
    }
}

fn parse(text: &str) -> Option<Layout> {
    if let Some((columns, rows)) = text.split_once('x') {
        return Some(Layout::grid(Projection::Erp, columns.parse().ok()?, rows.parse().ok()?));
    }
    let (counts, height_deg) = match text.split_once(':') {
        Some((counts, height)) => (counts, height.parse().ok()?),
        None => (text, USUAL_POLAR_DEG),
    };
    let counts: Vec<u16> = counts.split(',').map(|it| it.parse().ok()).collect::<Option<_>>()?;
    let [north, middle @ .., south] = &counts[..] else { return None };
    let columns = *middle.first()?;
    if north != south || middle.iter().any(|&count| count != columns) {
        return None;
    }
    let poles = PolarRows { columns: *north, height_deg };
    Some(Layout::with_poles(columns, middle.len().try_into().ok()?, poles))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::sphere::Gaze;

    #[test]
    fn rectangles_cover_the_picture_and_each_holds_the_points_of_its_tile() {
        let texts = ["8x4", "1x1", "6,12,6", "3,8,8,3:30", "1,5,1:89", "7x3"];
        for (text, width) in texts.into_iter().flat_map(|it| [(it, 0), (it, 516), (it, 2560)]) {
            let layout = text.parse::<Layout>().unwrap().snapped(width);
            assert!(layout.is_valid());
            assert_eq!(layout.to_string(), text);
            let mut area = 0.0;
            for tile in layout.tiles() {
                let [left, top, right, bottom] = layout.rect(tile);
                area += (right - left) * (bottom - top);
                for corner in [[left + 1e-4, top + 1e-4], [right - 1e-4, bottom - 1e-4]] {
                    assert_eq!(layout.tile_at_place(corner.map(|at| at as f32)), tile, "{text}");
                }
            }
            assert!((area - 1.0_f64).abs() < 1e-9, "{text}");
        }
    }

    #[test]
    fn the_default_has_its_rows_where_the_protocol_says() {
        let tile = |yaw, pitch| Layout::DEFAULT.tile_at(Gaze::new(yaw, pitch).direction()).0;
        assert_eq!([46.0, 44.0, -44.0, -46.0].map(|pitch| tile(1.0, pitch)), [3, 12, 12, 21]);
    }

    #[test]
    fn snapping_moves_each_edge_to_an_even_pixel_close_by() {
        for width in [1280, 2048, 2560, 4096, 8192] {
            let layout = Layout::DEFAULT.snapped(width);
            for tile in layout.tiles() {
                let [exact, snapped] = [Layout::DEFAULT, layout].map(|it| it.rect(tile)[2]);
                let pairs = snapped * width as f64 / 2.0;
                assert!((pairs - pairs.round()).abs() < 1e-9, "{width}");
                assert!((exact - snapped).abs() * (width as f64) < 2.0, "{width}");
            }
        }
        assert_eq!(Layout::DEFAULT.snapped(2560).snapped(3840), Layout::DEFAULT);
        let cube = Layout::grid(Projection::Eac, 6, 4);
        assert_eq!(cube.snapped(2560), cube);
    }

    #[test]
    fn nonsense_is_refused() {
        for text in ["", "8", "6,6", "6,12,5", "6,12,8,6", "6,12,6:x"] {
            assert!(text.parse::<Layout>().is_err(), "{text}");
        }
        for text in ["0x4", "20x20", "0,12,0", "6,0,6", "6,12,6:90", "6,12,6:0", "125,12,125"] {
            assert!(!text.parse::<Layout>().unwrap().is_valid(), "{text}");
        }
        assert!(!Layout { projection: Projection::Eac, ..Layout::DEFAULT }.is_valid());
        assert!(!Layout { steps: Some(0), ..Layout::DEFAULT }.is_valid());
    }
}
