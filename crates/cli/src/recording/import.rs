//! `panorelay recording import`: uploads a fetched recording, as a camera would.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, anyhow, bail};
use panorelay_node::recording::{Record, operate};
use panorelay_proto::call::CallName;
use panorelay_proto::recording::{CameraId, Key, Manifest, RecordMode};
use panorelay_proto::units::TimeDelta;
use panorelay_publisher::{
    Config, Publisher, Report, Saving, Scratch, Spool, SpooledTake, Surroundings, Unfinished,
    date_fetched, new_stream_id, spool_fetched,
};
use panorelay_reader::{Chains, Finding, Request, Task};

use super::import_order::records_by_rank;
use super::note_import::NoteImport;
use super::read::hidden_takes;
use crate::failure::{Outcome, bad_input};
use crate::options::{self, Cluster};
use crate::output::{complain, say};
use crate::signals::Stop;

/// Upload a file from `recording fetch`, as a camera would. If it is cut short, run it again
#[derive(clap::Args)]
pub struct Args {
    /// The file. Each of its takes is copied to the temporary folder in turn
    file: PathBuf,
    /// The call that gets the recording [default: the one that it was fetched from]
    #[arg(long)]
    call: Option<CallName>,
    // Gains what a file from `fetch --partial` holds; there is no figure for that. Off because the
    // imported recording passes for whole. Turn it on if no whole copy is left. See
    // journal/an-import-is-an-upload.md.
    /// Import what the file has even if it lacks frames that were saved
    #[arg(long)]
    partial: bool,
    /// Give up once nothing has been saved for so long
    #[arg(long, value_name = "SECONDS", default_value = "60", value_parser = options::seconds)]
    save_timeout_s: TimeDelta,
    #[command(flatten)]
    cluster: Cluster,
}

pub fn run(args: Args) -> Outcome {
    let blame = |error| bad_input(format!("{}: {error}", args.file.display()));
    let records = records_by_rank(&args.file).map_err(blame)?;
    let mut records = records.map(|it| it.map_err(blame)).peekable();
    let scratch = Scratch::create()?;
    let folder = scratch.path().to_owned();
    Stop::listen()?.exit_after(move || drop(std::fs::remove_dir_all(folder)));

    let mut before: Option<(Manifest, u64)> = None;
    let (mut imported, mut gone) = (Vec::new(), Vec::new());
    let mut notes = NoteImport::new(&args.cluster);
    while let Some(record) = records.next() {
        let Record::Manifest(source) = record? else {
            return Err(bad_input(format!("{} is not a recording", args.file.display())));
        };
        let next = Cell::new(None);
        let frames = std::iter::from_fn(|| {
            if let Some(Ok(Record::Manifest(manifest))) = records.peek() {
                next.set(Some(Manifest::clone(manifest)));
            }
            match records.next_if(|it| !matches!(it, Ok(Record::Manifest(_))))? {
                Ok(Record::Frame(frame)) => Some(Ok(frame)),
                other => other.err().map(Err),
            }
        });
        let config = args.config(&source, scratch.path())?;
        let (call, take) = (config.call.clone(), source.take.id.0);
        if call.is_notebook() {
            notes.add(config, *source, frames.collect::<Result<_, _>>()?, args.partial)?;
            continue;
        }
        notes.forget_listings();
        let mut chains = Chains::default();
        let frames = frames.map(|frame| {
            frame.map(|frame| {
                let is_decodable = chains.add(&frame, &source);
                (frame, is_decodable)
            })
        });
        let present = &args.takes_of(&call)?;
        let around = Surroundings { before: before.as_ref(), next: &|| next.take(), present };
        let SpooledTake { camera, lacking } = spool_fetched(&config, &source, &around, frames)?;
        if !lacking.is_empty() {
            let gap = format!("the file lacks saved frames {lacking} of take {take}");
            if !args.partial {
                return Err(bad_input(format!("{gap} (--partial imports the rest)")));
            }
            complain!("WARNING: {gap}");
        }
        let Some(camera) = camera else { continue };
        // The catalog refuses the take too, but only once frames have been sent.
        let cameras_in = |takes: &[Manifest]| {
            Vec::from_iter(
                takes.iter().filter(|it| it.take.id == source.take.id).map(|it| it.camera),
            )
        };
        check_number(&call, take, camera, &cameras_in(present))?;
        Publisher::save_spool(config).map_err(|error| match error.downcast_ref() {
            // That error would name the temporary spool, which is about to go.
            Some(Unfinished::Spooled { frames, .. }) => {
                anyhow!("{frames} frames of take {take} are not saved: run this again")
            }
            _ => error.context(format!("take {take} is not wholly imported")),
        })?;
        let present = args.takes_of(&call)?;
        let cameras = cameras_in(&present);
        if !cameras.contains(&Some(camera)) {
            check_number(&call, take, camera, &cameras)?;
            bail!(
                "take {take} has been imported into {call} before, and deleted there: give another --call"
            );
        }
        let kept = BTreeSet::from_iter(present.iter().map(Manifest::key));
        gone.extend(imported.extract_if(.., |it: &mut Key| it.call == call && !kept.contains(it)));
        imported.push(Key { call: call.clone(), take: source.take.id, camera: Some(camera) });
        say!("Imported take {take} into {call}");
        let date_ms = date_fetched(&source, before.as_ref());
        before = Some((*source, date_ms));
    }
    if notes.finish()? == 0 && before.is_none() {
        return Err(bad_input(format!("{} has no frames", args.file.display())));
    }
    if let Some(Key { take, .. }) = gone.first() {
        bail!(
            "take {} has expired or been deleted during this import, and the rest is imported",
            take.0
        );
    }
    Ok(ExitCode::SUCCESS)
}

/// Fails if another of a number's `cameras` has a take in the call, since neither could then be read.
fn check_number(
    call: &CallName,
    take: u64,
    own: CameraId,
    cameras: &[Option<CameraId>],
) -> anyhow::Result<()> {
    if cameras.iter().any(|&it| it != Some(own)) {
        return Err(bad_input(format!(
            "{call} already has a take {take}: give another --call, or delete that take first"
        )));
    }
    Ok(())
}

impl Args {
    /// A call's takes, but for deleted ones.
    fn takes_of(&self, call: &CallName) -> anyhow::Result<Vec<Manifest>> {
        self.list(call).with_context(|| format!("cannot list {call}"))
    }

    fn list(&self, call: &CallName) -> anyhow::Result<Vec<Manifest>> {
        let (entries, token) = (self.cluster.addresses()?, self.cluster.token.clone());
        let request = Request::new(entries, token, Some(call.clone()), Task::List);
        let mut takes = Vec::new();
        for finding in operate(request, self.cluster.trust()?)? {
            let Finding::Listed(listing) = finding? else { continue };
            if let Some(doubt) = hidden_takes(&listing) {
                bail!(doubt);
            }
            takes.extend(listing.kept().map(|copies| copies.manifest.clone()));
        }
        Ok(takes)
    }

    fn config(&self, source: &Manifest, scratch: &Path) -> anyhow::Result<Config> {
        let report = |report| match report {
            Report::Warning(text) => complain!("WARNING: {text}"),
            Report::Carried(false) => complain!("WARNING: no relay answers"),
            _ => {}
        };
        let spool = Some(Spool::open(scratch.into(), u64::MAX)?);
        let call = self.call.as_ref().unwrap_or(&source.call);
        Ok(Config {
            entries: self.cluster.entries()?,
            trust: self.cluster.trust()?,
            call: if source.call.is_notebook() { call.notebook() } else { call.clone() },
            token: self.cluster.token.clone(),
            renew_token: Box::new(|| None),
            record: RecordMode::Fit,
            stream: new_stream_id(),
            age: TimeDelta::ZERO,
            on_superseded: None,
            saving: Saving { spool, patience: self.save_timeout_s },
            has_successor: Box::new(|| false),
            should_stop: Box::new(|| false),
            report: Box::new(report),
        })
    }
}
