//! Random trials of what is delivered while a call is locked, unlocked and locked again, seats are put out and let
//! in, links are replaced and a relay is cut off. Viewers come back by any ticket that they have ever had.
//!
//! No unit, snapshot, voice, message or note may reach a viewer if it is of a time when an order kept that viewer out.

use std::ops::Range;

use fastrand::Rng;
use panorelay_proto::access::Ticket;
use panorelay_proto::machine::Net;
use panorelay_proto::member::RelayId;
use panorelay_proto::room::{Order, ParticipantId, Ruling};
use panorelay_proto::units::{Time, TimeDelta};
use panorelay_proto::wire::{Message, SignalBody, SnapshotRequest};

use crate::admissions::{attend, message, note, post, words};
use crate::calls::{ingest, running};
use crate::locks::{cut_off, heal, not_homes, stay};
use crate::recorded_talk::burst;
use crate::room::join;
use crate::runs::order;
use crate::tickets::{Puppet, door, replace_link};
use crate::world::World;

/// What is captured or said this long before an order may reach the relays after it.
const ON_THE_WAY: TimeDelta = TimeDelta::ms(100);
/// No lock names a seat whose viewer has been away for so long.
const LONG_AWAY: TimeDelta = TimeDelta::ms(40_000);

#[derive(Clone, Copy, Debug, PartialEq)]
enum Bar {
    Lock,
    Removal,
    Replacement,
}

#[derive(Default)]
struct Person {
    token: String,
    is_named: bool,
    /// All that it has been given, and its seat by the first.
    tickets: Vec<Ticket>,
    seat: Option<ParticipantId>,
    conns: Vec<Puppet>,
    /// The one that is open, and when it last had one.
    open: Option<Puppet>,
    seen_at: Option<Time>,
    /// What keeps it out and since when, and the times when something did.
    bars: Vec<(Bar, Time)>,
    private: Vec<Range<Time>>,
}

impl Person {
    fn lift(&mut self, now: Time, is_lifted: impl Fn(Bar) -> bool) {
        let lifted = self.bars.extract_if(.., |(bar, _)| is_lifted(*bar));
        self.private.extend(lifted.map(|(_, since)| since..now - ON_THE_WAY));
    }

    /// When each thing that it was sent was captured, said or written. `spoken` has that of each packet of voice.
    fn delivered(&self, world: &World, spoken: &[Time]) -> Vec<(&'static str, Time)> {
        let mut all = Vec::new();
        for &conn in &self.conns {
            let units = world.wires.captured.get(&conn.node).into_iter().flatten();
            all.extend(units.map(|&at| ("a unit", at)));
            all.extend(conn.messages(world).iter().filter_map(|it| match it {
                Message::Piece(piece) => Some(("a snapshot", piece.fragment().header.captured)),
                _ => None,
            }));
            let signals = world.wires.signals.get(&conn.node).into_iter().flatten();
            all.extend(signals.filter_map(|(_, signal)| match signal.body {
                SignalBody::Voice { index, .. } => Some(("a voice", spoken[index as usize])),
                _ => None,
            }));
            all.extend(words(world, conn).iter().map(|it| ("a post", Time(it.parse().unwrap()))));
        }
        all
    }
}

struct Trial {
    world: World,
    random: Rng,
    people: Vec<Person>,
    guide: usize,
    spoken: Vec<Time>,
    far: RelayId,
    is_cut: bool,
}

impl Trial {
    fn wait(&mut self, ms: i64) {
        let open = Vec::from_iter(self.people.iter().filter_map(|it| it.open));
        stay(&mut self.world, &open, ms);
        for person in &mut self.people {
            let Some(conn) = person.open else { continue };
            person.tickets.extend(conn.ticket(&self.world));
            person.seen_at = Some(self.world.now());
        }
    }

    /// Gives an order, and returns whether it is confirmed.
    fn order(&mut self, given: Order) -> bool {
        let home = ingest(&self.world).0;
        !order(&mut self.world, home, Some(given)).pending
    }

    fn lock(&mut self) {
        let issued = self.world.now();
        if self.order(Order::Lock) {
            let is_away = |it: &&mut Person| it.seen_at.is_none_or(|at| issued - at > LONG_AWAY);
            for person in self.people.iter_mut().filter(|it| !it.is_named).filter(is_away) {
                person.bars.push((Bar::Lock, self.world.now()));
            }
        }
    }

    fn unlock(&mut self) {
        let now = self.world.now();
        self.people.iter_mut().for_each(|it| it.lift(now, |bar| bar == Bar::Lock));
        self.order(Order::Unlock);
    }

    fn rule(&mut self, nth: usize) {
        let (Some(seat), now) = (self.people[nth].seat, self.world.now()) else { return };
        if !self.people[nth].bars.is_empty() {
            self.people[nth].lift(now, |bar| bar != Bar::Replacement);
            self.order(Order::Rule(seat, Ruling::Admitted));
        } else if self.order(Order::Rule(seat, Ruling::Removed)) {
            self.people[nth].bars.push((Bar::Removal, self.world.now()));
        }
    }

    fn replace(&mut self, nth: usize) {
        let person = &mut self.people[nth];
        replace_link(&self.world, &person.token);
        if person.tickets.is_empty() {
            person.bars.push((Bar::Replacement, Time(0)));
        }
    }

    fn leave(&mut self, nth: usize) {
        self.people[nth].open.take().inspect(|it| self.world.wires.close(it.conn));
    }

    fn come(&mut self, nth: usize) {
        self.leave(nth);
        let (world, person) = (&mut self.world, &mut self.people[nth]);
        let relay = if self.random.bool() { self.far.0 } else { self.random.u32(..4) };
        if person.tickets.is_empty() {
            let asker = Puppet::join(world, door(world, relay), &person.token, None);
            world.run(200);
            world.wires.close(asker.conn);
            let Some(ticket) = asker.ticket(world).filter(|_| asker.is_assigned(world)) else {
                return;
            };
            let pass = ticket.open(&*world.keys, &"hall".parse().unwrap(), &person.token);
            (person.seat, person.tickets) = (pass.map(|it| it.viewer.into()), vec![ticket]);
        }
        let ticket = self.random.choice(&person.tickets).cloned();
        let conn = attend(world, relay, &person.token, ticket);
        (person.open, person.seen_at) = (Some(conn), Some(world.now()));
        person.conns.push(conn);
        self.wait(200);
        let request = SnapshotRequest { frame: 0, tiles: vec![0] };
        self.world.wires.send(conn.conn, Message::Snapshot(request));
    }

    /// Has the owner write, and the guide's link deliver a second of speech at once.
    fn talk(&mut self) {
        let now = self.world.now();
        let (text, made_ms) = (now.0.to_string(), (now.0 as u64 / 1000).saturating_sub(200));
        post(
            &mut self.world,
            if self.random.bool() { message(&text) } else { note(&text, 1, made_ms) },
        );
        // A gap in the indexes keeps a packet from repeating the one before it.
        let first = self.spoken.len() as u32 + 1;
        self.spoken.extend([now; 51]);
        burst(&mut self.world, self.guide, first..first + 50);
    }

    /// Cuts a relay off, or mends that. Its copy of the calls stays behind for longer than its links.
    fn change_network(&mut self) {
        if std::mem::take(&mut self.is_cut) {
            // This network loses messages for good, so the links that have lost any must time out.
            self.wait(2000);
            heal(&mut self.world);
        } else if std::mem::take(&mut *self.world.keys.behind.lock().unwrap()).is_empty() {
            cut_off(&mut self.world, [self.far; 2]);
            *self.world.keys.behind.lock().unwrap() = vec![self.far];
            self.is_cut = true;
        }
    }

    fn step(&mut self) {
        let nth = self.random.usize(..self.people.len());
        let action = self.random.u8(..20);
        println!("{:?}: action {action} for person {nth}", self.world.now());
        match action {
            0..4 => self.lock(),
            4..6 => self.unlock(),
            6..9 => self.rule(nth),
            9 => self.replace(nth),
            10..12 => self.change_network(),
            12 => self.leave(nth),
            _ => self.come(nth),
        }
        self.talk();
        let ms = [200, 200, 200, 500, 500, 2000, 2000, 41_000][self.random.usize(..8)];
        self.wait(if ms > 2000 && action != 12 { 1000 } else { ms });
    }
}

/// Returns how many viewers were sent anything after they had been kept out.
fn play(seed: u64) -> usize {
    println!("seed {seed}");
    let mut world = running(4, 1000.0, 0);
    let (far, guide) = (not_homes(&world)[0], join(&mut world, "guide", "gus"));
    world.run(2000);
    let person = |nth: usize| match nth {
        0 => Person { token: "good for eve".into(), is_named: true, ..Person::default() },
        _ => Person { token: format!("good listener {nth}"), ..Person::default() },
    };
    let (random, people) = (Rng::with_seed(seed), (0..5).map(person).collect());
    let mut trial = Trial { world, random, people, guide, spoken: Vec::new(), far, is_cut: false };
    (0..40).for_each(|_| trial.step());
    let mut served = 0;
    for (nth, person) in trial.people.iter_mut().enumerate() {
        let delivered = person.delivered(&trial.world, &trial.spoken);
        served += usize::from(!person.private.is_empty() && !delivered.is_empty());
        person.lift(trial.world.now() + ON_THE_WAY, |_| true);
        for (what, at) in delivered {
            let span = person.private.iter().find(|it| it.contains(&at));
            assert_eq!(span, None, "seed {seed}: person {nth} was sent {what} of {at:?}");
        }
    }
    served
}

#[test]
fn nothing_of_a_time_when_an_order_kept_a_viewer_out_is_ever_delivered_to_it() {
    let served: usize = (0..40).map(play).sum();
    assert!(served >= 40, "only {served} viewers were served after they had been kept out");
}

#[test]
#[ignore = "it takes minutes"]
fn nor_is_it_in_a_thousand_more_trials() {
    std::thread::scope(|scope| {
        for first in 40..48 {
            scope.spawn(move || (first..1040).step_by(8).for_each(|seed| _ = play(seed)));
        }
    });
}
