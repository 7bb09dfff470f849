//! `panorelay check`: judges a stored history again, or tells the story of a late turn.

use std::path::PathBuf;
use std::process::ExitCode;

use panorelay_lab::judge;
use panorelay_lab::scenario::moment;

use crate::failure::{Outcome, bad_input};
use crate::output::answer;

/// Judge a stored history again.
#[derive(clap::Args)]
pub struct Args {
    /// The folder that `sim` or `bench` was given as `--out`. Its reports are written anew.
    dir: PathBuf,
    // Gains the cause of a late turn, which has no figure. Off because it takes the place of the
    // verdict. Turn it on to debug one viewer. No journal entry covers it.
    /// Instead, tell this viewer's late turns frame by frame; with @SECONDS, its turn at that time.
    #[arg(long, value_name = "NUMBER[@SECONDS]", value_parser = parse_viewer)]
    viewer: Option<(usize, Option<f64>)>,
}

pub fn run(Args { dir, viewer }: Args) -> Outcome {
    if let Some((viewer, near_s)) = viewer {
        answer!(
            "{}",
            judge::explain(&dir, viewer, near_s.map(moment)).map_err(bad_input)?.trim_end()
        );
        return Ok(ExitCode::SUCCESS);
    }
    let report = judge::check(&dir).map_err(bad_input)?;
    answer!("{}", report.summary().trim_end());
    report.write(&dir)?;
    Ok(report.exit_code().into())
}

fn parse_viewer(text: &str) -> anyhow::Result<(usize, Option<f64>)> {
    match text.split_once('@') {
        Some((viewer, near_s)) => {
            Ok((viewer.parse()?, Some(near_s.parse::<f32>()?.clamp(0.0, 1e9).into())))
        }
        None => Ok((text.parse()?, None)),
    }
}
