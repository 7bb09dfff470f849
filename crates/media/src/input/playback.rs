//! One decoder's frames, each at its time.

use std::sync::mpsc::{self, Receiver, RecvTimeoutError, Sender};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use super::catch_up::{Beat, CatchUp};
use super::decode::{Decoder, Process, stall_or};
use super::jitter_buffer::JitterBuffer;
use super::ledger::Ledger;
use super::push::Pump;
use super::reader::{Decoded, Reader, Timing};
use super::timeline::{Frame, Plan, Timeline};
use crate::{Advance, Error, Losses, Picture};

/// An input that gives nothing for this long has stalled.
const STALL: Duration = Duration::from_secs(2);
/// A decoder that is given a pushed stream, and makes no frame of it for this long, has hung.
const HUNG: Duration = Duration::from_secs(10);
/// Decoded frames that may wait for the encoder. Beyond them ffmpeg waits: nothing is dropped.
const QUEUED_FRAMES: usize = 4;

/// A running decoder.
pub struct Playback {
    pub process: Process,
    /// None unless its stream passes through our hands.
    pub pump: Option<Arc<Pump>>,
    /// When it began to be opened, once enough of its stream had come.
    pub began: Instant,
    /// After how long without a frame it gives up.
    pub timeout: Duration,
    /// Only `wait` reads it; the lock is what lets tiles be painted from many threads.
    frames: Mutex<Receiver<Result<Decoded, Error>>>,
    /// The frame that `wait` has found, until it is taken.
    pub next: Option<Frame>,
    /// When that left the decoder, and how long the decoder has had something to do since.
    arrived: Instant,
    unanswered: Duration,
    /// Used pictures go back to the reader, as fresh memory of this size is slow to touch.
    spares: Sender<Picture>,
    losses: Arc<Mutex<Losses>>,
    /// None unless it is live.
    pub jitter_buffer: Option<JitterBuffer>,
    /// What times the frames in its place until it is hurried, if their sender follows its link.
    pub catch_up: Option<CatchUp>,
    /// That of the frame that `wait` has last found.
    beat: Beat,
    /// Until a first frame has been due: when the camera was where that frame is.
    pub live_at: Option<Instant>,
    /// If it may be live though it has no pace of its own, as a pipe may: how long its next frame was awaited.
    pub waited: Option<Duration>,
}

impl Playback {
    /// Runs a decoder until its first frame.
    pub fn start(
        (mut process, decoder): (Process, Decoder),
        timing: Timing,
        plan: Plan,
        ledger: Ledger,
        timeout: Duration,
    ) -> Result<Self, Error> {
        let pump = if let Timing::Pumped(pump) = &timing { Some(pump.clone()) } else { None };
        let ((spares, used), losses) = (mpsc::channel(), Arc::<Mutex<Losses>>::default());
        let timeline = Timeline::new(decoder.streams, plan, ledger);
        let mut reader = Reader { decoder, timing, timeline, used, losses: losses.clone() };
        let first = reader.next().map_err(|error| stall_or(error, timeout))?;
        let Decoded { frame, arrived } = first.ok_or_else(|| process.refusal())?;
        reader.decoder.lift_timeout()?;
        let (queue, frames) = mpsc::sync_channel(QUEUED_FRAMES);
        std::thread::spawn(move || reader.pass_on(&queue));
        let interval = Duration::from_secs_f64(1.0 / plan.fps);
        Ok(Self {
            process,
            pump,
            began: Instant::now(),
            timeout,
            frames: Mutex::new(frames),
            catch_up: None,
            beat: beat_of(&frame),
            next: Some(frame),
            arrived,
            unanswered: Duration::ZERO,
            spares,
            losses,
            jitter_buffer: plan.is_live.then(|| JitterBuffer::new(interval)),
            live_at: None,
            waited: None,
        })
    }

    /// Waits a few seconds at most for there to be a `next` frame.
    pub fn wait(&mut self) -> Result<Advance, Error> {
        if self.next.is_some() {
            return Ok(Advance::Frame);
        }
        let began = Instant::now();
        let received = self.frames.get_mut().expect("never locked").recv_timeout(STALL);
        self.waited = self.waited.map(|earlier| earlier + began.elapsed());
        match received {
            Ok(decoded) => {
                let Decoded { frame, arrived } = decoded?;
                self.beat = beat_of(&frame);
                (self.next, self.arrived, self.unanswered) = (Some(frame), arrived, Duration::ZERO);
                Ok(Advance::Frame)
            }
            Err(RecvTimeoutError::Timeout) if self.arrived.elapsed() < self.patience() => {
                if self.pump.as_ref().is_some_and(|pump| pump.has_offered()) {
                    self.unanswered += STALL;
                }
                if self.unanswered > HUNG {
                    Err(Error::Stalled(HUNG))
                } else {
                    Ok(Advance::Stalled)
                }
            }
            Err(RecvTimeoutError::Timeout) => Err(Error::Stalled(self.timeout)),
            Err(RecvTimeoutError::Disconnected) => {
                // The stream's last decoder tells of how it has ended.
                let last = self.pump.as_ref().filter(|pump| !pump.has_sequel());
                match last.and_then(|pump| pump.tap.take_failure()) {
                    Some(failure) => Err(stall_or(failure.into(), self.timeout)),
                    None => self.process.wait().map(|()| Advance::Ended),
                }
            }
        }
    }

    /// How long a frame is awaited. Whatever reads a pumped stream gives up after the same timeout, and only that
    /// releases its last picture from the demuxer. So the decoder gets a moment more to put it in this take.
    fn patience(&self) -> Duration {
        self.timeout.saturating_add(if self.pump.is_some() { STALL } else { Duration::ZERO })
    }

    /// Waits until the frame that was last taken is due, and returns that moment. None unless it is live.
    pub fn wait_until_due(&mut self) -> Option<Instant> {
        let (buffer, now) = (self.jitter_buffer.as_mut()?, Instant::now());
        let mut arrived = self.arrived;
        if let Some(live_at) = self.live_at.take() {
            buffer.owe(now, now - live_at);
            arrived = now;
        }
        let backlog = self.pump.as_ref().map(|pump| pump.backlog());
        backlog.inspect(|&backlog| buffer.note_backlog(now, backlog));
        let due = match self.catch_up.as_mut().filter(|_| !buffer.is_hurried) {
            Some(catch_up) => {
                catch_up.schedule(now, arrived, self.beat, backlog.unwrap_or_default())
            }
            None => buffer.schedule(now, arrived),
        };
        std::thread::sleep(due.saturating_duration_since(Instant::now()));
        Some(due)
    }

    /// For how long the frame that was last taken has been whole.
    pub fn waited(&self) -> Duration {
        self.arrived.elapsed()
    }

    /// Gives a picture back, to be read into again.
    pub fn recycle(&self, picture: Picture) {
        // The reader may have ended already.
        let _ = self.spares.send(picture);
    }

    pub fn take_losses(&self) -> Losses {
        std::mem::take(&mut self.losses.lock().expect("nothing panics with it"))
    }
}

fn beat_of(frame: &Frame) -> Beat {
    Beat { time_s: frame.origin.time_s, fps: frame.fps, is_still: frame.picture.is_none() }
}
