//! Moving to a lighter relay when asked to, without a moment in which either relay is alone.
//!
//! The viewer opens another path and keeps the other two until that has shown a live base. It then
//! becomes the edge, the old edge becomes the standby, and only then is the old standby closed. If
//! it was the standby that asked, the new path simply takes its place.

use panorelay_proto::machine::{Event, Net};
use panorelay_proto::units::Time;
use panorelay_proto::wire::{Datagram, Message, Migration};

use super::path::Path;
use super::{Output, Viewer};
use crate::viewer::params::params;

/// A move that is under way.
pub(super) struct PendingMigration {
    /// To the relay that the viewer has been asked to move to.
    pub path: Path,
    replaces: Slot,
}

/// One of a viewer's two relays. Its value is that relay's place among the viewer's paths.
#[derive(Clone, Copy)]
enum Slot {
    Edge = 0,
    Standby = 1,
}

impl Viewer {
    /// Takes a request to move, which came on the path at `index`. A relay can give away only its
    /// own assignment.
    pub(super) fn begin_migration(
        &mut self,
        now: Time,
        index: usize,
        migration: &Migration,
        net: &mut dyn Net,
    ) {
        let replaces = if migration.beside.is_some() { Slot::Standby } else { Slot::Edge };
        if self.migrating.is_none() && index == replaces as usize {
            let path = self.assignments.dial(now, &migration.endpoint, net);
            self.migrating = Some(PendingMigration { path, replaces });
        }
    }

    /// Takes an event on the new path.
    pub(super) fn on_migration_event(&mut self, now: Time, event: Event<'_>, net: &mut dyn Net) {
        let Some(PendingMigration { path, .. }) = &mut self.migrating else { return };
        match event {
            Event::Opened => path.on_opened(now),
            Event::Message(Message::Welcome { .. }) => path.on_welcome(now),
            Event::Message(Message::InterRegionDelay { ms }) => path.on_inter_region_delay(ms),
            Event::Datagram(Datagram::Heartbeat(heartbeat)) => path.on_heartbeat(now, heartbeat),
            Event::Message(Message::Take(_) | Message::Uplink(_) | Message::Ticket { .. })
            | Event::Datagram(_) => {}
            Event::Message(_) | Event::Closed => self.give_up_migration(net),
        }
    }

    /// Moves once the new path has answered, unless the viewer is in trouble just then.
    pub(super) fn migrate(&mut self, now: Time, net: &mut dyn Net) {
        let Some(PendingMigration { path, .. }) = &self.migrating else { return };
        if now - path.dialled > params().migration_timeout {
            return self.give_up_migration(net);
        }
        let is_time = self.can_move_to(now, path);
        let Some(PendingMigration { path, replaces }) = self.migrating.take_if(|_| is_time) else {
            return;
        };
        match replaces {
            Slot::Standby => {
                self.outputs.push(Output::Standby(path.relay));
                net.close(std::mem::replace(&mut self.paths[1], path).conn);
            }
            Slot::Edge => {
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

    pub(super) fn give_up_migration(&mut self, net: &mut dyn Net) {
        if let Some(PendingMigration { path, .. }) = self.migrating.take() {
            net.close(path.conn);
        }
    }
}
