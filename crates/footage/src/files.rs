//! Reading and writing the files of a footage folder.

use std::fmt::Display;
use std::io::Write;
use std::path::Path;

use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::Error;

/// An error that names the file.
pub fn blame(path: &Path, why: impl Display) -> Error {
    Error::File(path.into(), why.to_string())
}

pub fn read(path: &Path) -> Result<Vec<u8>, Error> {
    std::fs::read(path).map_err(|error| blame(path, error))
}

/// Writes a file whole or not at all, so that a run which reads the folder meanwhile is safe.
pub fn write(path: &Path, bytes: &[u8]) -> Result<(), Error> {
    let partial = path.with_added_extension("partial");
    let attempt = || {
        std::fs::create_dir_all(path.parent().unwrap_or(Path::new(".")))?;
        std::fs::File::create(&partial)?.write_all(bytes)?;
        std::fs::rename(&partial, path)
    };
    attempt().map_err(|error| blame(path, error))
}

pub fn read_json<T: DeserializeOwned>(path: &Path) -> Result<T, Error> {
    serde_json::from_slice(&read(path)?).map_err(|error| blame(path, error))
}

pub fn write_json(path: &Path, value: &impl Serialize) -> Result<(), Error> {
    write(path, &serde_json::to_vec_pretty(value).map_err(|error| blame(path, error))?)
}

pub fn read_packed<T: DeserializeOwned>(path: &Path) -> Result<T, Error> {
    postcard::from_bytes(&read(path)?).map_err(|error| blame(path, error))
}

pub fn write_packed(path: &Path, value: &impl Serialize) -> Result<(), Error> {
    write(path, &postcard::to_stdvec(value).map_err(|error| blame(path, error))?)
}
