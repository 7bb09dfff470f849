//! What a sender remembers of a packet until it knows its fate.

use panorelay_proto::units::Time;

use crate::fec::Role;

#[derive(Clone, Copy, Debug)]
pub(crate) struct SentPacket {
    /// The packets of one burst have the same send time.
    pub sent: Time,
    /// Its size, headers included.
    pub bytes: u16,
    /// How many runs it carries.
    pub runs: u16,
    /// Whether it is the last full packet of its burst.
    pub is_tail: bool,
    /// Whether it was expected to find room in the buffer, and has not been presumed lost since.
    pub is_expected: bool,
    pub role: Role,
}
