//! A second tiler that decodes a stream, so that it can take over at once.
//!
//! A tiler that starts cold must decode from the last keyframe, which at 8K takes seconds. The `front` keeps a
//! standby for a call that a peer tiles, by its `rules`. The `tiler` that stands by does so on spare cores alone.
//! A `probe` tells whether it would fare better than a tiler that reaches no relay.

pub mod front;
pub mod probe;
mod rules;
pub mod tiler;

pub use self::rules::Pulse;
