//! Our own H.264 encoder, which is C++ in `crates/media/h264` and needs AVX2.
//!
//! Calling it is sound because [`OwnH264`] exists only on a processor that runs it, owns its instance, checks each
//! picture's size and parent before lending it, and copies the output before the next call overwrites it.
#![allow(unsafe_code)]

use std::ffi::c_void;
use std::ptr::null_mut;

use panorelay_proto::unit::Frame;

use super::interface::{Coded, Encoder, LayerErrors, Layers, MAX_QP};
use crate::{Error, Picture, Size};

/// The most temporal layers for which the encoder keeps references.
const MAX_LAYERS: Layers = Layers(4);
const MACROBLOCK: usize = 16;

/// As in `headers.h`.
#[repr(C)]
struct Stream {
    width: i32,
    height: i32,
    fps: f32,
    period: i32,
    is_long_term: bool,
}

unsafe extern "C" {
    fn panorelay_h264_new(stream: &Stream) -> *mut c_void;
    fn panorelay_h264_delete(instance: *mut c_void);
    fn panorelay_h264_weigh_rows(instance: *mut c_void, weights: *const f32);
    fn panorelay_h264_encode(
        instance: *mut c_void,
        samples: *const u8,
        nth: u32,
        distance: u32,
        qp: f32,
        mse: *mut f64,
        length: &mut usize,
    ) -> *const u8;
}

/// Whether this processor has the extensions that `build.rs` compiles for.
fn is_supported() -> bool {
    is_x86_feature_detected!("avx2")
        && is_x86_feature_detected!("fma")
        && is_x86_feature_detected!("bmi1")
        && is_x86_feature_detected!("bmi2")
        && is_x86_feature_detected!("lzcnt")
}

/// One track's encoder. It turns every picture into exactly one access unit.
pub(super) struct OwnH264 {
    instance: *mut c_void,
    size: Size,
    layers: Layers,
    is_long_term: bool,
    /// The place after the keyframe of the next picture, unless that is a keyframe.
    next: Frame,
    is_refreshing: bool,
    errors: LayerErrors,
}

// SAFETY: an instance keeps nothing in thread-local storage from one call to the next.
unsafe impl Send for OwnH264 {}

impl OwnH264 {
    /// An encoder, unless this processor cannot run it or H.264 has no such pictures.
    pub fn new(size: Size, fps: f64, layers: Layers, is_long_term: bool) -> Option<Self> {
        let is_side = |side: usize| (2..=Size::MAX_SIDE).contains(&side) && side.is_multiple_of(2);
        if !(is_supported() && is_side(size.width) && is_side(size.height) && layers <= MAX_LAYERS)
        {
            return None;
        }
        let stream = Stream {
            width: size.width as i32,
            height: size.height as i32,
            fps: fps as f32,
            period: layers.period() as i32,
            is_long_term,
        };
        Some(Self {
            // SAFETY: it only reads the description.
            instance: unsafe { panorelay_h264_new(&stream) },
            size,
            layers,
            is_long_term,
            next: 0,
            is_refreshing: false,
            errors: LayerErrors::default(),
        })
    }
}

impl Encoder for OwnH264 {
    fn encode(&mut self, picture: &Picture, nth: Frame, qp: f64) -> Result<Coded, Error> {
        assert_eq!(picture.size(), self.size);
        assert!(!qp.is_nan());
        if nth != 0 && nth != self.next {
            return Err(Error::Codec("the encoder was not given the next frame".into()));
        }
        self.next = nth + 1;
        let is_refresh = std::mem::take(&mut self.is_refreshing);
        let distance = if nth == 0 || is_refresh { nth } else { self.layers.distance(nth) };
        let mut mse = LayerErrors::is_measured(nth).then_some(0.0);
        let mut length = 0;
        // SAFETY: the picture has the instance's size, and its parent has been encoded. The unit that comes back
        // has that length, and lasts until this thread's next call.
        let bytes = unsafe {
            let start = panorelay_h264_encode(
                self.instance,
                picture.bytes().as_ptr(),
                nth,
                distance,
                qp.clamp(1.0, MAX_QP) as f32,
                mse.as_mut().map_or(null_mut(), std::ptr::from_mut),
                &mut length,
            );
            std::slice::from_raw_parts(start, length).to_vec()
        };
        Ok(Coded { bytes, mse: self.errors.latest(self.layers, nth, mse) })
    }

    fn refresh(&mut self) -> Result<(), Error> {
        if !self.is_long_term || self.layers.of(self.next) != 0 {
            return Err(Error::Codec("the next frame cannot be a refresh frame".into()));
        }
        self.is_refreshing = true;
        Ok(())
    }

    fn weigh_rows(&mut self, weight_at: &dyn Fn(f64) -> f64) {
        let height = self.size.height;
        let middle = |top: usize| (top + height.min(top + MACROBLOCK)) as f64 / (2 * height) as f64;
        let tops = (0..height).step_by(MACROBLOCK);
        let weights = Vec::from_iter(tops.map(|top| weight_at(middle(top)) as f32));
        assert!(weights.iter().all(|weight| weight.is_normal() && *weight > 0.0));
        // SAFETY: there is a weight for each row of macroblocks, and it only reads them.
        unsafe { panorelay_h264_weigh_rows(self.instance, weights.as_ptr()) }
    }
}

impl Drop for OwnH264 {
    fn drop(&mut self) {
        // SAFETY: the instance is alive, and is not used again.
        unsafe { panorelay_h264_delete(self.instance) }
    }
}
