//! What relays keep on disk of the guide's decisions.

use panorelay_node::local::{LocalCluster, Plan};
use panorelay_proto::room::Presence;
use panorelay_proto::wire::{Hello, Message, Reason};
use tempfile::TempDir;

use crate::http::Fallback;
use crate::live_call::{CALL, CAMERA, PROGRAM, Process, entries, eventually};

#[test]
fn a_lock_outlasts_a_restart_of_the_camera_and_all_relays_in_an_empty_call() {
    let folder = TempDir::new().unwrap();
    let plan =
        Plan { threads: 1, keyed: true, ..Plan::new(PROGRAM.into(), folder.path().into(), 2) };
    let mut cluster = LocalCluster::start(plan).unwrap();
    let token = |cluster: &LocalCluster, right: &str| {
        let keys = cluster.plan().keys_file().unwrap();
        Process::start(&format!("token --keys {} --call {CALL} --right {right}", keys.display()))
            .line()
    };
    let camera = |cluster: &LocalCluster| {
        let token = token(cluster, "publish");
        Process::start(&format!("{CAMERA} --relay {} --token={token}", entries(cluster)))
    };
    let knock = |cluster: &LocalCluster, hello: &Hello| {
        let join = Message::Join { hello: hello.clone(), ticket: None };
        Fallback::open(&cluster.members()[0].endpoint(0)).join(&join, |message| match message {
            Message::Assignment { ticket, .. } => Some(Ok(ticket)),
            Message::Refused(refusal) => Some(Err(refusal.reason)),
            _ => None,
        })
    };
    let [link, hello] =
        ["watch", "guide"].map(|it| Hello::new(&CALL.parse().unwrap(), &token(&cluster, it)));

    let first = camera(&cluster);
    let ticket = Some(knock(&cluster, &hello).unwrap());
    let mut guide = Fallback::open(&cluster.members()[0].endpoint(0));
    let is_welcome = |message| matches!(message, Message::Welcome { .. }).then_some(());
    guide.join(&Message::Join { hello, ticket }, is_welcome);
    let presence = Message::Presence(Presence { guide: true, ..Presence::default() });
    for message in [presence, Message::Lock { locked: true }] {
        guide.send(0, &serde_json::to_vec(&message).unwrap());
    }
    let is_saved = |relay| cluster.plan().recordings(relay).join("decisions.json").exists();
    eventually("both relays have saved the lock", || (0..2).all(is_saved));

    drop((guide, first));
    (0..2).for_each(|relay| cluster.kill(relay).unwrap());
    (0..2).for_each(|relay| cluster.restart(relay).unwrap());
    let _second = camera(&cluster);
    assert_eq!(knock(&cluster, &link), Err(Reason::Locked));
}
