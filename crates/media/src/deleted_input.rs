//! Keeps out of a take what had surely been filmed when its recording was deleted.
//!
//! A deletion becomes a range of each stream's times. That goes wherever the stream does: into its other takes,
//! its log and its next tiler.

use std::time::{Duration, Instant};

use crate::encode::Content;
use crate::lineage::Name;
use crate::{Lineage, Origin, Source};

/// Up to this much is always on its way through a decoder. Viewers would freeze if that were left out.
pub(crate) const USUAL_DELAY: Duration = Duration::from_secs(1);
/// Over longer than this, a stream's timestamps are not trusted to tell when a picture was filmed.
const MAX_DOUBT: Duration = Duration::from_secs(3);

/// What a camera knows of a deletion.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Deletion {
    /// It was made after this moment.
    pub after: Instant,
    /// When the camera heard of it, which may be much later.
    pub heard_at: Instant,
    /// Whether it was of a whole visit, and not of one take.
    pub is_of_visit: bool,
}

impl Deletion {
    /// Up to which time a stream had surely been filmed, given how far it had `arrived_by` any moment.
    fn filmed_s(self, arrived_by: impl Fn(Instant) -> Option<f64>) -> Option<f64> {
        let doubt = self.heard_at - self.after;
        // A camera cannot have filmed more in that time than the time itself.
        let in_a_burst = arrived_by(self.heard_at)
            .filter(|_| doubt <= MAX_DOUBT)
            .map(|it| it - doubt.as_secs_f64());
        arrived_by(self.after).into_iter().chain(in_a_burst).reduce(f64::max)
    }
}

/// Follows one take's source.
#[derive(Default)]
pub(crate) struct DeletedInput {
    /// The last deletion that a stream was told of.
    noted: Option<(Name, Deletion)>,
    /// Up to when that covers the take, and how much of it has been marked in the stream.
    until_s: Option<f64>,
    marked_s: Option<f64>,
    position: Option<Position>,
}

/// How far a take has come in a stream.
#[derive(Clone, Copy)]
struct Position {
    stream: Name,
    /// The times of the take's first frame, and of the last that brought a picture.
    first_s: f64,
    picture_s: f64,
    /// Whether the last frame was encoded with its picture.
    is_shown: bool,
}

impl DeletedInput {
    /// Marks in a source's present stream what the latest deletion covers.
    pub fn note(&mut self, source: &dyn Source, deletion: Deletion) -> Option<()> {
        let Origin { stream, time_s, .. } = source.origin()?;
        let (news, half_frame_s) = ((stream.name(), deletion), 0.5 / source.fps());
        if self.noted.replace(news) != Some(news) {
            let filmed_s = deletion.filmed_s(|at| source.arrived_by(at));
            (self.until_s, self.marked_s) = (filmed_s.map(|it| it + half_frame_s), None);
        }
        let own = self.position.filter(|it| it.stream == stream.name());
        let first_s = own.map_or(*time_s, |it| it.first_s);
        let times_s = match deletion.is_of_visit {
            true => f64::MIN..self.until_s?,
            // What this take has yet to reach may be another's.
            false => first_s - half_frame_s..self.until_s?.min(time_s + half_frame_s),
        };
        (self.marked_s < Some(times_s.end) && !times_s.is_empty()).then_some(())?;
        self.marked_s = Some(times_s.end);
        let times_s = stream.delete(times_s);
        source.log().map(|log| log.note_deleted(times_s))
    }

    /// If a deletion covers one of the take's times in a stream: how many more seconds it does.
    fn deleted_after(&self, stream: &Lineage, time_s: f64) -> Option<f64> {
        let is_own = self.noted.is_some_and(|it| it.0 == stream.name());
        let own_s = self.until_s.filter(|&it| is_own && time_s < it).map(|it| it - time_s);
        own_s.or_else(|| stream.deleted_after(time_s))
    }

    /// What may be encoded of a source's new frame, if anything. To be asked of each.
    pub fn content(&mut self, source: &dyn Source) -> Option<Content> {
        let Some(origin) = source.origin() else { return Some(Content::Picture) };
        let (stream, time_s) = (origin.stream.name(), origin.time_s + origin.picture_offset_s);
        self.position.take_if(|it| it.stream != stream);
        let first = Position { stream, first_s: time_s, picture_s: time_s, is_shown: false };
        let mut position = self.position.unwrap_or(first);
        if !origin.is_still {
            position.picture_s = time_s;
        }
        position.is_shown = !self.is_deleted(position, source);
        match self.position.insert(position).is_shown {
            true => Some(Content::Picture),
            false => self.deleted_after(&origin.stream, time_s).is_none().then_some(Content::Sound),
        }
    }

    /// Whether the picture that the source has at present may not be shown again.
    pub fn covers_picture(&self, source: &dyn Source) -> bool {
        self.position.is_some_and(|it| self.is_deleted(Position { is_shown: false, ..it }, source))
    }

    fn is_deleted(&self, at: Position, source: &dyn Source) -> bool {
        let stream = source.origin().map(|it| &it.stream).filter(|it| it.name() == at.stream);
        stream.and_then(|it| self.deleted_after(it, at.picture_s)).is_some_and(|rest_s| {
            let old_s =
                Instant::now().checked_sub(USUAL_DELAY).and_then(|at| source.arrived_by(at));
            let is_fresh = old_s < Some(at.picture_s - 0.5 / source.fps());
            !(at.is_shown && is_fresh && rest_s < USUAL_DELAY.as_secs_f64())
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_backlog_that_may_have_been_filmed_after_a_deletion_is_kept() {
        let after = Instant::now();
        for (first_s, doubt_s, filmed_s) in
            [(0.1, 40, 0.1), (30.0, 40, 30.0), (0.1, 2, 38.0), (39.0, 2, 39.0)]
        {
            let deletion = Deletion {
                after,
                heard_at: after + Duration::from_secs(doubt_s),
                is_of_visit: true,
            };
            assert_eq!(
                deletion.filmed_s(|at| Some(if at == after { first_s } else { 40.0 })),
                Some(filmed_s)
            );
        }
    }
}
