//! What the scheduler is asked to send for each tile, and how urgently.
//!
//! A request's units are ranked by their deadline less the logarithm of its worth. That is the
//! apparent tardiness cost rule (Vepsalainen and Morton, 1987).

use panorelay_proto::sphere::Tile;
use panorelay_proto::unit::{Level, Track, UnitId};
use panorelay_proto::units::TimeDelta;

use super::attention::{Attention, TilePoints};
use super::gaze::Forecast;
use super::knapsack::Item;
use super::offers::is_usable;
use super::params::params;
use super::situation::Situation;

/// With this share of itself in the viewport, a tile has its full worth as cover. Its share of the
/// viewport does not count, since a small tile takes as small a share of the link.
const WELL_SEEN: f32 = 0.25;
/// A tile is fetched for a target if a view that goes there is at least this likely to look at it.
const LEAST_TARGET_LOOK: f32 = 0.3;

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
    /// Whether the level below stands in if this one cannot be entered in time.
    pub may_fall_back: bool,
}

impl TileRequest {
    /// A request for every frame. Its `worth` is 1 for a tile that is surely looked at.
    pub fn new(tile: Tile, level: Level, purpose: Purpose, worth: f32) -> Self {
        let deadline_offset =
            params().offset_per_halving * f64::from(-worth.clamp(1e-6, 1.0).log2());
        Self {
            tile,
            level,
            purpose,
            deadline_offset,
            needed_after: TimeDelta::ZERO,
            may_fall_back: false,
        }
    }
}

/// What the requests of all tiles have in common.
pub struct Context<'a> {
    pub situation: &'a Situation<'a>,
    /// The level at which a tile that is looked at goes before all else.
    pub urgent: Level,
    /// Whether the link carries that level with too little to spare for the chains of a turn.
    pub is_tight: bool,
    /// Whether the link may well fall.
    pub is_unsteady: bool,
}

/// Adds a tile's requests: for the focus, for the viewport, and for whatever it gets beyond those.
pub fn add(item: &Item, context: &Context<'_>, requests: &mut Vec<TileRequest>) {
    let (params, it) = (params(), context.situation);
    let Attention { tile, look, share, later, .. } = item.attention;
    let Some(level) = item.level.and_then(|level| item.offers.nearest(level)) else { return };
    let request = |level, purpose, worth| TileRequest::new(tile, level, purpose, worth);
    if !item.is_in_view() {
        let worth = (share[2] + later) * params.optional_worth / 2.0;
        return requests.push(request(level, Purpose::Prefetch, worth));
    }
    let view = share[0].max(share[1]);
    // The base is only a blur anyway to a view that is passing through.
    let dwell = it.forecast.estimates[0].dwell.max(0.1);
    let cover = it.weights().cover * (item.seen() / WELL_SEEN).min(1.0) * dwell;

    // The focus is as sharp as its softest part, so a small tile of it is worth as much as a large one.
    // What lies farthest ahead can wait for a later plan, unless the view is rushing there.
    let farthest = look[2] * (1.0 - it.forecast.estimates[1].dwell / 2.0);
    let looked_at = look[0].max(look[1]).max(farthest);
    let mut is_served = false;
    if looked_at >= params.least_chance / 2.0 {
        let urgent = item.offers.nearest(level.min(context.urgent)).unwrap_or(level);
        if level > urgent {
            // A higher level that is being sent takes its place.
            requests.push(request(level, Purpose::Continue, looked_at));
        }
        let needed_after = needed_after(look, &it.forecast);
        let enter = request(urgent, Purpose::Enter, looked_at);
        requests.push(TileRequest { needed_after, may_fall_back: context.is_tight, ..enter });
        is_served = level == urgent && needed_after == TimeDelta::ZERO && looked_at >= cover;
    }

    let lowest = item.offers.nearest(Level::Low).unwrap_or(level);
    let first = if context.is_unsteady { lowest } else { quickest(item, level, it) };
    if level > lowest && !is_served {
        requests.push(request(level, Purpose::Continue, cover));
    }
    if level > first || !is_served {
        requests.push(request(first, Purpose::Enter, cover));
    }
    if level > first && !is_served {
        requests.push(request(level, Purpose::Improve, view * params.optional_worth));
    }
    if level > lowest && context.is_unsteady {
        requests.push(request(lowest, Purpose::Prefetch, view * params.optional_worth));
    }
}

/// Adds requests for the chains into a place that the view may turn to, as others are doing.
pub fn add_target(points: &TilePoints, context: &Context<'_>, requests: &mut Vec<TileRequest>) {
    let it = context.situation;
    let Some(target) = it.forecast.target.filter(|_| it.view.limits.tiles() > 0) else { return };
    for (tile, look) in points.around(target, it.view.fov_deg) {
        if look > LEAST_TARGET_LOOK && is_usable(Track::of(tile, context.urgent), it) {
            requests.push(TileRequest::new(
                tile,
                context.urgent,
                Purpose::Prefetch,
                look * target.chance,
            ));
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
fn needed_after(look: [f32; 3], forecast: &Forecast) -> TimeDelta {
    let enough = params().ready_share * look.into_iter().fold(0.0, f32::max);
    let Some(after @ 1..) = look.iter().position(|&it| it >= enough) else {
        return TimeDelta::ZERO;
    };
    let [from_s, to_s] = [after - 1, after].map(|moment| forecast.estimates[moment].after_s);
    let part = (enough - look[after - 1]) / (look[after] - look[after - 1]);
    TimeDelta::secs(f64::from(from_s + (to_s - from_s) * part))
}
