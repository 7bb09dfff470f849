//! The takes of each visit that is under way and has had several, which the catalog has under `visit-takes/CALL`.
//!
//! The keeper of events decides what a visit is. It writes that here, since no recording joins unrecorded takes.

use std::io;

use panorelay_node::store::StoreClient;
use panorelay_proto::call::CallName;
use panorelay_proto::unit::TakeId;
use panorelay_store::Op;

use crate::stored;

fn key(call: &CallName) -> String {
    format!("visit-takes/{call}")
}

/// What stores a visit's takes, or forgets a visit for which none are given.
pub fn write((call, takes): (CallName, Vec<TakeId>)) -> Op {
    match &takes[..] {
        [] => Op::Delete(key(&call)),
        latest => stored::put(key(&call), &latest),
    }
}

/// The takes of a call's visit. They may be those of the visit before, if that has only just ended.
pub async fn read(store: &StoreClient, call: &CallName) -> io::Result<Vec<TakeId>> {
    Ok(stored::value(stored::get(store, &key(call)).await?.as_ref())?.unwrap_or_default())
}
