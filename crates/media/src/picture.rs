//! Pictures in memory, and moving pixels between them.

use std::fmt;

use crate::scale::{self, Axis, Filter};

/// A width and a height in pixels.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Size {
    /// Across.
    pub width: usize,
    /// Down.
    pub height: usize,
}

impl Size {
    /// The longest side of any picture that is read: twice 8K.
    pub(crate) const MAX_SIDE: usize = 16_384;

    /// How many pixels.
    pub fn area(self) -> usize {
        self.width * self.height
    }

    /// This size scaled by a factor across and one down, to the nearest even pixel.
    pub(crate) fn scaled(self, [across, down]: [f64; 2]) -> Self {
        let side = |side: usize, scale: f64| (side as f64 * scale / 2.0).round() as usize * 2;
        Self { width: side(self.width, across), height: side(self.height, down) }
    }

    /// The top left corner and the size, in even pixels, of a rectangle whose left, top, right and
    /// bottom edge are given from 0 to 1.
    pub(crate) fn cell(self, [left, top, right, bottom]: [f64; 4]) -> ([usize; 2], Self) {
        let (start, end) = (self.scaled([left, top]), self.scaled([right, bottom]));
        let size = Self { width: end.width - start.width, height: end.height - start.height };
        ([start.width, start.height], size)
    }

    /// The size of one plane of a picture: colour has half the resolution of brightness.
    pub(crate) fn of_plane(self, plane: usize) -> Self {
        let step = if plane == 0 { 1 } else { 2 };
        Self { width: self.width.div_ceil(step), height: self.height.div_ceil(step) }
    }
}

impl From<[u16; 2]> for Size {
    fn from([width, height]: [u16; 2]) -> Self {
        Self { width: width.into(), height: height.into() }
    }
}

impl fmt::Display for Size {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(out, "{}x{}", self.width, self.height)
    }
}

/// Moves `share` 256ths of the way from one value to another.
#[inline(always)]
pub(crate) fn mix(from: i32, to: i32, share: i32) -> i32 {
    from + (((to - from) * share + 128) >> 8)
}

/// An 8-bit YUV 4:2:0 picture: BT.709, limited range.
#[derive(Clone, PartialEq, Eq)]
pub struct Picture {
    size: Size,
    bytes: Vec<u8>,
}

impl Picture {
    /// A grey picture.
    pub fn new(size: Size) -> Self {
        Self { size, bytes: vec![128; size.area() + 2 * size.of_plane(1).area()] }
    }

    /// Its size.
    pub fn size(&self) -> Size {
        self.size
    }

    /// The three planes, one after another: ffmpeg's `yuv420p`.
    pub fn bytes(&self) -> &[u8] {
        &self.bytes
    }

    /// The picture's bytes, to be filled.
    pub fn bytes_mut(&mut self) -> &mut [u8] {
        &mut self.bytes
    }

    /// Y, U and V.
    pub fn planes(&self) -> [&[u8]; 3] {
        let (y, colour) = self.bytes.split_at(self.size.area());
        let (u, v) = colour.split_at(colour.len() / 2);
        [y, u, v]
    }

    pub(crate) fn planes_mut(&mut self) -> [&mut [u8]; 3] {
        let (y, colour) = self.bytes.split_at_mut(self.size.area());
        let (u, v) = colour.split_at_mut(colour.len() / 2);
        [y, u, v]
    }

    /// Copies `part` into this picture, with its top left corner at an even pixel.
    pub fn paste(&mut self, part: &Picture, [left, top]: [usize; 2]) {
        let size = self.size;
        for (plane, (to, from)) in self.planes_mut().into_iter().zip(part.planes()).enumerate() {
            let (stride, part) = (size.of_plane(plane).width, part.size.of_plane(plane));
            let corner = Size { width: left, height: top }.of_plane(plane);
            let rows = to[corner.height * stride + corner.width..].chunks_mut(stride);
            for (to, from) in rows.zip(from.chunks(part.width)) {
                to[..part.width].copy_from_slice(from);
            }
        }
    }

    /// Fills this picture with the whole of another.
    pub fn scale_from(&mut self, from: &Picture) {
        self.cut_from(from, [0.0, 0.0], [1.0, 1.0]);
    }

    /// Fills this picture with a rectangle of another, given in fractions of that one's size.
    pub fn cut_from(&mut self, from: &Picture, [left, top]: [f64; 2], [right, bottom]: [f64; 2]) {
        self.resample(from, [left, top, right, bottom], Filter::CatmullRom, 3);
    }

    /// Fills this picture with a larger one, sharpened to make up for the bilinear filter with which
    /// a player enlarges it again.
    pub(crate) fn shrink_from(&mut self, from: &Picture) {
        self.resample(from, [0.0, 0.0, 1.0, 1.0], Filter::SharpCubic, 3);
    }

    /// The mean squared error of a rectangle's brightness, enlarged as a player does it, against the
    /// picture that the rectangle stands for.
    pub(crate) fn mse_as_drawn(&self, rect: [f64; 4], original: &Picture) -> f64 {
        let mut drawn = Picture::new(original.size);
        drawn.resample(self, rect, Filter::Bilinear, 1);
        drawn.mse(original)
    }

    /// Fills the first so many planes from the left, top, right and bottom edges of another picture.
    fn resample(&mut self, from: &Picture, rect: [f64; 4], filter: Filter, planes: usize) {
        let size = self.size;
        let planes = self.planes_mut().into_iter().zip(from.planes()).take(planes);
        for (plane, (to, bytes)) in planes.enumerate() {
            let (source, target) = (from.size.of_plane(plane), size.of_plane(plane));
            let axis = |from: usize, edges: [f64; 2], to| {
                // Rounding errors would turn a plain copy into a resampling.
                Axis { from, part: edges.map(|at| (at * from as f64 * 256.0).round() / 256.0), to }
            };
            let across = axis(source.width, [rect[0], rect[2]], target.width);
            let down = axis(source.height, [rect[1], rect[3]], target.height);
            scale::plane(bytes, to, [across, down], filter);
        }
    }

    /// The mean squared error of its brightness against another of its size.
    pub fn mse(&self, other: &Picture) -> f64 {
        // A row's error fits 32 bits, of which a vector holds twice as many.
        let of_row = |(own, others): (&[u8], &[u8])| {
            let squares = own.iter().zip(others).map(|(a, b)| u32::from(a.abs_diff(*b)).pow(2));
            u64::from(squares.fold(0, u32::wrapping_add))
        };
        let [own, others] = [self, other].map(|it| it.planes()[0].chunks(self.size.width));
        let error: u64 = own.zip(others).map(of_row).sum();
        error as f64 / self.size.area() as f64
    }

    /// The peak signal-to-noise ratio of its brightness against another of its size, in dB.
    pub fn psnr(&self, other: &Picture) -> f64 {
        10.0 * (255.0 * 255.0 / self.mse(other).max(1.0 / self.size.area() as f64)).log10()
    }
}

impl fmt::Debug for Picture {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(out, "Picture({})", self.size)
    }
}
