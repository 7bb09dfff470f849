//! How far a viewer has come on its way into a call.

use panorelay_proto::room::Presence;
use panorelay_proto::units::Time;
use panorelay_proto::wire::Message;

use super::window::Window;

pub(crate) struct Access {
    /// Whether the viewer came with a ticket. Only then is it among the call's subscribers.
    pub has_ticket: bool,
    /// What it may be sent. None until the call's decisions are known to let it in.
    pub window: Option<Window>,
    /// The requests that wait until the viewer is known to be in.
    pub deferred: Vec<Message>,
    /// Who a viewer without a ticket says that it is.
    pub newcomer: Option<Box<Presence>>,
    /// When to ask again whether a viewer that knocks is let in.
    pub knock_at: Option<Time>,
    /// Whether it has ever had to knock.
    pub has_knocked: bool,
    /// Whether a viewer that came without a ticket has been sent its assignment.
    pub is_assigned: bool,
}

impl Access {
    pub fn new(has_ticket: bool) -> Self {
        Self {
            has_ticket,
            window: None,
            deferred: Vec::new(),
            newcomer: None,
            knock_at: None,
            has_knocked: false,
            is_assigned: false,
        }
    }

    /// Whether the viewer is in the call. Until then it is neither fed, heard nor obeyed.
    pub fn is_in(&self) -> bool {
        self.window.is_some()
    }
}
