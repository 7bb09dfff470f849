//! The scaler's loops. Vectors suit a filter that runs down columns, so rows are filtered in the same way
//! between two transpositions, in bands that stay in the cache.

use std::arch::x86_64::*;

use bytemuck::{cast, pod_read_unaligned};

use super::filter::{Axis, Filter};
use super::kernel::{Kernel, Kernels};

/// The samples in a vector, which is also the rows in a band.
const LANES: usize = size_of::<__m256i>();
/// Instructions shuffle each half of a vector by itself, so two squares of this side are transposed at once.
const SIDE: usize = LANES / 2;
/// The source is fetched from memory so many rows ahead of the one that is being made.
const PREFETCH_ROWS: usize = 6;

/// One thread's scaler.
#[derive(Default)]
pub struct Scaler {
    kernels: Kernels,
    scratch: Scratch,
}

impl Scaler {
    /// Returns false if the processor or the sizes do not allow it.
    #[allow(unsafe_code)]
    pub fn scale(&mut self, from: &[u8], to: &mut [u8], axes: [Axis; 2], filter: Filter) -> bool {
        is_x86_feature_detected!("avx2")
            && match axes.map(|axis| self.kernels.get(axis, filter)) {
                // SAFETY: the processor has AVX2, which is all that the function asks for.
                [Some(across), Some(down)] => unsafe {
                    scale(from, axes[0].from, to, [&across, &down], &mut self.scratch)
                },
                _ => false,
            }
    }
}

/// One band: scaled in height, then by columns, and then scaled in width too.
#[derive(Default)]
struct Scratch {
    rows: Vec<u8>,
    columns: Vec<__m256i>,
    scaled: Vec<__m256i>,
}

/// Returns false if a side is too short for vectors. The rows of the source lie `stride` samples apart.
#[target_feature(enable = "avx2")]
fn scale(
    from: &[u8],
    stride: usize,
    to: &mut [u8],
    [across, down]: [&Kernel; 2],
    Scratch { rows, columns, scaled }: &mut Scratch,
) -> bool {
    let (width, height, span) = (across.starts.len(), down.starts.len(), across.span());
    if span.len() < LANES || width < SIDE {
        return false;
    }
    let from = &from[span.start..];
    if across.pairs == 0 {
        filter_down(from, stride, down, 0, to, width);
        return true;
    }
    rows.resize(LANES * span.len(), 0);
    columns.resize(span.len(), _mm256_setzero_si256());
    scaled.resize(width, _mm256_setzero_si256());
    for (top, band) in (0..height).step_by(LANES).zip(to.chunks_mut(LANES * width)) {
        let filled = &mut rows[..band.len() / width * span.len()];
        filter_down(from, stride, down, top, filled, span.len());
        to_columns(rows, columns);
        let runs = across.starts.iter().zip(across.weights.chunks_exact(across.pairs));
        for (column, (start, weights)) in scaled.iter_mut().zip(runs) {
            let pairs = columns[start - span.start..][..2 * weights.len()].as_chunks().0;
            let mut sum = Sum::new(across.bits);
            pairs.iter().zip(weights).for_each(|(&pair, &weights)| sum.add(pair, weights));
            *column = sum.samples(across.bits);
        }
        to_rows(scaled, band);
    }
    true
}

/// Where pieces of `step` start that cover `len`. The last may overlap the one before.
fn steps(len: usize, step: usize) -> impl Iterator<Item = usize> {
    (0..len.div_ceil(step)).map(move |nth| (nth * step).min(len - step))
}

/// Makes rows of `width`, from the `top` one on.
#[target_feature(enable = "avx2")]
fn filter_down(from: &[u8], stride: usize, down: &Kernel, top: usize, to: &mut [u8], width: usize) {
    for (nth, row) in (top..).zip(to.chunks_exact_mut(width)) {
        if let Some(&[start, next]) =
            down.starts.get(nth + PREFETCH_ROWS..).and_then(<[_]>::first_chunk)
        {
            let lines = start + 2 * down.pairs..next + 2 * down.pairs;
            lines.for_each(|line| prefetch(from, line * stride, width));
        }
        let (from, weights) = (&from[down.starts[nth] * stride..], down.weights_of(nth));
        match width / LANES {
            _ if weights.is_empty() => row.copy_from_slice(&from[..width]),
            4.. => filter_row::<4>(from, stride, weights, down.bits, row),
            _ => filter_row::<1>(from, stride, weights, down.bits, row),
        }
    }
}

/// Asks for `len` samples that will soon be read. The processor does not foresee reads across many rows.
#[inline]
#[target_feature(enable = "avx2")]
fn prefetch(from: &[u8], start: usize, len: usize) {
    for at in (start..start + len).step_by(2 * LANES) {
        _mm_prefetch::<_MM_HINT_T1>(from.as_ptr().wrapping_add(at).cast());
    }
}

/// Makes one row, `N` vectors at a time.
#[inline]
#[target_feature(enable = "avx2")]
fn filter_row<const N: usize>(
    from: &[u8],
    stride: usize,
    weights: &[[i8; 4]],
    bits: u32,
    row: &mut [u8],
) {
    for left in steps(row.len(), N * LANES) {
        let mut sums = [Sum::new(bits); N];
        for (pair, &weights) in weights.iter().enumerate() {
            let vectors =
                |line: usize| from[line * stride + left..][..N * LANES].as_chunks::<LANES>().0;
            let (upper, lower) = (vectors(2 * pair), vectors(2 * pair + 1));
            for nth in 0..N {
                sums[nth].add([cast(upper[nth]), cast(lower[nth])], weights);
            }
        }
        for (to, sum) in row[left..][..N * LANES].as_chunks_mut::<LANES>().0.iter_mut().zip(sums) {
            *to = cast(sum.samples(bits));
        }
    }
}

#[target_feature(enable = "avx2")]
fn to_columns(rows: &[u8], columns: &mut [__m256i]) {
    let width = columns.len();
    for left in steps(width, SIDE) {
        let mut square = [_mm256_setzero_si256(); SIDE];
        for (row, vector) in square.iter_mut().enumerate() {
            let upper = pod_read_unaligned(&rows[row * width + left..][..SIDE]);
            let lower = pod_read_unaligned(&rows[(row + SIDE) * width + left..][..SIDE]);
            *vector = _mm256_setr_m128i(upper, lower);
        }
        columns[left..][..SIDE].copy_from_slice(&transposed(square));
    }
}

#[target_feature(enable = "avx2")]
fn to_rows(columns: &[__m256i], rows: &mut [u8]) {
    let width = columns.len();
    for left in steps(width, SIDE) {
        let square = transposed(*columns[left..].first_chunk().expect("a step fits"));
        for (row, vector) in square.into_iter().enumerate() {
            let [upper, lower]: [[u8; SIDE]; 2] = cast(vector);
            for (row, samples) in [(row, upper), (row + SIDE, lower)] {
                // The last band may have fewer rows.
                if let Some(to) = rows.get_mut(row * width + left..row * width + left + SIDE) {
                    to.copy_from_slice(&samples);
                }
            }
        }
    }
}

/// Four perfect shuffles transpose a square of 16.
#[inline]
#[target_feature(enable = "avx2")]
fn transposed(square: [__m256i; SIDE]) -> [__m256i; SIDE] {
    shuffled(shuffled(shuffled(shuffled(square))))
}

#[inline]
#[target_feature(enable = "avx2")]
fn shuffled(square: [__m256i; SIDE]) -> [__m256i; SIDE] {
    let mut next = square;
    for nth in 0..SIDE / 2 {
        next[2 * nth] = _mm256_unpacklo_epi8(square[nth], square[nth + SIDE / 2]);
        next[2 * nth + 1] = _mm256_unpackhi_epi8(square[nth], square[nth + SIDE / 2]);
    }
    next
}

/// A weighted sum in each lane. It counts from mid-grey, which leaves 16 bits room for overshoot both ways.
#[derive(Clone, Copy)]
struct Sum {
    low: __m256i,
    high: __m256i,
}

impl Sum {
    #[inline]
    #[target_feature(enable = "avx2")]
    fn new(bits: u32) -> Self {
        let less_grey = _mm256_set1_epi16(i16::from(i8::MIN) << bits);
        Self { low: less_grey, high: less_grey }
    }

    #[inline]
    #[target_feature(enable = "avx2")]
    fn add(&mut self, [one, two]: [__m256i; 2], weights: [i8; 4]) {
        let weights = _mm256_set1_epi32(cast(weights));
        let (low, high) = (_mm256_unpacklo_epi8(one, two), _mm256_unpackhi_epi8(one, two));
        self.low = _mm256_add_epi16(self.low, _mm256_maddubs_epi16(low, weights));
        self.high = _mm256_add_epi16(self.high, _mm256_maddubs_epi16(high, weights));
    }

    /// Rounded, and clamped to the range of a sample.
    #[inline]
    #[target_feature(enable = "avx2")]
    fn samples(self, bits: u32) -> __m256i {
        let share = _mm256_set1_epi16(1 << (i16::BITS - 1 - bits));
        let (low, high) =
            (_mm256_mulhrs_epi16(self.low, share), _mm256_mulhrs_epi16(self.high, share));
        _mm256_xor_si256(_mm256_packs_epi16(low, high), _mm256_set1_epi8(i8::MIN))
    }
}
