//! Hands a WebSocket to its shard, for a browser without WebTransport or a network without UDP.

use std::net::SocketAddr;
use std::sync::Arc;

use axum::Extension;
use axum::extract::{Query, Request, State};
use axum::http::StatusCode;
use axum::response::Response;
use serde::Deserialize;
use tokio_util::either::Either;

use crate::http::WebSocketRoom;
use crate::relay::control::Control;
use crate::websocket::Pipe;

#[derive(Deserialize)]
pub(super) struct Target {
    /// The address of one of this relay's shards, and its number if they share that.
    shard: SocketAddr,
    index: Option<usize>,
}

pub(super) async fn upgrade(
    State(control): State<Arc<Control>>,
    Extension(room): Extension<WebSocketRoom>,
    Extension(peer): Extension<SocketAddr>,
    Query(target): Query<Target>,
    request: Request,
) -> Result<Response, StatusCode> {
    let shard = control.shard_at(target.shard.port(), target.index).ok_or(StatusCode::NOT_FOUND)?;
    room.accept(peer, request, async move |stream, unread, permit| {
        let (tcp, tls) = match stream {
            Either::Left(plain) => (plain, None),
            Either::Right(secure) => {
                let (tcp, tls) = secure.into_inner();
                (tcp, Some(tls))
            }
        };
        if let Ok(tcp) = tcp.into_inner().into_std() {
            _ = shard.adopt(Pipe::new(tcp, tls, &unread), permit);
        }
    })
}
