//! One call's camera cannot stop or starve another call, whatever it declares.
//!
//! CPU is free in virtual time, so work is counted by what it allocates.

use std::sync::Arc;

use panorelay_cc::Assembler;
use panorelay_cc::filter::{Selection, TrunkFilter, holds};
use panorelay_cc::trunk::Priority;
use panorelay_proto::access::{Pass, Ticket, ViewerId};
use panorelay_proto::cache::Cache;
use panorelay_proto::call::Homes;
use panorelay_proto::catalog::{CatalogUpdate, TrackInfo};
use panorelay_proto::machine::{ConnId, Net};
use panorelay_proto::member::RelayId;
use panorelay_proto::placement::router;
use panorelay_proto::recording::RecordMode;
use panorelay_proto::sample;
use panorelay_proto::sphere::{Layout, Projection, Tile};
use panorelay_proto::take::{Pictures, Take};
use panorelay_proto::unit::{Frame, Header, Level, MAX_UNIT_BYTES, TakeId, Track, Unit, UnitId};
use panorelay_proto::units::{Rate, Time, TimeDelta};
use panorelay_proto::wire::{Datagram, Fragment, Media, Message, Reason, SnapshotRequest};
use panorelay_relay::admission::Floor;

use crate::hostile::{assert_refused, hello, report};
use crate::world::{Node, TOKEN, World, take};

const RELAYS: u32 = 3;

/// The call `hall`, with a viewer by each relay.
pub fn cluster(mbps: f64) -> World {
    let mut world = World::with_floor(RELAYS, mbps, Floor::Low, |_| {});
    world.add_camera(0, take(1));
    world.run(200);
    (0..RELAYS as usize).for_each(|entry| _ = world.add_viewer(entry));
    world.run(1800);
    world
}

fn dial(world: &mut World, relay: u32, first: Message) -> (usize, ConnId) {
    let address = router(&"other".parse().unwrap(), &world.members[relay as usize]).address;
    world.add_puppet(address, first)
}

/// A camera of the call `other`, which has declared a recorded take to a relay.
pub fn declare(world: &mut World, relay: u32, take: &Take) -> (usize, ConnId) {
    let first =
        Message::Publish { hello: hello("other"), insist: true, records: true, ticket: None };
    let camera = dial(world, relay, first);
    let homes = Homes {
        take: take.clone(),
        epoch: 2,
        ingest: RelayId(0),
        second: Some(RelayId(1)),
        record: RecordMode::Top,
        ended: false,
        replaces: None,
        stream: None,
        camera: None,
    };
    world.wires.send(camera.1, Message::Homes(Box::new(homes)));
    world.run(50);
    camera
}

/// One viewer of the call `other`, on every relay at once.
pub fn watch_everywhere(world: &mut World) -> Vec<ConnId> {
    let ticket = Ticket::issue(
        &*world.keys,
        &"other".parse().unwrap(),
        TOKEN,
        &Pass::new(&*world.keys, ViewerId(7), Default::default()),
    );
    let join = Message::Join { hello: hello("other"), ticket: Some(ticket) };
    (0..RELAYS).map(|relay| dial(world, relay, join.clone()).1).collect()
}

/// So many viewers of the call `other`, on one shard.
pub fn crowd(world: &mut World, viewers: u64) -> Vec<(usize, ConnId)> {
    let join = |id| {
        let pass = Pass::new(&*world.keys, ViewerId(id), Default::default());
        let ticket = Ticket::issue(&*world.keys, &"other".parse().unwrap(), TOKEN, &pass);
        dial(world, 0, Message::Join { hello: hello("other"), ticket: Some(ticket) })
    };
    let crowd = (1..=viewers).map(join).collect();
    world.run(300);
    crowd
}

pub fn keep_reporting(world: &mut World, viewers: &[ConnId], ms: i64) {
    for _ in 0..ms / 50 {
        for &conn in viewers {
            world.wires.send_datagram(conn, Datagram::Report(report(world)));
        }
        world.run(50);
    }
}

/// The viewers of `hall` keep their tiles and their relays, and a newcomer is let in.
#[track_caller]
fn assert_hall_is_unharmed(world: &mut World, own_viewers: &[ConnId]) {
    let marks = |world: &World| -> Vec<_> {
        world.viewers().take(RELAYS as usize).map(|it| (it.soft_pictures, it.edge)).collect()
    };
    let before = marks(world);
    keep_reporting(world, own_viewers, 2000);
    world.add_viewer(0);
    keep_reporting(world, own_viewers, 2000);
    world.assert_all_well(100);
    assert_eq!(marks(world), before);
}

pub fn unit(track: Track, frame: Frame, parent: Option<Frame>, bytes: usize) -> Unit {
    Unit::seal(TakeId(1), UnitId { track, frame }, parent, Time(0), vec![1; bytes].into())
}

pub fn send(world: &mut World, conn: ConnId, unit: &Unit) {
    for offset in (0..unit.header.size).step_by(1000) {
        let fragment = Fragment::of(unit, offset, (unit.header.size - offset).min(1000));
        world.wires.send_datagram(conn, Datagram::Media(Media::new(0, [fragment][..].into())));
    }
}

fn bytes_in(world: &mut World) -> u64 {
    let mut bytes = 0;
    world.each_shard(RelayId(0), |_, shard, _| bytes += shard.status().counters.bytes_in);
    bytes
}

#[test]
fn a_superseded_takes_backlog_is_only_recorded_and_only_a_few_senders_are_kept() {
    let mut world = cluster(100.0);
    let offer_backlog = |world: &mut World| {
        let first =
            Message::Publish { hello: hello("other"), insist: true, records: true, ticket: None };
        let (_, conn) = dial(world, 0, first);
        world.wires.send(conn, Message::Backlog { take: TakeId(1), secret: Default::default() });
        world.run(50);
        conn
    };
    let (backlog, (_, plain)) = (offer_backlog(&mut world), declare(&mut world, 0, &take(1)));
    let (_, live) = declare(&mut world, 0, &take(2));
    assert!(world.is_open(backlog) && !world.is_open(plain));
    send(&mut world, backlog, &unit(Track::BASE, 7, None, 3000));
    world.run(50);
    let mut recorded = Vec::new();
    world.each_shard(RelayId(0), |_, shard, _| recorded.extend(shard.recorded()));
    let [(_, Some(_), unit)] = &recorded[..] else { panic!("{} units", recorded.len()) };
    assert_eq!((unit.header.take, unit.header.frame), (TakeId(1), 7));

    let more: Vec<_> = (0..6).map(|_| offer_backlog(&mut world)).collect();
    assert_eq!(more.iter().filter(|&&conn| world.is_open(conn)).count(), 3);
    assert!(world.is_open(live));
    assert_hall_is_unharmed(&mut world, &[]);
}

#[test]
fn a_catalog_of_absurd_bitrates_cuts_no_link_and_takes_no_room() {
    let mut world = cluster(100.0);
    let cameras: Vec<_> = (0..RELAYS).map(|relay| declare(&mut world, relay, &take(1)).1).collect();
    let viewers = watch_everywhere(&mut world);
    let bitrate = Rate::mbps(4e6);
    let info = TrackInfo { frames: TrackInfo::ALWAYS, bitrate, mse: None, size: None };
    let tracks = (0..8).map(|tile| (Track::of(Tile(tile), Level::Low), info.clone())).collect();
    let catalog = CatalogUpdate {
        take: TakeId(1),
        version: 1,
        uplink: Rate::ZERO,
        tracks,
        base_mse: None,
        original: None,
    };
    for conn in cameras {
        world.wires.send(conn, Message::Catalog(Box::new(catalog.clone())));
    }
    assert_hall_is_unharmed(&mut world, &viewers);
}

#[test]
fn a_take_that_is_declared_and_never_sent_takes_no_room() {
    let (base_rate, level_rates) = (Rate::mbps(10.0), [Rate::mbps(160.0); 3]);
    for fps in [0.1, 30.0, 480.0] {
        let mut world = cluster(100.0);
        let take = Take { fps, base_rate, level_rates, ..take(1) };
        let cameras = [0, 1].map(|relay| declare(&mut world, relay, &take).1);
        let viewers = watch_everywhere(&mut world);
        assert_hall_is_unharmed(&mut world, &viewers);
        assert!(cameras.iter().chain(&viewers).all(|&conn| world.is_open(conn)));
    }
}

#[test]
fn one_huge_keyframe_does_not_hold_room_for_ever() {
    let mut world = cluster(100.0);
    let take = Take { base_rate: Rate::mbps(10.0), ..take(1) };
    let cameras = [0, 1].map(|relay| declare(&mut world, relay, &take).1);
    for frame in 0..30 {
        let bytes = if frame == 0 { MAX_UNIT_BYTES as usize } else { 1 };
        let unit = unit(Track::BASE, frame, frame.checked_sub(1), bytes);
        cameras.iter().for_each(|&conn| send(&mut world, conn, &unit));
        world.run(1000);
    }
    assert_hall_is_unharmed(&mut world, &[]);
    assert!(cameras.iter().all(|&conn| world.is_open(conn)));
}

#[test]
fn a_camera_that_really_sends_more_than_the_relays_carry_keeps_no_newcomer_out() {
    let mut world = cluster(20.0);
    let take = Take { base_rate: Rate::mbps(10.0), ..take(1) };
    let cameras = [0, 1].map(|relay| declare(&mut world, relay, &take).1);
    let viewers = watch_everywhere(&mut world);
    for frame in 0..80 {
        let unit = unit(Track::BASE, frame, frame.checked_sub(1), 62_500);
        cameras.iter().for_each(|&conn| send(&mut world, conn, &unit));
        keep_reporting(&mut world, &viewers, 50);
        if frame == 40 {
            world.add_viewer(0);
        }
    }
    let newcomer = world.viewers().last().unwrap();
    assert!(newcomer.last_picture.is_some(), "one call's camera has taken the room of all");
}

#[test]
fn a_base_that_would_crowd_out_other_calls_is_refused() {
    let mut world = cluster(100.0);
    let camera = declare(&mut world, 0, &Take { base_rate: Rate::mbps(400.0), ..take(1) });
    assert_refused(&mut world, camera, Reason::Misbehaved);
}

#[test]
fn a_camera_that_sends_what_it_declares_is_counted_in_full() {
    // Five times 8K, which is the most that a take may have.
    let (base_rate, level_rates) = (Rate::mbps(5.0), [48.0, 112.0, 300.0].map(Rate::mbps));
    let take = Take { base_rate, level_rates, ..sample::take() };
    let mut cache = Cache::new(take.clone());
    for frame in 0..15 {
        for track in take.tracks() {
            let rate = track.tile().map_or(base_rate, |(_, level)| take.tile_rate(level));
            let size = rate.bytes_in(take.frame_interval()) as u32;
            cache.insert(Arc::new(Unit::hollow(Header {
                size,
                ..sample::unit(track, frame).header
            })));
        }
        cache.tick(Time(0) + TimeDelta::ms(40) * f64::from(frame));
    }
    assert_eq!(
        (Selection::ALL.bitrate(&cache, Rate::ZERO), cache.base_rate()),
        (take.full_rate(), base_rate)
    );
    assert!(
        Floor::Low.reservation(&cache) >= base_rate + Floor::Low.tile_reservation(cache.catalog())
    );
}

#[test]
fn old_frames_do_not_get_the_base_past_its_limit() {
    let mut world = World::new(1, 100.0);
    let (_, conn) = declare(&mut world, 0, &take(1));
    for round in 1..=20 {
        send(&mut world, conn, &unit(Track::BASE, round * 1000, None, 1));
        for frame in round * 1000 - 60..round * 1000 - 40 {
            send(&mut world, conn, &unit(Track::BASE, frame, None, 50_000));
        }
        world.run(50);
    }
    assert!(world.is_open(conn), "a backlog for the recording looks the same");
    assert!((400_000..600_000).contains(&bytes_in(&mut world)), "{}", bytes_in(&mut world));
}

#[test]
fn a_flood_of_tiny_units_is_cut_to_what_the_largest_take_needs() {
    let mut world = World::new(1, 100.0);
    let take = Take { layout: Layout::grid(Projection::Erp, 16, 16), ..take(1) };
    let (_, conn) = declare(&mut world, 0, &take);
    for frame in 0..500 {
        (2..770).for_each(|track| send(&mut world, conn, &unit(Track(track), frame, None, 1)));
        world.run(1);
    }
    world.run(50);
    assert!((200_000..260_000).contains(&bytes_in(&mut world)), "{}", bytes_in(&mut world));
}

#[test]
fn a_herd_is_started_by_what_is_believed_of_its_base_and_not_by_what_is_declared() {
    let mut world = World::new(1, 30.0);
    declare(&mut world, 0, &Take { base_rate: Rate::mbps(10.0), ..take(1) });
    for (_, conn) in crowd(&mut world, 10) {
        world.wires.send_datagram(conn, Datagram::Report(report(&world)));
    }
    world.run(150);
    let mut fed = 0;
    world.each_shard(RelayId(0), |_, shard, _| {
        fed += shard.status().calls.iter().map(|call| call.viewers).sum::<usize>();
    });
    assert_eq!(fed, 10);
}

#[test]
fn a_flood_of_dear_snapshots_takes_bounded_work_and_each_viewer_has_its_turn() {
    let mut world = World::new(1, 100.0);
    let take = Take { fps: 480.0, layout: Layout::grid(Projection::Erp, 16, 16), ..take(1) };
    let (_, camera) = declare(&mut world, 0, &take);
    let crowd = crowd(&mut world, 20);
    // Each snapshot walks 100,000 units, since only the low level has its keyframes.
    for frame in 0..128_u32 {
        for track in take.tracks() {
            if frame > 0 || track.tile().is_none_or(|(_, level)| level == Level::Low) {
                send(&mut world, camera, &unit(track, frame, frame.checked_sub(1), 1));
            }
        }
        world.run(2);
    }
    let request = SnapshotRequest { frame: Frame::MAX, tiles: (0..=255).collect() };
    for _ in 0..25 {
        for &(_, conn) in &crowd {
            world.wires.send(conn, Message::Snapshot(request.clone()));
        }
        world.run(100);
    }
    let answers = crowd.iter().map(|&(puppet, _)| {
        let Node::Puppet(messages, _) = &world.nodes[puppet] else { panic!("not a puppet") };
        messages.iter().filter(|it| matches!(it, Message::SnapshotSize { bytes: 1.. })).count()
    });
    let answers: Vec<_> = answers.collect();
    assert!(answers.iter().sum::<usize>() <= 30 && !answers.contains(&0), "{answers:?}");
}

#[test]
fn the_last_byte_of_a_huge_unit_takes_no_more_room_than_any_byte() {
    let mut assembler = Assembler::default();
    let heap = allocation_counter::measure(|| {
        for frame in 0..1000 {
            let header = Header { size: MAX_UNIT_BYTES, ..sample::unit(Track(2), frame).header };
            let fragment = Fragment { header, offset: MAX_UNIT_BYTES - 1, len: 1, bytes: &[1] };
            assert_eq!(assembler.push(Time(frame.into()), &fragment), Ok(None));
        }
    });
    assert!(heap.bytes_total < 1000 * 100, "{} bytes", heap.bytes_total);
}

/// 256 tiles with the longest chains that a take may declare, and units of one byte.
fn crowded_cache(fps: f64, frames: Frame, parent: impl Fn(Track, Frame) -> Option<Frame>) -> Cache {
    let pictures = Some(Pictures {
        records_low: false,
        codec: String::new(),
        width: 0,
        chain_frames: Some(512),
    });
    let take = Take { fps, layout: Layout::grid(Projection::Erp, 16, 16), pictures, ..take(1) };
    let mut cache = Cache::new(take.clone());
    for frame in 0..frames {
        for track in take.tracks() {
            assert!(cache.insert(Arc::new(unit(track, frame, parent(track, frame), 1))));
        }
    }
    cache
}

#[test]
fn a_pull_of_endless_chains_takes_bounded_work() {
    let cache = crowded_cache(480.0, 1000, |_, frame| frame.checked_sub(1));
    let mut filter = TrunkFilter::new(Time(0), Rate::mbps(100.0));
    let heap = allocation_counter::measure(|| filter.select(Time(0), Selection::ALL, &cache));
    assert!(heap.bytes_total < 32 << 20, "{} MiB", heap.bytes_total >> 20);
    assert_eq!(cache.chain(UnitId { track: Track(2), frame: 999 }).count(), 513);
}

#[test]
fn a_pull_of_the_longest_honest_chains_brings_them_all() {
    // Three temporal layers, and each track's keyframe at another time.
    let parent = |track: Track, frame: Frame| {
        let is_keyframe = frame == 0 || frame % 512 == Frame::from(track.0) * 4 % 512;
        (!is_keyframe).then(|| frame - (1 << frame.trailing_zeros().min(2)))
    };
    let cache = crowded_cache(60.0, 600, parent);
    assert!(holds(&cache).frames.iter().filter(|&&it| it == Some(599)).count() == 769);
    let mut filter = TrunkFilter::new(Time(0), Rate::mbps(100.0));
    filter.watch([Track(769)].into_iter().collect());
    filter.select(Time(0), Selection { essentials: false, ..Selection::ALL }, &cache);
    let waiting = [Priority::Watched, Priority::Ancestors].map(|it| filter.trunk.waiting(it));
    let chain = cache.chain(UnitId { track: Track(769), frame: 599 }).count();
    assert!(waiting[0] + waiting[1] >= chain, "the last track has {waiting:?} of {chain}");
}
