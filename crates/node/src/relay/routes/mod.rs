//! A relay's HTTP server: health, status, the viewer's page, and the opening of WebSockets.

mod calls;
mod messages;
mod operator;
mod websocket;

use std::io;
use std::net::TcpListener;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use axum::extract::{Request, State};
use axum::http::header::{ACCESS_CONTROL_ALLOW_ORIGIN, CACHE_CONTROL, HOST};
use axum::http::{HeaderMap, HeaderValue, StatusCode, Uri};
use axum::middleware::Next;
use axum::response::{IntoResponse, Redirect, Response};
use axum::routing::get;
use axum::{Extension, Json, Router, middleware};
use tokio::time::{Instant, sleep};

use super::control::Control;
use crate::http::{Entry, Page, Room, Routers, WebSocketRoom, allow_all_files, files_of, serve};
use crate::origin::require_local;

/// Enough that a browser can still get in when some relays are dead.
const MAX_ENTRIES: usize = 4;
/// Connections that have not become WebSockets.
const MAX_CLIENTS: usize = 1024;
/// How long each of those may last.
const MAX_STAY: Duration = Duration::from_secs(60);
/// A first poll of the clocks takes at most a second, once the members are known.
const DATE_PATIENCE: Duration = Duration::from_secs(2);

pub(super) fn spawn(
    runtime: &tokio::runtime::Handle,
    listener: TcpListener,
    control: Arc<Control>,
    (page, more): (Page, Router),
    sync_log: Option<PathBuf>,
) -> io::Result<()> {
    allow_all_files();
    let identity = control.identity();
    let probes = Router::new().route("/health", get("ok\n")).route("/ready", get(ready));
    let exposed = probes.clone().fallback(to_https).with_state(control.clone());
    let (has_keys, websockets) = (control.keys().is_some(), WebSocketRoom::new(1));
    let dated = middleware::from_fn_with_state(control.clone(), await_date);
    let mut private = probes
        .route(crate::clock_poll::PATH, get(crate::clock_poll::tell))
        .route("/entry", get(entry))
        .route("/ws", get(websocket::upgrade).layer(Extension(websockets)))
        .merge(operator::routes(&control, sync_log).route_layer(dated.clone()))
        .merge(calls::routes().merge(messages::routes()).route_layer(dated.clone()))
        .fallback(files_of(page))
        .layer(middleware::map_response(add_headers))
        .with_state(control)
        .merge(more.layer(dated));
    if !has_keys {
        private = private.layer(middleware::map_request(require_local));
    }
    let _entered = runtime.enter();
    listener.set_nonblocking(true)?;
    let routers = Routers { private, exposed };
    crate::vital::task(
        "HTTP",
        serve(listener.try_into()?, identity, routers, Room::new(MAX_CLIENTS), MAX_STAY),
    );
    Ok(())
}

/// Holds a request back until the relay has asked for the time, since this machine's clock may take an expired
/// token for good.
async fn await_date(State(control): State<Arc<Control>>, request: Request, next: Next) -> Response {
    let until = Instant::now() + DATE_PATIENCE;
    while control.keys().is_some() && !control.has_polled_clocks() {
        if Instant::now() >= until {
            let why = match control.members().is_empty() {
                true => "this relay knows no members to ask for the time, and its log says why",
                false => {
                    "this relay has yet to learn the time from its cluster: ask again, or ask another"
                }
            };
            let answer = Json(serde_json::json!({ "error": why }));
            return add_headers((StatusCode::SERVICE_UNAVAILABLE, answer).into_response()).await;
        }
        sleep(DATE_PATIENCE / 100).await;
    }
    next.run(request).await
}

/// Any site may embed the viewer. Access rests on tokens, never on cookies.
async fn add_headers(mut response: Response) -> Response {
    response.headers_mut().insert(ACCESS_CONTROL_ALLOW_ORIGIN, HeaderValue::from_static("*"));
    response.headers_mut().insert(CACHE_CONTROL, HeaderValue::from_static("no-cache"));
    response
}

async fn ready(State(control): State<Arc<Control>>) -> (StatusCode, &'static str) {
    match control.is_ready() {
        true => (StatusCode::OK, "ready\n"),
        false => (StatusCode::SERVICE_UNAVAILABLE, "not ready\n"),
    }
}

async fn to_https(headers: HeaderMap, uri: Uri) -> Result<Redirect, StatusCode> {
    let host = headers.get(HOST).and_then(|host| host.to_str().ok());
    let (host, path) = host.zip(uri.path_and_query()).ok_or(StatusCode::BAD_REQUEST)?;
    Ok(Redirect::temporary(&format!("https://{host}{path}")))
}

async fn entry(State(control): State<Arc<Control>>) -> Json<Entry> {
    let (this, members) = (control.member(), control.members());
    let others = members.iter().filter(|m| m.id != this.id && !m.draining && !m.ports.is_empty());
    let others = fastrand::choose_multiple(others, MAX_ENTRIES - 1);
    let endpoints =
        [&this].into_iter().chain(others).map(|member| member.endpoint(fastrand::usize(..)));
    Json(Entry { endpoints: endpoints.collect() })
}
