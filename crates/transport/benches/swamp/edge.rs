//! One of the call's other relays, as a script: what it sends to the homes, and at what pace.

use std::collections::{BTreeMap, VecDeque};
use std::sync::{Arc, Mutex};

use panorelay_cc::trunk::TrunkReceiver;
use panorelay_proto::call::Homes;
use panorelay_proto::load::Load;
use panorelay_proto::machine::{ConnId, Event, Machine, Net};
use panorelay_proto::member::{Member, RelayId};
use panorelay_proto::room::ParticipantId;
use panorelay_proto::unit::Track;
use panorelay_proto::units::{Rate, Time, TimeDelta};
use panorelay_proto::wire::{Datagram, Hello, Message, Pull, SeatChange, SeatUse, Want};

use crate::{Options, ZONES, call};

const TICK: TimeDelta = TimeDelta::ms(100);
/// So many relays dial a new home without waiting.
const FIRST_DIALS: u32 = 32;
/// A child has had its chains by then, so that its frames should come at once.
const SETTLING: TimeDelta = TimeDelta::ms(300);

/// What all edges have seen since it was last taken.
#[derive(Default)]
pub struct Seen {
    /// How long after its capture each frame of the base reached a home's child.
    pub delays: Vec<TimeDelta>,
    /// When an edge last got its first frame from a home.
    pub last_linked: Option<Time>,
}

struct Link {
    home: RelayId,
    receiver: TrunkReceiver,
    pull: Pull,
    first_frame: Option<Time>,
    /// The relay that it is to pull from instead.
    referral: Option<RelayId>,
    is_quiet: bool,
    unsent: VecDeque<u64>,
}

pub struct Edge {
    member: Member,
    members: Arc<[Member]>,
    options: Options,
    seen: Arc<Mutex<Seen>>,
    homes: Option<Homes>,
    /// When each new home is to be dialled.
    turns: BTreeMap<RelayId, Time>,
    links: BTreeMap<ConnId, Link>,
    /// The connections that homes have dialled.
    accepted: Vec<ConnId>,
    viewers: u32,
    /// Whether newcomers keep entering here.
    pub is_rushed: bool,
    tick_at: Time,
    ticks: u32,
}

impl Edge {
    pub fn new(
        id: usize,
        members: Arc<[Member]>,
        options: Options,
        seen: Arc<Mutex<Seen>>,
    ) -> Self {
        let (homes, turns, links, accepted, is_rushed) = Default::default();
        Self {
            member: members[id].clone(),
            viewers: options.viewers / options.relays,
            tick_at: panorelay_transport::clock::now() + TICK * fastrand::f64(),
            ticks: id as u32,
            members,
            options,
            seen,
            homes,
            turns,
            links,
            accepted,
            is_rushed,
        }
    }

    pub fn learn(&mut self, now: Time, homes: Homes, net: &mut dyn Net) {
        if self.homes.as_ref().is_some_and(|known| known.stamp() >= homes.stamp()) {
            return;
        }
        let is_former = |_: &ConnId, link: &mut Link| !homes.include(link.home);
        self.links.extract_if(.., is_former).for_each(|(conn, _)| net.close(conn));
        self.turns.retain(|&home, _| homes.include(home));
        let place = self.member.id.0.saturating_sub(FIRST_DIALS);
        for home in homes.relays().filter(|&home| self.links.values().all(|it| it.home != home)) {
            self.turns.entry(home).or_insert(now + self.options.dial_interval * f64::from(place));
        }
        self.homes = Some(homes);
        self.pull(net);
    }

    /// Takes over its share of a dead zone's viewers and standbys.
    pub fn take_over(&mut self) {
        let before = self.seats();
        self.viewers = self.viewers * ZONES / (ZONES - 1);
        let changed = self.seats().skip(before.count() * 3 / 4);
        self.links.values_mut().for_each(|link| link.unsent.extend(changed.clone()));
    }

    /// Its viewers' seats, and as many of standbys.
    fn seats(&self) -> std::ops::Range<u64> {
        let first = u64::from(self.member.id.0 + 1) << 32;
        first..first + 2 * u64::from(self.viewers)
    }

    fn dial(&mut self, home: RelayId, net: &mut dyn Net) {
        let conn = net.dial_endpoint(&self.members[home.0 as usize].endpoint(0));
        net.send(conn, Message::link(Hello::new(&call(), ""), self.member.id));
        net.send(conn, self.load());
        let (receiver, pull, first_frame, referral, is_quiet) = Default::default();
        let unsent = self.seats().collect();
        self.links
            .insert(conn, Link { home, receiver, pull, first_frame, referral, is_quiet, unsent });
        self.pull(net);
    }

    /// Pulls from each home, until it has been referred and has had time to link with its new parent.
    fn pull(&mut self, net: &mut dyn Net) {
        let Some(homes) = &self.homes else { return };
        for (&conn, link) in self.links.iter_mut().filter(|(_, link)| !link.is_quiet) {
            let is_second = link.home != homes.ingest;
            let pull = Pull {
                take: homes.take.id,
                want: if is_second { Want::Base } else { Want::All },
                home: link.home,
                is_second,
                can_forward: self.member.id.0 % ZONES == link.home.0 % ZONES,
                descendants: 0,
            };
            if std::mem::replace(&mut link.pull, pull) != pull {
                net.send(conn, Message::Pull(pull));
            }
        }
    }

    fn tick(&mut self, net: &mut dyn Net) {
        self.ticks += 1;
        let (load, is_load_due) = (self.load(), self.ticks.is_multiple_of(3));
        let most = (self.options.seat_changes / 10 / self.options.relays).max(16) as usize;
        let ingest = self.homes.as_ref().map(|homes| homes.ingest);
        for (&conn, link) in &mut self.links {
            if let Some(parent) = link.referral.filter(|_| !link.is_quiet) {
                link.is_quiet = true;
                net.send(conn, Message::Pull(Pull::default()));
                net.send(conn, Message::Quiet { path: vec![link.home, parent] });
            }
            let change = |seat| SeatChange {
                seat: ParticipantId(seat),
                usage: if seat % 2 == 0 { SeatUse::Fed } else { SeatUse::Connected },
                has_lease: true,
                ..SeatChange::default()
            };
            let changes =
                Vec::from_iter(link.unsent.drain(..most.min(link.unsent.len())).map(change));
            let is_changing = !changes.is_empty();
            if is_changing {
                net.send(conn, Message::Seats { changes });
            }
            if is_load_due && (is_changing || self.is_rushed || !link.is_quiet) {
                net.send(conn, load.clone());
            }
            if is_load_due && self.is_rushed && Some(link.home) == ingest {
                net.send(conn, Message::Reserve { count: 6, withdrawn_tokens: 0 });
            }
        }
        for &conn in self.accepted.iter().filter(|_| is_load_due) {
            net.send(conn, load.clone());
        }
    }

    fn load(&self) -> Message {
        let bases = Rate::mbps(0.1) * f64::from(self.viewers);
        Message::Load(Load {
            member: self.member.clone(),
            committed: bases,
            firm: bases,
            reserved: bases * 0.5,
            reserved_for: None,
            demand: bases * 3.0,
            cpu: None,
            patience: None,
            work: vec![self.viewers],
            viewers: vec![self.viewers],
            arrivals: self.ticks * 2,
        })
    }
}

impl Machine for Edge {
    fn handle(&mut self, now: Time, conn: ConnId, event: Event<'_>, net: &mut dyn Net) {
        match (event, self.links.get_mut(&conn)) {
            (Event::Message(Message::Homes(homes)), _) => self.learn(now, *homes, net),
            (Event::Message(Message::Ping), _) => net.send(conn, Message::Pong),
            (Event::Message(Message::Link { .. }), _) => {
                self.accepted.push(conn);
                net.send(conn, self.load());
            }
            (Event::Message(Message::Route(route)), Some(link)) if !link.is_quiet => {
                link.referral = route.referral
            }
            (Event::Message(Message::Suspect { .. }), Some(link)) => {
                let path = [link.home].into_iter().chain(link.referral).collect();
                net.send(conn, Message::Quiet { path });
            }
            (Event::Datagram(Datagram::Media(media)), Some(link)) => {
                let units = link.receiver.on_media(now, &media, conn, net).expect("they are whole");
                for unit in units.iter().filter(|it| it.header.track == Track::BASE) {
                    let mut seen = self.seen.lock().unwrap();
                    if link.first_frame.is_none() {
                        seen.last_linked = Some(now);
                    }
                    if unit.header.captured - *link.first_frame.get_or_insert(now) > SETTLING {
                        seen.delays.push(now - unit.header.captured);
                    }
                }
            }
            (Event::Closed, Some(link)) => {
                self.turns.insert(link.home, now + TICK * 5.0);
                self.links.remove(&conn);
            }
            (Event::Closed, None) => self.accepted.retain(|&it| it != conn),
            _ => {}
        }
    }

    fn wake(&mut self, now: Time, net: &mut dyn Net) {
        for (home, _) in Vec::from_iter(self.turns.extract_if(.., |_, turn| *turn <= now)) {
            self.dial(home, net);
        }
        self.links.iter_mut().for_each(|(&conn, link)| link.receiver.wake(now, conn, net));
        if now >= self.tick_at {
            self.tick_at += TICK;
            self.tick(net);
        }
    }

    fn deadline(&self) -> Time {
        let feedback = self.links.values().map(|link| link.receiver.deadline());
        feedback.chain(self.turns.values().copied()).fold(self.tick_at, Time::min)
    }
}
