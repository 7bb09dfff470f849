//! Feeds a decoder, until the stream ends or becomes one that needs another.
//!
//! ffmpeg settles its tracks and their codecs at its start, and a take its frame rate.

use std::io::Write;
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Instant;

use super::clock::SECOND;
use super::holdback::Holdback;
use super::piece::Kind;
use super::window::Window;
use crate::input::reader::STALL;

/// How far back a sequel may have to start, because sound lags behind its pictures.
const MAX_REWIND: i64 = 2 * SECOND;
/// Pictures that come this much faster than was found, for two seconds, have a new frame rate.
const FASTER: f64 = 1.15;
/// No frame rate is taken to be higher.
const MAX_FPS: f64 = 240.0;

/// The rest of a stream that has gained sound, changed a codec or become faster.
pub struct Sequel {
    pub(super) window: Window,
    pub(super) fps: f64,
    /// The time up to which the last decoder had everything.
    pub(super) from: i64,
}

/// What a pump's thread shares with its input.
#[derive(Default)]
pub struct Pump {
    /// Whether the decoder is being written to, or has been given all.
    is_offering: AtomicBool,
    has_offered: AtomicBool,
    was_silent: AtomicBool,
    sequel: Mutex<Option<Sequel>>,
}

impl Pump {
    /// Whether the decoder has had anything to do since this was last asked.
    pub fn has_offered(&self) -> bool {
        self.has_offered.swap(false, Ordering::Relaxed) | self.is_offering.load(Ordering::Relaxed)
    }

    /// Whether the decoder has been given all that has arrived, and more may come.
    pub fn is_idle(&self) -> bool {
        !self.is_offering.load(Ordering::Relaxed)
    }

    /// Whether the camera has stalled since this was last asked. If not, any wait was for the decoder.
    pub fn was_silent(&self) -> bool {
        self.was_silent.swap(false, Ordering::Relaxed)
    }

    /// What is left of the stream, once the decoder has ended.
    pub fn take_sequel(&self) -> Option<Sequel> {
        self.sequel.lock().ok()?.take()
    }

    /// Gives the decoder `start`, and then each new piece. `fps` is what the stream was found to have.
    pub(super) fn run(&self, start: Vec<u8>, window: Window, fps: f64, mut decoder: impl Write) {
        let mut written_at = Instant::now();
        let mut write = |bytes: &[u8]| {
            self.was_silent.fetch_or(written_at.elapsed() > STALL, Ordering::Relaxed);
            self.is_offering.store(true, Ordering::Relaxed);
            let written = decoder.write_all(bytes).ok();
            self.is_offering.store(false, Ordering::Relaxed);
            self.has_offered.fetch_or(!bytes.is_empty(), Ordering::Relaxed);
            written_at = Instant::now();
            written
        };
        let started = write(&start);
        drop(start);
        let mut held = Holdback::default();
        let sequel = started.and_then(|()| pass_on(window, fps, &mut held, &mut write));
        held.rest().try_for_each(|bytes| write(&bytes));
        *self.sequel.lock().expect("nothing panics with it") = sequel;
        self.is_offering.store(true, Ordering::Relaxed);
    }
}

fn pass_on(
    mut window: Window,
    fps: f64,
    held: &mut Holdback,
    mut write: impl FnMut(&[u8]) -> Option<()>,
) -> Option<Sequel> {
    let codecs = |window: &Window| [Kind::Picture, Kind::Sound].map(|kind| window.codec_id(kind));
    let (decoded, mut meter) = (codecs(&window), RateMeter::default());
    let mut fed = [Kind::Picture, Kind::Sound].map(|kind| window.times(kind).next_back());
    let mut tidied = 0;
    loop {
        let has_changed =
            codecs(&window).iter().zip(decoded).any(|(now, old)| now.is_some() && *now != old);
        let piece = window.next()?;
        let (picture_time, is_decoded) =
            (piece.time_of(Kind::Picture), decoded[piece.kind as usize] == Some(piece.codec.id));
        // The decoder is left only between two pictures, so that its last is whole.
        if let Some(time) = picture_time {
            let faster = meter.note(time).filter(|&it| it > FASTER * fps);
            if has_changed || faster.is_some() {
                let heard = decoded[1].and(fed[1]).filter(|&it| it >= time - MAX_REWIND);
                let unheard = window.times(Kind::Sound).find(|&it| Some(it) > heard);
                let sound = heard.or(unheard).unwrap_or(time).max(time - MAX_REWIND);
                let from = fed[0].map_or(time, |shown| shown + 1).min(sound);
                window.forget_before(from - SECOND / 2);
                return Some(Sequel { window, fps: faster.unwrap_or(fps), from });
            }
        }
        if is_decoded {
            // Even an empty write shows that the camera has not stalled.
            write(if held.keeps(piece) { &[] } else { &piece.bytes })?;
            std::iter::from_fn(|| held.release()).try_for_each(|bytes| write(&bytes))?;
            fed[piece.kind as usize] = piece.time.or(fed[piece.kind as usize]);
        }
        if let Some(time) = picture_time.filter(|&time| time >= tidied + SECOND) {
            window.forget_before(time - MAX_REWIND);
            tidied = time;
        }
    }
}

/// Counts pictures by their timestamps, a second at a time.
#[derive(Default)]
struct RateMeter {
    times: Vec<i64>,
    last_fps: Option<f64>,
}

impl RateMeter {
    /// The frame rate, after each second in which it was about that of the second before.
    fn note(&mut self, time: i64) -> Option<f64> {
        if self.times.last().is_none_or(|&last| time > last) {
            self.times.push(time);
        }
        if time - self.times[0] < SECOND {
            return None;
        }
        let fps = mean_fps(&std::mem::replace(&mut self.times, vec![time]))?;
        let before = self.last_fps.replace(fps)?;
        (fps.max(before) < FASTER * fps.min(before)).then_some(fps.max(before))
    }
}

/// The frame rate of pictures with these rising timestamps: a whole number, if it is near one.
pub(super) fn mean_fps(times: &[i64]) -> Option<f64> {
    let span = Some(times.last()? - times.first()?).filter(|&span| span > 0)?;
    let fps = ((times.len() - 1) as f64 * SECOND as f64 / span as f64).clamp(1.0, MAX_FPS);
    Some(if (fps.round() / fps - 1.0).abs() < 0.01 { fps.round() } else { fps })
}
