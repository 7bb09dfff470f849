//! Whether what an anchor sends still reaches any other relay.
//!
//! The homes send each other the base, so a cut in either direction stops the feedback within a
//! frame. That does not say which of the two is cut off, so each then pings all its links. Only the
//! one that nobody answers is alone. While all is well, this costs no packet.

use super::Anchor;
use crate::quantity::{Span, Time};
use crate::relay::context::Context;
use crate::relay::mail::Letter;
use crate::wire::Message;

/// With no feedback on any trunk for this long, the links are pinged.
const PING_AFTER: Span = Span::ms(80);
/// An answer is awaited this long beyond a round trip: enough for a lost packet to be sent again.
const PONG_SLACK: Span = Span::ms(100);
/// The round trip assumed until a trunk has measured one.
const FIRST_ROUND_TRIP: Span = Span::ms(200);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) enum Contact {
    /// All that was sent has been followed by an answer.
    #[default]
    Answered,
    /// Media has left at this time, and nothing has come back since.
    Owed(Time),
    /// The links have been pinged, and an answer is due by this time.
    Pinged(Time),
    /// The same, and earlier pings have gone unanswered.
    Lost(Time),
}

impl Contact {
    pub fn on_sent(&mut self, now: Time) {
        if *self == Self::Answered {
            *self = Self::Owed(now);
        }
    }

    pub fn is_lost(self) -> bool {
        matches!(self, Self::Lost(_))
    }

    /// What it becomes with a ping. The wait counts from the ping, so a relay that
    /// was paused does not take its own silence for the others'.
    fn pinged(self, now: Time, round_trip: Span) -> Self {
        let due = now + round_trip + PONG_SLACK;
        if matches!(self, Self::Owed(_)) { Self::Pinged(due) } else { Self::Lost(due) }
    }

    pub fn deadline(self) -> Time {
        match self {
            Self::Answered => Time::NEVER,
            Self::Owed(since) => since + PING_AFTER,
            Self::Pinged(due) | Self::Lost(due) => due,
        }
    }
}

impl Anchor {
    /// Whether it reaches no other relay, as far as this call or any other has shown.
    pub(super) fn is_alone(&self, cx: &Context<'_>) -> bool {
        self.contact.is_lost() || cx.shard.summary.alone
    }

    /// Pings every link, if that is due.
    pub(super) fn check_contact(&mut self, cx: &mut Context<'_>) {
        if cx.now >= self.contact.deadline() {
            let outlets = self.links.open.values().filter_map(|link| link.outlet.as_ref());
            let round_trip = outlets.filter_map(|outlet| outlet.trunk.round_trip()).min();
            let pinged = self.contact.pinged(cx.now, round_trip.unwrap_or(FIRST_ROUND_TRIP));
            self.links.open.keys().for_each(|&conn| cx.net.send(conn, Message::Ping));
            self.set_contact(pinged, cx);
        }
    }

    /// Tells the camera and the audiences at once if contact has been lost or regained.
    pub(super) fn set_contact(&mut self, contact: Contact, cx: &mut Context<'_>) {
        if std::mem::replace(&mut self.contact, contact).is_lost() != contact.is_lost() {
            self.tell_cameras_alone(cx);
            for &shard in self.audiences.keys() {
                cx.shard.post(shard, Letter::CutOff(self.call.clone(), contact.is_lost()));
            }
        }
    }

    pub(super) fn tell_cameras_alone(&mut self, cx: &mut Context<'_>) {
        let alone = self.is_alone(cx);
        self.sources.iter_mut().for_each(|(&conn, source)| source.tell_alone(conn, alone, cx));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_relay_that_wakes_from_a_pause_asks_before_it_believes_itself_alone() {
        let woken = Time(5_000_000);
        let pinged = Contact::Owed(Time(0)).pinged(woken, Span::ZERO);
        assert!(!pinged.is_lost() && pinged.deadline() == woken + PONG_SLACK);
        assert!(pinged.pinged(pinged.deadline(), Span::ZERO).is_lost());
    }
}
