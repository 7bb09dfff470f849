//! OpenH264, set up for three temporal layers at a quantiser chosen frame by frame.
//!
//! The safe wrapper offers neither, so the encoder is driven through the C interface. That is
//! sound because [`Encoder`] owns its instance, uses it only through `&mut self`, checks each
//! picture's size before lending it, and copies the output before the next call overwrites it.
#![allow(unsafe_code)]

use std::ffi::c_int;
use std::ptr::null_mut;

use openh264::formats::YUVSource;
use openh264_sys2::{self as sys, API, DynamicAPI, ISVCEncoder, ISVCEncoderVtbl, SEncParamExt};

use crate::{Error, Picture, Size};

/// How many temporal layers a track has.
const LAYERS: u8 = 3;
/// The quantiser at which the lowest layer has H.264's coarsest, 51.
pub(crate) const COARSEST: u8 = 55;
/// BT.709, as H.264 numbers primaries, transfer curves and matrices.
const BT709: u8 = 1;

/// One track's encoder. It turns every picture into exactly one access unit.
pub(crate) struct Encoder {
    instance: *mut ISVCEncoder,
    params: Box<SEncParamExt>,
    output: Box<sys::SFrameBSInfo>,
    size: Size,
}

// SAFETY: an instance has no threads of its own and keeps nothing in thread-local storage.
unsafe impl Send for Encoder {}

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

impl Encoder {
    pub fn new(size: Size, fps: f64) -> Result<Self, Error> {
        let mut instance = null_mut();
        // SAFETY: it only writes the pointer.
        let status = unsafe { DynamicAPI::from_source().WelsCreateSVCEncoder(&raw mut instance) };
        checked("WelsCreateSVCEncoder", status)?;
        let mut encoder = Self { instance, params: Box::default(), output: Box::default(), size };
        let mut quiet = sys::WELS_LOG_QUIET;
        call!(encoder, SetOption, sys::ENCODER_OPTION_TRACE_LEVEL, (&raw mut quiet).cast())?;
        call!(encoder, GetDefaultParams, &raw mut *encoder.params)?;
        configure(&mut encoder.params, size, fps as f32);
        call!(encoder, InitializeExt, &raw const *encoder.params)?;
        Ok(encoder)
    }

    /// Encodes the picture that comes `since_keyframe` frames after the last keyframe; with 0, a
    /// keyframe. Fails if the encoder made any other kind of frame than [`layer`] says.
    ///
    /// `quantiser` is the highest layer's. OpenH264 makes the next 1 finer, and the lowest 4.
    pub fn encode(
        &mut self,
        picture: &Picture,
        since_keyframe: u32,
        quantiser: u8,
    ) -> Result<Vec<u8>, Error> {
        assert_eq!(picture.size(), self.size);
        let layer = layer(since_keyframe);
        // Setting an option asks the CPU for its features, which is slow in a virtual machine.
        if self.params.sSpatialLayers[0].iDLayerQp != c_int::from(quantiser) {
            self.params.sSpatialLayers[0].iDLayerQp = quantiser.into();
            let params = (&raw mut *self.params).cast();
            call!(self, SetOption, sys::ENCODER_OPTION_SVC_ENCODE_PARAM_EXT, params)?;
        }
        if since_keyframe == 0 {
            call!(self, ForceIntraFrame, true)?;
        }
        let [y, u, v] = picture.planes().map(|plane| plane.as_ptr().cast_mut());
        let (width, height) = (self.size.width as c_int, self.size.height as c_int);
        let source = sys::SSourcePicture {
            iColorFormat: sys::videoFormatI420 as c_int,
            iStride: [width, width / 2, width / 2, 0],
            pData: [y, u, v, null_mut()],
            iPicWidth: width,
            iPicHeight: height,
            ..Default::default()
        };
        call!(self, EncodeFrame, &raw const source, &raw mut *self.output)?;

        let parts = &self.output.sLayerInfo[..self.output.iLayerNum as usize];
        let kind = if since_keyframe == 0 { sys::videoFrameTypeIDR } else { sys::videoFrameTypeP };
        if self.output.eFrameType != kind || parts.last().is_none_or(|it| it.uiTemporalId != layer)
        {
            return Err(Error::Codec("the encoder left its reference structure".into()));
        }
        // SAFETY: each part lists the lengths of its NAL units, which lie together in its buffer.
        let bytes = parts.iter().map(|part| unsafe {
            let lengths =
                std::slice::from_raw_parts(part.pNalLengthInByte, part.iNalCount as usize);
            std::slice::from_raw_parts(part.pBsBuf, lengths.iter().sum::<c_int>() as usize)
        });
        Ok(bytes.collect::<Vec<_>>().concat())
    }
}

impl Drop for Encoder {
    fn drop(&mut self) {
        // SAFETY: the instance is alive, and is not used again.
        unsafe { DynamicAPI::from_source().WelsDestroySVCEncoder(self.instance) }
    }
}

/// The temporal layer of a frame: 0 for every fourth, 1 half way between, 2 for the rest.
pub(crate) fn layer(since_keyframe: u32) -> u8 {
    [0, 2, 1, 2][since_keyframe as usize % 4]
}

/// How many frames before a frame of this layer its parent lies.
pub(crate) fn reach(layer: u8) -> u32 {
    4 >> layer
}

fn configure(params: &mut SEncParamExt, size: Size, fps: f32) {
    (params.iPicWidth, params.iPicHeight) = (size.width as c_int, size.height as c_int);
    params.fMaxFrameRate = fps;
    params.iTemporalLayerNum = LAYERS.into();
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
    let layer = &mut params.sSpatialLayers[0];
    (layer.iVideoWidth, layer.iVideoHeight) = (params.iPicWidth, params.iPicHeight);
    layer.fFrameRate = fps;
    layer.uiProfileIdc = sys::PRO_HIGH;
    (layer.bVideoSignalTypePresent, layer.bColorDescriptionPresent) = (true, true);
    (layer.uiColorPrimaries, layer.uiTransferCharacteristics) = (BT709, BT709);
    layer.uiColorMatrix = BT709;
}

/// One track's decoder.
pub struct Decoder(openh264::decoder::Decoder);

impl Decoder {
    /// A decoder that waits for a keyframe.
    pub fn new() -> Result<Self, Error> {
        Ok(Self(openh264::decoder::Decoder::new()?))
    }

    /// Decodes a unit whose parent it has decoded.
    pub fn decode(&mut self, unit: &[u8]) -> Result<Picture, Error> {
        let decoded = self.0.decode(unit)?.ok_or(Error::Codec("a unit held no picture".into()))?;
        let ((width, height), strides) = (decoded.dimensions(), decoded.strides());
        let size = Size { width, height };
        let mut picture = Picture::new(size);
        let from = [(decoded.y(), strides.0), (decoded.u(), strides.1), (decoded.v(), strides.2)];
        for (plane, (to, (from, stride))) in picture.planes_mut().into_iter().zip(from).enumerate()
        {
            let width = size.of_plane(plane).width;
            for (to, from) in to.chunks_mut(width).zip(from.chunks(stride)) {
                to.copy_from_slice(&from[..width]);
            }
        }
        Ok(picture)
    }
}
