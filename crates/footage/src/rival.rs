//! The rivals: the whole sphere as one ordinary stream, encoded for one steady link alone.

use std::fmt;
use std::io::{Read, Write};
use std::path::{Path, PathBuf};

use fast_image_resize::images::{TypedImage, TypedImageRef};
use fast_image_resize::pixels::U8;
use fast_image_resize::{FilterType, ResizeAlg, ResizeOptions, Resizer};
use flate2::Compression;
use flate2::read::GzDecoder;
use flate2::write::GzEncoder;
use panorelay_media::{Picture, Size};
use panorelay_proto::sphere::Gaze;
use panorelay_proto::units::Rate;
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

use crate::cells::{Errors, Reference, psnr_db};
use crate::clip::{Clip, Recipe};
use crate::view::Footprints;
use crate::{Error, ffmpeg, files};

/// A rival's bitrate, as a share of its link.
const LINK_SHARE: f64 = 0.85;
/// The buffer of a live rival's rate control.
const BUFFER_S: f64 = 0.3;
/// Each width that is tried is at most this many times the one before.
const WIDTH_STEP: f64 = 1.25;
/// The narrowest that is tried is about this share of the source's.
const NARROWEST: f64 = 0.15;
/// Wider pictures are no longer tried once one scores this far below the best.
const PAST_THE_BEST_DB: f64 = 0.2;
/// Widths are compared by views all round at these pitches, where people mostly look.
const PITCHES_DEG: [f32; 5] = [-25.0, -10.0, -5.0, 0.0, 10.0];

/// What encodes a rival.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Kind {
    /// x264 `veryfast`, `zerolatency`.
    H264,
    /// libaom `realtime`, `cpu-used 8`.
    Av1,
    /// x264 `medium`, tuned for PSNR, with look-ahead and no limit on its buffer: not a live stream.
    Medium,
}

impl Kind {
    /// Every kind, in the order of their numbers.
    pub const ALL: [Self; 3] = [Self::H264, Self::Av1, Self::Medium];

    /// ffmpeg's options. Threads would cut the picture into slices or tiles, which costs quality.
    fn options(self, rate: Rate) -> String {
        let (rate, buffer) = (rate.0, (rate * BUFFER_S).0);
        let x264 = "-c:v libx264 -x264-params keyint=infinite:scenecut=0 -f h264";
        let aom = "-c:v libaom-av1 -usage realtime -cpu-used 8 -lag-in-frames 0 -g 1000000 -f ivf";
        let live = format!("-maxrate {rate} -bufsize {buffer}");
        let codec = match self {
            Self::H264 => format!("{x264} -preset veryfast -tune zerolatency {live}"),
            Self::Av1 => format!("{aom} -minrate {rate} {live}"),
            Self::Medium => format!("{x264} -preset medium -tune psnr"),
        };
        format!("-threads 1 -b:v {rate} {codec}")
    }
}

impl fmt::Display for Kind {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        out.pad(match self {
            Self::H264 => "h264",
            Self::Av1 => "av1",
            Self::Medium => "medium",
        })
    }
}

/// One width that was tried.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Trial {
    /// Pixels around the horizon.
    pub width: usize,
    /// The mean bitrate of the whole stream.
    pub mbps: f64,
    /// The mean PSNR of views all round.
    pub psnr_db: f64,
}

impl fmt::Display for Trial {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            out,
            "{:5} pixels wide, {:6.3} Mbit/s, {:.2} dB",
            self.width, self.mbps, self.psnr_db
        )
    }
}

/// What a rival is, and how its width was chosen.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Summary {
    /// What encoded it.
    pub kind: Kind,
    /// The link that it is for.
    pub link: Rate,
    /// The clip that it shows.
    pub recipe: Recipe,
    /// The width that scored best.
    pub best: Trial,
    /// Every width that was tried.
    pub tried: Vec<Trial>,
}

/// One rival, scored.
#[derive(Clone, Debug, PartialEq)]
pub struct Rival {
    /// How the rival was encoded, and what it scored.
    pub summary: Summary,
    /// The errors of one period of the clip after settling, by frame number modulo the period.
    pub(crate) frames: Vec<Errors>,
}

impl Rival {
    /// Its errors in any frame of the endless play.
    pub fn errors(&self, frame: usize) -> &Errors {
        &self.frames[frame % self.frames.len()]
    }

    /// The rival in a footage folder, unless none has been made of this clip.
    pub fn load(
        folder: &Path,
        recipe: &Recipe,
        kind: Kind,
        link: Rate,
    ) -> Result<Option<Self>, Error> {
        let path = |extension| path(folder, kind, link, extension);
        if !path("json").exists() {
            return Ok(None);
        }
        let summary: Summary = files::read_json(&path("json"))?;
        if summary.recipe != *recipe {
            return Ok(None);
        }
        let frames: Vec<Errors> = files::read_packed(&path("errors"))?;
        Ok(Some(Self { summary, frames }))
    }

    /// Writes all but its still into a footage folder.
    pub fn store(&self, folder: &Path) -> Result<(), Error> {
        let path = |extension| path(folder, self.summary.kind, self.summary.link, extension);
        files::write_packed(&path("errors"), &self.frames)?;
        files::write_json(&path("json"), &self.summary)
    }

    /// Whether a footage folder has its [`still`](Self::still), which only illustrates a report.
    pub fn has_still(&self, folder: &Path) -> bool {
        path(folder, self.summary.kind, self.summary.link, "yuv.gz").exists()
    }

    /// Its decoded picture in the middle of the clip's way forward: see [`still_frame`].
    pub fn still(&self, folder: &Path) -> Result<Picture, Error> {
        let Summary { kind, link, best: Trial { width, .. }, .. } = self.summary;
        let (path, mut picture) = (path(folder, kind, link, "yuv.gz"), Picture::new(sized(width)));
        let unpacked = GzDecoder::new(&files::read(&path)?[..]).read_exact(picture.bytes_mut());
        unpacked.map_err(|error| files::blame(&path, error))?;
        Ok(picture)
    }
}

/// The frame, modulo the clip's period, of which each rival keeps a picture.
pub fn still_frame(period: usize) -> usize {
    period / 4
}

fn path(folder: &Path, kind: Kind, link: Rate, extension: &str) -> PathBuf {
    folder.join(format!("rivals/{kind}-{}k.{extension}", link.0 as f64 / 1000.0))
}

fn sized(width: usize) -> Size {
    Size { width, height: width / 2 }
}

/// Encodes and scores rivals, each at ever greater widths until it is past its best, and stores
/// them in a footage folder. `progress` hears of each width.
pub fn encode(
    clip: &Clip,
    wanted: &[(Kind, Rate)],
    folder: &Path,
    progress: impl Fn(Kind, Rate, Trial) + Sync,
) -> Result<(), Error> {
    let references: Vec<_> = clip.pictures.par_iter().map(Reference::of).collect();
    let search =
        |&(kind, link): &(Kind, Rate)| Search { kind, link, tried: Vec::new(), best: None };
    let mut searches: Vec<_> = wanted.iter().map(search).collect();
    for width in widths(clip.size().width) {
        if searches.is_empty() {
            break;
        }
        let is_widest = width == clip.size().width;
        let scaled: Vec<_> = clip.pictures.par_iter().map(|it| scale(it, sized(width))).collect();
        searches.par_iter_mut().with_max_len(1).try_for_each(|search| {
            let stream = Stream::encode(clip, &scaled, &references, search.kind, search.link)?;
            progress(search.kind, search.link, stream.trial);
            search.add(stream);
            if is_widest || search.is_past_best() {
                search.store(&clip.recipe, folder)?;
            }
            Ok::<_, Error>(())
        })?;
        searches.retain(|search| !search.is_past_best());
    }
    Ok(())
}

/// The widths to try, the narrowest first and the source's last.
fn widths(source: usize) -> Vec<usize> {
    let narrower = |&width: &usize| {
        let next = ((width as f64 / WIDTH_STEP).ceil() as usize).next_multiple_of(8);
        (next < width && next as f64 >= source as f64 * NARROWEST).then_some(next)
    };
    let mut widths: Vec<_> = std::iter::successors(Some(source), narrower).collect();
    widths.reverse();
    widths
}

/// Scales with Lanczos's filter, as a careful operator would.
fn scale(from: &Picture, size: Size) -> Picture {
    let (mut picture, mut resizer) = (Picture::new(size), Resizer::new());
    let options = ResizeOptions::new().resize_alg(ResizeAlg::Convolution(FilterType::Lanczos3));
    let (luma, chroma) = picture.bytes_mut().split_at_mut(size.area());
    let (blue, red) = chroma.split_at_mut(chroma.len() / 2);
    for ((to, samples), step) in [luma, blue, red].into_iter().zip(from.planes()).zip([1, 2, 2]) {
        let sides = |size: Size| [size.width, size.height].map(|side| (side / step) as u32);
        let ([from_width, from_height], [width, height]) = (sides(from.size()), sides(size));
        let source = TypedImageRef::<U8>::from_buffer(from_width, from_height, samples);
        let mut target = TypedImage::from_buffer(width, height, to).expect("a plane");
        resizer.resize_typed(&source.expect("a plane"), &mut target, &options).expect("two planes");
    }
    picture
}

/// The search for one rival's best width.
struct Search {
    kind: Kind,
    link: Rate,
    tried: Vec<Trial>,
    best: Option<Stream>,
}

impl Search {
    fn add(&mut self, stream: Stream) {
        self.tried.push(stream.trial);
        if self.best.as_ref().is_none_or(|best| stream.trial.psnr_db > best.trial.psnr_db) {
            self.best = Some(stream);
        }
    }

    fn is_past_best(&self) -> bool {
        let (Some(best), Some(last)) = (&self.best, self.tried.last()) else { return false };
        last.psnr_db < best.trial.psnr_db - PAST_THE_BEST_DB
    }

    fn store(&self, recipe: &Recipe, folder: &Path) -> Result<(), Error> {
        let Self { kind, link, ref tried, best: Some(ref best) } = *self else { return Ok(()) };
        let mut still = GzEncoder::new(Vec::new(), Compression::fast());
        still.write_all(best.still.bytes())?;
        files::write(&path(folder, kind, link, "yuv.gz"), &still.finish()?)?;
        let summary =
            Summary { kind, link, recipe: recipe.clone(), best: best.trial, tried: tried.clone() };
        Rival { summary, frames: best.frames.clone() }.store(folder)
    }
}

/// A rival at one width, decoded and scored.
struct Stream {
    trial: Trial,
    frames: Vec<Errors>,
    still: Picture,
}

impl Stream {
    fn encode(
        clip: &Clip,
        scaled: &[Picture],
        references: &[Reference],
        kind: Kind,
        link: Rate,
    ) -> Result<Self, Error> {
        let (size, settling, period) = (scaled[0].size(), clip.settling_frames(), clip.period());
        let file = tempfile::NamedTempFile::new()?;
        let pictures = (0..settling + period).map(|frame| &scaled[clip.index(frame)]);
        ffmpeg::encode(pictures, size, clip.fps, &kind.options(link * LINK_SHARE), file.path())?;

        let mut reader = ffmpeg::Reader::open(file.path(), None)?;
        let (mut frames, mut picture, mut still) = (Vec::new(), Picture::new(size), None);
        for frame in 0..settling + period {
            if !reader.read(&mut picture)? {
                return Err(files::blame(file.path(), format!("the {kind} rival dropped frames")));
            }
            if frame >= settling {
                frames.push(references[clip.index(frame)].errors_of(&picture));
                if frame % period == still_frame(period) {
                    still = Some(picture.clone());
                }
            }
        }
        frames.rotate_right(settling % period);
        let seconds = (settling + period) as f64 / clip.fps;
        let mbps = file.as_file().metadata()?.len() as f64 * 8e-6 / seconds;
        let trial = Trial { width: size.width, mbps, psnr_db: psnr_all_round(&frames) };
        Ok(Self { trial, frames, still: still.expect("a whole period was scored") })
    }
}

/// The mean PSNR of square views of 90 degrees, all round and over all frames.
pub fn psnr_all_round(frames: &[Errors]) -> f64 {
    let footprints = Footprints::of_viewport([90.0; 2]);
    let (mut sum, mut count) = (0.0, 0.0);
    for yaw_deg in (0..360_u16).step_by(15) {
        for pitch_deg in PITCHES_DEG {
            let footprint = footprints.at(Gaze::new(yaw_deg.into(), pitch_deg));
            sum += frames.iter().map(|it| f64::from(psnr_db(footprint.error(it)))).sum::<f64>();
            count += frames.len() as f64;
        }
    }
    sum / count
}
