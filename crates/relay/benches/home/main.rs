//! For how long the ingest of a huge call keeps its thread from the media, at worst, through all that concerns seats.
//!
//! Usage: `cargo bench --bench home -- [SEATS [RELAYS]]`. The ingest is a real shard, and its peers are scripts.
//! There is no media, encryption or socket.

mod edges;
mod rig;

use std::net::IpAddr;

use panorelay_proto::call::{CallName, Homes};
use panorelay_proto::decisions::{Author, Decision, Decisions, SeatSet};
use panorelay_proto::machine::ConnId;
use panorelay_proto::member::{Member, RelayId};
use panorelay_proto::recording::RecordMode;
use panorelay_proto::room::ParticipantId;
use panorelay_proto::sphere::{Layout, Projection};
use panorelay_proto::take::Take;
use panorelay_proto::unit::TakeId;
use panorelay_proto::units::Rate;
use panorelay_proto::wire::{Hello, Message, SeatQuery, SeatUse, Verdict};

use self::edges::{Edges, LAST_CHILD, ZONES};
use self::rig::{Rig, decode};

/// The second home, and the relay of the guide.
const SECOND: usize = 1;
const GUIDE: usize = 4;
const LOST_ZONE: usize = 2;

struct Event {
    rig: Rig,
    edges: Edges,
    call: CallName,
    camera: ConnId,
    /// The parts of the second home's list of the places in use that it has yet to send, and what it has noted.
    places: (Vec<SeatSet>, u32),
    /// The ingest's answers that the script waits for.
    answers: Vec<Message>,
}

impl Event {
    fn new(seats: usize, relays: u32) -> Self {
        let member = |id: u32| {
            let ports = (1..=if id == 0 { 1 } else { 4 }).collect();
            let member = Member::new(RelayId(id), id.to_be_bytes().into(), ports, Rate::mbps(5e4));
            Member { zone: (id as usize % ZONES).to_string(), ..member }
        };
        let (members, call) = (Vec::from_iter((0..relays).map(member)), "event".parse().unwrap());
        let mut rig = Rig::new(&members, 2 * seats as u32);
        let hello = Hello::new(&call, "");
        let camera =
            rig.connect(&Message::Publish { hello, insist: true, records: false, ticket: None });
        rig.deliver(camera, &Message::Homes(Box::new(homes())));
        let (places, answers) = Default::default();
        Self { rig, edges: Edges::new(&members, seats), call, camera, places, answers }
    }

    /// Runs one part of the story, and prints what it has cost the ingest.
    fn phase(&mut self, name: &str, story: impl FnOnce(&mut Self)) -> f64 {
        let began = self.rig.now;
        story(self);
        let (cost, seconds) =
            (std::mem::take(&mut self.rig.cost), (self.rig.now - began).as_secs());
        let (busy, (longest, what)) = (cost.total.as_secs_f64() / seconds * 100.0, cost.longest);
        let longest_ms = longest.as_secs_f64() * 1e3;
        println!("{name:34} {seconds:6.2} s {busy:5.0}% busy {longest_ms:8.2} ms for {what}");
        longest_ms
    }

    fn run_until(&mut self, mut is_done: impl FnMut(&Self) -> bool) {
        let began = self.rig.now;
        while !is_done(self) {
            assert!((self.rig.now - began).as_secs() < 120.0, "the ingest does not answer");
            self.step();
        }
    }

    fn run(&mut self, ms: usize) {
        (0..ms).for_each(|_| self.step());
    }

    fn step(&mut self) {
        self.rig.advance();
        self.edges.tick(&self.call, &mut self.rig);
        if self.rig.now.0 % 250_000 == 0 {
            self.rig.deliver(self.camera, &Message::Pong);
        }
        for (conn, address) in std::mem::take(&mut self.rig.wires.dialled) {
            let IpAddr::V4(host) = address.ip() else { unreachable!("all members have IPv4") };
            let edge = &mut self.edges.all[host.to_bits() as usize];
            edge.dialled.push(conn);
            if !edge.is_dead {
                self.rig.deliver(conn, &edge.load());
            }
        }
        for conn in std::mem::take(&mut self.rig.wires.closed) {
            self.edges.all.iter_mut().for_each(|edge| edge.dialled.retain(|&it| it != conn));
        }
        for (conn, bytes) in std::mem::take(&mut self.rig.wires.sent) {
            self.on_message(conn, decode(&bytes));
        }
        if let Some(seats) = self.places.0.pop() {
            let (noted, has_more) = (Some(self.places.1), !self.places.0.is_empty());
            self.send(SECOND, &Message::Places { seats, noted, has_more });
        }
    }

    fn on_message(&mut self, conn: ConnId, message: Message) {
        let relay = || self.edges.all.iter().position(|it| it.conn == Some(conn) && !it.is_dead);
        match message {
            Message::Verdicts { verdicts } => {
                let Some(relay) = relay() else { return };
                for (_, seat, _) in verdicts.into_iter().filter(|it| it.2 == Verdict::Lease) {
                    self.edges.report(relay, seat, SeatUse::Connected, true);
                }
            }
            Message::Suspect { .. } => {
                let Some(relay) = relay() else { return };
                self.send(relay, &self.edges.all[relay].quiet());
            }
            Message::AskPlaces { taken } if self.places.0.is_empty() => {
                let seats = Vec::from_iter(self.edges.seats.keys().copied());
                self.places =
                    (seats.chunks(1024).map(|it| it.iter().copied().collect()).collect(), taken);
            }
            Message::Found { .. }
            | Message::Census(_)
            | Message::Reserved { .. }
            | Message::Places { .. } => {
                self.answers.push(message);
            }
            Message::Refused(refusal) => panic!("{refusal:?}"),
            _ => {}
        }
    }

    fn send(&mut self, relay: usize, message: &Message) {
        self.rig.deliver(self.edges.all[relay].conn.expect("it has linked"), message);
    }

    /// Sends a question, and waits for the first answer that `read` accepts.
    fn ask<T>(
        &mut self,
        relay: usize,
        question: &Message,
        read: impl Fn(&Message) -> Option<T>,
    ) -> T {
        self.answers.clear();
        self.send(relay, question);
        self.run_until(|event| event.answers.last().and_then(&read).is_some());
        self.answers.last().and_then(read).expect("it has come")
    }

    fn search(&mut self, query: &str) -> usize {
        let query = SeatQuery { query: query.into(), after: None };
        self.ask(GUIDE, &Message::Find { asker: (0, 0), query }, |answer| match answer {
            Message::Found { page, .. } => Some(page.total as usize),
            _ => None,
        })
    }

    fn census(&mut self) -> SeatSet {
        self.ask(GUIDE, &Message::AskCensus { with_seats: true, lock_age_ms: None }, |answer| {
            match answer {
                Message::Census(census) => census.held.clone(),
                _ => None,
            }
        })
    }

    fn count_places(&mut self) -> usize {
        self.ask(SECOND, &Message::AskPlaces { taken: 0 }, |answer| {
            matches!(answer, Message::Places { has_more: false, .. }).then_some(())
        });
        let count = |answer: &Message| match answer {
            Message::Places { seats, .. } => seats.iter().count(),
            _ => 0,
        };
        self.answers.iter().map(count).sum()
    }

    /// Has twenty relays ask for blocks of seats for 6 s, for 5,000 newcomers a second. Returns how many they get.
    fn rush(&mut self) -> u32 {
        self.answers.clear();
        for relay in (1..=20).cycle().take(240) {
            self.send(relay, &Message::Reserve { count: 125, withdrawn_tokens: 0 });
            self.run(25);
        }
        let count = |answer: &Message| match answer {
            Message::Reserved { blocks, .. } => blocks.iter().map(|block| block.count).sum(),
            _ => 0,
        };
        self.answers.iter().map(count).sum()
    }

    fn lock(&mut self) {
        let guide = Author { at_ms: 1, guide: ParticipantId(1), turn: None };
        let lock = Decisions::of([(guide, Decision::Lock)]);
        let brief = |decisions| Message::Briefing {
            decisions: Box::new(decisions),
            clock: None,
            has_more: false,
        };
        self.send(GUIDE, &brief(lock.clone()));
        let named = Decisions::naming(lock.lock().expect("it is one"), self.census());
        self.send(GUIDE, &brief(named));
    }

    /// The parents of the dead say that they have fallen silent.
    fn lose_zone(&mut self) {
        self.edges.lose_zone(LOST_ZONE);
        self.run(750);
        for relay in (LOST_ZONE..self.edges.all.len()).step_by(ZONES).filter(|&it| it > LAST_CHILD)
        {
            self.send(3, &Message::Suspect { relay: RelayId(relay as u32) });
        }
    }
}

fn homes() -> Homes {
    let take = Take {
        id: TakeId(1),
        layout: Layout::grid(Projection::Erp, 8, 4),
        fps: 30.0,
        base_rate: Rate::mbps(1.0),
        level_rates: [10.0, 25.0, 60.0].map(Rate::mbps),
        pictures: None,
        sound: false,
    };
    let (stream, ended, replaces, camera) = Default::default();
    let (ingest, second) = (RelayId(0), Some(RelayId(SECOND as u32)));
    Homes {
        take,
        epoch: 3,
        ingest,
        second,
        record: RecordMode::Off,
        stream,
        ended,
        replaces,
        camera,
    }
}

fn main() {
    let mut numbers = std::env::args().filter_map(|argument| argument.parse().ok());
    let (seats, relays) = (numbers.next().unwrap_or(1_000_000), numbers.next().unwrap_or(1000));
    let event = &mut Event::new(seats, relays as u32);
    let settle = |event: &mut Event| event.run_until(|event| event.edges.have_reported());
    let longest_ms = [
        event.phase("A new ingest learns all seats", settle),
        event.phase("Nothing happens", |it| it.run(5000)),
        event.phase("The guide lists all seats", |it| assert_eq!(it.search(""), seats)),
        event.phase("The guide looks for a name", |it| assert_eq!(it.search("guest"), seats)),
        event.phase("The other home counts", |it| assert_eq!(it.count_places(), seats)),
        event.phase("5,000 join each second", |it| assert!(it.rush() >= 10_000)),
        event.phase("A zone is lost", |it| {
            it.lose_zone();
            settle(it);
        }),
        event.phase("Its relays are forgotten", |it| it.run(40_000)),
        event.phase("The call is locked", |it| {
            it.lock();
            it.run(3000);
            assert!(it.census().iter().eq(it.edges.seats.keys().copied()));
        }),
        event.phase("The guide lists the lock's seats", |it| assert_eq!(it.search(""), seats)),
    ];
    let longest_ms = longest_ms.into_iter().fold(0.0, f64::max);
    println!("With {seats} seats on {relays} relays the longest step took {longest_ms:.2} ms.");
}
