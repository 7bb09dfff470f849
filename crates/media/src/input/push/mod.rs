//! A stream that a camera pushes to us: untrusted bytes, which only child processes decode.
//!
//! Its container is taken apart (`demux`), so that ffmpeg gets one track of pictures, one
//! of sound if any has come, and timestamps without jumps (`clock`).

mod clock;
mod holdback;
mod nudge;
mod piece;
mod pump;
mod rate;
mod skew;
mod smooth;
mod spread;
mod stall;
mod tally;
mod tempo;
mod window;

use std::io::Read;
use std::sync::Arc;
use std::time::{Duration, Instant};

use self::clock::SECOND;
use self::piece::Kind;
pub(super) use self::pump::Pump;
pub use self::pump::Sequel;
use self::rate::{MAX_USUAL_STEP, frame_rate, picture_times};
use self::window::Window;
use super::decode::{Decoder, Prober, Pushed};
use super::ledger::Ledger;
use super::{Container, Input, Probe, Timing, check_rate};
use crate::Error;

/// How much is studied after a keyframe: enough for the frame rate.
const STUDY: i64 = SECOND / 2;
/// How much that takes if the pictures' timestamps jitter by more than the second.
const LONG_STUDY: i64 = SECOND;
const MAX_BRIEF_JITTER: i64 = SECOND * 15 / 1000;
/// How many steps between pictures say whether they do.
const MAX_JUDGED_STEPS: usize = 128;
/// How long after a keyframe sound is awaited, if it has been announced. Later sound needs a new take.
const SOUND_WAIT: i64 = SECOND;
/// After how many seconds a stream is studied though no keyframe has been recognised in it.
const BLIND_STUDIES_S: [i64; 3] = [2, 5, 10];
/// How much ffmpeg studies where a keyframe is all that it needs.
const BRIEF_ANALYSIS_S: f64 = 0.2;
/// How long ffmpeg may take over the first picture, which ffprobe has already found.
const START_TIMEOUT: Duration = Duration::from_secs(15);

/// A pushed stream that has been probed, and that nothing decodes yet.
pub struct Push {
    window: Window,
    /// What probing consumed.
    start: Vec<u8>,
    has_sound: bool,
    probe: Probe,
    began: Instant,
    /// Where an earlier decoder has left off.
    from: Option<i64>,
    /// Whether its frame rate is what an earlier decoder has counted.
    is_sequel: bool,
    ledger: Ledger,
    fisheye_fov_deg: Option<f32>,
}

impl Push {
    /// Reads the start of a stream, to learn its size and frame rate.
    pub fn probe(container: Container, stream: impl Read + Send + 'static) -> Result<Self, Error> {
        Self::probe_timed(container, stream, || None)
    }

    /// Like `probe`, for a stream of which it is known when the bytes that were last read had `arrived`,
    /// counted from any moment. That shows whether the clock of a camera without sound is slow.
    pub fn probe_timed(
        container: Container,
        stream: impl Read + Send + 'static,
        arrived: impl Fn() -> Option<Duration> + Send + 'static,
    ) -> Result<Self, Error> {
        let mut window = Window::new(container, Box::new(stream));
        window.arrived = Box::new(arrived);
        let mut push = Self::study(window, None)?;
        if push.window.lacks_rate() {
            let why =
                "its pictures share timestamps that all but stand still: they have no frame rate";
            return Err(Error::Unreadable(why.into()));
        }
        let times = picture_times(push.window.kept());
        push.probe.fps = frame_rate(push.probe.fps, &times);
        check_rate(push.probe.fps)?;
        Ok(push)
    }

    /// Reads a stream to its end without decoding it, and counts its pictures.
    pub fn count_pictures(container: Container, stream: impl Read + Send + 'static) -> u64 {
        let mut window = Window::new(container, Box::new(stream));
        let pieces = std::iter::from_fn(|| Some(window.next()?.time_of(Kind::Picture)));
        pieces.flatten().count() as u64
    }

    /// Probes the rest of a stream whose input has ended. Nothing of it is skipped.
    pub fn resume(sequel: Sequel) -> Result<Self, Error> {
        let mut push = Self::study(sequel.window, Some(sequel.from))?;
        (push.probe.fps, push.ledger) = (sequel.fps, sequel.ledger);
        check_rate(push.probe.fps)?;
        Ok(push)
    }

    fn study(mut window: Window, from: Option<i64>) -> Result<Self, Error> {
        let (began, is_sequel) = (Instant::now(), from.is_some());
        for limit_s in BLIND_STUDIES_S {
            let prober = Prober::spawn(window.container, 2.0 * limit_s as f64)?;
            // A sequel's rate is known, and the window has what a decoder needs to start.
            let is_known =
                is_sequel && limit_s == BLIND_STUDIES_S[0] && window.first_key().is_some();
            let has_ended = !is_known && gather(&mut window, limit_s * SECOND).is_none();
            if let Some(key) = window.first_key() {
                window.forget_before(key);
            }
            if let Some((start, has_sound)) = window.replay()
                && let Some(probe) = prober.study(&start)?
            {
                let ledger = Ledger::default();
                return Ok(Self {
                    window,
                    start,
                    has_sound,
                    probe,
                    began,
                    from,
                    is_sequel,
                    ledger,
                    fisheye_fov_deg: None,
                });
            }
            if has_ended {
                break;
            }
        }
        Err(Error::Unreadable("it has no H.264 or HEVC pictures of up to 8K".into()))
    }

    /// What the stream holds.
    pub fn found(&self) -> &Probe {
        &self.probe
    }

    /// Has it decoded from its first picture. Otherwise the time that it takes to open is skipped.
    pub fn skip_nothing(&mut self) {
        self.from.get_or_insert(0);
    }

    /// Has pictures that look like dual fisheye stitched, if each lens's field of view is given.
    pub fn set_lenses(&mut self, fisheye_fov_deg: Option<f32>) {
        self.fisheye_fov_deg = fisheye_fov_deg;
    }

    /// Starts decoding at `fps`, and waits for the first picture. The input ends when the stream does,
    /// or where that has a [`Input::sequel`].
    pub fn decode(self, fps: f64) -> Result<Input, Error> {
        let Self {
            window,
            start,
            has_sound,
            probe,
            began,
            from,
            is_sequel,
            ledger,
            fisheye_fov_deg,
        } = self;
        // ffmpeg stops studying early once it knows both of two tracks.
        let is_brief = !has_sound && window.first_key() == window.times(Kind::Picture).next();
        let analysis_s = if is_brief { BRIEF_ANALYSIS_S } else { window.span_s() + 1.0 };
        // Pictures that would only be dropped are not converted, nor sent down the pipe.
        let ratio = probe.fps / fps;
        let spacing_s = (ratio >= 1.5).then(|| 1.0 / fps - 0.5 / probe.fps);
        // Their count goes too, for those that were held up and are stamped alike.
        let by_count = format!("gte(n-prev_selected_n\\,{})", ratio.round());
        let thinning =
            spacing_s.map(|it| format!("select=not(lt(t-prev_selected_t\\,{it}))+{by_count},"));
        let thinning = thinning.unwrap_or_default();
        // A camera that returns a little faster goes on at its take's rate, until that proves too low.
        let most_fps =
            if is_sequel { probe.fps } else { probe.fps.min(fps * ratio.round().max(1.0)) };

        let pump = Arc::new(Pump::new(spacing_s));
        let stream =
            Pushed { container: window.container, start: &start, analysis_s, thinning: &thinning };
        let feed = |decoder| {
            let (pump, start) = (pump.clone(), start.clone());
            std::thread::spawn(move || pump.run(start, window, most_fps, decoder));
        };
        let decoder = Decoder::pushed(&stream, &probe, fisheye_fov_deg, feed, START_TIMEOUT)?;
        let from_s = from.map(|time| time as f64 / SECOND as f64);
        let is_thinned = spacing_s.is_some();
        let (fps, live_since) = (Some(fps), Some(began));
        let timing = Timing { fps, is_thinned, is_file: false, live_since, from_s, ledger };
        let pump = Some(pump.clone());
        let mut input = Input::start(decoder, pump, timing, START_TIMEOUT)?;
        input.timeout = Duration::MAX;
        Ok(input)
    }
}

/// How much of one track has come. Its longest step does not count if that may be a gap, or a stray timestamp.
#[derive(Default)]
struct Progress {
    last: Option<i64>,
    length: i64,
    steps: Vec<i64>,
    longest_step: i64,
}

impl Progress {
    fn note(&mut self, time: i64) {
        let Some(last) = self.last.replace(time).filter(|&last| last != time) else { return };
        self.length += time - last;
        self.longest_step = self.longest_step.max(time - last);
        if self.steps.len() < MAX_JUDGED_STEPS {
            self.steps.push(time - last);
        }
    }

    fn length(&self) -> i64 {
        self.length - if self.longest_step > MAX_USUAL_STEP { self.longest_step } else { 0 }
    }

    /// Whether some steps are shorter than most, which no loss can cause.
    fn is_jittery(&mut self) -> bool {
        self.steps.sort_unstable();
        let usual = self.steps.get(self.steps.len().saturating_sub(1) / 2);
        usual.is_some_and(|usual| self.steps[0] < usual - MAX_BRIEF_JITTER)
    }
}

/// Reads until there is enough to study, or `limit` has brought no keyframe. None if the stream ends.
fn gather(window: &mut Window, limit: i64) -> Option<()> {
    let mut key = window.first_key();
    let mut first = window.times(Kind::Picture).chain(window.times(Kind::Sound)).min();
    // Since the keyframe.
    let [mut pictures, mut sound] = [(); 2].map(|()| Progress::default());
    window.times(Kind::Picture).filter(|_| key.is_some()).for_each(|time| pictures.note(time));
    loop {
        let piece = window.next()?;
        let (Some(time), is_picture) = (piece.time, piece.kind == Kind::Picture) else { continue };
        key = key.or(piece.time.filter(|_| piece.is_key));
        let is_overdue = time - *first.get_or_insert(time) >= limit;
        let study = if window.awaits_sound() { SOUND_WAIT } else { STUDY };
        let has_enough = match key {
            // A keyframe in which nothing was found is not studied again at once.
            Some(key) if limit > BLIND_STUDIES_S[0] * SECOND && Some(key) <= first => is_overdue,
            Some(_) if is_picture => {
                pictures.note(time);
                pictures.length() >= if pictures.is_jittery() { LONG_STUDY } else { study }
            }
            Some(_) => {
                sound.note(time);
                sound.length() >= limit
            }
            None => is_overdue,
        };
        if has_enough {
            return Some(());
        }
    }
}
