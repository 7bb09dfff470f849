//! Flags that several subcommands share.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::OnceLock;

use panorelay_node::socket::entries::{Entries, HostPort};
use panorelay_node::tls::{Fingerprint, Trust};
use panorelay_proto::units::{Rate, TimeDelta};

use crate::failure::bad_input;

/// What pictures are whose stream does not say.
#[derive(Clone, Copy, clap::ValueEnum)]
pub enum InputProjection {
    /// Whole spheres, whatever their proportions
    Equirectangular,
}

/// How to reach a cluster.
#[derive(clap::Args)]
#[command(next_help_heading = "Cluster")]
pub struct Cluster {
    /// The UDP address of any relay. Give several, with commas, in case one is down
    #[arg(
        long = "relay",
        value_name = "HOST:PORT",
        env = "PANORELAY_RELAY",
        value_delimiter = ','
    )]
    #[arg(required = true)]
    pub entries: Vec<HostPort>,
    #[arg(skip)]
    followed: OnceLock<Entries>,
    /// The token that gives the right, if the cluster has keys
    #[arg(long, env = "PANORELAY_TOKEN", default_value = "", hide_env_values = true)]
    #[arg(hide_default_value = true)]
    pub token: String,
    /// Trust the relays' self-signed certificates with these SHA-256 hashes
    #[arg(long, value_name = "HASH", env = "PANORELAY_PIN", value_delimiter = ',')]
    pin: Vec<Fingerprint>,
    #[command(flatten)]
    roots: Roots,
}

impl Cluster {
    /// The relays that were named. Their names are looked up when this is first called, and from then on.
    pub fn entries(&self) -> anyhow::Result<Entries> {
        if let Some(entries) = self.followed.get() {
            return Ok(entries.clone());
        }
        let entries = Entries::follow(&self.entries).map_err(bad_input)?;
        Ok(self.followed.get_or_init(|| entries).clone())
    }

    /// The addresses that those have now.
    pub fn addresses(&self) -> anyhow::Result<Vec<SocketAddr>> {
        Ok(self.entries()?.addresses())
    }

    /// Which relays' certificates to trust.
    pub fn trust(&self) -> anyhow::Result<Trust> {
        self.roots.trust_for(&self.addresses()?, &self.pin)
    }
}

/// How to verify relays whose certificates an authority has signed.
#[derive(Clone, clap::Args)]
pub struct Roots {
    /// Trust relays whose certificates are signed for this name, which all must bear
    #[arg(long, value_name = "NAME", env = "PANORELAY_SERVER_NAME")]
    pub server_name: Option<String>,
    /// The authorities that sign them, as PEM [default: the system's]
    #[arg(long, value_name = "FILE", env = "PANORELAY_CA", requires = "server_name")]
    pub ca: Option<PathBuf>,
}

impl Roots {
    /// Which certificates a client that dials `entries` trusts.
    pub fn trust_for(&self, entries: &[SocketAddr], pins: &[Fingerprint]) -> anyhow::Result<Trust> {
        let local = entries.iter().all(|entry| entry.ip().is_loopback());
        if !local && pins.is_empty() && self.server_name.is_none() {
            return Err(bad_input("a relay beyond loopback needs --server-name or --pin"));
        }
        let trust = self.trust()?;
        trust.pin(pins.iter().copied());
        Ok(trust)
    }

    /// Which certificates to trust, before any are pinned.
    pub fn trust(&self) -> anyhow::Result<Trust> {
        let Some(name) = &self.server_name else { return Ok(Trust::loopback()) };
        Trust::roots(name, self.ca.as_deref()).map_err(bad_input)
    }
}

/// Resolves the name of one machine.
pub fn address(text: &str) -> Result<SocketAddr, String> {
    let found = text.parse::<HostPort>()?.look_up().map_err(|error| error.to_string())?;
    found.first().copied().ok_or_else(|| "the name has no address".into())
}

/// Parses megabits a second.
pub fn mbps(text: &str) -> Result<Rate, &'static str> {
    positive(text).map(Rate::mbps)
}

/// Parses seconds.
pub fn seconds(text: &str) -> Result<TimeDelta, &'static str> {
    positive(text).map(TimeDelta::secs)
}

/// Parses the field of view of each lens of a 360 camera, in degrees.
pub fn lens_fov(text: &str) -> Result<f32, &'static str> {
    let degrees = text.parse().ok().filter(|degrees| (180.0..=240.0).contains(degrees));
    degrees.ok_or("expected 180 to 240 degrees")
}

/// Parses gigabytes, as bytes.
pub fn gigabytes(text: &str) -> Result<u64, &'static str> {
    positive(text).map(|gigabytes| (gigabytes * 1e9) as u64)
}

fn positive(text: &str) -> Result<f64, &'static str> {
    let number = text.parse().ok().filter(|number| (0.001..=1e7).contains(number));
    number.ok_or("expected a number from 0.001 to 10,000,000")
}

/// Parses two numbers such as `8x4`.
pub fn pair<T: std::str::FromStr>(text: &str) -> Result<[T; 2], &'static str> {
    let parse = |(first, second): (&str, &str)| Some([first.parse().ok()?, second.parse().ok()?]);
    text.split_once('x').and_then(parse).ok_or("expected two whole numbers, as in 8x4")
}

/// Parses a word as a scenario file would spell it.
pub fn word<T: serde::de::DeserializeOwned>(text: &str) -> Result<T, serde_json::Error> {
    serde_json::from_value(text.into())
}

/// A name in DNS.
pub fn host_name(text: &str) -> Result<String, &'static str> {
    let is_label =
        |it: &str| !it.is_empty() && it.bytes().all(|c| c.is_ascii_alphanumeric() || c == b'-');
    if text.split('.').all(is_label) && text.parse::<std::net::IpAddr>().is_err() {
        Ok(text.to_ascii_lowercase())
    } else {
        Err("expected a name such as calls.example.com")
    }
}

/// What tells a cluster's files from another's in a folder that they share: where its keys are.
pub fn cluster_tag(keys: &std::path::Path) -> std::io::Result<String> {
    let hash = blake3::hash(std::path::absolute(keys)?.as_os_str().as_encoded_bytes());
    Ok(format!("{:.8}", hash.to_hex()))
}
