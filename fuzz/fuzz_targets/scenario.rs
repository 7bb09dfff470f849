//! The lab's scenario files and traces. Whatever is accepted can be asked about.
#![no_main]

use panorelay_fuzz::Splice;
use panorelay_lab::scenario::Scenario;
use panorelay_lab::trace::Trace;
use panorelay_proto::units::Time;

const SCENARIO: &str = include_str!("../../scenarios/failover.toml");
const TRACE: &str = "ms,yaw,pitch\n0,1.5,-2\n20,3,4e1\n45,5,6\n";

libfuzzer_sys::fuzz_target!(|splices: Vec<Splice>| {
    let [scenario, trace] = [SCENARIO, TRACE].map(|text| {
        let mut bytes = text.into();
        splices.iter().for_each(|splice| splice.apply(&mut bytes));
        String::from_utf8_lossy(&bytes).into_owned()
    });
    if let Ok(scenario) = Scenario::parse(&scenario) {
        assert!(scenario.warm() <= scenario.end());
        assert!(scenario.faults().all(|(at, _)| at >= Time(0)));
    }
    if let Ok(trace) = Trace::<2>::parse(&trace) {
        assert_eq!(trace.row_at(Time(0)), 0);
        assert_eq!(trace.row_at(trace.end()), trace.rows.len() - 1);
    }
});
