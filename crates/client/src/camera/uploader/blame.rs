//! Which home is to blame when saving does not move on.
//!
//! A home that fails in part may still sync a frame now and then, or go on reporting. What counts is
//! that nothing is saved although the other home has done its part, which also clears the uplink.

use panorelay_proto::member::RelayId;
use panorelay_proto::recording::FrameSet;
use panorelay_proto::units::{Time, TimeDelta};

use super::Uploader;
use super::holdup::Holdup;
use super::replica::Replica;
use super::trend::LagTrend;
use crate::camera::params::params;

impl Uploader {
    /// A home that should make way for another relay, because saving is stuck on it: its disk is
    /// full, failing or out of the camera's reach, or it takes frames in too slowly. Only another
    /// home can show whether it is the uplink that is slow.
    pub fn stuck_home(&mut self, now: Time) -> Option<RelayId> {
        if let Some(relay) = self.holding_up(now).or_else(|| self.without_catalog(now)) {
            return Some(relay);
        }
        let is_slow = self.is_falling_behind(now);
        let [ingest, second] = &mut self.replicas[..] else { return None };
        let from = self.buffer.oldest_needed();
        let (at_ingest, at_second) = (ingest.synced().since(from), second.synced().since(from));
        let stuck = [ingest.is_stuck(now, &at_second), second.is_stuck(now, &at_ingest)];
        let is_too_soon = self.holdup.replacements.next().is_some_and(|at| now < at);
        let waiting = (self.buffer.end() - self.buffer.oldest_unsaved()?) as usize;
        let mut may_guess = || self.holdup.guesses.allows(now, params().max_move_backoff);
        let culprit = match stuck {
            _ if is_too_soon => return None,
            [false, false] if !is_slow || !may_guess() => return None,
            // The second is to blame if the ingest has had most of what is waiting.
            [false, false] if 2 * at_ingest.without(&at_second).len() > waiting => second,
            [false, false] => ingest,
            [_, true] => second,
            [true, false] => ingest,
        };
        self.holdup.trend = LagTrend::default();
        self.holdup.replacements.allows(now, params().max_move_backoff).then_some(culprit.relay)
    }

    /// The second home, if neither can enter frames in the catalog and another relay could.
    fn without_catalog(&mut self, now: Time) -> Option<RelayId> {
        let [ingest, second] = &self.replicas[..] else { return None };
        let since = ingest.lacks_catalog_since?.max(second.lacks_catalog_since?);
        let is_due = now - since > params().stuck_timeout
            && self.holdup.backoff.allows(now, params().holdup_memory);
        is_due.then_some(second.relay)
    }

    /// Since when both homes have said that they cannot enter frames in the catalog.
    pub fn uncommitted_since(&self) -> Option<Time> {
        let [ingest, second] = &self.replicas[..] else { return None };
        Some(ingest.uncommitted_since?.max(second.uncommitted_since?))
    }

    /// Whether a home may now be replaced although the uplink may be to blame. It is then counted.
    pub fn may_guess(&mut self, now: Time) -> bool {
        let may = self.holdup.guesses.allows(now, params().max_move_backoff);
        self.holdup.is_guess_open |= may;
        may
    }

    /// Whether the lag keeps growing, although both homes answer and no rescue goes first.
    fn is_falling_behind(&mut self, now: Time) -> bool {
        let answering = self.replicas.iter().filter_map(Replica::accepting);
        let unhindered = answering.filter(|it| it.wanted.is_empty() && !it.late);
        if unhindered.count() < 2 {
            self.holdup.trend = LagTrend::default();
        }
        self.holdup.trend.is_growing(now, self.buffer.lag(now))
    }

    /// A home that has kept the next frame from being saved for too long.
    fn holding_up(&mut self, now: Time) -> Option<RelayId> {
        let awaited = self.awaited_home(now);
        let timeout = params().holdup_timeout + self.confirmations.interval * 2.0;
        // A home that fails in part may first have held up the other, so that time counts too. But once
        // both have the frame, it is only a round of confirmations from being saved.
        let is_at_both = |next| self.replicas.iter().all(|it| it.has_all(&next));
        let is_stalled = self.pause(now) > timeout && !self.next_to_save().is_some_and(is_at_both);
        let patience = if is_stalled { timeout * 0.5 } else { timeout };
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
        let is_due = now - since > patience && backoff.allows(now, params().holdup_memory);
        *has_left_one |= is_due;
        is_due.then_some(relay)
    }

    /// The one holder whose recorder has missed a heartbeat, if saving has paused. A relay that can send
    /// little passes no frames on and reports late, which makes the other seem to be behind.
    pub fn faltering_home(&mut self, now: Time) -> Option<RelayId> {
        let [one, other] = &self.replicas[..] else { return None };
        let relay = match [one, other].map(|it| it.is_faltering(now)) {
            [true, false] => one.relay,
            [false, true] => other.relay,
            _ => return None,
        };
        let patience = params().holdup_timeout * 0.85 + self.confirmations.interval * 2.0;
        let has_witness = one.status.is_some() && other.status.is_some();
        let is_due = self.pause(now) > patience
            && has_witness
            && self.holdup.holders?.contains(&relay)
            && self.holdup.backoff.allows(now, params().holdup_memory);
        is_due.then_some(relay)
    }

    /// Whether the oldest unsaved frame has been at neither home for so long, with no rescue first.
    pub fn is_starved(&self, now: Time, span: TimeDelta) -> bool {
        let lacks = |replica: &Replica| self.next_to_save().is_some_and(|it| !replica.has_all(&it));
        self.lag(now) > span && !self.is_rescue_first() && self.replicas.iter().all(lacks)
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
        (!self.is_rescue_first()).then_some(slow.relay)
    }

    /// The oldest unsaved frame, and those that its chains may need.
    fn next_to_save(&self) -> Option<FrameSet> {
        let needed = self.buffer.oldest_needed()..self.buffer.oldest_unsaved()? + 1;
        Some(self.buffer.among(&needed.into()))
    }

    fn is_rescue_first(&self) -> bool {
        let mut statuses = self.replicas.iter().filter_map(Replica::accepting);
        statuses.any(|it| !it.wanted.is_empty() || it.late)
    }
}
