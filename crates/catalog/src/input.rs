//! What ingests say in the store of input that relays have yet to get, and that keeps its visit from expiring.

use std::collections::BTreeMap;

use panorelay_proto::call::CallName;
use panorelay_proto::recording::PendingInput;
use panorelay_store::Op;
use serde::de::DeserializeOwned;

use crate::interface::CatalogError;
use crate::results::Results;
use crate::roster::Roster;
use crate::terms::Terms;

/// The prefix of each call's [`Unsaved`].
pub const SPOOLS: &str = "spools/";

/// For each spool's id, when each of its takes and streams of a call began, in milliseconds since 1970.
pub type Unsaved = BTreeMap<String, Vec<u64>>;

/// The key of a call's [`Unsaved`], which is JSON.
pub fn spools_key(call: &CallName) -> String {
    format!("{SPOOLS}{call}")
}

/// The key of the date at which an ingest last had a call's camera, which is JSON too.
pub fn filming_key(call: &CallName) -> String {
    format!("filming/{call}")
}

pub(crate) fn ops(call: &CallName) -> impl Iterator<Item = Op> {
    [spools_key(call), filming_key(call)].map(Op::Get).into_iter().chain(Terms::ops(call))
}

/// Decodes the results of [`ops`].
pub(crate) fn read(
    call: &CallName,
    results: &Results,
    roster: &Roster,
) -> Result<PendingInput, CatalogError> {
    let unsaved: Unsaved = json(results, spools_key(call))?.unwrap_or_default();
    let terms = Terms::read(call, results);
    Ok(PendingInput {
        spooled: unsaved.into_values().flatten().map(|it| terms.spooled_at(it)).collect(),
        camera_ms: json(results, filming_key(call))?,
        unheard: roster.those(|it| it.is_down && it.may_be_needed()),
    })
}

fn json<T: DeserializeOwned>(results: &Results, key: String) -> Result<Option<T>, CatalogError> {
    let value = results.entry(&key).map(|it| serde_json::from_slice(&it.value));
    value.transpose().map_err(|_| CatalogError::Unreadable(key))
}
