//! OpenH264, set up for temporal layers at a quantiser chosen frame by frame.
//!
//! The safe wrapper offers neither, so the encoder is driven through the C interface. That is
//! sound because [`OpenH264`] owns its instance, uses it only through `&mut self`, checks each
//! picture's size before lending it, and copies the output before the next call overwrites it.
#![allow(unsafe_code)]

use std::ffi::c_int;
use std::ptr::null_mut;

use openh264::formats::YUVSource;
use openh264_sys2::{self as sys, API, DynamicAPI, ISVCEncoder, ISVCEncoderVtbl, SEncParamExt};

use panorelay_proto::unit::Frame;

use super::frame_numbers;
use super::interface::{Coded, Encoder, Layers, MAX_QP, gather, mse_of};
use crate::{Error, Picture, Size};

// Built without that header, OpenH264 writes past its buffer on a noisy picture.
const _: () = assert!(
    matches!(option_env!("HOST_CXXFLAGS"), Some(flags) if matches!(flags.as_bytes().first_chunk(), Some(b"-include openh264_buffers.h"))),
    "build from the project's folder, so that cargo reads .cargo/config.toml: clone it, and run `make install`"
);

/// BT.709, as H.264 numbers primaries, transfer curves and matrices.
const BT709: u8 = 1;
/// The error is measured in one of so many pictures. It is odd, so that each temporal layer has its turn.
const MEASURED_EVERY: Frame = 7;

/// One track's encoder. It turns every picture into exactly one access unit.
pub(super) struct OpenH264 {
    instance: *mut ISVCEncoder,
    params: Box<SEncParamExt>,
    output: Box<sys::SFrameBSInfo>,
    size: Size,
    layers: Layers,
    /// How many keyframes it has made, which is how OpenH264 names the last.
    keyframes: u16,
    /// Whether its keyframes are long-term references.
    is_long_term: bool,
    /// The last error that was measured in each temporal layer.
    layer_mse: Vec<f64>,
}

// SAFETY: an instance has no threads of its own and keeps nothing in thread-local storage.
unsafe impl Send for OpenH264 {}

/// Calls a method of the instance, and turns its status into a result.
macro_rules! call {
    ($encoder:expr, $method:ident $(, $argument:expr)*) => {{
        let instance: *mut ISVCEncoder = $encoder.instance;
        // SAFETY: the instance is alive, and every pointer passed is to a live value of the type
        // that the method expects.
        let status = unsafe {
            let methods: &ISVCEncoderVtbl = &**instance;
            methods.$method.expect("OpenH264 has every method")(instance $(, $argument)*)
        };
        checked(stringify!($method), status)
    }};
}

fn checked(method: &str, status: c_int) -> Result<(), Error> {
    if status == 0 { Ok(()) } else { Err(Error::Codec(format!("{method} returned {status}"))) }
}

impl OpenH264 {
    pub fn new(size: Size, fps: f64, layers: Layers, is_long_term: bool) -> Result<Self, Error> {
        let mut instance = null_mut();
        // SAFETY: it only writes the pointer.
        let status = unsafe { DynamicAPI::from_source().WelsCreateSVCEncoder(&raw mut instance) };
        checked("WelsCreateSVCEncoder", status)?;
        let mut encoder = Self {
            instance,
            params: Box::default(),
            output: Box::default(),
            size,
            layers,
            keyframes: 0,
            is_long_term,
            layer_mse: Vec::new(),
        };
        let mut quiet = sys::WELS_LOG_QUIET;
        call!(encoder, SetOption, sys::ENCODER_OPTION_TRACE_LEVEL, (&raw mut quiet).cast())?;
        call!(encoder, GetDefaultParams, &raw mut *encoder.params)?;
        configure(&mut encoder.params, size, fps as f32, layers, is_long_term);
        call!(encoder, InitializeExt, &raw const *encoder.params)?;
        Ok(encoder)
    }
}

impl Encoder for OpenH264 {
    fn encode(&mut self, picture: &Picture, nth: Frame, qp: f64) -> Result<Coded, Error> {
        assert_eq!(picture.size(), self.size);
        let layer = self.layers.of(nth);
        // OpenH264 takes the highest layer's quantiser, and makes each lower layer finer by this.
        let cascade = self.layers.0 - 1 - layer + if layer == 0 { 2 } else { 0 };
        let quantiser = qp.round().clamp(1.0, MAX_QP) as u8 + cascade;
        // Setting an option asks the CPU for its features, which is slow in a virtual machine.
        if self.params.sSpatialLayers[0].iDLayerQp != c_int::from(quantiser) {
            self.params.sSpatialLayers[0].iDLayerQp = quantiser.into();
            let params = (&raw mut *self.params).cast();
            call!(self, SetOption, sys::ENCODER_OPTION_SVC_ENCODE_PARAM_EXT, params)?;
        }
        if nth == 0 {
            call!(self, ForceIntraFrame, true)?;
            self.keyframes = self.keyframes.wrapping_add(1);
        }
        let [y, u, v] = picture.planes().map(|plane| plane.as_ptr().cast_mut());
        let (width, height) = (self.size.width as c_int, self.size.height as c_int);
        let source = sys::SSourcePicture {
            iColorFormat: sys::videoFormatI420 as c_int,
            iStride: [width, width / 2, width / 2, 0],
            pData: [y, u, v, null_mut()],
            iPicWidth: width,
            iPicHeight: height,
            bPsnrY: nth.is_multiple_of(MEASURED_EVERY),
            ..Default::default()
        };
        call!(self, EncodeFrame, &raw const source, &raw mut *self.output)?;

        let parts = &self.output.sLayerInfo[..self.output.iLayerNum as usize];
        let kind = if nth == 0 { sys::videoFrameTypeIDR } else { sys::videoFrameTypeP };
        if self.output.eFrameType != kind || parts.last().is_none_or(|it| it.uiTemporalId != layer)
        {
            return Err(Error::Codec("the encoder left its reference structure".into()));
        }
        let mut bytes = Vec::with_capacity(self.output.iFrameSizeInBytes as usize);
        for unit in parts.iter().flat_map(nal_units) {
            match self.is_long_term {
                true => {
                    frame_numbers::shorten(unit, &mut bytes).map_err(|why| Error::Codec(why.0))?
                }
                false => bytes.extend(unit),
            }
        }
        if source.bPsnrY {
            let mse = mse_of(parts[parts.len() - 1].rPsnr[0].into());
            self.layer_mse.resize(self.layers.0.into(), mse);
            self.layer_mse[usize::from(layer)] = mse;
        }
        Ok(Coded { bytes, mse: self.layer_mse[usize::from(layer)] })
    }

    fn refresh(&mut self) -> Result<(), Error> {
        // OpenH264 does this for a decoder that says that it has lost all since the keyframe.
        let mut request = sys::SLTRRecoverRequest {
            uiFeedbackType: sys::LTR_RECOVERY_REQUEST as _,
            uiIDRPicId: self.keyframes.into(),
            iCurrentFrameNum: -1,
            ..Default::default()
        };
        call!(self, SetOption, sys::ENCODER_LTR_RECOVERY_REQUEST, (&raw mut request).cast())
    }
}

impl Drop for OpenH264 {
    fn drop(&mut self) {
        // SAFETY: the instance is alive, and is not used again.
        unsafe { DynamicAPI::from_source().WelsDestroySVCEncoder(self.instance) }
    }
}

/// The NAL units in a part of the encoder's latest output.
fn nal_units(part: &sys::SLayerBSInfo) -> impl Iterator<Item = &[u8]> {
    // SAFETY: a part lists the lengths of its NAL units, which lie together in its buffer.
    let (lengths, mut bytes) = unsafe {
        let lengths = std::slice::from_raw_parts(part.pNalLengthInByte, part.iNalCount as usize);
        (lengths, std::slice::from_raw_parts(part.pBsBuf, lengths.iter().sum::<c_int>() as usize))
    };
    lengths.iter().map_while(move |&len| bytes.split_off(..len as usize))
}

fn configure(params: &mut SEncParamExt, size: Size, fps: f32, layers: Layers, is_long_term: bool) {
    (params.iPicWidth, params.iPicHeight) = (size.width as c_int, size.height as c_int);
    params.fMaxFrameRate = fps;
    params.iTemporalLayerNum = layers.0.into();
    params.iMultipleThreadIdc = 1;
    params.iEntropyCodingModeFlag = 1;
    params.eSpsPpsIdStrategy = sys::CONSTANT_ID;
    // Keyframes, quantisers and which frames exist are all decided outside.
    params.iRCMode = sys::RC_OFF_MODE;
    params.uiIntraPeriod = 0;
    params.bEnableFrameSkip = false;
    params.bEnableSceneChangeDetect = false;
    params.bEnableAdaptiveQuant = false;
    params.bEnableBackgroundDetection = false;
    params.bEnableLongTermReference = is_long_term;
    // No later frame is to take the keyframe's place.
    params.iLtrMarkPeriod = u32::MAX;
    let layer = &mut params.sSpatialLayers[0];
    (layer.iVideoWidth, layer.iVideoHeight) = (params.iPicWidth, params.iPicHeight);
    layer.fFrameRate = fps;
    layer.uiProfileIdc = sys::PRO_HIGH;
    (layer.bVideoSignalTypePresent, layer.bColorDescriptionPresent) = (true, true);
    (layer.uiColorPrimaries, layer.uiTransferCharacteristics) = (BT709, BT709);
    layer.uiColorMatrix = BT709;
}

/// The unit's picture, if it has one.
pub(super) fn decode(
    decoder: &mut openh264::decoder::Decoder,
    unit: &[u8],
) -> Result<Option<Picture>, Error> {
    let Some(decoded) = decoder.decode(unit)? else { return Ok(None) };
    let ((width, height), strides) = (decoded.dimensions(), decoded.strides());
    let planes = [(decoded.y(), strides.0), (decoded.u(), strides.1), (decoded.v(), strides.2)];
    Ok(Some(gather(Size { width, height }, planes)))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Codec, Decoder};

    /// Waves that zoom and drift by `speed` pixels a frame, and a still square of noise that is new in each.
    fn moving(size: Size, frame: Frame, speed: f32, noisy_side: usize) -> Picture {
        let (mut picture, mut random) =
            (Picture::new(size), fastrand::Rng::with_seed(frame.into()));
        let (shift, zoom) = (speed * frame as f32, 1.0 + frame as f32 / 300.0);
        for (plane, samples) in picture.planes_mut().into_iter().enumerate() {
            let width = size.of_plane(plane).width;
            for (at, sample) in samples.iter_mut().enumerate() {
                let place = [at % width, at / width].map(|it| it * size.width / width);
                let [x, y] = [(place[0], shift), (place[1], -0.6 * shift)]
                    .map(|it| it.0 as f32 * zoom + it.1);
                let wave = (x / 5.0 + (y / 9.0).sin()).sin() + (y / 4.0 + (x / 13.0).cos()).sin();
                let is_noisy = place.iter().all(|it| (20..20 + noisy_side).contains(it));
                *sample = if is_noisy { random.u8(..) } else { (128.0 + 50.0 * wave) as u8 };
            }
        }
        picture
    }

    #[test]
    fn a_decoder_gets_the_very_pictures_that_the_encoder_predicts_from() {
        for size in [[160, 96], [128, 64], [16, 80], [80, 16]].map(Size::from) {
            for (qp, speed) in [(2.0, 0.3), (14.0, -7.0), (27.0, 1.7), (38.0, 40.0), (51.0, -2.0)] {
                let mut encoder = OpenH264::new(size, 30.0, Layers(1), false).unwrap();
                let mut decoder = Decoder::new(Codec::H264).unwrap();
                for nth in 0..=4 * MEASURED_EVERY {
                    let picture = moving(size, nth, speed, 25);
                    let coded = encoder.encode(&picture, nth, qp).unwrap();
                    let mse = decoder.decode(&coded.bytes).unwrap().mse(&picture);
                    let is_same = (coded.mse - mse).abs() <= 1e-4 * mse.max(1.0);
                    assert!(
                        is_same || nth % MEASURED_EVERY > 0,
                        "{size} {qp} {nth}: {mse} {}",
                        coded.mse
                    );
                }
            }
        }
    }

    #[test]
    fn motion_is_followed_to_a_fraction_of_a_pixel() {
        let size = Size::from([320, 320]);
        for speed in [0.4, 1.3, 2.6] {
            let mut encoder = OpenH264::new(size, 30.0, Layers(3), false).unwrap();
            let encode = |nth| encoder.encode(&moving(size, nth, speed, 0), nth, 30.0).unwrap();
            let bytes = Vec::from_iter((0..17).map(encode).map(|it| it.bytes.len()));
            assert!(bytes[1..].iter().sum::<usize>() < 2 * bytes[0], "{speed}: {bytes:?}");
        }
    }
}
