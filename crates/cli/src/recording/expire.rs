//! `panorelay recording expire`: erases old recordings, for a timer to run.

use std::process::ExitCode;
use std::time::Duration;

use panorelay_server::recordings::Recordings;

use crate::failure::Outcome;
use crate::options::Cluster;
use crate::output::{answer, complain};

/// Erase every recording that ended more than a set time ago
#[derive(clap::Args)]
pub struct Args {
    /// How long to keep each, as in 12h or 30days
    #[arg(long, value_name = "TIME", value_parser = humantime::parse_duration)]
    keep: Duration,
    /// Also erase old recordings in the archive that name no cluster. Use this only if no other cluster shares the archive
    #[arg(long)]
    unclaimed: bool,
    #[command(flatten)]
    cluster: Cluster,
}

pub fn run(Args { keep, unclaimed, cluster }: Args) -> Outcome {
    let recordings = Recordings::new(cluster.addresses()?, cluster.trust()?, cluster.token);
    let mut has_deleted = false;
    recordings.expire(
        unclaimed,
        |_| Some(keep),
        |visit, take| {
            has_deleted = true;
            answer!("Deleted {} take {}", visit.call, take.0);
        },
    )?;
    if !has_deleted {
        complain!("No recording has expired.");
    }
    Ok(ExitCode::SUCCESS)
}
