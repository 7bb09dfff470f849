//! Viewers far away that change relay just as their links fall, in a whole simulated cluster.

use panorelay_lab::cast::Cast;
use panorelay_lab::judge::judge;
use panorelay_lab::scenario::Scenario;
use panorelay_lab::sim::{self, Options};

/// Runs `scenarios/moves.toml` with this kind of fault.
fn assert_no_violation(fault: &str) {
    let text = include_str!("../../../scenarios/moves.toml").replace("drain", fault);
    let cast = Cast::new(Scenario::parse(&text).unwrap(), None).unwrap();
    let history = sim::run(&cast, &Options::default(), |_| {});
    let report = judge(&cast, history.run, &history.viewers, None).unwrap();
    assert_eq!(report.violations, Default::default(), "{}", report.summary());
}

#[test]
fn nobody_freezes_who_is_drained_as_the_link_falls() {
    assert_no_violation("drain");
}

#[test]
fn a_relay_that_wakes_from_a_pause_does_not_flood_those_who_have_left_it() {
    assert_no_violation("pause");
}
