//! The viewer's page, held in memory, so that no request names a file on disk.

use std::collections::BTreeMap;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::io::Write;
use std::path::Path;
use std::sync::{Arc, LazyLock};
use std::{fs, io};

use axum::http::header::{
    ACCEPT_ENCODING, CONTENT_ENCODING, CONTENT_TYPE, ETAG, IF_NONE_MATCH, VARY,
};
use axum::http::{HeaderMap, HeaderName, StatusCode};
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use flate2::Compression;
use flate2::write::GzEncoder;

/// The files of the page, by name. Cheap to clone.
#[derive(Clone, Default)]
pub struct Page {
    files: Arc<BTreeMap<String, Arc<Lazy>>>,
    has_player: bool,
}

/// A file that is made ready when it is first asked for. None if that failed.
type Lazy = LazyLock<Option<File>, Box<dyn FnOnce() -> Option<File> + Send>>;

#[derive(Clone)]
struct File {
    plain: Bytes,
    gzipped: Bytes,
    /// It depends on the bytes alone, so all relays of a release agree on it.
    etag: String,
}

impl File {
    fn new(plain: Bytes) -> Option<Self> {
        let mut encoder = GzEncoder::new(Vec::new(), Compression::best());
        encoder.write_all(&plain).ok()?;
        let mut hasher = DefaultHasher::new();
        plain.hash(&mut hasher);
        let etag = format!("\"{:016x}\"", hasher.finish());
        Some(Self { plain, gzipped: encoder.finish().ok()?.into(), etag })
    }

    fn respond(self, name: &str, asked: &HeaderMap) -> Response {
        // The tag is weak, since both encodings have it.
        let about = [(ETAG, format!("W/{}", self.etag)), (VARY, ACCEPT_ENCODING.to_string())];
        if items(asked, IF_NONE_MATCH).any(|it| it.trim_start_matches("W/") == self.etag) {
            return (StatusCode::NOT_MODIFIED, about).into_response();
        }
        let kind =
            [(CONTENT_TYPE, mime_guess::from_path(name).first_or_octet_stream().to_string())];
        match items(asked, ACCEPT_ENCODING).any(allows_gzip) {
            true => (about, kind, [(CONTENT_ENCODING, "gzip")], self.gzipped).into_response(),
            false => (about, kind, self.plain).into_response(),
        }
    }
}

/// The items of a header that is a list.
fn items(headers: &HeaderMap, name: HeaderName) -> impl Iterator<Item = &str> {
    let lines = headers.get_all(name).into_iter().filter_map(|it| it.to_str().ok());
    lines.flat_map(|it| it.split(',')).map(str::trim)
}

fn allows_gzip(item: &str) -> bool {
    let (coding, weight) = item.split_once(';').unwrap_or((item, ""));
    let weight = weight.split_once('=').and_then(|(_, it)| it.trim().parse::<f32>().ok());
    coding.trim().eq_ignore_ascii_case("gzip") && weight.is_none_or(|it| it > 0.0)
}

impl Page {
    /// Files that are part of the program.
    pub fn embedded(files: &[(&str, &'static [u8])]) -> Self {
        Self::of(files.iter().map(|&(name, bytes)| (name.into(), bytes.into())).collect())
    }

    fn of(files: BTreeMap<String, Bytes>) -> Self {
        let mut page = Self { has_player: !files.is_empty(), ..Self::default() };
        for (name, bytes) in files {
            page.add(name, || Some(bytes));
        }
        page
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
        Ok(Self::of(files))
    }

    /// Adds a file that `make` makes, once, when it is first asked for. That may take a while.
    pub fn generate(
        &mut self,
        name: String,
        make: impl FnOnce() -> Option<Vec<u8>> + Send + 'static,
    ) {
        self.add(name, || make().map(Bytes::from));
    }

    fn add(&mut self, name: String, make: impl FnOnce() -> Option<Bytes> + Send + 'static) {
        let file = Lazy::new(Box::new(|| File::new(make()?)));
        Arc::make_mut(&mut self.files).insert(name, Arc::new(file));
    }

    async fn get(&self, name: &str) -> Option<File> {
        let file = self.files.get(name)?.clone();
        if let Some(ready) = LazyLock::get(&file) {
            return ready.clone();
        }
        tokio::task::spawn_blocking(move || (**file).clone()).await.ok()?
    }

    pub(super) async fn respond(&self, path: &str, asked: &HeaderMap) -> Response {
        let name = match path {
            "/" => "index.html",
            "/owner" | "/guide" => "owner.html",
            "/report" => "report.html",
            _ => path.trim_start_matches('/'),
        };
        let missing = match self.get(name).await {
            Some(file) => return file.respond(name, asked),
            None if !self.has_player => {
                "This relay was built without its page: run `make build`.\n"
            }
            None => "Not found.\n",
        };
        (StatusCode::NOT_FOUND, missing).into_response()
    }
}
