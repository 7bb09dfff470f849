//! One direction of media on one connection: numbering, pacing, loss and the link's rate.
//!
//! The [`Receiver`] notes when each packet arrives. From those times the [`Sender`] learns what
//! was lost, how fast the link is, and how much of its own data still waits in the link's queue.
//! It keeps that queue short, so that the choice of what to send is made as late as possible.

mod assembler;
mod buffer;
mod estimate;
pub mod filter;
mod meter;
mod overrun;
mod receiver;
mod sender;
mod train;
pub mod trunk;

pub use assembler::{Assembler, BadUnit};
pub use meter::Meter;
use panorelay_proto::quantity::TimeDelta;
pub use receiver::Receiver;
pub use sender::{Run, Sender};

/// What IP, UDP and QUIC add to each datagram. Links count it, so rates here do too.
const PACKET_OVERHEAD_BYTES: usize = 58;
/// A packet later than the least delay by no more than this may not have queued at all.
const JITTER: TimeDelta = TimeDelta::ms(3);
