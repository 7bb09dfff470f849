//! The sending of one take to one viewer: how it begins, and which tiles it wants as it goes on.

use std::sync::Arc;

use super::allowance::Allowance;
use super::burst::Burst;
use super::echo::Echoes;
use super::ledger::Ledger;
use super::plan::{Plan, Situation};
use super::rescue::Rescue;
use super::{FIRST_ROUND_TRIP, Feed, Reported, Strategy};
use crate::atlas::Atlas;
use crate::cache::Cache;
use crate::extreme::RecentMin;
use crate::hop::Sender;
use crate::prefetch::prefetch;
use crate::quantity::{Rate, Span, Time};
use crate::unit::{Frame, Level, TakeId, UnitId};

/// Until the link has been measured, it is taken to carry this many times the base.
const FIRST_RATE: f64 = 4.0;
/// A rate from before a pause is believed only up to this many times the base.
const STALE_RATE: f64 = 9.0;
/// A viewer may change to another atlas this often, since making one is dear.
const ATLAS_HOLD: Span = Span::ms(500);
/// A rate is relied on once the link has kept it up for this long.
const SURE_AFTER: Span = Span::ms(720);
/// The first rate is a guess, and not held against the link for a round trip and this long.
const FIRST_MEASURE: Span = Span::ms(250);
/// The head is foreseen no further ahead than this, however long the link's queue.
const LONGEST_LEAD: Span = Span::ms(500);

/// The state of sending one take.
#[derive(Debug)]
pub(super) struct Flow {
    pub take: TakeId,
    began: Time,
    atlas: Arc<Atlas>,
    atlas_chosen: Time,
    pub ledger: Ledger,
    echoes: Echoes,
    pub rescue: Option<Rescue>,
    pub plan: Plan,
    sure_rate: RecentMin<Rate>,
    pub essential: Allowance,
    pub capped: Allowance,
    pub demand: Rate,
    /// When the gap after the last burst ends.
    pub resumes: Time,
    pub settled: Option<Settled>,
}

/// A moment when nothing more was wanted.
#[derive(Clone, Copy, Debug)]
pub(super) struct Settled {
    pub at: Time,
    /// The newest frame then.
    pub newest: Frame,
}

impl Flow {
    /// Whether the base is in such trouble that nothing may get in its way.
    pub fn is_hurt(&self, now: Time) -> bool {
        self.rescue.is_some() || self.echoes.is_shielding(now)
    }

    /// Turns what was lost, and the second copies that are due, into debts.
    pub fn note_losses(&mut self, now: Time, sender: &mut Sender<UnitId>) {
        while let Some(run) = sender.pop_lost() {
            self.echoes.on_loss(now, run, sender.round_trip(), sender.is_overflowing());
            self.ledger.owe(run);
            self.settled = None;
        }
        while let Some(run) = self.echoes.pop_due(now) {
            self.ledger.owe(run);
            self.settled = None;
        }
    }

    /// Takes a burst out of the allowances, tells a rescue of it, and returns its size.
    pub fn account(&mut self, burst: &Burst<'_>) -> usize {
        let (all, essential) = burst.bytes();
        self.essential.spend(essential);
        self.capped.overdraw(all);
        self.rescue.iter_mut().for_each(|rescue| rescue.on_burst(burst));
        all
    }

    /// Asks the processor for what a burst needs.
    pub fn prefetch(&self) {
        prefetch(&self.plan.wants[..]);
        self.ledger.prefetch();
        self.sure_rate.prefetch();
    }
}

impl Feed {
    /// Starts a flow from what the viewer has said of its link, and of the units that it holds.
    pub(super) fn begin(&mut self, now: Time, cache: &Cache) -> Box<Flow> {
        let take = cache.take();
        let (known, base) = (self.sender.rate(), take.base_rate);
        let rate = match std::mem::take(&mut self.start.rate).min(take.full_rate()) {
            Rate::ZERO if known > base => known.min(base * STALE_RATE),
            Rate::ZERO => base * FIRST_RATE,
            hint => hint,
        };
        self.sender.restart(now, rate.max(base * 2.0));
        let round_trip = std::mem::take(&mut self.start.round_trip);
        if let Some(Reported { sent, came }) = self.reported.filter(|_| round_trip > Span::ZERO) {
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
            atlas: Atlas::shared(take.layout, self.predictor.view().fov_deg),
            atlas_chosen: now,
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

    /// Decides afresh which tiles are wanted.
    pub(super) fn replan(&self, now: Time, flow: &mut Flow, cache: &Cache, cap: Rate) {
        let (take, view) = (cache.take(), self.predictor.view());
        if !flow.atlas.suits(take.layout, view.fov_deg) && now - flow.atlas_chosen > ATLAS_HOLD {
            (flow.atlas, flow.atlas_chosen) = (Atlas::shared(take.layout, view.fov_deg), now);
        }
        let (atlas, link) = (&flow.atlas, self.sender.rate());
        let most = take.tile_rate(Level::Top) * (2 * atlas.widest_focus()) as f64;
        flow.demand = link.min(take.base_rate + most).max(take.base_rate);
        let rate = link.min(cap);
        if now - flow.began > self.sender.round_trip().unwrap_or(FIRST_ROUND_TRIP) + FIRST_MEASURE {
            flow.sure_rate.push(now, rate);
        }
        let lead = (self.arrival(now) - view.at).clamp(Span::ZERO, LONGEST_LEAD);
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
}
