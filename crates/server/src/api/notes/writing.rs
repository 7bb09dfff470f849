//! Adding, changing and deleting notes.

use std::io;

use axum::Json;
use axum::body::Bytes;
use axum::extract::Path;
use axum::http::StatusCode;
use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use panorelay_proto::access::Authority;
use panorelay_proto::note::{Author, MAX_NOTE_CHARS, MAX_PICTURE_BYTES, Note, NoteId, NotePart};
use panorelay_proto::post::{plain_name, plain_text};
use panorelay_proto::unit::TakeId;
use panorelay_reader::{Notebook, Version};
use serde::{Deserialize, Deserializer};
use serde_json::json;
use tokio::sync::oneshot;
use utoipa::{IntoParams, ToSchema};

use super::asker::{Asker, AskerHeaders};
use super::claim::{Claim, overtaken};
use super::news::{announce, announce_deletion};
use super::shown::{Found, Shown, place_of};
use super::{present, region};
use crate::api::answer::{Answer, Failure, check_range, conflict, forbidden, invalid, not_found};
use crate::api::owner::{IdempotencyKey, Named};
use crate::notes::Writing;
use crate::recordings::Recordings;

/// The most notes that a call has at a time. Each request lists them all.
const MAX_NOTES: usize = 2000;
/// The most that are written or changed in one call in a minute.
const MAX_WRITES: usize = 60;
/// How many of the requests that have changed it a note recognises.
const KEPT_REQUESTS: usize = 32;
/// The latest moment of a take.
const MAX_AT_S: f64 = 366.0 * 86_400.0;
/// The highest number of a take.
const MAX_TAKE: u64 = (1 << 53) - 1;
/// Every JPEG begins so.
const JPEG: [u8; 3] = [0xff, 0xd8, 0xff];

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Path)]
pub struct NotePath {
    /// The note's `id`.
    id: String,
}

impl NotePath {
    pub fn id(&self) -> Answer<NoteId> {
        self.id.parse().map_err(|_| not_found("there is no such note"))
    }
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct NewNote {
    /// Plain text.
    #[schema(min_length = 1, max_length = 1000)]
    text: String,
    /// What its author is called. It is cut to 32 characters.
    author: Option<String>,
    /// The take that it is pinned to, as in a recording's `takes`. By default it is the one that is live.
    take: Option<u64>,
    /// Its moment, in seconds from the start of that take. By default it is the present.
    #[schema(minimum = 0)]
    at_s: Option<f64>,
    /// From a viewer in the call: how many seconds ago that moment was. It dates a note whose take is not recorded, and
    /// places one that names no take.
    #[schema(minimum = 0)]
    ago_s: Option<f64>,
    #[serde(default)]
    #[schema(minimum = -180, maximum = 180)]
    yaw_deg: f32,
    #[serde(default)]
    #[schema(minimum = -90, maximum = 90)]
    pitch_deg: f32,
    /// A JPEG of the view, of at most 3 MiB, in base64.
    snapshot: Option<String>,
    /// A photograph, likewise.
    photo: Option<String>,
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct NoteChange {
    #[schema(min_length = 1, max_length = 1000)]
    text: Option<String>,
    /// Another photograph, or null to remove it.
    #[serde(default, deserialize_with = "given")]
    #[schema(value_type = Option<String>)]
    photo: Option<Option<String>>,
    /// If this is given, the change is refused with 409 unless the note still has this version.
    version: Option<u64>,
}

fn given<'de, D: Deserializer<'de>>(from: D) -> Result<Option<Option<String>>, D::Error> {
    Option::deserialize(from).map(Some)
}

fn check_text(text: &str) -> Answer<String> {
    let text = plain_text(text);
    check_range("the length of text", Some(text.chars().count()), 1..=MAX_NOTE_CHARS)?;
    Ok(text)
}

fn check_picture(field: &str, encoded: Option<String>) -> Answer<Option<Bytes>> {
    let Some(encoded) = encoded else { return Ok(None) };
    let jpeg = BASE64_STANDARD.decode(encoded).ok().filter(|it| it.starts_with(&JPEG));
    let jpeg = jpeg.ok_or_else(|| invalid(format!("{field} is not a JPEG in base64")))?;
    if jpeg.len() > MAX_PICTURE_BYTES {
        let why = format!("{field} has over {MAX_PICTURE_BYTES} bytes");
        return Err(Failure(StatusCode::PAYLOAD_TOO_LARGE, why));
    }
    Ok(Some(jpeg.into()))
}

/// Pins a note to a direction and a moment. It answers once the note is saved as a frame is.
#[utoipa::path(post, path = "/api/calls/{name}/notes", params(Named, IdempotencyKey, AskerHeaders),
    request_body = NewNote, responses((status = CREATED, body = Shown), Failure))]
pub async fn add_note(asker: Asker, Json(new): Json<NewNote>) -> Answer<(StatusCode, Json<Shown>)> {
    asker.rights.check_writer().map_err(forbidden)?;
    let NewNote { text, author, take, at_s, ago_s, yaw_deg, pitch_deg, snapshot, photo } = new;
    check_range("take", take, 1..=MAX_TAKE)?;
    check_range("at_s", at_s, 0.0..=MAX_AT_S)?;
    check_range("ago_s", ago_s, 0.0..=MAX_AT_S)?;
    check_range("yaw_deg", Some(yaw_deg), -180.0..=180.0)?;
    check_range("pitch_deg", Some(pitch_deg), -90.0..=90.0)?;
    let pictures = [check_picture("snapshot", snapshot)?, check_picture("photo", photo)?];
    let text = check_text(&text)?;
    let request = asker.request.clone().unwrap_or_else(|| fastrand::u128(..).to_string());
    let id = json!([request, asker.rights.key, text, take, at_s, yaw_deg, pitch_deg]);
    let (id, book) = (NoteId::new(id.to_string().as_bytes()), asker.known_notes().await?);
    if book.notes.contains_key(&id) {
        return Ok((StatusCode::CREATED, Json(confirm(&asker, id).await?)));
    }
    let made_ms = asker.site.keys.now().ms();
    let (take, at_s) = match (take, at_s) {
        (Some(take), Some(at_s)) => (TakeId(take), at_s),
        (None, None) => present::moment(&asker, &book, (made_ms, ago_s.unwrap_or(0.0))).await?,
        _ => return Err(invalid("give both take and at_s, or neither")),
    };
    let ago_ms = (ago_s.unwrap_or(0.0) * 1000.0) as u64;
    let [has_snapshot, has_photo] = pictures.each_ref().map(Option::is_some);
    let name = plain_name(author.as_ref().or(asker.viewer.as_ref()).map_or("", |it| it));
    let note = Note {
        text,
        at_s,
        moment_ms: asker.rights.seat.as_ref().map(|_| made_ms.saturating_sub(ago_ms)),
        yaw_deg,
        pitch_deg,
        author: Author { name, viewer: asker.viewer.clone(), key: asker.rights.key.clone() },
        made_ms,
        changed_ms: made_ms,
        has_snapshot,
        has_photo,
        requests: Vec::new(),
    };
    asker.rights.check_take(take, &|it| place_of(&book, it)).map_err(forbidden)?;
    if book.deleted_takes.contains(&take) || book.deleted.contains_key(&id) {
        return Err(conflict("that take or that note has been deleted"));
    }
    let recorded = book.takes.get(&take).map(|it| &it.manifest);
    if let Some(over) = recorded.filter(|it| it.is_closed() && !it.is_end_presumed()) {
        check_range("at_s", Some(at_s), 0.0..=f64::from(over.settled) / over.take.fps)?;
    }
    if book.notes.len() >= MAX_NOTES {
        return Err(conflict(format!("a call can have {MAX_NOTES} notes: delete some")));
    }
    let turn = take_turn(&asker, &book, made_ms).await?;
    turn.begin(id, 1);
    let saver = region::saver(&asker, &book, take).await?;
    save(&asker, saver, (id, 1, take), note, pictures).await?;
    Ok((StatusCode::CREATED, Json(confirm(&asker, id).await?)))
}

/// Changes a note's text or its photograph.
#[utoipa::path(patch, path = "/api/calls/{name}/notes/{id}", params(Named, NotePath, IdempotencyKey, AskerHeaders),
    request_body = NoteChange, responses((status = OK, body = Shown), Failure))]
pub async fn change_note(
    asker: Asker,
    Path(path): Path<NotePath>,
    Json(change): Json<NoteChange>,
) -> Answer<Json<Shown>> {
    let id = path.id()?;
    let (book, found) = asker.find_one(id).await?;
    asker.check_change(&book, &found)?;
    let request = asker.request.as_ref().map(|key| {
        let whole = json!([key, asker.rights.key, change.text, change.photo, change.version]);
        format!("{:.16}", blake3::hash(whole.to_string().as_bytes()).to_hex())
    });
    let change = CheckedChange {
        text: change.text.as_deref().map(check_text).transpose()?,
        photo: change.photo.map(|it| check_picture("photo", it)).transpose()?,
        version: change.version,
        request,
    };
    // A client that hangs up must leave no claim behind, nor cut short the wait for one that has been left.
    let (reply, answer) = oneshot::channel();
    tokio::spawn(async move {
        let outcome = change.make_in_turn(&asker, &book, id, || !reply.is_closed()).await;
        _ = reply.send(outcome);
    });
    Ok(Json(answer.await.map_err(io::Error::other)??))
}

/// A [`NoteChange`] that is valid.
struct CheckedChange {
    text: Option<String>,
    photo: Option<Option<Bytes>>,
    version: Option<u64>,
    /// A hash of the request, if that has a key.
    request: Option<String>,
}

impl CheckedChange {
    /// Makes it under the note's claim, if it `is_awaited` still when its turn has come.
    async fn make_in_turn(
        self,
        asker: &Asker,
        listed: &Notebook,
        id: NoteId,
        is_awaited: impl Fn() -> bool,
    ) -> Answer<Shown> {
        // A claim would lapse during this wait. A refusal does not concern a change that saves nothing.
        let turn = take_turn(asker, listed, asker.site.keys.now().ms()).await;
        let mut claim = Claim::take(&asker.site.directory.store, &asker.call, id).await?;
        let outcome = match asker.find_one(id).await {
            Ok((book, found)) if is_awaited() => {
                self.make(asker, &book, found, &mut claim, turn).await
            }
            Ok(_) => Err(io::Error::other("its client has gone").into()),
            Err(failure) => Err(failure),
        };
        let released = claim.release().await;
        let shown = outcome?;
        Ok(released.map(|()| shown)?)
    }

    /// Makes it to a note that was read under this claim.
    async fn make(
        self,
        asker: &Asker,
        book: &Notebook,
        found: Found,
        claim: &mut Claim,
        turn: Answer<Writing>,
    ) -> Answer<Shown> {
        let (standing, mut note) = (found.version.number, found.note.clone());
        let old_photo = asker.picture(&found, NotePart::Photo).await?;
        let mut photo = old_photo.clone();
        if !self.request.as_ref().is_some_and(|it| note.requests.contains(it)) {
            note.text = self.text.unwrap_or(note.text);
            photo = self.photo.unwrap_or(photo);
            let differs = note.text != found.note.text || photo != old_photo;
            if differs && self.version.is_some_and(|it| it != standing) {
                return Err(conflict("someone has changed the note meanwhile"));
            }
            // A request that changes nothing now could undo a later change, unless its version prevents that.
            if differs || self.version.is_none() {
                note.requests.extend(self.request);
                note.requests.drain(..note.requests.len().saturating_sub(KEPT_REQUESTS));
            }
        }
        let (number, take) = (book.next_number(found.id), found.version.key.take);
        // A version that is being saved could otherwise replace the one that is confirmed here.
        let is_settled = number == standing + 1;
        if note == found.note && photo == old_photo && is_settled {
            return confirm(asker, found.id).await;
        }
        let changed_ms = asker.site.keys.now().ms();
        let turn = turn?;
        turn.begin(found.id, number);
        let note = Note { changed_ms, has_photo: photo.is_some(), ..note };
        let pictures = [asker.picture(&found, NotePart::Snapshot).await?, photo];
        let saver = region::saver(asker, book, take).await?;
        reserve(asker, saver.clone(), (found.id, number, take), note.clone()).await?;
        claim.renew().await?;
        save(asker, saver, (found.id, number, take), note, pictures).await?;
        let shown = confirm(asker, found.id).await?;
        if (shown.version, shown.changed_ms) != (number, changed_ms) {
            return Err(overtaken().into());
        }
        Ok(shown)
    }
}

/// Erases a note and its pictures for good.
#[utoipa::path(delete, path = "/api/calls/{name}/notes/{id}", params(Named, NotePath, AskerHeaders),
    responses((status = NO_CONTENT), Failure))]
pub async fn delete_note(asker: Asker, Path(path): Path<NotePath>) -> Answer {
    let id = path.id()?;
    let book = asker.notebook_with(id).await?;
    let missing = || not_found("there is no such note");
    let version = book.notes.get(&id).or(book.deleted.get(&id));
    let Version { key, written_ms, .. } =
        version.filter(|it| asker.reaches(&book, it.key.take)).ok_or_else(missing)?.clone();
    let stands = book.notes.contains_key(&id);
    if stands && !asker.rights.is_owner {
        let (book, found) = asker.find_one(id).await?;
        asker.check_change(&book, &found)?;
    }
    asker.rights.check_take(key.take, &|it| place_of(&book, it)).map_err(|_| missing())?;
    // A deletion that is sent again sees to it that the first one lasts.
    let (recordings, take) = (asker.site.recordings(), key.take);
    asker.site.notes.run(move || recordings.erase_note(&key)).await?;
    announce_deletion(&asker, (id, take), written_ms).await?;
    if stands { Ok(StatusCode::NO_CONTENT) } else { Err(missing()) }
}

/// Waits until one more note or change may be saved, unless the call has had too many.
async fn take_turn(asker: &Asker, book: &Notebook, now_ms: u64) -> Answer<Writing> {
    let last_minute = now_ms.saturating_sub(60_000)..=now_ms;
    let listed = book.writes_ms.iter().filter(|it| last_minute.contains(it)).count();
    let is_listed = |id, number| book.next_number(id) > number;
    let turn =
        asker.site.notes.writers.admit(&asker.call, MAX_WRITES.saturating_sub(listed), is_listed);
    turn.await.ok_or_else(|| {
        let why = format!("a call takes {MAX_WRITES} notes and changes a minute: try again later");
        Failure(StatusCode::TOO_MANY_REQUESTS, why)
    })
}

/// Saves a reservation of a version's number, and fails if another change has come as far.
async fn reserve(
    asker: &Asker,
    recordings: Recordings,
    (id, number, take): (NoteId, u64, TakeId),
    note: Note,
) -> Answer<()> {
    let call = asker.call.clone();
    asker
        .site
        .notes
        .run(move || recordings.reserve_note((&call, take), (id, number), &note))
        .await?;
    if asker.notebook().await?.is_last(id, number) { Ok(()) } else { Err(overtaken().into()) }
}

async fn save(
    asker: &Asker,
    recordings: Recordings,
    (id, version, take): (NoteId, u64, TakeId),
    note: Note,
    pictures: [Option<Bytes>; 2],
) -> Answer<()> {
    let call = asker.call.clone();
    let save = move || recordings.save_note((&call, take), (id, version), (&note, pictures));
    Ok(asker.site.notes.run(save).await?)
}

/// Reads a note back, tells the call of it, and erases what it has replaced.
async fn confirm(asker: &Asker, id: NoteId) -> Answer<Shown> {
    let found = asker.find_saved(id).await;
    let book = match &found {
        Ok((book, _)) => book.clone(),
        Err(_) => asker.known_notes().await?,
    };
    // The note's recording may have been deleted while it was being saved.
    if book.replaced.iter().any(|it| it.0 == id) || !book.unerased.is_empty() {
        let (site, call, mut book) =
            (asker.site.clone(), asker.call.clone(), Notebook::clone(&book));
        // Each other change erases what it has replaced itself.
        book.replaced.retain(|it| it.0 == id);
        tokio::spawn(async move {
            let recordings = site.recordings();
            if let Err(error) = site.notes.run(move || recordings.tidy_listed(&call, &book)).await {
                tracing::warn!(%error, "an old version of a note is not erased yet");
            }
        });
    }
    let (_, found) = found.map_err(|failure| match failure.0 {
        StatusCode::NOT_FOUND if book.deleted.contains_key(&id) => {
            conflict("the note or its recording has been deleted meanwhile")
        }
        StatusCode::NOT_FOUND => io::Error::other("the note is not saved").into(),
        _ => failure,
    })?;
    announce(asker, &book, &found);
    Ok(asker.show(&book, &found).await)
}

impl Asker {
    /// A note's snapshot or its photograph, if it has that.
    pub async fn picture(&self, found: &Found, part: NotePart) -> io::Result<Option<Bytes>> {
        let Found { id, version, note } = found;
        if !(if part == NotePart::Photo { note.has_photo } else { note.has_snapshot }) {
            return Ok(None);
        }
        let keys = vec![version.key.clone()];
        let mut read = self.site.notes.read(self.site.recordings(), keys, part).await?;
        let why = || io::Error::other(format!("a picture of note {id} is out of reach"));
        read.remove(&version.key).map(Some).ok_or_else(why)
    }
}
