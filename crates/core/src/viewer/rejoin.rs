//! How a viewer enters the cluster afresh when neither of its relays is of any use.
//!
//! The new connection is a third path, beside the two that may yet recover. It replaces one of them
//! only once it has answered.

use super::path::Path;
use super::{Output, Viewer};
use crate::machine::{ConnId, Net};
use crate::member::RelayId;
use crate::quantity::{Span, Time};

/// Without a standby to turn to, it does so when the edge is this much later than a round trip.
const UNAIDED_AFTER: Span = Span::ms(60);
/// Two paths that fell silent further apart than this and a round trip did so for different reasons.
const APART: Span = Span::ms(250);
/// If entering afresh brings no picture, it waits this long before the next time, and then twice as long.
const REJOIN_WAITS: [Span; 2] = [Span::ms(50), Span::ms(5000)];

/// Stands for a relay that has yet to say which it is.
const UNKNOWN: RelayId = RelayId(u32::MAX);

/// What says when to enter afresh.
pub(super) struct Rejoining {
    /// Whether it has ever had a standby, and so knows that there are other relays to find.
    has_choice: bool,
    /// The earliest that it may next do so.
    allowed_at: Time,
    /// How long it will wait after that.
    wait: Span,
}

impl Rejoining {
    pub fn new(now: Time) -> Self {
        Self { has_choice: false, allowed_at: now, wait: REJOIN_WAITS[0] }
    }

    /// A picture has been shown.
    pub fn on_picture(&mut self) {
        self.wait = REJOIN_WAITS[0];
    }

    fn back_off(&mut self, now: Time) {
        self.allowed_at = now + self.wait;
        self.wait = (self.wait * 2.0).min(REJOIN_WAITS[1]);
    }
}

impl Viewer {
    /// Tries the door while it is lost and has no third path yet.
    pub(super) fn knock_if_lost(&mut self, now: Time, net: &mut dyn Net) {
        self.seats.rejoining.has_choice |= self.paths.len() > 1;
        self.settle_third(now, net);
        if !self.is_lost(now) || self.paths.len() > 2 {
            self.seats.door.shut(net);
        } else if self.seats.ticket.is_some() {
            self.seats.door.hurry(self.seats.rejoining.allowed_at.max(now));
        }
    }

    /// Takes a new connection, made because the others had failed, and asks for media at once.
    pub(super) fn rejoin(&mut self, now: Time, conn: ConnId, net: &mut dyn Net) {
        self.seats.door.pass(conn, net);
        self.seats.rejoining.back_off(now);
        net.send(conn, self.seats.greeting());

        let index = self.paths.len();
        self.paths.push(Path::new(now, conn, UNKNOWN));
        self.paths[index].on_opened(now);
        self.turn_to(now, index);
    }

    /// Keeps a third path in place of the worse of the others once it has answered, or closes it if
    /// they have recovered, it has not, or it leads to a relay that was answering all along.
    fn settle_third(&mut self, now: Time, net: &mut dyn Net) {
        let Some(third) = self.paths.get(2) else { return };
        let is_twin = self.paths[..2]
            .iter()
            .any(|old| old.relay == third.relay && old.welcomed.is_some() && !old.is_mute(now));
        if !self.is_lost(now) || is_twin || third.is_overdue(now, self.seats.round_trip() * 0.5) {
            net.close(self.paths.remove(2).conn);
        } else if third.welcomed.is_some() {
            let relay = third.relay;
            // The best reason for giving a path up comes first.
            let faults = |old: &Path| {
                (old.relay == relay, old.welcomed.is_none(), old.is_stranded(now), !old.is_active())
            };
            let worse = usize::from(faults(&self.paths[0]) <= faults(&self.paths[1]));
            net.close(self.paths.remove(worse).conn);
            if worse == 0 {
                self.paths.swap(0, 1);
                self.promote(now);
            }
            self.outputs.push(Output::Standby(self.paths[1].relay));
        }
    }

    /// Whether neither relay is of any use. Two that fall silent together get longer, since the
    /// fault is most likely in the viewer's own link.
    fn is_lost(&self, now: Time) -> bool {
        let round_trip = self.seats.round_trip();
        let is_useless = |path: &Path| path.is_stranded(now) || path.is_overdue(now, round_trip);
        let is_silent = |path: &Path| path.is_silent(now);
        let is_late = |path: &Path| path.owing(now) > round_trip + UNAIDED_AFTER;
        // Whether one path is in trouble, and the other cannot stand in for it.
        let is_unaided = |one: &Path, other: &Path| {
            let died_first = other.owing(now) > one.owing(now) + round_trip + APART;
            let shares_fate = other.relay == one.relay && !is_useless(one);
            (is_useless(one) || is_late(one)) && (is_useless(other) || died_first || shares_fate)
        };
        match &self.paths[..] {
            [edge, standby, ..] => {
                is_unaided(edge, standby)
                    || is_unaided(standby, edge)
                    || (is_silent(edge) && is_silent(standby))
            }
            [edge] => {
                let has_choice = self.seats.rejoining.has_choice;
                is_useless(edge) || is_silent(edge) || (has_choice && is_late(edge))
            }
            [] => true,
        }
    }
}
