//! The flags for frames that are not saved yet, which `publish`, `ingest` and `serve` share.

use std::path::PathBuf;
use std::sync::OnceLock;

use panorelay_proto::units::TimeDelta;
use panorelay_publisher::{Saving, Spool};

use crate::failure::bad_input;
use crate::options;

/// Where frames wait until they are saved, and for how long they are awaited.
#[derive(clap::Args)]
#[command(next_help_heading = "Spool")]
pub struct SpoolArgs {
    /// The folder in which recorded frames wait until two relays have them [default:
    /// ~/.local/state/panorelay/spool; for `serve`, `spool` in its data folder]
    #[arg(long, value_name = "FOLDER", env = "PANORELAY_SPOOL")]
    spool: Option<PathBuf>,
    /// The most that one call keeps there: 10 GB is 80 minutes of 4K, or 30 of 8K
    #[arg(long, value_name = "GB", default_value = "10", value_parser = options::gigabytes)]
    spool_gb: u64,
    /// When a call has ended, stop waiting once nothing has been saved for so long. The rest stays in the spool
    #[arg(long, value_name = "SECONDS", default_value = "60", value_parser = options::seconds)]
    save_timeout_s: TimeDelta,
    /// All parts of a process share one spool, since its takes tell its streams' logs their cluster.
    #[arg(skip)]
    opened: OnceLock<Spool>,
}

impl SpoolArgs {
    /// What the flags say. Without `--spool`, the folder is `usual`, or else the user's.
    pub fn saving(&self, usual: Option<PathBuf>) -> anyhow::Result<Saving> {
        let spool = match self.spool.clone().or(usual) {
            Some(folder) => Spool::open(folder, self.spool_gb).map_err(bad_input)?,
            None => Spool::of_user(self.spool_gb),
        };
        Ok(Saving {
            spool: Some(self.opened.get_or_init(|| spool).clone()),
            patience: self.save_timeout_s,
        })
    }
}
