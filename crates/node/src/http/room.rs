//! A limit on connections that no one source can use up.

use std::collections::HashMap;
use std::net::IpAddr;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use crate::transport::network;

/// What one source may hold once half the room is taken. Until then an office behind one address
/// can have as many as it likes. A browser opens six connections at most.
const CROWDED_SHARE: usize = 8;

/// A limit on connections. Clones are the same room.
#[derive(Clone)]
pub struct Room(Arc<Mutex<Count>>);

struct Count {
    size: usize,
    taken: usize,
    by_source: HashMap<u64, usize>,
}

/// One connection's part of a room, until it is dropped.
pub struct Permit {
    room: Room,
    source: u64,
}

impl Room {
    /// A room for so many connections.
    pub fn new(size: usize) -> Self {
        Self(Arc::new(Mutex::new(Count { size, taken: 0, by_source: HashMap::new() })))
    }

    /// Counts a connection, if there is room for one from that address.
    pub fn enter(&self, from: IpAddr) -> Option<Permit> {
        let (source, mut count) = (network(from), self.count());
        let is_modest = count.by_source.get(&source).is_none_or(|&held| held < CROWDED_SHARE);
        let open = if is_modest { count.size } else { count.size / 2 };
        (count.taken < open).then(|| {
            count.taken += 1;
            *count.by_source.entry(source).or_default() += 1;
            Permit { room: self.clone(), source }
        })
    }

    /// How many connections it is for.
    pub(super) fn size(&self) -> usize {
        self.count().size
    }

    /// Whether half of what one source may have is taken.
    pub(super) fn is_busy(&self) -> bool {
        let count = self.count();
        count.taken > count.size / 4
    }

    fn count(&self) -> MutexGuard<'_, Count> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        let mut count = self.room.count();
        count.taken -= 1;
        if let Some(held @ 2..) = count.by_source.remove(&self.source) {
            count.by_source.insert(self.source, held - 1);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_source_gets_half_and_each_other_its_share_until_it_is_full() {
        let room = Room::new(36);
        let take = |from: &str| -> Vec<_> {
            std::iter::from_fn(|| room.enter(from.parse().unwrap())).collect()
        };
        let held = ["1:1::1", "1:1::2", "1:2::1", "9.9.9.1", "9.9.9.2"].map(take);
        assert_eq!(held.each_ref().map(Vec::len), [18, 0, 8, 8, 2]);
        drop(held);
        assert!(room.count().by_source.is_empty());
        assert_eq!(take("1:1::1").len(), 18);
    }
}
