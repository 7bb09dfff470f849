//! From the one setting that names an archive to a connection that has been tried.

use std::os::unix::fs::MetadataExt;
use std::sync::Arc;
use std::time::Duration;

use object_store::aws::AmazonS3Builder;
use object_store::azure::MicrosoftAzureBuilder;
use object_store::gcp::GoogleCloudStorageBuilder;
use object_store::local::LocalFileSystem;
use object_store::path::Path;
use object_store::prefix::PrefixStore;
use object_store::{Error, ObjectStore, ObjectStoreExt, ObjectStoreScheme, RetryConfig};
use url::Url;

use super::Archive;

/// The recorder tries again by itself, and says meanwhile what is wrong. So the client gives up soon.
const RETRIES: usize = 2;
const RETRY_FOR: Duration = Duration::from_secs(10);
/// A relay's start waits no longer than this for an archive that does not answer.
const PROBE_TIMEOUT: Duration = Duration::from_secs(5);

/// Why an archive cannot be used.
#[derive(Debug, thiserror::Error)]
pub enum ArchiveError {
    /// The setting or the credentials are wrong, which waiting will not mend.
    #[error("{0}")]
    Unusable(String),
    /// It may answer later.
    #[error("{0}")]
    Unreachable(String),
}

fn unusable(why: impl ToString) -> ArchiveError {
    ArchiveError::Unusable(why.to_string())
}

impl Archive {
    /// The archive at `s3://BUCKET/PREFIX`, `gs://...`, `az://...`, or in a folder, which is made
    /// if need be. Credentials and endpoints come from each provider's usual variables.
    pub fn open(location: &str) -> Result<Self, ArchiveError> {
        let folder = location.strip_prefix("file://").unwrap_or(location);
        if !folder.contains("://") {
            std::fs::create_dir_all(folder).map_err(unusable)?;
            let store =
                LocalFileSystem::new_with_prefix(folder).map_err(unusable)?.with_fsync(true);
            return Ok(Self { store: Arc::new(store), folder: Some(folder.into()) });
        }
        let url = Url::parse(location).map_err(unusable)?;
        let (scheme, prefix) = ObjectStoreScheme::parse(&url).map_err(unusable)?;
        let retry = RetryConfig {
            max_retries: RETRIES,
            retry_timeout: RETRY_FOR,
            ..RetryConfig::default()
        };
        let store: Box<dyn ObjectStore> = match scheme {
            ObjectStoreScheme::AmazonS3 => Box::new(
                AmazonS3Builder::from_env()
                    .with_url(url)
                    .with_retry(retry)
                    .build()
                    .map_err(unusable)?,
            ),
            ObjectStoreScheme::GoogleCloudStorage => Box::new(
                GoogleCloudStorageBuilder::from_env()
                    .with_url(url)
                    .with_retry(retry)
                    .build()
                    .map_err(unusable)?,
            ),
            ObjectStoreScheme::MicrosoftAzure => Box::new(
                MicrosoftAzureBuilder::from_env()
                    .with_url(url)
                    .with_retry(retry)
                    .build()
                    .map_err(unusable)?,
            ),
            _ => return Err(unusable("expected s3://, gs://, az:// or a folder")),
        };
        Ok(Self { store: Arc::new(PrefixStore::new(store, prefix)), folder: None })
    }

    /// Whether it is a folder on the same file system as `directory`, and would be lost with it.
    pub fn shares_disk_with(&self, directory: &std::path::Path) -> bool {
        let device = |path: &std::path::Path| path.metadata().map(|it| it.dev()).ok();
        self.folder.as_deref().is_some_and(|folder| device(folder) == device(directory))
    }

    /// Writes, looks at and removes a small object, as a relay must be able to. It blocks.
    pub fn probe(&self) -> Result<(), ArchiveError> {
        let path = Path::from(format!("probe-{:016x}", fastrand::u64(..)));
        let probe = async {
            self.put(&path, "panorelay".into()).await?;
            self.store.delete(&path).await
        };
        let runtime = super::service::runtime().map_err(unusable)?;
        let outcome = runtime.block_on(async { tokio::time::timeout(PROBE_TIMEOUT, probe).await });
        runtime.shutdown_background();
        match outcome {
            Ok(Ok(())) => Ok(()),
            Ok(Err(
                error @ (Error::PermissionDenied { .. }
                | Error::Unauthenticated { .. }
                | Error::NotFound { .. }),
            )) => Err(unusable(error)),
            Ok(Err(error)) if self.folder.is_some() => Err(unusable(error)),
            Ok(Err(error)) => Err(ArchiveError::Unreachable(error.to_string())),
            Err(_) => Err(ArchiveError::Unreachable("it did not answer".into())),
        }
    }
}
