//! Reads a stream until a decoder can start, and has ffprobe say what it holds.

use std::time::Instant;

use super::window::Window;
use crate::Error;
use crate::input::decode::{Probe, Prober};
use crate::input::demux::{Kind, SECOND};

/// How much is studied after a keyframe: enough for a decoder to give a picture, and for sound to begin.
const STUDY: i64 = SECOND / 2;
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
    has_sound: bool,
}

impl Study {
    pub fn of(mut window: Window) -> Result<Self, Error> {
        for limit_s in BLIND_STUDIES_S {
            let prober = Prober::spawn(window.container, 2.0 * limit_s as f64)?;
            // The window that an earlier decoder leaves has what the next needs.
            let is_known = limit_s == BLIND_STUDIES_S[0] && window.first_key().is_some();
            let has_ended = !is_known && gather(&mut window, limit_s * SECOND).is_none();
            let gathered = Instant::now();
            if let Some(key) = window.first_key() {
                window.forget_before(key);
            }
            if let Some((start, has_sound)) = window.replay()
                && let Some(mut probe) = prober.study(&start)?
            {
                probe.fps = window.fps;
                return Ok(Self { window, start, probe, gathered, has_sound });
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

    /// How much of it ffmpeg may study before it decodes any. It stops early once it knows both of two tracks.
    pub fn analysis_s(&self) -> f64 {
        let starts_with_key = self.window.first_key() == self.window.times(Kind::Picture).next();
        if starts_with_key && !self.has_sound {
            BRIEF_ANALYSIS_S
        } else {
            self.window.span_s() + 1.0
        }
    }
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
            Some(key) if !window.awaits_sound() => time - key >= STUDY,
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
