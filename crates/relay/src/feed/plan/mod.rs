//! Which tiles a viewer should get, at which levels, and how urgently.
//!
//! `predict` says where the view will point, `attention` what each tile then is to the viewer,
//! `offers` what each of its levels costs and gives, and `knapsack` which levels are worth their
//! bits. The result is a list of requests, the worthiest first, for the scheduler to serve.

mod attention;
mod knapsack;
mod offers;
pub mod params;
mod predict;

use std::sync::Arc;

use panorelay_proto::cache::Cache;
use panorelay_proto::quantity::{Rate, Time, TimeDelta};
use panorelay_proto::sphere::Tile;
use panorelay_proto::take::Take;
use panorelay_proto::unit::{Level, Track};
use panorelay_proto::windowed_min::WindowedMin;
use panorelay_proto::wire::{Limits, View};
use smallvec::SmallVec;

use self::attention::{Attention, TilePoints};
use self::knapsack::{Budget, Item};
use self::offers::Offers;
pub(super) use self::offers::pixel_rate;
use self::params::params;
use self::predict::Forecast;
pub(super) use self::predict::Predictor;

/// The view rests while it is slower than this.
const RESTING_DEG_S: f32 = 15.0;
/// A link whose bandwidth has changed by this factor counts as unsteady for this long.
const UNSTEADY_FOR: TimeDelta = TimeDelta::ms(20_000);
/// The period of a request that is not timed.
const ALWAYS: [TimeDelta; 2] = [TimeDelta::ZERO, TimeDelta(i64::MAX)];

/// What a request is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Purpose {
    /// To go on with the level that the tile is being sent at, up to the one named.
    Continue,
    /// To have the tile at this level, as soon as that is needed and can be done.
    Enter,
    /// To raise the tile to this level, with frames that have not been sent at a lower one.
    Improve,
    /// To keep the chain into this level short, in case the link falls.
    Insure,
}

/// One tile at one level that is worth sending.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) struct TileRequest {
    pub tile: Tile,
    pub level: Level,
    pub purpose: Purpose,
    /// Its units count as due this much later than they are: the less its worth, the later.
    pub deadline_offset: TimeDelta,
    /// From when until when it is needed, counted from the burst's arrival.
    pub period: [TimeDelta; 2],
}

/// What a plan is made from.
pub(super) struct Situation<'a> {
    pub now: Time,
    pub cache: &'a Cache,
    pub view: &'a View,
    pub forecast: Forecast,
    /// The rate at which units can be sent, and whether that has been measured.
    pub bandwidth: Rate,
    pub is_measured: bool,
}

/// The present choice, and what is remembered from one plan to the next.
#[derive(Debug)]
pub(super) struct Plan {
    /// In the order of their deadline offsets.
    pub requests: Vec<TileRequest>,
    /// About what the viewer would take of a link without limit.
    pub appetite: Rate,
    points: Arc<TilePoints>,
    attention: Vec<Attention>,
    /// The level chosen for each tile that matters.
    levels: Vec<(Tile, Option<Level>)>,
    /// The most tiles in the focus, and the field of view that this holds for.
    widest_focus: (usize, [u8; 2]),
    /// The level that the link affords the focus.
    focus: Level,
    /// The level that the focus had before it last rose, and until when that stays the urgent one.
    before_rise: (Level, Time),
    /// The least bandwidth over [`Params::rise_after`](params::Params) and over `trust_after`.
    lasting: WindowedMin<Rate>,
    trusted: WindowedMin<Rate>,
    unsteady_until: Time,
    fell_at: Time,
    recent: Rate,
}

impl Plan {
    pub fn new(now: Time, take: &Take) -> Self {
        Self {
            requests: Vec::new(),
            appetite: take.base_rate,
            points: TilePoints::shared(take.layout),
            attention: Vec::new(),
            levels: Vec::new(),
            widest_focus: (0, [0; 2]),
            focus: Level::Low,
            before_rise: (Level::Low, now),
            lasting: WindowedMin::new(params().rise_after),
            trusted: WindowedMin::new(params().trust_after),
            unsteady_until: now + UNSTEADY_FOR * 0.5,
            fell_at: now - UNSTEADY_FOR,
            recent: Rate::ZERO,
        }
    }

    /// The tracks that it has chosen. A tile that has none is named at the lowest level.
    pub fn tracks(&self) -> impl Iterator<Item = Track> {
        self.requests.iter().map(|request| Track::of(request.tile, request.level))
    }

    pub fn follow_gaze(&mut self, it: &Situation<'_>) {
        let (fov_deg, limits) = (it.view.fov_deg, it.view.limits);
        if self.widest_focus.0 == 0 || self.widest_focus.1 != fov_deg {
            self.widest_focus = (self.points.widest_focus(fov_deg), fov_deg);
        }
        self.points.attend(&it.forecast, fov_deg, &mut self.attention);
        let item = |attention: &Attention| Item {
            attention: *attention,
            offers: Offers::of(attention.tile, it.cache, limits),
            held: self.levels.iter().find(|held| held.0 == attention.tile).and_then(|held| held.1),
            level: None,
        };
        let mut items: SmallVec<[Item; 32]> = self.attention.iter().map(item).collect();
        if items.len() > limits.tiles() {
            items.sort_unstable_by(|a, b| b.claim().total_cmp(&a.claim()));
            items.truncate(limits.tiles());
        }
        let budget = self.budget(it, &items);
        self.choose_focus_level(it, &items, &budget);
        let is_resting = it.forecast.speed_deg_s < RESTING_DEG_S;
        knapsack::fill(&mut items, self.focus, budget, is_resting);

        self.levels.clear();
        self.levels.extend(items.iter().map(|item| (item.attention.tile, item.level)));
        self.requests.clear();
        for item in &items {
            self.request(it, item, &budget, is_resting);
        }
        self.requests.sort_unstable_by_key(|it| (it.deadline_offset, it.purpose, it.tile));
    }

    /// The baseline that ignores the gaze: every tile, at the one level that fits.
    pub fn cover_sphere(&mut self, it: &Situation<'_>) {
        let take = it.cache.take();
        let fits = |level: &Level| take.base_rate + take.level_rates[level.index()] < it.bandwidth;
        self.appetite = take.base_rate + take.level_rates[Level::Top.index()];
        self.requests.clear();
        if let Some(level) = Level::ALL.into_iter().rfind(fits) {
            for tile in take.layout.tiles() {
                self.push(tile, level, Purpose::Enter, 1.0, ALWAYS);
            }
        }
    }

    /// What is left for tiles. Every tile in view has the decoding of its lowest level set aside,
    /// so that a slow device lowers levels before it leaves tiles out.
    fn budget(&mut self, it: &Situation<'_>, items: &[Item]) -> Budget {
        if it.is_measured {
            self.lasting.push(it.now, it.bandwidth);
            let before = self.trusted.get().unwrap_or(it.bandwidth);
            if before > it.bandwidth * 1.2 || self.recent > it.bandwidth * 1.25 {
                self.fell_at = it.now;
            }
            self.recent = it.bandwidth;
            self.trusted.push(it.now, it.bandwidth);
            if before.max(it.bandwidth) > before.min(it.bandwidth) * params().x_unsteady as f64
                || before > it.bandwidth * 1.2
            {
                self.unsteady_until = it.now + UNSTEADY_FOR;
            }
        }
        let in_view = items.iter().filter(|item| item.seen() >= params().least_chance);
        let lowest = in_view.filter_map(|item| item.offers.nearest(Level::Low));
        let decoding = lowest.map(|(_, offer)| offer.pixel_rate).sum::<f32>()
            + pixel_rate(Track::BASE, it.cache);
        let bitrate = |track| it.cache.catalog().track(track).bitrate.0 as f32;
        Budget {
            bandwidth: it.bandwidth.0 as f32,
            trusted_bandwidth: self.trusted.get().map_or(0.0, |rate| rate.0 as f32),
            has_fallen: it.now - self.fell_at < params().x_calm,
            bitrate: bitrate(Track::BASE) + bitrate(Track::SOUND),
            spare_pixel_rate: match it.view.limits.pixel_rate {
                0 => f32::INFINITY,
                limit => limit as f32 - decoding,
            },
            insurance: if it.now < self.unsteady_until { params().x_insure } else { 0.0 },
        }
    }

    /// Finds the highest level that the focus can keep wherever it turns. Following the number of
    /// tiles that happen to be in it would change every tile's level in mid-turn.
    fn choose_focus_level(&mut self, it: &Situation<'_>, items: &[Item], budget: &Budget) {
        let (params, catalog) = (params(), it.cache.catalog());
        let Limits { decoders, .. } = it.view.limits;
        let tiles = self.widest_focus.0.min(it.view.limits.tiles()) as f32;
        let widest = |of: &dyn Fn(Track) -> f32, level| {
            let horizon = self.points.horizon.iter().map(|&tile| of(Track::of(tile, level)));
            tiles * horizon.sum::<f32>() / self.points.horizon.len() as f32
        };
        let bitrate = |level| widest(&|track| catalog.track(track).bitrate.0 as f32, level);
        let decoding = |level| widest(&|track| pixel_rate(track, it.cache), level);
        let present = |level| {
            let cost = |item: &Item| item.offers.nearest(level).map_or(0.0, |(_, it)| it.bitrate);
            items.iter().filter(|item| item.attention.look[0] >= 0.5).map(cost).sum::<f32>()
        };
        let lasting = self.lasting.get().map_or(budget.bandwidth, |rate| rate.0 as f32);
        let fits = |&level: &Level| {
            let (bandwidth, slack) = match level <= self.focus {
                true => (budget.bandwidth, params.x_fh),
                false => (lasting, 0.0),
            };
            (if params.x_nom > 0.0 {
                (it.cache.take().base_rate + it.cache.take().tile_rate(level) * tiles as f64).0
                    as f32
                    <= bandwidth * (params.x_nom + slack)
            } else {
                budget.bitrate + bitrate(level) <= bandwidth * (params.focus_fill + slack)
            }) && budget.bitrate + present(level) <= bandwidth * (params.x_present + slack)
                && (it.view.limits.pixel_rate == 0
                    || decoding(level) - decoding(Level::Low)
                        <= budget.spare_pixel_rate * (params.focus_fill + slack))
        };
        let level = Level::ALL[1..].iter().copied().rfind(fits).unwrap_or(Level::Low);
        let most = if decoders == 1 { 0.0 } else { 2.0 * bitrate(Level::Top) };
        self.appetite = Rate((budget.bitrate + most) as i64);
        if level > self.focus && !self.levels.is_empty() {
            let (before, until) = self.before_rise;
            let settled = if it.now < until { before.min(self.focus) } else { self.focus };
            self.before_rise = (settled, it.now + params.x_urgent);
        }
        self.focus = level;
    }

    /// Turns a tile's level into requests, each with the worth of what it adds.
    fn request(&mut self, it: &Situation<'_>, item: &Item, budget: &Budget, is_resting: bool) {
        let (params, Attention { tile, look, share, .. }) = (params(), item.attention);
        let Some((lowest, _)) = item.offers.nearest(Level::Low) else { return };
        let (level_before, until) = self.before_rise;
        let urgent = if it.now < until { level_before.min(self.focus) } else { self.focus };
        let most_look = item.look().max(look[0]);
        // A tile that is leaving the focus keeps its level until it has left.
        let is_leaving = look[0] >= params.x_ready && look[0] > item.look() && !is_resting;
        let level = if is_leaving { item.level.max(Some(urgent)) } else { item.level };
        let Some((level, _)) = level.and_then(|level| item.offers.nearest(level)) else { return };
        if most_look >= params.least_chance / 2.0 {
            let urgent = item.offers.nearest(level.min(urgent)).map_or(level, |(level, _)| level);
            self.push(
                tile,
                urgent,
                Purpose::Enter,
                most_look * (1.0 - params.x_tie + params.x_tie * item.share().sqrt()),
                period(look, &it.forecast),
            );
        }
        let Some(level) = item.level else { return };
        let view = share[0].max(share[1]) * params.view_weight;
        if item.seen() >= params.least_chance / 2.0 {
            let rest = if is_resting { params.rest_weight } else { 1.0 };
            self.push(tile, level, Purpose::Continue, view * rest, ALWAYS);
            self.push(tile, lowest, Purpose::Enter, view * 0.9, ALWAYS);
            if level > lowest && budget.insurance > 0.0 {
                self.push(tile, lowest, Purpose::Insure, (look[1] + view) * params.x_iw, ALWAYS);
            }
        }
        if level > urgent && look[0] >= 0.5 && urgent == self.focus && params.x_dup > 0.0 {
            // Without this, the urgent level would be sent beside the higher one.
            self.push(tile, level, Purpose::Continue, most_look * params.x_dup, ALWAYS);
        }
        if level > urgent && level <= self.focus && item.look() >= 0.5 {
            self.push(tile, level, Purpose::Improve, params.x_rise, ALWAYS);
            return;
        }
        let purpose = if level > urgent || item.look() < params.least_chance {
            Purpose::Improve
        } else {
            Purpose::Enter
        };
        self.push(
            tile,
            level,
            purpose,
            (item.look() + item.share() * params.view_weight) * params.x_idle,
            ALWAYS,
        );
    }

    /// Adds a request whose `worth` is 1 for a tile that is surely looked at. Ranking by deadline
    /// less the logarithm of worth is the apparent tardiness cost rule (Vepsalainen and Morton, 1987).
    fn push(
        &mut self,
        tile: Tile,
        level: Level,
        purpose: Purpose,
        worth: f32,
        period: [TimeDelta; 2],
    ) {
        let deadline_offset = params().patience * f64::from(-worth.clamp(1e-6, 1.0).log2());
        self.requests.push(TileRequest { tile, level, purpose, deadline_offset, period });
    }
}

/// From when until when a tile is likely enough to be looked at, given the chance at each moment.
fn period(look: [f32; 3], forecast: &Forecast) -> [TimeDelta; 2] {
    let enough = params().x_ready * look.into_iter().fold(0.0, f32::max);
    let crossing = |before: usize| {
        let [from_s, to_s] = [before, before + 1].map(|it| forecast.estimates[it].after_s);
        let part = (enough - look[before]) / (look[before + 1] - look[before]);
        TimeDelta::secs(f64::from(from_s + (to_s - from_s) * part))
    };
    let from = look.iter().position(|&it| it >= enough).and_then(|first| first.checked_sub(1));
    let until = look.iter().rposition(|&it| it >= enough).filter(|&last| last + 1 < look.len());
    [from.map_or(ALWAYS[0], crossing), until.map_or(ALWAYS[1], crossing)]
}
