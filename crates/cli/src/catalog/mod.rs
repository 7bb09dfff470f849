//! `panorelay catalog`: looks after the record of what is saved. It works on the store itself, so no
//! relay need be running.

mod admission;
mod former;
mod location;
mod process;

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::bail;
use panorelay_catalog::State;
use panorelay_catalog::admin::Overview;
use panorelay_catalog::cluster_id;
use panorelay_node::clock::wall_time;
use panorelay_node::founding;
use panorelay_node::store::StoreClient;
use panorelay_proto::member::RelayId;
use panorelay_store::Op;

pub use self::admission::{Admitted, Folder, admit};
pub use self::former::Peers;
pub use self::location::Location;
use crate::failure::{Outcome, bad_input};
use crate::output::answer;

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
    /// Found a new cluster in an empty catalog. Run this once, and never for a cluster that has run before
    Init,
    /// Refill a lost catalog from the relays' disks, or take in the folders of a release that gave no id
    Restore {
        /// The cluster's id, which its relays name when they find the catalog empty [default: the
        /// catalog's own, or else a new one]
        #[arg(long, value_name = "ID", value_delimiter = ',')]
        id: Vec<u64>,
        /// The numbers of all relays that keep recordings. Reads wait until each has reported its disk
        #[arg(value_name = "RELAY", required = true)]
        relays: Vec<u32>,
    },
    /// Print the id of the catalog's cluster
    Id,
    /// Have every relay report all that it holds. Run this after restoring the catalog from a backup
    Rebuild,
    /// Give up the disk of a relay that will never return. Reads of frames that only it had then fail
    RemoveRelay {
        /// The relay's number
        id: u32,
    },
    /// Let reads go on although the catalog may lack recordings whose disks or objects are gone
    AcceptLoss,
    /// Serve a catalog's folder for as long as relays use it. They start this themselves
    #[command(hide = true)]
    Serve { folder: PathBuf },
}

pub fn run(args: Args) -> Outcome {
    match args.task {
        Task::Init => {
            let store = args.location.open(false)?;
            let init =
                |it: &Overview| it.init(founding::random()?, wall_time().ms()).map_err(bad_input);
            founding::change(&store, init)?;
            answer!("Founded cluster {}. Its relays can now start.", id_of(&store)?);
        }
        Task::Restore { id, relays } => {
            let store = args.location.open(false)?;
            let (ids, relays) =
                (id.into_iter().collect(), relays.into_iter().map(RelayId).collect());
            founding::change(&store, |overview| {
                overview.restore(&ids, &relays, founding::random()?).map_err(bad_input)
            })?;
            founding::choose(&store)?;
            answer!(
                "Restoring cluster {}. `panorelay status` names the relays that have yet to report.",
                id_of(&store)?
            );
        }
        Task::Id => answer!("{}", id_of(&args.location.open_existing()?)?),
        Task::Rebuild => {
            change(&args.location, |overview| Ok(overview.rebuild(fastrand::u64(..))))?;
            answer!("Rebuilding. `panorelay status` names the relays that have yet to report.");
        }
        Task::RemoveRelay { id } => {
            change(&args.location, |it| it.remove_relay(RelayId(id)).map_err(bad_input))?;
            answer!("Removed relay {id}. `panorelay status` shows when its copies are made anew.");
        }
        Task::AcceptLoss => accept_loss(&args.location)?,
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
        answer!("The catalog knows of no loss.");
    }
    for loss in losses {
        answer!("Accepted that {}.", loss.cause);
    }
    Ok(())
}

fn id_of(store: &StoreClient) -> anyhow::Result<String> {
    let overview = founding::overview(store)?;
    ensure_filled(&overview)?;
    Ok(cluster_id::list(&overview.ids()))
}

fn ensure_filled(overview: &Overview) -> anyhow::Result<()> {
    if overview.ids().is_empty() {
        return Err(bad_input(
            "this catalog has no cluster: give the relays' own --cluster or their --config, or fill \
             it with `panorelay catalog init` or `panorelay catalog restore`",
        ));
    }
    Ok(())
}

/// Writes what `plan` makes of a cluster's catalog.
fn change(
    location: &Location,
    mut plan: impl FnMut(&Overview) -> anyhow::Result<Vec<Op>>,
) -> anyhow::Result<()> {
    founding::change(&location.open_existing()?, |overview| {
        ensure_filled(overview)?;
        plan(overview)
    })
}
