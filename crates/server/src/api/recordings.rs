//! The requests about recordings and their MP4s.

mod downloads;

use std::cmp::Reverse;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use axum::Json;
use axum::extract::{Path, Query, Request};
use axum::http::{HeaderMap, StatusCode};
use axum::middleware::Next;
use axum::response::Response;
use panorelay_node::http::bearer;
use panorelay_node::keys::Scope;
use panorelay_proto::call::CallName;
use panorelay_reader::{AdminError, State, Visit};
use panorelay_store::MAX_LIST;
use serde::{Deserialize, Serialize};
use tokio::task::block_in_place;
use utoipa::{IntoParams, ToSchema};
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::answer::{
    Answer, Failure, Shared, check_limit, conflict, no_recording, not_found, unlisted,
};
use super::owner::Owner;
use super::shares::{RecordingPath, ReplayLinks};
use crate::export_jobs;
use crate::exports::Export;
use crate::recordings::{Page, Recording, Recordings};
use crate::site::Site;

/// Relays stamp a take each second while its camera is there. An early MP4 can be made again.
const QUIET_TO_EXPORT: Duration = Duration::from_secs(5);
/// A camera may come back to its take for as long as relays keep that open for it.
const QUIET_TO_DELETE: Duration = Duration::from_secs(120);

pub fn routes() -> OpenApiRouter<Arc<Site>> {
    OpenApiRouter::new()
        .routes(routes!(list_recordings))
        .routes(routes!(export_recording))
        .routes(routes!(delete_recording))
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
struct RecordingQuery {
    /// Only this call's.
    #[param(value_type = Option<String>)]
    call: Option<CallName>,
    /// Only those that went on until this time or later, in milliseconds since 1970.
    from_ms: Option<u64>,
    /// Only those that began before this time.
    to_ms: Option<u64>,
    /// About how many takes a page looks at, up to 1,000. Without it, all are listed.
    limit: Option<usize>,
    /// The `next` of the page before.
    #[param(value_type = Option<String>)]
    after: Option<CallName>,
}

#[derive(Serialize, ToSchema)]
struct ListedRecording {
    #[serde(flatten)]
    recording: Recording,
    /// Its call's title.
    title: String,
    export: Option<Export>,
    #[serde(flatten)]
    links: ReplayLinks,
}

#[derive(Serialize, ToSchema)]
struct RecordingPage {
    /// Newest first.
    recordings: Vec<ListedRecording>,
    /// Whether some may be missing, because the archive is down or damaged.
    may_be_short: bool,
    /// How long recordings are kept if their call sets no time.
    keep_s: Option<u64>,
    /// Null on the last page. Others may be empty, if no recording of theirs is in the time asked for.
    #[schema(value_type = Option<String>)]
    next: Option<CallName>,
}

/// `recording delete` does not tell the server, so each download asks the relays first.
pub async fn refuse_deleted(site: Shared, request: Request, next: Next) -> Answer<Response> {
    let secret = request.uri().path().split('/').nth(1).unwrap_or_default();
    if secret.is_empty() || !secret.bytes().all(|byte| byte.is_ascii_hexdigit()) {
        return Err(not_found("there is no such file"));
    }
    block_in_place(|| site.exports.remove_deleted(Some(secret)))?;
    downloads::from_maker(site, request, next).await
}

/// Lists recordings. Pages go by the calls' names, and no call is split between two.
#[utoipa::path(get, path = "/api/recordings", params(RecordingQuery),
    responses((status = OK, body = RecordingPage), Failure))]
async fn list_recordings(
    site: Shared,
    owner: Owner,
    Query(query): Query<RecordingQuery>,
    headers: HeaderMap,
) -> Answer<Json<RecordingPage>> {
    check_limit(query.limit)?;
    let after = query.after.as_ref().map(CallName::without_notebook);
    query.call.iter().chain(&after).try_for_each(|name| owner.check(name))?;
    let scope = query.call.clone().map_or(owner.scope.clone(), Scope::Call);
    let (_, spooled) = tokio::try_join!(site.directory.sync(), site.spooled(query.call.as_ref()))?;
    let Page { mut recordings, may_be_short, next } =
        block_in_place(|| find(&site.recordings_with(spooled), &scope, &query))?;
    recordings.retain(|it| {
        scope.covers(Some(&it.call))
            && owner.owns(&it.call)
            && Some(it.end_ms) >= query.from_ms
            && query.to_ms.is_none_or(|to_ms| it.began_ms < to_ms)
    });
    recordings.sort_by_key(|recording| Reverse(recording.began_ms));
    let exports = export_jobs::states(&site, &recordings).await?;
    let describe = |(recording, export): (Recording, _)| {
        let call = site.directory.cached(&recording.call);
        let title = call.map_or(recording.call.to_string(), |it| it.title.clone());
        let links = ReplayLinks::of(&site, &recording, bearer(&headers));
        ListedRecording { recording, title, export, links }
    };
    let recordings = recordings.into_iter().zip(exports).map(describe).collect();
    let keep_s = site.keep_recordings.map(|it| it.as_secs());
    Ok(Json(RecordingPage { recordings, may_be_short, keep_s, next }))
}

/// One page of a scope, or all of them. It may end with recordings of the calls that follow.
fn find(recordings: &Recordings, scope: &Scope, query: &RecordingQuery) -> io::Result<Page> {
    let takes = query.limit.unwrap_or(MAX_LIST);
    let mut found = match (scope, &query.after) {
        (Scope::Call(name), _) => return recordings.page(Some(name), None, takes),
        // The prefix is itself the first name that has it.
        (Scope::Prefix(first), None) => {
            Page { next: Some(first.clone()), ..recordings.page(Some(first), None, takes)? }
        }
        (_, after) => Page { next: after.clone(), ..Page::default() },
    };
    loop {
        let page = recordings.page(None, found.next, takes)?;
        found.recordings.extend(page.recordings);
        found.may_be_short |= page.may_be_short;
        found.next = page.next.filter(|name| scope.covers(Some(name)));
        if found.next.is_none() || query.limit.is_some() {
            return Ok(found);
        }
    }
}

/// Starts making a recording's MP4, unless that is under way or done, and says how it stands.
#[utoipa::path(post, path = "/api/recordings/{name}/{id}/export", params(RecordingPath),
    responses((status = OK, body = Export), Failure))]
async fn export_recording(
    site: Shared,
    owner: Owner,
    Path(path): Path<RecordingPath>,
) -> Answer<Json<Export>> {
    owner.check(&path.name)?;
    let visit = find_over(&site, &path, QUIET_TO_EXPORT).await?;
    let recording = Recording::of(visit).ok_or_else(no_recording)?;
    // The export is told its takes, and so looks for no others.
    if let Some(why) = &recording.visit.doubt {
        return Err(io::Error::other(format!("a part of it may be missing: {why}")).into());
    }
    Ok(Json(export_jobs::start(&site, &recording).await?))
}

/// Erases a recording for good, with its MP4 and its notes.
#[utoipa::path(delete, path = "/api/recordings/{name}/{id}", params(RecordingPath),
    responses((status = NO_CONTENT), Failure))]
async fn delete_recording(site: Shared, owner: Owner, Path(path): Path<RecordingPath>) -> Answer {
    owner.check(&path.name)?;
    let outcome = delete_takes(&site, &path).await;
    // Also if an earlier request has deleted the takes, and failed after that.
    if matches!(outcome, Ok(_) | Err(Failure(StatusCode::NOT_FOUND, _))) {
        let left = |why| io::Error::other(format!("its notes may be left: {why}"));
        block_in_place(|| site.recordings().tidy_notes(&path.name)).map_err(left)?;
    }
    outcome
}

async fn delete_takes(site: &Site, path: &RecordingPath) -> Answer {
    let visit = find_over(site, path, QUIET_TO_DELETE).await?;
    match Recording::of(visit.clone()) {
        // A deletion that fails part way goes on by itself, and the recording is then no longer listed.
        Some(recording) => export_jobs::forget(site, &recording).await?,
        None if visit.unerased.is_empty() && visit.doubt.is_none() => return Err(no_recording()),
        None => {}
    }
    block_in_place(|| site.recordings().delete(&visit)).map_err(|error| {
        let cause = error.get_ref().and_then(|it| it.downcast_ref::<AdminError>());
        match cause.is_some_and(AdminError::is_for_camera) {
            true => conflict("it is still being recorded: a camera is adding to it, or may be"),
            false => error.into(),
        }
    })?;
    if visit.parts.is_empty() { Err(no_recording()) } else { Ok(StatusCode::NO_CONTENT) }
}

/// A visit that nothing is adding to, be it deleted. A take that has not ended must have been `quiet` for so long.
async fn find_over(
    site: &Site,
    RecordingPath { name, id }: &RecordingPath,
    quiet: Duration,
) -> Answer<Visit> {
    let (_, spooled) = tokio::try_join!(site.directory.read(name), site.spooled(Some(name)))?;
    let (mut visits, doubt) = block_in_place(|| site.recordings_with(spooled).visits_of(name))?;
    site.note_camera(&mut visits).await?;
    let Some(visit) = visits.into_iter().find(|it| it.id == *id) else {
        return Err(unlisted(doubt));
    };
    match visit.state_after(quiet) {
        State::Growing(why) => Err(conflict(format!("it is still being recorded: {why}"))),
        State::InDoubt | State::Stranded | State::Final => Ok(visit),
    }
}
