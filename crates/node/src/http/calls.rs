//! What the owner of a call asks a relay: how the call stands, and to lock, unlock, end or open it.

use std::sync::Arc;
use std::time::Duration;

use axum::extract::{Path, State};
use axum::http::header::WWW_AUTHENTICATE;
use axum::http::{HeaderMap, StatusCode};
use axum::response::{IntoResponse, Response};
use axum::routing::{get, post};
use axum::{Json, Router};
use panorelay_proto::access::Right;
use panorelay_proto::call::CallName;
use panorelay_proto::room::Order;
use serde::Deserialize;
use tokio::time::{Instant, sleep};

use super::bearer;
use crate::relay::Control;
use crate::runner::Stopped;

/// How long an answer waits for the relay to find the call, and for a decision to be confirmed.
const PATIENCE: Duration = Duration::from_secs(2);
/// How often the call's router is asked meanwhile.
const ASK_EVERY: Duration = Duration::from_millis(20);

#[derive(Deserialize)]
struct Target {
    call: CallName,
    order: Option<Order>,
}

pub(super) fn routes() -> Router<Arc<Control>> {
    Router::new().route("/calls/{call}", get(obey)).route("/calls/{call}/{order}", post(obey))
}

async fn obey(
    State(relay): State<Arc<Control>>,
    Path(Target { call, order }): Path<Target>,
    headers: HeaderMap,
) -> Result<Response, Stopped> {
    if let Some(Err(why)) =
        relay.keys().map(|it| it.verify(bearer(&headers), Some(&call), Right::Administer))
    {
        return Ok(
            (StatusCode::UNAUTHORIZED, [(WWW_AUTHENTICATE, "Bearer")], why + "\n").into_response()
        );
    }
    let (deadline, mut state) = (Instant::now() + PATIENCE, relay.order(&call, order).await?);
    while state.is_none_or(|it| it.pending && order.is_some()) && Instant::now() < deadline {
        sleep(ASK_EVERY).await;
        state = relay.order(&call, order.filter(|_| state.is_none())).await?.or(state);
    }
    let why = "this relay reaches neither the call's relays nor the catalog: ask another\n";
    Ok(state.map(Json).ok_or((StatusCode::SERVICE_UNAVAILABLE, why)).into_response())
}
