//! A relay's keys and certificate: read when it starts, and again whenever their files change.

use std::net::IpAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::ensure;
use panorelay_node::keys::{Keys, READ_EVERY};
use panorelay_node::relay::Settings;
use panorelay_node::tls::Identity;

use crate::failure::bad_input;
use crate::options::Roots;

#[derive(Clone, clap::Args)]
#[command(next_help_heading = "Access")]
#[group(id = "secrets")]
pub struct Args {
    // Gains access control, which has no figure. Off so that a first try on loopback needs no
    // setup. Turn it on before anyone else can reach the relay: off loopback it is required. See
    // journal/access.md.
    /// The cluster's keys, one on each line, as `panorelay key` prints them. Edits take effect at
    /// once [default: anyone may do anything, on loopback only]
    #[arg(long, value_name = "FILE")]
    pub keys: Option<PathBuf>,
    /// Its certificate chain, as PEM. With --server-name, a renewal takes effect at once
    /// [default: a self-signed one, kept in the folder of --recordings, or off loopback
    /// in $STATE_DIRECTORY or ~/.local/state/panorelay]
    #[arg(long, value_name = "FILE")]
    certificate: Option<PathBuf>,
    /// The certificate's private key, as PEM [default: in the certificate's file]
    #[arg(long, value_name = "FILE", requires = "certificate")]
    certificate_key: Option<PathBuf>,
    /// Its own name in DNS and on its certificate, for browsers [default: they pin its key]
    #[arg(long, requires_all = ["certificate", "server_name"])]
    pub name: Option<String>,
    #[command(flatten)]
    pub roots: Roots,
}

impl Args {
    pub fn keys(&self, listen: IpAddr) -> anyhow::Result<Option<Arc<Keys>>> {
        match &self.keys {
            Some(path) => Ok(Some(Arc::new(Keys::load(path).map_err(bad_input)?))),
            None if listen.to_canonical().is_loopback() => Ok(None),
            None => Err(bad_input(format!(
                "listening on {listen} needs --keys, or anyone could watch: `panorelay key` makes one"
            ))),
        }
    }

    /// The certificate that was given, or else a self-signed one, which is kept in `file`.
    pub fn identity(&self, file: Option<&Path>) -> anyhow::Result<Identity> {
        if let Some(chain) = &self.certificate {
            let key = self.certificate_key.as_ref().unwrap_or(chain);
            return Identity::load(chain, key).map_err(bad_input);
        }
        let Some(file) = file else { return Ok(Identity::self_signed()) };
        // A full disk must not keep a relay from serving calls.
        Ok(Identity::kept(file).unwrap_or_else(|error| {
            tracing::error!(%error, "cannot keep the certificate, so a restart will change it");
            Identity::self_signed()
        }))
    }

    /// Reloads the files on a thread of its own. While one is invalid, its last good contents stay
    /// in use.
    pub fn follow(&self, settings: &Settings) -> std::io::Result<()> {
        let (files, keys, identity) =
            (self.clone(), settings.keys.clone(), settings.identity.clone());
        let mut complaints = [None, None];
        panorelay_node::vital::thread("secrets", move || {
            loop {
                std::thread::sleep(READ_EVERY);
                let results =
                    [files.reload_keys(keys.as_deref()), files.reload_identity(&identity)];
                for (result, said) in results.into_iter().zip(&mut complaints) {
                    let why = result.err().map(|error| error.to_string());
                    if why.is_some() && why != *said {
                        tracing::error!(why, "a changed file is not used");
                    }
                    *said = why;
                }
            }
        })?;
        Ok(())
    }

    fn reload_keys(&self, keys: Option<&Keys>) -> anyhow::Result<()> {
        if let Some((keys, path)) = keys.zip(self.keys.as_ref()) {
            keys.reload(path)?;
        }
        Ok(())
    }

    fn reload_identity(&self, identity: &Identity) -> anyhow::Result<()> {
        let latest = self.certificate.as_ref().map(|_| self.identity(None)).transpose()?;
        if let Some(latest) = latest.filter(|it| !it.has_chain_of(identity)) {
            let signed = self.roots.server_name.is_some();
            let keeps_pins = latest.fingerprint() == identity.fingerprint();
            ensure!(
                signed || keeps_pins,
                "clients pin the certificate, so only a restart replaces it"
            );
            identity.replace(&latest);
            tracing::info!(fingerprint = %latest.fingerprint(), "certificate reloaded");
        }
        Ok(())
    }
}
