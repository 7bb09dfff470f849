//! Which take a viewer follows, and what it tells the program about the camera.
//!
//! Each relay's word comes on its own connection, so one may be older than another's. What the
//! program is told follows from the latest word of all that still answer.

use panorelay_proto::take::Take;
use panorelay_proto::unit::{Frame, TakeId};
use panorelay_proto::units::Time;

use super::Viewer;
use super::candidate::{Candidate, Word};
use super::output::Output;
use super::params::params;
use super::select::State;
use super::take_memory::{Notice, Takes};

/// The most takes that are remembered after they were left.
const MAX_LEFT: usize = 8;

impl Viewer {
    /// Takes what the candidate at `index` says about the camera.
    pub(super) fn on_word(&mut self, now: Time, index: usize, word: Word) {
        let candidate = &mut self.pool.candidates[index];
        candidate.on_camera(now, matches!(word, Word::Take(_)));
        candidate.word = Some(word.clone());
        match word {
            Word::Take(take) => {
                let earlier = candidate.declared.filter(|&(id, _)| id == take.id);
                candidate.declared = earlier.or(Some((take.id, now)));
                self.begin(now, *take);
            }
            Word::Ended(Some(ended)) => {
                self.takes.is_over |= self.playout.take().is_some_and(|take| take.id == ended);
            }
            Word::Ended(None) | Word::Waiting => {}
        }
        self.takes.was_absent = false;
        self.review_camera(now);
    }

    /// Follows a take, if it is later than the present one.
    pub(super) fn begin(&mut self, now: Time, take: Take) {
        let is_later = self.playout.take().is_none_or(|current| current.id < take.id);
        if take.is_valid() && is_later && !self.takes.has_left(take.id) {
            self.switch_take(now, take);
        }
    }

    /// Follows a take whatever its number, once all relays that answer have sent it for a while.
    /// After they have all restarted, they accept a camera whose wall clock is behind. If the camera
    /// before it comes back, its first new frame is proof enough.
    pub(super) fn review_take(&mut self, now: Time) {
        let Some(current) = self.playout.take().map(|take| take.id) else { return };
        let Some(take) = self.common_take().filter(|it| it.id != current && it.is_valid()) else {
            self.takes.offered = None;
            return;
        };
        let take = take.clone();
        let offered = self.takes.offered.filter(|&(id, _)| id == take.id);
        let (_, since) = *self.takes.offered.insert(offered.unwrap_or((take.id, now)));
        let has_gone_on = |&(id, shown): &(TakeId, Option<Frame>)| {
            id == take.id && self.witnesses().any(|it| it.newest_of(id) > shown)
        };
        let is_back = take.id > current && self.takes.left.iter().any(has_gone_on);
        if is_back || now - since >= params().earlier_take_delay {
            self.pool.candidates.iter_mut().for_each(|it| it.start_afresh(now));
            self.switch_take(now, take);
        }
    }

    /// Tells the program if the camera has gone. One that shows pictures sees by them that it is back.
    pub(super) fn review_camera(&mut self, now: Time) {
        let current = self.playout.take().map(|take| take.id);
        if self.witnesses().next().is_none() {
            self.takes.was_absent = false;
            return;
        }
        if self.takes.is_over {
            return self.notify(Notice::Ended);
        }
        let words = || self.witnesses().map(|it| it.word.as_ref());
        let is_absent = words().all(|word| matches!(word, Some(Word::Waiting | Word::Ended(_))));
        let has_ended = words()
            .any(|word| matches!(word, Some(&Word::Ended(it)) if it.is_none() || it >= current));
        // A relay that is new to the call declares its take until it has missed the camera itself.
        let is_back = self.witnesses().any(|it| match (&it.word, it.declared) {
            (Some(Word::Take(take)), Some((_, at))) if Some(take.id) == current => {
                now - at > params().camera_proof + take.frame_interval() * 2.0
            }
            _ => false,
        });
        let was_absent = std::mem::replace(&mut self.takes.was_absent, is_absent);
        if is_absent && !was_absent {
            self.notify(if has_ended { Notice::Ended } else { Notice::Waiting });
        } else if is_back
            && self
                .takes
                .notice
                .take_if(|it| !self.pool.wants_video || *it == Notice::Ended)
                .is_some()
        {
            self.outputs.extend(self.playout.take().cloned().map(Output::Take));
        }
    }

    pub(super) fn notify(&mut self, notice: Notice) {
        if self.takes.notice != Some(Notice::Ended) && self.takes.notice != Some(notice) {
            self.takes.notice = Some(notice);
            self.outputs.push(match notice {
                Notice::Waiting => Output::Waiting,
                Notice::Ended => Output::Ended,
            });
        }
    }

    pub(super) fn switch_take(&mut self, now: Time, take: Take) {
        let current = self.playout.take().map(|take| take.id);
        let mut left = std::mem::take(&mut self.takes.left);
        let resumed = left.extract_if(.., |&mut (id, _)| id == take.id).next();
        left.splice(..0, current.map(|id| (id, self.takes.shown)));
        left.truncate(MAX_LEFT);
        self.takes =
            Takes { shown: resumed.and_then(|(_, shown)| shown), left, ..Takes::default() };
        if current > Some(take.id) {
            self.playout.forget_take();
        }
        self.outputs.push(Output::Take(take.clone()));
        self.playout.begin(take);
        self.outputs.extend(self.playout.catch_up(now).into_iter().map(Output::Unit));
    }

    /// The candidates whose word counts: those that have spoken, and still answer.
    fn witnesses(&self) -> impl Iterator<Item = &Candidate> {
        let has_spoken = |it: &Candidate| it.welcomed_at.is_some() || it.word.is_some();
        self.pool.candidates.iter().filter(move |it| has_spoken(it) && it.state != State::Failed)
    }

    /// The take that all witnesses have, if one that is in touch with the cluster is getting it.
    fn common_take(&self) -> Option<&Take> {
        let sound = self.witnesses().find(|it| it.heartbeat.live && !it.heartbeat.partitioned)?;
        let Some(Word::Take(take)) = &sound.word else { return None };
        let has_it =
            |it: &Candidate| matches!(&it.word, Some(Word::Take(own)) if own.id == take.id);
        self.witnesses().all(has_it).then_some(take)
    }
}
