//! What operators and their tools ask a relay: status and metrics, for those with the right.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::SystemTime;

use axum::extract::{Request, State};
use axum::http::StatusCode;
use axum::http::header::{CONTENT_TYPE, WWW_AUTHENTICATE};
use axum::middleware::{self, Next};
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use axum::{Json, Router};
use panorelay_proto::access::Right;

use crate::http::{OPEN_METRICS, bearer};
use crate::recording::{SyncLogReply, read_sync_log};
use crate::relay::control::Control;
use crate::runner::Stopped;

type Asked = State<Arc<Control>>;

pub(super) fn routes(control: &Arc<Control>, sync_log: Option<PathBuf>) -> Router<Arc<Control>> {
    Router::new()
        .route("/status", get(async |relay: Asked| Json(relay.cluster_status().await)))
        .route(
            "/status/relay",
            get(async |relay: Asked| relay.status().await.map(Json).map_err(Stopping::from)),
        )
        .route("/metrics", get(metrics))
        .route("/sync-log", get(move |relay| testify(relay, sync_log)))
        .route_layer(middleware::from_fn_with_state(control.clone(), guard))
}

async fn metrics(relay: Asked) -> Result<impl IntoResponse, Stopping> {
    Ok(([(CONTENT_TYPE, OPEN_METRICS)], relay.metrics().await?))
}

async fn testify(relay: Asked, path: Option<PathBuf>) -> Result<Json<SyncLogReply>, StatusCode> {
    let (asked, path) = (SystemTime::now(), path.ok_or(StatusCode::NOT_FOUND)?);
    let log = tokio::task::block_in_place(|| read_sync_log(&path));
    let log = log.map_err(|_| StatusCode::INTERNAL_SERVER_ERROR)?;
    Ok(Json(SyncLogReply { relay: relay.member().id, asked, log }))
}

async fn guard(relay: Asked, request: Request, next: Next) -> Response {
    let token = bearer(request.headers());
    if let Some(keys) = relay.keys()
        && keys.verify(token, None, Right::Peer).is_err()
        && let Err(why) = keys.verify(token, None, Right::Monitor)
    {
        return (StatusCode::UNAUTHORIZED, [(WWW_AUTHENTICATE, "Bearer")], why + "\n")
            .into_response();
    }
    next.run(request).await
}

/// The answer of a relay whose threads have stopped.
pub(super) struct Stopping;

impl From<Stopped> for Stopping {
    fn from(_: Stopped) -> Self {
        Self
    }
}

impl IntoResponse for Stopping {
    fn into_response(self) -> Response {
        (StatusCode::SERVICE_UNAVAILABLE, "the relay is stopping\n").into_response()
    }
}
