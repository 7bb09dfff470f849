//! Keeps the take's [`Catalog`], and decides when the relays get a new version.

use std::sync::Arc;

use panorelay_proto::catalog::{Catalog, OriginalInfo, TrackInfo, UplinkSummary};
use panorelay_proto::take::Take;
use panorelay_proto::unit::{Frame, Header, Track};
use panorelay_proto::units::{Rate, Time, TimeDelta};

use super::params::params;

/// About the size of one track's entry on the wire.
const ENTRY_BYTES: usize = 32;

pub(super) struct CatalogWriter {
    /// The catalog as it is now.
    pub current: Catalog,
    /// The version that the relays have.
    published: Arc<Catalog>,
    published_at: Time,
    /// When a version last had the figures of every track.
    figures_at: Time,
    /// The last summary that was reported, and when.
    reported: Option<(UplinkSummary, Time)>,
    /// Whether the encoder reports bitrates. If it does not, they are measured from the units.
    is_described: bool,
    /// By track, how many units its measured bitrate is the mean of.
    samples: Vec<Frame>,
    /// How many units a measured bitrate is averaged over at most.
    window: Frame,
    fps: f64,
}

impl CatalogWriter {
    pub fn new(now: Time, take: &Take) -> Self {
        let window = (params().bitrate_window / take.frame_interval()).max(1.0) as Frame;
        Self {
            current: Catalog::nominal(take),
            published: Arc::new(Catalog::nominal(take)),
            published_at: now,
            figures_at: now,
            reported: None,
            is_described: false,
            // The nominal bitrate stands in for the first half of the window.
            samples: vec![window / 2; take.track_count()],
            window,
            fps: take.fps,
        }
    }

    /// The newest version for the relays. They assume the first, the nominal one, by themselves.
    pub fn published(&self) -> &Arc<Catalog> {
        &self.published
    }

    /// Takes the encoder's account of its tracks.
    pub fn describe(&mut self, encoded: &Catalog) {
        self.is_described = true;
        self.current.base_mse.clone_from(&encoded.base_mse);
        for (info, encoded) in self.current.tracks.iter_mut().zip(&encoded.tracks) {
            *info = TrackInfo { frames: info.frames.clone(), ..encoded.clone() };
        }
    }

    /// Adds a unit to its track's measured bitrate.
    pub fn measure(&mut self, header: &Header) {
        let index = header.track.index();
        // Every track begins with a keyframe, which says nothing of its bitrate.
        if self.is_described || header.frame == 0 || index >= self.samples.len() {
            return;
        }
        self.samples[index] = self.window.min(self.samples[index] + 1);
        let sample = Rate((f64::from(header.size) * 8.0 * self.fps) as i64);
        let mean = &mut self.current.tracks[index].bitrate;
        *mean += (sample - *mean) * (1.0 / f64::from(self.samples[index]));
    }

    /// Notes that a track is sent, or left out, from frame `next` on.
    pub fn set_sent(&mut self, track: Track, is_sent: bool, next: Frame) {
        let info = &mut self.current.tracks[track.index()];
        match (info.is_sent(), is_sent) {
            (false, true) => info.frames = next..Frame::MAX,
            (true, false) => info.frames.end = next.max(info.frames.start),
            _ => {}
        }
    }

    /// Notes whether a track is left out only because nobody wants it.
    pub fn set_idle(&mut self, track: Track, is_idle: bool) {
        let frames = &mut self.current.tracks[track.index()].frames;
        if is_idle {
            *frames = TrackInfo::IDLE;
        } else if *frames == TrackInfo::IDLE {
            *frames = TrackInfo::NEVER;
        }
    }

    /// Makes a new version if enough has changed since the last, and says whether it did.
    pub fn publish(&mut self, now: Time) -> bool {
        if now - self.published_at < params().catalog_interval {
            return false;
        }
        let may_have_figures =
            self.published.version == 0 || now - self.figures_at >= self.figures_interval();
        let with_figures = may_have_figures && self.have_figures_moved();
        let mut pairs = self.current.tracks.iter().zip(&self.published.tracks);
        let has_same_offer = self.current.original.is_some() == self.published.original.is_some();
        if !with_figures && has_same_offer && pairs.all(|(new, old)| new.frames == old.frames) {
            return false;
        }
        self.current.version += 1;
        let published = Arc::make_mut(&mut self.published);
        (published.version, published.uplink) = (self.current.version, self.current.uplink);
        published.original = self.current.original;
        // Only entries that change are sent, so figures wait for their own, rarer versions.
        for (old, new) in published.tracks.iter_mut().zip(&self.current.tracks) {
            if with_figures || new.frames != old.frames || new.size != old.size {
                old.clone_from(new);
            }
        }
        if with_figures {
            published.base_mse.clone_from(&self.current.base_mse);
            self.figures_at = now;
        }
        self.published_at = now;
        true
    }

    /// The summary of the published version, if it is time to tell people of it.
    pub fn report(&mut self, now: Time) -> Option<UplinkSummary> {
        if self.reported.is_some_and(|(_, at)| now - at < params().report_interval) {
            return None;
        }
        let summary = self.published.summary()?;
        if self.reported.is_some_and(|(before, _)| !summary.is_news_since(&before)) {
            return None;
        }
        self.reported = Some((summary, now));
        Some(summary)
    }

    fn figures_interval(&self) -> TimeDelta {
        let share = self.current.uplink * params().catalog_share;
        let both_copies = 2 * self.current.tracks.len() * ENTRY_BYTES;
        let is_measured = self.published.uplink > Rate::ZERO;
        let affordable = if is_measured { share.time_for(both_copies) } else { TimeDelta::ZERO };
        affordable.max(params().catalog_figures_interval)
    }

    fn have_figures_moved(&self) -> bool {
        let (new, old) = (&self.current, &self.published);
        let entry_has_moved = |(new, old): (&TrackInfo, &TrackInfo)| {
            new.size != old.size
                || differs(new.bitrate.as_mbps(), old.bitrate.as_mbps())
                || differs(new.mse.unwrap_or(0.0).into(), old.mse.unwrap_or(0.0).into())
        };
        let original_has_moved = |(new, old): (OriginalInfo, OriginalInfo)| {
            differs(new.bitrate.as_mbps(), old.bitrate.as_mbps())
                || differs(new.largest_bytes.into(), old.largest_bytes.into())
        };
        differs(new.uplink.as_mbps(), old.uplink.as_mbps())
            || new.original.zip(old.original).is_some_and(original_has_moved)
            || new.tracks.iter().zip(&old.tracks).any(entry_has_moved)
            || new.base_mse.len() != old.base_mse.len()
            || new.base_mse.iter().zip(&old.base_mse).any(|(&a, &b)| differs(a.into(), b.into()))
    }
}

fn differs(a: f64, b: f64) -> bool {
    a.max(b) > a.min(b) * (1.0 + params().catalog_tolerance)
}
