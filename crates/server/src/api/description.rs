//! A call as its owner and its guide are shown it.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use axum::Json;
use panorelay_ingest::{StreamKey, whip};
use panorelay_proto::access::Authority;
use panorelay_proto::call::CallName;
use qrcode::render::svg;
use qrcode::{EcLevel, QrCode};
use serde::Serialize;
use serde_json::Value;
use utoipa::ToSchema;

use super::answer::{Answer, not_found};
use crate::cameras::IngestAddress;
use crate::rooms::Reading;
use crate::site::Site;
use crate::{call_links, rooms};
use panorelay_control::{Call, CameraProjection, ClosedBy};

/// A call, with its key and its links. Times are in seconds since 1970.
#[derive(Serialize, ToSchema)]
#[schema(as = Call)]
pub struct Description {
    #[schema(value_type = String)]
    name: CallName,
    title: String,
    record: bool,
    /// Whether newcomers must knock.
    locked: bool,
    closed_by: Option<ClosedBy>,
    created_s: u64,
    /// When the stream key and the links stop working.
    expires_s: u64,
    max_viewers: Option<u32>,
    /// The most that each viewer is sent, as a mean over any 10 s.
    max_mbps: Option<f64>,
    /// The most pixels around the horizon.
    width: Option<u16>,
    /// What pictures are that do not say.
    projection: Option<CameraProjection>,
    /// Whether it has a standby tiler. Null means if it is large.
    standby: Option<bool>,
    /// How long after its end a recording is deleted.
    keep_s: Option<u64>,
    stream_key: String,
    /// The four URLs are null until an ingest has been started with the cluster's catalog.
    rtmp_url: Option<String>,
    rtmps_url: Option<String>,
    srt_url: Option<String>,
    /// Its bearer token is the stream key.
    whip_url: Option<String>,
    viewer_link: String,
    guide_link: String,
    /// The guide's view of the call.
    talk_link: String,
    /// Whether browsers will warn of the certificate.
    self_signed: bool,
    /// Its camera as in its ingest's status, if it has had one.
    #[schema(value_type = Option<panorelay_ingest::CallStatus>)]
    camera: Option<Value>,
    /// The viewers' link as a QR code, in SVG. Lists leave it out.
    #[serde(skip_serializing_if = "Option::is_none")]
    viewer_qr: Option<String>,
    /// The same for the guide's.
    #[serde(skip_serializing_if = "Option::is_none")]
    guide_qr: Option<String>,
}

/// Describes one call, with the QR codes of its links.
pub async fn describe_one(site: &Site, name: &CallName) -> Answer<Json<Description>> {
    renew_dead_links(site, name).await?;
    let call = describe(site, std::slice::from_ref(name)).await?.pop();
    let call = call.ok_or(not_found("there is no such call"))?;
    // Drawing takes milliseconds, which the few threads that serve HTTP cannot spare.
    let draw = move || Description {
        viewer_qr: qr(&call.viewer_link),
        guide_qr: qr(&call.guide_link),
        ..call
    };
    Ok(Json(tokio::task::spawn_blocking(draw).await.map_err(io::Error::other)?))
}

fn qr(link: &str) -> Option<String> {
    // A screen is never dirty or torn, so the least redundancy gives the largest modules.
    let code = QrCode::with_error_correction_level(link, EcLevel::L).ok()?;
    Some(code.render::<svg::Color>().build())
}

pub async fn describe(site: &Site, names: &[CallName]) -> io::Result<Vec<Description>> {
    let (rooms, cameras, ingest) = tokio::try_join!(
        rooms::read(&site.directory, names),
        site.cameras(names),
        site.ingest_address()
    )?;
    let mut described = Vec::new();
    for ((name, Reading { room, outcome }), camera) in names.iter().zip(rooms).zip(cameras) {
        // One call's record must not fail a list. The stewards log one that stays behind its room.
        renew_dead_links(site, name).await.ok();
        let Some(mut call) = site.directory.cached(name) else { continue };
        if outcome.is_err() {
            panorelay_control::room::follow(Arc::make_mut(&mut call), &room, site.keys.now());
        }
        let locked = room.is_locked() && !room.is_ended();
        described.push(Description {
            locked,
            camera,
            ..of_record(site, name, &call, ingest.as_ref())
        });
    }
    Ok(described)
}

/// Sees to it that each link that is shown works.
async fn renew_dead_links(site: &Site, name: &CallName) -> io::Result<()> {
    if site
        .directory
        .cached(name)
        .is_none_or(|call| call_links::dead(&call, name, &site.keys).is_empty())
    {
        return Ok(());
    }
    let renew = |call: &mut Call| {
        call_links::dead(call, name, &site.keys)
            .into_iter()
            .for_each(|it| call_links::replace(call, name, it, &site.keys));
        Ok(())
    };
    site.directory.update(name, renew).await
}

fn of_record(
    site: &Site,
    name: &CallName,
    call: &Call,
    ingest: Option<&IngestAddress>,
) -> Description {
    let key = StreamKey::new(name.clone(), call.record, Duration::from_secs(call.expires_s));
    let stream_key = key.salted(call.salts.first().copied().unwrap_or_default()).sign(&*site.keys);
    let [rtmp_url, rtmps_url, srt_url, whip_url] =
        ingest.map(|it| it.urls(&stream_key).map(Some)).unwrap_or_default();
    let [viewer, guide] = [&call.viewer_token, &call.guide_token].map(|it| site.keys.complete(it));
    let origin = &site.origin;
    // A browser that has accepted the certificate of this page then needs no other.
    let of_own_ingest = site.ingest.as_ref().map(|_| format!("{origin}{}", whip::PATH));
    Description {
        name: name.clone(),
        title: call.title.clone(),
        record: call.record,
        locked: false,
        closed_by: call.closed_by(),
        created_s: call.created_s,
        expires_s: call.expires_s,
        max_viewers: call.rules.max_viewers,
        max_mbps: call.rules.max_kbps.map(|kbps| f64::from(kbps) / 1000.0),
        width: call.width,
        projection: call.projection,
        standby: call.standby,
        keep_s: call.keep_s,
        stream_key,
        rtmp_url,
        rtmps_url,
        srt_url,
        whip_url: of_own_ingest.or(whip_url),
        viewer_link: format!("{origin}/?call={name}#token={viewer}"),
        guide_link: format!("{origin}/guide#token={guide}"),
        talk_link: format!("{origin}/?call={name}&guide&video=off#token={guide}"),
        self_signed: site.is_self_signed,
        camera: None,
        viewer_qr: None,
        guide_qr: None,
    }
}
