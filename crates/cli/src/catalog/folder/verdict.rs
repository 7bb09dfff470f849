//! Decides whether a node's folder was written by the cluster whose catalog the node now uses.

use std::collections::BTreeSet;

use panorelay_catalog::cluster_id::Cluster;
use panorelay_proto::member::RelayId;

/// What a folder showed of its past when the node started.
#[derive(Clone, Debug, Default)]
pub struct Evidence {
    /// The ids of its cluster. A folder of an earlier release has none.
    pub ids: BTreeSet<u64>,
    /// When that cluster was founded, in milliseconds since 1970.
    pub founded_ms: Option<u64>,
    /// The last epoch that it saw.
    pub epoch: Option<u64>,
    pub disk: Option<u64>,
    /// The relay that is to record there, if one is.
    pub recorder: Option<RelayId>,
    /// Whether it is a relay's, and not an ingest's.
    pub is_relays: bool,
    /// Whether it was another relay's.
    pub is_renumbered: bool,
    /// Whether the catalog is where the folder last found it.
    pub has_same_address: bool,
    /// Whether it has any of a cluster's records besides recordings.
    pub has_records: bool,
    pub has_calls: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    Own,
    /// Only its recordings may be used.
    Foreign,
    /// The catalog may or may not have replaced its own. Only the operator knows.
    Conflict,
}

impl Evidence {
    /// The ids that it brings. Folders without any share their last epoch, which then serves as one.
    pub fn known_ids(&self) -> BTreeSet<u64> {
        if self.ids.is_empty() { self.epoch.into_iter().collect() } else { self.ids.clone() }
    }

    /// Whether the catalog has a random number that the folder has too.
    pub fn is_known_to(&self, cluster: &Cluster) -> bool {
        !self.known_ids().is_disjoint(&cluster.ids)
            || self.epoch.is_some() && self.epoch == cluster.epoch
            || self.disk.is_some_and(|disk| cluster.disks.contains(&disk))
    }

    /// Whether it is a new relay's in a cluster that has recorded, so that any logs there were copied in.
    pub fn is_newcomer_to(&self, cluster: &Cluster) -> bool {
        let is_blank = self.ids.is_empty() && self.disk.is_none() && !self.has_records;
        let is_new = self.recorder.is_some_and(|relay| !cluster.awaited.contains(&relay));
        is_blank && is_new && cluster.has_takes
    }

    pub fn verdict(&self, cluster: &Cluster) -> Verdict {
        let is_unstamped = self.ids.is_empty();
        // Earlier releases left nothing to go by in a folder without recordings.
        let says_nothing = is_unstamped && (!self.has_records || self.recorder.is_none());
        let is_first = cluster.ids.is_empty() && cluster.disks.is_empty();
        if says_nothing || self.is_known_to(cluster) {
            return Verdict::Own;
        }
        // If the cluster has moved, the relays with its disks bring it here. If not, nothing must.
        let is_bystander = self.recorder.is_none() && !(self.is_relays && cluster.disks.is_empty());
        if is_bystander && !self.has_same_address {
            return Verdict::Foreign;
        }
        if is_first {
            let may_be_import =
                self.is_renumbered && !self.known_ids().is_empty() && !self.has_same_address;
            return if may_be_import { Verdict::Conflict } else { Verdict::Own };
        }
        if self.is_renumbered {
            return Verdict::Foreign;
        }
        // Relays that run may refill a lost catalog before one of them gives it the id.
        let is_awaited = self.recorder.is_some_and(|relay| cluster.awaited.contains(&relay));
        let is_expected = self.has_same_address && cluster.ids.is_empty()
            || is_awaited && (self.has_same_address || is_unstamped);
        let is_provisional = !cluster.has_takes && !cluster.has_calls;
        let both_have_calls = self.has_calls && cluster.has_calls;
        if is_expected || is_provisional || self.has_same_address && !both_have_calls {
            Verdict::Own
        } else if self.may_precede(cluster) {
            Verdict::Conflict
        } else {
            Verdict::Foreign
        }
    }

    /// Whether its cluster may have moved to this catalog, and would then miss what the folder knows.
    fn may_precede(&self, cluster: &Cluster) -> bool {
        let ages = self.founded_ms.zip(cluster.founded_ms);
        let is_younger = !self.has_same_address && ages.is_some_and(|(own, its)| own > its);
        // Any other node has only a copy of what the relays with disks have.
        let is_needed = match self.recorder {
            Some(_) => self.disk.is_some(),
            None => self.has_calls && cluster.disks.is_empty(),
        };
        is_needed && !is_younger && !self.known_ids().is_empty()
    }
}

#[cfg(test)]
mod tests {
    use super::Verdict::{Conflict, Foreign, Own};
    use super::*;

    /// The folder of relay 4 of cluster 1.
    fn folder() -> Evidence {
        Evidence {
            ids: [1].into(),
            epoch: Some(10),
            disk: Some(100),
            recorder: Some(RelayId(4)),
            has_records: true,
            has_calls: true,
            ..Evidence::default()
        }
    }

    fn unused(id: u64) -> Cluster {
        Cluster { ids: [id].into(), epoch: Some(20), disks: [200].into(), ..Cluster::default() }
    }

    fn used(id: u64) -> Cluster {
        Cluster { has_takes: true, has_calls: true, ..unused(id) }
    }

    #[test]
    fn a_folder_is_known_by_its_id_whatever_else_has_changed() {
        let folder = Evidence { is_renumbered: true, ..folder() };
        assert_eq!([1, 2].map(|id| folder.verdict(&used(id))), [Own, Foreign]);
        let folder = Evidence { has_same_address: true, ..folder };
        assert_eq!(folder.verdict(&Cluster::default()), Own);
    }

    #[test]
    fn an_id_that_was_made_on_an_empty_catalog_yields_to_a_relay_that_returns() {
        assert_eq!(folder().verdict(&unused(2)), Own);
        assert_eq!(Evidence { is_renumbered: true, ..folder() }.verdict(&unused(2)), Foreign);
    }

    #[test]
    fn only_the_operator_knows_whether_a_later_catalog_that_is_in_use_has_replaced_the_folders() {
        let folder = Evidence { founded_ms: Some(5), ..folder() };
        let verdict = |founded_ms| folder.verdict(&Cluster { founded_ms, ..used(2) });
        assert_eq!([Some(4), Some(6), None].map(verdict), [Foreign, Conflict, Conflict]);
    }

    #[test]
    fn a_node_that_does_not_record_brings_no_cluster_to_another_catalog() {
        let ingest = Evidence { recorder: None, disk: None, epoch: None, ..folder() };
        let clusters = [Cluster::default(), unused(2), unused(1)];
        assert_eq!(clusters.each_ref().map(|it| ingest.verdict(it)), [Foreign, Foreign, Own]);
        let relay = Evidence { is_relays: true, ..ingest };
        assert_eq!(clusters.each_ref().map(|it| relay.verdict(it)), [Own, Foreign, Own]);
    }

    #[test]
    fn an_imported_folder_founds_no_cluster() {
        let verdict = Evidence { is_renumbered: true, ..folder() }.verdict(&Cluster::default());
        assert_eq!(verdict, Conflict, "the import brings its calls and members");
    }

    #[test]
    fn an_imported_folder_that_has_only_an_epoch_founds_no_cluster_unless_it_is_joined() {
        let folder = Evidence { is_renumbered: true, ids: [].into(), ..folder() };
        let joined = Cluster { ids: folder.known_ids(), ..Cluster::default() };
        assert_eq!([Cluster::default(), joined].map(|it| folder.verdict(&it)), [Conflict, Own]);
    }

    #[test]
    #[should_panic(expected = "the import brings its calls and members")]
    fn known_issue_an_imported_folder_of_an_earlier_release_founds_a_cluster() {
        let folder = Evidence { is_renumbered: true, ids: [].into(), epoch: None, ..folder() };
        let verdict = folder.verdict(&Cluster::default());
        assert_ne!(verdict, Own, "the import brings its calls and members");
    }

    #[test]
    fn a_relay_whose_catalog_was_replaced_is_never_taken_for_foreign() {
        let folder = Evidence { has_same_address: true, ..folder() };
        assert_eq!(folder.verdict(&Cluster { has_calls: false, ..used(2) }), Own);
        assert_eq!(folder.verdict(&Cluster { awaited: [RelayId(4)].into(), ..used(2) }), Own);
        assert_eq!(folder.verdict(&Cluster { ids: [].into(), ..used(2) }), Own);
        assert_eq!(folder.verdict(&used(2)), Conflict);
    }

    #[test]
    fn a_folder_of_an_earlier_release_is_known_by_its_epoch_or_its_disk() {
        let folder = Evidence { ids: [].into(), ..folder() };
        assert_eq!(folder.verdict(&Cluster { epoch: Some(10), ..used(2) }), Own);
        assert_eq!(folder.verdict(&Cluster { disks: [100].into(), ..used(2) }), Own);
        assert_eq!(folder.verdict(&used(10)), Own);
        assert_eq!(folder.verdict(&used(2)), Conflict);
        assert_eq!(Evidence { is_renumbered: true, ..folder }.verdict(&used(2)), Foreign);
    }
}
