//! What a relay sends to one viewer.
//!
//! As a rule, a report prompts a burst. `predict` says where the head will point, `plan` which tiles
//! are worth their bytes and when, `entry` where each is entered, `schedule` which units go now,
//! and `ledger` remembers what has gone. Joining, turning, changing level, repairing a loss and
//! taking over from another relay are all the same step: send the part of a chain that it lacks.

mod allowance;
mod burst;
mod echo;
mod entry;
mod horizon;
mod ledger;
mod plan;
mod predict;
mod rank;
mod rescue;
mod schedule;

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use self::allowance::Allowance;
use self::burst::Burst;
use self::echo::Echoes;
use self::horizon::Horizon;
use self::ledger::Ledger;
use self::plan::{Plan, Situation};
use self::predict::Predictor;
use self::rescue::Rescue;
use self::schedule::Scheduler;
use crate::atlas::Atlas;
use crate::cache::Cache;
use crate::extreme::RecentMin;
use crate::hop::{Run, Sender};

use crate::machine::{ConnId, Net};
use crate::prefetch::prefetch;
use crate::quantity::{Rate, Span, Time};
use crate::unit::{Frame, Level, TakeId, Track, UnitId};
use crate::wire::{Due, Report, Start};

/// Until the link has been measured, it is taken to carry this many times the base.
const FIRST_RATE: f64 = 4.0;
/// A rate from before a pause is believed only up to this many times the base.
const STALE_RATE: f64 = 9.0;
/// A feed looks for new units this often even if no report comes.
const IDLE_WAKE: Span = Span::ms(25);
/// Whatever the link's queue and the relay's limit, the base may go at the link's rate, kept
/// between these multiples of its own.
const ESSENTIAL_RATES: [f64; 2] = [0.5, 1.5];
/// A slow head that has all it wants is looked at again with the next frame, or after this long.
/// That halves the bursts, and a burst costs the relay more than its bytes do.
const REST: Span = Span::ms(40);
/// The round trip assumed until it has been measured.
const FIRST_ROUND_TRIP: Span = Span::ms(80);
/// A viewer may change to another atlas this often, since making one is dear.
const ATLAS_HOLD: Span = Span::ms(500);
/// A rate is relied on once the link has kept it up for this long.
const SURE_AFTER: Span = Span::ms(720);
/// The first rate is a guess, and not held against the link for a round trip and this long.
const FIRST_MEASURE: Span = Span::ms(250);
/// In a queue for the egress, a second of the base that is lacking counts against this much waiting.
const LACK_WEIGHT: f64 = 0.3;
/// But nobody gives way to later comers for longer than this.
const LONGEST_YIELD: Span = Span::ms(150);
/// What was lost of the base holds up all that followed it, and goes this much sooner.
const REPAIR_HEAD_START: Span = Span::ms(400);
/// A feed that has had to wait sends this much of the base at a time, and then waits its turn again.
const TURN_SPAN: Span = Span::ms(130);
const LEAST_TURN_BYTES: usize = 2700;
/// About how long a viewer has gone without the base when it turns to a relay.
const WANTED_FOR: Span = Span::ms(200);

/// Without a report for this long, tiles stop. They would only hide from the viewer that its relay
/// cannot hear it, or pile up in a link that is out.
const UNHEARD_AFTER: Span = Span::ms(120);

/// How tiles are chosen and entered. All but the first are baselines, for benchmarks.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Strategy {
    /// Follow the gaze, and enter a tile at once by its chain.
    #[default]
    Chain,
    /// Follow the gaze, but enter a tile only at its next keyframe.
    Keyframe,
    /// Send the whole sphere at the one level that fits.
    Sphere,
}

/// A relay's whole state for one viewer. A standby's holds nothing on the heap.
#[derive(Debug)]
pub struct Feed {
    strategy: Strategy,
    sender: Sender<UnitId>,
    predictor: Predictor,
    /// When the newest report was sent, on the viewer's clock, and when it came, on ours.
    reported: Option<(Time, Time)>,
    active: bool,
    yielding: bool,
    /// The least time between two bursts.
    gap: Span,
    due: Option<Due>,
    start: Start,
    flow: Option<Box<Flow>>,
    /// When a unit of the base was last sent to its end.
    fed_at: Time,
    deadline: Time,
}

/// The state of sending one take.
#[derive(Debug)]
struct Flow {
    take: TakeId,
    began: Time,
    atlas: (Time, Arc<Atlas>),
    ledger: Ledger,
    echoes: Echoes,
    rescue: Option<Rescue>,
    plan: Plan,
    sure_rate: RecentMin<Rate>,
    essential: Allowance,
    capped: Allowance,
    demand: Rate,
    /// When the gap after the last burst ends.
    resumes: Time,
    /// When nothing more was wanted, and the newest frame then.
    settled: Option<(Time, Frame)>,
}

impl Flow {
    /// Turns what was lost, and the second copies that are due, into debts.
    fn note_losses(&mut self, now: Time, sender: &mut Sender<UnitId>) {
        while let Some(run) = sender.pop_lost() {
            self.echoes.on_loss(now, run, sender.round_trip());
            self.ledger.owe(run);
            self.settled = None;
        }
        while let Some(run) = self.echoes.pop_due(now) {
            self.ledger.owe(run);
            self.settled = None;
        }
    }

    /// Takes a burst out of the allowances, and returns its size.
    fn account(&mut self, burst: &Burst<'_>) -> usize {
        let (all, essential) = burst.bytes();
        self.essential.spend(essential);
        self.capped.overdraw(all);
        all
    }
}

impl Feed {
    /// A feed that sends nothing until a report asks it to.
    pub fn new(now: Time, strategy: Strategy) -> Self {
        Self {
            strategy,
            sender: Sender::new(now, Rate::ZERO),
            predictor: Predictor::default(),
            reported: None,
            active: false,
            yielding: false,
            gap: Span::ZERO,
            due: None,
            start: Start::default(),
            flow: None,
            fed_at: now,
            deadline: Time::NEVER,
        }
    }

    /// Takes in a report, unless a newer one has come.
    pub fn on_report(&mut self, now: Time, report: &Report) {
        if self.reported.is_some_and(|(sent, _)| report.arrivals.sent < sent) {
            return;
        }
        self.reported = Some((report.arrivals.sent, now));
        if self.due.map(|due| due.take) != report.due.map(|due| due.take) {
            // What it said that it holds is of another take.
            (self.start.holds, self.start.partial) = Default::default();
        }
        (self.active, self.due) = (report.active, report.due);
        self.predictor.observe(report.view);
        if let Some(start) = report.start.as_ref().filter(|it| it.count != self.start.count) {
            (self.start, self.flow, self.fed_at) = (start.clone(), None, now - WANTED_FOR);
        }
        if !self.active {
            (self.flow, self.deadline) = (None, Time::NEVER);
            self.sender.restart(now, self.sender.rate());
            return;
        }
        self.sender.on_arrivals(now, &report.arrivals);
        self.deadline = if self.is_pausing(now) { self.deadline } else { now };
    }

    /// Sends a burst: the base in any case, and tiles within `cap`. Returns the bytes of units
    /// sent. Without a cache, call [`Self::idle`].
    pub fn wake(
        &mut self,
        now: Time,
        cache: &Cache,
        cap: Rate,
        conn: ConnId,
        net: &mut dyn Net,
    ) -> usize {
        self.idle(now);
        let Some(newest) = cache.newest().filter(|_| self.active) else { return 0 };
        let flow = self.flow.take().filter(|flow| flow.take == cache.take().id);
        let mut flow = flow.unwrap_or_else(|| self.begin(now, cache));
        self.sender.space_bursts(self.gap);
        flow.note_losses(now, &mut self.sender);
        flow.rescue.take_if(|rescue| rescue.is_over(self.due));
        let (mut sent, has_waited) = (0, self.yielding);
        if !self.rests(now, &flow, cache) && !self.sender.is_stalled(now) {
            let link_room = self.sender.room(now);
            // With no room for tiles, it does not matter which are wanted.
            if link_room > 0 {
                self.replan(now, &mut flow, cache, cap);
            }
            let horizon = self.horizon(now, cache, newest);
            let mut burst = Burst::default();
            let starved = self.schedule(now, &mut flow, cache, cap, horizon, &mut burst);
            burst.prefetch();
            flow.settled = (!starved).then_some((now, newest));
            sent = flow.account(&burst);
            if burst.fragments().any(|(_, fragment)| fragment.ends_base()) {
                self.fed_at = now;
            }
            flow.rescue.iter_mut().for_each(|rescue| rescue.on_burst(&burst));
            self.sender.send(now, burst.fragments(), conn, net);
            if sent > 0 {
                flow.resumes = now + self.gap;
            }
            if starved && sent >= link_room {
                self.deadline = self.deadline.min(self.sender.refill_at(now).max(flow.resumes));
            } else if has_waited && sent > 0 && flow.ledger.base_lacking(cache) > 0 {
                self.deadline = now;
            }
        }
        self.sender.probe(now, conn, net);
        self.flow = Some(flow);
        sent
    }

    /// Asks the processor for what a report needs beyond the feed's own bytes.
    pub fn prefetch_for_report(&self) {
        self.sender.prefetch();
        self.flow.as_deref().into_iter().for_each(prefetch);
    }

    /// The same for a burst, unless none is likely, and says whether one is.
    pub fn prefetch_for_burst(&self, now: Time, cache: &Cache) -> bool {
        let flow = self.flow.as_deref().filter(|flow| !self.rests(now, flow, cache));
        flow.inspect(|flow| {
            prefetch(&flow.plan.wants[..]);
            flow.ledger.prefetch();
            flow.sure_rate.prefetch();
        })
        .is_some()
    }

    /// The same for the tiles that it wanted last time. Best called a while after
    /// [`Self::prefetch_for_burst`], which fetches the list of them.
    pub fn prefetch_tiles(&self) {
        let Some(Flow { plan, ledger, .. }) = self.flow.as_deref() else { return };
        plan.wants.iter().for_each(|want| ledger.prefetch_tile(want.tile, want.level));
    }

    /// Keeps its bursts at least `gap` apart from now on, and makes them larger to match.
    pub fn space_bursts(&mut self, gap: Span) {
        self.gap = gap;
    }

    /// Leaves the tiles out of the next burst, because others' bases are waiting.
    pub fn yield_tiles(&mut self) {
        self.yielding = true;
    }

    /// Its place among feeds that wait for a relay's egress. The longer since it finished a unit of
    /// the base the earlier, so that nobody starves. The less it lacks the earlier too, so that a
    /// keyframe once begun is finished, and a small frame does not wait for another call's keyframes.
    pub fn turn(&self, now: Time, cache: &Cache) -> Time {
        let lacking = self.flow.as_ref().map_or(0, |flow| flow.ledger.base_lacking(cache));
        // A viewer that has shown nothing yet cannot freeze.
        let since = if self.due.is_some() { self.fed_at } else { now };
        let is_hurt = |run: &Run<UnitId>| run.unit.track == Track::BASE;
        let since = if self.sender.lost().any(is_hurt) { since - REPAIR_HEAD_START } else { since };
        since + (cache.take().base_rate.time_for(lacking) * LACK_WEIGHT).min(LONGEST_YIELD)
    }

    /// Lets a wake-up pass when there is nothing to send from.
    pub fn idle(&mut self, now: Time) {
        self.deadline = if self.active { now + self.gap + IDLE_WAKE } else { Time::NEVER };
    }

    /// When [`Self::wake`] is next needed.
    pub fn deadline(&self) -> Time {
        self.deadline
    }

    /// Whether the viewer wants media from here, and not only a standby.
    pub fn is_active(&self) -> bool {
        self.active
    }

    /// About what the viewer would take if the relay had no limit.
    pub fn demand(&self) -> Rate {
        self.flow.as_ref().map_or(Rate::ZERO, |flow| flow.demand)
    }

    /// The link's rate, as estimated.
    pub fn rate(&self) -> Rate {
        self.sender.rate()
    }

    /// The tile tracks being sent.
    pub fn watched(&self) -> impl Iterator<Item = Track> {
        let wants = self.flow.iter().flat_map(|flow| &flow.plan.wants);
        wants.map(|want| Track::of(want.tile, want.level))
    }

    fn is_pausing(&self, now: Time) -> bool {
        self.flow.as_ref().is_some_and(|flow| now < flow.resumes)
    }

    /// Whether the last burst left nothing wanting, and nothing has changed since.
    fn rests(&self, now: Time, flow: &Flow, cache: &Cache) -> bool {
        flow.settled.is_some_and(|(at, frame)| Some(frame) == cache.newest() && now - at < REST)
            && self.predictor.is_slow()
    }

    /// Chooses a burst, and says whether more was wanted than there was room for.
    fn schedule<'c>(
        &mut self,
        now: Time,
        flow: &mut Flow,
        cache: &'c Cache,
        cap: Rate,
        horizon: Horizon,
        burst: &mut Burst<'c>,
    ) -> bool {
        let (link_room, base_rate) = (self.sender.room(now), cache.take().base_rate);
        let room = link_room.min(flow.capped.earn(now, cap));
        if let Some(rescue) = &mut flow.rescue {
            rescue.repeat(link_room, &self.sender, &mut flow.ledger);
        }
        let is_unheard = self.reported.is_some_and(|(_, came)| now - came > UNHEARD_AFTER);
        let has_waited = std::mem::take(&mut self.yielding);
        let is_base_only = has_waited || flow.rescue.is_some() || is_unheard;
        let room = if is_base_only { 0 } else { room };
        let [least, most] = ESSENTIAL_RATES.map(|times| base_rate * times);
        let earned = flow.essential.earn(now, self.sender.rate().clamp(least, most));
        // On a link that seems too slow for the base, that trickle would keep it from being measured again.
        let essential_room = if self.sender.rate() < base_rate { 0 } else { earned };
        flow.ledger.write_off(horizon.first, cache);
        if self.due.is_none_or(|due| due.take != flow.take) {
            // One byte of the newest frame sets the viewer's clock, before a chain that starts seconds back.
            let id = UnitId { track: Track::BASE, frame: horizon.newest };
            cache.get(id).inspect(|unit| burst.push(Run { unit: id, offset: 0, len: 1 }, unit));
        }
        let mut scheduler = Scheduler {
            cache,
            ledger: &mut flow.ledger,
            horizon,
            rate: self.sender.payload_rate().min(cap),
            strategy: self.strategy,
            burst,
        };
        let most = if has_waited {
            base_rate.bytes_in(TURN_SPAN).max(LEAST_TURN_BYTES)
        } else {
            usize::MAX
        };
        scheduler.fill(&flow.plan.wants, room, essential_room.max(link_room).min(most))
    }

    fn begin(&mut self, now: Time, cache: &Cache) -> Box<Flow> {
        let take = cache.take();
        let (known, base) = (self.sender.rate(), take.base_rate);
        let rate = match std::mem::take(&mut self.start.rate).min(take.full_rate()) {
            Rate::ZERO if known > base => known.min(base * STALE_RATE),
            Rate::ZERO => base * FIRST_RATE,
            hint => hint,
        };
        self.sender.restart(now, rate.max(base * 2.0));
        let round_trip = std::mem::take(&mut self.start.round_trip);
        if let Some((sent, came)) = self.reported.filter(|_| round_trip > Span::ZERO) {
            self.sender.expect(now, round_trip - (came - sent));
        }
        let mut ledger = Ledger::new(take.track_count());
        let (holds, partial) = (std::mem::take(&mut self.start.holds), self.start.partial.take());
        let due = self.due.filter(|due| due.take == take.id);
        if due.is_some() {
            holds.into_iter().for_each(|id| ledger.credit(id, cache));
            partial.iter().for_each(|partial| ledger.credit_part(partial, cache));
        }

        let rescue = due.and_then(|due| Rescue::begin(due, self.arrival(now) - due.at));
        if rescue.is_some() {
            self.sender.assume(Rate::ZERO..=base * STALE_RATE);
        }
        Box::new(Flow {
            take: take.id,
            began: now,
            atlas: (now, Atlas::shared(take.layout, self.predictor.view().fov_deg)),
            ledger,
            echoes: Echoes::default(),
            rescue,
            plan: Plan::default(),
            sure_rate: RecentMin::new(SURE_AFTER),
            essential: Allowance::full(now),
            capped: Allowance::full(now),
            resumes: now,
            settled: None,
            demand: take.base_rate,
        })
    }

    fn replan(&self, now: Time, flow: &mut Flow, cache: &Cache, cap: Rate) {
        let (take, view) = (cache.take(), self.predictor.view());
        if !flow.atlas.1.suits(take.layout, view.fov_deg) && now - flow.atlas.0 > ATLAS_HOLD {
            flow.atlas = (now, Atlas::shared(take.layout, view.fov_deg));
        }
        let (atlas, link) = (&flow.atlas.1, self.sender.rate());
        let most = take.tile_rate(Level::Top) * (2 * atlas.widest_focus()) as f64;
        flow.demand = link.min(take.base_rate + most).max(take.base_rate);
        let rate = link.min(cap);
        if now - flow.began > self.sender.round_trip().unwrap_or(FIRST_ROUND_TRIP) + FIRST_MEASURE {
            flow.sure_rate.push(now, rate);
        }
        let lead = (self.arrival(now) - view.at).clamp(Span::ZERO, Span::ms(500));
        let situation = Situation {
            take,
            atlas,
            forecast: self.predictor.forecast(lead),
            rate,
            sure_rate: flow.sure_rate.get().unwrap_or(rate),
            decoders: view.decoders,
        };
        match self.strategy {
            Strategy::Chain | Strategy::Keyframe => flow.plan.follow_gaze(&situation),
            Strategy::Sphere => flow.plan.cover_sphere(&situation),
        }
    }

    /// When a burst sent now would begin to arrive, on the viewer's clock.
    fn arrival(&self, now: Time) -> Time {
        let (sent, came) = self.reported.unwrap_or_default();
        let guess = sent + (now - came) + FIRST_ROUND_TRIP + self.sender.backlog(now);
        self.sender.arrival(now).unwrap_or(guess)
    }

    fn horizon(&self, now: Time, cache: &Cache, newest: Frame) -> Horizon {
        let frame_span = cache.take().frame_span();
        let Some(due) = self.due.filter(|due| due.take == cache.take().id) else {
            return Horizon { first: newest, newest, slack: Span::ZERO, frame_span };
        };

        let late = self.arrival(now) - due.at;
        let missed = (late / frame_span + 1.0).clamp(0.0, 1e9) as Frame;
        let oldest = newest.saturating_sub(cache.reach());
        let first = due.frame.saturating_add(missed).clamp(oldest, newest);
        let slack = frame_span * (f64::from(first) - f64::from(due.frame)) - late;
        Horizon { first, newest, slack: slack.clamp(-frame_span, Span::ms(1000)), frame_span }
    }
}

#[cfg(test)]
mod tests;
