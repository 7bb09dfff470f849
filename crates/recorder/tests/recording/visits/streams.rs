//! A stream is one recording, and is deleted whole.

mod later_frames;

use panorelay_client::camera::Output;

use super::*;

/// Has the site's next takes be made of the stream with this name.
fn name_stream(calendar: &mut Calendar, name: &str) -> StreamId {
    *calendar.site.stream.insert(StreamId::new(name.as_bytes()))
}

/// The streams that the present camera has heard to be deleted.
fn deleted_streams(site: &Site) -> Vec<StreamId> {
    let of_output = |it: &Output| match *it {
        Output::Deleted { stream, .. } => stream,
        _ => None,
    };
    site.outputs.iter().filter_map(of_output).collect()
}

fn has_no_frames(site: &Site) -> bool {
    (0..3).flat_map(|relay| site.takes_on(relay)).all(|(_, frames)| frames.is_empty())
}

#[test]
fn a_running_recording_is_not_deleted_whole_or_by_its_take() {
    let mut calendar = Calendar::new(Site::new(3));
    name_stream(&mut calendar, "one");
    calendar.begin(0);
    calendar.site.record(1.0);
    let running = TakeId(calendar.begin(0));
    calendar.site.run(2.0);
    for take in [None, Some(running)] {
        let outcome = calendar.site.operate_with(Task::Delete, |it| Request { take, ..it });
        assert!(matches!(outcome, Err(AdminError::StillRecorded(key)) if key.take == running));
    }
    assert_eq!(calendar.site.record(1.0), (0..calendar.site.frames).into());
    assert_eq!(calendar.visits()[0].parts.len(), 2);
}

#[test]
fn a_deletion_just_after_the_camera_has_gone_ends_its_stream_and_no_other() {
    let mut calendar = Calendar::new(Site::new(3));
    let stream = name_stream(&mut calendar, "one");
    calendar.begin(0);
    calendar.site.run(2.0);
    let camera = calendar.site.take_camera_away();
    calendar.site.operate_with(Task::Delete, |it| it).unwrap();
    calendar.site.bring_camera_back(camera);
    calendar.site.run(3.0);
    assert_eq!(deleted_streams(&calendar.site), [stream]);
    assert!(calendar.visits().is_empty() && has_no_frames(&calendar.site));

    name_stream(&mut calendar, "another");
    calendar.begin(0);
    assert_eq!(calendar.site.record(1.0), (0..calendar.site.frames).into());
    assert_eq!(calendar.visits().len(), 1);
}

#[test]
fn no_frame_is_confirmed_of_a_later_take_of_a_deleted_stream_even_after_a_rebuild() {
    for loses_catalog in [false, true] {
        let mut calendar = Calendar::new(Site::new(3));
        let stream = name_stream(&mut calendar, "one");
        calendar.begin(0);
        calendar.site.record(1.0);
        calendar.site.operate_with(Task::Delete, |it| it).unwrap();
        if loses_catalog {
            calendar.lose_catalog();
        }
        // Another tiler knows the stream's name, and none of its takes.
        calendar.leap(DAY_MS);
        calendar.begin(0);
        calendar.site.run(4.0);
        assert!(calendar.site.saved().is_empty());
        assert_eq!(deleted_streams(&calendar.site), [stream]);
        assert!(calendar.visits().is_empty() && has_no_frames(&calendar.site));
    }
}

#[test]
fn a_stream_outlasts_the_deletion_of_one_take_and_its_own_expiry() {
    for extent in [Extent::Take, Extent::Known { frames: usize::MAX }] {
        let mut calendar = Calendar::new(Site::new(3));
        name_stream(&mut calendar, "one");
        calendar.begin(0);
        calendar.site.record(1.0);
        let name = calendar.visits()[0].parts[0].name;
        assert!(calendar.erase((name, extent)));
        calendar.begin(0);
        assert_eq!(calendar.site.record(1.0), (0..calendar.site.frames).into());
        assert_eq!(calendar.visits()[0].parts.len(), 1);
    }
}

#[test]
fn a_stream_that_moves_across_an_end_is_one_recording_and_its_repeats_count_once() {
    let mut calendar = Calendar::new(Site::new(3));
    name_stream(&mut calendar, "one");
    for from_s in [0.0, 2.0] {
        calendar.begin(0);
        calendar.site.uploader().note_stream_time(TimeDelta::secs(from_s));
        calendar.site.record(3.0);
        calendar.ends_ms.push(calendar.now_ms());
        calendar.store_call();
        calendar.site.run(0.1);
    }
    let [visit] = &calendar.visits()[..] else { panic!("the recording is split") };
    let expected_s = 2.0 + f64::from(calendar.site.frames) / FPS as f64;
    assert!((visit.seconds() - expected_s).abs() < 0.01, "{} s", visit.seconds());
}

#[test]
fn a_repeat_counts_once_although_the_streams_time_has_leapt_within_the_take_before() {
    let mut calendar = Calendar::new(Site::new(3));
    name_stream(&mut calendar, "one");
    calendar.begin(0);
    // The camera connects three times, and each connection has times of its own.
    for from_s in [0.0, 1000.0, 2000.0] {
        calendar.site.uploader().note_stream_time(TimeDelta::secs(from_s));
        calendar.site.run(2.0);
    }
    calendar.site.record(0.0);
    calendar.begin(0);
    calendar.site.uploader().note_stream_time(TimeDelta::secs(2000.4));
    calendar.site.record(3.0);
    assert_eq!(calendar.visits()[0].seconds(), 7.4);
}

#[test]
fn the_catalog_refuses_to_delete_a_take_that_has_a_writer_whatever_its_deleter_has_seen() {
    for extent in [Extent::Take, Extent::Visit] {
        let mut site = Site::new(3);
        site.run(2.0);
        let hello =
            RecorderHello::new(String::new(), Right::Administer, Some(site.key.call.clone()));
        let delete = RecorderMessage::Delete { key: site.key.clone(), extent, shown: None };
        site.pester(2, 1, &[RecorderMessage::Hello(hello), delete]);
        assert_eq!(site.record(2.0), (0..site.frames).into());
        assert_eq!(site.verify().present, (0..site.frames).into());
    }
}

#[test]
fn nothing_is_deleted_unless_all_named_takes_can_be() {
    let mut calendar = Calendar::new(Site::new(3));
    let finished = TakeId(calendar.begin(0));
    calendar.site.record(1.0);
    let running = TakeId(calendar.begin(0));
    calendar.site.run(2.0);
    for other in [running, TakeId(running.0 + 1)] {
        let named = [finished, other].map(TakeName::number).into();
        assert!(calendar.site.operate_with(Task::Delete, |it| Request { named, ..it }).is_err());
        assert_eq!(calendar.visits()[0].parts.len(), 2);
    }
}

#[test]
fn a_silent_holder_keeps_an_open_take_from_being_deleted_until_relays_have_ended_it() {
    let mut site = Site::new(3);
    site.run(2.0);
    site.kill_camera();
    site.kill(1);
    site.run(10.0);
    let error = site.operate(Task::Delete, "").unwrap_err();
    assert!(matches!(error, AdminError::MayBeRecorded(_, relay) if relay.0 == 1), "{error}");
    site.run(260.0);
    site.operate(Task::Delete, "").unwrap();
}

#[test]
fn what_a_camera_films_out_of_reach_after_a_deletion_is_kept() {
    for names_take in [false, true] {
        let mut calendar = Calendar::new(Site::new(3));
        name_stream(&mut calendar, "one");
        let take = Some(TakeId(calendar.begin(0))).filter(|_| names_take);
        calendar.site.run(2.0);
        calendar.site.set_homes(&[]);
        calendar.site.run(6.0);
        calendar.site.operate_with(Task::Delete, |it| Request { take, ..it }).unwrap();
        let (site, before) = (&mut calendar.site, 8 * FPS as u32);
        site.run(10.0);
        site.outputs.clear();
        site.set_homes(&[0, 1]);
        let kept = site.record(6.0);
        assert!(kept.covers(&(before + 4 * FPS as u32..site.frames).into()), "{kept}");
        let mut stored = (0..3).flat_map(|relay| site.takes_on(relay));
        assert!(stored.all(|(_, frames)| frames.before(before).is_empty()));
        let [visit] = &calendar.visits()[..] else { panic!("not one visit") };
        assert!(visit.is_whole() && visit.seconds() == kept.len() as f64 / FPS as f64);
    }
}

#[test]
fn an_import_is_of_the_call_that_it_is_sent_to_and_expires_by_the_date_that_it_states() {
    let mut calendar = Calendar::new(Site::new(3));
    let made_s = calendar.now_ms() / 1000;
    let call = format!(r#"{{"created_s":{made_s}}}"#);
    calendar.site.store.transact(&[Op::Put("calls/site".into(), call.into())]).unwrap();
    let [old, young] = [40, 20].map(|days| calendar.now_ms() - days * DAY_MS);
    calendar.import(old, "old");
    calendar.import(young, "young");
    assert!(calendar.visits().iter().all(|it| it.is_of_call_made(made_s)));
    calendar.expire(30 * DAY_MS);
    assert_eq!(Vec::from_iter(calendar.visits().iter().map(Visit::began_ms)), [young]);
}
