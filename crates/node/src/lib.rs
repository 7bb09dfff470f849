//! Runs the core on real sockets, clocks and disks.
//!
//! [`transport`] joins a machine to QUIC without touching a socket. [`runner`] gives the pair a
//! thread and a [`socket`]. A [`relay`] is one runner for each shard, and an [`http`] server.

mod call_rules;
pub mod clock;
pub mod etcd;
pub mod http;
mod key_file;
pub mod keys;
pub mod local;
pub mod origin;
mod packet;
pub mod ports;
pub mod private;
pub mod recording;
pub mod relay;
pub mod runner;
mod scope;
pub mod socket;
pub mod store;
pub mod thread_stats;
pub mod tls;
pub mod transport;
pub mod typed_file;
mod websocket;
