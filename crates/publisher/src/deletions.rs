//! Dates the deletions that a camera hears of, by this process's own clock.
//!
//! The catalog confirms no frame of a deleted take, and is asked only once two relays hold the frame. So a deletion
//! is later than the moment at which its last confirmed frame was found to be held.

use std::collections::{BTreeMap, VecDeque};
use std::time::Instant;

use panorelay_client::camera::Output;
use panorelay_media::Deletion;
use panorelay_proto::unit::{Frame, TakeId};

/// The most unconfirmed frames of a take whose moments are remembered.
const MAX_HELD: usize = 256;

#[derive(Default)]
struct TakeHistory {
    held: VecDeque<(Frame, Instant)>,
    /// The last moment at which it is known not to have been deleted.
    intact_at: Option<Instant>,
    was_deleted: bool,
    /// The last deletion of it alone.
    deletion: Option<Deletion>,
}

/// The deletions of one publisher's own takes.
#[derive(Default)]
pub(crate) struct Deletions {
    takes: BTreeMap<TakeId, TakeHistory>,
    /// The last deletion of their visit.
    of_visit: Option<Deletion>,
    /// Whether one take has been deleted alone, and has gone on in another visit than the rest.
    is_split: bool,
}

impl Deletions {
    /// Follows a take from now on.
    pub fn begin(&mut self, take: TakeId) {
        self.takes.entry(take).or_default();
    }

    /// The last deletion that covers a take's input.
    pub fn last(&self, take: TakeId) -> Option<Deletion> {
        let own = self.takes.get(&take)?.deletion;
        own.into_iter().chain(self.of_visit).max_by_key(|it| it.after)
    }

    pub fn on_output(&mut self, now: Instant, output: &Output) -> Option<()> {
        match *output {
            Output::Held { take, ref frames, .. } => {
                let held = &mut self.takes.get_mut(&take)?.held;
                held.truncate(MAX_HELD);
                held.push_front((frames.first()?, now));
            }
            Output::Saved { take, frame, .. } => {
                let take = self.takes.get_mut(&take)?;
                let nth = take.held.iter().position(|it| it.0 == frame)?;
                take.intact_at = take.intact_at.max(Some(take.held[nth].1));
                take.held.truncate(nth);
            }
            Output::Deleted { take, is_of_visit } => self.on_deleted(now, take, is_of_visit)?,
            _ => {}
        }
        Some(())
    }

    fn on_deleted(&mut self, now: Instant, take: TakeId, is_of_visit: bool) -> Option<()> {
        self.takes.get(&take)?;
        self.is_split |= !is_of_visit;
        // Other takes may be in another visit by now. But one without saved frames has the visit of the last.
        let mut earlier = self.takes.range(..take).rev().map(|it| it.1);
        let last = earlier
            .find(|it| it.intact_at.is_some())
            .filter(|it| !it.was_deleted && !self.is_split);
        let inherited = last.and_then(|it| it.intact_at);
        let take = self.takes.get_mut(&take)?;
        take.was_deleted = true;
        let after = take.intact_at.or(inherited)?;
        let known = if self.is_split { &mut take.deletion } else { &mut self.of_visit };
        if known.is_none_or(|it| it.after < after) {
            *known = Some(Deletion { after, heard_at: now, is_of_visit: !self.is_split });
        }
        Some(())
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn a_deletion_is_dated_by_the_last_confirmed_frame_however_late_a_take_hears_of_it() {
        let (mut deletions, start) = (Deletions::default(), Instant::now());
        let at = |second| start + Duration::from_secs(second);
        let [backlog, live] = [1, 2].map(TakeId);
        [backlog, live].into_iter().for_each(|it| deletions.begin(it));
        // The live take's frame is held in this second, and confirmed in the next.
        let mut hear = |frame: Frame, take| {
            let (second, holders) = (u64::from(frame), Default::default());
            let frames = [frame].into_iter().collect();
            deletions.on_output(at(second), &Output::Held { take: live, frames, holders });
            deletions.on_output(
                at(second + 1),
                &Output::Saved { take: live, frame, level: None, holders },
            );
            deletions.on_output(at(second + 9), &Output::Deleted { take, is_of_visit: true });
            [backlog, live].map(|it| deletions.last(it).unwrap().after)
        };
        assert_eq!(hear(10, live), [at(10); 2]);
        assert_eq!(hear(20, backlog), [at(10); 2]);
        assert_eq!(hear(30, live), [at(30); 2]);
    }
}
