//! The measuring instrument: scenarios, simulator, load driver, judge and report.

pub mod actor;
pub mod bench;
pub mod chaos;
#[cfg(target_os = "linux")]
pub mod gateway;
pub mod head;
pub mod histogram;
pub mod history;
pub mod judge;
mod keyframes;
pub mod link;
pub mod population;
pub mod report;
pub mod scenario;
pub mod sim;
pub mod source;
pub mod trace;
mod trace_models;
