//! The catalog moves to an etcd with an authority of its own, so that no node can read both.

use std::fs;

use super::*;

/// A cluster in which every relay knows the others, and a second etcd that has been restored for it.
fn about_to_move() -> (Service, Etcd) {
    about_to_move_with(3)
}

fn about_to_move_with(relays: usize) -> (Service, Etcd) {
    let (mut service, mut new) = (Service::new(), Etcd::empty());
    if relays > 3 {
        service.cluster.add(relays - 3).unwrap();
    }
    for relay in 0..relays {
        let file = service.cluster.plan().members_file(relay);
        let known = || panorelay_node::relay::read_members(&file).map_or(0, |it| it.len());
        eventually("it remembers the members", || known() == relays);
        service.ask(relay, "GET calls", NONE);
    }
    new.id.clone_from(&service.etcd.id);
    new.restore(relays);
    (service, new)
}

fn restart_on(cluster: &mut LocalCluster, relay: usize, etcd: &Etcd) -> std::io::Result<()> {
    cluster.use_etcd(etcd.url(), etcd.arguments().split(' ').map(Into::into).collect());
    cluster.restart(relay)
}

#[test]
fn a_relay_is_refused_a_move_while_others_use_a_catalog_that_it_cannot_read() {
    let (mut service, new) = about_to_move();
    service.cluster.kill(2).unwrap();
    let refusal = restart_on(&mut service.cluster, 2, &new).unwrap_err().to_string();
    assert!(refusal.contains("still use the catalog"), "{refusal}");

    (0..2).for_each(|relay| service.cluster.kill(relay).unwrap());
    (0..3).for_each(|relay| restart_on(&mut service.cluster, relay, &new).unwrap());
    service.ask(2, "POST calls", json!({ "name": "site" }));
}

#[test]
fn relays_move_in_turn_while_the_former_catalog_is_down_and_give_it_up_when_it_returns() {
    let (mut service, new) = about_to_move();
    service.etcd.process = None;
    for relay in 0..2 {
        service.cluster.kill(relay).unwrap();
        restart_on(&mut service.cluster, relay, &new).unwrap();
    }
    service.etcd.start("data");
    eventually("the last relay refuses to answer", || {
        let (status, answer) = service.request(2, "GET calls", &NONE);
        status == 503 && text(&answer["error"]).contains("has moved to another catalog")
    });
    service.cluster.kill(2).unwrap();
    restart_on(&mut service.cluster, 2, &new).unwrap();
    service.ask(2, "POST calls", json!({ "name": "site" }));

    // A move back gives the first catalog all that has happened since.
    service.wait_for_disks("site", 3);
    (0..3).for_each(|relay| service.cluster.kill(relay).unwrap());
    service.etcd.restore(3);
    (0..3).for_each(|relay| restart_on(&mut service.cluster, relay, &service.etcd).unwrap());
    service.ask(0, "GET calls/site", NONE);
}

#[test]
fn an_ingest_that_is_left_on_the_former_catalog_obeys_a_key_that_is_replaced_in_the_new() {
    let (mut service, new) = about_to_move();
    let call = service.ask(0, "POST calls", json!({ "name": "site" }));
    let (_ingest, url) = service.ingest("spool");
    service.wait_for_disks("site", 3);
    (0..3).for_each(|relay| service.cluster.kill(relay).unwrap());
    (0..3).for_each(|relay| restart_on(&mut service.cluster, relay, &new).unwrap());
    service.ask(0, "POST calls/site/replace-key", NONE);
    service.ask(0, "PATCH calls/site", json!({ "title": "Replaced" }));
    eventually("the ingest has the change", || {
        let files = fs::read_dir(service.etcd.folder.path().join("spool")).unwrap().flatten();
        files.filter_map(|it| fs::read_to_string(it.path()).ok()).any(|it| it.contains("Replaced"))
    });
    let pushing = camera(PATTERN, &format!("{url}/{}", text(&call["stream_key"])));
    assert!(complaint(pushing).contains("the stream key is wrong"));
}

#[test]
fn a_relay_that_starts_first_on_the_wrong_catalog_does_not_shut_the_others_out() {
    for is_move_called_off in [false, true] {
        let (mut service, new) = about_to_move();
        let Service { cluster, etcd: old, .. } = &mut service;
        let (right, wrong) = if is_move_called_off { (&*old, &new) } else { (&new, &*old) };
        for etcds in [[right; 3], [wrong, right, right]] {
            (0..3).for_each(|relay| cluster.kill(relay).unwrap());
            (0..3).for_each(|relay| restart_on(cluster, relay, etcds[relay]).unwrap());
        }
        // One that has asked twice has finished with its first answer.
        let has_compared = |relay| cluster.log(relay).matches("uses another catalog").count() > 1;
        eventually("they have compared their catalogs", || match is_move_called_off {
            true => (1..3).all(has_compared),
            false => cluster.log(0).contains("has moved to another catalog"),
        });
        cluster.kill(0).unwrap();
        restart_on(cluster, 0, right).unwrap();
        service.ask(0, "POST calls", json!({ "name": "site" }));
    }
}

#[test]
fn reads_of_a_former_catalog_fail_while_half_of_the_relays_use_another() {
    let (mut service, new) = about_to_move_with(4);
    let doubt = |service: &Service| {
        let status = service.cluster.get(3, "/status").unwrap_or_default();
        let status: Value = serde_json::from_str(&status).unwrap_or_default();
        let catalog = &status["catalog"];
        (catalog["state"] == "ready").then(|| catalog["doubt"].as_str().unwrap_or("").to_owned())
    };
    eventually("all have registered", || {
        (0..4).all(|it| service.cluster.status(it).is_ok_and(|it| it.recorder.is_registered))
    });
    service.etcd.process = None;
    for relay in 0..2 {
        service.cluster.kill(relay).unwrap();
        restart_on(&mut service.cluster, relay, &new).unwrap();
    }
    service.etcd.start("data");
    eventually("the catalog is in doubt", || {
        doubt(&service).is_some_and(|it| it.contains("relays 0, 1 use another catalog"))
    });
    assert_eq!(service.ask(3, "GET recordings", NONE)["may_be_short"], true);
}

#[test]
#[should_panic(expected = "it answers from the former catalog")]
fn known_issue_most_relays_go_on_with_a_former_catalog_that_returns_after_one_has_moved() {
    let (mut service, new) = about_to_move();
    service.etcd.process = None;
    service.cluster.kill(0).unwrap();
    restart_on(&mut service.cluster, 0, &new).unwrap();
    service.etcd.start("data");
    let compared = || service.cluster.log(1).matches("uses another catalog").count();
    eventually("they have compared their catalogs", || compared() > 1);
    let is_answered = service.retry(1, "GET calls", &NONE).0 == 200;
    assert!(!is_answered, "it answers from the former catalog");
}
