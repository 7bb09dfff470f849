//! What the store is asked, and what it answers.

use serde::{Deserialize, Serialize};

/// Counts the transactions that have changed the store. It goes back only if the store is lost or
/// restored from a backup.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Revision(pub u64);

impl Revision {
    /// The revision of a key that does not exist.
    pub const ABSENT: Self = Self(0);
}

/// One unbroken run of the store, as from one election of etcd's leader to the next.
///
/// Its files can be put back only while it is stopped, and it then begins a term that those files do not
/// name. So within a term it has lost nothing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Term(pub u64);

/// A key and its value.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    /// The key, without the cluster's prefix in etcd.
    pub key: String,
    /// The value.
    pub value: Vec<u8>,
    /// The revision at which it was last written.
    pub revision: Revision,
}

/// Which keys to list. They come in ascending order of their bytes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct List {
    /// What the keys start with.
    pub prefix: String,
    /// The last key of the page before, if there was one.
    pub after: Option<String>,
    /// Leaves out keys that were last written at or before this revision.
    pub changed_after: Revision,
    /// The most entries to return, from 1 to [`MAX_LIST`](crate::MAX_LIST).
    pub limit: usize,
}

impl List {
    /// The first page of the keys under a prefix.
    pub fn under(prefix: impl Into<String>, limit: usize) -> Self {
        Self { prefix: prefix.into(), after: None, changed_after: Revision::ABSENT, limit }
    }

    /// The lowest key that the page may hold.
    pub fn start(&self) -> String {
        let next = self.after.as_ref().map(|key| format!("{key}\0"));
        next.unwrap_or_default().max(self.prefix.clone())
    }
}

/// The answer to a [`List`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Page {
    /// The entries, by ascending key.
    pub entries: Vec<Entry>,
    /// Whether the limit left some out.
    pub has_more: bool,
}

/// One step of a transaction. A read sees the writes of the steps before it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Op {
    /// Reads a key.
    Get(String),
    /// Reads a page of keys.
    List(List),
    /// Writes a key.
    Put(String, Vec<u8>),
    /// Removes a key, if it exists.
    Delete(String),
    /// Compares revisions, and runs one of two branches.
    If {
        /// Keys and the revisions that they must all have had when the transaction began.
        unchanged: Vec<(String, Revision)>,
        /// What to do if they had.
        then: Vec<Op>,
        /// What to do if they had not, which is usually to read them again.
        otherwise: Vec<Op>,
    },
}

impl Op {
    /// Whether either of its branches could change the store.
    pub fn may_write(&self) -> bool {
        match self {
            Self::Get(_) | Self::List(_) => false,
            Self::Put(..) | Self::Delete(_) => true,
            Self::If { then, otherwise, .. } => then.iter().chain(otherwise).any(Self::may_write),
        }
    }

    /// Whether either of its branches needs room in the store.
    pub fn may_put(&self) -> bool {
        match self {
            Self::Get(_) | Self::List(_) | Self::Delete(_) => false,
            Self::Put(..) => true,
            Self::If { then, otherwise, .. } => then.iter().chain(otherwise).any(Self::may_put),
        }
    }
}

/// What one [`Op`] did.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Outcome {
    /// The entry that [`Op::Get`] found.
    Got(Option<Entry>),
    /// The page that [`Op::List`] found.
    Listed(Page),
    /// An [`Op::Put`] or [`Op::Delete`] is done.
    Written,
    /// The comparisons of an [`Op::If`] held, and these are the outcomes of `then`.
    Then(Vec<Outcome>),
    /// A comparison of an [`Op::If`] failed, and these are the outcomes of `otherwise`.
    Otherwise(Vec<Outcome>),
}

/// A transaction that the store has carried out, durably.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Applied {
    /// The store's revision afterwards, which is also that of every key that it wrote.
    pub revision: Revision,
    /// The store's term.
    pub term: Term,
    /// One for each of its operations, in their order.
    pub outcomes: Vec<Outcome>,
}

/// Why a transaction has no outcome.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum StoreError {
    /// The store gave no answer. The transaction may have taken effect, or may yet do so.
    #[error("the catalog is out of reach: {0}")]
    Unavailable(String),
    /// The transaction breaks one of the store's limits, and has had no effect.
    #[error("the catalog refused a request: {0}")]
    Invalid(String),
}

/// Pairs a [`Reply`] with its [`Request`]. Whoever asks chooses it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct RequestId(pub u64);

/// A transaction: its operations take effect at one instant, all or none.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Request {
    /// What the reply will carry.
    pub id: RequestId,
    /// The operations, within the limits of [`check_limits`](crate::check_limits).
    pub ops: Vec<Op>,
}

/// The one answer to a [`Request`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reply {
    /// That of the request.
    pub id: RequestId,
    /// What happened.
    pub result: Result<Applied, StoreError>,
}
