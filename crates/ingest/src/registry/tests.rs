use super::*;
use crate::connection::Fit;
use crate::testing;

/// Connects so many times, and sends each connection's number on it. Returns what can then be played.
async fn flap(registry: &Arc<Registry>, key: &str, times: u8) -> Vec<u8> {
    for number in 0..times {
        let writer = registry
            .admit(key, Protocol::Rtmp, ([127, 0, 0, 1], 1).into(), Fit::Narrowed.into())
            .unwrap();
        writer.write(vec![number].into()).await;
        registry.drain();
    }
    let next = || registry.next_connection(&"site".parse().unwrap(), Duration::ZERO);
    let (connections, mut bytes) = (Vec::from_iter(std::iter::from_fn(next)), Vec::new());
    let read = move || {
        connections.into_iter().for_each(|it| bytes.extend(it.read_to_end()));
        bytes
    };
    std::thread::spawn(read).join().unwrap()
}

#[tokio::test]
async fn a_warning_about_saving_stands_until_a_frame_is_saved() {
    let ((registry, key), call) = (testing::registry(), "site".parse().unwrap());
    flap(&registry, &key, 1).await;
    registry.report(&call, Report::Warning("not saving".into()));
    for (frames, saved, problem) in [(10, Some(0), Some("not saving")), (20, Some(1), None)] {
        let progress = panorelay_publisher::Progress { frames, saved, ..Default::default() };
        registry.report(&call, Report::Progress(progress));
        assert_eq!(registry.status().calls[&call].problem.as_deref(), problem);
    }
}

#[tokio::test]
async fn the_width_is_the_encoders_and_is_a_problem_while_it_is_lowered() {
    let ((registry, key), call) = (testing::registry(), "site".parse().unwrap());
    flap(&registry, &key, 1).await;
    registry.reserve(&call, Size { width: 1280, height: 640 }, 10.0, false, false).unwrap();
    let lowered = "the picture is lowered from 768 to 384 wide, because encoding cannot keep up";
    for (width, problem) in [(384, Some(lowered)), (768, None)] {
        registry.set_width(&call, width);
        let status = &registry.status().calls[&call];
        assert_eq!((status.width, status.problem.as_deref()), (width, problem));
    }
}

#[tokio::test]
async fn it_is_not_ready_while_its_cores_are_taken() {
    let ((registry, _), call) = (testing::registry(), "yard".parse().unwrap());
    assert!(registry.status().is_ready());
    registry.update(&call, |status| status.cores = registry.config.tiling.cores);
    assert!(!registry.status().is_ready());
}

#[tokio::test]
async fn connections_that_wait_are_all_played_in_order() {
    let (registry, key) = testing::registry();
    assert_eq!(flap(&registry, &key, 3).await, [0, 1, 2]);
    assert_eq!(registry.losses(), [""; 0]);
}

#[tokio::test]
async fn a_connection_that_there_is_no_room_for_is_a_problem_and_fails_a_drain() {
    let (registry, key) = testing::registry();
    assert_eq!(flap(&registry, &key, 17).await, Vec::from_iter(1..17));
    let problem = registry.status().calls.into_values().next().unwrap().problem;
    assert!(problem.is_some_and(|it| it.contains("dropped")) && registry.losses().len() == 1);
}

#[tokio::test]
async fn a_stream_that_lost_its_tiler_before_its_camera_connected_here_is_refused() {
    let (registry, key) = testing::registry();
    let admit = |moved_ms| {
        let offer = Offer { moved_ms, ..Fit::Any.into() };
        registry.admit(&key, Protocol::Rtmp, ([127, 0, 0, 1], 1).into(), offer)
    };
    let (before_ms, camera) = (clock::wall_time().ms() - 1, admit(None).unwrap());
    assert!(matches!(admit(Some(before_ms)), Err(Refusal::Stale)) && !camera.closer.is_closed());
    assert!(admit(Some(clock::wall_time().ms())).is_ok() && camera.closer.is_closed());
}

#[tokio::test]
async fn a_draining_tiler_takes_back_a_stream_that_no_other_has_taken() {
    let ((registry, key), call) = (testing::registry(), "site".parse().unwrap());
    flap(&registry, &key, 1).await;
    registry.calls().running.get_mut(&call).unwrap().stop = Some(Stop::HandOver);
    let offer = Offer { moved_ms: Some(clock::wall_time().ms()), ..Fit::Any.into() };
    assert!(registry.admit(&key, Protocol::Rtmp, ([127, 0, 0, 1], 1).into(), offer).is_ok());
    assert_eq!(registry.stop_of(&call), None);
}

#[tokio::test]
async fn a_draining_tiler_that_is_held_stays_and_takes_back_a_call_that_it_has_ended() {
    let (registry, key) = testing::registry();
    let offer = Offer { moved_ms: Some(clock::wall_time().ms()), ..Fit::Any.into() };
    let admit = || registry.admit(&key, Protocol::Rtmp, ([127, 0, 0, 1], 1).into(), offer);
    registry.drain();
    drop(registry.hold("site".parse().unwrap()));
    assert!(registry.is_idle() && admit().is_err());
    let _held = registry.hold("site".parse().unwrap());
    assert!(!registry.is_idle() && admit().is_ok());
}

#[tokio::test]
async fn a_call_is_live_only_while_a_relay_has_it() {
    let ((registry, key), call) = (testing::registry(), "site".parse().unwrap());
    flap(&registry, &key, 1).await;
    registry.update(&call, |status| status.state = CallState::Live);
    for (is_carried, state) in [(false, CallState::Reconnecting), (true, CallState::Live)] {
        registry.report(&call, Report::Carried(is_carried));
        assert_eq!(registry.status().calls[&call].state, state);
    }
}

#[tokio::test]
async fn a_stream_that_has_come_back_is_not_put_out_for_the_take_that_it_left_behind() {
    let ((registry, key), call) = (testing::registry(), "site".parse().unwrap());
    flap(&registry, &key, 1).await;
    registry.set_between_takes(&call, true);
    registry.make_way(&call);
    assert_eq!(registry.stop_of(&call), None);
    registry.set_between_takes(&call, false);
    registry.make_way(&call);
    assert_eq!(registry.stop_of(&call), Some(Stop::Replaced));
}

#[tokio::test]
async fn a_loss_at_a_front_is_kept_for_its_calls_tiler() {
    let ((registry, _), log) = (testing::registry(), StreamLog::in_memory(Default::default()));
    let cameras = ["site", "other"].map(|call| {
        let camera = Closer::new(Weak::new());
        registry.add_route(call.parse().unwrap(), camera.clone(), &log);
        camera
    });
    registry.note_dropped(&"site".parse().unwrap(), 0, "a packet never came");
    let losses = cameras.map(|it| it.loss_within(Duration::MAX));
    assert_eq!(losses, [Some("a packet never came".into()), None]);
}
