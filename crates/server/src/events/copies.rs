//! Which relays keep the events on their disks, and which events are therefore published.

use std::collections::BTreeMap;
use std::io;
use std::time::Duration;

use panorelay_catalog::liveness::Liveness;
use panorelay_node::store::StoreClient;
use panorelay_proto::member::RelayId;
use panorelay_store::Revision;
use serde::{Deserialize, Serialize};

use super::log::{SPAN, Span};
use crate::stored;

pub const COPIES: &str = "ledger/copies";
/// An event is published once so many disks have it.
const NEEDED: usize = 2;
/// With one holder more, no single failure delays an event.
const HOLDERS: usize = NEEDED + 1;
/// A holder that lacks events and has copied none for this long is replaced.
pub const STALL: Duration = Duration::from_secs(5);

/// The value of [`COPIES`].
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Copies {
    /// The last epoch of the catalog to which every relay has given back what its disk had.
    epoch: Option<u64>,
    /// The id of the last event that back ends may see.
    pub published: String,
    pub holders: BTreeMap<u32, Holder>,
    /// Enough disks have the reports that this revision of the keeper's lease has sealed.
    #[serde(default)]
    pub sealed: Revision,
}

/// A relay that keeps a copy.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Holder {
    pub zone: String,
    /// The id of the last event that its disk has, along with a ledger that has told it.
    pub through: String,
    /// It grows while the relay copies a backlog.
    pub steps: u64,
    /// Its disk has the reports that this revision of the keeper's lease has sealed.
    #[serde(default)]
    pub sealed: Revision,
}

impl Copies {
    /// Reads it with its revision, and the log's span at the same moment.
    pub async fn read(store: &StoreClient) -> io::Result<(Self, Revision, Span)> {
        let entries = stored::get_all(store, vec![COPIES.into(), SPAN.into()]).await?;
        // If it is damaged, all is given back as to a catalog that was lost.
        let copies = stored::value(entries[0].as_ref()).ok().flatten().unwrap_or_default();
        let span = stored::value(entries[1].as_ref())?.unwrap_or_default();
        Ok((copies, stored::revision(entries[0].as_ref()), span))
    }

    /// Stores it, unless it has changed since it had this revision.
    pub async fn write(&self, store: &StoreClient, replaces: Revision) -> io::Result<()> {
        let put = vec![stored::put(COPIES, self)];
        stored::swap(store, (COPIES.into(), replaces), put).await.map(drop)
    }

    /// Whether the catalog has all that the disks had. Until then no event is made, and none is listed.
    pub fn is_whole(&self, liveness: &Liveness) -> bool {
        self.epoch.is_some() && self.epoch == liveness.epoch
    }

    /// Notes that. What has been given back may have been seen, so it is all published.
    pub fn set_whole(&mut self, liveness: &Liveness, last: &str) {
        (self.epoch, self.published) = (liveness.epoch, last.into());
    }

    /// Makes a relay a holder if one is wanted, or if another is down, has stalled or adds no zone.
    pub fn admit(
        &mut self,
        (relay, zone): (u32, &str),
        liveness: &Liveness,
        has_stalled: impl Fn(u32) -> bool,
    ) {
        if self.holders.contains_key(&relay) || liveness.gone.contains(&RelayId(relay)) {
            return;
        }
        if self.holders.len() >= HOLDERS {
            let relays = || self.holders.keys().copied();
            let failed =
                relays().find(|&it| liveness.down.contains(&RelayId(it)) || has_stalled(it));
            let zones = Vec::from_iter(self.holders.values().map(|it| &it.zone));
            let adds_zone = zones.iter().all(|it| *it == zones[0]) && zones[0] != zone;
            let Some(replaced) = failed.or(relays().next().filter(|_| adds_zone)) else { return };
            self.holders.remove(&replaced);
        }
        self.holders.insert(relay, Holder { zone: zone.into(), ..Holder::default() });
    }

    /// Publishes what enough disks have, of a log that ends with `last`. A cluster with fewer disks needs them all.
    pub fn publish(&mut self, liveness: &Liveness, last: &str) {
        self.holders.retain(|&relay, _| !liveness.gone.contains(&RelayId(relay)));
        let mut throughs = Vec::from_iter(self.holders.values().map(|it| it.through.as_str()));
        throughs.sort_unstable_by(|one, other| other.cmp(one));
        let mut sealed = Vec::from_iter(self.holders.values().map(|it| it.sealed));
        sealed.sort_unstable_by(|one, other| other.cmp(one));
        let (copied, sealed) = match NEEDED.min(liveness.disks.max(throughs.len())) {
            0 => (last, Revision(u64::MAX)),
            needed => (
                throughs.get(needed - 1).copied().unwrap_or_default().min(last),
                sealed.get(needed - 1).copied().unwrap_or_default(),
            ),
        };
        (self.published, self.sealed) = (copied.max(&self.published).into(), sealed);
    }

    /// Whether the holders have all that any other relay's copy could have.
    pub fn has_all_up_to(&self, id: &str) -> bool {
        self.holders.len() >= HOLDERS && self.holders.values().all(|it| *it.through >= *id)
    }
}
