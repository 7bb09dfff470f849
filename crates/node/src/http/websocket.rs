//! Opens WebSockets, as far as the process has room for them.

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use axum::body::Body;
use axum::extract::Request;
use axum::http::StatusCode;
use axum::response::Response;
use bytes::Bytes;
use panorelay_proto::wire::{Message, Reason, Refusal};
use rustix::process::{Resource, getrlimit};
use tokio::io::AsyncWriteExt;
use tungstenite::handshake::server::create_response_with_body;
use tungstenite::protocol::{Role, WebSocket};

use super::listener::{Stream, upgraded};
use super::room::{Permit, Room};
use crate::transport::Tunnels;

/// How long a viewer that is refused gets to read that, and how long it should wait before it tries again.
const REFUSAL_TIMEOUT: Duration = Duration::from_secs(1);
const RETRY_MS: u32 = 5000;

/// The limits on a process's WebSockets. Clones are the same.
#[derive(Clone)]
pub struct WebSocketRoom {
    open: Room,
    /// Those that are being told that there is no room, and how many have been.
    refusing: Room,
    refused: Arc<AtomicU64>,
}

impl WebSocketRoom {
    /// One for WebSockets that take so many file descriptors each. They get most of those that the process
    /// may have, and the rest are left for requests and recordings.
    pub fn new(files_each: usize) -> Self {
        let files = getrlimit(Resource::Nofile).current.map_or(usize::MAX, |it| it as usize);
        let (open, refusing) = (Room::new(files / 4 * 3 / files_each), Room::new(files / 64));
        Self { open, refusing, refused: Arc::default() }
    }

    /// Answers a request for a WebSocket, and gives that to `carry` once it is open, with what has been read
    /// of it and its part of the room. If there is none, the viewer is sent a refusal, since a page cannot
    /// read the status of a WebSocket that fails to open.
    pub fn accept<F: Future<Output = ()> + Send>(
        &self,
        peer: SocketAddr,
        mut request: Request,
        carry: impl FnOnce(Stream, Bytes, Permit) -> F + Send + 'static,
    ) -> Result<Response, StatusCode> {
        let response = create_response_with_body(&request, Body::empty);
        let response = response.map_err(|_| StatusCode::BAD_REQUEST)?;
        let permit = self.open.enter(peer.ip());
        let refusing = permit.is_none().then(|| self.count_refusal(peer)).transpose()?;
        let opening = hyper::upgrade::on(&mut request);
        tokio::spawn(async move {
            match (upgraded(opening).await, permit) {
                (Some((stream, unread)), Some(permit)) => carry(stream, unread, permit).await,
                (Some((stream, _)), None) => {
                    _ = tokio::time::timeout(REFUSAL_TIMEOUT, refuse(stream)).await;
                }
                (None, _) => {}
            }
            drop(refusing);
        });
        Ok(response)
    }

    fn count_refusal(&self, peer: SocketAddr) -> Result<Permit, StatusCode> {
        let refused = self.refused.fetch_add(1, Ordering::Relaxed) + 1;
        if refused.is_power_of_two() {
            tracing::warn!(%peer, refused, "no room for a WebSocket: raise the limit on open files");
        }
        self.refusing.enter(peer.ip()).ok_or(StatusCode::SERVICE_UNAVAILABLE)
    }
}

async fn refuse(mut stream: Stream) -> std::io::Result<()> {
    let refusal = Refusal::new(Reason::Full, "the server has no room for another connection");
    let refusal = Message::Refused(Refusal { retry_ms: Some(RETRY_MS), ..refusal });
    let mut frames = std::io::Cursor::new(Vec::new());
    let mut socket = WebSocket::from_raw_socket(&mut frames, Role::Server, None);
    socket.write(Tunnels::frame_of(&refusal).into()).map_err(std::io::Error::other)?;
    socket.close(None).map_err(std::io::Error::other)?;
    stream.write_all(frames.get_ref()).await?;
    stream.shutdown().await?;
    // Closing the socket with the viewer's frames unread would reset it, and lose ours.
    tokio::io::copy(&mut stream, &mut tokio::io::sink()).await.map(drop)
}
