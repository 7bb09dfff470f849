//! A call that takes more than its share of a relay gives way to other calls, and only to them.

use panorelay_proto::machine::ConnId;
use panorelay_proto::member::RelayId;
use panorelay_proto::take::Take;
use panorelay_proto::unit::Track;
use panorelay_proto::units::{Rate, TimeDelta};
use panorelay_relay::EventKind;

use crate::hostile_cameras::{cluster, declare, keep_reporting, send, unit, watch_everywhere};
use crate::world::{World, take};

const FRAME: TimeDelta = TimeDelta::ms(50);

/// The call `other`, whose camera really sends a base and levels at these rates.
pub struct Hog {
    cameras: [ConnId; 2],
    viewers: Vec<ConnId>,
    pub real: Take,
    /// How many frames it sends in the time of one.
    pub pace: u32,
    frame: u32,
}

pub fn rates(base: f64, levels: [f64; 3]) -> Take {
    Take { fps: 20.0, base_rate: Rate::mbps(base), level_rates: levels.map(Rate::mbps), ..take(1) }
}

impl Hog {
    pub fn new(world: &mut World, declared: &Take, real: Take) -> Self {
        let cameras = [0, 1].map(|relay| declare(world, relay, declared).1);
        Self { cameras, viewers: watch_everywhere(world), real, pace: 1, frame: 0 }
    }

    pub fn run(&mut self, world: &mut World, ms: i64) {
        for step in 1..=ms / 50 * i64::from(self.pace) {
            for track in self.real.tracks() {
                let rate =
                    track.tile().map_or(self.real.base_rate, |(_, it)| self.real.tile_rate(it));
                let parent = (!self.frame.is_multiple_of(8)).then(|| self.frame - 1);
                let unit = unit(track, self.frame, parent, rate.bytes_in(FRAME).max(1));
                let homes = if track == Track::BASE { 2 } else { 1 };
                self.cameras[..homes].iter().for_each(|&conn| send(world, conn, &unit));
            }
            self.frame += 1;
            if step % i64::from(self.pace) == 0 {
                keep_reporting(world, &self.viewers, 50);
            }
        }
    }
}

/// Once the hog has been measured, the viewers of `hall` lose no tile, and newcomers are let in.
#[track_caller]
fn assert_costs_only_itself(mbps: f64, declared: &Take, real: Take) {
    let mut world = cluster(mbps);
    let mut hog = Hog::new(&mut world, declared, real);
    hog.run(&mut world, 6000);
    let soft = |world: &World| world.viewers().take(3).map(|it| it.soft_pictures).sum::<usize>();
    let before = soft(&world);
    (0..3).for_each(|entry| _ = world.add_viewer(entry));
    hog.run(&mut world, 4000);
    assert!(world.viewers().all(|it| it.last_picture.is_some()), "a newcomer was kept out");
    world.assert_all_well(500);
    assert_eq!(soft(&world), before, "others' viewers have lost tiles");
    assert!(world.take_events().contains(&EventKind::OverShare));
    assert!(hog.cameras.iter().all(|&conn| world.is_open(conn)));
}

#[test]
fn a_huge_base_costs_other_calls_neither_tiles_nor_room() {
    let take = rates(10.0, [0.1; 3]);
    assert_costs_only_itself(20.0, &take, take.clone());
}

#[test]
fn a_base_far_above_what_was_declared_costs_other_calls_nothing() {
    assert_costs_only_itself(20.0, &rates(2.0, [0.1; 3]), rates(7.5, [0.1; 3]));
}

#[test]
fn tiles_that_fill_the_trunks_cost_other_calls_neither_tiles_nor_room() {
    let take = rates(0.2, [20.0, 1.0, 1.0]);
    assert_costs_only_itself(40.0, &take, take.clone());
}

#[test]
fn tiles_far_above_what_was_declared_cost_other_calls_nothing() {
    assert_costs_only_itself(30.0, &rates(0.2, [0.1, 0.1, 2.0]), rates(0.2, [0.1, 0.1, 20.0]));
}

#[test]
fn a_huge_recording_costs_other_calls_neither_tiles_nor_room() {
    let take = rates(0.2, [0.1, 0.1, 160.0]);
    assert_costs_only_itself(170.0, &take, take.clone());
}

/// What the relays send to viewers and to each other in the last two of five seconds.
fn sent(mut world: World, take: &Take) -> (f64, bool) {
    let bytes = |world: &mut World| {
        let mut bytes = 0;
        for relay in 0..3 {
            world.each_shard(RelayId(relay), |_, it, _| {
                bytes += it.status().counters.bytes_to_relays
            });
        }
        bytes as usize
    };
    let mut hog = Hog::new(&mut world, take, take.clone());
    hog.run(&mut world, 3000);
    let before = bytes(&mut world);
    hog.run(&mut world, 2000);
    let rate = Rate::of(bytes(&mut world) - before, TimeDelta::ms(2000));
    (rate.as_mbps(), world.take_events().contains(&EventKind::OverShare))
}

#[test]
fn a_call_gives_up_nothing_while_it_is_alone_or_the_others_leave_room() {
    let take = rates(10.0, [1.0, 2.0, 4.0]);
    for world in [World::new(3, 60.0), cluster(80.0)] {
        let (mbps, is_curbed) = sent(world, &take);
        assert!(mbps > 33.0 && !is_curbed, "{mbps} Mbit/s");
    }
}

/// The share of a backlog of so many seconds of a take that the recorder is given, while it comes at
/// 20 Mbit/s to a relay that other calls need. The take is declared at 1.5 Mbit/s.
fn recorded_of_backlog(seconds: u32) -> f64 {
    let mut world = cluster(20.0);
    let (_, camera) = declare(&mut world, 0, &take(1));
    send(&mut world, camera, &unit(Track::BASE, 1_000_000, None, 1));
    let (units, mut recorded) = (seconds * 15 / 4, 0);
    for frame in 0..units {
        // The cache has room for none of them, once it has this tile's newest frame.
        send(&mut world, camera, &unit(Track(4), 1_000_000, None, 1));
        send(&mut world, camera, &unit(Track(4), frame, None, 50_000));
        world.run(20);
        world.each_shard(RelayId(0), |_, shard, _| {
            recorded += shard.recorded().filter(|(.., it)| it.header.size > 1).count();
        });
    }
    recorded as f64 / f64::from(units)
}

#[test]
fn a_true_backlog_is_all_recorded_and_an_endless_one_gives_way() {
    assert_eq!(recorded_of_backlog(100), 1.0);
    assert!(recorded_of_backlog(600) < 0.3);
}

#[test]
fn a_call_whose_tiles_do_not_fit_makes_no_relay_report_more_room_than_an_idle_one() {
    let room = |world: &mut World| {
        let mut first = None;
        world.each_shard(RelayId(0), |_, shard, _| _ = first.get_or_insert(shard.status().room));
        first.unwrap()
    };
    let (mut world, take) = (World::new(3, 8.0), rates(0.2, [1.0, 4.0, 12.0]));
    world.run(1000);
    let idle = room(&mut world);
    Hog::new(&mut world, &take, take.clone()).run(&mut world, 6000);
    assert!(room(&mut world) < idle, "{:?} against {idle:?}", room(&mut world));
}
