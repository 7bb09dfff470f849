//! libaom in real-time mode, with references and quantisers chosen frame by frame.
//!
//! Each temporal layer has a reference slot of its own, and a frame uses one reference, its
//! parent's slot. Order hints are off. So nothing that a frame inherits (pixels, entropy
//! contexts, loop filter deltas) comes from outside its chain.
//!
//! libaom has only a C interface. Using it is sound because each [`Context`] owns its instance at a
//! fixed address and is used only through `&mut`, each picture's size is checked before it is lent,
//! and all output is copied before the next call overwrites it.
#![allow(unsafe_code)]

use std::ffi::{CStr, c_int};
use std::mem::zeroed;
use std::ptr::{null, null_mut};
use std::slice::from_raw_parts;

use libaom_sys as sys;
use panorelay_proto::unit::Frame;

use super::interface::{Coded, Encoder, Layers, gather, mse_of};
use crate::{Error, Picture, Size};

/// What is set beyond libaom's real-time defaults, by the names that `aomenc` gives them.
const OPTIONS: [(&CStr, &CStr); 9] = [
    (c"cpu-used", c"7"),
    (c"enable-order-hint", c"0"),
    (c"enable-ref-frame-mvs", c"0"),
    (c"enable-global-motion", c"0"),
    (c"enable-tpl-model", c"0"),
    (c"deltaq-mode", c"0"),
    (c"color-primaries", c"bt709"),
    (c"transfer-characteristics", c"bt709"),
    (c"matrix-coefficients", c"bt709"),
];

/// A keyframe fills every slot, and no layer writes to this one.
const KEYFRAME_SLOT: u8 = 7;

/// An instance of libaom's encoder or decoder.
struct Context(Box<sys::aom_codec_ctx_t>);

// SAFETY: an instance is tied to no thread.
unsafe impl Send for Context {}

impl Context {
    fn new() -> Self {
        // SAFETY: all zeros is libaom's context before initialisation, which may be destroyed too.
        Self(Box::new(unsafe { zeroed() }))
    }

    fn raw(&mut self) -> *mut sys::aom_codec_ctx_t {
        &raw mut *self.0
    }
}

impl Drop for Context {
    fn drop(&mut self) {
        // SAFETY: the context is not used again.
        unsafe { sys::aom_codec_destroy(self.raw()) };
    }
}

fn checked(status: sys::aom_codec_err_t) -> Result<(), Error> {
    if status == sys::AOM_CODEC_OK {
        return Ok(());
    }
    // SAFETY: every status has a static string.
    let words = unsafe { CStr::from_ptr(sys::aom_codec_err_to_string(status)) };
    Err(Error::Codec(format!("libaom: {}", words.to_string_lossy())))
}

/// One track's encoder.
pub(super) struct Aom {
    context: Context,
    size: Size,
    layers: Layers,
    timestamp: i64,
    is_refreshing: bool,
}

impl Aom {
    pub fn new(size: Size, fps: f64, layers: Layers) -> Result<Self, Error> {
        let mut context = Context::new();
        // SAFETY: the configuration is plain data, which libaom fills and then copies.
        unsafe {
            let (codec, mut config) = (sys::aom_codec_av1_cx(), zeroed());
            let usage = sys::AOM_USAGE_REALTIME;
            checked(sys::aom_codec_enc_config_default(codec, &raw mut config, usage))?;
            (config.g_w, config.g_h) = (size.width as u32, size.height as u32);
            (config.g_timebase.num, config.g_timebase.den) = (1000, (fps * 1000.0) as c_int);
            config.g_threads = 1;
            config.g_lag_in_frames = 0;
            config.rc_end_usage = sys::AOM_CBR;
            config.rc_dropframe_thresh = 0;
            config.kf_mode = sys::AOM_KF_DISABLED;
            let (flags, abi) = (sys::AOM_CODEC_USE_PSNR.into(), sys::AOM_ENCODER_ABI_VERSION as _);
            checked(sys::aom_codec_enc_init_ver(context.raw(), codec, &config, flags, abi))?;
            for (name, value) in OPTIONS {
                checked(sys::aom_codec_set_option(context.raw(), name.as_ptr(), value.as_ptr()))?;
            }
        }
        Ok(Self { context, size, layers, timestamp: 0, is_refreshing: false })
    }

    /// Which slot the `nth` frame after a keyframe reads, and which it writes.
    fn references(&mut self, nth: Frame) -> sys::aom_svc_ref_frame_config_t {
        let parent = self.layers.of(nth.saturating_sub(self.layers.distance(nth)));
        let parent = if std::mem::take(&mut self.is_refreshing) { KEYFRAME_SLOT } else { parent };
        let own = self.layers.of(nth);
        let (mut ref_idx, mut refresh) = ([parent.into(); 7], [0; 8]);
        // libaom writes only to slots that a reference names, even if that one is not used.
        ref_idx[6] = own.into();
        refresh[usize::from(own)] = 1;
        sys::aom_svc_ref_frame_config_t { reference: [1, 0, 0, 0, 0, 0, 0], ref_idx, refresh }
    }
}

impl Encoder for Aom {
    fn encode(&mut self, picture: &Picture, nth: Frame, qp: f64) -> Result<Coded, Error> {
        assert_eq!(picture.size(), self.size);
        let (mut references, context) = (self.references(nth), self.context.raw());
        // libaom's scale of 0 to 63 reaches the same step as H.264's at about this point.
        let quantiser = ((qp - 12.0) * 1.62).round().clamp(1.0, 63.0) as c_int;
        let flags = if nth == 0 { sys::AOM_EFLAG_FORCE_KF } else { 0 };
        let (width, height) = (self.size.width as u32, self.size.height as u32);
        let mut coded = Coded { bytes: Vec::new(), mse: 0.0 };
        self.timestamp += 1;
        // SAFETY: each control gets the type that it documents. The image only borrows the picture,
        // whose sides are even, and libaom does not write to it. A packet's union holds the member
        // that its kind names.
        unsafe {
            let control = sys::AV1E_SET_SVC_REF_FRAME_CONFIG as c_int;
            checked(sys::aom_codec_control(context, control, &raw mut references))?;
            let control = sys::AV1E_SET_QUANTIZER_ONE_PASS as c_int;
            checked(sys::aom_codec_control(context, control, quantiser))?;
            let (mut image, bytes) = (zeroed(), picture.bytes().as_ptr().cast_mut());
            sys::aom_img_wrap(&raw mut image, sys::AOM_IMG_FMT_I420, width, height, 1, bytes);
            checked(sys::aom_codec_encode(context, &image, self.timestamp, 1, flags.into()))?;
            let mut cursor = null();
            while let Some(packet) = sys::aom_codec_get_cx_data(context, &raw mut cursor).as_ref() {
                if packet.kind == sys::AOM_CODEC_PSNR_PKT {
                    coded.mse = mse_of(packet.data.psnr.psnr[1]);
                } else if packet.kind == sys::AOM_CODEC_CX_FRAME_PKT {
                    let frame = packet.data.frame;
                    if (frame.flags & sys::AOM_FRAME_IS_KEY != 0) == (nth == 0) {
                        coded.bytes.extend(from_raw_parts(frame.buf.cast::<u8>(), frame.sz));
                    }
                }
            }
        }
        if coded.bytes.is_empty() {
            return Err(Error::Codec("the encoder left its reference structure".into()));
        }
        Ok(coded)
    }

    fn refresh(&mut self) -> Result<(), Error> {
        assert!(self.layers.0 <= KEYFRAME_SLOT);
        self.is_refreshing = true;
        Ok(())
    }
}

/// The most pixels that any sequence header in a unit allows a picture. libaom has no limit of its
/// own, and takes gigabytes on the word of a few bytes.
pub(super) fn declared_area(mut unit: &[u8]) -> Result<usize, Error> {
    const SEQUENCE_HEADER: u8 = 1;
    let mut area = 0;
    // libaom skips zeros between frames.
    while let Some(start) = unit.iter().position(|&byte| byte != 0) {
        let obu = unit[start..].split_at_checked(obu_len(&unit[start..]).unwrap_or(usize::MAX));
        let (obu, rest) = obu.ok_or(Error::Codec("a unit is cut short".into()))?;
        if obu[0] >> 3 & 15 == SEQUENCE_HEADER {
            // SAFETY: it only reads these bytes, and fills in plain data.
            let info = unsafe {
                let (codec, mut info) = (sys::aom_codec_av1_dx(), zeroed());
                checked(sys::aom_codec_peek_stream_info(
                    codec,
                    obu.as_ptr(),
                    obu.len(),
                    &raw mut info,
                ))?;
                info
            };
            area = area.max(info.w as usize * info.h as usize);
        }
        unit = rest;
    }
    Ok(area)
}

/// The length of the OBU that these bytes begin with, if it states one.
fn obu_len(bytes: &[u8]) -> Option<usize> {
    let (has_extension, has_size) = (bytes[0] & 4 != 0, bytes[0] & 2 != 0);
    let size = bytes.get(1 + usize::from(has_extension)..).filter(|_| has_size)?;
    let size = &size[..=size.iter().take(8).position(|byte| byte & 128 == 0)?];
    let body = size.iter().rev().fold(0, |sum, byte| sum << 7 | usize::from(byte & 127));
    Some(1 + usize::from(has_extension) + size.len() + body)
}

/// One track's decoder.
pub(super) struct AomDecoder(Context);

impl AomDecoder {
    pub fn new() -> Result<Self, Error> {
        let mut context = Context::new();
        let config = sys::aom_codec_dec_cfg { threads: 1, w: 0, h: 0, allow_lowbitdepth: 1 };
        let abi = sys::AOM_DECODER_ABI_VERSION as c_int;
        // SAFETY: libaom copies the configuration.
        checked(unsafe {
            sys::aom_codec_dec_init_ver(context.raw(), sys::aom_codec_av1_dx(), &config, 0, abi)
        })?;
        Ok(Self(context))
    }

    /// The unit's picture, if it has one in 8-bit 4:2:0.
    pub fn decode(&mut self, unit: &[u8]) -> Result<Option<Picture>, Error> {
        let (context, mut cursor) = (self.0.raw(), null());
        // SAFETY: the image lives until the next call. In this format each of its planes has the
        // size that `of_plane` gives, in rows that lie a stride apart.
        unsafe {
            checked(sys::aom_codec_decode(context, unit.as_ptr(), unit.len(), null_mut()))?;
            let image = sys::aom_codec_get_frame(context, &raw mut cursor).as_ref();
            let usable =
                |it: &&sys::aom_image| it.fmt == sys::AOM_IMG_FMT_I420 && it.monochrome == 0;
            let Some(image) = image.filter(usable) else { return Ok(None) };
            let size = Size { width: image.d_w as usize, height: image.d_h as usize };
            let planes = [0, 1, 2].map(|plane| {
                let (size, stride) = (size.of_plane(plane), image.stride[plane] as usize);
                let len = (size.height - 1) * stride + size.width;
                (from_raw_parts(image.planes[plane].cast_const(), len), stride)
            });
            Ok(Some(gather(size, planes)))
        }
    }
}
