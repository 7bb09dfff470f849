//! For how long a relay's disk counts as new: until every other relay has reached the catalog since it was made.
//!
//! The catalog misses a relay only some seconds after its last heartbeat, or after the catalog's own outage. So its
//! word that a relay is running is believed once that has had another heartbeat.

use std::collections::BTreeSet;

use panorelay_catalog::liveness::Liveness;
use panorelay_proto::member::RelayId;
use panorelay_store::{Applied, Outcome, Revision};

/// A disk that has not seen what some relay did before it went away.
pub(super) struct NewDisk {
    /// The relays that have been down ever since it was made. None until the catalog is believed.
    unseen: Option<BTreeSet<RelayId>>,
    /// Whether heartbeats must bear the catalog out.
    needs_proof: bool,
    /// The catalog's revision when the heartbeats were last listed.
    listed_at: Option<Revision>,
    /// The relays that have had one since the first listing.
    heard: BTreeSet<RelayId>,
}

impl NewDisk {
    /// A relay's first start needs no proof while the catalog answers. All disks of a new cluster are new, and a relay
    /// that died in its first second would otherwise hold up the orders of every call.
    pub fn new(is_first_start: bool) -> Self {
        Self { unseen: None, needs_proof: !is_first_start, listed_at: None, heard: BTreeSet::new() }
    }

    /// Whether it waits for heartbeats.
    pub fn is_listening(&self) -> bool {
        self.needs_proof && self.unseen.is_none()
    }

    /// The revision after which heartbeats are news.
    pub fn heard_through(&self) -> Revision {
        self.listed_at.unwrap_or(Revision::ABSENT)
    }

    /// Takes in a listing of those. The first only shows where the catalog stands.
    pub fn on_heartbeats(&mut self, Applied { revision, outcomes, .. }: Applied) {
        if self.listed_at.replace(revision).is_none() {
            return;
        }
        for outcome in outcomes {
            let Outcome::Listed(page) = outcome else { continue };
            let numbers = page.entries.iter().filter_map(|it| it.key.rsplit('/').next());
            self.heard.extend(numbers.filter_map(|it| it.parse().ok().map(RelayId)));
        }
    }

    /// Takes in the catalog's word of the relays, unless it was silent. Returns whether the disk is still new.
    pub fn stays_new(&mut self, liveness: Option<&Liveness>) -> bool {
        match (liveness, &mut self.unseen) {
            (None, _) => self.needs_proof = true,
            (Some(now), Some(unseen)) => unseen.retain(|it| now.down.contains(it)),
            (Some(now), None) if self.needs_proof && !now.running.is_subset(&self.heard) => {}
            (Some(now), None) => self.unseen = Some(now.down.clone()),
        }
        self.unseen.as_ref().is_none_or(|it| !it.is_empty())
    }
}

#[cfg(test)]
mod tests {
    use panorelay_catalog::admin::list_heartbeats;
    use panorelay_store::{MemoryStore, Op, Request, RequestId};

    use super::*;

    /// The relays of 1 to 3 that have a heartbeat in one round, and those that are down. None if the catalog is silent.
    type Round<'a> = Option<(&'a [u32], &'a [u32])>;

    /// Whether the disk is still new after each round. All relays have had heartbeats before the first.
    fn rounds(is_first_start: bool, rounds: &[Round<'_>]) -> Vec<bool> {
        let (mut disk, mut store) = (NewDisk::new(is_first_start), MemoryStore::default());
        let mut transact = |ops| store.answer(&Request { id: RequestId(0), ops }).result.unwrap();
        let beat = |relay: &u32| Op::Put(format!("progress/{relay}/{relay}"), Vec::new());
        transact([1, 2, 3].iter().map(beat).collect());
        let mut run = |round: &Round<'_>| {
            let Some((beating, down)) = round else { return disk.stays_new(None) };
            beating.iter().for_each(|it| _ = transact(vec![beat(it)]));
            if disk.is_listening() {
                disk.on_heartbeats(transact(list_heartbeats(disk.heard_through())));
            }
            let (down, running) = (1..=3).map(RelayId).partition(|it| down.contains(&it.0));
            disk.stays_new(Some(&Liveness { down, running, ..Liveness::default() }))
        };
        rounds.iter().map(&mut run).collect()
    }

    #[test]
    fn a_disk_is_new_until_each_relay_that_was_down_at_its_start_has_been_back() {
        let down = |relays: &'static [u32]| Some((&[][..], relays));
        assert_eq!(rounds(true, &[down(&[])]), [false]);
        let found = rounds(true, &[down(&[1, 2]), down(&[2]), None, down(&[1, 3])]);
        assert_eq!(found, [true, true, true, false]);
    }

    #[test]
    fn a_catalog_that_has_just_returned_is_not_believed_that_nobody_is_down() {
        let [unnoticed, noticed]: [Round<'_>; 2] = [Some((&[2, 3], &[])), Some((&[2, 3], &[1]))];
        let all = [None, unnoticed, unnoticed, noticed, noticed, Some((&[1], &[]))];
        assert_eq!(rounds(true, &all), [true, true, true, true, true, false]);
    }

    #[test]
    fn a_disk_that_replaces_another_is_new_however_late_the_catalog_misses_a_relay() {
        let mut all: Vec<Round<'_>> = vec![Some((&[2, 3], &[])); 20];
        all.push(Some((&[2, 3], &[1])));
        assert_eq!(rounds(false, &all), [true; 21]);
        let healthy: [Round<'_>; 3] = [Some((&[], &[])), Some((&[1], &[])), Some((&[2, 3], &[]))];
        assert_eq!(rounds(false, &healthy), [true, true, false]);
    }
}
