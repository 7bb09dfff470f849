//! Erasing objects from a bucket that keeps versions, in which a plain deletion only hides them.
//!
//! The store's client cannot delete a version. It can look at one, so that request is caught before it is sent,
//! and made a deletion.

use std::sync::Arc;

use async_trait::async_trait;
use object_store::aws::{AwsAuthorizer, AwsCredentialProvider};
use object_store::azure::{AzureAuthorizer, AzureCredentialProvider};
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpRequest, HttpResponse, HttpService, ReqwestConnector,
};
use object_store::path::Path;
use object_store::{ClientOptions, Error, GetOptions, ObjectStore, ObjectStoreExt, Result};
use parking_lot::Mutex;

/// A version that no blob on Azure has.
const NO_SUCH_VERSION: &str = "2000-01-01T00:00:00.0000000Z";

fn kept(path: &Path, why: impl std::fmt::Display) -> Error {
    Error::Generic {
        store: "archive",
        source: format!("cannot delete a version of {path}: {why}").into(),
    }
}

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
    pub provider: Provider,
}

impl Versions {
    /// Whether the bucket has given any of these objects a version.
    pub async fn has_any(self, paths: Vec<Path>) -> Result<bool> {
        for path in &paths {
            if self.latest(path, None).await?.is_some() {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Deletes an object's versions, newest first, as far as the bucket shows them.
    pub async fn erase(self, path: Path) -> Result<()> {
        let mut erased = None;
        let unnamed = matches!(self.provider, Provider::S3 { .. }).then_some("null");
        while let Some(version) = self.latest(&path, unnamed).await? {
            if erased.as_ref() == Some(&version) {
                return Err(kept(&path, format!("{version} is still there")));
            }
            if matches!(self.provider, Provider::Azure { .. }) {
                // Azure deletes a version only once it is hidden, when no later attempt would find it. So the
                // right to do that is tried first.
                self.delete(&path, NO_SUCH_VERSION).await?;
                match self.store.delete(&path).await {
                    Err(Error::NotFound { .. }) => {}
                    hidden => hidden?,
                }
            }
            self.delete(&path, erased.insert(version)).await?;
        }
        Ok(())
    }

    /// The newest version of an object, which is called `unnamed` if the bucket names none.
    async fn latest(&self, path: &Path, unnamed: Option<&str>) -> Result<Option<String>> {
        match self.store.head(path).await {
            Err(Error::NotFound { .. }) => Ok(None),
            found => Ok(found?.version.or(unnamed.map(Into::into))),
        }
    }

    async fn delete(&self, path: &Path, version: &str) -> Result<()> {
        let (caught, version) = (Caught::default(), Some(version.into()));
        let mut look = GetOptions { head: true, version, ..GetOptions::default() };
        look.extensions.insert(caught.clone());
        let error = self.store.get_opts(path, look).await.err();
        let Some((mut request, client)) = caught.0.lock().take() else {
            return Err(error.unwrap_or_else(|| kept(path, "the client has made no request")));
        };
        *request.method_mut() = "DELETE".parse().expect("that is a method");
        self.provider.sign(&mut request).await?;
        let status = client.execute(request).await.map_err(|it| kept(path, it))?.status();
        // Another relay may have been quicker.
        if status.is_success() || status == 404 { Ok(()) } else { Err(kept(path, status)) }
    }
}
