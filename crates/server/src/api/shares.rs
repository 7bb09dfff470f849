//! Links that play one recording, and nothing else.

use std::sync::Arc;

use axum::Json;
use axum::body::Bytes;
use axum::extract::Path;
use axum::http::StatusCode;
use panorelay_node::keys::signed_part;
use panorelay_proto::access::{Authority, Right, Withdrawal};
use panorelay_proto::call::CallName;
use panorelay_proto::decisions::MAX_RULED;
use panorelay_proto::unit::TakeId;
use serde::{Deserialize, Serialize};
use tokio::task::block_in_place;
use utoipa::{IntoParams, ToSchema};
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::answer::{Answer, Failure, Shared, check_range, conflict, not_found, unlisted};
use super::calls::MAX_LIFE_S;
use super::owner::{IdempotencyKey, Owner};
use crate::recordings::Recording;
use crate::site::Site;
use panorelay_control::{Call, MAX_SHARES, Share};

/// How long a link works, unless another time is asked for.
const USUAL_LIFE_S: u64 = 30 * 86_400;
/// How long a link in a listing works, at most.
pub const DERIVED_LIFE_S: u64 = 86_400;
/// The id that revokes all those of a call. With a hyphen and a number, it is the id of one series of them.
const DERIVED_ID: &str = "reports";

pub fn routes() -> OpenApiRouter<Arc<Site>> {
    OpenApiRouter::new().routes(routes!(share_recording)).routes(routes!(revoke_share))
}

/// The recording that a path names.
#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Path)]
pub struct RecordingPath {
    /// The call's name.
    #[param(value_type = String, pattern = "^[A-Za-z0-9][A-Za-z0-9_-]{0,63}$")]
    pub name: CallName,
    /// The recording's `id`.
    pub id: u64,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Path)]
struct SharePath {
    /// The link's `id`, or `reports` for every note's `link` and every `watch_link` of the call so far.
    share: String,
}

#[derive(Default, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct NewShare {
    /// For how long it works, by default 30 days. Playing stops then.
    #[schema(minimum = 1, maximum = 315360000)]
    valid_s: Option<u64>,
    /// Whether its bearers may add notes. They can read the recording's notes in any case.
    #[serde(default)]
    write_notes: bool,
}

#[derive(Serialize, ToSchema)]
struct SharedLink {
    id: String,
    /// The page that plays the recording.
    link: String,
    /// What that link bears, for a player on your own page.
    token: String,
    /// When it stops working, in seconds since 1970.
    expires_s: u64,
    /// Whether the recording has since gained takes, which this link does not play.
    partial: bool,
    /// Whether it stands for the links in listings of the call's notes. Revoking it revokes all those, and every `watch_link`.
    of_reports: bool,
}

/// The links that play one recording.
#[derive(Serialize, ToSchema)]
pub struct ReplayLinks {
    /// A new link for whoever asks, which works for a day, unless their token expires or is revoked first.
    watch_link: String,
    /// The shared links that still work, oldest first.
    shares: Vec<SharedLink>,
}

impl SharedLink {
    fn of(site: &Site, recording: &Recording, share: &Share) -> Self {
        let token = site.keys.complete(&share.token);
        let link = link(site, &recording.call, share.recording, &token);
        let (first, last) = recording.ranks().into_inner();
        let partial = share.ranks.iter().any(|it| !it.contains(&first) || !it.contains(&last));
        Self {
            id: share.id.clone(),
            link,
            token,
            expires_s: share.expires_s,
            partial,
            of_reports: false,
        }
    }
}

impl ReplayLinks {
    /// Those of a recording, for the bearer of the token `asker`.
    pub fn of(site: &Site, recording: &Recording, asker: &str) -> Self {
        let (name, id) = (&recording.call, TakeId(recording.id));
        let (call, now_s) =
            (site.directory.any_cached(name).unwrap_or_default(), site.keys.now().secs());
        // The key file can revoke one too.
        let holds = |it: &Share| {
            site.keys.withdrawal(&site.keys.complete(&it.token), name, Right::Replay).is_none()
        };
        let shares = call
            .shares
            .iter()
            .filter(|it| is_of(it, recording) && it.expires_s > now_s && holds(it));
        let mut shares = Vec::from_iter(shares.map(|share| SharedLink::of(site, recording, share)));
        let derived = &call.rules.derived;
        let derive = |expires_s| {
            let token = site.keys.derive(
                asker,
                (name, id),
                recording.ranks(),
                expires_s,
                Some(derived.series),
            );
            // Its key has been removed during the request.
            token.unwrap_or_default()
        };
        if recording.takes.iter().chain([&id]).any(|it| derived.lists(it.0, now_s)) {
            let token = derive(derived.expires_s.min(now_s + DERIVED_LIFE_S));
            shares.push(SharedLink {
                id: format!("{DERIVED_ID}-{}", derived.series),
                link: link(site, name, id, &token),
                token,
                expires_s: derived.expires_s,
                partial: false,
                of_reports: true,
            });
        }
        Self { watch_link: link(site, name, id, &derive(now_s + DERIVED_LIFE_S)), shares }
    }
}

/// Whether a link is to this recording. It may be from before that got its first take.
fn is_of(share: &Share, recording: &Recording) -> bool {
    // A take that outlives a deletion is in the next recording, which earlier links do not play.
    let plays = share.ranks.iter().all(|ranks| ranks.end() >= recording.ranks().start());
    share.recording.0 == recording.id || (recording.takes.contains(&share.recording) && plays)
}

fn link(site: &Site, name: &CallName, TakeId(id): TakeId, token: &str) -> String {
    format!("{}/?call={name}&recording={id}#token={token}", site.origin)
}

/// Makes a link that plays the takes which this recording has now, each to its end, and does nothing else.
#[utoipa::path(post, path = "/api/recordings/{name}/{id}/shares", params(RecordingPath, IdempotencyKey),
    request_body = Option<NewShare>, responses((status = CREATED, body = SharedLink), Failure))]
async fn share_recording(
    site: Shared,
    owner: Owner,
    Path(RecordingPath { name, id }): Path<RecordingPath>,
    body: Bytes,
) -> Answer<(StatusCode, Json<SharedLink>)> {
    owner.check(&name)?;
    let asked = (!body.is_empty()).then(|| Json::from_bytes(&body)).transpose();
    let asked = asked.map_err(|it| Failure(it.status(), it.body_text()))?;
    let Json(NewShare { valid_s, write_notes }) = asked.unwrap_or_default();
    check_range("valid_s", valid_s, 1..=MAX_LIFE_S)?;
    // Its record says where one recording ends and the next begins.
    site.directory.read(&name).await?;
    // A link that is made after this may be to a recording that the listing lacks.
    let before = site.directory.any_cached(&name).unwrap_or_default();
    let (visits, doubt) = block_in_place(|| site.recordings().visits_of(&name))?;
    let recordings = Vec::from_iter(visits.into_iter().filter_map(Recording::of));
    let plays_nothing = |share: &Share| {
        let has_take = |it: &Recording| {
            let (first, last) = it.ranks().into_inner();
            share.ranks.iter().any(|own| *own.start() <= last && first <= *own.end())
        };
        doubt.is_none()
            && before.shares.contains(share)
            && !recordings.iter().any(|it| is_of(share, it) || has_take(it))
    };
    let Some(found) = recordings.iter().find(|it| it.id == id) else {
        return Err(unlisted(doubt));
    };
    let (recording, now_s) = (TakeId(id), site.keys.now().secs());
    let expires_s = now_s + valid_s.unwrap_or(USUAL_LIFE_S);
    let token = site.keys.issue_share((&name, recording), found.ranks(), expires_s, write_notes);
    let id = owner.request.unwrap_or_else(|| format!("{:016x}", fastrand::u64(..)));
    let (ranks, token) = (Some(found.ranks()), signed_part(&token).to_owned());
    let share = Share { id, recording, ranks, token, expires_s };
    site.directory
        .update_or_add(&name, |call| {
            add(call, &share, |it| it.expires_s <= now_s || plays_nothing(it))
        })
        .await?;
    let call = site.directory.any_cached(&name).unwrap_or_default();
    let share = call.shares.iter().find(|it| it.id == share.id).unwrap_or(&share);
    Ok((StatusCode::CREATED, Json(SharedLink::of(&site, found, share))))
}

/// Adds a link, unless an earlier try of the request has. There must be room to revoke them all.
fn add(call: &mut Call, share: &Share, is_dead: impl Fn(&Share) -> bool) -> Answer<()> {
    if call.revoked_shares.contains(&share.id) {
        return Err(conflict("the link that this request made has been revoked"));
    }
    if call.shares.iter().any(|it| it.id == share.id) {
        return Ok(());
    }
    let most = MAX_SHARES.min(MAX_RULED.saturating_sub(call.rules.count()));
    // This clock may be ahead, and a link that is forgotten cannot be revoked. So one goes only to make room.
    if call.shares.len() >= most {
        let dead = call.shares.iter().enumerate().filter(|(_, it)| is_dead(it));
        let Some((oldest, _)) = dead.min_by_key(|(_, it)| it.expires_s) else {
            return Err(conflict(format!(
                "a call's recordings can have {MAX_SHARES} links that work, and {MAX_RULED} that are revoked"
            )));
        };
        call.shares.remove(oldest);
    }
    call.shares.push(share.clone());
    Ok(())
}

/// Revokes some of a call's links, which makes room for others.
pub(super) fn revoke_shares(call: &mut Call, is_meant: impl Fn(&Share) -> bool) {
    for revoked in call.shares.extract_if(.., |it| is_meant(it)) {
        call.rules.withdraw(&revoked.token, Withdrawal::Revoked);
        call.revoked_shares.insert(revoked.id);
    }
}

/// Revokes a link. Whoever plays the recording by it is stopped.
#[utoipa::path(delete, path = "/api/recordings/{name}/{id}/shares/{share}",
    params(RecordingPath, SharePath), responses((status = NO_CONTENT), Failure))]
async fn revoke_share(
    site: Shared,
    owner: Owner,
    Path(RecordingPath { name, .. }): Path<RecordingPath>,
    Path(SharePath { share }): Path<SharePath>,
) -> Answer {
    owner.check(&name)?;
    let series = share.strip_prefix(DERIVED_ID).and_then(|it| it.strip_prefix('-')?.parse().ok());
    let revoke = |call: &mut Call| -> Answer<()> {
        let derived = &mut call.rules.derived;
        if share == DERIVED_ID || series == Some(derived.series) {
            derived.revoke(site.keys.now().ms());
            return Ok(());
        }
        if series.is_some_and(|it: u64| it < derived.series) {
            return Ok(());
        }
        revoke_shares(call, |it| it.id == share);
        call.revoked_shares.contains(&share).then_some(()).ok_or(not_found("there is no such link"))
    };
    site.directory.update_or_add(&name, revoke).await?;
    Ok(StatusCode::NO_CONTENT)
}
