//! The plan for real pictures, whose camera measures each track's error.
//!
//! One rule decides levels, prefetching and urgency: the error that a bit is expected to save the viewer.
//! It is applied twice. The *lasting* levels are those that the link can keep up. The *first* levels are
//! the best, up to those, whose chains it can also carry before a turn is over.
//! See journal/pricing-tiles.md.

use panorelay_proto::unit::{Level, Track, UnitId};
use panorelay_proto::units::TimeDelta;
use smallvec::SmallVec;

use super::allocation::{Choice, Ladder, allocate};
use super::attention::{Attention, Shares};
use super::knapsack::{Budget, Item};
use super::params::params as planner;
use super::prices::params;
use super::request::{Purpose, Requests, TileRequest, WELL_SEEN, deadline_offset, needed_after};
use super::situation::Situation;

/// A tile with this much of itself in the viewport is needed at once.
const SEEN_NOW: f32 = 0.04;
/// What the forecast's first moment counts for, in lasting and in first levels. Its frames have mostly been sent.
const SENT_SHARES: [f32; 2] = [0.3, 0.5];
/// A budget's bucket counts as full from this level on.
const AMPLE_BUCKET: f32 = 0.6;
/// A rise is worth at most this share of the level that goes first.
const MOST_FOR_RISE: f32 = 0.7;
/// A chain's mean size, in keyframes.
const CHAIN_KEYFRAMES: f32 = 1.5;
/// A level is flowing if it has been sent up to so many frames before the newest.
const FLOWING_WITHIN: u32 = 4;

type Ladders = SmallVec<[Ladder; 32]>;
pub type Stakes = SmallVec<[Stake; 32]>;

/// What depends on one tile.
#[derive(Clone, Copy, Debug)]
pub struct Stake {
    /// What its error counts for at each moment of the forecast, and over the time that a level lasts.
    weights: [f32; 3],
    lasting_weight: f32,
    /// Whether its every frame is worth sending. If not, only its chain is kept short.
    is_shown: bool,
    /// What the base's error counts as.
    base_error: f32,
    /// The bits that the viewer lacks of each level's chain.
    chain_bits: [f32; 3],
}

impl Stake {
    fn of(item: &Item, it: &Situation<'_>) -> Self {
        let params = params();
        let Attention { tile, share, focus, later, jump, target, .. } = item.attention;
        let weights = [0, 1, 2].map(|moment| {
            let dwell = it.forecast.estimates[moment].dwell;
            let view = params.blurred + (1.0 - params.blurred) * dwell;
            view * share[moment] + params.focus * dwell * focus[moment]
        });
        let weight = |shares: Shares| shares.view + params.focus * shares.focus;
        let forecast = SENT_SHARES[0] * weights[0] + weights[1] + weights[2];
        let beyond =
            params.later * weight(later) + params.jump * jump + params.target * weight(target);
        let is_shown = item.seen() >= params.least_seen || item.look() >= planner().least_chance;

        let frame = it.cache.newest().unwrap_or(0);
        let flowing = it.history.flowing(tile, frame.saturating_sub(FLOWING_WITHIN));
        let chain_bits = Level::ALL.map(|level| match item.offers.levels[level.index()] {
            Some(offer) if !is_shown => CHAIN_KEYFRAMES * offer.keyframe_bits,
            Some(_) if Some(level) != flowing => {
                let id = UnitId { track: Track::of(tile, level), frame };
                8.0 * it.history.lacking_bytes(id, it.cache) as f32
            }
            _ => 0.0,
        });
        let lowest = item.offers.levels.iter().flatten().next().map_or(0.0, |offer| offer.error);
        let excess = (item.offers.base_error - lowest) * if is_shown { params.hole } else { 1.0 };
        // A link that is faster than the budget can fetch a tile once it is needed.
        let slowness = (it.budget.0 as f32 / (it.bandwidth.0 as f32).max(1.0)).min(1.0);
        let (lasting_weight, base_error) =
            (forecast + beyond * slowness * slowness, lowest + excess);
        Self { weights, lasting_weight, is_shown, base_error, chain_bits }
    }

    /// What its error counts for until a turn is over.
    fn first_weight(&self) -> f32 {
        SENT_SHARES[1] * self.weights[0] + self.weights[1] + self.weights[2]
    }
}

/// The most bits a second that lasting levels may take.
struct Rooms {
    /// If a tile is to have a new level.
    rise: f32,
    /// If it is to keep one.
    keep: f32,
    /// If it is in view, and would otherwise show the base.
    cover: f32,
}

impl Rooms {
    fn new(it: &Situation<'_>, budget: Budget) -> Self {
        let (params, link) = (params(), budget.link);
        let [bandwidth, cap, mean] = [it.bandwidth, it.cap, it.budget].map(|rate| rate.0 as f32);
        let erratic = (link.fallen_share / params.erratic_share).min(1.0);
        let fill = between(params.fill, params.erratic_fill, erratic);
        let trusted = between(link.lasting[0], link.lasting[1], erratic * erratic);
        // The bucket's level corrects for what chains and keyframes really take of a budget.
        let spare = (it.bucket_level / AMPLE_BUCKET).min(1.0);
        let allowed = mean * between(params.empty_fill, params.full_fill, spare);
        let keep = (bandwidth * (fill + params.keep)).min(allowed * (1.0 + params.keep));
        Self {
            rise: (trusted * fill).min(allowed).min(cap * planner().share_fill),
            keep: keep.min(cap * planner().share_keep),
            cover: (budget.peak * params.cover_fill).min(allowed.max(mean)),
        }
    }
}

fn between(from: f32, to: f32, part: f32) -> f32 {
    from + (to - from) * part
}

/// Gives each item its lasting level.
pub fn choose_levels(items: &mut [Item], it: &Situation<'_>, budget: Budget) -> Stakes {
    let stakes: Stakes = items.iter().map(|item| Stake::of(item, it)).collect();
    let rooms = Rooms::new(it, budget);
    let ladder = |(item, stake)| lasting_ladder(item, stake, &rooms, budget.is_resting);
    let mut ladders: Ladders = items.iter().zip(&stakes).map(ladder).collect();
    allocate(&mut ladders, budget.bitrate, params().least_gain / budget.link.present.max(1.0));
    for (item, ladder) in items.iter_mut().zip(&ladders) {
        item.level = ladder.level;
    }
    stakes
}

fn lasting_ladder(item: &Item, stake: &Stake, rooms: &Rooms, is_resting: bool) -> Ladder {
    let params = params();
    let would_flicker = is_resting && item.attention.seen[0] >= planner().least_chance;
    let fall = if would_flicker { params.resting_fall } else { params.fall };
    let lowest = item.offers.nearest(Level::Low);
    let [now, _, last] = stake.weights.map(|weight| weight + 1e-6);
    let payoff_s = params.payoff_s * (last / now).clamp(params.leaving, 1.0);
    let mut kept = item.offers.levels[..item.held.map_or(0, |it| it.index() + 1)].iter().flatten();
    let penalty = match (kept.next_back(), kept.next_back()) {
        (Some(held), Some(below)) => (fall - 1.0) * (below.error - held.error).max(0.0),
        _ => 0.0,
    };
    let error = |level: Option<Level>, error: f32| {
        stake.lasting_weight * if level < item.held { error + penalty } else { error }
    };
    let choices = Level::ALL.map(|level| {
        let offer = item.offers.levels[level.index()]?;
        let load = offer.bitrate * if stake.is_shown { 1.0 } else { params.prefetch_share };
        let chain = stake.chain_bits[level.index()] / payoff_s;
        let (cost, room) = match Some(level) {
            // No chain is too long to mend a hole in the view.
            level if level == lowest && stake.is_shown => (load, rooms.cover),
            level if level <= item.held => (load + chain, rooms.keep),
            _ => (load + chain, rooms.rise),
        };
        Some(Choice { error: error(Some(level), offer.error), cost, load, room })
    });
    Ladder::new(error(None, stake.base_error), choices)
}

/// A tile's choices up to its lasting level, each with the rate that would bring its chain in time.
fn first_ladder(item: &Item, stake: &Stake, room: f32) -> Ladder {
    let choices = Level::ALL.map(|level| {
        let offer = item.offers.levels[level.index()]?;
        let load = offer.bitrate + stake.chain_bits[level.index()] / params().first_s;
        let choice = Choice { error: stake.first_weight() * offer.error, cost: load, load, room };
        (stake.is_shown && Some(level) <= item.level).then_some(choice)
    });
    Ladder::new(stake.first_weight() * stake.base_error, choices)
}

/// Chooses the first levels, and requests those and the lasting ones.
pub fn request(items: &[Item], stakes: &Stakes, it: &Situation<'_>, budget: Budget) -> Requests {
    let burst = 1.0 + (params().full_burst - 1.0) * it.bucket_level;
    let room = budget.peak.min(it.budget.0 as f32 * burst);
    let ladder = |(item, stake)| first_ladder(item, stake, room);
    let mut ladders: Ladders = items.iter().zip(stakes).map(ladder).collect();
    let error = |ladders: &Ladders| ladders.iter().map(|it| it.chosen.error).sum();
    let bare = Choice { error: error(&ladders), ..Choice::default() };
    allocate(&mut ladders, budget.bitrate, 0.0);
    let cost = ladders.iter().map(|it| it.chosen.cost).sum();
    let mean_slope = bare.slope_to(Choice { error: error(&ladders), cost, ..bare });
    let mut requester =
        Requester { situation: it, mean_slope, requests: Requests::new(), rises: SmallVec::new() };
    for ((item, stake), ladder) in items.iter().zip(stakes).zip(&ladders) {
        requester.add(item, stake, ladder);
    }
    requester.finish()
}

/// Turns levels into requests. Leaving the base saves many times what any later step does, so those
/// steps have a scale of their own: on one scale they would all wait for an idle link.
struct Requester<'a> {
    situation: &'a Situation<'a>,
    /// The error that all first levels together save for each bit a second.
    mean_slope: f32,
    requests: Requests,
    /// The requests for a step from one level to a higher one, each with the error that it saves for a bit.
    rises: SmallVec<[(TileRequest, f32); 16]>,
}

/// The worth of a saving for each bit, where that of `full` is worth 1.
fn worth(slope: f32, full: f32) -> f32 {
    (slope / full.max(f32::MIN_POSITIVE)).clamp(0.0, 1.0).powf(params().worth_power)
}

impl Requester<'_> {
    fn add(&mut self, item: &Item, stake: &Stake, ladder: &Ladder) -> Option<()> {
        let (params, it) = (params(), self.situation);
        let Attention { tile, seen, .. } = item.attention;
        let lasting = item.offers.nearest(item.level?)?;
        let is_passing = it.forecast.estimates[0].dwell < 0.5 && seen[2] < WELL_SEEN;
        if it.is_slow_device() && (!stake.is_shown || is_passing) {
            return None;
        }
        let request = |level, purpose, worth| TileRequest::new(tile, level, purpose, worth);
        if !stake.is_shown {
            let offer = item.offers.levels[lasting.index()]?;
            let saved = stake.lasting_weight * (stake.base_error - offer.error);
            let worth = worth(saved / offer.bitrate.max(1.0), self.mean_slope);
            self.requests.push(request(lasting, Purpose::Prefetch, params.prefetch_worth * worth));
            return None;
        }
        // A lower level's chain would only delay a slow device's decoding of the one that it needs.
        let floor = if it.forecast.is_device_bound { lasting } else { Level::Low };
        let lowest = item.offers.nearest(floor)?;
        let first = ladder.level.unwrap_or(lowest).max(lowest);
        let choice = |level: Level| ladder.choices[level.index()];
        let chain_bits = |level: Level| stake.chain_bits[level.index()];
        let is_ready = |&level: &Level| {
            choice(level).is_some() && chain_bits(level) < params.ready_share * chain_bits(first)
        };
        let mut lower = Level::ALL.into_iter().filter(|level| (lowest..first).contains(level));
        let cover = lower.rfind(is_ready).unwrap_or(first);

        let is_seen = seen[0] >= SEEN_NOW;
        let would_flicker = is_seen && it.forecast.is_resting() && chain_bits(cover) == 0.0;
        let gain = params.first_worth * if would_flicker { params.resting_worth } else { 1.0 };
        let base = Choice { error: stake.first_weight() * stake.base_error, ..Choice::default() };
        let worth = worth(gain * base.slope_to(choice(cover)?), self.mean_slope);
        let needed_after =
            if is_seen { TimeDelta::ZERO } else { needed_after(stake.weights, &it.forecast) };
        let enter =
            |level, worth| TileRequest { needed_after, ..request(level, Purpose::Enter, worth) };
        self.requests.push(enter(cover, worth));
        if cover > lowest && is_seen {
            self.requests.push(enter(lowest, params.rescue_worth * worth));
        }
        if lasting > cover {
            self.requests.push(request(lasting, Purpose::Continue, worth));
        }
        // What is left of a budget's bucket must keep the view covered.
        let last = if it.bucket_level < AMPLE_BUCKET / 2.0 { first } else { lasting };
        for (from, to, gain) in [(cover, first, 1.0), (first, last, params.late_rise)] {
            if to > from {
                let slope = gain * choice(from)?.slope_to(choice(to)?);
                self.rises.push((enter(to, MOST_FOR_RISE * worth), slope));
            }
        }
        Some(())
    }

    fn finish(mut self) -> Requests {
        let best = self.rises.iter().map(|&(_, slope)| slope).fold(0.0, f32::max);
        let (params, it) = (params(), self.situation);
        let most = if it.forecast.is_jumpy { params.rise_worth } else { params.calm_rise_worth };
        for (request, slope) in self.rises {
            let offset = deadline_offset(most * worth(slope, best));
            let deadline_offset = offset.max(request.deadline_offset);
            self.requests.push(TileRequest { deadline_offset, ..request });
        }
        self.requests
    }
}
