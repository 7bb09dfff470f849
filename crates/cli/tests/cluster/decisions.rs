//! What relays keep on disk of the guide's decisions.

mod room;

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use panorelay_node::keys::Keys;
use panorelay_node::local::{LocalCluster, Plan};
use panorelay_proto::access::Ticket;
use panorelay_proto::member::Member;
use panorelay_proto::room::Presence;
use panorelay_proto::wire::{Hello, Message, Reason};
use tempfile::TempDir;

use crate::http::Fallback;
use crate::live_call::{CALL, CAMERA, PROGRAM, Process, entries, eventually, founded};

/// A token for the call, under the keys in this file.
fn token(keys: &Path, right: &str) -> String {
    Process::start(&format!("token --keys {} --call {CALL} --right {right}", keys.display())).line()
}

fn hello(keys: &Path, right: &str) -> Hello {
    Hello::new(&CALL.parse().unwrap(), &token(keys, right))
}

fn camera(keys: &Path, entries: &str) -> Process {
    Process::start(&format!("{CAMERA} --relay {entries} --token={}", token(keys, "publish")))
}

pub fn knock(relay: &Member, hello: &Hello) -> Result<Ticket, Reason> {
    let join = Message::Join { hello: hello.clone(), ticket: None };
    Fallback::open(&relay.endpoint(0)).join(&join, |message| match message {
        Message::Assignment { ticket, .. } => Some(Ok(ticket)),
        Message::Refused(refusal) => Some(Err(refusal.reason)),
        _ => None,
    })
}

/// Whether a newcomer is turned away for its token, in a call that need have no camera.
pub fn is_denied(relay: &Member, hello: &Hello) -> bool {
    let join = Message::Join { hello: hello.clone(), ticket: None };
    let relay = Member { proxy_port: None, ..relay.clone() };
    Fallback::open(&relay.endpoint(0)).join(&join, |message| match message {
        Message::Assignment { .. } | Message::Waiting => Some(false),
        Message::Refused(refusal) => Some(refusal.reason == Reason::Denied),
        _ => None,
    })
}

/// A guide that has asked for the call to be locked.
fn lock(relay: &Member, hello: Hello) -> Fallback {
    let ticket = Some(knock(relay, &hello).unwrap());
    let mut guide = Fallback::open(&relay.endpoint(0));
    let is_welcome = |message| matches!(message, Message::Welcome { .. }).then_some(());
    guide.join(&Message::Join { hello, ticket }, is_welcome);
    let presence = Message::Presence(Presence { guide: true, ..Presence::default() });
    for message in [presence, Message::Lock { locked: true, turn: None, undoes: false }] {
        guide.send(0, &serde_json::to_vec(&message).unwrap());
    }
    guide
}

#[test]
fn a_lock_outlasts_a_restart_of_the_camera_and_all_relays_in_an_empty_call() {
    let folder = TempDir::new().unwrap();
    let plan =
        Plan { threads: 1, keyed: true, ..Plan::new(PROGRAM.into(), folder.path().into(), 2) };
    let mut cluster = LocalCluster::start(plan).unwrap();
    let keys = cluster.plan().keys_file().unwrap();

    let first = camera(&keys, &entries(&cluster));
    let guide = lock(&cluster.members()[0], hello(&keys, "guide"));
    let file = |relay| cluster.plan().recordings(relay).join("decisions.json");
    let is_saved = |it| fs::read_to_string(file(it)).is_ok_and(|it| it.contains("decisions"));
    eventually("both relays have saved the lock", || (0..2).all(is_saved));

    drop((guide, first));
    cluster.stop_catalog();
    (0..2).for_each(|relay| cluster.kill(relay).unwrap());
    (0..2).for_each(|relay| cluster.restart(relay).unwrap());
    let _second = camera(&keys, &entries(&cluster));
    assert_eq!(knock(&cluster.members()[0], &hello(&keys, "watch")), Err(Reason::Locked));
}

#[test]
fn a_relay_without_recordings_keeps_the_lock_too_and_no_other_cluster_of_its_user_gets_it() {
    let folder = TempDir::new().unwrap();
    let [state, keys, other] = ["state", "keys", "other"].map(|it| folder.path().join(it));
    [&keys, &other].iter().for_each(|file| fs::write(file, Keys::generate()).unwrap());
    [&keys, &other].iter().for_each(|file| _ = founded(&file.with_extension("catalog")));
    let start = |keys: &Path| {
        let catalog = keys.with_extension("catalog");
        let arguments = format!("--keys {} --catalog {}", keys.display(), catalog.display());
        let mut command = Command::new(PROGRAM);
        let (relay, member) = Process::relay_by(command.env("STATE_DIRECTORY", &state), &arguments);
        let camera = camera(keys, &member.endpoint(0).address.to_string());
        (member, [relay, camera])
    };

    let (member, processes) = start(&keys);
    let guide = lock(&member, hello(&keys, "guide"));
    let files = || fs::read_dir(&state).into_iter().flatten().flatten();
    let is_decisions = |path: PathBuf| {
        path.extension().is_some_and(|it| it == "json")
            && path.to_string_lossy().contains("/decisions-")
            && fs::read_to_string(path).is_ok_and(|it| it.contains("decisions"))
    };
    let is_saved = || files().any(|it| is_decisions(it.path()));
    eventually("the relay has saved the lock", is_saved);
    drop((guide, processes));
    // Only the relay's own file is left to keep the lock.
    fs::remove_dir_all(keys.with_extension("catalog")).unwrap();

    for (keys, refusal) in [(&other, None), (&keys, Some(Reason::Locked))] {
        let (member, _processes) = start(keys);
        assert_eq!(knock(&member, &hello(keys, "watch")).err(), refusal);
    }
}
