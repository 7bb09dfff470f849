//! Runs a machine on real sockets and clocks.
//!
//! [`transport`] joins a machine to QUIC without touching a socket. [`runner`] gives the pair a thread, a
//! [`socket`] and its [`websocket`]s.

pub mod clock;
pub mod origin;
pub mod packet;
pub mod ports;
pub mod runner;
pub mod socket;
pub mod thread_stats;
pub mod tls;
pub mod transport;
pub mod wall_clock;
pub mod websocket;
