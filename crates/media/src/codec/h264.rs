//! OpenH264: the decoder, and the encoder for processors that cannot run ours. It is set up for temporal
//! layers at a quantiser chosen frame by frame.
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
use super::interface::{Coded, Encoder, LayerErrors, Layers, MAX_QP, gather, mse_of};
use crate::{Error, Picture, Size};

// Built without that header, OpenH264 writes past its buffer on a noisy picture.
const _: () = assert!(
    matches!(option_env!("HOST_CXXFLAGS"), Some(flags) if matches!(flags.as_bytes().first_chunk(), Some(b"-include openh264_buffers.h"))),
    "build from the project's folder, so that cargo reads .cargo/config.toml: clone it, and run `make install`"
);

/// BT.709, as H.264 numbers primaries, transfer curves and matrices.
const BT709: u8 = 1;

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
    errors: LayerErrors,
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
            errors: LayerErrors::default(),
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
            bPsnrY: LayerErrors::is_measured(nth),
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
        let mse = source.bPsnrY.then(|| mse_of(parts[parts.len() - 1].rPsnr[0].into()));
        Ok(Coded { bytes, mse: self.errors.latest(self.layers, nth, mse) })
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
