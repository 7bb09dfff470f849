//! The viewer's page, held in memory, so that no request names a file on disk.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::{Arc, LazyLock};
use std::{fs, io};

use axum::http::StatusCode;
use axum::http::header::CONTENT_TYPE;
use axum::response::{IntoResponse, Response};
use bytes::Bytes;

/// The files of the page, by name. Cheap to clone.
#[derive(Clone, Default)]
pub struct Page {
    files: Arc<BTreeMap<String, Bytes>>,
    generated: BTreeMap<String, Arc<Generated>>,
}

/// A file that is made when it is first asked for. None if that failed.
type Generated = LazyLock<Option<Bytes>, Box<dyn FnOnce() -> Option<Bytes> + Send>>;

impl Page {
    /// Files that are part of the program.
    pub fn embedded(files: &[(&str, &'static [u8])]) -> Self {
        let files = files.iter().map(|&(name, bytes)| (name.into(), bytes.into())).collect();
        Self { files: Arc::new(files), ..Self::default() }
    }

    /// The files that lie directly in a folder.
    pub fn load(folder: &Path) -> io::Result<Self> {
        let mut files = BTreeMap::new();
        for entry in fs::read_dir(folder)? {
            let entry = entry?;
            if entry.path().is_file() {
                let name = entry.file_name().to_string_lossy().into_owned();
                files.insert(name, fs::read(entry.path())?.into());
            }
        }
        Ok(Self { files: Arc::new(files), ..Self::default() })
    }

    /// Adds a file that `make` makes, once, when it is first asked for. That may take a while.
    pub fn generate(
        &mut self,
        name: String,
        make: impl FnOnce() -> Option<Vec<u8>> + Send + 'static,
    ) {
        self.generated.insert(name, Arc::new(LazyLock::new(Box::new(|| make().map(Bytes::from)))));
    }

    async fn get(&self, name: &str) -> Option<Bytes> {
        let Some(file) = self.generated.get(name).cloned() else {
            return self.files.get(name).cloned();
        };
        tokio::task::spawn_blocking(move || (**file).clone()).await.ok()?
    }

    pub(super) async fn respond(&self, path: &str) -> Response {
        let name = match path {
            "/" => "index.html",
            "/owner" | "/guide" => "owner.html",
            "/report" => "report.html",
            _ => path.trim_start_matches('/'),
        };
        let missing = match self.get(name).await {
            Some(bytes) => {
                let kind = mime_guess::from_path(name).first_or_octet_stream().to_string();
                return ([(CONTENT_TYPE, kind)], bytes).into_response();
            }
            None if self.files.is_empty() => {
                "This relay was built without its page: run `make build`.\n"
            }
            None => "Not found.\n",
        };
        (StatusCode::NOT_FOUND, missing).into_response()
    }
}
