//! What each level of a tile would cost one viewer, and how good it would look.

use panorelay_proto::cache::Cache;
use panorelay_proto::sphere::Tile;
use panorelay_proto::take::Take;
use panorelay_proto::unit::{Level, Track, UnitId};
use panorelay_proto::units::Rate;
use panorelay_proto::wire::Limits;

use super::situation::Situation;

/// Where the camera gives no errors, a picture's squared error is taken to fall with this power of
/// its bitrate: about 2 dB for each doubling, as measured on real ladders.
const ERROR_EXPONENT: f32 = 0.7;
/// The catalog rounds errors to this. Levels that it gives the same error are told apart by the model.
const ROUNDING: f32 = 0.01;

/// One level of one tile.
#[derive(Clone, Copy, Debug, Default)]
pub struct Offer {
    /// Bits a second.
    pub bitrate: f32,
    /// The bits of its last keyframe, unless the viewer has that.
    pub keyframe_bits: f32,
    /// The mean squared error that it leaves.
    pub error: f32,
}

/// A tile's levels that exist and that the viewer can use.
#[derive(Clone, Copy, Debug)]
pub struct Offers {
    /// The error where only the base is shown.
    pub base_error: f32,
    pub levels: [Option<Offer>; 3],
}

/// The error of the base and of each level, against that of the lowest level, by their bitrates.
#[derive(Clone, Copy, Debug)]
pub struct ErrorModel {
    base: f32,
    levels: [f32; 3],
}

impl ErrorModel {
    pub fn of(take: &Take) -> Self {
        let error = |rate: Rate| ((take.level_rates[0] / rate) as f32).powf(ERROR_EXPONENT);
        Self { base: error(take.base_rate), levels: take.level_rates.map(error) }
    }
}

impl Offers {
    /// A level that the device cannot decode is offered only if it is the tile's lowest.
    pub fn of(tile: Tile, it: &Situation<'_>, model: ErrorModel) -> Self {
        let (cache, catalog) = (it.cache, it.cache.catalog());
        let info = |level| catalog.track(Track::of(tile, level));
        // A tile that takes more bits has more detail to lose.
        let detail = match catalog.mse(tile, None) {
            Some(mse) => mse / model.base,
            None => info(Level::Low).bitrate.0 as f32,
        };
        let error = |level: Option<Level>| {
            let modelled = level.map_or(model.base, |it| model.levels[it.index()]);
            catalog.mse(tile, level).map_or(detail * modelled, |mse| mse + ROUNDING * modelled)
        };
        let mut offers = Self { base_error: error(None), levels: [None; 3] };
        for level in Level::ALL.into_iter().filter(|&level| info(level).is_sent()) {
            let track = Track::of(tile, level);
            if !is_usable(track, it) {
                break;
            }
            let is_held = it.history.has(UnitId { track, frame: cache.keyframes(track)[0] });
            offers.levels[level.index()] = Some(Offer {
                bitrate: info(level).bitrate.0 as f32,
                keyframe_bits: if is_held { 0.0 } else { 8.0 * cache.keyframe_bytes(track) as f32 },
                error: error(Some(level)),
            });
        }
        offers
    }

    /// Withdraws each level, but the lowest and the one that is `held`, whose last keyframe had more
    /// `bytes` than that level may have.
    pub fn limit_keyframes(&mut self, held: Option<Level>, bytes: impl Fn(Level) -> usize) {
        let kept = self.nearest(Level::Low).max(held);
        for level in Level::ALL.into_iter().filter(|&level| Some(level) > kept) {
            self.levels[level.index()]
                .take_if(|offer| offer.keyframe_bits > 8.0 * bytes(level) as f32);
        }
    }

    /// The highest level on offer up to `most`, or else the lowest above it.
    pub fn nearest(&self, most: Level) -> Option<Level> {
        let (below, above) = Level::ALL.split_at(most.index() + 1);
        below.iter().rev().chain(above).copied().find(|level| self.levels[level.index()].is_some())
    }
}

/// Whether a track is of any use to a viewer, beside the lower levels of its tile.
pub fn is_usable(track: Track, it: &Situation<'_>) -> bool {
    let Some((tile, level)) = track.tile() else { return false };
    let lower = Level::ALL[..level.index()].iter().map(|&lower| Track::of(tile, lower));
    let catalog = it.cache.catalog();
    catalog.is_sent(track)
        && lower.rev().find(|&lower| catalog.is_sent(lower)).is_none_or(|below| {
            level <= it.view.limits.highest_level()
                && !has_stopped(track, below, it.cache)
                && !is_too_fine(track, below, it.cache, it.view.limits)
        })
}

/// Whether a track no longer reaches this relay, although the one `below` it does. A relay that is
/// short of egress passes on only the lower levels.
pub fn has_stopped(track: Track, below: Track, cache: &Cache) -> bool {
    cache.end_of(track) + cache.reach() / 3 < cache.end_of(below)
}

/// Whether the track `below` has all the detail that the viewer's window can show. Between two of
/// one size the higher has less noise, which shows until the picture is scaled down by half.
pub fn is_too_fine(track: Track, below: Track, cache: &Cache, limits: Limits) -> bool {
    let size = |track| cache.catalog().track(track).size.filter(|_| limits.pixels_per_deg > 0.0);
    let (Some([_, height]), Some([_, lower]), Some((tile, _))) =
        (size(track), size(below), track.tile())
    else {
        return false;
    };
    let [_, top, _, bottom] = cache.take().layout.rect(tile);
    let shown = limits.pixels_per_deg * 180.0 * (bottom - top) as f32;
    f32::from(lower) >= shown * if height > lower { 1.0 } else { 2.0 }
}
