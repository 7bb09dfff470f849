//! Holds back all but essential data while a link is overloaded, and finds our true share of it.
//!
//! On a link with room every sender's share is 1. When that link falls, or its buffer is shallow,
//! the controller's intervals would take a second to divide it, and essential data would be lost
//! meanwhile. But a long queue serves each sender at its true share, so that can be taken at once.
//! A sender that is alone needs none of this: its congestion window knows of all that is queued.

use panorelay_proto::units::{Time, TimeDelta};

use super::overload::{Hindsight, Overload};
use super::path::Path;
use super::{Controller, LARGE_SHARE, MIN_SHARE};
use crate::link::{Dropping, Passage};
use crate::params::params;

impl Controller {
    /// Decides whether the link is crowded, begins or ends an overload, and in one cuts the share.
    pub(super) fn follow_overload(&mut self, packet: &Passage, path: &Path) {
        // A newcomer has yet to see what the link can bear.
        let is_straining = path.is_shared && packet.queue > params().strain_queue;
        if is_straining || self.strained_until.is_none() {
            self.strained_until = Some(packet.sent + params().strain_memory);
        }
        let is_strained = Some(packet.sent) < self.strained_until;
        self.is_crowded =
            is_strained && packet.sent > self.sole_until && path.is_crowded_at(self.share);
        self.undo_spurious_overload(packet);
        self.end_overload(packet, path);
        self.make_way(packet, path);
        let limit = if self.is_crowded { params().crowded_queue } else { params().overload_queue };
        if packet.queue >= limit && path.can_be_overloaded() && !self.is_competing {
            self.begin_overload(packet.sent, packet.queue);
        }
        // All the viewers of a call are sent a keyframe at once. Without strain, such a queue is soon gone.
        let Some(overload) = &mut self.overload else { return };
        let passed = overload.passed_share(packet).filter(|_| is_strained && path.is_shared);
        if let Some(passed) = passed.filter(|&passed| passed < LARGE_SHARE) {
            let backoff =
                if self.is_crowded { params().crowded_backoff } else { params().overload_backoff };
            let share = (passed * backoff).min(overload.share_before).max(MIN_SHARE);
            let share = share.max(*overload.least_share.get_or_insert(share * backoff));
            overload.cut_at.get_or_insert(packet.sent + packet.queue + path.rtt);
            self.yielded = (self.yielded * self.share / share).clamp(1.0, MIN_SHARE.recip());
            self.share = share;
        }
    }

    /// Takes in the loss of a packet that was `sent` then.
    pub(super) fn overload_on_lost(&mut self, now: Time, sent: Time, path: &Path) {
        let is_dropped = path.dropping >= Dropping::Likely;
        let is_queued = self.last_queue > params().overload_loss_queue;
        let is_overload = match self.is_competing {
            true => self.is_crowded && path.dropping == Dropping::Surely,
            false => self.is_crowded || (is_dropped && is_queued && path.can_be_overloaded()),
        };
        if is_dropped && (is_overload || (path.is_shared && path.dropping == Dropping::Surely)) {
            self.strained_until = Some(now + params().strain_memory);
        }
        if is_overload {
            let is_competing = self.is_competing;
            let overload = self.begin_overload(sent, self.last_queue);
            overload.is_held = true;
            overload.is_proven |= is_dropped;
            overload.is_flood |= is_competing;
        }
    }

    /// Holds back for a moment, once, if a newcomer's packet has waited for others'. It would take that
    /// queue for the path's length, and keep it up while all who know better yield.
    fn make_way(&mut self, packet: &Passage, path: &Path) {
        let is_new = path.is_new && self.slow_start.is_some() && path.has_essentials();
        let behind_others = (packet.occupied - packet.service).min(packet.queue);
        if is_new && behind_others > params().newcomer_wait && !self.has_made_way {
            self.has_made_way = true;
            self.begin_overload(packet.sent, packet.queue).is_held = true;
        }
    }

    fn begin_overload(&mut self, began: Time, queue: TimeDelta) -> &mut Overload {
        self.overload.get_or_insert(Overload::new(began, queue, self.share))
    }

    fn end_overload(&mut self, packet: &Passage, path: &Path) {
        let is_over =
            |it: &mut Overload| (self.is_competing && !it.is_flood) || it.ends_with(packet, path);
        let Some(overload) = self.overload.take_if(is_over) else { return };
        // A download's queue would not have drained when we held back.
        if overload.is_flood && packet.queue < params().overload_queue * 0.5 {
            (self.is_competing, self.congestion, self.floor) = (false, None, 0.0);
        }
        self.hindsight = (!overload.is_held).then(|| Hindsight::new(overload, packet));
    }

    fn undo_spurious_overload(&mut self, packet: &Passage) {
        let Some(hindsight) = &mut self.hindsight else { return };
        let Some(is_spurious) = hindsight.verdict(packet) else { return };
        if is_spurious && self.overload.is_none() {
            self.share = self.share.max(hindsight.overload.share_before);
            self.yielded = 1.0;
        }
        self.hindsight = None;
    }
}
