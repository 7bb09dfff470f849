//! A call's links, tokens and stream key, and what the bearers of links may ask.

use std::sync::Arc;
use std::time::Duration;

use axum::Json;
use axum::extract::Path;
use axum::http::HeaderMap;
use panorelay_node::http::bearer;
use panorelay_node::keys::{Scope, claimed_call, claimed_recording};
use panorelay_proto::access::Right;
use panorelay_proto::call::CallName;
use serde::{Deserialize, Serialize};
use tokio::time::timeout;
use utoipa::ToSchema;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::answer::{Answer, Failure, Shared, check_range, conflict, not_found, unauthorized};
use super::calls::MAX_LIFE_S;
use super::description::{Description, describe_one};
use super::owner::{DELETED, Guided, IdempotencyKey, Named, Target};
use super::participants::{ViewerRight, check_viewer};
use crate::site::Site;
use panorelay_node::keys::Bearer;
use panorelay_proto::access::BUDGETS_MBPS;

/// How long a summary waits to hear how the camera stands.
const CAMERA_WAIT: Duration = Duration::from_secs(1);

pub fn routes() -> OpenApiRouter<Arc<Site>> {
    OpenApiRouter::new()
        .routes(routes!(replace_link))
        .routes(routes!(replace_key))
        .routes(routes!(create_token))
        .routes(routes!(show_to_guide))
        .routes(routes!(replace_link_for_guide))
        .routes(routes!(show_to_viewer))
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct NewToken {
    /// Your own name for its one viewer.
    #[schema(min_length = 1, max_length = 100)]
    viewer: String,
    #[serde(default)]
    right: ViewerRight,
    /// For how long it admits its bearer, by default an hour. Whoever is in by then may stay.
    #[schema(minimum = 1, maximum = 315360000)]
    valid_s: Option<u64>,
    /// The most that its bearer is sent, as a mean over any 10 s. A lower budget of the call holds too.
    #[schema(minimum = 0.1, maximum = 1000)]
    max_mbps: Option<f64>,
}

#[derive(Serialize, ToSchema)]
struct Token {
    token: String,
    /// The viewer's page, with the token.
    link: String,
}

/// What the viewer's page shows of a call.
#[derive(Serialize, ToSchema)]
struct Summary {
    title: String,
    record: bool,
    /// What an ingest finds wrong with its camera, if anything. Only a guide is told.
    #[serde(skip_serializing_if = "Option::is_none")]
    camera_problem: Option<String>,
}

/// Makes a new link for viewers. The old one admits nobody new, and those who are watching stay.
#[utoipa::path(post, path = "/api/calls/{name}/replace-link", params(Named, IdempotencyKey),
    responses((status = OK, body = Description), Failure))]
async fn replace_link(target: Target) -> Answer<Json<Description>> {
    if target.has_expired() {
        return Err(conflict("the call has expired, so no link to it would work: make a new call"));
    }
    target
        .commit(|call| {
            crate::call_links::replace(call, &target.name, Right::Speak, &target.site.keys)
        })
        .await?;
    describe_one(&target.site, &target.name).await
}

/// Makes a new stream key. A camera that has an earlier one is cut off.
#[utoipa::path(post, path = "/api/calls/{name}/replace-key", params(Named, IdempotencyKey),
    responses((status = OK, body = Description), Failure))]
async fn replace_key(target: Target) -> Answer<Json<Description>> {
    target.commit(|call| call.salts = vec![fastrand::u64(1..)]).await?;
    describe_one(&target.site, &target.name).await
}

/// Signs a token for one viewer.
#[utoipa::path(post, path = "/api/calls/{name}/tokens", params(Named),
    request_body = NewToken, responses((status = OK, body = Token), Failure))]
async fn create_token(
    Target { site, name, .. }: Target,
    Json(NewToken { viewer, right, valid_s, max_mbps }): Json<NewToken>,
) -> Answer<Json<Token>> {
    check_viewer(&viewer)?;
    check_range("valid_s", valid_s, 1..=MAX_LIFE_S)?;
    check_range("max_mbps", max_mbps, BUDGETS_MBPS)?;
    let bearer = Bearer { viewer: Some(viewer), max_mbps };
    let life = Duration::from_secs(valid_s.unwrap_or(3600));
    let token = site.keys.issue_to(bearer, &Scope::Call(name.clone()), &[right.into()], life);
    let view = if right == ViewerRight::Guide { "&guide" } else { "" };
    Ok(Json(Token { link: format!("{}/?call={name}{view}#token={token}", site.origin), token }))
}

/// Describes the call of a guide's link.
#[utoipa::path(get, path = "/api/guide",
    responses((status = OK, body = Description), Failure))]
async fn show_to_guide(Guided(target): Guided) -> Answer<Json<Description>> {
    describe_one(&target.site, &target.name).await
}

/// Makes a new link for the viewers of the call of a guide's link.
#[utoipa::path(post, path = "/api/guide/replace-link", params(IdempotencyKey),
    responses((status = OK, body = Description), Failure))]
async fn replace_link_for_guide(Guided(target): Guided) -> Answer<Json<Description>> {
    replace_link(target).await
}

/// Gives a call's title to anyone who may watch it or play a recording of it, or once could watch. It does not need the catalog.
#[utoipa::path(get, path = "/api/viewer/{name}", params(Named),
    responses((status = OK, body = Summary), Failure))]
async fn show_to_viewer(
    site: Shared,
    Path(Named { name }): Path<Named>,
    headers: HeaderMap,
) -> Answer<Json<Summary>> {
    let token = bearer(&headers);
    // Someone who stays on a token that has expired or been replaced may still reload.
    let has_stayed = claimed_call(token).as_ref() == Some(&name) && site.keys.has_signed(token);
    let plays = site.keys.verify(token, Some(&name), Right::Replay).is_ok();
    if !has_stayed && !plays {
        site.keys.verify(token, Some(&name), Right::Watch).map_err(unauthorized)?;
    }
    let call = site.directory.cached(&name).ok_or(not_found("there is no such call"))?;
    // A deleted call's recordings stay.
    if call.rules.deleted && !(plays && claimed_recording(token).is_some()) {
        return Err(unauthorized(DELETED));
    }
    let is_guide = site.keys.verify(token, Some(&name), Right::Guide).is_ok();
    let camera_problem = if is_guide { camera_problem(&site, name).await } else { None };
    Ok(Json(Summary { title: call.title.clone(), record: call.record, camera_problem }))
}

async fn camera_problem(site: &Site, name: CallName) -> Option<String> {
    let camera = timeout(CAMERA_WAIT, site.cameras(&[name])).await.ok()?.ok()?.pop()??;
    camera["problem"].as_str().map(String::from)
}
