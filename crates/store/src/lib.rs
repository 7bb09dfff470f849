//! The interface of the store: a linearizable key-value map with transactions, which holds the
//! catalog. A cluster uses etcd for it, one machine an embedded database, and the simulator a
//! [`MemoryStore`].
//!
//! This crate does no I/O. A state machine hands out [`Request`]s, and its driver later hands back
//! exactly one [`Reply`] for each, in any order. A request that fails with
//! [`StoreError::Unavailable`] may have taken effect, or may yet do so. So every write that must not
//! land late belongs in an [`Op::If`].
//!
//! The operations, their limits and their order of evaluation are those of etcd's `Txn`.

mod evaluate;
mod flat;
mod limits;
mod memory;
mod transaction;

pub use evaluate::{Table, evaluate};
pub use flat::FlatRead;
pub use limits::{MAX_LIST, MAX_OPS, MAX_REQUEST_BYTES, check_limits};
pub use memory::MemoryStore;
pub use transaction::{
    Applied, Entry, List, Op, Outcome, Page, Reply, Request, RequestId, Revision, StoreError, Term,
};
