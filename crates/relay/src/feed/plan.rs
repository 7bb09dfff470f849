//! Which tiles a viewer should get, at which levels, and how urgently.
//!
//! The rate is handed out in the order of sacrifice, reversed: the focus, the tiles that the focus
//! may move to, the rest of the viewport, something to fall back on, and last of all higher levels.
//! `journal/when-a-tile-is-needed.md` says how the constants were found.

use panorelay_proto::quantity::{Rate, TimeDelta};
use panorelay_proto::sphere::Tile;
use panorelay_proto::take::Take;
use panorelay_proto::unit::Level;
use panorelay_proto::visibility::{VisibilityTable, touched};
use smallvec::SmallVec;

use super::predict::Forecast;
use super::rank::{Candidate, rank};

/// A level is taken up when the base and the widest focus need this share of the link, which
/// leaves the rest for chains, and is held up to the next.
const TAKE_UP_LOAD: f64 = 0.718;
const HOLD_LOAD: f64 = 0.74;
/// Near a pole the focus touches more tiles, and may need this many times that share.
const POLE_TOKEN_BUCKET: f64 = 1.33;

/// Tiles that the focus may need within this long get its level: they are the margin.
const MARGIN_S: f32 = 0.9;
/// Those that it may need within this long are about to enter it.
const ENTERING_S: f32 = 0.21;
/// A tile is had ready after this share of the time until it may be needed.
const READY_SHARE: f32 = 0.47;

/// How full the link may be, at nominal rates, for a tile to be added. Tiles about to enter the
/// focus may overfill it: they take the place of those that are leaving.
const FILL_ENTERING: f32 = 1.15;
const FILL_MARGIN: f32 = 0.98;
const FILL_VIEW: f32 = 0.9;
const FILL_RISING: f32 = 1.0;
const FILL_SPARE: f32 = 0.72;
/// A tile that has a higher level from the spare rate keeps it until the link is this much fuller.
const FILL_HELD: f32 = 0.1;
/// A fallback counts for this share of its track: it has few units, and goes in idle time.
const FALLBACK_COST: f32 = 0.55;

/// How long each kind of want gives way to the focus.
const WAIT_MARGIN_MS: f32 = 20.0;
const WAIT_MARGIN_MS_A_S: f32 = 460.0;
const WAIT_RISING_MS: f32 = 330.0;
const WAIT_FALLBACK_MS: f32 = 400.0;
const WAIT_SPARE_MS: f32 = 600.0;
/// The rest of the viewport waits in proportion to a tile's area. Small tiles let the focus fill
/// the link with a high level, and a moving head would then starve the viewport for good.
const WAIT_VIEW_MS_A_SPHERE: f32 = 7800.0;
const MAX_WAIT_VIEW_MS: f32 = 260.0;
/// A tile that only touches the viewport waits longer, and each degree of depth takes this off.
const WAIT_EDGE_MS: f32 = 42.0;
const WAIT_LESS_MS_A_DEG: f32 = 5.0;

/// The period of a want that is not timed.
const ALWAYS: [TimeDelta; 2] = [TimeDelta::ZERO, TimeDelta(i64::MAX)];

/// Why a track is sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Purpose {
    /// It is in the focus, which is sharp only once all such tiles are.
    Focus,
    /// It is on the screen, or may soon be.
    View,
    /// It is what the tile falls back to: only the units that long chains are made of are sent.
    Fallback,
}

/// One tile at one level that is worth sending.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) struct TileRequest {
    pub tile: Tile,
    pub level: Level,
    pub purpose: Purpose,
    /// Its units are sent as if they were due this much later than they are.
    pub deadline_offset: TimeDelta,
    /// From when until when it is needed, counted from the burst's arrival.
    pub needed: [TimeDelta; 2],
}

/// What a plan is made from.
pub(super) struct Situation<'a> {
    pub take: &'a Take,
    pub visibility: &'a VisibilityTable,
    pub forecast: Forecast,
    /// The link's rate now, and the least that it has lately been.
    pub rate: Rate,
    pub sure_rate: Rate,
    pub max_tiles: usize,
}

/// The present choice. It is held from one plan to the next, because changing level is dear.
#[derive(Debug, Default)]
pub(super) struct Plan {
    /// The focus comes first.
    pub wants: Vec<TileRequest>,
    /// The focus's level, which the link has afforded for a while.
    level: Option<Level>,
    /// The one that it affords now, which may be higher.
    rising: Option<Level>,
    /// The tiles that have a higher level from the spare rate.
    raised: SmallVec<[Tile; 16]>,
}

/// The rate, as it is handed out.
struct Budget<'a> {
    wants: &'a mut Vec<TileRequest>,
    /// A tile's share of the link at each level, and the share that is spoken for.
    costs: [f32; 3],
    spent: f32,
}

impl Plan {
    pub fn follow_gaze(&mut self, it: &Situation<'_>) {
        let next = it.visibility.around(it.forecast.next);
        let level = affordable(it, it.sure_rate, touched(next), self.level);
        let rising = affordable(it, it.rate, touched(next), self.rising).max(level);
        (self.level, self.rising) = (Some(level), Some(rising));

        let mut candidates = rank(it.visibility, &it.forecast);
        candidates.retain(|it| it.in_focus || it.in_view || it.needed_s[0] < MARGIN_S);
        candidates.truncate(it.max_tiles);
        self.wants.clear();
        let share = |rate: Rate| (rate / it.rate.max(Rate(1))) as f32;
        let costs = Level::ALL.map(|level| share(it.take.tile_rate(level)));
        let mut budget = Budget { wants: &mut self.wants, costs, spent: share(it.take.base_rate) };
        let focus = candidates.partition_point(|it| it.in_focus);
        let (focus, around) = candidates.split_at(focus);
        budget.focus(focus, level);

        let view_wait_ms = WAIT_VIEW_MS_A_SPHERE / it.take.layout.tile_count() as f32;
        let soft = budget.surround(around, level, view_wait_ms.min(MAX_WAIT_VIEW_MS));
        budget.insure(focus, level, rising);
        let higher = Level::ALL[(rising.index() + 1).min(2)];
        let raises = soft.iter().map(|&tile| (tile, level));
        let raises =
            raises.chain(focus.iter().filter(|_| higher > rising).map(|c| (c.tile, higher)));
        self.raised = budget.raise(raises, &self.raised);
    }

    /// The baseline that ignores the gaze: every tile, at the one level that fits.
    pub fn cover_sphere(&mut self, it: &Situation<'_>) {
        let fits = |level: &Level| it.take.base_rate + it.take.level_rates[level.index()] < it.rate;
        self.wants.clear();
        if let Some(level) = Level::ALL.into_iter().rfind(fits) {
            let want = |tile| TileRequest {
                tile,
                level,
                purpose: Purpose::View,
                deadline_offset: TimeDelta::ZERO,
                needed: ALWAYS,
            };
            self.wants.extend(it.take.layout.tiles().map(want));
        }
    }
}

impl Budget<'_> {
    fn fits(&self, level: Level, fill: f32) -> bool {
        self.spent + self.costs[level.index()] < fill
    }

    fn spend(&mut self, tile: Tile, level: Level, purpose: Purpose, wait_ms: f32) {
        let part = if purpose == Purpose::Fallback { FALLBACK_COST } else { 1.0 };
        self.spent += self.costs[level.index()] * part;
        self.want(tile, level, purpose, wait_ms);
    }

    fn want(&mut self, tile: Tile, level: Level, purpose: Purpose, wait_ms: f32) {
        let deadline_offset = TimeDelta((wait_ms * 1000.0) as i64);
        self.wants.push(TileRequest { tile, level, purpose, deadline_offset, needed: ALWAYS });
    }

    /// Spends on a tile for as long as the focus may need it.
    fn spend_timed(&mut self, it: &Candidate, level: Level, purpose: Purpose, wait_ms: f32) {
        self.spend(it.tile, level, purpose, wait_ms);
        let needed_s = [it.needed_s[0].clamp(0.0, 1.0) * READY_SHARE, it.needed_s[1]];
        if let Some(want) = self.wants.last_mut() {
            want.needed = needed_s.map(|seconds| TimeDelta((seconds * 1e6) as i64));
        }
    }

    /// The focus is wanted whatever it costs.
    fn focus(&mut self, focus: &[Candidate], level: Level) {
        for candidate in focus {
            self.spend_timed(candidate, level, Purpose::Focus, 0.0);
        }
    }

    /// Gives the margin the focus's level and the rest of the viewport the lowest. Returns the
    /// tiles in view that are left below the focus's level.
    fn surround(
        &mut self,
        around: &[Candidate],
        level: Level,
        view_wait_ms: f32,
    ) -> SmallVec<[Tile; 16]> {
        let reserve = if level > Level::Low { self.costs[Level::Low.index()] } else { 0.0 };
        let mut reserved = reserve * around.iter().filter(|it| it.in_view).count() as f32;
        let mut soft = SmallVec::new();
        for candidate in around {
            let &Candidate { tile, in_view, depth_deg, needed_s: [from_s, _], .. } = candidate;
            let fill = if from_s < ENTERING_S { FILL_ENTERING } else { FILL_MARGIN };
            let view_wait_ms = view_wait_ms + WAIT_EDGE_MS - WAIT_LESS_MS_A_DEG * depth_deg;
            if from_s < MARGIN_S && self.fits(level, fill - reserved) {
                let wait_ms = WAIT_MARGIN_MS + WAIT_MARGIN_MS_A_S * from_s.max(0.0);
                self.spend_timed(candidate, level, Purpose::View, wait_ms);
                if in_view && level > Level::Low {
                    // It costs next to nothing: it goes only while the higher level has yet to arrive.
                    self.want(tile, Level::Low, Purpose::View, view_wait_ms);
                }
            } else if in_view && (level > Level::Low || self.fits(Level::Low, FILL_VIEW)) {
                self.spend(tile, Level::Low, Purpose::View, view_wait_ms);
                soft.extend((level > Level::Low).then_some(tile));
            }
            reserved -= if in_view { reserve } else { 0.0 };
        }
        soft
    }

    /// Readies the focus for a fall of the link, and for a rise that has yet to prove lasting.
    fn insure(&mut self, focus: &[Candidate], level: Level, rising: Level) {
        for candidate in focus.iter().filter(|_| level > Level::Low) {
            self.spend(candidate.tile, Level::Low, Purpose::Fallback, WAIT_FALLBACK_MS);
        }
        for candidate in focus.iter().filter(|_| rising > level) {
            if self.fits(rising, FILL_RISING) {
                self.spend(candidate.tile, rising, Purpose::View, WAIT_RISING_MS);
            }
        }
    }

    /// Spends what is spare on higher levels, in order. Returns the tiles that got one.
    fn raise(
        &mut self,
        raises: impl Iterator<Item = (Tile, Level)>,
        held: &[Tile],
    ) -> SmallVec<[Tile; 16]> {
        let mut raised = SmallVec::new();
        for (tile, level) in raises {
            if self.fits(level, FILL_SPARE + if held.contains(&tile) { FILL_HELD } else { 0.0 }) {
                self.spend(tile, level, Purpose::View, WAIT_SPARE_MS + 10.0 * raised.len() as f32);
                raised.push(tile);
            }
        }
        raised
    }
}

/// The highest level that a link of `rate` affords. It does not follow the number of tiles in
/// the focus, which changes all the time, unless they are far more than usual.
fn affordable(it: &Situation<'_>, rate: Rate, touched: usize, held: Option<Level>) -> Level {
    let need = |level, tiles: usize| it.take.base_rate + it.take.tile_rate(level) * tiles as f64;
    let fits = |&level: &Level| {
        let limit = rate * if held == Some(level) { HOLD_LOAD } else { TAKE_UP_LOAD };
        need(level, it.visibility.widest_focus()) <= limit
            && need(level, touched) <= limit * POLE_TOKEN_BUCKET
    };
    Level::ALL.into_iter().rfind(fits).unwrap_or(Level::Low)
}

#[cfg(test)]
mod tests {
    use panorelay_proto::sample;
    use panorelay_proto::sphere::Gaze;

    use super::*;

    fn replan(plan: &mut Plan, [mbps, sure_mbps]: [f64; 2], max_tiles: usize) {
        let take = sample::take();
        plan.follow_gaze(&Situation {
            visibility: &VisibilityTable::shared(take.layout, [100, 90]),
            take: &take,
            forecast: Forecast {
                next: Gaze::default(),
                later: Gaze::default(),
                speed_deg_s: 0.0,
                lead_s: 0.0,
            },
            rate: Rate::mbps(mbps),
            sure_rate: Rate::mbps(sure_mbps),
            max_tiles,
        });
    }

    fn levels(plan: &Plan, purpose: Purpose) -> Vec<Level> {
        plan.wants.iter().filter(|want| want.purpose == purpose).map(|want| want.level).collect()
    }

    #[test]
    fn the_focus_gets_the_level_that_the_link_affords_and_holds_it_through_a_dip() {
        let mut plan = Plan::default();
        let focus = [3.0, 8.0, 16.8, 18.0, 16.8, 15.0].map(|mbps| {
            replan(&mut plan, [mbps; 2], usize::MAX);
            levels(&plan, Purpose::Focus)
        });
        use Level::{Low, Middle, Top};
        assert_eq!(focus, [Low, Middle, Middle, Top, Top, Middle].map(|level| vec![level; 4]));
    }

    #[test]
    fn a_thin_link_gets_the_focus_alone_and_nothing_ever_goes_before_the_focus() {
        let mut plan = Plan::default();
        replan(&mut plan, [2.5; 2], usize::MAX);
        assert_eq!(plan.wants.len(), 4);
        replan(&mut plan, [25.0; 2], usize::MAX);
        let (focus, rest) = plan.wants.split_at(4);
        assert!(
            rest.len() >= 8
                && rest.iter().all(|want| want.deadline_offset > focus[0].deadline_offset)
        );
    }

    #[test]
    fn after_a_rise_the_old_level_stays_first_while_the_new_one_is_fetched() {
        let mut plan = Plan::default();
        replan(&mut plan, [25.0, 5.0], usize::MAX);
        assert_eq!(levels(&plan, Purpose::Focus), [Level::Low; 4]);
        assert!(levels(&plan, Purpose::View).ends_with(&[Level::Top; 4]));
    }

    #[test]
    fn no_more_tiles_are_sent_than_the_viewer_can_decode() {
        let mut plan = Plan::default();
        replan(&mut plan, [25.0; 2], 5);
        let tiles: std::collections::BTreeSet<_> = plan.wants.iter().map(|it| it.tile).collect();
        assert_eq!(tiles.len(), 5);
    }
}
