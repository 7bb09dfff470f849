//! Tells the shards which registered relays are down, since the member list forgets those after a while. It also
//! finds out whether this relay is one of the cluster's stewards, and for how long its disk counts as new.

use std::sync::Weak;
use std::sync::atomic::Ordering;
use std::time::Duration;

use panorelay_catalog::admin::list_heartbeats;
use panorelay_catalog::liveness::{self, Liveness, LivenessReader};

use super::Control;
use super::decisions::DecisionFile;
use super::new_disk::NewDisk;

const READ_EVERY: Duration = Duration::from_secs(3);
/// The same while a new disk waits for heartbeats.
const LISTEN_EVERY: Duration = Duration::from_millis(250);

/// Follows the catalog for as long as the relay runs. While that is out of reach, its last word stands.
pub(super) async fn follow(
    control: Weak<Control>,
    file: Option<DecisionFile>,
    is_first_start: bool,
) -> Option<()> {
    let (store, mut reader) = (control.upgrade()?.catalog.clone()?, LivenessReader::default());
    let (watch, mut is_level) = (store.watch(&liveness::KEYS), false);
    let is_new = file.as_ref().is_none_or(DecisionFile::is_new);
    let (mut new_disk, mut last) =
        (is_new.then(|| NewDisk::new(is_first_start)), Liveness::default());
    loop {
        // The auditor rewrites the heartbeat of a relay that it has marked as down, so the roster is read second.
        if let Some(disk) = new_disk.as_mut().filter(|it| is_level && it.is_listening())
            && let Ok(listed) = store.transact(list_heartbeats(disk.heard_through())).await
        {
            disk.on_heartbeats(listed);
            is_level = false;
        }
        is_level &= watch.changes().is_some_and(|it| it.is_empty());
        if !is_level {
            match store.transact(reader.ops()).await.map(|applied| reader.absorb(applied)) {
                Ok(Ok(Some(liveness))) => {
                    last.clone_from(&liveness);
                    tell(&*control.upgrade()?, &reader, liveness);
                    is_level = true;
                }
                // The epoch has changed, so the roster must be read again.
                Ok(Ok(None)) => continue,
                _ => {}
            }
        }
        if new_disk.take_if(|it| !it.stays_new(is_level.then_some(&last))).is_some() {
            file.iter().for_each(DecisionFile::note_no_longer_new);
            for shard in &control.upgrade()?.shards {
                shard.act(|_, shard, _| shard.set_new_disk(false)).ok();
            }
        }
        control.upgrade()?;
        let is_listening = is_level && new_disk.as_ref().is_some_and(NewDisk::is_listening);
        tokio::time::sleep(if is_listening { LISTEN_EVERY } else { READ_EVERY }).await;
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
