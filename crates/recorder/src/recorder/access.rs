//! Checks the rights of those who dial a recorder.

use panorelay_proto::access::{Authority, Right, ViewerId};
use panorelay_proto::call::CallName;
use panorelay_proto::recording::RecorderHello;
use panorelay_proto::wire::{Reason, Refusal};

/// Whether the credentials in `hello` give a right over a call. A camera's ticket stands in for its
/// token.
pub(super) fn check(
    authority: &dyn Authority,
    hello: &RecorderHello,
    right: Right,
    call: &CallName,
) -> Result<(), Refusal> {
    let RecorderHello { token, ticket, .. } = hello;
    let bearer = || ticket.as_ref().and_then(|ticket| ticket.check(authority, call, token));
    let stands_in = || right == Right::Publish && bearer() == Some(ViewerId::CAMERA);
    match authority.check(token, call, right) {
        Err(why) if !stands_in() => Err(Refusal::new(Reason::Denied, why)),
        _ => Ok(()),
    }
}
