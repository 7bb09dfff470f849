//! etcd as a witness of how far each relay's disk has come. No saving waits for it.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::select_ok;
use panorelay_proto::member::RelayId;
use tokio::time::{Instant, timeout};

use super::client::Client;
use super::{Config, EtcdError, Listed, Membership, NO_LEASE};

/// A cluster of any size writes at most one stamp in this time, on average.
const SPACING: Duration = Duration::from_millis(2500);
/// How long it leaves stamps alone after etcd has refused or failed.
const PAUSE: Duration = Duration::from_secs(10);
/// The longest that listings wait after a start, if etcd neither answers nor refuses.
const FIRST_WAIT: Duration = Duration::from_secs(2);

/// What a relay knows of its stamp in etcd, on one connection.
#[derive(Default)]
pub(super) struct Stamping {
    /// None until it has been read: the relay must have seen it before it is replaced.
    in_etcd: Option<u64>,
    next_at: Option<Instant>,
}

impl Membership {
    /// Shows the relay the stamps in etcd, and later writes its own. A failure is not the membership's.
    pub(super) async fn tend_stamps(&mut self) {
        if self.stamping.next_at.is_some_and(|at| Instant::now() < at) {
            return;
        }
        let (prefix, me) = (prefix(&self.config), self.relay.member().id);
        let outcome = match (self.stamping.in_etcd, self.relay.stamp()) {
            (None, _) => read(self.client(), &prefix).await.map(|stamps| {
                self.stamping.in_etcd = Some(stamps.get(&me).copied().unwrap_or(0));
                self.relay.set_stamps(stamps);
            }),
            // One that shares its number with another has no lease.
            (Some(before), stamp) if stamp > before && self.lease.is_some() => {
                let relays = self.list.members().len().max(1) as u32;
                self.stamping.next_at = Some(Instant::now() + SPACING * relays);
                let (key, value) = (format!("{prefix}{me}"), stamp.to_string().into());
                let put = self.client().put(key, value, NO_LEASE).await;
                put.map(|_| self.stamping.in_etcd = Some(stamp))
            }
            _ => Ok(()),
        };
        if let Err(error) = outcome {
            self.stamping.next_at = self.stamping.next_at.max(Some(Instant::now() + PAUSE));
            tracing::warn!(%error, "cannot keep the disk's stamp in etcd, under {prefix}");
        }
    }
}

/// Shows a relay that has just started the stamps, since its disk may be a snapshot. All of etcd's
/// members are asked at once, for the one that it would follow first may be down.
pub(super) async fn read_first(config: Config, relay: Arc<dyn Listed>) {
    let (prefix, tls) = (&prefix(&config), &config.tls);
    let reads = config.urls.iter().map(|url| {
        Box::pin(async move { read(&mut Client::connect(url, tls).await?, prefix).await })
    });
    if let Ok(Ok((stamps, _))) = timeout(FIRST_WAIT, select_ok(reads)).await {
        relay.set_stamps(stamps);
    }
    relay.await_stamps(false);
}

fn prefix(config: &Config) -> String {
    format!("/{}/stamps/", config.cluster)
}

async fn read(client: &mut Client, prefix: &str) -> Result<BTreeMap<RelayId, u64>, EtcdError> {
    let listing = client.list(prefix).await?;
    let stamps = listing.records.iter().filter_map(|record| {
        let number = str::from_utf8(&record.key).ok()?.strip_prefix(prefix)?;
        let stamp = str::from_utf8(&record.value).ok()?.parse().ok()?;
        Some((RelayId(number.parse().ok()?), stamp))
    });
    Ok(stamps.collect())
}
