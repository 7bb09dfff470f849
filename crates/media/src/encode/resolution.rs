//! The size at which a picture is encoded, chosen from the picture itself.
//!
//! Fewer pixels cost fewer bytes, and lose whatever detail they cannot hold. Each axis is tried at
//! several scales, and the pair with the least loss plus a price for its pixels wins. The price grows
//! with the quantiser, which discards fine detail anyway. So plain sky and the stretched polar rows
//! get few pixels, and a still scene, which is quantised finely, keeps all of them.

use super::params::params;
use crate::{Codec, Picture, Size};

/// The scales that are tried on each axis.
const SCALES: [f64; 9] = [1.0, 0.875, 0.75, 0.625, 0.5, 0.375, 0.25, 0.1875, 0.125];
/// Sides are whole macroblocks, since a part of one costs as much.
const MACROBLOCK: usize = 16;
/// No side is scaled below this.
const MIN_SIDE: usize = 32;
/// The loss is measured on about so many of the picture's rows, and as many columns.
const SAMPLED_LINES: usize = 48;
/// The quantiser at which pixels have their stated price, and the steps in which the price doubles.
const PRICED_QP: f64 = 33.0;
const DOUBLING_QP: f64 = 2.5;

/// A size, and the mean squared error of scaling a picture to it and drawing it at its own size again.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct Resolution {
    pub size: Size,
    pub loss: f64,
}

/// The best size for a picture whose keyframe has quantiser `qp`, and whose loss counts `weight` times.
pub(crate) fn choose(picture: &Picture, codec: Codec, qp: f64, weight: f64) -> Resolution {
    let full = picture.size();
    let stated = match codec {
        Codec::H264 => params().pixel_price,
        Codec::Av1 => params().av1_pixel_price,
    };
    let price = stated * ((qp - PRICED_QP) / DOUBLING_QP).exp2();
    let luma = picture.planes()[0];
    let across = losses(full.width, full.height, |at, line| luma[line * full.width + at]);
    let down = losses(full.height, full.width, |at, line| luma[at * full.width + line]);
    let cost = |it: &Resolution| {
        weight * it.loss + price * (it.size.area() as f64 / full.area() as f64).sqrt()
    };
    let mut best = Resolution { size: full, loss: 0.0 };
    for &(width, lost_across) in &across {
        for &(height, lost_down) in &down {
            let other = Resolution { size: Size { width, height }, loss: lost_across + lost_down };
            if cost(&other) < cost(&best) {
                best = other;
            }
        }
    }
    best
}

/// For `lines` lines of `length` samples: each length that they could be scaled to, with the loss.
fn losses(length: usize, lines: usize, sample: impl Fn(usize, usize) -> u8) -> Vec<(usize, f64)> {
    let sampled = SAMPLED_LINES.min(lines);
    let mut strip = Picture::new(Size { width: length, height: sampled });
    for (nth, row) in strip.planes_mut()[0].chunks_mut(length).enumerate() {
        let line = (2 * nth + 1) * lines / (2 * sampled);
        for (at, value) in row.iter_mut().enumerate() {
            *value = sample(at, line);
        }
    }
    let shorter = SCALES[1..].iter().map(|scale| {
        let blocks = (length as f64 * scale / MACROBLOCK as f64).round() as usize;
        (blocks * MACROBLOCK).max(MIN_SIDE)
    });
    let mut found = vec![(length, 0.0)];
    for width in shorter {
        if width < found[found.len() - 1].0 {
            let mut small = Picture::new(Size { width, height: sampled });
            small.shrink_from(&strip);
            found.push((width, small.mse_as_drawn([0.0, 0.0, 1.0, 1.0], &strip)));
        }
    }
    found
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Vertical stripes, four pixels from one to the next.
    fn stripes(contrast: u8) -> Picture {
        let mut picture = Picture::new(Size { width: 256, height: 256 });
        for (at, value) in picture.planes_mut()[0].iter_mut().enumerate() {
            *value += contrast * (at / 2 % 2) as u8;
        }
        picture
    }

    #[test]
    fn only_an_axis_with_detail_that_survives_the_quantiser_keeps_its_pixels() {
        let size = |contrast, qp| choose(&stripes(contrast), Codec::H264, qp, 1.0).size.to_string();
        assert_eq!([size(20, 30.0), size(0, 30.0), size(20, 55.0)], ["256x32", "32x32", "32x32"]);
    }
}
