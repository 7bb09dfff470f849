//! What a viewer may be sent of a call. Feeds, snapshots, voices, messages and news of notes are all checked here,
//! against its seat's [`Admission`].
//!
//! A cache holds chains from before that. So a viewer gets only those that begin at or after the call's
//! [threshold](panorelay_proto::decisions::Threshold), for which the camera makes keyframes.

use panorelay_proto::cache::Cache;
use panorelay_proto::catalog::RENEWAL_FRAMES;
use panorelay_proto::decisions::{Admission, Decisions, Run};
use panorelay_proto::post::{Content, Readers};
use panorelay_proto::room::ParticipantId;
use panorelay_proto::unit::{Frame, TakeId, Track};
use panorelay_proto::units::{Time, TimeDelta};

use crate::board::Encoded;

/// If frames have come for this long without the ingest's word, a shard goes by its own newest.
const PATIENCE: TimeDelta = TimeDelta::ms(2000);

/// What one connection of a seat that is in the call may be sent.
#[derive(Clone, Copy)]
pub(crate) struct Window {
    admission: Admission,
    /// None until a take has been live on this connection. A shard may hold the last frames of an earlier visit.
    shown: Option<Shown>,
    /// Since when a take has been live without a threshold.
    waits_since: Option<Time>,
}

/// The take that a viewer is shown.
#[derive(Clone, Copy)]
struct Shown {
    take: TakeId,
    first: Frame,
    /// The first frame whose chains begin no earlier than `first` on any track, once that is known.
    renewed: Option<Frame>,
}

impl Window {
    pub fn new(admission: Admission) -> Self {
        Self { admission, shown: None, waits_since: None }
    }

    /// Whether it still holds for a seat that now has this admission.
    pub fn is_of(&self, admission: Admission) -> bool {
        self.admission.since_ms == admission.since_ms
    }

    /// The take that its viewer is shown.
    pub fn take(&self) -> Option<TakeId> {
        self.shown.map(|it| it.take)
    }

    /// The first frame of the cache's take that its viewer may have. None while it may have none.
    pub fn first_frame(
        &mut self,
        now: Time,
        decisions: &Decisions,
        (cache, is_live): (&Cache, bool),
    ) -> Option<Frame> {
        let take = cache.take().id;
        if self.take() != Some(take) {
            let first = is_live.then(|| self.find_first_frame(now, decisions, cache))??;
            self.shown = Some(Shown { take, first, renewed: None });
        }
        self.shown.map(|it| it.first)
    }

    fn find_first_frame(
        &mut self,
        now: Time,
        decisions: &Decisions,
        cache: &Cache,
    ) -> Option<Frame> {
        let since_ms = self.admission.since_ms;
        // A take that follows one which it was shown, or a run that follows its admission, is all later than that.
        if self.shown.is_some() || since_ms < decisions.run().since_ms().max(1) {
            return Some(0);
        }
        match decisions.threshold_after(since_ms) {
            Some(threshold) if threshold.take == cache.take().id => Some(threshold.frame),
            Some(threshold) if threshold.take < cache.take().id => Some(0),
            _ if now - *self.waits_since.get_or_insert(now) < PATIENCE => None,
            _ => Some(cache.newest()? + 1),
        }
    }

    /// Whether its viewer may later go back to the newest frame, for which it is sent whole chains.
    pub fn may_go_back(&mut self, cache: &Cache) -> bool {
        match self.shown.as_mut().filter(|it| it.take == cache.take().id) {
            Some(Shown { first: first @ 1.., renewed, .. }) => {
                let [keyframe, _] = cache.keyframes(Track::BASE);
                *renewed = renewed
                    .or((keyframe >= *first).then(|| keyframe.saturating_add(RENEWAL_FRAMES)));
                renewed.is_some() && cache.newest() >= *renewed
            }
            shown => shown.is_some(),
        }
    }

    /// Whether its viewer may hear a voice, which relays may have held since a time on the call's clock.
    pub fn may_hear(&self, held_ms: Option<u64>) -> bool {
        held_ms.is_none_or(|it| self.admission.covers(it))
    }

    /// Whether its viewer may read a post in this `run`. A guide reads questions, and what came before it.
    pub fn may_read(
        &self,
        (seat, is_guide): (ParticipantId, bool),
        run: Run,
        encoded: &Encoded,
    ) -> bool {
        let post = &encoded.post;
        let made_ms = match post.content {
            Content::Note { made_ms, .. } => made_ms,
            Content::Message { .. } => post.at_ms,
        };
        let is_public = post.readers() == Readers::Everyone && self.admission.covers(made_ms);
        // A live take cannot be deleted, and is of the present visit. The notes of any other are for the API to show.
        let is_shown = encoded.noted_take().is_none_or(|it| self.take() == Some(it));
        is_shown
            && !run.has_left_behind(encoded.run)
            && (is_public || is_guide || post.from == seat)
    }
}
