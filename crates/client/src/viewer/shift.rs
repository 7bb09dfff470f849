//! Moving to a lighter relay when asked to, without a moment in which either relay is alone.
//!
//! The viewer opens another path and keeps the other two until that has shown a live base. It then
//! becomes the edge, the old edge becomes the standby, and only then is the old standby closed. If
//! it was the standby that asked, the new path simply takes its place.

use panorelay_proto::machine::{Event, Net};
use panorelay_proto::quantity::Time;
use panorelay_proto::wire::{Datagram, Message, Shift};

use super::path::Path;
use super::{Output, Viewer};
use crate::viewer::params::params;

/// A move that is under way.
pub(super) struct Shifting {
    /// To the relay that the viewer has been asked to move to.
    pub path: Path,
    replaces: Seat,
}

/// One of a viewer's two relays. Its value is that relay's place among the viewer's paths.
#[derive(Clone, Copy)]
enum Seat {
    Edge = 0,
    Standby = 1,
}

impl Viewer {
    /// Takes a request to move, which came on the path at `index`. A relay can give away only its
    /// own seat.
    pub(super) fn begin_shift(
        &mut self,
        now: Time,
        index: usize,
        shift: &Shift,
        net: &mut dyn Net,
    ) {
        let replaces = if shift.beside.is_some() { Seat::Standby } else { Seat::Edge };
        if self.shifting.is_none() && index == replaces as usize {
            let path = self.seats.dial(now, &shift.place, net);
            self.shifting = Some(Shifting { path, replaces });
        }
    }

    /// Takes an event on the new path.
    pub(super) fn on_shift_event(&mut self, now: Time, event: Event<'_>, net: &mut dyn Net) {
        let Some(Shifting { path, .. }) = &mut self.shifting else { return };
        match event {
            Event::Opened => path.on_opened(now),
            Event::Message(Message::Welcome { .. }) => path.on_welcome(now),
            Event::Message(Message::Detour { ms }) => path.on_detour(ms),
            Event::Datagram(Datagram::Heartbeat(heartbeat)) => path.on_heartbeat(now, heartbeat),
            Event::Message(Message::Take(_) | Message::Uplink(_) | Message::Ticket { .. })
            | Event::Datagram(_) => {}
            Event::Message(_) | Event::Closed => self.give_up_shift(net),
        }
    }

    /// Moves once the new path has answered, unless the viewer is in trouble just then.
    pub(super) fn shift(&mut self, now: Time, net: &mut dyn Net) {
        let Some(Shifting { path, .. }) = &self.shifting else { return };
        if now - path.dialled > params().migration_timeout {
            return self.give_up_shift(net);
        }
        let is_time = self.can_move_to(now, path);
        let Some(Shifting { path, replaces }) = self.shifting.take_if(|_| is_time) else { return };
        match replaces {
            Seat::Standby => {
                self.outputs.push(Output::Standby(path.relay));
                net.close(std::mem::replace(&mut self.paths[1], path).conn);
            }
            Seat::Edge => {
                self.paths.insert(0, path);
                self.paths.drain(2..).for_each(|standby| net.close(standby.conn));
                self.paths[1].deactivate(now);
                self.promote(now);
            }
        }
    }

    fn can_move_to(&self, now: Time, new: &Path) -> bool {
        let [edge, standby] = &self.paths[..] else { return false };
        let is_calm = !edge.leaving && !standby.is_active() && !edge.is_working(now);
        is_calm && new.is_ready(now) && !new.heartbeat.alone && new.relay != edge.relay
    }

    pub(super) fn give_up_shift(&mut self, net: &mut dyn Net) {
        if let Some(Shifting { path, .. }) = self.shifting.take() {
            net.close(path.conn);
        }
    }
}
