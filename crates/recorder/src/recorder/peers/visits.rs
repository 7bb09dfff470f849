//! Seeing that parked peers still run. Their replicas count, so a death must be noticed in seconds.
//!
//! A visit is a handshake and one heartbeat. Giving a peer its turn costs far more, since every
//! take that is shared with it is then compared anew.

use std::collections::BTreeMap;
use std::ops::Bound;

use panorelay_proto::access::{Authority, Right};
use panorelay_proto::machine::{ConnId, Event, Net};
use panorelay_proto::member::RelayId;
use panorelay_proto::recording::{RecorderHello, RecorderMessage};
use panorelay_proto::units::Time;
use panorelay_proto::wire::Message;

use super::Peers;
use crate::params::params;

#[derive(Debug, Default)]
pub(super) struct Visits {
    /// The visits that await an answer, and when each began.
    open: BTreeMap<ConnId, (RelayId, Time)>,
    /// The relay that was visited last. They are visited in the order of their numbers.
    last: Option<RelayId>,
    next_at: Time,
}

impl Visits {
    pub fn has(&self, conn: ConnId) -> bool {
        self.open.contains_key(&conn)
    }
}

impl Peers {
    /// Begins the visits that are due, and ends those that have had no answer.
    pub fn visit_parked(
        &mut self,
        now: Time,
        me: RelayId,
        keys: &dyn Authority,
        net: &mut dyn Net,
    ) {
        let is_overdue =
            |_: &ConnId, &mut (_, began): &mut (_, Time)| now - began > params().peer_timeout;
        for (conn, (relay, began)) in Vec::from_iter(self.visits.open.extract_if(.., is_overdue)) {
            net.close(conn);
            self.unpark(now, relay, began);
        }
        let parked = self.all.values().filter(|peer| peer.parked).count();
        let spacing =
            (params().visit_interval * (1.0 / parked.max(1) as f64)).max(params().visit_spacing);
        // An idle recorder looks only at each heartbeat, and then makes up for that much.
        self.visits.next_at = self.visits.next_at.max(now - params().heartbeat_interval * 2.0);
        while self.visits.next_at <= now
            && let Some(relay) = self.next_parked()
        {
            (self.visits.last, self.visits.next_at) = (Some(relay), self.visits.next_at + spacing);
            let Some(member) = self.members.iter().find(|member| member.id == relay) else {
                continue;
            };
            let conn = net.dial(member.recorder());
            let hello = RecorderHello::new(keys.peer_token(), Right::Peer, None);
            RecorderMessage::Hello(hello).send(conn, net);
            RecorderMessage::Alive {
                refusal: None,
                told_all: None,
                visitor: Some(me),
                stamp: None,
                testimony: None,
            }
            .send(conn, net);
            self.visits.open.insert(conn, (relay, now));
        }
    }

    /// Returns whether the event was of a visit.
    pub fn on_visit_event(
        &mut self,
        now: Time,
        conn: ConnId,
        event: &Event,
        net: &mut dyn Net,
    ) -> bool {
        let Some(&(relay, _)) = self.visits.open.get(&conn) else { return false };
        let was_refusing = self.get(relay).is_some_and(|peer| peer.refusing);
        let is_as_before = match event {
            Event::Opened | Event::Datagram(_) => return true,
            Event::Message(Message::Recording(note)) => {
                matches!(&**note, RecorderMessage::Alive { refusal, .. } if refusal.is_some() == was_refusing)
            }
            Event::Message(_) | Event::Closed => false,
        };
        self.visits.open.remove(&conn);
        net.close(conn);
        if !is_as_before {
            self.unpark(now, relay, now);
        }
        true
    }

    /// Gives a peer its turn now, if it is still parked. It has been silent `since` then.
    fn unpark(&mut self, now: Time, relay: RelayId, since: Time) {
        if let Some(peer) = self.all.get_mut(&relay).filter(|peer| peer.parked) {
            (peer.parked, peer.conn, peer.heard, peer.used) = (false, None, since, now);
        }
    }

    fn next_parked(&self) -> Option<RelayId> {
        let after = self.visits.last.map_or(Bound::Unbounded, Bound::Excluded);
        let mut round = self.all.range((after, Bound::Unbounded)).chain(&self.all);
        round.find(|(_, peer)| peer.parked).map(|(&relay, _)| relay)
    }
}
