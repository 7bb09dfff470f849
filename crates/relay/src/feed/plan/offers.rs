//! What each level of a tile would cost one viewer, and how good it would look.

use panorelay_proto::cache::Cache;
use panorelay_proto::sphere::Tile;
use panorelay_proto::take::Take;
use panorelay_proto::unit::{Level, Track};
use panorelay_proto::units::Rate;
use panorelay_proto::wire::Limits;

/// Where the camera gives no errors, a picture's squared error is taken to fall with this power of
/// its bitrate: about 2 dB for each doubling, as measured on real ladders.
const ERROR_EXPONENT: f32 = 0.7;

/// One level of one tile.
#[derive(Clone, Copy, Debug, Default)]
pub struct Offer {
    /// Bits a second.
    pub bitrate: f32,
    /// The bits of its last keyframe.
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
    /// A level above `decodable` is offered only if it is the tile's lowest.
    pub fn of(
        tile: Tile,
        cache: &Cache,
        model: ErrorModel,
        limits: Limits,
        decodable: Level,
    ) -> Self {
        let catalog = cache.catalog();
        let info = |level| catalog.track(Track::of(tile, level));
        let is_measured = catalog.mse(tile, None).is_some()
            && Level::ALL.iter().all(|&level| !info(level).is_sent() || info(level).mse.is_some());
        // A tile that takes more bits has more detail to lose.
        let detail = info(Level::Low).bitrate.0 as f32;
        let error = |level: Option<Level>| match catalog.mse(tile, level) {
            Some(mse) if is_measured => mse,
            _ => detail * level.map_or(model.base, |it| model.levels[it.index()]),
        };
        let mut offers = Self { base_error: error(None), levels: [None; 3] };
        let mut below: Option<Track> = None;
        for level in Level::ALL.into_iter().filter(|&level| info(level).is_sent()) {
            let track = Track::of(tile, level);
            let is_useless = |below| {
                level > decodable
                    || has_stopped(track, below, cache)
                    || is_too_fine(track, below, cache, limits)
            };
            if below.replace(track).is_some_and(is_useless) {
                break;
            }
            offers.levels[level.index()] = Some(Offer {
                bitrate: info(level).bitrate.0 as f32,
                keyframe_bits: keyframe_bits(track, cache),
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

/// What one of some tiles costs at a level, on average. Its error is left at 0.
pub fn mean(tiles: &[Tile], level: Level, cache: &Cache) -> Offer {
    let (mut sum, count) = (Offer::default(), tiles.len().max(1) as f32);
    for track in tiles.iter().map(|&tile| Track::of(tile, level)) {
        sum.bitrate += cache.catalog().track(track).bitrate.0 as f32;
        sum.keyframe_bits += keyframe_bits(track, cache) / count;
    }
    Offer { bitrate: sum.bitrate / count, ..sum }
}

fn keyframe_bits(track: Track, cache: &Cache) -> f32 {
    8.0 * cache.keyframe_bytes(track) as f32
}

/// The pixels a second that it takes to decode a track; 0 if it has no pictures.
pub fn pixel_rate(track: Track, cache: &Cache) -> f32 {
    let [width, height] = cache.catalog().track(track).size.unwrap_or_default();
    f32::from(width) * f32::from(height) * cache.take().fps as f32
}

/// Whether a track no longer reaches this relay, although the one `below` it does. A relay that is
/// short of egress passes on only the lower levels.
fn has_stopped(track: Track, below: Track, cache: &Cache) -> bool {
    cache.end_of(track) + cache.reach() / 3 < cache.end_of(below)
}

/// Whether the track `below` has all the detail that the viewer's window can show. Between two of
/// one size the higher has less noise, which shows until the picture is scaled down by half.
fn is_too_fine(track: Track, below: Track, cache: &Cache, limits: Limits) -> bool {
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
