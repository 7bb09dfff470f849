//! Viewport PSNR over all the frames that a cohort saw, and its gain over each rival.

use std::collections::BTreeMap;

use panorelay_footage::cells::psnr_db;
use panorelay_footage::rival::{Kind, Rival, still_frame};
use panorelay_proto::sphere::Gaze;
use panorelay_proto::unit::{Frame, Level};
use panorelay_proto::units::{Rate, Time, TimeDelta};
use serde::{Deserialize, Serialize};

use super::merge::Merge;
use super::pictures::Grade;
use super::scoring::{Scoring, degrees, level};
use super::sharpness::ORIGINAL_DB;
use super::stay::Stay;
use crate::report::{Gain, PictureQuality};

/// A view is shown beside a rival's only if their links differ by less than this share.
const SAME_LINK: f64 = 0.05;

/// What one viewer saw of one source frame.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Seen {
    pub viewer: usize,
    pub at: Time,
    pub frame: Frame,
    pub gaze: Gaze,
    /// The link's true rate.
    pub link: Rate,
    pub fov_deg: [f32; 2],
    pub levels: Vec<Option<Level>>,
    pub is_original: bool,
}

impl Seen {
    /// The H.264 rival that was made for this view's link, if one was.
    pub fn rival<'a>(&self, scoring: &Scoring<'a>) -> Option<&'a Rival> {
        let mut rivals = scoring.h264().all().iter();
        rivals.find(|rival| (self.link / rival.summary.link - 1.0).abs() < SAME_LINK)
    }
}

/// Every source frame from the warm-up and the viewer's first picture on. One that was not shown
/// counts as the base alone, at the gaze of when it was due.
pub fn frames_seen(stay: &Stay, warm: Time) -> Vec<Seen> {
    let (viewer, fov_deg, mut seen) = (stay.history.viewer, stay.history.fov_deg, Vec::new());
    for (index, picture) in stay.pictures.iter().enumerate() {
        let gap = picture.until - picture.at;
        let frames = match stay.pictures.get(index + 1) {
            Some(next) if next.take == picture.take => next.frame - picture.frame,
            _ => ((gap / stay.setting.camera.frame_interval()) as Frame).max(1),
        };
        for later in 0..frames {
            let at = picture.at + TimeDelta(gap.0 * i64::from(later) / i64::from(frames));
            if at >= warm {
                let shown = |&grade: &Grade| level(grade).filter(|_| later == 0);
                let (frame, levels) =
                    (picture.frame + later, picture.grades.iter().map(shown).collect());
                seen.push(Seen {
                    viewer,
                    at,
                    frame,
                    gaze: degrees(stay.gaze(at)),
                    link: stay.link(at).min(stay.setting.budget),
                    fov_deg,
                    levels,
                    is_original: picture.is_original && later == 0,
                });
            }
        }
    }
    seen
}

/// How many frames had each PSNR, in hundredths of a dB.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Decibels(BTreeMap<u32, u64>);

impl Decibels {
    fn record(&mut self, db: f32) {
        *self.0.entry((db * 100.0).round() as u32).or_default() += 1;
    }

    /// The mean and the 5th percentile, unless there were no frames.
    fn figures(&self) -> Option<[f64; 2]> {
        let count: u64 = self.0.values().sum();
        let sum: u64 = self.0.iter().map(|(&value, &frames)| u64::from(value) * frames).sum();
        let mut below = 0;
        let (&p5, _) = self.0.iter().find(|(_, frames)| {
            below += **frames;
            below * 20 >= count
        })?;
        Some([sum as f64 / count as f64 / 100.0, f64::from(p5) / 100.0])
    }
}

/// The views of any number of viewers.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct PsnrTally {
    ours: Decibels,
    /// At the same gazes and each moment's rate, in the order of [`Kind::ALL`].
    rivals: [Decibels; 3],
    /// For each kind, the frames at a rate outside those that its rivals were made for.
    beyond_rivals: [u64; 3],
    /// The share of the viewport at each grade, in millionths, summed over frames.
    grades: [u64; 4],
    /// The frames that showed the camera's own picture.
    originals: u64,
    /// The bytes of units that came, and the time in which they did.
    bytes: u64,
    watched_us: u64,
    /// Stored viewers' views of the frame of which the rivals keep a picture, each with its gain
    /// over the H.264 rival.
    stills: Vec<(f32, Seen)>,
}

impl Merge for PsnrTally {
    fn merge(&mut self, other: &Self) {
        Merge::merge(&mut self.ours.0, &other.ours.0);
        for (ours, theirs) in self.rivals.iter_mut().zip(&other.rivals) {
            Merge::merge(&mut ours.0, &theirs.0);
        }
        self.beyond_rivals.merge(&other.beyond_rivals);
        self.grades.merge(&other.grades);
        self.originals += other.originals;
        self.bytes += other.bytes;
        self.watched_us += other.watched_us;
        self.stills.extend_from_slice(&other.stills);
    }
}

impl PsnrTally {
    /// Adds one viewer.
    pub fn add(&mut self, scoring: &Scoring, stay: &Stay, warm: Time, stored: bool) {
        let (frames, period) = (frames_seen(stay, warm), scoring.footage.manifest.period);
        let Some(from) = frames.first().map(|first| first.at) else { return };
        let units =
            stay.chains.firsts.iter().filter(|(at, _)| (from..stay.history.leave).contains(at));
        self.bytes += units.map(|&(_, size)| u64::from(size)).sum::<u64>();
        self.watched_us += (stay.history.leave - from).0 as u64;
        for seen in frames {
            let (viewport, frame) = (scoring.viewports.at(seen.gaze), seen.frame as usize);
            let ours = match seen.is_original {
                true => ORIGINAL_DB,
                false => psnr_db(scoring.footage.error(viewport, seen.frame, &seen.levels)),
            };
            self.originals += u64::from(seen.is_original);
            let theirs =
                scoring.rivals.each_ref().map(|rivals| rivals.psnr_db(seen.link, viewport, frame));
            for (beyond, rivals) in self.beyond_rivals.iter_mut().zip(scoring.rivals) {
                *beyond += u64::from(!rivals.spans(seen.link));
            }
            self.ours.record(ours);
            for (tally, theirs) in self.rivals.iter_mut().zip(theirs) {
                if let Some(theirs) = theirs {
                    tally.record(theirs);
                }
            }
            for &(tile, share) in &stay.setting.sights.at(stay.gaze(seen.at)).viewport.0 {
                self.grades[seen.levels[tile].map_or(0, |level| 1 + level.index())] +=
                    (share * 1e6) as u64;
            }
            if let Some(theirs) = theirs[Kind::H264 as usize]
                && stored
                && !seen.is_original
                && seen.rival(scoring).is_some()
                && frame % period == still_frame(period)
            {
                self.stills.push((ours - theirs, seen));
            }
        }
    }

    /// Its figures, unless it has no frames. Gains mean something only within one cohort.
    pub fn figures(&self) -> Option<PictureQuality> {
        let [viewport_psnr_db, p5_db] = self.ours.figures()?;
        let [h264, av1, medium] = self.rivals.each_ref().map(Decibels::figures);
        // The H.264 rivals also judge turns, and the report says when the nearest had to stand in.
        let av1 = av1.filter(|_| self.beyond_rivals[Kind::Av1 as usize] == 0);
        let medium = medium.filter(|_| self.beyond_rivals[Kind::Medium as usize] == 0);
        let gain = |rival: Option<[f64; 2]>| rival.map(|[mean, _]| viewport_psnr_db - mean);
        let frames = self.grades.iter().sum::<u64>().max(1) as f64;
        Some(PictureQuality {
            viewport_psnr_db,
            p5_db,
            gain: Gain {
                gain_h264_db: gain(h264),
                p5_gain_h264_db: h264.map(|[_, p5]| p5_db - p5),
                gain_av1_db: gain(av1),
                gain_x264_medium_db: gain(medium),
            },
            viewport_levels: self.grades.map(|share| share as f64 / frames),
            original_share: self.originals as f64 / self.ours.0.values().sum::<u64>() as f64,
            received_mbps: self.bytes as f64 * 8.0 / self.watched_us.max(1) as f64,
        })
    }

    /// The view to show beside the rival's, with its gain: the one nearest to the mean gain.
    pub fn typical_still(&self) -> Option<&(f32, Seen)> {
        let mean = self.figures()?.gain.gain_h264_db? as f32;
        let rank =
            |(gain, seen): &&(f32, Seen)| ((gain - mean).abs().to_bits(), seen.viewer, seen.at);
        self.stills.iter().min_by_key(rank)
    }
}
