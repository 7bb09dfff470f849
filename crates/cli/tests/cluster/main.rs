//! The `panorelay` command, as real processes on loopback.

mod commands;
mod faults;
mod hostile;
mod http;
mod pictures;
mod recording;
mod stage;
