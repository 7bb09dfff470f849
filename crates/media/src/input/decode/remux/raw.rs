//! Matroska of uncompressed pictures and sound, in which an encoder is given each at its own time.

use crate::Size;
use crate::input::demux::Kind;
use crate::input::demux::matroska::{cluster_head, element, segment, track_entry};
use crate::sound::SAMPLE_RATE;

/// Timestamps are microseconds, so that each sample keeps its place.
const TICK_NS: u32 = 1000;

/// What goes before the packets of pictures in I420, and of any sound in stereo floats.
pub fn header(size: Size, fps: Option<f64>, has_sound: bool) -> Vec<u8> {
    let width = element(0xb0, &(size.width as u32).to_be_bytes());
    let height = element(0xba, &(size.height as u32).to_be_bytes());
    let video = element(0xe0, &[width, height, element(0x2e_b524, b"I420")].concat());
    let interval_ns = (1e9 / fps.unwrap_or(30.0)).round() as u64;
    let interval = element(0x23_e383, &interval_ns.to_be_bytes());
    let mut tracks = track_entry(Kind::Picture, "V_UNCOMPRESSED", &[video, interval]);
    if has_sound {
        let rate = element(0xb5, &f64::from(SAMPLE_RATE).to_be_bytes());
        let audio = element(0xe1, &[rate, element(0x9f, &[2]), element(0x6264, &[32])].concat());
        tracks.extend(track_entry(Kind::Sound, "A_PCM/FLOAT/IEEE", &[audio]));
    }
    segment(TICK_NS, &tracks)
}

/// What goes before the `len` bytes of one packet.
pub fn packet_head(kind: Kind, time_s: f64, len: usize) -> Vec<u8> {
    cluster_head(kind, true, (time_s * 1e9 / f64::from(TICK_NS)).round() as u64, len)
}
