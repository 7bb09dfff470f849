//! What is still lost or held up when the catalog or relays fail. Each test asserts the right behaviour.

use std::fs;

use super::cluster::Fault;
use super::copying::{filming, of_kind};

#[tokio::test(start_paused = true)]
#[should_panic(expected = "usage is lost")]
async fn known_issue_a_killed_relay_that_starts_after_a_loss_of_the_catalog_drops_its_usage() {
    let mut cluster = filming(0, 1);
    cluster.run(4).await;
    // No copy of the ledger gets a report while a rebuild waits.
    cluster.hold_up_rebuilds(true);
    cluster.suffer(Fault::Lose(None), 3).await;
    cluster.run(cluster.calls[0].during.end + 20).await;
    cluster.kill(0);
    cluster.suffer(Fault::Lose(None), 3).await;
    cluster.hold_up_rebuilds(false);
    cluster.run(200).await;
    let (events, may_be_short) = cluster.read_all().await.unwrap();
    let ends = of_kind(&events, "call.ended");
    let bytes: f64 = ends.iter().map(|it| it["usage"]["bytes"].as_f64().unwrap()).sum();
    let is_whole = bytes == cluster.owed()[2];
    assert!(is_whole || may_be_short, "the bill is short in silence");
    assert!(is_whole, "usage is lost");
}

/// Publishes a call's events while one of three relays is down, and loses the catalog and this part of the others'
/// folders. Returns whether the events are all there, and whether their page says that it may be short.
async fn after_losing_two_copies(part: &str) -> (bool, bool) {
    let mut cluster = filming(0, 3);
    cluster.run(12).await;
    cluster.kill(2);
    cluster.run(300).await;
    assert_eq!(of_kind(&cluster.followed, "call.ended").len(), 1);
    let published = cluster.followed.clone();
    for relay in 0..2 {
        cluster.kill(relay);
        fs::remove_dir_all(cluster.folder(relay).join(part)).unwrap();
    }
    cluster.suffer(Fault::Lose(None), 5).await;
    cluster.run(300).await;
    let (events, may_be_short) = cluster.read_all().await.unwrap();
    (events.starts_with(&published), may_be_short)
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "events are lost")]
async fn known_issue_events_are_lost_if_their_two_copies_go_with_the_catalog() {
    let (is_whole, may_be_short) = after_losing_two_copies("events").await;
    assert!(is_whole || may_be_short, "the page is short in silence");
    assert!(is_whole, "events are lost");
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "the page is short in silence")]
async fn known_issue_events_are_lost_in_silence_if_the_disks_of_their_two_copies_go_with_the_catalog()
 {
    let (is_whole, may_be_short) = after_losing_two_copies("").await;
    assert!(is_whole || may_be_short, "the page is short in silence");
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "the bill waits for the operator")]
async fn known_issue_no_event_is_published_while_one_relay_is_left() {
    let mut cluster = filming(0, 2);
    cluster.run(12).await;
    cluster.kill(1);
    cluster.run(600).await;
    let bills = of_kind(&cluster.followed, "call.ended").len();
    cluster.give_up(1);
    cluster.run(10).await;
    assert_eq!(of_kind(&cluster.followed, "call.ended").len(), 1, "it is never told");
    assert_eq!(bills, 1, "the bill waits for the operator");
}
