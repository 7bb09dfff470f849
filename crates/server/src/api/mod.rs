//! The HTTP API behind the pages. `docs/guide/serving.md` describes it.

mod answer;
mod calls;
mod recordings;

use std::sync::Arc;

use axum::Router;
use axum::extract::Request;
use axum::http::header::{CACHE_CONTROL, CONTENT_TYPE};
use axum::http::{HeaderMap, HeaderValue};
use axum::middleware::{self, Next};
use axum::response::{IntoResponse, Response};
use axum::routing::{delete, get, post};
use panorelay_node::http::{OPEN_METRICS, bearer};
use panorelay_proto::access::Right;
use tower_http::services::ServeDir;

use self::answer::{Answer, Shared, unauthorized};
use crate::site::{OWNER_RIGHTS, Site};

pub fn routes(site: Arc<Site>) -> Router {
    let downloads = ServeDir::new(site.exports.folder()).append_index_html_on_directories(false);
    let downloads = Router::new()
        .fallback_service(downloads)
        .layer(middleware::from_fn_with_state(site.clone(), recordings::refuse_deleted));
    Router::new()
        .route("/api/calls", get(calls::list_calls).post(calls::create_call))
        .route("/api/calls/{name}", get(calls::show_call).delete(calls::delete_call))
        .route("/api/calls/{name}/end", post(calls::end_call))
        .route("/api/calls/{name}/close", post(calls::close_call))
        .route("/api/calls/{name}/open", post(calls::open_call))
        .route("/api/calls/{name}/replace-link", post(calls::replace_link))
        .route("/api/recordings", get(recordings::list_recordings))
        .route("/api/recordings/{name}/{id}", delete(recordings::delete_recording))
        .route("/api/recordings/{name}/{id}/export", post(recordings::export_recording))
        .route_layer(middleware::from_fn_with_state(site.clone(), require_owner))
        .route("/api/guide", get(calls::show_to_guide))
        .route("/api/guide/replace-link", post(calls::replace_link_for_guide))
        .route("/api/guide/close", post(calls::close_for_guide))
        .route("/api/guide/open", post(calls::open_for_guide))
        .route("/api/viewer/{name}", get(calls::show_to_viewer))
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

async fn metrics(site: Shared, headers: HeaderMap) -> Answer<impl IntoResponse> {
    site.keys.verify(bearer(&headers), None, Right::Monitor).map_err(unauthorized)?;
    Ok(([(CONTENT_TYPE, OPEN_METRICS)], site.ingest.status().metrics()))
}
