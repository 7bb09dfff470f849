//! Everything on one machine, as `panorelay serve` runs it.
//!
//! Two `relays` are child processes. The ingest, the certificate (`acme`) and one HTTPS port are in
//! this process. That port (`front`) serves the owner's `api`, and passes all else on to a relay.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use panorelay_ingest::{CallTerms, Ingest, Ports, bind_tcp};
use panorelay_node::keys::Keys;
use panorelay_node::store::StoreClient;
use panorelay_node::tls::{Identity, Trust, self_signed_pem};
use panorelay_node::vital;
use tokio::runtime::Runtime;

use crate::camera_reports::report_cameras;
use crate::cameras::{IngestAddress, IngestLink};
use crate::cluster::Cluster;
use crate::config::Config;
use crate::data::Folder;
use crate::directory::Directory;
use crate::duty::Duty;
use crate::events::liveness;
use crate::exports::Exports;
use crate::front;
use crate::origin::{host, origin};
use crate::relays::Relays;
use crate::site::{EventParts, OWNER_RIGHTS, Site};

/// How long the owner's link works. Every start prints a fresh one.
const OWNER_LINK_LIFE: Duration = Duration::from_secs(3650 * 86_400);

/// A running server. Dropping it ends everything at once.
pub struct Server {
    runtime: Runtime,
    site: Arc<Site>,
    ingest: Arc<Ingest>,
    relays: Relays,
    https_port: u16,
    _folder: Folder,
}

impl Server {
    /// Gets a certificate if it needs one, and starts everything.
    pub fn start(config: Config) -> anyhow::Result<Self> {
        panorelay_node::private::new_files();
        let folder = Folder::open(&config.data)?;
        panorelay_node::private::folder(&folder.path("archive"));
        let keys_file = folder.create_once("keys", || Keys::generate() + "\n")?;
        let keys = Arc::new(Keys::load(&keys_file)?);
        keys.follow(keys_file);
        let listener = bind_tcp(SocketAddr::new(config.listen, config.https_port))?;
        let https_port = listener.local_addr()?.port();

        let runtime = Runtime::new()?;
        let (certificate, identity) = match &config.acme {
            Some(acme) => runtime.block_on(acme.start(&folder, config.listen, https_port))?,
            None => {
                let path = folder.create_once("self-signed.pem", self_signed_pem)?;
                (path.clone(), Identity::load(&path, &path)?)
            }
        };
        let relays = Relays::start(&config, &folder, &certificate, https_port)?;
        // Relays with a name are listed on loopback, and the others have the pinned certificate.
        let (trust, members) = (Trust::loopback(), relays.members());
        trust.pin(config.acme.is_none().then(|| identity.fingerprint()));
        let members = Arc::new(move || members.clone());
        let cluster = Cluster {
            members,
            knows_members: Arc::new(|| true),
            trust,
            trust_flags: Vec::new(),
            keys: keys.clone(),
        };
        let directory = open_directory(&folder, keys.clone())?;
        let ingest = start_ingest(&config, &identity, (directory.clone(), &cluster), &relays)?;

        let host = public_host(&config);
        let address = IngestAddress::new(host.clone(), &ingest);
        let site = Arc::new(Site {
            origin: origin(&host, https_port),
            is_self_signed: config.acme.is_none(),
            keys,
            directory: directory.clone(),
            liveness: liveness::of_catalog(directory.store.clone()),
            exports: Exports::new(config.program, Some(folder.path("exports")), cluster.clone()),
            notes: Default::default(),
            cluster,
            relay: None,
            ingest: Some((ingest.clone(), address.clone())),
            keep_recordings: config.keep_recordings,
            duty: Duty::always(),
            event_parts: EventParts { webhook: config.webhook, ..EventParts::default() },
        });
        let (_entered, upstreams) = (runtime.enter(), relays.upstreams(config.listen));
        vital::task(
            "cameras",
            IngestLink::new(directory, &ingest, address).run(|| None, std::future::pending()),
        );
        let Cluster { keys, trust, members, .. } = site.cluster.clone();
        let reports = report_cameras(Arc::downgrade(&ingest), (keys, trust), move || members());
        vital::task("camera reports", reports);
        vital::task("HTTPS", front::serve(listener.try_into()?, identity, site.clone(), upstreams));
        Ok(Self { runtime, site, ingest, relays, https_port, _folder: folder })
    }

    /// The owner's page, with the token that opens it.
    pub fn owner_link(&self) -> String {
        let token = self.site.keys.issue(None, &OWNER_RIGHTS, OWNER_LINK_LIFE);
        format!("{}/owner#token={token}", self.site.origin())
    }

    /// The TCP ports and the UDP ports that others must be able to reach, as text.
    pub fn ports(&self) -> String {
        let (Ports { rtmp, rtmps, srt, .. }, relays) = (self.ingest.ports(), self.relays.ports());
        let (https, first, last) = (self.https_port, relays.start(), relays.end());
        format!("TCP {https}, {rtmp}, {rtmps} and UDP {first}-{last}, {srt}")
    }

    /// Restarts any relay that has ended. Call it several times a second.
    pub fn supervise(&mut self) {
        self.relays.supervise();
    }

    /// Cuts the cameras off, and waits until what they sent is saved, and then until it is archived.
    /// It is an error if some is not. The process must end next.
    pub fn stop(mut self) -> anyhow::Result<()> {
        self.ingest.hand_over();
        let idle = self.ingest.await_idle(|| self.relays.supervise());
        let verdict = idle.and_then(|()| self.ingest.verdict());
        let is_archived = self.relays.flush();
        // It would wait for each request that blocks, and that would then panic at its next timer.
        std::mem::forget(self.runtime);
        verdict?;
        anyhow::ensure!(
            is_archived,
            "the archive may lack the end of a recording, which is safe in the data folder: keep \
             that, and the next start will archive it"
        );
        Ok(())
    }
}

fn public_host(config: &Config) -> String {
    config.acme.as_ref().map_or_else(|| host(config.address), |it| it.name.clone())
}

fn open_directory(folder: &Folder, keys: Arc<Keys>) -> std::io::Result<Arc<Directory>> {
    let store = StoreClient::local(&folder.path("catalog"), || ())?;
    let directory = Directory::open(store, keys, Some(folder.path("calls.jsonl")))?;
    directory.import(&folder.path("calls.json"))?;
    Ok(Arc::new(directory))
}

/// Starts an ingest that takes only the cameras of calls that the owner has made.
fn start_ingest(
    config: &Config,
    identity: &Identity,
    (directory, cluster): (Arc<Directory>, &Cluster),
    relays: &Relays,
) -> std::io::Result<Arc<Ingest>> {
    let unknown = || CallTerms { is_open: false, ..CallTerms::default() };
    let known = directory.clone();
    let ingest = Ingest::start(panorelay_ingest::Config {
        listen: config.listen,
        host: public_host(config),
        ports: config.ingest_ports,
        identity: identity.clone(),
        keys: cluster.keys.clone(),
        terms: Box::new(move |call| known.terms(call, unknown())),
        entries: relays.entries().into(),
        trust: cluster.trust.clone(),
        tiling: config.tiling,
        saving: config.saving.clone(),
    })?;
    directory.share_handshakes(&ingest, None);
    Ok(Arc::new(ingest))
}
