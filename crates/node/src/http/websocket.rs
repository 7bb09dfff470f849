//! The fallback for browsers without WebTransport, and for networks without UDP: a WebSocket
//! carried to a shard, where it is a connection like any other.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use axum::Extension;
use axum::extract::ws::{Message, WebSocket};
use axum::extract::{Query, State, WebSocketUpgrade};
use axum::http::StatusCode;
use axum::response::Response;
use bytes::Bytes;
use futures_util::{Sink, SinkExt, Stream, StreamExt};
use panorelay_proto::machine::ConnId;
use panorelay_relay::Shard;
use serde::Deserialize;
use tokio::sync::{Semaphore, mpsc};
use tokio::time::timeout;

use super::room::Room;
use crate::relay::Control;
use crate::runner::Handle;
use crate::transport::Tunnel;

/// Viewers say little. The longest is a first message with its token.
const MAX_FRAME_BYTES: usize = 16 << 10;
/// Frames of one viewer on their way to its shard. Beyond it TCP holds the viewer back, so that a
/// flood cannot crowd out the shard's messages.
const FRAMES_UNDER_WAY: usize = 4;
/// A browser answers each ping, so this much silence means that it has gone.
const IDLE_TIMEOUT: Duration = Duration::from_secs(30);
const PING_EVERY: Duration = Duration::from_millis(2500);

#[derive(Deserialize)]
pub(super) struct Target {
    /// The address of a place on this relay.
    shard: SocketAddr,
}

pub(super) async fn upgrade(
    State(control): State<Arc<Control>>,
    Extension(room): Extension<Room>,
    Extension(peer): Extension<SocketAddr>,
    Query(target): Query<Target>,
    request: WebSocketUpgrade,
) -> Result<Response, StatusCode> {
    let shard = control.shard_at(target.shard.port()).ok_or(StatusCode::NOT_FOUND)?;
    let permit = room.enter(peer.ip()).ok_or(StatusCode::SERVICE_UNAVAILABLE)?;
    let request = request
        .read_buffer_size(MAX_FRAME_BYTES)
        .max_frame_size(MAX_FRAME_BYTES)
        .max_message_size(MAX_FRAME_BYTES);
    Ok(request.on_upgrade(async move |socket| {
        carry(socket, shard).await;
        drop(permit);
    }))
}

async fn carry(socket: WebSocket, shard: Handle<Shard>) {
    let (tunnel, frames) = Tunnel::new();
    let conn = tunnel.conn();
    if shard.command(|now, host, sink| host.open_tunnel(now, tunnel, sink)).is_err() {
        return;
    }
    let (sink, stream) = socket.split();
    tokio::select! {
        _ = to_viewer(frames, sink) => {}
        _ = to_shard(stream, &shard, conn) => {}
    }
    shard.command(move |now, host, sink| host.receive_frame(now, conn, &[], sink)).ok();
}

async fn to_viewer(
    mut frames: mpsc::Receiver<Vec<u8>>,
    mut sink: impl Sink<Message> + Unpin,
) -> Option<()> {
    let mut pings = tokio::time::interval(PING_EVERY);
    loop {
        let message = tokio::select! {
            frame = frames.recv() => frame.map_or(Message::Close(None), Message::binary),
            _ = pings.tick() => Message::Ping(Bytes::new()),
        };
        let last = matches!(message, Message::Close(_));
        timeout(IDLE_TIMEOUT, sink.feed(message)).await.ok()?.ok()?;
        if frames.is_empty() {
            timeout(IDLE_TIMEOUT, sink.flush()).await.ok()?.ok()?;
        }
        if last {
            // Closing the socket with the viewer's frames unread would reset it, and lose ours.
            tokio::time::sleep(PING_EVERY).await;
            return None;
        }
    }
}

async fn to_shard(
    mut stream: impl Stream<Item = Result<Message, axum::Error>> + Unpin,
    shard: &Handle<Shard>,
    conn: ConnId,
) -> Option<()> {
    let under_way = Arc::new(Semaphore::new(FRAMES_UNDER_WAY));
    loop {
        let frame = match timeout(IDLE_TIMEOUT, stream.next()).await.ok()??.ok()? {
            Message::Binary(frame) => frame,
            Message::Ping(_) | Message::Pong(_) => continue,
            Message::Text(_) | Message::Close(_) => return None,
        };
        let turn = under_way.clone().acquire_owned().await.ok()?;
        let sent = shard.command(move |now, host, sink| {
            host.receive_frame(now, conn, &frame, sink);
            drop(turn);
        });
        sent.ok()?;
    }
}
