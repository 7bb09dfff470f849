//! How a relay learns who else is in the cluster.

use std::path::{Path, PathBuf};
use std::time::Duration;

use panorelay_node::etcd::{self, Membership, Tls, Uri};
use panorelay_node::relay::{Relay, read_members};
use panorelay_node::store::StoreClient;
use panorelay_proto::member::{Member, RelayId};
use tokio::sync::oneshot;

use crate::failure::bad_input;

#[derive(clap::Args)]
#[command(next_help_heading = "Membership")]
#[group(id = "membership")]
pub struct Args {
    // Lets relays on several machines record, and join and leave without an edit to each one's list.
    // No failover waits for it. Off because it is one more service to run. Turn it on for any cluster
    // of several machines that records. See journal/membership.md and journal/catalog.md.
    /// Meet the other relays in this etcd, and keep the catalog there. Give all its members' URLs, with commas
    #[arg(long, value_name = "URL", value_delimiter = ',', value_parser = url)]
    etcd: Vec<Uri>,
    // Lets relays on one machine record without etcd, which has no figure. Off because only the
    // operator knows a disk that lasts. Turn it on with --recordings. See journal/catalog-stores.md.
    /// Without etcd: keep the catalog in this folder. Give all relays the same, on one machine
    #[arg(long, value_name = "DIR", conflicts_with = "etcd")]
    catalog: Option<PathBuf>,
    /// Without etcd: the static list, with each relay's line; edits take effect at once [default:
    /// alone]. With etcd: where it keeps the last known list [default: beside its recordings]
    #[arg(long, value_name = "FILE")]
    members: Option<PathBuf>,
    /// Clusters that share an etcd have different names
    #[arg(long, value_name = "NAME", default_value = "panorelay")]
    cluster: String,
    /// How long etcd lists a silent relay. No failover waits for this
    #[arg(long, value_name = "SECONDS", default_value_t = 10)]
    #[arg(value_parser = clap::value_parser!(u64).range(2..=600))]
    etcd_lease_s: u64,
    /// The authorities that sign etcd's certificates, as PEM [default: the system's]
    #[arg(long, value_name = "FILE", requires = "etcd")]
    etcd_ca: Option<PathBuf>,
    /// The certificate to show to etcd, as PEM
    #[arg(long, value_name = "FILE", requires = "etcd")]
    etcd_certificate: Option<PathBuf>,
    /// That certificate's private key, as PEM [default: in the certificate's file]
    #[arg(long, value_name = "FILE", requires = "etcd_certificate")]
    etcd_certificate_key: Option<PathBuf>,
}

fn url(text: &str) -> Result<Uri, &'static str> {
    let usable = |url: &Uri| matches!(url.scheme_str(), Some("http" | "https"));
    text.parse().ok().filter(usable).ok_or("expected a URL such as https://etcd.example.com:2379")
}

impl Args {
    /// A relay's entry in the member list's file, if it has one.
    pub fn listed(&self, relay: RelayId) -> anyhow::Result<Option<Member>> {
        let members = match self.members.as_deref().map(read_members) {
            Some(Err(error)) if self.etcd.is_empty() => return Err(bad_input(error)),
            members => members.into_iter().flatten().flatten(),
        };
        Ok(members.into_iter().find(|member| member.id == relay))
    }

    /// The store that holds the catalog, if one is named. A supervisor serves its relays' own.
    pub fn catalog(&self, is_supervised: bool) -> anyhow::Result<Option<StoreClient>> {
        let Some(folder) = &self.catalog else {
            return Ok((!self.etcd.is_empty()).then(|| StoreClient::etcd(&self.config(None))));
        };
        let client = match is_supervised {
            true => StoreClient::local(folder, || ()),
            false => StoreClient::local(folder, crate::catalog::server_starter(folder)?),
        };
        let blame = |error| format!("cannot keep the catalog in {}: {error}", folder.display());
        client.map(Some).map_err(|error| bad_input(blame(error)))
    }

    /// Starts following the member list. Returns what to call when the relay leaves for good.
    pub fn join<'a>(
        &self,
        relay: &'a Relay,
        recordings: Option<&Path>,
    ) -> anyhow::Result<impl FnOnce() + use<'a>> {
        let (control, runtime) = (relay.control().clone(), relay.runtime());
        let (leave, leaving) = oneshot::channel::<()>();
        let mut in_etcd = None;
        if !self.etcd.is_empty() {
            let membership = Membership::new(self.config(recordings), control);
            in_etcd = Some(runtime.spawn(membership.map_err(bad_input)?.run(leaving)));
        } else if let Some(path) = self.members.clone() {
            runtime.spawn(async move { control.follow_members(&path).await });
        } else {
            control.set_members(vec![control.member()]);
        }
        Ok(move || {
            drop(leave);
            in_etcd.map(|task| runtime.block_on(task));
        })
    }

    fn config(&self, recordings: Option<&Path>) -> etcd::Config {
        let with_key = |chain: PathBuf| {
            let key = self.etcd_certificate_key.clone().unwrap_or(chain.clone());
            (chain, key)
        };
        let identity = self.etcd_certificate.clone().map(with_key);
        etcd::Config {
            urls: self.etcd.clone(),
            tls: Tls { authorities: self.etcd_ca.clone(), identity },
            cluster: self.cluster.clone(),
            lease: Duration::from_secs(self.etcd_lease_s),
            last_known: self.members.clone().or(recordings.map(|it| it.join("members.jsonl"))),
        }
    }
}
