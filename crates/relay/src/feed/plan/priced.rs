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
use super::request::{Purpose, Requests, TileRequest, WELL_SEEN, needed_after};
use super::situation::Situation;

panorelay_proto::params! {
    /// What real pictures' tiles are worth. `journal/pricing-tiles.md` has the measurements behind them.
    "prices" {
        /// What the focus's error counts for, beside the whole viewport's.
        focus: f32 = 1.2,
        /// What the viewport's error counts for while the view is too fast for detail.
        blurred: f32 = 0.3,
        /// What the view a second or two from now counts for, beside each moment of the forecast.
        later: f32 = 0.4,
        /// The same for wherever a jumpy viewer may turn next.
        jump: f32 = 1.2,
        /// The same for a place that other viewers are turning to.
        target: f32 = 6.0,
        /// How many times the base's excess error counts in view. It is seen as a hole, and not as softness.
        hole: f32 = 2.0,
        /// What the forecast's spreads are multiplied by. An error that is a hundred times the others
        /// would otherwise draw bytes to its farthest tails.
        spread: f32 = 0.7,
        /// With this much of it expected in the viewport, a tile is sent in every frame.
        least_seen: f32 = 0.01,
        /// The share of a track's bytes that keeps its chain short.
        prefetch_share: f32 = 0.6,
        /// How soon a chain into a lasting level must pay off, in seconds.
        payoff_s: f32 = 0.5,
        /// The least share of that time which a tile that the view is leaving still has.
        leaving: f32 = 0.4,
        /// How many times the loss of a level counts.
        fall: f32 = 1.4,
        /// The same in a resting view, where it would catch the eye.
        resting_fall: f32 = 5.0,
        /// No bit is sent that saves a smaller share of the error than this times its share of the link.
        least_gain: f32 = 0.4,
        /// How much of a link lasting levels may fill. The rest is for chains, and for the peaks of keyframes.
        fill: f32 = 0.75,
        /// `fill` for a link that has lately fallen.
        unsteady_fill: f32 = 0.65,
        /// How much fuller it may get before a tile loses a level.
        keep: f32 = 0.1,
        /// How much of it the lowest level of the tiles in view may fill.
        cover_fill: f32 = 0.9,
        /// How long a bandwidth must last before a moving view counts on it. A resting one waits for
        /// `planner.trust_after`, since a level that came and went would catch the eye.
        trust_after: TimeDelta = TimeDelta::ms(400),
        /// Trial.
        rest_trust: f32 = 1.0,
        /// Trial.
        rest_fill: f32 = 1.0,
        /// Trial.
        rest_worth: f32 = 1.0,
        /// Trial.
        rest_deg_s: f32 = 12.0,
        /// Trial.
        b0: f32 = 0.5,
        /// Trial.
        a0: f32 = 0.3,
        /// Trial.
        low_first: f32 = 0.0,
        /// Trial.
        burst_s: f32 = 0.0,
        /// Trial.
        flow: f32 = 1.0,
        /// The share of a budget that lasting levels may take while its bucket is empty.
        empty_fill: f32 = 0.65,
        /// The same while it is full.
        full_fill: f32 = 1.25,
        /// How many times a budget the first levels may take while its bucket is full.
        full_burst: f32 = 3.0,
        /// How soon the chains into the first levels must have arrived, in seconds.
        first_s: f32 = 0.27,
        /// A request's worth is its saving for each bit, over that of the whole view, to this power.
        worth_power: f32 = 0.6,
        /// That saving is multiplied by this for a first level.
        first_worth: f32 = 1.2,
        /// The same for the step from there to the lasting level.
        rise_worth: f32 = 1.0,
        /// What a tile out of view is worth, beside one in view that saves as much.
        prefetch_worth: f32 = 0.4,
        /// What the lowest level is worth for frames that the first has no room for, beside the first.
        rescue_worth: f32 = 0.4,
        /// The share of the link that the whole focus would have at the level whose keyframes go ahead.
        focus_fill: f32 = 0.5,
        /// An idle link carries the keyframes that are at least this likely to be needed.
        keyframe_chance: f32 = 0.25,
    }
}

/// A tile with this much of itself in the viewport is needed at once.
const SEEN_NOW: f32 = 0.04;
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
        // What is on the screen first has mostly been sent already.
        let forecast = params.a0 * weights[0] + weights[1] + weights[2];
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
        let (lasting_weight, base_error) = (forecast + beyond, lowest + excess);
        Self { weights, lasting_weight, is_shown, base_error, chain_bits }
    }

    /// What its error counts for until a turn is over.
    fn first_weight(&self) -> f32 {
        params().b0 * self.weights[0] + self.weights[1] + self.weights[2]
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
        let fill = if link.is_unsteady { params.unsteady_fill } else { params.fill };
        // The bucket's level corrects for what chains and keyframes really take of a budget.
        let allowed =
            mean * (params.empty_fill + (params.full_fill - params.empty_fill) * it.bucket_level);
        let is_still = it.forecast.speed_deg_s < params.rest_deg_s;
        let trusted = match is_still {
            true => {
                (link.lasting[0] + (link.lasting[1] - link.lasting[0]) * params.rest_trust)
                    * params.rest_fill
            }
            false => link.lasting[0],
        };
        let keep = (bandwidth * (fill + params.keep)).min(allowed * (1.0 + params.keep));
        Self {
            rise: (trusted * fill).min(allowed).min(cap * planner().share_fill),
            keep: keep.min(cap * planner().share_keep),
            cover: (budget.peak * params.cover_fill).min(allowed.max(mean)),
        }
    }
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
    let held = item.held.and_then(|level| item.offers.levels[level.index()]);
    let [now, _, last] = stake.weights.map(|weight| weight + 1e-6);
    let payoff_s = params.payoff_s * (last / now).clamp(params.leaving, 1.0);
    let lowest = item.offers.nearest(Level::Low);
    let choices = Level::ALL.map(|level| {
        let offer = item.offers.levels[level.index()]?;
        let error = match held.filter(|_| Some(level) < item.held) {
            // However plain its fall, a level stays far better than the base.
            Some(held) => (held.error + (offer.error - held.error) * fall)
                .min(offer.error.midpoint(stake.base_error)),
            None => offer.error,
        };
        let load = offer.bitrate * if stake.is_shown { 1.0 } else { params.prefetch_share };
        let room = match Some(level) {
            level if level == lowest && stake.is_shown => rooms.cover,
            level if level <= item.held => rooms.keep,
            _ => rooms.rise,
        };
        let cost = load + stake.chain_bits[level.index()] / payoff_s;
        let peak = if params.burst_s > 0.0 && stake.is_shown {
            params.burst_s * offer.bitrate * now.min(1.0)
        } else {
            0.0
        };
        Some(Choice { error: stake.lasting_weight * error, cost, load: load + peak, room })
    });
    Ladder::new(stake.lasting_weight * stake.base_error, choices)
}

/// A tile's choices up to its lasting level, each with the rate that would bring its chain in time.
fn first_ladder(item: &Item, stake: &Stake, room: f32) -> Ladder {
    let choices = Level::ALL.map(|level| {
        let offer = item.offers.levels[level.index()]?;
        let load =
            offer.bitrate * params().flow + stake.chain_bits[level.index()] / params().first_s;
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
    let mut requester = Requester {
        situation: it,
        mean_slope,
        requests: Requests::new(),
        is_unsteady: budget.link.is_unsteady,
    };
    for ((item, stake), ladder) in items.iter().zip(stakes).zip(&ladders) {
        requester.add(item, stake, ladder);
    }
    requester.requests
}

struct Requester<'a> {
    situation: &'a Situation<'a>,
    /// The error that all first levels together save for each bit a second.
    mean_slope: f32,
    is_unsteady: bool,
    requests: Requests,
}

impl Requester<'_> {
    fn worth(&self, slope: f32) -> f32 {
        let ratio = slope.max(0.0) / self.mean_slope.max(f32::MIN_POSITIVE);
        ratio.min(1.0).powf(params().worth_power)
    }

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
            let worth = params.prefetch_worth * self.worth(saved / offer.bitrate.max(1.0));
            self.requests.push(request(lasting, Purpose::Prefetch, worth));
            return None;
        }
        // A lower level's chain would only delay a slow device's decoding of the one that it needs.
        let floor = if it.forecast.is_device_bound { lasting } else { Level::Low };
        let lowest = item.offers.nearest(floor)?;
        let first = ladder.level.unwrap_or(lowest).max(lowest);
        let choice = ladder.choices[first.index()]?;
        let base = Choice { error: stake.first_weight() * stake.base_error, ..Choice::default() };
        let is_seen = seen[0] >= SEEN_NOW;
        let rest = if is_seen && it.forecast.is_resting() && stake.chain_bits[first.index()] == 0.0
        {
            params.rest_worth
        } else {
            1.0
        };
        let worth = self.worth(rest * params.first_worth * base.slope_to(choice));
        let needed_after =
            if is_seen { TimeDelta::ZERO } else { needed_after(stake.weights, &it.forecast) };
        let enter =
            |level, worth| TileRequest { needed_after, ..request(level, Purpose::Enter, worth) };
        self.requests.push(enter(first, worth));
        if lasting > first {
            let slope = choice.slope_to(ladder.choices[lasting.index()]?);
            let rise = self.worth(params.rise_worth * slope).min(MOST_FOR_RISE * worth);
            self.requests.push(request(lasting, Purpose::Continue, worth));
            self.requests.push(enter(lasting, rise));
        }
        if first > lowest && is_seen {
            self.requests.push(enter(lowest, params.rescue_worth * worth));
            if self.is_unsteady && params.low_first > 0.0 {
                self.requests.push(request(lowest, Purpose::Prefetch, params.low_first * worth));
            }
        }
        Some(())
    }
}
