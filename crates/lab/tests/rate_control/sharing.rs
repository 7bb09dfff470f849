//! Several flows on one link.

use panorelay_lab::link::Link;
use panorelay_proto::units::TimeDelta;

use crate::flows::{Cubic, Ours};
use crate::harness::{Flow, Trace, run};
use crate::link;

const END_MS: usize = 90_000;
const SETTLED: std::ops::Range<usize> = 20_000..END_MS;

/// Runs flows that start 700 ms apart.
fn one_after_another<F: Flow>(link: &Link, flows: &mut [F]) -> Vec<Trace> {
    let spans = (0..).map(|index| index * 700..END_MS);
    run(link, flows.iter_mut().map(|flow| flow as &mut dyn Flow).zip(spans).collect())
}

/// Prints and returns the smallest share over a fair one, the link's use, its queue and its loss.
fn summarize(what: &str, mbps: f64, traces: &[Trace]) -> [f64; 4] {
    let rates = || traces.iter().map(|trace| trace.mbps(SETTLED));
    let total: f64 = rates().sum();
    let least = rates().fold(f64::MAX, f64::min) / total * traces.len() as f64;
    let (used, queue) = (total / mbps, traces[0].queue_p95_ms(SETTLED));
    let lost = traces[0].dropped_percent(SETTLED);
    let [low, high] =
        [5, 95].map(|it| traces[0].target_mbps(SETTLED, it) / mbps * traces.len() as f64);
    println!(
        "{} of {what} on {mbps} Mbit/s: least share {least:.2}, {used:.2} used, p95 queue \
         {queue:.0} ms, {lost:.1}% lost, a target of {low:.2} to {high:.2} shares",
        traces.len()
    );
    [least, used, queue, lost]
}

#[test]
fn our_own_kind_share_a_link_equally_with_a_short_queue() {
    for (count, mbps) in [(2, 20.0), (4, 40.0), (8, 40.0), (4, 2.0), (20, 60.0)] {
        for (what, usage) in [("greedy", None), ("video", Some(0.85))] {
            let mut flows: Vec<_> = (0..count).map(|_| Ours::new(mbps / 10.0)).collect();
            flows.iter_mut().for_each(|flow| flow.usage = usage);
            let traces = one_after_another(&link(&[(0, mbps)]), &mut flows);
            let [least, used, queue, lost] = summarize(what, mbps, &traces);
            assert!(least > 0.2 && used > 0.9 && lost < 10.0);
            // More flows, or thinner ones, may take one another for downloads and fill the buffer.
            if count <= 4 && mbps >= 20.0 {
                assert!(least > 0.75 && queue < 80.0 && lost < 0.1);
            }
        }
    }
}

#[test]
fn feeds_that_come_one_after_another_soon_have_equal_shares() {
    let traces = one_after_another(&link(&[(0, 40.0)]), &mut [(); 3].map(|()| Ours::feed(1.0)));
    let rates: Vec<_> = traces.iter().map(|trace| trace.mbps(6000..8000)).collect();
    assert!(rates.iter().all(|&mbps| mbps > 11.0), "{rates:?}");
}

#[test]
fn eight_senders_divide_a_link_that_falls_within_half_a_second() {
    let mut flows = [(); 8].map(|()| Ours::video(20.0, 0.08));
    let traces = one_after_another(&link(&[(0, 25.0), (15, 4.0)]), &mut flows);
    let total = |ms: usize| traces.iter().map(|it| it.target_mbps(ms..ms + 1, 0)).sum::<f64>();
    println!("their rates add up to {:.1} Mbit/s, and then {:.1}", total(14_900), total(15_500));
    assert!(total(14_900) > 100.0 && total(15_500) < 6.0);
}

#[test]
fn a_download_neither_starves_us_nor_is_starved() {
    for (mbps, buffer_ms) in [(3.0, 200), (5.0, 200), (20.0, 200), (20.0, 50), (20.0, 1000)] {
        let link = Link { buffer: TimeDelta::ms(buffer_ms), ..link(&[(0, mbps)]) };
        for (we_start, it_starts) in [(0, 5000), (5000, 0)] {
            let (mut ours, mut download) = (Ours::new(mbps / 4.0), Cubic::new());
            let traces =
                run(&link, vec![(&mut ours, we_start..70_000), (&mut download, it_starts..60_000)]);
            let [ours, theirs] = [0, 1].map(|it| traces[it].mbps(10_000..60_000) / mbps);
            let after = traces[0].mbps(63_000..70_000) / mbps;
            println!(
                "{mbps} Mbit/s, {buffer_ms} ms, from {we_start} ms: ours {ours:.2}, CUBIC \
                 {theirs:.2}, ours afterwards {after:.2}"
            );
            // A sender that starts behind the download's queue never sees all of it.
            let least = if we_start < it_starts { 0.25 } else { 0.12 };
            assert!(ours > least && theirs > 0.25 && after > 0.9);
        }
    }
}

#[test]
fn a_feed_that_gives_way_for_its_base_still_holds_its_own_beside_a_download() {
    for (mbps, base, buffer_ms) in
        [(3.0, 0.13, 200), (5.0, 1.0, 200), (20.0, 1.0, 200), (20.0, 1.0, 50), (20.0, 1.0, 1000)]
    {
        let link = Link { buffer: TimeDelta::ms(buffer_ms), ..link(&[(0, mbps)]) };
        for (we_start, it_starts) in [(0, 5000), (5000, 0)] {
            let (mut ours, mut download) = (Ours::feed(base), Cubic::new());
            let traces =
                run(&link, vec![(&mut ours, we_start..70_000), (&mut download, it_starts..60_000)]);
            let [ours, theirs] = [0, 1].map(|it| traces[it].mbps(10_000..60_000) / mbps);
            let after = traces[0].mbps(63_000..70_000) / mbps;
            println!(
                "a feed on {mbps} Mbit/s, {buffer_ms} ms, from {we_start} ms: ours {ours:.2}, \
                 CUBIC {theirs:.2}, ours afterwards {after:.2}"
            );
            let least = if we_start < it_starts { 0.25 } else { 0.12 };
            // In a shallow buffer a download looks like a crowd of viewers, and only the base is sure.
            let least = if buffer_ms < 100 { 1.2 * base / mbps } else { least };
            assert!(ours > least && theirs > 0.25 && after > 0.9);
        }
    }
}

#[test]
fn eight_feeds_that_competed_with_a_download_empty_the_buffer_once_it_has_ended() {
    for seed in 0..4 {
        let (mut feeds, mut download) = ([(); 8].map(|()| Ours::feed(0.13)), Cubic::new());
        let mut flows: Vec<(&mut dyn Flow, _)> = vec![(&mut download, 10_000..25_000)];
        for (index, feed) in feeds.iter_mut().enumerate() {
            flows.push((feed, index * 250..50_000));
        }
        let traces = run(&Link { seed, ..link(&[(0, 3.7)]) }, flows);
        let [during, after] = [20_000..25_000, 35_000..50_000].map(|ms| traces[1].queue_p95_ms(ms));
        println!("p95 queue of eight feeds: {during:.0} ms beside a download, then {after:.0}");
        assert!(during > 150.0 && after < 100.0);
    }
}

#[test]
fn beside_eight_downloads_we_take_about_a_ninth() {
    for we_start in [0, 10_000] {
        let (mut ours, mut downloads) = (Ours::new(4.0), [(); 8].map(|()| Cubic::new()));
        let mut flows: Vec<(&mut dyn Flow, _)> = vec![(&mut ours, we_start..END_MS)];
        for download in &mut downloads {
            flows.push((download, 3000..END_MS));
        }
        let share = run(&link(&[(0, 40.0)]), flows)[0].mbps(SETTLED) / 40.0;
        println!("our share beside 8 CUBIC flows, from {we_start} ms: {share:.2}");
        assert!((0.05..0.2).contains(&share));
    }
}

#[test]
fn a_sender_that_starts_too_fast_into_a_full_buffer_slows_down() {
    for mbps in [0.3, 3.0] {
        let (mut old, mut new) = (Cubic::new(), Ours::new(8.0 * mbps));
        let traces = run(&link(&[(0, mbps)]), vec![(&mut old, 0..5000), (&mut new, 5000..9000)]);
        let ms = traces[1].ms_until(5000, 0.0..mbps * 1.3);
        println!("ms to come down from 8 times {mbps} Mbit/s: {ms}");
        assert!(ms < 500.0);
    }
}

#[test]
fn wander_does_not_hide_the_queue_of_our_own_kind() {
    let link = Link { wander: TimeDelta::ms(8), ..link(&[(0, 40.0)]) };
    let traces = one_after_another(&link, &mut [(); 4].map(|()| Ours::feed(1.0)));
    let [least, used, queue, lost] = summarize("feeds with wander", 40.0, &traces);
    assert!(least > 0.7 && used > 0.9 && queue < 80.0 && lost < 0.1);
}

#[test]
#[should_panic(expected = "the download took more")]
fn known_issue_with_wander_a_download_takes_more_of_a_link() {
    let link = Link { wander: TimeDelta::ms(8), ..link(&[(0, 40.0)]) };
    let beside_download = |wander| {
        let (mut ours, mut download) = (Ours::feed(1.0), Cubic::new());
        let link = Link { wander, ..link.clone() };
        let traces = run(&link, vec![(&mut ours, 0..END_MS), (&mut download, 5000..END_MS)]);
        [0, 1].map(|it| traces[it].mbps(SETTLED) / 40.0)
    };
    let [[steady, _], [ours, theirs]] = [TimeDelta::ZERO, link.wander].map(beside_download);
    println!("with wander: ours {ours:.2}, CUBIC {theirs:.2}; without: ours {steady:.2}");
    assert!(theirs > 0.4 && ours > 0.12, "one was starved");
    assert!(ours > 0.9 * steady, "the download took more");
}

#[test]
fn feeds_behind_one_radio_do_not_count_each_others_packets_as_a_slower_link() {
    let link = Link { batch: TimeDelta::ms(10), ..link(&[(0, 50.0)]) };
    let traces = one_after_another(&link, &mut [(); 4].map(|()| Ours::feed(1.0)));
    let [least, used, ..] = summarize("feeds behind batches", 50.0, &traces);
    assert!(least > 0.6 && used > 0.9);
}
