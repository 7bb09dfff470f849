//! A short clip with known pictures, by which a browser checks its video decoders.
//!
//! A chain skips frame numbers, and a decoder is moved from track to track, and so from size to size.
//! Both conform, but ordinary streams do neither, so a hardware decoder may get them wrong.

use serde_json::{Value, json};

use crate::codec::Layers;
use crate::{Codec, Decoder, Error, Picture, Size};

const SIZES: [Size; 2] = [Size { width: 640, height: 640 }, Size { width: 480, height: 368 }];
/// With four temporal layers, if the codec has as many, the last frame's chain is 0, 8, 16, 20, 22, 23.
const FRAMES: u32 = 24;
const LAYERS: Layers = Layers(4);
const QP: f64 = 28.0;
/// The last picture's luma is given at so many points, across and down.
const SAMPLES: usize = 32;

/// The clip as JSON: the WebCodecs name of its codec, and tracks of different sizes. Each track has
/// its units, and `luma`, samples of its last picture at the middles of a grid, row by row.
pub fn test_clip(codec: Codec) -> Result<Value, Error> {
    let tracks = SIZES.map(|size| track(codec, size)).into_iter().collect::<Result<Vec<_>, _>>()?;
    Ok(json!({ "codec": codec.webcodecs_name(), "tracks": tracks }))
}

fn track(codec: Codec, size: Size) -> Result<Value, Error> {
    let layers = LAYERS.min(codec.max_layers());
    let mut encoder = codec.encoder(size, 30.0, layers)?;
    let mut decoder = Decoder::new(codec)?;
    let mut picture = Picture::new(size);
    let mut decoded = picture.clone();
    let mut units = Vec::new();
    for frame in 0..FRAMES {
        paint(&mut picture, frame as usize);
        let bytes = encoder.encode(&picture, frame, QP)?.bytes;
        decoded = decoder.decode(&bytes)?;
        let parent = frame.checked_sub(layers.distance(frame));
        units.push(json!({ "frame": frame, "parent": parent, "bytes": bytes }));
    }
    let middle = |cell: usize, of: usize| (2 * cell + 1) * of / (2 * SAMPLES);
    let mut luma = Vec::new();
    for row in 0..SAMPLES {
        let line = &decoded.planes()[0][middle(row, size.height) * size.width..];
        luma.extend((0..SAMPLES).map(|column| line[middle(column, size.width)]));
    }
    Ok(json!({ "units": units, "luma": luma }))
}

/// Grey squares of random shades that slide, so that a wrong reference frame puts them in the wrong place.
fn paint(picture: &mut Picture, frame: usize) {
    let width = picture.size().width;
    let [luma, ..] = picture.planes_mut();
    for (index, sample) in luma.iter_mut().enumerate() {
        let (column, row) = ((index % width + 2 * frame) / 12, (index / width + frame) / 12);
        let square = (row * 1000 + column) as u32;
        *sample = 64 + (square.wrapping_mul(square).wrapping_mul(2_654_435_761) >> 25) as u8;
    }
}
