//! Notes: what the API does with them, and that they last as frames do and go with their recording.

mod imports;
mod links;
mod moments;
mod restores;
mod seats;

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;

use panorelay_node::store::StoreClient;
use panorelay_node::tls::Trust;
use panorelay_proto::note::Note;
use panorelay_proto::unit::TakeId;
use panorelay_server::recordings::Recordings;
use panorelay_store::{List, Op, Outcome};

use super::*;

/// The start of a JPEG, in base64, and as bytes. Whole groups of three bytes may follow.
const JPEG: (&str, &[u8]) = ("/9j/", &[0xff, 0xd8, 0xff]);
/// Three bytes in base64, and as they are.
const FILLING: (&str, &[u8]) = ("WFla", b"XYZ");

/// Records a take, and returns its recording's id, which is its number too.
fn record(service: &Service, call: &str) -> u64 {
    assert!(service.publish(call, "--record --duration-s 1").succeeds());
    let listed = service.ask(0, &format!("GET recordings?call={call}"), NONE);
    listed["recordings"][0]["id"].as_u64().unwrap()
}

fn note(take: u64, text: &str) -> Value {
    let snapshot = format!("{}{}", JPEG.0, FILLING.0.repeat(20_000));
    json!({ "text": text, "take": take, "at_s": 0.5, "yaw_deg": 30, "pitch_deg": -5, "snapshot": snapshot })
}

fn texts(service: &Service, relay: usize, call: &str) -> Vec<Value> {
    each(&service.ask(relay, &format!("GET calls/{call}/notes"), NONE)["notes"], "text")
}

/// The body of an answer that is no JSON.
fn download(service: &Service, relay: usize, path: &str) -> Vec<u8> {
    let mut body = Vec::new();
    eventually(path, || {
        let mut curl = Command::new("curl");
        curl.args(["-sf", "--noproxy", "*", "--oauth2-bearer", &service.token]);
        let output =
            curl.arg(format!("http://{}/api/{path}", service.cluster.http(relay))).output();
        let output = output.unwrap();
        body = output.stdout;
        output.status.success()
    });
    body
}

fn assert_has_snapshot(service: &Service, relay: usize, call: &str, id: &str) {
    let jpeg = download(service, relay, &format!("calls/{call}/notes/{id}/snapshot"));
    assert!(jpeg == [JPEG.1, &FILLING.1.repeat(20_000)].concat(), "the snapshot of {id} differs");
}

/// Whether any file under a folder has these bytes.
fn is_in_files(folder: &Path, wanted: &str) -> bool {
    fs::read_dir(folder).into_iter().flatten().flatten().any(|entry| match fs::read(entry.path()) {
        Ok(bytes) => bytes.windows(wanted.len()).any(|it| it == wanted.as_bytes()),
        Err(_) => is_in_files(&entry.path(), wanted),
    })
}

fn await_erased(service: &Service, text: &str) {
    eventually("no file has the note", || !is_in_files(service.etcd.folder.path(), text));
}

fn note_events(service: &Service) -> Vec<(String, u64)> {
    let page = service.ask(0, "GET events", NONE);
    let events = page["events"].as_array().unwrap().iter();
    let describe = |it: &Value| Some((text(&it["type"]).into(), it["note"]["version"].as_u64()?));
    events.filter_map(describe).collect()
}

#[test]
fn a_note_is_added_once_changed_and_erased_and_events_say_so() {
    let service = Service::new();
    let take = record(&service, "site");
    let first = service.ask(0, "POST calls/site/notes a", note(take, "First words"));
    assert_eq!(
        service.ask(1, "POST calls/site/notes a", note(take, "First words"))["id"],
        first["id"]
    );
    assert_eq!((&first["recording"], &first["version"]), (&json!(take), &json!(1)));
    assert!(text(&first["link"]).contains(&format!("recording={take}#take={take}&at=0.5&yaw=30")));
    assert_eq!(texts(&service, 2, "site"), ["First words"]);
    assert_eq!(each(&service.ask(0, "GET recordings", NONE)["recordings"], "call"), ["site"]);
    eventually("it is told of", || note_events(&service) == [("note.saved".into(), 1)]);
    assert!(
        !is_in_files(&service.etcd.folder.path().join("data"), "XYZXYZXYZ"),
        "etcd has a picture"
    );

    let (id, changed) = (text(&first["id"]), "=1+1, \"really\"\n<b>");
    let path = format!("calls/site/notes/{id}");
    let second =
        service.ask(1, &format!("PATCH {path}"), json!({ "text": changed, "photo": JPEG.0 }));
    assert_eq!((&second["version"], &second["has_photo"]), (&json!(2), &json!(true)));
    assert_eq!(
        service.retry(2, &format!("PATCH {path}"), &json!({ "text": "Late", "version": 1 })).0,
        409
    );
    assert_has_snapshot(&service, 2, "site", id);
    assert_eq!(download(&service, 0, &format!("{path}/photo")), JPEG.1);
    let table = String::from_utf8(download(&service, 0, "calls/site/notes.csv")).unwrap();
    assert!(table.contains(",\"'=1+1, \"\"really\"\"\n<b>\","), "{table}");
    await_erased(&service, "First words");
    eventually("the change is told of", || note_events(&service).len() == 2);

    service.ask(2, &format!("DELETE {path}"), NONE);
    assert_eq!(service.retry(0, &format!("GET {path}"), &NONE).0, 404);
    assert_eq!(service.retry(0, "POST calls/site/notes a", &note(take, "First words")).0, 409);
    await_erased(&service, "really");
    let all = [("note.saved", 1), ("note.saved", 2), ("note.deleted", 2)];
    eventually("all is told once", || note_events(&service) == all.map(|it| (it.0.into(), it.1)));
}

/// Adds a note to the call `site`, and returns its path.
fn add(service: &Service, take: u64) -> String {
    let added = service.ask(0, "POST calls/site/notes", note(take, "Old"));
    format!("calls/site/notes/{}", text(&added["id"]))
}

#[test]
fn of_two_changes_at_once_none_is_confirmed_and_then_lost() {
    let service = &Service::new();
    let take = record(service, "site");
    for (delay_ms, version) in
        [0, 40, 80, 120].into_iter().flat_map(|it| [(it, None), (it, Some(1))])
    {
        let path = add(service, take);
        let change = |relay, body| service.retry(relay, &format!("PATCH {path}"), &body).0;
        let statuses = std::thread::scope(|scope| {
            let first = scope.spawn(|| change(0, json!({ "text": "New", "version": version })));
            std::thread::sleep(std::time::Duration::from_millis(delay_ms));
            let second = change(1, json!({ "photo": JPEG.0, "version": version }));
            [first.join().unwrap(), second]
        });
        match version {
            None => assert_eq!(statuses, [200, 200]),
            Some(_) => assert!(matches!(statuses, [200, 409] | [409, 200]), "{statuses:?}"),
        }
        let stands = service.ask(2, &format!("GET {path}"), NONE);
        let are_made = [stands["text"] == "New", stands["has_photo"] == true];
        assert_eq!(are_made, statuses.map(|it| it == 200), "{stands}");
    }
}

/// A claim would lapse during that wait, and its change would be overtaken.
#[test]
fn changes_that_wait_for_their_calls_turn_hold_no_claims() {
    let service = &Service::new();
    let take = record(service, "site");
    let paths = Vec::from_iter((0..20).map(|_| add(service, take)));
    let store = StoreClient::etcd(&service.etcd.config());
    // How many claims and takes there are at one moment.
    let count = || {
        let lists = ["note-claims/", "takes/"].map(|it| Op::List(List::under(it, 999)));
        match &store.transact_blocking(lists.into()).ok()?.outcomes[..] {
            [Outcome::Listed(claims), Outcome::Listed(takes)] => {
                Some([claims.entries.len(), takes.entries.len()])
            }
            other => panic!("{other:?}"),
        }
    };
    let mut counts = Vec::new();
    eventually("etcd answers", || count().map(|it| counts.push(it)).is_some());
    let failures: usize = std::thread::scope(|scope| {
        let change = |path| {
            scope.spawn(move || {
                let (line, body, mut tries) =
                    (format!("PATCH {path}"), json!({ "text": "New" }), 0);
                eventually(&line, || {
                    tries += 1;
                    service.request(0, &line, &body).0 == 200
                });
                tries - 1
            })
        };
        let changes = Vec::from_iter(paths.iter().map(change));
        while !changes.iter().all(|it| it.is_finished()) {
            counts.extend(count());
            std::thread::sleep(std::time::Duration::from_millis(20));
        }
        changes.into_iter().map(|it| it.join().unwrap()).sum()
    });
    assert!(counts.iter().any(|&[claims, _]| claims > 0), "no claim was seen");
    // Four have their turns. A claim outlasts its turn only once its change has saved a take, or has failed.
    for &[claims, takes] in &counts {
        let saved = takes - counts[0][1];
        assert!(claims <= 4 + saved + failures, "{claims} claims after {saved} takes");
    }
    assert_eq!(texts(service, 1, "site"), ["New"; 20]);
}

#[test]
fn a_change_that_is_sent_again_does_not_undo_a_later_one() {
    let service = Service::new();
    let path = add(&service, record(&service, "site"));
    let change = |relay, key, words| {
        service.ask(relay, &format!("PATCH {path} {key}"), json!({ "text": words }))
    };
    change(0, "a", "Old");
    change(0, "b", "First");
    let last = change(1, "c", "Second");
    for again in [change(2, "a", "Old"), change(2, "b", "First")] {
        assert_eq!((text(&again["text"]), &again["version"]), ("Second", &last["version"]));
    }
}

fn lose_catalog(service: &mut Service) {
    // Relays that restart have no note in memory either.
    (0..3).for_each(|relay| service.cluster.kill(relay).unwrap());
    service.etcd.process = None;
    service.etcd.lose_and_restore(3);
    (0..3).for_each(|relay| service.cluster.restart(relay).unwrap());
}

#[test]
fn a_change_outranks_the_version_that_a_silent_relay_may_yet_save() {
    for is_catalog_lost in [false, true] {
        let mut service = Service::new();
        let take = record(&service, "site");
        let path = add(&service, take);
        let id = path.rsplit('/').next().unwrap();
        // The test is that relay, whose clock is ahead.
        let silent =
            Recordings::new(service.cluster.entries(), Trust::loopback(), service.token.clone());
        let late = Note {
            text: "Unconfirmed".into(),
            at_s: 0.5,
            moment_ms: None,
            yaw_deg: 0.0,
            pitch_deg: 0.0,
            author: Default::default(),
            made_ms: take,
            changed_ms: take + 3_600_000,
            has_snapshot: false,
            has_photo: false,
            requests: Vec::new(),
        };
        let (place, name) = ((&"site".parse().unwrap(), TakeId(take)), (id.parse().unwrap(), 2));
        service.etcd.etcdctl(&format!("put /panorelay/catalog/note-claims/site/{id} held"));
        eventually("it has its number", || silent.reserve_note(place, name, &late).is_ok());
        if is_catalog_lost {
            lose_catalog(&mut service);
            await_safe(&service);
        }
        for (words, version) in [("Old", 3), ("New", 4)] {
            let changed = service.ask(1, &format!("PATCH {path}"), json!({ "text": words }));
            assert_eq!((text(&changed["text"]), &changed["version"]), (words, &json!(version)));
            eventually("it is saved", || {
                silent.save_note(place, name, (&late, [None, None])).is_ok()
            });
            assert_eq!(texts(&service, 2, "site"), [words]);
        }
    }
}

#[test]
fn a_client_that_waits_only_briefly_gets_past_a_claim_that_was_left() {
    let service = Service::new();
    let path = add(&service, record(&service, "site"));
    let id = path.rsplit('/').next().unwrap();
    service.etcd.etcdctl(&format!("put /panorelay/catalog/note-claims/site/{id} held"));
    eventually("the note is changed", || {
        let mut curl = Command::new("curl");
        curl.args(["-s", "--noproxy", "*", "--max-time", "8", "--oauth2-bearer", &service.token]);
        curl.args(["-XPATCH", "-HContent-Type: application/json", "-d", r#"{"text":"New"}"#]);
        curl.arg(format!("http://{}/api/{path}", service.cluster.http(0))).output().unwrap();
        texts(&service, 1, "site") == ["New"]
    });
}

#[test]
fn deletions_are_told_of_though_the_catalog_is_lost_before_their_events() {
    let mut service = Service::new();
    let take = record(&service, "site");
    let alone = add(&service, take);
    service.ask(0, "POST calls/site/notes", note(take, "With its recording"));
    eventually("both are told of", || note_events(&service).len() == 2);
    service.ask(0, &format!("DELETE {alone}"), NONE);
    service.ask(0, &format!("DELETE recordings/site/{take}"), NONE);
    lose_catalog(&mut service);
    let all = ["note.saved", "note.saved", "note.deleted", "note.deleted"];
    eventually("all is told once", || note_events(&service) == all.map(|it| (it.into(), 1)));
}

#[test]
fn bad_notes_are_refused_and_a_link_reaches_only_its_own_recordings() {
    let mut service = Service::new();
    let take = record(&service, "site");
    for (field, value) in [
        ("text", json!(" ")),
        ("text", json!("x".repeat(1001))),
        ("at_s", json!(99)),
        ("at_s", NONE),
        ("pitch_deg", json!(91)),
        ("snapshot", json!("PHN2Zz4=")),
    ] {
        let mut bad = note(take, "Bad");
        bad[field] = value;
        let (status, answer) = service.retry(0, "POST calls/site/notes", &bad);
        assert!(status == 422 && text(&answer["error"]).contains(field), "{status} {answer}");
    }
    assert_eq!(service.retry(0, "POST calls", &json!({ "name": "site@notes" })).0, 422);
    let owners = service.ask(0, "POST calls/site/notes", note(take, "Recorded"));
    service.ask(0, "POST calls/site/notes", note(take - 1000, "Unrecorded"));
    let share = |service: &Service, writes| {
        let line = format!("POST recordings/site/{take}/shares");
        text(&service.ask(0, &line, json!({ "write_notes": writes }))["token"]).to_owned()
    };
    let [reader, writer] = [false, true].map(|writes| share(&service, writes));
    service.token = reader;
    assert_eq!(texts(&service, 1, "site"), ["Recorded"]);
    assert_eq!(service.retry(1, "POST calls/site/notes", &note(take, "No")).0, 403);
    assert_eq!(service.retry(1, "GET calls/other/notes", &NONE).0, 401);
    service.token = writer;
    service.ask(1, "POST calls/site/notes", note(take, "Yes"));
    assert_eq!(service.retry(1, "POST calls/site/notes", &note(take - 1000, "No")).0, 403);
    let path = format!("calls/site/notes/{}", text(&owners["id"]));
    assert_eq!(service.retry(1, &format!("DELETE {path}"), &NONE).0, 403);
    assert_eq!(service.retry(1, &format!("PATCH {path}"), &json!({ "text": "Mine" })).0, 403);
    service.act_for("site");
    assert_eq!(texts(&service, 2, "site"), ["Unrecorded", "Recorded", "Yes"]);
}

#[test]
fn notes_go_with_their_recording_when_it_is_fetched_imported_deleted_or_expired() {
    let mut service = Service::new();
    let take = record(&service, "site");
    let id = service.ask(0, "POST calls/site/notes", note(take, "A draft"))["id"].clone();
    service.ask(
        0,
        &format!("PATCH calls/site/notes/{}", text(&id)),
        json!({ "text": "Damp wall" }),
    );
    service.ask(0, "POST calls/site/notes", note(take, "Damp floor"));
    service.ask(0, "POST calls/site/notes", note(take - 1000, "Unrecorded"));
    let file = tempfile::NamedTempFile::new().unwrap();
    let (file, all) = (file.path().display(), service.token.clone());
    service.act_for("site");
    assert!(
        service.start(&format!("recording fetch site --out {file}"), &service.token).succeeds()
    );
    service.ask(1, &format!("DELETE recordings/site/{take}"), NONE);
    assert_eq!(texts(&service, 2, "site"), ["Unrecorded"]);
    await_erased(&service, "Damp");
    assert_eq!(service.retry(0, "POST calls/site/notes", &note(take, "Late")).0, 409);

    service.act_for("*");
    for call in ["site", "site", "copy"] {
        assert!(service.start(&format!("recording import {file} --call {call}"), &all).succeeds());
    }
    assert_eq!(texts(&service, 2, "site"), ["Unrecorded", "Damp wall", "Damp floor"]);
    let copied = service.ask(0, "GET calls/copy/notes", NONE)["notes"].clone();
    assert_eq!(each(&copied, "text"), ["Damp wall", "Damp floor"]);
    assert_has_snapshot(&service, 1, "copy", text(&copied[0]["id"]));
    assert!(service.start("recording delete copy", &all).succeeds());
    assert!(texts(&service, 0, "copy").is_empty());

    assert!(service.start("recording expire --keep 1h", &all).succeeds());
    assert_eq!(texts(&service, 0, "site").len(), 3);
    service.act_for("site");
    eventually("all have expired", || {
        service.start("recording expire --keep 1s", &service.token).succeeds()
            && texts(&service, 0, "site").is_empty()
    });
    ["Damp", "Unrecorded"].into_iter().for_each(|text| await_erased(&service, text));
}

#[test]
fn a_calls_own_time_to_keep_erases_its_notes_be_they_recorded_or_not() {
    let service = Service::new();
    service.ask(0, "POST calls", json!({ "name": "site" }));
    let take = record(&service, "site");
    service.ask(0, "POST calls/site/notes", note(take, "Soon gone"));
    service.ask(0, "POST calls/site/notes", note(take + 500, "Soon gone, and never recorded"));
    service.ask(0, "POST calls/other/notes", note(take, "Kept"));
    service.ask(0, "PATCH calls/site", json!({ "keep_s": 1 }));
    eventually("they have expired", || texts(&service, 1, "site").is_empty());
    await_erased(&service, "Soon gone");
    assert_eq!(texts(&service, 1, "other"), ["Kept"]);
}

fn await_safe(service: &Service) {
    eventually("the recordings are safe", || {
        let status = service.cluster.get(0, "/status").unwrap_or_default();
        let status = serde_json::from_str::<panorelay_node::relay::ClusterStatus>(&status);
        status.is_ok_and(|it| it.recordings_are_safe)
    });
}

#[test]
fn the_archive_alone_keeps_notes_and_erases_them() {
    let archive = tempfile::tempdir().unwrap();
    let mut service = Service::with(&format!(" --archive {}", archive.path().display()));
    let take = record(&service, "site");
    service.ask(0, "POST calls/site/notes", note(take, "Loose rail"));
    let file = service.etcd.folder.path().join("site.panorec");
    let alone = |task: &str| {
        Process::start(&format!("recording {task} --archive {}", archive.path().display()))
    };
    eventually("the archive has it", || {
        alone(&format!("fetch site --out {}", file.display())).succeeds()
            && fs::read(&file).unwrap().windows(10).any(|it| it == b"Loose rail")
    });
    (0..3).for_each(|relay| service.cluster.kill(relay).unwrap());
    assert!(alone("delete site").succeeds());
    assert!(!is_in_files(archive.path(), "Loose rail"));
}

/// Writes, changes and deletes notes at random, each while a fault strikes. Every relay must then give just those
/// that were confirmed.
fn trial(seed: u64) {
    let (mut service, mut random) = (Service::new(), fastrand::Rng::with_seed(seed));
    let (take, mut model) = (record(&service, "site"), BTreeMap::<String, Value>::new());
    let mut faults = ["kill", "wipe", "pause", "catalog", "kill", "nothing"];
    random.shuffle(&mut faults);
    for (step, fault) in faults.into_iter().enumerate() {
        let (victim, words) = (random.usize(..3), format!("Step {step}"));
        let (asked, old) =
            ((victim + random.usize(1..3)) % 3, random.choice(model.keys()).cloned());
        let (line, body) = match (old.as_ref().filter(|_| step > 1), random.u8(..3)) {
            (Some(id), 0) => (format!("DELETE calls/site/notes/{id}"), NONE),
            (Some(id), 1) => (format!("PATCH calls/site/notes/{id}"), json!({ "text": words })),
            _ => (format!("POST calls/site/notes {step}"), note(take, &words)),
        };
        let (pid, delay) = (service.cluster.pid(victim), random.u64(..400));
        let (status, answer) = std::thread::scope(|scope| {
            let asking = scope.spawn(|| service.retry(asked, &line, &body));
            std::thread::sleep(std::time::Duration::from_millis(delay));
            let signal = match fault {
                "kill" | "wipe" => Some("-KILL"),
                "pause" => Some("-STOP"),
                _ => None,
            };
            signal.map(|it| Command::new("kill").args([it, &pid.to_string()]).status().unwrap());
            asking.join().unwrap()
        });
        println!("seed {seed}: {fault} of relay {victim} after {delay} ms of {line}: {status}");
        match status {
            200 | 201 => model.insert(text(&answer["id"]).into(), words.into()),
            204 | 404 if body.is_null() => model.remove(&old.unwrap()),
            _ => panic!("seed {seed}: {line}: {status} {answer}"),
        };
        match fault {
            "kill" => {
                service.cluster.kill(victim).and_then(|()| service.cluster.restart(victim)).unwrap()
            }
            "wipe" => {
                service.cluster.wipe(victim).and_then(|()| service.cluster.restart(victim)).unwrap()
            }
            "pause" => service.cluster.resume(victim).unwrap(),
            "catalog" => lose_catalog(&mut service),
            _ => {}
        }
        let listed = service.ask(victim, "GET calls/site/notes", NONE)["notes"].clone();
        let notes = listed.as_array().unwrap().iter();
        let found =
            BTreeMap::from_iter(notes.map(|it| (text(&it["id"]).into(), it["text"].clone())));
        assert_eq!(found, model, "seed {seed}, after {fault}");
        model.keys().for_each(|id| assert_has_snapshot(&service, victim, "site", id));
        await_safe(&service);
    }
    service.ask(0, &format!("DELETE recordings/site/{take}"), NONE);
    assert!(texts(&service, 1, "site").is_empty());
    await_erased(&service, "\"Step ");
}

/// `NOTE_SEEDS=10..20` runs others.
#[test]
fn a_confirmed_note_outlasts_random_faults_and_a_lost_catalog_and_goes_with_its_recording() {
    seeds("1..3").for_each(trial);
}

fn seeds(by_default: &str) -> std::ops::Range<u64> {
    let seeds = std::env::var("NOTE_SEEDS").unwrap_or(by_default.into());
    let (first, end) = seeds.split_once("..").unwrap();
    first.parse().unwrap()..end.parse().unwrap()
}

#[test]
fn the_owner_writes_to_a_live_call_through_any_relay_and_a_retry_is_read_once() {
    let service = Service::new();
    service.ask(0, "POST calls", json!({ "name": "site" }));
    let hello = json!({ "text": "Hello", "name": "Office" });
    assert_eq!(service.retry(0, "POST calls/site/messages", &hello).0, 409);
    let _camera = service.publish("site", "");
    eventually("the call is live", || {
        service.retry(0, "POST calls/site/messages a", &hello).0 == 201
    });
    for relay in 0..3 {
        service.ask(relay, "POST calls/site/messages a", hello.clone());
        service.ask(relay, "POST calls/site/messages", json!({ "text": format!("By {relay}") }));
    }
    let listed = service.ask(1, "GET calls/site/messages", NONE);
    assert_eq!(each(&listed["messages"], "text"), ["Hello", "By 0", "By 1", "By 2"]);
    assert_eq!(
        service.retry(0, "POST calls/site/messages", &json!({ "text": "x".repeat(501) })).0,
        422
    );
}
