//! A session sends its viewer's bursts, in turn with the shard's other sessions.

use panorelay_proto::machine::ConnId;
use panorelay_proto::take::Take;
use panorelay_proto::units::{Rate, Time};

use super::ViewerSession;
use super::pacing::REPORT_WAIT;
use crate::admission::base_reservation;
use crate::context::Context;
use crate::feed::Feed;
use crate::params::egress::params as egress_params;
use crate::params::session::params;
use crate::subscribers::Subscribers;

impl ViewerSession {
    /// Lets a newcomer measure its link while it shakes hands with its edge.
    pub fn gauge_link(&mut self, conn: ConnId, take: &Take, cx: &mut Context<'_>) {
        let feed = self.feed.insert(Box::new(Feed::new(cx.now, cx.shard.config.strategy)));
        feed.send_train(cx.now, take, conn, cx.net);
    }

    /// When the viewer's next burst is due. A turn, or a loss of the base, cuts a steady head's gap short.
    pub fn deadline(&self, cx: &Context<'_>) -> Time {
        let Some(feed) = self.active_feed(cx.now) else { return Time::NEVER };
        let gaps = cx.shard.gaps;
        let gap =
            if feed.has_lost_base() { gaps.turning } else { gaps.at(self.reports.velocity_deg_s) };
        let allowed = self.pacing.bytes.free_at().max(self.work.resumes);
        // A burst that follows a report finds the viewer's state in the CPU's cache.
        let resumes = self.pacing.last_burst_at + gap.min(self.pacing.last_gap);
        let due = if feed.deadline() < resumes { resumes + REPORT_WAIT } else { feed.deadline() };
        due.max(allowed)
    }

    /// Queues the session in the pacer, ahead of all who are further from a freeze. If it is queued
    /// already, it moves up only for a clear gain.
    pub fn wait(&mut self, conn: ConnId, subscribers: Option<&Subscribers>, cx: &mut Context<'_>) {
        let feed =
            self.feed.as_ref().zip(subscribers.and_then(|subscribers| subscribers.cache.as_ref()));
        let turn = feed.map_or(cx.now, |(feed, cache)| feed.queue_place(cx.now, cache));
        if self.pacing.turn.is_none_or(|old| turn + params().requeue_margin < old) {
            self.pacing.turn = Some(turn);
            cx.shard.pacer.enqueue(cx.now, conn, turn);
        }
    }

    /// Sends a burst, and returns its size. A burst that had to wait in the pacer carries no tiles.
    pub fn serve(
        &mut self,
        conn: ConnId,
        subscribers: &mut Subscribers,
        (cap, is_cpu_scarce): (Rate, bool),
        cx: &mut Context<'_>,
    ) -> usize {
        let has_waited = self.pacing.turn.take().is_some();
        let first = self.first_frame(cx.now, subscribers);
        let Some(feed) = &mut self.feed else { return 0 };
        if subscribers.has_no_camera() {
            feed.await_camera(cx.now);
        }
        let may_send = !subscribers.is_stale();
        let Some((cache, first)) = subscribers.cache.as_ref().filter(|_| may_send).zip(first)
        else {
            feed.idle(cx.now);
            return 0;
        };
        let is_short = has_waited || !cx.shard.pacer.has_room_for_tiles(cx.now);
        if is_short {
            feed.yield_tiles();
        }
        let gap = cx.shard.gaps.at(self.reports.velocity_deg_s);
        feed.space_bursts(gap.max(cx.shard.stall));
        feed.expect_signals(subscribers.room.signal_rate(cx.now));
        let budget = self.credentials.budget.min(subscribers.budget);
        let mut parts = 1;
        if budget < Rate::UNLIMITED {
            feed.spend_budget(subscribers.room.take_sent_bytes(conn));
            parts = subscribers.leases.share_budget(self.credentials.seat(), conn);
        }
        let limit = self.budget.limit((budget, parts), cx.shard.config.floor, cache);
        feed.limit_to(cx.now, limit, cache);
        feed.allow_tiles(subscribers.work.allows_tiles(cx.now, &self.work));
        let mut sent = cache.starting_at(first, |cache| {
            feed.wake(cx.now, cache, cap, conn, cx.net)
                + feed.fill_buffer(cx.now, cache, conn, cx.net)
        });
        let steps = feed.take_steps();
        subscribers.work.charge(cx.now, &mut self.work, steps, is_cpu_scarce);
        cx.shard.counters.steps += steps;
        if let Some(snapshot) = &mut self.snapshot
            && !is_short
        {
            sent += snapshot.send(cx.now, feed, cap, sent, conn, cx.net);
            self.snapshot.take_if(|snapshot| snapshot.is_done());
        }
        if sent > 0 {
            let most =
                (cap * params().cap_excess).max(base_reservation(cache) * params().base_excess);
            self.pacing.bytes.spend(cx.now, most.time_for(sent));
            let gap_share = (cx.now - self.pacing.last_burst_at) / egress_params().max_gap;
            cx.shard.counters.spare_bursts += (1.0 - gap_share).max(0.0);
            (self.pacing.last_sent_at, self.pacing.last_burst_at, self.pacing.last_gap) =
                (cx.now, cx.now, gap);
            cx.shard.counters.bytes_to_viewers += sent as u64;
            self.meter.counts.bytes += sent as u64;
        }
        sent
    }
}
