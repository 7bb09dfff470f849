//! The hall's shape, and what each ray from the camera meets.
//!
//! The hall has the same cross-section all along, and the camera moves straight down it. So a
//! pixel always shows the same line of the same surface, at the same distance: all of that is
//! worked out once, and a frame only slides along the line. The arches are flat, and are the one
//! thing tested anew.

use std::f32::consts::{PI, TAU};
use std::sync::LazyLock;

use glam::{Vec2, Vec3, vec2};
use rayon::prelude::*;

use super::art;
use super::dimensions::{ARCH, BAY, BAYS, HALF_WIDTH, WALL_HEIGHT};
use super::texture::{Colour, OPACITY, Sheet, Texel, rgb, texel};
use crate::picture::mix;

const EYE_HEIGHT: f32 = 1.7;
/// Haze hides all that is further off.
const SIGHT: f32 = 66.0;
const HAZE: Colour = rgb(0xfdf1dc);
/// How many times a surface's resolution is halved, across the hall and along it.
const HALVINGS: [usize; 2] = [6, 9];
/// The eye's place on an arch.
const EYE: Vec2 = vec2(HALF_WIDTH, ARCH.y - EYE_HEIGHT);
/// How finely the directions of the cross-section are told apart, for [`Hall::ironwork`].
const BEARINGS: usize = 2048;

/// One resolution of a surface, which repeats along the hall.
struct Strip {
    sheet: Sheet,
    /// 256ths of a texel for each metre forward; negative on the wall that reads backward.
    pace: f32,
}

/// Every surface at every resolution.
pub struct Hall {
    strips: Vec<Strip>,
    /// For the floor, the two walls and the vault: the strip for each pair of halvings.
    index: Vec<[[u8; HALVINGS[1]]; HALVINGS[0]]>,
    /// Each bay's arch, at falling resolutions.
    arches: Vec<Vec<Sheet>>,
    /// For each bearing, a bit for each 64th of the way to the surface: whether an arch may be
    /// solid there. Most of an arch is air, and this spares reading it.
    ironwork: Vec<u64>,
}

/// The one hall, painted when first needed.
pub static HALL: LazyLock<Hall> = LazyLock::new(Hall::paint);

/// What one pixel sees, whatever the frame.
#[derive(Clone, Copy)]
pub struct Ray {
    /// How far ahead it meets a surface; negative if behind.
    ahead: f32,
    /// Where across that surface, in 256ths of a texel.
    across: u32,
    /// Where it meets it in the cross-section, in millimetres right of the eye and below it.
    meets: [i16; 2],
    bearing: u16,
    strip: u8,
    haze: u8,
}

/// An arch as one frame sees it.
struct Arch {
    sheet: &'static Sheet,
    distance: f32,
    /// The point straight ahead of the eye, and a millimetre, both in 256ths of a texel.
    centre: Vec2,
    millimetre: Vec2,
    haze: i32,
}

/// The hall from one point of the walk.
pub struct View {
    hall: &'static Hall,
    walked: f32,
    /// The arches in sight, nearest first: ahead, then behind.
    arches: [Vec<Arch>; 2],
    haze: Texel,
}

/// In 256ths, how much haze lies before something so far away.
fn haze_at(distance: f32) -> i32 {
    let clear = (1.0 - (distance - 4.0) / (SIGHT - 4.0)).clamp(0.0, 1.0);
    (255.0 * (1.0 - clear.powf(1.3))) as i32
}

/// How often to halve a resolution for one pixel to cover about one texel.
fn halvings(texels_in_pixel: f32, limit: usize) -> usize {
    ((texels_in_pixel.log2() + 0.5) as usize).min(limit - 1)
}

impl Hall {
    fn paint() -> Self {
        let length = BAY * BAYS as f32;
        let surfaces = [
            (art::floor(), BAY),
            (art::wall(0), length),
            (art::wall(5), -length),
            (art::vault(), BAY),
        ];
        let arches = (0..BAYS).into_par_iter().map(|bay| {
            let smaller = |sheet: &Sheet| Some(sheet.halved(true));
            std::iter::successors(Some(art::arch(bay)), smaller).take(HALVINGS[0]).collect()
        });
        let arches: Vec<Vec<_>> = arches.collect();
        // A coarse sheet is blurred, which leaves a margin around the iron.
        let ironwork = (0..BEARINGS).map(|bearing| ironwork(&arches[0][3], bearing)).collect();
        let mut hall = Self { strips: Vec::new(), index: Vec::new(), arches, ironwork };
        for (sheet, period) in surfaces {
            hall.add(sheet, period);
        }
        hall
    }

    /// Adds a surface's strips. A pixel never covers much less of one along the hall than across.
    fn add(&mut self, sheet: Sheet, period: f32) {
        let mut index = [[0; HALVINGS[1]]; HALVINGS[0]];
        let mut square = sheet;
        for (across, index) in index.iter_mut().enumerate() {
            let next = square.halved(true);
            let narrower = |sheet: &Sheet| Some(sheet.halved(false));
            index.fill(self.strips.len() as u8);
            for (along, sheet) in
                (across..HALVINGS[1]).zip(std::iter::successors(Some(square), narrower))
            {
                index[along] = self.strips.len() as u8;
                self.strips.push(Strip { pace: sheet.width as f32 * 256.0 / period, sheet });
            }
            square = next;
        }
        self.index.push(index);
    }

    /// Follows a direction to a surface. `pixel` is the angle that a pixel covers.
    pub fn trace(&self, direction: Vec3, pixel: f32) -> Ray {
        let outward = direction.truncate().try_normalize().unwrap_or(Vec2::X);
        let (surface, radius, share, span, facing) = meet(outward);
        let distance = (radius / direction.truncate().length()).min(2.0 * SIGHT);
        let finest = &self.strips[usize::from(self.index[surface][0][0])];
        let across = pixel * distance / facing * finest.sheet.height as f32 / span;
        let along = pixel * distance * distance / radius * finest.pace.abs() / 256.0;
        let strip =
            self.index[surface][halvings(across, HALVINGS[0])][halvings(along, HALVINGS[1])];
        let rows = self.strips[usize::from(strip)].sheet.height as f32;
        let meets = outward * radius * 1000.0;
        Ray {
            ahead: direction.z * distance,
            across: ((share * rows - 0.5) * 256.0) as u32,
            meets: [meets.x as i16, -meets.y as i16],
            bearing: ((outward.to_angle() / TAU + 1.0) * BEARINGS as f32).round() as u16
                % BEARINGS as u16,
            strip,
            haze: haze_at(distance) as u8,
        }
    }

    /// The hall from so many metres along it.
    pub fn view(&'static self, walked: f64, pixel: f32) -> View {
        let walked = (walked % f64::from(BAY * BAYS as f32)) as f32;
        let arch = |number: i32| {
            let distance = (number as f32 * BAY - walked).abs();
            let sheets = &self.arches[(number - 1).rem_euclid(BAYS as i32) as usize];
            let texels = pixel * distance.max(HALF_WIDTH) * sheets[0].width as f32 / ARCH.x;
            let sheet = &sheets[halvings(texels, sheets.len())];
            let metre = sheet.width as f32 * 256.0 / ARCH;
            let centre = EYE * metre - 128.0;
            Arch { sheet, distance, centre, millimetre: metre / 1000.0, haze: haze_at(distance) }
        };
        let (passed, in_sight) = ((walked / BAY) as i32, 0..(SIGHT / BAY) as i32);
        let ahead = in_sight.clone().map(|nth| arch(passed + 1 + nth)).collect();
        let behind = in_sight.map(|nth| arch(passed - nth)).collect();
        View { hall: self, walked, arches: [ahead, behind], haze: texel(HAZE, 1.0) }
    }
}

/// Where a direction in the cross-section leaves the hall: the surface, how far off it is, the
/// share of the way across it, its whole span, and the cosine of the angle of incidence.
fn meet(outward: Vec2) -> (usize, f32, f32, f32, f32) {
    let to_wall = HALF_WIDTH / outward.x.abs();
    let height = EYE_HEIGHT + to_wall * outward.y;
    if height < 0.0 {
        let radius = EYE_HEIGHT / -outward.y;
        (0, radius, 0.5 + radius * outward.x / (2.0 * HALF_WIDTH), 2.0 * HALF_WIDTH, -outward.y)
    } else if height < WALL_HEIGHT {
        let surface = if outward.x < 0.0 { 1 } else { 2 };
        (surface, to_wall, 1.0 - height / WALL_HEIGHT, WALL_HEIGHT, outward.x.abs())
    } else {
        let hub = vec2(0.0, WALL_HEIGHT - EYE_HEIGHT);
        let nearest = outward.dot(hub);
        let radius = nearest + (nearest.powi(2) - hub.length_squared() + HALF_WIDTH.powi(2)).sqrt();
        let normal = (outward * radius - hub) / HALF_WIDTH;
        (3, radius, normal.to_angle().abs() / PI, PI * HALF_WIDTH, normal.dot(outward))
    }
}

/// One bearing's entry of [`Hall::ironwork`].
fn ironwork(arch: &Sheet, bearing: usize) -> u64 {
    let outward = Vec2::from_angle(bearing as f32 / BEARINGS as f32 * TAU);
    let to_surface = outward * meet(outward).1 * vec2(1.0, -1.0);
    (0..256).fold(0, |solid, step| {
        let at =
            (EYE + to_surface * step as f32 / 256.0) / ARCH * arch.width as f32 * 256.0 - 128.0;
        solid | u64::from(arch.sample(at.x as u32, at.y as u32)(OPACITY) > 0) << (step / 4)
    })
}

impl View {
    /// The first `N` of a pixel's Y, U and V.
    #[inline(always)]
    pub fn shade<const N: usize>(&self, ray: &Ray) -> [u8; N] {
        let strip = &self.hall.strips[usize::from(ray.strip)];
        let along = ((self.walked + ray.ahead) * strip.pace) as i32 - 128;
        let surface = strip.sheet.sample(along as u32, ray.across);
        let mut seen: [i32; N] = std::array::from_fn(|channel| {
            mix(surface(channel), self.haze[channel].into(), ray.haze.into())
        });

        let (arches, depth) = (&self.arches[usize::from(ray.ahead < 0.0)], ray.ahead.abs());
        let crossed = arches.iter().take_while(|arch| arch.distance < depth).count();
        for arch in arches[..crossed].iter().rev() {
            let share = arch.distance / depth;
            if self.hall.ironwork[usize::from(ray.bearing)] >> ((share * 64.0) as u32 & 63) & 1 == 0
            {
                continue;
            }
            // The arches behind are mirrored, so that their signs read too.
            let meets = vec2(f32::from(ray.meets[0]) * ray.ahead.signum(), ray.meets[1].into());
            let at = (arch.centre + meets * share * arch.millimetre).as_uvec2();
            let iron = arch.sheet.sample(at.x, at.y);
            for (channel, seen) in seen.iter_mut().enumerate() {
                let hazy = mix(iron(channel), self.haze[channel].into(), arch.haze);
                *seen = mix(*seen, hazy, iron(OPACITY));
            }
        }
        seen.map(|channel| channel as u8)
    }
}
