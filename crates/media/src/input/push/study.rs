//! Reads a stream until a decoder can start, and has ffprobe say what it holds.

use std::time::Instant;

use super::window::Window;
use crate::input::decode::{Probe, Prober};
use crate::input::demux::{Kind, SECOND, Sequence};
use crate::{Error, Size};

/// How much is studied after a keyframe: enough for sound to begin, and for any reordering to show.
const STUDY: i64 = SECOND * 19 / 100;
/// How much if ffmpeg must study it too: enough for a decoder to give a picture.
const LONG_STUDY: i64 = SECOND / 2;
/// How long after a keyframe sound is awaited, if it has been announced. Later sound needs a new take.
const SOUND_WAIT: i64 = SECOND;
/// It is also awaited for this many pictures, or for this long, since B-frames put the first few ahead of it.
const SOUND_WAIT_PICTURES: usize = 5;
const LONGEST_SOUND_WAIT: i64 = 5 * SECOND;
/// After how many seconds a stream is studied though no keyframe has been recognised in it.
const BLIND_STUDIES_S: [i64; 4] = [2, 5, 10, 60];
/// How much ffmpeg studies where a keyframe is all that it needs.
const BRIEF_ANALYSIS_S: f64 = 0.2;

/// A stream that a decoder can start with.
pub struct Study {
    pub window: Window,
    /// What the window keeps, as a stream of its own.
    pub start: Vec<u8>,
    pub probe: Probe,
    /// When all that it needed had come.
    pub gathered: Instant,
    pub has_sound: bool,
}

impl Study {
    pub fn of(mut window: Window) -> Result<Self, Error> {
        for limit_s in BLIND_STUDIES_S {
            let container = window.container;
            let spawn = |decodes| Prober::spawn(container, 2.0 * limit_s as f64, decodes);
            let prober = spawn(false)?;
            // The window that an earlier decoder leaves has what the next needs.
            let is_known = limit_s == BLIND_STUDIES_S[0] && window.first_key().is_some();
            let has_ended = !is_known && gather(&mut window, limit_s * SECOND).is_none();
            let gathered = Instant::now();
            if let Some(key) = window.first_key() {
                window.forget_before(key);
            }
            if let Some((start, has_sound)) = window.replay() {
                let known = sequence(&window).map(|it| Size { width: it.width, height: it.height });
                let probe = match prober.study(&start, known)? {
                    None => spawn(true)?.study(&start, None)?,
                    found => found,
                };
                if let Some(mut probe) = probe {
                    probe.fps = window.fps;
                    return Ok(Self { window, start, probe, gathered, has_sound });
                }
            }
            if has_ended {
                break;
            }
        }
        Err(Error::Unreadable(match (window.times(Kind::Picture).next(), window.first_key()) {
            (None, _) => "it has no pictures".into(),
            (_, None) => format!(
                "no keyframe has come in {:.0} s: set the camera's keyframe interval to a few seconds",
                window.span_s()
            ),
            _ => "it has no H.264 or HEVC pictures of up to 8K".into(),
        }))
    }

    /// How much of it ffmpeg may study before it decodes any, if it must. It stops early once it knows both of two
    /// tracks.
    pub fn analysis_s(&self) -> Option<f64> {
        let starts_with_key = self.window.first_key() == self.window.times(Kind::Picture).next();
        let sound_id = self.window.codec_id(Kind::Sound);
        let needs_study = has_unknown_order(&self.window)
            || sound_id.is_some_and(|id| self.window.container.hides_codec(id));
        match (starts_with_key, needs_study, self.has_sound) {
            (true, false, _) => None,
            (true, true, false) => Some(BRIEF_ANALYSIS_S),
            _ => Some(self.window.span_s() + 1.0),
        }
    }
}

/// What the oldest keyframe that is kept says of itself.
fn sequence(window: &Window) -> Option<Sequence> {
    Sequence::of(window.container, window.kept().find(|piece| piece.is_key)?)
}

/// Whether pictures are reordered, and may not say how far. A decoder that finds out as it goes drops some.
fn has_unknown_order(window: &Window) -> bool {
    window.kept().any(|piece| piece.kind == Kind::Picture && piece.shown_after != 0)
        && !sequence(window).is_some_and(|it| it.states_reordering)
}

/// Reads until there is enough to study, or `limit` has brought no keyframe. None if the stream ends.
fn gather(window: &mut Window, limit: i64) -> Option<()> {
    let mut key = window.first_key();
    let mut first = window.times(Kind::Picture).chain(window.times(Kind::Sound)).min();
    loop {
        let piece = window.next()?;
        let (Some(time), is_picture) = (piece.time, piece.kind == Kind::Picture) else { continue };
        key = key.or(piece.time.filter(|_| piece.is_key));
        let is_overdue = time - *first.get_or_insert(time) >= limit;
        let has_enough = match key {
            // A keyframe in which nothing was found is not studied again at once.
            Some(key) if limit > BLIND_STUDIES_S[0] * SECOND && Some(key) <= first => is_overdue,
            Some(key) if !is_picture => time - key >= limit,
            Some(key) if !window.awaits_sound() => {
                time - key >= LONG_STUDY || (time - key >= STUDY && !has_unknown_order(window))
            }
            Some(key) if window.times(Kind::Picture).count() < SOUND_WAIT_PICTURES => {
                time - key >= LONGEST_SOUND_WAIT
            }
            Some(key) => time - key >= SOUND_WAIT,
            None => is_overdue,
        };
        if has_enough {
            return Some(());
        }
    }
}
