//! What a take's tracks are at present: which are sent, what they cost and how good they look.
//!
//! The idea is that of the catalog in Media over QUIC (draft-ietf-moq-msf). The camera alone writes
//! it, and relays keep the highest version that they have seen. It travels as differences: with 256
//! tiles a whole one has 17 kB, and five a second to two homes would fill half of a thin uplink.

use std::fmt;
use std::ops::Range;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::sphere::Tile;
use crate::take::Take;
use crate::unit::{Frame, Level, TakeId, Track, Tracks};
use crate::units::Rate;

/// The largest mean squared error that 8-bit samples can have.
const MAX_MSE: f32 = 255.0 * 255.0;

/// The facts about a take that change while it runs.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Catalog {
    /// The take that it describes.
    pub take: TakeId,
    /// Grows with each change within the take. Version 0 is [`Catalog::nominal`].
    pub version: u32,
    /// The bandwidth of the camera's uplink; 0 until that has been measured.
    pub uplink: Rate,
    /// One entry for each track, by [`Track::index`].
    pub tracks: Vec<TrackInfo>,
    /// The base's mean squared error over each tile's area, by tile; empty if unknown.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub base_mse: Vec<f32>,
    /// Present while the camera offers [`Track::ORIGINAL`].
    #[serde(skip_serializing_if = "Option::is_none")]
    pub original: Option<OriginalInfo>,
}

/// What the camera's own stream has lately cost.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OriginalInfo {
    /// Its mean bitrate.
    pub bitrate: Rate,
    /// The size of its largest unit.
    pub largest_bytes: u32,
}

/// One track's entry in a [`Catalog`].
///
/// In JSON it is `[first frame, end, kbit/s, mse, [width, height]]`, where `end` is null while the
/// track is being sent.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(from = "PackedTrackInfo", into = "PackedTrackInfo")]
pub struct TrackInfo {
    /// The latest run of frames that the camera sends. It ends at `Frame::MAX` while the track is
    /// being sent.
    pub frames: Range<Frame>,
    /// The track's recent bitrate, keyframes included. For a track that is left out, what it would be.
    pub bitrate: Rate,
    /// The mean squared error of its luma against the source, at the source's size, if known.
    pub mse: Option<f32>,
    /// Its width and height in pixels, if it has pictures.
    pub size: Option<[u16; 2]>,
}

impl TrackInfo {
    /// The [`Self::frames`] of a track that has been sent from the start.
    pub const ALWAYS: Range<Frame> = 0..Frame::MAX;
    /// The [`Self::frames`] of a track that has never been sent.
    pub const NEVER: Range<Frame> = 0..0;
    /// The [`Self::frames`] of a track that is left out only because nobody wants it.
    pub const IDLE: Range<Frame> = Frame::MAX - 1..Frame::MAX - 1;

    /// Whether the camera is sending the track, with no end announced.
    pub fn is_sent(&self) -> bool {
        self.frames.end == Frame::MAX
    }
}

/// A [`TrackInfo`] on the wire. A catalog has hundreds, and shares a thin uplink with the media.
#[derive(Serialize, Deserialize)]
struct PackedTrackInfo(Frame, Option<Frame>, u32, Option<f32>, Option<[u16; 2]>);

impl From<TrackInfo> for PackedTrackInfo {
    fn from(info: TrackInfo) -> Self {
        let end = (!info.is_sent()).then_some(info.frames.end);
        let kbps = (info.bitrate.0 as f64 / 1000.0).ceil() as u32;
        let mse = info.mse.map(|mse| (mse * 100.0).round() / 100.0);
        Self(info.frames.start, end, kbps, mse, info.size)
    }
}

impl From<PackedTrackInfo> for TrackInfo {
    fn from(PackedTrackInfo(start, end, kbps, mse, size): PackedTrackInfo) -> Self {
        let frames = start..end.unwrap_or(Frame::MAX);
        Self { frames, bitrate: Rate(i64::from(kbps) * 1000), mse, size }
    }
}

impl Catalog {
    /// What is assumed until the camera says otherwise: every track is sent, at its nominal rate.
    pub fn nominal(take: &Take) -> Self {
        let entry = |track: Track| {
            let bitrate = match track.tile() {
                Some((_, level)) => take.tile_rate(level),
                None if track == Track::BASE => take.base_rate,
                None => Rate::ZERO,
            };
            let exists = track != Track::SOUND || take.sound;
            let frames = if exists { TrackInfo::ALWAYS } else { TrackInfo::NEVER };
            TrackInfo { frames, bitrate, mse: None, size: None }
        };
        let tracks = (0..take.track_count() as u16).map(Track).map(entry).collect();
        let (version, uplink, base_mse, original) = Default::default();
        Self { take: take.id, version, uplink, tracks, base_mse, original }
    }

    /// Whether the catalog fits `take`. Checked wherever one arrives from the network.
    pub fn is_valid_for(&self, take: &Take) -> bool {
        let is_rate = |rate: Rate| (Rate::ZERO..=Rate::UNLIMITED).contains(&rate);
        let is_mse = |mse: &f32| (0.0..=MAX_MSE).contains(mse);
        let is_entry = |info: &TrackInfo| {
            info.frames.start <= info.frames.end
                && is_rate(info.bitrate)
                && info.mse.iter().all(is_mse)
        };
        self.take == take.id
            && is_rate(self.uplink)
            && self.original.is_none_or(|it| is_rate(it.bitrate))
            && self.tracks.len() == take.track_count()
            && self.tracks.iter().all(is_entry)
            && [0, take.layout.tile_count()].contains(&self.base_mse.len())
            && self.base_mse.iter().all(is_mse)
    }

    /// One track's entry. Panics if the take has no such track.
    #[inline]
    pub fn track(&self, track: Track) -> &TrackInfo {
        &self.tracks[track.index()]
    }

    /// Whether the camera is sending a track.
    #[inline]
    pub fn is_sent(&self, track: Track) -> bool {
        self.tracks.get(track.index()).is_some_and(TrackInfo::is_sent)
    }

    /// The mean squared error of a tile's area when it is shown at `level`, or from the base.
    #[inline]
    pub fn mse(&self, tile: Tile, level: Option<Level>) -> Option<f32> {
        match level {
            Some(level) => self.tracks.get(Track::of(tile, level).index())?.mse,
            None => self.base_mse.get(usize::from(tile.0)).copied(),
        }
    }

    /// The entries of every tile at one level.
    pub fn level(&self, level: Level) -> impl Iterator<Item = &TrackInfo> + Clone {
        self.tracks.iter().skip(Track::of(Tile(0), level).index()).step_by(Level::ALL.len())
    }

    /// The bitrate of all the tracks that are being sent.
    pub fn sent_bitrate(&self) -> Rate {
        self.tracks.iter().filter(|info| info.is_sent()).map(|info| info.bitrate).sum()
    }

    /// The summary that is shown to people, once the uplink has been measured.
    pub fn summary(&self) -> Option<UplinkSummary> {
        let has_room = |info: &&TrackInfo| info.is_sent() || info.frames == TrackInfo::IDLE;
        let coverage = |level| match self.level(level).filter(has_room).count() {
            0 => Coverage::None,
            sent if sent < self.level(level).count() => Coverage::Partial,
            _ => Coverage::Whole,
        };
        let summary = UplinkSummary { bandwidth: self.uplink, levels: Level::ALL.map(coverage) };
        (self.uplink > Rate::ZERO).then_some(summary)
    }
}

/// How a [`Catalog`] differs from the last one on its connection, or at first from the nominal one.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct CatalogUpdate {
    /// The take that it describes.
    pub take: TakeId,
    /// The new [`Catalog::version`].
    pub version: u32,
    /// The new [`Catalog::uplink`].
    pub uplink: Rate,
    /// The entries that have changed.
    pub tracks: Vec<(Track, TrackInfo)>,
    /// The new [`Catalog::base_mse`], if it has changed.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub base_mse: Option<Vec<f32>>,
    /// The new [`Catalog::original`].
    #[serde(skip_serializing_if = "Option::is_none")]
    pub original: Option<OriginalInfo>,
}

impl CatalogUpdate {
    /// The catalog that results from this update to `old`; none if `old` lacks one of its tracks.
    /// `old` may be newer than the version that the sender compared with, as when it came from the
    /// other home.
    pub fn apply_to(self, old: &Catalog) -> Option<Catalog> {
        let mut new = old.clone();
        (new.take, new.version, new.uplink) = (self.take, self.version, self.uplink);
        new.original = self.original;
        for (track, info) in self.tracks {
            *new.tracks.get_mut(track.index())? = info;
        }
        if let Some(base_mse) = self.base_mse {
            new.base_mse = base_mse;
        }
        Some(new)
    }
}

/// Remembers which catalog one connection has carried, in order to send only differences.
#[derive(Clone, Debug, Default)]
pub struct CatalogSender {
    sent: Option<Arc<Catalog>>,
}

impl CatalogSender {
    /// The update that brings the far end to the `new` catalog of `take`, if it lacks that version.
    pub fn update(&mut self, new: &Arc<Catalog>, take: &Take) -> Option<CatalogUpdate> {
        let sent = self.sent.as_ref().filter(|sent| sent.take == new.take);
        if new.version <= sent.map_or(0, |sent| sent.version) {
            return None;
        }
        let old = sent.cloned().unwrap_or_else(|| Arc::new(Catalog::nominal(take)));
        self.sent = Some(new.clone());
        let changed = take.tracks().filter(|&track| new.track(track) != old.track(track));
        Some(CatalogUpdate {
            take: new.take,
            version: new.version,
            uplink: new.uplink,
            tracks: changed.map(|track| (track, new.track(track).clone())).collect(),
            base_mse: (new.base_mse != old.base_mse).then(|| new.base_mse.clone()),
            original: new.original,
        })
    }
}

/// After the keyframe of the base that [`Budget::keyframes_from`] asks for, all tiles have one within so many frames.
pub const RENEWAL_FRAMES: crate::unit::Frame = 16;

/// What a camera asks of its encoder.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Budget {
    /// The target bitrate of all tracks together. Headroom has been taken off already.
    pub bitrate: Rate,
    /// The tracks worth encoding. One that the camera has had to drop is missing for a moment.
    pub tracks: Tracks,
    /// Each track whose last keyframe is before this frame should have another soon.
    pub keyframes_from: crate::unit::Frame,
}

/// What the camera's uplink carries, and what is left out.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct UplinkSummary {
    /// The uplink's bandwidth.
    pub bandwidth: Rate,
    /// How much of the sphere is sent at each level, lowest first.
    pub levels: [Coverage; 3],
}

/// How much of the sphere the camera sends at one level.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Coverage {
    /// No tile.
    None,
    /// Some tiles.
    Partial,
    /// Every tile.
    Whole,
}

impl UplinkSummary {
    /// Whether nothing is left out.
    pub fn is_complete(&self) -> bool {
        self.levels == [Coverage::Whole; 3]
    }

    /// Whether this summary differs enough from `before` to be announced. The bandwidth matters
    /// only while it holds something back, and then only if it has changed by a quarter.
    pub fn is_news_since(&self, before: &Self) -> bool {
        let (now, then) = (self.bandwidth, before.bandwidth);
        let has_moved = now.max(then) > now.min(then) * 1.25;
        self.levels != before.levels || (has_moved && !self.is_complete())
    }
}

impl fmt::Display for UplinkSummary {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(out, "{:.1} Mbit/s", self.bandwidth.as_mbps())?;
        if self.is_complete() {
            return write!(out, ", nothing left out");
        }
        for (name, coverage) in Level::ALL.map(Level::name).into_iter().zip(self.levels) {
            match coverage {
                Coverage::None => write!(out, ", {name} level left out")?,
                Coverage::Partial => write!(out, ", {name} level for some tiles only")?,
                Coverage::Whole => {}
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::sample;

    #[test]
    fn a_catalog_survives_the_wire_in_a_few_kilobytes() {
        let mut catalog = Catalog::nominal(&sample::take());
        for info in &mut catalog.tracks {
            let (mse, size) = (Some(12.25), Some([960, 960]));
            *info = TrackInfo { frames: 1000..Frame::MAX, bitrate: Rate(1_875_000), mse, size };
        }
        catalog.tracks[7].frames = 40..900;
        let json = serde_json::to_string(&catalog).unwrap();
        assert!(json.len() < 3500, "{} bytes", json.len());
        assert_eq!(serde_json::from_str::<Catalog>(&json).unwrap(), catalog);
    }

    #[test]
    fn an_update_carries_only_what_has_changed_since_the_last() {
        let (take, mut sender) = (sample::take(), CatalogSender::default());
        let (mut written, mut read) = (Catalog::nominal(&take), Catalog::nominal(&take));
        for track in [7, 9] {
            written.version += 1;
            written.tracks[track].frames = 0..40;
            let catalog = Arc::new(written.clone());
            let update = sender.update(&catalog, &take).unwrap();
            assert_eq!((update.tracks.len(), sender.update(&catalog, &take)), (1, None));
            read = update.apply_to(&read).unwrap();
            assert_eq!(read, written);
        }
        let mut late = CatalogSender::default().update(&Arc::new(written), &take).unwrap();
        assert_eq!(late.clone().apply_to(&Catalog::nominal(&take)), Some(read.clone()));
        late.tracks[0].0 = Track(5000);
        assert_eq!(late.apply_to(&read), None);
    }

    #[test]
    fn a_catalog_that_does_not_fit_its_take_is_invalid() {
        let take = sample::take();
        let flaws: [fn(&mut Catalog); 6] = [
            |it| it.take.0 += 1,
            |it| _ = it.tracks.pop(),
            |it| it.uplink = Rate(-1),
            |it| it.tracks[3].mse = Some(f32::NAN),
            |it| it.tracks[3].frames = Range { start: 9, end: 8 },
            |it| it.base_mse = vec![1.0; 3],
        ];
        assert!(Catalog::nominal(&take).is_valid_for(&take));
        for flaw in flaws {
            let mut catalog = Catalog::nominal(&take);
            flaw(&mut catalog);
            assert!(!catalog.is_valid_for(&take), "{catalog:?}");
        }
    }

    #[test]
    fn the_summary_names_the_levels_that_are_left_out() {
        let mut catalog = Catalog { uplink: Rate::mbps(20.0), ..Catalog::nominal(&sample::take()) };
        for tile in (0..32).map(Tile) {
            catalog.tracks[Track::of(tile, Level::Top).index()].frames = TrackInfo::NEVER;
        }
        catalog.tracks[Track::of(Tile(31), Level::Middle).index()].frames = 0..50;
        let text = "20.0 Mbit/s, middle level for some tiles only, top level left out";
        assert_eq!(catalog.summary().unwrap().to_string(), text);
    }
}
