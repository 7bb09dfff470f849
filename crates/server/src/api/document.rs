//! The OpenAPI document, beyond what the handlers say of themselves.

use axum::http::StatusCode;
use serde_json::{Map, Value, json};
use utoipa::OpenApi;
use utoipa::openapi::security::{Http, HttpAuthScheme, SecurityScheme};

use super::answer::ErrorBody;

#[derive(OpenApi)]
#[openapi(
    info(title = "panorelay", description = "Calls, their participants and their recordings."),
    components(schemas(ErrorBody)),
    security(("token" = []))
)]
pub struct Document;

/// Adds the kind of token, the webhook, and the description that OpenAPI requires of every response. It also
/// restates what common generators of clients would get wrong.
pub fn complete(mut document: utoipa::openapi::OpenApi) -> Value {
    let scheme = SecurityScheme::Http(Http::new(HttpAuthScheme::Bearer));
    document.components.get_or_insert_default().add_security_scheme("token", scheme);
    let mut document = json!(document);
    let operations = members(&mut document["paths"]).flat_map(|(_, path)| members(path));
    let responses = operations.filter_map(|(_, it)| it.get_mut("responses")).flat_map(members);
    for (status, response) in responses {
        describe_bytes(response);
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
    let schemas = &mut document["components"]["schemas"];
    name_events(schemas);
    members(schemas).for_each(|(_, schema)| describe_defaults(schema));
    document["webhooks"] = json!({ "events": { "post": webhook() } });
    document
}

/// Makes `Event` a union of named schemas, such as `CallEndedEvent`, each with the fields that all events have.
/// Generators cannot add common fields to a union.
fn name_events(schemas: &mut Value) {
    let common = schemas["Event"]["allOf"][1].take();
    let kinds = schemas.as_object_mut().and_then(|all| all.remove("EventKind")).unwrap_or_default();
    let mut mapping = Map::new();
    for kind in kinds["oneOf"].as_array().into_iter().flatten() {
        // A kind that flattens a structure has its tag in the last part.
        let parts = kind["allOf"].as_array().map_or(std::slice::from_ref(kind), Vec::as_slice);
        let tags = parts.iter().filter_map(|part| part["properties"]["type"]["enum"][0].as_str());
        for tag in tags {
            let words = tag.split(['.', '_']).map(|word| word[..1].to_uppercase() + &word[1..]);
            let name = words.collect::<String>() + "Event";
            let all = Vec::from_iter(parts.iter().chain([&common]));
            schemas[&name] = json!({ "allOf": all });
            mapping.insert(tag.into(), format!("#/components/schemas/{name}").into());
        }
    }
    let members = Vec::from_iter(mapping.values().map(|path| json!({ "$ref": path })));
    let discriminator = json!({ "propertyName": "type", "mapping": mapping });
    schemas["Event"] = json!({ "oneOf": members, "discriminator": discriminator });
}

/// Moves each field's default into its description, since generated types require a field that has one.
fn describe_defaults(schema: &mut Value) {
    for (_, field) in schema.get_mut("properties").into_iter().flat_map(members) {
        let default = field.as_object_mut().and_then(|field| field.remove("default"));
        if let Some(default) = default.filter(|it| !it.is_null()) {
            let text = field["description"].as_str().unwrap_or_default();
            field["description"] = format!("{text} The default is {default}.").trim().into();
        }
    }
}

/// Moves a type of content that is neither JSON nor text into the response's description. Generators leave out a
/// response that has one, and give the bytes of one that has none.
fn describe_bytes(response: &mut Value) {
    let types = response.get("content").and_then(Value::as_object).into_iter().flat_map(Map::keys);
    let mut others = types.filter(|it| *it != "application/json" && !it.starts_with("text/"));
    if let Some(other) = others.next() {
        *response = json!({ "description": format!("The body is `{other}`.") });
    }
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
