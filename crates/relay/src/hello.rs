//! Authenticates and authorises a connection by its first message.

use panorelay_proto::access::{Right, Ticket, ViewerId};
use panorelay_proto::call::CallName;
use panorelay_proto::member::RelayId;
use panorelay_proto::recording::CameraId;
use panorelay_proto::wire::{Hello, Message, Reason, Refusal, VERSION, misbehaved};

use super::context::Context;
use super::session::Credentials;

/// The longest token. A token is kept for as long as its connection, so it needs a limit.
const MAX_TOKEN_BYTES: usize = 4096;

/// Who a connection has proved to be.
pub(super) enum Identity {
    /// A viewer that has yet to be admitted.
    Newcomer(Credentials),
    /// A viewer with a good ticket.
    Viewer(Credentials),
    Camera {
        credentials: Credentials,
        insist: bool,
        camera: CameraId,
    },
    Relay(RelayId),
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
    let admitted = authorise(&call, &hello.token, ticket, right, cx)?;
    let credentials = |viewer| Credentials::new(cx.now, hello.token.clone(), viewer);
    let identity = match (&first, admitted) {
        (&Message::Link { relay, .. }, _) => Identity::Relay(relay),
        (&Message::Publish { insist, .. }, _) => {
            let camera = CameraId::of(hello.secret, &hello.token);
            Identity::Camera { credentials: credentials(ViewerId::CAMERA), insist, camera }
        }
        (_, Some(viewer)) => Identity::Viewer(credentials(viewer)),
        (_, None) => {
            let named = cx.shard.config.authority.viewer(&hello.token);
            let named = named.as_deref().map(ViewerId::named);
            Identity::Newcomer(credentials(
                named.unwrap_or_else(|| ViewerId(cx.shard.random.u64(1..))),
            ))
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

/// Checks the ticket, or failing that the token. Returns the viewer that a valid ticket admits.
fn authorise(
    call: &CallName,
    token: &str,
    ticket: Option<&Ticket>,
    right: Right,
    cx: &Context<'_>,
) -> Result<Option<ViewerId>, Refusal> {
    if token.len() > MAX_TOKEN_BYTES {
        return Err(Refusal::new(Reason::Denied, "the token is too long"));
    }
    let authority = &*cx.shard.config.authority;
    let admitted = ticket.and_then(|ticket| ticket.check(authority, call, token));
    let admitted =
        admitted.filter(|&bearer| (bearer == ViewerId::CAMERA) == (right == Right::Publish));
    if admitted.is_none() {
        authority.check(token, call, right).map_err(|why| Refusal::new(Reason::Denied, why))?;
    }
    Ok(admitted)
}

fn other_version(version: u32) -> Refusal {
    let detail = format!("this relay speaks version {VERSION} of the protocol, not {version}");
    Refusal::new(Reason::Version, detail)
}
