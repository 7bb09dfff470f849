//! A shard that is short of CPU keeps each viewer's bursts apart.

use panorelay_proto::machine::Net;
use panorelay_proto::member::RelayId;
use panorelay_proto::unit::Track;
use panorelay_proto::wire::{Datagram, Report, View};
use panorelay_relay::CpuLoad;

use crate::hostile::report;
use crate::hostile_cameras::{crowd, declare, send, unit};
use crate::work::counted;
use crate::world::{World, take};

/// The reports, 10 ms apart, that a burst follows on a shard that is so `busy`. The head turns from the
/// 22nd on, and there is a new frame for each.
fn bursts(busy: f64) -> Vec<u32> {
    let mut world = World::new(1, 10_000.0);
    let load = CpuLoad { busy, ..CpuLoad::default() };
    world.each_shard(RelayId(0), |_, shard, _| shard.set_cpu_load(load));
    world.run(2000);
    let (_, viewer) = crowd(&mut world, 1)[0];
    let (_, camera) = declare(&mut world, 0, &take(1));
    let has_burst = |&step: &u32| {
        send(&mut world, camera, &unit(Track::BASE, step, None, 10));
        let (plain, before) = (report(&world), counted(&mut world, |it| it.bytes_to_viewers));
        let view =
            View { velocity_deg_s: [if step < 22 { 0.0 } else { 200.0 }, 0.0], ..plain.view };
        world.wires.send_datagram(viewer, Datagram::Report(Report { view, ..plain }));
        world.run(10);
        counted(&mut world, |it| it.bytes_to_viewers) > before
    };
    (0..32).filter(has_burst).collect()
}

#[test]
fn a_steady_head_gets_fewer_bursts_and_a_turn_cuts_its_gap_short() {
    for (busy, steady, turning) in [(0.5, 19..=22, 10), (0.85, 4..=5, 10), (1.0, 2..=3, 2)] {
        let bursts = bursts(busy);
        let before_turn = bursts.partition_point(|&step| step < 22);
        assert!(steady.contains(&before_turn), "{busy}: {bursts:?}");
        assert!(
            (turning..=turning + 1).contains(&(bursts.len() - before_turn)),
            "{busy}: {bursts:?}"
        );
    }
}
