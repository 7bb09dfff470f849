//! The requests about calls: the owner's, and those that a guide's or a viewer's link allows.

use std::collections::BTreeMap;
use std::time::Duration;

use axum::Json;
use axum::extract::Path;
use axum::extract::rejection::JsonRejection;
use axum::http::{HeaderMap, StatusCode};
use axum::response::IntoResponse;
use futures_util::{StreamExt, stream};
use panorelay_ingest::{Ports, StreamKey};
use panorelay_node::http::bearer;
use panorelay_proto::access::{Authority, Right};
use panorelay_proto::call::CallName;
use qrcode::render::svg;
use qrcode::{EcLevel, QrCode};
use serde::Deserialize;
use serde_json::{Value, json};
use tokio::task::block_in_place;
use tokio::time::sleep;

use super::answer::{Answer, Failure, Shared, unauthorized};
use crate::calls::{Call, ClosedBy};
use crate::ending::READ_TIMEOUT;
use crate::site::Site;

const DAY_S: u64 = 86_400;
const MAX_TITLE_CHARS: usize = 100;
const MAX_VALID_DAYS: u64 = 3650;
/// Each read is a connection to each relay.
const READS_AT_ONCE: usize = 16;
/// The pages know this error by its words.
const DELETED: &str = "the call has been deleted";

/// The body of `POST /api/calls`.
#[derive(Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct NewCall {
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

pub async fn list_calls(site: Shared) -> Json<Value> {
    let mut names = Vec::from_iter(site.calls.list().into_iter().map(|(name, _)| name));
    let cameras = site.ingest.status().calls;
    names.sort_by_key(|name| !cameras.contains_key(name));
    let locks = read_locks(&site, names).await;
    let describe = |(name, call)| describe(&site, &name, &call, locks.get(&name).copied());
    let calls: Vec<_> = site.calls.list().into_iter().map(describe).collect();
    Json(json!({ "calls": calls }))
}

pub async fn create_call(
    site: Shared,
    body: Result<Json<NewCall>, JsonRejection>,
) -> Answer<impl IntoResponse> {
    let Json(NewCall { title, record, valid_days }) =
        body.map_err(|it| Failure(it.status(), it.body_text()))?;
    let title = title.trim();
    let invalid = |why| Err(Failure(StatusCode::UNPROCESSABLE_ENTITY, why));
    if title.is_empty() {
        return invalid("a call needs a title that is more than spaces".into());
    }
    if title.chars().count() > MAX_TITLE_CHARS {
        return invalid(format!("a title has at most {MAX_TITLE_CHARS} characters"));
    }
    if !(1..=MAX_VALID_DAYS).contains(&valid_days) {
        return invalid(format!("valid_days is 1 to {MAX_VALID_DAYS}"));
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
        closed_by: None,
        ends_ms: Vec::new(),
    };
    let (name, call) = block_in_place(|| site.calls.add(title, make))?;
    Ok((StatusCode::CREATED, Json(describe_with_codes(&site, &name, &call, Some(false)))))
}

pub async fn show_call(site: Shared, Path(name): Path<CallName>) -> Answer {
    find_call(&site, &name)?;
    let locked = read_locks(&site, vec![name.clone()]).await.remove(&name);
    Ok(Json(describe_with_codes(&site, &name, &find_call(&site, &name)?, locked)))
}

/// Whether each call is locked, for as many of the first as the relays answer for in time.
async fn read_locks(site: &Site, names: Vec<CallName>) -> BTreeMap<CallName, bool> {
    let read = |name| async move { site.ending.reconcile(&name).await.map(|it| (name, it)) };
    let answers = stream::iter(names).map(read).buffer_unordered(READS_AT_ONCE);
    let answers: Vec<_> = answers.take_until(sleep(READ_TIMEOUT)).collect().await;
    answers.into_iter().flatten().collect()
}

/// The call whose guide's token a request bears. A stream key will not do: RTMP sends it in the clear.
fn guided_call(site: &Site, headers: &HeaderMap) -> Answer<Path<CallName>> {
    let token = bearer(headers);
    // Signatures are left to `verify`, which compares them in constant time.
    let claims = |token: &str| token.rsplit_once('.').map(|(claims, _)| claims.to_owned());
    let guided = site.calls.all().into_iter().find(|it| claims(&it.1.guide_token) == claims(token));
    let (name, call) = guided.ok_or(unauthorized("that is not the token of a guide's link"))?;
    if call.deleted {
        return Err(unauthorized(DELETED));
    }
    site.keys.verify(token, Some(&name), Right::Guide).map_err(unauthorized)?;
    Ok(Path(name))
}

pub async fn show_to_guide(site: Shared, headers: HeaderMap) -> Answer {
    show_call(site.clone(), guided_call(&site, &headers)?).await
}

/// What the viewer's page shows of a call beyond what relays know.
pub async fn show_to_viewer(
    site: Shared,
    Path(name): Path<CallName>,
    headers: HeaderMap,
) -> Answer {
    let token = bearer(&headers);
    // Someone who stays on a link that has been replaced may still reload.
    let Call { title, record, deleted, .. } = match site.calls.get_by_link(&name, token) {
        Some(call) => call,
        None => {
            site.keys.verify(token, Some(&name), Right::Watch).map_err(unauthorized)?;
            find_call(&site, &name)?
        }
    };
    if deleted {
        return Err(unauthorized(DELETED));
    }
    Ok(Json(json!({ "title": title, "record": record })))
}

/// Makes a new link for viewers. Within a second the old one admits nobody new.
pub async fn replace_link(site: Shared, Path(name): Path<CallName>) -> Answer {
    find_call(&site, &name)?;
    block_in_place(|| site.links.replace(&name))?;
    show_call(site, Path(name)).await
}

pub async fn replace_link_for_guide(site: Shared, headers: HeaderMap) -> Answer {
    replace_link(site.clone(), guided_call(&site, &headers)?).await
}

pub async fn end_call(site: Shared, Path(name): Path<CallName>) -> Answer<StatusCode> {
    find_call(&site, &name)?;
    site.ending.end_visit(&name)?;
    Ok(StatusCode::NO_CONTENT)
}

pub async fn close_call(site: Shared, Path(name): Path<CallName>) -> Answer<StatusCode> {
    find_call(&site, &name)?;
    site.ending.close(&name, ClosedBy::Owner).await?;
    Ok(StatusCode::NO_CONTENT)
}

pub async fn close_for_guide(site: Shared, headers: HeaderMap) -> Answer<StatusCode> {
    site.ending.close(&guided_call(&site, &headers)?.0, ClosedBy::Guide).await?;
    Ok(StatusCode::NO_CONTENT)
}

pub async fn open_call(site: Shared, Path(name): Path<CallName>) -> Answer<StatusCode> {
    find_call(&site, &name)?;
    site.ending.open(&name, ClosedBy::Owner).await?;
    Ok(StatusCode::NO_CONTENT)
}

pub async fn open_for_guide(site: Shared, headers: HeaderMap) -> Answer<StatusCode> {
    let is_open = site.ending.open(&guided_call(&site, &headers)?.0, ClosedBy::Guide).await?;
    let why = "the owner has ended the call, and only the owner can open it again";
    is_open.then_some(StatusCode::NO_CONTENT).ok_or(Failure(StatusCode::FORBIDDEN, why.into()))
}

pub async fn delete_call(site: Shared, Path(name): Path<CallName>) -> Answer<StatusCode> {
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

fn describe(site: &Site, name: &CallName, call: &Call, locked: Option<bool>) -> Value {
    let key = StreamKey::new(name.clone(), call.record, Duration::from_secs(call.expires_s))
        .sign(&*site.keys);
    let (Ports { rtmp, rtmps, srt, .. }, host, origin) =
        (site.ingest.ports(), &site.host, site.origin());
    let (stream_id, passphrase) = StreamKey::split(&key);
    let rtmp_port = if rtmp == 1935 { String::new() } else { format!(":{rtmp}") };
    json!({
        "name": name,
        "title": call.title,
        "record": call.record,
        "locked": locked,
        "closed_by": call.closed_by,
        "created_s": call.created_s,
        "expires_s": call.expires_s,
        "stream_key": key,
        "rtmp_url": format!("rtmp://{host}{rtmp_port}/live"),
        "rtmps_url": format!("rtmps://{host}:{rtmps}/live"),
        "srt_url": format!("srt://{host}:{srt}?streamid={stream_id}&passphrase={passphrase}"),
        "viewer_link": format!("{origin}/?call={name}#token={}", call.viewer_token),
        "guide_link": format!("{origin}/guide#token={}", call.guide_token),
        "talk_link": format!("{origin}/?call={name}&guide&video=off#token={}", call.guide_token),
        "self_signed": site.is_self_signed,
        "camera": site.ingest.status().calls.get(name),
    })
}

/// A call's description, with a QR code of each link as SVG.
fn describe_with_codes(site: &Site, name: &CallName, call: &Call, locked: Option<bool>) -> Value {
    let mut call = describe(site, name, call, locked);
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
