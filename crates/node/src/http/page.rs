//! The viewer's page, held in memory, so that no request names a file on disk.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;
use std::{fs, io};

use axum::http::StatusCode;
use axum::http::header::CONTENT_TYPE;
use axum::response::{IntoResponse, Response};
use bytes::Bytes;

/// The files of the page, by name. Cheap to clone.
#[derive(Clone, Default)]
pub struct Page(Arc<BTreeMap<String, Bytes>>);

impl Page {
    /// Files that are part of the program.
    pub fn embedded(files: &[(&str, &'static [u8])]) -> Self {
        Self(Arc::new(files.iter().map(|&(name, bytes)| (name.into(), bytes.into())).collect()))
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
        Ok(Self(Arc::new(files)))
    }

    pub(super) fn respond(&self, path: &str) -> Response {
        let name = if path == "/" { "index.html" } else { path.trim_start_matches('/') };
        let missing = match self.0.get(name) {
            Some(bytes) => {
                let kind = mime_guess::from_path(name).first_or_octet_stream().to_string();
                return ([(CONTENT_TYPE, kind)], bytes.clone()).into_response();
            }
            None if self.0.is_empty() => {
                "This relay was built without its page: run `make build`.\n"
            }
            None => "Not found.\n",
        };
        (StatusCode::NOT_FOUND, missing).into_response()
    }
}
