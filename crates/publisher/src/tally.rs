//! Counts what a publisher's threads tell it, and decides what the user should hear of that.

use std::collections::{BTreeMap, BTreeSet};

use panorelay_client::camera::{Output, Unsaved};
use panorelay_proto::recording::{FrameSet, StreamId};
use panorelay_proto::unit::{Frame, Level, TakeId};
use panorelay_proto::units::{Time, TimeDelta};
use panorelay_proto::wire::{Reason, Refusal};

use crate::report::{News, Progress, Report};

/// How long something must have been wrong before the user is told, and how often the totals are.
const SECOND: TimeDelta = TimeDelta::secs(1.0);
/// How long frames may wait for relays or the catalog before the user is told. An election takes less.
pub(crate) const WAIT_NOTICE: TimeDelta = TimeDelta::secs(3.0);
/// A take with so many gaps is followed by a new one. The catalog confirms a take with up to four times as many.
const MAX_GAPS: usize = 1024;

/// The cluster will not have the take live.
#[derive(Clone, Debug, thiserror::Error)]
#[error("refused: {refusal}")]
pub struct Refused {
    refusal: Refusal,
    pub(crate) was_live: bool,
}

impl Refused {
    /// Whether that is only because a guide or the owner has ended the call while it ran.
    pub fn is_end_of_call(&self) -> bool {
        self.was_live && self.refusal.reason == Reason::Ended
    }

    /// The take that keeps this one from ever having been live, although it has stopped and is dated after `now`.
    pub(crate) fn misdated_take(&self, now: TakeId) -> Option<TakeId> {
        self.refusal.idle_take.filter(|&it| it > now && !self.was_live)
    }

    pub(crate) fn is_superseded(&self) -> bool {
        self.refusal.reason == Reason::Superseded
    }
}

#[derive(Default)]
pub(crate) struct Tally {
    pub reports: Vec<Report>,
    pub started: Time,
    /// Whether the newest take is recorded, and whether it has had its last frame.
    pub is_recorded: bool,
    pub has_ended: bool,
    /// When it first had a home.
    pub live_since: Option<Time>,
    pub refused: Option<Refused>,
    /// The streams that have been deleted.
    pub deleted_streams: BTreeSet<StreamId>,
    /// The takes that cannot go on, since these were last taken. Each has been deleted alone, or has too many gaps or stalls.
    pub spent_takes: Vec<TakeId>,
    /// The frames that each take has given up.
    gaps: BTreeMap<TakeId, FrameSet>,
    frames: u64,
    bytes: usize,
    saved: u64,
    pub lost: usize,
    /// The takes of earlier publishers, and how many of their frames have been saved.
    resumed: BTreeSet<TakeId>,
    pub resumed_saved: u64,
    /// When a frame was last held or saved.
    pub moved_at: Time,
    /// The newest saved frame, and its level.
    newest_saved: Option<((TakeId, Frame), Option<Level>)>,
    /// Since when frames have been held and none has been confirmed, and whether the user knows.
    unconfirmed_since: Option<(Time, bool)>,
    /// Since when a recorded take has had one home, until the user has been warned.
    alone_since: Option<Time>,
    /// What the user was last told of whether a relay has the call, and since when none has answered.
    is_carried: Option<bool>,
    unheard_since: Option<Time>,
    /// How many frames were in the spool at the last review.
    pub spooled: usize,
    /// How many viewers were being sent the most watched tile then.
    pub viewers: u32,
    /// When a stream's log was last seen to lack input that had arrived.
    unlogged_at: Option<Time>,
    progress_at: Option<Time>,
}

impl Tally {
    pub fn new(now: Time) -> Self {
        Self { started: now, moved_at: now, ..Self::default() }
    }

    pub fn notice(&mut self, text: impl ToString) {
        self.reports.push(Report::Notice(text.to_string()));
    }

    pub fn warn(&mut self, text: impl ToString) {
        self.reports.push(Report::Warning(text.to_string()));
    }

    pub fn on_news(&mut self, now: Time, news: News) {
        match news {
            News::Camera(output) => self.on_output(now, output),
            News::Pushed { frames, bytes } => {
                (self.frames, self.bytes) = (self.frames + frames, self.bytes + bytes);
            }
            News::Resumed(take) => {
                self.resumed.insert(take);
                self.notice(format!("Found take {} in the spool", take.0));
            }
            News::Spent(take) => self.spent_takes.push(take),
            News::Report(report) => self.reports.push(report),
        }
    }

    fn on_output(&mut self, now: Time, output: Output) {
        match output {
            Output::Homes { ingest, second } => {
                self.live_since.get_or_insert(now);
                self.alone_since = (self.is_recorded && second.is_none()).then_some(now);
                let doing = if self.has_ended { "Saving to" } else { "Live through" };
                self.notice(match second {
                    Some(second) => format!("{doing} relays {ingest} and {second}"),
                    None => format!("{doing} relay {ingest} alone"),
                });
            }
            Output::Uplink(uplink) => self.notice(format!("Uplink: {uplink}")),
            Output::Held { .. } => {
                self.moved_at = now;
                self.unconfirmed_since.get_or_insert((now, false));
            }
            Output::Saved { take, frame, level, .. } => self.on_saved(now, (take, frame), level),
            Output::GaveUp { take, frames } => {
                self.lost += frames.len();
                let (first, last) = (frames.start, frames.end - 1);
                self.warn(format!("frames {first} to {last} of take {} are lost unsaved", take.0));
                let gaps = self.gaps.entry(take).or_default();
                gaps.add(&frames.into());
                if gaps.run_count() >= MAX_GAPS {
                    self.gaps.remove(&take);
                    self.spent_takes.push(take);
                }
            }
            Output::NotSaving { relay, why } => {
                self.warn(format!("relay {relay} is not saving the recording: {why}"));
            }
            Output::Denied(refusal) => self.warn(format!("refused, and trying again: {refusal}")),
            Output::Refused(refusal) => {
                let was_live = self.live_since.is_some_and(|since| now - since > SECOND);
                self.reports.extend((refusal.reason == Reason::Ended).then_some(Report::Ended));
                self.refused.get_or_insert(Refused { refusal, was_live });
            }
            Output::Deleted { take, stream, unsaved } => {
                self.unconfirmed_since = None;
                self.warn(format!(
                    "take {} has been deleted, with {unsaved} frames that were not saved yet",
                    take.0
                ));
                match stream {
                    Some(stream) if self.deleted_streams.insert(stream) => {
                        self.reports.push(Report::StreamDeleted(stream));
                    }
                    Some(_) => {}
                    None => self.spent_takes.push(take),
                }
            }
            Output::TooLate(stream) => {
                self.reports.push(Report::TooLate(stream));
                self.notice("Nothing is recorded, since the call had been ended before");
            }
            Output::Voice(..) => {}
        }
    }

    fn on_saved(&mut self, now: Time, frame: (TakeId, Frame), level: Option<Level>) {
        self.moved_at = now;
        if self.unconfirmed_since.take().is_some_and(|(_, has_warned)| has_warned) {
            self.notice("The catalog confirms frames again");
        }
        if self.resumed.contains(&frame.0) {
            self.resumed_saved += 1;
            return;
        }
        self.saved += 1;
        let is_newest = self.newest_saved.is_none_or(|(newest, _)| frame > newest);
        let before = is_newest.then(|| self.newest_saved.replace((frame, level)));
        if before.is_some_and(|it| it.is_none_or(|(_, before)| before != level)) {
            self.notice(match level {
                Some(level) => format!("Recording at the {} level", level.name()),
                None => "Recording the base alone".to_owned(),
            });
        }
    }

    /// Takes in why a stream's log lacks input that has arrived.
    pub fn on_unlogged(&mut self, now: Time, why: &str) {
        if !self.has_unlogged_input(now) {
            self.warn(format!("a crash would lose input that is not encoded yet: {why}"));
        }
        self.unlogged_at = Some(now);
    }

    fn has_unlogged_input(&self, now: Time) -> bool {
        self.unlogged_at.is_some_and(|at| now - at < WAIT_NOTICE)
    }

    /// Takes in how the camera is doing, and tells of whatever has been wrong for long enough.
    pub fn review(&mut self, now: Time, is_heard: bool, unsaved: Unsaved) {
        self.spooled = unsaved.spooled;
        self.unheard_since = (!is_heard).then(|| self.unheard_since.unwrap_or(now));
        let patience = if self.is_carried.is_some() { SECOND * 0.5 } else { WAIT_NOTICE };
        let is_sure = self.unheard_since.is_none_or(|since| now - since >= patience);
        if is_sure && self.is_carried.replace(is_heard) != Some(is_heard) {
            self.reports.push(Report::Carried(is_heard));
        }
        if self.alone_since.take_if(|since| now - *since >= SECOND).is_some() {
            self.warn("nothing is being saved: that takes two relays, and only one answers");
        }
        if let Some((since, has_warned)) = &mut self.unconfirmed_since {
            *since = if is_heard { *since } else { now };
            if now - *since >= WAIT_NOTICE && !std::mem::replace(has_warned, true) {
                self.warn("the catalog does not answer: frames reach two disks, but are not confirmed as saved");
            }
        }
        if now >= self.progress_at.unwrap_or(self.started + SECOND) {
            self.progress_at = Some(now + SECOND);
            self.reports.push(Report::Progress(self.progress(now)));
        }
    }

    pub fn progress(&self, now: Time) -> Progress {
        let (seconds, saved) =
            ((now - self.started).as_secs(), self.is_recorded.then_some(self.saved));
        // Under a second's worth is only on its way.
        let is_behind = self.spooled as f64 > self.frames as f64 / seconds;
        let spooled = if is_behind { self.spooled } else { 0 };
        Progress {
            seconds,
            frames: self.frames,
            bytes: self.bytes,
            saved,
            spooled,
            viewers: self.viewers,
            has_unlogged_input: self.has_unlogged_input(now),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_take_is_spent_by_the_number_of_its_gaps_and_not_by_their_length() {
        let mut tally = Tally::new(Time(0));
        for nth in 0..MAX_GAPS as Frame {
            assert_eq!(tally.spent_takes, []);
            for (take, first) in [(TakeId(1), nth), (TakeId(2), 2 * nth)] {
                tally.on_output(Time(0), Output::GaveUp { take, frames: first..first + 1 });
            }
        }
        assert_eq!(tally.spent_takes, [TakeId(2)]);
    }
}
