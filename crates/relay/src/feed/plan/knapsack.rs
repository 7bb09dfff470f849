//! A level for each tile: a greedy multiple-choice knapsack (Sinha and Zoltners, 1979).
//!
//! A step raises one tile by one level. Steps are taken in the order of the error that they save
//! this viewer for each bit, while they fit its link and its decoder.

use panorelay_proto::unit::Level;
use smallvec::SmallVec;

use super::Situation;
use super::attention::Attention;
use super::link::Outlook;
use super::offers::{Offer, Offers};
use super::params::params;

/// A level that a tile has already counts this many times, since any change costs a chain.
const INCUMBENCY: f32 = 2.0;
/// A tile is raised for its own sake only if this much of it is in the viewport.
const WELL_SEEN: f32 = 0.25;
/// The keyframes and reference frames of a track are about this share of its bits.
const REFERENCE_SHARE: f32 = 0.7;

/// One tile, while its level is being chosen.
#[derive(Clone, Copy, Debug)]
pub struct Item {
    pub attention: Attention,
    pub offers: Offers,
    /// Its level in the last plan.
    pub held: Option<Level>,
    /// The level that it needs for the focus or to cover the viewport, and the one that it gets.
    pub needed: Option<Level>,
    pub level: Option<Level>,
}

/// What a viewer can take, and how much of that is spoken for.
#[derive(Clone, Copy, Debug)]
pub struct Budget {
    pub link: Outlook,
    /// The most bits a second that can be sent, which only the lowest level may count on.
    pub peak: f32,
    pub is_resting: bool,
    /// What the headers of one track's units add.
    pub header_bitrate: f32,
    pub bitrate: f32,
    /// The pixels a second that the viewer can decode, beside the lowest level of all in view.
    pub spare_pixel_rate: f32,
    /// All that it can decode; 0 for no limit.
    pub pixel_limit: f32,
}

/// What a step is for, in the order in which the link is handed out: the order of sacrifice, reversed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Need {
    /// Up to the focus's level, for a tile that will more likely than not be looked at. These rise
    /// together, because the focus looks as sharp as its softest part.
    Focus,
    /// The same for a tile that may be looked at, and the lowest level for one in the viewport.
    Cover,
    /// Anything else.
    Spare,
}

#[derive(Clone, Copy, Debug)]
struct Step {
    item: usize,
    from: Option<Level>,
    to: Level,
    need: Need,
    bitrate: f32,
    pixel_rate: f32,
    /// Orders the steps of one need, the highest first.
    merit: f32,
}

impl Item {
    /// The chance that it is looked at, once a change of level could take effect.
    pub fn look(&self) -> f32 {
        self.attention.look[1].max(self.attention.look[2])
    }

    /// How much of it is in the viewport, now or soon.
    pub fn seen(&self) -> f32 {
        self.attention.seen[0].max(self.attention.seen[1])
    }

    /// Its mean share of the viewport over the forecast.
    pub fn share(&self) -> f32 {
        self.attention.share.iter().sum::<f32>() / 3.0
    }

    /// Whether its every frame is worth sending. If not, only its chain is kept short.
    pub fn is_in_view(&self) -> bool {
        self.seen() >= params().least_seen
    }

    /// What a step's measured saving counts for: the tile's share of the viewport, now and later.
    fn weight(&self, is_lowest: bool, is_held: bool, is_resting: bool) -> f32 {
        let (params, look) = (params(), self.attention.look.iter().sum::<f32>() / 3.0);
        let mut weight =
            self.share() * (1.0 + look / 2.0) + params.later_weight * self.attention.later;
        if is_lowest {
            weight *= params.cover_weight;
        }
        if is_held && is_resting && self.attention.seen[0] >= params.least_chance {
            weight *= params.rest_weight;
        }
        weight
    }

    /// Its claim to one of the viewer's decoders.
    pub fn claim(&self) -> f32 {
        if self.offers.is_measured {
            return (self.attention.share[0] + self.attention.share[1] / 2.0)
                * self.offers.base_error;
        }
        let worth = self.look().max(self.attention.look[0]) + self.share() * params().view_weight;
        if self.held.is_some() { worth * INCUMBENCY } else { worth }
    }

    /// What a step up to a level would be for, if for anything.
    fn need(&self, is_lowest: bool, to: Level, focus: Level) -> Option<Need> {
        let least_chance =
            params().least_chance / if self.held >= Some(to) { INCUMBENCY } else { 1.0 };
        let is_for_focus = is_lowest || to <= focus;
        if self.offers.is_measured {
            // The top level is always optional: its keyframes would crowd out the rest of the view.
            let is_floor = is_for_focus && to < Level::Top && self.look() >= least_chance;
            Some(if is_floor || (is_lowest && self.is_in_view()) {
                Need::Cover
            } else {
                Need::Spare
            })
        } else if is_for_focus && self.look() >= 0.5 {
            Some(Need::Focus)
        } else if (is_for_focus && self.look() >= least_chance)
            || (is_lowest && self.seen() >= least_chance)
        {
            Some(Need::Cover)
        } else if is_lowest {
            let chance = self.seen().max(self.attention.seen[2]) * self.offers.bareness();
            (chance >= least_chance).then_some(Need::Spare)
        } else {
            (self.seen() >= WELL_SEEN * least_chance / params().least_chance).then_some(Need::Spare)
        }
    }

    /// Adds its steps, from the base up to the highest level that could be of use.
    fn add_steps(
        &self,
        item: usize,
        focus: Level,
        budget: &Budget,
        steps: &mut SmallVec<[Step; 64]>,
    ) {
        let (mut from, mut below) =
            (None, Offer { error: self.offers.base_error, ..Offer::default() });
        let mut efficiency = f32::INFINITY;
        for to in Level::ALL {
            let Some(mut offer) = self.offers.levels[to.index()] else { continue };
            let Some(need) = self.need(from.is_none(), to, focus) else { break };
            let is_held = self.held >= Some(to);
            let look = if need == Need::Spare { 0.0 } else { self.look() };
            let mut weight = look + self.share() * params().view_weight;
            if self.offers.is_measured {
                weight = self.weight(from.is_none(), is_held, budget.is_resting);
                offer.bitrate = match self.is_in_view() {
                    true => offer.bitrate + budget.header_bitrate,
                    false => offer.bitrate * REFERENCE_SHARE,
                };
            }
            let worth =
                weight * (below.error - offer.error) * if is_held { INCUMBENCY } else { 1.0 };
            let bitrate = offer.bitrate - below.bitrate;
            // A step can only follow the one below it, so it is never ranked above that.
            efficiency = efficiency.min(worth / bitrate.max(1.0));
            steps.push(Step {
                item,
                from,
                to,
                need,
                bitrate,
                pixel_rate: if from.is_none() || (self.offers.is_measured && !self.is_in_view()) {
                    0.0
                } else {
                    offer.pixel_rate - below.pixel_rate
                },
                merit: if need == Need::Focus {
                    look + self.share() - 2.0 * to.index() as f32
                } else {
                    efficiency
                },
            });
            (from, below) = (Some(to), offer);
        }
    }
}

/// Gives each item its level, given the level that the link affords the whole `focus`.
pub fn fill(items: &mut [Item], focus: Level, mut budget: Budget) {
    let (params, link) = (params(), budget.link);
    let mut steps: SmallVec<[Step; 64]> = SmallVec::new();
    for (index, item) in items.iter().enumerate() {
        item.add_steps(index, focus, &budget, &mut steps);
    }
    steps.sort_unstable_by(|a, b| {
        a.need.cmp(&b.need).then(b.merit.total_cmp(&a.merit)).then(a.to.cmp(&b.to))
    });
    // On an unsteady link, a raised tile's lowest level is kept ready too.
    let mut insurance = 0.0;
    for step in steps {
        let item = &mut items[step.item];
        let is_held = item.held >= Some(step.to);
        let hysteresis = if is_held { params.hysteresis } else { 0.0 };
        let is_filled = item.offers.is_measured && !link.is_unsteady;
        let spare_fill = if is_filled { params.measured_fill } else { params.spare_fill };
        let bandwidth = if step.from.is_none() { budget.peak } else { link.present };
        let room = match step.need {
            // Tiles that enter the focus may overfill the link: others are leaving it.
            Need::Focus => bandwidth * (params.cover_fill + params.hysteresis + hysteresis),
            Need::Cover => bandwidth * (params.cover_fill + hysteresis),
            Need::Spare if is_held => link.present * (spare_fill + hysteresis) - insurance,
            Need::Spare => link.trusted * spare_fill - insurance,
        };
        // Decoding too has some room left for turns.
        let for_turns =
            if step.need == Need::Spare { 1.0 - params.spare_fill - hysteresis } else { 0.0 };
        let decoder_room = (budget.spare_pixel_rate - for_turns * budget.pixel_limit).max(0.0);
        let fits = budget.bitrate + step.bitrate <= room && step.pixel_rate <= decoder_room;
        if item.level != step.from || !fits {
            continue;
        }
        item.level = Some(step.to);
        if step.need != Need::Spare {
            item.needed = item.level;
        }
        budget.bitrate += step.bitrate;
        budget.spare_pixel_rate -= step.pixel_rate;
        if let (Some(Level::Low), Some(low), true) =
            (step.from, item.offers.levels[0], link.is_unsteady)
        {
            insurance += REFERENCE_SHARE * low.bitrate;
        }
    }
    // Just after a fall of the link there is no time for a chain that a tile can do without.
    for item in items.iter_mut().filter(|item| link.has_fallen && item.level < item.held) {
        item.level = item.needed;
    }
}

/// Lowers each tile that may be outside a resting viewport to the softest level in the focus: quality
/// outside the viewport is the first to be sacrificed. Unless the view is drifting toward it, it
/// gets the lowest level, so that no mishap in the focus leaves it the sharper.
pub fn favour_focus(items: &mut [Item]) {
    let in_focus = items.iter().filter(|item| item.attention.touches_focus);
    let softest = in_focus.map(|item| item.level).min().flatten();
    for item in items {
        if item.attention.seen[0] < WELL_SEEN / 2.0 && !item.attention.touches_focus {
            let most = if item.look() >= 0.5 { softest } else { softest.min(Some(Level::Low)) };
            item.level = item.level.min(most);
        }
    }
}

/// The same where errors are measured. A plain tile in the focus then rightly has a low level, so the
/// limit is the best level that the focus is being sent at.
pub fn cap_unseen(items: &mut [Item], it: &Situation<'_>) {
    let recent = it.cache.newest().unwrap_or(0).saturating_sub(2);
    let in_focus = items.iter().filter(|item| item.attention.look[0] >= 0.5);
    let sent = |item: &Item| item.level.min(it.history.flowing(item.attention.tile, recent));
    let best = in_focus.filter_map(sent).max().unwrap_or(Level::Low);
    for item in items {
        if item.attention.seen[0] < WELL_SEEN / 2.0 && !item.attention.touches_focus {
            item.level = item.level.min(Some(best));
        }
    }
}
