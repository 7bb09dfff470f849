//! Dual fisheye: two circular images side by side, which is what a 360 camera sends when it does
//! not stitch. It has the shape of an equirectangular picture and no tag, so only its pixels hint at it.

use std::f32::consts::PI;

use super::warp::{Sight, Warp};
use crate::{Picture, Size};

/// Brightness below which a sample counts as unlit. Lenses flare, so it is well above black.
const DARK: u8 = 40;
/// Samples along each side of the grid that is laid over each lens's square.
const GRID: usize = 24;
/// The lenses' images are blended this far to either side of the seam, if they overlap that much.
const BLEND_DEG: f32 = 3.0;

/// Whether a picture looks like dual fisheye: two circles that are each lit out to their top or
/// bottom, and unlit around them. None if it shows too little to tell, as a dark one does.
pub fn resembles(picture: &Picture) -> Option<bool> {
    let Size { width, height } = picture.size();
    let lit_share = |lens: usize, within: &dyn Fn(f32, f32) -> bool| {
        let (mut lit, mut all) = (0, 0);
        for (column, row) in (0..GRID * GRID).map(|cell| (cell % GRID, cell / GRID)) {
            let [x, y] = [column, row].map(|at| (2 * at + 1) as f32 / GRID as f32 - 1.0);
            if within(x.hypot(y), y) {
                let across = (2 * (lens * GRID + column) + 1) * width / (4 * GRID);
                let down = (2 * row + 1) * height / (2 * GRID);
                lit += usize::from(picture.planes()[0][down * width + across] >= DARK);
                all += 1;
            }
        }
        lit as f32 / all as f32
    };
    let is_circle = |lens| {
        let cap = |side: f32| lit_share(lens, &|radius, y| radius < 0.9 && y * side > 0.6);
        cap(-1.0).max(cap(1.0)) > 0.5 && lit_share(lens, &|radius, _| radius < 0.9) > 0.4
    };
    match (0..2).map(|lens| lit_share(lens, &|radius, _| radius > 1.1) / 2.0).sum() {
        0.2.. => Some(false),
        ..0.1_f32 => (is_circle(0) && is_circle(1)).then_some(true),
        _ => None,
    }
}

/// Stitches two ideal equidistant lenses that each span `fov_deg`, back to back, with the front one
/// on the left.
pub fn stitch(size: Size, fov_deg: f32) -> Warp {
    let fov = fov_deg.to_radians();
    let blend = BLEND_DEG.to_radians().min((fov - PI) / 2.0);
    Warp::new(size, size, |direction| {
        let (right, up, from_front) =
            (direction.x, direction.y, direction.z.clamp(-1.0, 1.0).acos());
        let place = |centre: f32, right: f32, off_axis: f32| {
            let scale = off_axis / (fov / 2.0) / right.hypot(up).max(f32::EPSILON);
            [centre + right * scale / 4.0, 0.5 - up * scale / 2.0]
        };
        let (front, back) = (place(0.25, right, from_front), place(0.75, -right, PI - from_front));
        let (near, far) = if from_front < PI / 2.0 { (front, back) } else { (back, front) };
        let from_seam = (from_front - PI / 2.0).abs();
        let overlap = (from_seam < blend).then_some((far, (1.0 - from_seam / blend) / 2.0));
        Some(Sight { place: near, overlap })
    })
}
