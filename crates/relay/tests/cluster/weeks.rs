//! Weeks of random orders, withdrawals, restarts and idle days, checked against a plain model.

use std::sync::atomic::Ordering;

use fastrand::Rng;
use panorelay_proto::access::{Ticket, ViewerId};
use panorelay_proto::machine::Net;
use panorelay_proto::room::{Order, Ruling};
use panorelay_proto::units::TimeDelta;

use crate::decisions::{restart, stop_camera};
use crate::locks::stay;
use crate::runs::order;
use crate::tickets::{Puppet, door, replace_link, revoke};
use crate::world::{World, take};

const RELAYS: u32 = 3;
const DAYS: u32 = 21;

/// What the owner has been told, and so what must hold.
#[derive(Debug, Default)]
struct Model {
    locked: bool,
    ended: bool,
    /// Whether the present named viewer is removed.
    removed: bool,
    /// The numbers of the present link and named viewer. All before them are withdrawn.
    link: u32,
    viewer: u32,
}

impl Model {
    fn tokens(&self) -> [String; 2] {
        [format!("good speaker {}", self.link), format!("good for v{}", self.viewer)]
    }
}

struct Story {
    world: World,
    model: Model,
    random: Rng,
    has_camera: bool,
    /// Tokens that have got in, each with its ticket.
    tickets: Vec<(String, Option<Ticket>)>,
    /// Those that must never get in again.
    barred: Vec<(String, Option<Ticket>)>,
}

impl Story {
    fn set_date(&self) -> u64 {
        let now_s = 1_000_000 + (self.world.now().0 / 1_000_000) as u64;
        self.world.keys.date_s.store(now_s, Ordering::Relaxed);
        now_s
    }

    fn give(&mut self, given: Order) {
        println!("{given:?}");
        let mut tries =
            (0..10).map(|_| order(&mut self.world, self.random.u32(..RELAYS), Some(given)));
        assert!(tries.any(|state| !state.pending), "{given:?} is never confirmed");
        let model = &mut self.model;
        match given {
            Order::Lock | Order::Unlock => model.locked = given == Order::Lock,
            Order::Rule(_, ruling) => model.removed = ruling == Ruling::Removed,
            Order::Open if model.ended => {
                (model.locked, model.ended, model.removed) = Default::default()
            }
            Order::Open => {}
            _ => model.ended = true,
        }
    }

    fn lie_idle(&mut self, days: u32) {
        println!("{days} idle days");
        stop_camera(&mut self.world);
        // Relays count only the time in which they run.
        for step_s in [1.0; 900].into_iter().chain((0..days * 24).map(|_| 3600.0)) {
            self.world.skip(TimeDelta::secs(step_s));
            self.set_date();
            self.world.run(150);
        }
        (self.has_camera, self.model.removed) = (false, false);
        let present = self.model.tokens();
        self.barred.extend(self.tickets.extract_if(.., |(token, _)| !present.contains(token)));
    }

    /// Does one thing, and returns how many days that took.
    fn step(&mut self) -> u32 {
        self.set_date();
        let seat = ViewerId::named(&format!("v{}", self.model.viewer)).into();
        let [link, named] = self.model.tokens();
        match self.random.u32(..13) {
            0 | 1 => self.give(Order::Lock),
            2 => self.give(Order::Unlock),
            3 => self.give(Order::End),
            4 | 5 => self.give(Order::Open),
            6 => self.give(Order::Rule(seat, Ruling::Removed)),
            7 => self.give(Order::Rule(seat, Ruling::Admitted)),
            8 => {
                replace_link(&self.world, &link);
                self.barred.push((link, None));
                self.model.link += 1;
            }
            9 => {
                revoke(&self.world, &named);
                self.barred.extend(self.tickets.extract_if(.., |(token, _)| *token == named));
                (self.model.viewer, self.model.removed) = (self.model.viewer + 1, false);
            }
            10 => {
                let relays = Vec::from_iter((0..RELAYS).filter(|_| self.random.u32(..3) > 0));
                println!("{relays:?} restart");
                restart(&mut self.world, &relays);
            }
            _ => {
                let days = self.random.u32(..4);
                self.lie_idle(days);
                return days;
            }
        }
        0
    }

    /// Whether the bearer of a token, and perhaps of a ticket, gets pictures.
    fn watches(&mut self, token: &str, mut ticket: Option<Ticket>) -> bool {
        let (world, mut was_fed) = (&mut self.world, false);
        for _ in 0..2 {
            let address = door(world, self.random.u32(..RELAYS));
            let viewer = Puppet::join(world, address, token, ticket.clone());
            stay(world, &[viewer], 1200);
            world.wires.close(viewer.conn);
            was_fed |= world.wires.oldest.contains_key(&viewer.node);
            ticket = viewer.ticket(world).or(ticket);
        }
        self.tickets.extend(was_fed.then(|| (token.to_owned(), ticket)));
        was_fed
    }

    fn check(&mut self) {
        if !self.has_camera {
            stop_camera(&mut self.world);
            let take = take(self.set_date() * 1000 + 999);
            self.world.add_camera(self.random.usize(..RELAYS as usize), take);
            self.world.run(2000);
        }
        self.has_camera = !self.model.ended;
        let Model { locked, ended, removed, .. } = self.model;
        let watch = self.model.tokens().map(|token| self.watches(&token, None));
        assert_eq!(watch, [!ended && !locked, !ended && !removed], "{:?}", self.model);
        if let Some((token, ticket)) = self.random.choice(self.barred.clone()) {
            assert!(!self.watches(&token, ticket), "{token} is back");
        }
        let state = order(&mut self.world, self.random.u32(..RELAYS), None);
        assert_eq!((state.locked, state.ended), (locked, ended));
    }
}

fn play(seed: u64, mut world: World) {
    println!("seed {seed}");
    world.disks = Some(Default::default());
    let (model, has_camera, tickets, barred) = Default::default();
    let mut story =
        Story { world, model, random: Rng::with_seed(seed), has_camera, tickets, barred };
    let mut days = 0;
    while days < DAYS {
        days += story.step();
        story.has_camera &= !story.model.ended;
        if story.random.bool() {
            story.check();
        }
    }
}

#[test]
fn the_owners_word_holds_for_weeks() {
    (0..8).chain([13, 39, 127]).for_each(|seed| play(seed, World::new(RELAYS, 1000.0)));
}
