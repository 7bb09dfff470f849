//! What the store is made to do at the target's size. `--nocapture` shows the figures.

use panorelay_catalog::{MAX_PAGE, Scope, State};
use panorelay_proto::recording::{FrameSet, Manifest};
use panorelay_proto::units::TimeDelta;

use crate::cluster::{Cluster, Load, manifest};

/// The load in each second while `work` runs.
fn measure(cluster: &mut Cluster, what: &str, work: impl FnOnce(&mut Cluster)) -> Load {
    let start = cluster.now;
    cluster.load = Load::default();
    work(cluster);
    let (total, seconds) = (cluster.load, (cluster.now - start).as_secs());
    let rate = |count: usize| (count as f64 / seconds) as usize;
    let load = Load {
        transactions: rate(total.transactions),
        writes: rate(total.writes),
        written_bytes: rate(total.written_bytes),
        reads: rate(total.reads),
        read_bytes: rate(total.read_bytes),
    };
    println!("{what}, {seconds:.1} s: {load:?}");
    load
}

/// Every camera has three frames synced on three relays, and committed, each tenth of a second.
/// Returns the most frames that any then had unconfirmed.
fn film(cluster: &mut Cluster, takes: &mut [Manifest], tenths: usize) -> u32 {
    let mut most = 0;
    for _ in 0..tenths {
        for (call, take) in takes.iter_mut().enumerate() {
            let [ingest, second, third] =
                [0, 1, 2].map(|nth| (call + nth * (1 + call / 150 * 3)) % 150);
            let (end, told) = (take.saved.end(), cluster.told.get(&take.key()));
            let told = told.map_or(0, FrameSet::end);
            most = most.max(end - told);
            cluster.relays[third].write(cluster.now, take, &take.saved);
            cluster.save(take, told..end + 3, [ingest, second]);
        }
        cluster.run(0.1);
    }
    most
}

#[test]
fn three_thousand_calls_on_150_relays_take_under_2000_writes_a_second() {
    let mut cluster = Cluster::new(&"abc".repeat(50));
    cluster.latency = TimeDelta::ms(30);
    let idle = measure(&mut cluster, "idle", |cluster| cluster.run(5.0));
    assert!(idle.transactions < 200 && idle.reads < 1000, "{idle:?}");

    let mut takes: Vec<_> = (0..3000).map(|call| manifest(&format!("call-{call}"), 1)).collect();
    let mut unconfirmed = 0;
    measure(&mut cluster, "all begin", |cluster| unconfirmed = film(cluster, &mut takes, 10));
    let mut busy = Load::default();
    for (what, tenths) in [("third copies are listed", 200), ("steady", 100)] {
        busy = measure(&mut cluster, what, |it| {
            unconfirmed = film(it, &mut takes, tenths).max(unconfirmed)
        });
        assert!(busy.writes < 2000, "{busy:?}");
    }
    println!("at most {unconfirmed} frames unconfirmed");
    assert!(busy.transactions < 1500 && busy.reads < 8000, "{busy:?}");
    assert!(unconfirmed <= 12, "{unconfirmed} frames waited");
}

#[test]
fn a_hundred_thousand_takes_are_rebuilt_listed_and_scanned_at_a_bounded_cost() {
    let mut cluster = Cluster::unstarted("aa", false);
    for number in 0..100_000 {
        let mut take = manifest(&format!("call-{}", number / 4), number);
        take.saved = (0..3).into();
        take.close(3);
        cluster.relays.iter_mut().for_each(|relay| relay.disk.write(&take, &take.saved));
    }
    cluster.lose_store();
    (0..2).for_each(|relay| cluster.restart(relay));
    measure(&mut cluster, "rebuild", |cluster| {
        while cluster.status().state != State::Ready {
            cluster.run(1.0);
        }
    });
    let audit = measure(&mut cluster, "first audit", |cluster| cluster.run(30.0));
    assert!(cluster.status().is_clean() && cluster.status().counts.takes == 100_000);
    let idle = measure(&mut cluster, "idle", |cluster| cluster.run(5.0));
    (0..2).for_each(|relay| cluster.restart(relay));
    let start = measure(&mut cluster, "all restart", |cluster| cluster.run(10.0));
    assert!(idle.reads < 600 && audit.reads < 5000 && start.reads < 9000 && start.writes < 10);

    cluster.load = Load::default();
    let call = cluster.page(0, Scope::Call("call-777".parse().unwrap()), None).unwrap();
    assert!(call.takes.len() == 4 && cluster.load.transactions == 1 && cluster.load.reads < 10);
    let first = cluster.page(0, Scope::All, None).unwrap();
    let second = cluster.page(0, Scope::All, first.next.clone()).unwrap();
    let listed = first.takes.iter().chain(&second.takes).map(|take| take.manifest.key());
    assert!(listed.eq(cluster.relays[0].disk.takes.keys().take(2 * MAX_PAGE).cloned()));
    let bytes: usize = cluster.store.entries().map(|it| it.key.len() + it.value.len()).sum();
    println!("{} bytes a take", bytes / 100_000);
}
