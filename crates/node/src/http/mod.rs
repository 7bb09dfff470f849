//! A relay's HTTP server: health, status, the viewer's page, and the WebSocket fallback.

mod listener;
mod page;
mod websocket;

use std::io;
use std::net::TcpListener;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::SystemTime;

use axum::extract::State;
use axum::http::header::{ACCESS_CONTROL_ALLOW_ORIGIN, CACHE_CONTROL};
use axum::http::{HeaderValue, StatusCode, Uri};
use axum::response::Response;
use axum::routing::get;
use axum::{Json, Router, middleware};
pub use page::Page;
use panorelay_core::member::Place;
use serde::{Deserialize, Serialize};

use crate::recording::{Testimony, read_sync_log};
use crate::relay::{Control, RelayStatus};

/// Enough that a browser can still get in when some relays are dead.
const MAX_ENTRIES: usize = 4;

/// The answer to `GET /entry`.
#[derive(Debug, Serialize, Deserialize)]
pub struct Entry {
    /// Where to join a call, on different relays. The one that was asked is first.
    pub places: Vec<Place>,
}

pub(crate) fn spawn(
    runtime: &tokio::runtime::Handle,
    listener: TcpListener,
    control: Arc<Control>,
    page: Page,
    sync_log: Option<PathBuf>,
) -> io::Result<()> {
    let identity = control.identity();
    let router = Router::new()
        .route("/health", get("ok\n"))
        .route("/ready", get(ready))
        .route("/status", get(status))
        .route("/entry", get(entry))
        .route("/sync-log", get(move |State(control)| testify(control, sync_log)))
        .route("/ws", get(websocket::upgrade))
        .fallback(get(move |uri: Uri| async move { page.respond(uri.path()) }))
        .layer(middleware::map_response(add_headers))
        .with_state(control);
    let _entered = runtime.enter();
    listener.set_nonblocking(true)?;
    runtime.spawn(listener::serve(listener.try_into()?, identity, router));
    Ok(())
}

/// Any site may embed the viewer. Access rests on tokens, never on cookies or origins.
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

async fn status(State(control): State<Arc<Control>>) -> Result<Json<RelayStatus>, StatusCode> {
    control.status().await.map(Json).map_err(|_| StatusCode::SERVICE_UNAVAILABLE)
}

async fn testify(
    control: Arc<Control>,
    path: Option<PathBuf>,
) -> Result<Json<Testimony>, StatusCode> {
    let (asked, path) = (SystemTime::now(), path.ok_or(StatusCode::NOT_FOUND)?);
    let log = tokio::task::block_in_place(|| read_sync_log(&path));
    let log = log.map_err(|_| StatusCode::INTERNAL_SERVER_ERROR)?;
    Ok(Json(Testimony { relay: control.member().id, asked, log }))
}

async fn entry(State(control): State<Arc<Control>>) -> Json<Entry> {
    let (this, members) = (control.member(), control.members());
    let others = members.iter().filter(|m| m.id != this.id && !m.draining && !m.ports.is_empty());
    let others = fastrand::choose_multiple(others, MAX_ENTRIES - 1);
    let places = [&this].into_iter().chain(others).map(|member| member.place(fastrand::usize(..)));
    Json(Entry { places: places.collect() })
}
