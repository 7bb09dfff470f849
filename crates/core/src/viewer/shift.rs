//! Moving to a lighter relay when asked to, without a moment in which either relay is alone.
//!
//! The viewer opens another path and keeps the other two until that has shown a live base. It then
//! becomes the edge, the old edge becomes the standby, and only then is the old standby closed. If
//! it was the standby that asked, the new path simply takes its place.

use super::path::Path;
use super::{Output, Viewer};
use crate::machine::{Event, Net};

use crate::quantity::{Span, Time};
use crate::wire::{Datagram, Message, Shift};

/// A move that has not come about by now is given up. Nothing is lost by staying.
const SHIFT_PATIENCE: Span = Span::ms(2000);

impl Viewer {
    /// Takes a relay's request to move.
    pub(super) fn begin_shift(&mut self, now: Time, shift: &Shift, net: &mut dyn Net) {
        if self.next.is_none() {
            self.next = Some(self.seats.dial(now, &shift.place, net));
            self.next_stands_by = shift.beside.is_some();
        }
    }

    /// Takes an event on the new path.
    pub(super) fn on_next_event(&mut self, now: Time, event: Event<'_>, net: &mut dyn Net) {
        let Some(next) = &mut self.next else { return };
        match event {
            Event::Opened => next.on_opened(now),
            Event::Message(Message::Welcome { .. }) => next.on_welcome(now),
            Event::Message(Message::Detour { ms }) => next.on_detour(ms),
            Event::Datagram(Datagram::Sign(sign)) => next.on_sign(now, sign),
            Event::Message(Message::Take(_) | Message::Ticket { .. }) | Event::Datagram(_) => {}
            Event::Message(_) | Event::Closed => self.drop_next(net),
        }
    }

    /// Moves once the new path has answered, unless the viewer is in trouble just then.
    pub(super) fn shift(&mut self, now: Time, net: &mut dyn Net) {
        let Some(next) = &self.next else { return };
        if now - next.dialled > SHIFT_PATIENCE {
            return self.drop_next(net);
        }
        let [edge, standby] = &self.paths[..] else { return };
        let is_calm = !edge.leaving && !standby.is_active() && !edge.is_working(now);
        let is_ready =
            |next: &mut Path| next.is_ready(now) && !next.sign.alone && next.relay != edge.relay;
        let Some(next) = self.next.take_if(|next| is_calm && is_ready(next)) else { return };
        if self.next_stands_by {
            self.outputs.push(Output::Standby(next.relay));
            net.close(std::mem::replace(&mut self.paths[1], next).conn);
        } else {
            self.paths.insert(0, next);
            self.paths.drain(2..).for_each(|standby| net.close(standby.conn));
            self.paths[1].deactivate(now);
            self.promote(now);
        }
    }

    pub(super) fn drop_next(&mut self, net: &mut dyn Net) {
        self.next.take().into_iter().for_each(|next| net.close(next.conn));
    }
}
