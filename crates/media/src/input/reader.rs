//! What ffmpeg is told to write, and the thread that makes frames of it.

use std::os::unix::net::UnixStream;
use std::process::Command;
use std::sync::mpsc::{Receiver, SyncSender};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use super::nut;
use super::push::Pump;
use super::timeline::{Frame, Timeline};
use crate::ffmpeg::Ffmpeg;
use crate::{Error, Losses, Picture};

/// An input that gives nothing for this long has stalled. A live input's frames that a stall held
/// up are skipped, where those of a shorter delay are played late.
pub const STALL: Duration = Duration::from_secs(2);
/// What ffmpeg adds to every timestamp, since NUT has no negative ones.
pub const TIME_OFFSET_S: f64 = 1000.0;

/// Has ffmpeg write what [`Reader`] reads: every picture and sample, at its own time.
pub fn output_options(command: &mut Command, picture_filter: &str) {
    command.args(["-map", "0:v:0", "-map", "0:a:0?", "-vf", picture_filter]);
    command.args([Ffmpeg::fps_mode(), "passthrough", "-enc_time_base:v", "1:90000"]);
    command.args(["-c:v", "rawvideo", "-pix_fmt", "yuv420p"]);
    // The muxer holds its newest packet back, so those of sound are short.
    command.args(["-af", "aresample=48000,asetnsamples=256:pad=0"]);
    command.args(["-ar", "48000", "-ac", "2", "-c:a", "pcm_f32le"]);
    command.args(["-output_ts_offset", &TIME_OFFSET_S.to_string()]);
    // With more threads, even the raw encoder holds a frame back until it is given the next.
    command.args(["-threads", "1", "-max_interleave_delta", "1", "-flush_packets", "1"]);
    // An index would grow for as long as the stream lasts.
    command.args(["-map_metadata", "-1", "-map_chapters", "-1", "-write_index", "0"]);
    command.args(["-f", "nut", "pipe:1"]);
}

/// A frame, as it leaves the decoder.
pub struct Decoded {
    pub frame: Frame,
    pub arrived: Instant,
    /// The longest time since the last frame in which neither a picture nor sound came.
    pub silence: Duration,
    /// Whether it is known that no other follows.
    pub is_last: bool,
}

/// Makes frames of ffmpeg's output.
pub struct Reader {
    pub packets: nut::Reader<UnixStream>,
    pub timeline: Timeline,
    /// Pictures that may be read into again.
    pub used: Receiver<Picture>,
    /// None unless the input is pushed.
    pub pump: Option<Arc<Pump>>,
    pub losses: Arc<Mutex<Losses>>,
}

impl Reader {
    /// Waits for the next frame. None at the end.
    pub fn next(&mut self) -> Result<Option<Decoded>, Error> {
        let (size, mut silence) = (self.packets.streams.size, Duration::ZERO);
        loop {
            let frame = self.timeline.pop();
            *self.losses.lock().expect("nothing panics with it") +=
                std::mem::take(&mut self.timeline.losses);
            if let Some(frame) = frame {
                let arrived = Instant::now();
                return Ok(Some(Decoded { frame, arrived, silence, is_last: false }));
            }
            if self.timeline.has_ended() {
                if let Some(pump) = &self.pump {
                    pump.leave(std::mem::take(&mut self.timeline.ledger));
                }
                return Ok(None);
            }
            let asked = Instant::now();
            let spare = || self.used.try_recv().unwrap_or_else(|_| Picture::new(size));
            let packet = self.packets.next(spare)?;
            if let Some(pump) = &self.pump {
                self.timeline.losses.undecoded += pump.see(packet.as_ref());
                self.timeline.losses.misfits += pump.take_thinned();
                self.timeline.has_sequel = packet.is_none() && pump.has_sequel();
            }
            self.timeline.push(packet);
            silence = silence.max(asked.elapsed());
        }
    }

    /// Passes frames on until the stream or the input ends. Those of a file wait until the next is known.
    pub fn pass_on(mut self, queue: &SyncSender<Result<Decoded, Error>>, is_file: bool) {
        let mut frames = std::iter::from_fn(|| self.next().transpose()).peekable();
        while let Some(mut decoded) = frames.next() {
            if let Ok(decoded) = &mut decoded {
                decoded.is_last = is_file && frames.peek().is_none();
            }
            let failed = decoded.is_err();
            if queue.send(decoded).is_err() || failed {
                return;
            }
        }
    }
}
