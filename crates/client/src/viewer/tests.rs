use panorelay_proto::sample;
use panorelay_proto::sample::Wire;
use panorelay_proto::unit::Track;
use panorelay_proto::wire::{Fragment, RelayHeartbeat};

use super::*;

/// A viewer with two relays, which asked the first for media at time 0.
fn assigned() -> Viewer {
    let config = Config::new(Vec::new(), "call".parse().unwrap(), String::new(), 0);
    let mut viewer = Viewer::new(Time(0), config);
    viewer.begin(sample::take());
    for index in 0..2 {
        let mut path = Path::new(Time(0), ConnId(index.into()), RelayId(index));
        path.on_opened(Time(0));
        path.on_welcome(Time(0));
        viewer.paths.push(path);
    }
    viewer.turn_to(Time(0), 0);
    viewer
}

fn at(ms: i64) -> Time {
    Time(0) + TimeDelta::ms(ms)
}

/// Has the first byte of the base come on a path. Its frame is due 120 ms later.
fn bring_base(viewer: &mut Viewer, now: Time, index: usize) {
    let unit = sample::unit(Track::BASE, 0);
    let fragments = [Fragment::of(&unit, 0, 1)].into_iter().collect();
    viewer.on_media(now, index, &Media::new(0, fragments), &mut Wire(0));
}

fn asks_standby(mut viewer: Viewer, now: Time) -> bool {
    viewer.choose_edge(now, &mut Wire(0));
    viewer.paths[1].is_active()
}

#[test]
fn a_silent_edge_is_doubted_sooner_when_the_picture_is_overdue() {
    let asks = |base_at| {
        let mut viewer = assigned();
        bring_base(&mut viewer, base_at, 0);
        viewer.paths[0]
            .on_heartbeat(at(300), RelayHeartbeat { live: true, ..RelayHeartbeat::default() });
        asks_standby(viewer, at(400))
    };
    assert_eq!([asks(at(290)), asks(at(200))], [false, true]);
}

#[test]
fn a_new_edge_is_not_silent_while_the_link_is_still_bringing_media() {
    let asks = |index: Option<usize>| {
        let mut viewer = assigned();
        index.into_iter().for_each(|index| bring_base(&mut viewer, at(300), index));
        asks_standby(viewer, at(350))
    };
    assert_eq!([None, Some(0), Some(1)].map(asks), [true, false, false]);
}
