//! Who asks about a call's notes: its owner, a viewer with a ticket, or the bearer of a link to a recording.

use std::io;
use std::sync::Arc;

use axum::extract::{FromRequestParts, Path};
use axum::http::StatusCode;
use axum::http::request::Parts;
use panorelay_control::note_rights::{Barred, LiveCall, NoteRights, Reach, Seat};
use panorelay_node::http::bearer;
use panorelay_node::keys::claimed_recording;
use panorelay_proto::access::{Authority, Right, Ticket, Withdrawal};
use panorelay_proto::call::CallName;
use utoipa::IntoParams;

use crate::api::answer::{Answer, Failure, forbidden, invalid, not_found, unauthorized};
use crate::api::owner::Named;
use crate::site::Site;
use crate::{rooms, visit_takes};

pub const TICKET: &str = "panorelay-ticket";
pub const AUTHOR: &str = "panorelay-author";
/// The shortest secret of an author that could not be guessed.
const MIN_SECRET_BYTES: usize = 16;

/// The headers of those who are not the owner.
#[derive(IntoParams)]
#[into_params(parameter_in = Header, names("Panorelay-Ticket", "Panorelay-Author"))]
#[allow(dead_code, reason = "it only describes the headers")]
pub struct AskerHeaders(
    /// From a viewer in the live call: its ticket.
    Option<String>,
    /// From one whose token names no viewer: a secret of 16 characters or more, with which it can change its notes later.
    Option<String>,
);

pub struct Asker {
    pub site: Arc<Site>,
    pub call: CallName,
    pub rights: NoteRights,
    pub token: String,
    /// The viewer that its token names.
    pub viewer: Option<String>,
    /// Its header `Idempotency-Key`.
    pub request: Option<String>,
}

impl FromRequestParts<Arc<Site>> for Asker {
    type Rejection = Failure;

    async fn from_request_parts(head: &mut Parts, site: &Arc<Site>) -> Answer<Self> {
        let named = Path::<Named>::from_request_parts(head, site).await;
        let call = named.map_err(|it| Failure(it.status(), it.body_text()))?.0.name;
        if call.is_notebook() {
            return Err(not_found("there is no such call"));
        }
        let header = |name| Some(head.headers.get(name)?.to_str().ok()?.to_owned());
        let token = bearer(&head.headers);
        let mut rights = rights(site, &call, token, header(TICKET).map(Ticket)).await?;
        let viewer = site.keys.viewer(token);
        let secret = header(AUTHOR);
        if secret.as_ref().is_some_and(|it| it.len() < MIN_SECRET_BYTES) {
            return Err(invalid(format!("{AUTHOR} has at least {MIN_SECRET_BYTES} characters")));
        }
        let by_name = viewer.as_ref().map(|it| format!("{call} viewer {it}"));
        let proof = by_name.or(secret.map(|it| format!("{call} secret {it}")));
        rights.key = proof.map(|it| format!("{:.32}", blake3::hash(it.as_bytes()).to_hex()));
        let request = header("idempotency-key");
        Ok(Self { site: site.clone(), call, rights, token: token.into(), viewer, request })
    }
}

async fn rights(
    site: &Site,
    call: &CallName,
    token: &str,
    ticket: Option<Ticket>,
) -> Answer<NoteRights> {
    let keys = &site.keys;
    let has = |right| keys.verify(token, Some(call), right);
    let reach = match (has(Right::Read), has(Right::Replay)) {
        (Ok(()), _) => Reach::All,
        (_, Ok(())) => {
            Reach::Replay { recording: claimed_recording(token), ranks: keys.playable_ranks(token) }
        }
        _ => Reach::Nothing,
    };
    let (has_right, is_owner) = (has(Right::Note).is_ok(), has(Right::Administer).is_ok());
    let rights = NoteRights { reach, has_right, seat: None, is_owner, key: None };
    let Some(pass) = ticket.and_then(|it| it.check(&**keys, call, token)) else {
        has(Right::Replay).map_err(|why| match has(Right::Watch) {
            Ok(()) => Failure(StatusCode::UNAUTHORIZED, format!("a viewer must show its {TICKET}")),
            Err(_) => unauthorized(why),
        })?;
        return Ok(rights);
    };
    let is_excused = |it: &Withdrawal| *it != Withdrawal::Revoked && pass.terms.outlasts_link;
    if let Some(why) = keys.withdrawal(token, call, Right::Watch).filter(|it| !is_excused(it)) {
        return Err(unauthorized(why.to_string()));
    }
    let live = live_call(site, call).await?;
    match Seat::of(&pass, &live) {
        Ok(seat) => Ok(NoteRights { seat: Some(seat), ..rights }),
        Err(why @ Barred::Undecided) => Err(io::Error::other(why).into()),
        Err(why) if matches!(rights.reach, Reach::Nothing) => Err(forbidden(&why.to_string())),
        Err(why) => {
            Ok(NoteRights { has_right: is_owner || has_right && why != Barred::Removed, ..rights })
        }
    }
}

/// What the catalog says of a call now.
pub async fn live_call(site: &Site, call: &CallName) -> io::Result<Arc<LiveCall>> {
    site.notes.live_calls.get(call, read_live(site, call)).await
}

async fn read_live(site: &Site, call: &CallName) -> io::Result<LiveCall> {
    let directory = &site.directory;
    let (room, takes) = tokio::try_join!(
        rooms::read_with_seats(directory, call),
        visit_takes::read(&directory.store, call)
    )?;
    let record = directory.any_cached(call).unwrap_or_default();
    let since_ms = record.ends_ms.iter().map(|it| it.ms()).fold(record.created_s * 1000, u64::max);
    Ok(LiveCall { room, takes, since_ms })
}
