//! Serving those who dial a recorder: cameras, other recorders and operators.
//!
//! `connections` knows who they are and what they may do, and `server` answers their messages, with
//! one module for each kind of request.

mod access;
mod cameras;
mod clients;
mod connections;
mod deletions;
mod listings;
mod quotas;
mod reads;
mod reports;
mod server;

pub(crate) use self::cameras::Camera;
pub use self::reads::READ_WINDOW;
pub(crate) use self::server::{Inbound, Server};
