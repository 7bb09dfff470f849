//! An ingest's settings.

use std::net::IpAddr;
use std::sync::Arc;

use panorelay_media::Optics;
use panorelay_node::keys::Keys;
use panorelay_node::socket::entries::Entries;
use panorelay_node::tls::{Identity, Trust};
use panorelay_publisher::Saving;
use serde::Serialize;

use crate::key::TermsOf;

/// What an ingest is started with.
pub struct Config {
    /// The address that its ports are bound to.
    pub listen: IpAddr,
    /// The name or the address that cameras are given. WHIP has its senders send their media there.
    pub host: String,
    /// Its ports. 0 stands for any that is free.
    pub ports: Ports,
    /// Its certificate, for RTMPS and HTTPS.
    pub identity: Identity,
    /// The cluster's keys, which check stream keys and sign the cameras' tokens.
    pub keys: Arc<Keys>,
    /// Asked about the call of every stream key.
    pub terms: Box<TermsOf>,
    /// Addresses of any relays of the cluster. There must be one.
    pub entries: Entries,
    /// Which relays to believe.
    pub trust: Trust,
    /// How streams are tiled.
    pub tiling: Tiling,
    /// Where recorded frames wait until they are saved.
    pub saving: Saving,
}

/// Where an ingest listens.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Ports {
    /// RTMP, and WHIP's HTTP, on TCP.
    pub rtmp: u16,
    /// The same inside TLS.
    pub rtmps: u16,
    /// SRT, and WHIP's media, on UDP.
    pub srt: u16,
    /// Status and metrics, on TCP.
    pub http: Option<u16>,
}

/// How streams are tiled.
#[derive(Clone, Copy, Debug)]
pub struct Tiling {
    /// The cores that all calls together may keep busy.
    pub cores: f64,
    /// The most pixels around the horizon.
    pub max_width: usize,
    /// Whether a call keeps its size even if frames are then late.
    pub keep_size: bool,
    /// What is known of all cameras' pictures.
    pub optics: Optics,
}
