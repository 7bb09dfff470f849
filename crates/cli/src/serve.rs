//! `panorelay serve`: relays, ingest and pages on one machine, with nothing to configure.

use std::net::{IpAddr, Ipv4Addr, UdpSocket};
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;
use std::{env, io, thread};

use console::style;
use panorelay_server::{Acme, Config, Server};

use crate::failure::{Outcome, bad_input};
use crate::output::say;
use crate::publish::SpoolArgs;
use crate::signals::{ASK_EVERY, Stop};
use crate::{ingest, logging};

const LETS_ENCRYPT: &str = "https://acme-v02.api.letsencrypt.org/directory";

/// Serve cameras and viewers from this machine, and print the link to a page that makes calls
#[derive(clap::Args)]
pub struct Args {
    // Gains a certificate that browsers trust without a warning, which has no figure. Off because
    // it needs a name in DNS, and accepts an authority's terms. Turn it on for viewers beyond the
    // local network. See journal/ingest.md.
    /// This machine's name in DNS. It gets a certificate by ACME, and you accept the authority's
    /// terms [default: serve the local network, with a self-signed certificate]
    #[arg(long, value_parser = crate::options::host_name)]
    name: Option<String>,
    /// Where keys, certificates, calls and recordings are kept [default: ~/.local/share/panorelay]
    #[arg(long, value_name = "DIR")]
    data: Option<PathBuf>,
    // Gains a bound on the archive's size; that was not measured. Off because nothing should be
    // erased unasked. Turn it on if space or a policy limits how long recordings are kept. See
    // journal/bugs/recording-expired-by-the-cameras-date.md for how their age is told.
    /// Delete each recording this long after its end, as in 12h or 30days [default: never]
    #[arg(long, value_name = "TIME", value_parser = humantime::parse_duration)]
    keep_recordings: Option<Duration>,
    /// Keep recordings in s3://BUCKET/PREFIX, gs://, az:// or this folder [default: archive, under --data]
    #[arg(long, value_name = "URL")]
    archive: Option<String>,
    /// Without a name: the address for links [default: this machine's on the local network]
    #[arg(long, value_name = "IP", conflicts_with = "name")]
    address: Option<IpAddr>,
    /// The TCP port for pages. 0: any [default: 443 with a name, else 8443]
    #[arg(long, value_name = "PORT")]
    https_port: Option<u16>,
    /// The first of six UDP ports for viewers. 0: any
    #[arg(long, value_name = "PORT", default_value_t = 4433)]
    relay_port: u16,
    /// The directory of the ACME authority
    #[arg(long, value_name = "URL", default_value = LETS_ENCRYPT, requires = "name")]
    acme_directory: String,
    /// For a private authority, its roots as PEM: first that of the directory's own certificate
    #[arg(long, value_name = "FILE", requires = "name")]
    acme_ca: Option<PathBuf>,
    /// The TCP port on which the authority checks the name
    #[arg(long, value_name = "PORT", default_value_t = 80, requires = "name")]
    acme_port: u16,
    #[command(flatten)]
    cameras: ingest::Cameras,
    #[command(flatten)]
    spool: SpoolArgs,
    #[command(flatten)]
    webhook: crate::webhook::WebhookArgs,
    #[command(flatten)]
    pub logs: logging::Args,
}

impl Args {
    fn config(&self) -> anyhow::Result<Config> {
        let at_home = || Some(env::home_dir()?.join(".local/share/panorelay"));
        let address = match self.name {
            Some(_) => None,
            None => self.address.or_else(local_address),
        };
        let data = self.data.clone().or_else(at_home).ok_or(bad_input("give --data"))?;
        Ok(Config {
            program: env::current_exe()?,
            saving: self.spool.saving(Some(data.join("spool")))?,
            data,
            listen: match address {
                Some(address) if address.is_loopback() => address,
                None if self.name.is_none() => Ipv4Addr::LOCALHOST.into(),
                Some(IpAddr::V6(_)) => std::net::Ipv6Addr::UNSPECIFIED.into(),
                _ => Ipv4Addr::UNSPECIFIED.into(),
            },
            address: address.unwrap_or(Ipv4Addr::LOCALHOST.into()),
            acme: self.name.clone().map(|name| Acme {
                name,
                directory: self.acme_directory.clone(),
                authorities: self.acme_ca.clone(),
                http_port: self.acme_port,
            }),
            https_port: self.https_port.unwrap_or(if self.name.is_some() { 443 } else { 8443 }),
            relay_port: self.relay_port,
            ingest_ports: self.cameras.ports(None),
            tiling: self.cameras.tiling(),
            keep_recordings: self.keep_recordings,
            archive: self.archive.clone(),
            webhook: self.webhook.load()?,
        })
    }
}

/// The address that the default route leaves by. Connecting a UDP socket sends nothing.
fn local_address() -> Option<IpAddr> {
    let socket = UdpSocket::bind((Ipv4Addr::UNSPECIFIED, 0)).ok()?;
    socket.connect((Ipv4Addr::new(192, 0, 2, 1), 9)).ok()?;
    Some(socket.local_addr().ok()?.ip())
}

pub fn run(args: Args) -> Outcome {
    let (stop, config) = (Stop::listen()?, args.config()?);
    panorelay_media::Export::check().map_err(bad_input)?;
    let (data, address) = (config.data.clone(), config.address);
    let mut server =
        Server::start(config).map_err(|error| match error.downcast_ref::<io::Error>() {
            Some(cause)
                if cause.kind() == io::ErrorKind::PermissionDenied && args.name.is_some() =>
            {
                bad_input(format!("{error:#}. Ports 80 and 443 need root, or CAP_NET_BIND_SERVICE"))
            }
            _ => error,
        })?;

    say!("\n{}\n", style("Open this to make a call. Keep it to yourself:").bold());
    say!("  {}\n", style(server.owner_link()).cyan().underlined());
    if args.name.is_some() {
        say!("A firewall must let in {}, and TCP {}.", server.ports(), args.acme_port);
    } else {
        match address.is_loopback() {
            true => say!("Only this machine is served: give --address for a local network."),
            false => say!("The local network is served, on {}.", server.ports()),
        }
        say!("Each browser will warn once that the connection is not private, because no");
        say!("authority vouches for this machine: choose \"Advanced\", then \"Proceed\".");
        say!("With --name and a name in DNS there is no warning.");
    }
    say!("Keys and recordings are in {}. Ctrl-C stops.\n", data.display());

    while !stop.is_asked() {
        server.supervise();
        thread::sleep(ASK_EVERY);
    }
    server.stop()?;
    Ok(ExitCode::SUCCESS)
}

#[cfg(test)]
mod tests {
    use clap::{Args as _, FromArgMatches};

    #[test]
    fn a_server_for_this_machine_listens_only_on_loopback() {
        let folder = tempfile::tempdir().unwrap();
        let words = ["serve", "--address", "127.0.0.1", "--data", folder.path().to_str().unwrap()];
        let matches =
            super::Args::augment_args(clap::Command::new("serve")).get_matches_from(words);
        let config = super::Args::from_arg_matches(&matches).unwrap().config().unwrap();
        assert!(config.listen.is_loopback());
    }
}
