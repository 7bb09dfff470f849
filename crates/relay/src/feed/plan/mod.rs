//! Which tiles a viewer should get, at which levels, and how urgently.
//!
//! `predict` says where the view will point, `attention` what each tile then is to the viewer,
//! `offers` what each of its levels costs and gives, `link` what bandwidth can be counted on, and
//! `knapsack` which levels are worth their bits. `request` turns those into work for the scheduler.

mod attention;
mod common_target;
mod knapsack;
mod link;
mod offers;
pub mod params;
mod precedence;
mod predict;
mod request;
mod situation;
mod slow_decoder;

use std::sync::Arc;

use panorelay_proto::prefetch::prefetch;
use panorelay_proto::sphere::Tile;
use panorelay_proto::take::Take;
use panorelay_proto::unit::{Level, Track};
use panorelay_proto::units::{Rate, Time, TimeDelta};
use panorelay_proto::wire::View;
use smallvec::SmallVec;

use self::attention::TilePoints;
pub use self::common_target::CommonTarget;
use self::knapsack::{Budget, Item};
use self::link::{Bandwidth, LinkHistory};
pub(super) use self::offers::pixel_rate;
use self::offers::{ErrorModel, Offer, Offers};
use self::params::params;
use self::precedence::GRAZED;
pub(super) use self::precedence::Precedence;
use self::predict::Forecast;
pub(super) use self::predict::Predictor;
pub(super) use self::request::{Purpose, TileRequest};
pub(super) use self::situation::Situation;

/// A plan is kept while the forecast stays the same and the bandwidth within this share, but for no
/// longer than this. It would cost as much as a burst to make one for each.
const SAME_BANDWIDTH: f64 = 0.05;
const LONGEST_KEPT: TimeDelta = TimeDelta::ms(150);
/// For each tile of the focus, this many others are counted at the lowest level, for the viewport.
const SURROUND: f32 = 1.0 / 3.0;
/// About what a small unit takes on the wire beside its own bytes.
const UNIT_HEADER_BYTES: usize = 16;
/// Weighing and ranking a tile takes as long as so many steps along a chain.
const ITEM_STEPS: u64 = 60;

/// The present choice, and what is remembered from one plan to the next.
#[derive(Debug)]
pub(super) struct Plan {
    /// In the order of their deadline offsets.
    pub requests: Vec<TileRequest>,
    pub precedence: Precedence,
    /// About what the viewer would take of a link without limit.
    pub appetite: Rate,
    /// The work of planning that has yet to be counted.
    pub steps: u64,
    /// When it was made, and for which forecast and bandwidth.
    made: Option<(Time, Forecast, Rate)>,
    points: Arc<TilePoints>,
    /// A field of view, and the most tiles that its focus has.
    widest_focus: Option<([u8; 2], usize)>,
    link: LinkHistory,
    /// The tiles that were given a level.
    levels: Vec<(Tile, Level)>,
    /// The level that the link affords the whole focus.
    focus: Level,
    /// The level that the focus had before it last rose, and until when that is still sent first.
    before_rise: (Level, Time),
}

impl Plan {
    pub fn new(now: Time, take: &Take) -> Self {
        Self {
            requests: Vec::new(),
            precedence: Precedence::default(),
            appetite: take.base_rate,
            steps: 0,
            made: None,
            points: TilePoints::shared(take.layout),
            widest_focus: None,
            link: LinkHistory::new(now, take.base_rate + take.level_rates[Level::Top.index()]),
            levels: Vec::new(),
            focus: Level::Low,
            before_rise: (Level::Low, now),
        }
    }

    /// The tiles that it has given a level.
    pub fn tiles(&self) -> impl Iterator<Item = Tile> {
        self.levels.iter().map(|&(tile, _)| tile)
    }

    /// Asks the processor for what a burst reads of it.
    pub fn prefetch(&self) {
        prefetch(&self.requests[..]);
        prefetch(&self.levels[..]);
    }

    /// The tracks that it asks for, some of them more than once.
    pub fn tracks(&self) -> impl Iterator<Item = Track> {
        self.requests.iter().map(|request| Track::of(request.tile, request.level))
    }

    /// Plans for a viewer's gaze, unless the last plan still holds.
    pub fn follow_gaze(&mut self, it: &Situation<'_>) {
        let steady = it.bandwidth.min(it.cap * f64::from(params().share_fill));
        if self.made.is_some_and(|(at, forecast, bandwidth)| {
            it.now - at < LONGEST_KEPT
                && it.forecast.is_like(&forecast)
                && (steady - bandwidth).0.abs() <= (bandwidth * SAME_BANDWIDTH).0
        }) {
            return;
        }
        let mut link = self.link.observe(it.now, steady, it.is_measured);
        link.present = it.bandwidth.min(it.cap * f64::from(params().share_keep)).0 as f32;
        let decodable = slow_decoder::highest_level(it.view, &self.points, it.cache);
        let mut items = self.items(it, decodable);
        self.steps += ITEM_STEPS * items.len() as u64;
        let budget = budget(it, link);
        let is_tight = self.choose_focus_level(it, &budget, decodable);
        knapsack::fill(&mut items, self.focus, budget);
        if it.forecast.is_resting() {
            knapsack::favour_focus(&mut items, it);
        }
        self.precedence = Precedence::new(&items, it);
        self.levels.clear();
        self.levels.extend(items.iter().filter_map(|it| Some((it.attention.tile, it.level?))));

        let urgent = self.urgent_level(it.now);
        let is_tight = is_tight && urgent == self.focus;
        let context =
            request::Context { situation: it, urgent, is_tight, is_unsteady: link.is_unsteady };
        self.requests.clear();
        for item in &items {
            request::add(item, &context, &mut self.requests);
        }
        self.requests.sort_unstable_by_key(|request| (request.deadline_offset, request.purpose));
        self.made = Some((it.now, it.forecast, steady));
    }

    /// The baseline that ignores the gaze: every tile, at the one level that fits.
    pub fn cover_sphere(&mut self, it: &Situation<'_>) {
        let take = it.cache.take();
        let fits = |level: &Level| {
            take.base_rate + take.level_rates[level.index()] < it.bandwidth.min(it.cap)
        };
        self.appetite = take.base_rate + take.level_rates[Level::Top.index()];
        self.requests.clear();
        if let Some(level) = Level::ALL.into_iter().rfind(fits) {
            let request = |tile| TileRequest::new(tile, level, Purpose::Enter, 0.25);
            self.requests.extend(take.layout.tiles().map(request));
        }
    }

    /// The tiles that matter, but no more of them than the viewer has decoders for.
    fn items(&self, it: &Situation<'_>, decodable: Level) -> SmallVec<[Item; 32]> {
        let (limits, model) = (it.view.limits, ErrorModel::of(it.cache.take()));
        let mut items: SmallVec<[Item; 32]> = SmallVec::new();
        let later = (it.weights().later > 0.0).then(|| it.forecast.later());
        for attention in self.points.attend(&it.forecast, it.view.fov_deg, later) {
            let held = self.levels.iter().find(|&&(tile, _)| tile == attention.tile).map(|it| it.1);
            let mut offers = Offers::of(attention.tile, it.cache, model, limits, decodable);
            offers.limit_keyframes(held, |level| it.largest_keyframe(attention.tile, level));
            items.push(Item { attention, offers, held, level: None });
        }
        if items.len() > limits.tiles() {
            items.sort_unstable_by(|a, b| b.claim().total_cmp(&a.claim()));
            // A tile that is out of view is only prefetched, which takes no decoder. But it would
            // outshine a resting focus that lacks one.
            let is_focus_short = it.forecast.is_resting()
                && !it.has_errors()
                && items[limits.tiles()..]
                    .iter()
                    .any(|it| it.attention.look[0] >= GRAZED && it.is_in_view());
            let prefetches = limits.tiles() > 0 && !is_focus_short;
            let mut places = 0..limits.tiles();
            items.retain(|it| places.next().is_some() || (!it.is_in_view() && prefetches));
        }
        items
    }

    /// Finds the highest level that the whole focus can keep wherever it turns. To follow the number
    /// of tiles that happen to be in it would change every tile's level in mid-turn.
    /// Returns whether that level leaves too little of the link for the chains of a turn.
    fn choose_focus_level(
        &mut self,
        it: &Situation<'_>,
        budget: &Budget,
        decodable: Level,
    ) -> bool {
        let (params, View { fov_deg, limits, .. }) = (params(), *it.view);
        let tiles = match self.widest_focus {
            Some((fov, tiles)) if fov == fov_deg => tiles,
            _ => self.widest_focus.insert((fov_deg, self.points.widest_focus(fov_deg))).1,
        };
        let tiles = tiles.min(limits.tiles()) as f32;
        let typical =
            Level::ALL.map(|level| offers::mean(self.points.like_horizon(), level, it.cache));
        let low = typical[Level::Low.index()];
        let Budget { link, weights, .. } = *budget;
        let bitrate =
            |offer: Offer| budget.bitrate + tiles * (offer.bitrate + SURROUND * low.bitrate);
        let fits = |&level: &Level| {
            let offer = typical[level.index()];
            let (bandwidth, hysteresis) = match level <= self.focus {
                true => (link.present, params.hysteresis),
                false => (link.lasting, 0.0),
            };
            // The estimate of a bandwidth is far steadier than the load of a turn.
            level <= weights.highest_focus.min(decodable)
                && bitrate(offer) <= bandwidth * (weights.focus_fill + hysteresis / 5.0)
        };
        let level = [Level::Middle, Level::Top].into_iter().rfind(fits).unwrap_or(Level::Low);
        if level > self.focus && self.made.is_some() {
            self.before_rise = (self.urgent_level(it.now), it.now + params.rise_takes);
        }
        self.focus = level;
        let most = 2.0 * tiles * typical[Level::Top.index()].bitrate;
        self.appetite = Rate((budget.bitrate + most) as i64);
        let offer = typical[level.index()];
        let entering = tiles * params.entry_rate * offer.keyframe_bits;
        weights.prefers_cover || bitrate(offer) + entering > link.present * weights.focus_fill
    }

    /// The focus's level, or the one before while a rise has yet to prove lasting.
    fn urgent_level(&self, now: Time) -> Level {
        let (before, until) = self.before_rise;
        if now < until { before.min(self.focus) } else { self.focus }
    }
}

/// What is left for tiles.
fn budget(it: &Situation<'_>, link: Bandwidth) -> Budget {
    let bitrate = |track| it.cache.catalog().track(track).bitrate.0 as f32;
    Budget {
        link,
        weights: it.weights(),
        peak: it.bandwidth.min(it.cap).0 as f32,
        is_resting: it.forecast.is_resting(),
        header_bitrate: Rate::of(UNIT_HEADER_BYTES, it.cache.take().frame_interval()).0 as f32,
        bitrate: bitrate(Track::BASE) + bitrate(Track::SOUND),
    }
}

#[cfg(test)]
mod tests;
