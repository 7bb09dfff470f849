//! `panorelay recording delete`: erases a recording everywhere, for good.

use std::process::ExitCode;

use anyhow::Context;
use panorelay_reader::{Finding, Listing, Request, Task};

use super::target::{Target, relays};
use super::{notes, read};
use crate::failure::Outcome;
use crate::output::answer;

/// Erase a recording for good. A relay that is down erases its copy when it returns
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    target: Target,
}

pub fn run(Args { target }: Args) -> Outcome {
    let mut hidden = None;
    let camera = target.camera.filter(|_| target.take.is_empty());
    let all = target.source.request(Some(target.call.clone()), Task::Delete);
    let request = Request { named: target.names().collect(), camera, ..all };
    let lacks_any = |it: &Listing| it.takes.is_empty() || it.first_unlisted(&request).is_some();
    for finding in target.source.start(request.clone())? {
        match finding? {
            Finding::Listed(listing) if lacks_any(&listing) => {
                return Err(read::not_found(&target, &listing));
            }
            Finding::Listed(listing) => hidden = read::hidden_takes(&listing),
            Finding::Deleted { key, pending } if pending.is_empty() => answer!("Deleted {key}"),
            Finding::Deleted { key, pending } => {
                answer!("Deleted {key}; what is on {} will go when it is back", relays(pending));
            }
            _ => {}
        }
    }
    notes::delete(&target).context("its notes are not all erased: run this again")?;
    match hidden.filter(|_| target.take.is_empty()) {
        Some(warning) => anyhow::bail!("{warning}: run this again when that is mended"),
        None => Ok(ExitCode::SUCCESS),
    }
}
