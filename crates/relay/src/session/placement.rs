//! A viewer's other relays, and this relay's requests to change them.

use panorelay_proto::member::RelayId;
use panorelay_proto::units::Time;
use panorelay_proto::wire::Constraints;

use crate::fallbacks::Told;
use crate::params::session::params;

pub(crate) struct Placement {
    /// The viewer's edge, if this relay is its standby.
    pub beside: Option<RelayId>,
    /// The fallbacks that this relay has named as the viewer's standby.
    pub fallbacks: Option<Told>,
    /// The viewer's first edge, if it has come here from another.
    pub first_edge: Option<RelayId>,
    /// When it is next checked that this relay is well placed for the viewer.
    pub review_at: Time,
    /// What has been asked for in place of this relay, while the answer is pending.
    pub relocation: Option<Box<Constraints>>,
    /// Whether a request for an assignment is pending at the router. A session may have only one.
    pub assign_pending: bool,
    /// When the viewer arrived, or was last asked to migrate.
    pub migration_asked_at: Time,
}

impl Placement {
    /// A viewer that `is_referred` from another region is reviewed after a rest.
    pub fn new(now: Time, is_referred: bool) -> Self {
        Self {
            beside: None,
            fallbacks: None,
            first_edge: None,
            review_at: if is_referred { now + params().migration_rest } else { Time::NEVER },
            relocation: None,
            assign_pending: false,
            migration_asked_at: now,
        }
    }
}
