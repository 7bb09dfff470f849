//! Checks the rights of those who dial a recorder, and looks at them again while they stay.

use panorelay_proto::access::{Authority, Pass, Right, ViewerId, Withdrawal};
use panorelay_proto::call::CallName;
use panorelay_proto::recording::RecorderHello;
use panorelay_proto::unit::TakeId;
use panorelay_proto::wire::{Reason, Refusal};

fn denial(why: impl ToString) -> Refusal {
    Refusal::new(Reason::Denied, why)
}

/// Whether the credentials in `hello` give a right over a call. A camera's ticket stands in for its
/// token, unless that has been revoked. Returns what the ticket says, if it was needed.
pub(crate) fn check(
    authority: &dyn Authority,
    hello: &RecorderHello,
    right: Right,
    call: &CallName,
) -> Result<Option<Pass>, Refusal> {
    let RecorderHello { token, ticket, .. } = hello;
    let Err(why) = authority.check(token, call, right) else { return Ok(None) };
    let pass = ticket.as_ref().and_then(|ticket| ticket.check(authority, call, token));
    match pass.filter(|pass| right == Right::Publish && pass.viewer == ViewerId::CAMERA) {
        Some(pass) if withdrawal(authority, hello, right, call).is_none() => Ok(Some(pass)),
        _ => Err(denial(why)),
    }
}

/// Whether a right that `hello` once proved has been withdrawn. A camera outlasts its token's key
/// with a ticket that a later key has sealed.
pub(crate) fn withdrawal(
    authority: &dyn Authority,
    RecorderHello { token, ticket, .. }: &RecorderHello,
    right: Right,
    call: &CallName,
) -> Option<Withdrawal> {
    let pass = || ticket.as_ref().and_then(|ticket| ticket.open(authority, call, token));
    let has_ticket = || right == Right::Publish && pass().is_some();
    authority
        .withdrawal(token, call, right)
        .filter(|&why| why == Withdrawal::Revoked || !has_ticket())
}

/// What a connection has proved. It stays good when the token expires, for work that had begun.
#[derive(Debug)]
pub(crate) struct Grant {
    pub right: Right,
    pub call: CallName,
    /// The camera's ticket, if that stood in for its token.
    pub pass: Option<Pass>,
    /// No take after this one existed when the token was last seen to be good.
    pub newest_take: TakeId,
}

impl Grant {
    /// Whether a camera may save this take. A new take needs a good token.
    pub fn check_take(&self, take: TakeId) -> Result<(), Refusal> {
        match &self.pass {
            Some(pass) if !pass.publishes(take) => Err(denial("the ticket is for another take")),
            _ => Ok(()),
        }
    }
}
