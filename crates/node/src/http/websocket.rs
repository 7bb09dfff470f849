//! The fallback for browsers without WebTransport, and for networks without UDP: a WebSocket
//! carried to a shard, where it is a connection like any other.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use axum::Extension;
use axum::extract::ws::{CloseFrame, Message, WebSocket, close_code};
use axum::extract::{Query, State, WebSocketUpgrade};
use axum::http::StatusCode;
use axum::response::Response;
use bytes::Bytes;
use futures_util::{Sink, SinkExt, Stream, StreamExt};
use panorelay_proto::machine::{ConnId, Machine};
use panorelay_proto::units::TimeDelta;
use panorelay_relay::{RateLimit, Shard};
use serde::Deserialize;
use tokio::sync::{Semaphore, mpsc};
use tokio::time::timeout;

use super::room::Room;
use crate::clock;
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
/// The least mean interval between a peer's pings and pongs: room for the answers to ours, and for
/// a proxy's own. The library queues a pong for every ping, whether or not the peer reads any.
const CONTROL_INTERVAL: TimeDelta = TimeDelta::ms(500);
/// The answers to all our pings may come at once, after an outage.
const CONTROL_BURST: TimeDelta = TimeDelta::ms(20_000);
/// Each pong that answers a ping is a system call. So after pings that come faster than
/// [`CONTROL_INTERVAL`] for longer than this, nothing is read for [`PING_PAUSE`].
const PING_BURST: TimeDelta = TimeDelta::ms(1000);
const PING_PAUSE: Duration = Duration::from_millis(100);
/// How long a peer that is cut off gets to take the reason.
const CLOSE_TIMEOUT: Duration = Duration::from_secs(1);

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
    let (mut sink, stream) = socket.split();
    let offence = tokio::select! {
        _ = to_viewer(frames, &mut sink) => None,
        offence = to_shard(stream, &shard, conn) => offence,
    };
    shard.command(move |now, host, sink| host.receive_frame(now, conn, &[], sink)).ok();
    if let Some(reason) = offence {
        let close = CloseFrame { code: close_code::POLICY, reason: reason.into() };
        timeout(CLOSE_TIMEOUT, sink.send(Message::Close(Some(close)))).await.ok();
    }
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

/// Returns what the peer has done wrong, if that is what ends it.
async fn to_shard(
    mut stream: impl Stream<Item = Result<Message, axum::Error>> + Unpin,
    shard: &Handle<impl Machine>,
    conn: ConnId,
) -> Option<&'static str> {
    let mut controls = RateLimit::new(clock::now(), CONTROL_BURST);
    let mut pings = RateLimit::new(clock::now(), PING_BURST);
    let under_way = Arc::new(Semaphore::new(FRAMES_UNDER_WAY));
    loop {
        let frame = match timeout(IDLE_TIMEOUT, stream.next()).await.ok()??.ok()? {
            Message::Binary(frame) => frame,
            control @ (Message::Ping(_) | Message::Pong(_)) => {
                if !controls.allows(clock::now(), CONTROL_INTERVAL) {
                    return Some("too many pings");
                }
                if matches!(control, Message::Ping(_))
                    && !pings.allows(clock::now(), CONTROL_INTERVAL)
                {
                    tokio::time::sleep(PING_PAUSE).await;
                }
                continue;
            }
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

#[cfg(test)]
mod tests {
    use futures_util::{FutureExt, stream};

    use super::*;
    use crate::runner::tests::idle_runner;

    /// How a peer that sends so many of one frame at once is ended, and how many are read.
    async fn flood(frame: Message, count: usize) -> (Option<&'static str>, usize) {
        let (runner, mut read) = (idle_runner(), 0);
        let frames = stream::repeat(frame).take(count).inspect(|_| read += 1).map(Ok);
        (to_shard(frames, &runner.handle(), ConnId(0)).await, read)
    }

    #[tokio::test]
    async fn a_flood_of_pings_or_pongs_ends_the_connection() {
        for frame in [Message::Ping(Bytes::new()), Message::Pong(Bytes::new())] {
            let (offence, read) = flood(frame, 1_000_000).await;
            assert_eq!(offence, Some("too many pings"));
            assert!(read < 1000, "{read} were read");
        }
    }

    #[test]
    fn only_a_few_pings_are_answered_before_other_connections_have_their_turn() {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_time().build().unwrap();
        let (_context, runner, mut read) = (runtime.enter(), idle_runner(), 0);
        let pings = stream::repeat(Message::Ping(Bytes::new())).inspect(|_| read += 1).map(Ok);
        assert_eq!(to_shard(pings, &runner.handle(), ConnId(0)).now_or_never(), None);
        assert!(read < 10, "{read} were read");
    }

    #[tokio::test]
    async fn the_pongs_that_the_longest_outage_has_held_back_may_come_at_once() {
        let held = 2 * IDLE_TIMEOUT.div_duration_f64(PING_EVERY) as usize;
        assert_eq!(flood(Message::Pong(Bytes::new()), held).await, (None, held));
    }
}
