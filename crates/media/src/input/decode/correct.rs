//! Makes a decoded picture of H.264, and its description, what they would be had ffmpeg followed the stream.

use std::io::Read;

use super::coded_copy::{CodedCopy, Correction};
use super::description::{ColourTags, Description};
use crate::input::demux::{ColourStatement, Orientation};
use crate::{Error, Size};

/// Corrects the description of the next picture. If its samples may need correcting too, it reads them
/// `from` the decoder and returns them. Otherwise it returns none.
pub fn picture(
    coded: &mut CodedCopy,
    time_s: f64,
    said: &mut Description,
    mut from: impl Read,
) -> Result<Vec<u8>, Error> {
    let mut samples = Vec::new();
    if coded.has_orientation(said.is_key) {
        from.read_to_end(&mut samples)?;
    }
    let correction = coded.correction(time_s, said);
    if correction.colours.is_some() {
        said.colours = ColourTags::unstated();
    }
    if correction.has_stale_range(said) || correction.is_turned_wrongly(said) {
        from.read_to_end(&mut samples)?;
        correction.mend(said, &mut samples)?;
    }
    Ok(samples)
}

impl Correction {
    /// Corrects a picture of `yuv420p` or `yuv420p10le`, and the shape in its description.
    fn mend(&self, said: &mut Description, samples: &mut Vec<u8>) -> Result<(), Error> {
        let size = said.shape.size;
        let sample_bytes = match samples.len() / (size.area() + 2 * size.of_plane(1).area()).max(1)
        {
            bytes @ (1 | 2) => bytes,
            // The converter refuses it.
            _ => return Ok(()),
        };
        if self.has_stale_range(said) {
            widen_range(samples, size, sample_bytes);
        }
        if !self.is_turned_wrongly(said) {
            return Ok(());
        }
        let mut turn = |flips, quarters| {
            let shape = &mut said.shape;
            *samples = turned(samples, shape.size, sample_bytes, flips, quarters);
            if quarters % 2 == 1 {
                shape.size = Size { width: shape.size.height, height: shape.size.width };
                shape.pixel_aspect = shape.pixel_aspect.recip();
            }
        };
        if let Some(applied) = self.applied_orientation {
            turn([false; 2], (4 - quarter_turns(applied)?) % 4);
            turn(applied.flips, 0);
        }
        if let Some(stated) = self.orientation {
            turn(stated.flips, quarter_turns(stated)?);
        }
        Ok(())
    }

    fn has_stale_range(&self, said: &Description) -> bool {
        said.is_full_range && self.colours == Some(ColourStatement::Nothing)
    }

    fn is_turned_wrongly(&self, said: &Description) -> bool {
        !said.is_turned && self.orientation != self.applied_orientation
    }
}

fn quarter_turns(orientation: Orientation) -> Result<u8, Error> {
    let refusal = "it is rotated by other than a right angle: send it upright";
    orientation.quarter_turns().ok_or_else(|| Error::Unreadable(refusal.into()))
}

/// Undoes the conversion to the limited range of samples that were in that range already.
fn widen_range(samples: &mut [u8], size: Size, sample_bytes: usize) {
    let unit = if sample_bytes == 1 { 1.0 } else { 4.0 };
    let (brightness, colour) = samples.split_at_mut(size.area() * sample_bytes);
    for (plane, from, to, span) in [(brightness, 16.0, 0.0, 219.0), (colour, 128.0, 128.0, 224.0)] {
        let table: [u16; 1024] = std::array::from_fn(|narrow| {
            let wide = (narrow as f32 / unit - from) * 255.0 / span + to;
            (wide.clamp(0.0, 255.0) * unit).round() as u16
        });
        if sample_bytes == 1 {
            plane.iter_mut().for_each(|it| *it = table[usize::from(*it)] as u8);
        } else {
            for sample in plane.as_chunks_mut::<2>().0 {
                *sample = table[usize::from(u16::from_le_bytes(*sample)) % 1024].to_le_bytes();
            }
        }
    }
}

/// A picture after it has been flipped across and down, and then turned anticlockwise by `quarters`.
fn turned(
    samples: &[u8],
    size: Size,
    sample_bytes: usize,
    flips: [bool; 2],
    quarters: u8,
) -> Vec<u8> {
    let mut upright = Vec::with_capacity(samples.len());
    for Size { width, height } in (0..3).map(|plane| size.of_plane(plane)) {
        let (plane, right, bottom) = (&samples[upright.len()..], width - 1, height - 1);
        let (columns, rows) = if quarters % 2 == 1 { (height, width) } else { (width, height) };
        for (row, column) in (0..rows).flat_map(|row| (0..columns).map(move |it| (row, it))) {
            let (x, y) = match quarters {
                0 => (column, row),
                1 => (right - row, column),
                2 => (right - column, bottom - row),
                _ => (row, bottom - column),
            };
            let (x, y) =
                (if flips[0] { right - x } else { x }, if flips[1] { bottom - y } else { y });
            upright.extend(&plane[(y * width + x) * sample_bytes..][..sample_bytes]);
        }
    }
    upright
}
