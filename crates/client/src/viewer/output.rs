//! What a viewer tells the program around it.

use panorelay_proto::catalog::UplinkSummary;
use panorelay_proto::member::RelayId;
use panorelay_proto::take::Take;
use panorelay_proto::unit::Unit;
use panorelay_proto::wire::Refusal;

use super::replay::ReplayEvent;
use super::room::RoomEvent;
use crate::playout::Picture;

/// What a viewer tells the program around it.
#[derive(Clone, Debug, PartialEq)]
pub enum Output {
    /// It has been admitted, and assigned to this relay.
    Admitted(RelayId),
    /// Its media now comes from this relay.
    Moved(RelayId),
    /// This relay is now its standby.
    Standby(RelayId),
    /// It was not admitted. If the refusal has a time to retry, it tries again then.
    Refused(Refusal),
    /// It had been admitted, and is now refused. If the refusal has a time to retry, it tries again.
    Dropped(Refusal),
    /// The call has no camera at the moment.
    Waiting,
    /// The camera has finished. A later take would still be shown.
    Ended,
    /// A take begins.
    Take(Take),
    /// What the camera's uplink carries, and what is left out. It may repeat.
    Uplink(UplinkSummary),
    /// A unit arrived whole, with a good checksum.
    Unit(Unit),
    /// A frame is shown now.
    Picture(Picture),
    /// Another participant has done something.
    Room(RoomEvent),
    /// There is news of the recording that it plays.
    Replay(ReplayEvent),
}
