//! Accepts HTTP and HTTPS on one port, with limits on how many clients may dawdle, and how long.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use hyper::server::conn::http1;
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Semaphore;
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsAcceptor;

use crate::tls::Identity;

/// Connections that have not become WebSockets.
const MAX_CLIENTS: usize = 1024;
/// How long a client may take over its first byte, its handshake, or a request's headers.
const PATIENCE: Duration = Duration::from_secs(5);
/// How long such a connection may last at all, so that one that never reads is let go.
const MAX_STAY: Duration = Duration::from_secs(60);
/// Bounds a request's headers.
const BUFFER_BYTES: usize = 32 << 10;
/// What the kernel may hold unsent. Any more waits in the tunnel, which drops what is late.
#[cfg(target_os = "linux")]
const UNSENT_BYTES: u32 = 16 << 10;
/// The first byte of a TLS handshake. No HTTP method starts with it.
const TLS_HANDSHAKE: u8 = 0x16;
/// The pause after running out of file descriptors.
const ACCEPT_PAUSE: Duration = Duration::from_millis(100);

/// What is served to whom.
#[derive(Clone)]
pub(super) struct Routers {
    /// Over TLS, and on loopback.
    pub private: Router,
    /// Where anyone on the way could read tokens and pictures.
    pub exposed: Router,
}

pub(super) async fn serve(listener: TcpListener, identity: Identity, routers: Routers) {
    let tls = TlsAcceptor::from(Arc::new(identity.server_config()));
    let room = Arc::new(Semaphore::new(MAX_CLIENTS));
    while let Ok(seat) = room.clone().acquire_owned().await {
        let Ok((stream, peer)) = listener.accept().await else {
            sleep(ACCEPT_PAUSE).await;
            continue;
        };
        let visit = timeout(MAX_STAY, greet(stream, tls.clone(), routers.clone()));
        tokio::spawn(async move {
            if let Ok(Err(error)) = visit.await {
                tracing::debug!(%peer, %error, "HTTP connection failed");
            }
            drop(seat);
        });
    }
}

async fn greet(stream: TcpStream, tls: TlsAcceptor, routers: Routers) -> io::Result<()> {
    stream.set_nodelay(true)?;
    #[cfg(target_os = "linux")]
    socket2::SockRef::from(&stream).set_tcp_notsent_lowat(UNSENT_BYTES)?;
    let mut first = [0];
    timeout(PATIENCE, stream.peek(&mut first)).await??;
    let is_local = stream.peer_addr()?.ip().to_canonical().is_loopback();
    match first {
        [TLS_HANDSHAKE] => {
            converse(timeout(PATIENCE, tls.accept(stream)).await??, routers.private).await
        }
        _ if is_local => converse(stream, routers.private).await,
        _ => converse(stream, routers.exposed).await,
    }
}

async fn converse(
    stream: impl AsyncRead + AsyncWrite + Unpin + Send + 'static,
    router: Router,
) -> io::Result<()> {
    http1::Builder::new()
        .timer(TokioTimer::new())
        .header_read_timeout(PATIENCE)
        .max_buf_size(BUFFER_BYTES)
        .serve_connection(TokioIo::new(stream), TowerToHyperService::new(router))
        .with_upgrades()
        .await
        .map_err(io::Error::other)
}
