//! A map in one sorted vector. A relay has two for each of its takes, and most have few entries or
//! only grow at the end, so this takes half the memory of a tree or less.

/// Entries in the order of their keys.
#[derive(Debug)]
pub(super) struct SortedMap<V>(Vec<(u32, V)>);

impl<V> Default for SortedMap<V> {
    fn default() -> Self {
        Self(Vec::new())
    }
}

impl<V: Copy> SortedMap<V> {
    pub fn entries(&self) -> &[(u32, V)] {
        &self.0
    }

    /// The entries from this key on.
    pub fn since(&self, key: u32) -> &[(u32, V)] {
        &self.0[self.0.partition_point(|&(it, _)| it < key)..]
    }

    pub fn get(&self, key: u32) -> Option<V> {
        self.since(key).first().filter(|(it, _)| *it == key).map(|&(_, value)| value)
    }

    /// Returns the value that this replaces.
    pub fn insert(&mut self, key: u32, value: V) -> Option<V> {
        match self.0.binary_search_by_key(&key, |&(it, _)| it) {
            Ok(at) => Some(std::mem::replace(&mut self.0[at].1, value)),
            Err(at) => {
                // A vector would begin with room for four.
                self.0.reserve_exact(usize::from(self.0.is_empty()));
                self.0.insert(at, (key, value));
                None
            }
        }
    }

    /// Adds entries, and takes no more room than they need.
    pub fn extend(&mut self, entries: impl ExactSizeIterator<Item = (u32, V)>) {
        self.0.reserve_exact(entries.len());
        entries.for_each(|(key, value)| _ = self.insert(key, value));
    }

    pub fn retain(&mut self, mut keep: impl FnMut(u32, V) -> bool) {
        self.0.retain(|&(key, value)| keep(key, value));
    }
}
