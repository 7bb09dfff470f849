//! A hostile peer harms only itself. Each test attacks a running call's own relay.

use std::net::SocketAddr;

use panorelay_proto::access::{Authority, Ticket};
use panorelay_proto::call::Homes;
use panorelay_proto::machine::{ConnId, Net};
use panorelay_proto::member::RelayId;
use panorelay_proto::placement::router;
use panorelay_proto::recording::{CameraId, TakeSecret};
use panorelay_proto::take::Take;
use panorelay_proto::unit::{Header, MAX_UNIT_BYTES, TakeId, Track, UnitId, checksum};
use panorelay_proto::units::{Rate, TimeDelta};
use panorelay_proto::wire::{
    Constraints, Datagram, Fragment, Hello, Media, Message, Pull, Reason, Report, SnapshotRequest,
    Start, Stop, TransportFeedback, VERSION, View, Want,
};

use crate::calls::running;
use crate::world::{Node, TOKEN, World, take};

/// The relay's egress: about three times what its honest viewers take.
const EGRESS_MBPS: f64 = 10.0;
const PAYLOAD: [u8; 1000] = [1; 1000];

/// Runs an attack, and checks that nobody else noticed and that memory grew by at most so much.
#[track_caller]
fn withstand(most_mib: u64, attack: impl FnOnce(&mut World)) {
    let mut world = running(1, EGRESS_MBPS, 4);
    let soft = |world: &World| world.viewers().map(|viewer| viewer.soft_pictures).sum::<usize>();
    let before = soft(&world);
    let heap = allocation_counter::measure(|| attack(&mut world));
    world.run(500);
    world.assert_all_well(100);
    assert_eq!(soft(&world), before, "others lost tiles");
    assert!(heap.bytes_max <= most_mib << 20, "{} KiB", heap.bytes_max >> 10);
}

pub fn address(world: &World, call: &str) -> SocketAddr {
    router(&call.parse().unwrap(), &world.members[0]).address
}

pub fn pull(want: Want) -> Message {
    Message::Pull(Pull { take: TakeId(1), want, ..Pull::default() })
}

pub fn hello(call: &str) -> Hello {
    Hello {
        version: VERSION,
        call: call.into(),
        token: TOKEN.into(),
        secret: None,
        newcomer: None,
        replay: None,
        outline_parts: false,
        max_kbps: None,
    }
}

pub fn heard(world: &World, puppet: usize) -> (&[Message], usize) {
    let Node::Puppet(messages, bytes) = &world.nodes[puppet] else { panic!("not a puppet") };
    (messages, *bytes)
}

#[track_caller]
pub fn assert_refused(world: &mut World, (puppet, conn): (usize, ConnId), reason: Reason) {
    world.run(50);
    let last = heard(world, puppet).0.last();
    assert!(matches!(last, Some(Message::Refused(it)) if it.reason == reason), "{last:?}");
    assert!(!world.is_open(conn));
}

fn join(world: &mut World, ticket: Option<Ticket>) -> (usize, ConnId) {
    let joined =
        world.add_puppet(address(world, "hall"), Message::Join { hello: hello("hall"), ticket });
    world.run(50);
    joined
}

fn ticket(world: &mut World) -> Ticket {
    let (puppet, _) = join(world, None);
    let [Message::Assignment { ticket, .. }] = heard(world, puppet).0 else {
        panic!("not admitted")
    };
    ticket.clone()
}

fn assigned(world: &mut World) -> (usize, ConnId) {
    let ticket = ticket(world);
    join(world, Some(ticket))
}

/// A camera of a call of its own, which has declared this take.
fn publish(world: &mut World, take: Take) -> (usize, ConnId) {
    let first =
        Message::Publish { hello: hello("other"), insist: true, records: true, ticket: None };
    let (puppet, conn) = world.add_puppet(address(world, "other"), first);
    let homes = Homes {
        take,
        epoch: 1,
        ingest: RelayId(0),
        second: None,
        record: Default::default(),
        ended: false,
        replaces: None,
        stream: None,
        camera: None,
    };
    world.wires.send(conn, Message::Homes(Box::new(homes)));
    world.run(50);
    (puppet, conn)
}

/// A whole, good unit of 1,000 bytes.
fn header(track: u16, frame: u32) -> Header {
    let (take, track, checksum) = (TakeId(1), Track(track), checksum(&PAYLOAD));
    Header { take, track, frame, parent: None, captured: Default::default(), size: 1000, checksum }
}

fn send_start_of(world: &mut World, conn: ConnId, header: Header) {
    let fragment = Fragment { header, offset: 0, len: 1000, bytes: &PAYLOAD };
    let media = Media::new(header.frame.into(), [fragment][..].into());
    world.wires.send_datagram(conn, Datagram::Media(media));
}

pub fn report(world: &World) -> Report {
    let (at, arrivals) =
        (world.now(), TransportFeedback { sent: world.now(), ..TransportFeedback::default() });
    let view = View { at, fov_deg: [90, 90], ..View::default() };
    Report { arrivals, active: true, view, due: None, start: None }
}

#[test]
fn a_bad_first_message_gets_a_clear_refusal() {
    let join = |hello| Message::Join { hello, ticket: None };
    let cases = [
        (join(Hello { version: VERSION + 1, ..hello("hall") }), Reason::Version),
        (Message::OtherVersion { version: 9 }, Reason::Version),
        (join(hello("../../etc/passwd")), Reason::BadCall),
        (join(hello("")), Reason::BadCall),
        (join(Hello { token: "bad".into(), ..hello("hall") }), Reason::Denied),
        (Message::link(hello("hall"), RelayId(5)), Reason::Denied),
        (Message::Link { hello: hello("hall"), relay: RelayId(5) }, Reason::Version),
        (Message::Leave, Reason::Misbehaved),
    ];
    withstand(1, |world| {
        for (first, reason) in cases {
            let puppet = world.add_puppet(address(world, "hall"), first);
            assert_refused(world, puppet, reason);
        }
    });
}

#[test]
fn another_camera_cannot_go_on_with_a_running_take() {
    withstand(1, |world| {
        let hello = Hello { secret: Some(TakeSecret::new(b"forger")), ..hello("hall") };
        let first = Message::Publish { hello, insist: true, records: true, ticket: None };
        let (puppet, conn) = world.add_puppet(address(world, "hall"), first);
        world.run(50);
        // It has declared nothing, and these frames are the true camera's next.
        (0..600).for_each(|frame| send_start_of(world, conn, header(0, frame)));
        world.run(50);
        assert_eq!(heard(world, puppet).1, 0, "none of its units is even acknowledged");

        let homes = Homes {
            take: take(1),
            epoch: 1000,
            ingest: RelayId(0),
            second: None,
            record: Default::default(),
            ended: true,
            replaces: None,
            stream: None,
            camera: Some(CameraId::of(Some(TakeSecret::default()), TOKEN)),
        };
        world.wires.send(conn, Message::Homes(Box::new(homes)));
        assert_refused(world, (puppet, conn), Reason::Denied);
    });
}

/// Links to the call's relay as one whose take of the same number is this camera's, and pulls it.
fn pull_as_relay_of(world: &mut World, secret: TakeSecret) -> (usize, ConnId) {
    let hello = Hello { token: world.keys.peer_token(), ..hello("hall") };
    let first = Message::link(hello, RelayId(5));
    let (puppet, conn) = world.add_puppet(address(world, "hall"), first);
    let homes = Homes {
        take: take(1),
        epoch: 0,
        ingest: RelayId(5),
        second: None,
        record: Default::default(),
        ended: false,
        replaces: None,
        stream: None,
        camera: Some(CameraId::of(Some(secret), TOKEN)),
    };
    world.wires.send(conn, Message::Homes(Box::new(homes)));
    world.wires.send(conn, pull(Want::Base));
    world.run(300);
    (puppet, conn)
}

#[test]
fn no_media_passes_between_relays_that_carry_two_cameras_takes_of_one_number() {
    let mut world = running(1, EGRESS_MBPS, 1);
    let (own, _) = pull_as_relay_of(&mut world, TakeSecret::default());
    assert!(heard(&world, own).1 > 0, "a relay of the same take is sent nothing either");

    let mut world = running(1, EGRESS_MBPS, 1);
    let (rival, conn) = pull_as_relay_of(&mut world, TakeSecret::new(b"forger"));
    assert_eq!(heard(&world, rival).1, 0, "it is sent another camera's frames");
    (0..600).for_each(|frame| send_start_of(&mut world, conn, header(0, frame)));
    world.run(50);
    assert!(world.is_open(conn) && heard(&world, rival).1 == 0, "its frames are not ignored");
    world.assert_all_well(100);
}

#[test]
fn a_newcomer_cannot_pose_as_a_mover_nor_a_viewer_as_a_camera() {
    withstand(1, |world| {
        let good = ticket(world);
        let forged = Ticket(format!("1{}", good.0));
        let (puppet, conn) = join(world, Some(forged));
        assert!(matches!(heard(world, puppet).0, [Message::Assignment { .. }]), "it is a newcomer");
        world.wires.send_datagram(conn, Datagram::Report(report(world)));
        world.run(500);
        assert_eq!(heard(world, puppet).1, 0, "it is sent nothing");
        world.wires.send(conn, Message::Move(Default::default()));
        assert_refused(world, (puppet, conn), Reason::Misbehaved);

        world.keys.expired.store(true, std::sync::atomic::Ordering::Relaxed);
        let first = Message::Publish {
            hello: hello("hall"),
            insist: true,
            records: true,
            ticket: Some(good),
        };
        let puppet = world.add_puppet(address(world, "hall"), first);
        assert_refused(world, puppet, Reason::Denied);
    });
}

#[test]
fn a_ticket_that_is_passed_around_holds_only_two_sessions() {
    withstand(1, |world| {
        let ticket = ticket(world);
        let conns: Vec<_> = (0..20).map(|_| join(world, Some(ticket.clone())).1).collect();
        assert_eq!(conns.into_iter().filter(|&conn| world.is_open(conn)).count(), 2);
    });
}

#[test]
fn a_token_that_names_its_viewer_holds_two_sessions_however_many_tickets_it_collects() {
    withstand(1, |world| {
        let hello = Hello { token: format!("{TOKEN} for eve"), ..hello("hall") };
        let join = |world: &mut World, ticket| {
            let first = Message::Join { hello: hello.clone(), ticket };
            let joined = world.add_puppet(address(world, "hall"), first);
            world.run(50);
            joined
        };
        let puppets: Vec<_> = (0..100).map(|_| join(world, None).0).collect();
        let ticket = |&puppet: &usize| match heard(world, puppet).0 {
            [Message::Assignment { ticket, .. }] => Some(ticket.clone()),
            _ => None,
        };
        let tickets: Vec<_> = puppets.iter().filter_map(ticket).collect();
        assert_eq!(tickets.len(), 4, "room is kept for one admission at a time");
        let conns: Vec<_> = tickets.into_iter().map(|it| join(world, Some(it)).1).collect();
        assert_eq!(conns.into_iter().filter(|&conn| world.is_open(conn)).count(), 2);
    });
}

#[test]
fn a_flood_of_reports_is_mostly_dropped() {
    withstand(2, |world| {
        let (_, conn) = assigned(world);
        for _ in 0..2000 {
            let report = report(world);
            (0..50).for_each(|_| world.wires.send_datagram(conn, Datagram::Report(report.clone())));
            world.run(1);
        }
        let mut dropped = 0;
        world.each_shard(RelayId(0), |_, shard, _| {
            dropped += shard.status().counters.reports_dropped
        });
        assert!(dropped > 98_000, "{dropped} of 100,000");
    });
}

#[test]
fn a_flood_of_messages_ends_the_connection() {
    withstand(1, |world| {
        let (puppet, conn) = assigned(world);
        (0..1000).for_each(|_| world.wires.send(conn, Message::Move(Default::default())));
        assert_refused(world, (puppet, conn), Reason::Misbehaved);
    });
}

#[test]
fn a_viewer_that_never_confirms_anything_is_soon_sent_next_to_nothing() {
    withstand(1, |world| {
        let (puppet, conn) = assigned(world);
        for _ in 0..500 {
            world.wires.send_datagram(conn, Datagram::Report(report(world)));
            world.run(20);
        }
        assert!(Rate::of(heard(world, puppet).1, TimeDelta::ms(10_000)) < Rate::mbps(0.1));
    });
}

#[test]
fn a_viewer_that_lies_about_its_link_and_what_it_holds_gets_only_its_share() {
    withstand(2, |world| {
        let (puppet, conn) = assigned(world);
        for count in 1..=5000_u32 {
            let holds = (0..64).map(|n| UnitId { track: Track(n * 999), frame: u32::MAX - count });
            let start = Some(Start {
                count,
                rate: Rate::UNLIMITED,
                rtt: TimeDelta(count.into()),
                holds: holds.collect(),
                partial: None,
            });
            let mut report = Report { start, active: count % 50 != 0, ..report(world) };
            report.view.fov_deg = [count as u8, (count * 7) as u8];
            world.wires.send_datagram(conn, Datagram::Report(report));
            world.run(4);
        }
        let got = Rate::of(heard(world, puppet).1, TimeDelta::ms(20_000));
        assert!(got < Rate::mbps(EGRESS_MBPS / 4.0), "{got:?}");
    });
}

/// CPU is free in virtual time, so this counts what the work leaves behind: whatever a shard
/// builds for a viewer, it allocates.
#[test]
fn a_start_with_a_new_field_of_view_builds_nothing_large() {
    const STARTS: u32 = 50;
    let allocated = |is_hostile: bool| {
        let mut world = running(1, EGRESS_MBPS, 0);
        let (_, conn) = assigned(&mut world);
        let heap = allocation_counter::measure(|| {
            for count in 1..=STARTS {
                let mut report = report(&world);
                if is_hostile {
                    report.start = Some(Start { count, ..Start::default() });
                    report.view.fov_deg = [count % 10, count / 10].map(|step| 30 + 10 * step as u8);
                }
                world.wires.send_datagram(conn, Datagram::Report(report));
                world.run(200);
            }
        });
        heap.bytes_total
    };
    let for_each_start = allocated(true).saturating_sub(allocated(false)) / u64::from(STARTS);
    assert!((1..32 << 10).contains(&for_each_start), "{for_each_start} bytes");
}

#[test]
fn a_camera_with_an_absurd_take_is_refused() {
    let huge = Take { level_rates: [Rate::mbps(2000.0); 3], ..take(1) };
    withstand(1, |world| {
        for take in [huge, Take { fps: 1e9, ..take(1) }, Take { base_rate: Rate(-1), ..take(1) }] {
            let camera = publish(world, take);
            assert_refused(world, camera, Reason::Misbehaved);
        }
    });
}

#[test]
fn a_camera_with_a_bad_unit_is_cut_off() {
    let cases = [
        Header { checksum: 0, ..header(0, 0) },
        Header { size: MAX_UNIT_BYTES + 1, ..header(0, 0) },
        Header { parent: Some(0), ..header(0, 5000) },
        header(700, 0),
    ];
    withstand(1, |world| {
        for header in cases {
            let (_, conn) = publish(world, take(1));
            send_start_of(world, conn, header);
            world.run(50);
            assert!(!world.is_open(conn), "{header:?}");
        }
    });
}

#[test]
fn a_camera_whose_base_is_far_above_its_declared_rate_is_cut_off() {
    withstand(2, |world| {
        let camera = publish(world, take(1));
        for frame in 0..1000 {
            send_start_of(world, camera.1, header(0, frame));
            world.run(1);
        }
        assert_refused(world, camera, Reason::Misbehaved);
    });
}

#[test]
fn a_camera_cannot_fill_memory_with_tiles_orphans_or_units_that_never_end() {
    withstand(48, |world| {
        let (_, conn) = publish(world, take(1));
        for frame in 1..3000 {
            for track in 2..26 {
                let orphan = Header { parent: Some(frame * 2 - 1), ..header(track, frame * 2) };
                send_start_of(world, conn, orphan);
            }
            send_start_of(world, conn, Header { size: MAX_UNIT_BYTES, ..header(2, frame * 2 + 1) });
            world.run(1);
        }
    });
}

#[test]
fn a_burst_of_requests_for_new_standbys_is_answered_a_few_at_a_time() {
    let mut world = running(2, 1000.0, 1);
    let crowd: Vec<_> = (0..80).map(|_| assigned(&mut world)).collect();
    let answers_to_all = |world: &mut World| {
        for &(_, conn) in &crowd {
            world.wires.send(conn, Message::Move(Constraints::default()));
        }
        world.run(300);
        let messages = crowd.iter().flat_map(|&(puppet, _)| heard(world, puppet).0);
        messages.filter(|message| matches!(message, Message::Assignment { .. })).count()
    };
    assert_eq!([answers_to_all(&mut world), answers_to_all(&mut world)], [50, 100]);
}

#[test]
fn a_snapshot_that_is_never_sent_is_given_up() {
    // One session is a standby from the start. The other is fed for a moment, and then stalls.
    for is_fed in [false, true] {
        let mut world = running(1, EGRESS_MBPS, 0);
        let (puppet, conn) = assigned(&mut world);
        let request = SnapshotRequest { frame: u32::MAX, tiles: (0..8).collect() };
        world.wires.send(conn, Message::Snapshot(request));
        for step in 0..2 {
            world
                .wires
                .send_datagram(conn, Datagram::Report(Report { active: is_fed, ..report(&world) }));
            world.run(20 + step * 24_000);
        }
        let sizes = heard(&world, puppet).0.iter().filter_map(|message| match message {
            &Message::SnapshotSize { bytes } => Some(bytes > 0),
            _ => None,
        });
        assert_eq!(sizes.collect::<Vec<_>>(), [true, false], "fed: {is_fed}");
    }
}

#[test]
fn a_stop_that_lies_years_ahead_overflows_nothing() {
    withstand(2, |world| {
        let (_, conn) = assigned(world);
        for count in 1..200_u32 {
            let mut report = report(world);
            let gaze = panorelay_proto::sphere::Gaze::new(count as f32 * 37.0, 0.0);
            report.view.stop = Some(Stop { gaze, at: world.now() + TimeDelta(1 << (count % 52)) });
            report.start =
                Some(Start { count: count / 20, rate: Rate::mbps(5.0), ..Start::default() });
            world.wires.send_datagram(conn, Datagram::Report(report));
            world.run(20);
        }
    });
}
