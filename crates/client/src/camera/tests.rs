use panorelay_proto::sample;

use super::*;

fn config(id: TakeId) -> Config {
    Config {
        entries: Vec::new(),
        call: "hall".parse().unwrap(),
        token: String::new(),
        take: panorelay_proto::take::Take { id, ..sample::take() },
        secret: Default::default(),
        record: RecordMode::Fit,
        stream: None,
    }
}

#[test]
fn a_take_that_begins_with_input_that_was_held_back_dates_it_by_its_stream() {
    let config = |id| Config { stream: Some(StreamId::new(b"one")), ..config(id) };
    let push = |camera: &mut Camera, captured: Time, time_s: f64| {
        let (take, unit) = (camera.take(), sample::unit(Track::BASE, 0));
        camera.note_stream_time(take, TimeDelta::secs(time_s));
        camera.push(captured, [Arc::new(Unit::hollow(Header { take, captured, ..unit.header }))]);
    };
    let mut camera = Camera::new(Time(0), config(TakeId(1)));
    push(&mut camera, Time(0), 0.0);
    let resumed = Time(70_000_000);
    camera.begin(resumed, config(TakeId(2)), &mut sample::Wire(0));
    push(&mut camera, resumed, 40.0);
    let mut clock = camera.recording.unwrap().uploader.stream_clock;
    assert_eq!(clock.filmed(resumed), Time(40_000_000));
}

#[test]
fn an_end_erases_only_a_short_stream_that_is_surely_younger() {
    // Seconds of frames, on the camera's clock, in a suspension, and since the end.
    let cases = [
        ([1, 2, 0, 60], false),
        ([1, 2, 0, 1], true),
        ([1, 2, 3600, 60], true),
        ([1, 14, 0, 60], true),
        ([5, 6, 0, 60], true),
    ];
    for (case @ [length, age, slept, ended], is_kept) in cases {
        let stream = Some(StreamId::new(b"one"));
        let mut camera = Camera::new(Time(0), Config { stream, ..config(sample::take().id) });
        let suspended = Box::new(move || TimeDelta::ms(1000 * slept));
        camera.note_accepted(Acceptance { at: Time(0), suspended });
        let frames = (length as f64 * sample::take().fps) as u32;
        for frame in 0..frames {
            let units = Vec::from_iter(sample::take().tracks().map(|it| sample::unit(it, frame)));
            camera.push(units[0].header.captured, units.into_iter().map(Arc::new));
        }
        let ended_ago_ms = Some(1000 * ended as u32);
        let refusal = Refusal { ended_ago_ms, ..Refusal::new(Reason::Ended, "") };
        camera.on_final_refusal(Time(age * 1_000_000), refusal, &mut sample::Wire(0));
        assert_eq!(
            camera.outputs().any(|it| matches!(it, Output::TooLate(_))),
            !is_kept,
            "{case:?}"
        );
        assert_eq!(camera.unsaved().in_memory > 0, is_kept, "{case:?}");
    }
}

#[test]
#[should_panic(expected = "it is kept")]
fn known_issue_a_stream_that_began_after_an_end_is_saved_if_no_relay_answers_for_seconds() {
    let stream = Some(StreamId::new(b"one"));
    let mut camera = Camera::new(Time(0), Config { stream, ..config(sample::take().id) });
    camera.note_accepted(Acceptance { at: Time(0), suspended: Box::new(|| TimeDelta::ZERO) });
    camera.push(Time(0), [Arc::new(sample::unit(Track::BASE, 0))]);
    let refusal = Refusal { ended_ago_ms: Some(60_000), ..Refusal::new(Reason::Ended, "") };
    camera.on_final_refusal(Time(15_000_000), refusal, &mut sample::Wire(0));
    assert_eq!(camera.unsaved().in_memory, 0, "it is kept");
}

#[test]
fn a_refusal_drops_the_frames_only_of_a_first_take_whose_token_is_wrong() {
    let cases = [(1, Reason::Denied, 0), (1, Reason::Ended, 1), (2, Reason::Denied, 1)];
    for (takes, reason, kept) in cases {
        let (now, net, id) = (Time(0), &mut sample::Wire(0), sample::take().id);
        let mut camera = Camera::new(now, config(panorelay_proto::unit::TakeId(id.0 + 1 - takes)));
        if takes > 1 {
            camera.begin(now, config(id), net);
        }
        camera.push(now, [Arc::new(sample::unit(panorelay_proto::unit::Track::BASE, 0))]);
        camera.on_final_refusal(now, Refusal::new(reason, ""), net);
        assert_eq!(camera.unsaved().in_memory, kept, "{takes} {reason:?}");
    }
}
