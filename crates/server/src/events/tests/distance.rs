//! Events go on while the catalog is far away, or keeps failing.

use super::cluster::{Call, Cluster};
use super::copying::{assert_exact, assert_nothing_taken_back, film, of_catalog, of_kind};

/// A cluster with a call, and with a later one that keeps the ledger busy for ten minutes.
fn busy(seed: u64) -> Cluster {
    let (relays, mut rng) = (1 + seed as usize % 5, fastrand::Rng::with_seed(seed));
    let mut cluster = Cluster::new(seed, relays);
    let first = Call::draw(&mut rng, 1, 15, relays);
    let mut second = Call::draw(&mut rng, 2, first.during.end + 10, relays);
    second.during.end += 600;
    cluster.calls = vec![first, second];
    cluster
}

#[tokio::test(start_paused = true)]
async fn a_call_is_billed_in_time_and_exactly_while_the_catalog_is_far() {
    for (least_ms, most_ms) in [(200, 200), (300, 300), (400, 400), (20, 500)] {
        for seed in 0..10 {
            let mut cluster = busy(seed);
            cluster.set_round_trip_ms(least_ms, most_ms);
            cluster.other_reports = seed as usize % 3;
            cluster.run(cluster.calls[0].during.end + 30).await;
            let ends = of_kind(&cluster.followed, "call.ended").len();
            assert_eq!(ends, 1, "seed {seed} at {least_ms} to {most_ms} ms");
            cluster.run(720).await;
            assert_exact(&cluster, seed).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_call_is_billed_while_the_catalog_fails_every_few_seconds() {
    for seed in 0..10 {
        let mut cluster = busy(seed);
        while cluster.now_s < cluster.calls[0].during.end + 60 {
            cluster.run(4).await;
            cluster.run_without_catalog(2).await;
        }
        assert_eq!(of_kind(&cluster.followed, "call.ended").len(), 1, "seed {seed}");
        cluster.run(720).await;
        assert_exact(&cluster, seed).await;
    }
}

#[tokio::test(start_paused = true)]
async fn no_fault_of_a_far_catalog_bills_anything_twice_or_takes_back_an_event() {
    for seed in 0..50 {
        let mut cluster = Cluster::new(seed, 1 + seed as usize % 5);
        cluster.set_round_trip_ms(20, 300);
        assert_nothing_taken_back(&film(cluster, seed, of_catalog).await, seed).await;
    }
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "the call's end is late")]
async fn known_issue_events_are_late_while_the_catalog_is_over_half_a_second_away() {
    let mut cluster = busy(2);
    cluster.set_round_trip_ms(800, 800);
    cluster.run(cluster.calls[0].during.end + 30).await;
    let ends = of_kind(&cluster.followed, "call.ended").len();
    cluster.set_round_trip_ms(0, 0);
    cluster.run(720).await;
    assert!(!of_kind(&cluster.followed, "call.ended").is_empty(), "it is never told");
    assert_eq!(ends, 1, "the call's end is late");
}
