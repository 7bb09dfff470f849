//! The OpenAPI document, beyond what the handlers say of themselves.

use axum::http::StatusCode;
use serde_json::{Value, json};
use utoipa::OpenApi;
use utoipa::openapi::security::{Http, HttpAuthScheme, SecurityScheme};

#[derive(OpenApi)]
#[openapi(
    info(title = "panorelay", description = "Calls, their participants and their recordings."),
    security(("token" = []))
)]
pub struct Document;

/// Adds the kind of token, the webhook, and the description that OpenAPI requires of every response.
pub fn complete(mut document: utoipa::openapi::OpenApi) -> Value {
    let scheme = SecurityScheme::Http(Http::new(HttpAuthScheme::Bearer));
    document.components.get_or_insert_default().add_security_scheme("token", scheme);
    let mut document = json!(document);
    let operations = members(&mut document["paths"]).flat_map(|(_, path)| members(path));
    let responses = operations.filter_map(|(_, it)| it.get_mut("responses")).flat_map(members);
    for (status, response) in responses {
        if response["description"].as_str().is_none_or(str::is_empty) {
            let status = status.parse::<StatusCode>().ok();
            response["description"] = status.and_then(|it| it.canonical_reason()).into();
        }
    }
    // Minutes are stored as events are, and are never listed or posted.
    let schemas = &mut document["components"]["schemas"];
    if let Some(kinds) = schemas["EventKind"]["oneOf"].as_array_mut() {
        kinds.retain(|kind| !kind.to_string().contains("#/components/schemas/Minute"));
    }
    schemas.as_object_mut().map(|all| all.remove("Minute"));
    document["webhooks"] = json!({ "events": { "post": webhook() } });
    document
}

fn members(object: &mut Value) -> impl Iterator<Item = (&String, &mut Value)> {
    object.as_object_mut().into_iter().flatten()
}

fn webhook() -> Value {
    let events = json!({ "type": "array", "items": { "$ref": "#/components/schemas/Event" } });
    let body =
        json!({ "type": "object", "required": ["events"], "properties": { "events": events } });
    json!({
        "operationId": "receive_events",
        "summary": "Brings events to the URL of `--webhook`, signed as Standard Webhooks specifies.",
        "security": [],
        "requestBody": { "required": true, "content": { "application/json": { "schema": body } } },
        "responses": { "2XX": { "description": "They are taken. After any other answer they come again." } },
    })
}
