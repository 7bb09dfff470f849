//! `panorelay recording fetch`: a recording in one file, or a clear reason why not.

use std::fs::{self, File, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::Context;
use panorelay_node::recording::FetchedWriter;
use panorelay_reader::Task;
use tempfile::NamedTempFile;

use super::notes;
use super::read::{self, Reading};
use super::target::Target;
use crate::failure::{Outcome, bad_input};
use crate::output::{complain, say};
use crate::signals::Stop;

/// Copy a recording into a file. It fails, and leaves no file, unless every saved frame is there
#[derive(clap::Args)]
pub struct Args {
    /// The file to write [default: CALL.panorec]
    #[arg(long, short, value_name = "FILE")]
    out: Option<PathBuf>,
    // Gains what is within reach when a read would fail; there is no figure for that. Off because a
    // script would take a short recording for the whole. Turn it on once the relays that are
    // missing cannot be brought back. See journal/bugs/a-cut-off-relay-answered-for-the-cluster.md.
    /// Ask every relay, and keep what can be had even if saved frames are missing or the catalog is down
    #[arg(long)]
    partial: bool,
    // Gains the frames that follow damage in a log's last copy, up to 32 MiB of them. Off because a
    // camera could have forged one, and nothing tells it from a true one. Turn it on if you trust
    // the camera and no other copy is left. See journal/bugs/a-partial-read-gave-a-forged-frame.md.
    /// Also keep frames that follow damage to a log and that no other copy confirms. A camera could have forged them
    #[arg(long, requires = "partial")]
    unconfirmed: bool,
    #[command(flatten)]
    target: Target,
}

pub fn run(args: Args) -> Outcome {
    let out = args.out.unwrap_or_else(|| format!("{}.panorec", args.target.call).into());
    let stop = Stop::listen()?;
    let file = scratch_beside(&out)?;
    let scratch = file.path().to_owned();
    // A read may wait long for its next frame, so the signal is heeded beside it.
    stop.exit_after(move || drop(fs::remove_file(scratch)));
    let reading = fetch(&args.target, args.partial, args.unconfirmed, file.as_file(), &out)?;
    let mut writer = FetchedWriter::new(file.as_file());
    let keep = |record| writer.write(&record).with_context(|| cannot_write(&out));
    let task = if args.partial { Task::FetchPartial } else { Task::Fetch };
    match notes::read(&args.target, &reading, task, keep).map(drop) {
        Err(error) if args.partial => complain!("WARNING: {error:#}"),
        outcome => outcome.context("cannot read its notes (--partial keeps the rest)")?,
    }
    file.as_file().sync_all().with_context(|| cannot_write(&out))?;
    file.persist(&out).with_context(|| cannot_write(&out))?;
    let synced = File::open(folder_of(&out)).and_then(|folder| folder.sync_all());
    synced.with_context(|| cannot_write(&out))?;
    say!("Wrote {}", out.display());
    Ok(ExitCode::SUCCESS)
}

/// A file in the same folder as `out`, which goes when it is dropped.
pub fn scratch_beside(out: &Path) -> anyhow::Result<NamedTempFile> {
    // Renaming would put a file in the place of a pipe, a link or a device, and not write to it.
    if out.symlink_metadata().is_ok_and(|it| !it.is_file()) {
        return Err(bad_input(format!("{}: it is not a plain file", cannot_write(out))));
    }
    tempfile::Builder::new()
        .permissions(Permissions::from_mode(0o666))
        .tempfile_in(folder_of(out))
        .map_err(|error| bad_input(format!("{}: {}", cannot_write(out), error.kind())))
}

/// Copies a recording into `file`, on its way to `out`, and tells the user what it holds.
pub fn fetch(
    target: &Target,
    partial: bool,
    unconfirmed: bool,
    file: &File,
    out: &Path,
) -> anyhow::Result<Reading> {
    let mut writer = FetchedWriter::new(file);
    let keep = |record| writer.write(&record).with_context(|| cannot_write(out));
    let task = match (partial, unconfirmed) {
        (_, true) => Task::FetchUnconfirmed,
        (true, _) => Task::FetchPartial,
        _ => Task::Fetch,
    };
    let reading = read::read(target, task, keep)?;
    read::print(&reading);
    if partial {
        reading.gaps.iter().for_each(|gap| complain!("WARNING: {gap}"));
    } else {
        reading.ensure_whole(" (--partial keeps the rest)")?;
    }
    Ok(reading)
}

fn folder_of(file: &Path) -> &Path {
    file.parent().filter(|it| !it.as_os_str().is_empty()).unwrap_or(Path::new("."))
}

fn cannot_write(out: &Path) -> String {
    format!("cannot write {}", out.display())
}
