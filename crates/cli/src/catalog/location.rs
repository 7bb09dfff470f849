//! The flags that say where the catalog is: in etcd, or in a folder.

use std::path::{Path, PathBuf};
use std::time::Duration;

use panorelay_node::etcd::{self, Tls, Uri};
use panorelay_node::founding::Address;
use panorelay_node::store::StoreClient;

use super::process;
use crate::failure::bad_input;

#[derive(Clone, clap::Args)]
#[command(next_help_heading = "etcd and the catalog")]
pub struct Location {
    // Lets relays on several machines form a cluster, and join and leave without an edit to each
    // one's list. No failover waits for it. Off because it is one more service to run. Turn it on for
    // any cluster of several machines. See journal/membership.md and journal/catalog.md.
    /// The etcd in which the relays meet and keep their catalog. Give all its members' URLs, with
    /// commas
    #[arg(long, global = true, value_name = "URL", value_delimiter = ',', value_parser = url)]
    etcd: Vec<Uri>,
    // Lets relays on one machine do without etcd, which has no figure. Off because only the operator
    // knows a disk that lasts. Turn it on if there is no etcd. See journal/catalog-stores.md.
    /// Without etcd: the catalog's folder. Give all relays the same, on one machine
    #[arg(long, global = true, value_name = "DIR", conflicts_with = "etcd")]
    catalog: Option<PathBuf>,
    /// Clusters that share an etcd have different names
    #[arg(long, global = true, value_name = "NAME", default_value = "panorelay")]
    cluster: String,
    /// How long etcd lists a silent relay. No failover waits for this
    #[arg(long, global = true, value_name = "SECONDS", default_value_t = 10)]
    #[arg(value_parser = clap::value_parser!(u64).range(2..=600))]
    etcd_lease_s: u64,
    /// The authorities that sign etcd's certificates, as PEM [default: the system's]
    #[arg(long, global = true, value_name = "FILE", requires = "etcd")]
    etcd_ca: Option<PathBuf>,
    /// The certificate to show to etcd, as PEM
    #[arg(long, global = true, value_name = "FILE", requires = "etcd")]
    etcd_certificate: Option<PathBuf>,
    /// That certificate's private key, as PEM [default: in the certificate's file]
    #[arg(long, global = true, value_name = "FILE", requires = "etcd_certificate")]
    etcd_certificate_key: Option<PathBuf>,
}

fn url(text: &str) -> Result<Uri, &'static str> {
    let usable = |url: &Uri| matches!(url.scheme_str(), Some("http" | "https"));
    text.parse().ok().filter(usable).ok_or("expected a URL such as https://etcd.example.com:2379")
}

impl Location {
    /// Whether it is an etcd.
    pub fn is_etcd(&self) -> bool {
        !self.etcd.is_empty()
    }

    /// Whether it is any place at all.
    pub fn is_given(&self) -> bool {
        self.is_etcd() || self.catalog.is_some()
    }

    /// The store, which must be named. A folder is made if need be, and a process is started to serve it
    /// unless a supervisor does that.
    pub fn open(&self, is_supervised: bool) -> anyhow::Result<StoreClient> {
        let Some(folder) = &self.catalog else {
            let client = self.is_etcd().then(|| StoreClient::etcd(&self.etcd_config(None)));
            return client.ok_or_else(|| bad_input("give --config, --etcd or --catalog"));
        };
        let client = match is_supervised {
            true => StoreClient::local(folder, || ()),
            false => StoreClient::local(folder, process::starter(folder)?),
        };
        let blame = |error| format!("cannot keep the catalog in {}: {error}", folder.display());
        client.map_err(|error| bad_input(blame(error)))
    }

    /// The store, which must exist, so that a misspelt folder is not made.
    pub fn open_existing(&self) -> anyhow::Result<StoreClient> {
        let is_missing = |folder: &&Path| !panorelay_node::store::exists(folder);
        if let Some(folder) = self.catalog.as_deref().filter(is_missing) {
            return Err(bad_input(format!("there is no catalog in {}", folder.display())));
        }
        self.open(false)
    }

    /// Where the store is. One must be named and open.
    pub(super) fn address(&self) -> Address {
        match &self.catalog {
            Some(folder) => Address::Folder(folder.canonicalize().unwrap_or(folder.clone())),
            None => {
                let urls = self.etcd.iter().map(Uri::to_string).collect();
                Address::Etcd { urls, cluster: self.cluster.clone() }
            }
        }
    }

    /// Another store, with the same certificates. It makes no folder and starts no process.
    pub(super) fn open_other(&self, address: &Address) -> Option<StoreClient> {
        match address {
            Address::Folder(folder) if !panorelay_node::store::exists(folder) => None,
            Address::Folder(folder) => StoreClient::local(folder, || ()).ok(),
            Address::Etcd { urls, cluster } => {
                let urls = Vec::from_iter(urls.iter().flat_map(|it| url(it)));
                let config =
                    etcd::Config { urls, cluster: cluster.clone(), ..self.etcd_config(None) };
                (!config.urls.is_empty()).then(|| StoreClient::etcd(&config))
            }
        }
    }

    /// How to reach etcd.
    pub fn etcd_config(&self, last_known: Option<PathBuf>) -> etcd::Config {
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
            last_known,
        }
    }
}
