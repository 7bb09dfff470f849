//! Erasing objects from a bucket that keeps versions, in which a plain deletion only hides them.
//!
//! The store's client can neither delete versions nor list them. So a request that is much the same is caught
//! before it is sent, and changed.

use std::fmt;
use std::sync::Arc;

use async_trait::async_trait;
use object_store::aws::{AwsAuthorizer, AwsCredentialProvider};
use object_store::azure::{AzureAuthorizer, AzureCredentialProvider};
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpRequest, HttpResponse, HttpService, ReqwestConnector,
};
use object_store::list::{PaginatedListOptions, PaginatedListStore};
use object_store::path::Path;
use object_store::{
    ClientOptions, Error, GetOptions, ObjectMeta, ObjectStore, ObjectStoreExt, Result,
};
use parking_lot::Mutex;
use url::Url;

/// A version that no blob on Azure has.
const NO_SUCH_VERSION: &str = "2000-01-01T00:00:00.0000000Z";

fn kept(path: &Path, why: impl fmt::Display) -> Error {
    Error::Generic {
        store: "archive",
        source: format!("cannot delete a version of {path}: {why}").into(),
    }
}

/// A listing of versions has so many entries at most. On S3 some may be markers, which hold nothing.
const MAX_VERSIONS_LISTED: usize = 100;

/// A store that lists folders page by page, from any name on.
pub(super) trait Bucket: ObjectStore + PaginatedListStore + fmt::Debug {}

impl<T: ObjectStore + PaginatedListStore> Bucket for T {}

/// Makes the store's HTTP clients, which catch each request that has a [`Caught`] among its extensions.
#[derive(Debug)]
pub(super) struct Connector;

impl HttpConnector for Connector {
    fn connect(&self, options: &ClientOptions) -> Result<HttpClient> {
        Ok(HttpClient::new(Catcher(ReqwestConnector::default().connect(options)?)))
    }
}

/// A request that has not been sent, and what can send it.
#[derive(Clone, Default)]
struct Caught(Arc<Mutex<Option<(HttpRequest, HttpClient)>>>);

impl Caught {
    /// The request about a path, or else the `error` for which the client has made none.
    fn take(&self, path: &Path, error: Option<Error>) -> Result<(HttpRequest, HttpClient)> {
        let none = || error.unwrap_or_else(|| kept(path, "the client has made no request"));
        self.0.lock().take().ok_or_else(none)
    }
}

#[derive(Debug)]
struct Catcher(HttpClient);

#[async_trait]
impl HttpService for Catcher {
    async fn call(&self, mut request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let Some(Caught(caught)) = request.extensions_mut().remove() else {
            return self.0.execute(request).await;
        };
        *caught.lock() = Some((request, self.0.clone()));
        Ok(HttpResponse::new(Vec::new().into()))
    }
}

/// Whose bucket it is, with what it takes to sign a request again.
#[derive(Clone, Debug)]
pub(super) enum Provider {
    S3 { credentials: AwsCredentialProvider, region: String },
    Google,
    Azure { credentials: AzureCredentialProvider },
}

impl Provider {
    /// Makes a listing of objects into those of what remains of deleted ones.
    fn listings_of_remains(&self, mut url: Url) -> Vec<Url> {
        let query = Vec::from_iter(url.query_pairs().into_owned().filter(|it| it.0 != "list-type"));
        url.query_pairs_mut().clear().extend_pairs(query);
        let additions: &[_] = match self {
            Self::S3 { .. } => &[("versions", "")],
            Self::Azure { .. } => &[("include", "deleted,versions")],
            Self::Google => {
                // Only the JSON API shows soft-deleted objects.
                let (base, bucket) = url.path().rsplit_once('/').unwrap_or_default();
                url.set_path(&format!("{base}/storage/v1/b/{bucket}/o"));
                &[("versions", "true"), ("softDeleted", "true")]
            }
        };
        let with = |&(name, value)| {
            let mut url = url.clone();
            url.query_pairs_mut().append_pair(name, value);
            url
        };
        additions.iter().map(with).collect()
    }

    /// What the answer to such a listing has unless it is empty.
    fn entry_marker(&self) -> &'static str {
        match self {
            Self::S3 { .. } => "<Version>",
            Self::Azure { .. } => "<Blob>",
            Self::Google => "\"items\"",
        }
    }

    async fn sign(&self, request: &mut HttpRequest) -> Result<()> {
        let Some(old) = request.headers_mut().remove("authorization") else { return Ok(()) };
        match self {
            Self::S3 { credentials, region } => {
                let credential = credentials.get_credential().await?;
                AwsAuthorizer::new(&credential, "s3", region).try_authorize(request, None)
            }
            Self::Azure { credentials } => {
                // The header is `SharedKey ACCOUNT:SIGNATURE`. A token needs no account.
                let account =
                    old.to_str().unwrap_or_default().split([' ', ':']).nth(1).unwrap_or_default();
                let credential = credentials.get_credential().await?;
                AzureAuthorizer::new(&credential, account).try_authorize(request)
            }
            Self::Google => {
                request.headers_mut().insert("authorization", old);
                Ok(())
            }
        }
    }
}

/// What it takes to delete a version.
#[derive(Clone, Debug)]
pub(super) struct Versions {
    pub store: Arc<dyn ObjectStore>,
    /// The whole bucket, and where the store is in it.
    pub bucket: Arc<dyn Bucket>,
    pub prefix: Path,
    pub provider: Provider,
}

impl Versions {
    /// Whether the bucket has given any of these objects a version.
    pub async fn has_any(self, paths: Vec<Path>) -> Result<bool> {
        for path in &paths {
            if self.latest(path).await?.is_some_and(|it| it.version.is_some()) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Whether objects that have been deleted from a folder can be restored. A bucket may delete softly, and
    /// keeps versions whose objects were hidden before. One that does not let that be listed says no.
    pub async fn has_remains(self, folder: Path) -> Result<bool> {
        let prefix = format!("{}/", Path::from_iter(self.prefix.parts().chain(folder.parts())));
        let mut look =
            PaginatedListOptions { max_keys: Some(MAX_VERSIONS_LISTED), ..<_>::default() };
        let caught = Caught::default();
        look.extensions.insert(caught.clone());
        let error = self.bucket.list_paginated(Some(&prefix), look).await.err();
        let (listing, client) = caught.take(&folder, error)?;
        let url = Url::parse(&listing.uri().to_string()).map_err(|it| kept(&folder, it))?;
        for url in self.provider.listings_of_remains(url) {
            let mut request = listing.clone();
            *request.uri_mut() = url.as_str().parse().map_err(|it| kept(&folder, it))?;
            self.provider.sign(&mut request).await?;
            let answer = client.execute(request).await.map_err(|it| kept(&folder, it))?;
            let status = answer.status();
            if status.is_server_error() && status != 501 || status == 429 {
                return Err(kept(&folder, status));
            }
            let body = answer.into_body().bytes().await.map_err(|it| kept(&folder, it))?;
            let has_entry = String::from_utf8_lossy(&body).contains(self.provider.entry_marker());
            if status.is_success() && has_entry {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Deletes an object's versions, newest first, as far as the bucket shows them. On S3, a plain deletion
    /// afterwards would add a marker that stays for ever.
    pub async fn erase(self, path: Path) -> Result<()> {
        let mut erased = None;
        let unnamed = matches!(self.provider, Provider::S3 { .. }).then(|| "null".to_owned());
        while let Some(object) = self.latest(&path).await? {
            let Some(version) = object.version.or(unnamed.clone()) else {
                return self.hide(&path).await;
            };
            if erased.as_ref() == Some(&version) {
                return Err(kept(&path, format!("{version} is still there")));
            }
            if matches!(self.provider, Provider::Azure { .. }) {
                // Azure deletes a version only once it is hidden, when no later attempt would find it. So the
                // right to do that is tried first.
                self.delete(&path, NO_SUCH_VERSION).await?;
                self.hide(&path).await?;
            }
            self.delete(&path, erased.insert(version)).await?;
        }
        Ok(())
    }

    /// Deletes an object in the plain way.
    async fn hide(&self, path: &Path) -> Result<()> {
        match self.store.delete(path).await {
            Err(Error::NotFound { .. }) => Ok(()),
            hidden => hidden,
        }
    }

    /// The newest version of an object.
    async fn latest(&self, path: &Path) -> Result<Option<ObjectMeta>> {
        match self.store.head(path).await {
            Err(Error::NotFound { .. }) => Ok(None),
            found => found.map(Some),
        }
    }

    async fn delete(&self, path: &Path, version: &str) -> Result<()> {
        let (caught, version) = (Caught::default(), Some(version.into()));
        let mut look = GetOptions { head: true, version, ..GetOptions::default() };
        look.extensions.insert(caught.clone());
        let error = self.store.get_opts(path, look).await.err();
        let (mut request, client) = caught.take(path, error)?;
        *request.method_mut() = "DELETE".parse().expect("that is a method");
        self.provider.sign(&mut request).await?;
        let status = client.execute(request).await.map_err(|it| kept(path, it))?.status();
        // Another relay may have been quicker.
        if status.is_success() || status == 404 { Ok(()) } else { Err(kept(path, status)) }
    }
}
