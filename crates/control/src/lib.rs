//! The rules for calls, rights, orders and events, without I/O.
//!
//! A [`Call`] is the one record of a call: its settings, the [`CallRules`] for its tokens, and what lasts of its
//! [`room`]. Any two copies of it merge, and each node has one table of them, its [`Calls`]. Relays, ingests and
//! the API all go by that table. The [`events`] are a pure function of what relays report of their [`usage`].

mod call;
mod calls;
mod derived;
mod digest;
pub mod events;
mod merge;
mod names;
pub mod note_rights;
pub mod room;
mod rules;
mod scope;
pub mod usage;
pub mod visit;

pub use self::call::{Call, CameraProjection, ClosedBy, Closure, MAX_ENDS, MAX_SHARES, Share};
pub use self::calls::{Calls, Change};
pub use self::derived::{DerivedLinks, Origin};
pub use self::digest::{Viewers, digest};
pub use self::names::names;
pub use self::rules::CallRules;
pub use self::scope::Scope;
