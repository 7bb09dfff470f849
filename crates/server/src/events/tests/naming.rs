//! The cluster's folder of events in the archive keeps its name.

use panorelay_catalog::admin::Overview;

use super::cluster::Fault;
use super::copying::filming;
use super::*;
use crate::events::objects::folder_name;

/// Does what `catalog restore --id` does.
async fn restore(store: &StoreClient, ids: &[u64]) {
    let found = Overview::read(store.transact(Overview::ops()).await.unwrap()).unwrap();
    let ops = found.restore(&ids.iter().copied().collect(), &[].into(), [0, fastrand::u64(..)]);
    store.transact(ops.unwrap()).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn an_added_id_does_not_change_it_even_after_a_loss_of_the_catalog() {
    let mut cluster = filming(0, 3);
    let (store, _) = cluster.connect(None);
    // Release 0.5 took the id that sorts first as text.
    restore(&store, &[9, 50]).await;
    cluster.run(20).await;
    restore(&store, &[9, 50, 1]).await;
    assert_eq!(folder_name(&store).await.unwrap().unwrap(), "50");
    cluster.suffer(Fault::Lose(Some(0)), 5).await;
    restore(&store, &[9, 50, 1]).await;
    cluster.run(20).await;
    assert_eq!(folder_name(&store).await.unwrap().unwrap(), "50");
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "the archived events are sought in another folder")]
async fn known_issue_it_changes_if_a_cluster_with_several_ids_loses_its_catalog_and_every_copy() {
    let mut cluster = filming(0, 3);
    let (store, _) = cluster.connect(None);
    restore(&store, &[9, 50]).await;
    cluster.run(20).await;
    restore(&store, &[9, 50, 1]).await;
    assert_eq!(folder_name(&store).await.unwrap().unwrap(), "50");
    for relay in 0..3 {
        cluster.kill(relay);
        std::fs::remove_dir_all(cluster.folder(relay).join("events")).unwrap();
    }
    cluster.suffer(Fault::Lose(None), 5).await;
    restore(&store, &[9, 50, 1]).await;
    cluster.run(20).await;
    let name = folder_name(&store).await.unwrap().unwrap();
    assert_eq!(name, "50", "the archived events are sought in another folder");
}
