//! The requests about notes. Unlike the rest of the API, they also come from players on any site.

mod asker;
mod claim;
mod links;
mod news;
mod present;
mod region;
mod shown;
mod table;
mod writing;

use std::io;
use std::sync::Arc;
use std::time::Duration;

use axum::Json;
use axum::extract::{DefaultBodyLimit, Path, Query};
use axum::http::HeaderName;
use axum::http::header::{
    AUTHORIZATION, CONTENT_DISPOSITION, CONTENT_TYPE, X_CONTENT_TYPE_OPTIONS,
};
use axum::response::IntoResponse;
use panorelay_proto::note::{MAX_PICTURE_BYTES, NotePart};
use panorelay_proto::unit::TakeId;
use panorelay_reader::Notebook;
use serde::{Deserialize, Serialize};
use tower_http::cors::{Any, CorsLayer};
use utoipa::{IntoParams, ToSchema};
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use self::asker::{AUTHOR, Asker, AskerHeaders, TICKET};
use self::shown::Shown;
use self::writing::NotePath;
use super::answer::{Answer, Failure, MAX_BODY_BYTES, not_found};
use super::owner::Named;
use crate::site::Site;

pub fn routes() -> OpenApiRouter<Arc<Site>> {
    // Two pictures in base64, and the rest.
    let most_bytes = 2 * MAX_PICTURE_BYTES.div_ceil(3) * 4 + MAX_BODY_BYTES;
    OpenApiRouter::new()
        .routes(routes!(list_notes, writing::add_note))
        .routes(routes!(notes_as_csv))
        .routes(routes!(get_note, writing::change_note, writing::delete_note))
        .routes(routes!(get_snapshot))
        .routes(routes!(get_photo))
        .layer(DefaultBodyLimit::max(most_bytes))
}

/// Any site may embed the player. Access rests on tokens, never on cookies.
pub fn any_origin() -> CorsLayer {
    let own = [TICKET, AUTHOR, "idempotency-key"].map(HeaderName::from_static);
    let headers = Vec::from_iter([AUTHORIZATION, CONTENT_TYPE].into_iter().chain(own));
    let layer = CorsLayer::new().allow_origin(Any).allow_methods(Any).allow_headers(headers);
    layer.max_age(Duration::from_secs(3600))
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
struct NoteQuery {
    /// Only those of the recording that has this id, or a take of this number.
    recording: Option<u64>,
    /// Only those whose moment is this or later, in milliseconds since 1970.
    from_ms: Option<u64>,
    /// Only those whose moment is before this.
    to_ms: Option<u64>,
}

impl NoteQuery {
    /// Whether a take is of the recording that it names, if it names one.
    fn has_take(&self, book: &Notebook, take: TakeId) -> bool {
        let recording_of = |take| book.takes.get(&take).map(|it| it.recording);
        let own = recording_of(take);
        self.recording
            .is_none_or(|id| own.is_some() && [Some(id), recording_of(TakeId(id))].contains(&own))
    }
}

#[derive(Serialize, ToSchema)]
struct NoteList {
    /// The call's title.
    title: String,
    /// In the order of their moments.
    notes: Vec<Shown>,
    /// Whether the `recording` that was asked for is deleted, unknown, or none that the token may read.
    no_recording: bool,
    /// Whether whoever asks may add notes.
    may_write: bool,
    /// Whether they may change anyone's.
    is_owner: bool,
    /// The `author_key` of their own.
    you: Option<String>,
}

async fn list(asker: &Asker, query: &NoteQuery) -> Answer<(Arc<Notebook>, Vec<Shown>)> {
    let (book, mut found) = asker.find(|book, _, take| query.has_take(book, take)).await?;
    found.retain(|it| {
        let time_ms = Shown::public(&book, it).time_ms;
        Some(time_ms) >= query.from_ms && query.to_ms.is_none_or(|to_ms| time_ms < to_ms)
    });
    let notes = asker.show_all(&book, &found).await;
    Ok((book, notes))
}

/// Lists the notes that the token may read: all of a call's, those of a link's recording, or those of a viewer's visit.
#[utoipa::path(get, path = "/api/calls/{name}/notes", params(Named, NoteQuery, AskerHeaders),
    responses((status = OK, body = NoteList), Failure))]
async fn list_notes(asker: Asker, Query(query): Query<NoteQuery>) -> Answer<Json<NoteList>> {
    let (book, notes) = list(&asker, &query).await?;
    let is_asked_for = |&take: &TakeId| query.has_take(&book, take) && asker.reaches(&book, take);
    let no_recording = query.recording.is_some() && !book.takes.keys().any(is_asked_for);
    let Asker { site, call, rights, .. } = asker;
    let title = site.directory.cached(&call).map_or(call.to_string(), |it| it.title.clone());
    let (may_write, is_owner) = (rights.check_writer().is_ok(), rights.is_owner);
    Ok(Json(NoteList { title, notes, no_recording, may_write, is_owner, you: rights.key }))
}

/// Gives the same notes as CSV.
#[utoipa::path(get, path = "/api/calls/{name}/notes.csv", params(Named, NoteQuery, AskerHeaders),
    responses((status = OK, body = String, content_type = "text/csv"), Failure))]
async fn notes_as_csv(asker: Asker, Query(query): Query<NoteQuery>) -> Answer<impl IntoResponse> {
    let table = table::csv(&list(&asker, &query).await?.1).map_err(io::Error::other)?;
    let name = format!("attachment; filename=\"{}-notes.csv\"", asker.call);
    Ok(([(CONTENT_TYPE, "text/csv; charset=utf-8".into()), (CONTENT_DISPOSITION, name)], table))
}

/// Gives one note.
#[utoipa::path(get, path = "/api/calls/{name}/notes/{id}", params(Named, NotePath, AskerHeaders),
    responses((status = OK, body = Shown), Failure))]
async fn get_note(asker: Asker, Path(path): Path<NotePath>) -> Answer<Json<Shown>> {
    let (book, found) = asker.find_one(path.id()?).await?;
    Ok(Json(asker.show(&book, &found).await))
}

/// Gives a note's snapshot.
#[utoipa::path(get, path = "/api/calls/{name}/notes/{id}/snapshot", params(Named, NotePath, AskerHeaders),
    responses((status = OK, content_type = "image/jpeg"), Failure))]
async fn get_snapshot(asker: Asker, Path(path): Path<NotePath>) -> Answer<impl IntoResponse> {
    picture(asker, path, NotePart::Snapshot).await
}

/// Gives a note's photograph.
#[utoipa::path(get, path = "/api/calls/{name}/notes/{id}/photo", params(Named, NotePath, AskerHeaders),
    responses((status = OK, content_type = "image/jpeg"), Failure))]
async fn get_photo(asker: Asker, Path(path): Path<NotePath>) -> Answer<impl IntoResponse> {
    picture(asker, path, NotePart::Photo).await
}

async fn picture(asker: Asker, path: NotePath, part: NotePart) -> Answer<impl IntoResponse> {
    let (_, found) = asker.find_one(path.id()?).await?;
    let jpeg =
        asker.picture(&found, part).await?.ok_or(not_found("the note has no such picture"))?;
    Ok(([(CONTENT_TYPE, "image/jpeg"), (X_CONTENT_TYPE_OPTIONS, "nosniff")], jpeg))
}
