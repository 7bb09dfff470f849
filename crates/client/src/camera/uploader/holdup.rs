//! Whether saving waits for one home alone.
//!
//! A home that fails in part may still sync a frame now and then, or go on reporting. What counts is
//! that nothing is saved although the other home has done its part, which also clears the uplink.

use panorelay_proto::member::RelayId;
use panorelay_proto::recording::FrameSet;
use panorelay_proto::units::{Time, TimeDelta};

use super::Uploader;
use super::replica::Replica;
use crate::camera::backoff::Backoff;
use crate::camera::params::params;

#[derive(Debug, Default)]
pub(super) struct Holdup {
    /// The holders of the latest saved frame. Any other home has yet to be sent its chains.
    holders: Option<[RelayId; 2]>,
    /// When that was saved.
    saved_at: Time,
    /// The home that saving waits for, and since when.
    waiting: Option<(RelayId, Time)>,
    /// When saving was last seen to wait for one home.
    awaited_at: Time,
    backoff: Backoff,
    /// Whether a home has been left for holding up the take's first frame.
    has_left_one: bool,
}

impl Holdup {
    pub fn on_saved(&mut self, now: Time, holders: [RelayId; 2]) {
        (self.holders, self.saved_at, self.waiting) = (Some(holders), now, None);
    }
}

impl Uploader {
    /// A home that has kept the next frame from being saved for too long.
    pub(super) fn holding_up(&mut self, now: Time) -> Option<RelayId> {
        let awaited = self.awaited_home(now);
        let timeout = params().holdup_timeout + self.confirmations.interval * 2.0;
        let Holdup { holders, waiting, awaited_at, backoff, has_left_one, .. } = &mut self.holdup;
        // A take's first homes have been sent every frame, and should have one by now.
        let has_nothing = |relay: &RelayId| {
            let home = self.replicas.iter().find(|replica| replica.relay == *relay);
            home.and_then(|it| it.status.as_ref()).is_none_or(|status| status.has().is_empty())
        };
        let awaited = awaited.filter(|relay| match holders {
            Some(holders) => holders.contains(relay),
            None => !*has_left_one && has_nothing(relay),
        });
        // For an RTT after it has caught up, neither home has answered the next confirmation.
        let is_over = now - *awaited_at > params().holdup_timeout * 0.5;
        waiting.take_if(|(relay, _)| is_over || awaited.is_some_and(|other| other != *relay));
        *awaited_at = awaited.map_or(*awaited_at, |_| now);
        let &mut (relay, since) = waiting.get_or_insert((awaited?, now));
        let is_due = now - since > timeout
            && backoff.allows(now, params().min_move_backoff, params().holdup_memory);
        *has_left_one |= is_due;
        is_due.then_some(relay)
    }

    /// Whether the oldest unsaved frame has been at neither home for so long, with no rescue first.
    pub fn is_starved(&self, now: Time, span: TimeDelta) -> bool {
        let lacks = |replica: &Replica| self.next_to_save().is_some_and(|it| !replica.has_all(&it));
        self.lag(now) > span && self.is_unhindered() && self.replicas.iter().all(lacks)
    }

    /// For how long frames have waited and none has been saved. Zero before the first, and in a rescue.
    pub fn pause(&self, now: Time) -> TimeDelta {
        if self.holdup.holders.is_none() || self.is_rescue_first() {
            return TimeDelta::ZERO;
        }
        self.lag(now).min(now - self.holdup.saved_at)
    }

    /// Whether the ingest lacks part of what the oldest unsaved frame needs.
    pub fn awaits_ingest(&self) -> bool {
        self.replicas.first().zip(self.next_to_save()).is_some_and(|(it, next)| !it.has_all(&next))
    }

    fn awaited_home(&self, now: Time) -> Option<RelayId> {
        let ([one, other], next) =
            (<&[_; 2]>::try_from(&self.replicas[..]).ok()?, self.next_to_save()?);
        let confirmed = |replica: &Replica| replica.status.as_ref().map(|status| status.confirmed);
        let waits_for = |(slow, quick): &(&Replica, &Replica)| {
            let is_behind = !slow.has_all(&next) || confirmed(slow) < confirmed(quick);
            is_behind && quick.has_all(&next) && now - quick.heard < params().holdup_timeout * 0.5
        };
        let (slow, _) = [(one, other), (other, one)].into_iter().find(waits_for)?;
        // Frames that are withheld count as had, so a lease is no excuse.
        (!self.is_rescue_first()).then_some(slow.relay)
    }

    /// The oldest unsaved frame, and those that its chains may need.
    fn next_to_save(&self) -> Option<FrameSet> {
        let needed = self.spool.oldest_needed()..self.spool.oldest_unsaved()? + 1;
        Some(self.spool.among(&needed.into()))
    }

    /// Whether no rescue goes first, and no lease runs.
    fn is_unhindered(&self) -> bool {
        let mut statuses = self.replicas.iter().filter_map(Replica::accepting);
        !self.is_rescue_first() && statuses.all(|it| it.withheld.is_empty())
    }

    fn is_rescue_first(&self) -> bool {
        let mut statuses = self.replicas.iter().filter_map(Replica::accepting);
        statuses.any(|it| !it.wanted.is_empty() || it.late)
    }
}
