//! A relay's heartbeat of life to a viewer.

use super::bytes::{Malformed, Reader, put, zigzag};
use crate::units::Time;

/// The answer to a report that media does not answer: a standby's, a start, or one to an idle edge.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct RelayHeartbeat {
    /// When that report was sent. A link may hold packets all through an outage, and only this
    /// tells a relay that is alive from one that was.
    pub answers: Time,
    /// Whether the relay has a live base to send.
    pub live: bool,
    /// Whether it has given up expecting one, as when the call has no camera.
    pub dry: bool,
    /// Whether the viewer's burst is waiting its turn there.
    pub queued: bool,
    /// Whether it reaches no other relay, unless it is the ingest and has a live base. It may be
    /// the last, or cut off.
    pub alone: bool,
    /// Whether its own next frame of the base is overdue.
    pub starved: bool,
}

impl RelayHeartbeat {
    pub(super) fn encode(&self, out: &mut Vec<u8>) {
        put(out, zigzag(self.answers.0));
        let flags = [self.live, self.dry, self.queued, self.alone, self.starved];
        out.push(flags.into_iter().rfold(0, |bits, flag| bits << 1 | u8::from(flag)));
    }

    pub(super) fn decode(reader: &mut Reader<'_>) -> Result<Self, Malformed> {
        let (answers, bits) = (Time(reader.signed()?), reader.byte()?);
        let [live, dry, queued, alone, starved] = [0, 1, 2, 3, 4].map(|bit| bits >> bit & 1 == 1);
        Ok(Self { answers, live, dry, queued, alone, starved })
    }
}
