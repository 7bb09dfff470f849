//! How large a stream can be tiled on the cores that are free.

use panorelay_media::Size;

use crate::params::params;

/// Narrowed widths are multiples of this, which the usual layouts divide evenly.
const WIDTH_STEP: usize = 96;
/// The narrowest that a running call is tiled at.
const LEAST_WIDTH: usize = 4 * WIDTH_STEP;
/// Beyond one core, tiling grows with this power of the pixels, as bitrates do: larger pictures have less
/// detail in each. See journal/tiler-cpu.md.
const TILING_EXPONENT: f64 = 0.75;

/// What a stream is given.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Grant {
    /// Pixels around the horizon.
    pub width: usize,
    /// Frames a second.
    pub fps: f64,
    /// The cores that decoding and tiling it take.
    pub cores: f64,
}

/// The rate that a stream is published at: its own, or a whole fraction of it.
fn frame_rate(input_fps: f64) -> f64 {
    input_fps / (input_fps / params().max_fps).ceil()
}

/// The cores that decoding a stream takes, and converting its pictures.
pub fn decoding_cores(input: Size, input_fps: f64, is_converted: bool) -> f64 {
    let converted = if is_converted { input.area() as f64 * frame_rate(input_fps) } else { 0.0 };
    input.area() as f64 * input_fps / params().decoded_pixel_rate
        + converted / params().converted_pixel_rate
}

/// The largest grant, up to `max_width`, that fits `free_cores`. The error is for people. A stream that
/// `is_running` is never refused: one that has become faster is narrowed further, to lose no picture.
pub fn grant(
    input: Size,
    input_fps: f64,
    is_converted: bool,
    max_width: usize,
    free_cores: f64,
    is_running: bool,
) -> Result<Grant, String> {
    let fps = frame_rate(input_fps);
    let decoding = decoding_cores(input, input_fps, is_converted);
    let cost = |width: usize| {
        let tiling = (width * width / 2) as f64 * fps / params().tiled_pixel_rate;
        decoding + tiling.min(tiling.powf(TILING_EXPONENT))
    };
    let widest = input.width.min(max_width);
    let usual = widest.min(params().min_width as usize);
    let narrowest = if is_running { usual.min(LEAST_WIDTH) } else { usual };
    let is_step = |width: &usize| width.is_multiple_of(WIDTH_STEP) || *width == usual;
    let between = (narrowest..widest).rev().filter(is_step);
    let mut widths = [widest].into_iter().chain(between).chain([narrowest]);
    match widths.find(|&width| cost(width) <= free_cores) {
        Some(width) => Ok(Grant { width, fps, cores: cost(width) }),
        None if is_running => Ok(Grant { width: narrowest, fps, cores: free_cores }),
        None => Err(format!(
            "the server is too busy: {input} at {input_fps:.0} frames/s needs at least {:.1} cores, \
             and {:.1} are free",
            cost(narrowest),
            free_cores.max(0.0)
        )),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_stream_is_narrowed_to_the_free_cores_and_then_refused() {
        let given = |fps, free| {
            grant(Size { width: 3840, height: 1920 }, fps, false, usize::MAX, free, false)
        };
        assert!(matches!(given(30.0, 32.0), Ok(Grant { width: 3840, fps: 30.0, .. })));
        assert!(matches!(given(60.0, 32.0), Ok(Grant { width: 3840, fps: 30.0, .. })));
        assert!(matches!(given(30.0, 4.0), Ok(Grant { width: 1281..3840, cores: 3.5..=4.0, .. })));
        assert!(given(30.0, 1.0).unwrap_err().contains("and 1.0 are free"));
    }

    #[test]
    fn all_of_8k_fits_24_cores_unless_its_colours_must_be_converted() {
        let size = Size { width: 7680, height: 3840 };
        let given = |is_converted| grant(size, 30.0, is_converted, usize::MAX, 24.0, false);
        assert!(matches!(given(false), Ok(Grant { width: 7680, cores: ..18.0, .. })));
        assert!(matches!(given(true), Ok(Grant { width: 3840..7680, cores: 23.0..=24.0, .. })));
    }

    #[test]
    fn a_running_stream_is_narrowed_further_and_keeps_its_rate_and_its_cores() {
        let given =
            |free| grant(Size { width: 1920, height: 960 }, 30.0, false, usize::MAX, free, true);
        assert!(matches!(given(1.0), Ok(Grant { width: 385..1280, fps: 30.0, cores: ..=1.0 })));
        assert_eq!(given(0.1), Ok(Grant { width: 384, fps: 30.0, cores: 0.1 }));
    }
}
