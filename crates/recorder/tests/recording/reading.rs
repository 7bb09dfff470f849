//! What a read says of the frames that it cannot return, and how a deletion sticks.

use std::sync::Arc;

use panorelay_client::camera::Output;
use panorelay_proto::access::{Authority, Right, Secret};
use panorelay_proto::call::CallName;
use panorelay_proto::member::RelayId;
use panorelay_proto::recording::{
    FrameSet, ListRequest, ListSource, Manifest, RecorderHello, RecorderMessage,
};
use panorelay_proto::units::{Rate, Time, TimeDelta};
use panorelay_proto::wall_clock::WallTime;
use panorelay_proto::wire::Reason;
use panorelay_reader::{AdminError, Finding, Request, Task};
use panorelay_recorder::{DiskRequest, params};

use crate::checks::{assert_missed_aloud, honest_read};
use crate::old_disks::{backup, restore};
use crate::repair::recorded;
use crate::site::{FPS, KEYFRAME_EVERY, Site, take};

#[test]
fn a_read_during_the_call_has_every_frame_saved_before_it_began() {
    let mut site = Site::new(3);
    site.run(5.0);
    let saved = site.saved();
    let account = site.verify();
    assert!(account.is_whole() && !account.manifest.is_closed());
    assert_eq!(saved.without(&account.present), FrameSet::default());
}

#[test]
fn a_read_merges_holders_that_each_have_a_part() {
    let (mut site, all) = recorded(2);
    for frame in all.iter() {
        site.relays[frame as usize / 7 % 2].disk.damage(&site.key, frame);
    }
    assert_eq!(site.verify().present, all);
}

#[test]
fn with_both_holders_down_the_frames_are_unreachable_and_not_absent() {
    let (mut site, all) = recorded(4);
    site.kill(0);
    site.kill(1);
    let account = site.verify();
    assert!(!account.is_whole() && account.never_saved.is_empty() && account.lost.is_empty());
    assert_eq!((account.unreachable, account.silent), (all, vec![RelayId(0), RelayId(1)]));
}

#[test]
fn relays_that_are_slow_to_take_a_readers_connection_only_make_the_read_slow() {
    let (mut site, all) = recorded(3);
    let until = site.now + TimeDelta::ms(10_000);
    site.relays.iter_mut().for_each(|relay| relay.ignores_operator_until = until);
    assert_eq!(site.verify().present, all);
}

#[test]
fn holders_that_stall_at_any_point_of_a_read_only_make_it_slow() {
    for steps_before in 1..12 {
        let (mut site, all) = recorded(2);
        let account = site.verify_while(|site| {
            site.run(0.01 * f64::from(steps_before));
            let until = site.now + TimeDelta::ms(7000);
            site.relays.iter_mut().for_each(|relay| relay.ignores_operator_until = until);
        });
        assert_eq!(account.present, all, "stalled after {steps_before} steps");
    }
}

#[test]
fn a_read_that_no_relay_ever_answers_fails_aloud_in_the_end() {
    let (mut site, _) = recorded(2);
    site.relays.iter_mut().for_each(|relay| relay.ignores_operator_until = Time::NEVER);
    let began = site.now;
    assert_eq!(site.operate(Task::Fetch, "").unwrap_err(), AdminError::NoAnswer);
    assert!((15.0..20.0).contains(&(site.now - began).as_secs()));
}

#[test]
fn a_frame_that_both_holders_have_lost_is_reported_with_those_that_need_it() {
    let (mut site, _) = recorded(2);
    (0..2).for_each(|relay| site.relays[relay].disk.damage(&site.key, 100));
    let account = site.verify();
    assert!(!account.is_whole());
    assert_eq!(account.lost, (100..100u32.next_multiple_of(KEYFRAME_EVERY)).into());
}

#[test]
fn a_missing_tail_is_never_silent() {
    for (mut site, has_third_copy) in [(Site::new(6), true), (Site::with_two_copies(6), false)] {
        site.run(5.0);
        site.set_homes(&[4, 5]);
        site.run(1.0);
        site.kill_camera();
        assert!(site.verify().is_whole());

        site.kill(4);
        site.kill(5);
        assert!(!honest_read(&mut site).is_whole() || has_third_copy);
    }
}

#[test]
fn a_take_whose_camera_died_is_ended_for_it_with_nothing_cut_off() {
    let mut site = Site::new(3);
    site.run(5.0);
    site.kill_camera();
    site.run(125.0);
    let account = site.verify();
    assert!(account.manifest.is_closed() && account.is_whole());
    assert_eq!(site.saved().without(&account.present), FrameSet::default());
}

pub fn is_deleted(site: &mut Site) -> bool {
    let findings = site.operate(Task::Fetch, "").unwrap();
    matches!(&findings[..], [Finding::Listed(listing)] if listing.kept().count() == 0)
}

#[test]
fn a_deletion_reaches_a_holder_that_was_down_even_if_the_other_is_wiped_meanwhile() {
    let (mut site, _) = recorded(4);
    site.kill(1);
    let findings = site.operate(Task::Delete, "").unwrap();
    assert!(matches!(&findings[1], Finding::Deleted { pending, .. } if *pending == [RelayId(1)]));
    site.wipe(0);
    (0..4).for_each(|relay| site.start(relay));
    assert!(is_deleted(&mut site));
    site.run(10.0);
    assert!((0..4).all(|relay| site.on_disk(relay).is_empty()));
    assert!(is_deleted(&mut site));
}

#[test]
fn a_deletion_that_only_one_disk_knows_of_is_not_called_done() {
    let (mut site, _) = recorded(2);
    site.kill(1);
    let error = site.operate(Task::Delete, "").unwrap_err();
    assert_eq!(error, AdminError::DeletionUnsafe(site.key.clone()));
}

#[test]
fn deleting_a_take_whose_camera_is_away_erases_it_and_tells_the_camera() {
    let mut site = Site::new(3);
    site.run(3.0);
    site.without_camera(|site| drop(site.operate(Task::Delete, "").unwrap()));
    site.run(3.0);
    assert!((0..3).all(|relay| site.on_disk(relay).is_empty()));
    assert!(site.outputs.iter().any(|it| matches!(it, Output::Deleted { .. })));
}

#[test]
fn a_deletion_that_finds_the_camera_back_erases_nothing_and_tells_it_nothing() {
    let mut site = Site::new(3);
    site.run(3.0);
    let extent = Some(panorelay_proto::recording::Extent::Visit);
    let error = site.operate_with(Task::Delete, |it| Request { extent, ..it }).unwrap_err();
    assert_eq!(error, AdminError::StillRecorded(site.key.clone()));
    let frames = site.record(3.0);
    assert_eq!(frames, (0..site.frames).into());
    assert!((0..3).all(|relay| site.on_disk(relay) == frames));
    assert!(!site.outputs.iter().any(|it| matches!(it, Output::Deleted { .. })));
}

/// A token is the name of the one right that it gives.
struct Named;

impl Authority for Named {
    fn check(&self, token: &str, _: &CallName, right: Right) -> Result<(), String> {
        let named = serde_json::from_value::<Right>(token.into());
        if named.is_ok_and(|named| named.includes(right)) { Ok(()) } else { Err("no".into()) }
    }
    fn peer_token(&self) -> String {
        "peer".into()
    }
    fn secrets(&self) -> Vec<Secret> {
        vec![Secret::default()]
    }
    fn now(&self) -> WallTime {
        WallTime::from_secs(0)
    }
}

#[test]
fn reading_and_deleting_each_need_their_right() {
    let mut site = Site::guarded(3, Arc::new(Named));
    site.run(3.0);
    site.finish();
    let mut is_denied = |task, token| match site.operate(task, token) {
        Err(AdminError::Refused(refusal)) => refusal.reason == Reason::Denied,
        outcome => outcome.map(|_| false).unwrap(),
    };
    assert!(is_denied(Task::List, "watch") && is_denied(Task::Fetch, "publish"));
    assert!(is_denied(Task::Delete, "read"));
    assert!(!is_denied(Task::Fetch, "read") && !is_denied(Task::Delete, "administer"));
}

#[test]
fn a_bad_token_is_refused_at_its_greeting() {
    let mut site = Site::guarded(2, Arc::new(Named));
    site.run(1.0);
    let before = site.connections(0);
    let hello = r#"{"version": 6, "token": "watch", "right": "read"}"#;
    site.pester(0, 1, &[RecorderMessage::Hello(serde_json::from_str(hello).unwrap())]);
    site.run(0.1);
    assert_eq!(site.connections(0), before);
}

#[test]
fn a_crowd_of_strangers_keeps_no_camera_from_saving() {
    let mut site = Site::guarded(2, Arc::new(Named));
    site.kill_camera();
    site.pester(0, 5000, &[]);
    site.begin_call("yard".parse().unwrap(), &[0, 1]);
    site.run(2.0);
    assert!(site.saved().contains(FPS as u32));
}

#[test]
fn a_relay_with_almost_no_egress_to_spare_is_slow_and_not_taken_for_dead() {
    let mut site = Site::new(3);
    site.run(0.2);
    site.finish();
    site.kill(1);
    // Each unit takes eight seconds, longer than anyone's timeout.
    site.grant(Rate(1000));
    let began = site.now;
    assert_eq!(site.verify().present, site.saved());
    assert!((site.now - began).as_secs() > 100.0);
    site.run(300.0);
    assert_eq!(site.on_disk(2), site.saved());
}

#[test]
fn an_old_disk_is_not_passed_off_as_the_whole_take_while_the_other_holder_is_down() {
    let mut site = Site::new(2);
    site.run(3.0);
    let backup = backup(&site);
    site.run(3.0);
    site.finish();
    site.kill_camera();
    site.kill(1);
    restore(&mut site, &backup, &[0]);
    site.run(200.0);
    assert_missed_aloud(&mut site);

    site.start(1);
    site.run(4.0);
    site.kill(1);
    let account = site.verify();
    assert!(account.is_whole());
    assert_eq!(account.present, site.saved());
}

#[test]
fn one_holder_that_has_run_all_along_or_has_compared_notes_can_vouch_for_an_open_take() {
    for restarts in [false, true] {
        let mut site = Site::new(2);
        site.run(3.0);
        site.kill_camera();
        if restarts {
            site.start(0);
            site.run(2.0);
        }
        site.kill(1);
        assert!(site.verify().is_whole());
    }
}

#[test]
fn a_relay_that_comes_back_alone_does_not_pass_off_its_disk_as_everything() {
    let mut site = Site::new(2);
    site.begin_call("hall".parse().unwrap(), &[0, 1]);
    site.run(3.0);
    site.kill_camera();
    site.kill(1);
    assert!(site.verify().is_whole(), "the survivor saw everything");
    site.wipe(0);
    site.start(0);
    site.run(4.0);
    assert_missed_aloud(&mut site);
}

#[test]
fn listings_share_a_bounded_part_of_each_tick_and_one_call_costs_only_its_own_takes() {
    const TAKES: usize = 5000;
    let mut site = Site::new(2);
    for number in 0..TAKES {
        let manifest = Manifest::new(format!("call-{number}").parse().unwrap(), take());
        site.relays[0].disk.serve(DiskRequest::WriteManifest(manifest.into()));
    }
    site.relays[0].disk.serve(DiskRequest::Sync);
    site.start(0);
    let hello = RecorderMessage::Hello(RecorderHello::new(String::new(), Right::Read, None));
    let listing = |call: Option<&str>| {
        [
            hello.clone(),
            RecorderMessage::List(ListRequest::new(
                ListSource::Disk,
                call.map(|it| it.parse().unwrap()),
            )),
        ]
    };

    // Each takes two steps: its one take, and the end.
    site.pester(0, 200, &listing(Some("call-4000")));
    site.run(0.08);
    assert_eq!(std::mem::take(&mut site.found_by_operator), 200);

    site.pester(0, 20, &listing(None));
    site.run(1.0);
    let most = 25 * params::params().takes_per_tick;
    assert!((most / 2..=most).contains(&site.found_by_operator), "{}", site.found_by_operator);
    site.run(10.0);
    assert!(site.found_by_operator >= 20 * TAKES);
}

/// Reads one frame of each of 100 takes, over a round trip of 60 ms. Returns how many it got, and how long that took.
fn read_one_frame_of_each_take(fault: impl Fn(&mut Site, usize)) -> (usize, TimeDelta) {
    let mut site = Site::new(3);
    for take in 10..110 {
        site.end_take();
        site.run(1.0);
        site.begin_take(panorelay_proto::unit::TakeId(take), &[0, 1]);
        site.run(0.2);
    }
    site.finish();
    site.run(5.0);
    site.relays.iter_mut().for_each(|it| it.operator_delay = TimeDelta::ms(60));
    let request = Request { frames: 0..1, ..site.request_through(2, Task::Fetch) };
    let (began, mut steps) = (site.now, 0);
    site.start_request(request);
    let mut findings = Vec::new();
    while let Some(found) = site.poll_request() {
        findings.extend(found);
        assert!(steps < 10_000, "the read hangs");
        site.run(0.01);
        steps += 1;
        fault(&mut site, steps);
    }
    let has_frame = |it: &Finding| matches!(it, Finding::Read(it) if it.present.contains(0));
    (findings.into_iter().map(Result::unwrap).filter(has_frame).count(), site.now - began)
}

#[test]
fn one_frame_of_many_takes_is_read_in_a_few_round_trips_also_if_a_holder_dies() {
    let (count, took) = read_one_frame_of_each_take(|_, _| {});
    assert!(count == 100 && took < TimeDelta::ms(1500), "{count} in {took:?}");
    for (relay, at) in [(0, 20), (1, 25), (0, 30), (1, 35), (0, 40)] {
        let fault = |site: &mut Site, step| _ = (step == at).then(|| site.kill(relay));
        assert_eq!(read_one_frame_of_each_take(fault).0, 100, "relay {relay} at {at}");
    }
}
