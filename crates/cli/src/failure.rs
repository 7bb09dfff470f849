//! How a command ends: every error is one line, and bad input has an exit status of its own.

use std::fmt::Display;
use std::process::ExitCode;

use clap::error::ErrorKind;

use crate::output::complain;

/// The exit status for a wrong flag, file or scenario.
const BAD_INPUT: u8 = 2;

/// What a subcommand's `run` returns. An error exits with status 1, or 2 if from [`bad_input`].
pub type Outcome = anyhow::Result<ExitCode>;

#[derive(Debug, thiserror::Error)]
#[error("{0}")]
struct BadInput(String);

/// An error that the user can put right by changing the command or its files.
pub fn bad_input(why: impl Display) -> anyhow::Error {
    BadInput(format!("{why:#}")).into()
}

/// Prints an error with its causes, and gives the status to exit with.
pub fn report(error: &anyhow::Error) -> ExitCode {
    let text = format!("{error:#}");
    complain!("panorelay: {}", text.split_whitespace().collect::<Vec<_>>().join(" "));
    if error.is::<BadInput>() { BAD_INPUT.into() } else { ExitCode::FAILURE }
}

/// Prints help in full, but only the point of a complaint about the arguments.
pub fn report_usage(error: &clap::Error) -> ExitCode {
    if !error.use_stderr() || error.kind() == ErrorKind::DisplayHelpOnMissingArgumentOrSubcommand {
        error.exit();
    }
    let text = error.to_string();
    let complaint = text.split("\n\n").next().unwrap_or_default();
    report(&bad_input(format!("{} (see --help)", complaint.trim_start_matches("error: "))))
}
