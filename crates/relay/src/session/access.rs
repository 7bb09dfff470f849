//! How far a viewer has come on its way into a call.

use panorelay_proto::room::Presence;
use panorelay_proto::units::Time;
use panorelay_proto::wire::Message;

use super::entrance::Entrance;

pub(crate) struct Access {
    /// Whether the viewer came with a ticket. Only then is it among the call's subscribers.
    pub has_ticket: bool,
    /// Whether the call's decisions are known to let the viewer in. Until then it is neither fed, heard nor obeyed.
    pub is_in: bool,
    /// The requests that wait until the viewer is known to be in.
    pub deferred: Vec<Message>,
    pub entrance: Entrance,
    /// Who a viewer without a ticket says that it is.
    pub newcomer: Option<Box<Presence>>,
    /// When to ask again whether a viewer that knocks is let in.
    pub knock_at: Option<Time>,
    /// Whether a viewer that came without a ticket has been sent its assignment.
    pub is_assigned: bool,
}

impl Access {
    pub fn new(has_ticket: bool) -> Self {
        Self {
            has_ticket,
            is_in: false,
            deferred: Vec::new(),
            entrance: Entrance::Free,
            newcomer: None,
            knock_at: None,
            is_assigned: false,
        }
    }
}
