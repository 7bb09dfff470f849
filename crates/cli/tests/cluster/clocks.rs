//! Cameras whose wall clocks are wrong.

use panorelay_lab::source::{Footage, Motion, Payload, Source, Structure};
use panorelay_node::clock;
use panorelay_node::local::LocalCluster;
use panorelay_node::tls::Trust;
use panorelay_proto::access::Right;
use panorelay_proto::sphere::Layout;
use panorelay_proto::unit::TakeId;
use panorelay_proto::units::{Rate, TimeDelta};
use panorelay_publisher::{Config, Publisher, Saving, new_take_id};

use crate::live_call::{CALL, LiveCall};

/// Publishes two seconds under this number, and leaves the viewers waiting.
pub fn publish(cluster: &LocalCluster, call: &str, id: TakeId) {
    publish_after(cluster, call, id, || ())
}

/// The same, from a publisher that does nothing until `wait` returns.
fn publish_after(cluster: &LocalCluster, call: &str, id: TakeId, wait: impl FnOnce()) {
    let (layout, top_rate) = (Layout::DEFAULT, Rate::mbps(6.0));
    let footage = Footage { layout, fps: 30.0, top_rate, motion: Motion::Walk };
    let mut source = Source::new(id, footage, Structure::default(), Payload::Random, 1);
    let config = Config {
        entries: cluster.entries().into(),
        trust: Trust::loopback(),
        call: call.parse().unwrap(),
        token: cluster.token(&[Right::Publish]).unwrap(),
        renew_token: Box::new(|| None),
        record: Default::default(),
        stream: panorelay_publisher::new_stream_id(),
        saving: Saving { spool: None, patience: TimeDelta::secs(5.0) },
        should_stop: Box::new(|| false),
        age: TimeDelta::ZERO,
        on_superseded: None,
        has_successor: Box::new(|| false),
        report: Box::new(drop),
    };
    let mut publisher = Publisher::start(config, source.take().clone(), None).unwrap();
    wait();
    for _ in 0..60 {
        if let Some(id) = publisher.take_due_number() {
            source = Source::new(id, footage, Structure::default(), Payload::Random, 1);
            publisher.begin(source.take().clone(), Default::default(), publisher.stream()).unwrap();
        }
        assert!(publisher.wait_until(clock::now() + source.take().frame_interval()).unwrap());
        publisher.push(source.capture(clock::now())).unwrap();
    }
    // A take counts as stopped after half a second without a frame.
    publisher.wait_until(clock::now() + TimeDelta::secs(2.0)).unwrap();
    publisher.hand_over().unwrap();
}

#[test]
fn a_camera_whose_clock_has_been_set_back_reaches_a_viewer_who_has_stayed() {
    let call = LiveCall::new(2);
    let (mut viewer, _) = call.watch();
    for (hours, source) in [(1, "--synthetic walk --top-mbps 6"), (2, "--width 768 --fps 10")] {
        let ahead = new_take_id().0 + hours * 3_600_000;
        publish(&call.cluster, CALL, TakeId(ahead));
        let before = viewer.sees_now()["frames"].as_u64().unwrap();
        let _camera = call.start(&format!("publish --call hall {source}"));
        viewer.sees("the new camera is shown", |seen| seen["frames"].as_u64() > Some(before + 20));
    }
}

#[test]
fn so_does_one_that_hears_of_the_misdated_take_long_after_its_start() {
    let call = LiveCall::new(2);
    let (mut viewer, _) = call.watch();
    publish(&call.cluster, CALL, TakeId(new_take_id().0 + 3_600_000));
    let before = viewer.sees_now()["frames"].as_u64().unwrap();
    let wait = || std::thread::sleep(std::time::Duration::from_secs(11));
    publish_after(&call.cluster, CALL, new_take_id(), wait);
    viewer.sees("the new camera is shown", |seen| seen["frames"].as_u64() > Some(before + 5));
}
