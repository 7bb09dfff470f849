//! Writing to those who are in a call, and reading what they have written.

use std::sync::Arc;

use axum::Json;
use axum::extract::Query;
use axum::http::StatusCode;
use panorelay_proto::post::{Content, Draft, Post, PostRefusal, Readers, plain_name};
use panorelay_proto::room::{ParticipantId, Turn};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::answer::{Answer, Failure, conflict, invalid};
use super::owner::{IdempotencyKey, Named, Target};
use crate::messages::{Gathered, gather, post};
use crate::rooms;
use crate::site::Site;

pub fn routes() -> OpenApiRouter<Arc<Site>> {
    OpenApiRouter::new().routes(routes!(list_messages, send_message))
}

/// Who reads a message.
#[derive(Clone, Copy, Default, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
enum To {
    #[default]
    Everyone,
    Guide,
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct NewMessage {
    /// Plain text.
    #[schema(min_length = 1, max_length = 500)]
    text: String,
    /// By default `everyone`.
    to: Option<To>,
    /// Whom it is shown to be from. It is cut to 32 characters.
    name: Option<String>,
    /// If it shows a question to everyone: the name of who asked that.
    asker: Option<String>,
}

#[derive(Serialize, ToSchema)]
struct Message {
    id: String,
    /// The number of its sender's seat, or null if it was sent by the API.
    from: Option<u64>,
    /// What its sender calls itself.
    name: String,
    to: To,
    text: String,
    /// The name of who asked it, if a guide or the API has shown a question to everyone.
    asker: Option<String>,
    /// About when it was sent, in milliseconds since 1970.
    at_ms: u64,
}

impl Message {
    fn of(Post { from, turn: Turn(page, number), at_ms, content }: Post) -> Option<Self> {
        let Content::Message { name, draft: Draft { text, to, asker }, .. } = content else {
            return None;
        };
        Some(Self {
            id: format!("{:x}-{page:x}-{number}", from.0),
            from: (from != ParticipantId::OWNER).then_some(from.0),
            name,
            to: if to == Readers::Guide { To::Guide } else { To::Everyone },
            text,
            asker,
            at_ms,
        })
    }
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
struct MessageQuery {
    /// Only those whose `at_ms` is this or later. One may come up to a few seconds after its date.
    from_ms: Option<u64>,
    /// Whether to list what is within reach, although silent relays may have more.
    #[serde(default)]
    partial: bool,
}

#[derive(Serialize, ToSchema)]
struct MessageList {
    /// Each sender's are in its order.
    messages: Vec<Message>,
}

impl From<PostRefusal> for Failure {
    fn from(refusal: PostRefusal) -> Self {
        match refusal {
            PostRefusal::Busy | PostRefusal::TooFast => {
                Self(StatusCode::TOO_MANY_REQUESTS, refusal.to_string())
            }
            PostRefusal::NotLive => conflict(refusal.to_string()),
            _ => invalid(format!("text: {refusal}")),
        }
    }
}

/// Sends a message to those who are in a call. It answers once two relays have it.
#[utoipa::path(post, path = "/api/calls/{name}/messages", params(Named, IdempotencyKey),
    request_body = NewMessage, responses((status = CREATED, body = Message), Failure))]
async fn send_message(
    target: Target,
    Json(NewMessage { text, to, name, asker }): Json<NewMessage>,
) -> Answer<(StatusCode, Json<Message>)> {
    let to = if matches!(to, Some(To::Guide)) { Readers::Guide } else { Readers::Everyone };
    let draft = Draft { text, to, asker }.tidy()?;
    let name = plain_name(&name.unwrap_or_default());
    let request = target.request().map_or_else(|| fastrand::u128(..).to_string(), Into::into);
    let written = Some((&*request, Content::Message { name, leads: true, draft }));
    let mut sent = post(&target.site.cluster, &target.name, written).await??;
    let message = sent.pop().and_then(Message::of).ok_or(conflict("it is no message"))?;
    Ok((StatusCode::CREATED, Json(message)))
}

/// Lists the messages of a call's last ten minutes, questions to the guide included.
#[utoipa::path(get, path = "/api/calls/{name}/messages", params(Named, MessageQuery),
    responses((status = OK, body = MessageList), Failure))]
async fn list_messages(
    Target { site, name, .. }: Target,
    Query(MessageQuery { from_ms, partial }): Query<MessageQuery>,
) -> Answer<Json<MessageList>> {
    let run = rooms::read_one(&site.directory, &name).await?.run();
    let Gathered { messages, may_be_short } = gather(&site.cluster, &name, run).await;
    if may_be_short && !partial {
        let why = "relays that do not answer may have messages that no other has \
                   (`?partial=true` lists the rest)";
        return Err(std::io::Error::other(why).into());
    }
    if messages.is_empty() {
        // That fails if the call is not live.
        post(&site.cluster, &name, None).await??;
    }
    let recent = messages.into_iter().filter(|it| Some(it.at_ms) >= from_ms);
    Ok(Json(MessageList { messages: recent.filter_map(Message::of).collect() }))
}
