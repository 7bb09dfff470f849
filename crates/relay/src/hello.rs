//! Authenticates and authorises a connection by its first message.

use panorelay_proto::access::{Pass, Right, Terms, Ticket, ViewerId, Withdrawal};
use panorelay_proto::call::CallName;
use panorelay_proto::member::RelayId;
use panorelay_proto::recording::CameraId;
use panorelay_proto::wire::{Hello, Message, Reason, Refusal, VERSION, misbehaved};

use super::context::Context;
use super::credentials::{Credentials, denial};

/// The longest token. A token is kept for as long as its connection, so it needs a limit.
const MAX_TOKEN_BYTES: usize = 4096;

/// Who a connection has proved to be.
pub(super) enum Identity {
    /// A viewer that has yet to be admitted.
    Newcomer(Credentials),
    /// A viewer with a ticket. Whether the call's decisions let it in is for its room to say.
    Viewer(Credentials),
    Camera {
        credentials: Credentials,
        insist: bool,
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
        Message::OtherVersion { version } => return Err(other_version(*version)),
        _ => return Err(misbehaved("the first message must be join, publish or link")),
    };
    let call = call(hello)?;
    let token = hello.token.clone();
    let pass = authorise(&call, &token, ticket, right, cx)?;
    let authority = cx.shard.config.authority.clone();
    let identity = match (&first, pass) {
        (&Message::Link { relay, .. }, _) => Identity::Relay(relay, token),
        (&Message::Publish { insist, .. }, pass) => {
            let of_token = || Pass::new(&*authority, ViewerId::CAMERA, Terms::default());
            let credentials = Credentials::new(token, pass.unwrap_or_else(of_token), right, cx);
            let camera = CameraId::of(hello.secret, &hello.token);
            Identity::Camera { credentials, insist, camera }
        }
        (_, Some(pass)) => match Credentials::new(token, pass, right, cx) {
            credentials if credentials.is_waiting() => Identity::Newcomer(credentials),
            credentials => Identity::Viewer(credentials),
        },
        (_, None) => {
            let named = authority.viewer(&token).as_deref().map(ViewerId::named);
            let terms =
                Terms { role: authority.role(&token), named: named.is_some(), ..Terms::default() };
            let viewer = named.unwrap_or_else(|| ViewerId(cx.shard.random.u64(1..)));
            let pass = Pass::new(&*authority, viewer, terms);
            Identity::Newcomer(Credentials::new(token, pass, right, cx))
        }
    };
    Ok((call, identity))
}

fn call(hello: &Hello) -> Result<CallName, Refusal> {
    if hello.version != VERSION {
        return Err(other_version(hello.version));
    }
    hello.call.parse().map_err(|error| Refusal::new(Reason::BadCall, error))
}

/// Checks the ticket and the token. Returns what a good ticket says.
fn authorise(
    call: &CallName,
    token: &str,
    ticket: Option<&Ticket>,
    right: Right,
    cx: &Context<'_>,
) -> Result<Option<Pass>, Refusal> {
    if token.len() > MAX_TOKEN_BYTES {
        return Err(Refusal::new(Reason::Denied, "the token is too long"));
    }
    let authority = &*cx.shard.config.authority;
    let is_camera = right == Right::Publish;
    let pass = ticket.and_then(|ticket| ticket.check(authority, call, token));
    let by_token = || authority.check(token, call, right).map_err(denial);
    let Some(pass) = pass.filter(|pass| (pass.viewer == ViewerId::CAMERA) == is_camera) else {
        return by_token().map(|()| None);
    };
    // A camera's ticket binds it to one take, which a good token does not.
    if is_camera && by_token().is_ok() {
        let terms = Some(Terms { take: None, ..pass.terms.unwrap_or_default() });
        return Ok(Some(Pass { terms, ..pass }));
    }
    let is_waiting = pass.terms.as_ref().is_some_and(|terms| terms.waiting);
    match (is_camera || is_waiting).then(|| authority.withdrawal(token, right)).flatten() {
        Some(why) if is_waiting || why == Withdrawal::Revoked || pass.terms.is_none() => {
            Err(denial(why))
        }
        _ => Ok(Some(pass)),
    }
}

fn other_version(version: u32) -> Refusal {
    let detail = format!("this relay speaks version {VERSION} of the protocol, not {version}");
    Refusal::new(Reason::Version, detail)
}
