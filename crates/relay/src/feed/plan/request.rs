//! What the scheduler is asked to send for each tile, and how urgently.
//!
//! A request's units are ranked by their deadline less the logarithm of its worth. That is the
//! apparent tardiness cost rule (Vepsalainen and Morton, 1987).

use panorelay_proto::sphere::Tile;
use panorelay_proto::unit::{Level, Track, UnitId};
use panorelay_proto::units::TimeDelta;

use super::Situation;
use super::attention::Attention;
use super::knapsack::Item;
use super::params::params;
use super::predict::Forecast;

/// The period of a request that is not timed.
pub const ALWAYS: [TimeDelta; 2] = [TimeDelta::ZERO, TimeDelta(i64::MAX)];
/// Frames that only make a tile better, or sharp before its time, are worth this share of those that
/// it needs.
const OPTIONAL: f32 = 0.08;
/// What a share of the viewport is worth where it would show the base, with its many times greater error.
const SLIVER_WEIGHT: f32 = 30.0;
/// A short chain into the lowest level is worth this many times as much, on a link that may fall.
const INSURANCE: f32 = 1.5;

/// A tile that is wholly in view counts as at least this share of the viewport.
const WHOLE_TILE: f32 = 0.35;

/// What a request is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Purpose {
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
pub struct TileRequest {
    pub tile: Tile,
    pub level: Level,
    pub purpose: Purpose,
    /// Its units count as due this much later than they are: the less its worth, the later.
    pub deadline_offset: TimeDelta,
    /// From when until when it is needed, counted from the burst's arrival.
    pub period: [TimeDelta; 2],
}

impl TileRequest {
    /// A request for every frame. Its `worth` is 1 for a tile that is surely looked at.
    pub fn new(tile: Tile, level: Level, purpose: Purpose, worth: f32) -> Self {
        let deadline_offset = params().patience * f64::from(-worth.clamp(1e-6, 1.0).log2());
        Self { tile, level, purpose, deadline_offset, period: ALWAYS }
    }
}

/// What the requests of all tiles have in common.
pub struct Context<'a> {
    pub situation: &'a Situation<'a>,
    /// The level at which a tile that is looked at goes before all else.
    pub urgent: Level,
    /// Whether the link may well fall.
    pub is_unsteady: bool,
}

/// Adds a tile's requests: for the focus, for the viewport, and for whatever it gets beyond those.
pub fn add(item: &Item, context: &Context<'_>, requests: &mut Vec<TileRequest>) {
    if item.offers.is_measured {
        return add_measured(item, context, requests);
    }
    let (params, Attention { tile, look, share, .. }) = (params(), item.attention);
    let Some(lowest) = item.offers.nearest(Level::Low) else { return };
    let is_resting = context.situation.forecast.is_resting();
    let most_look = item.look().max(look[0]);
    // A tile that is leaving the focus keeps its level until it has left.
    let is_leaving = look[0] >= params.ready_share && look[0] > item.look() && !is_resting;
    let urgent =
        if is_leaving { Some(context.urgent) } else { item.level.min(Some(context.urgent)) };
    let mut served = None;
    if let Some(level) = urgent.and_then(|level| item.offers.nearest(level))
        && most_look >= params.least_chance / 2.0
    {
        // Of the tiles that are surely looked at, the largest go first.
        let worth = most_look * (0.6 + 0.4 * item.share().sqrt());
        let period = period(look, &context.situation.forecast);
        requests
            .push(TileRequest { period, ..TileRequest::new(tile, level, Purpose::Enter, worth) });
        if item.level > urgent && !context.is_unsteady {
            // On a link that will not fall, a higher level that is being sent takes its place.
            let higher = TileRequest::new(tile, Level::Top, Purpose::Continue, worth * 1.01);
            requests.push(TileRequest { level: item.level.unwrap_or(level), ..higher });
        }
        served = (period == ALWAYS).then_some((level, worth));
    }
    let Some(level) = item.level.and_then(|level| item.offers.nearest(level)) else { return };
    let mut add = |level, purpose, worth| {
        if served.is_none_or(|(served, served_worth)| served != level || served_worth < worth) {
            requests.push(TileRequest::new(tile, level, purpose, worth));
        }
    };
    // A small tile has a small share of the viewport, but takes as small a share of the link.
    let view = share[0].max(share[1]).max(item.seen() * WHOLE_TILE) * params.view_weight;
    let cover = view * item.offers.bareness();
    let kept = if is_resting { params.rest_weight } else { 1.0 };
    let is_visible = item.seen() >= params.least_chance / 2.0;
    if is_visible && level == lowest {
        return add(lowest, Purpose::Enter, cover * kept);
    }
    if is_visible {
        add(level, Purpose::Continue, view * kept);
        add(lowest, Purpose::Enter, cover * 0.9);
    }
    let is_margin = level <= context.urgent && item.look() >= params.least_chance;
    let optional = (item.look() + view) * OPTIONAL;
    add(level, if is_margin { Purpose::Enter } else { Purpose::Improve }, optional);
    if is_visible && context.is_unsteady {
        add(lowest, Purpose::Insure, optional * INSURANCE);
    }
}

/// Adds the requests of a tile whose errors are measured. Any level is then far better than the base,
/// and the next only somewhat better. So a tile in view is first entered at whichever level is quick.
fn add_measured(item: &Item, context: &Context<'_>, requests: &mut Vec<TileRequest>) {
    let (params, it) = (params(), context.situation);
    let Attention { tile, look, share, later, .. } = item.attention;
    let Some(level) = item.level.and_then(|level| item.offers.nearest(level)) else { return };
    let mut add =
        |level, purpose, worth| requests.push(TileRequest::new(tile, level, purpose, worth));
    if !item.is_in_view() {
        return add(level, Purpose::Insure, (share[2] + later) * OPTIONAL);
    }
    let (frame, quick) =
        (it.cache.newest().unwrap_or(0), it.bandwidth.bytes_in(params.quick_entry));
    let entry_bytes = |&level: &Level| {
        it.history
            .lacking_bytes(UnitId { track: Track::of(tile, level), frame }, it.cache)
            .max(quick)
    };
    let offered =
        Level::ALL[..=level.index()].iter().filter(|it| item.offers.levels[it.index()].is_some());
    let first = offered.rev().copied().min_by_key(entry_bytes).unwrap_or(level);
    // The tile in the middle of the view has about a third of it, and is worth 1.
    let view = share[0].max(share[1]);
    let worth = (3.0 * view + look[0].max(look[1]) / 3.0).min(1.0);
    let cover = worth.max((view * SLIVER_WEIGHT).min(0.45));
    add(level, Purpose::Continue, cover);
    add(first, Purpose::Enter, cover * 0.9);
    if level > first {
        add(level, Purpose::Improve, worth * OPTIONAL);
    } else if context.is_unsteady
        && let Some(lowest) = item.offers.nearest(Level::Low).filter(|&it| it < level)
    {
        add(lowest, Purpose::Insure, worth * OPTIONAL * OPTIONAL);
    }
}

/// From when until when a tile is likely enough to be looked at, given the chance at each moment.
fn period(look: [f32; 3], forecast: &Forecast) -> [TimeDelta; 2] {
    let enough = params().ready_share * look.into_iter().fold(0.0, f32::max);
    let crossing = |before: usize| {
        let [from_s, to_s] = [before, before + 1].map(|it| forecast.estimates[it].after_s);
        let part = (enough - look[before]) / (look[before + 1] - look[before]);
        TimeDelta::secs(f64::from(from_s + (to_s - from_s) * part))
    };
    let from = look.iter().position(|&it| it >= enough).and_then(|first| first.checked_sub(1));
    let until = look.iter().rposition(|&it| it >= enough).filter(|&last| last + 1 < look.len());
    [from.map_or(ALWAYS[0], crossing), until.map_or(ALWAYS[1], crossing)]
}
