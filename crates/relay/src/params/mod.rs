//! The constants of a relay's policies, apart from those of `admission` and `feed`.

pub mod cpu;
pub mod egress;
pub mod peers;
pub mod posts;
pub mod replay;
pub mod room;
pub mod session;
