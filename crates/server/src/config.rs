//! A server's settings.

use std::net::IpAddr;
use std::path::PathBuf;
use std::time::Duration;

use panorelay_ingest::{Ports, Saving, Tiling};

use crate::acme::Acme;
use crate::events::webhook::Webhook;

/// What a server is started with.
pub struct Config {
    /// The `panorelay` binary.
    pub program: PathBuf,
    /// The folder for keys, certificates, calls and recordings.
    pub data: PathBuf,
    /// The address that all ports are bound to.
    pub listen: IpAddr,
    /// The address at which the relays are listed. With a name, browsers dial that instead.
    pub address: IpAddr,
    /// Its name in DNS, and how to get a certificate for that. Without, it signs its own.
    pub acme: Option<Acme>,
    /// The TCP port of the pages and the API. 0 stands for any that is free.
    pub https_port: u16,
    /// The first of the relays' UDP ports, or 0.
    pub relay_port: u16,
    /// The ports for cameras.
    pub ingest_ports: Ports,
    /// How cameras' streams are tiled.
    pub tiling: Tiling,
    /// Where recorded frames wait until they are saved.
    pub saving: Saving,
    /// How long after its end a recording is deleted.
    pub keep_recordings: Option<Duration>,
    /// Where events are posted.
    pub webhook: Option<Webhook>,
    /// Where finished stretches of recordings go, if not to a folder beside the relays' own.
    pub archive: Option<String>,
}
