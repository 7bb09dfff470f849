//! The HTTP API behind the owner's page. `docs/guide/serving.md` describes it.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use axum::extract::rejection::JsonRejection;
use axum::extract::{Path, Request, State};
use axum::http::header::{CACHE_CONTROL, CONTENT_TYPE};
use axum::http::{HeaderMap, HeaderValue, StatusCode};
use axum::middleware::{self, Next};
use axum::response::{IntoResponse, Response};
use axum::routing::{delete, get, post};
use axum::{Json, Router};
use panorelay_ingest::{CallState, Ports, StreamKey};
use panorelay_node::http::{OPEN_METRICS, bearer};
use panorelay_proto::access::{Authority, Right};
use panorelay_proto::call::CallName;
use qrcode::render::svg;
use qrcode::{EcLevel, QrCode};
use serde::Deserialize;
use serde_json::{Value, json};
use tokio::task::block_in_place;
use tower_http::services::ServeDir;

use crate::calls::Call;
use crate::exports::Export;
use crate::recordings::Recording;
use crate::site::{OWNER_RIGHTS, Site};

const DAY_S: u64 = 86_400;
const MAX_TITLE_CHARS: usize = 100;
const MAX_VALID_DAYS: u64 = 3650;
/// Relays stamp a take each second while its camera is there. An early MP4 can be made again.
const QUIET_TO_EXPORT: Duration = Duration::from_secs(5);
/// A camera may come back to its take for as long as relays keep that open for it.
const QUIET_TO_DELETE: Duration = Duration::from_secs(120);

type Shared = State<Arc<Site>>;
type Answer<T = Json<Value>> = Result<T, Failure>;

/// An error, which is answered as `{"error": "..."}`.
struct Failure(StatusCode, String);

impl IntoResponse for Failure {
    fn into_response(self) -> Response {
        (self.0, Json(json!({ "error": self.1 }))).into_response()
    }
}

impl From<io::Error> for Failure {
    fn from(error: io::Error) -> Self {
        Self(StatusCode::SERVICE_UNAVAILABLE, error.to_string())
    }
}

/// The body of `POST /api/calls`.
#[derive(Deserialize)]
#[serde(default, deny_unknown_fields)]
struct NewCall {
    title: String,
    // Gains a recording. Off because nobody should be recorded unasked, and for its cost, which is
    // at `Args::record` in the cli crate's publish/args.rs. Turn it on for a call that is to be
    // kept. See journal/archive.md.
    record: bool,
    valid_days: u64,
}

impl Default for NewCall {
    fn default() -> Self {
        Self { title: "Call".into(), record: false, valid_days: 365 }
    }
}

pub fn routes(site: Arc<Site>) -> Router {
    let downloads = ServeDir::new(site.exports.folder()).append_index_html_on_directories(false);
    let downloads = Router::new()
        .fallback_service(downloads)
        .layer(middleware::from_fn_with_state(site.clone(), refuse_deleted));
    Router::new()
        .route("/api/calls", get(list_calls).post(create_call))
        .route("/api/calls/{name}", get(show_call).delete(delete_call))
        .route("/api/calls/{name}/end", post(end_call))
        .route("/api/calls/{name}/replace-link", post(replace_link))
        .route("/api/recordings", get(list_recordings))
        .route("/api/recordings/{name}/{id}", delete(delete_recording))
        .route("/api/recordings/{name}/{id}/export", post(export_recording))
        .route_layer(middleware::from_fn_with_state(site.clone(), require_owner))
        .route("/api/guide", get(show_to_guide))
        .route("/api/guide/replace-link", post(replace_link_for_guide))
        .route("/api/metrics", get(metrics))
        .nest_service("/download", downloads)
        .layer(middleware::map_response(async |mut response: Response| {
            response.headers_mut().insert(CACHE_CONTROL, HeaderValue::from_static("no-store"));
            response
        }))
        .with_state(site)
}

async fn require_owner(site: Shared, request: Request, next: Next) -> Answer<Response> {
    for right in OWNER_RIGHTS {
        site.keys.verify(bearer(request.headers()), None, right).map_err(unauthorized)?;
    }
    Ok(next.run(request).await)
}

/// `recording delete` does not tell the server, so each download asks the relays first.
async fn refuse_deleted(site: Shared, request: Request, next: Next) -> Answer<Response> {
    let secret = request.uri().path().split('/').nth(1).unwrap_or_default();
    if secret.is_empty() || !secret.bytes().all(|byte| byte.is_ascii_hexdigit()) {
        return Err(Failure(StatusCode::NOT_FOUND, "there is no such file".into()));
    }
    block_in_place(|| site.exports.remove_deleted(Some(secret)))?;
    Ok(next.run(request).await)
}

fn unauthorized(why: impl Into<String>) -> Failure {
    Failure(StatusCode::UNAUTHORIZED, why.into())
}

async fn metrics(site: Shared, headers: HeaderMap) -> Answer<impl IntoResponse> {
    site.keys.verify(bearer(&headers), None, Right::Monitor).map_err(unauthorized)?;
    Ok(([(CONTENT_TYPE, OPEN_METRICS)], site.ingest.status().metrics()))
}

async fn list_calls(site: Shared) -> Json<Value> {
    let calls: Vec<_> =
        site.calls.list().iter().map(|(name, call)| describe(&site, name, call)).collect();
    Json(json!({ "calls": calls }))
}

async fn create_call(
    site: Shared,
    body: Result<Json<NewCall>, JsonRejection>,
) -> Answer<impl IntoResponse> {
    let Json(NewCall { title, record, valid_days }) =
        body.map_err(|it| Failure(it.status(), it.body_text()))?;
    let title = title.trim();
    if !(1..=MAX_TITLE_CHARS).contains(&title.chars().count())
        || !(1..=MAX_VALID_DAYS).contains(&valid_days)
    {
        let why = format!(
            "a title has 1 to {MAX_TITLE_CHARS} characters, and valid_days is 1 to {MAX_VALID_DAYS}"
        );
        return Err(Failure(StatusCode::UNPROCESSABLE_ENTITY, why));
    }
    let (created_s, life) = (site.keys.calendar_s(), Duration::from_secs(valid_days * DAY_S));
    let make = |name: &CallName| Call {
        title: title.into(),
        record,
        created_s,
        expires_s: created_s + life.as_secs(),
        viewer_token: site.keys.issue(Some(name), &[Right::Speak], life),
        guide_token: site.keys.issue(Some(name), &[Right::Guide], life),
        former_tokens: Vec::new(),
        deleted: false,
    };
    let (name, call) = block_in_place(|| site.calls.add(title, make))?;
    Ok((StatusCode::CREATED, Json(describe_with_codes(&site, &name, &call))))
}

async fn show_call(site: Shared, Path(name): Path<CallName>) -> Answer {
    Ok(Json(describe_with_codes(&site, &name, &find_call(&site, &name)?)))
}

/// The call whose guide's token a request bears. A stream key will not do: RTMP sends it in the clear.
fn guided_call(site: &Site, headers: &HeaderMap) -> Answer<Path<CallName>> {
    let token = bearer(headers);
    // Signatures are left to `verify`, which compares them in constant time.
    let claims = |token: &str| token.rsplit_once('.').map(|(claims, _)| claims.to_owned());
    let guided =
        site.calls.list().into_iter().find(|it| claims(&it.1.guide_token) == claims(token));
    let (name, _) = guided.ok_or(unauthorized("that is not the token of a guide's link"))?;
    site.keys.verify(token, Some(&name), Right::Guide).map_err(unauthorized)?;
    Ok(Path(name))
}

async fn show_to_guide(site: Shared, headers: HeaderMap) -> Answer {
    show_call(site.clone(), guided_call(&site, &headers)?).await
}

/// Revokes the viewers' link and makes another. Relays read the revocation within a second.
async fn replace_link(site: Shared, Path(name): Path<CallName>) -> Answer {
    find_call(&site, &name)?;
    block_in_place(|| site.links.replace(&name))?;
    show_call(site, Path(name)).await
}

async fn replace_link_for_guide(site: Shared, headers: HeaderMap) -> Answer {
    replace_link(site.clone(), guided_call(&site, &headers)?).await
}

async fn end_call(site: Shared, Path(name): Path<CallName>) -> Answer<StatusCode> {
    find_call(&site, &name)?;
    site.ingest.end(&name);
    Ok(StatusCode::NO_CONTENT)
}

async fn delete_call(site: Shared, Path(name): Path<CallName>) -> Answer<StatusCode> {
    find_call(&site, &name)?;
    let deleted = block_in_place(|| site.links.delete(&name));
    if site.calls.get(&name).is_none() {
        site.ingest.end(&name);
    }
    deleted?;
    Ok(StatusCode::NO_CONTENT)
}

fn find_call(site: &Site, name: &CallName) -> Answer<Call> {
    site.calls.get(name).ok_or(Failure(StatusCode::NOT_FOUND, "there is no such call".into()))
}

fn describe(site: &Site, name: &CallName, call: &Call) -> Value {
    let key = StreamKey::new(name.clone(), call.record, Duration::from_secs(call.expires_s))
        .sign(&*site.keys);
    let (Ports { rtmp, rtmps, srt, .. }, host, origin) =
        (site.ingest.ports(), &site.host, site.origin());
    let rtmp_port = if rtmp == 1935 { String::new() } else { format!(":{rtmp}") };
    json!({
        "name": name,
        "title": call.title,
        "record": call.record,
        "created_s": call.created_s,
        "expires_s": call.expires_s,
        "stream_key": key,
        "rtmp_url": format!("rtmp://{host}{rtmp_port}/live"),
        "rtmps_url": format!("rtmps://{host}:{rtmps}/live"),
        "srt_url": format!("srt://{host}:{srt}?streamid={key}"),
        "viewer_link": format!("{origin}/?call={name}#token={}", call.viewer_token),
        "guide_link": format!("{origin}/guide#token={}", call.guide_token),
        "talk_link": format!("{origin}/?call={name}&guide&video=off#token={}", call.guide_token),
        "self_signed": site.is_self_signed,
        "camera": site.ingest.status().calls.get(name),
    })
}

/// A call's description, with a QR code of each link as SVG.
fn describe_with_codes(site: &Site, name: &CallName, call: &Call) -> Value {
    let mut call = describe(site, name, call);
    for (link, code) in [("viewer_link", "viewer_qr"), ("guide_link", "guide_qr")] {
        // A screen is never dirty or torn, so the least redundancy gives the largest modules.
        let qr = QrCode::with_error_correction_level(
            call[link].as_str().unwrap_or_default(),
            EcLevel::L,
        );
        call[code] = qr.ok().map(|qr| qr.render::<svg::Color>().build()).into();
    }
    call
}

async fn list_recordings(site: Shared) -> Answer {
    let describe = |recording: &Recording| {
        let mut described = json!(recording);
        described["title"] = site.calls.title(&recording.call).into();
        described["export"] = json!(site.exports.state(recording));
        described
    };
    let (recordings, may_be_short) = block_in_place(|| site.recordings().list_with_doubt())?;
    let recordings: Vec<_> = recordings.iter().map(describe).collect();
    let keep_s = site.keep_recordings.map(|it| it.as_secs());
    Ok(Json(json!({ "recordings": recordings, "may_be_short": may_be_short, "keep_s": keep_s })))
}

async fn export_recording(
    site: Shared,
    Path((name, id)): Path<(CallName, u64)>,
) -> Answer<Json<Export>> {
    let recording = find_ended(&site, &name, id, QUIET_TO_EXPORT)?;
    // The export is told its takes, and so looks for no others.
    if let Some(why) = &recording.doubt {
        return Err(io::Error::other(format!("a part of it may be missing: {why}")).into());
    }
    Ok(Json(site.exports.start(&recording, &site.origin())?))
}

async fn delete_recording(
    site: Shared,
    Path((name, id)): Path<(CallName, u64)>,
) -> Answer<StatusCode> {
    let recording = find_ended(&site, &name, id, QUIET_TO_DELETE)?;
    // A deletion that fails part way goes on by itself, and the recording is then no longer listed.
    site.exports.remove(&recording);
    block_in_place(|| site.recordings().delete(&recording))?;
    Ok(StatusCode::NO_CONTENT)
}

/// A recording that no camera is adding to, whether through this server's ingest or not. A take
/// that has not ended must have been `quiet` for so long.
fn find_ended(site: &Site, name: &CallName, id: u64, quiet: Duration) -> Answer<Recording> {
    let all = block_in_place(|| site.recordings().list())?;
    let recording = all.into_iter().find(|it| (&it.call, it.id) == (name, id));
    let recording =
        recording.ok_or(Failure(StatusCode::NOT_FOUND, "there is no such recording".into()))?;
    let is_running =
        site.ingest.status().calls.get(name).is_some_and(|it| it.state != CallState::Ended);
    if is_running && !recording.ended {
        return Err(Failure(
            StatusCode::CONFLICT,
            "it is still being recorded: end the call first".into(),
        ));
    }
    if recording.is_being_made(quiet) {
        let why = "it is still being recorded, or its camera has only just gone and may come back";
        return Err(Failure(StatusCode::CONFLICT, why.into()));
    }
    Ok(recording)
}
