//! A level for each tile: a greedy multiple-choice knapsack (Sinha and Zoltners, 1979).
//!
//! A step raises one tile by one level. Steps are taken in the order of the error that they save
//! this viewer for each bit, while they fit its link and its decoder.

use panorelay_proto::unit::Level;
use smallvec::SmallVec;

use super::attention::Attention;
use super::offers::{Offer, Offers};
use super::params::params;

/// A level that a tile has already counts this many times, since any change costs a chain.
const INCUMBENCY: f32 = 2.0;
/// With less of it in the viewport than this, a tile may be outside altogether.
const SURELY_SEEN: f32 = 0.25;
/// Entering a track means decoding its chain, which adds about this share to its first second.
const CHAIN_DECODING: f32 = 0.3;

/// One tile, while its level is being chosen.
#[derive(Clone, Copy, Debug)]
pub struct Item {
    pub attention: Attention,
    pub offers: Offers,
    /// Its level in the last plan.
    pub held: Option<Level>,
    pub level: Option<Level>,
}

/// What a viewer can take, and how much of that is spoken for.
#[derive(Clone, Copy, Debug)]
pub struct Budget {
    /// The link's bits a second: now, and the least that it has lately had.
    pub bandwidth: f32,
    pub trusted_bandwidth: f32,
    pub has_fallen: bool,
    pub bitrate: f32,
    /// The pixels a second that the viewer can decode besides.
    pub spare_pixel_rate: f32,
    /// The share of a tile's lowest level that is sent beside a higher one, in case the link falls.
    pub insurance: f32,
}

#[derive(Clone, Copy, Debug)]
struct Step {
    item: usize,
    from: Option<Level>,
    to: Level,
    bitrate: f32,
    pixel_rate: f32,
    /// Whether it covers the viewport or the margin of the focus, and is not merely better.
    is_needed: bool,
    /// Error saved for each bit. Steps into the focus's own level come before all others.
    efficiency: f32,
}

impl Item {
    /// The chance that it is looked at, once a change of level could take effect.
    pub fn look(&self) -> f32 {
        self.attention.look[1].max(self.attention.look[2])
    }

    pub fn seen(&self) -> f32 {
        self.attention.seen[0].max(self.attention.seen[1])
    }

    pub fn share(&self) -> f32 {
        self.attention.share.iter().sum::<f32>() / 3.0
    }

    /// Its claim to one of the viewer's decoders.
    pub fn claim(&self) -> f32 {
        let look = self.look().max(self.attention.look[0]);
        (look + self.share() * params().view_weight)
            * if self.held.is_some() { INCUMBENCY } else { 1.0 }
    }

    /// Its steps, from the base up to the highest level that could be of use.
    fn steps(&self, item: usize, focus: Level, steps: &mut SmallVec<[Step; 64]>) {
        let params = params();
        let is_margin = self.look() >= params.least_chance;
        let mut from = (None, Offer { error: self.offers.base_error, ..Offer::default() });
        let mut ceiling = f32::INFINITY;
        for to in Level::ALL {
            let Some(offer) = self.offers.levels[to.index()] else { continue };
            let is_held = self.held >= Some(to);
            let favour = if is_held { INCUMBENCY } else { 1.0 };
            let is_first = from.0.is_none();
            let is_for_focus =
                (is_first || to <= focus) && self.look() * favour >= params.least_chance;
            let seen = if is_first { self.seen().max(self.attention.seen[2]) } else { self.seen() };
            if !is_for_focus
                && seen * favour < if is_first { params.least_chance } else { SURELY_SEEN }
            {
                break;
            }
            let look = if is_for_focus { self.look() } else { params.x_a * self.look() };
            let worth = (look + self.share() * params.view_weight) * (from.1.error - offer.error);
            let bitrate = offer.bitrate - from.1.bitrate;
            // A step can only follow the one below it.
            ceiling = ceiling.min(favour * worth / bitrate.max(1.0));
            let decoding = if is_held { 1.0 } else { 1.0 + CHAIN_DECODING };
            steps.push(Step {
                item,
                from: from.0,
                to,
                bitrate,
                pixel_rate: if is_first {
                    0.0
                } else {
                    offer.pixel_rate * decoding - from.1.pixel_rate
                },
                is_needed: (is_for_focus && is_margin)
                    || (is_first && self.seen() * favour >= params.least_chance),
                efficiency: if is_for_focus && self.look() >= 0.5 {
                    1e30 * self.look()
                } else {
                    ceiling
                },
            });
            from = (Some(to), offer);
        }
    }
}

/// Gives each item its level. The tiles of the focus go to the `focus` level together and first,
/// because the focus looks as sharp as its softest part.
pub fn fill(items: &mut [Item], focus: Level, mut budget: Budget, is_resting: bool) {
    let params = params();
    let mut steps = SmallVec::new();
    for (index, item) in items.iter().enumerate() {
        item.steps(index, focus, &mut steps);
    }
    steps.sort_unstable_by(|a: &Step, b: &Step| {
        let order = b.is_needed.cmp(&a.is_needed).then(b.efficiency.total_cmp(&a.efficiency));
        order.then(a.to.cmp(&b.to))
    });
    let mut insured = 0.0;
    let mut needed: SmallVec<[Option<Level>; 32]> = smallvec::smallvec![None; items.len()];
    for step in steps {
        let item = &mut items[step.item];
        let is_held = item.held >= Some(step.to);
        let slack = if is_held { params.hysteresis } else { 0.0 };
        let room = match step.is_needed {
            true if step.efficiency > 1e29 => {
                budget.bandwidth * (params.cover_fill + params.hysteresis + slack)
            }
            true => budget.bandwidth * (params.cover_fill + slack),
            false if is_held => budget.bandwidth * (params.spare_fill + slack) - insured,
            false if budget.has_fallen => 0.0,
            false => budget.trusted_bandwidth * params.spare_fill - insured,
        };
        let fits = budget.bitrate + step.bitrate <= room
            && step.pixel_rate <= budget.spare_pixel_rate.max(0.0);
        if item.level == step.from && fits {
            item.level = Some(step.to);
            if step.is_needed {
                needed[step.item] = item.level;
            }
            budget.bitrate += step.bitrate;
            budget.spare_pixel_rate -= step.pixel_rate;
            if let (Some(Level::Low), Some(low)) = (step.from, item.offers.levels[0]) {
                insured += budget.insurance * low.bitrate;
            }
        }
    }
    for (item, needed) in items.iter_mut().zip(needed) {
        if budget.has_fallen && item.level < item.held {
            item.level = needed;
        }
    }
    if is_resting {
        favour_focus(items);
    }
}

/// Lowers each tile that may be outside the viewport to the level of the softest that is nearer the
/// focus: quality outside the viewport is the first to be sacrificed.
fn favour_focus(items: &mut [Item]) {
    let is_touching = |item: &&Item| item.attention.look[0] >= params().least_chance / 2.0;
    let least = items.iter().filter(is_touching).map(|item| item.level).min().flatten();
    for item in items
        .iter_mut()
        .filter(|item| item.attention.seen[0] < SURELY_SEEN / 2.0 && !is_touching(&&**item))
    {
        item.level = item.level.min(least);
    }
}
