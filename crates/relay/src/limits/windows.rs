//! How many connections one viewer may have to a shard: to watch, to play recordings, or to wait.

use panorelay_proto::machine::ConnId;
use panorelay_proto::units::{Time, TimeDelta};
use panorelay_proto::wire::{IN_USE, Refusal};

use crate::context::Context;

/// The most sessions that one ticket may hold on a shard, so that sharing a ticket gains next to
/// nothing. One would be too few: after an outage a viewer redials while its old connection may yet
/// recover.
pub(crate) const SESSIONS_PER_TICKET: usize = 2;
/// A session that has reported within this time gives way to no other of its ticket.
const STILL_OPEN: TimeDelta = TimeDelta::ms(300);
/// When a session too many is to be tried again. It is long enough for the viewer to tell its user.
const IN_USE_RETRY_MS: u32 = 3000;

pub(crate) fn in_use() -> Refusal {
    Refusal { retry_ms: Some(IN_USE_RETRY_MS), ..Refusal::busy(IN_USE) }
}

/// Makes room for one more session beside the `others` of its viewer, each with when it was last heard.
pub(crate) fn make_room(
    others: impl Iterator<Item = (Time, ConnId)> + Clone,
    cx: &mut Context<'_>,
) -> Result<(), Refusal> {
    let is_full = others.clone().count() >= SESSIONS_PER_TICKET;
    match others.min().filter(|_| is_full) {
        // A window that is still open would dial again, and put out the next.
        Some((heard, _)) if cx.now - heard < STILL_OPEN => return Err(in_use()),
        Some((_, quietest)) => cx.close(quietest),
        None => {}
    }
    Ok(())
}
