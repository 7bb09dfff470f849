use panorelay_proto::sample;
use panorelay_proto::wire::Fragment;

use super::*;
use crate::viewer::params::params;

#[test]
fn a_relay_whose_camera_is_back_has_a_fresh_start_and_is_not_stranded_during_a_keyframe() {
    let (mut path, back) = (Path::new(Time(0), ConnId(0), RelayId(0)), Time(900_000));
    path.on_heartbeat(
        Time(0),
        RelayHeartbeat { dry: true, alone: true, ..RelayHeartbeat::default() },
    );
    assert!(path.is_stranded(Time(0)));
    path.on_camera(back, true);
    let keyframe = sample::unit(Track::BASE, 32);
    let fragments = [Fragment::of(&keyframe, 0, 1)].into_iter().collect();
    path.on_media(back, &Media::new(0, fragments));
    assert!(path.restarted == back && !path.is_stranded(back));
}

#[test]
fn a_path_is_not_silent_while_packets_come_ahead_of_its_answer() {
    let (mut path, back) = (Path::new(Time(0), ConnId(0), RelayId(0)), Time(2_000_000));
    path.activate(Time(0), 1);
    path.owing_since = Some(Time(0));
    assert!(path.is_silent(back));
    path.on_media(back, &Media::empty(0));
    assert!(path.is_gone(back) && !path.is_silent(back));
}

#[test]
fn a_relay_that_is_slow_to_fetch_its_first_base_is_stranded() {
    let mut path = Path::new(Time(0), ConnId(0), RelayId(0));
    path.activate(Time(0), 1);
    path.on_heartbeat(Time(0), RelayHeartbeat::default());
    assert!(
        !path.is_stranded(Time(0) + params().pull_timeout)
            && path.is_stranded(Time(1) + params().pull_timeout)
    );
}
