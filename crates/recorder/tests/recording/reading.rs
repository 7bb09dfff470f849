//! What a read says of the frames that it cannot return, and how a deletion sticks.

use std::sync::Arc;

use panorelay_client::camera::Output;
use panorelay_proto::access::{Authority, Right, Secret};
use panorelay_proto::call::CallName;
use panorelay_proto::member::RelayId;
use panorelay_proto::quantity::Rate;
use panorelay_proto::recording::{FrameSet, Manifest, RecorderHello, RecorderMessage};
use panorelay_proto::wire::Reason;
use panorelay_recorder::{AdminError, DiskRequest, Finding, Task, params};

use crate::repair::recorded;
use crate::studio::{FPS, KEYFRAME_EVERY, Studio, take};

#[test]
fn a_read_during_the_call_has_every_frame_saved_before_it_began() {
    let mut studio = Studio::new(3);
    studio.run(5.0);
    let saved = studio.saved();
    let account = studio.verify();
    assert!(account.is_whole() && !account.manifest.is_closed());
    assert_eq!(saved.without(&account.present), FrameSet::default());
}

#[test]
fn a_read_merges_holders_that_each_have_a_part() {
    let (mut studio, all) = recorded(2);
    for frame in all.iter() {
        studio.relays[frame as usize / 7 % 2].disk.damage(&studio.key, frame);
    }
    assert_eq!(studio.verify().present, all);
}

#[test]
fn with_both_holders_down_the_frames_are_unreachable_and_not_absent() {
    let (mut studio, all) = recorded(4);
    studio.kill(0);
    studio.kill(1);
    let account = studio.verify();
    assert!(!account.is_whole() && account.never_saved.is_empty() && account.lost.is_empty());
    assert_eq!((account.unreachable, account.silent), (all, vec![RelayId(0), RelayId(1)]));
}

#[test]
fn a_frame_that_both_holders_have_lost_is_reported_with_those_that_need_it() {
    let (mut studio, _) = recorded(2);
    (0..2).for_each(|relay| studio.relays[relay].disk.damage(&studio.key, 100));
    let account = studio.verify();
    assert!(!account.is_whole());
    assert_eq!(account.lost, (100..100u32.next_multiple_of(KEYFRAME_EVERY)).into());
}

#[test]
fn a_missing_tail_is_never_silent() {
    let mut studio = Studio::new(6);
    studio.run(5.0);
    studio.set_homes(&[4, 5]);
    studio.run(1.0);
    studio.kill_camera();
    assert!(studio.verify().is_whole());

    // No other relay has yet heard of the last frames that these two saved.
    studio.kill(4);
    studio.kill(5);
    let account = studio.verify();
    assert!(account.manifest.saved.end() < studio.saved().end());
    assert!(account.tail_unknown && !account.is_whole());
}

#[test]
fn a_take_whose_camera_died_is_ended_for_it_with_nothing_cut_off() {
    let mut studio = Studio::new(3);
    studio.run(5.0);
    studio.kill_camera();
    studio.run(125.0);
    let account = studio.verify();
    assert!(account.manifest.is_closed() && account.is_whole());
    assert_eq!(studio.saved().without(&account.present), FrameSet::default());
}

pub fn is_deleted(studio: &mut Studio) -> bool {
    let findings = studio.operate(Task::Fetch, "").unwrap();
    matches!(&findings[..], [Finding::Surveyed(survey)] if survey.kept().count() == 0)
}

#[test]
fn a_deletion_reaches_a_holder_that_was_down_even_if_the_other_is_wiped_meanwhile() {
    let (mut studio, _) = recorded(4);
    studio.kill(1);
    let findings = studio.operate(Task::Delete, "").unwrap();
    assert!(matches!(&findings[1], Finding::Deleted { pending, .. } if *pending == [RelayId(1)]));
    studio.wipe(0);
    (0..4).for_each(|relay| studio.start(relay));
    assert!(is_deleted(&mut studio));
    studio.run(10.0);
    assert!((0..4).all(|relay| studio.on_disk(relay).is_empty()));
    assert!(is_deleted(&mut studio));
}

#[test]
fn a_deletion_that_only_one_disk_knows_of_is_not_called_done() {
    let (mut studio, _) = recorded(2);
    studio.kill(1);
    let error = studio.operate(Task::Delete, "").unwrap_err();
    assert_eq!(error, AdminError::DeletionUnsafe(studio.key.clone()));
}

#[test]
fn deleting_a_running_take_stops_its_recording_and_tells_the_camera() {
    let mut studio = Studio::new(3);
    studio.run(3.0);
    studio.operate(Task::Delete, "").unwrap();
    studio.run(3.0);
    assert!((0..3).all(|relay| studio.on_disk(relay).is_empty()));
    assert!(
        matches!(studio.outputs.last(), Some(Output::NotSaving { why, .. }) if why.contains("deleted"))
    );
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
    fn calendar_s(&self) -> u64 {
        0
    }
}

#[test]
fn reading_and_deleting_each_need_their_right() {
    let mut studio = Studio::guarded(3, Arc::new(Named));
    studio.run(3.0);
    studio.finish();
    let mut is_denied = |task, token| match studio.operate(task, token) {
        Err(AdminError::Refused(refusal)) => refusal.reason == Reason::Denied,
        outcome => outcome.map(|_| false).unwrap(),
    };
    assert!(is_denied(Task::List, "watch") && is_denied(Task::Fetch, "publish"));
    assert!(is_denied(Task::Delete, "read"));
    assert!(!is_denied(Task::Fetch, "read") && !is_denied(Task::Delete, "administer"));
}

#[test]
fn a_bad_token_is_refused_at_its_greeting() {
    let mut studio = Studio::guarded(2, Arc::new(Named));
    studio.run(1.0);
    let before = studio.connections(0);
    let hello = r#"{"version": 1, "token": "watch", "right": "read"}"#;
    studio.pester(0, 1, &[RecorderMessage::Hello(serde_json::from_str(hello).unwrap())]);
    studio.run(0.1);
    assert_eq!(studio.connections(0), before);
}

#[test]
fn a_crowd_of_strangers_keeps_no_camera_from_saving() {
    let mut studio = Studio::guarded(2, Arc::new(Named));
    studio.kill_camera();
    studio.pester(0, 5000, &[]);
    studio.begin_call("yard".parse().unwrap(), &[0, 1]);
    studio.run(2.0);
    assert!(studio.saved().contains(FPS as u32));
}

#[test]
fn a_relay_with_almost_no_egress_to_spare_is_slow_and_not_taken_for_dead() {
    let mut studio = Studio::new(3);
    studio.run(0.2);
    studio.finish();
    studio.kill(1);
    // Each unit takes eight seconds, longer than anyone's timeout.
    studio.grant(Rate(1000));
    let began = studio.now;
    assert_eq!(studio.verify().present, studio.saved());
    assert!((studio.now - began).as_secs() > 100.0);
    studio.run(300.0);
    assert_eq!(studio.on_disk(2), studio.saved());
}

#[test]
fn an_old_disk_is_not_passed_off_as_the_whole_take_while_the_other_holder_is_down() {
    let mut studio = Studio::new(2);
    studio.run(3.0);
    let backup = studio.relays[0].disk.clone();
    studio.run(3.0);
    studio.finish();
    studio.kill_camera();
    studio.kill(1);
    studio.relays[0].disk = backup;
    studio.start(0);
    studio.run(200.0);
    assert!(studio.verify().tail_unknown);

    studio.start(1);
    studio.run(4.0);
    studio.kill(1);
    let account = studio.verify();
    assert!(account.is_whole());
    assert_eq!(account.present, studio.saved());
}

#[test]
fn one_holder_that_has_run_all_along_or_has_compared_notes_can_vouch_for_an_open_take() {
    for restarts in [false, true] {
        let mut studio = Studio::new(2);
        studio.run(3.0);
        studio.kill_camera();
        if restarts {
            studio.start(0);
            studio.run(2.0);
        }
        studio.kill(1);
        assert!(studio.verify().is_whole());
    }
}

#[test]
fn a_relay_that_comes_back_alone_does_not_pass_off_its_disk_as_everything() {
    let mut studio = Studio::new(2);
    let may_hide_takes = |studio: &mut Studio| {
        let findings = studio.operate(Task::List, "").unwrap();
        matches!(&findings[0], Finding::Surveyed(survey) if survey.may_hide_takes())
    };
    studio.begin_call("hall".parse().unwrap(), &[0, 1]);
    studio.run(3.0);
    studio.kill_camera();
    studio.kill(1);
    assert!(!may_hide_takes(&mut studio), "the survivor saw everything");
    studio.wipe(0);
    studio.start(0);
    studio.run(4.0);
    assert!(may_hide_takes(&mut studio));
}

#[test]
fn surveys_together_get_a_bounded_share_of_each_tick_and_one_call_costs_only_its_own_takes() {
    const TAKES: usize = 5000;
    let mut studio = Studio::new(2);
    for number in 0..TAKES {
        let manifest = Manifest::new(format!("call-{number}").parse().unwrap(), take());
        studio.relays[0].disk.serve(DiskRequest::WriteManifest(manifest.into()));
    }
    studio.relays[0].disk.serve(DiskRequest::Sync);
    studio.start(0);
    let hello = RecorderMessage::Hello(RecorderHello::new(String::new(), Right::Read, None));
    let survey = |call: Option<&str>| {
        [
            hello.clone(),
            RecorderMessage::Survey { call: call.map(|it| it.parse().unwrap()), members: false },
        ]
    };

    // Each takes two steps: its one take, and the end.
    studio.pester(0, 200, &survey(Some("call-4000")));
    studio.run(0.08);
    assert_eq!(std::mem::take(&mut studio.found_by_operator), 200);

    studio.pester(0, 20, &survey(None));
    studio.run(1.0);
    let most = 25 * params::params().surveyed_per_tick;
    assert!((most / 2..=most).contains(&studio.found_by_operator), "{}", studio.found_by_operator);
    studio.run(10.0);
    assert!(studio.found_by_operator >= 20 * TAKES);
}
