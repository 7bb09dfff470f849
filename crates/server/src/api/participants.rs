//! Who is in a call, and muting, removing and revoking them.

use std::sync::Arc;

use axum::Json;
use axum::extract::Query;
use axum::http::StatusCode;
use panorelay_node::keys::{claimed_call, signed_part};
use panorelay_proto::access::{Right, ViewerId, Withdrawal};
use panorelay_proto::room::{Occupant, Order, ParticipantId, Role, Ruling, SeatState};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::answer::{Answer, Failure, check_limit, check_range, invalid};
use super::owner::{IdempotencyKey, Named, Target};
use super::shares::revoke_shares;
use crate::site::Site;
use panorelay_control::Call;

pub fn routes() -> OpenApiRouter<Arc<Site>> {
    OpenApiRouter::new()
        .routes(routes!(list_participants))
        .routes(routes!(mute))
        .routes(routes!(unmute))
        .routes(routes!(remove))
        .routes(routes!(admit))
        .routes(routes!(revoke))
}

/// What a viewer's token allows. Each includes those before it.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "lowercase")]
pub enum ViewerRight {
    #[default]
    Watch,
    Speak,
    Guide,
}

impl From<ViewerRight> for Right {
    fn from(right: ViewerRight) -> Self {
        match right {
            ViewerRight::Watch => Self::Watch,
            ViewerRight::Speak => Self::Speak,
            ViewerRight::Guide => Self::Guide,
        }
    }
}

#[derive(Serialize, ToSchema)]
struct Participant {
    /// The number of its seat.
    id: u64,
    /// The name in its token, if that has one.
    viewer: Option<String>,
    /// What it calls itself.
    name: String,
    right: ViewerRight,
    muted: bool,
    /// Whether it takes video.
    watching: bool,
    /// Whether it asks to be let into a locked call.
    knocking: bool,
}

impl From<Occupant> for Participant {
    fn from(Occupant { seat, viewer, role, is_fed }: Occupant) -> Self {
        let right = match role {
            Role::Listener => ViewerRight::Watch,
            Role::Speaker => ViewerRight::Speak,
            Role::Guide => ViewerRight::Guide,
        };
        let knocking = seat.state == SeatState::Knocking;
        Self {
            id: seat.id.0,
            viewer,
            name: seat.name,
            right,
            muted: seat.muted,
            watching: is_fed,
            knocking,
        }
    }
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
struct ParticipantQuery {
    /// The most participants in the answer: up to 1,000, and by default 100.
    #[param(minimum = 1, maximum = 1000)]
    limit: Option<usize>,
    /// The `next` of the page before.
    after: Option<u64>,
}

#[derive(Serialize, ToSchema)]
struct ParticipantPage {
    participants: Vec<Participant>,
    /// Null on the last page.
    next: Option<u64>,
    /// How many relays did not answer. Whoever is watching is at two, and others are at one.
    silent_relays: usize,
}

/// One participant, by exactly one of these.
#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct Who {
    /// The name in its token. It need not have come yet.
    viewer: Option<String>,
    /// The number of its seat.
    #[schema(minimum = 1)]
    id: Option<u64>,
}

impl Who {
    fn seat(&self) -> Answer<ParticipantId> {
        check_range("id", self.id, 1..=ParticipantId::MAX.0)?;
        match (&self.viewer, self.id) {
            (Some(viewer), None) => Ok(ViewerId::named(viewer).into()),
            (None, Some(id)) => Ok(ParticipantId(id)),
            _ => Err(invalid("give either viewer or id")),
        }
    }
}

/// What to revoke: exactly one of these.
#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct Revocation {
    /// Every token that has this name, in this call.
    viewer: Option<String>,
    /// One token for this call alone.
    token: Option<String>,
}

pub fn check_viewer(viewer: &str) -> Answer<()> {
    check_range("the length of viewer in bytes", Some(viewer.len()), 1..=100)
}

/// Lists those who are in a call, wait for its camera or knock, in the order of their seats.
#[utoipa::path(get, path = "/api/calls/{name}/participants", params(Named, ParticipantQuery),
    responses((status = OK, body = ParticipantPage), Failure))]
async fn list_participants(
    Target { site, name, .. }: Target,
    Query(ParticipantQuery { limit, after }): Query<ParticipantQuery>,
) -> Answer<Json<ParticipantPage>> {
    check_limit(limit)?;
    let (after, limit) = (ParticipantId(after.unwrap_or_default()), limit.unwrap_or(100));
    let (occupants, silent_relays) = site.cluster.occupants(&name, (after, limit + 1)).await;
    let next = occupants.get(limit).map(|_| occupants[limit - 1].seat.id.0);
    let participants = occupants.into_iter().take(limit).map(Participant::from).collect();
    Ok(Json(ParticipantPage { participants, next, silent_relays }))
}

/// Keeps a participant from speaking, for this run of the call.
#[utoipa::path(post, path = "/api/calls/{name}/mute", params(Named, IdempotencyKey),
    request_body = Who, responses((status = NO_CONTENT), Failure))]
async fn mute(target: Target, Json(who): Json<Who>) -> Answer {
    target.order(Order::Rule(who.seat()?, Ruling::Muted)).await?;
    target.commit(|_| ()).await
}

/// Lets a participant speak, whatever its token says.
#[utoipa::path(post, path = "/api/calls/{name}/unmute", params(Named, IdempotencyKey),
    request_body = Who, responses((status = NO_CONTENT), Failure))]
async fn unmute(target: Target, Json(who): Json<Who>) -> Answer {
    target.order(Order::Rule(who.seat()?, Ruling::Allowed)).await?;
    target.commit(|_| ()).await
}

/// Puts a participant out, or declines its knock, for this run of the call.
#[utoipa::path(post, path = "/api/calls/{name}/remove", params(Named, IdempotencyKey),
    request_body = Who, responses((status = NO_CONTENT), Failure))]
async fn remove(target: Target, Json(who): Json<Who>) -> Answer {
    target.order(Order::Rule(who.seat()?, Ruling::Removed)).await?;
    target.commit(|_| ()).await
}

/// Lets in a participant who knocks or was removed, and lifts the revocation of its name.
#[utoipa::path(post, path = "/api/calls/{name}/admit", params(Named, IdempotencyKey),
    request_body = Who, responses((status = NO_CONTENT), Failure))]
async fn admit(target: Target, Json(who): Json<Who>) -> Answer {
    let lift =
        |call: &mut Call| who.viewer.iter().for_each(|it| call.rules.revoked_viewers.remove(it));
    let ordered = target.order(Order::Rule(who.seat()?, Ruling::Admitted)).await;
    let is_revoked =
        who.viewer.as_ref().is_some_and(|it| target.call.rules.revoked_viewers.contains(it));
    if is_revoked && matches!(ordered, Err(Failure(StatusCode::SERVICE_UNAVAILABLE, _))) {
        // An order that is pending acts. The request is not noted as done, so that a retry orders again.
        let change = |call: &mut Call| -> Answer<()> {
            if !target.has_changed(call) {
                lift(call);
            }
            Ok(())
        };
        target.site.directory.update(&target.name, change).await?;
    }
    ordered?;
    target.commit(lift).await
}

/// Puts out the bearers of a token or of a name, and keeps them out of later runs too.
#[utoipa::path(post, path = "/api/calls/{name}/revoke", params(Named, IdempotencyKey),
    request_body = Revocation, responses((status = NO_CONTENT), Failure))]
async fn revoke(target: Target, Json(Revocation { viewer, token }): Json<Revocation>) -> Answer {
    match (viewer, token) {
        (Some(viewer), None) => {
            check_viewer(&viewer)?;
            // A removal tells its clients not to try other relays. The revocation holds without it.
            target.order(Order::Rule(ViewerId::named(&viewer).into(), Ruling::Removed)).await.ok();
            target.commit(|call| call.rules.revoked_viewers.insert(viewer.clone())).await
        }
        (None, Some(token)) if claimed_call(&token).as_ref() == Some(&target.name) => {
            let token = signed_part(&token);
            let revoke = |call: &mut Call| {
                revoke_shares(call, |share| share.token == token);
                call.rules.withdraw(token, Withdrawal::Revoked);
            };
            target.commit(revoke).await
        }
        (None, Some(_)) => Err(invalid("token is not a whole token for this call alone")),
        _ => Err(invalid("give either viewer or token")),
    }
}
