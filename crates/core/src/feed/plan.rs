//! Which tiles a viewer should get, at which levels, and how urgently.

use super::predict::Forecast;
use crate::atlas::{Atlas, Nearby, touched};
use crate::knob;
use crate::quantity::{Rate, Span};
use crate::sphere::Tile;
use crate::take::Take;
use crate::unit::Level;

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
pub(super) struct Want {
    pub tile: Tile,
    pub level: Level,
    pub purpose: Purpose,
    /// Its units are sent as if they were due this much later than they are.
    pub patience: Span,
}

/// What a plan is made from.
pub(super) struct Situation<'a> {
    pub take: &'a Take,
    pub atlas: &'a Atlas,
    pub forecast: Forecast,
    /// The link's rate now, and the least that it has lately been.
    pub rate: Rate,
    pub sure_rate: Rate,
    pub decoders: u8,
}

#[derive(Clone, Copy, Debug)]
struct Candidate {
    tile: Tile,
    focus_share: u8,
    gap_deg: f32,
    leaving: bool,
    in_view: bool,
    level: Option<Level>,
}

/// The present choice. It is held from one plan to the next, because changing level is dear.
#[derive(Debug, Default)]
pub(super) struct Plan {
    pub wants: Vec<Want>,
    level: Option<Level>,
    reach: Option<Level>,
    candidates: Vec<Candidate>,
    extras: Vec<Tile>,
}

fn ms(ms: f32) -> Span {
    Span((ms * 1000.0) as i64)
}

impl Plan {
    /// The focus at the level that the link affords; then, as far as the rate goes, the rest of
    /// the viewport, the tiles that the focus may move to, and higher levels.
    pub fn follow_gaze(&mut self, it: &Situation<'_>) {
        let next = it.atlas.around(it.forecast.next);
        let level = affordable(it, it.sure_rate, touched(next), self.level);
        let reach = affordable(it, it.rate, touched(next), self.reach).max(level);
        (self.level, self.reach) = (Some(level), Some(reach));
        self.rank(next, it.atlas.around(it.forecast.later));
        if it.decoders > 0 {
            self.candidates.truncate(it.decoders.into());
        }
        self.wants.clear();
        let cost = |level| it.take.tile_rate(level).0 as f32;
        let rate = it.rate.0 as f32;
        let mut spent = it.take.base_rate.0 as f32;
        let mut want = |tile, level, purpose, patience_ms| {
            self.wants.push(Want { tile, level, purpose, patience: ms(patience_ms) });
        };
        for c in self.candidates.iter_mut().filter(|c| c.is_focus()) {
            want(c.tile, level, Purpose::Focus, if c.leaving { knob!(LEAVE, 40.0) } else { 0.0 });
            (c.level, spent) = (Some(level), spent + cost(level));
        }
        let in_view = self.candidates.iter().filter(|c| c.in_view && c.level.is_none()).count();
        let mut reserved = in_view as f32 * cost(Level::Low) * f32::from(level > Level::Low);
        let margin_deg =
            knob!(MARGIN, 8.0) + knob!(MARGINV, 0.05) * it.forecast.speed_deg_s.min(100.0);
        for c in self.candidates.iter_mut().filter(|c| c.level.is_none()) {
            let patience_ms = knob!(P0, 80.0) + knob!(P1, 15.0) * (c.gap_deg + 5.0).max(0.0);
            let share = if c.gap_deg < 0.0 { knob!(FILL0, 1.2) } else { knob!(FILL1, 0.9) };
            let fits = spent + reserved + cost(level) < rate * share;
            if c.in_view && level > Level::Low {
                reserved -= cost(Level::Low);
            }
            if c.gap_deg < margin_deg && fits {
                want(c.tile, level, Purpose::View, patience_ms);
                (c.level, spent) = (Some(level), spent + cost(level));
            } else if c.in_view && spent + cost(Level::Low) < rate * knob!(FILL2, 1.0) {
                want(c.tile, Level::Low, Purpose::View, knob!(PVIEW, 350.0) + c.gap_deg);
                (c.level, spent) = (Some(Level::Low), spent + cost(Level::Low));
            }
        }
        if level > Level::Low && knob!(INSURE, 1.0) > 0.0 {
            for c in self.candidates.iter().filter(|c| c.is_focus()) {
                want(c.tile, Level::Low, Purpose::Fallback, knob!(PINS, 400.0));
                spent += cost(Level::Low) * 0.6;
            }
        }
        if level == Level::Top && knob!(INS2, 0.0) > 0.0 {
 for c in self.candidates.iter().filter(|c| c.is_focus()) { want(c.tile, Level::Middle, Purpose::Fallback, knob!(PINS2, 560.0));  spent += cost(Level::Middle) * 0.6;}
}
let before = std::mem::take(&mut self.extras);
        let mut extra = |c: &Candidate, level: Level, share: f32, patience_ms: f32| {
            let share = share + if before.contains(&c.tile) { knob!(STICK, 0.1) } else { 0.0 };
            if c.level < Some(level) && spent + cost(level) < rate * share {
                want(c.tile, level, Purpose::View, patience_ms + c.gap_deg);
                self.extras.push(c.tile);
                spent += cost(level);
            }
        };
        if reach > level {
            for c in self.candidates.iter().filter(|c| c.is_focus()) {
                extra(c, reach, 1.1, knob!(PREACH, 250.0));
            }
        }
        let higher = Level::ALL[(reach.index() + 1).min(2)];
        for c in self.candidates.iter().filter(|c| c.in_view) {
            extra(c, level, knob!(FILL3, 0.7), 600.0);
        }
        for c in self.candidates.iter().filter(|c| c.is_focus() && higher > reach) {
            extra(c, higher, knob!(FILL3, 0.7), 700.0);
        }
    }

    /// The baseline that ignores the gaze: every tile, at the one level that fits.
    pub fn cover_sphere(&mut self, it: &Situation<'_>) {
        let fits = |level: &Level| it.take.base_rate + it.take.level_rates[level.index()] < it.rate;
        let want =
            |level| move |tile| Want { tile, level, purpose: Purpose::View, patience: ms(0.0) };
        let level = Level::ALL.into_iter().rfind(fits);
        self.wants = level.iter().flat_map(|&l| it.take.layout.tiles().map(want(l))).collect();
    }

    /// Lists the tiles near either gaze, the likeliest to be in the focus first.
    fn rank(&mut self, next: &[Nearby], later: &[Nearby]) {
        self.candidates.clear();
        self.candidates.extend(next.iter().map(|near| Candidate {
            tile: near.tile,
            focus_share: near.focus_share,
            gap_deg: f32::from(near.focus_gap_deg),
            leaving: true,
            in_view: near.view_gap_deg < knob!(VIEWGAP, -2.0) as i8,
            level: None,
        }));
        for near in later {
            let gap_deg = f32::from(near.focus_gap_deg);
            match self.candidates.iter_mut().find(|it| it.tile == near.tile) {
                Some(c) => {
                    c.leaving = near.focus_share == 0;
                    let weight =
                        if gap_deg < c.gap_deg { knob!(WIN, 0.8) } else { knob!(WOUT, 0.4) };
                    c.gap_deg += weight * (gap_deg - c.gap_deg);
                }
                None if gap_deg < 0.0 => self.candidates.push(Candidate {
                    tile: near.tile,
                    focus_share: 0,
                    gap_deg: gap_deg + 8.0,
                    leaving: false,
                    in_view: false,
                    level: None,
                }),
                None => {}
            }
        }
        // Slivers are left out of the focus for as long as they add up to little.
        let mut slivers = 0;
        for c in self.candidates.iter_mut().rev() {
            slivers += c.focus_share;
            if slivers > knob!(SLIVER, 2.0) as u8 {
                break;
            }
            c.focus_share = 0;
        }
        let focus = self.candidates.partition_point(Candidate::is_focus);
        self.candidates[focus..].sort_unstable_by(|a, b| a.gap_deg.total_cmp(&b.gap_deg));
    }
}

impl Candidate {
    fn is_focus(&self) -> bool {
        self.focus_share > 0
    }
}

/// The highest level at which the widest focus leaves a link of `rate` room for chains.
fn affordable(it: &Situation<'_>, rate: Rate, touched: usize, held: Option<Level>) -> Level {
    let load = |level, tiles: usize| {
        (it.take.base_rate + it.take.tile_rate(level) * tiles as f64) / rate.max(Rate(1))
    };
    let fits = |&level: &Level| {
        let slack = f64::from(if held == Some(level) { knob!(KEEP, 1.1) } else { knob!(UP, 1.04) });
        load(level, it.atlas.widest_focus()) <= 0.7 * slack
            && load(level, touched) <= f64::from(knob!(POLE, 0.95)) * slack
    };
    Level::ALL.into_iter().rfind(fits).unwrap_or(Level::Low)
}
