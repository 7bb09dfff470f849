//! Tells the shards which registered relays are down, since the member list forgets those after a while. It also
//! finds out whether this relay is one of the cluster's stewards.

use std::sync::Weak;
use std::sync::atomic::Ordering;
use std::time::Duration;

use panorelay_catalog::liveness::{self, Liveness, LivenessReader};

use super::Control;

const READ_EVERY: Duration = Duration::from_secs(3);

/// Follows the catalog for as long as the relay runs. While that is out of reach, its last word stands.
pub(super) async fn follow(control: Weak<Control>) -> Option<()> {
    let (store, mut reader) = (control.upgrade()?.catalog.clone()?, LivenessReader::default());
    let (watch, mut is_level) = (store.watch(&liveness::KEYS), false);
    loop {
        is_level &= watch.changes().is_some_and(|it| it.is_empty());
        if !is_level {
            match store.transact(reader.ops()).await.map(|applied| reader.absorb(applied)) {
                Ok(Ok(Some(liveness))) => {
                    tell(&*control.upgrade()?, &reader, liveness);
                    is_level = true;
                }
                // The epoch has changed, so the roster must be read again.
                Ok(Ok(None)) => continue,
                _ => {}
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
