//! Joins an encoder to a camera on its network thread: what `panorelay publish` and
//! `panorelay ingest` share.

mod config;
mod ending;
mod import;
mod link;
mod notes;
mod publisher;
mod report;
mod spool;
mod tally;

use panorelay_node::keys::Keys;
use panorelay_proto::recording::StreamId;
use panorelay_proto::unit::TakeId;

pub use self::config::{Config, Saving};
pub use self::ending::{StreamDeleted, Unfinished, combine, is_lossy};
pub use self::import::{SpooledTake, Surroundings, date_fetched, spool_fetched};
pub use self::notes::{FetchedNote, spool_note};
pub use self::publisher::{Publisher, RENUMBER_STEP};
pub use self::report::{Progress, Report};
pub use self::spool::{Destination, Scratch, Spool, encode_backlogs};
pub use self::tally::Refused;

/// Milliseconds since 1970, so that a camera that restarts begins a later take.
pub fn new_take_id() -> TakeId {
    TakeId(panorelay_node::clock::wall_time().ms())
}

/// A name for a stream that has just been accepted.
pub fn new_stream_id() -> StreamId {
    StreamId::new(Keys::generate().as_bytes())
}
