//! A history on disk: JSON, with one gzipped file for each viewer and each camera.

use std::fs::File;
use std::io::{self, BufWriter, Read, Write};
use std::path::{Path, PathBuf};

use flate2::Compression;
use flate2::read::GzDecoder;
use flate2::write::GzEncoder;
use serde::Serialize;
use serde::de::DeserializeOwned;

/// The folder of one history.
#[derive(Clone, Debug)]
pub struct Store(PathBuf);

/// One file of a history.
#[derive(Clone, Copy, Debug)]
pub enum Part {
    /// The [`Run`](super::Run).
    Run,
    /// Which viewers are stored, and what the judge found of the others.
    Index,
    /// One call's [`CameraLog`](super::CameraLog).
    Camera(usize),
    /// One [`ViewerHistory`](super::ViewerHistory).
    Viewer(usize),
}

impl Store {
    /// Makes the folder, and removes an earlier history from it.
    pub fn create(folder: &Path) -> io::Result<Self> {
        for parts in ["cameras", "viewers"].map(|name| folder.join(name)) {
            std::fs::create_dir_all(&parts).map_err(|error| blame(&parts, &error))?;
            for entry in parts.read_dir()? {
                let path = entry?.path();
                if path.to_string_lossy().ends_with(".json.gz") {
                    std::fs::remove_file(path)?;
                }
            }
        }
        Ok(Self(folder.into()))
    }

    /// The history in a run's output folder, or in this very folder.
    pub fn open(folder: &Path) -> Self {
        let inner = folder.join("history");
        Self(if inner.is_dir() { inner } else { folder.into() })
    }

    /// The folder with the tables of errors of the footage that the run played, and of its rivals.
    pub fn footage(&self) -> PathBuf {
        self.0.join("footage")
    }

    /// The PNG of a cohort's typical view beside the rival's.
    pub fn side_by_side(&self, cohort: usize) -> PathBuf {
        self.0.join(format!("side-by-side-{cohort}.png"))
    }

    /// Writes one part.
    pub fn write(&self, part: Part, value: &impl Serialize) -> io::Result<()> {
        let (path, json) = (self.path(part), serde_json::to_vec(value)?);
        let write = || {
            let mut file = BufWriter::new(File::create(&path)?);
            if is_gzipped(&path) {
                let mut encoder = GzEncoder::new(&mut file, Compression::fast());
                encoder.write_all(&json)?;
                encoder.finish()?;
            } else {
                file.write_all(&json)?;
            }
            file.flush()
        };
        write().map_err(|error| blame(&path, &error))
    }

    /// Reads one part.
    pub fn read<T: DeserializeOwned>(&self, part: Part) -> io::Result<T> {
        let path = self.path(part);
        let read = || {
            let (mut file, mut json) = (File::open(&path)?, Vec::new());
            if is_gzipped(&path) {
                GzDecoder::new(file).read_to_end(&mut json)?;
            } else {
                file.read_to_end(&mut json)?;
            }
            Ok(serde_json::from_slice(&json)?)
        };
        read().map_err(|error| blame(&path, &error))
    }

    fn path(&self, part: Part) -> PathBuf {
        self.0.join(match part {
            Part::Run => "run.json".into(),
            Part::Index => "index.json".into(),
            Part::Camera(call) => format!("cameras/{call}.json.gz"),
            Part::Viewer(viewer) => format!("viewers/{viewer}.json.gz"),
        })
    }
}

fn is_gzipped(path: &Path) -> bool {
    path.extension().is_some_and(|extension| extension == "gz")
}

fn blame(path: &Path, error: &io::Error) -> io::Error {
    io::Error::new(error.kind(), format!("{}: {error}", path.display()))
}
