//! Digests, by which a call's record names tokens and viewers in a fixed number of bytes.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

const DIGITS: usize = 24;
/// Tells a stored digest from a whole name, which the records of a322ce73 and earlier have.
const MARK: &str = "blake3:";

/// The digest of a token's signed part, or of a viewer's name.
pub fn digest(text: &str) -> String {
    format!("{:.DIGITS$}", blake3::hash(text.as_bytes()).to_hex())
}

/// A set of viewers, kept as the digests of their names.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "Vec<String>", into = "Vec<String>")]
pub struct Viewers {
    pub(crate) digests: BTreeSet<String>,
}

impl Viewers {
    /// Adds the viewer of this name.
    pub fn insert(&mut self, name: String) {
        self.digests.insert(digest(&name));
    }

    /// Removes that viewer.
    pub fn remove(&mut self, name: &str) {
        self.digests.remove(&digest(name));
    }

    /// Whether it has that viewer.
    pub fn contains(&self, name: &str) -> bool {
        self.digests.contains(&digest(name))
    }
}

impl From<Vec<String>> for Viewers {
    fn from(stored: Vec<String>) -> Self {
        let is_digest =
            |it: &&str| it.len() == DIGITS && it.bytes().all(|it| it.is_ascii_hexdigit());
        let read = |entry: &String| {
            entry.strip_prefix(MARK).filter(is_digest).map_or_else(|| digest(entry), String::from)
        };
        Self { digests: stored.iter().map(read).collect() }
    }
}

impl From<Viewers> for Vec<String> {
    fn from(viewers: Viewers) -> Self {
        viewers.digests.iter().map(|it| format!("{MARK}{it}")).collect()
    }
}
