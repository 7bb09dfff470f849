//! Keeps a spooled take out of a cluster that merely has the addresses of its own.
//!
//! A cluster is known by its ids, and by the random numbers of its catalog and its disks, which are all that earlier
//! releases tell. Any one of them will do.

use std::collections::BTreeSet;

use panorelay_proto::member::RelayId;
use panorelay_proto::recording::DiskId;

/// How many of those numbers a take remembers.
const MAX_IDS: usize = 16;

#[derive(Debug, Default)]
pub(super) struct Cluster {
    /// The numbers that the take has met in its cluster, the latest first.
    pub ids: Vec<u64>,
    /// Until a home has shown one of those: the homes that have shown only others.
    strangers: Option<BTreeSet<RelayId>>,
}

impl Cluster {
    /// The cluster of a take that an earlier process began.
    pub fn expected(ids: Vec<u64>) -> Self {
        Self { strangers: (!ids.is_empty()).then(BTreeSet::new), ids }
    }

    /// Takes in what a home says of itself.
    pub fn meet(
        &mut self,
        relay: RelayId,
        catalog: Option<u64>,
        disk: Option<DiskId>,
        ids: &[u64],
    ) {
        let shown: Vec<_> =
            ids.iter().copied().chain(catalog).chain(disk.map(|disk| disk.0)).collect();
        self.strangers.take_if(|_| shown.iter().any(|id| self.ids.contains(id)));
        match &mut self.strangers {
            Some(strangers) => strangers.extend(catalog.map(|_| relay)),
            None => {
                self.ids.retain(|id| !shown.contains(id));
                self.ids.splice(..0, shown);
                self.ids.truncate(MAX_IDS);
            }
        }
    }

    /// Whether the homes may be told of the take.
    pub fn is_own(&self) -> bool {
        self.strangers.is_none()
    }

    pub fn is_other(&self) -> bool {
        self.strangers.as_ref().is_some_and(|strangers| strangers.len() >= 2)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whether a take of catalog 1 and disks 2 and 3 takes these homes for its own, and for others.
    fn verdict(homes: [(Option<u64>, u64); 2]) -> (bool, bool) {
        let mut cluster = Cluster::expected(vec![1, 2, 3]);
        for (relay, (catalog, disk)) in (0..).map(RelayId).zip(homes) {
            cluster.meet(relay, catalog, Some(DiskId(disk)), &[]);
        }
        (cluster.is_own(), cluster.is_other())
    }

    #[test]
    fn a_cluster_is_another_only_if_its_catalog_and_both_disks_are_new() {
        assert_eq!(verdict([(Some(1), 8), (Some(1), 9)]), (true, false));
        assert_eq!(verdict([(Some(7), 8), (Some(7), 3)]), (true, false));
        assert_eq!(verdict([(Some(7), 8), (None, 9)]), (false, false));
        assert_eq!(verdict([(Some(7), 8), (Some(7), 9)]), (false, true));
    }
}
