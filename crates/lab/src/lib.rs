//! The measuring instrument: scenarios, simulator, load driver, judge and report.

pub mod source;
