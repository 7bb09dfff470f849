//! Feeds a decoder, until the stream ends or becomes one that needs another.
//!
//! ffmpeg settles its tracks and their codecs at its start, and a take its frame rate. A frame that has
//! left without its sound cannot be changed, so when that sound comes after all it is decoded again.

use std::io::Write;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Mutex, MutexGuard};
use std::time::Instant;

use super::clock::{MAX_SKEW, SECOND};
use super::holdback::{Holdback, MAX_LAG};
use super::piece::{Kind, Piece};
use super::rate::{RateMeter, Spurt};
use super::tally::Tally;
use super::window::Window;
use crate::input::decode::{Packet, TIME_OFFSET_S};
use crate::input::ledger::Ledger;
use crate::input::reader::STALL;
use crate::sound::SAMPLE_RATE;

/// How far back a sequel starts to join the sound that has been heard. Earlier sound had stopped.
const MAX_REWIND: i64 = 2 * SECOND;
/// How much late sound may come before the decoder is left, if no picture begins.
const MAX_UNFED: i64 = SECOND;
/// A decoder is left if a slow clock has made its rate too high by more than this.
const MAX_FEIGNED: f64 = 1.1;

/// The rest of a stream that has gained sound, changed a codec, changed its rate or left its sound behind.
pub struct Sequel {
    pub(super) window: Window,
    pub(super) fps: f64,
    /// The time up to which the last decoder had everything.
    pub(super) from: i64,
    /// How much later than that its last picture was.
    repeated: i64,
    pub(in crate::input) ledger: Ledger,
}

impl Sequel {
    /// How many seconds of pictures it begins with that have been shown already.
    pub fn repeated_s(&self) -> f64 {
        self.repeated as f64 / SECOND as f64
    }
}

/// What a pump's thread shares with its input.
#[derive(Default)]
pub struct Pump {
    /// Whether the decoder is being written to, or has been given all.
    is_offering: AtomicBool,
    has_offered: AtomicBool,
    was_silent: AtomicBool,
    tally: Mutex<Tally>,
    sequel: Mutex<Option<Sequel>>,
    ledger: Mutex<Ledger>,
}

impl Pump {
    /// One for a decoder that leaves out pictures within `spacing_s` of another, if that is given.
    pub(super) fn new(spacing_s: Option<f64>) -> Self {
        let tally = Tally::new(spacing_s.map(|it| (it * SECOND as f64) as i64));
        Self { tally: Mutex::new(tally), ..Self::default() }
    }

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

    /// Whether the decoder has been left before the stream's end.
    pub fn has_sequel(&self) -> bool {
        self.sequel.lock().is_ok_and(|sequel| sequel.is_some())
    }

    /// What is left of the stream, once the decoder has ended.
    pub fn take_sequel(&self) -> Option<Sequel> {
        let ledger = std::mem::take(&mut *self.ledger.lock().ok()?).resumed();
        Some(Sequel { ledger, ..self.sequel.lock().ok()?.take()? })
    }

    /// Keeps for a sequel what has been put in frames, once the decoder has ended.
    pub fn leave(&self, ledger: Ledger) {
        *self.ledger.lock().expect("nothing panics with it") = ledger;
    }

    /// Notes what has come out of the decoder, or its end. Returns how many pictures that shows it to have lost.
    pub fn see(&self, packet: Option<&Packet>) -> u64 {
        let time = |time_s: &f64| ((time_s - TIME_OFFSET_S) * SECOND as f64).round() as i64;
        let mut tally = self.tally();
        match packet {
            Some(Packet::Picture(time_s, _)) => tally.see_picture(time(time_s)),
            Some(Packet::Sound(time_s, samples)) => {
                let length = samples.len() as i64 * SECOND / i64::from(SAMPLE_RATE);
                tally.see_sound(time(time_s), length);
            }
            None => tally.see_end(),
        }
        tally.take_missing()
    }

    fn tally(&self) -> MutexGuard<'_, Tally> {
        self.tally.lock().expect("nothing panics with it")
    }

    /// How many pictures have been thinned out for a rate that is in doubt, since this was last asked.
    pub fn take_thinned(&self) -> u64 {
        self.tally().take_thinned()
    }

    fn expect(&self, piece: &Piece) {
        if let Some(time) = piece.time_of(Kind::Picture) {
            self.tally().expect(time + piece.shown_after);
        }
    }

    /// Gives the decoder `start`, which is what the window keeps, and then each new piece. Pictures may
    /// come at up to `fps`.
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
        let mut held = Holdback::new(window.lag);
        for piece in window.kept() {
            self.expect(piece);
            held.skip(piece);
        }
        let doubt = |window: &Window| self.tally().doubted = window.slowness().doubted;
        doubt(&window);
        let started = write(&start);
        drop(start);
        let mut feed = |piece: Option<&Piece>| {
            piece.inspect(|piece| self.expect(piece));
            write(piece.map_or(&[], |piece| &piece.bytes))
        };
        let sequel = started.and_then(|()| pass_on(window, fps, &mut held, doubt, &mut feed));
        if sequel.is_none() {
            held.rest().try_for_each(|piece| feed(Some(&piece)));
        }
        *self.sequel.lock().expect("nothing panics with it") = sequel;
        self.is_offering.store(true, Ordering::Relaxed);
    }
}

fn pass_on(
    mut window: Window,
    fps: f64,
    held: &mut Holdback,
    doubt: impl Fn(&Window),
    mut feed: impl FnMut(Option<&Piece>) -> Option<()>,
) -> Option<Sequel> {
    let codecs = |window: &Window| [Kind::Picture, Kind::Sound].map(|kind| window.codec_id(kind));
    let (decoded, mut meter) = (codecs(&window), RateMeter::default());
    let mut heard = decoded[1].and(window.times(Kind::Sound).next_back());
    let (mut first_key, mut tidied) = (window.first_key(), 0);
    window.owed = None;
    // The time of the first sound that has come after its picture had left.
    let (mut missed, mut spurt, mut new_fps) = (None, Spurt::default(), None);
    loop {
        doubt(&window);
        let has_changed =
            codecs(&window).iter().zip(decoded).any(|(now, old)| now.is_some() && *now != old);
        let Some(piece) = window.next() else {
            missed?;
            std::iter::from_fn(|| held.release_reordered()).try_for_each(|it| feed(Some(&it)))?;
            return Some(sequel(window, fps, held, heard));
        };
        let (picture_time, sound_time) = (piece.time_of(Kind::Picture), piece.time_of(Kind::Sound));
        let is_decoded = decoded[piece.kind as usize] == Some(piece.codec.id);
        let can_rewind = |time: &i64| is_decoded && first_key.is_some_and(|key| key <= *time);
        missed = missed.or(sound_time.filter(|time| can_rewind(time) && held.has_missed(*time)));
        let (is_reordered, is_twin) = (is_decoded && held.is_reordered(piece), piece.is_twin);
        new_fps = new_fps.or_else(|| {
            let time = picture_time?;
            if let Some((since, counted)) = window.slowness().counted
                && (time >= since && fps > MAX_FEIGNED * counted && first_key.is_some())
            {
                return Some(counted);
            }
            // A decoder that is left before its first keyframe would be taken to have failed.
            let is_tight = spurt.note(time, fps) && first_key.is_some();
            let ahead = is_tight.then(|| Spurt::rate(time, fps, window.ahead()));
            meter.note(time, is_twin, fps).or(ahead.flatten())
        });
        // The decoder is left between two pictures, so that its last is whole and has all before it.
        let is_between = picture_time.is_some() && !is_reordered;
        if (is_between && (new_fps.is_some() || has_changed || missed.is_some()))
            || sound_time.zip(missed).is_some_and(|(time, first)| time - first > MAX_UNFED)
        {
            std::iter::from_fn(|| held.release_reordered()).try_for_each(|it| feed(Some(&it)))?;
            doubt(&window);
            return Some(sequel(window, new_fps.unwrap_or(fps), held, heard));
        }
        let piece = window.kept().next_back()?;
        if is_decoded && (piece.kind == Kind::Picture || missed.is_none()) {
            // Even an empty write shows that the camera has not stalled.
            feed(Some(piece).filter(|piece| !held.keeps(piece)))?;
            std::iter::from_fn(|| held.release()).try_for_each(|piece| feed(Some(&piece)))?;
            heard = sound_time.or(heard);
        }
        if let Some(time) =
            picture_time.filter(|&time| time >= tidied + SECOND && window.is_untidy())
        {
            let awaited = heard.unwrap_or(time - MAX_SKEW);
            window.forget_before(awaited.clamp(time - MAX_LAG, time) - MAX_REWIND);
            (first_key, tidied) = (window.first_key(), time);
        }
    }
}

/// The stream from the first picture or sound that a decoder has not had. Its last sound was `heard`.
fn sequel(mut window: Window, fps: f64, held: &Holdback, heard: Option<i64>) -> Sequel {
    let newest = window.times(Kind::Picture).next_back().unwrap_or(0);
    let picture = held.newest_passed().map_or(newest, |shown| shown + 1);
    let unheard = window.times(Kind::Sound).find(|&it| Some(it) > heard);
    let resumed = unheard.filter(|&it| it >= newest - MAX_LAG - MAX_UNFED);
    let sound = heard.filter(|&it| it >= resumed.unwrap_or(picture) - MAX_REWIND).or(resumed);
    // Frames begin with a picture, which must not be later than the sound.
    let shown = |sound| window.times(Kind::Picture).rfind(|&it| it <= sound).unwrap_or(sound);
    let from = sound.filter(|&it| it < picture).map_or(picture, shown);
    window.lag = held.lag.max(resumed.map_or(0, |time| newest - time));
    window.owed = unheard.filter(|_| resumed.is_none());
    window.forget_before(from - SECOND / 2);
    window.unread_pictures_after(from + SECOND / 2);
    Sequel { window, fps, from, repeated: picture - from, ledger: Ledger::default() }
}
