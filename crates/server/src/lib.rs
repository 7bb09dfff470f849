//! Everything on one machine, as `panorelay serve` runs it.
//!
//! Two `relays` are child processes. The ingest, the certificate (`acme`) and one HTTPS port are in
//! this process. That port (`front`) serves the owner's `api`, and passes all else on to a relay.

mod acme;
mod api;
mod calls;
mod config;
mod data;
mod ending;
mod exports;
mod front;
mod links;
mod origin;
pub mod recordings;
mod relays;
mod site;

use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use panorelay_ingest::{CallState, Ingest, Ports, bind_tcp};
use panorelay_node::keys::{Keys, READ_EVERY};
use panorelay_node::tls::{Identity, Trust, self_signed_pem};
use panorelay_proto::unit::TakeId;
use tokio::runtime::Runtime;

pub use self::acme::Acme;
use self::calls::Calls;
pub use self::config::Config;
use self::data::Folder;
use self::ending::Ending;
use self::exports::Exports;
use self::links::Links;
use self::recordings::Recording;
use self::relays::{Cluster, Relays};
use self::site::{OWNER_RIGHTS, Site};

/// How long the owner's link works. Every start prints a fresh one.
const OWNER_LINK_LIFE: Duration = Duration::from_secs(3650 * 86_400);
/// The longest that an expired recording stays.
const EXPIRY_INTERVAL: Duration = Duration::from_secs(600);

/// A running server. Dropping it ends everything at once.
pub struct Server {
    _runtime: Runtime,
    site: Arc<Site>,
    relays: Relays,
}

impl Server {
    /// Gets a certificate if it needs one, and starts everything.
    pub fn start(config: Config) -> anyhow::Result<Self> {
        panorelay_node::private::new_files();
        let folder = Folder::open(&config.data)?;
        panorelay_node::private::folder(&folder.path("archive"));
        let keys_file = folder.create_once("keys", || Keys::generate() + "\n")?;
        let keys = Arc::new(Keys::load(&keys_file)?);
        let calls = Arc::new(Calls::load(folder.path("calls.json"))?);
        let links = Links::new(keys_file, keys.clone(), calls.clone());
        links.keep_true();
        let listener = bind_tcp(SocketAddr::new(config.listen, config.https_port))?;
        let https_port = listener.local_addr()?.port();

        let runtime =
            tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build()?;
        let (certificate, identity) = match &config.acme {
            Some(acme) => runtime.block_on(acme.start(&folder, config.listen, https_port))?,
            None => {
                let path = folder.create_once("self-signed.pem", self_signed_pem)?;
                (path.clone(), Identity::load(&path, &path)?)
            }
        };
        let relays = Relays::start(&config, &folder, &certificate, https_port)?;
        // Relays with a name are listed on loopback, and the others have the pinned certificate.
        let pin = config.acme.is_none().then(|| identity.fingerprint());
        let trust = Trust::loopback();
        trust.pin(pin);

        let known = calls.clone();
        let ingest = Ingest::start(panorelay_ingest::Config {
            listen: config.listen,
            ports: config.ingest_ports,
            identity: identity.clone(),
            keys: keys.clone(),
            terms: Box::new(move |call| panorelay_ingest::CallTerms {
                is_open: known.get(call).is_some_and(|it| it.closed_by.is_none()),
                ..Default::default()
            }),
            entries: relays.entries(),
            trust: trust.clone(),
            tiling: config.tiling,
            saving: config.saving.clone(),
        })?;
        let cluster = Cluster { entries: relays.entries(), trust, keys: keys.clone() };
        let (ingest, upstreams) = (Arc::new(ingest), relays.upstreams(config.listen));
        let ending = Ending {
            calls: calls.clone(),
            ingest: ingest.clone(),
            cluster: cluster.clone(),
            relays: upstreams.iter().map(|it| it.http).collect(),
            opening: Default::default(),
        };
        let exports = Exports::new(config.program, folder.path("exports"), cluster.clone(), pin);
        let site = Arc::new(Site {
            host: match (&config.acme, config.address) {
                (Some(acme), _) => acme.name.clone(),
                (None, IpAddr::V6(address)) => format!("[{address}]"),
                (None, address) => address.to_string(),
            },
            https_port,
            is_self_signed: config.acme.is_none(),
            keys,
            links,
            calls,
            ingest,
            ending,
            cluster,
            keep_recordings: config.keep_recordings,
            exports: exports.context("cannot make the folder for exports")?,
            _folder: folder,
        });
        let _entered = runtime.enter();
        runtime.spawn(front::serve(listener.try_into()?, identity, site.clone(), upstreams));
        runtime.spawn(clean_up(site.clone()));
        runtime.spawn(follow_keys(site.clone()));
        runtime.spawn(follow_guides(site.clone()));
        Ok(Self { _runtime: runtime, site, relays })
    }

    /// The owner's page, with the token that opens it.
    pub fn owner_link(&self) -> String {
        let token = self.site.keys.issue(None, &OWNER_RIGHTS, OWNER_LINK_LIFE);
        format!("{}/owner#token={token}", self.site.origin())
    }

    /// The TCP ports and the UDP ports that others must be able to reach, as text.
    pub fn ports(&self) -> String {
        let (Ports { rtmp, rtmps, srt, .. }, relays) =
            (self.site.ingest.ports(), self.relays.ports());
        let (https, first, last) = (self.site.https_port, relays.start(), relays.end());
        format!("TCP {https}, {rtmp}, {rtmps} and UDP {first}-{last}, {srt}")
    }

    /// Restarts any relay that has ended. Call it several times a second.
    pub fn supervise(&mut self) {
        self.relays.supervise();
    }

    /// Cuts the cameras off, and waits until what they sent is saved, and then until it is archived.
    /// It is an error if some is not.
    pub fn stop(mut self) -> anyhow::Result<()> {
        self.site.ingest.hand_over();
        while !self.site.ingest.is_idle() {
            self.supervise();
            std::thread::sleep(Duration::from_millis(50));
        }
        let is_archived = self.relays.flush();
        self.site.ingest.verdict()?;
        anyhow::ensure!(
            is_archived,
            "the archive may lack the end of a recording, which is safe in the data folder: keep \
             that, and the next start will archive it"
        );
        Ok(())
    }
}

/// Follows the key file, for ever.
async fn follow_keys(site: Arc<Site>) {
    loop {
        tokio::time::sleep(READ_EVERY).await;
        tokio::task::block_in_place(|| site.links.keep_true());
    }
}

/// Cuts off the camera of any call that its guide has ended at a relay, for ever.
async fn follow_guides(site: Arc<Site>) {
    loop {
        tokio::time::sleep(READ_EVERY).await;
        for (name, camera) in site.ingest.status().calls {
            if camera.state != CallState::Ended {
                // The next turn tries again, and the camera's status says if no relay answers.
                let _ = site.ending.reconcile(&name).await;
            }
        }
    }
}

/// Deletes expired recordings and old exports, for ever.
async fn clean_up(site: Arc<Site>) {
    let interval =
        site.keep_recordings.map_or(EXPIRY_INTERVAL, |keep| EXPIRY_INTERVAL.min(keep / 2));
    loop {
        tokio::time::sleep(interval.max(Duration::from_secs(1))).await;
        site.exports.remove_old();
        // The next turn tries again, and a download fails meanwhile.
        let _ = tokio::task::block_in_place(|| site.exports.remove_deleted(None));
        let Some(keep) = site.keep_recordings else { continue };
        let on_deleted = |recording: &Recording, TakeId(take)| {
            tracing::info!(call = %recording.call, id = recording.id, take, "recording expired");
            site.exports.remove(recording);
        };
        if let Err(error) =
            tokio::task::block_in_place(|| site.recordings().expire(keep, on_deleted))
        {
            tracing::warn!(%error, "cannot expire recordings");
        }
    }
}
