//! etcd and the embedded store answer just as the simulator's store does.

use std::fs;
use std::io::ErrorKind;

use panorelay_node::ports;
use panorelay_node::relay::{ClusterStatus, write_members};
use panorelay_node::store::{Gate, StoreClient, StoreServer};
use panorelay_store::{
    FlatRead, List, MAX_OPS, MemoryStore, Op, Outcome, Revision, StoreError, Term,
};
use rustix::process::Signal;
use serde_json::json;
use tempfile::TempDir;

use crate::etcd::Etcd;
use crate::live_call::{Process, eventually, founded};

const KEYS: [&str; 6] = ["a", "a/1", "a/2", "a/ü", "a0", "b/1"];

fn random_ops(rng: &mut fastrand::Rng, model: &MemoryStore, depth: u32) -> Vec<Op> {
    (0..rng.usize(0..4)).map(|_| random_op(rng, model, depth)).collect()
}

fn random_op(rng: &mut fastrand::Rng, model: &MemoryStore, depth: u32) -> Op {
    let key = rng.choice(KEYS).unwrap().to_owned();
    let revision = model.entries().find(|it| it.key == key).map_or(0, |it| it.revision.0);
    let near = Revision(revision.saturating_sub(rng.u64(0..2)));
    match rng.u32(0..if depth < 2 { 7 } else { 5 }) {
        0 => Op::Get(key),
        1 => Op::Delete(key),
        2 | 3 => Op::Put(key, vec![rng.u8(..); rng.usize(0..3)]),
        4 => Op::List(List {
            prefix: rng.choice(["", "a", "a/", "b/"]).unwrap().into(),
            after: rng.bool().then_some(key),
            changed_after: if rng.bool() { near } else { Revision::ABSENT },
            limit: rng.usize(1..4),
        }),
        _ => Op::If {
            unchanged: vec![(key, near)],
            then: random_ops(rng, model, depth + 1),
            otherwise: random_ops(rng, model, depth + 1),
        },
    }
}

fn without_writes(ops: Vec<Op>) -> Vec<Op> {
    let read = |op| match op {
        Op::Put(key, _) | Op::Delete(key) => Op::Get(key),
        Op::If { unchanged, then, otherwise } => {
            Op::If { unchanged, then: without_writes(then), otherwise: without_writes(otherwise) }
        }
        read => read,
    };
    ops.into_iter().map(read).collect()
}

#[test]
fn flat_reads_give_what_their_transaction_would_though_the_store_changes_between_tries() {
    let (mut rng, mut model, mut retries) =
        (fastrand::Rng::with_seed(1), MemoryStore::default(), 0);
    for _ in 0..20_000 {
        let ops = without_writes(random_ops(&mut rng, &model, 0));
        let mut flat = FlatRead::new(&ops).unwrap();
        let outcomes = loop {
            let change = random_ops(&mut rng, &model, 2);
            model.transact(&change).ok();
            let answers = model.transact(flat.reads().unwrap()).unwrap().outcomes;
            match flat.outcomes(&answers) {
                Some(outcomes) => break outcomes,
                None => retries += 1,
            }
        };
        assert_eq!(outcomes, model.transact(&ops).unwrap().outcomes, "{ops:?}");
    }
    assert!(retries > 1000, "few guesses were wrong");
}

/// The largest batch of conditional writes that the limits allow, if `inner` is 28.
fn batch(inner: usize) -> Vec<Op> {
    let puts = |n| (0..inner).map(|it| Op::Put(format!("c/{n}/{it}"), vec![1; 300])).collect();
    let guarded = |n| Op::If { unchanged: Vec::new(), then: puts(n), otherwise: Vec::new() };
    (0..MAX_OPS - 28).map(guarded).collect()
}

/// Fails if the store once gives no answer in time, which leaves its contents unknown.
fn compare(store: &StoreClient, mut model: MemoryStore) -> Result<(), StoreError> {
    let mut rng = fastrand::Rng::with_seed(1);
    for step in 0..=301 {
        let ops = if step < 300 { random_ops(&mut rng, &model, 0) } else { batch(step - 272) };
        match store.transact_blocking(ops.clone()) {
            Err(silence @ StoreError::Unavailable(_)) => return Err(silence),
            result => {
                assert!(step < 300 || result.is_ok() == (step == 300));
                model.term = result.as_ref().map_or(model.term, |applied| applied.term);
                assert_eq!(result, model.transact(&ops), "{ops:?}");
            }
        }
    }
    Ok(())
}

fn value(store: &StoreClient, key: &str) -> Option<Vec<u8>> {
    match store.transact_blocking(vec![Op::Get(key.into())]).ok()?.outcomes.pop()? {
        Outcome::Got(entry) => Some(entry?.value),
        other => panic!("{other:?}"),
    }
}

fn put(store: &StoreClient, key: &str, value: &[u8]) {
    let ops = || vec![Op::Put(key.into(), value.into())];
    eventually("the store takes a write", || store.transact_blocking(ops()).is_ok());
}

fn term(store: &StoreClient) -> Term {
    let mut term = None;
    eventually("the store answers", || {
        term = store.transact_blocking(vec![Op::Get("a".into())]).ok().map(|it| it.term);
        term.is_some()
    });
    term.unwrap()
}

#[test]
fn etcd_begins_a_later_term_at_each_start() {
    let mut etcd = Etcd::empty();
    let store = StoreClient::etcd(&etcd.config());
    put(&store, "a", b"1");
    let first = term(&store);
    put(&store, "a", b"2");
    assert_eq!(term(&store), first);
    etcd.start("data");
    assert!(term(&store).0 > first.0);
    assert_eq!(value(&store, "a"), Some(b"2".into()));
}

#[test]
fn etcd_answers_random_transactions_as_the_model_does() {
    eventually("an etcd answers them all", || {
        let etcd = Etcd::empty();
        let store = StoreClient::etcd(&etcd.config());
        eventually("etcd starts", || store.transact_blocking(Vec::new()).is_ok());
        // A new etcd is at revision 1, and a new model at 0.
        let mut model = MemoryStore::default();
        let first = [Op::Put("a".into(), Vec::new())];
        (0..2).for_each(|_| drop(model.transact(&first)));
        store.transact_blocking(first.into()).is_ok() && compare(&store, model).is_ok()
    });
}

#[test]
fn a_guarded_read_adds_nothing_to_etcds_log_whichever_branch_it_takes() {
    let etcd = Etcd::empty();
    let store = StoreClient::etcd(&etcd.config());
    put(&store, "a", b"1");
    let log_length = || etcd.request("maintenance/status", &json!({}))["raftIndex"].clone();
    let read = |guard: &str| {
        let unchanged = vec![(guard.into(), Revision::ABSENT)];
        let (then, otherwise) = (vec![Op::Get("b".into())], vec![Op::Get("a".into())]);
        let ops = vec![Op::Get("c".into()), Op::If { unchanged, then, otherwise }];
        store.transact_blocking(ops).ok()?.outcomes.pop()
    };
    // The client also writes by itself, twice a minute.
    eventually("two reads leave the log as it was", || {
        let before = log_length();
        let is_right = matches!(read("a"), Some(Outcome::Otherwise(_)))
            && read("absent") == Some(Outcome::Then(vec![Outcome::Got(None)]));
        is_right && before.is_string() && log_length() == before
    });
}

#[test]
fn a_full_etcd_takes_all_of_a_nodes_puts_or_none_and_its_refusal_names_the_way_out() {
    let etcd = Etcd::empty();
    let store = StoreClient::etcd(&etcd.config());
    put(&store, "clusters/7", b"1");
    let node = store.behind(Gate::new(Ok(7)));
    etcd.request("maintenance/alarm", &json!({ "action": "ACTIVATE", "alarm": "NOSPACE" }));
    let write = |key: &str| Op::Put(key.into(), b"2".into());
    let commit = Op::If { unchanged: Vec::new(), then: vec![write("b")], otherwise: Vec::new() };
    eventually("both are taken or both refused", || {
        let results = [commit.clone(), write("c")].map(|op| node.transact_blocking(vec![op]));
        results.iter().all(Result::is_ok) || results.iter().all(names_the_quota)
    });
    eventually("a put is refused", || names_the_quota(&store.transact_blocking(vec![write("d")])));
    eventually("reads go on", || value(&store, "clusters/7") == Some(b"1".into()));
    assert!(store.trouble().is_some_and(|it| it.contains("quota")));
}

fn names_the_quota<T>(result: &Result<T, StoreError>) -> bool {
    result.as_ref().is_err_and(|error| error.to_string().contains("alarm disarm"))
}

#[test]
fn the_embedded_store_answers_random_transactions_as_the_model_does() {
    eventually("a store answers them all", || {
        let folder = TempDir::new().unwrap();
        let _server = StoreServer::start(folder.path()).unwrap();
        let store = StoreClient::local(folder.path(), || ()).unwrap();
        compare(&store, MemoryStore::default()).is_ok()
    });
}

#[test]
fn a_dead_member_of_etcd_is_passed_over_and_a_paused_etcd_is_given_up_on() {
    let etcd = Etcd::empty();
    let mut config = etcd.config();
    let dead = format!("https://127.0.0.1:{}", ports::reserve(1).unwrap());
    config.urls.insert(0, dead.parse().unwrap());
    let store = StoreClient::etcd(&config);
    put(&store, "a", b"1");
    etcd.signal(Signal::STOP);
    eventually("a read fails", || value(&store, "a").is_none());
    assert!(store.trouble().is_some());
    etcd.signal(Signal::CONT);
    eventually("it reads again", || value(&store, "a") == Some(b"1".into()));
    assert_eq!(store.trouble(), None);
}

#[test]
fn the_embedded_store_has_one_server_and_outlasts_it_in_a_folder_with_a_long_name() {
    let parent = TempDir::new().unwrap();
    let folder = parent.path().join("long".repeat(40));
    let server = StoreServer::start(&folder).unwrap();
    assert_eq!(StoreServer::start(&folder).err().unwrap().kind(), ErrorKind::WouldBlock);
    let store = StoreClient::local(&folder, || ()).unwrap();
    put(&store, "a", b"1");
    let first = term(&store);
    drop(server);
    assert_eq!(value(&store, "a"), None);
    let mut next = None;
    eventually("another server starts", || next.insert(StoreServer::start(&folder)).is_ok());
    eventually("it reads again", || value(&store, "a") == Some(b"1".into()));
    assert_ne!(term(&store), first);
}

#[test]
fn a_relay_starts_the_catalogs_process_which_outlives_it_and_ends_with_its_last_user() {
    let folder = TempDir::new().unwrap();
    let (relay, _) = Process::relay(&format!("--catalog {}", folder.path().display()));
    let store = StoreClient::local(folder.path(), || ()).unwrap();
    put(&store, "a", b"1");
    relay.signal(Signal::STOP);
    put(&store, "a", b"2");
    drop(relay);
    put(&store, "a", b"3");
    drop(store);
    eventually("the folder is free", || StoreServer::start(folder.path()).is_ok());
}

#[test]
fn a_running_relay_moves_to_a_new_catalog_if_the_folder_is_removed() {
    let root = TempDir::new().unwrap();
    let folder = root.path().join("catalog");
    let _relay = Process::relay(&format!("--catalog {}", folder.display()));
    put(&StoreClient::local(&folder, || ()).unwrap(), "a", b"1");
    fs::rename(&folder, root.path().join("old")).unwrap();
    assert_eq!(value(&StoreClient::local(&folder, || ()).unwrap(), "a"), None);
}

#[test]
fn relays_of_two_clusters_do_not_work_together_although_one_list_has_them_all() {
    let folder = TempDir::new().unwrap();
    let (root, members) = (folder.path().display(), folder.path().join("members"));
    fs::write(&members, "").unwrap();
    let [right, wrong] = ["right", "wrong"].map(|it| founded(&folder.path().join(it)));
    let relays = [(0, &right), (1, &right), (2, &wrong), (3, &wrong)].map(|(id, catalog)| {
        Process::relay(&format!(
            "--id {id} --members {root}/members --recordings {root}/{id} {catalog}"
        ))
    });
    let mut lines = relays.each_ref().map(|(_, member)| member.clone());
    let ask = |relay: usize, path| {
        crate::live_call::ask(&relays[relay].1, path, panorelay_node::tls::Trust::loopback())
    };
    // Relay 3 was of the first cluster before it was given a new disk and the wrong catalog.
    lines[3].cluster = lines[0].cluster.clone();
    write_members(&members, &lines).unwrap();
    for (relay, expected) in [(0, vec![0, 1, 3]), (2, vec![2])] {
        eventually("it has read the list", || ask(relay, "/ready").is_ok());
        let status: ClusterStatus = serde_json::from_str(&ask(relay, "/status").unwrap()).unwrap();
        assert_eq!(Vec::from_iter(status.relays.iter().map(|it| it.id.0)), expected);
    }
    let status: ClusterStatus = serde_json::from_str(&ask(0, "/status").unwrap()).unwrap();
    assert!(!status.recordings_are_safe && ask(3, "/ready").is_err());
}
