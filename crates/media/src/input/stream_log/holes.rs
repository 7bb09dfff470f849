//! Finds what a log's folder lacks between its pieces, since its disk was full or slow for a while.
//!
//! A take would have stills there. Those count as saved, so they would hide the loss, and displace the same
//! pictures where a front has had them recorded.

use std::ops::Range;

use super::files::{Label, MARGIN_S};
use crate::input::demux::Kind;
use crate::input::push::{Timed, decoded_s};

/// Pieces that are missing in a row.
pub struct Hole {
    /// The times of their pictures, and how many those are.
    pub pictures_s: Range<f64>,
    pub pictures: u32,
}

/// Is shown the timed pieces of a folder, in order.
#[derive(Default)]
pub struct Holes {
    /// The number of the next piece, unless some are missing.
    next: Option<u64>,
    /// When the last picture is shown.
    shown_s: Option<f64>,
    /// Up to when there is sound that matters without a picture.
    heard_s: Option<f64>,
    /// Where the hole begins that no picture has followed yet, and where the sound after it does.
    open: Option<(f64, Option<f64>)>,
}

impl Holes {
    /// Returns the hole that this piece ends, if it is the first picture after one.
    pub fn see(&mut self, label: Label, Timed { piece, fps, .. }: &Timed) -> Option<Hole> {
        if self.next.replace(label.number + 1).is_some_and(|next| next != label.number) {
            let last_s = self.shown_s.into_iter().chain(self.heard_s).reduce(f64::max);
            self.open = self.open.or(last_s.map(|it| (it, None)));
        }
        if let Some(time_s) = piece.time_of(Kind::Sound).map(decoded_s) {
            self.heard_s = Some(time_s - MARGIN_S);
            self.open.iter_mut().for_each(|it| _ = it.1.get_or_insert(time_s + MARGIN_S));
        }
        let shown_s = decoded_s(piece.shown_at()?);
        self.shown_s = Some(self.shown_s.map_or(shown_s, |it| it.max(shown_s)));
        let ((last_s, sound_s), half_frame_s) = (self.open.take()?, 0.5 / fps.max(0.1));
        let end_s = sound_s.map_or(shown_s, |it| it.min(shown_s));
        let pictures = ((end_s - last_s) * fps - 1.0).round() as u32;
        (pictures > 0)
            .then_some(Hole { pictures_s: last_s + half_frame_s..end_s - half_frame_s, pictures })
    }
}
