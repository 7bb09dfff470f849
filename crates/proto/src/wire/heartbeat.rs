//! A relay's heartbeat to a viewer.

use super::bytes::{Malformed, Reader, put, zigzag};
use crate::overload::Patience;
use crate::units::Time;

/// A relay's answer to a viewer's report, when no media answers it: to a standby's report, to a
/// start, or while the edge is idle.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct RelayHeartbeat {
    /// The `sent` time of the report being answered, echoed. A link may hold packets all through an
    /// outage, and only this tells a relay that is alive from one that was.
    pub answers: Time,
    /// Whether the relay has a live base to send.
    pub live: bool,
    /// Whether the relay has stopped expecting a base, as when the call has no camera.
    pub no_camera: bool,
    /// Whether the viewer's next burst is waiting in the relay's pacer.
    pub queued: bool,
    /// Whether the relay reaches no other relay, because it is cut off or the last alive. False on
    /// an ingest that has a live base.
    pub partitioned: bool,
    /// Whether the relay's own next frame of the base is overdue from upstream.
    pub upstream_late: bool,
    /// Whether others use most of the viewer's link, and leave it only a few times the base.
    pub crowded: bool,
    /// What the relay asks for, if it is overloaded.
    pub patience: Patience,
    /// Whether another relay seems to have failed, so that the viewer should check its standby now.
    pub check_standby: bool,
}

impl RelayHeartbeat {
    pub(super) fn encode(&self, out: &mut Vec<u8>) {
        put(out, zigzag(self.answers.0));
        let Self { live, no_camera, queued, partitioned, upstream_late, crowded, .. } = *self;
        let flags = [
            live,
            no_camera,
            queued,
            partitioned,
            upstream_late,
            crowded,
            self.patience.is_needed(),
            self.check_standby,
        ];
        out.push(flags.into_iter().rfold(0, |bits, flag| bits << 1 | u8::from(flag)));
        out.extend(self.patience.is_needed().then_some(self.patience.0));
    }

    pub(super) fn decode(reader: &mut Reader<'_>) -> Result<Self, Malformed> {
        let (answers, bits) = (Time(reader.signed()?), reader.byte()?);
        let [live, no_camera, queued, partitioned, upstream_late, crowded, overloaded] =
            [0, 1, 2, 3, 4, 5, 6].map(|bit| bits >> bit & 1 == 1);
        let patience = if overloaded { Patience(reader.byte()?) } else { Patience::NONE };
        Ok(Self {
            answers,
            live,
            no_camera,
            queued,
            partitioned,
            upstream_late,
            crowded,
            patience,
            check_standby: bits >> 7 == 1,
        })
    }
}
