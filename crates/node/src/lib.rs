//! Runs the core on real sockets, clocks and disks.
//!
//! [`transport`] joins a machine to QUIC without touching a socket. [`runner`] gives the pair a
//! thread and a [`socket`].

pub mod clock;
pub mod runner;
pub mod socket;
pub mod tls;
pub mod transport;
