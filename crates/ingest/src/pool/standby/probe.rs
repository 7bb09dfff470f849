//! Finds out whether a tiler reaches a relay. One that does not has no cause to take over, or to keep a backlog.

use std::sync::Arc;

use axum::Json;
use axum::extract::State;
use axum::http::{HeaderMap, StatusCode};
use panorelay_node::http::bearer;
use panorelay_node::keys::Keys;
use panorelay_node::pins;
use panorelay_proto::access::Right;
use tokio::sync::oneshot::{self, Receiver};

use super::super::link::client_of;
use crate::peers::Peer;
use crate::registry::Registry;

/// Where a tiler is asked.
pub const PATH: &str = "/reaches-relays";

/// Asks a tiler. The answer comes only if it does.
pub fn ask(tiler: &Peer, keys: &Keys) -> Receiver<()> {
    let (client, address, (reached, answer)) =
        (client_of(tiler, keys), tiler.address, oneshot::channel());
    tokio::spawn(async move {
        if client.get(address, PATH).await.is_ok_and(|it| it == "true") {
            _ = reached.send(());
        }
    });
    answer
}

/// Dials the relays as a camera would, and says whether any answers.
pub async fn answer(
    State(registry): State<Arc<Registry>>,
    headers: HeaderMap,
) -> Result<Json<bool>, (StatusCode, String)> {
    let allowed = registry.config.keys.verify(bearer(&headers), None, Right::Publish);
    allowed.map_err(|why| (StatusCode::UNAUTHORIZED, why))?;
    let dial = move || {
        let config = &registry.config;
        let members = pins::members(config.entries.addresses(), &config.keys, config.trust.clone());
        members.is_ok_and(|it| !it.is_empty())
    };
    Ok(Json(tokio::task::spawn_blocking(dial).await.unwrap_or(false)))
}
