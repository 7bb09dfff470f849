//! A camera sends only the levels that its viewers or its recording may want, in a whole simulated cluster.

use panorelay_lab::judge::judge;
use panorelay_lab::population::Population;
use panorelay_lab::scenario::{Scenario, moment};
use panorelay_lab::sim::{self, Options};
use panorelay_proto::units::TimeDelta;

/// The levels that a camera may send, with about the Mbit/s that its uplink then carries.
const CHOICES: [(&str, f64); 4] = [("low", 2.5), ("middle", 7.0), ("top", 15.0), ("all", 19.5)];

/// Runs one call in which no promise may be broken, and says what was sent in each 4 s after the first 8.
fn sent(viewers: usize, link: &str, record: &str, uplink_mbps: u32) -> Vec<&'static str> {
    let text = format!(
        "name = 'demand'
        duration_s = 60
        warmup_s = 5
        cluster = {{ relays = 3, threads = 1 }}
        [[calls]]
        viewers = {viewers}
        record = {record}
        audience = [{{ head = {{ model = 'snap' }}, link = {{ {link} }} }}]
        camera = {{ top_mbps = 12, uplink = {{ mbps = {uplink_mbps} }} }}"
    );
    let population = Population::new(Scenario::parse(&text).unwrap(), None).unwrap();
    let history = sim::run(&population, &Options::default(), |_| {});
    let bytes = history.run.cameras[0].sent.clone();
    let report = judge(&population, history.run, &history.viewers, None).unwrap();
    assert_eq!(report.exit_code(), 0, "{}", report.summary());
    assert!(!report.guards.failed().contains(&"saving"), "{}", report.summary());
    let choice = |from_s: u32| {
        let mbps = bytes.rate(moment(from_s.into()), TimeDelta::secs(4.0)).as_mbps();
        let error = |choice: &(_, f64)| (choice.1 - mbps).abs();
        CHOICES.into_iter().min_by(|a, b| error(a).total_cmp(&error(b))).unwrap().0
    };
    let mut choices = Vec::from_iter((8..60).step_by(4).map(choice));
    choices.dedup();
    choices
}

#[test]
fn without_viewers_it_sends_the_low_level_and_what_is_recorded() {
    assert_eq!(sent(0, "mbps = 5", "false", 60), ["low"]);
    assert_eq!(sent(0, "mbps = 5", "'fit'", 60), ["top"]);
    assert_eq!(sent(0, "mbps = 5", "'fit'", 10), ["middle"]);
}

#[test]
fn it_sends_the_levels_that_its_viewers_links_have_a_use_for() {
    for (link, levels) in [("mbps = 1", "middle"), ("mbps = 5", "all"), ("mbps = 40", "top")] {
        assert_eq!(sent(2, link, "false", 60), [levels], "{link}");
    }
}

#[test]
fn a_level_starts_again_when_a_link_comes_to_need_it() {
    let choices = sent(1, "mbps = [2, 26], swing_s = 12", "false", 60);
    assert!(choices.windows(2).any(|pair| pair == ["top", "all"]), "{choices:?}");
}
