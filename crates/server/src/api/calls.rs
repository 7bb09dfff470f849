//! Making, listing, changing and deleting calls.

use std::cmp::Reverse;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use axum::Json;
use axum::extract::Query;
use axum::http::StatusCode;
use panorelay_node::keys::{Keys, Scope, signed_part};
use panorelay_proto::access::{Authority, BUDGETS_MBPS, Right};
use panorelay_proto::call::CallName;
use serde::{Deserialize, Deserializer, Serialize};
use utoipa::{IntoParams, ToSchema};
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::answer::{Answer, Failure, Shared, check_limit, check_range, conflict, invalid};
use super::description::{Description, describe, describe_one};
use super::owner::{IdempotencyKey, Named, Owner, Target};
use crate::directory::Directory;
use crate::site::Site;
use panorelay_control::{Call, CameraProjection};

const DAY_S: u64 = 86_400;
/// How long a new call waits to hear whether the archive has recordings under its name.
const ARCHIVE_WAIT: Duration = Duration::from_secs(2);
const MAX_TITLE_CHARS: usize = 100;
const WIDTHS: RangeInclusive<u16> = 768..=16384;
const ZERO_WIDTH: [char; 5] = ['\u{200b}', '\u{200c}', '\u{200d}', '\u{2060}', '\u{feff}'];
/// The longest that anything is valid or kept for: ten years.
pub const MAX_LIFE_S: u64 = 3650 * DAY_S;

pub fn routes() -> OpenApiRouter<Arc<Site>> {
    OpenApiRouter::new().routes(routes!(list_calls, create_call)).routes(routes!(
        show_call,
        change_call,
        delete_call
    ))
}

#[derive(Deserialize, Serialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
struct NewCall {
    /// Without one, it is made from the title, after the token's prefix.
    #[schema(value_type = Option<String>, pattern = "^[A-Za-z0-9][A-Za-z0-9_-]{0,63}$")]
    name: Option<CallName>,
    #[schema(min_length = 1, max_length = 100)]
    title: String,
    // Gains a recording. Off because nobody should be recorded unasked, and for its cost, which is
    // at `Args::record` in the cli crate's publish/args.rs. Turn it on for a call that is to be
    // kept. See journal/archive.md.
    record: bool,
    /// How long the stream key and the links work.
    #[schema(minimum = 1, maximum = 3650)]
    valid_days: u64,
    /// The most viewers at a time. A guide always gets in.
    #[schema(minimum = 1)]
    max_viewers: Option<u32>,
    /// The most that each viewer is sent, as a mean over any 10 s.
    #[schema(minimum = 0.1, maximum = 1000)]
    max_mbps: Option<f64>,
    /// The most pixels around the horizon. A wider picture is scaled down, in the recording too.
    #[schema(minimum = 768, maximum = 16384)]
    width: Option<u16>,
    /// What pictures are that do not say, such as a Theta's of 16:9. Without it, only those of 2:1 are taken.
    projection: Option<CameraProjection>,
    /// Whether a second ingest decodes the stream, to take over from its tiler at once. Null means if it is large.
    standby: Option<bool>,
    /// How long after its end a recording is deleted.
    #[schema(minimum = 1, maximum = 315360000)]
    keep_s: Option<u64>,
}

impl Default for NewCall {
    fn default() -> Self {
        let (name, max_viewers, max_mbps, width, keep_s) = Default::default();
        Self {
            name,
            title: "Call".into(),
            record: false,
            valid_days: 365,
            max_viewers,
            max_mbps,
            width,
            projection: None,
            standby: None,
            keep_s,
        }
    }
}

/// What is left out stays, and null removes a limit.
#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct CallChange {
    #[schema(min_length = 1, max_length = 100)]
    title: Option<String>,
    /// A lower limit puts nobody out.
    #[serde(default, deserialize_with = "given")]
    #[schema(value_type = Option<u32>, minimum = 1)]
    max_viewers: Option<Option<u32>>,
    /// It holds at once, also for those who are watching.
    #[serde(default, deserialize_with = "given")]
    #[schema(value_type = Option<f64>, minimum = 0.1, maximum = 1000)]
    max_mbps: Option<Option<f64>>,
    /// It holds from the camera's next connection.
    #[serde(default, deserialize_with = "given")]
    #[schema(value_type = Option<u16>, minimum = 768, maximum = 16384)]
    width: Option<Option<u16>>,
    /// So does this.
    #[serde(default, deserialize_with = "given")]
    #[schema(value_type = Option<CameraProjection>)]
    projection: Option<Option<CameraProjection>>,
    /// It holds at once. Null means if the call is large.
    #[serde(default, deserialize_with = "given")]
    #[schema(value_type = Option<bool>)]
    standby: Option<Option<bool>>,
    #[serde(default, deserialize_with = "given")]
    #[schema(value_type = Option<u64>, minimum = 1, maximum = 315360000)]
    keep_s: Option<Option<u64>>,
}

fn given<'de, T: Deserialize<'de>, D: Deserializer<'de>>(from: D) -> Result<Option<T>, D::Error> {
    T::deserialize(from).map(Some)
}

impl CallChange {
    fn check(&self) -> Answer<()> {
        let is_blank = |it: char| it.is_whitespace() || it.is_control() || ZERO_WIDTH.contains(&it);
        match &self.title {
            Some(title) if title.chars().all(is_blank) => {
                return Err(invalid("a call needs a title that is more than spaces"));
            }
            Some(title) if title.trim().chars().count() > MAX_TITLE_CHARS => {
                return Err(invalid(format!("a title has at most {MAX_TITLE_CHARS} characters")));
            }
            Some(title) if title.trim().contains(char::is_control) => {
                return Err(invalid("a title is one line, without control characters"));
            }
            _ => {}
        }
        check_range("max_viewers", self.max_viewers.flatten(), 1..=u32::MAX)?;
        check_range("max_mbps", self.max_mbps.flatten(), BUDGETS_MBPS)?;
        check_range("width", self.width.flatten(), WIDTHS)?;
        check_range("keep_s", self.keep_s.flatten(), 1..=MAX_LIFE_S)
    }

    fn apply(&self, call: &mut Call) {
        call.title = self.title.as_deref().map_or(&*call.title, str::trim).into();
        call.rules.max_viewers = self.max_viewers.unwrap_or(call.rules.max_viewers);
        let max_kbps = self.max_mbps.map(|it| it.map(|mbps| (mbps * 1000.0).round() as u32));
        call.rules.max_kbps = max_kbps.unwrap_or(call.rules.max_kbps);
        call.width = self.width.unwrap_or(call.width);
        call.projection = self.projection.unwrap_or(call.projection);
        call.standby = self.standby.unwrap_or(call.standby);
        call.keep_s = self.keep_s.unwrap_or(call.keep_s);
    }
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
struct CallQuery {
    /// The most calls in the answer, up to 1,000. Without it, all are listed.
    #[param(minimum = 1, maximum = 1000)]
    limit: Option<usize>,
    /// The `next` of the page before.
    #[param(value_type = Option<String>)]
    after: Option<CallName>,
}

#[derive(Serialize, ToSchema)]
struct CallPage {
    calls: Vec<Description>,
    /// Null on the last page.
    #[schema(value_type = Option<String>)]
    next: Option<CallName>,
}

/// Lists the calls that the token is for, newest first.
#[utoipa::path(get, path = "/api/calls", params(CallQuery), responses((status = OK, body = CallPage), Failure))]
async fn list_calls(
    site: Shared,
    owner: Owner,
    Query(CallQuery { limit, after }): Query<CallQuery>,
) -> Answer<Json<CallPage>> {
    check_limit(limit)?;
    site.directory.sync().await?;
    let place = |name: CallName| {
        let call = site.directory.cached(&name).filter(|_| owner.check(&name).is_ok());
        call.map(|it| (Reverse(it.created()), name))
            .ok_or(invalid("after is not the next of a page"))
    };
    let after = after.map(place).transpose()?;
    let all = site.directory.within(&owner.scope).into_iter().filter(|it| owner.owns(&it.0));
    let mut places: Vec<_> = all.map(|(name, created)| (Reverse(created), name)).collect();
    places.retain(|place| Some(place) > after.as_ref());
    let limit = limit.filter(|&limit| limit < places.len());
    if let Some(limit) = limit {
        places.select_nth_unstable(limit);
        places.truncate(limit);
    }
    places.sort_unstable();
    let names: Vec<_> = places.into_iter().map(|(_, name)| name).collect();
    let next = limit.and(names.last().cloned());
    Ok(Json(CallPage { calls: describe(&site, &names).await?, next }))
}

/// Makes a call.
#[utoipa::path(post, path = "/api/calls", params(IdempotencyKey), request_body = NewCall,
    responses((status = CREATED, body = Description), Failure))]
async fn create_call(
    site: Shared,
    owner: Owner,
    Json(new): Json<NewCall>,
) -> Answer<(StatusCode, Json<Description>)> {
    let NewCall {
        name,
        title,
        record,
        valid_days,
        max_viewers,
        max_mbps,
        width,
        projection,
        standby,
        keep_s,
    } = new;
    let request = owner.request.clone().unwrap_or_else(|| format!("{:.20}", Keys::generate()));
    let names = match (name, &owner.scope) {
        (Some(name), _) => owner.check(&name).map(|()| vec![name])?,
        (None, Scope::Call(name)) => vec![name.clone()],
        (None, scope) => panorelay_control::names(scope.prefix(), &title, &request),
    };
    let settings = CallChange {
        title: Some(title),
        max_viewers: Some(max_viewers),
        max_mbps: Some(max_mbps),
        width: Some(width),
        projection: Some(projection),
        standby: Some(standby),
        keep_s: Some(keep_s),
    };
    settings.check()?;
    check_range("valid_days", Some(valid_days), 1..=MAX_LIFE_S / DAY_S)?;
    let created = site.keys.now();
    let created_s = created.secs();
    let expires_s = created_s + valid_days * DAY_S;
    let make = |name: &CallName| {
        let [viewer_token, guide_token] = [Right::Speak, Right::Guide]
            .map(|right| signed_part(&site.keys.issue_link(name, right, expires_s)).into());
        // A key from `panorelay token` has no salt, and is good too until the key is replaced.
        let salts = vec![fastrand::u64(1..), 0];
        let mut call = Call {
            record,
            created_s,
            created_ms: Some(created),
            expires_s,
            viewer_token,
            guide_token,
            salts,
            ..Call::default()
        };
        settings.apply(&mut call);
        call
    };
    let names = without_archived(&site.directory, names, |name| is_archived(&site, name)).await?;
    let name = site.directory.create(names, make, &request).await?;
    let name = name.ok_or(conflict("that name is taken, or was that of a deleted call"))?;
    Ok((StatusCode::CREATED, describe_one(&site, &name).await?))
}

/// Leaves out the first free names for as long as they have recordings.
async fn without_archived<F: Future<Output = bool>>(
    directory: &Directory,
    mut names: Vec<CallName>,
    is_archived: impl Fn(CallName) -> F,
) -> std::io::Result<Vec<CallName>> {
    while names.len() > 1
        && let Some(at) = names.iter().position(|it| directory.cached(it).is_none())
        && is_archived(names[at].clone()).await
    {
        // The same request may have made that call at another node, and this node's copy may be behind.
        if directory.read(&names[at]).await?.is_none() {
            names.remove(at);
        }
    }
    Ok(names)
}

/// Whether a name has recordings. The archive may have some that a catalog from a backup lacks. If it does not
/// answer in time, the catalog alone decides.
async fn is_archived(site: &Site, name: CallName) -> bool {
    let recordings = site.recordings();
    let list = tokio::task::spawn_blocking(move || recordings.of_call(&name));
    matches!(tokio::time::timeout(ARCHIVE_WAIT, list).await, Ok(Ok(Ok(found))) if !found.is_empty())
}

/// Describes a call.
#[utoipa::path(get, path = "/api/calls/{name}", params(Named), responses((status = OK, body = Description), Failure))]
async fn show_call(target: Target) -> Answer<Json<Description>> {
    describe_one(&target.site, &target.name).await
}

/// Changes a call's title or limits.
#[utoipa::path(patch, path = "/api/calls/{name}", params(Named, IdempotencyKey), request_body = CallChange,
    responses((status = OK, body = Description), Failure))]
async fn change_call(target: Target, Json(change): Json<CallChange>) -> Answer<Json<Description>> {
    change.check()?;
    target.commit(|call| change.apply(call)).await?;
    show_call(target).await
}

/// Cuts the camera off, puts the viewers out, and withdraws the key and the links. Recordings stay.
#[utoipa::path(delete, path = "/api/calls/{name}", params(Named, IdempotencyKey), responses((status = NO_CONTENT), Failure))]
async fn delete_call(target: Target) -> Answer {
    target.commit(|call| call.rules.deleted = true).await
}

#[cfg(test)]
mod tests {
    use panorelay_node::store::StoreClient;
    use panorelay_store::MemoryStore;

    use super::*;

    #[tokio::test]
    async fn a_request_whose_repeat_has_made_and_recorded_its_call_elsewhere_makes_no_second() {
        let contents = parking_lot::Mutex::new(MemoryStore::default());
        let store = StoreClient::simulated(move |ops| contents.lock().transact(&ops));
        let [behind, other] = [(); 2].map(|()| {
            let keys = Arc::new(Keys::parse(&Keys::generate()).unwrap());
            Directory::open(store.clone(), keys, None).unwrap()
        });
        let names = panorelay_control::names("", "Site", "a");
        let made = other.create(names.clone(), |_| Call::default(), "a").await.unwrap();
        let is_archived = |name| std::future::ready(Some(name) == made);
        let names = without_archived(&behind, names, is_archived).await.unwrap();
        assert_eq!(behind.create(names, |_| Call::default(), "a").await.unwrap(), made);
    }
}
