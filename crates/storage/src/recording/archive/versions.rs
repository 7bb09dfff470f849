//! Erasing objects from an S3 bucket that keeps versions, in which a plain deletion only hides them.

use std::sync::Arc;
use std::time::Duration;

use object_store::aws::{AmazonS3, AwsAuthorizer};
use object_store::client::{
    HttpClient, HttpConnector, HttpRequest, HttpRequestBody, ReqwestConnector,
};
use object_store::path::Path;
use object_store::signer::Signer;
use object_store::{ClientOptions, Error, ObjectStoreExt, Result};
use parking_lot::Mutex;

fn kept(path: &Path, why: String) -> Error {
    Error::Generic {
        store: "S3",
        source: format!("cannot delete a version of {path}: {why}").into(),
    }
}

/// Makes the store's HTTP clients, and keeps the last, which is the one for the bucket.
#[derive(Clone, Debug, Default)]
pub(super) struct SharedClient(Arc<Mutex<Option<HttpClient>>>);

impl HttpConnector for SharedClient {
    fn connect(&self, options: &ClientOptions) -> Result<HttpClient> {
        let client = ReqwestConnector::default().connect(options)?;
        Ok(self.0.lock().insert(client).clone())
    }
}

/// What it takes to delete a version, for which the store's client has no request.
#[derive(Clone, Debug)]
pub(super) struct Versions {
    pub bucket: Arc<AmazonS3>,
    pub prefix: Path,
    pub region: String,
    pub client: SharedClient,
}

impl Versions {
    /// Whether the bucket has given this object a version.
    pub async fn has_any(self, path: Path) -> Result<bool> {
        Ok(self.latest(&self.in_bucket(&path)).await?.is_some())
    }

    /// Deletes an object's versions, newest first.
    pub async fn erase(self, path: Path) -> Result<()> {
        let (path, mut erased) = (self.in_bucket(&path), None);
        while let Some(version) = self.latest(&path).await? {
            if erased.as_ref() == Some(&version) {
                return Err(kept(&path, format!("{version} is still there")));
            }
            self.delete(&path, erased.insert(version)).await?;
        }
        Ok(())
    }

    fn in_bucket(&self, path: &Path) -> Path {
        self.prefix.parts().chain(path.parts()).collect()
    }

    async fn latest(&self, path: &Path) -> Result<Option<String>> {
        match self.bucket.head(path).await {
            Err(Error::NotFound { .. }) => Ok(None),
            found => Ok(found?.version),
        }
    }

    async fn delete(&self, path: &Path, version: &str) -> Result<()> {
        let blame = |why: String| kept(path, why);
        let mut request = HttpRequest::new(HttpRequestBody::empty());
        *request.method_mut() = "DELETE".parse().expect("that is a method");
        // Only a signed URL shows where the client finds an object.
        let method = request.method().clone();
        let mut url = self.bucket.signed_url(method, path, Duration::from_secs(1)).await?;
        url.query_pairs_mut().clear().append_pair("versionId", version);
        *request.uri_mut() = url.as_str().parse().map_err(|_| blame(format!("{url} is no URI")))?;
        let credential = self.bucket.credentials().get_credential().await?;
        AwsAuthorizer::new(&credential, "s3", &self.region).try_authorize(&mut request, None)?;
        let client = self.client.0.lock().clone().expect("the bucket has a client");
        let status = client.execute(request).await.map_err(|it| blame(it.to_string()))?.status();
        if status.is_success() { Ok(()) } else { Err(blame(status.to_string())) }
    }
}
