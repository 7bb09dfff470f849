//! The viewer as WebAssembly, for browsers. `scripts/wasm.sh` builds it.
//!
//! The browser lends it a clock, connections and HTTP requests, and reads none of their bytes. It
//! gets back units to decode and the frames that are due. So the wire formats, failover and playout
//! exist only in Rust, and a change to them needs no TypeScript.
//!
//! [`boundary`] lists all that crosses, and `web/src/net/client.ts` is its other side.

pub mod boundary;
mod exports;
mod session;
mod snapshot;
mod status;

pub use session::Session;
