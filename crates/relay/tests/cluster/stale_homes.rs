//! Messages between two shards cross, while a call's router is dropped and made anew.

use std::net::SocketAddr;
use std::sync::Arc;

use panorelay_proto::access::{Open, Pass, Ticket, ViewerId};
use panorelay_proto::call::{CallName, Homes};
use panorelay_proto::catalog::CatalogUpdate;
use panorelay_proto::machine::{ConnId, Event, Machine, Net};
use panorelay_proto::member::{Member, RelayId};
use panorelay_proto::placement::router_shard;
use panorelay_proto::sphere::{Layout, Projection};
use panorelay_proto::take::Take;
use panorelay_proto::unit::{TakeId, Track, Unit, UnitId};
use panorelay_proto::units::{Rate, Time, TimeDelta};
use panorelay_proto::wire::{Datagram, Fragment, Hello, Media, Message, Report, View};
use panorelay_relay::admission::Floor;
use panorelay_relay::{Config, Shard};

const ROUTER: usize = 0;
const VIEWERS: usize = 1;

/// A network that loses everything.
struct Void;

impl Net for Void {
    fn dial(&mut self, _: SocketAddr) -> ConnId {
        unreachable!("the relay is alone")
    }
    fn close(&mut self, _: ConnId) {}
    fn send(&mut self, _: ConnId, _: Message) {}
    fn send_datagram(&mut self, _: ConnId, _: Datagram<'_>) {}
    fn max_datagram(&self, _: ConnId) -> usize {
        1200
    }
}

/// One relay, whose shards' messages wait until the test carries them.
struct Relay {
    now: Time,
    call: CallName,
    shards: [Shard; 2],
}

impl Relay {
    fn new() -> Self {
        let member = Member::new(RelayId(0), [127, 0, 0, 1].into(), vec![1, 2], Rate::mbps(100.0));
        let mut calls = (0..).map(|n| format!("call{n}").parse().unwrap());
        let call = calls.find(|call| router_shard(call, &member) == ROUTER).unwrap();
        let shards = [ROUTER, VIEWERS].map(|shard| {
            let (member, authority, strategy) =
                (member.clone(), Arc::new(Open), Default::default());
            Shard::new(
                Time(0),
                Config { member, shard, authority, strategy, floor: Floor::Low, seed: 1 },
            )
        });
        Self { now: Time(0), call, shards }
    }

    fn give(&mut self, shard: usize, conn: u64, event: Event<'_>) {
        self.shards[shard].handle(self.now, ConnId(conn), event, &mut Void);
    }

    fn tick(&mut self, shard: usize) {
        self.now += TimeDelta::ms(100);
        self.shards[shard].wake(self.now, &mut Void);
    }

    fn carry_from(&mut self, shard: usize) {
        for (to, envelope) in self.shards[shard].outbox().collect::<Vec<_>>() {
            self.shards[to].deliver(self.now, envelope, &mut Void);
        }
    }

    fn join(&mut self, conn: u64) {
        let ticket = Some(Ticket::issue(
            &Open,
            &self.call,
            "",
            &Pass::new(&Open, ViewerId(7), Default::default()),
        ));
        let hello = Hello::new(&self.call, "");
        self.give(VIEWERS, conn, Event::Opened);
        self.give(VIEWERS, conn, Event::Message(Message::Join { hello, ticket }));
    }

    fn publish(&mut self, conn: u64, layout: Layout) {
        let (id, base_rate, level_rates) = (TakeId(1), Rate::mbps(0.1), [Rate::mbps(0.4); 3]);
        let take =
            Take { id, layout, fps: 25.0, base_rate, level_rates, pictures: None, sound: false };
        let (ingest, record) = (RelayId(0), Default::default());
        let homes = Homes {
            take,
            epoch: 1,
            ingest,
            second: None,
            record,
            ended: false,
            replaces: None,
            stream: None,
            camera: None,
        };
        let hello = Hello::new(&self.call, "");
        self.give(ROUTER, conn, Event::Opened);
        self.give(
            ROUTER,
            conn,
            Event::Message(Message::Publish { hello, insist: true, records: true, ticket: None }),
        );
        self.give(ROUTER, conn, Event::Message(Message::Homes(Box::new(homes))));
    }
}

/// A camera declares a take of 4 by 2 tiles and leaves. Another declares the same number with `layout`.
fn declare_twice(layout: Layout) {
    let mut relay = Relay::new();
    relay.join(1);
    relay.carry_from(VIEWERS);
    relay.give(VIEWERS, 1, Event::Closed);
    relay.tick(VIEWERS);

    // One turn of the router's shard. Its post of the first take leaves only when that ends.
    relay.publish(2, Layout::grid(Projection::Erp, 4, 2));
    relay.give(ROUTER, 2, Event::Closed);
    relay.carry_from(VIEWERS);
    relay.tick(ROUTER);
    relay.join(3);
    relay.carry_from(ROUTER);
    relay.carry_from(VIEWERS);

    relay.publish(4, layout);
    let (take, uplink) = (TakeId(1), Rate::ZERO);
    let catalog = CatalogUpdate {
        take,
        version: 1,
        uplink,
        tracks: Vec::new(),
        base_mse: None,
        original: None,
    };
    relay.give(ROUTER, 4, Event::Message(Message::Catalog(Box::new(catalog))));
    let id = UnitId { track: Track::BASE, frame: 0 };
    let unit = Unit::seal(take, id, None, Time(0), vec![1; 100].into());
    let media = Media::new(0, [Fragment::of(&unit, 0, 100)][..].into());
    relay.give(ROUTER, 4, Event::Datagram(Datagram::Media(media)));
    relay.tick(ROUTER);
    relay.carry_from(ROUTER);

    let view = View { fov_deg: [90, 90], ..View::default() };
    let report = Report { active: true, view, ..Report::default() };
    relay.give(VIEWERS, 3, Event::Datagram(Datagram::Report(report)));
    relay.tick(VIEWERS);
}

#[test]
fn a_take_that_is_declared_twice_alike_does_no_harm() {
    declare_twice(Layout::grid(Projection::Erp, 4, 2));
}

#[test]
fn a_take_that_is_declared_again_with_fewer_tiles_does_not_panic() {
    declare_twice(Layout::grid(Projection::Erp, 1, 1));
}
