//! From the one setting that names an archive to a connection that has been tried.

use std::path::PathBuf;
use std::sync::{Arc, mpsc};
use std::time::Duration;

use object_store::aws::{AmazonS3Builder, AmazonS3ConfigKey};
use object_store::azure::{AzureConfigKey, MicrosoftAzureBuilder};
use object_store::gcp::{GoogleCloudStorageBuilder, GoogleConfigKey};
use object_store::local::LocalFileSystem;
use object_store::path::Path;
use object_store::prefix::PrefixStore;
use object_store::{ClientConfigKey, ObjectStore, ObjectStoreScheme, RetryConfig};
use url::Url;

use super::binding::Mismatch;
use super::versions::{Connector, Provider, Versions};
use super::{Archive, ArchiveError, Bucket, Threads, requests};

/// The recorder tries again by itself, and says meanwhile what is wrong. So the client gives up soon.
const RETRIES: usize = 2;
const RETRY_FOR: Duration = Duration::from_secs(10);
/// A relay's start waits no longer than this for an archive that does not answer.
const PROBE_TIMEOUT: Duration = Duration::from_secs(5);
/// The client's limit on a whole request would cut off large objects. `requests` has the real ones.
const CLIENT_TIMEOUT: &str = "1day";

fn unusable(why: impl ToString) -> ArchiveError {
    ArchiveError::Unusable(why.to_string())
}

impl Archive {
    /// The archive at `s3://BUCKET/PREFIX`, `gs://...`, `az://...`, or in a folder, which is made
    /// if need be. Credentials and endpoints come from each provider's usual variables.
    pub fn open(location: &str) -> Result<Self, ArchiveError> {
        Self::connect(location, true)
    }

    /// Like [`Self::open`], but it makes no folder.
    pub fn open_existing(location: &str) -> Result<Self, ArchiveError> {
        Self::connect(location, false)
    }

    /// A folder that does not answer is opened all the same, and each request then fails.
    fn in_folder(unresolved: PathBuf, may_make: bool) -> Result<Self, ArchiveError> {
        let ((sender, resolved), path) = (mpsc::channel(), unresolved.clone());
        std::thread::spawn(move || {
            let resolve = || match may_make {
                _ if path.metadata().is_err_and(|it| requests::is_outage(&it)) => {
                    std::path::absolute(&path)
                }
                true => std::fs::create_dir_all(&path).and_then(|()| path.canonicalize()),
                false if path.is_dir() => path.canonicalize(),
                false => Err(std::io::Error::other("it is no folder")),
            };
            sender.send(resolve()).ok();
        });
        let folder = resolved.recv_timeout(PROBE_TIMEOUT);
        let folder =
            folder.unwrap_or_else(|_| std::path::absolute(&unresolved)).map_err(unusable)?;
        let prefix = Path::from_absolute_path(&folder).map_err(unusable)?;
        let store = PrefixStore::new(LocalFileSystem::new().with_fsync(true), prefix);
        Ok(Self::new(store, Some(folder)))
    }

    fn connect(location: &str, may_make: bool) -> Result<Self, ArchiveError> {
        let folder = location.strip_prefix("file://").unwrap_or(location);
        if !folder.contains("://") {
            return Self::in_folder(folder.into(), may_make);
        }
        let url = Url::parse(location).map_err(unusable)?;
        let (scheme, prefix) = ObjectStoreScheme::parse(&url).map_err(unusable)?;
        let retry = RetryConfig {
            max_retries: RETRIES,
            retry_timeout: RETRY_FOR,
            ..RetryConfig::default()
        };
        // Whoever names such an endpoint has chosen plain HTTP, which the client would refuse.
        let is_plain =
            |endpoint: &Option<String>| endpoint.iter().any(|it| it.starts_with("http://"));
        match scheme {
            ObjectStoreScheme::AmazonS3 => {
                let builder = AmazonS3Builder::from_env()
                    .with_config(
                        AmazonS3ConfigKey::Client(ClientConfigKey::Timeout),
                        CLIENT_TIMEOUT,
                    )
                    .with_url(url)
                    .with_retry(retry);
                let keys = [AmazonS3ConfigKey::S3Endpoint, AmazonS3ConfigKey::Endpoint];
                let endpoint = keys.iter().find_map(|key| builder.get_config_value(key));
                let builder =
                    if is_plain(&endpoint) { builder.with_allow_http(true) } else { builder };
                Ok(Self { endpoint, ..Self::in_s3(builder, prefix)? })
            }
            ObjectStoreScheme::GoogleCloudStorage => {
                let builder = GoogleCloudStorageBuilder::from_env()
                    .with_config(GoogleConfigKey::Client(ClientConfigKey::Timeout), CLIENT_TIMEOUT)
                    .with_url(url)
                    .with_retry(retry);
                let endpoint = builder.get_config_value(&GoogleConfigKey::BaseUrl);
                Ok(Self { endpoint, ..Self::in_google(builder, prefix)? })
            }
            ObjectStoreScheme::MicrosoftAzure => {
                let builder = MicrosoftAzureBuilder::from_env()
                    .with_config(AzureConfigKey::Client(ClientConfigKey::Timeout), CLIENT_TIMEOUT)
                    .with_url(url)
                    .with_retry(retry);
                let emulator = builder.get_config_value(&AzureConfigKey::UseEmulator);
                let emulator =
                    emulator.filter(|it| it != "false").map(|_| "http://localhost".into());
                let endpoint = emulator.or(builder.get_config_value(&AzureConfigKey::Endpoint));
                let builder =
                    if is_plain(&endpoint) { builder.with_allow_http(true) } else { builder };
                Ok(Self { endpoint, ..Self::in_azure(builder, prefix)? })
            }
            _ => Err(unusable("expected s3://, gs://, az:// or a folder")),
        }
    }

    pub(super) fn in_s3(builder: AmazonS3Builder, prefix: Path) -> Result<Self, ArchiveError> {
        let region =
            builder.get_config_value(&AmazonS3ConfigKey::Region).unwrap_or("us-east-1".into());
        let bucket = builder.with_http_connector(Connector).build().map_err(unusable)?;
        let credentials = bucket.credentials().clone();
        Ok(Self::in_bucket(bucket, prefix, Provider::S3 { credentials, region }))
    }

    pub(super) fn in_google(
        builder: GoogleCloudStorageBuilder,
        prefix: Path,
    ) -> Result<Self, ArchiveError> {
        let bucket = builder.with_http_connector(Connector).build().map_err(unusable)?;
        Ok(Self::in_bucket(bucket, prefix, Provider::Google))
    }

    pub(super) fn in_azure(
        builder: MicrosoftAzureBuilder,
        prefix: Path,
    ) -> Result<Self, ArchiveError> {
        let bucket = builder.with_http_connector(Connector).build().map_err(unusable)?;
        let credentials = bucket.credentials().clone();
        Ok(Self::in_bucket(bucket, prefix, Provider::Azure { credentials }))
    }

    fn in_bucket(bucket: impl Bucket, prefix: Path, provider: Provider) -> Self {
        let bucket = Arc::new(bucket);
        let store = PrefixStore::new(bucket.clone() as Arc<dyn ObjectStore>, prefix.clone());
        let archive = Self::new(store, None);
        let store = archive.store.clone();
        let versions = Versions { store, bucket: bucket.clone(), prefix: prefix.clone(), provider };
        Self { bucket: Some((bucket, prefix)), versions: Some(versions.into()), ..archive }
    }

    /// Signs in, and writes, looks at and removes a small object, as a relay must be able to. It
    /// blocks.
    pub fn probe(&self) -> Result<(), ArchiveError> {
        let path = Path::from(format!("probe-{:016x}", fastrand::u64(..)));
        let probe = async {
            self.survey().await?;
            self.put(&path, "panorelay".into()).await?;
            self.remove(std::slice::from_ref(&path)).await
        };
        let Err(error) = briefly(probe)? else { return Ok(()) };
        let may_pass = match Mismatch::behind(&error) {
            // A share may yet be mounted.
            Some(Mismatch::Missing(_)) => self.folder.is_some(),
            Some(Mismatch::Other(_)) => false,
            None if requests::io_error(&error).is_some_and(requests::is_outage) => true,
            None => {
                requests::is_full(&error) || self.folder.is_none() && !requests::is_refusal(&error)
            }
        };
        Err(if may_pass { ArchiveError::Unreachable(error.to_string()) } else { unusable(error) })
    }

    /// Fails if its relay has moved recordings to an archive, and this is plainly not that one. It
    /// blocks.
    pub fn ensure_same(&self) -> Result<(), ArchiveError> {
        match self.is_pinned().then(|| briefly(self.identify())) {
            Some(Ok(Err(error))) => Mismatch::behind(&error).map(unusable).map_or(Ok(()), Err),
            _ => Ok(()),
        }
    }
}

fn briefly<T>(work: impl Future<Output = T>) -> Result<T, ArchiveError> {
    let threads = Threads::start().map_err(unusable)?;
    let outcome = threads.block_on(async { tokio::time::timeout(PROBE_TIMEOUT, work).await });
    outcome.map_err(|_| ArchiveError::Unreachable("it did not answer".into()))
}
