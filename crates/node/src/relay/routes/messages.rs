//! The messages that this relay has of a call, from which the API makes its list.

use std::hash::{DefaultHasher, Hash, Hasher};
use std::sync::Arc;

use axum::extract::{Path, State};
use axum::http::HeaderMap;
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use axum::{Json, Router};
use panorelay_proto::call::CallName;
use panorelay_proto::placement::router_shard;
use panorelay_proto::post::KeptMessages;
use tokio::sync::oneshot;

use super::calls::refusal;
use super::operator::Stopping;
use crate::relay::control::Control;

pub(super) fn routes() -> Router<Arc<Control>> {
    Router::new()
        .route("/calls/{call}/messages", get(list))
        .route("/calls/{call}/messages/digest", get(digest))
}

async fn kept(relay: &Control, call: CallName) -> Result<KeptMessages, Stopping> {
    let (answer, answered) = oneshot::channel();
    relay.shards[router_shard(&call, &relay.member())]
        .act(move |_, shard, _| _ = answer.send(shard.kept_messages(&call)))?;
    Ok(answered.await.map_err(|_| panorelay_transport::runner::Stopped)?)
}

async fn list(
    State(relay): State<Arc<Control>>,
    Path(call): Path<CallName>,
    headers: HeaderMap,
) -> Result<Response, Stopping> {
    match refusal(&relay, &call, &headers) {
        Some(refusal) => Ok(refusal),
        None => Ok(Json(kept(&relay, call).await?).into_response()),
    }
}

/// A number that is the same at relays which have the same, in whatever order, and the relays that it has met.
async fn digest(
    State(relay): State<Arc<Control>>,
    Path(call): Path<CallName>,
    headers: HeaderMap,
) -> Result<Response, Stopping> {
    if let Some(refusal) = refusal(&relay, &call, &headers) {
        return Ok(refusal);
    }
    let KeptMessages { run, messages, met } = kept(&relay, call).await?;
    let mut names =
        Vec::from_iter(messages.iter().map(|(it, _)| (it.from.0, it.turn.0, it.turn.1)));
    names.sort_unstable();
    let mut hasher = DefaultHasher::new();
    (run.since_ms(), serde_json::to_vec(&run.mark(None)).ok(), names).hash(&mut hasher);
    Ok(Json((hasher.finish(), met)).into_response())
}
