//! What happened in a run, as its drivers saw it.
//!
//! A driver keeps one [`ViewerLog`] for each viewer and one [`Run`], which holds a [`CameraLog`]
//! for each call, and hands them to the judge. Every time is true time since the run's start,
//! whatever a host's own clock says. Relays are named by their index.

mod byte_series;
mod camera;
mod log;
mod run;
mod store;
mod viewer;
mod voices;

pub use self::byte_series::ByteSeries;
pub use self::camera::{CameraLog, Kept, Made, ReadBack, Saved, TakeLog};
pub use self::log::ViewerLog;
pub use self::run::{Cost, Crowd, Run, Struck};
pub use self::store::{Part, Store};
pub use self::viewer::{Note, Received, Shown, Strain, ViewerHistory};
pub use self::voices::{HeardVoices, VOICE_INTERVAL};
