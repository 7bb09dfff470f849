//! What the scheduler is asked to send for each tile, and how urgently.
//!
//! A request's units are ranked by their deadline less the logarithm of its worth. That is the
//! apparent tardiness cost rule (Vepsalainen and Morton, 1987).

use panorelay_proto::sphere::Tile;
use panorelay_proto::unit::{Level, Track, USUAL_CHAIN_FRAMES, UnitId};
use panorelay_proto::units::TimeDelta;
use smallvec::SmallVec;

use super::attention::{Attention, TilePoints, is_narrow};
use super::gaze::Forecast;
use super::knapsack::Item;
use super::link::Bandwidth;
use super::offers::is_usable;
use super::params::params;
use super::situation::Situation;

/// With this share of itself in the viewport, a tile has its full worth as cover. Its share of the
/// viewport does not count, since a small tile takes as small a share of the link.
pub const WELL_SEEN: f32 = 0.25;

/// A plan's requests while they are gathered. They are on the stack, so that a new plan allocates only once.
pub type Requests = SmallVec<[TileRequest; 64]>;

/// What a request is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Purpose {
    /// To go on with the level that the tile is being sent at, up to the one named.
    Continue,
    /// To have the tile at this level, as soon as that is needed and can be done.
    Enter,
    /// To raise the tile to this level, with frames that have not been sent at a lower one.
    Improve,
    /// To keep the chain into this level short, in case the view turns or the link falls.
    Prefetch,
}

/// One tile at one level that is worth sending.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct TileRequest {
    pub tile: Tile,
    pub level: Level,
    pub purpose: Purpose,
    /// Its units count as due this much later than they are: the less its worth, the later.
    pub deadline_offset: TimeDelta,
    /// How long after the burst's arrival it is first needed.
    pub needed_after: TimeDelta,
    /// How long after the burst's arrival it is last needed, if the view is leaving it.
    pub needed_until: Option<TimeDelta>,
}

impl TileRequest {
    /// A request for every frame. Its `worth` is 1 for a tile that is surely looked at.
    pub fn new(tile: Tile, level: Level, purpose: Purpose, worth: f32) -> Self {
        Self {
            tile,
            level,
            purpose,
            deadline_offset: deadline_offset(worth),
            needed_after: TimeDelta::ZERO,
            needed_until: None,
        }
    }
}

/// How much later than they are units of this worth count as due. A slight doubt counts for little,
/// since the focus is soft if any one of its likely tiles is lacking.
pub fn deadline_offset(worth: f32) -> TimeDelta {
    let halvings = -worth.clamp(1e-6, 1.0).log2();
    params().offset_per_halving * f64::from(halvings * (halvings / 2.0).min(1.0))
}

/// What the requests of all tiles have in common.
pub struct Context<'a> {
    pub situation: &'a Situation<'a>,
    /// The level at which a tile that is looked at goes before all else.
    pub urgent: Level,
    /// The level that such a tile would have after a deep fall of the link.
    pub fallback: Level,
    pub link: Bandwidth,
}

/// Adds a tile's requests: for the focus, for the viewport, and for whatever it gets beyond those.
pub fn add(item: &Item, context: &Context<'_>, requests: &mut Requests) {
    let (params, it) = (params(), context.situation);
    let Attention { tile, share, seen, .. } = item.attention;
    let Some(level) = item.level.and_then(|level| item.offers.nearest(level)) else { return };
    let request = |level, purpose, worth| TileRequest::new(tile, level, purpose, worth);
    // The base is only a blur anyway to a view that is passing through.
    let dwell = it.forecast.estimates[0].dwell.max(0.1);
    if it.is_slow_device() && (!item.is_in_view() || dwell < 0.5 && seen[2] < WELL_SEEN) {
        return;
    }
    if !item.is_in_view() {
        let worth = share[2] * params.optional_worth / 2.0;
        return requests.push(request(level, Purpose::Prefetch, worth));
    }
    let optional = share[0].max(share[1]) * params.optional_worth;
    let least = if is_narrow(it.view.fov_deg) { params.narrow_cover_worth } else { 0.0 };
    let is_fine = it.cache.take().layout.tile_count() >= params.fine_tiles;
    let usual = if is_fine { params.fine_cover_worth } else { params.cover_worth };
    let cover = usual.max(least) * (item.seen() / WELL_SEEN).min(1.0) * dwell;
    let is_served = add_for_focus(item, level, context, requests) >= cover.max(f32::MIN_POSITIVE);

    // A lower level's chain would only delay a slow device's decoding of the one that it needs.
    let floor = if it.forecast.is_device_bound { level } else { Level::Low };
    let lowest = item.offers.nearest(floor).unwrap_or(level);
    let first = if context.link.is_unsteady { lowest } else { quickest(item, level, it) };
    if level > lowest && !is_served {
        requests.push(request(level, Purpose::Continue, cover));
    }
    if level > first || !is_served {
        requests.push(request(first, Purpose::Enter, cover));
    }
    if level > first && !is_served {
        requests.push(request(level, Purpose::Improve, optional));
    }
    if let Some(fallback) = fallback(item, context).filter(|it| (floor..level).contains(it)) {
        requests.push(request(fallback, Purpose::Prefetch, optional));
    }
}

/// The level whose chain is kept short in case the link falls, if any. A keyframe that lasts long is
/// sent ahead anyway, and the rest of its chain is small.
fn fallback(item: &Item, context: &Context<'_>) -> Option<Level> {
    let (it, link) = (context.situation, context.link);
    let is_looked_at = item.look() >= params().ready_share && !it.is_slow_device();
    if !(if is_looked_at { link.may_fall } else { link.is_unsteady }) {
        return None;
    }
    let level = item.offers.nearest(if is_looked_at { context.fallback } else { Level::Low })?;
    let [last, next] = it.cache.keyframes(Track::of(item.attention.tile, level));
    (next - last <= USUAL_CHAIN_FRAMES).then_some(level)
}

/// Adds the requests for as long as a tile may be looked at. Returns their worth if they ask for
/// every frame at its planned `level`, and otherwise 0.
fn add_for_focus(item: &Item, level: Level, context: &Context<'_>, requests: &mut Requests) -> f32 {
    let (Attention { tile, look, share, .. }, forecast) =
        (item.attention, &context.situation.forecast);
    // What lies farthest ahead can wait for a later plan, unless the view is rushing there.
    let soon = forecast.estimates[1];
    let ahead = look[1].max(look[2] * (1.0 - soon.dwell / 2.0));
    // The focus is as sharp as its softest part, so a tile's size only settles ties.
    let worth = look[0].max(ahead) * (1.0 - params().least_chance * (1.0 - share[1]));
    if worth < params().least_chance / 2.0 {
        return 0.0;
    }
    let is_leaving = ahead < look[0] / 2.0;
    let needed_until = is_leaving.then(|| TimeDelta::secs(f64::from(soon.after_s / 2.0)));
    let needed_after = needed_after(look, forecast);
    let request = |level, purpose| TileRequest {
        needed_until,
        ..TileRequest::new(tile, level, purpose, worth)
    };
    let urgent = item.offers.nearest(level.min(context.urgent)).unwrap_or(level);
    if level > urgent {
        // A higher level that is being sent takes its place.
        requests.push(request(level, Purpose::Continue));
    }
    requests.push(TileRequest { needed_after, ..request(urgent, Purpose::Enter) });
    if level == urgent && needed_after == TimeDelta::ZERO && !is_leaving { worth } else { 0.0 }
}

/// Adds requests for the chains into a place that the view may turn to, as others are doing.
pub fn add_target(points: &TilePoints, context: &Context<'_>, requests: &mut Requests) {
    let (it, level) = (context.situation, context.urgent);
    let Some(target) = it.forecast.target.filter(|_| it.view.limits.tiles() > 0) else { return };
    for (tile, look) in points.around(target, it.view.fov_deg) {
        if look > params().ready_share && is_usable(Track::of(tile, level), it) {
            let mut request =
                TileRequest::new(tile, level, Purpose::Prefetch, look * target.chance);
            // The present focus will be left, so its newest frames count for less than they seem to.
            request.deadline_offset -= params().offset_per_halving;
            requests.push(request);
        }
    }
}

/// The highest level up to `most` whose chain is quick to send, or else the one with the shortest.
/// Any level is far better than the base, and the next only somewhat better.
fn quickest(item: &Item, most: Level, it: &Situation<'_>) -> Level {
    let (frame, quick) =
        (it.cache.newest().unwrap_or(0), it.bandwidth.bytes_in(params().quick_entry));
    let entry_bytes = |&level: &Level| {
        let id = UnitId { track: Track::of(item.attention.tile, level), frame };
        it.history.lacking_bytes(id, it.cache).max(quick)
    };
    let levels = Level::ALL[..=most.index()].iter().rev().copied();
    let offered = levels.filter(|level| item.offers.levels[level.index()].is_some());
    offered.min_by_key(entry_bytes).unwrap_or(most)
}

/// From when a tile is likely enough to be looked at, given the chance at each moment.
pub fn needed_after(look: [f32; 3], forecast: &Forecast) -> TimeDelta {
    let enough = params().ready_share * look.into_iter().fold(0.0, f32::max);
    let Some(after @ 1..) = look.iter().position(|&it| it >= enough) else {
        return TimeDelta::ZERO;
    };
    let [from_s, to_s] = [after - 1, after].map(|moment| forecast.estimates[moment].after_s);
    let part = (enough - look[after - 1]) / (look[after] - look[after - 1]);
    TimeDelta::secs(f64::from(from_s + (to_s - from_s) * part))
}
