//! Video codecs behind one interface. All policy is outside: an encoder is told each frame's place
//! among the temporal layers and its quantiser, and makes exactly one unit of it.

mod av1;
mod frame_numbers;
mod h264;
#[cfg(test)]
mod h264_tests;
mod interface;
#[cfg(target_arch = "x86_64")]
mod own_h264;

use std::fmt;
use std::str::FromStr;

use panorelay_proto::take::Take;

pub use self::interface::{Coded, Encoder, Layers, MAX_QP};
use crate::{Error, Picture, Size};

/// A video format that a camera can send.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Codec {
    /// H.264 High profile in Annex B, by our own encoder, or without AVX2 by OpenH264. Every browser decodes it.
    #[default]
    H264,
    /// AV1 Main profile as low-overhead OBUs, by libaom: a better picture, for several times the CPU.
    Av1,
}

impl Codec {
    /// The codec of a take's units.
    pub fn of(take: &Take) -> Result<Self, Error> {
        let name = &take.coded_pictures().ok_or(Error::NoPictures)?.codec;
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
        self.encoder_with(size, fps, layers, false)
    }

    /// The same. If it `keeps_keyframe` as a long-term reference, it can make refresh frames.
    pub fn encoder_with(
        self,
        size: Size,
        fps: f64,
        layers: Layers,
        keeps_keyframe: bool,
    ) -> Result<Box<dyn Encoder>, Error> {
        #[cfg(target_arch = "x86_64")]
        if self == Self::H264
            && let Some(own) = own_h264::OwnH264::new(size, fps, layers, keeps_keyframe)
        {
            return Ok(Box::new(own));
        }
        Ok(match self {
            Self::H264 => Box::new(h264::OpenH264::new(size, fps, layers, keeps_keyframe)?),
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
        self.decode_within(unit, Size::MAX_SIDE.pow(2) / 2)
    }

    /// The same, if its picture has no more than so many pixels.
    pub(crate) fn decode_within(&mut self, unit: &[u8], area: usize) -> Result<Picture, Error> {
        let too_large = || Error::Codec("a unit's picture is too large".into());
        let picture = match &mut self.0 {
            Inner::H264(decoder) => h264::decode(decoder, unit)?,
            Inner::Av1(_) if av1::declared_area(unit)? > area => return Err(too_large()),
            Inner::Av1(decoder) => decoder.decode(unit)?,
        };
        let picture = picture.ok_or(Error::Codec("a unit held no picture".into()))?;
        (1..=area).contains(&picture.size().area()).then_some(picture).ok_or_else(too_large)
    }
}

#[cfg(test)]
pub(crate) mod tests {
    use super::*;

    /// Samples that are black or white at random, which no picture is dearer than.
    pub fn noise(size: Size, seed: u64) -> Picture {
        let (mut picture, mut state) = (Picture::new(size), seed);
        picture.bytes_mut().fill_with(|| {
            state = state.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1);
            (state >> 63) as u8 * 255
        });
        picture
    }

    #[test]
    fn a_picture_that_is_too_large_is_refused_by_its_header_wherever_that_is() {
        let unit = |side| {
            let size = Size { width: side, height: side };
            let mut encoder = Codec::Av1.encoder(size, 30.0, Layers(1)).unwrap();
            encoder.encode(&Picture::new(size), 0, 30.0).unwrap().bytes
        };
        let decode = |unit: &[u8]| Decoder::new(Codec::Av1).unwrap().decode_within(unit, 64 * 64);
        decode(&unit(64)).unwrap();
        let hidden = [unit(64), vec![0], unit(66), unit(64)].concat();
        assert!(decode(&hidden).unwrap_err().to_string().contains("too large"));
    }

    #[test]
    fn noise_at_the_finest_quantiser_is_encoded_and_decoded() {
        for codec in [Codec::H264, Codec::Av1] {
            for size in
                [(32, 16), (130, 66), (640, 480)].map(|(width, height)| Size { width, height })
            {
                let mut encoder = codec.encoder(size, 30.0, Layers(3)).unwrap();
                let mut decoder = Decoder::new(codec).unwrap();
                for nth in 0..5 {
                    let picture = noise(size, nth.into());
                    let coded = encoder.encode(&picture, nth, 0.0).unwrap();
                    assert!(coded.bytes.len() < 5 * picture.bytes().len());
                    let psnr = decoder.decode(&coded.bytes).unwrap().psnr(&picture);
                    // H.264's level leaves the largest about four bits a sample, of which it must use three.
                    let is_bound = codec == Codec::H264
                        && size.width == 640
                        && 8 * coded.bytes.len() > 3 * picture.bytes().len();
                    assert!(
                        psnr > if is_bound { 23.0 } else { 30.0 },
                        "{codec} at {size}: {psnr} dB"
                    );
                }
            }
        }
    }
}
