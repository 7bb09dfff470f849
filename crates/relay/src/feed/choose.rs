//! How a feed chooses a burst: when it plans anew, and what room the base, tiles and spare keyframes have.

use panorelay_cc::Run;
use panorelay_proto::cache::Cache;
use panorelay_proto::unit::{Frame, Track, UnitId};
use panorelay_proto::units::{Rate, Time, TimeDelta};
use panorelay_proto::wire::Due;

use super::burst::Burst;
use super::flow::Flow;
use super::original::Conditions;
use super::plan::Situation;
use super::recovery::params;
use super::schedule::Scheduler;
use super::strategy::Strategy;
use super::window::PlayoutWindow;
use super::{FIRST_RTT, Feed, Reported};

/// A slow head is planned for no more often than this, or than the second on a shard that is short of CPU.
const PLAN_INTERVAL: TimeDelta = TimeDelta::ms(25);
const BUSY_PLAN_INTERVAL: TimeDelta = TimeDelta::ms(130);
/// The head is foreseen no further ahead than this, however long the link's queue.
const LONGEST_LEAD: TimeDelta = TimeDelta::ms(500);
/// A feed that has had to wait sends this much of the base at a time, and then waits its turn again.
const TURN_SPAN: TimeDelta = TimeDelta::ms(130);
/// The least that a feed sends in one turn: two packets, however thin the base.
const LEAST_TURN_BYTES: usize = 2700;
/// Without a report for this long, tiles stop. They would only hide from the viewer that its relay
/// cannot hear it, or pile up in a link that is out.
const UNHEARD_AFTER: TimeDelta = TimeDelta::ms(120);
/// Nor do tiles go to a viewer that says that its next picture is this late. Whatever it waits for,
/// they would be in its way.
const STOPPED_AFTER: TimeDelta = TimeDelta::ms(200);
/// A link is roomy from so many times the base, if the viewer has this share of it.
const ROOMY_BASES: f64 = 2.6;
const ROOMY_SHARE: f64 = 0.55;
/// Beyond this RTT it needs more in proportion, since each repair leaves the base farther behind.
const ROOMY_RTT: TimeDelta = TimeDelta::ms(60);

impl Feed {
    /// Decides afresh which tiles are wanted.
    pub(super) fn replan(
        &mut self,
        now: Time,
        flow: &mut Flow,
        cache: &Cache,
        cap: Rate,
        newest: Frame,
    ) {
        let interval = if self.gap > TimeDelta::ZERO { BUSY_PLAN_INTERVAL } else { PLAN_INTERVAL };
        if self.predictor.is_slow() && flow.plan.made_at().is_some_and(|at| now - at < interval) {
            return;
        }
        self.predictor.note_rate(self.steady_rate(cap), cache.take());
        let lead = self.arrival(now) - self.predictor.view().at;
        let forecast = self.predictor.forecast(lead.clamp(TimeDelta::ZERO, LONGEST_LEAD));
        let due = self.due.filter(|due| due.take == flow.take);
        let situation = Situation {
            now,
            cache,
            history: &flow.history,
            view: self.predictor.view(),
            forecast,
            window: PlayoutWindow::new(cache, newest, due, self.arrival(now)),
            bandwidth: self.sender.payload_rate(),
            gross_gain: (self.sender.claimable_rate() / self.sender.payload_rate().max(Rate(1)))
                as f32,
            cap,
            budget: self.budget.rate(),
            burst_bytes: self.budget.room(),
            is_measured: self.sender.is_measured(),
        };
        match self.strategy {
            Strategy::Chain | Strategy::Keyframe => flow.plan.follow_gaze(&situation),
            Strategy::Sphere => flow.plan.cover_sphere(&situation),
        }
        let wanted = self.sender.rate().min(flow.plan.appetite).min(self.budget.rate());
        flow.demand = wanted.max(cache.take().base_rate);
    }

    /// The rate of units that the link, the relay and the viewer's budget can all keep up.
    fn steady_rate(&self, cap: Rate) -> Rate {
        self.sender.payload_rate().min(cap).min(self.budget.rate())
    }

    /// Chooses a burst, and says whether more was wanted than there was room for.
    pub(super) fn schedule<'c>(
        &mut self,
        now: Time,
        flow: &mut Flow,
        cache: &'c Cache,
        cap: Rate,
        newest: Frame,
    ) -> (Burst<'c>, bool) {
        let due = self.due.filter(|due| due.take == flow.take);
        let window = PlayoutWindow::new(cache, newest, due, self.arrival(now));
        self.sender.set_slack(window.slack_of(newest));
        flow.is_late = flow.is_base_late(&window, self.sender.payload_rate());
        self.sender.set_urgent(flow.is_late && !self.is_in_comeback(now));
        let mut burst = Burst::default();
        let (link_room, base_rate) = (self.sender.room(now), cache.take().base_rate);
        let room = link_room.min(flow.capped.earn(now, cap)).min(self.budget.room());
        if let Some(recovery) = &mut flow.recovery {
            recovery.do_others_wait |= self.yielding;
            recovery.queue_copies(now, self.sender.essential_room(now), &mut flow.history);
        }
        if self.sender.capacity() > base_rate * params().flooded_rate {
            flow.tiles_from = now;
        }
        let has_waited = std::mem::take(&mut self.yielding);
        let is_base_only = has_waited
            || !self.has_tiles
            || flow.pauses_tiles(now)
            || self.is_out_of_step(now, due)
            || self.sender.is_overloaded();
        let room = if is_base_only { 0 } else { room };
        let base_floor = flow.base_floor(now, base_rate, self.sender.assured_rate());
        let essential_room = self.sender.essential_room(now).max(base_floor);
        let essential_room = essential_room.min(self.comeback_room(now, flow));
        if let Some(shown) =
            due.filter(|due| due.has_shown).and_then(|due| due.frame.checked_sub(1))
        {
            flow.history.credit_shown(shown, cache);
        }
        flow.history.expire(window.first, flow.history.nearly_sent(due, cache), cache);
        let id = UnitId { track: Track::BASE, frame: window.newest };
        if due.is_none() && !flow.history.has(id) {
            // One byte of the newest frame sets the viewer's clock, before a chain that starts
            // seconds back.
            cache.get(id).inspect(|unit| burst.push(Run { unit: id, offset: 0, len: 1 }, unit));
        }
        if due.is_some_and(|due| due.has_shown) {
            self.review_original(now, flow, (cache, window), cap, &mut burst);
        }
        let tile_room = if flow.original.is_passing() { 0 } else { room };
        let is_roomy = self.is_roomy(base_rate, cap);
        let mut scheduler = Scheduler {
            cache,
            history: &mut flow.history,
            window,
            rate: self.sender.payload_rate().min(cap),
            strategy: self.strategy,
            legs: &flow.plan.courses.legs,
            precedence: &flow.plan.precedence,
            is_roomy,
            rtt: self.sender.rtt().unwrap_or_default(),
            burst: &mut burst,
        };
        let most = if has_waited {
            base_rate.bytes_in(TURN_SPAN).max(LEAST_TURN_BYTES)
        } else {
            usize::MAX
        };
        let may_prefetch = is_roomy
            && cap >= self.sender.rate()
            && self.budget.has_spare()
            && self.strategy == Strategy::Chain;
        let keyframes = if may_prefetch { &flow.plan.keyframes[..] } else { &[] };
        let is_out_of_room =
            scheduler.fill(&flow.plan.requests, keyframes, tile_room, essential_room.min(most));
        if flow.original.is_passing() {
            let lacks_base = flow.history.base_lacking(cache) > 0;
            let is_out_of_room = lacks_base || flow.original.fill(cache, room, &mut burst);
            return (burst, is_out_of_room);
        }
        (burst, is_out_of_room)
    }

    /// Decides between the camera's own stream and tiles.
    fn review_original<'c>(
        &self,
        now: Time,
        flow: &mut Flow,
        (cache, window): (&'c Cache, PlayoutWindow),
        cap: Rate,
        burst: &mut Burst<'c>,
    ) {
        let conditions = Conditions {
            now,
            cache,
            window,
            limits: self.predictor.view().limits,
            link: self.sender.payload_rate(),
            keyframe_rate: self.sender.payload_rate().min(cap),
            is_roomy: self.is_roomy(cache.take().base_rate, cap),
            allowed: cap.min(self.budget.rate()),
            burst_bytes: self.budget.room(),
        };
        let was_passing = flow.original.is_passing();
        flow.original.review(&conditions, burst);
        if let Some(info) = cache.catalog().original.filter(|_| flow.original.is_passing()) {
            flow.demand = info.bitrate + cache.take().base_rate;
        } else if was_passing {
            // Its plan is of long ago.
            flow.plan.clear();
        }
    }

    /// Whether the viewer has most of its link to itself, and may take several times the base of it.
    fn is_roomy(&self, base_rate: Rate, cap: Rate) -> bool {
        let distance = (self.sender.rtt().unwrap_or(FIRST_RTT) / ROOMY_RTT).max(1.0);
        self.sender.rate().min(cap) > base_rate * (ROOMY_BASES * distance)
            && self.sender.share_rate() > self.sender.capacity() * ROOMY_SHARE
    }

    /// Whether the viewer's reports have stopped, or say that its picture has.
    fn is_out_of_step(&self, now: Time, due: Option<Due>) -> bool {
        let Some(Reported { sent, came, .. }) = self.reported else { return false };
        now - came > UNHEARD_AFTER || due.is_some_and(|due| sent - due.at > STOPPED_AFTER)
    }
}
