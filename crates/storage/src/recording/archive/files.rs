//! Plain objects, for what a cluster keeps in its archive beside recordings.

use std::io;

use futures_util::{StreamExt, TryStreamExt, stream};
use object_store::path::Path;
use panorelay_proto::call::CallName;

use super::Archive;
use super::layout::MANIFESTS;

/// Recordings share the store's connections and a folder's threads, and must not wait for long.
const AT_ONCE: usize = 16;

impl Archive {
    /// An object, or None if this is the relay's archive and lacks it.
    pub async fn read_plain(&self, path: &str) -> io::Result<Option<Vec<u8>>> {
        let bytes = self.get(&path.into()).await?;
        if bytes.is_none() {
            self.identify().await?;
        }
        Ok(bytes.map(Vec::from))
    }

    /// The names of the objects and folders that are directly in a folder, in order.
    pub async fn list_names(&self, folder: &str) -> io::Result<Vec<String>> {
        let (store, prefix) = (self.store.clone(), Path::from(folder));
        let (folders, objects) = if let Some(root) = &self.folder {
            let entries = self.entries(root, prefix).await?;
            (entries.folders, entries.objects)
        } else {
            let list = async move { store.list_with_delimiter(Some(&prefix)).await };
            let found = self.promptly(list).await?;
            (found.common_prefixes, found.objects.into_iter().map(|it| it.location).collect())
        };
        self.identify().await?;
        let paths = folders.iter().chain(&objects);
        let mut names = Vec::from_iter(paths.filter_map(Path::filename).map(String::from));
        names.sort_unstable();
        Ok(names)
    }

    /// The names of a call's takes, deleted ones included. It reads none of their manifests.
    pub async fn list_takes(&self, call: &CallName) -> io::Result<Vec<String>> {
        self.list_names(&format!("{MANIFESTS}/{call}")).await
    }

    /// Writes objects in any order, in place of any with their paths.
    pub async fn write_plain(&self, objects: Vec<(String, Vec<u8>)>) -> io::Result<()> {
        let write = |(path, bytes): (String, Vec<u8>)| async move {
            self.put(&path.into(), bytes.into()).await
        };
        self.identify().await?;
        stream::iter(objects).map(write).buffer_unordered(AT_ONCE).try_collect::<()>().await?;
        Ok(self.identify().await?)
    }

    /// Removes those of these objects that exist.
    pub async fn remove_plain(&self, paths: Vec<String>) -> io::Result<()> {
        self.identify().await?;
        Ok(self.remove(&Vec::from_iter(paths.into_iter().map(Path::from))).await?)
    }
}
