//! Puts a cluster's processes together from transport, storage and membership, whose modules it passes on.
//!
//! A [`relay`] is one [`runner`] for each shard, a recorder and a server made of [`http`].

pub mod clock_poll;
pub mod founding;
pub mod http;
pub mod local;
pub mod pins;
pub mod relay;

use panorelay_membership::members;
pub use panorelay_membership::{etcd, keys, typed_file};
pub use panorelay_storage::{private, recording, store, vital};
use panorelay_transport::websocket;
pub use panorelay_transport::{
    clock, origin, ports, runner, socket, thread_stats, tls, transport, wall_clock,
};
