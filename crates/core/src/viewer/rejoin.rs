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
/// If entering afresh brings no picture, it waits this long before the next time, and then twice as
/// long each time, up to the second.
const FIRST_WAIT: Span = Span::ms(50);
const LONGEST_WAIT: Span = Span::ms(5000);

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
        Self { has_choice: false, allowed_at: now, wait: FIRST_WAIT }
    }

    /// A picture has been shown.
    pub fn on_picture(&mut self) {
        self.wait = FIRST_WAIT;
    }

    fn back_off(&mut self, now: Time) {
        self.allowed_at = now + self.wait;
        self.wait = (self.wait * 2.0).min(LONGEST_WAIT);
    }
}

impl Viewer {
    /// Tries the door while it is lost and has no third path yet.
    pub(super) fn knock_if_lost(&mut self, now: Time, net: &mut dyn Net) {
        self.seats.rejoining.has_choice |= self.paths.len() > 1;
        self.settle_third(now, net);
        if !self.is_lost(now) || self.paths.len() > 2 {
            self.seats.door.rest(now, net);
        } else if let Some(conn) = self.seats.door.spare() {
            self.rejoin(now, conn, net);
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
        match &self.paths[..] {
            [edge, standby, ..] => {
                is_unaided(now, edge, standby, round_trip)
                    || is_unaided(now, standby, edge, round_trip)
                    || (edge.is_silent(now) && standby.is_silent(now))
            }
            [edge] => {
                is_useless(now, edge, round_trip)
                    || edge.is_silent(now)
                    || (self.seats.rejoining.has_choice && is_unanswered(now, edge, round_trip))
            }
            [] => true,
        }
    }
}

/// Whether one path is in trouble, and the other cannot stand in for it.
fn is_unaided(now: Time, one: &Path, other: &Path, round_trip: Span) -> bool {
    let [one_is_useless, other_is_useless] = [one, other].map(|it| is_useless(now, it, round_trip));
    let died_first = other.owing(now) > one.owing(now) + round_trip + APART;
    let shares_fate = other.relay == one.relay && !one_is_useless;
    (one_is_useless || is_unanswered(now, one, round_trip))
        && (other_is_useless || died_first || shares_fate)
}

/// Whether its relay has nothing to send, or has not even shaken hands.
fn is_useless(now: Time, path: &Path, round_trip: Span) -> bool {
    path.is_stranded(now) || path.is_overdue(now, round_trip)
}

fn is_unanswered(now: Time, path: &Path, round_trip: Span) -> bool {
    path.owing(now) > round_trip + UNAIDED_AFTER
}
