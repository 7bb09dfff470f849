//! The one HTTPS port: the owner's API, WHIP, and a reverse proxy to the relays for everything else.
//!
//! So viewers need accept only one certificate, and WebSockets pass firewalls that
//! allow only port 443.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use axum::body::Body;
use axum::extract::{Query, Request, State};
use axum::http::StatusCode;
use axum::http::request::Parts;
use axum::response::Response;
use axum::{Extension, Router};
use hyper::client::conn::http1;
use hyper_util::rt::TokioIo;
use panorelay_node::http::{self, Room, Routers, WebSocketRoom};
use panorelay_node::tls::Identity;
use serde::Deserialize;
use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinSet;
use tokio::time::timeout;

use crate::api;
use crate::origin::redirect_to;
use crate::relays::Upstream;
use crate::site::Site;

const MAX_CLIENTS: usize = 1024;
/// Long enough to download a long recording over a slow link.
const MAX_STAY: Duration = Duration::from_secs(12 * 3600);
/// A paused relay accepts a connection and never answers.
const UPSTREAM_TIMEOUT: Duration = Duration::from_secs(5);
/// If a relay has not answered by then, the next is asked as well.
const ASK_NEXT_AFTER: Duration = Duration::from_millis(250);

#[derive(Clone)]
struct Proxy {
    upstreams: Vec<Upstream>,
    /// The one to ask first: that which last answered.
    first: Arc<AtomicUsize>,
    websockets: WebSocketRoom,
}

impl Proxy {
    fn new(upstreams: Vec<Upstream>) -> Self {
        Self { upstreams, first: Arc::default(), websockets: WebSocketRoom::new(2) }
    }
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
    let proxy = Proxy::new(upstreams);
    let whip = site.ingest.as_ref().map(|(ingest, _)| ingest.whip_routes()).unwrap_or_default();
    let private =
        Router::new().fallback(forward).with_state(proxy).merge(whip).merge(api::routes(site));
    http::serve(listener, identity, Routers { private, exposed }, Room::new(MAX_CLIENTS), MAX_STAY)
        .await;
}

/// Passes a request to the relay that has the shard it names, or else to the first that answers.
async fn forward(
    State(proxy): State<Proxy>,
    Extension(peer): Extension<SocketAddr>,
    request: Request,
) -> Result<Response, StatusCode> {
    let shard = Query::<Target>::try_from_uri(request.uri()).ok().map(|it| it.shard.port());
    // Relays take no request that has a body.
    let (head, body) = request.into_parts();
    let mut response = first_answer(&proxy, &head, shard).await.ok_or(StatusCode::BAD_GATEWAY)?;
    if response.status() != StatusCode::SWITCHING_PROTOCOLS {
        return Ok(response);
    }
    let relay = hyper::upgrade::on(&mut response).await.map_err(|_| StatusCode::BAD_GATEWAY)?;
    let request = Request::from_parts(head, body);
    proxy.websockets.accept(peer, request, async move |viewer, unread, permit| {
        _ = http::splice((viewer, &unread), TokioIo::new(relay)).await;
        drop(permit);
    })
}

async fn first_answer(proxy: &Proxy, head: &Parts, shard: Option<u16>) -> Option<Response> {
    let count = proxy.upstreams.len();
    let mut untried = (proxy.first.load(Ordering::Relaxed)..)
        .take(count)
        .map(|at| at % count)
        .filter(|&at| shard.is_none_or(|port| proxy.upstreams[at].shards.contains(&port)));
    let mut asked = JoinSet::new();
    loop {
        if let Some(at) = untried.next() {
            let request = Request::from_parts(head.clone(), Body::empty());
            let answer = timeout(UPSTREAM_TIMEOUT, ask(proxy.upstreams[at].http, request));
            asked.spawn(async move { (at, answer.await) });
        }
        let Ok(done) = timeout(ASK_NEXT_AFTER, asked.join_next()).await else { continue };
        if let Ok((at, Ok(Ok(response)))) = done? {
            proxy.first.store(at, Ordering::Relaxed);
            return Some(response);
        }
    }
}

async fn ask(relay: SocketAddr, request: Request) -> io::Result<Response> {
    let stream = TcpStream::connect(relay).await?;
    stream.set_nodelay(true)?;
    let (mut sender, connection) =
        http1::handshake(TokioIo::new(stream)).await.map_err(io::Error::other)?;
    tokio::spawn(connection.with_upgrades());
    Ok(sender.send_request(request).await.map_err(io::Error::other)?.map(Body::new))
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    use super::*;

    /// A relay that answers each request so late, and how many it has been sent.
    async fn relay(delay: Duration) -> (Upstream, Arc<AtomicUsize>) {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let upstream = Upstream { http: listener.local_addr().unwrap(), shards: Vec::new() };
        let asked = Arc::new(AtomicUsize::new(0));
        let count = asked.clone();
        tokio::spawn(async move {
            while let Ok((mut stream, _)) = listener.accept().await {
                count.fetch_add(1, Ordering::Relaxed);
                tokio::spawn(async move {
                    let _ = stream.read(&mut [0; 1024]).await;
                    tokio::time::sleep(delay).await;
                    let _ = stream.write_all(b"HTTP/1.1 200 OK\r\ncontent-length: 0\r\n\r\n").await;
                });
            }
        });
        (upstream, asked)
    }

    async fn get(proxy: &Proxy) -> Result<StatusCode, StatusCode> {
        let peer = Extension(([127, 0, 0, 1], 1).into());
        let response = forward(State(proxy.clone()), peer, Request::new(Body::empty())).await;
        response.map(|it| it.status())
    }

    #[tokio::test]
    async fn a_paused_relay_holds_up_one_request_and_not_for_its_whole_timeout() {
        let ((paused, asked), (healthy, _)) = (relay(MAX_STAY).await, relay(Duration::ZERO).await);
        let proxy = Proxy::new(vec![paused, healthy]);
        // This timer is the earlier, so it fires before the paused relay's however busy the machine is.
        let sooner = UPSTREAM_TIMEOUT - Duration::from_millis(1);
        assert_eq!(timeout(sooner, get(&proxy)).await, Ok(Ok(StatusCode::OK)));
        assert_eq!((asked.load(Ordering::Relaxed), proxy.first.load(Ordering::Relaxed)), (1, 1));
    }

    #[tokio::test]
    async fn a_slow_relay_is_still_heard_if_the_other_is_paused() {
        let ((slow, _), (paused, _)) = (relay(ASK_NEXT_AFTER * 2).await, relay(MAX_STAY).await);
        assert_eq!(get(&Proxy::new(vec![slow, paused])).await, Ok(StatusCode::OK));
    }
}
