//! The thread that makes frames of what a decoder gives.

use std::sync::mpsc::{Receiver, SyncSender};
use std::sync::{Arc, Mutex};
use std::time::Instant;

use super::decode::{Decoder, Packet};
use super::push::{Fate, Pump, undecoded};
use super::retime::Retimer;
use super::timeline::{Frame, Timeline};
use crate::{Error, Losses, Picture};

/// A frame, as it leaves the decoder.
pub struct Decoded {
    pub frame: Frame,
    pub arrived: Instant,
}

/// Where a decoder's packets get their times.
pub enum Timing {
    /// Before it, on their way through this pump.
    Pumped(Arc<Pump>),
    /// After it. The flag says whether frames follow a rate that rises.
    Decoded(Box<Retimer>, bool),
}

/// Makes frames of ffmpeg's output.
pub struct Reader {
    pub decoder: Decoder,
    pub timing: Timing,
    pub timeline: Timeline,
    /// Pictures that may be read into again.
    pub used: Receiver<Picture>,
    pub losses: Arc<Mutex<Losses>>,
}

impl Reader {
    /// Waits for the next frame. None at the end.
    pub fn next(&mut self) -> Result<Option<Decoded>, Error> {
        loop {
            let frame = self.timeline.pop();
            *self.losses.lock().expect("nothing panics with it") +=
                std::mem::take(&mut self.timeline.losses);
            for time_s in self.timeline.thinned_s.drain(..) {
                if let Timing::Pumped(pump) = &self.timing {
                    pump.books.settle_decoded(undecoded(time_s), Fate::Thinned);
                }
            }
            if let Some(frame) = frame {
                return Ok(Some(Decoded { frame, arrived: Instant::now() }));
            }
            if self.timeline.has_ended() {
                if let Timing::Pumped(pump) = &self.timing {
                    pump.leave(std::mem::take(&mut self.timeline.ledger));
                }
                return Ok(None);
            }
            self.read()?;
        }
    }

    /// Gives the timeline its next packet.
    fn read(&mut self) -> Result<(), Error> {
        let (timeline, spare) = (&mut self.timeline, || self.used.try_recv().ok());
        match &mut self.timing {
            Timing::Pumped(pump) => {
                let packet = self.decoder.next(spare)?;
                packet.iter().for_each(|packet| pump.see(Some(packet)));
                if let Some(Packet::Picture(time_s, _)) = packet
                    && !self.decoder.is_verbatim()
                {
                    pump.originals().note_conversion(undecoded(time_s));
                }
                timeline.has_sequel = packet.is_none() && pump.has_sequel();
                for (time_s, jump) in pump.take_jumps() {
                    timeline.losses.damaged += u64::from(jump.damaged_pictures());
                    timeline.ledger.add_jump(time_s, jump);
                }
                timeline.push(packet, pump.handover());
            }
            Timing::Decoded(retimer, follows_rate) => {
                let fps = retimer.fps();
                let (packet, jump) = retimer.next(&mut self.decoder, spare)?.unzip();
                if let Some(Packet::Picture(time_s, _) | Packet::Sound(time_s, _)) = packet {
                    jump.flatten().into_iter().for_each(|it| timeline.ledger.add_jump(time_s, it));
                    if *follows_rate && retimer.fps() > fps {
                        timeline.raise_rate(time_s, retimer.fps());
                    }
                }
                timeline.push(packet, None);
            }
        }
        Ok(())
    }

    /// Passes frames on until the stream or the input ends.
    pub fn pass_on(mut self, queue: &SyncSender<Result<Decoded, Error>>) {
        while let Some(decoded) = self.next().transpose() {
            let failed = decoded.is_err();
            if queue.send(decoded).is_err() || failed {
                return;
            }
        }
    }
}
