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
/// A round trip to another region, or a lost packet sent again within one.
const PONG_WAIT: Span = Span::ms(200);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) enum Contact {
    /// All that was sent has been followed by an answer.
    #[default]
    Answered,
    /// Media has left at this time, and nothing has come back since.
    Owed(Time),
    /// The links were pinged at this time.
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

    /// What it becomes with a ping, if one is due. The wait counts from the ping, so a relay that
    /// was paused does not take its own silence for the others'.
    fn ping(self, now: Time) -> Option<Self> {
        let next = if matches!(self, Self::Owed(_)) { Self::Pinged(now) } else { Self::Lost(now) };
        (now >= self.deadline()).then_some(next)
    }

    pub fn deadline(self) -> Time {
        match self {
            Self::Answered => Time::NEVER,
            Self::Owed(since) => since + PING_AFTER,
            Self::Pinged(at) | Self::Lost(at) => at + PONG_WAIT,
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
        if let Some(pinged) = self.contact.ping(cx.now) {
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
        let pinged = Contact::Owed(Time(0)).ping(woken).unwrap();
        assert!(!pinged.is_lost() && pinged.ping(woken + PONG_WAIT * 0.9).is_none());
        assert!(pinged.ping(woken + PONG_WAIT).is_some_and(Contact::is_lost));
    }
}
