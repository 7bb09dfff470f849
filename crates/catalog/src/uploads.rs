//! An uploaded take gets a record only if its call has no other take of that number, since a read cannot choose
//! between two. Otherwise it gets a tombstone, which erases the frames that it has sent and tells its sender.
//!
//! The first write of each upload's record compares and writes one [key](keys::uploads), so that of two at the
//! same moment the second has to look again.

use panorelay_proto::recording::{Key, Manifest};
use panorelay_store::{List, Op, Revision};

use crate::encoding::decode;
use crate::keys;
use crate::record::Record;
use crate::results::Results;

/// A number that has more records than this, tombstones included, takes no upload.
const MAX_RECORDS: usize = 64;

/// What the store had under an upload's number.
#[derive(Clone, Copy, Debug)]
pub struct Number {
    /// Whether another take has it.
    pub is_taken: bool,
    /// The revision of [`keys::uploads`] at that time.
    pub revision: Revision,
}

/// Whether a take is an upload that no catalog is known to have admitted.
pub fn is_new(manifest: &Manifest) -> bool {
    manifest.is_upload && manifest.rank.is_none() && !manifest.deleted
}

fn prefixes(key: &Key) -> [String; 2] {
    [keys::TAKES, keys::RETIRED].map(|prefix| keys::number(prefix, key))
}

/// Reads all records of a take's number.
pub fn read(key: &Key) -> Op {
    let lists = prefixes(key).map(|prefix| Op::List(List::under(prefix, MAX_RECORDS)));
    let then = lists.into_iter().chain([Op::Get(keys::uploads(key))]).collect();
    Op::If { unchanged: Vec::new(), then, otherwise: Vec::new() }
}

/// What [`read`] has found, if the transaction had that.
pub fn found(key: &Key, results: &Results) -> Option<Number> {
    let mut is_taken = false;
    for prefix in prefixes(key) {
        is_taken |= results.has_more(&prefix)?;
        let mut others =
            results.under(&prefix).filter(|it| keys::take_of(&it.key).as_ref() != Some(key));
        is_taken |= others.any(|it| decode::<Record>(&it.value).is_none_or(|it| !it.deleted));
    }
    Some(Number { is_taken, revision: results.revision_of(&keys::uploads(key)) })
}
