//! Sines and tangents of the angles of a view.
//!
//! The standard library's are exact for angles of any size, and the code for that is about 3 kB of the
//! player's download. So WebAssembly gets a short series.

use std::f32::consts::PI;

/// The sine and the cosine of an angle of at most a few turns, in radians.
#[inline]
pub fn sin_cos(angle: f32) -> (f32, f32) {
    if cfg!(target_family = "wasm") { by_series(angle) } else { angle.sin_cos() }
}

/// The tangent of such an angle.
#[inline]
pub fn tan(angle: f32) -> f32 {
    if cfg!(target_family = "wasm") {
        let (sin, cos) = by_series(angle);
        sin / cos
    } else {
        angle.tan()
    }
}

/// Taylor's series around the nearest whole number of half turns.
fn by_series(angle: f32) -> (f32, f32) {
    let half_turns = (angle / PI).round();
    let rest = angle - half_turns * PI;
    let (mut sin, mut cos) = (0.0, 0.0);
    let mut term = if half_turns as i32 % 2 == 0 { 1.0 } else { -1.0 };
    for power in [1.0, 3.0, 5.0, 7.0, 9.0, 11.0, 13.0] {
        cos += term;
        term *= rest / power;
        sin += term;
        term *= -rest / (power + 1.0);
    }
    (sin, cos)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_series_agrees_with_the_standard_library() {
        for angle in (-1300..1300).map(|hundredths| hundredths as f32 / 100.0) {
            let (sin, cos) = by_series(angle);
            assert!((sin - angle.sin()).hypot(cos - angle.cos()) < 2e-6, "{angle}");
        }
    }
}
