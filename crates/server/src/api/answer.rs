//! What every handler is given, and how it fails.

use std::collections::BTreeMap;
use std::fmt::Display;
use std::io;
use std::ops::RangeInclusive;
use std::sync::Arc;

use axum::Json;
use axum::extract::State;
use axum::http::header::{CACHE_CONTROL, CONTENT_TYPE};
use axum::http::{HeaderValue, StatusCode};
use axum::response::{IntoResponse, Response};
use serde::Serialize;
use utoipa::openapi::{self, Content, Ref, RefOr, ResponseBuilder};
use utoipa::{IntoResponses, ToSchema};

use crate::site::Site;

/// The largest body of a request, or of an error.
pub const MAX_BODY_BYTES: usize = 16 << 10;

pub type Shared = State<Arc<Site>>;
pub type Answer<T = StatusCode> = Result<T, Failure>;

/// An error, which is answered as `{"error": "..."}`.
pub struct Failure(pub StatusCode, pub String);

#[derive(Serialize, ToSchema)]
#[schema(as = Error)]
pub struct ErrorBody {
    /// The cause, for people. It names any field that is at fault.
    error: String,
}

impl IntoResponse for Failure {
    fn into_response(self) -> Response {
        (self.0, Json(ErrorBody { error: self.1 })).into_response()
    }
}

impl IntoResponses for Failure {
    fn responses() -> BTreeMap<String, RefOr<openapi::Response>> {
        let kinds = [
            ("4XX", "The request is wrong, or not allowed."),
            ("503", "The request may have taken effect. Send it again, to any relay."),
        ];
        let describe = |(status, text): (&str, &str)| {
            let content = Content::new(Some(Ref::from_schema_name(ErrorBody::name())));
            let response =
                ResponseBuilder::new().description(text).content("application/json", content);
            (status.into(), response.build().into())
        };
        kinds.map(describe).into()
    }
}

impl From<io::Error> for Failure {
    fn from(error: io::Error) -> Self {
        Self(StatusCode::SERVICE_UNAVAILABLE, error.to_string())
    }
}

pub fn unauthorized(why: impl Into<String>) -> Failure {
    Failure(StatusCode::UNAUTHORIZED, why.into())
}

pub fn forbidden(why: &str) -> Failure {
    Failure(StatusCode::FORBIDDEN, why.into())
}

pub fn not_found(why: &str) -> Failure {
    Failure(StatusCode::NOT_FOUND, why.into())
}

pub fn no_recording() -> Failure {
    not_found("there is no such recording")
}

/// The answer for a recording that a listing lacks, which may be in `doubt`.
pub fn unlisted(doubt: Option<String>) -> Failure {
    let hidden = |why| io::Error::other(format!("it is not listed, but {why}")).into();
    doubt.map_or_else(no_recording, hidden)
}

pub fn conflict(why: impl Into<String>) -> Failure {
    Failure(StatusCode::CONFLICT, why.into())
}

pub fn invalid(why: impl Into<String>) -> Failure {
    Failure(StatusCode::UNPROCESSABLE_ENTITY, why.into())
}

/// Refuses a field that is given and is out of its range.
pub fn check_range<T: PartialOrd + Display>(
    field: &str,
    value: Option<T>,
    range: RangeInclusive<T>,
) -> Answer<()> {
    let why = || invalid(format!("{field} is {} to {}", range.start(), range.end()));
    value.is_none_or(|it| range.contains(&it)).then_some(()).ok_or_else(why)
}

/// Refuses a page's `limit` that is out of range.
pub fn check_limit(limit: Option<usize>) -> Answer<()> {
    check_range("limit", limit, 1..=panorelay_store::MAX_LIST)
}

/// Forbids caching, and gives the router's and the extractors' own errors the API's form.
pub async fn finish(mut response: Response) -> Response {
    let status = response.status();
    let is_json = response.headers().get(CONTENT_TYPE).is_some_and(|it| it == "application/json");
    if status.is_client_error() && !is_json && status != StatusCode::RANGE_NOT_SATISFIABLE {
        let body = axum::body::to_bytes(response.into_body(), MAX_BODY_BYTES).await;
        let why = body.ok().filter(|it| !it.is_empty());
        let why = why.map_or(status.to_string(), |it| String::from_utf8_lossy(&it).into());
        response = Failure(status, why).into_response();
    }
    response.headers_mut().insert(CACHE_CONTROL, HeaderValue::from_static("no-store"));
    response
}
