//! Reading a picture between its pixels, as a GPU does: bilinear, and clamped at the edges.

use panorelay_media::{Picture, Size};

/// One plane of a picture.
#[derive(Clone, Copy)]
pub(crate) struct Texture<'a> {
    samples: &'a [u8],
    size: Size,
}

impl<'a> Texture<'a> {
    /// Plane 0 is luma; 1 and 2 are chroma.
    pub fn of(picture: &'a Picture, plane: usize) -> Self {
        let (Size { width, height }, step) = (picture.size(), if plane == 0 { 1 } else { 2 });
        let size = Size { width: width.div_ceil(step), height: height.div_ceil(step) };
        Self { samples: picture.planes()[plane], size }
    }

    /// The value at a place, across and down from 0 to 1.
    #[inline(always)]
    pub fn at(&self, [across, down]: [f32; 2]) -> f32 {
        let between = |at: f32, of: i32| {
            let at = (at * of as f32 - 0.5).max(0.0);
            let first = (at as i32).min(of - 1);
            (first as usize, (first + 1).min(of - 1) as usize, at - first as f32)
        };
        let (left, right, rightward) = between(across, self.size.width as i32);
        let (top, bottom, downward) = between(down, self.size.height as i32);
        let row = |y: usize| {
            let row = &self.samples[y * self.size.width..];
            let (a, b) = (f32::from(row[left]), f32::from(row[right]));
            a + (b - a) * rightward
        };
        let upper = row(top);
        upper + (row(bottom) - upper) * downward
    }
}
