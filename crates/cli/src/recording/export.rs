//! `panorelay recording export`: a recording as an MP4 that ordinary players open.

use std::fs::File;
use std::io::{BufReader, Seek};
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::{Duration, UNIX_EPOCH};

use indicatif::{ProgressBar, ProgressStyle};
use panorelay_media::{Cut, Error, Export, Exported, Preset, WidthCheck};
use panorelay_node::recording::{Record, read_fetched};
use panorelay_proto::recording::FrameSet;
use panorelay_proto::take::Take;
use panorelay_proto::unit::Frame;

use super::fetch;
use super::order::{self, Step};
use super::read::Reading;
use super::target::Target;
use crate::failure::{Outcome, bad_input};
use crate::output::{answer, complain};
use crate::signals::Stop;

/// RFC 3339 has no later date, though a camera may number its take so.
const YEAR_10000_MS: u64 = 253_402_300_800_000;

/// Make a 360-degree MP4 of a recording, with its takes one after another. Needs ffmpeg
#[derive(clap::Args)]
pub struct Args {
    /// The file to write [default: CALL.mp4]
    #[arg(long, short, value_name = "FILE")]
    out: Option<PathBuf>,
    /// Begin this far into the MP4 that the whole recording would be
    #[arg(long, value_name = "SECONDS", default_value = "0", value_parser = seconds)]
    from_s: f64,
    /// End this far into it [default: at its end]
    #[arg(long, value_name = "SECONDS", value_parser = seconds)]
    until_s: Option<f64>,
    // Gains a file of 0.55 times the size. Off because the export then takes three times the CPU. Turn it on
    // for files that are kept for long or downloaded often. See journal/faster-export.md.
    /// Make a file of about half the size, with the same picture, in about three times the time
    #[arg(long)]
    small: bool,
    /// Print lines such as `PROGRESS: 0.37` on the standard error, in place of a bar
    #[arg(long)]
    progress: bool,
    // Gains what is within reach when a read would fail; there is no figure for that. Off because a
    // script would take a short recording for the whole. Turn it on once the relays that are
    // missing cannot be brought back. See journal/bugs/a-cut-off-relay-answered-for-the-cluster.md.
    /// Export what can be had even if saved frames are missing or cannot be decoded. They are still listed
    #[arg(long)]
    partial: bool,
    // Gains the frames that follow damage in a log's last copy, up to 32 MiB of them. Off because a
    // camera could have forged one, and nothing tells it from a true one. Turn it on if you trust
    // the camera and no other copy is left. See journal/bugs/a-partial-read-gave-a-forged-frame.md.
    /// Also export frames that follow damage to a log and that no other copy confirms. A camera could have forged them
    #[arg(long, requires = "partial")]
    unconfirmed: bool,
    // Gains an export that cannot outlive the server that started it, which has no figure. Off because
    // a script may give it no standard input. Only the API turns it on. See
    // journal/bugs/a-relay-panicked-as-it-stopped.md.
    /// End when the standard input does
    #[arg(long, hide = true)]
    supervised: bool,
    #[command(flatten)]
    target: Target,
}

fn seconds(text: &str) -> Result<f64, &'static str> {
    let number = text.parse().ok().filter(|it| (0.0..f64::INFINITY).contains(it));
    number.ok_or("expected a number of seconds, such as 90 or 12.5")
}

pub fn run(args: Args) -> Outcome {
    if args.until_s.is_some_and(|until_s| until_s <= args.from_s) {
        return Err(bad_input("--until-s must be later than --from-s"));
    }
    if args.supervised {
        std::thread::Builder::new().spawn(|| {
            std::io::copy(&mut std::io::stdin(), &mut std::io::sink()).ok();
            std::process::exit(1)
        })?;
    }
    let out = args.out.clone().unwrap_or_else(|| format!("{}.mp4", args.target.call).into());
    Export::check().map_err(bad_input)?;
    // All is fetched first: the size depends on every take, and relays need not wait for x264.
    let mut fetched = fetch::scratch_beside(&out)?.into_file();
    let reading = fetch::fetch(&args.target, args.partial, args.unconfirmed, &fetched, &out)?;
    fetched.rewind()?;
    let Exported { size, fps, frames, missing, cuts, sound, repeats, unplaced_s, remarks } =
        export(fetched, &reading, &args, &out)?;
    let (seconds, sound) = (frames as f64 / fps, if sound { "with" } else { "without" });
    answer!("Wrote {}: {size}, {seconds:.1} s, {sound} sound", out.display());
    if repeats > 0 {
        answer!(
            "{repeats} frames repeat earlier ones, which have got their sound, and are left out"
        );
    }
    if unplaced_s > 0.0 {
        complain!(
            "WARNING: {unplaced_s:.2} s of late sound are left out: their pictures are not in this file"
        );
    }
    if missing > 0 {
        complain!("WARNING: the picture stands still where the recording lacks {missing} frames");
    }
    for Cut { at_s, removed_s } in cuts {
        complain!("WARNING: {removed_s:.1} s of a gap are left out, at {at_s:.1} s in the file");
    }
    for remark in remarks {
        complain!("NOTE: {remark}");
    }
    Ok(ExitCode::SUCCESS)
}

/// The recording's takes. Those that declare no width, or far too much, get it from their pictures.
fn takes(mut fetched: &File, reading: &Reading) -> anyhow::Result<Vec<Take>> {
    let mut takes: Vec<Take> = reading.accounts.iter().map(|it| it.manifest.take.clone()).collect();
    for record in read_fetched(BufReader::new(fetched)) {
        if !takes.iter().any(Export::lacks_width) {
            break;
        }
        let Record::Frame(frame) = record? else { continue };
        for take in &mut takes {
            // A later keyframe will do in place of one that cannot be decoded.
            frame.units.iter().for_each(|unit| drop(Export::infer_width(take, unit)));
        }
    }
    fetched.rewind()?;
    let mut checks: Vec<_> = takes.into_iter().map(WidthCheck::new).collect();
    for record in read_fetched(BufReader::new(fetched)) {
        if checks.iter().all(WidthCheck::is_settled) {
            break;
        }
        let Record::Frame(frame) = record? else { continue };
        for check in &mut checks {
            frame.best_units().for_each(|unit| check.see(unit));
        }
    }
    fetched.rewind()?;
    Ok(checks.into_iter().map(WidthCheck::finish).collect())
}

fn export(fetched: File, reading: &Reading, args: &Args, out: &Path) -> anyhow::Result<Exported> {
    let takes = takes(&fetched, reading)?;
    let accounts = &reading.accounts;
    // Heeding Ctrl-C lets the half-written file be removed.
    let stop = Stop::listen()?;
    let range_s = args.from_s..args.until_s.unwrap_or(f64::INFINITY);
    let saved_s = accounts.iter().map(|it| it.present.len() as f64 / it.manifest.take.fps).sum();
    let length_s = range_s.end.min(saved_s) - range_s.start;
    let preset = if args.small { Preset::Small } else { Preset::Fast };
    let mut export = Export::create_part(out, &takes, range_s, preset).map_err(bad_input)?;
    let began_ms = accounts.first().map(|it| it.manifest.began_ms.unwrap_or(it.manifest.take.id.0));
    if let Some(ms) = began_ms.filter(|&ms| ms < YEAR_10000_MS) {
        let began = UNIX_EPOCH + Duration::from_millis(ms);
        export.set_date(humantime::format_rfc3339_seconds(began).to_string());
    }
    let manifests = Vec::from_iter(accounts.iter().map(|it| &it.manifest));
    let stretches =
        order::stretches(&Vec::from_iter(accounts.iter().map(|it| (&it.manifest, &it.present))));
    order::read(&fetched, &stretches, |step| {
        anyhow::ensure!(!stop.is_asked(), "interrupted");
        if let Step::Frame(frame) = step {
            frame.units.iter().for_each(|unit| export.survey(unit));
        }
        Ok(())
    })?;
    let progress = Progress::new(args.progress)?;
    let (mut spoiled, mut nth) = (vec![FrameSet::default(); manifests.len()], 0);
    order::read(&fetched, &stretches, |step| {
        anyhow::ensure!(!stop.is_asked(), "interrupted");
        match step {
            Step::Begin(stretch) => {
                nth = stretch.nth;
                let manifest = manifests[nth];
                export.begin(&manifest.take)?;
                if stretch.frames.end < Frame::MAX {
                    export.interrupt(manifest.take.id);
                } else if manifest.is_end_presumed() || manifest.is_end_confirmed {
                    export.note_broken_off();
                }
            }
            Step::Frame(frame) => {
                if !export.push(frame.best_units())? {
                    spoiled[nth].insert(frame.frame);
                }
                progress.set(export.length_s() / length_s);
            }
        }
        Ok(())
    })?;
    progress.bar.finish_and_clear();
    // Frames that lack their chains have been spoken of already.
    for (account, spoiled) in accounts.iter().zip(spoiled) {
        let (key, frames) = (account.manifest.key(), spoiled.common(&account.present));
        if !frames.is_empty() {
            let gap = format!("{key}: the picture or sound of frames {frames} cannot be decoded");
            anyhow::ensure!(args.partial, "{gap} (--partial keeps the rest)");
            complain!("WARNING: {gap}");
        }
    }
    let exported = export.finish().map_err(|error| match error {
        Error::AfterEnd(_) => bad_input(format!("--from-s is too late: {error}")),
        error => error.into(),
    })?;
    progress.show(100);
    Ok(exported)
}

/// Shows how far an export has come, as a bar or in lines for another program.
struct Progress {
    bar: ProgressBar,
    prints_lines: bool,
}

impl Progress {
    fn new(prints_lines: bool) -> anyhow::Result<Self> {
        let style = ProgressStyle::with_template("{wide_bar} {pos}% exported, {eta} left")?;
        let bar = if prints_lines { ProgressBar::hidden() } else { ProgressBar::new(100) };
        Ok(Self { bar: bar.with_style(style), prints_lines })
    }

    /// Takes the share that is written of the expected length, which pauses and gaps can exceed.
    fn set(&self, share: f64) {
        self.show(((share * 100.0) as u64).min(99));
    }

    fn show(&self, percent: u64) {
        if self.prints_lines && percent > self.bar.position() {
            complain!("PROGRESS: {:.2}", percent as f64 / 100.0);
        }
        self.bar.set_position(percent);
    }
}
