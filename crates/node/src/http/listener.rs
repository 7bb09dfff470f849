//! Accepts HTTP and HTTPS on one port, with limits on how many clients may dawdle, and how long.

use std::io;
use std::net::SocketAddr;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use axum::extract::State;
use axum::http::header::CONNECTION;
use axum::http::{HeaderValue, Request, StatusCode};
use axum::response::Response;
use axum::{Router, middleware};
use bytes::Bytes;
use hyper::body::Incoming;
use hyper::server::conn::http1;
use hyper::service::{Service, service_fn};
use hyper::upgrade::OnUpgrade;
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use rustix::process::{Resource, getrlimit};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsAcceptor;
use tokio_rustls::server::TlsStream;
use tokio_util::either::Either;

use super::fair::Fair;
use super::room::{Permit, Room};
use crate::socket::proxy_header;
use crate::tls::Identity;

/// How long a client may take over its first byte, its handshake, or a request's headers.
const TIMEOUT: Duration = Duration::from_secs(5);
/// Bounds a request's headers.
const BUFFER_BYTES: usize = 32 << 10;
/// A connection that is sent less than this in a whole stay is not a download.
const LEAST_PROGRESS_BYTES: usize = 256 << 10;
/// For so many stays a [`Download`] may make no progress. A proxy that has read 1 GB ahead waits for its client.
const DOWNLOAD_IDLE_STAYS: u32 = 120;
/// The first byte of a TLS handshake. No HTTP method starts with it.
const TLS_HANDSHAKE: u8 = 0x16;
/// The pause after running out of file descriptors.
const ACCEPT_PAUSE: Duration = Duration::from_millis(100);
/// For each place in the room, so many connections may wait unread for one. A browser does not try
/// again if its connection is closed, and a whole office loads the page as a call begins.
const WAITING_FOR_EACH: usize = 4;
/// They get at most one in so many of the process's file descriptors, which recordings need too.
const FILES_FOR_EACH_WAITING: u64 = 16;
/// How long they wait, and how often they look, on average.
const MAX_WAIT: Duration = Duration::from_secs(20);
const WAIT_INTERVAL: Duration = Duration::from_millis(200);

/// A client's connection, without TLS or with it.
pub type Stream = Either<Fair<TcpStream>, Box<TlsStream<Fair<TcpStream>>>>;

/// Marks a response, in its extensions, as a large file whose secret the client has shown.
#[derive(Clone, Copy)]
pub struct Download;

/// What is served to whom.
#[derive(Clone)]
pub struct Routers {
    /// Over TLS, and on loopback.
    pub private: Router,
    /// Where anyone on the way could read tokens and pictures.
    pub exposed: Router,
}

/// Serves for ever. But for a WebSocket or a download that makes progress, a connection takes no new request
/// after `max_stay`, and ends after twice that. So one that never reads is let go.
pub async fn serve(
    listener: TcpListener,
    identity: Identity,
    routers: Routers,
    room: Room,
    max_stay: Duration,
) {
    let tls = TlsAcceptor::from(Arc::new(identity.server_config()));
    let waiting = Room::new(most_waiting(room.size(), getrlimit(Resource::Nofile).current));
    let routers = Routers {
        private: routers.private.layer(middleware::map_response_with_state(room.clone(), make_way)),
        exposed: routers.exposed.layer(middleware::map_response_with_state(room.clone(), make_way)),
    };
    loop {
        let Ok((stream, peer)) = listener.accept().await else {
            sleep(ACCEPT_PAUSE).await;
            continue;
        };
        let permit = room.enter(peer.ip());
        let place = if permit.is_none() { waiting.enter(peer.ip()) } else { None };
        if permit.is_none() && place.is_none() {
            continue;
        }
        let (room, tls, routers) = (room.clone(), tls.clone(), routers.clone());
        tokio::spawn(async move {
            let Ok(permit) = timeout(MAX_WAIT, wait_for(permit, &room, peer)).await else { return };
            drop(place);
            if let Err(error) = Box::pin(greet(stream, tls, routers, max_stay)).await {
                tracing::debug!(%peer, %error, "HTTP connection failed");
            }
            drop(permit);
        });
    }
}

/// How many connections may wait for so many places, in a process that may open so many files.
fn most_waiting(places: usize, files: Option<u64>) -> usize {
    let spare = files.map_or(u64::MAX, |files| files / FILES_FOR_EACH_WAITING);
    spare.min((places * WAITING_FOR_EACH) as u64) as usize
}

async fn wait_for(mut permit: Option<Permit>, room: &Room, peer: SocketAddr) -> Permit {
    loop {
        if let Some(permit) = permit {
            return permit;
        }
        sleep(WAIT_INTERVAL.mul_f64(0.5 + fastrand::f64())).await;
        permit = room.enter(peer.ip());
    }
}

/// Ends a connection with its response while the room is busy. A browser would keep it, and its place.
async fn make_way(State(room): State<Room>, mut response: Response) -> Response {
    if room.is_busy() && response.status() != StatusCode::SWITCHING_PROTOCOLS {
        response.headers_mut().insert(CONNECTION, HeaderValue::from_static("close"));
    }
    response
}

async fn greet(
    stream: TcpStream,
    tls: TlsAcceptor,
    routers: Routers,
    max_stay: Duration,
) -> io::Result<()> {
    stream.set_nodelay(true)?;
    let first = timeout(TIMEOUT, proxy_header::first_byte(&stream, "HTTP")).await??;
    let peer = stream.peer_addr()?;
    let is_local = peer.ip().to_canonical().is_loopback();
    let stream = Fair::new(stream);
    let written_bytes = stream.written_bytes.clone();
    let (stream, router) = match first {
        TLS_HANDSHAKE => {
            let secure = timeout(TIMEOUT, tls.accept(stream)).await??;
            (Either::Right(secure.into()), routers.private)
        }
        _ => (Either::Left(stream), if is_local { routers.private } else { routers.exposed }),
    };
    let has_progressed = || written_bytes.swap(0, Ordering::Relaxed) >= LEAST_PROGRESS_BYTES;
    converse(stream, peer, router, max_stay, has_progressed).await
}

async fn converse(
    stream: Stream,
    peer: SocketAddr,
    router: Router,
    max_stay: Duration,
    has_progressed: impl Fn() -> bool,
) -> io::Result<()> {
    // Not by `Router::layer`, which would copy every route for each connection.
    let router = TowerToHyperService::new(router);
    let is_download = Arc::new(AtomicBool::new(false));
    let service = service_fn(|mut request: Request<Incoming>| {
        request.extensions_mut().insert(peer);
        let (answer, is_download) = (router.call(request), is_download.clone());
        async move {
            answer.await.inspect(|response| {
                is_download
                    .store(response.extensions().get::<Download>().is_some(), Ordering::Relaxed);
            })
        }
    });
    let connection = http1::Builder::new()
        .timer(TokioTimer::new())
        .header_read_timeout(TIMEOUT)
        .max_buf_size(BUFFER_BYTES)
        .serve_connection(TokioIo::new(stream), service)
        .with_upgrades();
    let (mut connection, mut is_ending, mut idle_stays) = (pin!(connection), false, 0);
    loop {
        match timeout(max_stay, connection.as_mut()).await {
            Ok(outcome) => return outcome.map_err(io::Error::other),
            Err(_) if has_progressed() => idle_stays = 0,
            Err(_) if is_download.load(Ordering::Relaxed) && idle_stays < DOWNLOAD_IDLE_STAYS => {
                idle_stays += 1;
            }
            Err(elapsed) if std::mem::replace(&mut is_ending, true) => return Err(elapsed.into()),
            Err(_) => connection.as_mut().graceful_shutdown(),
        }
    }
}

/// A connection once its request has been upgraded, with what has been read beyond that.
pub(super) async fn upgraded(opening: OnUpgrade) -> Option<(Stream, Bytes)> {
    let parts = opening.await.ok()?.downcast::<TokioIo<Stream>>().ok()?;
    Some((parts.io.into_inner(), parts.read_buf))
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::net::TcpSocket;

    use super::*;

    #[tokio::test]
    async fn one_source_that_dawdles_leaves_room_for_others() {
        const ROOM: usize = 32;
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap();
        let routers = Routers { private: Router::new(), exposed: Router::new() };
        tokio::spawn(serve(
            listener,
            Identity::self_signed(),
            routers,
            Room::new(ROOM),
            TIMEOUT * 10,
        ));
        let mut dawdlers = Vec::new();
        for _ in 0..2 * ROOM {
            dawdlers.push(TcpStream::connect(address).await.unwrap());
        }

        let other = TcpSocket::new_v4().unwrap();
        other.bind("127.0.0.2:0".parse().unwrap()).unwrap();
        let mut other = other.connect(address).await.unwrap();
        other.write_all(b"GET / HTTP/1.1\r\n\r\n").await.unwrap();
        assert_eq!(other.read_u8().await.unwrap(), b'H');
        let first = dawdlers[0].try_read(&mut [0]).map_err(|error| error.kind());
        assert_eq!(first, Err(io::ErrorKind::WouldBlock), "it had to wait for a dawdler to go");
    }

    #[tokio::test]
    async fn a_download_stays_for_as_long_as_it_makes_progress() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let mut client = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        client.write_all(b"GET / HTTP/1.1\r\n\r\n").await.unwrap();
        let stream = listener.accept().await.unwrap().0;
        stream.readable().await.unwrap();
        let (endless, stays) =
            (Router::new().fallback(std::future::pending::<()>), std::cell::Cell::new(0));
        let has_progressed = || stays.replace(stays.get() + 1) < 5;
        let stream = Either::Left(Fair::new(stream));
        let outcome = converse(
            stream,
            ([127, 0, 0, 1], 1).into(),
            endless,
            Duration::from_millis(5),
            has_progressed,
        )
        .await;
        assert_eq!((outcome.unwrap_err().kind(), stays.get()), (io::ErrorKind::TimedOut, 7));
    }

    #[tokio::test]
    async fn a_download_outlasts_a_proxy_that_has_read_ahead_but_not_for_ever() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let mut client = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        client.write_all(b"GET / HTTP/1.1\r\n\r\n").await.unwrap();
        let (stream, peer) = listener.accept().await.unwrap();
        stream.readable().await.unwrap();
        let file =
            Router::new().fallback(async || (axum::Extension(Download), vec![0_u8; 1 << 28]));
        let stays = std::cell::Cell::new(0);
        let has_progressed = || stays.replace(stays.get() + 1) == 0;
        let (stream, stay) = (Either::Left(Fair::new(stream)), Duration::from_millis(1));
        converse(stream, peer, file, stay, has_progressed).await.unwrap_err();
        assert_eq!(stays.get(), 1 + DOWNLOAD_IDLE_STAYS + 2);
    }

    #[test]
    fn those_who_wait_leave_the_files_that_a_low_limit_allows() {
        let most = [Some(1024), Some(4096), Some(65_536), None].map(|it| most_waiting(1024, it));
        assert_eq!(most, [64, 256, 4096, 4096]);
    }

    #[tokio::test]
    async fn an_office_that_comes_at_once_and_keeps_its_connections_is_answered() {
        const ROOM: usize = 32;
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap();
        let upgrade = axum::routing::get(StatusCode::SWITCHING_PROTOCOLS);
        let routers =
            Routers { private: Router::new().route("/ws", upgrade), exposed: Router::new() };
        let identity = Identity::self_signed();
        tokio::spawn(serve(listener, identity, routers, Room::new(ROOM), TIMEOUT * 10));
        let mut office = Vec::new();
        for _ in 0..2 * ROOM {
            office.push(TcpStream::connect(address).await.unwrap());
        }
        for (index, stream) in office.iter_mut().enumerate() {
            let path = if index == 0 { "/ws" } else { "/" };
            stream.write_all(format!("GET {path} HTTP/1.1\r\n\r\n").as_bytes()).await.unwrap();
        }

        let mut closes = Vec::new();
        for stream in &mut office {
            let mut head = Vec::new();
            while !head.ends_with(b"\r\n\r\n") {
                head.push(stream.read_u8().await.expect("it was turned away"));
            }
            closes.push(String::from_utf8(head).unwrap().contains("connection: close"));
        }
        assert!(!closes[0], "a WebSocket stays");
        assert!(closes[1], "an idle connection keeps its place from those who wait");
    }
}
