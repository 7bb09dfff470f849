//! A live stream's untrusted bytes, on their way to the child processes that decode them.
//!
//! They become pieces with times (`timed`), which wait in the stream's log. A decoder's `window` on that has
//! enough of the past to start with (`study`), and the `pump` feeds it.

mod books;
mod holdback;
mod pump;
mod sorter;
mod study;
mod tally;
mod thinning;
mod timed;
mod times;
mod window;

pub use self::books::{Balance, Books, Fate};
pub use self::holdback::MAX_LAG;
pub use self::pump::{Pump, Remainder};
pub use self::sorter::Held;
pub use self::study::Study;
pub use self::thinning::Thinning;
pub use self::timed::{Continuation, MAX_BYTES, MAX_SKEW, Timed, TimedPieces, ticks};
pub use self::times::{decoded_s, undecoded};
pub use self::window::Window;
