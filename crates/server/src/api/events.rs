//! The request for events.

use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::Json;
use axum::extract::Query;
use panorelay_node::keys::Scope;
use panorelay_proto::call::CallName;
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::answer::{Answer, Failure, Shared, check_limit, invalid};
use super::owner::Owner;
use crate::events::{self, Event};
use crate::site::Site;

/// A page searches for no longer than about this, and may then be empty.
const SEARCH_TIME: Duration = Duration::from_secs(3);

pub fn routes() -> OpenApiRouter<Arc<Site>> {
    OpenApiRouter::new().routes(routes!(list_events))
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
struct EventQuery {
    /// Only this call's.
    #[param(value_type = Option<String>, pattern = "^[A-Za-z0-9][A-Za-z0-9_-]{0,63}$")]
    call: Option<CallName>,
    /// How many events a page looks at, up to 1,000. The default is 100.
    #[param(minimum = 1, maximum = 1000)]
    limit: Option<usize>,
    /// An event's `id`, or the `next` of the page before.
    after: Option<String>,
    /// Only those whose `time_ms` is this or later.
    from_ms: Option<u64>,
    /// Only those whose `time_ms` is earlier than this.
    to_ms: Option<u64>,
}

#[derive(Serialize, ToSchema)]
struct EventPage {
    /// Oldest first.
    events: Vec<Event>,
    /// Whether any event of any call that followed `after` and `from_ms` has expired or been lost.
    may_be_short: bool,
    /// Null once a page has found nothing more. Others may be empty too, if their events are of other
    /// customers or times.
    next: Option<String>,
}

/// Lists what has happened, with what each call and each participant has used.
#[utoipa::path(get, path = "/api/events", params(EventQuery),
    responses((status = OK, body = EventPage), Failure))]
async fn list_events(
    site: Shared,
    owner: Owner,
    Query(query): Query<EventQuery>,
) -> Answer<Json<EventPage>> {
    check_limit(query.limit)?;
    query.call.iter().try_for_each(|name| owner.check(name))?;
    let (from_ms, to_ms) = (query.from_ms.unwrap_or(0), query.to_ms.unwrap_or(u64::MAX));
    if from_ms > to_ms {
        return Err(invalid("from_ms is later than to_ms"));
    }
    let after = query.after.unwrap_or_default();
    if !after.is_empty() && !after.parse().is_ok_and(|number| Event::id_of(number) == after) {
        return Err(invalid("after is not the id of an event"));
    }
    let call = if let Scope::Call(name) = &owner.scope { Some(name) } else { query.call.as_ref() };
    let wanted = events::Query { from_ms, to_ms, ..events::Query::events(call.cloned()) };
    let (mut reader, began) = (site.events().read(wanted, &after).await?, Instant::now());
    let is_late = || began.elapsed() > SEARCH_TIME;
    let mut events = reader.page(query.limit.unwrap_or(100), is_late).await?;
    let last = events.last().map(|event| event.id.clone());
    let next = if reader.is_done() { last } else { Some(reader.through.clone()) };
    let may_be_short = reader.may_be_short();
    events.retain(|event| owner.owns(&event.call));
    Ok(Json(EventPage { events, may_be_short, next }))
}
