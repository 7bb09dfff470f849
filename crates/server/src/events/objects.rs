//! The cluster's own folder of events in the archive, and the names of a call's takes there, as any node reaches them.

use std::io;
use std::sync::Arc;

use base64::prelude::{BASE64_STANDARD, Engine};
use futures_util::FutureExt;
use futures_util::future::BoxFuture;
use panorelay_catalog::cluster_id;
use panorelay_node::recording::Archive;
use panorelay_node::relay::Control;
use panorelay_node::store::StoreClient;
use panorelay_proto::call::CallName;
use panorelay_proto::recording::Key;
use panorelay_reader::TakeName;

use super::liveness::AskLiveness;
use crate::cluster::Cluster;
use crate::stored;

/// Where a relay that has the archive reads it for a node that has none.
pub(crate) const OBJECTS_PATH: &str = "/api/event-objects";
/// What it is asked there for the names of a call's takes.
const TAKES: &str = "takes";
/// How many relays such a node asks.
const RELAYS_ASKED: usize = 8;

pub type Reply<'a, T> = BoxFuture<'a, io::Result<T>>;

/// Objects by their paths. Tests put some in memory in the archive's place.
pub trait Objects: Send + Sync {
    /// Whether this node can write them, to a place that outlasts any relay.
    fn is_writable(&self) -> BoxFuture<'_, bool>;
    /// None only if it surely is not there.
    fn read(&self, path: String) -> Reply<'_, Option<Vec<u8>>>;
    /// The names that are directly in a folder, in order.
    fn list(&self, folder: String) -> Reply<'_, Vec<String>>;
    fn write(&self, objects: Vec<(String, Vec<u8>)>) -> Reply<'_, ()>;
    fn remove(&self, paths: Vec<String>) -> Reply<'_, ()>;
}

/// The name of the cluster's folder, which never changes. A catalog without ids has none.
pub(super) async fn folder_name(store: &StoreClient) -> io::Result<Option<String>> {
    stored::transact(store, cluster_id::get_name()).await.map(cluster_id::name_in)
}

/// A node's own archive, or else that of the relays.
#[derive(Clone, Default)]
pub struct NodeObjects {
    pub own: Option<((Archive, Arc<Control>), StoreClient)>,
    pub others: Option<(Cluster, AskLiveness)>,
}

impl NodeObjects {
    /// Its own archive, if it relies on that, and the catalog.
    async fn own(&self) -> Option<(&Archive, &StoreClient)> {
        let ((archive, relay), store) = self.own.as_ref()?;
        relay.relies_on_archive().await.then_some((archive, store))
    }

    /// That archive, and the path of the cluster's folder there.
    async fn archive(&self) -> io::Result<(&Archive, String)> {
        let none = || io::Error::other("this node has no archive that it relies on and can reach");
        let (archive, store) = self.own().await.ok_or_else(none)?;
        let name = folder_name(store).await?.ok_or(io::Error::other("the catalog is empty"))?;
        Ok((archive, format!("events/{name}/")))
    }

    /// Has a relay answer that has the archive. One that has been given up counts as empty.
    async fn ask<T: Default + serde::de::DeserializeOwned>(
        &self,
        verb: &str,
        path: &str,
    ) -> io::Result<T> {
        let failure =
            |why| io::Error::other(format!("no relay can read the archive's events: {why}"));
        let (cluster, liveness) = self.others.as_ref().ok_or(failure("none is known".into()))?;
        let (liveness, mut members) = (liveness().await?, (cluster.members)());
        if liveness.lacks_archive {
            return Ok(T::default());
        }
        members.sort_by_key(|it| !liveness.stewards.contains(&it.id));
        let (request, mut why) = (format!("{OBJECTS_PATH}/{verb}/{path}"), String::new());
        for member in members.iter().take(RELAYS_ASKED) {
            match cluster.get_large(member, &request).await {
                Ok(answer) => return Ok(answer),
                Err(error) => why = error.to_string(),
            }
        }
        Err(failure(why))
    }

    /// The takes of a call that any cluster has begun to archive. That takes one request for each thousand.
    pub(crate) async fn takes_of(&self, call: &CallName) -> io::Result<Vec<Key>> {
        let names: Vec<String> = match &self.own {
            Some(((archive, _), _)) => archive.list_takes(call).await?,
            None => self.ask(TAKES, call.as_str()).await?,
        };
        let names = names.iter().filter_map(|it| it.parse::<TakeName>().ok());
        Ok(names.map(|it| it.key(call.clone())).collect())
    }

    /// Answers another node's request for an object, in base 64, or for a listing.
    pub(crate) async fn answer(&self, verb: &str, path: &str) -> io::Result<serde_json::Value> {
        if let (TAKES, Some(((archive, _), _)), Ok(call)) = (verb, &self.own, path.parse()) {
            return Ok(archive.list_takes(&call).await?.into());
        }
        let (archive, root) = self.archive().await?;
        Ok(match verb {
            "list" => archive.list_names(&(root + path)).await?.into(),
            _ => archive
                .read_plain(&(root + path))
                .await?
                .map(|it| BASE64_STANDARD.encode(it))
                .into(),
        })
    }
}

impl Objects for NodeObjects {
    fn is_writable(&self) -> BoxFuture<'_, bool> {
        self.own().map(|it| it.is_some()).boxed()
    }

    fn read(&self, path: String) -> Reply<'_, Option<Vec<u8>>> {
        Box::pin(async move {
            if let Ok((archive, root)) = self.archive().await {
                return archive.read_plain(&(root + &path)).await;
            }
            let text: Option<String> = self.ask("read", &path).await?;
            text.map(|it| BASE64_STANDARD.decode(it)).transpose().map_err(io::Error::other)
        })
    }

    fn list(&self, folder: String) -> Reply<'_, Vec<String>> {
        Box::pin(async move {
            match self.archive().await {
                Ok((archive, root)) => archive.list_names(&(root + &folder)).await,
                Err(_) => self.ask("list", &folder).await,
            }
        })
    }

    fn write(&self, mut objects: Vec<(String, Vec<u8>)>) -> Reply<'_, ()> {
        Box::pin(async move {
            let (archive, root) = self.archive().await?;
            objects.iter_mut().for_each(|(path, _)| path.insert_str(0, &root));
            archive.write_plain(objects).await
        })
    }

    fn remove(&self, mut paths: Vec<String>) -> Reply<'_, ()> {
        Box::pin(async move {
            let (archive, root) = self.archive().await?;
            paths.iter_mut().for_each(|path| path.insert_str(0, &root));
            archive.remove_plain(paths).await
        })
    }
}

#[cfg(test)]
mod tests {
    use panorelay_catalog::liveness::Liveness;
    use panorelay_node::keys::Keys;
    use panorelay_node::tls::Trust;

    use super::*;

    #[tokio::test]
    async fn an_archive_that_is_given_up_is_empty_and_one_that_is_out_of_reach_is_an_error() {
        for lacks_archive in [false, true] {
            let cluster = Cluster {
                members: Arc::new(Vec::new),
                knows_members: Arc::new(|| true),
                trust: Trust::loopback(),
                trust_flags: Vec::new(),
                keys: Keys::parse(&Keys::generate()).unwrap().into(),
            };
            let liveness: AskLiveness = Arc::new(move || {
                std::future::ready(Ok(Liveness { lacks_archive, ..Liveness::default() })).boxed()
            });
            let objects = NodeObjects { own: None, others: Some((cluster, liveness)) };
            assert_eq!(objects.list("all".into()).await.ok(), lacks_archive.then(Vec::new));
            assert_eq!(objects.read("all/1".into()).await.ok(), lacks_archive.then_some(None));
        }
    }
}
