//! The `calls.json` in which `serve` kept its calls before there was a catalog.

use std::collections::BTreeMap;
use std::io;
use std::path::Path;
use std::time::UNIX_EPOCH;

use panorelay_node::keys::signed_part;
use panorelay_proto::access::Withdrawal;
use panorelay_proto::call::CallName;
use serde::Deserialize;

use super::file::{cannot_read, read};
use panorelay_control::{Call, ClosedBy, Closure};

#[derive(Deserialize)]
struct EarlierCall {
    /// The fields that have kept their names. Its tokens are whole.
    #[serde(flatten)]
    call: Call,
    #[serde(default)]
    former_tokens: Vec<String>,
    #[serde(default)]
    deleted: bool,
    closed_by: Option<ClosedBy>,
}

/// The calls of such a file. Their version is a tenth of the one that they would have had when it was
/// written. So they outrank those from an earlier try at the upgrade, and any later change outranks them.
pub(super) fn read_calls(path: &Path) -> io::Result<Vec<(CallName, Call)>> {
    let Some(json) = read(path)? else { return Ok(Vec::new()) };
    let calls: BTreeMap<_, EarlierCall> =
        serde_json::from_slice(&json).map_err(|why| cannot_read(path, why))?;
    let written = path.metadata()?.modified()?.duration_since(UNIX_EPOCH).unwrap_or_default();
    let convert = |(name, earlier)| {
        let EarlierCall { mut call, former_tokens, deleted, closed_by } = earlier;
        for token in [&mut call.viewer_token, &mut call.guide_token] {
            token.truncate(signed_part(token).len());
        }
        for token in &former_tokens {
            call.rules.withdraw(signed_part(token), Withdrawal::Replaced);
        }
        (call.rules.deleted, call.salts) = (deleted, vec![0]);
        call.closure =
            closed_by.map(|by| Closure { by, opened_ms: u64::MAX, unsigned_until_ms: None });
        (name, Call { version: written.as_millis() as u64 / 10, ..call })
    };
    Ok(calls.into_iter().map(convert).collect())
}
