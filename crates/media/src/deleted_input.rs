//! Keeps out of a take what had surely arrived when its recording was deleted.
//!
//! A deletion becomes a range of each stream's times. That goes wherever the stream does: into its other takes,
//! its log and its next tiler.

use std::time::{Duration, Instant};

use crate::encode::Content;
use crate::lineage::Name;
use crate::{Origin, Source};

/// Up to this much is always on its way through a decoder. Viewers would freeze if that were left out.
const USUAL_DELAY: Duration = Duration::from_secs(1);

/// What a camera knows of a deletion.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Deletion {
    /// It was made after this moment. The camera may have heard of it much later.
    pub after: Instant,
    /// Whether it was of a whole visit, and not of one take.
    pub is_of_visit: bool,
}

/// Follows one take's source.
#[derive(Default)]
pub(crate) struct DeletedInput {
    /// The last deletion that a stream was told of.
    noted: Option<(Name, Deletion)>,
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
        let news = Some((stream.name(), deletion));
        (std::mem::replace(&mut self.noted, news) != news).then_some(())?;
        let own = self.position.filter(|it| it.stream == stream.name());
        let half_frame_s = 0.5 / source.fps();
        let first_s = own.map_or(*time_s, |it| it.first_s) - half_frame_s;
        let from_s = if deletion.is_of_visit { f64::MIN } else { first_s };
        let times_s = stream.delete(from_s..source.arrived_by(deletion.after)? + half_frame_s);
        source.log().map(|log| log.note_deleted(times_s))
    }

    /// What may be encoded of a source's new frame, if anything. To be asked of each.
    pub fn content(&mut self, source: &dyn Source) -> Option<Content> {
        let Some(origin) = source.origin() else { return Some(Content::Picture) };
        let (stream, time_s) = (origin.stream.name(), origin.time_s + origin.picture_offset_s);
        self.position.take_if(|it| it.stream != stream);
        let first = Position { stream, first_s: time_s, picture_s: time_s, is_shown: false };
        let position = self.position.get_or_insert(first);
        if !origin.is_still {
            position.picture_s = time_s;
        }
        position.is_shown = !position.is_deleted(source);
        match position.is_shown {
            true => Some(Content::Picture),
            false => origin.stream.deleted_after(time_s).is_none().then_some(Content::Sound),
        }
    }

    /// Whether the picture that the source has at present may not be shown again.
    pub fn covers_picture(&self, source: &dyn Source) -> bool {
        self.position.is_some_and(|it| Position { is_shown: false, ..it }.is_deleted(source))
    }
}

impl Position {
    fn is_deleted(&self, source: &dyn Source) -> bool {
        let stream = source.origin().map(|it| &it.stream).filter(|it| it.name() == self.stream);
        stream.and_then(|it| it.deleted_after(self.picture_s)).is_some_and(|rest_s| {
            let old_s =
                Instant::now().checked_sub(USUAL_DELAY).and_then(|at| source.arrived_by(at));
            let is_fresh = old_s < Some(self.picture_s - 0.5 / source.fps());
            !(self.is_shown && is_fresh && rest_s < USUAL_DELAY.as_secs_f64())
        })
    }
}
