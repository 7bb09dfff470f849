//! How much of a picture's detail stays where it is.
//!
//! The sizes of predicted frames cannot tell: at a coarse quantiser an encoder skips what moves, too.

use crate::Picture;

/// The picture is sampled in so many blocks across and down, each of so many pixels a side.
const BLOCKS: usize = 12;
const SIDE: usize = 8;
/// A block has stayed if it has changed by less than this share of its variance.
const STAYED: f32 = 0.5;
/// A block with this variance has about one bit of detail in each pixel.
const PLAIN_VARIANCE: f32 = 16.0;

/// Blocks of a picture's luma.
pub(crate) struct Sample(Vec<[u8; SIDE * SIDE]>);

impl Sample {
    pub fn of(picture: &Picture) -> Self {
        let (size, luma) = (picture.size(), picture.planes()[0]);
        let start = |nth: usize, side: usize| (2 * nth + 1) * (side - SIDE) / (2 * BLOCKS);
        let block = |nth: usize| {
            let (left, top) = (start(nth % BLOCKS, size.width), start(nth / BLOCKS, size.height));
            std::array::from_fn(|at| luma[(top + at / SIDE) * size.width + left + at % SIDE])
        };
        Self((0..BLOCKS * BLOCKS).map(block).collect())
    }

    /// The share of the detail, from 0 to 1, that is as it was in an `earlier` sample.
    pub fn stillness(&self, earlier: &Self) -> f64 {
        let (mut stayed, mut all) = (0.0, f32::MIN_POSITIVE);
        for (now, then) in self.0.iter().zip(&earlier.0) {
            let (now, then) = (now.map(f32::from), then.map(f32::from));
            let mean = now.iter().sum::<f32>() / now.len() as f32;
            let variance: f32 = now.iter().map(|value| (value - mean).powi(2)).sum();
            let change: f32 = now.iter().zip(then).map(|(now, then)| (now - then).powi(2)).sum();
            let bits = (1.0 + variance / now.len() as f32 / PLAIN_VARIANCE).log2();
            all += bits;
            if change < STAYED * variance {
                stayed += bits;
            }
        }
        (stayed / all).into()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Size;

    /// Stripes that are shifted by `upper` pixels in the upper half, above a half that is `lower`.
    fn stripes(upper: usize, lower: Option<usize>) -> Sample {
        let mut picture = Picture::new(Size { width: 128, height: 256 });
        for (at, value) in picture.planes_mut()[0].iter_mut().enumerate() {
            let shift = if at < 128 * 128 { Some(upper) } else { lower };
            *value += shift.map_or(0, |shift| 40 * ((at + shift) / 4 % 2) as u8);
        }
        Sample::of(&picture)
    }

    #[test]
    fn only_detail_counts_and_a_plain_half_does_not_hide_a_moving_one() {
        assert_eq!(stripes(0, None).stillness(&stripes(0, None)), 1.0);
        assert_eq!(stripes(3, None).stillness(&stripes(0, None)), 0.0);
        assert!((stripes(3, Some(0)).stillness(&stripes(0, Some(0))) - 0.5).abs() < 0.01);
    }
}
