//! What every handler is given, and how it fails.

use std::io;
use std::sync::Arc;

use axum::Json;
use axum::extract::State;
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use serde_json::{Value, json};

use crate::site::Site;

pub type Shared = State<Arc<Site>>;
pub type Answer<T = Json<Value>> = Result<T, Failure>;

/// An error, which is answered as `{"error": "..."}`.
pub struct Failure(pub StatusCode, pub String);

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

pub fn unauthorized(why: impl Into<String>) -> Failure {
    Failure(StatusCode::UNAUTHORIZED, why.into())
}
