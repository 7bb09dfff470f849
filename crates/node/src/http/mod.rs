//! A relay's HTTP server: health, status, the viewer's page, and the opening of WebSockets.

mod calls;
mod client;
mod fair;
mod listener;
mod operator;
mod page;
mod room;
mod splice;
mod websocket;

use std::io;
use std::net::TcpListener;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use axum::extract::State;
use axum::http::header::{ACCESS_CONTROL_ALLOW_ORIGIN, CACHE_CONTROL, HOST};
use axum::http::{HeaderMap, HeaderValue, StatusCode, Uri};
use axum::response::{Redirect, Response};
use axum::routing::get;
use axum::{Extension, Json, Router, middleware};
pub use client::Client;
pub use page::Page;
use panorelay_proto::member::Endpoint;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use serde::{Deserialize, Serialize};

pub use self::listener::{Download, Routers, serve};
pub use self::operator::{OPEN_METRICS, bearer};
pub use self::room::{Permit, Room};
pub use self::splice::splice;
pub use self::websocket::WebSocketRoom;
use crate::origin::require_local;
use crate::relay::Control;
use crate::tls::Trust;
use crate::wall_clock::machine_date;

/// Enough that a browser can still get in when some relays are dead.
const MAX_ENTRIES: usize = 4;
/// Connections that have not become WebSockets.
const MAX_CLIENTS: usize = 1024;
/// How long each of those may last.
const MAX_STAY: Duration = Duration::from_secs(60);

/// The answer to `GET /entry`.
#[derive(Debug, Serialize, Deserialize)]
pub struct Entry {
    /// Where to join a call, on different relays. The one that was asked is first.
    pub endpoints: Vec<Endpoint>,
}

pub(crate) fn spawn(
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
    let mut private = probes
        .route(crate::clock_poll::PATH, get(async || format!("{}\n", machine_date().0)))
        .route("/entry", get(entry))
        .route("/ws", get(websocket::upgrade).layer(Extension(websockets)))
        .merge(operator::routes(&control, sync_log))
        .merge(calls::routes())
        .fallback(get(move |uri: Uri| async move { page.respond(uri.path()).await }))
        .layer(middleware::map_response(add_headers))
        .with_state(control)
        .merge(more);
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

/// What a client needs in order to reach relays by TLS over TCP.
pub fn client_tls(trust: Trust) -> rustls::ClientConfig {
    trust.client_config()
}

/// Under the usual limit of 1,024, strangers' sockets could leave the recorder no file to open.
pub fn allow_all_files() {
    let limit = getrlimit(Resource::Nofile);
    if let Err(error) = setrlimit(Resource::Nofile, Rlimit { current: limit.maximum, ..limit }) {
        tracing::warn!(%error, "cannot raise the limit on open files");
    }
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
