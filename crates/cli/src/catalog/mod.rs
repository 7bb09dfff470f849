//! `panorelay catalog`: looks after the record of what is saved. It works on the store itself, so no
//! relay need be running.

pub mod folder;
mod location;
mod process;

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::bail;
use panorelay_catalog::State;
use panorelay_catalog::admin::{Overview, settle_withheld, took_effect};
use panorelay_node::store::StoreClient;
use panorelay_proto::call::CallName;
use panorelay_proto::member::RelayId;
use panorelay_store::Op;

pub use self::location::Location;
use crate::failure::{Outcome, bad_input};

/// Relays that come and go change the catalog between a command's read and its write.
const ATTEMPTS: usize = 20;

/// Look after the catalog, which is the cluster's record of what is saved
#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    task: Task,
    /// Find the catalog as the relay with this settings file does
    #[arg(long, value_name = "FILE", global = true)]
    config: Option<PathBuf>,
    #[command(flatten)]
    location: Location,
}

#[derive(clap::Subcommand)]
enum Task {
    /// Have every relay report all that it holds. Run this after restoring the catalog from a backup
    Rebuild,
    /// Give up the disk of a relay that will never return. Reads of frames that only it had then fail
    RemoveRelay {
        /// The relay's number
        id: u32,
    },
    /// Let reads go on although the catalog may lack recordings whose disks or objects are gone
    AcceptLoss,
    /// Say that the folders of a cluster whose catalog was lost or left behind are this cluster's own
    Join {
        /// That cluster's id, which its relays name when they refuse to start
        id: u64,
    },
    /// Bring back a call's imported takes that are withheld because their source has deleted them
    Keep {
        /// The call's name
        call: CallName,
    },
    /// Erase a call's withheld takes for good
    Discard {
        /// The call's name
        call: CallName,
    },
    /// Serve a catalog's folder for as long as relays use it. They start this themselves
    #[command(hide = true)]
    Serve { folder: PathBuf },
}

pub fn run(args: Args) -> Outcome {
    match args.task {
        Task::Rebuild => {
            change(&args.location, |overview| Ok(overview.rebuild(fastrand::u64(..))))?;
            println!("Rebuilding. `panorelay status` names the relays that have yet to report.");
        }
        Task::RemoveRelay { id } => {
            change(&args.location, |it| it.remove_relay(RelayId(id)).map_err(bad_input))?;
            println!("Removed relay {id}. `panorelay status` shows when its copies are made anew.");
        }
        Task::AcceptLoss => accept_loss(&args.location)?,
        Task::Join { id } => {
            let store = args.location.open_existing()?;
            if let Err(doubt) = read_used(&store) {
                tracing::warn!("unless the cluster is moving to an empty catalog: {doubt}");
            }
            folder::share_ids(&store, &mut [id].into(), false)?;
            println!("Relays with folders of cluster {id} can now start, and bring their calls.");
        }
        Task::Keep { call } => settle(&args.location, &call, true)?,
        Task::Discard { call } => settle(&args.location, &call, false)?,
        Task::Serve { folder } => process::serve(&folder)?,
    }
    Ok(ExitCode::SUCCESS)
}

/// Accepts all losses for which reads fail, and says what they were.
fn accept_loss(location: &Location) -> anyhow::Result<()> {
    let mut losses = Vec::new();
    change(location, |overview| {
        if overview.status().state != State::Ready {
            bail!(
                "the catalog is being rebuilt: `panorelay status` names the relays that it awaits"
            );
        }
        losses = overview.losses();
        Ok(overview.accept_losses())
    })?;
    if losses.is_empty() {
        println!("The catalog knows of no loss.");
    }
    for loss in losses {
        println!("Accepted that {}.", loss.cause);
    }
    Ok(())
}

/// Keeps or deletes a call's withheld takes.
fn settle(location: &Location, call: &CallName, keeps: bool) -> anyhow::Result<()> {
    let store = location.open_existing()?;
    read_used(&store)?;
    let takes = settle_withheld(call, keeps, folder::on(&store))?;
    if takes.is_empty() {
        bail!("no take of {call} is withheld");
    }
    takes.iter().for_each(|take| println!("{} {take}", if keeps { "Kept" } else { "Deleting" }));
    Ok(())
}

fn read_used(store: &StoreClient) -> anyhow::Result<Overview> {
    let overview = Overview::read(store.transact_blocking(Overview::ops())?)?;
    if overview.status().epoch.is_none() {
        return Err(bad_input(
            "no relay has used this catalog: give the relays' own --cluster, or their --config",
        ));
    }
    Ok(overview)
}

/// Reads the catalog, and writes what `plan` makes of it unless it has changed meanwhile.
fn change(
    location: &Location,
    mut plan: impl FnMut(&Overview) -> anyhow::Result<Vec<Op>>,
) -> anyhow::Result<()> {
    let store = location.open_existing()?;
    for _ in 0..ATTEMPTS {
        if took_effect(&store.transact_blocking(plan(&read_used(&store)?)?)?) {
            return Ok(());
        }
    }
    bail!("the catalog keeps changing: try again")
}
