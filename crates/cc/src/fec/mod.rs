//! Forward error correction, for paths where a retransmission would come too late.
//!
//! It is a sliding-window linear code, as in RFC 8681. A parity packet follows each *group* of
//! consecutive packets, and covers that group and the two before it. So one loss is repaired as
//! soon as with XOR parity (RFC 5109), and two or three that fall together are repaired a group or
//! two later, at no more overhead. Groups shrink as loss grows.
//!
//! A parity is the sum in GF(2^8) of the payloads that it covers, each times `2^(power * age)`,
//! where the newest has age 0. The power cycles through 0, 1 and 2, so the parities that cover a
//! packet are independent, as in RAID 6, and the sender only ever doubles and adds.

mod decoder;
mod encoder;
mod gf256;

pub use decoder::{FecDecoder, Restored};
pub(crate) use encoder::{FecEncoder, PendingRepair, Role};

/// The most packets in a group.
pub(crate) const MAX_GROUP: u8 = 32;
