//! Tells the shards which registered relays are down, since the member list forgets those after a while.

use std::sync::Weak;
use std::time::Duration;

use panorelay_catalog::liveness::{Liveness, LivenessReader};

use super::Control;

const READ_EVERY: Duration = Duration::from_secs(3);

/// Follows the catalog for as long as the relay runs. While that is out of reach, its last word stands.
pub(super) async fn follow(control: Weak<Control>) -> Option<()> {
    let (store, mut reader) = (control.upgrade()?.catalog.clone()?, LivenessReader::default());
    loop {
        match store.transact(reader.ops()).await.map(|applied| reader.absorb(applied)) {
            Ok(Ok(Some(Liveness { down, gone, .. }))) => {
                let down = reader.places(&down);
                for shard in &control.upgrade()?.shards {
                    let (down, gone) = (down.clone(), gone.clone());
                    shard.act(|_, shard, _| shard.set_roster(down, gone)).ok();
                }
            }
            // The epoch has changed, so the roster must be read again.
            Ok(Ok(None)) => continue,
            _ => _ = control.upgrade()?,
        }
        tokio::time::sleep(READ_EVERY).await;
    }
}
