//! Asks a candidate's recorder whether frames would be saved there, before a sound home is left for it.
//!
//! A relay that answers a camera may still have a full disk, or be cut off from the catalog.

use panorelay_proto::machine::{ConnId, Event, Listener, Net};
use panorelay_proto::member::{Endpoint, RelayId};
use panorelay_proto::recording::{RecorderHello, RecorderMessage};
use panorelay_proto::units::Time;
use panorelay_proto::wire::Message;

use crate::camera::params::params;

#[derive(Debug, Default)]
pub(super) struct Vetting {
    /// The recorders that have yet to answer, and when each was dialled.
    asked: Vec<(ConnId, Endpoint, Time)>,
    /// The last relay that was found able to save, and when.
    passed: Option<(RelayId, Time)>,
}

impl Vetting {
    pub fn ask(&mut self, now: Time, endpoint: Endpoint, hello: RecorderHello, net: &mut dyn Net) {
        let conn = net.dial_listener(endpoint.recorder(), Listener::Recorder);
        RecorderMessage::Hello(hello).send(conn, net);
        self.asked.push((conn, endpoint, now));
    }

    pub fn owns(&self, conn: ConnId) -> bool {
        self.asked.iter().any(|&(asked, ..)| asked == conn)
    }

    /// Takes an event on one of its connections. Returns the candidate if it has passed.
    pub fn handle(
        &mut self,
        now: Time,
        conn: ConnId,
        event: Event<'_>,
        net: &mut dyn Net,
    ) -> Option<Endpoint> {
        let can_save = match event {
            Event::Opened | Event::Datagram(_) => return None,
            Event::Message(Message::Recording(message)) => matches!(
                *message,
                RecorderMessage::Alive { refusal: None, cannot_commit: false, .. }
            ),
            Event::Message(_) | Event::Closed => false,
        };
        net.close(conn);
        let (_, endpoint, _) = self.asked.extract_if(.., |(asked, ..)| *asked == conn).next()?;
        self.passed = can_save.then_some((endpoint.relay, now)).or(self.passed);
        can_save.then_some(endpoint)
    }

    /// Whether a relay has passed so lately that the attempt which followed may still be running.
    pub fn has_passed(&self, now: Time, relay: RelayId) -> bool {
        self.passed
            .is_some_and(|(it, at)| it == relay && now - at <= params().attempt_timeout * 2.0)
    }

    /// Hangs up on the recorders that were dialled no later than this.
    pub fn give_up(&mut self, dialled_by: Time, net: &mut dyn Net) {
        let overdue = self.asked.extract_if(.., |(.., at)| *at <= dialled_by);
        overdue.for_each(|(conn, ..)| net.close(conn));
    }
}
