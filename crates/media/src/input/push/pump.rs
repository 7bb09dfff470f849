//! Feeds a decoder, until the stream ends or becomes one that needs another.
//!
//! ffmpeg settles its tracks and their codecs at its start, and a take its frame rate. A frame that has
//! left without its sound cannot be changed, so when that sound comes after all it is decoded again.

use std::io::Write;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use super::books::Books;
use super::holdback::{Holdback, MAX_LAG};
use super::tally::Tally;
use super::thinning::Thinning;
use super::timed::{MAX_SKEW, seconds, ticks};
use super::times::{decoded_s, undecoded};
use super::window::Window;
use crate::Jump;
use crate::input::decode::Packet;
use crate::input::demux::{Container, Kind, Originals, Piece, SECOND};
use crate::input::ledger::{Handover, Ledger};
use crate::input::stream_log::Tap;

/// How far back a sequel starts to join the sound that has been heard. Earlier sound had stopped.
const MAX_REWIND: i64 = 2 * SECOND;
/// How much late sound may come before the decoder is left, if no picture begins.
const MAX_UNFED: i64 = SECOND;
/// More than this in front of a decoder is a file, or else a stall that viewers jump over.
const MAX_BACKLOG_S: f64 = 8.0;

/// The rest of a stream, for another decoder: it has gained sound, changed a codec or its rate, left its sound
/// behind, or left its viewers behind.
pub struct Remainder {
    pub(in crate::input) window: Window,
    /// The time up to which the last decoder has everything.
    pub(in crate::input) from: i64,
    /// How much later than that its last picture was.
    repeated: i64,
    pub(in crate::input) ledger: Ledger,
    pub(in crate::input) handover: Option<Handover>,
}

impl Remainder {
    pub(in crate::input) fn new(window: Window, from: i64, ledger: Ledger) -> Self {
        Self { window, from, repeated: 0, ledger, handover: None }
    }

    /// How many seconds of sound it begins with whose pictures have been shown already.
    pub fn repeated_s(&self) -> f64 {
        seconds(self.repeated)
    }
}

/// What a pump's thread shares with its input.
pub struct Pump {
    pub container: Container,
    pub tap: Tap,
    pub books: Arc<Books>,
    /// The time before which the pictures are another decoder's.
    from: i64,
    thinning: Option<Thinning>,
    /// Whether the decoder is being written to, or has been given all.
    is_offering: AtomicBool,
    has_offered: AtomicBool,
    notes: Mutex<Notes>,
    originals: Mutex<Originals>,
}

/// What the threads of one decoder leave for each other.
#[derive(Default)]
struct Notes {
    tally: Tally,
    /// The time of the last picture that the decoder has been offered.
    offered: Option<i64>,
    /// For how long pictures are held back for their sound.
    lag: i64,
    jumps: Vec<(i64, Jump)>,
    handover: Option<Handover>,
    sequel: Option<Remainder>,
    ledger: Ledger,
}

impl Pump {
    /// One for a decoder that may leave pictures out.
    pub fn new(
        window: &Window,
        thinning: Option<Thinning>,
        from_s: f64,
        handover: Option<Handover>,
    ) -> Self {
        let tally = Tally::new(thinning.map(|it| ticks(it.spacing_s())));
        Self {
            container: window.container,
            tap: window.cursor.tap().clone(),
            books: window.books.clone(),
            from: undecoded(from_s),
            thinning,
            is_offering: AtomicBool::default(),
            has_offered: AtomicBool::default(),
            notes: Mutex::new(Notes { tally, handover, ..Notes::default() }),
            originals: Mutex::new(Originals::new(window.container)),
        }
    }

    /// Whether the decoder has had anything to do since this was last asked.
    pub fn has_offered(&self) -> bool {
        self.has_offered.swap(false, Ordering::Relaxed) | self.is_offering.load(Ordering::Relaxed)
    }

    /// Up to when the stream could be decoded by now.
    pub fn arrived_s(&self) -> Option<f64> {
        Some(decoded_s(self.tap.newest()? - self.notes().lag))
    }

    /// How much of that waits in front of the decoder, while the camera goes on. A file that has been sent at once
    /// has no present to catch up with.
    pub fn backlog(&self) -> Duration {
        let offered_s = self.notes().offered.map(decoded_s);
        let waiting_s = self.arrived_s().zip(offered_s).map(|(until_s, from_s)| until_s - from_s);
        let is_backlog = |it: &f64| (0.0..MAX_BACKLOG_S).contains(it) && self.tap.is_arriving();
        Duration::from_secs_f64(waiting_s.filter(is_backlog).unwrap_or(0.0))
    }

    /// When the stream last changed so that it needs another take.
    pub fn changed_s(&self) -> f64 {
        decoded_s(self.tap.changed())
    }

    /// The stream from its newest picture on, for a second decoder.
    pub fn fork(&self, ledger: Ledger) -> Option<Remainder> {
        let window = Window::new(self.container, self.tap.fork()?, self.books.clone());
        Some(Remainder::new(window, self.tap.newest()?, ledger))
    }

    /// Has this decoder's share end where that one's begins.
    pub fn hand_over(&self, handover: Handover) {
        self.notes().handover = Some(handover);
        self.tap.end_at(undecoded(handover.sound_s));
    }

    /// Where another decoder's share begins, or else another tiler's.
    pub fn handover(&self) -> Option<Handover> {
        let of_tiler =
            self.tap.share_end_s().map(|(picture_s, sound_s)| Handover { picture_s, sound_s });
        self.notes()
            .handover
            .into_iter()
            .chain(of_tiler)
            .min_by(|a, b| a.picture_s.total_cmp(&b.picture_s))
    }

    /// Whether the decoder has been left before the end of its share.
    pub fn has_sequel(&self) -> bool {
        let handover = self.handover();
        let is_ours = |it: &Remainder| {
            handover.is_none_or(|end| decoded_s(it.from) + 1.0 / it.window.fps < end.picture_s)
        };
        self.notes().sequel.as_ref().is_some_and(is_ours)
    }

    /// What is left of that share, once the decoder has ended.
    pub fn take_sequel(&self) -> Option<Remainder> {
        let mut notes = self.has_sequel().then(|| self.notes())?;
        Some(Remainder {
            ledger: std::mem::take(&mut notes.ledger).resumed(),
            handover: notes.handover,
            ..notes.sequel.take()?
        })
    }

    /// Keeps for a sequel what has been put in frames, once the decoder has ended.
    pub fn leave(&self, ledger: Ledger) {
        self.notes().ledger = ledger;
    }

    /// The jumps among what the decoder has been given since this was last asked, each after its time.
    pub fn take_jumps(&self) -> Vec<(f64, Jump)> {
        self.notes().jumps.drain(..).map(|(time, jump)| (decoded_s(time), jump)).collect()
    }

    /// Notes what has come out of the decoder, or that it has ended well, and enters what it has left out.
    pub fn see(&self, packet: Option<&Packet>) {
        let handover = self.handover();
        let tally = &mut self.notes().tally;
        match packet {
            Some(&Packet::Picture(time_s, _)) => tally.see_picture(undecoded(time_s)),
            Some(&Packet::Sound(time_s, _)) => tally.see_sound(undecoded(time_s)),
            None => tally.see_end(),
        }
        let share = self.from..handover.map_or(i64::MAX, |it| undecoded(it.picture_s));
        for (time, fate) in tally.take_missing().into_iter().filter(|it| share.contains(&it.0)) {
            self.books.settle(time, fate);
        }
    }

    /// The coded pictures that the decoder has been given, and that are in no frame yet.
    pub fn originals(&self) -> MutexGuard<'_, Originals> {
        self.originals.lock().expect("nothing panics with it")
    }

    fn notes(&self) -> MutexGuard<'_, Notes> {
        self.notes.lock().expect("nothing panics with it")
    }

    fn expect(&self, piece: &Piece) {
        self.originals().push(piece);
        if let Some(time) = piece.shown_at() {
            let mut notes = self.notes();
            notes.tally.expect(time);
            notes.offered = piece.time;
        }
    }

    /// Gives the decoder `start`, which is what the window keeps, and then each new piece.
    pub fn run(&self, start: Vec<u8>, mut window: Window, mut decoder: impl Write) {
        let mut write = |bytes: &[u8]| {
            self.is_offering.store(true, Ordering::Relaxed);
            let written = decoder.write_all(bytes).ok();
            self.is_offering.store(false, Ordering::Relaxed);
            self.has_offered.store(true, Ordering::Relaxed);
            written
        };
        let mut held = Holdback::new(window.lag);
        for piece in window.kept() {
            self.expect(piece);
            held.skip(piece);
        }
        let note = |window: &mut Window, held: &Holdback| {
            let mut notes = self.notes();
            notes.jumps.append(&mut window.jumps);
            notes.lag = held.delay();
        };
        note(&mut window, &held);
        let started = write(&start);
        drop(start);
        let mut feed = |piece: &Piece| {
            self.expect(piece);
            write(&piece.bytes)
        };
        let sequel =
            started.and_then(|()| pass_on(window, self.thinning, &mut held, note, &mut feed));
        if sequel.is_none() {
            held.rest().try_for_each(|piece| feed(&piece));
        }
        self.notes().sequel = sequel;
        self.is_offering.store(true, Ordering::Relaxed);
    }
}

fn pass_on(
    mut window: Window,
    thinning: Option<Thinning>,
    held: &mut Holdback,
    note: impl Fn(&mut Window, &Holdback),
    mut feed: impl FnMut(&Piece) -> Option<()>,
) -> Option<Remainder> {
    let codecs = |window: &Window| [Kind::Picture, Kind::Sound].map(|kind| window.codec_id(kind));
    let decoded = codecs(&window);
    let mut heard = decoded[1].and(window.times(Kind::Sound).next_back());
    let (mut first_key, mut tidied) = (window.first_key(), 0);
    window.owed = None;
    // The time of the first sound that has come after its picture had left.
    let (mut missed, fps) = (None, window.fps);
    loop {
        note(&mut window, held);
        let has_changed =
            codecs(&window).iter().zip(decoded).any(|(now, old)| now.is_some() && *now != old);
        let Some(piece) = window.next() else {
            missed?;
            std::iter::from_fn(|| held.release_reordered()).try_for_each(|it| feed(&it))?;
            return Some(sequel(window, held, heard));
        };
        let (picture_time, sound_time) = (piece.time_of(Kind::Picture), piece.time_of(Kind::Sound));
        let is_decoded = decoded[piece.kind as usize] == Some(piece.codec.id);
        let can_rewind = |time: &i64| is_decoded && first_key.is_some_and(|key| key <= *time);
        missed = missed.or(sound_time.filter(|time| can_rewind(time) && held.has_missed(*time)));
        let is_reordered = is_decoded && held.is_reordered(piece);
        // A decoder that is left before its first keyframe would be taken to have failed.
        let is_outdated = thinning.is_some_and(|it| it.is_outdated(window.fps));
        let has_new_rate = (window.fps > fps || is_outdated) && first_key.is_some();
        // The decoder is left between two pictures, so that its last is whole and has all before it.
        let is_between = picture_time.is_some() && !is_reordered;
        if (is_between && (has_new_rate || has_changed || missed.is_some()))
            || sound_time.zip(missed).is_some_and(|(time, first)| time - first > MAX_UNFED)
        {
            std::iter::from_fn(|| held.release_reordered()).try_for_each(|it| feed(&it))?;
            return Some(sequel(window, held, heard));
        }
        let piece = window.kept().next_back()?;
        if is_decoded && (piece.kind == Kind::Picture || missed.is_none()) {
            if !held.keeps(piece) {
                feed(piece)?;
            }
            std::iter::from_fn(|| held.release()).try_for_each(|piece| feed(&piece))?;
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
fn sequel(mut window: Window, held: &Holdback, heard: Option<i64>) -> Remainder {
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
    Remainder { repeated: picture - from, ..Remainder::new(window, from, Ledger::default()) }
}
