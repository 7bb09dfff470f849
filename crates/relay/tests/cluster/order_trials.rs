//! Random trials of orders under faults. Relays die or are cut off, with or without the catalog, while cameras come
//! and go. An order that is confirmed must hold at every relay, and once all is well every order is confirmed.

use std::sync::atomic::Ordering;

use fastrand::Rng;
use panorelay_proto::access::{Ticket, ViewerId};
use panorelay_proto::machine::Net;
use panorelay_proto::member::RelayId;
use panorelay_proto::room::{Order, Ruling};
use panorelay_proto::units::Time;

use crate::decisions::stop_camera;
use crate::locks::stay;
use crate::runs::{begin_finishing, order};
use crate::tickets::{LINK, Puppet, door};
use crate::world::{World, take};

const EVE: &str = "good for eve";

struct Trial {
    seed: u64,
    world: World,
    random: Rng,
    dead: Vec<RelayId>,
    has_camera: bool,
    /// What eve was given while she was welcome.
    ticket: Option<Ticket>,
}

impl Trial {
    fn relays(&self) -> impl Iterator<Item = RelayId> + use<> {
        (0..self.world.members.len() as u32).map(RelayId)
    }

    fn living(&self) -> Vec<RelayId> {
        self.relays().filter(|it| !self.dead.contains(it)).collect()
    }

    /// The relays that cameras and viewers reach.
    fn reachable(&self) -> Vec<RelayId> {
        self.living().into_iter().filter(|it| !self.world.island.contains(it)).collect()
    }

    fn wait(&mut self) {
        let ms = [0, 30, 300, 2000, 12_000][self.random.usize(..5)];
        println!("{ms} ms pass");
        self.world.run(ms);
    }

    fn begin_take(&mut self) {
        let Some(entry) = self.random.choice(self.reachable()) else { return };
        let now_ms = 1_000_000_000 + self.world.now().0 as u64 / 1000;
        self.world.keys.date_s.store(now_ms / 1000, Ordering::Relaxed);
        self.world.add_camera(entry.0 as usize, take(now_ms));
        println!("a take begins at {entry}");
        self.has_camera = true;
    }

    fn change_camera(&mut self) {
        if !std::mem::take(&mut self.has_camera) {
            return self.begin_take();
        }
        if self.random.bool() {
            println!("the camera finishes");
            begin_finishing(&mut self.world);
            self.world.run(1000);
        }
        println!("the camera is gone");
        stop_camera(&mut self.world);
    }

    fn fail(&mut self) {
        let share = self.random.u8(1..8);
        let some = Vec::from_iter(self.relays().filter(|_| self.random.u8(..8) < share));
        match self.random.u8(..4) {
            0 => {
                let relay = self.random.choice(self.living()).filter(|_| self.living().len() > 1);
                relay.inspect(|&it| self.world.kill(it));
                self.dead.extend(relay);
            }
            1 => self.world.catalog.cut_off = some,
            // The owner and the catalog are on one side, and the camera and the viewers on the other.
            _ if self.world.island.is_empty() => {
                self.world.catalog.cut_off =
                    self.relays().filter(|it| !some.contains(it)).collect();
                self.world.island = some;
            }
            _ => {}
        }
        println!(
            "dead {:?}, apart {:?}, without the catalog {:?}",
            self.dead, self.world.island, self.world.catalog.cut_off
        );
    }

    /// The relays at which the bearer of a token gets pictures that are captured from `since` on, with the ticket
    /// that it has or is given.
    fn feeders(&mut self, token: &str, ticket: Option<Ticket>, since: Time) -> Vec<RelayId> {
        let (relays, mut tickets, mut feeders) = (self.reachable(), vec![ticket; 16], Vec::new());
        for _ in 0..2 {
            let world = &mut self.world;
            let join = |(relay, ticket): (&RelayId, &Option<Ticket>)| {
                Puppet::join(world, door(world, relay.0), token, ticket.clone())
            };
            let viewers = Vec::from_iter(relays.iter().zip(&tickets).map(join));
            stay(world, &viewers, 1500);
            for ((viewer, &relay), ticket) in viewers.iter().zip(&relays).zip(&mut tickets) {
                world.wires.close(viewer.conn);
                feeders.extend(
                    (world.wires.newest.get(&viewer.node) >= Some(&since)).then_some(relay),
                );
                *ticket = viewer.ticket(world).or(ticket.take());
            }
        }
        self.ticket = self.ticket.take().or(tickets.swap_remove(0).filter(|_| token == EVE));
        feeders
    }

    /// Asserts that whom an order keeps out gets no later picture anywhere, even if a take begins only now.
    fn assert_holds(&mut self, given: Order) {
        let since = self.world.now();
        if !self.has_camera {
            self.begin_take();
            self.world.run(3000);
        }
        let feeders = match given {
            Order::Lock => self.feeders(LINK, None, since),
            _ => self.feeders(EVE, self.ticket.clone(), since),
        };
        assert_eq!(feeders, [], "seed {}: {given:?} is confirmed, and does not hold", self.seed);
    }

    fn heal(&mut self) {
        self.world.island.clear();
        self.world.catalog.cut_off.clear();
        let list = self.world.members.clone().into();
        self.dead.drain(..).for_each(|relay| self.world.start(relay, &list));
        self.world.run(10_000);
    }
}

/// Returns whether the order was confirmed during the faults.
fn play(seed: u64) -> bool {
    println!("seed {seed}");
    let mut random = Rng::with_seed(seed);
    let mut world = World::with(random.u32(2..9), 1000.0, |it| it.zone = (it.id.0 % 3).to_string());
    world.disks = Some(Default::default());
    let mut trial =
        Trial { seed, world, random, dead: Vec::new(), has_camera: false, ticket: None };
    if trial.random.bool() {
        trial.begin_take();
        trial.world.run(2000);
        assert!(!trial.feeders(EVE, None, Time(0)).is_empty(), "eve is not fed before the order");
    }
    for _ in 0..trial.random.u8(1..6) {
        if trial.random.u8(..3) == 0 {
            trial.change_camera()
        } else {
            trial.fail()
        }
        trial.wait();
    }
    let removal = Order::Rule(ViewerId::named("eve").into(), Ruling::Removed);
    let given = [Order::Lock, Order::End, removal][trial.random.usize(..3)];
    let mut relays = trial.living();
    relays.retain(|it| !trial.world.catalog.cut_off.contains(it));
    let asked = trial.random.choice(relays);
    let is_confirmed = asked.is_some_and(|it| !order(&mut trial.world, it.0, Some(given)).pending);
    if is_confirmed {
        println!("{given:?} is confirmed at {asked:?}");
        trial.assert_holds(given);
    }
    trial.heal();
    let state = order(&mut trial.world, asked.map_or(0, |it| it.0), Some(given));
    assert!(!state.pending, "{given:?} is pending although all is well");
    trial.assert_holds(given);
    is_confirmed
}

#[test]
fn an_order_that_is_confirmed_during_faults_holds_at_every_relay() {
    // The later seeds once confirmed an order that did not hold.
    let seeds = (0..60).chain([118, 169, 244, 261, 278, 349, 350, 767]);
    let confirmed = seeds.filter(|&seed| play(seed)).count();
    assert!(confirmed >= 20, "only {confirmed} orders were confirmed during the faults");
}

#[test]
#[ignore = "it takes minutes"]
fn so_it_does_in_a_thousand_more_trials() {
    std::thread::scope(|scope| {
        for first in 60..68 {
            scope.spawn(move || (first..1060).step_by(8).for_each(|seed| _ = play(seed)));
        }
    });
}
