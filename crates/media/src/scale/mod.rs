//! Scales a plane of samples.
//!
//! With AVX2 that is done here, and otherwise by `fast_image_resize`. The crate gives the same picture in
//! several times the time: it makes its coefficients anew for each, and filters a row one sample at a time.
//! See journal/tiler-cpu.md.

#[cfg(target_arch = "x86_64")]
mod avx2;
mod filter;
#[cfg(target_arch = "x86_64")]
mod kernel;

use std::cell::RefCell;

use fast_image_resize::images::{TypedImage, TypedImageRef};
use fast_image_resize::pixels::U8;
use fast_image_resize::{FilterType, ResizeAlg, ResizeOptions, Resizer};

pub use self::filter::{Axis, Filter};

thread_local! {
    /// Kept for their buffers and coefficients.
    static RESIZER: RefCell<Resizer> = RefCell::default();
    #[cfg(target_arch = "x86_64")]
    static SCALER: RefCell<avx2::Scaler> = RefCell::default();
}

/// Fills one plane from a part of another. The axes are across and down.
pub fn plane(from: &[u8], to: &mut [u8], axes: [Axis; 2], filter: Filter) {
    #[cfg(target_arch = "x86_64")]
    if SCALER.with_borrow_mut(|scaler| scaler.scale(from, to, axes, filter)) {
        return;
    }
    portably(from, to, axes, filter);
}

fn portably(from: &[u8], to: &mut [u8], [across, down]: [Axis; 2], filter: Filter) {
    let filter = match filter {
        Filter::Bilinear => FilterType::Bilinear,
        Filter::CatmullRom => FilterType::CatmullRom,
        Filter::SharpCubic => {
            let weight = |distance| Filter::SharpCubic.weight(distance);
            let custom = fast_image_resize::Filter::new("sharp cubic", weight, filter.support());
            FilterType::Custom(custom.expect("a positive support"))
        }
    };
    let ([left, right], [top, bottom]) = (across.part, down.part);
    let options = ResizeOptions::new().resize_alg(ResizeAlg::Convolution(filter));
    let options = options.crop(left, top, right - left, bottom - top);
    let source = TypedImageRef::<U8>::from_buffer(across.from as u32, down.from as u32, from);
    let target = TypedImage::from_buffer(across.to as u32, down.to as u32, to);
    let (source, mut target) = (source.expect("a plane"), target.expect("a plane"));
    RESIZER
        .with_borrow_mut(|resizer| resizer.resize_typed(&source, &mut target, &options))
        .expect("a rectangle within it");
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_part_at_any_size_is_scaled_as_the_library_scales_it() {
        let mut rng = fastrand::Rng::with_seed(1);
        for _ in 0..600 {
            let axes @ [across, down] = [(); 2].map(|()| {
                let from = rng.usize(8..300);
                let margins = [0.0, 2.0, rng.f64() * 3.0];
                let [before, after] = [(); 2].map(|()| rng.choice(margins).unwrap());
                let lengths =
                    [from - (before + after) as usize, rng.usize(8..300), rng.usize(16..60)];
                Axis { from, part: [before, from as f64 - after], to: rng.choice(lengths).unwrap() }
            });
            let filters = [Filter::Bilinear, Filter::CatmullRom, Filter::SharpCubic];
            let filter = rng.choice(filters).unwrap();
            // Hard edges between black and white make the largest sums.
            let is_white =
                |at: usize| (at % across.from / 7 + at / across.from / 11).is_multiple_of(3);
            let from =
                Vec::from_iter((0..across.from * down.from).map(|at| 255 * u8::from(is_white(at))));
            let [ours, theirs] = [plane, portably].map(|scale| {
                let mut to = vec![0; across.to * down.to];
                scale(&from, &mut to, axes, filter);
                to
            });
            let errors =
                ours.iter().zip(&theirs).map(|(one, other)| usize::from(one.abs_diff(*other)));
            assert!(errors.clone().all(|error| error <= 10), "{axes:?} {filter:?}");
            assert!(errors.sum::<usize>() <= 2 * ours.len(), "{axes:?} {filter:?}");
        }
    }
}
