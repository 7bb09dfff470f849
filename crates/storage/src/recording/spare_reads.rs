//! Reads a relay's own disk for replays, in the time that saving leaves.

use std::sync::Arc;
use std::time::{Duration, Instant};

use panorelay_proto::recording::{FrameSet, Key, RecordedFrame};
use panorelay_recorder::DiskEvent;
use panorelay_recorder::params::params;
use tokio::sync::Mutex;

use super::index::Index;
use panorelay_transport::clock;

/// All replays together have one frame's read under way, so a sync never queues behind more. They have
/// none while a sync takes longer than the time between two.
pub(super) struct SpareReads(Arc<Mutex<Index>>);

impl SpareReads {
    pub fn new(index: Index) -> Self {
        Self(Arc::new(Mutex::new(index)))
    }

    /// Those of the `sought` frames that the disk has. It gives none if that would take longer than its `patience`.
    pub async fn read(&self, key: Key, sought: FrameSet, patience: Duration) -> Vec<RecordedFrame> {
        let (deadline, tick) = (Instant::now() + patience, clock::duration(params().tick));
        let reading = async {
            let index = self.0.clone().lock_owned().await;
            let read_all = move || {
                let mut found = Vec::new();
                for frame in sought.iter() {
                    while Instant::now() < deadline
                        && index.sync_began().is_some_and(|at| at.elapsed() > tick)
                    {
                        std::thread::sleep(tick / 8);
                    }
                    if Instant::now() >= deadline {
                        return Vec::new();
                    }
                    if let DiskEvent::Read(_, whole) = index.read(key.clone(), frame) {
                        found.push(whole);
                    }
                }
                found
            };
            tokio::task::spawn_blocking(read_all).await.unwrap_or_default()
        };
        tokio::time::timeout(patience, reading).await.unwrap_or_default()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::recording::tests::{frame, key, manifest};
    use crate::recording::{Store, StoreConfig};

    #[tokio::test]
    async fn nothing_is_read_while_a_sync_is_slow() {
        let folder = tempfile::TempDir::new().unwrap();
        let config =
            StoreConfig { directory: folder.path().into(), limit_bytes: None, sync_log: None };
        let mut store = Store::open(&config).unwrap();
        store.write_manifest(manifest());
        store.write(&key(), frame(1)).unwrap();
        store.sync().unwrap();
        let (disk, second) = (SpareReads::new(store.index()), Duration::from_secs(1));
        *store.index().sync_began() = Some(Instant::now() - second);
        assert_eq!(disk.read(key(), (0..3).into(), second / 10).await, []);
        *store.index().sync_began() = None;
        assert_eq!(disk.read(key(), (0..3).into(), second * 60).await, [frame(1)]);
    }
}
