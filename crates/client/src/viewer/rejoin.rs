//! When a viewer dials at the cluster afresh, because neither of its relays is of any use.
//!
//! Most often the fault is in its own link. Handshakes that are under way when that comes back are in
//! the picture's way, so it dials no more often than the link can spare.

use panorelay_proto::machine::Net;
use panorelay_proto::units::{Rate, Time, TimeDelta};

use super::Viewer;
use super::path::Path;
use crate::viewer::params::params;

/// What says when to enter afresh.
pub(super) struct Rejoining {
    /// Whether it has ever had a standby, and so knows that there are other relays to find.
    has_choice: bool,
    /// The earliest that it may next do so.
    allowed_at: Time,
    /// How long it will wait after that.
    wait: TimeDelta,
}

impl Rejoining {
    pub fn new(now: Time) -> Self {
        Self { has_choice: false, allowed_at: now, wait: params().initial_backoff }
    }

    /// A picture has been shown.
    pub fn on_picture(&mut self) {
        self.wait = params().initial_backoff;
    }

    /// It has reached a relay.
    pub fn back_off(&mut self, now: Time) {
        if now >= self.allowed_at {
            self.allowed_at = now + self.wait;
            self.wait = (self.wait * 2.0).min(params().max_backoff);
        }
    }
}

impl Viewer {
    /// Takes its own link to be out if nothing at all has come in the time that every relay had to answer.
    pub(super) fn note_outage(&mut self, now: Time) {
        let rtt = self.assignments.rtt();
        let is_silent = |path: &Path| path.is_unanswered(now, rtt);
        if now - self.heard > rtt + params().answer_margin
            && self.paths.iter().any(is_silent)
            && self.paths.iter().all(|path| is_silent(path) || path.welcomed.is_none())
        {
            self.paths.iter_mut().for_each(|path| path.is_cut = true);
        }
    }

    /// Tries the dialer while it is lost and has no scouts.
    pub(super) fn dial_if_lost(&mut self, now: Time, net: &mut dyn Net) {
        if let [edge, standby, ..] = &self.paths[..] {
            self.assignments.rejoining.has_choice |=
                standby.known_relay().is_some_and(|it| it != edge.relay);
        }
        if self.is_whole(now) {
            self.assignments.dialer.shut(net);
        } else if !self.is_lost(now) {
            self.assignments.dialer.rest(now, net);
        } else if self.assignments.ticket.is_some() && !self.has_scouts() {
            let spare = self.rate_for_tries(now);
            self.assignments.dialer.hurry(self.assignments.rejoining.allowed_at.max(now), spare);
        }
    }

    /// How much of the link may go to handshakes.
    fn rate_for_tries(&self, now: Time) -> Rate {
        let is_out = !self.paths.is_empty() && self.paths.iter().all(|path| path.is_cut);
        let Some(take) = self.playout.take().filter(|_| is_out) else { return Rate::UNLIMITED };
        let is_recent =
            |path: &&Path| path.welcomed.is_some() && path.owing(now) < params().brief_outage;
        let is_brief = self.paths.iter().filter(is_recent).count() >= 2;
        let is_only = self.assignments.dialer.knows_one() && !self.assignments.rejoining.has_choice;
        let link = self.meter.rate().max(take.base_rate * params().least_link);
        link * if is_brief || is_only { params().brief_dial_share } else { params().dial_share }
    }

    /// Whether neither relay is of any use. Two that fall silent together get longer, since the
    /// fault is most likely in the viewer's own link.
    pub(super) fn is_lost(&self, now: Time) -> bool {
        let rtt = self.assignments.rtt();
        match &self.paths[..] {
            [edge, standby, ..] => {
                is_unaided(now, edge, standby, rtt)
                    || is_unaided(now, standby, edge, rtt)
                    || (edge.is_silent(now) && standby.is_silent(now))
            }
            [edge] => {
                edge.is_useless(now, rtt)
                    || edge.is_silent(now)
                    || (self.assignments.rejoining.has_choice && edge.is_unanswered(now, rtt))
            }
            [] => true,
        }
    }
}

/// Whether one path is in trouble, and the other cannot stand in for it.
fn is_unaided(now: Time, one: &Path, other: &Path, rtt: TimeDelta) -> bool {
    let [one_is_useless, other_is_useless] = [one, other].map(|it| it.is_useless(now, rtt));
    let died_first = other.owing(now) > one.owing(now) + rtt + params().separate_failures;
    let shares_fate = other.relay == one.relay && !one_is_useless;
    (one_is_useless || one.is_unanswered(now, rtt))
        && (other_is_useless || died_first || shares_fate)
}
