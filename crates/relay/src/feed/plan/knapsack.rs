//! A level for each tile, where the camera measures no errors: a greedy multiple-choice knapsack
//! (Sinha and Zoltners, 1979).
//!
//! A step raises one tile by one level. Steps are taken in the order of the error that they save
//! this viewer for each bit, while they fit its link.

use panorelay_proto::unit::Level;
use smallvec::SmallVec;

use super::attention::{Attention, is_narrow};
use super::link::Bandwidth;
use super::offers::{Offer, Offers};
use super::params::params;
use super::situation::Situation;

/// A tile with less than this share of itself in the viewport may be wholly outside it.
pub const SURELY_SEEN: f32 = 0.125;

/// One tile, while its level is being chosen.
#[derive(Clone, Copy, Debug)]
pub struct Item {
    pub attention: Attention,
    pub offers: Offers,
    /// Its level in the last plan.
    pub held: Option<Level>,
    /// Its level in this plan.
    pub level: Option<Level>,
}

/// What a viewer can take, and how much of that is spoken for.
#[derive(Clone, Copy, Debug)]
pub struct Budget {
    pub link: Bandwidth,
    /// The most bits a second that can be sent, which only the lowest level may count on.
    pub peak: f32,
    pub is_resting: bool,
    /// The bits a second that are spoken for.
    pub bitrate: f32,
}

/// What a step is for, in the order in which the link is handed out: the order of sacrifice, reversed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Need {
    /// Up to the focus's level, for a tile that will more likely than not be looked at. These rise
    /// together, because the focus looks as sharp as its softest part.
    Focus,
    /// Up to the focus's level for a tile that may be looked at, and the lowest level for one in the viewport.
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
    /// The lowest is taken first.
    rank: u64,
}

/// Room for three levels of the tiles that a usual viewport may soon show.
type Steps = SmallVec<[Step; 96]>;

/// Orders steps by need, then by merit from the highest, then by level. One integer sorts fastest.
fn rank(need: Need, merit: f32, to: Level) -> u64 {
    // The bits of a negative float grow as it falls. Those of a positive one are turned round.
    let falling = merit.to_bits() ^ if merit.is_sign_negative() { 0 } else { u32::MAX >> 1 };
    (need as u64) << 40 | u64::from(falling) << 8 | to.index() as u64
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

    /// Whether its every frame is worth sending. If not, only its chain is kept short.
    pub fn is_in_view(&self) -> bool {
        self.seen() >= params().least_seen || self.look() >= params().least_chance
    }

    /// Whether it may be wholly outside a resting view.
    pub fn may_be_outside(&self) -> bool {
        !self.attention.touches_focus && self.attention.seen[0] < SURELY_SEEN
    }

    /// Its claim to one of the viewer's decoders: the error that it would leave in the viewport.
    pub fn claim(&self) -> f32 {
        (self.attention.share[0] + self.attention.share[1] / 2.0) * self.offers.base_error
    }

    /// What a step up to a level is for, given the level of the `focus`.
    fn need(&self, is_lowest: bool, to: Level, focus: Level) -> Need {
        let least_chance = params().least_chance / if self.held >= Some(to) { 2.0 } else { 1.0 };
        let is_for_focus = is_lowest || to <= focus;
        if is_for_focus && self.look() >= 0.5 {
            Need::Focus
        } else if (is_for_focus && self.look() >= least_chance) || (is_lowest && self.is_in_view())
        {
            Need::Cover
        } else {
            Need::Spare
        }
    }

    /// What the error that a step saves counts for: the tile's share of the viewport.
    fn weight(&self, is_lowest: bool, is_held: bool, budget: &Budget) -> f32 {
        let Attention { look, share, seen, .. } = self.attention;
        let [look, share] = [look, share].map(|moments| moments.iter().sum::<f32>() / 3.0);
        let mut weight = share * (1.0 + look / 2.0);
        // The step from the base also insures against turns. Any change of level costs a chain, and one
        // in a resting view catches the eye.
        let would_flicker = is_held && budget.is_resting && seen[0] >= params().least_chance;
        for applies in [is_lowest, is_held, would_flicker] {
            if applies {
                weight *= 2.0;
            }
        }
        weight
    }

    /// Adds its steps, from the base up to its highest level.
    fn add_steps(&self, item: usize, focus: Level, budget: &Budget, steps: &mut Steps) {
        let (mut from, mut below) =
            (None, Offer { error: self.offers.base_error, ..Offer::default() });
        let mut efficiency = f32::INFINITY;
        for to in Level::ALL {
            let Some(offer) = self.offers.levels[to.index()] else { continue };
            let (need, is_held) = (self.need(from.is_none(), to, focus), self.held >= Some(to));
            let bitrate = offer.bitrate - below.bitrate;
            let look = if need == Need::Spare { 0.0 } else { self.look() };
            let weight = look + self.weight(from.is_none(), is_held, budget);
            // A level that the tile does not have yet must pay for its keyframe within a second.
            let spared = if self.held >= from { 0.0 } else { below.keyframe_bits };
            let entry_bits = if is_held { 0.0 } else { offer.keyframe_bits - spared };
            // A step can only follow the one below it, so it is never ranked above that.
            efficiency = efficiency
                .min(weight * (below.error - offer.error) / (bitrate + entry_bits).max(1.0));
            let merit = match need {
                Need::Focus => self.look() + self.attention.share[1] - 2.0 * to.index() as f32,
                _ => efficiency,
            };
            steps.push(Step { item, from, to, need, bitrate, rank: rank(need, merit, to) });
            (from, below) = (Some(to), offer);
        }
    }
}

/// Gives each item its level, given the level that the link affords the whole `focus`.
pub fn fill(items: &mut [Item], focus: Level, mut budget: Budget) {
    let (params, link) = (params(), budget.link);
    let mut steps = Steps::new();
    for (index, item) in items.iter().enumerate() {
        item.add_steps(index, focus, &budget, &mut steps);
    }
    steps.sort_unstable_by_key(|step| step.rank);
    let spare_fill = if link.is_unsteady { params.unsteady_fill } else { params.spare_fill };
    for step in &steps {
        let item = &mut items[step.item];
        let is_held = item.held >= Some(step.to);
        let hysteresis = if is_held { params.hysteresis } else { 0.0 };
        let bandwidth = if step.from.is_none() { budget.peak } else { link.present };
        let room = match step.need {
            // Tiles that enter the focus may overfill the link: others are leaving it.
            Need::Focus | Need::Cover => {
                let overfill = 1.0 + params.hysteresis - params.cover_fill;
                let sureness = (2.0 * item.look()).min(1.0);
                bandwidth * (params.cover_fill + overfill * sureness + hysteresis)
            }
            Need::Spare if is_held => link.present * (spare_fill + hysteresis),
            Need::Spare => link.trusted * spare_fill,
        };
        if item.level == step.from && budget.bitrate + step.bitrate <= room {
            item.level = Some(step.to);
            budget.bitrate += step.bitrate;
        }
    }
}

/// Lowers each tile that may be outside a resting viewport to the focus's level: quality outside the
/// viewport is the first to be sacrificed.
pub fn favour_focus(items: &mut [Item], it: &Situation<'_>) {
    let recent = it.cache.newest().unwrap_or(0).saturating_sub(2);
    let in_focus = items.iter().filter(|item| item.attention.touches_focus);
    let sent = in_focus.map(|item| item.level.min(it.history.flowing(item.attention.tile, recent)));
    let focus = sent.min().flatten();
    // All of a narrow view's tiles are in its focus, so any late one would leave the outside the sharper.
    let spares_nothing = is_narrow(it.view.fov_deg);
    for item in items.iter_mut().filter(|item| !item.attention.touches_focus) {
        if spares_nothing && item.attention.seen[0] < params().least_chance {
            item.level = None;
        } else if item.may_be_outside() {
            // With the lowest level outside, no lost packet in the focus leaves the outside the sharper.
            let most = if item.look() >= 0.5 { focus } else { None };
            item.level = item.level.min(most.or(Some(Level::Low)));
        }
    }
}
