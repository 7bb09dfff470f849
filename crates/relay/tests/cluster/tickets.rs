//! What a ticket and an open connection excuse, and what they do not.

use std::net::SocketAddr;
use std::sync::atomic::Ordering;

use panorelay_client::viewer::{Config, Output};
use panorelay_proto::access::Ticket;
use panorelay_proto::call::Homes;
use panorelay_proto::machine::{ConnId, Net};
use panorelay_proto::member::RelayId;
use panorelay_proto::placement::router;
use panorelay_proto::room::{Presence, Role};
use panorelay_proto::wire::{
    Constraints, Datagram, Hello, Message, Reason, Report, TransportFeedback, View,
};

use crate::calls::{ingest, running};
use crate::keys::FIRST_KEY;
use crate::room::{act, join, room, watched};
use crate::world::{Node, SHARDS, TOKEN, World, take};

/// A shared link.
pub const LINK: &str = "good speaker";
pub const NEXT_KEY: u8 = 8;

/// One connection that the test speaks for.
#[derive(Clone, Copy)]
pub struct Puppet {
    pub node: usize,
    pub conn: ConnId,
}

impl Puppet {
    pub fn dial(world: &mut World, address: SocketAddr, first: Message) -> Self {
        let (node, conn) = world.add_puppet(address, first);
        Self { node, conn }
    }

    pub fn join(
        world: &mut World,
        address: SocketAddr,
        token: &str,
        ticket: Option<Ticket>,
    ) -> Self {
        Self::dial(world, address, Message::Join { hello: hello(token), ticket })
    }

    pub fn messages(self, world: &World) -> &[Message] {
        let Node::Puppet(messages, _) = &world.nodes[self.node] else { panic!("not a puppet") };
        messages
    }

    /// How many bytes of datagrams it has been sent.
    pub fn bytes(self, world: &World) -> usize {
        let Node::Puppet(_, bytes) = world.nodes[self.node] else { panic!("not a puppet") };
        bytes
    }

    /// Whether it has been sent more than heartbeats.
    pub fn was_fed(self, world: &World) -> bool {
        matches!(world.nodes[self.node], Node::Puppet(_, bytes) if bytes > 400)
    }

    pub fn ticket(self, world: &World) -> Option<Ticket> {
        self.messages(world).iter().rev().find_map(|message| match message {
            Message::Ticket { ticket, .. } | Message::Assignment { ticket, .. } => {
                Some(ticket.clone())
            }
            _ => None,
        })
    }

    pub fn refusal(self, world: &World) -> Option<Reason> {
        self.messages(world).iter().find_map(|message| match message {
            Message::Refused(refusal) => Some(refusal.reason),
            _ => None,
        })
    }

    pub fn is_assigned(self, world: &World) -> bool {
        self.messages(world).iter().any(|message| matches!(message, Message::Assignment { .. }))
    }

    /// Has its reports say what has arrived, so that its relay learns what the link carries.
    pub fn acknowledging(self, world: &mut World) -> Self {
        world.wires.receivers.entry(self.node).or_default();
        self
    }

    /// Asks for video.
    pub fn report(self, world: &mut World) {
        self.report_as(world, true);
    }

    /// Reports as an edge's viewer if `active`, and else as a standby's.
    pub fn report_as(self, world: &mut World, active: bool) {
        let at = world.now();
        let arrivals = match world.wires.receivers.get_mut(&self.node) {
            Some(receiver) => receiver.arrivals(at),
            None => TransportFeedback { sent: at, ..TransportFeedback::default() },
        };
        let view = View { at, fov_deg: [90, 90], ..View::default() };
        let report = Report { arrivals, active, view, due: None, start: None };
        world.wires.send_datagram(self.conn, Datagram::Report(report));
    }

    pub fn watch(self, world: &mut World, ms: i64) {
        for _ in 0..ms / 50 {
            self.report(world);
            world.run(50);
        }
    }
}

pub fn hello(token: &str) -> Hello {
    Hello::new(&"hall".parse().unwrap(), token)
}

/// Where a relay has the call's router.
pub fn door(world: &World, relay: u32) -> SocketAddr {
    router(&"hall".parse().unwrap(), &world.members[relay as usize]).address
}

/// Every shard of the cluster.
pub fn shards(world: &World) -> Vec<SocketAddr> {
    let of = |member| (0..SHARDS).map(move |shard| (member, shard));
    world.members.iter().flat_map(of).map(|(it, shard)| it.endpoint(shard).address).collect()
}

/// Asks a relay to be admitted, and waits for the answer.
pub fn knock(world: &mut World, relay: u32, token: &str) -> Puppet {
    let puppet = Puppet::join(world, door(world, relay), token, None);
    world.run(200);
    puppet
}

pub fn admitted(world: &mut World, token: &str) -> Option<Ticket> {
    Some(knock(world, 0, token).ticket(world).expect("it is admitted"))
}

pub fn lock(world: &mut World, guide: usize) {
    act(world, guide, |viewer, _, net| viewer.lock(true, net));
    world.run(1500);
    assert!(room(world, guide).locked);
}

pub fn revoke(world: &World, token: &str) {
    world.keys.revoked.lock().unwrap().push(token.into());
}

/// Has a link admit nobody new.
pub fn replace_link(world: &World, token: &str) {
    world.keys.replaced.lock().unwrap().push(token.into());
}

fn set_keys(world: &mut World, keys: &[u8]) {
    *world.keys.file.lock().unwrap() = keys.into();
    world.run(1000);
}

/// The three steps of the guide to access.
fn replace_key(world: &mut World) {
    for keys in [&[FIRST_KEY, NEXT_KEY][..], &[NEXT_KEY, FIRST_KEY], &[NEXT_KEY]] {
        set_keys(world, keys);
    }
}

/// A camera that declares a take to relay 0.
pub fn publish(world: &mut World, token: &str, ticket: Option<Ticket>, id: u64) -> Puppet {
    publish_at(world, 0, token, ticket, id)
}

pub fn publish_at(
    world: &mut World,
    relay: u32,
    token: &str,
    ticket: Option<Ticket>,
    id: u64,
) -> Puppet {
    let first = Message::Publish { hello: hello(token), insist: true, records: true, ticket };
    let camera = Puppet::dial(world, door(world, relay), first);
    let homes = Homes {
        take: take(id),
        epoch: 1,
        ingest: RelayId(relay),
        second: None,
        record: Default::default(),
        ended: false,
        replaces: None,
        stream: None,
        camera: None,
    };
    world.wires.send(camera.conn, Message::Homes(Box::new(homes)));
    world.run(300);
    camera
}

#[test]
fn a_spare_ticket_passes_neither_a_lock_nor_the_replacement_of_its_link() {
    for reason in [Reason::Locked, Reason::Denied] {
        let mut world = running(3, 1000.0, 0);
        let guide = join(&mut world, "guide", "gus");
        world.run(1500);
        let spare = admitted(&mut world, LINK);
        if reason == Reason::Locked {
            lock(&mut world, guide)
        } else {
            replace_link(&world, LINK)
        }
        world.run(10_000);
        for shard in shards(&world) {
            let again = Puppet::join(&mut world, shard, LINK, spare.clone());
            again.watch(&mut world, 300);
            assert_eq!(again.refusal(&world), Some(reason));
            assert!(!again.was_fed(&world) && again.ticket(&world).is_none());
        }
    }
}

#[test]
fn whoever_is_in_changes_relay_with_an_expired_and_replaced_token_in_a_locked_call() {
    let mut world = running(4, 1000.0, 0);
    let guide = join(&mut world, "guide", "gus");
    let inside = [0, 1, 2].map(|entry| {
        world.add_viewer_with(entry, |config| Config { token: LINK.into(), ..config })
    });
    world.run(1500);
    lock(&mut world, guide);
    replace_link(&world, LINK);
    world.keys.expired.store(true, Ordering::Relaxed);
    for _ in 0..2 {
        world.run(45_000);
        world.kill(watched(&world, inside[0]).edge.unwrap());
    }
    world.run(3000);
    for node in inside {
        let viewer = watched(&world, node);
        let gap = viewer.longest_gap.max(world.now() - viewer.last_picture.unwrap().0);
        assert!(gap.as_ms() <= 500.0, "{gap:?} after {:?}", viewer.notes);
    }
}

#[test]
fn a_newcomer_that_waits_for_the_camera_is_refused_once_its_token_is_revoked() {
    let mut world = World::new(2, 1000.0);
    let early = knock(&mut world, 0, LINK);
    world.run(2000);
    assert!(early.messages(&world).contains(&Message::Waiting));
    revoke(&world, LINK);
    world.add_camera(0, take(1));
    world.run(2000);
    let (address, ticket) = (door(&world, 1), early.ticket(&world));
    let with_ticket = Puppet::join(&mut world, address, LINK, ticket);
    world.run(500);
    for puppet in [early, with_ticket] {
        assert!(!puppet.is_assigned(&world) && puppet.refusal(&world) == Some(Reason::Denied));
    }
}

#[test]
fn a_viewer_that_waits_for_the_camera_gets_in_though_its_token_has_expired_meanwhile() {
    let mut world = World::new(3, 1000.0);
    let viewer = world.add_viewer(0);
    world.run(3000);
    assert_eq!(watched(&world, viewer).notes, [Output::Waiting]);
    world.keys.expired.store(true, Ordering::Relaxed);
    world.run(40_000);
    world.keys.expired.store(false, Ordering::Relaxed);
    world.add_camera(0, take(1));
    world.run(100);
    world.keys.expired.store(true, Ordering::Relaxed);
    world.run(3000);
    assert!(watched(&world, viewer).last_picture.is_some(), "{:?}", watched(&world, viewer).notes);
}

#[test]
fn replacing_a_key_interrupts_nobody_and_the_guide_is_still_the_guide_at_another_relay() {
    let mut world = running(4, 1000.0, 2);
    let guide = join(&mut world, "guide", "gus");
    world.run(2500);
    replace_key(&mut world);
    assert!(world.viewers().take(2).all(|viewer| viewer.longest_gap.as_ms() <= 100.0));
    for _ in 0..2 {
        world.kill(watched(&world, guide).edge.unwrap());
        world.run(3000);
        assert_eq!(room(&world, guide).role, Role::Guide);
    }
    assert!(world.viewers().take(2).all(|viewer| {
        viewer.longest_gap.max(world.now() - viewer.last_picture.unwrap().0).as_ms() <= 500.0
    }));
}

#[test]
fn removing_a_leaked_key_at_once_puts_out_the_viewer_the_camera_and_the_relay_that_it_let_in() {
    let mut world = World::new(1, 1000.0);
    let camera = publish(&mut world, TOKEN, None, 1);
    world.run(1000);
    let (address, ticket) = (door(&world, 0), admitted(&mut world, "good guide"));
    let guide = Puppet::join(&mut world, address, "good guide", ticket);
    world.wires.send(guide.conn, Message::Presence(Presence::default()));
    let link = Message::link(hello("peer"), RelayId(9));
    let relay = Puppet::dial(&mut world, address, link);
    world.run(200);
    assert!([camera, guide, relay].iter().all(|it| world.is_open(it.conn)));
    set_keys(&mut world, &[NEXT_KEY]);
    assert_eq!([camera, guide, relay].map(|it| it.refusal(&world)), [Some(Reason::Denied); 3]);
}

#[test]
fn revoking_a_cameras_token_puts_it_out_and_its_ticket_does_not_bring_it_back() {
    let mut world = World::new(1, 1000.0);
    let thief = publish(&mut world, "good thief", None, 1);
    let ticket = thief.ticket(&world);
    assert!(ticket.is_some());
    revoke(&world, "good thief");
    world.run(1000);
    let again = publish(&mut world, "good thief", ticket, 1);
    assert_eq!([thief, again].map(|it| it.refusal(&world)), [Some(Reason::Denied); 2]);
}

#[test]
fn a_cameras_ticket_is_good_for_its_own_take_and_begins_no_other() {
    let mut world = World::new(1, 1000.0);
    let ticket = publish(&mut world, TOKEN, None, 1).ticket(&world);
    world.keys.expired.store(true, Ordering::Relaxed);
    let same = publish(&mut world, TOKEN, ticket.clone(), 1);
    let later = publish(&mut world, TOKEN, ticket, 2);
    assert!(world.is_open(same.conn) && later.refusal(&world).is_some());
}

#[test]
fn one_viewer_that_keeps_asking_to_move_keeps_no_newcomer_out() {
    let mut world = running(3, 20.0, 0);
    let token = "good listener for eve";
    let ticket = admitted(&mut world, token);
    for round in 0..8 {
        let askers = shards(&world).into_iter();
        let askers: Vec<_> =
            askers.map(|shard| Puppet::join(&mut world, shard, token, ticket.clone())).collect();
        for _ in 0..20 {
            askers
                .iter()
                .for_each(|it| world.wires.send(it.conn, Message::Move(Constraints::default())));
            world.run(25);
        }
        askers.iter().for_each(|it| world.wires.close(it.conn));
        let relay = ingest(&world).0;
        assert!(knock(&mut world, relay, LINK).is_assigned(&world), "in round {round}");
    }
}

#[test]
fn tickets_that_were_collected_one_by_one_start_no_more_feeds_than_a_relay_can_carry() {
    // A relay of 5 Mbit/s carries 50 bases.
    let mut world = running(1, 5.0, 2);
    let tickets: Vec<_> = (0..80).map(|_| admitted(&mut world, LINK)).collect();
    let mut hoard = Vec::new();
    for shard in shards(&world) {
        hoard.extend(tickets.iter().map(|it| Puppet::join(&mut world, shard, LINK, it.clone())));
    }
    for round in 0..40 {
        hoard.iter().for_each(|puppet| puppet.report(&mut world));
        world.run(100);
        let fed: usize = world.hall().iter().map(|(_, call)| call.viewers).sum();
        assert!(round < 8 || (40..=50).contains(&fed), "{fed} are fed in round {round}");
    }
    for viewer in world.viewers() {
        let gap = viewer.longest_gap.max(world.now() - viewer.last_picture.unwrap().0);
        assert!(gap.as_ms() <= 500.0, "{gap:?}");
    }
}

/// Its token and its ticket are those of an honest viewer, whom the three steps must keep.
#[test]
fn a_thief_who_has_outlasted_its_keys_retirement_is_put_out_by_replacing_the_first_key() {
    let mut world = running(2, 1000.0, 0);
    let (address, ticket) = (door(&world, 0), admitted(&mut world, "good for thief"));
    let thief = Puppet::join(&mut world, address, "good for thief", ticket);
    thief.watch(&mut world, 1000);
    replace_key(&mut world);
    assert_eq!(thief.refusal(&world), None);
    *world.keys.file.lock().unwrap() = vec![u8::MAX];
    thief.watch(&mut world, 1000);
    assert_eq!(thief.refusal(&world), Some(Reason::Denied));
}
