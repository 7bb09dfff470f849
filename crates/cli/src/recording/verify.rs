//! `panorelay recording verify`: reads every copy, and checks every checksum and every chain.

use std::process::ExitCode;

use anyhow::Context;
use panorelay_reader::Task;

use super::target::Target;
use super::{notes, read};
use crate::failure::Outcome;
use crate::output::answer;

/// Read and check every copy of a recording and of its notes. It fails if a saved frame is missing
#[derive(clap::Args)]
pub struct Args {
    // Gains a failure while one more lost disk could still lose a frame; there is no figure for
    // that. Off because a frame with one good copy can be read, and relays copy it again by
    // themselves. Turn it on before taking a relay or a disk away. No journal entry covers the
    // switch; journal/recording-two-copies.md has how copies are kept.
    /// Fail also if a saved frame has only one good copy
    #[arg(long)]
    two_copies: bool,
    #[command(flatten)]
    target: Target,
}

pub fn run(args: Args) -> Outcome {
    let reading = read::read(&args.target, Task::Verify, |_| Ok(()))?;
    read::print(&reading);
    reading.ensure_whole("")?;
    let single_notes = notes::read(&args.target, &reading, Task::Verify, |_| Ok(()))
        .context("cannot read its notes")?;
    if single_notes == 0 && reading.accounts.iter().all(|account| account.single.is_empty()) {
        answer!("Every saved frame is intact, has its chains, and has two copies.");
    } else {
        anyhow::ensure!(!args.two_copies, "some saved frames have only one good copy");
        answer!("Every saved frame is intact and has its chains.");
    }
    Ok(ExitCode::SUCCESS)
}
