//! A live stream's untrusted bytes, on their way to the child processes that decode them.
//!
//! They become pieces with times (`timed`), which wait for their decoder (`read_ahead`, `spill`). The
//! `window` keeps enough of the past for a decoder to start with (`study`), and the `pump` feeds it.

mod books;
mod holdback;
mod pump;
mod read_ahead;
mod spill;
mod study;
mod tally;
mod thinning;
mod timed;
mod timekeeper;
mod window;

pub use self::books::{Balance, Books, Fate};
pub use self::pump::{Pump, Remainder, decoded_s, undecoded};
pub use self::read_ahead::Queue;
pub use self::study::Study;
pub use self::thinning::Thinning;
pub use self::timed::{Continuation, MAX_BYTES, PieceLog, Timed, TimedPieces};
pub use self::timekeeper::Timekeeper;
pub use self::window::Window;
