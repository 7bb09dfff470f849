//! Only a command fills an empty store, and a folder is used only with its own cluster's.

use panorelay_catalog::admin::{Claim, Occupied, Unfit};
use panorelay_catalog::cluster_id::{fenced, get_name, name_in, unfenced};
use panorelay_catalog::{CatalogError, Scope};
use panorelay_proto::member::RelayId;
use panorelay_store::{MemoryStore, Op};

use crate::cluster::{Cluster, ID, manifest};

#[test]
fn a_new_cluster_soon_makes_only_a_few_transactions_a_second() {
    for relays in 1..6 {
        let mut cluster = Cluster::new(&"a".repeat(relays));
        cluster.load = Default::default();
        cluster.run(5.0);
        assert!(cluster.load.transactions < 60, "{relays} relays: {:?}", cluster.load);
    }
}

#[test]
fn members_that_were_given_an_empty_catalog_confirm_nothing_in_it() {
    let mut cluster = Cluster::unstarted("aaaaa", false);
    cluster.store = MemoryStore::default();
    (0..3).for_each(|relay| cluster.kill(relay));
    cluster.run(1.0);
    let mut take = manifest("hall", 1);
    cluster.save(&mut take, 0..30, [3, 4]);
    cluster.run(10.0);
    assert!(!cluster.told.contains_key(&take.key()));
    assert!(cluster.page(3, Scope::All, None).is_err());
    assert_eq!(cluster.count_keys(""), 0);
}

#[test]
fn a_restore_waits_for_a_named_relay_that_nobody_remembers_even_through_another_rebuild() {
    let mut cluster = Cluster::new("aaaa");
    let take = cluster.record("hall", [2, 3]);
    [2, 3].into_iter().for_each(|relay| cluster.kill(relay));
    cluster.run(0.1);
    cluster.store = MemoryStore::default();
    for relay in [0, 1] {
        cluster.wipe(relay);
        cluster.relays[relay].catalog.set_members(&cluster.members[..2]);
    }
    cluster.restore(&[2, 3]);
    cluster.run(5.0);
    cluster.rebuild();
    cluster.run(5.0);
    let awaited = CatalogError::Rebuilding(vec![RelayId(2), RelayId(3)]);
    assert_eq!(cluster.page(0, Scope::All, None), Err(awaited));
    [2, 3].into_iter().for_each(|relay| cluster.restart(relay));
    cluster.run(5.0);
    assert_eq!(cluster.find(0, &take).manifest.saved, (0..30).into());
}

#[test]
fn an_id_that_is_added_before_any_relay_has_stored_the_clusters_name_does_not_become_it() {
    let mut cluster = Cluster::new("aaa");
    let ops = cluster.overview().restore(&[0, ID].into(), &[].into(), [0, 77]).unwrap();
    cluster.store.transact(&ops).unwrap();
    assert_eq!(cluster.overview().ids(), [0, ID].into());
    assert_eq!(name_in(cluster.store.transact(&get_name()).unwrap()), Some(ID.to_string()));
}

#[test]
fn reads_fail_if_every_named_relay_comes_with_an_empty_disk() {
    let mut cluster = Cluster::new("aaa");
    cluster.record("hall", [0, 1]);
    cluster.store = MemoryStore::default();
    (0..3).for_each(|relay| cluster.wipe(relay));
    cluster.restore(&[0, 1, 2]);
    cluster.run(5.0);
    assert!(cluster.page(0, Scope::All, None).unwrap().doubt.is_some());
}

#[test]
fn a_folder_without_an_id_is_admitted_only_while_a_restore_names_its_relay() {
    let mut cluster = Cluster::new("aaa");
    let old = Claim { veteran: Some(RelayId(2)), ..Claim::default() };
    let refused = Err(Unfit::Unstamped(RelayId(2)));
    assert_eq!(cluster.overview().admit(&old), refused);
    cluster.restore(&[2]);
    assert_eq!(cluster.overview().admit(&old), Ok([ID].into()));
    cluster.run(1.0);
    assert_eq!(cluster.overview().admit(&old), refused);
    cluster.store = MemoryStore::default();
    assert_eq!(cluster.overview().admit(&old), refused, "an imported folder founds a cluster");
}

#[test]
fn another_clusters_folder_is_refused_even_if_a_restore_names_its_relay() {
    let mut cluster = Cluster::new("aaa");
    cluster.restore(&[2]);
    let foreign = Claim { ids: [7].into(), veteran: Some(RelayId(2)), disk: None };
    assert!(matches!(cluster.overview().admit(&foreign), Err(Unfit::Foreign { .. })));
}

#[test]
fn the_refusal_of_a_folder_names_the_command_that_undoes_a_mistaken_init() {
    let claim = Claim { ids: [7].into(), veteran: Some(RelayId(2)), disk: None };
    let refusal = Cluster::new("aaa").overview().admit(&claim).unwrap_err().to_string();
    assert!(refusal.contains("panorelay catalog restore --id 7 "), "{refusal}");
}

#[test]
fn no_command_gives_a_catalog_that_is_in_use_to_another_cluster() {
    let overview = Cluster::new("aaa").overview();
    let occupied = Err(Occupied::By([ID].into()));
    assert_eq!(overview.init([7, 7], 0), occupied);
    assert_eq!(overview.restore(&[7].into(), &[RelayId(0)].into(), [7, 7]), occupied);
}

#[test]
fn a_fenced_transaction_does_nothing_in_an_empty_store_or_in_another_clusters() {
    let put = || vec![Op::Put("key".into(), Vec::new())];
    let own = Cluster::new("a").store;
    for (mut store, id, is_own) in
        [(MemoryStore::default(), ID, false), (own.clone(), 7, false), (own, ID, true)]
    {
        assert_eq!(unfenced(store.transact(&fenced(id, put())).unwrap()).is_some(), is_own);
        assert_eq!(store.entries().any(|it| it.key == "key"), is_own);
    }
}

#[test]
fn a_loss_that_nobody_has_accepted_outlasts_a_second_loss_of_the_catalog() {
    let mut cluster = Cluster::new("aaaa");
    cluster.record("hall", [0, 1]);
    [0, 1].into_iter().for_each(|relay| cluster.kill(relay));
    cluster.lose_store();
    cluster.run(2.0);
    [0, 1].into_iter().for_each(|relay| cluster.remove_relay(relay));
    for relay in [2, 3] {
        cluster.relays[relay].catalog.set_members(&cluster.members[2..]);
    }
    cluster.run(5.0);
    assert!(cluster.page(2, Scope::All, None).unwrap().doubt.is_some());

    // The operator does not name the relays that have been given up.
    cluster.store = MemoryStore::default();
    cluster.restore(&[2, 3]);
    cluster.run(5.0);
    let page = cluster.page(2, Scope::All, None);
    assert!(!page.is_ok_and(|it| it.doubt.is_none()), "the read lacks a take, and succeeds");
}

#[test]
fn replaced_disks_stay_missed_through_losses_of_the_catalog_until_that_is_accepted() {
    for is_first_rebuild_over in [true, false] {
        let mut cluster = Cluster::new("aaaa");
        cluster.record("hall", [0, 1]);
        cluster.lose_store();
        [0, 1].into_iter().for_each(|relay| cluster.wipe(relay));
        if !is_first_rebuild_over {
            cluster.kill(3);
        }
        cluster.run(5.0);
        let is_doubted_after_a_loss = |cluster: &mut Cluster| {
            cluster.lose_store();
            (0..4).for_each(|relay| cluster.restart(relay));
            cluster.run(5.0);
            cluster.page(2, Scope::All, None).unwrap().doubt.is_some()
        };
        assert!(is_doubted_after_a_loss(&mut cluster), "{is_first_rebuild_over}");
        assert!(is_doubted_after_a_loss(&mut cluster), "{is_first_rebuild_over}");

        // A relay that has missed the acceptance does not undo it.
        cluster.kill(3);
        cluster.accept_losses();
        cluster.restart(3);
        cluster.run(5.0);
        assert_eq!(cluster.page(2, Scope::All, None).unwrap().doubt, None);
        assert!(!is_doubted_after_a_loss(&mut cluster));
    }
}
