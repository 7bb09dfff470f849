//! A relay's part in the cluster's API.

use std::io;
use std::path::PathBuf;
use std::sync::{Arc, OnceLock};

use axum::Router;
use panorelay_node::etcd::Uri;
use panorelay_node::relay::{Control, Settings};
use panorelay_proto::member::Member;
use panorelay_server::{Cluster, Directory, EventParts, Reporter, Site, Webhook, grouping, routes};

use crate::failure::bad_input;
use crate::options::Roots;

/// Where a relay keeps its copy of the calls, its MP4s, and the usage that waits for the catalog.
pub struct Files {
    pub calls: Option<PathBuf>,
    pub exports: Option<PathBuf>,
    pub usage: Option<PathBuf>,
}

/// Reads `--links-url`.
pub fn links_url(text: &str) -> Result<String, &'static str> {
    let is_usable = |url: Uri| url.scheme_str() == Some("https") && !text.contains(['?', '#']);
    let url = text.parse().is_ok_and(is_usable).then(|| text.trim_end_matches('/').into());
    url.ok_or("expected a URL such as https://calls.example.com")
}

/// Has the keys obey the calls that are on disk, before any viewer can come. Returns what makes the
/// API's routes, of which a relay without keys has none. That also starts the `reporter`.
pub fn prepare(
    settings: &mut Settings,
    Files { calls, exports, usage }: Files,
    reporter: Arc<OnceLock<Arc<Reporter>>>,
    roots: &Roots,
    links_url: Option<String>,
    webhook: Option<Webhook>,
) -> anyhow::Result<impl FnOnce(&Arc<Control>) -> io::Result<Router> + use<>> {
    let open = |(store, keys)| {
        Directory::open(store, keys, calls)
            .map(|it| Arc::new(it.in_cluster(Some(settings.member.id))))
    };
    let directory = settings.catalog.clone().zip(settings.keys.clone()).map(open).transpose()?;
    settings.grouping = Some(grouping(directory.clone()));
    if webhook.is_some() && directory.is_none() {
        return Err(bad_input("--webhook needs --keys"));
    }
    let (store, archive) = (settings.catalog.clone(), settings.archive.clone());
    let (keys, trust, mut trust_flags) =
        (settings.keys.clone(), settings.trust.clone(), Vec::new());
    trust_flags.extend(roots.server_name.iter().flat_map(|it| ["--server-name".into(), it.into()]));
    trust_flags.extend(roots.ca.iter().flat_map(|it| ["--ca".into(), it.into()]));
    Ok(move |relay: &Arc<Control>| {
        let Some(((directory, keys), store)) = directory.zip(keys).zip(store) else {
            return Ok(Router::new());
        };
        let new = || Arc::new(Reporter::new(relay.clone(), store.clone(), usage));
        let (reporter, archive) =
            (Some(reporter.get_or_init(new).clone()), archive.zip(Some(relay.clone())));
        let (listed, asking) = (relay.clone(), relay.clone());
        let knows_members = Arc::new(move || !listed.members().is_empty());
        let cluster = Cluster {
            members: Arc::new(move || members(&asking)),
            knows_members,
            trust,
            trust_flags,
            keys,
        };
        let parts = EventParts { reporter, webhook, archive };
        let site = Site::of_relay(relay.clone(), (directory, cluster), links_url, exports, parts)?;
        Ok(routes(Arc::new(site)))
    })
}

/// This relay, and then the others.
fn members(relay: &Control) -> Vec<Member> {
    let mut members = relay.members().to_vec();
    let own = relay.member();
    members.retain(|it| it.id != own.id && !it.ports.is_empty());
    members.insert(0, own);
    members
}
