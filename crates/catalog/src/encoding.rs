//! How values are stored: a version byte, and then their fields in postcard's format.
//!
//! That format has no field names. A field can be added at the very end of a value, with [`or_default`].
//! For any other change, raise [`VERSION`] and go on decoding the earlier ones.

use panorelay_proto::recording::FrameSet;
use panorelay_store::Entry;
use serde::de::{DeserializeOwned, Error};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::interface::CatalogError;

const VERSION: u8 = 1;

/// A value's stored form.
pub fn encode(value: &impl Serialize) -> Vec<u8> {
    postcard::to_extend(value, vec![VERSION]).expect("stored types are plain data")
}

/// The inverse of [`encode`].
pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Option<T> {
    postcard::from_bytes(bytes.strip_prefix(&[VERSION])?).ok()
}

/// The value of an entry of the store.
pub fn read<T: DeserializeOwned>(entry: &Entry) -> Result<T, CatalogError> {
    decode(&entry.value).ok_or_else(|| CatalogError::Unreadable(entry.key.clone()))
}

/// Decodes a last field that earlier releases did not store.
pub fn or_default<'de, D: Deserializer<'de>, T: Deserialize<'de> + Default>(
    input: D,
) -> Result<T, D::Error> {
    Ok(T::deserialize(input).unwrap_or_default())
}

/// Stores a set of frames as the gap before each run and the run's length, which are small numbers.
pub mod runs {
    use super::*;

    pub fn serialize<S: Serializer>(frames: &FrameSet, out: S) -> Result<S::Ok, S::Error> {
        let mut end = 0;
        let runs = frames
            .runs()
            .map(|run| (run.start - std::mem::replace(&mut end, run.end), run.end - run.start));
        runs.collect::<Vec<_>>().serialize(out)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(input: D) -> Result<FrameSet, D::Error> {
        let mut frames = FrameSet::default();
        for (gap, length) in Vec::<(u32, u32)>::deserialize(input)? {
            let start = frames.end().checked_add(gap);
            let run = start.and_then(|start| Some(start..start.checked_add(length)?));
            frames.add(&run.ok_or_else(|| D::Error::custom("a frame is out of range"))?.into());
        }
        Ok(frames)
    }
}

/// Stores a value as JSON. A take's description is kept so, since logs already hold it to that form.
pub mod json {
    use super::*;

    pub fn serialize<S: Serializer>(value: &impl Serialize, out: S) -> Result<S::Ok, S::Error> {
        serde_json::to_string(value).map_err(serde::ser::Error::custom)?.serialize(out)
    }

    pub fn deserialize<'de, D: Deserializer<'de>, T: DeserializeOwned>(
        input: D,
    ) -> Result<T, D::Error> {
        serde_json::from_str(<&str>::deserialize(input)?).map_err(D::Error::custom)
    }
}
