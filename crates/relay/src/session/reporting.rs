//! A session reads a viewer's report, starts its feed if there is room, and answers with a heartbeat.

use panorelay_proto::machine::ConnId;
use panorelay_proto::units::{Rate, TimeDelta};
use panorelay_proto::wire::{Datagram, RelayHeartbeat, Report};

use super::ViewerSession;
use super::pacing::REPORT_WAIT;
use crate::context::Context;
use crate::feed::Feed;
use crate::params::session::params;
use crate::seats::capacity;
use crate::subscribers::Subscribers;

impl ViewerSession {
    pub fn on_report(
        &mut self,
        conn: ConnId,
        report: &Report,
        subscribers: &mut Subscribers,
        cx: &mut Context<'_>,
    ) {
        // A start in a standby's report is an offer, from a viewer that hears neither relay. Taking
        // it up saves a round trip, if the edge has died meanwhile.
        let is_edge_dropped = |edge| subscribers.has_dropped(edge, self.reports.last_plain_at);
        if !report.active
            && report.start.is_some()
            && self.placement.beside.is_some_and(is_edge_dropped)
        {
            return self.on_report(
                conn,
                &Report { active: true, ..report.clone() },
                subscribers,
                cx,
            );
        }
        let was_fed = self.feed.as_ref().is_some_and(|feed| feed.is_active());
        let had_room = self.active_feed(cx.now).is_some();
        if !self.reports.accept(cx.now, report, was_fed) {
            cx.shard.counters.reports_dropped += 1;
            return;
        }
        cx.shard.counters.reports += 1;
        if report.active && !had_room && self.is_heard(cx.now) {
            let base = subscribers.cache.as_ref().map_or(Rate::ZERO, |it| it.base_rate());
            let has_lease = subscribers.leases.covers(self.credentials.seat(), conn);
            let has_room = subscribers.feeds < cx.shard.most_viewers(&self.call)
                && capacity::start(has_lease, base, &mut subscribers.bases, cx.shard);
            subscribers.feeds += u32::from(has_room);
            self.started = has_room.then_some(cx.now);
            if self.started.is_none() {
                // It is answered as a standby is, and turns to another relay or asks again.
                return self.answer(
                    conn,
                    &Report { active: false, ..report.clone() },
                    subscribers,
                    cx,
                );
            }
        }
        if report.active {
            cx.shard.counters.takeovers += u64::from(self.placement.beside.is_some() && !was_fed);
            let strategy = cx.shard.config.strategy;
            self.feed.get_or_insert_with(|| Box::new(Feed::new(cx.now, strategy)));
        }
        if was_fed && !report.active {
            // The viewer asks its new edge.
            self.snapshot = None;
        }
        self.answer(conn, report, subscribers, cx);
        if let Some(feed) = &mut self.feed {
            feed.on_report(cx.now, &self.budget.restrict(report));
            if cx.shard.stall > TimeDelta::ZERO || cx.shard.peers.overload.holds(cx.now) {
                feed.on_late_read();
            }
            feed.share_target(cx.now, &mut subscribers.common_target);
        }
    }

    /// Answers a report with a heartbeat, unless media will.
    fn answer(
        &mut self,
        conn: ConnId,
        report: &Report,
        subscribers: &Subscribers,
        cx: &mut Context<'_>,
    ) {
        let partitioned = subscribers.is_partitioned(cx) || subscribers.misses_homes;
        let timeout = params().heartbeat_interval.max(cx.shard.gaps.steady + REPORT_WAIT * 2.0);
        let patience = cx.shard.overloaded(cx.now).shard;
        let overloaded = patience.is_needed();
        let condition = [partitioned, overloaded];
        let is_news = std::mem::replace(&mut self.pacing.told, condition) != condition;
        let crowded = self.active_feed(cx.now).is_some_and(|feed| feed.is_crowded(cx.now));
        let is_reminder_due =
            cx.now - self.pacing.last_heartbeat_at >= params().partitioned_interval;
        let check_standby =
            report.active && subscribers.standbys.asks_check(self.pacing.last_heartbeat_at, cx.now);
        let is_due = is_news
            || check_standby
            || cx.now - self.pacing.last_sent_at >= timeout
            || ((partitioned || crowded || overloaded) && is_reminder_due);
        if is_due || !report.active || report.start.is_some() {
            (self.pacing.last_sent_at, self.pacing.last_heartbeat_at) = (cx.now, cx.now);
            let (live, no_camera) = (subscribers.is_live(), subscribers.has_no_camera());
            let heartbeat = RelayHeartbeat {
                answers: report.arrivals.sent,
                live,
                no_camera,
                queued: self.pacing.turn.is_some(),
                partitioned,
                upstream_late: subscribers.is_upstream_late(cx.now),
                crowded,
                patience,
                check_standby,
            };
            cx.net.send_datagram(conn, Datagram::Heartbeat(heartbeat));
        }
    }
}
