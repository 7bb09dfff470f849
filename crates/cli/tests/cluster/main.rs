//! The `panorelay` command, as real processes on loopback.

mod access;
mod api;
mod archive;
mod cameras;
mod catalog;
mod clocks;
mod commands;
mod decisions;
mod etcd;
mod events;
mod far_etcd;
mod faults;
mod hostile;
mod http;
mod ingest;
mod live_call;
mod membership;
#[cfg(target_os = "linux")]
mod one_port;
mod operation;
mod output;
mod packages;
mod pictures;
mod pins;
mod pki;
mod recording;
mod replay;
mod restarts;
mod serve;
mod signals;
mod spool;
mod stores;
mod takes;
mod wall_clock;
