//! The thread that makes frames of what a decoder gives.

use std::sync::mpsc::{Receiver, SyncSender};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use super::decode::Decoder;
use super::push::Pump;
use super::timeline::{Frame, Timeline};
use crate::{Error, Losses, Picture};

/// An input that gives nothing for this long has stalled. A live input's frames that a stall held
/// up are skipped, where those of a shorter delay are played late.
pub const STALL: Duration = Duration::from_secs(2);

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
    pub packets: Decoder,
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
        let mut silence = Duration::ZERO;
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
            let spare = || self.used.try_recv().ok();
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
