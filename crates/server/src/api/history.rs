//! The requests about what has happened in a call's visits.

use std::io;
use std::sync::Arc;

use axum::Json;
use axum::extract::{Path, Query};
use panorelay_control::visit::{PageBuilder, Selection, Visit, VisitPage, Visits};
use panorelay_proto::call::CallName;
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::answer::{Answer, Failure, Shared, check_limit, check_range, not_found};
use super::owner::{Named, Owner};
use crate::events::{self, Class, Event};
use crate::site::Site;

/// Each has up to six hours of minutes.
const MAX_VIEWERS: usize = 100;

pub fn routes() -> OpenApiRouter<Arc<Site>> {
    OpenApiRouter::new().routes(routes!(list_visits)).routes(routes!(show_visit))
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
struct VisitsQuery {
    /// How many, up to 1,000. The default is 100.
    #[param(minimum = 1, maximum = 1000)]
    limit: Option<usize>,
    /// The `next` of the page before.
    after: Option<u64>,
}

#[derive(Serialize, ToSchema)]
struct VisitList {
    /// Newest first.
    visits: Vec<Visit>,
    /// Whether earlier ones may have expired, or any been lost.
    may_be_short: bool,
    /// Null on the last page.
    next: Option<u64>,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Path)]
struct VisitPath {
    /// The call's name.
    #[param(value_type = String, pattern = "^[A-Za-z0-9][A-Za-z0-9_-]{0,63}$")]
    name: CallName,
    /// Any time in the visit, such as its `began_ms` or its recording's.
    time_ms: u64,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
struct VisitQuery {
    /// Only the minutes from this time on.
    from_ms: Option<u64>,
    /// How many viewers, up to 100. The default is 50.
    #[param(minimum = 1, maximum = 100)]
    limit: Option<usize>,
    /// The `next` of the page before.
    after: Option<u64>,
    /// Only the viewers with this `id`, or with this text in their `name` or `viewer`.
    search: Option<String>,
}

/// Lists the stretches in which a call was live, whether or not they were recorded, also after its deletion.
#[utoipa::path(get, path = "/api/visits/{name}", params(Named, VisitsQuery),
    responses((status = OK, body = VisitList), Failure))]
async fn list_visits(
    site: Shared,
    owner: Owner,
    Path(Named { name }): Path<Named>,
    Query(query): Query<VisitsQuery>,
) -> Answer<Json<VisitList>> {
    owner.check(&name)?;
    check_limit(query.limit)?;
    let (Visits(mut visits), may_be_short) = read_visits(&site, &name).await?;
    visits.retain(|it| query.after.is_none_or(|after| it.began_ms < after));
    visits.sort_by_key(|it| std::cmp::Reverse(it.began_ms));
    let limit = query.limit.unwrap_or(100);
    let next = (visits.len() > limit).then(|| visits[limit - 1].began_ms);
    visits.truncate(limit);
    Ok(Json(VisitList { visits, may_be_short, next }))
}

/// Says who came to a visit, how its picture was by the minute, and what made that bad.
#[utoipa::path(get, path = "/api/visits/{name}/{time_ms}", params(VisitPath, VisitQuery),
    responses((status = OK, body = VisitPage), Failure))]
async fn show_visit(
    site: Shared,
    owner: Owner,
    Path(VisitPath { name, time_ms }): Path<VisitPath>,
    Query(VisitQuery { from_ms, limit, after, search }): Query<VisitQuery>,
) -> Answer<Json<VisitPage>> {
    owner.check(&name)?;
    check_range("limit", limit, 1..=MAX_VIEWERS)?;
    let (visits, _) = read_visits(&site, &name).await?;
    let unknown = || not_found("the call had no visit at that time, or its events have expired");
    let visit = visits.at(time_ms).ok_or_else(unknown)?.clone();
    let (first, last) = (visit.ids.0.clone(), visit.last_id().map(String::from));
    let classes = &[Class::Run, Class::Other, Class::Minute];
    let query = events::Query { classes, ..events::Query::events(Some(name)) };
    let mut reader = site.events().read(query, &first).await?;
    let (from_ms, limit, search) =
        (from_ms.unwrap_or(0), limit.unwrap_or(50), search.unwrap_or_default());
    let mut page = PageBuilder::new(visit, Selection { from_ms, after, limit, search });
    let is_in_visit = |id: &str| last.as_deref().is_none_or(|last| id <= last);
    while is_in_visit(&reader.through)
        && let Some(events) = reader.next().await?
    {
        events.into_iter().filter(|it: &Event| is_in_visit(&it.id)).for_each(|it| page.add(it));
    }
    Ok(Json(page.finish(reader.may_be_short() || reader.may_lack_minutes())))
}

/// All of a call's visits, and whether any may be missing.
async fn read_visits(site: &Site, name: &CallName) -> io::Result<(Visits, bool)> {
    let query =
        events::Query { classes: Class::OF_RUNS, ..events::Query::events(Some(name.clone())) };
    let (mut reader, mut visits) = (site.events().read(query, "").await?, Visits::default());
    while let Some(events) = reader.next().await? {
        events.iter().for_each(|event| visits.add(event));
    }
    if visits.0.is_empty() && reader.may_be_short() {
        let classes = &[Class::Other, Class::Minute];
        let query = events::Query { classes, ..events::Query::events(Some(name.clone())) };
        let mut others = site.events().read(query, "").await?;
        while visits.0.is_empty()
            && let Some(events) = others.next().await?
        {
            events.iter().for_each(|event| visits.add_if_none(event));
        }
    }
    Ok((visits, reader.may_be_short()))
}
