//! Ending a visit, and closing, opening and locking a call.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use axum::http::StatusCode;
use panorelay_control::room;
use panorelay_node::keys::READ_EVERY;
use panorelay_proto::access::Authority;
use panorelay_proto::room::Order;
use tokio::time::sleep;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::answer::{Answer, Failure, conflict};
use super::owner::{Guided, IdempotencyKey, Named, Target};
use crate::rooms;
use crate::site::Site;
use panorelay_control::{Call, ClosedBy, MAX_ENDS};

/// How long ingests may take to read of a visit's end. They then cut off whichever camera they have, so no
/// answer comes before.
const INGESTS_LAG: Duration = READ_EVERY.saturating_mul(3);

pub fn routes() -> OpenApiRouter<Arc<Site>> {
    OpenApiRouter::new()
        .routes(routes!(end_visit))
        .routes(routes!(close_call))
        .routes(routes!(open_call))
        .routes(routes!(lock_call))
        .routes(routes!(unlock_call))
        .routes(routes!(close_for_guide))
        .routes(routes!(open_for_guide))
}

/// Cuts the camera off and ends its recording. A camera that dials again begins another.
#[utoipa::path(post, path = "/api/calls/{name}/end", params(Named, IdempotencyKey),
    responses((status = NO_CONTENT), Failure))]
async fn end_visit(target: Target) -> Answer {
    check_room_for_end(&target)?;
    let status = target.commit(|call| call.ends_ms.push(target.site.keys.now())).await?;
    sleep(INGESTS_LAG).await;
    Ok(status)
}

/// Requests that come at once may pass together, for which a record has room to spare.
fn check_room_for_end(target: &Target) -> Answer<()> {
    let why = || format!("a call can be ended or opened again {MAX_ENDS} times: make a new call");
    (target.call.may_end_visit() || target.is_retry()).then_some(()).ok_or_else(|| conflict(why()))
}

/// Puts the camera and the viewers out, until the call is opened again.
#[utoipa::path(post, path = "/api/calls/{name}/close", params(Named, IdempotencyKey),
    responses((status = NO_CONTENT), Failure))]
async fn close_call(target: Target) -> Answer {
    if target.is_retry() {
        return Ok(StatusCode::NO_CONTENT);
    }
    // This relay may stand still at any point, while a retry is carried out and the call is opened.
    let read = rooms::reconcile(&target.site.directory, &target.name).await;
    let opened_ms = read.as_ref().map_or(u64::MAX, |&it| it);
    let refused = match read {
        Ok(_) => refuse_cameras(&target, opened_ms).await,
        Err(error) => Err(error),
    };
    if target.site.directory.cached(&target.name).is_some_and(|it| target.has_changed(&it)) {
        return Ok(StatusCode::NO_CONTENT);
    }
    // Also if the record could not be changed, since the picture must stop.
    target.order(Order::Close { by_guide: target.asker == ClosedBy::Guide, opened_ms }).await?;
    refused?;
    target.commit(|_| ()).await
}

async fn refuse_cameras(target: &Target, opened_ms: u64) -> io::Result<()> {
    let close = |call: &mut Call| {
        if !target.has_changed(call) {
            room::close(call, target.asker, opened_ms.max(target.call.opened_ms));
        }
        Ok(())
    };
    target.site.directory.update(&target.name, close).await
}

/// Opens a closed call again, with no lock, mute or removal left.
#[utoipa::path(post, path = "/api/calls/{name}/open", params(Named, IdempotencyKey),
    responses((status = NO_CONTENT), Failure))]
async fn open_call(target: Target) -> Answer {
    let Target { site, name, asker, .. } = &target;
    let before = rooms::read_one(&site.directory, name).await?;
    if site.directory.cached(name).and_then(|call| call.closed_by()) > Some(*asker) {
        let why = "the owner has ended the call, and only the owner can open it again";
        return Err(Failure(StatusCode::FORBIDDEN, why.into()));
    }
    if target.is_retry() {
        return Ok(StatusCode::NO_CONTENT);
    }
    if before.is_ended() || target.call.closure.is_some() {
        check_room_for_end(&target)?;
    }
    target.order(Order::Reopen { ended_ms: before.ended_ms().unwrap_or_default() }).await?;
    let room = rooms::read_one(&site.directory, name).await?;
    let opened_ms = room.run().opened_ms();
    if room.is_ended() && opened_ms == before.run().opened_ms() {
        return Err(io::Error::other("the call was closed while it was being opened").into());
    }
    let status = target.commit(|call| room::open(call, opened_ms, site.keys.now())).await?;
    // That may have lifted the closure of a later end.
    rooms::reconcile(&site.directory, name).await?;
    sleep(INGESTS_LAG).await;
    Ok(status)
}

/// Has newcomers knock, unless their token names them or is a guide's.
#[utoipa::path(post, path = "/api/calls/{name}/lock", params(Named, IdempotencyKey),
    responses((status = NO_CONTENT), Failure))]
async fn lock_call(target: Target) -> Answer {
    target.order(Order::Lock).await?;
    target.commit(|_| ()).await
}

/// Lets in anyone with a token.
#[utoipa::path(post, path = "/api/calls/{name}/unlock", params(Named, IdempotencyKey),
    responses((status = NO_CONTENT), Failure))]
async fn unlock_call(target: Target) -> Answer {
    target.order(Order::Unlock).await?;
    target.commit(|_| ()).await
}

/// Closes the call of a guide's link.
#[utoipa::path(post, path = "/api/guide/close", params(IdempotencyKey),
    responses((status = NO_CONTENT), Failure))]
async fn close_for_guide(Guided(target): Guided) -> Answer {
    close_call(target).await
}

/// Opens the call of a guide's link, unless the owner has closed it.
#[utoipa::path(post, path = "/api/guide/open", params(IdempotencyKey),
    responses((status = NO_CONTENT), Failure))]
async fn open_for_guide(Guided(target): Guided) -> Answer {
    open_call(target).await
}
