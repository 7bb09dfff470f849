//! Takes noise out of a reference frame before it is encoded, by blending it with the frames before it.
//!
//! The frames that are predicted from it share its picture but not its noise. Only earlier frames are used,
//! so no frame waits. The search is plain and slow.

use std::f32::consts::PI;

use crate::{Picture, Size};

const SIDE: usize = 8;
const TAPS: usize = 6;
const EARLIER_FRAMES: usize = 2;
/// An earlier block counts half if it differs by this mean squared error.
const HALVING_MSE: f32 = 30.0;

type Block = [f32; SIDE * SIDE];

/// The last pictures of one track.
#[derive(Default)]
pub(super) struct Denoiser(Vec<Picture>);

impl Denoiser {
    /// Remembers a picture, and returns it blended with earlier ones, each of which has at most `weight`.
    pub fn blend(&mut self, picture: &Picture, weight: f32) -> Picture {
        let (size, mut blended) = (picture.size(), picture.clone());
        self.0.retain(|it| it.size() == size);
        let corners = |side: usize| (0..side / SIDE).map(|nth| nth * SIDE);
        let mut motion = [[0; 2]; EARLIER_FRAMES];
        for top in corners(size.height).filter(|_| weight > 0.0) {
            for left in corners(size.width) {
                let place = |at: usize| (top + at / SIDE) * size.width + left + at % SIDE;
                let own: Block = std::array::from_fn(|at| picture.planes()[0][place(at)].into());
                let (mut sums, mut weights) = (own, 1.0);
                for (earlier, motion) in self.0.iter().zip(&mut motion) {
                    if let Some((mse, block)) = search(&own, earlier, [left, top], motion) {
                        let weight = weight / (1.0 + mse / HALVING_MSE);
                        sums = std::array::from_fn(|at| sums[at] + weight * block[at]);
                        weights += weight;
                    }
                }
                for (at, sum) in sums.into_iter().enumerate() {
                    blended.planes_mut()[0][place(at)] = (sum / weights).round() as u8;
                }
            }
        }
        self.0.insert(0, picture.clone());
        self.0.truncate(EARLIER_FRAMES);
        blended
    }
}

/// The block of `earlier` that is most like `own`, and its error. `motion` is in quarter samples.
fn search(
    own: &Block,
    earlier: &Picture,
    corner: [usize; 2],
    motion: &mut [i32; 2],
) -> Option<(f32, Block)> {
    let (mut best, mut candidates) = (None::<(f32, Block)>, vec![*motion, [0; 2]]);
    for step in [8, 8, 4, 4, 2, 2, 1, 1, 0] {
        for vector in candidates {
            let Some(block) = moved(earlier, corner, vector) else { continue };
            let errors = own.iter().zip(&block).map(|(one, other)| (one - other).powi(2));
            let mse = errors.sum::<f32>() / own.len() as f32;
            if best.is_none_or(|it| mse < it.0) {
                (best, *motion) = (Some((mse, block)), vector);
            }
        }
        let [x, y] = *motion;
        candidates = vec![[x + step, y], [x - step, y], [x, y + step], [x, y - step]];
    }
    best
}

/// A block that is displaced by a vector, unless it lies at the picture's edge.
fn moved(picture: &Picture, corner: [usize; 2], vector: [i32; 2]) -> Option<Block> {
    static KERNELS: std::sync::LazyLock<[[f32; TAPS]; 4]> = std::sync::LazyLock::new(|| {
        let sinc = |x: f32| if x == 0.0 { 1.0 } else { (PI * x).sin() / (PI * x) };
        [0.0, 0.25, 0.5, 0.75].map(|fraction| {
            let taps = [-2.0, -1.0, 0.0, 1.0, 2.0, 3.0]
                .map(|it| sinc(it - fraction) * sinc((it - fraction) / 3.0));
            taps.map(|it| it / taps.iter().sum::<f32>())
        })
    });
    const SPAN: usize = SIDE + TAPS - 1;
    let (Size { width, height }, luma) = (picture.size(), picture.planes()[0]);
    let start = |axis: usize, side: usize| {
        corner[axis]
            .checked_add_signed((vector[axis] >> 2) as isize - 2)
            .filter(|it| it + SPAN <= side)
    };
    let (left, top) = (start(0, width)?, start(1, height)?);
    let [across, down] = vector.map(|it| KERNELS[(it & 3) as usize]);
    let rows: [f32; SPAN * SIDE] = std::array::from_fn(|at| {
        let samples = &luma[(top + at / SIDE) * width + left + at % SIDE..];
        across.iter().zip(samples).map(|(tap, &it)| tap * f32::from(it)).sum()
    });
    Some(std::array::from_fn(|at| (0..TAPS).map(|tap| down[tap] * rows[at + tap * SIDE]).sum()))
}
