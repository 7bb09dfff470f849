//! Authenticates and authorises a connection by its first message.

use panorelay_proto::access::{Pass, Right, Terms, Ticket, ViewerId, Withdrawal};
use panorelay_proto::call::CallName;
use panorelay_proto::member::RelayId;
use panorelay_proto::recording::CameraId;
use panorelay_proto::replay::Subject;
use panorelay_proto::room::Presence;
use panorelay_proto::units::Rate;
use panorelay_proto::wire::{
    CLUSTER_VERSION, Hello, Message, Reason, Refusal, VERSION, misbehaved,
};

use super::context::Context;
use super::credentials::{Credentials, denial};
use super::replay::Applicant;

/// The longest token. A token is kept for as long as its connection, so it needs a limit.
const MAX_TOKEN_BYTES: usize = 4096;

/// Who a connection has proved to be.
pub(super) enum Identity {
    /// A viewer that has yet to be admitted, and who it says that it is.
    Newcomer(Credentials, Option<Box<Presence>>),
    /// A viewer with a ticket. Whether the call's decisions let it in is for its room to say.
    Viewer(Credentials),
    /// A viewer of a recording, with its ticket if that is the one being made of a call that it is in.
    Replayer(Applicant, Option<Credentials>),
    Camera {
        credentials: Credentials,
        insist: bool,
        records: bool,
        camera: CameraId,
    },
    /// A relay, with its token.
    Relay(RelayId, String),
}

pub(super) fn identify(
    first: Message,
    cx: &mut Context<'_>,
) -> Result<(CallName, Identity), Refusal> {
    let (hello, ticket, right) = match &first {
        Message::Join { hello, ticket } => (hello, ticket.as_ref(), Right::Watch),
        Message::Publish { hello, ticket, .. } => (hello, ticket.as_ref(), Right::Publish),
        Message::Link { hello, .. } => (hello, None, Right::Peer),
        Message::OtherVersion { version } => return Err(Refusal::of_version(VERSION, *version)),
        _ => return Err(misbehaved("the first message must be join, publish or link")),
    };
    let spoken = if right == Right::Peer { CLUSTER_VERSION } else { VERSION };
    if hello.version != spoken {
        return Err(Refusal::of_version(spoken, hello.version));
    }
    let call = hello.call.parse().map_err(|error| Refusal::new(Reason::BadCall, error))?;
    if hello.token.len() > MAX_TOKEN_BYTES {
        return Err(Refusal::new(Reason::Denied, "the token is too long"));
    }
    let identity = match first {
        Message::Link { relay, .. } => {
            cx.shard.config.authority.check(&hello.token, &call, right).map_err(denial)?;
            Identity::Relay(relay, hello.token.clone())
        }
        Message::Publish { insist, records, .. } => {
            let credentials = authorise(&call, &hello.token, ticket, right, cx)?;
            Identity::Camera {
                credentials,
                insist,
                records,
                camera: CameraId::of(hello.secret, &hello.token),
            }
        }
        _ => identify_viewer(&call, hello, ticket, cx)?,
    };
    Ok((call, identity))
}

fn identify_viewer(
    call: &CallName,
    hello: &Hello,
    ticket: Option<&Ticket>,
    cx: &mut Context<'_>,
) -> Result<Identity, Refusal> {
    let (token, is_newcomer) = (&hello.token, hello.newcomer.is_some());
    let asked = hello.max_kbps.map(|kbps| Rate(i64::from(kbps) * 1000));
    let budgets = asked.into_iter().chain(cx.shard.config.authority.budget_of_token(token));
    let budget = budgets.fold(Rate::UNLIMITED, Rate::min);
    let applicant = |subject| Applicant {
        call: call.clone(),
        subject,
        token: token.clone(),
        is_newcomer,
        takes_outline_parts: hello.outline_parts,
        budget,
    };
    if let Some(subject @ Subject::Recording(_)) = hello.replay {
        // Which recording it is shows only when that has been looked up.
        cx.shard.config.authority.check(token, call, Right::Replay).map_err(denial)?;
        return Ok(Identity::Replayer(applicant(subject), None));
    }
    let mut credentials = authorise(call, token, ticket, Right::Watch, cx)?;
    credentials.budget = budget;
    Ok(match credentials {
        it if it.is_waiting() || is_newcomer => Identity::Newcomer(it, hello.newcomer.clone()),
        it if hello.replay.is_some() => Identity::Replayer(applicant(Subject::Live), Some(it)),
        it => Identity::Viewer(it),
    })
}

/// Checks the token of a viewer or a camera, unless its ticket excuses that.
fn authorise(
    call: &CallName,
    token: &str,
    ticket: Option<&Ticket>,
    right: Right,
    cx: &mut Context<'_>,
) -> Result<Credentials, Refusal> {
    let (authority, is_camera) = (cx.shard.config.authority.clone(), right == Right::Publish);
    let by_token = || authority.check(token, call, right).map_err(denial);
    let pass = ticket.and_then(|ticket| ticket.open(&*authority, call, token));
    let Some(mut pass) = pass.filter(|pass| (pass.viewer == ViewerId::CAMERA) == is_camera) else {
        by_token()?;
        let pass = first_pass(token, is_camera, cx);
        return Ok(Credentials::new(token.to_owned(), pass, (call, right), cx));
    };
    let withdrawal = authority.withdrawal(token, call, right);
    if withdrawal == Some(Withdrawal::Revoked) {
        return Err(denial(Withdrawal::Revoked));
    }
    let late_s = authority.now().secs().checked_sub(pass.expiry_s);
    let mut overdue = None;
    if is_camera || late_s.is_some() {
        let grace_s = if is_camera { Ticket::CAMERA_GRACE_S } else { 0 };
        match by_token() {
            // A ticket binds its bearer to one take, which a good token does not.
            Ok(()) => pass.terms.take = None,
            Err(refusal) if pass.terms.take.is_none() => return Err(refusal),
            Err(refusal) => overdue = (late_s >= Some(grace_s)).then(|| Box::new(refusal)),
        }
    }
    if late_s.is_some() {
        // The decisions in it may be of an earlier run, and a viewer must be admitted again.
        (pass.terms.decisions, pass.terms.waiting) = (Default::default(), !is_camera);
    }
    let mut credentials = Credentials::new(token.to_owned(), pass, (call, right), cx);
    credentials.overdue = overdue;
    Ok(credentials)
}

/// What a good token says of a bearer that has no ticket.
fn first_pass(token: &str, is_camera: bool, cx: &mut Context<'_>) -> Pass {
    let authority = &*cx.shard.config.authority;
    if is_camera {
        return Pass::new(authority, ViewerId::CAMERA, Terms::default());
    }
    let named = authority.viewer(token).as_deref().map(ViewerId::named);
    let viewer = named.unwrap_or_else(|| ViewerId(cx.shard.random.u64(1..)));
    let (role, named) = (authority.role(token), named.is_some());
    Pass::new(authority, viewer, Terms { role, named, waiting: true, ..Terms::default() })
}
