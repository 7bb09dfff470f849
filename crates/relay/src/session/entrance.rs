//! The first frame that a viewer may have, if it has been let into a locked call or back in.
//!
//! The ingest names that frame in the decisions, and asks the camera for keyframes from there on.

use panorelay_proto::cache::Cache;
use panorelay_proto::catalog::RENEWAL_FRAMES;
use panorelay_proto::decisions::Decisions;
use panorelay_proto::unit::{Frame, TakeId, Track};
use panorelay_proto::units::{Time, TimeDelta};

/// If frames have come for this long without the ingest's word, a shard goes by its own newest.
const PATIENCE: TimeDelta = TimeDelta::ms(2000);

#[derive(Clone, Copy)]
pub(crate) enum Entrance {
    /// It may have all that is cached.
    Free,
    /// It was let in at this time on the call's clock, and has waited `since` the shard had frames.
    Unknown { let_in_ms: u64, since: Option<Time> },
    /// Its first frame, and the first whose chains begin no earlier on any track, once that is known.
    At(TakeId, Frame, Option<Frame>),
}

impl Entrance {
    pub fn new(let_in_ms: Option<u64>) -> Self {
        let_in_ms.map_or(Self::Free, |let_in_ms| Self::Unknown { let_in_ms, since: None })
    }

    /// The first frame of the cache's take that the viewer may have, once that is known.
    pub fn first_frame(
        &mut self,
        now: Time,
        decisions: &Decisions,
        cache: &Cache,
    ) -> Option<Frame> {
        if let Self::Unknown { let_in_ms, since } = self {
            let next = cache.newest()? + 1;
            *self = match decisions.threshold_after(*let_in_ms) {
                Some(threshold) => Self::At(threshold.take, threshold.frame, None),
                None if now - *since.get_or_insert(now) < PATIENCE => return None,
                None => Self::At(cache.take().id, next, None),
            };
        }
        match *self {
            Self::At(take, frame, _) if take == cache.take().id => Some(frame),
            _ => Some(0),
        }
    }

    /// Whether the viewer may later go back to the newest frame, for which it is sent whole chains.
    pub fn may_go_back(&mut self, now: Time, decisions: &Decisions, cache: &Cache) -> bool {
        match (self.first_frame(now, decisions, cache), self) {
            (Some(first @ 1..), Self::At(.., renewed)) => {
                let [keyframe, _] = cache.keyframes(Track::BASE);
                *renewed = renewed
                    .or((keyframe >= first).then(|| keyframe.saturating_add(RENEWAL_FRAMES)));
                renewed.is_some() && cache.newest() >= *renewed
            }
            (first, _) => first.is_some(),
        }
    }
}
