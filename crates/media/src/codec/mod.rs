//! Video codecs behind one interface. All policy is outside: an encoder is told each frame's place
//! among the temporal layers and its quantiser, and makes exactly one unit of it.

mod av1;
mod h264;

use std::fmt;
use std::str::FromStr;

use panorelay_proto::take::Take;
use panorelay_proto::unit::Frame;

use crate::{Error, Picture, Size};

/// The coarsest quantiser. All quantisers here are on H.264's scale, where 6 more doubles the step.
pub const MAX_QP: f64 = 51.0;

/// A video format that a camera can send.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Codec {
    /// H.264 High profile in Annex B, by OpenH264. Every browser decodes it.
    #[default]
    H264,
    /// AV1 Main profile as low-overhead OBUs, by libaom: a better picture, for several times the CPU.
    Av1,
}

impl Codec {
    /// The codec of a take's units.
    pub fn of(take: &Take) -> Result<Self, Error> {
        let name = &take.pictures.as_ref().ok_or(Error::NoPictures)?.codec;
        match name.split('.').next() {
            Some("avc1") => Ok(Self::H264),
            Some("av01") => Ok(Self::Av1),
            _ => Err(Error::Codec(format!("there is no decoder for {name}"))),
        }
    }

    /// Its WebCodecs string, at a level that covers 4096x2304. Each keyframe states the lower level
    /// that its own track needs.
    pub fn webcodecs_name(self) -> &'static str {
        match self {
            Self::H264 => "avc1.640034",
            Self::Av1 => "av01.0.13M.08",
        }
    }

    /// The most temporal layers that its tracks may have.
    pub fn max_layers(self) -> Layers {
        match self {
            // OpenH264 can make four, but WebKitGTK fails on their chains.
            Self::H264 => Layers(3),
            Self::Av1 => Layers(8),
        }
    }

    /// An encoder for pictures of one size.
    pub fn encoder(self, size: Size, fps: f64, layers: Layers) -> Result<Box<dyn Encoder>, Error> {
        Ok(match self {
            Self::H264 => Box::new(h264::OpenH264::new(size, fps, layers)?),
            Self::Av1 => Box::new(av1::Aom::new(size, fps, layers)?),
        })
    }
}

impl fmt::Display for Codec {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        out.write_str(match self {
            Self::H264 => "h264",
            Self::Av1 => "av1",
        })
    }
}

impl FromStr for Codec {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let mut codecs = [Self::H264, Self::Av1].into_iter();
        codecs.find(|codec| codec.to_string() == text).ok_or("expected h264 or av1")
    }
}

/// So many dyadic temporal layers, as in WebRTC's `L1T3`: each layer doubles the frame rate, and a
/// frame is predicted from the latest one of a lower layer, or for layer 0 from the last of layer 0.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Layers(pub u8);

impl Layers {
    /// Frames from one frame of layer 0 to the next.
    pub fn period(self) -> Frame {
        1 << (self.0 - 1)
    }

    /// How many frames before the `nth` after a keyframe its parent lies.
    pub fn distance(self, nth: Frame) -> Frame {
        1 << (nth | self.period()).trailing_zeros()
    }

    /// The layer of the `nth` frame after a keyframe.
    pub fn of(self, nth: Frame) -> u8 {
        (self.period() / self.distance(nth)).ilog2() as u8
    }
}

/// One encoded picture.
pub struct Coded {
    /// The unit's bytes.
    pub bytes: Vec<u8>,
    /// The mean squared error of its luma against the picture that was given.
    pub mse: f64,
}

/// One track's encoder, for one size and one number of layers.
pub trait Encoder: Send {
    /// Encodes the picture that comes `nth` after the last keyframe; with 0, a keyframe, which may
    /// be asked for at any time. The unit depends on its chain under [`Layers`] and on nothing else.
    fn encode(&mut self, picture: &Picture, nth: Frame, qp: f64) -> Result<Coded, Error>;
}

/// One track's decoder. The size may change at any keyframe.
pub struct Decoder(Inner);

enum Inner {
    H264(openh264::decoder::Decoder),
    Av1(av1::AomDecoder),
}

impl Decoder {
    /// A decoder that waits for a keyframe.
    pub fn new(codec: Codec) -> Result<Self, Error> {
        Ok(Self(match codec {
            Codec::H264 => Inner::H264(openh264::decoder::Decoder::new()?),
            Codec::Av1 => Inner::Av1(av1::AomDecoder::new()?),
        }))
    }

    /// Decodes a unit whose parent it has decoded.
    pub fn decode(&mut self, unit: &[u8]) -> Result<Picture, Error> {
        let picture = match &mut self.0 {
            Inner::H264(decoder) => h264::decode(decoder, unit)?,
            Inner::Av1(decoder) => decoder.decode(unit)?,
        };
        picture.ok_or(Error::Codec("a unit held no picture".into()))
    }
}

/// A picture from three planes whose rows lie so many bytes apart.
fn gather(size: Size, planes: [(&[u8], usize); 3]) -> Picture {
    let mut picture = Picture::new(size);
    for (plane, (to, (from, stride))) in picture.planes_mut().into_iter().zip(planes).enumerate() {
        let width = size.of_plane(plane).width;
        for (to, from) in to.chunks_mut(width).zip(from.chunks(stride)) {
            to.copy_from_slice(&from[..width]);
        }
    }
    picture
}

/// The mean squared error of 8-bit samples that have this peak signal-to-noise ratio.
fn mse_of(psnr_db: f64) -> f64 {
    255.0 * 255.0 / 10_f64.powf(psnr_db / 10.0)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn three_layers_are_as_in_l1t3() {
        assert_eq!([1, 2, 3, 4, 5, 8].map(|nth| Layers(3).of(nth)), [2, 1, 2, 0, 2, 0]);
        assert_eq!([1, 2, 3, 4, 5, 8].map(|nth| Layers(3).distance(nth)), [1, 2, 1, 4, 1, 4]);
    }
}
