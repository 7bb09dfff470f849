//! The MPEG-TS that ffmpeg writes, whether it copies or encodes.

use std::process::Command;
use std::time::Duration;

use crate::ffmpeg::Ffmpeg;

/// The PCM of SMPTE 302M. Any codec that compresses would add sound before the first sample and after the last.
const SOUND: &str = "-c:a s302m -strict:a -2 -sample_fmt s16 -ac 2 -ar 48000";
/// An encoder that follows another begins its continuity counters anew, which must not be taken for a loss.
const MUXING: &str = "-muxdelay 0 -flush_packets 1 -pes_payload_size 0 \
    -mpegts_flags initial_discontinuity -f mpegts pipe:1";

/// Has ffmpeg write MPEG-TS, in which a packet waits for the other track for up to the time of `sorting`.
pub fn add_output(command: &mut Command, sorting: Duration) {
    command.args([Ffmpeg::fps_mode(), "passthrough"]).args(SOUND.split_whitespace());
    // ffmpeg would take 0 for no limit.
    let sorting_us = sorting.as_micros().clamp(1, i32::MAX as u128);
    command.args(["-max_interleave_delta", &sorting_us.to_string()]);
    command.args(MUXING.split_whitespace());
}
