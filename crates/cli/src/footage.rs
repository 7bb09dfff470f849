//! `panorelay footage`: real clips for `sim` and `bench`, and the rivals that they are scored against.

use std::path::{Path, PathBuf};
use std::process::ExitCode;

use panorelay_footage::clip::{Clip, Origin, Recipe};
use panorelay_footage::film::{self, Shot};
use panorelay_footage::rival::{self, Kind, Rival};
use panorelay_footage::rivals::{Rivals, missing_links};
use panorelay_footage::{Footage, Manifest};
use panorelay_lab::judge;
use panorelay_lab::scenario::Scenario;
use panorelay_media::{Codec, Format};
use panorelay_proto::sphere::Layout;
use panorelay_proto::unit::Level;
use panorelay_proto::units::Rate;

use crate::experiment::progress_bar;
use crate::failure::{Outcome, bad_input};
use crate::options;
use crate::output::{answer, complain};

/// How far a table's PSNR may be from that of views really drawn, in the mean.
const TOLERANCE_DB: f32 = 0.2;

/// Prepare real clips for `sim` and `bench`, and the ordinary streams to compare them with
#[derive(clap::Args)]
pub struct Args {
    /// The folder that holds a folder for each clip
    #[arg(long, value_name = "DIR", global = true, default_value = "footage")]
    footage: PathBuf,
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Make a video as a hand-held camera would film it: moving, tilted, noisy and compressed
    Film(Film),
    /// Encode a clip, looped forwards and backwards, as `publish` would, and score every unit
    Prepare(Prepare),
    /// Encode and score the ordinary streams that a scenario's links are compared with,
    /// unless they exist
    Rivals {
        /// The scenario file
        scenario: PathBuf,
        /// Which: h264 (x264 veryfast), av1 (libaom realtime), medium (x264 medium)
        #[arg(long, value_delimiter = ',', default_value = "h264,av1,medium")]
        #[arg(value_parser = options::word::<Kind>)]
        only: Vec<Kind>,
    },
    /// Write each track of a clip as a stream that ffmpeg decodes
    Tracks {
        /// The clip
        name: String,
        /// The folder to write them into
        #[arg(long, value_name = "DIR")]
        out: PathBuf,
    },
    /// Draw some views of a run, and compare their PSNR with what its report assumed
    Verify {
        /// The folder that `sim` or `bench` was given as `--out`
        run: PathBuf,
        /// How many views
        #[arg(long, default_value = "100")]
        views: usize,
    },
}

#[derive(clap::Args)]
struct Film {
    /// The video to write, such as walk.mp4
    out: PathBuf,
    /// An equirectangular photograph to walk through [default: the built-in hall]
    panorama: Option<PathBuf>,
    /// Pixels around the horizon
    #[arg(long, value_name = "PIXELS", default_value = "1920")]
    #[arg(value_parser = clap::value_parser!(u16).range(256..=8192))]
    width: u16,
    /// How many frames, at 30 a second. All are held in memory
    #[arg(long, default_value = "129", value_parser = clap::value_parser!(u16).range(1..))]
    frames: u16,
    /// Lean the camera so far, which carries the scene's detail away from the horizon
    #[arg(long, value_name = "DEGREES", default_value = "35", allow_hyphen_values = true)]
    tilt_deg: f32,
    /// The standard deviation of the sensor's noise
    #[arg(long, default_value = "3")]
    noise: f64,
    /// The bitrate of the camera's H.264 stream, in kbit/s
    #[arg(long, default_value = "8000", value_parser = clap::value_parser!(u32).range(10..=1_000_000))]
    kbps: u32,
    /// Chooses the heading, the sway and the noise
    #[arg(long, default_value = "1")]
    seed: u32,
}

#[derive(clap::Args)]
struct Prepare {
    /// The name by which scenarios refer to the clip
    name: panorelay_proto::call::CallName,
    /// An equirectangular video that ffmpeg can open [default: the built-in hall]
    input: Option<PathBuf>,
    /// An ffmpeg filter to pass it through, such as "scale=3840:1920"
    #[arg(long, requires = "input")]
    filter: Option<String>,
    /// The built-in scene's pixels around the horizon
    #[arg(long, value_name = "PIXELS", default_value = "7680", conflicts_with = "input")]
    #[arg(value_parser = clap::value_parser!(u16).range(256..=16_384))]
    width: u16,
    /// Have the built-in scene's camera stand still from one second until another
    #[arg(long, num_args = 2, value_names = ["FROM", "UNTIL"], conflicts_with = "input")]
    stop_s: Vec<f64>,
    /// The most frames to take. All are held in memory: 44 MB each at 8K
    #[arg(long, default_value = "129", value_parser = clap::value_parser!(u16).range(1..))]
    frames: u16,
    /// Turn the camera so far to the right
    #[arg(long, value_name = "DEGREES", default_value = "0", allow_hyphen_values = true)]
    turn_deg: f64,
    /// Add sensor noise with this standard deviation
    #[arg(long, default_value = "0")]
    noise: f64,
    /// Play it only forwards. If it is FLV or MPEG-TS, viewers may then be sent the camera's own stream
    #[arg(long = "loop", requires = "input")]
    is_loop: bool,
    /// The codec, as for `publish`
    #[arg(long, default_value_t)]
    codec: Codec,
    /// The tiles, as for `publish`
    #[arg(long, default_value_t = Layout::DEFAULT)]
    grid: Layout,
}

pub fn run(Args { footage: root, command }: Args) -> Outcome {
    match command {
        Command::Film(args) => film(args)?,
        Command::Prepare(args) => prepare(&root, args)?,
        Command::Rivals { scenario, only } => rivals(&root, &scenario, &only)?,
        Command::Tracks { name, out } => tracks(&root.join(name), &out)?,
        Command::Verify { run, views } => return verify(&root, &run, views),
    }
    Ok(ExitCode::SUCCESS)
}

fn film(args: Film) -> anyhow::Result<()> {
    let shot = Shot {
        panorama: args.panorama,
        width: usize::from(args.width).next_multiple_of(4),
        frames: args.frames.into(),
        tilt_deg: args.tilt_deg,
        noise: args.noise,
        rate: Rate(i64::from(args.kbps) * 1000),
        seed: args.seed.into(),
    };
    if args.out.exists() {
        return Err(bad_input(format!("{} exists already", args.out.display())));
    }
    film::film(&shot, &args.out).map_err(bad_input)?;
    answer!("Wrote {} frames into {}", shot.frames, args.out.display());
    Ok(())
}

fn prepare(root: &Path, args: Prepare) -> anyhow::Result<()> {
    let Prepare {
        name,
        input,
        filter,
        width,
        stop_s,
        frames,
        turn_deg,
        noise,
        is_loop,
        codec,
        grid: layout,
    } = args;
    let origin = match input {
        Some(path) => Origin::File { path: std::path::absolute(path)?, filter },
        None => Origin::Hall {
            width: usize::from(width).next_multiple_of(4),
            stop_s: stop_s.try_into().unwrap_or_default(),
        },
    };
    let clip = Clip::load(&Recipe { origin, frames: frames.into(), turn_deg, noise, is_loop })
        .map_err(bad_input)?;
    let format = Format { layout, width: clip.size().width, fps: clip.fps, top_rate: None };
    format.check().map_err(bad_input)?;
    let bar = progress_bar(name.as_str(), 0);
    let footage = panorelay_footage::prepare(
        &clip,
        &format,
        codec,
        &root.join(name.as_str()),
        |done, all| {
            bar.set_length(all.into());
            bar.set_position(done.into());
        },
    )?;
    bar.finish_and_clear();

    let Manifest { base_rate, level_rates, loop_frames, encoder_cores, .. } = footage.manifest;
    answer!(
        "{name}: {} at {:.2} frames/s, a loop of {loop_frames} frames; encoding takes {encoder_cores:.1} cores",
        clip.size(),
        clip.fps
    );
    let levels = Level::ALL.map(|level| (Some(level), level_rates[level.index()]));
    for (level, rate) in [(None, base_rate)].into_iter().chain(levels) {
        let psnr_db = rival::psnr_all_round(std::slice::from_ref(footage.mean_errors(level)));
        answer!("{:>8} {:7.3} Mbit/s {psnr_db:6.2} dB", level_name(level), rate.as_mbps());
    }
    Ok(())
}

fn level_name(level: Option<Level>) -> String {
    level.map_or("base".into(), |level| format!("{level:?}").to_lowercase())
}

fn rivals(root: &Path, scenario: &Path, kinds: &[Kind]) -> anyhow::Result<()> {
    let clips = Scenario::load(scenario).map_err(bad_input)?.clips();
    if clips.iter().all(|(_, ranges)| ranges.is_empty()) {
        return Err(bad_input("the scenario shows no footage on a link that has `mbps`"));
    }
    for (name, mut ranges) in clips {
        let folder = root.join(&name);
        let recipe = Manifest::load(&folder).map_err(bad_input)?.recipe;
        // Steady links come first, since their rivals may also serve the links that swing.
        ranges.sort_by_key(|[low, high]| low != high);
        let mut missing = Vec::new();
        for &kind in kinds {
            let mut links = Rivals::load(&folder, &recipe, kind)?.links();
            for &range in &ranges {
                let more = missing_links(&links, range);
                missing.extend(more.iter().map(|&link| (kind, link)));
                links.extend(more);
            }
        }
        if !missing.is_empty() {
            let clip = Clip::load(&recipe).map_err(bad_input)?;
            rival::encode(&clip, &missing, &folder, |kind, link, trial| {
                complain!("tried {kind} for {} Mbit/s: {trial}", link.as_mbps());
            })?;
        }
        for &kind in kinds {
            for Rival { summary, .. } in Rivals::load(&folder, &recipe, kind)?.all() {
                answer!(
                    "{name}, {kind:6} for {:6} Mbit/s: {}",
                    summary.link.as_mbps(),
                    summary.best
                );
            }
        }
    }
    Ok(())
}

fn tracks(folder: &Path, out: &Path) -> anyhow::Result<()> {
    let footage = Footage::load(folder).map_err(bad_input)?;
    let (payloads, manifest) = (footage.payloads().map_err(bad_input)?, &footage.manifest);
    // Every track then loops back at least once.
    let frames = manifest.loop_starts.iter().max().unwrap_or(&0) + 2 * manifest.loop_frames;
    let extension = if Codec::of(&manifest.take)? == Codec::H264 { "h264" } else { "obu" };
    std::fs::create_dir_all(out)?;
    for track in manifest.take.tracks() {
        let name = match track.tile() {
            Some((tile, level)) => format!("tile-{}-{}", tile.0, level_name(Some(level))),
            None => level_name(None),
        };
        std::fs::write(
            out.join(name).with_extension(extension),
            footage.stream(track, frames, &payloads),
        )?;
    }
    answer!(
        "Wrote {} tracks of {frames} frames into {}",
        manifest.take.tracks().count(),
        out.display()
    );
    Ok(())
}

fn verify(root: &Path, run: &Path, views: usize) -> Outcome {
    let comparisons = judge::verify(run, root, views).map_err(bad_input)?;
    if comparisons.is_empty() {
        return Err(bad_input("the run has no views of footage"));
    }
    let count = comparisons.len();
    let mut differences: Vec<_> = comparisons.iter().map(|it| it.table_db - it.drawn_db).collect();
    let mean = differences.iter().sum::<f32>() / count as f32;
    differences.sort_by(|a, b| a.abs().total_cmp(&b.abs()));
    let (p95, worst) = (differences[(count - 1) * 95 / 100].abs(), differences[count - 1]);
    answer!(
        "Tables less {count} views really drawn: {mean:+.3} dB in the mean, \
         95% within {p95:.3} dB, {worst:+.3} dB at worst"
    );
    Ok(if mean.abs() <= TOLERANCE_DB { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}
