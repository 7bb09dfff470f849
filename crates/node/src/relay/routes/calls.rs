//! What the owner of a call asks a relay: how the call stands, who is in it, and to carry out an order.

use std::sync::Arc;
use std::time::Duration;

use axum::extract::{Path, Query, State};
use axum::http::header::WWW_AUTHENTICATE;
use axum::http::{HeaderMap, StatusCode};
use axum::response::{IntoResponse, Response};
use axum::routing::{get, post};
use axum::{Json, Router};
use panorelay_proto::access::Right;
use panorelay_proto::call::CallName;
use panorelay_proto::placement::router_shard;
use panorelay_proto::post::{OwnerAnswer, PostRefusal};
use panorelay_proto::room::{Order, ParticipantId, Ruling};
use panorelay_transport::wall_clock::machine_date;
use serde::Deserialize;
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep};

use super::operator::Stopping;
use crate::http::bearer;
use crate::relay::control::Control;

/// How long an answer waits for the relay to find the call, and for a decision to be confirmed.
const PATIENCE: Duration = Duration::from_secs(2);
/// How often the call's router is asked meanwhile.
const ASK_EVERY: Duration = Duration::from_millis(5);

#[derive(Deserialize)]
struct Target {
    call: CallName,
    order: Option<Order>,
}

/// When a client stops waiting for its order, and may give it elsewhere and then undo it.
#[derive(Clone, Copy, Default, Deserialize)]
struct Deadline {
    /// By this machine's clock, in microseconds since 1970.
    before: Option<i64>,
}

impl Deadline {
    fn has_passed(self) -> bool {
        self.before.is_some_and(|it| machine_date().0 >= it)
    }
}

/// A page of seats.
#[derive(Deserialize)]
struct Page {
    after: ParticipantId,
    limit: usize,
}

pub(super) fn routes() -> Router<Arc<Control>> {
    Router::new()
        .route("/calls/{call}", get(obey))
        .route("/calls/{call}/has-camera", get(has_camera))
        .route("/calls/{call}/present", get(present))
        .route("/calls/{call}/posts", post(pass_post))
        .route("/calls/{call}/seats", get(list_seats))
        .route("/calls/{call}/seats/{seat}/{ruling}", post(rule))
        .route("/calls/{call}/close/{by_guide}/{opened_ms}", post(close))
        .route("/calls/{call}/reopen/{ended_ms}", post(reopen))
        .route("/calls/{call}/{order}", post(obey))
}

/// The answer to anyone but the call's owner.
pub(super) fn refusal(relay: &Control, call: &CallName, headers: &HeaderMap) -> Option<Response> {
    let why = relay.keys()?.verify(bearer(headers), Some(call), Right::Administer).err()?;
    Some((StatusCode::UNAUTHORIZED, [(WWW_AUTHENTICATE, "Bearer")], why + "\n").into_response())
}

async fn list_seats(
    State(relay): State<Arc<Control>>,
    Path(call): Path<CallName>,
    Query(Page { after, limit }): Query<Page>,
    headers: HeaderMap,
) -> Result<Response, Stopping> {
    match refusal(&relay, &call, &headers) {
        Some(refusal) => Ok(refusal),
        None => Ok(Json(relay.occupants(&call, (after, limit)).await?).into_response()),
    }
}

/// Whether the call has a camera, or has just had one.
async fn has_camera(
    State(relay): State<Arc<Control>>,
    Path(call): Path<CallName>,
    headers: HeaderMap,
) -> Result<Response, Stopping> {
    if let Some(refusal) = refusal(&relay, &call, &headers) {
        return Ok(refusal);
    }
    let deadline = Instant::now() + PATIENCE / 4;
    relay.order(&call, || None).await?;
    while !relay.knows_take(&call).await? && Instant::now() < deadline {
        sleep(ASK_EVERY).await;
    }
    Ok(Json(relay.knows_take(&call).await?).into_response())
}

/// How far the call's take has come, or null.
async fn present(
    State(relay): State<Arc<Control>>,
    Path(call): Path<CallName>,
    headers: HeaderMap,
) -> Result<Response, Stopping> {
    if let Some(refusal) = refusal(&relay, &call, &headers) {
        return Ok(refusal);
    }
    let (answer, answered) = oneshot::channel();
    relay.shards[router_shard(&call, &relay.member())]
        .act(move |now, shard, _| _ = answer.send(shard.present(now, &call)))?;
    Ok(Json(answered.await.map_err(|_| panorelay_transport::runner::Stopped)?).into_response())
}

/// Sends the post in the body, or gives all posts if that is null.
async fn pass_post(
    State(relay): State<Arc<Control>>,
    Path(call): Path<CallName>,
    headers: HeaderMap,
    body: String,
) -> Result<Response, Stopping> {
    if let Some(refusal) = refusal(&relay, &call, &headers) {
        return Ok(refusal);
    }
    let Ok(written) = serde_json::from_str::<Option<_>>(&body) else {
        return Ok(Json(OwnerAnswer::Refused(PostRefusal::Malformed)).into_response());
    };
    let began = Instant::now();
    loop {
        let answer = relay.post(&call, written.clone()).await?;
        if answer != OwnerAnswer::Pending || began.elapsed() > PATIENCE {
            return Ok(Json(answer).into_response());
        }
        if began.elapsed() > PATIENCE / 4 && !relay.knows_take(&call).await? {
            return Ok(Json(OwnerAnswer::Refused(PostRefusal::NotLive)).into_response());
        }
        sleep(ASK_EVERY).await;
    }
}

async fn rule(
    relay: State<Arc<Control>>,
    Path((call, seat, ruling)): Path<(CallName, u64, Ruling)>,
    headers: HeaderMap,
) -> Result<Response, Stopping> {
    let order = Some(Order::Rule(ParticipantId(seat), ruling));
    obey(relay, Path(Target { call, order }), Query::default(), headers).await
}

async fn close(
    relay: State<Arc<Control>>,
    Path((call, by_guide, opened_ms)): Path<(CallName, bool, u64)>,
    headers: HeaderMap,
) -> Result<Response, Stopping> {
    let order = Some(Order::Close { by_guide, opened_ms });
    obey(relay, Path(Target { call, order }), Query::default(), headers).await
}

async fn reopen(
    relay: State<Arc<Control>>,
    Path((call, ended_ms)): Path<(CallName, u64)>,
    headers: HeaderMap,
) -> Result<Response, Stopping> {
    let order = Some(Order::Reopen { ended_ms });
    obey(relay, Path(Target { call, order }), Query::default(), headers).await
}

async fn obey(
    State(relay): State<Arc<Control>>,
    Path(Target { call, order }): Path<Target>,
    Query(given): Query<Deadline>,
    headers: HeaderMap,
) -> Result<Response, Stopping> {
    if let Some(refusal) = refusal(&relay, &call, &headers) {
        return Ok(refusal);
    }
    let give =
        |order: Option<Order>| relay.order(&call, move || order.filter(|_| !given.has_passed()));
    let (deadline, mut state) = (Instant::now() + PATIENCE, give(order).await?);
    // To a router that has only just learnt of them, old decisions are pending too.
    while state.is_none_or(|it| it.pending) && Instant::now() < deadline {
        sleep(ASK_EVERY).await;
        state = give(order.filter(|_| state.is_none())).await?.or(state);
    }
    if given.has_passed() {
        let why = "the relay came to the order too late, and may not have carried it out\n";
        return Ok((StatusCode::SERVICE_UNAVAILABLE, why).into_response());
    }
    let why = "this relay reaches neither the call's relays nor the catalog: ask another\n";
    Ok(state.map(Json).ok_or((StatusCode::SERVICE_UNAVAILABLE, why)).into_response())
}
