//! The keys and the withdrawals that a file lists, and how one reading of it follows another.

use std::collections::BTreeMap;

use panorelay_control::{Origin, digest};
use panorelay_proto::access::{Right, Secret, Withdrawal};

use crate::key_file::{self, Line};
use crate::typed_file;

/// A file that is being written in place lacks its last lines. So a withdrawal stands until this many
/// reads in a row, which take a minute, have found the file the same and without it.
pub(super) const READS_TO_LIFT: u32 = 240;
/// A bad token costs a shard one hash for each.
const MAX_KEYS: usize = 8;

pub(super) struct KeyFile {
    pub keys: Vec<Key>,
    /// The tokens and stream keys that it lists as revoked or replaced.
    listed: BTreeMap<String, Withdrawal>,
    /// Those, and any that it has listed lately.
    pub withdrawn: BTreeMap<String, Withdrawal>,
    /// The same by their digests, by which derived tokens name them.
    by_digest: BTreeMap<String, Withdrawal>,
    unchanged_reads: u32,
}

/// Adds a withdrawal. A revocation is never weakened.
fn withdraw(all: &mut BTreeMap<String, Withdrawal>, what: String, how: Withdrawal) {
    let stands = all.entry(what).or_insert(how);
    *stands = if how == Withdrawal::Revoked { how } else { *stands };
}

#[derive(PartialEq)]
pub(super) struct Key {
    /// Signs the tokens of cameras, viewers and operators: the key's text as it stands.
    text: Vec<u8>,
    /// These are derived, so that no claim that a site can be talked into signing makes a relay.
    peers: Secret,
    pub tickets: Secret,
}

impl Key {
    pub fn signing(&self, right: Right) -> &[u8] {
        if right == Right::Peer { &self.peers } else { &self.text }
    }
}

impl KeyFile {
    pub fn parse(text: &str) -> Result<Self, String> {
        let (mut keys, mut withdrawn) = (Vec::new(), BTreeMap::new());
        for (number, line) in typed_file::lines(text) {
            let line = typed_file::without_comment(line);
            let read = key_file::read_line(line).map_err(|why| format!("line {number} {why}"))?;
            if let Line::Withdrawn(what, how) = read {
                withdraw(&mut withdrawn, what, how);
                continue;
            }
            let peers = blake3::derive_key("panorelay 1 peer tokens", line.as_bytes());
            let tickets = blake3::derive_key("panorelay 1 tickets", line.as_bytes());
            keys.push(Key { text: line.into(), peers, tickets });
        }
        if !(1..=MAX_KEYS).contains(&keys.len()) {
            return Err(format!("expected 1 to {MAX_KEYS} keys, as `panorelay key` makes them"));
        }
        let by_digest = withdrawn.iter().map(|(what, &how)| (digest(what), how)).collect();
        Ok(Self { keys, listed: withdrawn.clone(), withdrawn, by_digest, unchanged_reads: 0 })
    }

    /// How it withdraws the token that a derived one was made from.
    pub fn withdrawal_of(&self, origin: &Origin) -> Option<Withdrawal> {
        self.by_digest.get(&origin.token).copied()
    }

    /// Takes a newer reading, and returns whether the keys or the withdrawals have changed.
    pub fn replace(&mut self, mut new: Self) -> bool {
        if new.listed == self.listed {
            new.unchanged_reads = self.unchanged_reads.saturating_add(1);
        }
        if new.unchanged_reads < READS_TO_LIFT {
            for (what, &how) in &self.withdrawn {
                withdraw(&mut new.withdrawn, what.clone(), how);
            }
            for (digest, &how) in &self.by_digest {
                withdraw(&mut new.by_digest, digest.clone(), how);
            }
        }
        if new.keys.contains(&self.keys[0]) && self.keys.iter().any(|it| !new.keys.contains(it)) {
            tracing::warn!(
                "a key is retired, and whoever it let in stays: if it has leaked, replace the first key too, in one step"
            );
        }
        let differs = new.keys != self.keys || new.withdrawn != self.withdrawn;
        *self = new;
        differs
    }
}
