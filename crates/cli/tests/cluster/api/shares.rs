//! Who may play what of a recording.

use panorelay_client::viewer::Output;
use panorelay_client::viewer::replay::Command::Seek;
use panorelay_client::viewer::replay::ReplayEvent;
use panorelay_proto::replay::Subject;
use panorelay_proto::unit::TakeId;

use super::*;
use crate::replay::Playback;

impl Service {
    /// Records a second of a call, and returns the recording's id.
    fn record_one(&self, call: &str) -> u64 {
        assert!(self.publish(call, "--record --duration-s 1").succeeds());
        self.ask(0, &format!("GET recordings?call={call}"), NONE)["recordings"][0]["id"]
            .as_u64()
            .unwrap()
    }

    fn play(&self, call: &str, id: u64, share: &Value) -> Playback {
        Playback::start(&self.cluster, call, Subject::Recording(TakeId(id)), text(&share["token"]))
    }
}

#[test]
fn a_shared_link_plays_one_recording_and_does_nothing_else() {
    let mut service = Service::new();
    service.ask(0, "POST calls", json!({ "name": "site" }));
    let first = service.record_one("site");
    service.ask(0, "POST calls/site/end", NONE);
    let (second, elsewhere) = (service.record_one("site"), service.record_one("yard"));
    assert_ne!(first, second);
    let share = service.ask(1, &format!("POST recordings/site/{first}/shares"), NONE);

    let outline = service.play("site", first, &share).outline();
    assert!(outline.takes.iter().map(|it| it.take.id).eq([TakeId(first)]));
    assert!(service.play("site", second, &share).refusal().contains("another recording"));
    assert!(service.play("yard", elsewhere, &share).refusal().contains("not for this call"));
    let token = text(&share["token"]);
    let live = Playback::start(&service.cluster, "site", Subject::Live, token).refusal();
    assert!(live.contains("only plays one recording"), "{live}");
    assert!(!service.start("recording verify site", token).succeeds());
    service.token = token.into();
    assert_eq!(service.retry(0, "GET recordings", &NONE).0, 401);
}

#[test]
fn a_link_does_not_play_the_next_meeting_whether_it_was_made_during_its_own_or_afterwards() {
    let service = Service::new();
    let mut camera = service.publish("site", "--record --duration-s 4");
    let listed = || service.ask(0, "GET recordings", NONE)["recordings"][0].clone();
    eventually("it is listed", || listed().is_object());
    let id = listed()["id"].as_u64().unwrap();
    let share = || service.ask(1, &format!("POST recordings/site/{id}/shares"), NONE);
    let during = share();
    assert!(camera.succeeds());
    let (afterwards, frames) = (share(), (listed()["seconds"].as_f64().unwrap() * 30.0).round());
    let owners = json!({ "token": text(&listed()["watch_link"]).split("token=").nth(1) });
    assert_eq!(service.record_one("site"), id);

    for link in [during, afterwards, owners] {
        let outline = service.play("site", id, &link).outline();
        let takes = Vec::from_iter(outline.takes.iter().map(|it| (it.take.id, it.saved.len())));
        assert_eq!((takes, outline.ended), (vec![(TakeId(id), frames as usize)], true));
    }
    assert_eq!(service.play("site", id, &share()).outline().takes.len(), 2);
    assert_eq!(
        each(&service.ask(1, "GET recordings", NONE)["recordings"][0]["shares"], "partial"),
        [true, true, false]
    );
}

#[test]
fn a_viewer_who_returns_cannot_go_back_to_what_it_missed_without_the_right_to_replay() {
    let service = Service::new();
    let keys = Keys::load(&service.cluster.plan().keys_file().unwrap()).unwrap();
    let token = |rights: &[Right]| keys.issue(Some(&"site".parse().unwrap()), rights, 9 * TIMEOUT);
    let join = |token: &str| Playback::start(&service.cluster, "site", Subject::Live, token);
    let (plain, replaying) = (token(&[Right::Watch]), token(&[Right::Watch, Right::Replay]));
    let _camera = service.publish("site", "--record");
    let mut witness = join(&replaying);
    witness.playable_beyond(30);

    let mut viewer = join(&plain);
    let first = viewer.playable_beyond(0).first().unwrap();
    let ticket = viewer.leave();
    let left = join(&plain).playable_beyond(0).first().unwrap();
    let returned = witness.playable_beyond(left + 240).end();
    let mut viewer = Playback::come_back(&service.cluster, "site", &plain, ticket);
    let playable = viewer.playable_beyond(returned);
    let missed = left + 30..returned - 30;
    assert!(first >= 30 && playable.first().is_some_and(|it| it < missed.start), "{playable}");
    assert!(playable.common(&missed.clone().into()).is_empty(), "{playable}");
    let id = viewer.outline.as_ref().unwrap().takes[0].take.id;
    viewer.control(Seek(id, 0));
    viewer.picture(|it| it.frame > missed.end);

    let mut late = join(&replaying);
    assert_eq!(late.playable_beyond(returned).run_count(), 1);
    late.control(Seek(id, 0));
    assert_eq!(late.picture(|_| true).frame, 0);
}

#[test]
fn what_a_link_is_sent_is_billed_and_starts_no_call() {
    let service = Service::new();
    let id = service.record_one("site");
    let share = service.ask(1, &format!("POST recordings/site/{id}/shares"), NONE);
    let mut playback = service.play("site", id, &share);
    playback.outline();
    playback.control(Seek(TakeId(id), 0));
    playback.position(|it| it.is_at_end);
    let received: u64 = playback.units.values().map(|unit| u64::from(unit.header.size)).sum();

    let events = |kind: &str| {
        let page = service.ask(0, "GET events?call=site", NONE);
        Vec::from_iter(
            page["events"].as_array().unwrap().iter().filter(|it| it["type"] == kind).cloned(),
        )
    };
    eventually("all that it has received is billed", || {
        let played = events("recording.played");
        assert!(played.iter().all(|it| it["recording_id"] == id));
        played.iter().map(|it| it["bytes"].as_u64().unwrap()).sum::<u64>() >= received.max(1)
    });
    assert!(events("call.started").len() <= 1 && events("participants.joined").is_empty());
}

#[test]
fn links_and_their_revocations_outlive_restarts_and_one_that_expires_stops_playing() {
    let mut service = Service::new();
    let id = service.record_one("site");
    let path = format!("recordings/site/{id}/shares");
    let [kept, revoked] =
        ["a", "b"].map(|key| service.ask(0, &format!("POST {path} {key}"), json!({})));
    assert_eq!(service.ask(1, &format!("POST {path} a"), json!({}))["token"], kept["token"]);
    assert_eq!(service.retry(0, &format!("POST {path}"), &json!({ "valid_s": 0 })).0, 422);
    assert_eq!(service.retry(0, "POST recordings/site/7/shares", &NONE).0, 404);

    let mut playing = service.play("site", id, &revoked);
    playing.outline();
    service.ask(2, &format!("DELETE {path}/{}", text(&revoked["id"])), NONE);
    assert!(playing.refusal().contains("revoked"));
    let brief = service.ask(0, &format!("POST {path}"), json!({ "valid_s": 2 }));
    assert!(service.play("site", id, &brief).refusal().contains("expired"));

    // The API had not made this call, and its links do not take the name.
    assert_eq!(service.ask(0, "GET calls", NONE)["calls"], json!([]));
    service.ask(0, "POST calls", json!({ "name": "site" }));
    (0..3).for_each(|relay| service.cluster.kill(relay).unwrap());
    (0..3).for_each(|relay| service.cluster.restart(relay).unwrap());
    assert_eq!(service.ask(0, "GET recordings", NONE)["recordings"][0]["shares"], json!([kept]));
    service.play("site", id, &kept).outline();
    assert!(service.play("site", id, &revoked).refusal().contains("revoked"));
}

#[test]
fn a_link_plays_its_recording_and_no_other_by_the_number_of_a_later_take() {
    let service = Service::new();
    let [id, _] = [(); 2].map(|()| service.record_one("site"));
    let later = service.ask(0, "GET recordings", NONE)["recordings"][0]["takes"][1].as_u64();
    let share = service.ask(1, &format!("POST recordings/site/{id}/shares"), NONE);
    let takes = service.play("site", later.unwrap(), &share).until(|output| match output {
        Output::Replay(ReplayEvent::Outline(it)) => Some(Ok(it.takes.len())),
        Output::Refused(it) | Output::Dropped(it) => Some(Err(it.detail)),
        _ => None,
    });
    assert_eq!(takes, Ok(2));
    service.ask(0, "POST calls", json!({ "name": "site" }));
    let other = service.record_one("site");
    assert_ne!(other, id);
    for number in [other, 7] {
        assert!(service.play("site", number, &share).refusal().contains("another recording"));
    }
}

#[test]
fn a_link_is_listed_although_its_recordings_first_take_has_been_deleted() {
    let service = Service::new();
    let [id, _] = [(); 2].map(|()| service.record_one("site"));
    assert!(
        service.start(&format!("recording delete site --take {id}"), &service.token).succeeds()
    );
    let share = service.ask(0, &format!("POST recordings/site/{id}/shares"), NONE);
    let listed = &service.ask(0, "GET recordings", NONE)["recordings"][0];
    assert_ne!(listed["takes"][0], id);
    assert_eq!(listed["shares"], json!([share]));
}

#[test]
fn the_links_of_a_deleted_recording_make_room_and_those_of_others_do_not() {
    let service = Service::new();
    service.ask(0, "POST calls", json!({ "name": "site" }));
    let deleted = service.record_one("site");
    service.ask(0, "POST calls/site/end", NONE);
    let kept = service.record_one("site");
    let share = |id| service.retry(0, &format!("POST recordings/site/{id}/shares"), &NONE).0;
    assert!((0..255).all(|_| share(kept) == 201));
    assert_eq!([share(deleted), share(kept)], [201, 409]);
    service.ask(0, &format!("DELETE recordings/site/{deleted}"), NONE);
    assert_eq!([share(kept), share(kept)], [201, 409]);
}
