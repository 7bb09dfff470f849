//! The MPEG-TS that ffmpeg writes, whether it copies or encodes.

use std::process::Command;

use crate::ffmpeg::Ffmpeg;

/// The PCM of SMPTE 302M. Any codec that compresses would add sound before the first sample and after the last.
const SOUND: &str = "-c:a s302m -strict:a -2 -sample_fmt s16 -ac 2 -ar 48000";
/// An encoder that follows another begins its continuity counters anew, which must not be taken for a loss.
const MUXING: &str = "-muxdelay 0 -flush_packets 1 -pes_payload_size 0 \
    -mpegts_flags initial_discontinuity -f mpegts pipe:1";

/// Has ffmpeg write MPEG-TS, in which no packet waits for the other track.
pub fn add_output(command: &mut Command) {
    command.args([Ffmpeg::fps_mode(), "passthrough"]).args(SOUND.split_whitespace());
    // ffmpeg would take 0 for no limit.
    command.args(["-max_interleave_delta", "1"]);
    command.args(MUXING.split_whitespace());
}
