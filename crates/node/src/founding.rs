//! The stamp that names a folder's cluster, and the commands that fill an empty catalog.

use std::collections::BTreeSet;
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::{fmt, fs, io};

use panorelay_catalog::admin::{Claim, Overview, Unfit, took_effect};
use panorelay_proto::member::RelayId;
use panorelay_store::Op;
use serde::{Deserialize, Serialize};

use crate::clock::wall_time;
use crate::recording::identity::{self, replace_durably};
use crate::store::StoreClient;

/// The name of the stamp in a folder of recordings.
pub const STAMP: &str = "cluster.json";

/// Relays that come and go change the catalog between a command's read and its write.
const ATTEMPTS: usize = 20;

/// Where a catalog is, without the means to reach it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Address {
    /// In an etcd.
    Etcd {
        /// The URLs of its members.
        urls: BTreeSet<String>,
        /// The cluster's name there.
        cluster: String,
    },
    /// In a folder of this machine.
    Folder(PathBuf),
}

impl Address {
    /// Whether both are the same place, although members of etcd may have come or gone.
    pub fn overlaps(&self, other: &Self) -> bool {
        match (self, other) {
            (Self::Etcd { urls, cluster }, Self::Etcd { urls: others, cluster: name }) => {
                cluster == name && !urls.is_disjoint(others)
            }
            _ => self == other,
        }
    }
}

impl fmt::Display for Address {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Etcd { urls, cluster } => {
                write!(out, "{} with --cluster {cluster}", Vec::from_iter(urls.clone()).join(","))
            }
            Self::Folder(path) => write!(out, "{}", path.display()),
        }
    }
}

/// Which cluster a node's folder belongs to.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stamp {
    /// The cluster's ids.
    pub ids: BTreeSet<u64>,
    /// Where the node last found its catalog.
    pub catalog: Address,
    /// Whether a missing file of decisions means a new disk. Release 0.5 wrote none until something was decided.
    #[serde(default)]
    pub expects_decisions: bool,
}

impl Stamp {
    /// A folder whose stamp cannot be read counts as one that has none.
    pub fn read(path: &Path) -> Option<Self> {
        serde_json::from_slice(&fs::read(path).ok()?).ok()
    }

    /// Makes the folder too, if need be.
    pub fn write(&self, path: &Path) -> io::Result<()> {
        let folder = path.parent().expect("a stamp is in a folder");
        fs::DirBuilder::new().recursive(true).mode(0o700).create(folder)?;
        replace_durably(path, &serde_json::to_vec(self)?)
    }
}

/// Gives a folder the empty file of decisions that an earlier release has left out, so that it does not count as
/// a new disk. This must come before the folder is stamped anew.
pub fn supply_decisions(stamp: &Path, decisions: &Path) -> io::Result<()> {
    if Stamp::read(stamp).is_some_and(|it| !it.expects_decisions) && !decisions.try_exists()? {
        replace_durably(decisions, b"{}")?;
    }
    Ok(())
}

/// What the folder in which a relay is to keep its recordings says of its past.
pub fn claim(folder: &Path, relay: RelayId) -> io::Result<Claim> {
    if !folder.exists() {
        return Ok(Claim::default());
    }
    Ok(Claim {
        ids: Stamp::read(&folder.join(STAMP)).map(|it| it.ids).unwrap_or_default(),
        veteran: (!identity::is_new(folder)?).then_some(relay),
        disk: identity::stored_disk(folder)?.map(|(disk, _)| disk.0),
    })
}

/// Reads all that a catalog holds besides takes.
pub fn overview(store: &StoreClient) -> io::Result<Overview> {
    let read = store.transact_blocking(Overview::ops()).map_err(io::Error::other)?;
    Overview::read(read).map_err(io::Error::other)
}

/// Reads a catalog, and writes what `plan` makes of it unless it has changed meanwhile.
pub fn change<E: From<io::Error>>(
    store: &StoreClient,
    mut plan: impl FnMut(&Overview) -> Result<Vec<Op>, E>,
) -> Result<(), E> {
    for _ in 0..ATTEMPTS {
        let written = store.transact_blocking(plan(&overview(store)?)?);
        if took_effect(&written.map_err(io::Error::other)?) {
            return Ok(());
        }
    }
    Err(io::Error::other("the catalog keeps changing: try again").into())
}

/// Makes a store its cluster's catalog, in place of any other that nodes may still use.
pub fn choose(store: &StoreClient) -> io::Result<()> {
    change(store, |overview| Ok(overview.choose(wall_time().ms())))
}

/// Numbers for a new cluster's id and a new epoch.
pub fn random() -> io::Result<[u64; 2]> {
    Ok([identity::random()?, identity::random()?].map(u64::from_be_bytes))
}

/// Does the operator's part for a process that has all of a cluster's folders of recordings, by the relays'
/// numbers. It founds the cluster if they are new, and restores the catalog if that is lost or does not know them.
pub fn prepare(catalog: &Path, folders: &[PathBuf]) -> io::Result<()> {
    let store = StoreClient::local(catalog, || ())?;
    let relays = (0..).map(RelayId).take(folders.len());
    let claims = folders.iter().zip(relays.clone()).map(|(folder, relay)| claim(folder, relay));
    let claims: Vec<_> = claims.collect::<io::Result<_>>()?;
    let found = overview(&store)?;
    let lacks = |claim| matches!(found.admit(claim), Err(Unfit::Lost(_) | Unfit::Unstamped(_)));
    if !found.ids().is_empty() && !claims.iter().any(lacks) {
        return Ok(());
    }
    // A folder that was stamped by another cluster than the first is then refused by its relay.
    let stamped = claims.iter().map(|it| &it.ids).find(|ids| !ids.is_empty());
    let ids = stamped.cloned().unwrap_or_default();
    let is_new = !claims.iter().any(lacks) && found.status().epoch.is_none();
    change(&store, |overview| {
        let ops = match is_new {
            true => overview.init(random()?, wall_time().ms()),
            false => overview.restore(&ids, &relays.clone().collect(), random()?),
        };
        ops.map_err(io::Error::other)
    })
}
