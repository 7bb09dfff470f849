//! The one HTTPS port: the owner's API, and a reverse proxy to the relays for everything else.
//!
//! So viewers need accept only one certificate, and the WebSocket fallback passes firewalls that
//! allow only port 443.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use axum::body::Body;
use axum::extract::{Query, Request, State};
use axum::http::{StatusCode, Uri};
use axum::response::Response;
use axum::{Extension, Router};
use hyper::client::conn::http1;
use hyper_util::rt::TokioIo;
use panorelay_node::http::{self, Room, Routers};
use panorelay_node::tls::Identity;
use serde::Deserialize;
use tokio::net::{TcpListener, TcpSocket};
use tokio::time::timeout;

use crate::api;
use crate::origin::redirect_to;
use crate::relays::Upstream;
use crate::site::Site;

const MAX_CLIENTS: usize = 1024;
const MAX_WEBSOCKETS: usize = 2048;
/// Long enough to download a long recording over a slow link.
const MAX_STAY: Duration = Duration::from_secs(12 * 3600);
/// A paused relay accepts a connection and never answers.
const UPSTREAM_TIMEOUT: Duration = Duration::from_secs(5);
/// Media should wait in the relay, which drops what is late, and not in the proxy's socket.
const UPSTREAM_BUFFER_BYTES: u32 = 64 << 10;

#[derive(Clone)]
struct Proxy {
    upstreams: Vec<Upstream>,
    websockets: Room,
}

/// The query of `/ws`.
#[derive(Deserialize)]
struct Target {
    shard: SocketAddr,
}

pub async fn serve(
    listener: TcpListener,
    identity: Identity,
    site: Arc<Site>,
    upstreams: Vec<Upstream>,
) {
    let exposed = redirect_to(site.origin());
    let proxy = Proxy { upstreams, websockets: Room::new(MAX_WEBSOCKETS) };
    let private = Router::new().fallback(forward).with_state(proxy).merge(api::routes(site));
    http::serve(listener, identity, Routers { private, exposed }, Room::new(MAX_CLIENTS), MAX_STAY)
        .await;
}

/// Passes a request to the relay that has the shard it names, or else to the first that answers.
async fn forward(
    State(proxy): State<Proxy>,
    Extension(peer): Extension<SocketAddr>,
    mut request: Request,
) -> Result<Response, StatusCode> {
    if matches!(request.uri().path(), "/owner" | "/guide") {
        *request.uri_mut() = Uri::from_static("/owner.html");
    }
    let shard = Query::<Target>::try_from_uri(request.uri()).ok().map(|it| it.shard.port());
    let permit = proxy.websockets.enter(peer.ip()).ok_or(StatusCode::SERVICE_UNAVAILABLE)?;
    let from_client = hyper::upgrade::on(&mut request);
    // Relays take no request that has a body.
    let (head, _) = request.into_parts();
    for upstream in &proxy.upstreams {
        if shard.is_some_and(|port| !upstream.shards.contains(&port)) {
            continue;
        }
        let request = Request::from_parts(head.clone(), Body::empty());
        let Ok(Ok(mut response)) = timeout(UPSTREAM_TIMEOUT, ask(upstream.http, request)).await
        else {
            continue;
        };
        if response.status() == StatusCode::SWITCHING_PROTOCOLS {
            let from_relay = hyper::upgrade::on(&mut response);
            tokio::spawn(async move {
                if let Ok((client, relay)) = tokio::try_join!(from_client, from_relay) {
                    let (mut client, mut relay) = (
                        tokio::io::split(TokioIo::new(client)),
                        tokio::io::split(TokioIo::new(relay)),
                    );
                    // When either side ends, so does the other: a client that has gone never closes.
                    tokio::select! {
                        _ = tokio::io::copy(&mut client.0, &mut relay.1) => {}
                        _ = tokio::io::copy(&mut relay.0, &mut client.1) => {}
                    }
                }
                drop(permit);
            });
        }
        return Ok(response);
    }
    Err(StatusCode::BAD_GATEWAY)
}

async fn ask(relay: SocketAddr, request: Request) -> io::Result<Response> {
    let socket = if relay.is_ipv4() { TcpSocket::new_v4()? } else { TcpSocket::new_v6()? };
    socket.set_recv_buffer_size(UPSTREAM_BUFFER_BYTES)?;
    socket.set_nodelay(true)?;
    let stream = TokioIo::new(socket.connect(relay).await?);
    let (mut sender, connection) = http1::handshake(stream).await.map_err(io::Error::other)?;
    tokio::spawn(connection.with_upgrades());
    Ok(sender.send_request(request).await.map_err(io::Error::other)?.map(Body::new))
}
