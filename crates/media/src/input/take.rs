//! As much of an input as one take can hold, and how another goes on from there.

use std::sync::Arc;
use std::time::{Duration, Instant};

use panorelay_proto::sphere::{Layout, Projection, Tile};
use panorelay_proto::units::Rate;
use rayon::prelude::*;

use super::account::Account;
use super::decode::{Fisheye, Process};
use super::jitter_buffer::JitterBuffer;
use super::lag::{LagWatch, Progress};
use super::ledger::{Handover, Ledger};
use super::local::Supply;
use super::playback::Playback;
use super::push::{Fate, Pump, Remainder, Window, decoded_s, undecoded};
use super::stream_log::StreamLog;
use super::timeline::Frame;
use crate::remap::Remap;
use crate::sound::Sample;
use crate::{Advance, Error, Format, Losses, Origin, Original, Picture, Size, Source};

/// An equirectangular picture from a file, a stream or a device, and its sound.
pub struct Input {
    /// None once another input has gone on with it.
    playback: Option<Playback>,
    size: Size,
    fps: f64,
    has_sound: bool,
    /// The present frame, whose picture has been taken out of it.
    frame: Frame,
    picture: Picture,
    /// That picture as it was coded, if that can be passed on.
    original: Option<Original>,
    due: Option<Instant>,
    /// Pictures before this time are those of an input that this one has overtaken.
    from_s: Option<f64>,
    /// Where it is to overtake one, once it has skipped the time that it took to open.
    handover: Option<Handover>,
    lag: LagWatch,
    is_hurried: bool,
    /// Whether it has given a picture that no earlier decoder has.
    has_played: bool,
    cut: Cut,
    pub(super) account: Arc<Account>,
    /// That of its stream, if that passes through our hands.
    pub(super) supply: Supply,
    /// A take that has crashed may or may not have kept the frames before this time.
    pub(super) repeats_until_s: Option<f64>,
}

/// The rest of an input's stream, for another decoder.
pub struct Sequel {
    pub(super) remainder: Remainder,
    pub(super) supply: Supply,
    pub(super) account: Arc<Account>,
}

impl Sequel {
    /// That of its stream.
    pub fn account(&self) -> &Account {
        &self.account
    }

    /// For how many seconds its picture stands still at first, beside the sound of earlier pictures.
    pub fn repeated_s(&self) -> f64 {
        self.remainder.repeated_s()
    }
}

/// How a tile is got from the input's picture.
enum Cut {
    Rectangles(Layout),
    /// With the format and the picture's size that they were made for.
    Remaps(Vec<Remap>, Format, Size),
}

impl Input {
    /// The least rate at which a backlog is played: that of an ordinary stream.
    pub const BACKLOG_FPS: f64 = 30.0;

    /// One that begins with a playback's next frame, or with `picture` if that frame has none.
    pub(super) fn new(playback: Playback, picture: Picture, has_sound: bool) -> Self {
        let first = playback.next.as_ref().expect("it has a frame");
        let (size, fps) =
            (first.picture.as_ref().map_or(picture.size(), |it| it.1.size()), first.fps);
        Self {
            size,
            fps,
            has_sound,
            frame: Frame { origin: first.origin.clone(), ..Frame::default() },
            picture,
            original: None,
            due: None,
            from_s: None,
            handover: None,
            lag: LagWatch::new(playback.began.elapsed()),
            is_hurried: false,
            has_played: false,
            cut: Cut::Rectangles(Layout::DEFAULT),
            account: Arc::default(),
            supply: Supply::Live,
            repeats_until_s: None,
            playback: Some(playback),
        }
    }

    /// That of its stream. It stays empty if ffmpeg opens the input itself.
    pub fn account(&self) -> &Account {
        &self.account
    }

    /// The size of its first picture. Later ones are no wider.
    pub fn size(&self) -> Size {
        self.size
    }

    /// The size of its present picture.
    pub fn present_size(&self) -> Size {
        self.picture.size()
    }

    /// Whether the take of an `earlier` input has room for its frames.
    pub fn can_follow(&self, earlier: &Self) -> bool {
        (self.fps, self.has_sound) == (earlier.fps, earlier.has_sound)
            && self.size.width <= earlier.size.width
    }

    /// Whether it has a pace of its own.
    pub fn is_live(&self) -> bool {
        self.playback.as_ref().is_some_and(|it| it.jitter_buffer.is_some())
    }

    /// Whether its pictures must be recoloured or reprojected, which takes more CPU than decoding them.
    pub fn is_converted(&self) -> bool {
        self.process().is_some_and(|it| it.converted.get().is_some())
    }

    /// Whether its decoder has had no room for a picture.
    pub fn lacks_memory(&self) -> bool {
        self.process().is_some_and(Process::lacks_memory)
    }

    /// Why its decoder may have lost pictures, going by what that has complained of.
    pub fn complaints(&self) -> String {
        self.process().map(Process::complaints).unwrap_or_default()
    }

    /// Once it has ended: the rest of what its decoder gives, if pictures have become wider or faster.
    pub fn rest(&mut self) -> Option<Self> {
        let mut playback = self.playback.take_if(|it| it.next.is_some())?;
        let interval = Duration::from_secs_f64(1.0 / playback.next.as_ref()?.fps);
        playback.jitter_buffer = playback.jitter_buffer.map(|_| JitterBuffer::new(interval));
        (playback.began, playback.live_at) = (Instant::now(), Some(Instant::now()));
        let rest = Self::new(playback, self.picture.clone(), self.has_sound);
        Some(Self {
            from_s: self.from_s,
            account: self.account.clone(),
            supply: self.supply,
            ..rest
        })
    }

    /// Once it has ended: the rest of its stream, if that needs a decoder of its own.
    pub fn sequel(&mut self) -> Option<Sequel> {
        let mut remainder = self.pump()?.take_sequel()?;
        remainder.ledger.from_s = remainder.ledger.from_s.or(self.from_s);
        remainder.ledger.last_picture = Some(self.picture.clone());
        Some(Sequel { remainder, account: self.account.clone(), supply: self.supply })
    }

    /// Once the decoder of a recorded backlog has failed: the rest of that backlog, from its log. None if another
    /// would fail too, since this one has lacked memory or has given no frame.
    pub fn after_failure(&self) -> Option<Sequel> {
        let (pump, log) = self.pump().zip(self.account.recorded_log())?;
        let handover = pump.handover().filter(|_| self.has_played && !self.lacks_memory())?;
        let (frame_s, interval_s) = (self.frame.origin.earliest_s(), 1.0 / self.fps);
        let from_s = Some(frame_s + interval_s / 2.0).filter(|&it| it < handover.picture_s)?;
        let cursor = log.read_again(&(from_s..handover.sound_s.max(handover.picture_s)));
        let window = Window::new(pump.container, cursor, self.account.books.clone());
        let mut ledger = Ledger::of_stream(self.frame.origin.stream.clone());
        (ledger.from_s, ledger.resumes_s) = (Some(from_s), Some(frame_s + interval_s));
        let mut remainder = Remainder::new(window, 0, ledger);
        remainder.handover = Some(handover);
        Some(Sequel { remainder, account: self.account.clone(), supply: self.supply })
    }

    /// Ends one that has stalled. The input that is returned has no frames of its own, but may have a
    /// [`rest`](Self::rest) or a [`sequel`](Self::sequel) once it is no longer [silent](Self::stays_silent).
    pub fn split_off(&mut self) -> Self {
        Self {
            playback: self.playback.take(),
            frame: Frame::default(),
            picture: self.picture.clone(),
            original: None,
            lag: LagWatch::default(),
            cut: Cut::Rectangles(Layout::DEFAULT),
            account: std::mem::take(&mut self.account),
            ..*self
        }
    }

    /// Waits a few seconds. True if no frame has come, and one still may.
    pub fn stays_silent(&mut self) -> bool {
        self.playback.as_mut().is_some_and(|it| matches!(it.wait(), Ok(Advance::Stalled)))
    }

    /// Has a live input play as a backlog does from now on: faster than it was made, and at `min_fps` or more.
    pub fn hurry(&mut self, min_fps: f64) {
        if let Some(playback) = self.playback.as_mut().filter(|_| !self.is_hurried) {
            let buffer = JitterBuffer::for_backlog(self.fps, min_fps);
            playback.jitter_buffer = playback.jitter_buffer.take().and(Some(buffer));
            (playback.live_at, self.is_hurried) = (None, true);
        }
    }

    /// How many seconds of its stream have arrived, and have yet to play.
    pub fn behind_s(&self) -> f64 {
        self.progress().map_or(0.0, Progress::behind_s)
    }

    /// For how many seconds its present frame was decoded before it was due.
    pub fn slack_s(&self) -> f64 {
        self.playback.as_ref().map_or(0.0, |it| it.waited().as_secs_f64())
    }

    /// Whether that frame is a keyframe of the camera's, or so near to one that it may have had to wait for it.
    pub fn is_near_keyframe(&self) -> bool {
        let [from, to] = [-1.5, 2.5].map(|it| undecoded(self.frame.origin.time_s + it / self.fps));
        self.pump().is_some_and(|pump| pump.tap.has_key_within(from..to))
    }

    /// Whether more of its stream waits than viewers should wait for, and this take has room for all of it.
    pub fn is_far_behind(&self) -> bool {
        let has_room = self.pump().is_some_and(|pump| pump.changed_s() <= self.frame.origin.time_s);
        self.supply == Supply::Live
            && has_room
            && self.progress().is_some_and(Progress::is_far_behind)
    }

    /// To be asked between frames: its stream from the camera's present on, if viewers should jump there.
    /// That is for a [`JumpAhead`](crate::JumpAhead).
    pub fn live_edge(&mut self) -> Option<Sequel> {
        let progress = self.progress().filter(|_| self.is_far_behind())?;
        self.lag.should_jump(Instant::now(), progress).then_some(())?;
        let remainder = self.pump()?.fork(Ledger::of_stream(self.frame.origin.stream.clone()))?;
        Some(Sequel { remainder, account: self.account.clone(), supply: self.supply })
    }

    /// Skips the time that it took to open.
    pub(super) fn skip_opening(&mut self) {
        let Some(playback) = &mut self.playback else { return };
        let first_s = self.frame.origin.time_s;
        let opening_s = playback.live_at.map_or(0.0, |at| at.elapsed().as_secs_f64());
        let mut handover = Handover { picture_s: first_s, sound_s: first_s };
        while let Some(frame) = &playback.next {
            let sound_s = frame.origin.time_s;
            if let Some((picture_s, _)) = frame.picture
                && sound_s - first_s >= opening_s
            {
                handover = Handover { picture_s, sound_s };
                break;
            }
            let interval_s = 1.0 / frame.fps;
            handover =
                Handover { picture_s: sound_s + interval_s / 2.0, sound_s: sound_s + interval_s };
            if let Some((_, picture)) = playback.next.take().and_then(|frame| frame.picture) {
                playback.recycle(std::mem::replace(&mut self.picture, picture));
            }
            // A decoder that fails has ended by the time that it is asked again.
            let _ = playback.wait();
        }
        let skipped = Duration::from_secs_f64((handover.sound_s - first_s).clamp(0.0, opening_s));
        playback.live_at = playback.live_at.map(|at| at + skipped);
        self.lag = LagWatch::new(playback.began.elapsed());
        self.handover = Some(handover);
    }

    /// Whether it has a frame, which it lacks if its camera has fallen silent or left, and `earlier` is still so
    /// far behind that its decoder has made none of this one's.
    pub(super) fn can_overtake(&self, earlier: &Self) -> bool {
        let left = earlier.progress().zip(self.handover);
        self.playback.as_ref().is_some_and(|it| it.next.is_some())
            && earlier.is_far_behind()
            && left.is_some_and(|(it, end)| {
                Progress { arrived_s: end.picture_s, ..it }.is_far_behind()
            })
    }

    /// Has `earlier` end where this begins. Between them they have each picture and each sample once.
    pub fn overtake(&mut self, earlier: &mut Self) {
        let Some(handover) = self.handover.take() else { return };
        self.from_s = Some(handover.picture_s - 0.5 / self.fps);
        self.account.books.divide(undecoded(handover.picture_s));
        earlier.pump().inspect(|pump| pump.hand_over(handover));
    }

    fn process(&self) -> Option<&Process> {
        Some(&self.playback.as_ref()?.process)
    }

    fn pump(&self) -> Option<&Pump> {
        self.playback.as_ref()?.pump.as_deref()
    }

    fn progress(&self) -> Option<Progress> {
        Some(Progress {
            arrived_s: self.pump()?.arrived_s()?,
            played_s: self.frame.origin.time_s,
            fps: self.fps,
        })
    }
}

impl Source for Input {
    fn fps(&self) -> f64 {
        self.fps
    }

    fn has_sound(&self) -> bool {
        self.has_sound
    }

    fn stream_time_s(&self) -> Option<f64> {
        let Origin { stream, time_s, .. } = &self.frame.origin;
        let offset_s = self.account.log.as_ref().map_or(0.0, |log| log.setup().offset_s);
        Some(offset_s + time_s + stream.shift_s())
    }

    fn bitrate(&self) -> Option<Rate> {
        match &self.account.log {
            Some(log) => log.bitrate_before(undecoded(self.frame.origin.time_s)),
            None => self.process()?.stated_bitrate(),
        }
    }

    fn original(&self) -> Option<&Original> {
        self.original.as_ref()
    }

    fn due(&self) -> Option<Instant> {
        self.due
    }

    fn fisheye(&self) -> Option<Fisheye> {
        self.process()?.fisheye()
    }

    fn take_wait(&mut self) -> Duration {
        let waited = self.playback.as_mut().and_then(|it| it.waited.as_mut());
        waited.map(std::mem::take).unwrap_or_default()
    }

    fn take_losses(&mut self) -> Losses {
        let of_sound = self.playback.as_ref().map(Playback::take_losses).unwrap_or_default();
        Losses { undecoded: self.account.books.take_lost(), ..of_sound }
    }

    fn prepare(&mut self, format: &Format) {
        let (from, layout) = ((Projection::Erp, self.picture.size()), format.layout);
        self.cut = match layout.projection {
            Projection::Erp => Cut::Rectangles(layout),
            Projection::Eac => {
                let remap = |tile| Remap::new(from, layout, tile, format.tile(Tile(tile as u8)));
                Cut::Remaps(
                    (0..layout.tile_count()).into_par_iter().map(remap).collect(),
                    *format,
                    from.1,
                )
            }
        };
    }

    fn advance(&mut self) -> Result<Advance, Error> {
        let Some(playback) = &mut self.playback else { return Ok(Advance::Ended) };
        let waited = playback.wait();
        // What a failure has left in the decoder still waits in the log, unless another would fail too.
        let is_final = || self.account.recorded_log().is_none() || playback.process.lacks_memory();
        if waited.as_ref().map_or_else(|_| is_final(), |it| *it == Advance::Ended) {
            playback.pump.iter().for_each(|pump| pump.see(None));
        }
        if waited? == Advance::Stalled {
            return Ok(Advance::Stalled);
        }
        let fits = |frame: &mut Frame| {
            let width = frame.picture.as_ref().map_or(0, |(_, picture)| picture.size().width);
            frame.fps == self.fps && width <= self.size.width
        };
        let Some(frame) = playback.next.take_if(fits) else { return Ok(Advance::Ended) };
        let is_repeat = frame.origin.is_repeat;
        self.frame = frame;
        self.frame.origin.is_repeat |= Some(self.frame.origin.time_s) < self.repeats_until_s;
        self.frame.origin.is_still = self.frame.picture.is_none();
        if let Some((time_s, picture)) = self.frame.picture.take() {
            if !is_repeat {
                self.account.books.settle_decoded(undecoded(time_s), Fate::Published);
                self.has_played = true;
            }
            playback.recycle(std::mem::replace(&mut self.picture, picture));
            // A browser's decoder may fail on a damaged picture that ffmpeg conceals.
            let is_whole = self.frame.origin.jumps.iter().all(|it| it.damaged_pictures() == 0);
            let original =
                playback.pump.as_ref().and_then(|it| it.originals().take(undecoded(time_s)));
            self.original = original.filter(|_| is_whole);
        }
        let played_s = self.frame.origin.earliest_s() + 0.5 / self.fps;
        self.account.log.iter().for_each(|log| log.note_played(played_s));
        self.due = playback.wait_until_due();
        if let Cut::Remaps(_, format, size) = self.cut
            && size != self.picture.size()
        {
            self.prepare(&format);
        }
        Ok(Advance::Frame)
    }

    fn paint(&self, tile: Tile, picture: &mut Picture) {
        match &self.cut {
            Cut::Rectangles(layout) => {
                let [left, top, right, bottom] = layout.rect(tile);
                picture.cut_from(&self.picture, [left, top], [right, bottom]);
            }
            Cut::Remaps(remaps, ..) => remaps[tile.index()].apply(&self.picture, picture),
        }
    }

    fn sound(&self) -> &[Sample] {
        &self.frame.sound
    }

    fn sound_ahead(&self) -> &[Sample] {
        &self.frame.sound_ahead
    }

    fn origin(&self) -> Option<&Origin> {
        Some(&self.frame.origin)
    }

    fn log(&self) -> Option<&Arc<StreamLog>> {
        self.account.recorded_log()
    }

    fn end_after_backlog(&mut self) -> bool {
        // The rest of a file is still there afterwards.
        let last = (self.supply == Supply::File)
            .then(|| undecoded(self.frame.origin.time_s - 1.0 / self.fps));
        if let Some(waiting) = self.account.waiting.get().filter(|_| last.is_none()) {
            waiting.release();
        }
        let Some((progress, pump)) = self.progress().zip(self.pump()) else { return false };
        let newest = self.account.books.end_after(last).filter(|_| last.is_none());
        pump.tap.end_now();
        if !progress.is_far_behind() {
            // An earlier take's backlog would have the stream read, and logged, for as long as that lasts.
            pump.tap.stop_reading();
        }
        let Some(end_s) = newest.map(|it| decoded_s(it) + 1.0 / self.fps) else { return false };
        pump.hand_over(Handover { picture_s: end_s, sound_s: end_s });
        true
    }
}
