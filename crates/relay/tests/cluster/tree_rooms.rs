//! The room of a tour on many relays, whose guide is as far from the homes as anyone.

use panorelay_proto::machine::Net;
use panorelay_proto::member::RelayId;
use panorelay_proto::room::{MAX_LISTED, Participant, Presence, RoomUpdate};
use panorelay_proto::sphere::Gaze;
use panorelay_proto::wire::{Datagram, Message, Reason, Signal, SignalBody};

use crate::locks::{GUS, lock, remove};
use crate::spares::find;
use crate::tickets::{LINK, Puppet};
use crate::trees::Tour;

struct Event {
    tour: Tour,
    guide: Puppet,
    /// The guide's parent in the ingest's tree.
    parent: RelayId,
    /// Everyone but the tour's own viewers.
    crowd: Vec<(RelayId, Puppet)>,
    steps: usize,
}

impl Event {
    fn new(relays: u32, viewers: u32) -> Self {
        let mut tour = Tour::new(relays, 3, 3);
        let paths = tour.paths().into_iter();
        let (deepest, above) = paths.max_by_key(|(_, it)| it[0].len().min(it[1].len())).unwrap();
        let presence = Presence { guide: true, ..Presence::default() };
        let guide = tour.add_viewer(deepest, GUS, presence).acknowledging(&mut tour.world);
        let replaced = tour.viewers.insert(deepest, guide).unwrap();
        tour.world.wires.close(replaced.conn);
        let parent = *above[0].last().unwrap();
        let mut event = Self { tour, guide, parent, crowd: Vec::new(), steps: 0 };
        for number in relays..viewers {
            let presence = Presence { name: format!("Guest {number}."), ..Presence::default() };
            let relay = RelayId(number % relays);
            let viewer = event.tour.add_viewer(relay, LINK, presence);
            event.crowd.push((relay, viewer.acknowledging(&mut event.tour.world)));
            if number % 500 == 0 {
                event.step();
            }
        }
        event
    }

    /// Runs for 100 ms, in which everyone reports.
    fn step(&mut self) {
        self.steps += 1;
        for (_, viewer) in &self.crowd {
            viewer.report(&mut self.tour.world);
        }
        self.tour.run(100);
    }

    #[track_caller]
    fn expect_within(&mut self, most_ms: usize, what: &str, holds: impl Fn(&Self) -> bool) {
        let first = self.steps;
        while !holds(self) {
            assert!((self.steps - first) * 100 < most_ms, "not so after {most_ms} ms: {what}");
            self.step();
        }
        println!("{what}: {} ms", (self.steps - first) * 100);
    }

    /// What a viewer has been told of the room, the latest first.
    fn updates(&self, viewer: Puppet) -> impl Iterator<Item = &RoomUpdate> {
        viewer.messages(&self.tour.world).iter().rev().filter_map(|message| match message {
            Message::Room(update) => Some(&**update),
            _ => None,
        })
    }

    fn hands(&self) -> Vec<&Participant> {
        let list = self.updates(self.guide).find_map(|update| update.participants.as_ref());
        list.into_iter().flatten().filter(|it| it.hand).collect()
    }

    fn counts_everyone(&self) -> bool {
        let all = (self.tour.viewers.len() + self.crowd.len()) as u32;
        let room = self.updates(self.guide).next();
        room.is_some_and(|room| [room.audience, room.heat.iter().sum()] == [all; 2])
    }

    /// Has the guide speak and say "look here" in turn, while its parent dies.
    fn talk_through_a_failure(&mut self) {
        let mut sent = Vec::new();
        for number in 0..30 {
            if number == 5 {
                self.tour.kill(self.parent);
                self.crowd.retain(|(relay, _)| *relay != self.parent);
            }
            let (packet, previous) = (vec![7; 40].into(), Default::default());
            let body = match number % 2 {
                0 => SignalBody::LookHere { request: number, spot: Gaze::default() },
                _ => SignalBody::Voice { index: number, packet, previous },
            };
            let signal = Signal { from: Default::default(), number, body };
            self.tour.world.wires.send_datagram(self.guide.conn, Datagram::Signal(signal));
            sent.push(self.tour.world.now());
            self.step();
        }
        (0..2).for_each(|_| self.step());
        let mut slowest_ms: f64 = 0.0;
        for (relay, viewer) in &self.crowd {
            let heard = &self.tour.world.wires.signals[&viewer.node];
            assert_eq!(heard.len(), sent.len(), "at relay {relay}");
            let delays = heard.iter().map(|(at, it)| (*at - sent[it.number as usize]).as_ms());
            slowest_ms = delays.fold(slowest_ms, f64::max);
        }
        println!("everyone has each signal: {slowest_ms} ms");
        assert!(slowest_ms < 120.0, "{slowest_ms} ms, at 10 a hop");
    }
}

fn guide_an_event(relays: u32, viewers: u32) {
    let mut event = Event::new(relays, viewers);
    event.expect_within(3000, "the heat map has everyone", Event::counts_everyone);
    event.talk_through_a_failure();
    event.expect_within(1000, "it has everyone who is left", Event::counts_everyone);

    let last = format!("guest {}.", viewers - 1);
    assert_eq!(find(&mut event.tour.world, event.guide, &last, None).total, 1);
    let raised = Presence { hand: true, ..Presence::default() };
    for (_, viewer) in event.crowd.iter().step_by(2) {
        event.tour.world.wires.send(viewer.conn, Message::Presence(raised.clone()));
    }
    event.expect_within(2000, "hands fill the list", |it| it.hands().len() == MAX_LISTED - 1);

    let unwanted = event.hands()[0].id;
    remove(&mut event.tour.world, event.guide, unwanted);
    event.expect_within(300, "one is removed", |it| {
        it.crowd.iter().any(|(_, viewer)| viewer.refusal(&it.tour.world) == Some(Reason::Removed))
    });
    event.crowd.retain(|(_, viewer)| viewer.refusal(&event.tour.world).is_none());

    lock(&mut event.tour.world, event.guide);
    event.expect_within(300, "everyone knows of the lock", |it| {
        let is_lock = |message: &Message| matches!(message, Message::Marks(marks) if marks.locked);
        it.crowd.iter().all(|(_, viewer)| viewer.messages(&it.tour.world).iter().any(is_lock))
    });
    event.expect_within(2000, "the lock is confirmed", |it| {
        it.updates(it.guide).next().is_some_and(|room| room.locked && !room.pending)
    });

    event.expect_within(2000, "nobody else has gone", Event::counts_everyone);
    assert!(event.crowd.iter().all(|(_, viewer)| viewer.refusal(&event.tour.world).is_none()));
}

#[test]
fn a_guide_deep_in_the_trees_sees_and_reaches_everyone_while_its_parent_dies() {
    guide_an_event(90, 1000);
}

#[test]
#[ignore = "takes 20 minutes and several GB, and fails: see Voices in docs/known-issues.md"]
fn a_guide_sees_and_reaches_a_hundred_thousand() {
    guide_an_event(150, 100_000);
}
