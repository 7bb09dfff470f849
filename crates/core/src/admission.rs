//! Whom to admit, and where to seat them.

use serde::{Deserialize, Serialize};

use crate::member::Place;
use crate::quantity::Rate;

/// How busy a relay is, as it tells the relays that it is linked with for one call.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Load {
    /// Its egress limit.
    pub limit: Rate,
    /// Its viewers' bases, and what it sends to other relays.
    pub committed: Rate,
    /// The bases that it would take over if the worst one of the other relays died.
    pub reserved: Rate,
    /// All that it would send if it had no limit.
    pub demand: Rate,
    /// Whether it is so short of CPU that it can take no newcomers.
    pub strained: bool,
    /// Whether it is sending everyone away.
    pub draining: bool,
    /// The call's viewers there, without standbys.
    pub viewers: u32,
    /// The shards on which to seat the call's next viewers, in turn.
    pub seats: Vec<Place>,
}
