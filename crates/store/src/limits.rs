//! The limits of a transaction. They are etcd's defaults, and every store enforces them, so that
//! what works on one machine works on a cluster.

use std::collections::BTreeSet;

use crate::transaction::{Op, StoreError};

/// The most operations, or comparisons, in one list. A nested list may have only as many as the
/// lists around it leave over: 100 [`Op::If`]s may have 27 each. This is etcd's `--max-txn-ops`, less
/// the one by which a node makes sure that the store is its cluster's.
pub const MAX_OPS: usize = 127;
/// The most bytes of keys and values in a request. etcd's `--max-request-bytes` is 1.5 MiB, which
/// also counts the framing and the cluster's prefix.
pub const MAX_REQUEST_BYTES: usize = 1 << 20;
/// The most entries in one page.
pub const MAX_LIST: usize = 1000;

/// Checks the sizes of a transaction, and that it cannot write one key twice.
pub fn check_limits(ops: &[Op]) -> Result<(), StoreError> {
    if bytes(ops) > MAX_REQUEST_BYTES {
        return Err(StoreError::Invalid(format!("it has over {MAX_REQUEST_BYTES} bytes")));
    }
    written_keys(ops, spend(MAX_OPS, ops.len())?).map(drop)
}

fn spend(budget: usize, count: usize) -> Result<usize, StoreError> {
    let too_many = || StoreError::Invalid(format!("it has over {MAX_OPS} operations"));
    budget.checked_sub(count).ok_or_else(too_many)
}

/// The keys that `ops` may write, where each nested list has `budget` operations left.
fn written_keys(ops: &[Op], budget: usize) -> Result<BTreeSet<&str>, StoreError> {
    let mut all = BTreeSet::new();
    for op in ops {
        let keys = match op {
            Op::List(list) if !(1..=MAX_LIST).contains(&list.limit) => {
                return Err(StoreError::Invalid(format!("a page has 1 to {MAX_LIST} entries")));
            }
            Op::Get(_) | Op::List(_) => continue,
            Op::Put(key, _) | Op::Delete(key) => BTreeSet::from([key.as_str()]),
            Op::If { unchanged, then, otherwise } => {
                let left = spend(budget, unchanged.len().max(then.len()).max(otherwise.len()))?;
                &written_keys(then, left)? | &written_keys(otherwise, left)?
            }
        };
        if let Some(key) = keys.into_iter().find(|key| !all.insert(*key)) {
            return Err(StoreError::Invalid(format!("it writes {key} twice")));
        }
    }
    Ok(all)
}

fn bytes(ops: &[Op]) -> usize {
    let of_one = |op: &Op| match op {
        Op::Get(key) | Op::Delete(key) => key.len(),
        Op::List(list) => list.prefix.len() + list.start().len(),
        Op::Put(key, value) => key.len() + value.len(),
        Op::If { unchanged, then, otherwise } => {
            let compared: usize = unchanged.iter().map(|(key, _)| key.len()).sum();
            compared + bytes(then) + bytes(otherwise)
        }
    };
    ops.iter().map(of_one).sum()
}
