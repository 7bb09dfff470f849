//! What a connection to a recorder may still do once its token has expired or been withdrawn.

use std::net::SocketAddr;
use std::sync::{Arc, Mutex};

use panorelay_proto::access::*;
use panorelay_proto::call::CallName;
use panorelay_proto::machine::{ConnId, Event, Machine, Net};
use panorelay_proto::member::{Member, RelayId};
use panorelay_proto::recording::*;
use panorelay_proto::take::Take;
use panorelay_proto::unit::TakeId;
use panorelay_proto::units::{Rate, Time, TimeDelta};
use panorelay_proto::wall_clock::WallTime;
use panorelay_proto::wire::{Datagram, Message};
use panorelay_recorder::{MemoryDisk, Recorder};

use crate::site::take;

#[derive(Clone, Copy, PartialEq)]
enum Standing {
    Good,
    Expired,
    Withdrawn(Withdrawal),
}

/// Every token gives every right, and all fare alike.
struct Keys(Mutex<Standing>);

impl Authority for Keys {
    fn check(&self, _: &str, _: &CallName, _: Right) -> Result<(), String> {
        if *self.0.lock().unwrap() == Standing::Good { Ok(()) } else { Err("no".into()) }
    }
    fn withdrawal(&self, _: &str, _: &CallName, _: Right) -> Option<Withdrawal> {
        match *self.0.lock().unwrap() {
            Standing::Withdrawn(how) => Some(how),
            _ => None,
        }
    }
    fn peer_token(&self) -> String {
        String::new()
    }
    fn secrets(&self) -> Vec<Secret> {
        vec![Secret::default()]
    }
    fn now(&self) -> WallTime {
        WallTime::from_secs(0)
    }
}

/// The connections that the recorder has closed.
#[derive(Default)]
struct Closed(Vec<ConnId>);

impl Net for Closed {
    fn dial(&mut self, _: SocketAddr) -> ConnId {
        unreachable!("there is no other relay")
    }
    fn close(&mut self, conn: ConnId) {
        self.0.push(conn);
    }
    fn send(&mut self, _: ConnId, _: Message) {}
    fn send_datagram(&mut self, _: ConnId, _: Datagram<'_>) {}
    fn max_datagram(&self, _: ConnId) -> usize {
        0
    }
}

struct Desk {
    now: Time,
    keys: Arc<Keys>,
    recorder: Recorder,
    closed: Closed,
    opened: u64,
}

fn hall() -> CallName {
    "hall".parse().unwrap()
}

fn manifest(id: u64) -> Manifest {
    let camera = Some(CameraId::of(None, "token"));
    Manifest { camera, ..Manifest::new(hall(), Take { id: TakeId(id), ..take() }) }
}

fn save(id: u64) -> RecorderMessage {
    RecorderMessage::Save {
        manifest: manifest(id),
        from: 0,
        levels: Levels::new(RecordMode::Top),
        age_ms: None,
    }
}

impl Desk {
    fn new() -> Self {
        let member = Member::new(RelayId(0), [10, 0, 0, 1].into(), vec![0], Rate::mbps(100.0));
        let (now, keys) = (Time(0), Arc::new(Keys(Mutex::new(Standing::Good))));
        let (mut recorder, mut closed) =
            (Recorder::new(now, &member, keys.clone(), 1), Closed::default());
        for event in MemoryDisk::new(DiskId(1)).boot() {
            recorder.on_disk(now, event, &mut closed);
        }
        Self { now, keys, recorder, closed, opened: 0 }
    }

    fn open(&mut self, right: Right, ticket: Option<Ticket>) -> ConnId {
        self.opened += 1;
        let conn = ConnId(self.opened);
        self.recorder.handle(self.now, conn, Event::Opened, &mut self.closed);
        let hello =
            RecorderHello { ticket, ..RecorderHello::new("token".into(), right, Some(hall())) };
        self.accepts(conn, RecorderMessage::Hello(hello));
        conn
    }

    /// Sends a request, and says whether the connection is still open.
    fn accepts(&mut self, conn: ConnId, request: RecorderMessage) -> bool {
        self.recorder.handle(self.now, conn, Event::Message(request.into()), &mut self.closed);
        !self.closed.0.contains(&conn)
    }

    /// Changes what the keys say of tokens, and lets a second pass.
    fn set(&mut self, standing: Standing) {
        *self.keys.0.lock().unwrap() = standing;
        for _ in 0..100 {
            self.now += TimeDelta::ms(10);
            self.recorder.wake(self.now, &mut self.closed);
        }
    }
}

#[test]
fn an_idle_connection_is_closed_within_a_second_of_its_token_being_withdrawn() {
    for how in [Withdrawal::Revoked, Withdrawal::KeyRemoved] {
        let mut desk = Desk::new();
        let rights = [Right::Read, Right::Administer, Right::Publish, Right::Peer];
        let conns = rights.map(|right| desk.open(right, None));
        desk.set(Standing::Expired);
        assert_eq!(desk.closed.0, []);
        desk.set(Standing::Withdrawn(how));
        assert_eq!(desk.closed.0, conns);
    }
}

#[test]
fn an_expired_token_finishes_reading_but_lists_and_deletes_nothing_and_reads_no_later_take() {
    let mut desk = Desk::new();
    let camera = desk.open(Right::Publish, None);
    assert!(desk.accepts(camera, save(1)));
    let [reader, lister, deleter] =
        [Right::Read, Right::Read, Right::Administer].map(|right| desk.open(right, None));
    let camera = desk.open(Right::Publish, None);
    assert!(desk.accepts(camera, save(2)));
    desk.set(Standing::Expired);
    let read = |id| RecorderMessage::Read {
        key: manifest(id).key(),
        frame: 0,
        archived: false,
        digest: false,
    };
    assert!(desk.accepts(reader, read(1)));
    assert!(!desk.accepts(reader, read(2)));
    assert!(
        !desk.accepts(
            lister,
            RecorderMessage::List(ListRequest::new(ListSource::Disk, Some(hall())))
        )
    );
    assert!(!desk.accepts(
        deleter,
        RecorderMessage::Delete { key: manifest(1).key(), extent: Default::default(), shown: None }
    ));
}

#[test]
fn a_cameras_ticket_saves_only_its_own_take_and_not_once_its_token_is_revoked() {
    let mut desk = Desk::new();
    let terms = Terms { take: Some(TakeId(1)), ..Terms::default() };
    let pass = Pass::new(&*desk.keys, ViewerId::CAMERA, terms);
    let ticket = Ticket::issue(&*desk.keys, &hall(), "token", &pass);
    let cases = [
        (Standing::Expired, [true, false]),
        (Standing::Withdrawn(Withdrawal::KeyRemoved), [true, false]),
        (Standing::Withdrawn(Withdrawal::Revoked), [false, false]),
    ];
    for (standing, expected) in cases {
        desk.set(standing);
        let saves = [1, 2].map(|id| {
            let camera = desk.open(Right::Publish, Some(ticket.clone()));
            desk.accepts(camera, save(id))
        });
        assert_eq!(saves, expected);
    }
}
