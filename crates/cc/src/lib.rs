//! Congestion control and loss recovery for one direction of media on one connection.
//!
//! The [`Receiver`] reports when each packet arrived, as in WebRTC's transport-wide feedback. From
//! that alone the [`Sender`] works out, in this order:
//!
//! 1. which packets were lost (`history`);
//! 2. what the link is like: its capacity, delay, jitter, random loss, buffer and other flows (`link`);
//! 3. its fair share of that capacity (`share`);
//! 4. how much to send now (`sender`), and how much parity with it (`fec`).
//!
//! The sender keeps the bottleneck's queue short, so that its caller chooses what to send as late
//! as possible. `journal/congestion-control.md` compares the design with the alternatives.

mod assembler;
mod fec;
pub mod filter;
mod first_trains;
mod history;
mod link;
mod meter;
pub mod params;
mod receiver;
mod sender;
mod sent_packet;
mod share;
pub mod trunk;

pub use assembler::{Assembler, BadUnit};
pub use fec::{FecDecoder, Restored};
pub use history::Run;
pub use meter::Meter;
pub use receiver::{FeedbackGaps, Receiver};
pub use sender::{Padding, Sender};

/// What IP, UDP and QUIC add to each datagram. Links count it, so rates here do too.
pub const PACKET_OVERHEAD_BYTES: usize = 58;
/// The largest packet, headers included.
const MTU_BYTES: usize = 1500;
/// The size of a jumbo frame, which paths between relays may carry.
const JUMBO_MTU_BYTES: usize = 9000;
/// On any path, a packet that was filled is at least this large.
const MIN_FULL_PACKET_BYTES: usize = 1000;
