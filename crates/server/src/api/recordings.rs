//! The requests about recordings and their MP4s.

use std::io;
use std::time::Duration;

use axum::Json;
use axum::extract::{Path, Request};
use axum::http::StatusCode;
use axum::middleware::Next;
use axum::response::Response;
use panorelay_ingest::CallState;
use panorelay_proto::call::CallName;
use serde_json::json;
use tokio::task::block_in_place;

use super::answer::{Answer, Failure, Shared};
use crate::exports::Export;
use crate::recordings::Recording;
use crate::site::Site;

/// Relays stamp a take each second while its camera is there. An early MP4 can be made again.
const QUIET_TO_EXPORT: Duration = Duration::from_secs(5);
/// A camera may come back to its take for as long as relays keep that open for it.
const QUIET_TO_DELETE: Duration = Duration::from_secs(120);

/// `recording delete` does not tell the server, so each download asks the relays first.
pub async fn refuse_deleted(site: Shared, request: Request, next: Next) -> Answer<Response> {
    let secret = request.uri().path().split('/').nth(1).unwrap_or_default();
    if secret.is_empty() || !secret.bytes().all(|byte| byte.is_ascii_hexdigit()) {
        return Err(Failure(StatusCode::NOT_FOUND, "there is no such file".into()));
    }
    block_in_place(|| site.exports.remove_deleted(Some(secret)))?;
    Ok(next.run(request).await)
}

pub async fn list_recordings(site: Shared) -> Answer {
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

pub async fn export_recording(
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

pub async fn delete_recording(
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
    let all = block_in_place(|| site.recordings().of_call(name))?;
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
