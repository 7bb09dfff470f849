//! The HTTP API. `docs/guide/api.md` describes it, and so does `/api/openapi.json`.

mod answer;
mod calls;
mod description;
mod document;
mod events;
mod history;
mod links;
mod messages;
mod notes;
mod owner;
mod participants;
mod recordings;
mod shares;
mod visits;

use std::sync::Arc;

use axum::extract::{Path, Query};
use axum::http::HeaderMap;
use axum::http::header::CONTENT_TYPE;
use axum::response::IntoResponse;
use axum::routing::{any, get, post};
use axum::{Json, Router, middleware};
use panorelay_catalog::admin::Standing;
use panorelay_node::http::{OPEN_METRICS, bearer};
use panorelay_node::vital;
use panorelay_proto::access::Right;
use panorelay_proto::call::CallName;
use tower_http::services::ServeDir;
use utoipa::OpenApi;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use self::answer::{Answer, Failure, Shared, invalid, not_found, unauthorized};
use self::document::Document;
use crate::camera_reports::{CAMERA_REPORTS_PATH, CameraReport};
use crate::directory::handshakes::HANDSHAKES_PATH;
use crate::directory::peers::{CHANGES_PATH, ChangePage, Cursor};
use crate::directory::rivals::{STANDING_PATH, standing};
use crate::events::EventLog;
use crate::events::archivist::Archivist;
use crate::events::objects::OBJECTS_PATH;
use crate::export_jobs::REPORTS_PATH;
use crate::exports::Report;
use crate::retention;
use crate::site::Site;

/// Starts a site's background tasks on the current runtime, and returns what it serves.
pub fn routes(site: Arc<Site>) -> Router {
    vital::task("calls", site.directory.clone().follow());
    vital::task("rooms", crate::rooms::follow(site.directory.clone(), site.duty.clone()));
    if site.relay.is_some() {
        vital::task(
            "relay list",
            site.directory.clone().list_relays(site.cluster.members.clone(), site.duty.clone()),
        );
        vital::task(
            "peers' calls",
            site.directory.clone().follow_relays(site.cluster.trust.clone()),
        );
        let (trust, duty) = (site.cluster.trust.clone(), site.duty.clone());
        vital::task("other catalogs", site.directory.clone().watch_rivals(trust, duty));
    }
    start_events(&site);
    vital::task("retention", retention::run(site.clone()));
    vital::task("room for recordings", give_way(site.clone()));
    let (notes, notes_document) = notes::routes().split_for_parts();
    let (mut router, mut document) = OpenApiRouter::with_openapi(Document::openapi())
        .merge(calls::routes())
        .merge(visits::routes())
        .merge(links::routes())
        .merge(events::routes())
        .merge(messages::routes())
        .merge(history::routes())
        .merge(participants::routes())
        .merge(recordings::routes())
        .merge(shares::routes())
        .routes(routes!(metrics))
        .split_for_parts();
    document.merge(notes_document);
    if let Some(folder) = site.exports.folder() {
        let downloads = Router::new()
            .fallback_service(ServeDir::new(folder).append_index_html_on_directories(false))
            .layer(middleware::from_fn_with_state(site.clone(), recordings::refuse_deleted));
        router = router.nest_service("/download", downloads);
    }
    router
        .route("/api/openapi.json", get(Json(document::complete(document))))
        .route("/api/{*unknown}", any(async || not_found("the API has no such path")))
        .route(CHANGES_PATH, get(changes))
        .route(&format!("{HANDSHAKES_PATH}/{{call}}/{{digest}}"), post(handshake))
        .route(STANDING_PATH, get(catalog_standing))
        .route(REPORTS_PATH, get(reports))
        .route(CAMERA_REPORTS_PATH, post(camera_report))
        .route(&format!("{OBJECTS_PATH}/{{verb}}/{{*path}}"), get(event_object))
        .layer(middleware::from_fn(owner::identify_request))
        .layer(middleware::map_response(answer::finish))
        .merge(notes.layer(middleware::map_response(answer::finish)).layer(notes::any_origin()))
        .with_state(site)
}

async fn give_way(site: Arc<Site>) -> std::convert::Infallible {
    loop {
        tokio::time::sleep(crate::export_room::LOOK_EVERY).await;
        if site.exports.has_any() {
            tokio::task::block_in_place(|| site.exports.give_way());
        }
    }
}

fn start_events(site: &Arc<Site>) {
    let (EventLog { store, liveness, archive }, duty) = (site.events(), &site.duty);
    vital::task("ledger", site.keeper().run(archive.clone(), duty.clone()));
    if let Some(reporter) = site.event_parts.reporter.clone() {
        vital::task("usage", reporter.run(archive.clone(), duty.clone()));
    }
    if let Some(webhook) = site.event_parts.webhook.clone() {
        vital::task("webhook", webhook.run(store.clone(), archive.clone(), duty.clone()));
    }
    vital::task("events' archive", Archivist::new(store, liveness, archive).run(duty.clone()));
}

async fn camera_report(site: Shared, headers: HeaderMap, body: String) -> Answer<()> {
    site.keys.verify(bearer(&headers), None, Right::Administer).map_err(unauthorized)?;
    let mut report: CameraReport =
        serde_json::from_str(&body).map_err(|why| invalid(why.to_string()))?;
    // A camera may go on dialling for months, and the owner has done with that call.
    report.rows.retain(|(name, _)| !site.keys.calls().get(name).is_some_and(|it| it.rules.deleted));
    site.event_parts.reporter.as_ref().ok_or(not_found("this is no relay"))?.pass_on(report);
    Ok(())
}

async fn event_object(
    site: Shared,
    headers: HeaderMap,
    Path((verb, path)): Path<(String, String)>,
) -> Answer<Json<serde_json::Value>> {
    site.keys.verify(bearer(&headers), None, Right::Administer).map_err(unauthorized)?;
    // The archive's client escapes dots, so no path leads out of the cluster's folder of events.
    Ok(Json(site.event_objects().answer(&verb, &path).await?))
}

/// Gives the metrics of the ingest of `serve`, to a token with the right `monitor`.
#[utoipa::path(get, path = "/api/metrics",
    responses((status = OK, body = String, content_type = "application/openmetrics-text"), Failure))]
async fn metrics(site: Shared, headers: HeaderMap) -> Answer<impl IntoResponse> {
    site.keys.verify(bearer(&headers), None, Right::Monitor).map_err(unauthorized)?;
    let (ingest, _) = site.ingest.as_ref().ok_or(not_found("a relay's metrics are at /metrics"))?;
    Ok(([(CONTENT_TYPE, OPEN_METRICS)], ingest.status().metrics()))
}

async fn reports(site: Shared, headers: HeaderMap) -> Answer<Json<Vec<Report>>> {
    site.keys.verify(bearer(&headers), None, Right::Administer).map_err(unauthorized)?;
    Ok(Json(site.exports.reports()))
}

async fn changes(
    site: Shared,
    headers: HeaderMap,
    Query(cursor): Query<Cursor>,
) -> Answer<Json<ChangePage>> {
    site.keys.verify(bearer(&headers), None, Right::Administer).map_err(unauthorized)?;
    Ok(Json(site.directory.changes_after(cursor)))
}

async fn catalog_standing(site: Shared, headers: HeaderMap) -> Answer<Json<Standing>> {
    site.keys.verify(bearer(&headers), None, Right::Monitor).map_err(unauthorized)?;
    Ok(Json(standing(&site.directory.store).await?))
}

async fn handshake(
    site: Shared,
    headers: HeaderMap,
    Path((call, digest)): Path<(CallName, String)>,
) -> Answer<Json<bool>> {
    site.keys.verify(bearer(&headers), None, Right::Administer).map_err(unauthorized)?;
    Ok(Json(site.directory.remember_handshake(call, &digest)))
}
