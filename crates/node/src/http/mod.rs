//! What every process's HTTP server and client are made of: listening, limits, the viewer's page and WebSockets.

mod client;
mod fair;
mod listener;
mod page;
mod room;
mod splice;
mod websocket;

use axum::http::header::AUTHORIZATION;
use axum::http::{HeaderMap, Uri};
use axum::routing::{MethodRouter, get};
use panorelay_proto::member::Endpoint;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use serde::{Deserialize, Serialize};

pub use self::client::Client;
pub use self::listener::{Download, Routers, serve};
pub use self::page::Page;
pub use self::room::{Permit, Room};
pub use self::splice::splice;
pub use self::websocket::WebSocketRoom;
use crate::tls::Trust;

/// The content type of metrics.
pub const OPEN_METRICS: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

/// The answer to `GET /entry`.
#[derive(Debug, Serialize, Deserialize)]
pub struct Entry {
    /// Where to join a call, on different relays. The one that was asked is first.
    pub endpoints: Vec<Endpoint>,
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

/// The token that a request bears, or an empty one.
pub fn bearer(headers: &HeaderMap) -> &str {
    let header = headers.get(AUTHORIZATION).and_then(|value| value.to_str().ok());
    let credentials = header.and_then(|value| value.split_once(' '));
    let bearer = credentials.filter(|(scheme, _)| scheme.eq_ignore_ascii_case("bearer"));
    bearer.map_or("", |(_, token)| token.trim_start())
}

/// Answers with the page's files.
pub(crate) fn files_of<S: Clone + Send + Sync + 'static>(page: Page) -> MethodRouter<S> {
    get(move |uri: Uri, headers: HeaderMap| async move { page.respond(uri.path(), &headers).await })
}
