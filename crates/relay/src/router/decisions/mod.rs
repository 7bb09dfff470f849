//! A router's part in what the guides and the owner decide: it learns the decisions and passes them on
//! ([`briefing`]), keeps them in the catalog ([`stored`]), finds out when they hold ([`confirmation`]) at
//! the relays that may be serving the call ([`hosting`]), and ends their run ([`runs`]).

mod briefing;
mod confirmation;
mod hosting;
mod kept_hosts;
mod runs;
mod standstill;
mod state;
mod stored;
mod threshold;
mod witnesses;

use std::sync::Arc;

use panorelay_proto::decisions::{Decisions, Finish};
use panorelay_proto::hosts::Hosts;
use panorelay_proto::unit::TakeId;
use panorelay_proto::units::Time;

pub(super) use self::state::Newcomers;
use self::state::{Confirmation, Hosting, Runs, Stored};
use crate::clock::CallClock;

/// What a relay remembers of a call once it has no router for it.
#[derive(Default)]
pub(crate) struct Memory {
    pub decisions: Arc<Decisions>,
    /// The last take, if its camera has finished it, and when that was heard.
    pub finished: Option<(Finish, Time)>,
    /// Whether the catalog may lack that finish.
    pub owes_finish: bool,
    /// The last take whose finish this relay saw as it happened.
    pub seen_finishing: Option<TakeId>,
    /// Until when a guide's lock may stand that has lapsed by the date alone.
    pub doubted_until: Option<Time>,
    /// The hosts that the disk has, and that the catalog may lack.
    pub hosts: Option<Hosts>,
}

impl Memory {
    pub fn has_any(&self) -> bool {
        !self.decisions.is_empty()
            || self.finished.is_some()
            || self.doubted_until.is_some()
            || self.hosts.is_some()
    }
}

pub(crate) struct DecisionKeeper {
    /// What the guides have decided, as far as this relay has heard.
    pub decisions: Arc<Decisions>,
    /// The call's clock, once this relay knows that it has heard all decisions.
    pub clock: Option<CallClock>,
    /// Whether the homes should be asked again what they know, as when the decisions have changed.
    pub needs_census: bool,
    /// Whether the call is ended, and its camera has hung up on being told so here.
    pub has_put_out_camera: bool,
    /// When they were last handed over to be saved, unless they have changed since.
    saved_at: Option<Time>,
    /// When the clock was last repeated on the links.
    clock_sent: Time,
    confirmation: Confirmation,
    hosting: Hosting,
    stored: Stored,
    runs: Runs,
}

impl DecisionKeeper {
    pub fn new(now: Time, memory: Memory) -> Self {
        let Memory { decisions, finished, owes_finish, seen_finishing, doubted_until, hosts } =
            memory;
        Self {
            clock: None,
            needs_census: false,
            has_put_out_camera: false,
            saved_at: None,
            clock_sent: now,
            confirmation: Confirmation::new(now, &decisions),
            hosting: Hosting::recalled(hosts),
            stored: Stored { doubted_until, is_behind: owes_finish, ..Stored::default() },
            runs: Runs { finished, seen_finishing, ..Runs::default() },
            decisions,
        }
    }

    pub fn into_memory(self) -> Memory {
        let Runs { finished, seen_finishing, .. } = self.runs;
        let doubted_until = self.stored.doubted_until.filter(|_| !self.stored.is_informed);
        let hosts = self.hosting.kept.map(|it| it.hosts);
        let owes_finish = finished.is_some() && self.stored.is_behind;
        Memory {
            decisions: self.decisions,
            finished,
            owes_finish,
            seen_finishing,
            doubted_until,
            hosts,
        }
    }

    /// Whether a decision is not yet known to hold.
    pub fn is_pending(&self) -> bool {
        self.confirmation.is_awaited()
    }
}
