//! Which tiles a viewer should get, at which levels, and how urgently.
//!
//! `gaze` says where the view will point, `attention` what each tile then is to the viewer,
//! `offers` what each of its levels costs and gives, and `link` what bandwidth can be counted on.
//! For real pictures, `course` chooses each tile's level in each of the next frames.
//! Where the camera measures no errors, only a level that the whole focus has is known to look sharp: `focus`
//! and `knapsack` then choose levels, and `request` their urgency. `keyframes` finds a use for the time that is left.

mod attention;
mod course;
mod focus;
mod gaze;
mod keyframes;
mod knapsack;
mod lens;
mod link;
pub(super) mod offers;
pub mod params;
mod precedence;
pub mod prices;
mod request;
mod situation;

use std::sync::Arc;

use panorelay_proto::prefetch::prefetch;
use panorelay_proto::sphere::Tile;
use panorelay_proto::take::Take;
use panorelay_proto::unit::{Level, Track, USUAL_CHAIN_FRAMES};
use panorelay_proto::units::{Rate, Time, TimeDelta};
use smallvec::SmallVec;

use self::attention::{Attention, TilePoints};
use self::course::Courses;
pub(super) use self::course::Leg;
use self::focus::Focus;
pub use self::gaze::CommonTarget;
use self::gaze::Forecast;
pub(super) use self::gaze::Predictor;
pub(super) use self::keyframes::Keyframe;
use self::keyframes::Keyframes;
use self::knapsack::{Budget, Item};
use self::link::{Bandwidth, LinkHistory};
use self::offers::{ErrorModel, Offers};
use self::params::params;
pub(super) use self::precedence::Precedence;
use self::request::Requests;
pub(super) use self::request::{Purpose, TileRequest};
pub(super) use self::situation::Situation;

/// A plan is kept while the forecast stays the same and the bandwidth within `hysteresis`, but for no
/// longer than this. It would cost as much as a burst to make one for each.
const LONGEST_KEPT: TimeDelta = TimeDelta::ms(200);
/// Weighing and ranking a tile takes as long as so many steps along a chain.
const ITEM_STEPS: u64 = 60;

/// The present choice, and what is remembered from one plan to the next.
#[derive(Debug)]
pub(super) struct Plan {
    /// In the order of their deadline offsets.
    pub requests: Vec<TileRequest>,
    /// What takes their place for real pictures.
    pub courses: Courses,
    pub precedence: Precedence,
    /// About what the viewer would take of a link without limit.
    pub appetite: Rate,
    /// What to send when the requests leave room.
    pub keyframes: Keyframes,
    /// The work of planning that has yet to be counted.
    pub steps: u64,
    /// When it was made, and for which forecast and bandwidth.
    made: Option<(Time, Forecast, Rate)>,
    points: Arc<TilePoints>,
    link: LinkHistory,
    /// The tiles that were given a level.
    levels: Vec<(Tile, Level)>,
    focus: Focus,
    errors: ErrorModel,
    /// When the keyframes are next chosen.
    keyframes_due: Time,
}

impl Plan {
    pub fn new(now: Time, take: &Take) -> Self {
        Self {
            requests: Vec::new(),
            courses: Courses::default(),
            precedence: Precedence::default(),
            appetite: take.base_rate,
            steps: 0,
            made: None,
            points: TilePoints::shared(take.layout),
            keyframes: Keyframes::new(),
            link: LinkHistory::new(now, take.base_rate + take.level_rates[Level::Top.index()]),
            levels: Vec::new(),
            focus: Focus::new(now, take.base_rate),
            errors: ErrorModel::of(take),
            keyframes_due: now,
        }
    }

    /// When it was last made.
    pub fn made_at(&self) -> Option<Time> {
        self.made.as_ref().map(|&(at, ..)| at)
    }

    /// The tiles that it has given a level.
    pub fn tiles(&self) -> impl Iterator<Item = Tile> {
        self.levels.iter().map(|&(tile, _)| tile)
    }

    /// Asks the processor for what a burst reads of it.
    pub fn prefetch(&self) {
        prefetch(&self.requests[..]);
        prefetch(&self.courses.legs[..]);
        prefetch(&self.levels[..]);
    }

    /// The tracks that it asks for, some of them more than once.
    pub fn tracks(&self) -> impl Iterator<Item = Track> {
        let requested = self.requests.iter().map(|request| Track::of(request.tile, request.level));
        requested.chain(self.courses.legs.iter().map(Leg::track))
    }

    /// Plans for a viewer's gaze, unless the last plan still holds.
    pub fn follow_gaze(&mut self, it: &Situation<'_>) {
        let allowed = it.bandwidth.min(it.budget);
        let steady = allowed.min(it.cap * f64::from(params().share_fill));
        if self.made.is_some_and(|(at, forecast, bandwidth)| {
            it.now - at < LONGEST_KEPT
                && it.forecast.is_like(&forecast)
                && (steady - bandwidth).0.abs() <= (bandwidth * f64::from(params().hysteresis)).0
                && (!it.has_errors() || self.courses.still_holds(it))
        }) {
            return;
        }
        let mut link = self.link.observe(it, steady);
        link.present = allowed.min(it.cap * f64::from(params().share_keep)).0 as f32;
        let mut items = if it.has_errors() { self.ranked_items(it) } else { self.items(it) };
        self.steps += ITEM_STEPS * items.len() as u64;
        let budget = budget(it, link);
        self.focus.choose(it, &self.points, &items, &budget);
        self.appetite = self.focus.appetite;
        if it.has_errors() {
            self.plan_courses(&mut items, it, link);
        } else {
            self.plan_levels(&mut items, it, budget);
        }
        self.precedence = Precedence::new(&items, it);
        self.levels.clear();
        self.levels.extend(items.iter().filter_map(|it| Some((it.attention.tile, it.level?))));
        self.made = Some((it.now, it.forecast, steady));
    }

    /// Plans by the errors that the camera has measured.
    fn plan_courses(&mut self, items: &mut [Item], it: &Situation<'_>, link: Bandwidth) {
        self.requests.clear();
        self.steps += self.courses.plan(items, link, it);
        if it.now < self.keyframes_due {
            return;
        }
        // The courses see to tiles that may come into view, but not to keyframes that outlast them,
        // nor to turns that leave no time for a chain.
        let least_chance = |track: Track| {
            let [last, next] = it.cache.keyframes(track);
            let is_near = |item: &Item| {
                item.level.is_some() && track.tile().is_some_and(|it| it.0 == item.attention.tile)
            };
            let is_useful = next - last > USUAL_CHAIN_FRAMES
                || it.forecast.is_jumpy
                || link.fallen_share > prices::params().fallback_from;
            if is_useful && !items.iter().any(is_near) {
                prices::params().keyframe_chance
            } else {
                f32::MAX
            }
        };
        self.keyframes = keyframes::likeliest(it, &self.points, &self.focus, false, least_chance);
        if link.may_fall {
            self.keyframes.extend(course::fallback_keyframes(items, it));
        }
        self.keyframes_due = it.now + LONGEST_KEPT * 0.5;
    }

    /// Brings the whole focus to its level first.
    fn plan_levels(&mut self, items: &mut [Item], it: &Situation<'_>, budget: Budget) {
        self.courses.legs.clear();
        knapsack::fill(items, self.focus.level, budget);
        if it.forecast.is_resting() {
            knapsack::favour_focus(items, it);
        }
        let (urgent, link) = (self.focus.urgent_level(it.now), budget.link);
        let context =
            request::Context { situation: it, urgent, fallback: self.focus.fallback, link };
        let mut requests = Requests::new();
        for item in items {
            request::add(item, &context, &mut requests);
        }
        request::add_target(&self.points, &context, &mut requests);
        if it.now >= self.keyframes_due {
            let least_chance = |_| params().keyframe_chance;
            self.keyframes =
                keyframes::likeliest(it, &self.points, &self.focus, link.is_unsteady, least_chance);
            self.keyframes_due = it.now + LONGEST_KEPT * 0.5;
        }
        self.requests.clear();
        self.requests.extend_from_slice(&requests);
        self.requests.sort_unstable_by_key(|request| (request.deadline_offset, request.purpose));
    }

    /// Asks for nothing until it is made anew.
    pub fn clear(&mut self) {
        self.requests.clear();
        self.courses.legs.clear();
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

    /// The tiles that matter to a viewer of real pictures, those with the best claim to a decoder first.
    fn ranked_items(&self, it: &Situation<'_>) -> SmallVec<[Item; 32]> {
        let forecast = it.forecast.with_spreads(prices::params().spread);
        let attended = self.points.attend(&forecast, it.view.fov_deg, true);
        let mut items: SmallVec<[Item; 32]> = attended.map(|tile| self.item(tile, it)).collect();
        items.sort_unstable_by(|a, b| b.claim().total_cmp(&a.claim()));
        if it.is_slow_device() {
            items.retain(|item| item.is_in_view() && it.view.limits.tiles() > 0);
        }
        items
    }

    fn item(&self, attention: Attention, it: &Situation<'_>) -> Item {
        let held = self.levels.iter().find(|&&(tile, _)| tile == attention.tile).map(|it| it.1);
        Item { attention, offers: Offers::of(attention.tile, it, self.errors), held, level: None }
    }

    /// The tiles that matter, but no more of them than the viewer has decoders for.
    fn items(&self, it: &Situation<'_>) -> SmallVec<[Item; 32]> {
        let limits = it.view.limits;
        let mut items: SmallVec<[Item; 32]> = SmallVec::new();
        for attention in self.points.attend(&it.forecast, it.view.fov_deg, false) {
            let mut item = self.item(attention, it);
            item.offers.limit_keyframes(item.held.max(Some(self.focus.level)), |level| {
                it.largest_keyframe(attention.tile, level)
            });
            items.push(item);
        }
        if items.len() > limits.tiles() {
            items.sort_unstable_by(|a, b| b.claim().total_cmp(&a.claim()));
            // A tile that is out of view is only prefetched, and one that is entering the focus will
            // take over another's decoder. But either would outshine a resting focus that lacks one.
            let is_focus_short = it.forecast.is_resting()
                && items[limits.tiles()..]
                    .iter()
                    .any(|it| it.attention.look[0] >= params().least_chance && it.is_in_view());
            let prefetches = limits.tiles() > 0 && !is_focus_short;
            let mut places = 0..limits.tiles();
            let is_ahead = |it: &Item| {
                !it.is_in_view() || it.look() > it.attention.look[0] + params().least_chance
            };
            items.retain(|it| places.next().is_some() || (is_ahead(it) && prefetches));
        }
        items
    }
}

/// What is left for tiles.
fn budget(it: &Situation<'_>, link: Bandwidth) -> Budget {
    let bitrate = |track| it.cache.catalog().track(track).bitrate.0 as f32;
    Budget {
        link,
        peak: it.bandwidth.min(it.cap).0 as f32,
        is_resting: it.forecast.is_resting(),
        bitrate: bitrate(Track::BASE) + bitrate(Track::SOUND),
    }
}

#[cfg(test)]
mod tests;
