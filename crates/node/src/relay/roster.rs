//! Tells the shards which registered relays are down, since the member list forgets those after a while. It also
//! finds out whether this relay is one of the cluster's stewards, and for how long its disk counts as new.

use std::collections::BTreeSet;
use std::sync::Weak;
use std::sync::atomic::Ordering;
use std::time::Duration;

use panorelay_catalog::liveness::{self, Liveness, LivenessReader};
use panorelay_proto::member::RelayId;

use super::Control;
use super::decisions::DecisionFile;

const READ_EVERY: Duration = Duration::from_secs(3);

/// After an outage, the catalog has noticed who is down by this many rounds.
const ROUNDS_TO_SETTLE: u32 = 3;

/// A disk that has not seen what some relay did before it went away.
#[derive(Default)]
struct NewDisk {
    /// The relays that have been down ever since it was made. None until the catalog has said who is.
    unseen: Option<BTreeSet<RelayId>>,
    /// How many rounds are to pass before the catalog is believed.
    rounds_left: u32,
}

impl NewDisk {
    /// Takes in one round's word of who is `down`, unless the catalog was silent. Returns whether it is still new.
    fn stays_new(&mut self, down: Option<&BTreeSet<RelayId>>) -> bool {
        match (down, &mut self.unseen) {
            (None, _) => self.rounds_left = ROUNDS_TO_SETTLE,
            (Some(down), Some(unseen)) => unseen.retain(|it| down.contains(it)),
            (Some(_), None) if self.rounds_left > 0 => self.rounds_left -= 1,
            (Some(down), None) => self.unseen = Some(down.clone()),
        }
        self.unseen.as_ref().is_none_or(|it| !it.is_empty())
    }
}

/// Follows the catalog for as long as the relay runs. While that is out of reach, its last word stands.
pub(super) async fn follow(control: Weak<Control>, file: Option<DecisionFile>) -> Option<()> {
    let (store, mut reader) = (control.upgrade()?.catalog.clone()?, LivenessReader::default());
    let (watch, mut is_level) = (store.watch(&liveness::KEYS), false);
    let mut new_disk = file.as_ref().is_none_or(DecisionFile::is_new).then(NewDisk::default);
    let mut down = BTreeSet::new();
    loop {
        is_level &= watch.changes().is_some_and(|it| it.is_empty());
        if !is_level {
            match store.transact(reader.ops()).await.map(|applied| reader.absorb(applied)) {
                Ok(Ok(Some(liveness))) => {
                    down.clone_from(&liveness.down);
                    tell(&*control.upgrade()?, &reader, liveness);
                    is_level = true;
                }
                // The epoch has changed, so the roster must be read again.
                Ok(Ok(None)) => continue,
                _ => {}
            }
        }
        if new_disk.take_if(|it| !it.stays_new(is_level.then_some(&down))).is_some() {
            file.iter().for_each(DecisionFile::note_no_longer_new);
            for shard in &control.upgrade()?.shards {
                shard.act(|_, shard, _| shard.set_new_disk(false)).ok();
            }
        }
        control.upgrade()?;
        tokio::time::sleep(READ_EVERY).await;
    }
}

fn tell(control: &Control, reader: &LivenessReader, liveness: Liveness) {
    let Liveness { down, gone, stewards, is_ready, .. } = liveness;
    // The last relays of a cluster, which are all draining, do their own chores.
    let is_steward = !is_ready || stewards.len() < 2 || stewards.contains(&control.member().id);
    control.is_steward.store(is_steward, Ordering::Relaxed);
    let down = reader.places(&down);
    for shard in &control.shards {
        let (down, gone) = (down.clone(), gone.clone());
        shard.act(move |_, shard, _| shard.set_roster(down, gone, is_steward)).ok();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whether the disk is still new after each round, in which these relays are down or the catalog is silent.
    fn rounds(rounds: &[Option<&[u32]>]) -> Vec<bool> {
        let mut disk = NewDisk::default();
        let down = |relays: &[u32]| relays.iter().copied().map(RelayId).collect();
        rounds.iter().map(|it| disk.stays_new(it.map(down).as_ref())).collect()
    }

    #[test]
    fn a_disk_is_new_until_each_relay_that_was_down_at_its_start_has_been_back() {
        assert_eq!(rounds(&[Some(&[])]), [false]);
        let found = rounds(&[Some(&[1, 2]), Some(&[2]), None, Some(&[1, 3])]);
        assert_eq!(found, [true, true, true, false]);
    }

    #[test]
    fn a_catalog_that_has_just_returned_is_not_believed_that_nobody_is_down() {
        let found = rounds(&[None, Some(&[]), Some(&[]), Some(&[1]), Some(&[1]), Some(&[])]);
        assert_eq!(found, [true, true, true, true, true, false]);
    }
}
